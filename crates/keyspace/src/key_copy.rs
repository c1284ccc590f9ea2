//! Keeping a copy of a lane's keys in other lanes, while clients go on changing them.
//!
//! The source logs only *which* keys and members change. A [`KeyCopy`] carries their state at the moment
//! that it is read. So a key that changes often is sent once. `sequence_copy` does the same for lists and streams.

use serde::{Deserialize, Serialize};

use crate::collection::MemberUpdate;
use crate::member::Member;
use crate::memory::{TrimmedRange, TxnAbort};
use crate::meter::{Unmetered, ValueError};
use crate::operations::Keyspace;
use crate::receipt_copy::ReceiptCopy;
use crate::sequence_copy::{SequenceLag, SequencePatch, SequenceProgress};
use crate::value::{Value, ValuePiece};
use crate::watch_marks::{MarkSet, WatchMarks};

/// What makes another lane's copy of one key more like the original.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyCopy {
    /// The key.
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    step: CopyStep,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum CopyStep {
    Remove,
    /// The first piece replaces whatever the key holds, and the others add to it.
    Piece {
        is_first: bool,
        value: Value,
        expires_at_ms: Option<u64>,
    },
    /// Some members of a large collection. The fields that had expired by `now_ms` are gone too.
    Members {
        present: Value,
        absent: Vec<Vec<u8>>,
        expires_at_ms: Option<u64>,
        now_ms: u64,
    },
    /// The marks of the source's watches, which are all lost to the target. This step has no key.
    LostWatches {
        bits: u64,
        expires_at_s: u32,
    },
    /// Part of a list or a stream, or of what has changed in it.
    #[serde(with = "wire::AddedVariant::<3>")]
    Sequence(Box<SequencePatch>),
    /// A sorted set has lost this range.
    #[serde(with = "wire::AddedVariant::<3>")]
    Trim(TrimmedRange),
    /// Something of the source's receipts. This step has no key.
    #[serde(with = "wire::AddedVariant::<4>")]
    Receipt(ReceiptCopy),
}

impl KeyCopy {
    /// The step that follows a [`KeyChange::Trimmed`](crate::KeyChange::Trimmed).
    pub fn of_trim(key: Vec<u8>, range: TrimmedRange) -> Self {
        Self { key, step: CopyStep::Trim(range) }
    }

    /// The step that carries a copy of receipts.
    pub fn of_receipt(copy: ReceiptCopy) -> Self {
        Self { key: Vec::new(), step: CopyStep::Receipt(copy) }
    }

    /// What such a step carries.
    pub fn receipt(&self) -> Option<&ReceiptCopy> {
        if let CopyStep::Receipt(copy) = &self.step { Some(copy) } else { None }
    }

    /// Whether this is such a step.
    pub fn is_receipt(&self) -> bool {
        matches!(self.step, CopyStep::Receipt(_))
    }

    /// Whether this is a trim, which must wait for [`Keyspace::sweep_copy`].
    pub fn is_trim(&self) -> bool {
        matches!(self.step, CopyStep::Trim(_))
    }

    /// How many keys, members or elements it stores, and how many it removes one by one.
    pub(crate) fn stored_and_removed_items(&self) -> (usize, usize) {
        match &self.step {
            CopyStep::Remove
            | CopyStep::LostWatches { .. }
            | CopyStep::Trim(_)
            | CopyStep::Receipt(_) => (0, 1),
            CopyStep::Piece { value, .. } => (1 + value.member_count(), 0),
            CopyStep::Members { present, absent, .. } => (present.member_count(), absent.len()),
            CopyStep::Sequence(patch) => (patch.items().count(), patch.removal_items()),
        }
    }

    /// About how much there is to send.
    pub fn size_bytes(&self) -> usize {
        const ITEM_BYTES: usize = 8;
        let value_bytes = |value: &Value| value.raw_bytes() + ITEM_BYTES * value.member_count();
        let step_bytes = match &self.step {
            CopyStep::Remove | CopyStep::LostWatches { .. } => 0,
            CopyStep::Sequence(patch) => patch.items().map(|it| ITEM_BYTES + it.len()).sum(),
            CopyStep::Trim(range) => range.size_bytes(),
            CopyStep::Receipt(copy) => copy.size_bytes(),
            CopyStep::Piece { value, .. } => value_bytes(value),
            CopyStep::Members { present, absent, .. } => {
                value_bytes(present) + absent.iter().map(|it| ITEM_BYTES + it.len()).sum::<usize>()
            }
        };
        ITEM_BYTES + self.key.len() + step_bytes
    }
}

