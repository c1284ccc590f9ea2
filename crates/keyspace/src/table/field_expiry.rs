//! The expiry of a hash's fields.
//!
//! Like a key's, it is a write: whatever looks a hash up first saves that its due fields are gone.
//! So no command has to think of expired fields, and no later owner with a slower clock can bring
//! one back. A lane that can save nothing rolls that write back, and has witnesses keep the time.

use super::HashTable;
use crate::block::{HeapRecord, RecordMeta};
use crate::entry::ValueKind;
use crate::index::{KeyHash, KeyLocation};
use crate::key::LookupKey;
use crate::member::{Member, pack, packed_members};
use crate::memory::{ExpiredItem, KeyAccess, KeyChange, TxnAbort};

/// How many leaves of a trimmed sorted set one step sweeps.
const SWEPT_LEAVES_PER_STEP: usize = 6;

impl HashTable<'_> {
    /// Expires the due fields of a hash that has expiring fields. Returns where the hash then is, or
    /// `None` if it had no other field. This never fails for lack of space.
    #[cold]
    pub fn expire_fields(
        &mut self,
        hash: KeyHash,
        found: KeyLocation,
    ) -> Result<Option<KeyLocation>, TxnAbort> {
        if self.now_ms <= self.soonest_field_expiry(found.record)? {
            return Ok(Some(found));
        }
        if found.record.meta.kind.is_large()
            && self.heap.is_damaged(&self.heap.large_collection(found.record)?)?
        {
            return Ok(Some(found));
        }
        self.report_expiry(found.record, ExpiredItem::Field)?;
        self.remove_due_fields(hash, found)
    }

    /// Expires the fields that the original of a copied key has lost by `now_ms`. Its owner has announced those.
    pub fn follow_field_expiry(&mut self, key: LookupKey<'_>, now_ms: u64) -> Result<(), TxnAbort> {
        if let (hash, Some(found)) = self.look_up(key)?
            && found.record.meta.kind.has_expiring_fields()
            && now_ms > self.soonest_field_expiry(found.record)?
        {
            let own_ms = std::mem::replace(&mut self.now_ms, now_ms);
            self.remove_due_fields(hash, found)?;
            self.now_ms = own_ms;
        }
        Ok(())
    }

    fn remove_due_fields(
        &mut self,
        hash: KeyHash,
        found: KeyLocation,
    ) -> Result<Option<KeyLocation>, TxnAbort> {
        self.is_expiring_fields = true;
        let remaining = match found.record.meta.kind.is_large() {
            true => self.expire_large(hash, found),
            false => self.expire_packed(hash, found),
        };
        self.is_expiring_fields = false;
        remaining
    }

    /// The soonest expiry among the fields that still take memory. It is 0 if some of them are gone.
    pub fn soonest_unreclaimed_expiry(&self, record: HeapRecord) -> Result<u64, TxnAbort> {
        if record.meta.kind.is_large() && self.heap.large_collection(record)?.anchor.needs_sweep() {
            return Ok(0);
        }
        self.soonest_field_expiry(record)
    }

    /// About what the fields of a hash take that have expired.
    pub fn expired_field_bytes(&self, record: HeapRecord) -> Result<u32, TxnAbort> {
        let (expired, all): (u64, u64) = if record.meta.kind.is_large() {
            let large = self.heap.large_collection(record)?;
            let mut after = large;
            if self.now_ms > large.anchor.soonest_expiry_ms {
                after.expire_before(self.heap.memory, self.now_ms)?;
            }
            (after.anchor.expired.into(), large.anchor.by_name.len() as u64)
        } else {
            let bytes_of = |field: Member| u64::from(field.raw_bytes(ValueKind::Hash)) + 1;
            let has_expired = |it: &Member| it.expires_at_ms.is_some_and(|at| self.now_ms > at);
            let fields = self.packed_fields(record)?;
            (fields.clone().filter(has_expired).map(bytes_of).sum(), fields.map(bytes_of).sum())
        };
        Ok((u64::from(self.key_bytes(record)?) * expired / all) as u32)
    }

    /// The soonest expiry among the fields that are not gone yet, or `u64::MAX`.
    pub fn soonest_field_expiry(&self, record: HeapRecord) -> Result<u64, TxnAbort> {
        if record.meta.kind.is_large() {
            return Ok(self.heap.large_collection(record)?.anchor.soonest_expiry_ms);
        }
        let expiries = self.packed_fields(record)?.filter_map(|field| field.expires_at_ms);
        Ok(expiries.min().unwrap_or(u64::MAX))
    }

    /// Removes a few of the fields of a large hash that are gone, and returns how many are left. No
    /// client can tell.
    pub fn reclaim_fields(
        &mut self,
        hash: KeyHash,
        mut record: HeapRecord,
        sweep_rank: &mut usize,
    ) -> Result<u32, TxnAbort> {
        let mut large = self.heap.large_collection(record)?;
        large.reclaim_fields(&mut self.heap, u32::MAX, sweep_rank)?;
        for _ in 1..SWEPT_LEAVES_PER_STEP {
            if large.is_trimmed() {
                large.reclaim_fields(&mut self.heap, u32::MAX, sweep_rank)?;
            }
        }
        self.heap.store_anchor(&large.anchor)?;
        if large.record_kind() != record.meta.kind {
            let log_length = self.heap.memory.change_log().map_or(0, |log| log.len());
            self.is_expiring_fields = true;
            let changed = self.change_kind(hash, record, large.record_kind());
            self.is_expiring_fields = false;
            record = changed?;
            // Only the form has changed, so a copy need not begin again.
            self.heap.memory.change_log().into_iter().for_each(|log| log.truncate(log_length));
        }
        self.list_bulky(hash, Some(record))?;
        self.pack_if_small(hash, record)?;
        Ok(large.anchor.expired)
    }

    fn packed_fields(
        &self,
        record: HeapRecord,
    ) -> Result<impl Iterator<Item = Member<'_>> + Clone, TxnAbort> {
        Ok(packed_members(record.meta.kind, self.heap.bytes(record.value())?))
    }

    fn expire_packed(
        &mut self,
        hash: KeyHash,
        found: KeyLocation,
    ) -> Result<Option<KeyLocation>, TxnAbort> {
        let is_live = |field: &Member| field.expires_at_ms.is_none_or(|at_ms| self.now_ms <= at_ms);
        let (kind, run) = pack(ValueKind::Hash, self.packed_fields(found.record)?.filter(is_live));
        if run.is_empty() {
            return self.delete(hash, found).map(|()| None);
        }
        let key = self.heap.bytes(found.record.key())?.to_vec();
        let meta = RecordMeta::of(kind, &key, &run, found.record.meta.expires_at_ms);
        self.replace(hash, found, &key, meta, &run)?;
        self.heap.find_key(&key, hash)
    }

    fn expire_large(
        &mut self,
        hash: KeyHash,
        found: KeyLocation,
    ) -> Result<Option<KeyLocation>, TxnAbort> {
        let mut large = self.heap.large_collection(found.record)?;
        large.expire_before(self.heap.memory, self.now_ms)?;
        if large.len() == 0 {
            return self.delete(hash, found).map(|()| None);
        }
        self.heap.memory.record_access(KeyAccess::Expired(hash.0));
        self.log_key(found.record, |key| KeyChange::Members(key, Vec::new()))?;
        self.heap.store_anchor(&large.anchor)?;
        self.list_bulky(hash, Some(found.record)).map(|()| Some(found))
    }
}
