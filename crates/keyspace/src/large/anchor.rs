//! Anchors: the records from which the trees of large collections hang.
//!
//! An anchor is in the lane's index like any record, under its collection's number, but it is no
//! key: it is not counted, scanned or found by a client. Every node names its collection, so
//! compaction finds a node's parent by way of the anchor, whatever has become of the key.
//!
//! The anchors of deleted collections form a list, whose head is in the lane's header.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{LargeCollection, NameKeys, WeightKeys};
use crate::block::{ByteRange, HeapRecord, RecordKind, RecordMeta, TreeId, TreeRole};
use crate::entry::ValueKind;
use crate::free_map::AuditVerdict;
use crate::heap::{Heap, HoleSide};
use crate::index::{KeyHash, KeyLocation};
use crate::memory::TxnAbort;
use crate::tree::{PlainKeys, Tree};

/// The most bytes in a leaf. Journal 072 compares other sizes.
const LEAF_BYTES: u16 = 1024;
/// A sorted set pays for its second tree by having fewer leaves in the first (journal/074).
const SORTED_NAME_LEAF_BYTES: u16 = 2560;

/// Marks a [damaged](super::damage) collection. Older releases never read that field of a live one.
const DAMAGE_MARK: u32 = u32::MAX;

/// The fields that most writes change are adjacent, so that they make one short extent in a delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Anchor {
    /// The fields whose expiry is before this are gone, whatever the clock says. A request that
    /// finds any number of fields expired saves that fact by raising this one number, and
    /// maintenance removes them later.
    pub expired_before_ms: u64,
    /// The soonest expiry among the other fields, or `u64::MAX`.
    pub soonest_expiry_ms: u64,
    pub number: u32,
    /// If the collection has been deleted, the one that was deleted before it, or 0. Until then it is 0, or
    /// [`DAMAGE_MARK`].
    next_deleted: u32,
    /// How many fields are gone but not yet removed. See [`super::expired`].
    pub expired: u32,
    /// The raw bytes of the members. Zero once the collection has been deleted.
    pub raw_bytes: u32,
    pub by_name: Tree,
    pub by_weight: Tree,
}

impl Anchor {
    pub fn empty(number: u32, kind: ValueKind) -> Self {
        let name_leaf_bytes =
            if kind == ValueKind::SortedSet { SORTED_NAME_LEAF_BYTES } else { LEAF_BYTES };
        let id = TreeId::new(number, TreeRole::ByName);
        let by_name = if kind.is_sequence() {
            Tree::empty_sequence(id)
        } else {
            Tree::empty(id, name_leaf_bytes)
        };
        let by_weight = Tree::empty(TreeId::new(number, TreeRole::ByWeight), LEAF_BYTES);
        let is_compact = matches!(kind, ValueKind::Set | ValueKind::SortedSet);
        let [by_name, by_weight] =
            [by_name, by_weight].map(|tree| if is_compact { tree.made_compact() } else { tree });
        Self {
            expired_before_ms: 0,
            soonest_expiry_ms: u64::MAX,
            number,
            next_deleted: 0,
            expired: 0,
            raw_bytes: 0,
            by_name,
            by_weight,
        }
    }

    #[inline]
    pub fn is_damaged(&self) -> bool {
        self.next_deleted == DAMAGE_MARK
    }

    /// No field of a damaged hash expires any more, since that would take a search.
    pub fn mark_damaged(&mut self) {
        self.next_deleted = DAMAGE_MARK;
        self.soonest_expiry_ms = u64::MAX;
    }

    /// Whether maintenance has members to remove that are gone.
    pub fn needs_sweep(&self) -> bool {
        self.expired > 0 && !self.is_damaged()
    }

    pub fn block_bytes(&self) -> u32 {
        // The counts of a damaged collection may have wrapped, together with the header's.
        self.by_name.block_bytes.wrapping_add(self.by_weight.block_bytes)
    }

    pub fn weight_keys(&self, names: NameKeys) -> WeightKeys {
        WeightKeys { by_name: self.by_name, names }
    }

