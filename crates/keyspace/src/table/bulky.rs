//! Keeps the free map's list of bulky keys in step with the records, and the header's summary with both.
//!
//! The list is whole only once the free map has been surveyed, which an heir cannot do until its lane is
//! rebuilt. The summary tells it meanwhile how much may have expired. Neither decides that a key has.

use super::HashTable;
use crate::block::{HeapRecord, RecordMeta};
use crate::free_map::{BULKY_BYTES, BulkyKey};
use crate::index::KeyHash;
use crate::memory::TxnAbort;

/// The summary overlooks the keys that are due first, up to one part in this many of the lane. Or else one
/// dead key among thousands would hurry a rebuild (`journal/491`).
pub const OVERLOOKED_RATIO: u32 = 100;

impl RecordMeta {
    /// Whether the key of a record of this `size` may be bulky.
    #[inline]
    pub fn may_be_bulky(self, size: u32) -> bool {
        self.has_any_expiry() && (self.kind.is_large() || size >= BULKY_BYTES)
    }

    /// What a record of this `size` adds to the header's `expiring_bytes`.
    #[inline]
    pub fn expiring_bytes(self, size: u32) -> u32 {
        if self.has_any_expiry() && size < BULKY_BYTES { size } else { 0 }
    }
}

impl HashTable<'_> {
    /// What the list should say of `record`.
    pub fn as_bulky(&self, record: HeapRecord) -> Result<Option<BulkyKey>, TxnAbort> {
        if !record.meta.may_be_bulky(record.span.size()) {
            return Ok(None);
        }
        let (bytes, due_ms) = (self.key_bytes(record)?, self.due_ms(record)?);
        Ok((bytes >= BULKY_BYTES).then_some(BulkyKey { due_ms, bytes }))
    }

    /// Lists the key with this hash as `record` has it, or as gone.
    #[cold]
    pub fn list_bulky(
        &mut self,
        hash: KeyHash,
        record: Option<HeapRecord>,
    ) -> Result<(), TxnAbort> {
        let new = record.map(|it| self.as_bulky(it)).transpose()?.flatten();
        let old = self.heap.free_map().set_bulky(hash.0, new);
        let header = &mut self.heap.header;
        let [old_bytes, new_bytes] = [old, new].map(|key| key.map_or(0, |it| it.bytes));
        header.bulky_bytes = header.bulky_bytes.saturating_sub(old_bytes).saturating_add(new_bytes);
        if let Some(new) = new {
            header.bulky_due_s = header.bulky_due_s.min(seconds_of(new.due_ms));
        }
        Ok(())
    }

    /// Makes the summary exact, if the list is whole.
    pub fn summarize_bulky(&mut self) {
        if self.heap.header.keys > 0 && self.heap.free_map().unknown_bytes() == 0 {
            let overlooked_bytes = self.heap.memory.length() / OVERLOOKED_RATIO;
            let keys = self.heap.free_map().bulky_keys();
            let (bytes, due_ms) = (keys.bytes(), keys.due_ms_of_more_than(overlooked_bytes));
            self.heap.header.bulky_bytes = bytes.try_into().unwrap_or(u32::MAX);
            self.heap.header.bulky_due_s = seconds_of(due_ms);
        }
    }

    /// The most that bulky keys which have expired can take, if that may be over [`OVERLOOKED_RATIO`]'s part.
    pub fn most_expired_bulky_bytes(&self) -> u32 {
        let header = &self.heap.header;
        if seconds_of(self.now_ms) > header.bulky_due_s { header.bulky_bytes } else { 0 }
    }

    /// All that a key takes, with its large collection.
    pub fn key_bytes(&self, record: HeapRecord) -> Result<u32, TxnAbort> {
        let is_large = record.meta.kind.is_large();
        Ok(record.span.size().saturating_add(if is_large {
            self.heap.collection_bytes(record)?
        } else {
            0
        }))
    }

    /// After this time the key, or some field of it, is to be reclaimed.
    pub fn due_ms(&self, record: HeapRecord) -> Result<u64, TxnAbort> {
        let key_ms = record.meta.expires_at_ms.unwrap_or(u64::MAX);
        if !record.meta.kind.has_expiring_fields() {
            return Ok(key_ms);
        }
        Ok(key_ms.min(self.soonest_unreclaimed_expiry(record)?))
    }
}

fn seconds_of(time_ms: u64) -> u32 {
    (time_ms / 1000).try_into().unwrap_or(u32::MAX)
}
