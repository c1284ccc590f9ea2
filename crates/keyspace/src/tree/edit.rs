//! Changing a tree. Every change gives one leaf a new run, and then mends the branches above it.
//!
//! Removing entries never needs room: a node that shrinks fits where it was, and a merge is skipped
//! if its block cannot be allocated.

use std::collections::BTreeMap;
use std::ops::Range;

use arrayvec::ArrayVec;
use zerocopy::IntoBytes;

use super::{LeafKeys, MAX_LEAF_ENTRIES, MAX_NODE_BYTES, NodeRef, PathStep, Tree, search};
use crate::block::{ByteRange, NODE_TRAILER_BYTES, NodeMeta};
use crate::heap::Heap;
use crate::memory::TxnAbort;
use crate::pairs::{Pair, pairs, placed_pairs, read_pair};

/// For each key, the encoded pair that the tree is to hold, or no bytes to remove the key.
pub type TreeEdits = BTreeMap<Vec<u8>, Vec<u8>>;

/// One call of [`Tree::edit_leaf`] stops taking edits when its run has grown this long, so that the
/// caller's meter is never left unread for long.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// A node of short entries has spare bytes for this many more, so that it seldom moves. For longer
/// entries that would take too much memory.
const SPARE_ENTRIES: usize = 3;
const MAX_SHORT_ENTRY_BYTES: usize = 32;
/// A branch with fewer children is not split, however long their keys are. Each half then has two,
/// which keeps the height logarithmic.
const MIN_CHILDREN_TO_SPLIT: usize = 4;

/// A node that has been written, and is yet to be entered in its parent.
struct NewChild {
    /// The least key that the node may hold. The first of several inherits the old node's instead.
    least_key: Vec<u8>,
    node: NodeRef,
}

