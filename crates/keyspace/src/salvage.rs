//! Finding damaged collections, and reading what they hold.

use std::collections::BTreeSet;

use crate::block::HeapRecord;
use crate::entry::ValueKind;
use crate::free_map::{AuditPlace, AuditVerdict};
use crate::index::KeyLocation;
use crate::key::LookupKey;
use crate::large::{LargeCollection, read_warily};
use crate::maintenance::{AuditState, MaintenanceBacklog};
use crate::member::{Member, packed_members};
use crate::memory::TxnAbort;
use crate::operations::Keyspace;
use crate::packed::placed_pairs;
use crate::tree::Scratch;
use crate::value::{Value, ValuePiece};

impl Keyspace<'_> {
    /// Does one short step of the audit. It marks a damaged collection, so it should have a transaction of its own.
    pub fn audit(&mut self, state: &mut AuditState) -> Result<MaintenanceBacklog, TxnAbort> {
        let mut advanced = state.clone();
        for key in self.with_table(|table| table.audit(&mut advanced))? {
            let found = self.open()?.look_up(key[..].into())?.1.expect("it has just been listed");
            self.drop_repeats(key[..].into(), found)?;
        }
        *state = advanced;
        Ok(match state.is_unfinished() {
            true => MaintenanceBacklog::Urgent,
            false => MaintenanceBacklog::Clear,
        })
    }

    /// If `key` is a packed collection with some name twice, keeps only the entry that a search
    /// finds. Such a record has no room for a mark, so it cannot be refused as a large one is.
    #[cold]
    pub(crate) fn drop_repeats(
        &mut self,
        key: LookupKey<'_>,
        found: KeyLocation,
    ) -> Result<KeyLocation, TxnAbort> {
        let (hash, record) = (key.hash(self.hash_seed()), found.record);
        if self.checked_key.replace(hash) == Some(hash) {
            return Ok(found);
        }
        let Some(run) = self.run_without_repeats(record)? else { return Ok(found) };
        self.put_remainder(key, record.meta.kind, &run)?;
        self.memory.free_map().verdicts.repaired_keys.insert(key.bytes().to_vec());
        Ok(self.open()?.look_up(key)?.1.expect("the key has just been written"))
    }

    /// The first entry of each name, if `record` is a packed collection that has other entries too.
    fn run_without_repeats(&mut self, record: HeapRecord) -> Result<Option<Vec<u8>>, TxnAbort> {
        let kind = record.meta.kind;
        if !kind.is_packed() || !kind.value_kind().has_members() {
            return Ok(None);
        }
        self.expanded_bytes += record.meta.written_value_bytes() as usize;
        let distinct = read_warily(|| {
            let (run, mut names) = (self.value_of(record)?, BTreeSet::new());
            let (firsts, repeats): (Vec<_>, Vec<_>) =
                placed_pairs(run).partition(|(_, pair)| names.insert(pair.key));
            let firsts = firsts.into_iter().flat_map(|(place, _)| &run[place]);
            Ok((!repeats.is_empty()).then(|| firsts.copied().collect()))
        })?;
        Ok(distinct.flatten())
    }

    /// Like [`Self::find_record`], but it repairs nothing.
    pub(crate) fn find_as_stored(
        &mut self,
        key: LookupKey<'_>,
    ) -> Result<Option<HeapRecord>, TxnAbort> {
        Ok(self.with_table(|table| table.look_up_live(key))?.map(|(_, found)| found.record))
    }

    /// Whether `key` holds a collection of this `kind` that is refused as damaged.
    pub fn is_refused<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        kind: ValueKind,
    ) -> Result<bool, TxnAbort> {
        match self.find_members(key.into())? {
            Some((_, Some(large))) if large.kind.value_kind() == kind => {
                self.open()?.heap.is_damaged(&large)
            }
            _ => Ok(false),
        }
    }

    /// Whether `key` holds a collection that is damaged. This reads all of it, in one go, and writes nothing.
    pub fn proves_damaged<'k>(&mut self, key: impl Into<LookupKey<'k>>) -> Result<bool, TxnAbort> {
        let Some((record, large)) = self.find_members(key.into())? else { return Ok(false) };
        let Some(large) = large else { return Ok(self.run_without_repeats(record)?.is_some()) };
        let (mut place, mut verdict) = (AuditPlace::default(), AuditVerdict::Unfinished);
        while verdict == AuditVerdict::Unfinished {
            verdict = large.audit(self.memory, &mut place)?;
        }
        self.open()?.heap.note_verdict(large.anchor.number, verdict);
        Ok(verdict == AuditVerdict::Damaged)
    }

    /// Like [`Self::read_piece`], for a collection that may be damaged. The pieces have every entry that is
    /// stored, so a name may come more than once.
    pub fn read_piece_as_stored<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        cursor: u64,
    ) -> Result<Option<ValuePiece>, TxnAbort> {
        let Some((record, large)) = self.find_members(key.into())? else { return Ok(None) };
        let (kind, expires_at_ms) = (record.meta.kind, record.meta.expires_at_ms);
        let mut value = Value::with_no_members(kind.value_kind()).expect("it has members");
        let Some(large) = large else {
            packed_members(kind, self.value_of(record)?).for_each(|member| value.push(member));
            return Ok(Some(ValuePiece { value, expires_at_ms, next_cursor: None }));
        };
        let add = |member: Member<'_>| {
            value.push(member);
            Ok::<_, TxnAbort>(())
        };
        let next = large.list_as_stored(self.memory, &Scratch::new(), cursor as usize, add)?;
        Ok(Some(ValuePiece { value, expires_at_ms, next_cursor: next.map(|rank| rank as u64) }))
    }

    /// The record of the hash, set or sorted set in `key`, and its trees if it is large.
    fn find_members(
        &mut self,
        key: LookupKey<'_>,
    ) -> Result<Option<(HeapRecord, Option<LargeCollection>)>, TxnAbort> {
        let record = self.find_as_stored(key)?;
        let Some(record) = record.filter(|it| it.meta.kind.value_kind().has_members()) else {
            return Ok(None);
        };
        let large = record.meta.kind.is_large().then(|| self.open()?.heap.large_collection(record));
        Ok(Some((record, large.transpose()?)))
    }
}
