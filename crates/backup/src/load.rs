//! Builds the bytes of a new lane from a source of keys.
//!
//! The new lane's slots and hash seed need not be those of any old one, so keys are copied one by one.
//! That is done here, away from the node's event loop, which then only has to write the bytes.

use std::sync::{Arc, Mutex};

use cluster::RestoreSource;
use compression::Codec;
use keyspace::{FreeMap, KeyAccess, Keyspace, Superblock, TxnAbort, TxnMemory, Unmetered, Value};
use stripe::Geometry;

use crate::builder::{LaneBuilder, LaneFormat};
use crate::catalog::{self, Catalog, ChosenCheckpoint};
use crate::reader::BackupReader;
use crate::segment_index::SegmentIndexCache;
use crate::{BackupError, ObjectStore, SlotSpan, SlotsError, StagedKeys};

/// How many keys are listed before their values are read.
const SCAN_KEYS: usize = 64;

/// Takes a key, whether this is the first piece of its value, that piece, and the key's expiry.
pub type KeyVisitor<'a> =
    &'a mut dyn FnMut(&[u8], bool, &Value, Option<u64>) -> Result<(), BackupError>;

/// Where a restore gets its keys.
pub trait KeySource: Send + Sync {
    /// Shows `visit` every key of `slots`, with each slot as it was at one moment. Returns why some
    /// slots were left out, if the source may leave any out. No key of those has been shown.
    fn read(
        &self,
        store: &dyn ObjectStore,
        slots: SlotSpan,
        visit: KeyVisitor<'_>,
    ) -> Result<Vec<SlotsError>, SlotsError>;
}

/// The keys of a backup.
pub struct BackupKeys {
    source: RestoreSource,
    geometry: Geometry,
    /// The checkpoint for each slot. All of a node's lanes share one listing, until one fails.
    chosen: Mutex<Option<Arc<[ChosenCheckpoint]>>>,
    indexes: SegmentIndexCache,
}

/// Builds lanes for one restore.
#[derive(Clone)]
pub struct LaneLoader {
    source: Arc<dyn KeySource>,
    format: Arc<LaneFormat>,
}

/// A lane that has been built.
#[derive(Debug, Default)]
pub struct LoadedLane {
    /// The lane's bytes.
    pub bytes: Vec<u8>,
    /// How many keys it has.
    pub keys: u64,
    /// Why some of its slots have been left empty.
    pub skipped: Vec<SlotsError>,
}

impl LaneLoader {
    /// A loader of lanes that have this geometry, and are compressed with this codec.
    pub fn new(source: RestoreSource, geometry: Geometry, codec: Option<Codec>) -> Self {
        let source: Arc<dyn KeySource> = match source.is_import {
            true => Arc::new(StagedKeys { id: source.cluster }),
            false => Arc::new(BackupKeys::new(source, geometry)),
        };
        let (capacity_bytes, trained) = (geometry.capacity_bytes, Mutex::default());
        Self { source, format: Arc::new(LaneFormat { capacity_bytes, codec, trained }) }
    }

    /// Builds the lane that has `superblock`, without the keys that have expired by `now_ms`.
    pub fn load(
        &self,
        store: &dyn ObjectStore,
        superblock: Superblock,
        now_ms: u64,
    ) -> Result<LoadedLane, SlotsError> {
        let (mut builder, slots) =
            (LaneBuilder::new(&self.format, superblock, now_ms), superblock.slots().into());
        let add = &mut |key: &[u8], _, piece: &Value, expiry| builder.add(key, piece, expiry);
        let skipped = self.source.read(store, slots, add)?;
        let (bytes, keys) = builder.finish().map_err(|error| error.in_slots(slots))?;
        Ok(LoadedLane { bytes, keys, skipped })
    }
}

impl BackupKeys {
    /// The keys of the backup that `source` names, whose lanes have this geometry.
    pub fn new(source: RestoreSource, geometry: Geometry) -> Self {
        Self { source, geometry, chosen: Mutex::new(None), indexes: SegmentIndexCache::default() }
    }

