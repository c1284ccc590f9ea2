//! Finding damaged collections, and reading what they hold.

use crate::entry::ValueKind;
use crate::key::LookupKey;
use crate::large::{AuditPlace, AuditVerdict, LargeCollection};
use crate::maintenance::{AuditState, MaintenanceBacklog};
use crate::member::Member;
use crate::memory::TxnAbort;
use crate::operations::Keyspace;
use crate::tree::Scratch;
use crate::value::{Value, ValuePiece};

impl Keyspace<'_> {
    /// Does one short step of the audit. It marks a damaged collection, so it should have a transaction of its own.
    pub fn audit(&mut self, state: &mut AuditState) -> Result<MaintenanceBacklog, TxnAbort> {
        let mut advanced = state.clone();
        self.with_table(|table| table.audit(&mut advanced))?;
        *state = advanced;
        Ok(match state.is_unfinished() {
            true => MaintenanceBacklog::Urgent,
            false => MaintenanceBacklog::Clear,
        })
    }

    /// Whether `key` holds a collection of this `kind` that an audit has marked as damaged.
    pub fn is_marked_damaged<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        kind: ValueKind,
    ) -> Result<bool, TxnAbort> {
        let found = self.large_members(key.into())?;
        Ok(found.is_some_and(|(it, _)| it.kind.value_kind() == kind && it.anchor.is_damaged()))
    }

    /// Whether `key` holds a large collection that is damaged. This reads all of it, in one go.
    pub fn proves_damaged<'k>(&mut self, key: impl Into<LookupKey<'k>>) -> Result<bool, TxnAbort> {
        let Some((large, _)) = self.large_members(key.into())? else { return Ok(false) };
        let mut place = AuditPlace::default();
        loop {
            match large.audit(self.memory, &mut place)? {
                AuditVerdict::Unfinished => {}
                verdict => return Ok(verdict == AuditVerdict::Damaged),
            }
        }
    }

    /// Like [`Self::read_piece`], for a large collection that may be damaged. The pieces have every entry that is
    /// stored, so a name may come more than once.
    pub fn read_piece_as_stored<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        cursor: u64,
    ) -> Result<Option<ValuePiece>, TxnAbort> {
        let Some((large, expires_at_ms)) = self.large_members(key.into())? else { return Ok(None) };
        let mut value = Value::with_no_members(large.kind.value_kind()).expect("it has members");
        let add = |member: Member<'_>| {
            value.push(member);
            Ok::<_, TxnAbort>(())
        };
        let next = large.list_as_stored(self.memory, &Scratch::new(), cursor as usize, add)?;
        Ok(Some(ValuePiece { value, expires_at_ms, next_cursor: next.map(|rank| rank as u64) }))
    }

    /// The large hash, set or sorted set in `key`, and when that expires.
    fn large_members(
        &mut self,
        key: LookupKey<'_>,
    ) -> Result<Option<(LargeCollection, Option<u64>)>, TxnAbort> {
        match self.find_record(key)? {
            Some(it) if it.meta.kind.is_large() && it.meta.kind.value_kind().has_members() => {
                Ok(Some((self.open()?.heap.large_collection(it)?, it.meta.expires_at_ms)))
            }
            _ => Ok(None),
        }
    }
}