impl Tree {
    /// Applies the first of `edits`, and those after it that belong in the same leaf.
    pub fn edit_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        edits: &mut TreeEdits,
        keys: &dyn LeafKeys,
    ) -> Result<(), TxnAbort> {
        let Some((first_key, _)) = edits.first_key_value() else { return Ok(()) };
        let (memory, mut path) = (&*heap.memory, Vec::with_capacity(self.height as usize));
        let leaf = self.leaf_for(memory, first_key, |step| path.push(step))?;
        let old = leaf.node.run(memory)?;
        let entries: ArrayVec<_, MAX_LEAF_ENTRIES> = placed_pairs(old).collect();
        let start_of = |rank: usize| entries.get(rank).map_or(old.len(), |(place, _)| place.start);

        let (mut run, mut copied) = (Vec::with_capacity(old.len() + 256), 0);
        while run.len() < MAX_BATCH_BYTES
            && let Some(edit) = edits.first_entry()
            && leaf.next_key.is_none_or(|next| &edit.key()[..] < next)
        {
            let (key, pair) = edit.remove_entry();
            let compare = |rank: usize| keys.compare(memory, entries[rank].1, &key);
            let (rank, exists) = search(copied..entries.len(), compare)?;
            run.extend_from_slice(&old[start_of(copied)..start_of(rank)]);
            run.extend_from_slice(&pair);
            copied = rank + usize::from(exists);
        }
        run.extend_from_slice(&old[start_of(copied)..]);
        let node = leaf.node;
        drop(entries);
        self.replace_node(heap, path, node, run, keys)
    }

    /// Gives `run` to the node at the end of `path`, and carries the consequences up to the root.
    pub(super) fn replace_node(
        &mut self,
        heap: &mut Heap<'_>,
        mut path: Vec<PathStep>,
        mut node: NodeRef,
        mut run: Vec<u8>,
        keys: &dyn LeafKeys,
    ) -> Result<(), TxnAbort> {
        loop {
            let is_leaf = path.len() == self.height as usize;
            let Some(step) = path.pop() else { return self.replace_root(heap, run, keys) };
            let (place, children) = match self.merge(heap, &step, node, &run, is_leaf)? {
                Some((both, node)) => (both, vec![NewChild { least_key: Vec::new(), node }]),
                None => (step.child.clone(), self.store(heap, node, &run, is_leaf, keys)?),
            };
            if let [only] = &children[..]
                && place == step.child
            {
                path.push(step);
                return self.update_references(heap, &path, node, only.node);
            }
            (node, run) =
                (step.branch, replace_children(step.branch.run(heap.memory)?, place, &children));
        }
    }

    /// Points the last branch of `path` at `new` instead of `old`, and corrects the counts above.
    pub(super) fn update_references(
        &mut self,
        heap: &mut Heap<'_>,
        path: &[PathStep],
        mut old: NodeRef,
        mut new: NodeRef,
    ) -> Result<(), TxnAbort> {
        for PathStep { branch, child, .. } in path.iter().rev() {
            if new == old {
                return Ok(());
            }
            let offset = branch.start + (child.end - size_of::<NodeRef>()) as u32;
            heap.memory.write(offset, new.as_bytes())?;
            let entries = branch.entries - old.entries + new.entries;
            (old, new) = (*branch, NodeRef { entries, ..*branch });
        }
        self.root = new;
        Ok(())
    }

    fn replace_root(
        &mut self,
        heap: &mut Heap<'_>,
        run: Vec<u8>,
        keys: &dyn LeafKeys,
    ) -> Result<(), TxnAbort> {
        let mut children = self.store(heap, self.root, &run, self.height == 0, keys)?;
        while children.len() > 1 {
            let mut run = Vec::new();
            children.iter().for_each(|child| write_child(&mut run, &child.least_key, child.node));
            children = self.store(heap, NodeRef::default(), &run, false, keys)?;
            self.height += 1;
        }
        self.root = children.pop().map_or_else(NodeRef::default, |root| root.node);
        if self.is_empty() {
            self.height = 0;
        }
        while self.height > 0
            && let child = NodeRef::decode(read_pair(&mut self.root.run(heap.memory)?))
            && child.entries == self.root.entries
        {
            self.free_node(heap, self.root);
            (self.root, self.height) = (child, self.height - 1);
        }
        Ok(())
    }

    /// Writes `run` in place of `old`, as however many nodes it takes.
    fn store(
        &mut self,
        heap: &mut Heap<'_>,
        mut old: NodeRef,
        run: &[u8],
        is_leaf: bool,
        keys: &dyn LeafKeys,
    ) -> Result<Vec<NewChild>, TxnAbort> {
        if run.is_empty() {
            self.free_node(heap, old);
            return Ok(Vec::new());
        }
        if fits(run.len(), pairs(run).count(), is_leaf) {
            let node = self.write_node(heap, old, run, is_leaf)?.ok_or(TxnAbort::Full)?;
            return Ok(vec![NewChild { least_key: Vec::new(), node }]);
        }
        let (entries, mut pieces) = (placed_pairs(run).collect::<Vec<_>>(), Vec::new());
        divide(&entries, 0..entries.len(), is_leaf, &mut pieces);
        let mut children = Vec::with_capacity(pieces.len());
        for piece in pieces {
            let (place, first) = &entries[piece.start];
            let mut bytes = &run[place.start..entries[piece.end - 1].0.end];
            let without_first_key;
            let least_key = if piece.start == 0 {
                Vec::new()
            } else if is_leaf {
                let before = keys.key(heap.memory, entries[piece.start - 1].1)?;
                shortest_separator(&before, &keys.key(heap.memory, *first)?)
            } else {
                without_first_key = with_first_key(bytes, &[]);
                bytes = &without_first_key;
                first.key.to_vec()
            };
            let node = self.write_node(heap, std::mem::take(&mut old), bytes, is_leaf)?;
            children.push(NewChild { least_key, node: node.ok_or(TxnAbort::Full)? });
        }
        Ok(children)
    }

    /// If `old` has shrunk to `run`, and a neighbour is small too, writes both as one node. Returns
    /// the place of the two in their parent, and the new node.
    fn merge(
        &mut self,
        heap: &mut Heap<'_>,
        step: &PathStep,
        old: NodeRef,
        run: &[u8],
        is_leaf: bool,
    ) -> Result<Option<(Range<usize>, NodeRef)>, TxnAbort> {
        // The result leaves a quarter of each limit free, so that it is not split again at once.
        let is_small = |bytes: usize, entries: usize| {
            4 * bytes <= 3 * MAX_NODE_BYTES && (!is_leaf || 4 * entries <= 3 * MAX_LEAF_ENTRIES)
        };
        if run.is_empty() || run.len() >= old.run_bytes() as usize {
            return Ok(None);
        }
        let (siblings, entries) = (step.branch.run(heap.memory)?, pairs(run).count());
        let own_key = read_pair(&mut &siblings[step.child.start..]).key;
        let before = placed_pairs(&siblings[step.previous_start..step.child.start]).next();
        let after = placed_pairs(&siblings[step.child.end..]).next();
        let candidates = [
            before.map(|(_, pair)| (step.previous_start..step.child.end, pair, own_key)),
            after.map(|(place, pair)| {
                (step.child.start..step.child.end + place.end, pair, pair.key)
            }),
        ];
        let chosen = candidates.into_iter().flatten().find(|(_, neighbour, separator)| {
            let neighbour = NodeRef::decode(*neighbour);
            let added_bytes =
                neighbour.run_bytes() as usize + if is_leaf { 0 } else { separator.len() };
            is_small(run.len() + added_bytes, entries + neighbour.entries as usize)
        });
        let Some((both, neighbour, separator)) = chosen else { return Ok(None) };

        let neighbour = NodeRef::decode(neighbour);
        let other = neighbour.run(heap.memory)?;
        let (left, right) = if both.start < step.child.start { (other, run) } else { (run, other) };
        let merged = match is_leaf {
            true => [left, right].concat(),
            false => [left, &with_first_key(right, separator)].concat(),
        };
        let Some(node) = self.write_node(heap, NodeRef::default(), &merged, is_leaf)? else {
            return Ok(None);
        };
        self.free_node(heap, old);
        self.free_node(heap, neighbour);
        Ok(Some((both, node)))
    }

    /// Writes one node in place of `old`. Without an `old`, returns `None` if there is no room.
    fn write_node(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        run: &[u8],
        is_leaf: bool,
    ) -> Result<Option<NodeRef>, TxnAbort> {
        let (count, entries) = pairs(run).fold((0, 0), |(count, entries), pair| {
            (count + 1, entries + if is_leaf { 1 } else { NodeRef::decode(pair).entries })
        });
        let mean_bytes = run.len() / count;
        let spare =
            if mean_bytes <= MAX_SHORT_ENTRY_BYTES { SPARE_ENTRIES * mean_bytes } else { 0 };
        let (length, spare) = (run.len() as u32, spare as u32);

        let span = if old.entries > 0 && (length..=length + 2 * spare).contains(&old.capacity()) {
            old.span()
        } else {
            let size = length + spare + NODE_TRAILER_BYTES;
            let Some(span) = self.reallocate(heap, old, size)? else { return Ok(None) };
            let trailer = NodeMeta { tree: self.id, size, is_leaf }.encode();
            heap.memory.write(span.end - NODE_TRAILER_BYTES, &trailer)?;
            span
        };
        heap.memory.write(span.start, run)?;
        let lengths = length << 8 | (span.size() - NODE_TRAILER_BYTES - length);
        Ok(Some(NodeRef { start: span.start, lengths, entries }))
    }

    fn reallocate(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        size: u32,
    ) -> Result<Option<ByteRange>, TxnAbort> {
        let span = if old.entries == 0 {
            heap.allocate(size)?
        } else {
            self.count_blocks(heap, old.span().size(), 0);
            Some(heap.reallocate(old.span(), size)?)
        };
        Ok(span.inspect(|_| self.count_blocks(heap, 0, size)))
    }

    pub(super) fn free_node(&mut self, heap: &mut Heap<'_>, node: NodeRef) {
        if node.entries > 0 {
            self.count_blocks(heap, node.span().size(), 0);
            heap.release(node.span());
        }
    }

    fn count_blocks(&mut self, heap: &mut Heap<'_>, freed_bytes: u32, added_bytes: u32) {
        for count in [&mut self.block_bytes, &mut heap.header.record_bytes] {
            *count = *count - freed_bytes + added_bytes;
        }
    }
}

