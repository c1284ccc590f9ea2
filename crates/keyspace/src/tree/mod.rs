//! A counted B+ tree of byte strings, whose nodes are blocks of the heap.
//!
//! ```text
//! node   | a leaf's run of pairs, or a branch's slots | spare bytes | trailer |
//! ```
//!
//! A node is allocated at the size of its contents, and moves as it grows or shrinks, like any
//! record. So a half-empty node wastes no memory, and the tree needs no rule on how full one must
//! be. It splits a node that is too large, merges neighbours that are small, and drops an empty
//! one.
//!
//! A parent knows where each child is, how long it is and how many entries lie under it. So one
//! read fetches a node, a search by rank is as quick as one by key, and the leaves can be surveyed
//! and freed without being read.

mod blocks;
mod branch;
mod edit;
mod leaf;
mod rows;
mod sequence;
mod upkeep;

use std::cmp::Ordering;
use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use self::branch::Branch;
pub use self::edit::TreeEdits;
use self::leaf::Leaf;
pub use self::leaf::Scratch;
pub use self::rows::RowLayout;
use crate::block::{ByteRange, NODE_TRAILER_BYTES, NodeMeta, TreeId};
use crate::memory::{TxnAbort, TxnMemory};
use crate::packed::pairs;
use crate::pairs::{Pair, is_same_name};

/// Three levels of branches this large reach a million members of 100 B.
const MAX_BRANCH_BYTES: usize = 1536;
pub const MAX_LEAF_ENTRIES: usize = 192;
/// These low bits of a tree's `max_leaf_bytes` are flags, which no tree of release 0.1.0 has.
const COMPACT_FLAG: u16 = 1;
const ABBREVIATING_FLAG: u16 = 2;

const CACHE_LINE_BYTES: usize = 64;

/// What a parent knows of a child.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct NodeRef {
    start: u32,
    /// The length of the contents in the high 24 bits, and of the spare bytes in the low 8.
    lengths: u32,
    /// The number of entries in the leaves at or under this node. Zero if there is no node.
    entries: u32,
}

impl NodeRef {
    fn length(self) -> usize {
        self.lengths as usize >> 8
    }

    /// The most that the node's block could hold.
    fn capacity(self) -> u32 {
        self.length() as u32 + (self.lengths & 0xff)
    }

    fn span(self) -> ByteRange {
        ByteRange::starting_at(self.start, self.capacity() + NODE_TRAILER_BYTES)
    }

    /// A search of a node would miss the processor's cache once for each step, one after another.
    /// Loading a byte of every cache line first makes those misses overlap.
    #[inline]
    fn contents(self, memory: &dyn TxnMemory) -> Result<&[u8], TxnAbort> {
        let contents = memory.read(self.start, self.length() as u32)?;
        let lines =
            contents[..contents.len().min(MAX_BRANCH_BYTES)].as_chunks::<CACHE_LINE_BYTES>().0;
        std::hint::black_box(lines.iter().fold(0, |sum, line| sum ^ line[CACHE_LINE_BYTES - 1]));
        Ok(contents)
    }
}

/// A tree. Its owner stores this, and stores it again after any change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Tree {
    root: NodeRef,
    /// The bytes of all the tree's blocks.
    pub block_bytes: u32,
    /// The number of levels of branches.
    height: u16,
    /// A larger leaf is split, unless it has one entry. A change rewrites one leaf at most, so this
    /// bounds its delta.
    max_leaf_bytes: u16,
    id: TreeId,
}

/// Gives the keys of a leaf's entries, which the tree's owner may have stored in a shorter form.
pub trait LeafKeys {
    fn key(&self, memory: &dyn TxnMemory, entry: Pair<'_>) -> Result<Vec<u8>, TxnAbort>;

    /// How the key of `entry` compares with `key`.
    fn compare(
        &self,
        memory: &dyn TxnMemory,
        entry: Pair<'_>,
        key: &[u8],
    ) -> Result<Ordering, TxnAbort>;
}

/// The keys of a tree whose entries have them whole.
pub struct PlainKeys;

impl LeafKeys for PlainKeys {
    fn key(&self, _: &dyn TxnMemory, entry: Pair<'_>) -> Result<Vec<u8>, TxnAbort> {
        Ok(entry.key.to_vec())
    }

    fn compare(&self, _: &dyn TxnMemory, entry: Pair, key: &[u8]) -> Result<Ordering, TxnAbort> {
        Ok(entry.key.cmp(key))
    }
}

/// A branch on the way to a leaf, and the child that was taken.
struct PathStep {
    branch: NodeRef,
    index: usize,
    /// Where the branch has its reference to the child.
    offset: u32,
}

impl PathStep {
    #[inline]
    fn through(node: NodeRef, branch: Branch<'_>, index: usize) -> Self {
        Self { branch: node, index, offset: node.start + branch.offset_of(index) as u32 }
    }
}

/// A leaf that has been found, but not yet read.
pub struct FoundLeaf {
    tree: Tree,
    node: NodeRef,
    first_rank: usize,
}

impl FoundLeaf {
    /// The ranks of the leaf's entries.
    pub fn ranks(&self) -> Range<usize> {
        self.first_rank..self.first_rank + self.node.entries as usize
    }

