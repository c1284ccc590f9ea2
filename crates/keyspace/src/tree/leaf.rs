//! The forms of a leaf.
//!
//! In a *plain* tree, a leaf is a run of pairs. Hashes have such trees, as do the sets and sorted sets that release
//! 0.1.0 made. In a *compact* tree, a leaf is either [rows](super::rows) or a zero and such a run, whichever is shorter.

use std::borrow::Cow;
use std::ops::Range;

use arrayvec::ArrayVec;

use super::blocks::LeafRun;
use super::rows::{RowBuffer, RowLayout};
use super::{MAX_LEAF_ENTRIES, NodeRef, Tree};
use crate::memory::{TxnAbort, TxnMemory};
use crate::packed::{pairs, write_pair};
use crate::pairs::Pair;

/// Holds the entries that have been decoded from rows, for as long as others would be borrowed from the lane.
pub type Scratch = bumpalo::Bump;

const PAIRS_FORM: u8 = 0;
/// A leaf with more entries is split, so that it is quick to search, and the delta of a change to
/// it is small. If they are tiny it may have more, or its overhead would outweigh them.
const USUAL_LEAF_ENTRIES: usize = 32;
/// The most entries and bytes of such a leaf, in a plain tree and in a compact one.
const PLAIN_TINY_LIMITS: (usize, usize) = (64, 640);
const COMPACT_TINY_LIMITS: (usize, usize) = (MAX_LEAF_ENTRIES, 1408);

/// A leaf that has been read.
#[derive(Clone, Copy)]
pub(super) enum Leaf<'m> {
    Pairs(&'m [u8]),
    /// Its bytes, and how many rows they have.
    Rows(&'m [u8], usize),
}

/// A leaf whose entries can be had by their ranks.
pub(super) enum IndexedLeaf<'a, 'm> {
    Pairs(&'a [Pair<'m>]),
    Rows(&'a RowLayout, &'a [u8], &'a mut RowBuffer),
}

impl<'m> IndexedLeaf<'_, 'm> {
    #[inline]
    pub fn lasting_entry(&mut self, rank: usize, scratch: &'m Scratch) -> Pair<'m> {
        if let Self::Pairs(entries) = self {
            return entries[rank];
        }
        let Pair { key, value } = self.entry(rank);
        Pair { key: scratch.alloc_slice_copy(key), value: scratch.alloc_slice_copy(value) }
    }

    #[inline]
    pub fn entry(&mut self, rank: usize) -> Pair<'_> {
        match self {
            Self::Pairs(entries) => entries[rank],
            Self::Rows(layout, leaf, buffer) => layout.entry(leaf, rank, buffer),
        }
    }
}

impl<'m> Leaf<'m> {
    /// Gives `work` the entries, and their number.
    #[inline]
    pub fn indexed<T>(self, work: impl FnOnce(IndexedLeaf<'_, 'm>, usize) -> T) -> T {
        let (entries, layout, mut buffer): (ArrayVec<_, MAX_LEAF_ENTRIES>, _, _);
        let (leaf, count) = match self {
            Self::Pairs(run) => {
                entries = pairs(run).collect();
                (IndexedLeaf::Pairs(&entries), entries.len())
            }
            Self::Rows(leaf, count) => {
                layout = RowLayout::read(leaf);
                buffer = [0; _];
                (IndexedLeaf::Rows(&layout, leaf, &mut buffer), count)
            }
        };
        work(leaf, count)
    }

    /// The entries that have these ranks.
    #[inline]
    pub fn entries(
        self,
        ranks: Range<usize>,
        scratch: &'m Scratch,
    ) -> impl Iterator<Item = Pair<'m>> + use<'m> {
        let (run, skipped) = match self {
            Self::Pairs(run) => (run, ranks.start),
            Self::Rows(leaf, _) => (&*scratch.alloc_slice_copy(&decode(leaf, ranks.clone())), 0),
        };
        pairs(run).skip(skipped).take(ranks.len())
    }

    /// All the entries, as a run of pairs.
    pub fn run(self) -> Cow<'m, [u8]> {
        match self {
            Self::Pairs(run) => run.into(),
            Self::Rows(leaf, count) => decode(leaf, 0..count).into(),
        }
    }
}

fn decode(leaf: &[u8], ranks: Range<usize>) -> Vec<u8> {
    let (layout, buffer) = (RowLayout::read(leaf), &mut [0; _]);
    // A damaged count must not ask for more memory than there is, since that ends the process.
    let mut run = Vec::with_capacity(ranks.len().min(MAX_LEAF_ENTRIES) * layout.offset_of(0) / 2);
    ranks.for_each(|rank| write_pair(layout.entry(leaf, rank, buffer), &mut run));
    run
}

impl Tree {
    #[inline]
    pub(super) fn read_leaf<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        node: NodeRef,
    ) -> Result<Leaf<'m>, TxnAbort> {
        Ok(match node.contents(memory)? {
            run if !self.is_compact() || run.is_empty() => Leaf::Pairs(run),
            [PAIRS_FORM, run @ ..] => Leaf::Pairs(run),
            leaf => Leaf::Rows(leaf, node.entries as usize),
        })
    }

    /// The layout in which a compact tree stores `run`, unless it stores it as pairs.
    fn layout_for(run: LeafRun<'_>) -> Option<RowLayout> {
        let layout = RowLayout::of(pairs(run.bytes))?;
        (layout.offset_of(run.count) <= run.bytes.len()).then_some(layout)
    }

    pub(super) fn encode_leaf<'a>(&self, run: LeafRun<'a>) -> Cow<'a, [u8]> {
        if !self.is_compact() {
            return run.bytes.into();
        }
        match Self::layout_for(run) {
            Some(layout) => layout.encode(pairs(run.bytes), run.count).into(),
            None => [&[PAIRS_FORM], run.bytes].concat().into(),
        }
    }

    /// Whether `run` may be one leaf.
    pub(super) fn fits_run(&self, run: LeafRun<'_>) -> bool {
        if !self.is_compact() || run.count > MAX_LEAF_ENTRIES {
            return self.fits_leaf(run.bytes.len(), run.count);
        }
        let bytes = Self::layout_for(run).map_or(1 + run.bytes.len(), |it| it.offset_of(run.count));
        self.fits_leaf(bytes, run.count)
    }

    /// Whether a leaf may have so many entries in so many bytes, as it is stored.
    pub(super) fn fits_leaf(&self, bytes: usize, entries: usize) -> bool {
        let (tiny_entries, tiny_bytes) =
            if self.is_compact() { COMPACT_TINY_LIMITS } else { PLAIN_TINY_LIMITS };
        entries == 1
            || (entries <= USUAL_LEAF_ENTRIES && bytes <= self.max_leaf_bytes.into())
            || (entries <= tiny_entries && bytes <= tiny_bytes)
    }
}
