//! What maintenance and the audit need of a tree: moving a node, and going over all the nodes.
//!
//! A walk takes one *bottom branch* at a time, which is a branch whose children are leaves. It
//! reads no leaf.

use super::branch::Branch;
use super::edit::fits_branch;
use super::{LeafKeys, NodeRef, PathStep, Scratch, Tree};
use crate::block::{BlockContent, ByteRange, NodeMeta};
use crate::heap::{Heap, HoleSide};
use crate::memory::{TxnAbort, TxnMemory};
use crate::packed::pairs;
use crate::pairs::Pair;

impl Tree {
    /// Moves the node at `span` into `hole`. Its parent is found by searching for one of its keys.
    pub fn move_node(
        &mut self,
        heap: &mut Heap<'_>,
        span: ByteRange,
        (hole, side): (ByteRange, HoleSide),
        keys: &dyn LeafKeys,
    ) -> Result<(), TxnAbort> {
        let mut leftmost = span;
        while let BlockContent::Node(NodeMeta { is_leaf: false, .. }) =
            heap.block(leftmost.end)?.content
        {
            leftmost = Branch::new(heap.bytes(leftmost)?).node(0).span();
        }
        let (path, node) = if self.is_sequence() {
            self.path_to_sequence_node(heap.memory, span, leftmost)?
        } else {
            self.path_to_node(heap, span, leftmost, keys)?
        };
        let start = heap.relocate(span, hole, side)?.start;
        self.update_references(heap, &path, node, NodeRef { start, ..node })
    }

    fn path_to_node(
        &self,
        heap: &Heap<'_>,
        span: ByteRange,
        leftmost: ByteRange,
        keys: &dyn LeafKeys,
    ) -> Result<(Vec<PathStep>, NodeRef), TxnAbort> {
        // A block gives no more of its leaf's length than a bound, which is enough to find the first entry.
        let start = NodeRef { start: leftmost.start, lengths: leftmost.size() << 8, entries: 1 };
        let scratch = &Scratch::new();
        let first = self.read_leaf(heap.memory, start)?.entries(0..1, scratch).next();
        let mut path = Vec::new();
        match keys.key(heap.memory, first.expect("no leaf is empty")) {
            Ok(key) => {
                let (leaf, _) = self.leaf_for(heap.memory, &key, |_, step| path.push(step))?;
                let mut candidate = Some(leaf);
                while let Some(node) = candidate {
                    if node.span() == span {
                        return Ok((path, node));
                    }
                    candidate = path.pop().map(|step| step.branch);
                }
            }
            Err(TxnAbort::DamagedValue) => {}
            Err(abort) => return Err(abort),
        }
        // The keys of a damaged tree do not lead to their nodes.
        let node = Self::search_branches(heap.memory, (self.root, self.height), span, &mut path)?;
        Ok((path, node.expect("a node is in its tree")))
    }

    /// Finds the node at `span` among all those from `node` down, and extends `path` to it. It reads no leaf.
    fn search_branches(
        memory: &dyn TxnMemory,
        (node, height): (NodeRef, u16),
        span: ByteRange,
        path: &mut Vec<PathStep>,
    ) -> Result<Option<NodeRef>, TxnAbort> {
        if node.span() == span || height == 0 {
            return Ok(Some(node).filter(|node| node.span() == span));
        }
        let branch = Branch::new(node.contents(memory)?);
        for index in 0..branch.len() {
            path.push(PathStep::through(node, branch, index));
            let child = (branch.node(index), height - 1);
            if let Some(found) = Self::search_branches(memory, child, span, path)? {
                return Ok(Some(found));
            }
            path.pop();
        }
        Ok(None)
    }