    pub fn span(&self) -> ByteRange {
        self.node.span()
    }

    /// Whether the bytes still end as this leaf's block would.
    pub fn has_its_trailer(&self, memory: &dyn TxnMemory) -> Result<bool, TxnAbort> {
        let meta = NodeMeta { tree: self.tree.id, size: self.span().size(), is_leaf: true };
        Ok(memory.read(self.span().end - NODE_TRAILER_BYTES, NODE_TRAILER_BYTES)? == meta.encode())
    }

    /// All the entries of a leaf of a plain tree.
    pub fn plain_entries<'m>(
        &self,
        memory: &'m dyn TxnMemory,
    ) -> Result<impl Iterator<Item = Pair<'m>> + use<'m>, TxnAbort> {
        assert!(!self.tree.is_compact(), "only pairs can be read in place");
        self.node.contents(memory).map(pairs)
    }

    /// Those of the leaf's entries that have any of `ranks`, which must begin within the leaf or before it.
    #[inline]
    pub fn entries<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        ranks: Range<usize>,
        scratch: &'m Scratch,
    ) -> Result<impl Iterator<Item = Pair<'m>> + use<'m>, TxnAbort> {
        let within = ranks.start.saturating_sub(self.first_rank)
            ..ranks.end.min(self.ranks().end) - self.first_rank;
        Ok(self.tree.read_leaf(memory, self.node)?.entries(within, scratch))
    }
}

impl Tree {
    pub fn empty(id: TreeId, max_leaf_bytes: u16) -> Self {
        Self { root: NodeRef::default(), block_bytes: 0, height: 0, max_leaf_bytes, id }
    }

    /// The same tree, which is empty, with [compact](leaf) leaves.
    pub fn made_compact(self) -> Self {
        Self { max_leaf_bytes: self.max_leaf_bytes | COMPACT_FLAG, ..self }
    }

    /// The same tree, which is empty, with the limits and flags of `other`.
    pub fn with_form_of(self, other: Self) -> Self {
        Self { max_leaf_bytes: other.max_leaf_bytes, ..self }
    }

    /// The same tree, which is empty, with plain leaves.
    pub fn made_plain(self) -> Self {
        Self { max_leaf_bytes: self.max_leaf_bytes & !COMPACT_FLAG, ..self }
    }

    #[inline]
    pub fn is_compact(&self) -> bool {
        self.max_leaf_bytes & COMPACT_FLAG != 0
    }

    /// Notes that the tree's owner abbreviates even short keys. It means nothing to the tree.
    pub fn made_abbreviating(self) -> Self {
        Self { max_leaf_bytes: self.max_leaf_bytes | ABBREVIATING_FLAG, ..self }
    }

    pub fn is_abbreviating(&self) -> bool {
        self.max_leaf_bytes & ABBREVIATING_FLAG != 0
    }

    pub fn len(&self) -> usize {
        self.root.entries as usize
    }

    pub fn is_empty(&self) -> bool {
        self.root.entries == 0
    }

    /// The leaf that holds the entry at `rank`.
    pub fn leaf_at(&self, memory: &dyn TxnMemory, rank: usize) -> Result<FoundLeaf, TxnAbort> {
        self.descend(memory, rank, drop)
    }

    #[inline]
    fn descend(
        &self,
        memory: &dyn TxnMemory,
        rank: usize,
        mut on_step: impl FnMut(PathStep),
    ) -> Result<FoundLeaf, TxnAbort> {
        let (mut node, mut within) = (self.root, rank);
        for _ in 0..self.height {
            let (branch, index);
            // The slots are read in order, and a push or a pop needs only the first or the last.
            branch = Branch::new(memory.read(node.start, node.length() as u32)?);
            (index, within) = branch.index_at(within, node.entries as usize);
            on_step(PathStep::through(node, branch, index));
            node = branch.node(index);
        }
        Ok(FoundLeaf { tree: *self, node, first_rank: rank - within })
    }