    /// Whether any member has a score or an expiry, even one that has passed.
    pub fn has_weights(&self) -> bool {
        !self.by_weight.is_empty() || self.expired > 0
    }
}

impl Heap<'_> {
    pub fn name_keys(&self) -> NameKeys {
        NameKeys { seed: self.hash_seed() }
    }

    /// The large collection that a key's record names.
    pub fn large_collection(&self, record: HeapRecord) -> Result<LargeCollection, TxnAbort> {
        let anchor = self.anchor(self.word(record.value().start)?)?;
        Ok(LargeCollection { kind: record.meta.kind, anchor, names: self.name_keys() })
    }

    /// The anchor that a key's record names, and where it is stored.
    #[inline]
    pub fn placed_anchor(&self, record: HeapRecord) -> Result<(Anchor, u32), TxnAbort> {
        let (_, found) = self.find_anchor(self.word(record.value().start)?)?;
        let offset = found.expect("a collection has an anchor").record.value().start;
        let bytes: [u8; size_of::<Anchor>()] = self.array(offset)?;
        Ok((zerocopy::transmute!(bytes), offset))
    }

    /// The bytes of the blocks of the large collection that a key's record names.
    pub fn collection_bytes(&self, record: HeapRecord) -> Result<u32, TxnAbort> {
        Ok(self.large_collection(record)?.anchor.block_bytes())
    }

    /// Adds the anchor of a new collection. The lane must have a key, or its heap would count as
    /// free. Any entry of the index may move.
    pub fn add_anchor(&mut self, kind: ValueKind) -> Result<Anchor, TxnAbort> {
        let (number, hash) = loop {
            let number = self.header.next_collection();
            if let (hash, None) = self.find_anchor(number)? {
                break (number, hash);
            }
        };
        self.note_verdict(number, AuditVerdict::Sound);
        let (anchor, key) = (Anchor::empty(number, kind), number.to_le_bytes());
        let meta = RecordMeta::of(RecordKind::Anchor, &key, anchor.as_bytes(), None);
        let span = self.allocate(meta.size())?.ok_or(TxnAbort::Full)?;
        self.memory.write(span.start, &[anchor.as_bytes(), &meta.encode(&key)].concat())?;
        self.header.index_bytes += span.size();
        self.index_insert(hash, span.end, self.hash_seed()).map(|()| anchor)
    }

    pub fn store_anchor(&mut self, anchor: &Anchor) -> Result<(), TxnAbort> {
        let found = self.find_anchor(anchor.number)?.1.expect("an anchor is added first");
        self.memory.write(found.record.value().start, anchor.as_bytes())
    }

    /// Puts the large collection that a key's record names on the list to be freed. No block moves.
    #[cold]
    pub fn discard_collection(&mut self, record: HeapRecord) -> Result<(), TxnAbort> {
        self.discard_anchor(self.large_collection(record)?.anchor)
    }

    pub fn discard_anchor(&mut self, mut anchor: Anchor) -> Result<(), TxnAbort> {
        self.header.count_raw_bytes(-i64::from(std::mem::take(&mut anchor.raw_bytes)));
        if !self.is_known_sound(&anchor) {
            anchor = self.drop_trees(anchor);
        }
        let header = &mut self.header;
        anchor.next_deleted = std::mem::replace(&mut header.deleted_collection, anchor.number);
        header.deleted_bytes = header.deleted_bytes.wrapping_add(anchor.block_bytes());
        self.store_anchor(&anchor)
    }

    /// Empties an anchor whose references may lead to other keys' bytes, and follows none. A survey finds what is
    /// free. In a suspect lane that has yet to begin.
    fn drop_trees(&mut self, anchor: Anchor) -> Anchor {
        self.header.record_bytes = self.header.record_bytes.wrapping_sub(anchor.block_bytes());
        if !self.header.is_suspect() {
            self.forget_free_bytes();
        }
        Anchor {
            next_deleted: anchor.next_deleted,
            ..Anchor::empty(anchor.number, ValueKind::Hash)
        }
    }

    /// Frees a part of one deleted collection, and returns how many blocks that was. The tree by
    /// weight goes first, since moving its nodes takes the other.
    pub fn free_deleted_blocks(&mut self) -> Result<u32, TxnAbort> {
        if self.header.deleted_collection == 0 {
            return Ok(0);
        }
        let mut anchor = self.anchor(self.header.deleted_collection)?;
        // An earlier owner may have deleted it.
        if !self.is_known_sound(&anchor) {
            self.header.deleted_bytes =
                self.header.deleted_bytes.wrapping_sub(anchor.block_bytes());
            anchor = self.drop_trees(anchor);
        }
        let tree =
            if anchor.by_weight.is_empty() { &mut anchor.by_name } else { &mut anchor.by_weight };
        if !tree.is_empty() {
            let bytes_before = tree.block_bytes;
            let freed = tree.free_first_branch(self)?;
            self.header.deleted_bytes = self.header.deleted_bytes - bytes_before + tree.block_bytes;
            return self.store_anchor(&anchor).map(|()| freed);
        }
        self.header.deleted_collection = anchor.next_deleted;
        let (hash, found) = self.find_anchor(anchor.number)?;
        let KeyLocation { entry_offset, record } = found.expect("the anchor has just been read");
        self.header.index_bytes -= record.span.size();
        self.release(record.span);
        self.index_remove(hash, entry_offset).map(|()| 1)
    }

    /// The numbers of the collections that have been deleted, and are yet to be freed.
    pub fn deleted_collections(&self) -> Result<Vec<u32>, TxnAbort> {
        let mut numbers = Vec::new();
        let mut next = self.header.deleted_collection;
        while next != 0 {
            numbers.push(next);
            next = self.anchor(next)?.next_deleted;
        }
        Ok(numbers)
    }

    /// Moves the node at `span`, which belongs to `tree`.
    pub fn move_node(
        &mut self,
        tree: TreeId,
        span: ByteRange,
        to: (ByteRange, HoleSide),
    ) -> Result<(), TxnAbort> {
        let mut anchor = self.anchor(tree.collection())?;
        let keys = anchor.weight_keys(self.name_keys());
        match tree.role() {
            TreeRole::ByName => anchor.by_name.move_node(self, span, to, &keys.names)?,
            TreeRole::ByWeight if anchor.by_name.is_sequence() => {
                anchor.by_weight.move_node(self, span, to, &PlainKeys)?
            }
            TreeRole::ByWeight => anchor.by_weight.move_node(self, span, to, &keys)?,
        }
        self.store_anchor(&anchor)
    }

    /// The tree with this id, unless it has been freed, and whether its collection is damaged.
    pub fn tree(&self, id: TreeId) -> Result<Option<(Tree, bool)>, TxnAbort> {
        Ok(self.load_anchor(id.collection())?.map(|anchor| match id.role() {
            TreeRole::ByName => (anchor.by_name, anchor.is_damaged()),
            TreeRole::ByWeight => (anchor.by_weight, anchor.is_damaged()),
        }))
    }

    /// The number of the collection that `record` anchors, if it anchors one.
    pub fn anchored_by(&self, record: HeapRecord) -> Result<Option<u32>, TxnAbort> {
        (!record.meta.kind.is_key()).then(|| self.word(record.key().start)).transpose()
    }

    pub fn anchor(&self, number: u32) -> Result<Anchor, TxnAbort> {
        Ok(self.load_anchor(number)?.expect("a collection has an anchor"))
    }

    fn load_anchor(&self, number: u32) -> Result<Option<Anchor>, TxnAbort> {
        let (_, Some(found)) = self.find_anchor(number)? else { return Ok(None) };
        let anchor = Anchor::read_from_bytes(self.bytes(found.record.value())?);
        Ok(Some(anchor.expect("every anchor has the same size")))
    }

    fn find_anchor(&self, number: u32) -> Result<(KeyHash, Option<KeyLocation>), TxnAbort> {
        let key = number.to_le_bytes();
        let hash = KeyHash::of(&key, self.hash_seed());
        Ok((hash, self.find(&key, hash, |kind| kind == RecordKind::Anchor)?))
    }
}
