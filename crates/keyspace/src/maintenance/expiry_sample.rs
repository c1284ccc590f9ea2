//! Estimates how much of a lane has expired while it lacks pages.
//!
//! The keys at hand are the oldest and the hottest, and say little of the others (`journal/335`).

use std::ops::RangeInclusive;

use crate::block::HeapRecord;
use crate::index::RECORDS_PER_STEP;
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// A sample decodes its records if more than one key in this many has an expiry, or such keys
/// hold more than one byte in this many. Otherwise most decodes would find none, and little could be dead.
const KEYS_PER_EXPIRING_KEY: u32 = 25;
/// The rarer those keys are, the more buckets it takes to find one.
const DECODED_BUCKETS: RangeInclusive<u32> = 2..=16;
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
        let decodes = header.expiring_keys > header.keys / KEYS_PER_EXPIRING_KEY
            || header.expiring_bytes > header.record_bytes / KEYS_PER_EXPIRING_KEY;
        let (least, most) = DECODED_BUCKETS.into_inner();
        let decoded_buckets = (header.buckets / header.expiring_keys.max(1)).clamp(least, most);
        let count = if decodes { decoded_buckets } else { BUCKETS_AT_HAND };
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

    /// All that a key takes if it has expired, or else what its expired fields do.
    pub(super) fn expired_bytes(&self, record: HeapRecord) -> Result<u32, TxnAbort> {
        match record.meta {
            meta if meta.has_expired(self.now_ms) => self.key_bytes(record),
            meta if meta.kind.has_expiring_fields() => self.expired_field_bytes(record),
            _ => Ok(0),
        }
    }
}
