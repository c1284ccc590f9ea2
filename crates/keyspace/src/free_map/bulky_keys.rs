//! The keys that take much of a lane and have an expiry, in the order in which they are due.
//!
//! They are reclaimed ahead of any backlog of small keys, and the header sums them up for an heir (`journal/257`).

use std::collections::{BTreeMap, BTreeSet};

/// A key that takes this much is *bulky*. Its entry here then takes under 1/200 of that.
pub const BULKY_BYTES: u32 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BulkyKey {
    /// The soonest expiry of the key or of a field that still takes memory.
    pub due_ms: u64,
    pub bytes: u32,
}

/// Keys are known by their hashes. If two share one, the scan is left to find the other.
#[derive(Clone, Debug, Default)]
pub struct BulkyKeys {
    by_hash: BTreeMap<u64, BulkyKey>,
    by_due_time: BTreeSet<(u64, u64)>,
    bytes: u64,
}

impl BulkyKeys {
    pub fn get(&self, hash: u64) -> Option<BulkyKey> {
        self.by_hash.get(&hash).copied()
    }

    /// When the first key is due, and its hash.
    pub fn first(&self) -> Option<(u64, u64)> {
        self.by_due_time.first().copied()
    }

    /// The first time by which keys of over `bytes` in all are due, or `u64::MAX`.
    pub fn due_ms_of_more_than(&self, bytes: u32) -> u64 {
        let mut due_bytes = 0;
        let passes = |(_, hash): &&(u64, u64)| {
            due_bytes += u64::from(self.by_hash[hash].bytes);
            due_bytes > bytes.into()
        };
        self.by_due_time.iter().find(passes).map_or(u64::MAX, |it| it.0)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds, replaces or removes a key, and returns what it was.
    pub(super) fn set(&mut self, hash: u64, new: Option<BulkyKey>) -> Option<BulkyKey> {
        let old = self.by_hash.remove(&hash);
        if let Some(old) = old {
            self.by_due_time.remove(&(old.due_ms, hash));
            self.bytes -= u64::from(old.bytes);
        }
        if let Some(new) = new {
            self.by_hash.insert(hash, new);
            self.by_due_time.insert((new.due_ms, hash));
            self.bytes += u64::from(new.bytes);
        }
        old
    }
}
