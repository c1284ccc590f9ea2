//! A tree whose elements have no keys, and are found only by rank (`journal/990`).
//!
//! Maintenance still has to find a node's parent, and to walk over a tree that changes meanwhile. So each
//! *leaf* has a key, its label, which costs nothing for each element. A new leaf at either end gets the next
//! even number, and the leaves that are split from one share its label. The separator `s` between
//! neighbours with the labels `a` and `b` always has `a < s <= b + 1`. So an odd separator lies among
//! leaves that may share a label, and no leaf ever needs a new one.

mod edit;
mod leaf;
mod trim;

use std::ops::{ControlFlow, RangeInclusive};

use smallvec::SmallVec;

use self::leaf::{Leaf, fits_leaf, key_of, label_of};
use super::branch::Branch;
use super::edit::fits_branch;
use super::{FoundLeaf, NodeRef, PathStep, Tree};
use crate::block::{BlockContent, ByteRange, NodeMeta, TreeId};
use crate::elements::elements;
use crate::heap::Heap;
use crate::memory::{TxnAbort, TxnMemory};

/// Most edits change no branch, and so need not allocate their path.
type Path = SmallVec<[PathStep; 4]>;
type NodeVisitor<'a> = &'a mut dyn FnMut(NodeRef) -> ControlFlow<()>;

impl FoundLeaf {
    /// The elements of a sequence tree's leaf, or their first `most_bytes`.
    #[inline]
    pub fn run<'m>(
        &self,
        memory: &'m dyn TxnMemory,
        most_bytes: usize,
    ) -> Result<&'m [u8], TxnAbort> {
        let offsets = Leaf::read(memory, self.node)?.run_offsets();
        memory.read(offsets.start, offsets.len().min(most_bytes) as u32)
    }
}

impl Tree {
    pub fn empty_sequence(id: TreeId) -> Self {
        Self::empty(id, 0)
    }

    /// A sequence tree has limits of its own on a leaf, and is known by having none here.
    pub fn is_sequence(&self) -> bool {
        self.max_leaf_bytes == 0
    }

    /// The leaf that holds `rank`, and the way to it.
    #[inline]
    fn path_to_rank(
        &self,
        memory: &dyn TxnMemory,
        rank: usize,
    ) -> Result<(Path, FoundLeaf), TxnAbort> {
        let mut path = Path::new();
        let leaf = self.descend(memory, rank, |step| path.push(step))?;
        Ok((path, leaf))
    }

    /// The node at `span` and the way to it, given the bytes of the first leaf at or under it.
    pub(super) fn path_to_sequence_node(
        &self,
        memory: &dyn TxnMemory,
        span: ByteRange,
        first_leaf: ByteRange,
    ) -> Result<(Vec<PathStep>, NodeRef), TxnAbort> {
        let label = Leaf::read(memory, NodeRef { start: first_leaf.start, ..self.root })?.label;
        let (mut path, mut found) = (Vec::new(), None);
        _ = self.walk(memory, self.root, &(label..=label + 1), &mut path, &mut |node| {
            found = Some(node).filter(|node| node.span() == span);
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok((path, found.expect("a node is on the path to its labels")))
    }

    /// The blocks that a search for `key` passes over, because it is a separator several times.
    pub(super) fn blocks_sharing_label(
        &self,
        memory: &dyn TxnMemory,
        key: &[u8],
    ) -> Result<Vec<NodeRef>, TxnAbort> {
        let mut nodes = Vec::new();
        if self.is_sequence() && !self.is_empty() && label_of(key) % 2 == 1 {
            let labels = label_of(key) - 1..=label_of(key);
            _ = self.walk(memory, self.root, &labels, &mut Vec::new(), &mut |node| {
                nodes.push(node);
                ControlFlow::Continue(())
            })?;
        }
        Ok(nodes)
    }

    /// Shows `node`, which is at the end of `path`, and those under it that may lead to one of `labels`. It
    /// reads no leaf. After a break, `path` leads to the node that was shown last.
    fn walk(
        &self,
        memory: &dyn TxnMemory,
        node: NodeRef,
        labels: &RangeInclusive<u64>,
        path: &mut Vec<PathStep>,
        visit: NodeVisitor<'_>,
    ) -> Result<ControlFlow<()>, TxnAbort> {
        let flow = visit(node);
        if flow.is_break() || path.len() == self.height.into() {
            return Ok(flow);
        }
        let branch = Branch::new(node.contents(memory)?);
        let [first, last] = [labels.start(), labels.end()].map(|it| branch.index_for(&key_of(*it)));
        for index in first..=last {
            path.push(PathStep::through(node, branch, index));
            if self.walk(memory, branch.node(index), labels, path, visit)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            path.pop();
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Asserts a sequence tree's invariants, adds its blocks to `blocks`, and returns its raw bytes.
    pub fn check_sequence(
        &self,
        heap: &Heap<'_>,
        blocks: &mut Vec<ByteRange>,
    ) -> Result<u32, TxnAbort> {
        let (mut rank, mut raw_bytes, mut block_bytes) = (0, 0, 0);
        let (mut label, mut separator) = (0, 0);
        let mut stack =
            Vec::from_iter((!self.is_empty()).then_some((&[][..], self.root, self.height)));
        while let Some((key, node, height)) = stack.pop() {
            let meta = NodeMeta { tree: self.id, size: node.span().size(), is_leaf: height == 0 };
            assert_eq!(heap.block(node.span().end)?.content, BlockContent::Node(meta));
            blocks.push(node.span());
            block_bytes += meta.size;
            if !key.is_empty() {
                separator = label_of(key);
                assert!(label < separator, "a separator is above the labels before it");
            }
            if height > 0 {
                let branch = Branch::new(node.contents(heap.memory)?);
                assert!(fits_branch(&Vec::from_iter(branch.children())), "no branch is too large");
                assert_eq!(branch.entries_before(branch.len()), node.entries as usize);
                let child = |index| (branch.least_key(index), branch.node(index), height - 1);
                stack.extend((0..branch.len()).rev().map(child));
                continue;
            }
            let leaf = Leaf::read(heap.memory, node)?;
            let run = leaf.run(heap.memory)?;
            label = leaf.label;
            assert!(label % 2 == 0 && separator <= label + 1, "labels are in order");
            assert_eq!(elements(run).count(), leaf.count());
            assert!(fits_leaf(run.len(), leaf.count()), "no leaf is too large");
            assert!(leaf.gaps[0] == 0 || rank == 0, "only the first leaf has a front gap");
            rank += leaf.count();
            assert!(leaf.gaps[1] == 0 || rank == self.len(), "only the last leaf has a back gap");
            raw_bytes += leaf.raw_bytes() as u32;
        }
        assert_eq!(block_bytes, self.block_bytes);
        Ok(raw_bytes)
    }
}