    /// The blocks on the path to `key`, and all the leaves of the bottom branch on that path. Also
    /// returns the least key that leads to a later bottom branch, if there is one.
    pub fn blocks_around(
        &self,
        memory: &dyn TxnMemory,
        key: &[u8],
    ) -> Result<(Vec<ByteRange>, Option<Vec<u8>>), TxnAbort> {
        let above_leaves = Self { height: self.height.saturating_sub(1), ..*self };
        let mut nodes = self.blocks_sharing_label(memory, key)?;
        let (bottom, next_key) =
            above_leaves.leaf_for(memory, key, |_, step| nodes.push(step.branch))?;
        nodes.extend((!self.is_empty()).then_some(bottom));
        if self.height > 0 {
            nodes.extend(Branch::new(bottom.contents(memory)?).children().map(|leaf| leaf.node));
        }
        Ok((nodes.into_iter().map(NodeRef::span).collect(), next_key.map(Vec::from)))
    }

    /// How many entries [`Self::free_first_branch`] would remove.
    pub fn first_branch_len(&self, memory: &dyn TxnMemory) -> Result<usize, TxnAbort> {
        let mut bottom = self.root;
        self.leaf_for(memory, &[], |_, step| bottom = step.branch)?;
        Ok(bottom.entries as usize)
    }

    /// Frees the first bottom branch with its leaves, and returns the number of blocks that were
    /// freed. What remains is a sound tree.
    pub fn free_first_branch(&mut self, heap: &mut Heap<'_>) -> Result<u32, TxnAbort> {
        let mut path = Vec::new();
        let (mut node, _) = self.leaf_for(heap.memory, &[], |_, step| path.push(step))?;
        let mut leaves = Vec::new();
        if let Some(step) = path.pop() {
            node = step.branch;
            leaves
                .extend(Branch::new(node.contents(heap.memory)?).children().map(|leaf| leaf.node));
        }
        leaves.iter().for_each(|&leaf| self.free_node(heap, leaf));
        self.remove_node(heap, path, node)?;
        Ok(leaves.len() as u32 + 1)
    }

    /// Asserts the tree's invariants, adds its blocks to `blocks`, and returns its entries.
    pub fn check<'h>(
        &self,
        heap: &'h Heap<'_>,
        keys: &dyn LeafKeys,
        blocks: &mut Vec<ByteRange>,
        scratch: &'h Scratch,
    ) -> Result<Vec<Pair<'h>>, TxnAbort> {
        let (mut entries, mut block_bytes) = (Vec::new(), 0);
        // The greatest key so far, and whether it was an entry's. A separator may equal the next key.
        let (mut reached, mut is_entry) = (Vec::new(), false);
        let mut stack =
            Vec::from_iter((!self.is_empty()).then_some((&[][..], self.root, self.height)));
        while let Some((least_key, node, height)) = stack.pop() {
            let (run, is_leaf) = (node.contents(heap.memory)?, height == 0);
            let meta = NodeMeta { tree: self.id, size: node.span().size(), is_leaf };
            assert_eq!(heap.block(node.span().end)?.content, BlockContent::Node(meta));
            blocks.push(node.span());
            block_bytes += meta.size;
            if !least_key.is_empty() {
                assert!(&reached[..] < least_key, "a separator is above the keys before it");
                (reached, is_entry) = (least_key.to_vec(), false);
            }
            if !is_leaf {
                let branch = Branch::new(run);
                assert!(fits_branch(&Vec::from_iter(branch.children())), "no branch is too large");
                assert_eq!(branch.entries_before(branch.len()), node.entries as usize);
                let child = |index| (branch.least_key(index), branch.node(index), height - 1);
                stack.extend((0..branch.len()).rev().map(child));
                continue;
            }
            assert!(self.fits_leaf(run.len(), node.entries as usize), "no leaf is too large");
            let leaf = self.read_leaf(heap.memory, node)?;
            assert_eq!(pairs(&leaf.run()).count(), node.entries as usize);
            for entry in leaf.entries(0..node.entries as usize, scratch) {
                let key = keys.key(heap.memory, entry)?;
                assert!(reached < key || !is_entry && reached == key, "keys are in order");
                (reached, is_entry) = (key, true);
                entries.push(entry);
            }
        }
        assert_eq!(block_bytes, self.block_bytes);
        Ok(entries)
    }
}
