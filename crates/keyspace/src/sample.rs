//! Describing keys to background work, which may then evict some.

use crate::key::SeededHash;
use crate::memory::{ExpiredItem, TxnAbort};
use crate::operations::Keyspace;

/// One of a lane's live keys.
#[derive(Clone, Copy, Debug)]
pub struct SampledKey<'k> {
    /// The key itself.
    pub name: &'k [u8],
    /// The bytes of its record, and of its large collection if it has one.
    pub bytes: u32,
    /// When the whole key expires.
    pub expires_at_ms: Option<u64>,
    /// See [`Keyspace::idle_ms`].
    pub idle_ms: u64,
}

/// How far a call of [`Keyspace::sample_keys`] has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct SampleProgress {
    /// Where to go on, which is 0 at the lane's end.
    pub cursor: u32,
    /// How many records it has passed, shown or not.
    pub records: u32,
}

impl Keyspace<'_> {
    /// Shows the keys of whole buckets from `cursor` on, until it has passed about `count` records or the lane's end.
    /// Keys come in the order of their hashes, so any run of them is a random sample.
    pub fn sample_keys(
        &mut self,
        cursor: u32,
        count: usize,
        visit: &mut dyn FnMut(SampledKey<'_>),
    ) -> Result<SampleProgress, TxnAbort> {
        let table = self.open()?;
        if table.heap.header.keys == 0 {
            return Ok(SampleProgress::default());
        }
        let mut progress = SampleProgress { cursor, records: 0 };
        // Empty buckets must not make a call go over the whole lane.
        for _ in 0..count {
            let (bucket, next) = table.heap.bucket_at(progress.cursor);
            for record in table.records_in(bucket)? {
                progress.records += 1;
                if record.meta.is_clients_key() && !record.meta.has_expired(table.now_ms) {
                    visit(SampledKey {
                        name: table.heap.bytes(record.key())?,
                        bytes: table.key_bytes(record)?,
                        expires_at_ms: record.meta.expires_at_ms,
                        idle_ms: table.heap.memory.idle_ms(table.hash_of(record)?.0),
                    });
                }
            }
            progress.cursor = next;
            if next == 0 || progress.records as usize >= count {
                break;
            }
        }
        Ok(progress)
    }

    /// Removes a live key to make room. That is a write like any other, but no request has named the key.
    pub fn evict(&mut self, key: &[u8]) -> Result<(), TxnAbort> {
        if self.remove(key)? {
            self.memory.record_expiry(key, ExpiredItem::EvictedKey);
        }
        Ok(())
    }

    /// For at least how long no client has used `key`.
    pub fn idle_ms(&self, key: &[u8]) -> u64 {
        self.memory.idle_ms(SeededHash::of(key, self.hash_seed()).value())
    }
}
