//! Drafts: values that are built over many transactions, and then given to a key in one.
//!
//! A draft is an ordinary key whose name is one byte longer than any that a client may use, and which no scan
//! shows. It has an expiry, which its builder keeps putting off. So whatever becomes of the builder or its node,
//! a draft that is never linked is reclaimed as any expired key is.
//!
//! A hash, a set or a sorted set is built in the order of its trees, which takes no search and writes each leaf
//! once: first all members by [`name_order`](crate::name_order), and then those with a score or an expiry by that.

use crate::block::{RecordKind, RecordMeta};
use crate::entry::{DRAFT_KEY_BYTES, ValueKind};
use crate::heap::Heap;
use crate::key::LookupKey;
use crate::large::LargeCollection;
use crate::member::Member;
use crate::memory::TxnAbort;
use crate::operations::Keyspace;

/// A builder that is silent for this long must start again.
const DRAFT_LIFETIME_MS: u64 = 10_000;

/// The name of a draft.
#[derive(Clone)]
pub struct DraftKey(Box<[u8]>);

impl DraftKey {
    /// No other draft that may be in the same lane can have these `numbers`.
    pub fn new(numbers: [u64; 3]) -> Self {
        let mut name = numbers.map(u64::to_le_bytes).concat();
        name.resize(DRAFT_KEY_BYTES, 0);
        Self(name.into())
    }

    /// Whether `key` is the name of a draft.
    pub fn matches(key: &[u8]) -> bool {
        key.len() == DRAFT_KEY_BYTES
    }
}

impl AsRef<[u8]> for DraftKey {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// How much a value has that is too large for one record.
#[derive(Clone, Copy)]
pub struct LargeValueSize {
    /// The value's type.
    pub kind: ValueKind,
    /// Its members or elements. A stream's groups and their pending entries count too.
    pub members: usize,
    /// Their bytes.
    pub raw_bytes: usize,
}

impl Keyspace<'_> {
    /// The size of the value in `key`, unless one record has all of it.
    pub fn size_if_large<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
    ) -> Result<Option<LargeValueSize>, TxnAbort> {
        let Some(record) = self.find_record(key.into())?.filter(|it| it.meta.kind.is_large())
        else {
            return Ok(None);
        };
        let large = self.open()?.heap.large_collection(record)?;
        let (kind, raw_bytes) = (large.kind.value_kind(), large.anchor.raw_bytes as usize);
        let others = if kind == ValueKind::Stream { large.anchor.by_weight.len() } else { 0 };
        Ok(Some(LargeValueSize { kind, members: large.len() + others, raw_bytes }))
    }

    /// Makes an empty draft of a string, a hash, a set or a sorted set. A list's or a stream's is begun and
    /// extended by [`Self::write_piece`], with [`Self::draft_deadline_ms`].
    pub fn begin_draft(&mut self, draft: &DraftKey, kind: ValueKind) -> Result<(), TxnAbort> {
        self.create_large(draft.into(), kind, Some(self.draft_deadline_ms())).map(drop)
    }

    /// The Unix time by which this transaction judges expiries.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// The expiry of a draft that is written now.
    pub fn draft_deadline_ms(&self) -> u64 {
        self.now_ms + DRAFT_LIFETIME_MS
    }

    /// Puts a draft's expiry off, and returns whether it still exists. Each other use of a draft must follow this
    /// in the same transaction.
    pub fn renew_draft(&mut self, draft: &DraftKey) -> Result<bool, TxnAbort> {
        let exists = self.set_expiry(draft, Some(self.draft_deadline_ms()))?;
        if exists {
            // An older release would show the draft to clients.
            self.require_newest_format()?;
        }
        Ok(exists)
    }

    /// Adds members that come after all that the draft has, in the order of their names.
    pub fn append_by_name<'a>(
        &mut self,
        draft: &DraftKey,
        members: impl Iterator<Item = Member<'a>> + Clone,
    ) -> Result<(), TxnAbort> {
        self.grow_large(draft.into(), |large, heap| large.append_by_name(heap, members))
    }

    /// Lists members in the order of their scores or expiries, once all have been added by name. Each comes with
    /// whether it has a twin.
    pub fn append_by_weight<'a>(
        &mut self,
        draft: &DraftKey,
        members: impl Iterator<Item = (Member<'a>, bool)>,
    ) -> Result<(), TxnAbort> {
        self.grow_large(draft.into(), |large, heap| large.append_by_weight(heap, members))
    }

    /// Writes `bytes` within the draft of a string, or at its end. It must end up over
    /// [`MAX_VALUE_BYTES`](crate::MAX_VALUE_BYTES).
    pub fn write_draft_bytes(
        &mut self,
        draft: &DraftKey,
        offset: usize,
        bytes: &[u8],
    ) -> Result<(), TxnAbort> {
        self.write_long_string(draft.into(), offset, bytes)
    }

    /// Gives a finished draft, which is not empty, to `key`, in place of whatever that held.
    pub fn link_draft<'k>(
        &mut self,
        draft: &DraftKey,
        key: impl Into<LookupKey<'k>>,
        expires_at_ms: Option<u64>,
    ) -> Result<(), TxnAbort> {
        let (draft, key) = (LookupKey::from(draft), key.into());
        let record = self.find_record(draft)?.expect("the draft has just been renewed");
        let mut meta = RecordMeta { expires_at_ms, ..record.meta };
        let has_members = meta.kind.value_kind().has_members();
        if has_members {
            meta.kind = self.with_table(|table| {
                finish(table.heap.large_collection(record)?, &mut table.heap)
            })?;
        }
        self.move_record(draft, record, key, meta)?;
        // The look-up also drops the fields that are due already.
        self.with_table(|table| match table.look_up_live(key)? {
            Some((hash, found)) if has_members => table.pack_if_small(hash, found.record),
            _ => Ok(()),
        })
    }
}

/// Completes the anchor of a collection whose trees are whole, and returns the kind of its record.
fn finish(mut large: LargeCollection, heap: &mut Heap<'_>) -> Result<RecordKind, TxnAbort> {
    let anchor = &large.anchor;
    match large.kind.value_kind() {
        ValueKind::Hash => large.anchor.soonest_expiry_ms = large.first_live_expiry(heap.memory)?,
        ValueKind::SortedSet => {
            assert_eq!(anchor.by_name.len(), anchor.by_weight.len(), "each member has a score")
        }
        _ => {}
    }
    heap.store_anchor(&large.anchor)?;
    Ok(large.record_kind())
}
