//! Taking and reading the snapshot that a fork rests on.

use std::ops::Range;
use std::rc::Rc;

use crate::memory::{Snapshot, TxnAbort};
use crate::operations::Keyspace;

impl Keyspace<'_> {
    /// Takes a snapshot, in place of any other that the lane has. The transaction must have changed nothing.
    /// A lane that a reshape has closed keeps no snapshot, and counts as busy. So does one with a journal, whose steps
    /// would fill the snapshot, and which the next journal must wait for in any case.
    pub fn take_snapshot(&mut self, most_bytes: usize) -> Result<Rc<Snapshot>, TxnAbort> {
        self.open()?;
        if self.has_journal() {
            return Err(TxnAbort::Busy);
        }
        let length = self.memory.length();
        let link = self.memory.snapshot_link().ok_or(TxnAbort::Busy)?;
        Ok(link.begin(length, self.superblock, self.now_ms, most_bytes))
    }

    /// Whether the lane still keeps `snapshot`. A flush ends it, and so do a later snapshot and too many writes.
    pub fn keeps_snapshot(&mut self, snapshot: &Rc<Snapshot>) -> Result<bool, TxnAbort> {
        let kept = self.memory.snapshot_link().and_then(|link| link.get());
        let is_kept = kept.is_some_and(|kept| Rc::ptr_eq(&kept, snapshot));
        // It may be of a journal's view, and a transaction goes there once it has met the journal.
        match is_kept {
            true => Ok(true),
            false if self.has_journal() => Err(TxnAbort::Busy),
            false => self.open().map(|_| false),
        }
    }

    /// The bytes in `range` of a snapshot that the lane keeps. Those beyond its length are zero.
    pub fn read_snapshot(
        &mut self,
        snapshot: &Snapshot,
        range: Range<u32>,
    ) -> Result<Vec<u8>, TxnAbort> {
        /// Whoever reads a snapshot waits for each absent page in turn, so its neighbours are decoded with it.
        const READ_AHEAD_RATIO: u32 = 64;
        snapshot.require(range.clone());
        assert!(
            !snapshot.has_ended(),
            "the caller has required these bytes, and the lane has kept them"
        );
        let mut bytes = Vec::with_capacity(range.len());
        let (length, end) = (self.memory.length(), range.end.min(snapshot.length));
        if let Some(present) = end.min(length).checked_sub(range.start) {
            if !self.memory.is_present(range.start, present) {
                let around = (length / READ_AHEAD_RATIO).min(64 << 10);
                let start = range.start.saturating_sub(around);
                self.memory.request(
                    start,
                    (range.start + present).saturating_add(around).min(length) - start,
                );
            }
            bytes.extend_from_slice(self.memory.read(range.start, present)?);
        }
        bytes.resize(end.saturating_sub(range.start) as usize, 0);
        snapshot.restore(range.start, &mut bytes);
        bytes.resize(range.len(), 0);
        Ok(bytes)
    }
}
