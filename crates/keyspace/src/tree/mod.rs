//! A counted B+ tree of byte strings, whose nodes are blocks of the heap.
//!
//! ```text
//! node         | run of pairs | spare bytes | trailer |
//! in a leaf    | key | value |
//! in a branch  | least key that the child may hold, or nothing for the first | NodeRef |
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

mod edit;
mod upkeep;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;

use arrayvec::ArrayVec;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::edit::TreeEdits;
use crate::block::{ByteRange, NODE_TRAILER_BYTES, TreeId};
use crate::memory::{TxnAbort, TxnMemory};
use crate::pairs::{Pair, compare_keys, pairs, placed_pairs};

/// A larger node is split, unless it has too few entries. A change rewrites one leaf at most, so
/// this bounds its delta. Journal 071 compares other sizes.
const MAX_NODE_BYTES: usize = 1024;
/// Keeps a leaf of short entries quick to search, and the delta of a change to it small.
pub const MAX_LEAF_ENTRIES: usize = 32;

/// What a parent knows of a child.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct NodeRef {
    start: u32,
    /// The length of the run in the high 24 bits, and of the spare bytes in the low 8.
    lengths: u32,
    /// The number of entries in the leaves at or under this node. Zero if there is no node.
    entries: u32,
}

impl NodeRef {
    #[inline]
    fn decode(child: Pair<'_>) -> Self {
        Self::read_from_bytes(child.value).expect("a branch holds references")
    }

    fn run_bytes(self) -> u32 {
        self.lengths >> 8
    }

    /// The longest run that the node's block could hold.
    fn capacity(self) -> u32 {
        self.run_bytes() + (self.lengths & 0xff)
    }

    fn span(self) -> ByteRange {
        ByteRange::starting_at(self.start, self.capacity() + NODE_TRAILER_BYTES)
    }

    #[inline]
    fn run(self, memory: &dyn TxnMemory) -> Result<&[u8], TxnAbort> {
        memory.read(self.start, self.run_bytes())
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
    height: u32,
    id: TreeId,
}

/// Gives the keys of a leaf's entries, which the tree's owner may have stored in a shorter form.
pub trait LeafKeys {
    fn key<'a>(
        &self,
        memory: &'a dyn TxnMemory,
        entry: Pair<'a>,
    ) -> Result<Cow<'a, [u8]>, TxnAbort>;

    /// How the key of `entry` compares with `key`.
    fn compare(
        &self,
        memory: &dyn TxnMemory,
        entry: Pair<'_>,
        key: &[u8],
    ) -> Result<Ordering, TxnAbort>;
}

/// The keys of a tree that stores them in full.
pub struct FullKeys;

impl LeafKeys for FullKeys {
    fn key<'a>(&self, _: &dyn TxnMemory, entry: Pair<'a>) -> Result<Cow<'a, [u8]>, TxnAbort> {
        Ok(entry.key.into())
    }

    fn compare(&self, _: &dyn TxnMemory, entry: Pair, key: &[u8]) -> Result<Ordering, TxnAbort> {
        Ok(compare_keys(entry.key, key))
    }
}

/// A branch on the way to a leaf, and the child that was taken.
struct PathStep {
    branch: NodeRef,
    /// The child's place in the branch's run.
    child: Range<usize>,
    /// Where the child before it starts, or 0.
    previous_start: usize,
}

/// A leaf that has been found, but not yet read.
pub struct FoundLeaf<'m> {
    node: NodeRef,
    first_rank: usize,
    /// The least key that belongs in a later leaf, if there is one.
    next_key: Option<&'m [u8]>,
}

impl FoundLeaf<'_> {
    /// The ranks of the leaf's entries.
    pub fn ranks(&self) -> Range<usize> {
        self.first_rank..self.first_rank + self.node.entries as usize
    }

    pub fn entries<'m>(
        &self,
        memory: &'m dyn TxnMemory,
    ) -> Result<impl Iterator<Item = Pair<'m>> + use<'m>, TxnAbort> {
        self.node.run(memory).map(pairs)
    }
}

