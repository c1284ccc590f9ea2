//! The audit, which looks for damaged collections while the lane serves.
//!
//! Each new owner makes one pass, since it cannot know which release has written the lane. A panic starts another.

use crate::large::{AuditPlace, AuditVerdict, LargeCollection};
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// One step looks at about this many keys, for large collections.
const KEYS_PER_STEP: usize = 64;

/// The progress of a lane's audit, and what it has found.
#[derive(Clone, Debug)]
pub struct AuditState {
    /// Whether another pass is to follow.
    is_wanted: bool,
    has_ended_a_pass: bool,
    /// The next bucket of the pass under way, if it has any left.
    bucket_cursor: Option<u32>,
    /// The collections that the pass has met and not finished. The last is next.
    pending: Vec<AuditedKey>,
    place: AuditPlace,
    damaged: Vec<AuditedKey>,
}

#[derive(Clone, Debug)]
struct AuditedKey {
    name: Vec<u8>,
    /// The number of its collection.
    number: u32,
}

impl Default for AuditState {
    fn default() -> Self {
        Self {
            is_wanted: true,
            has_ended_a_pass: false,
            bucket_cursor: None,
            pending: Vec::new(),
            place: AuditPlace::default(),
            damaged: Vec::new(),
        }
    }
}

impl AuditState {
    /// Asks for one more whole pass.
    pub fn repeat(&mut self) {
        self.is_wanted = true;
    }

    /// Whether a step has anything to do. Damaged keys are watched until they are gone.
    pub fn has_work(&self) -> bool {
        self.is_unfinished() || !self.damaged.is_empty()
    }

    /// Whether some collections have yet to be looked at.
    pub fn is_unfinished(&self) -> bool {
        self.is_wanted || self.bucket_cursor.is_some() || !self.pending.is_empty()
    }

    /// Whether the owner has looked at all that it found in the lane.
    pub fn has_ended_a_pass(&self) -> bool {
        self.has_ended_a_pass
    }

    /// The damaged keys, in the order in which they were found.
    pub fn damaged_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.damaged.iter().map(|key| &key.name[..])
    }
}

impl HashTable<'_> {
    pub fn audit(&mut self, state: &mut AuditState) -> Result<(), TxnAbort> {
        if self.heap.header.keys == 0 || self.heap.header.last_collection == 0 {
            *state = AuditState { is_wanted: false, ..AuditState::default() };
        } else if !state.pending.is_empty() {
            self.audit_next_collection(state)?;
        } else if let Some(cursor) = state.bucket_cursor {
            state.bucket_cursor = self.list_collections(cursor, &mut state.pending)?;
        } else if std::mem::take(&mut state.is_wanted) {
            state.bucket_cursor = Some(0);
        } else {
            self.forget_vanished_damage(state)?;
        }
        state.has_ended_a_pass |= state.bucket_cursor.is_none() && state.pending.is_empty();
        Ok(())
    }

    /// Returns the next cursor, if there are more buckets.
    fn list_collections(
        &self,
        mut cursor: u32,
        found: &mut Vec<AuditedKey>,
    ) -> Result<Option<u32>, TxnAbort> {
        let mut looked_at = 0;
        while looked_at < KEYS_PER_STEP {
            let bucket;
            (bucket, cursor) = self.heap.bucket_at(cursor);
            let records = self.records_in(bucket)?;
            looked_at += records.len().max(1);
            for record in records.into_iter().filter(|it| it.meta.is_clients_key()) {
                if record.meta.kind.is_large() && record.meta.kind.value_kind().has_members() {
                    let name = self.heap.bytes(record.key())?.to_vec();
                    found.push(AuditedKey { name, number: self.heap.word(record.value().start)? });
                }
            }
            if cursor == 0 {
                return Ok(None);
            }
        }
        Ok(Some(cursor))
    }

    fn audit_next_collection(&mut self, state: &mut AuditState) -> Result<(), TxnAbort> {
        let key = state.pending.pop().expect("the caller has looked");
        let mut place = std::mem::take(&mut state.place);
        let Some(mut large) = self.collection_of(&key)? else { return Ok(()) };
        match large.audit(self.heap.memory, &mut place)? {
            AuditVerdict::Sound => {}
            AuditVerdict::Unfinished => {
                state.pending.push(key);
                state.place = place;
            }
            AuditVerdict::Damaged => {
                // A survey may have gone by the collection's references.
                if !large.anchor.is_damaged() {
                    self.heap.forget_free_bytes();
                }
                large.anchor.mark_damaged();
                self.heap.store_anchor(&large.anchor)?;
                let (hash, found) = self.look_up(key.name[..].into())?;
                self.list_bulky(hash, found.map(|it| it.record))?;
                if state.damaged.iter().all(|known| known.name != key.name) {
                    state.damaged.push(key);
                }
            }
        }
        Ok(())
    }

    /// A key that has lost its mark may only have been renamed, or the mark may not have been saved.
    fn forget_vanished_damage(&mut self, state: &mut AuditState) -> Result<(), TxnAbort> {
        for key in std::mem::take(&mut state.damaged) {
            if self.collection_of(&key)?.is_some_and(|large| large.anchor.is_damaged()) {
                state.damaged.push(key);
            } else {
                state.repeat();
            }
        }
        Ok(())
    }

    /// The collection that `key` had when it was listed, if it still has that.
    fn collection_of(&mut self, key: &AuditedKey) -> Result<Option<LargeCollection>, TxnAbort> {
        let record = self.look_up(key.name[..].into())?.1.map(|found| found.record);
        let record = record.filter(|it| it.meta.kind.is_large());
        let large = record.map(|it| self.heap.large_collection(it)).transpose()?;
        Ok(large.filter(|it| it.anchor.number == key.number && it.kind.value_kind().has_members()))
    }
}