impl Keyspace<'_> {
    /// Like [`Self::scan`], but it lists drafts too. Also returns the next cursor, if there is more.
    pub fn list_keys_and_drafts(
        &mut self,
        cursor: u32,
        count: usize,
    ) -> Result<(Vec<Vec<u8>>, Option<u32>), TxnAbort> {
        let mut names = Vec::new();
        let next = self.with_table(|table| {
            table.scan(cursor, count, |meta| meta.kind.is_key(), &mut |name, _| {
                names.push(name.to_vec())
            })
        })?;
        Ok((names, (next != 0).then_some(next)))
    }

    /// Whether the lane has a draft of this `name`. One that has expired is removed.
    pub fn has_draft(&mut self, name: &[u8]) -> Result<bool, TxnAbort> {
        Ok(self.find_record(name.into())?.is_some())
    }

    /// Copies the piece of `key` at `cursor`, which starts at 0. Also returns the next cursor, if there is more.
    pub fn copy_piece(
        &mut self,
        key: &[u8],
        cursor: u64,
    ) -> Result<(KeyCopy, Option<u64>), ValueError> {
        let (step, next) = match self.read_piece(key, cursor, &Unmetered)? {
            Some(ValuePiece { value, expires_at_ms, next_cursor }) => {
                (CopyStep::Piece { is_first: cursor == 0, value, expires_at_ms }, next_cursor)
            }
            None => (CopyStep::Remove, None),
        };
        Ok((KeyCopy { key: key.to_vec(), step }, next))
    }

    /// Copies the expiry of a large collection, and the first of the members with these `names`. Also returns how
    /// many names that covers. Returns `None` if the key no longer holds a large collection.
    pub fn copy_members<'n>(
        &mut self,
        key: &[u8],
        names: impl Iterator<Item = &'n [u8]>,
    ) -> Result<Option<(KeyCopy, usize)>, ValueError> {
        let found = self.find_record(key.into())?.filter(|record| record.meta.kind.is_large());
        let Some(meta) = found.map(|record| record.meta) else { return Ok(None) };
        let (kind, now_ms) = (meta.kind.value_kind(), self.now_ms);
        let Some(mut present) = Value::with_no_members(kind) else { return Ok(None) };
        let collection = self.collection(key, kind, &Unmetered)?;
        // To change a short member rewrites the others of its leaf, which may be long.
        let least_bytes = collection.size_if_large().map_or(0, |(len, bytes)| bytes / len.max(1));
        let (mut absent, mut count, mut bytes) = (Vec::new(), 0, 0);
        for name in names {
            if Value::is_full_piece(count, bytes) {
                break;
            }
            let member = collection.get(name)?;
            count += 1;
            bytes += least_bytes.max(name.len() + member.map_or(0, |it| it.value.len()));
            match member {
                Some(member) => present.push(member),
                None => absent.push(name.to_vec()),
            }
        }
        let step = CopyStep::Members { present, absent, expires_at_ms: meta.expires_at_ms, now_ms };
        Ok(Some((KeyCopy { key: key.to_vec(), step }, count)))
    }

    /// Copies what a packed collection has lost since it was as in `original`, unless it has changed in any other way.
    /// Also returns the bytes that it had.
    pub(crate) fn copy_removals(
        &mut self,
        original: &mut Keyspace<'_>,
        key: &[u8],
    ) -> Result<Option<(KeyCopy, usize)>, ValueError> {
        let Some(new) = self.packed_members_of(key)? else { return Ok(None) };
        let Some(old) = original.packed_members_of(key)? else { return Ok(None) };
        let (mut kept, mut absent) = (new.value.members().peekable(), Vec::new());
        for member in old.value.members() {
            let is_same =
                |it: &Member<'_>| *it == member && it.score.to_bits() == member.score.to_bits();
            if kept.next_if(is_same).is_none() {
                absent.push(member.name.to_vec());
            }
        }
        let has_only_lost = kept.next().is_none() && (new.value.kind() == old.value.kind());
        Ok(Value::with_no_members(new.value.kind()).filter(|_| has_only_lost).map(|present| {
            let (expires_at_ms, now_ms) = (new.expires_at_ms, self.now_ms);
            let step = CopyStep::Members { present, absent, expires_at_ms, now_ms };
            (KeyCopy { key: key.to_vec(), step }, old.value.raw_bytes())
        }))
    }

    /// A copy of just the first member that `copy` would add to a collection, or change there.
    pub(crate) fn first_lacking_member(
        &mut self,
        copy: &KeyCopy,
    ) -> Result<Option<KeyCopy>, ValueError> {
        let CopyStep::Members { present, expires_at_ms, .. } = &copy.step else { return Ok(None) };
        let collection = self.collection(&copy.key[..], present.kind(), &Unmetered)?;
        for member in present.members() {
            // A field that has expired may read as missing even once it is stored.
            if member.expires_at_ms.is_none() && collection.get(member.name)? != Some(member) {
                let mut one = Value::with_no_members(present.kind()).expect("it has members");
                one.push(member);
                let (absent, expires_at_ms) = (Vec::new(), *expires_at_ms);
                let step = CopyStep::Members { present: one, absent, expires_at_ms, now_ms: 0 };
                return Ok(Some(KeyCopy { key: copy.key.clone(), step }));
            }
        }
        Ok(None)
    }

    /// All of a hash, a set or a sorted set, if one record has it.
    fn packed_members_of(&mut self, key: &[u8]) -> Result<Option<ValuePiece>, ValueError> {
        let kind = self.find_record(key.into())?.map(|record| record.meta.kind);
        if !kind.is_some_and(|it| it.value_kind().has_members() && !it.is_large()) {
            return Ok(None);
        }
        Ok(self.read_piece(key, 0, &Unmetered)?.filter(|piece| piece.next_cursor.is_none()))
    }

    /// Copies some of what the `lag` of a list or a stream names, or its beginning if there is no lag. Returns `None`
    /// if the key holds no sequence, or not that of the lag.
    pub fn copy_sequence(
        &mut self,
        key: &[u8],
        lag: Option<&SequenceLag>,
    ) -> Result<Option<(KeyCopy, SequenceProgress)>, ValueError> {
        let found = self.find_record(key.into())?.map(|record| record.meta);
        let Some(meta) = found.filter(|it| it.kind.value_kind().is_sequence()) else {
            return Ok(None);
        };
        let original = self.sequence(key.into(), meta.kind.value_kind(), &Unmetered)?;
        let read = SequenceLag::read_patch(lag, &original, meta.expires_at_ms)?;
        Ok(read.map(|(patch, progress)| {
            (KeyCopy { key: key.to_vec(), step: CopyStep::Sequence(patch.into()) }, progress)
        }))
    }

    /// Copies the marks of watches, unless all have expired.
    pub fn copy_watch_marks(&mut self) -> Result<Option<KeyCopy>, ValueError> {
        let (bits, expires_at_s) = self.watch_marks()?.all_at(self.now_ms).into_parts();
        let step = CopyStep::LostWatches { bits, expires_at_s };
        Ok((bits != 0).then_some(KeyCopy { key: Vec::new(), step }))
    }

    /// Applies a copy, and returns how many more keys the lane has for it. The keyspace's time must be zero,
    /// since only the source decides what has expired.
    pub fn apply_copy(&mut self, copy: &KeyCopy) -> Result<i64, ValueError> {
        assert_eq!(self.now_ms, 0, "a copy expires nothing by its own clock");
        let (key, keys_before) = (&copy.key[..], self.open()?.heap.header.keys);
        match &copy.step {
            CopyStep::Sequence(patch) => patch.apply(self, key)?,
            CopyStep::Trim(range) => range.apply(self, key)?,
            CopyStep::Receipt(copy) => self.apply_receipt_copy(copy)?,
            CopyStep::Remove => _ = self.remove(key)?,
            CopyStep::LostWatches { bits, expires_at_s } => {
                let stored = self.watch_marks()?;
                let lost = stored.lost.union(MarkSet::new(*bits, *expires_at_s), 0);
                self.set_watch_marks(WatchMarks { lost, ..stored })?;
            }
            CopyStep::Piece { is_first, value, expires_at_ms } => {
                if *is_first {
                    self.remove(key)?;
                }
                self.write_piece(key, value, *expires_at_ms, &Unmetered)?;
            }
            CopyStep::Members { present, absent, expires_at_ms, now_ms } => {
                self.write_piece(key, present, *expires_at_ms, &Unmetered)?;
                if let Some(record) = self.find_record(key.into())? {
                    let removals = absent.iter().map(|name| (&name[..], MemberUpdate::Remove));
                    let kind = record.meta.kind.value_kind();
                    self.update_members(key, kind, removals, &Unmetered, |_, it| Ok(it))?;
                }
                self.with_table(|table| table.follow_field_expiry(key.into(), *now_ms))?;
            }
        }
        Ok(i64::from(self.open()?.heap.header.keys) - i64::from(keys_before))
    }
}