impl Tree {
    pub fn empty(id: TreeId) -> Self {
        Self { root: NodeRef::default(), block_bytes: 0, height: 0, id }
    }

    pub fn len(&self) -> usize {
        self.root.entries as usize
    }

    pub fn is_empty(&self) -> bool {
        self.root.entries == 0
    }

    /// The leaf that holds the entry at `rank`.
    pub fn leaf_at<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        rank: usize,
    ) -> Result<FoundLeaf<'m>, TxnAbort> {
        self.descend(memory, |_, first_rank| first_rank <= rank, drop)
    }

    /// The entry at `rank`, which must be less than the length.
    pub fn entry_at<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        rank: usize,
    ) -> Result<Pair<'m>, TxnAbort> {
        let leaf = self.leaf_at(memory, rank)?;
        Ok(leaf.entries(memory)?.nth(rank - leaf.first_rank).expect("the rank is in the tree"))
    }

    /// The number of entries whose keys are less than `key`.
    pub fn rank_of(
        &self,
        memory: &dyn TxnMemory,
        key: &[u8],
        keys: &dyn LeafKeys,
    ) -> Result<usize, TxnAbort> {
        let leaf = self.leaf_for(memory, key, drop)?;
        let entries: ArrayVec<_, MAX_LEAF_ENTRIES> = leaf.entries(memory)?.collect();
        let (rank, _) = search(0..entries.len(), |rank| keys.compare(memory, entries[rank], key))?;
        Ok(leaf.first_rank + rank)
    }

    /// Shows each entry whose key starts with `prefix`. The tree must store its keys in full.
    #[inline]
    pub fn for_each_with_prefix<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        prefix: &[u8; 4],
        mut visit: impl FnMut(Pair<'m>),
    ) -> Result<(), TxnAbort> {
        let mut from = Some(&prefix[..]);
        while let Some(key) = from {
            let leaf = self.leaf_for(memory, key, drop)?;
            for entry in leaf.entries(memory)? {
                match entry.key.first_chunk().map(|head| u32::from_be_bytes(*head)) {
                    head if head < Some(u32::from_be_bytes(*prefix)) => {}
                    _ if entry.key.starts_with(prefix) => visit(entry),
                    _ => return Ok(()),
                }
            }
            from = leaf.next_key.filter(|next| next.starts_with(prefix));
        }
        Ok(())
    }

    /// The leaf in which `key` belongs.
    fn leaf_for<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        key: &[u8],
        on_step: impl FnMut(PathStep),
    ) -> Result<FoundLeaf<'m>, TxnAbort> {
        self.descend(memory, |least, _| compare_keys(least, key).is_le(), on_step)
    }

    /// Goes down from the root. At each branch it takes the last child that `is_reached` accepts,
    /// given the child's least key and first rank. An empty tree has one leaf, of no length.
    #[inline]
    fn descend<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        is_reached: impl Fn(&[u8], usize) -> bool,
        mut on_step: impl FnMut(PathStep),
    ) -> Result<FoundLeaf<'m>, TxnAbort> {
        let mut found = FoundLeaf { node: self.root, first_rank: 0, next_key: None };
        for _ in 0..self.height {
            let branch = found.node;
            let mut children = placed_pairs(branch.run(memory)?);
            let (mut child, first) = children.next().expect("no branch is empty");
            let mut previous_start = 0;
            found.node = NodeRef::decode(first);
            for (place, next) in children {
                let first_rank = found.first_rank + found.node.entries as usize;
                if !is_reached(next.key, first_rank) {
                    found.next_key = Some(next.key);
                    break;
                }
                (found.node, found.first_rank) = (NodeRef::decode(next), first_rank);
                (previous_start, child) = (child.start, place);
            }
            on_step(PathStep { branch, child, previous_start });
        }
        Ok(found)
    }
}

/// A binary search whose comparisons may fail. Returns the first index that does not compare as
/// less, and whether it compared as equal.
fn search(
    Range { mut start, mut end }: Range<usize>,
    compare: impl Fn(usize) -> Result<Ordering, TxnAbort>,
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