    fn chosen(&self, store: &dyn ObjectStore) -> Result<Arc<[ChosenCheckpoint]>, BackupError> {
        let mut cached = self.chosen.lock().expect("nothing panics under this lock");
        let chosen = match cached.take() {
            Some(chosen) => chosen,
            None => Catalog::read(store, self.source.cluster)?.choose(self.source.until_us).into(),
        };
        Ok(Arc::clone(cached.insert(chosen)))
    }
}

impl KeySource for BackupKeys {
    fn read(
        &self,
        store: &dyn ObjectStore,
        slots: SlotSpan,
        visit: KeyVisitor<'_>,
    ) -> Result<Vec<SlotsError>, SlotsError> {
        let reader = BackupReader { store, cluster: self.source.cluster };
        let chosen = self.chosen(store).map_err(|error| error.in_slots(slots))?;
        let mut skipped = Vec::new();
        for ChosenCheckpoint { slots, checkpoint } in catalog::overlapping(&chosen, slots) {
            let mut has_shown_keys = false;
            let outcome = checkpoint.ok_or(BackupError::NoCheckpoint).and_then(|checkpoint| {
                reader.with_lane(
                    checkpoint,
                    self.source.until_us,
                    self.geometry,
                    &self.indexes,
                    |lane| {
                        has_shown_keys = true;
                        visit_keys(lane, slots, visit, || reader.invalid_lane(checkpoint))
                    },
                )
            });
            match outcome {
                Ok(()) => {}
                Err(error) if error.is_damage() && self.source.skips_damage && !has_shown_keys => {
                    skipped.push(error.in_slots(slots));
                }
                Err(error) => {
                    *self.chosen.lock().expect("nothing panics under this lock") = None;
                    self.indexes.clear();
                    return Err(error.in_slots(slots));
                }
            }
        }
        Ok(skipped)
    }
}

/// Shows `visit` the keys of a lane that are in `slots`, including those that have expired.
pub(crate) fn visit_keys(
    lane: &[u8],
    slots: SlotSpan,
    visit: KeyVisitor<'_>,
    invalid: impl Fn() -> BackupError,
) -> Result<(), BackupError> {
    if lane.is_empty() {
        return Ok(());
    }
    let superblock = Superblock::read(lane).map_err(|_| invalid())?;
    let mut memory = OldLane { bytes: lane, free_map: FreeMap::default() };
    let mut keyspace = Keyspace::new(&mut memory, superblock, 0);
    let (mut scan_cursor, mut keys, mut key_ends) = (0, Vec::new(), Vec::new());
    loop {
        let list = &mut |key: &[u8], _| {
            if slots.indexes().contains(&commands::slot_of(key).0.into()) {
                keys.extend_from_slice(key);
                key_ends.push(keys.len());
            }
        };
        scan_cursor = keyspace.scan(scan_cursor, SCAN_KEYS, list).map_err(|_| invalid())?;
        let mut start = 0;
        for end in key_ends.drain(..) {
            let key = &keys[std::mem::replace(&mut start, end)..end];
            let mut next_cursor = Some(0);
            while let Some(cursor) = next_cursor {
                let piece = keyspace.read_piece(key, cursor, &Unmetered);
                let piece = piece.ok().flatten().ok_or_else(&invalid)?;
                visit(key, cursor == 0, &piece.value, piece.expires_at_ms)?;
                next_cursor = piece.next_cursor;
            }
        }
        keys.clear();
        if scan_cursor == 0 {
            return Ok(());
        }
    }
}

/// A lane from a backup, which is only read.
struct OldLane<'a> {
    bytes: &'a [u8],
    free_map: FreeMap,
}

impl TxnMemory for OldLane<'_> {
    fn length(&self) -> u32 {
        self.bytes.len() as u32
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        let bytes = self.bytes.get(offset as usize..offset as usize + length as usize);
        bytes.ok_or(TxnAbort::WrongSuperblock)
    }

    fn write(&mut self, _: u32, _: &[u8]) -> Result<(), TxnAbort> {
        Err(TxnAbort::Full)
    }

    fn resize(&mut self, _: u32) -> Result<(), TxnAbort> {
        Err(TxnAbort::Full)
    }

    fn free_map(&mut self) -> &mut FreeMap {
        &mut self.free_map
    }

    fn record_access(&mut self, _: KeyAccess) {}
}
