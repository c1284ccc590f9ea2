//! The audit, which looks for damaged collections while the lane serves.
//!
//! Each new owner makes one pass, and a panic starts another. In a
//! [suspect](crate::header::KeyspaceHeader::is_suspect) lane, the pass also repairs the packed collections and frees
//! the deleted ones. It then ends the suspicion. If the lane has had a large collection, other maintenance waits for that.

use crate::block::RecordMeta;
use crate::entry::MAX_KEY_BYTES;
use crate::free_map::{AuditPlace, AuditVerdict};
use crate::large::{LargeCollection, read_warily};
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// One step looks at about this many keys, for large collections.
const KEYS_PER_STEP: usize = 64;
/// Checking so many bytes of a packed collection counts as one more key.
const BYTES_PER_KEY: usize = 256;

/// One step frees this many parts of deleted collections.
const FREES_PER_STEP: usize = 8;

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
    repaired: Vec<Vec<u8>>,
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
            repaired: Vec::new(),
        }
    }
}

impl AuditState {
    /// Asks for one more whole pass.
    pub fn repeat(&mut self) {
        self.is_wanted = true;
    }

    /// Makes sure that a pass is under way, since the lane has turned out to be suspect still.
    pub fn handle_suspicion(&mut self) {
        self.is_wanted |= !self.is_unfinished();
        self.has_ended_a_pass = false;
    }

    /// The small collections that have been rid of repeated members since the last call.
    pub fn take_repaired_keys(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.repaired)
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
    /// Returns the keys of some packed collections, which the caller must rid of repeats in the same transaction.
    pub fn audit(&mut self, state: &mut AuditState) -> Result<Vec<Vec<u8>>, TxnAbort> {
        let (is_suspect, mut packed) = (self.heap.header.is_suspect(), Vec::new());
        let verdicts = &mut self.heap.memory.free_map().verdicts;
        state.repaired.extend(std::mem::take(&mut verdicts.repaired_keys));
        let may_conclude = is_suspect && verdicts.covers_pass;
        if self.heap.header.keys == 0
            || !(is_suspect || self.heap.header.has_had_large_collection())
        {
            *state = AuditState { is_wanted: false, ..AuditState::default() };
        } else if !state.pending.is_empty() {
            self.audit_next_collection(state)?;
        } else if let Some(cursor) = state.bucket_cursor {
            state.bucket_cursor = self.list_collections(cursor, &mut state.pending, &mut packed)?;
        } else if may_conclude {
            self.conclude_audit()?;
            state.is_wanted = false;
        } else if std::mem::take(&mut state.is_wanted) || is_suspect {
            state.bucket_cursor = Some(0);
            verdicts.covers_pass = true;
        } else {
            self.forget_vanished_damage(state)?;
        }
        if self.heap.header.is_suspect() {
            state.handle_suspicion();
        } else {
            state.has_ended_a_pass |= state.bucket_cursor.is_none() && state.pending.is_empty();
        }
        Ok(packed)
    }

    /// Ends the suspicion, once no collection is left that was deleted with no check.
    fn conclude_audit(&mut self) -> Result<(), TxnAbort> {
        (0..FREES_PER_STEP).try_for_each(|_| self.heap.free_deleted_blocks().map(drop))?;
        if self.heap.header.deleted_collection == 0 {
            self.heap.header.set_suspect(false);
        }
        Ok(())
    }

    /// Returns the next cursor, if there are more buckets.
    fn list_collections(
        &mut self,
        mut cursor: u32,
        large: &mut Vec<AuditedKey>,
        packed: &mut Vec<Vec<u8>>,
    ) -> Result<Option<u32>, TxnAbort> {
        let mut looked_at = 0;
        while looked_at < KEYS_PER_STEP {
            let bucket;
            (bucket, cursor) = self.heap.bucket_at(cursor);
            // Release 0.2.0 may have written over a record, which must not keep the other keys from their check.
            let records = match read_warily(|| self.records_in(bucket))? {
                Some(records) => records,
                None => self.heap.memory.verify().map(|()| Vec::new())?,
            };
            looked_at += records.len().max(1);
            let is_suspect = self.heap.header.is_suspect();
            // That release may have left a malformed draft behind.
            let is_audited = |meta: RecordMeta| {
                let is_listed = meta.is_clients_key() || (is_suspect && meta.kind.is_key());
                is_listed && meta.kind.value_kind().has_members()
            };
            for record in records.into_iter().filter(|it| is_audited(it.meta)) {
                let name = || self.heap.bytes(record.key()).map(<[u8]>::to_vec);
                if record.meta.kind.is_large() {
                    let number = self.heap.word(record.value().start)?;
                    large.push(AuditedKey { name: name()?, number });
                } else if is_suspect {
                    packed.push(name()?);
                    looked_at += record.meta.written_value_bytes() as usize / BYTES_PER_KEY;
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
        if self.heap.header.is_suspect() && self.heap.is_known_sound(&large.anchor) {
            return Ok(());
        }
        // A draft's trees need not agree yet, so it cannot be checked. Its request, if it has one, starts again.
        if key.name.len() > MAX_KEY_BYTES {
            let (hash, found) = self.look_up(key.name[..].into())?;
            return self.delete(hash, found.expect("the draft has just been read"));
        }
        match large.audit(self.heap.memory, &mut place)? {
            AuditVerdict::Sound => self.heap.note_verdict(key.number, AuditVerdict::Sound),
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