/// Whether a run of this many bytes and pairs may be one node.
pub(super) fn fits(bytes: usize, count: usize, is_leaf: bool) -> bool {
    match is_leaf {
        true => count == 1 || bytes <= MAX_NODE_BYTES && count <= MAX_LEAF_ENTRIES,
        false => count < MIN_CHILDREN_TO_SPLIT || bytes <= MAX_NODE_BYTES,
    }
}

/// Halves the entries at `ranks` by their bytes, until each piece fits a node.
fn divide(
    entries: &[(Range<usize>, Pair<'_>)],
    ranks: Range<usize>,
    is_leaf: bool,
    pieces: &mut Vec<Range<usize>>,
) {
    let (start, end) = (entries[ranks.start].0.start, entries[ranks.end - 1].0.end);
    if fits(end - start, ranks.len(), is_leaf) {
        return pieces.push(ranks);
    }
    let least = if is_leaf { 1 } else { MIN_CHILDREN_TO_SPLIT / 2 };
    let middle = entries.partition_point(|(place, _)| place.start + place.end < start + end);
    let middle = middle.clamp(ranks.start + least, ranks.end - least);
    divide(entries, ranks.start..middle, is_leaf, pieces);
    divide(entries, middle..ranks.end, is_leaf, pieces);
}

/// The shortest key that is greater than `before`, and no greater than `after`.
fn shortest_separator(before: &[u8], after: &[u8]) -> Vec<u8> {
    let shared = before.iter().zip(after).take_while(|(before, after)| before == after).count();
    after[..=shared].to_vec()
}

/// The run of a branch, with `children` in place of those at `place`.
fn replace_children(branch: &[u8], place: Range<usize>, children: &[NewChild]) -> Vec<u8> {
    let (before, after) = (&branch[..place.start], &branch[place.end..]);
    if before.is_empty() && children.is_empty() && !after.is_empty() {
        return with_first_key(after, &[]);
    }
    let inherited_key = read_pair(&mut &branch[place]).key;
    let mut run = Vec::with_capacity(branch.len() + 64);
    run.extend_from_slice(before);
    for (rank, child) in children.iter().enumerate() {
        write_child(&mut run, if rank == 0 { inherited_key } else { &child.least_key }, child.node);
    }
    run.extend_from_slice(after);
    run
}

fn with_first_key(mut branch: &[u8], key: &[u8]) -> Vec<u8> {
    let mut run = Pair { key, ..read_pair(&mut branch) }.encode();
    run.extend_from_slice(branch);
    run
}

fn write_child(run: &mut Vec<u8>, least_key: &[u8], node: NodeRef) {
    Pair { key: least_key, value: node.as_bytes() }.write_to(run);
}
