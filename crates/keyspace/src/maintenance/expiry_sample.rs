//! Estimates how much of a lane has expired, from the pages that it has.

use crate::block::HeapRecord;
use crate::memory::TxnAbort;
use crate::table::HashTable;

const BUCKETS_PER_SAMPLE: u32 = 16;
/// A crowded bucket gives no more keys than this.
const MAX_KEYS_PER_BUCKET: usize = 64;

/// Some keys that were drawn at random.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExpirySample {
    /// How many there are.
    pub keys: u32,
    bytes: u64,
    expired_bytes: u64,
}

impl ExpirySample {
    /// The share of their bytes that had expired.
    pub fn expired_share(self) -> f64 {
        self.expired_bytes as f64 / self.bytes.max(1) as f64
    }

    /// Halves the weight of the keys so far.
    pub fn halve(&mut self) {
        *self = Self {
            keys: self.keys / 2,
            bytes: self.bytes / 2,
            expired_bytes: self.expired_bytes / 2,
        };
    }
}

impl HashTable<'_> {
    /// Adds the keys of some buckets to `sample`, but for those that would have to be decoded.
    pub fn sample_expiry(&self, random: u32, sample: &mut ExpirySample) -> Result<(), TxnAbort> {
        let buckets = if self.heap.header.expiring_keys > 0 { self.heap.header.buckets } else { 0 };
        for offset in 0..BUCKETS_PER_SAMPLE.min(buckets) {
            let records = self.heap.records_at_hand(random.wrapping_add(offset) % buckets)?;
            for record in records.into_iter().take(MAX_KEYS_PER_BUCKET) {
                let expired_bytes = self.expired_bytes(record)?;
                sample.keys += 1;
                sample.bytes += u64::from(record.span.size().max(expired_bytes));
                sample.expired_bytes += u64::from(expired_bytes);
            }
        }
        Ok(())
    }

    /// All that a key takes if it has expired, or else zero.
    pub(super) fn expired_bytes(&self, record: HeapRecord) -> Result<u32, TxnAbort> {
        Ok(match record.meta.has_expired(self.now_ms) {
            false => 0,
            true if record.meta.kind.is_large() => {
                record.span.size() + self.heap.collection_bytes(record)?
            }
            true => record.span.size(),
        })
    }
}
