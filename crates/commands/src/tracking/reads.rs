//! Which client may have cached which key.

use std::collections::{BTreeMap, BTreeSet};

use siphasher::sip::SipHasher13;

use crate::client_id::ClientId;

/// About what one read costs in the two trees, beside its key.
const OVERHEAD_BYTES: usize = 160;

/// A key's hash, and a client that has read the key.
pub type ReadId = (u64, ClientId);

pub struct TrackedRead {
    pub key: Box<[u8]>,
    /// The client's cache epoch when it read the key. A read from an earlier epoch than the client's
    /// present one is garbage.
    pub cache_epoch: u64,
    /// When the key, or one of its fields, expires.
    pub expires_at_ms: Option<u64>,
}

/// The tables are trees, since a hash table would pause to rehash.
pub struct ReadTable {
    hasher: SipHasher13,
    reads: BTreeMap<ReadId, TrackedRead>,
    expiries: BTreeSet<(u64, ReadId)>,
    /// Where [`Self::next_in_rotation`] goes on.
    cursor: ReadId,
    held_bytes: usize,
}

impl ReadTable {
    pub fn new(seed: u64) -> Self {
        Self {
            hasher: SipHasher13::new_with_keys(seed, !seed),
            reads: BTreeMap::new(),
            expiries: BTreeSet::new(),
            cursor: (0, ClientId(0)),
            held_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.reads.len()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Adds a read. Returns the client's read of another key with the same hash, which it displaces.
    pub fn insert(&mut self, client: ClientId, read: TrackedRead) -> Option<TrackedRead> {
        let id = (self.hasher.hash(&read.key), client);
        let displaced = self.remove(id).filter(|old| old.key != read.key);
        self.expiries.extend(read.expires_at_ms.map(|at_ms| (at_ms, id)));
        self.held_bytes += OVERHEAD_BYTES + read.key.len();
        self.reads.insert(id, read);
        displaced
    }

    pub fn remove(&mut self, id: ReadId) -> Option<TrackedRead> {
        let read = self.reads.remove(&id)?;
        if let Some(at_ms) = read.expires_at_ms {
            self.expiries.remove(&(at_ms, id));
        }
        self.held_bytes -= OVERHEAD_BYTES + read.key.len();
        Some(read)
    }

    pub fn reads_of(&self, key: &[u8]) -> impl Iterator<Item = ReadId> + use<'_> {
        let hash = self.hasher.hash(key);
        self.reads.range((hash, ClientId(0))..=(hash, ClientId(u64::MAX))).map(|(id, _)| *id)
    }

    pub fn next_expired(&self, now_ms: u64) -> Option<ReadId> {
        self.expiries.first().filter(|(at_ms, _)| *at_ms < now_ms).map(|(_, id)| *id)
    }

    /// Goes round the reads in the order of their hashes, which is a random order.
    pub fn next_in_rotation(&mut self) -> Option<(ReadId, &TrackedRead)> {
        let (&id, read) =
            self.reads.range(self.cursor..).next().or(self.reads.first_key_value())?;
        self.cursor = (id.0, ClientId(id.1.0 + 1));
        Some((id, read))
    }
}
