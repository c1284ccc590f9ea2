//! Puts keys into a new lane, away from any node's event loop.
//!
//! The lane comes out compressed, or a cluster would need more memory to be restored than it took to
//! run. Its first keys are written as they are, and serve as the samples for a dictionary.

use std::sync::Mutex;

use compression::{Codec, Dictionary};
use keyspace::{
    FreeMap, KeyAccess, Keyspace, MaintenanceBacklog, MaintenanceState, RepackState, Superblock,
    TrainedDictionary, TxnAbort, TxnMemory, Unmetered, Value, ValueCompressor,
};

use crate::BackupError;

/// The lane gets a dictionary once it is this long, or else at its end.
const SAMPLED_BYTES: usize = 2 << 20;
/// A dictionary takes one part in this many of the lane that it was trained on, as a node's does.
const DATA_PER_DICTIONARY: usize = 64;
const SAMPLES_PER_DICTIONARY: usize = 24;
const MIN_DICTIONARY_BYTES: usize = 1 << 10;
/// A dictionary is used only if it stores the samples in less than this share of their size.
const MAX_STORED_SHARE: f64 = 0.95;

/// What all the lanes of one restore on one node share.
pub(crate) struct LaneFormat {
    pub capacity_bytes: u32,
    pub codec: Option<Codec>,
    /// The last training: the size that it was allowed, and its dictionary if that was of use.
    pub trained: Mutex<(usize, Option<Vec<u8>>)>,
}

pub(crate) struct LaneBuilder<'a> {
    format: &'a LaneFormat,
    memory: NewLane,
    superblock: Superblock,
    now_ms: u64,
    compressor: ValueCompressor,
    is_sampling: bool,
}

impl<'a> LaneBuilder<'a> {
    /// An empty lane, which will leave out the keys and fields that have expired by `now_ms`.
    pub fn new(format: &'a LaneFormat, superblock: Superblock, now_ms: u64) -> Self {
        let mut compressor = ValueCompressor::default();
        compressor.codec = format.codec;
        // A sampler takes half of what it is asked for from writes.
        compressor.sampler.begin(2 * SAMPLED_BYTES / DATA_PER_DICTIONARY * SAMPLES_PER_DICTIONARY);
        let (bytes, free_map) = Default::default();
        let memory = NewLane { bytes, capacity_bytes: format.capacity_bytes, free_map };
        Self { format, memory, superblock, now_ms, compressor, is_sampling: true }
    }

    pub fn add(
        &mut self,
        key: &[u8],
        piece: &Value,
        expires_at_ms: Option<u64>,
    ) -> Result<(), BackupError> {
        if expires_at_ms.is_none_or(|at| at >= self.now_ms) {
            self.transact(|keys| keys.write_piece(key, piece, expires_at_ms, &Unmetered))?;
        }
        if self.is_sampling && self.memory.bytes.len() >= SAMPLED_BYTES {
            self.start_compressing()?;
        }
        Ok(())
    }

    /// The lane's bytes, and its number of keys.
    pub fn finish(mut self) -> Result<(Vec<u8>, u64), BackupError> {
        if self.is_sampling {
            self.start_compressing()?;
        }
        let keys = self.transact(|keys| keys.usage())?.keys;
        Ok((self.memory.bytes, keys))
    }

    fn start_compressing(&mut self) -> Result<(), BackupError> {
        self.is_sampling = false;
        let Some(dictionary) = self.dictionary() else { return Ok(()) };
        self.compressor.newest = Some(TrainedDictionary { dictionary, trained_ms: self.now_ms });
        let (mut repack, mut maintenance) = (RepackState::default(), MaintenanceState::default());
        while self.transact(|keys| keys.repack(&mut repack))? == MaintenanceBacklog::Urgent {}
        while self.transact(|keys| keys.maintain(&mut maintenance))? == MaintenanceBacklog::Urgent {
        }
        Ok(())
    }

    /// Slots are alike, so one training serves all lanes that are not much longer than its own.
    fn dictionary(&mut self) -> Option<Dictionary> {
        let samples = self.compressor.sampler.finish();
        let max_bytes = self.memory.bytes.len().min(SAMPLED_BYTES) / DATA_PER_DICTIONARY;
        let codec = self.format.codec.filter(|_| max_bytes >= MIN_DICTIONARY_BYTES)?;
        let mut trained = self.format.trained.lock().expect("nothing panics under this lock");
        if max_bytes >= 2 * trained.0 {
            let is_useful =
                |it: &Dictionary| samples.score(codec, it).stored_share() < MAX_STORED_SHARE;
            let dictionary = compression::train(&samples, max_bytes).filter(is_useful);
            *trained = (max_bytes, dictionary.map(|it| it.bytes().to_vec()));
        }
        trained.1.as_deref().map(Dictionary::new)
    }

    /// Keys that came out of a lane fit into another, so only a lack of room can make `work` fail.
    fn transact<T, E>(
        &mut self,
        work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, E>,
    ) -> Result<T, BackupError> {
        let keys = Keyspace::new(&mut self.memory, self.superblock, self.now_ms);
        let outcome = work(&mut keys.with_compressor(&mut self.compressor));
        self.memory.free_map.commit();
        outcome.map_err(|_| BackupError::LaneFull)
    }
}

/// A lane that is being built. It keeps no undo log, since it is dropped after any failure.
struct NewLane {
    bytes: Vec<u8>,
    capacity_bytes: u32,
    free_map: FreeMap,
}

impl TxnMemory for NewLane {
    fn length(&self) -> u32 {
        self.bytes.len() as u32
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        Ok(&self.bytes[offset as usize..][..length as usize])
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        self.bytes[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        if length > self.capacity_bytes {
            return Err(TxnAbort::Full);
        }
        // Capacity that is never touched takes no memory, and each move of the bytes takes as much again.
        if length as usize > self.bytes.capacity() {
            let capacity = length.saturating_mul(8).min(self.capacity_bytes) as usize;
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.resize(length as usize, 0);
        Ok(())
    }

    fn free_map(&mut self) -> &mut FreeMap {
        &mut self.free_map
    }

    fn record_access(&mut self, _: KeyAccess) {}
}