    /// The value of `key`, in a tree of [`PlainKeys`].
    pub fn plain_value<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        key: &[u8],
    ) -> Result<Option<&'m [u8]>, TxnAbort> {
        let (leaf, _) = self.leaf_for(memory, key, |_, _| {})?;
        let found = pairs(leaf.contents(memory)?).find(|entry| is_same_name(entry.key, key));
        Ok(found.map(|entry| entry.value))
    }

    /// The entry at `rank`, which must be less than the length.
    pub fn entry_at<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        rank: usize,
        scratch: &'m Scratch,
    ) -> Result<Pair<'m>, TxnAbort> {
        let leaf = self.leaf_at(memory, rank)?;
        Ok(leaf.entries(memory, rank..rank + 1, scratch)?.next().expect("the rank is in the tree"))
    }

    /// The number of entries whose keys are less than `key`.
    pub fn rank_of(
        &self,
        memory: &dyn TxnMemory,
        key: &[u8],
        keys: &dyn LeafKeys,
    ) -> Result<usize, TxnAbort> {
        let mut first_rank = 0;
        let (leaf, _) = self.leaf_for(memory, key, |branch, step| {
            first_rank += branch.entries_before(step.index);
        })?;
        Ok(first_rank + search_leaf(memory, self.read_leaf(memory, leaf)?, key, keys)?.0)
    }

    /// Whether an entry has this key.
    pub fn contains(
        &self,
        memory: &dyn TxnMemory,
        key: &[u8],
        keys: &dyn LeafKeys,
    ) -> Result<bool, TxnAbort> {
        let (leaf, _) = self.leaf_for(memory, key, |_, _| {})?;
        Ok(search_leaf(memory, self.read_leaf(memory, leaf)?, key, keys)?.1)
    }

    /// Shows each entry whose key starts with `prefix`. `prefix_of` gives the start of an entry's key.
    #[inline]
    pub fn for_each_with_prefix<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        prefix: &[u8; 4],
        prefix_of: impl Fn(Pair<'_>) -> [u8; 4],
        scratch: &'m Scratch,
        mut visit: impl FnMut(Pair<'m>),
    ) -> Result<(), TxnAbort> {
        let mut from = Some(&prefix[..]);
        while let Some(key) = from {
            let (leaf, next_key) = self.leaf_for(memory, key, |_, _| {})?;
            let leaf = self.read_leaf(memory, leaf)?;
            leaf.indexed(|mut entries, count| {
                let mut compare = |rank: usize| prefix_of(entries.entry(rank)).cmp(prefix);
                let (hit, true) = search(0..count, |rank| Ok(compare(rank)))? else {
                    return Ok::<_, TxnAbort>(());
                };
                let first =
                    (0..hit).rev().take_while(|&rank| compare(rank).is_eq()).last().unwrap_or(hit);
                let last = (hit + 1..count)
                    .take_while(|&rank| compare(rank).is_eq())
                    .last()
                    .unwrap_or(hit);
                (first..=last).for_each(|rank| visit(entries.lasting_entry(rank, scratch)));
                Ok(())
            })?;
            from = next_key.filter(|next| next.starts_with(prefix));
        }
        Ok(())
    }

    /// The entry that is stored with `stored_key`, among those whose keys begin with `prefix`. Comparing a leaf's
    /// stored keys in turn costs less than working out the keys for a bisection.
    #[inline]
    pub fn find_stored<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        prefix: &[u8; 4],
        stored_key: &[u8],
    ) -> Result<Option<Pair<'m>>, TxnAbort> {
        assert!(!self.is_compact(), "only pairs can be read in place");
        let mut from = Some(&prefix[..]);
        while let Some(key) = from {
            let (leaf, next_key) = self.leaf_for(memory, key, |_, _| {})?;
            if let Ok((_, entry)) = crate::packed::find_pair(leaf.contents(memory)?, stored_key) {
                return Ok(Some(entry));
            }
            from = next_key.filter(|next| next.starts_with(prefix));
        }
        Ok(None)
    }

    /// The leaf in which `key` belongs, and the least key that belongs in a later one, if any. An
    /// empty tree has one leaf, of no length.
    #[inline]
    fn leaf_for<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        key: &[u8],
        mut on_step: impl FnMut(Branch<'m>, PathStep),
    ) -> Result<(NodeRef, Option<&'m [u8]>), TxnAbort> {
        let (mut node, mut next_key) = (self.root, None);
        for _ in 0..self.height {
            let branch = Branch::new(node.contents(memory)?);
            let index = branch.index_for(key);
            if index + 1 < branch.len() {
                next_key = Some(branch.least_key(index + 1));
            }
            on_step(branch, PathStep::through(node, branch, index));
            node = branch.node(index);
        }
        Ok((node, next_key))
    }
}

/// The rank in `leaf` at which `key` belongs, and whether it is there.
fn search_leaf(
    memory: &dyn TxnMemory,
    leaf: Leaf<'_>,
    key: &[u8],
    keys: &dyn LeafKeys,
) -> Result<(usize, bool), TxnAbort> {
    leaf.indexed(|mut leaf, count| {
        search(0..count, |rank| keys.compare(memory, leaf.entry(rank), key))
    })
}

/// A binary search whose comparisons may fail. Returns the first index that does not compare as
/// less, and whether it compared as equal.
fn search(
    Range { mut start, mut end }: Range<usize>,
    mut compare: impl FnMut(usize) -> Result<Ordering, TxnAbort>,
) -> Result<(usize, bool), TxnAbort> {
    while start < end {
        let middle = start.midpoint(end);
        match compare(middle)? {
            Ordering::Less => start = middle + 1,
            Ordering::Equal => return Ok((middle, true)),
            Ordering::Greater => end = middle,
        }
    }
    Ok((start, false))
}
