//! A private copy of a lane, on which a request may run for as long as it likes.
//!
//! A *fork* reads a [`Snapshot`] as far as it needs to, and keeps its writes to itself. Meanwhile the lane's heap and
//! index go their own way, so the fork's bytes can never be put back. Instead it notes which keys and members have
//! changed, and in the end gives their new states as the batches of a [journal](crate::journal).

mod changes;
mod pages;
mod snapshots;

use std::cell::Cell;
use std::rc::Rc;

use probes::{Rule, follows_rule};

pub use self::changes::ForkChanges;
use self::pages::ForkPages;
use crate::compressor::ValueCompressor;
use crate::free_map::FreeMap;
use crate::memory::{ExpiredItem, KeyAccess, KeyChange, Snapshot, TxnAbort, TxnMemory};
use crate::operations::Keyspace;
use crate::superblock::Superblock;

/// What a fork needs of whoever runs it. Any of these may suspend the caller, and let others use the lane.
pub trait ForkSource {
    /// The bytes of the snapshot at `offset`, as [`Keyspace::read_snapshot`] gives them.
    fn fetch(&self, offset: u32, length: u32) -> Result<Vec<u8>, TxnAbort>;

    /// Reports some microseconds of work, and how much memory the fork now holds. Fails if the work must stop.
    fn report(&self, held_bytes: usize) -> Result<(), TxnAbort>;

    /// Reports some microseconds of work that cannot be given up.
    fn rest(&self);
}

/// The source hears from a fork after this many accesses, so that code with no meter is interrupted too.
const ACCESSES_PER_REPORT: u32 = 64;
/// An access counts once more for each so many bytes.
const BYTES_PER_ACCESS: u32 = 1024;
/// About what the free map takes to remember that a key's block is free.
const FREED_BLOCK_BYTES: usize = 48;
/// What a fork's [original](Fork::original) keeps of the pages that it has read.
const ORIGINAL_CACHE_BYTES: usize = 512 << 10;

/// The memory of a fork. It is never rolled back: after an abort it can only be dropped.
pub struct Fork {
    source: Rc<dyn ForkSource>,
    pages: ForkPages,
    length: u32,
    superblock: Superblock,
    now_ms: u64,
    free_map: FreeMap,
    /// The changes of the running command. Its later steps may still narrow them.
    log: Vec<KeyChange>,
    changes: ForkChanges,
    passed_deadline_ms: Option<u64>,
    unreported_accesses: Cell<u32>,
    /// Whether it reports its memory. An original holds little, and its reports would replace those of its fork.
    is_charged: bool,
}

impl Fork {
    /// A fork of `snapshot`, or of an empty lane. It keeps up to `cache_bytes` that it could fetch again.
    pub fn new(
        snapshot: Option<&Snapshot>,
        source: Rc<dyn ForkSource>,
        cache_bytes: usize,
    ) -> Self {
        let length = snapshot.map_or(0, |it| it.length);
        Self {
            source,
            pages: ForkPages::new(length, cache_bytes),
            length,
            superblock: snapshot.map_or(Superblock::new(0..=0, 0), |it| it.superblock),
            now_ms: snapshot.map_or(0, |it| it.now_ms),
            free_map: FreeMap::default(),
            log: Vec::new(),
            changes: ForkChanges::default(),
            passed_deadline_ms: None,
            unreported_accesses: Cell::new(0),
            is_charged: true,
        }
    }

    /// A second fork of the same snapshot, for reading what this one has changed.
    pub fn original(&self) -> Self {
        let length = self.pages.base_length();
        Self {
            pages: ForkPages::new(length, ORIGINAL_CACHE_BYTES),
            length,
            superblock: self.superblock,
            now_ms: self.now_ms,
            is_charged: false,
            ..Self::new(None, self.source.clone(), 0)
        }
    }

    /// Its keys. Their time stands still at the snapshot's.
    pub fn keys<'f>(&'f mut self, compressor: &'f mut ValueCompressor) -> Keyspace<'f> {
        let (superblock, now_ms) = (self.superblock, self.now_ms);
        Keyspace::new(self, superblock, now_ms).with_compressor(compressor)
    }

    /// Takes the list of what has changed so far.
    pub fn take_changes(&mut self) -> ForkChanges {
        self.end_command();
        std::mem::take(&mut self.changes)
    }

    /// The latest time that has been given to [`TxnMemory::record_passed_deadline`].
    pub fn passed_deadline_ms(&self) -> Option<u64> {
        self.passed_deadline_ms
    }

    /// Frees its memory a little at a time, and reports in between.
    pub fn dismantle(mut self) {
        self.changes.dismantle(&*self.source);
        self.pages.dismantle(&*self.source);
    }

    #[inline]
    fn count_access(&self, bytes: u32) -> Result<(), TxnAbort> {
        let accesses = self.unreported_accesses.get() + 1 + bytes / BYTES_PER_ACCESS;
        self.unreported_accesses.set(accesses);
        if accesses < ACCESSES_PER_REPORT {
            return Ok(());
        }
        self.unreported_accesses.set(0);
        if !self.is_charged {
            self.source.rest();
            return Ok(());
        }
        let free_map_bytes = self.changes.key_count() * FREED_BLOCK_BYTES;
        self.source.report(self.pages.held_bytes() + self.changes.held_bytes() + free_map_bytes)
    }
}

impl TxnMemory for Fork {
    fn length(&self) -> u32 {
        self.length
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        assert!(offset.strict_add(length) <= self.length, "the keyspace stays within its lane");
        self.count_access(length)?;
        self.pages.read(offset, length, &*self.source)
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        let length = bytes.len() as u32;
        assert!(offset.strict_add(length) <= self.length, "the keyspace stays within its lane");
        self.count_access(length)?;
        self.pages.write(offset, bytes, &*self.source)
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        assert!(length >= self.length, "only maintenance shrinks a lane");
        self.length = length;
        self.pages.grow(length);
        Ok(())
    }

    fn free_map(&mut self) -> &mut FreeMap {
        &mut self.free_map
    }

    fn record_access(&mut self, _: KeyAccess) {}

    fn change_log(&mut self) -> Option<&mut Vec<KeyChange>> {
        Some(&mut self.log)
    }

    fn record_expiry(&mut self, key: &[u8], _: ExpiredItem) {
        self.changes.note_expiry(key);
    }

    /// Whatever a fork removes is removed from the lane at the commit. By then a client may have written any key of
    /// another slot again. [fork-keeps-to-slot]
    fn holds_expired_keys(&mut self, _: u64) -> bool {
        follows_rule(Rule::ForkKeepsToSlot)
    }

    fn record_passed_deadline(&mut self, at_ms: u64) {
        self.passed_deadline_ms = self.passed_deadline_ms.max(Some(at_ms));
    }

    fn end_command(&mut self) {
        self.free_map.commit();
        for change in std::mem::take(&mut self.log) {
            self.changes.note(change, &*self.source);
        }
        self.pages.trim_cache(&*self.source);
    }
}
