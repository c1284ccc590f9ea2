//! A hash table that lives in a flat range of bytes: records, keys, index and free space.
#![allow(unused_variables, dead_code)]

mod memory;

pub use memory::{Halt, Memory, Touch};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 1024 * 1024;

/// What a value's bytes mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Plain bytes.
    String,
    /// Packed fields and values.
    Hash,
}

/// What a key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// What the bytes mean.
    pub kind: Kind,
    /// The key is gone once the Unix time in milliseconds is beyond this.
    pub expires_at_ms: Option<u64>,
    /// The bytes.
    pub value: &'a [u8],
}

/// Where a keyspace's bytes go. The last three add up to its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Keys, with those that have expired but are not yet reclaimed.
    pub keys: u64,
    /// Those of them that have an expiry.
    pub expiring_keys: u64,
    /// The bytes of their keys and values.
    pub raw_bytes: u64,
    /// The bytes of their records, with headers and padding.
    pub record_bytes: u64,
    /// The bytes of the index and other bookkeeping.
    pub index_bytes: u64,
    /// Free bytes.
    pub hole_bytes: u64,
}

/// Where background work had got to. Losing it costs only time.
#[derive(Clone, Debug, Default)]
pub struct Chores {}

/// How soon [`Keyspace::tend`] should be called again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// In a tenth of a second or so.
    Clear,
    /// As soon as other work allows.
    Pressing,
}

/// A memory that is an ordinary vector, for tests.
#[derive(Clone, Debug, Default)]
pub struct PlainMemory {}

/// The keys of one lane, for the span of one transaction.
pub struct Keyspace<'m> {
    memory: &'m mut dyn Memory,
}

impl<'m> Keyspace<'m> {
    /// Opens the keyspace in `memory`. An empty memory is an empty keyspace.
    pub fn new(memory: &'m mut dyn Memory, seed: u64, now_ms: u64) -> Self {
        Self { memory }
    }

    /// What `key` holds. A key that has expired is removed on the way.
    pub fn get(&mut self, key: &[u8]) -> Result<Option<Entry<'_>>, Halt> {
        todo!()
    }

    /// Makes `key` hold `entry`.
    pub fn put(&mut self, key: &[u8], entry: Entry<'_>) -> Result<(), Halt> {
        todo!()
    }

    /// Changes when `key` expires, and tells whether it exists.
    pub fn set_expiry(&mut self, key: &[u8], expires_at_ms: Option<u64>) -> Result<bool, Halt> {
        todo!()
    }

    /// Removes `key`, and tells whether it existed. Never needs room.
    pub fn remove(&mut self, key: &[u8]) -> Result<bool, Halt> {
        todo!()
    }

    /// Removes every key by a small change. [`Self::tend`] gives the room back.
    pub fn clear(&mut self) -> Result<(), Halt> {
        todo!()
    }

    /// Shows about `count` keys from `cursor`, which starts at 0, and returns the next cursor, or
    /// 0 at the end. A key that is there throughout is shown at least once.
    pub fn scan(
        &mut self,
        cursor: u32,
        count: usize,
        visit: &mut dyn FnMut(&[u8], Kind),
    ) -> Result<u32, Halt> {
        todo!()
    }

    /// Some key, chosen by `random`.
    pub fn random_key(&mut self, random: u64) -> Result<Option<Vec<u8>>, Halt> {
        todo!()
    }

    /// The bytes that `key` takes, with its share of the index.
    pub fn footprint(&mut self, key: &[u8]) -> Result<Option<u64>, Halt> {
        todo!()
    }

    /// Where the bytes go. Reads only the header.
    pub fn usage(&mut self) -> Result<Usage, Halt> {
        todo!()
    }

    /// Does one short step of expiry, compaction and shrinking. With nothing to do, it is nearly free.
    pub fn tend(&mut self, chores: &mut Chores) -> Result<Backlog, Halt> {
        todo!()
    }
}
