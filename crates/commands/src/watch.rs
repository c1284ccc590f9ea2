//! `WATCH`: whether a key may have changed since a client looked.
//!
//! A key can change in three ways. A write by a transaction on this node is counted here. A move of
//! the lane, or a retraction of unsaved writes, changes the lane's generation. Expiry and
//! `FLUSHALL` only ever remove keys and fields, so they show as a change of the key's [`KeyState`].

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use client_guard::WatchKind;
use siphasher::sip::SipHasher13;

use crate::lost_watches::SessionMarks;

/// About what one watch costs, beside its key.
const OVERHEAD_BYTES: usize = 128;
const TICKET_BYTES: usize = 16;

/// `None` for a missing key, and otherwise when it or one of its fields next expires.
pub type KeyState = Option<Option<u64>>;

/// One client's watch on one key.
pub struct KeyWatch {
    pub generation: Option<u64>,
    pub state: KeyState,
    hash: u64,
    writes: u64,
}

/// One client's watches.
#[derive(Default)]
pub struct SessionWatches {
    by_key: BTreeMap<Box<[u8]>, KeyWatch>,
    key_bytes: usize,
    marks: SessionMarks,
    /// The numbers of the tickets of the `WATCH`es.
    pub tickets: BTreeSet<u64>,
    /// How many `WATCH`es have made these.
    pub requests: u64,
}

impl SessionWatches {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &KeyWatch)> {
        self.by_key.iter().map(|(key, watch)| (&**key, watch))
    }

    pub fn marks(&mut self) -> &mut SessionMarks {
        &mut self.marks
    }

    pub fn open_marks(&self) -> &SessionMarks {
        &self.marks
    }

    pub fn kind(&self) -> WatchKind {
        if self.marks.is_empty() { WatchKind::Pinned } else { WatchKind::Marked }
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.key_bytes + self.by_key.len() * OVERHEAD_BYTES + self.tickets.len() * TICKET_BYTES
    }
}

#[derive(Default)]
struct WatchedKey {
    /// How many of the watchers are blocked clients.
    waiters: usize,
    watchers: usize,
    writes: u64,
}

/// Every key that some client of this node watches, or is blocked on.
///
/// Keys are identified by their hashes, so that long keys with a common prefix are no slower to
/// find. A collision only breaks a watch needlessly. The table is a tree, since a hash table would
/// pause to rehash.
pub struct WatchTable {
    hasher: SipHasher13,
    keys: BTreeMap<u64, WatchedKey>,
    /// The watched keys that the running transaction wrote. They count only if it commits.
    uncommitted: Vec<u64>,
    /// The keys of blocked clients that have been written. They are in this table so that a write which nobody
    /// watches or waits for pays for only one test.
    awaited_writes: BTreeSet<u64>,
}

impl WatchTable {
    pub fn new(seed: u64) -> Self {
        let hasher = SipHasher13::new_with_keys(seed, !seed);
        Self {
            hasher,
            keys: BTreeMap::new(),
            uncommitted: Vec::new(),
            awaited_writes: BTreeSet::new(),
        }
    }

    /// Adds a watch to a client's watches, unless the client already watches that key.
    pub fn begin(
        &mut self,
        own: &mut SessionWatches,
        key: &[u8],
        generation: Option<u64>,
        state: KeyState,
    ) {
        let Entry::Vacant(entry) = own.by_key.entry(key.into()) else { return };
        let hash = self.hasher.hash(key);
        let watched = self.keys.entry(hash).or_default();
        watched.watchers += 1;
        entry.insert(KeyWatch { generation, state, hash, writes: watched.writes });
        own.key_bytes += key.len();
    }

    pub fn end_all(&mut self, own: SessionWatches) {
        for watch in own.by_key.into_values() {
            self.end(watch.hash);
        }
    }

    /// Keeps the key with this hash in the table until [`Self::end`], though no client watches it.
    pub fn pin(&mut self, hash: u64) {
        self.keys.entry(hash).or_default().watchers += 1;
    }

    pub fn end(&mut self, hash: u64) {
        let Entry::Occupied(mut watched) = self.keys.entry(hash) else {
            unreachable!("a watch ends once")
        };
        watched.get_mut().watchers -= 1;
        if watched.get().watchers == 0 {
            watched.remove();
            self.awaited_writes.remove(&hash);
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        !self.keys.is_empty() && self.keys.contains_key(&self.hash_of(key))
    }

    pub fn hash_of(&self, key: &[u8]) -> u64 {
        self.hasher.hash(key)
    }

    /// A client is blocked on `key`. Returns the key's hash.
    pub fn add_waiter(&mut self, key: &[u8]) -> u64 {
        let hash = self.hash_of(key);
        let watched = self.keys.entry(hash).or_default();
        watched.watchers += 1;
        watched.waiters += 1;
        hash
    }

    pub fn remove_waiter(&mut self, hash: u64) {
        self.keys.get_mut(&hash).expect("a wait ends once").waiters -= 1;
        self.end(hash);
    }

    pub fn has_awaited_writes(&self) -> bool {
        !self.awaited_writes.is_empty()
    }

    /// The hash of a key that has been written while some client was blocked on it.
    pub fn pop_awaited_write(&mut self) -> Option<u64> {
        self.awaited_writes.pop_first()
    }

    /// Whether a transaction on this node has written the key since the watch began.
    pub fn was_written(&self, watch: &KeyWatch) -> bool {
        self.keys[&watch.hash].writes != watch.writes
    }

    /// The running transaction wrote `key`. Returns the key's hash, if it is in the table.
    #[inline]
    pub fn record_write(&mut self, key: &[u8]) -> Option<u64> {
        if self.keys.is_empty() {
            return None;
        }
        let hash = Some(self.hasher.hash(key)).filter(|hash| self.keys.contains_key(hash));
        self.uncommitted.extend(hash);
        hash
    }

    #[inline]
    pub fn roll_back(&mut self) {
        self.uncommitted.clear();
    }

    #[inline]
    pub fn commit(&mut self) {
        if !self.uncommitted.is_empty() {
            self.count_writes();
        }
    }

    #[inline(never)]
    fn count_writes(&mut self) {
        while let Some(hash) = self.uncommitted.pop() {
            let watched = self.keys.get_mut(&hash).expect("no watch ends during a transaction");
            watched.writes += 1;
            if watched.waiters > 0 {
                self.awaited_writes.insert(hash);
            }
        }
    }
}
