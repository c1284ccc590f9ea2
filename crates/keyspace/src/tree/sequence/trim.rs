//! Removing a range of ranks, whole subtrees at a time. No leaf is read, and no branch that goes is written.

use std::ops::Range;

use super::Path;
use super::leaf::{HEADER_BYTES, Leaf};
use crate::block::ByteRange;
use crate::heap::Heap;
use crate::memory::{TxnAbort, TxnMemory};
use crate::tree::branch::Branch;
use crate::tree::edit::Replacement;
use crate::tree::{NodeRef, PathStep, Tree};

/// One step frees subtrees of at most this height, and takes no more once it has this many blocks. So the
/// caller's meter is never left unread for long.
const MAX_HEIGHT: usize = 2;
const MAX_BLOCKS: usize = 4096;

/// The nodes that one step takes out of a tree.
#[derive(Default)]
struct Removed {
    blocks: Vec<ByteRange>,
    entries: usize,
    leaves: usize,
    leaf_bytes: usize,
}

impl Removed {
    fn add(
        &mut self,
        memory: &dyn TxnMemory,
        node: NodeRef,
        height: usize,
    ) -> Result<(), TxnAbort> {
        self.blocks.push(node.span());
        if height > 0 {
            let mut children = Branch::new(node.contents(memory)?).children();
            return children.try_for_each(|child| self.add(memory, child.node, height - 1));
        }
        self.entries += node.entries as usize;
        self.leaves += 1;
        self.leaf_bytes += node.length();
        Ok(())
    }
}

impl Tree {
    /// Removes some leaves of a sequence tree, from the one at the end of `path`, which must be the first of
    /// `ranks` and lie within them. Returns their raw bytes.
    pub(super) fn remove_whole_leaves(
        &mut self,
        heap: &mut Heap<'_>,
        path: Path,
        ranks: Range<usize>,
    ) -> Result<usize, TxnAbort> {
        let (length, mut gaps) = (self.len(), [0, 0]);
        for (end, rank) in [0, length - 1].into_iter().enumerate() {
            if ranks.contains(&rank) {
                gaps[end] =
                    Leaf::read(heap.memory, self.leaf_at(heap.memory, rank)?.node)?.gaps[end];
            }
        }
        let Removed { entries, leaves, leaf_bytes, .. } =
            self.remove_subtrees(heap, path, ranks.len())?;
        let back_gap = if ranks.start + entries == length { gaps[1] } else { 0 };
        Ok(leaf_bytes - leaves * HEADER_BYTES - entries - gaps[0] - back_gap)
    }

    /// Removes some leaves that begin at the first of `ranks` and lie within them. This works on a tree of
    /// either form. Returns whether there was any.
    pub fn remove_leaves_within(
        &mut self,
        heap: &mut Heap<'_>,
        ranks: Range<usize>,
    ) -> Result<bool, TxnAbort> {
        let (path, found) = self.path_to_rank(heap.memory, ranks.start)?;
        if found.ranks().start < ranks.start || ranks.end < found.ranks().end {
            return Ok(false);
        }
        self.remove_subtrees(heap, path, ranks.len()).map(|_| true)
    }

    /// Removes the highest subtree that begins with the leaf at the end of `path`, and its next siblings, as
    /// far as they have at most `count` entries.
    fn remove_subtrees(
        &mut self,
        heap: &mut Heap<'_>,
        mut path: Path,
        count: usize,
    ) -> Result<Removed, TxnAbort> {
        let (mut removed, mut height) = (Removed::default(), 0);
        let goes_whole = |step: &PathStep| step.index == 0 && step.branch.entries as usize <= count;
        while height < MAX_HEIGHT && path.last().is_some_and(goes_whole) {
            path.pop();
            height += 1;
        }
        let first = path.last().map_or(0, |step| step.index);
        let siblings = match path.last() {
            Some(step) => {
                let children = Branch::new(step.branch.contents(heap.memory)?).children();
                Vec::from_iter(children.skip(first).map(|child| child.node))
            }
            None => vec![self.root],
        };
        let mut indexes = first..first;
        for &node in &siblings {
            if removed.entries + node.entries as usize > count || removed.blocks.len() >= MAX_BLOCKS
            {
                break;
            }
            removed.add(heap.memory, node, height)?;
            indexes.end += 1;
        }
        // During a survey, a run could reach over the edge of an unknown range, which no single block does.
        let free_map = heap.free_map();
        removed.blocks.iter().for_each(|&block| _ = free_map.mark_used(block));
        // Leaves that were pushed one after another mostly adjoin, and the free map is told of each run once.
        removed.blocks.sort_unstable_by_key(|block| block.start);
        for run in removed.blocks.chunk_by(|block, next| block.end == next.start) {
            self.release(heap, ByteRange { start: run[0].start, end: run[run.len() - 1].end });
        }
        let nothing = Replacement { indexes, children: Vec::new() };
        self.replace_node(heap, path.into_vec(), siblings[0], nothing).map(|()| removed)
    }
}
