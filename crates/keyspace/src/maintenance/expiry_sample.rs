//! Estimates how much of a lane has expired while it lacks pages.
//!
//! The keys at hand are the oldest and the hottest, and say little of the others (`journal/335`).

use crate::block::HeapRecord;
use crate::index::RECORDS_PER_STEP;
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// A sample decodes its records if more than one key in this many has an expiry. Fewer could not leave
/// much dead data unless they were large, and most decodes would find none of them.
const KEYS_PER_EXPIRING_KEY: u32 = 25;
const DECODED_BUCKETS: u32 = 2;
const BUCKETS_AT_HAND: u32 = 16;

/// Some keys with an expiry that were drawn at random.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExpirySample {
    /// How many there are, by their weights.
    pub keys: f64,
    /// What those take that had expired.
    pub expired_bytes: f64,
}

impl HashTable<'_> {
    /// Adds the expiring keys of some buckets to `sample`, or none if it must wait for a page.
    pub fn sample_expiry(&self, random: u32, sample: &mut ExpirySample) -> Result<(), TxnAbort> {
        let (header, mut drawn) = (&self.heap.header, *sample);
        let decodes = header.expiring_keys > header.keys / KEYS_PER_EXPIRING_KEY;
        let count = if decodes { DECODED_BUCKETS } else { BUCKETS_AT_HAND };
        for offset in 0..count.min(header.buckets) {
            let bucket = random.wrapping_add(offset) % header.buckets;
            let records = if decodes {
                let entries = self.heap.bucket_contents(bucket)?.entries;
                self.heap.records(&entries[..entries.len().min(RECORDS_PER_STEP)])?
            } else {
                self.heap.records_at_hand(bucket)?
            };
            for record in records.into_iter().filter(|it| it.meta.has_any_expiry()) {
                drawn.keys += 1.0;
                drawn.expired_bytes += f64::from(self.expired_bytes(record)?);
            }
        }
        *sample = drawn;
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
