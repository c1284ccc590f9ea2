//! Iterating over keys, and choosing one at random.

use crate::block::{HeapRecord, RecordMeta};
use crate::entry::ValueKind;
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// How many buckets a search for any key reads before it gives up.
const RANDOM_KEY_BUCKETS: u32 = 4096;

impl HashTable<'_> {
    /// Deletes the expired keys that it passes over, as a look-up does. An owner with a slower clock
    /// would otherwise bring back a key that a scan has shown to be gone.
    pub fn scan(
        &mut self,
        cursor: u32,
        count: usize,
        is_shown: impl Fn(RecordMeta) -> bool,
        visit: &mut dyn FnMut(&[u8], ValueKind),
    ) -> Result<u32, TxnAbort> {
        let mut expired = Vec::new();
        let next = self.visit_buckets(cursor, count, is_shown, visit, &mut expired)?;
        if !expired.is_empty() && self.heap.holds_expired_keys(self.now_ms) {
            return Err(TxnAbort::Busy);
        }
        for key in expired {
            self.look_up_live(key[..].into())?;
        }
        Ok(next)
    }

    /// Expired keys and empty buckets count towards `count`, or a call could scan the whole lane.
    fn visit_buckets(
        &self,
        mut cursor: u32,
        count: usize,
        is_shown: impl Fn(RecordMeta) -> bool,
        visit: &mut dyn FnMut(&[u8], ValueKind),
        expired: &mut Vec<Vec<u8>>,
    ) -> Result<u32, TxnAbort> {
        if self.heap.header.keys == 0 {
            return Ok(0);
        }
        let mut looked_at = 0;
        loop {
            let (bucket, next) = self.heap.bucket_at(cursor);
            let records = self.records_in(bucket)?;
            looked_at += records.len().max(1);
            for record in records.iter().filter(|record| is_shown(record.meta)) {
                if record.meta.has_expired(self.now_ms) {
                    expired.push(self.heap.bytes(record.key())?.to_vec());
                    continue;
                }
                // The cursor differs from the bucket's number only if its own bucket has since been
                // merged into this one. The keys that were already here have then been shown.
                if cursor != bucket && self.hash_of(*record)?.is_before(cursor) {
                    continue;
                }
                visit(self.heap.bytes(record.key())?, record.meta.kind.value_kind());
            }
            cursor = next;
            if cursor == 0 || looked_at >= count {
                return Ok(cursor);
            }
        }
    }

    pub fn random_key(&self, random: u64) -> Result<Option<Vec<u8>>, TxnAbort> {
        let buckets = u64::from(self.heap.header.buckets);
        for step in 0..buckets.min(RANDOM_KEY_BUCKETS.into()) {
            let mut records = self.records_in(((random % buckets + step) % buckets) as u32)?;
            records.retain(|record| self.is_live_key(record));
            if let Some(rank) = (random / buckets).checked_rem(records.len() as u64) {
                return Ok(Some(self.heap.bytes(records[rank as usize].key())?.to_vec()));
            }
        }
        Ok(None)
    }

    fn is_live_key(&self, record: &HeapRecord) -> bool {
        record.meta.is_clients_key() && !record.meta.has_expired(self.now_ms)
    }

    pub fn records_in(&self, bucket: u32) -> Result<Vec<HeapRecord>, TxnAbort> {
        self.heap.records(&self.heap.bucket_contents(bucket)?.entries)
    }
}
