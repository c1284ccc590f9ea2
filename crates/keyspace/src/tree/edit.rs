//! Changing a tree. Every change gives one leaf a new run, and then mends the branches above it.
//!
//! Removing entries never needs room: a node that shrinks fits where it was, and a merge is skipped
//! if its block cannot be allocated.

use std::collections::BTreeMap;
use std::ops::Range;

use arrayvec::ArrayVec;
use zerocopy::IntoBytes;

use super::blocks::LeafRun;
use super::branch::{Branch, Child};
use super::leaf::Leaf;
use super::rows::RowLayout;
use super::{
    FoundLeaf, LeafKeys, MAX_BRANCH_BYTES, MAX_LEAF_ENTRIES, NodeRef, PathStep, Tree, search,
};
use crate::heap::Heap;
use crate::memory::{TxnAbort, TxnMemory};
use crate::packed::{pairs, placed_pairs, read_pair};
use crate::pairs::Pair;

/// For each key, the encoded pair that the tree is to hold, or no bytes to remove the key.
pub type TreeEdits = BTreeMap<Vec<u8>, Vec<u8>>;

/// One call of [`Tree::edit_leaf`] stops taking edits when its run has grown this long, so that the
/// caller's meter is never left unread for long.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// A branch with fewer children is not split, however long their keys are. Each half then has two,
/// which keeps the height logarithmic.
const MIN_CHILDREN_TO_SPLIT: usize = 4;
/// A leaf of rows must be decoded to be merged, so that is tried only when it has shrunk to a multiple of this.
const REMOVALS_PER_MERGE_ATTEMPT: usize = 16;

/// Nodes that have been written, and the children of their parent that they replace.
pub(super) struct Replacement {
    pub indexes: Range<usize>,
    pub children: Vec<Child<'static>>,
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
        let (leaf, next_key) = self.leaf_for(memory, first_key, |_, step| path.push(step))?;
        let old = self.read_leaf(memory, leaf)?;
        let is_alone = || {
            edits
                .keys()
                .nth(1)
                .is_none_or(|second| next_key.is_some_and(|next| next <= &second[..]))
        };
        if let Leaf::Rows(rows, count) = old
            && is_alone()
            && let Some((rows, count)) = self.edit_row(memory, (rows, count), edits, keys)?
        {
            edits.pop_first();
            let node = self.write_encoded_leaf(heap, leaf, &rows, count)?.ok_or(TxnAbort::Full)?;
            return self.update_references(heap, &path, leaf, node);
        }
        let old = &*old.run();
        let entries: ArrayVec<_, MAX_LEAF_ENTRIES> = placed_pairs(old).collect();
        let start_of = |rank: usize| entries.get(rank).map_or(old.len(), |(place, _)| place.start);

        let (mut run, mut copied) = (Vec::with_capacity(old.len() + 256), 0);
        let mut count = entries.len();
        while run.len() < MAX_BATCH_BYTES
            && let Some(edit) = edits.first_entry()
            && next_key.is_none_or(|next| &edit.key()[..] < next)
        {
            let (key, pair) = edit.remove_entry();
            let compare = |rank: usize| keys.compare(memory, entries[rank].1, &key);
            let (rank, exists) = search(copied..entries.len(), compare)?;
            run.extend_from_slice(&old[start_of(copied)..start_of(rank)]);
            run.extend_from_slice(&pair);
            copied = rank + usize::from(exists);
            count = count + usize::from(!pair.is_empty()) - usize::from(exists);
        }
        run.extend_from_slice(&old[start_of(copied)..]);
        drop(entries);
        self.rewrite_leaf(heap, path, leaf, LeafRun { bytes: &run, count }, keys)
    }

    /// A leaf of rows after the first of `edits`, and their number, if its other rows can stay as they are.
    fn edit_row(
        &self,
        memory: &dyn TxnMemory,
        (old, old_count): (&[u8], usize),
        edits: &TreeEdits,
        keys: &dyn LeafKeys,
    ) -> Result<Option<(Vec<u8>, usize)>, TxnAbort> {
        let (key, pair) = edits.first_key_value().expect("there is an edit");
        let (layout, buffer, new) = (RowLayout::read(old), &mut [0; _], read_pair(&mut &pair[..]));
        let (rank, exists) = search(0..old_count, |rank| {
            keys.compare(memory, layout.entry(old, rank, buffer), key)
        })?;
        let count = old_count + usize::from(new.is_some()) - usize::from(exists);
        let may_merge = count < old_count.min(MAX_LEAF_ENTRIES / 2)
            && count.is_multiple_of(REMOVALS_PER_MERGE_ATTEMPT);
        if may_merge
            || new.is_some_and(|new| !layout.fits(new))
            || !self.fits_leaf(layout.offset_of(count), count)
        {
            return Ok(None);
        }
        let mut rows = Vec::with_capacity(layout.offset_of(count));
        rows.extend_from_slice(&old[..layout.offset_of(rank)]);
        new.into_iter().for_each(|new| layout.write_row(new, &mut rows));
        rows.extend_from_slice(&old[layout.offset_of(rank + usize::from(exists))..]);
        Ok(Some((rows, count)))
    }

    /// Adds a `run` of pairs whose keys are in order, and above all that the tree has.
    pub fn append(
        &mut self,
        heap: &mut Heap<'_>,
        run: &[u8],
        keys: &dyn LeafKeys,
    ) -> Result<(), TxnAbort> {
        let mut path = Vec::new();
        let last =
            self.descend(heap.memory, self.len().saturating_sub(1), |step| path.push(step))?.node;
        let bytes = &[&self.read_leaf(heap.memory, last)?.run(), run].concat();
        let count = last.entries as usize + pairs(run).count();
        self.rewrite_leaf(heap, path, last, LeafRun { bytes, count }, keys)
    }

    /// Removes the entries that `keep` refuses from the leaf that holds `rank`. Returns the rank that
    /// the next leaf's first entry then has.
    pub fn retain_in_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        rank: usize,
        mut keep: impl FnMut(Pair<'_>) -> bool,
        keys: &dyn LeafKeys,
    ) -> Result<usize, TxnAbort> {
        let (memory, mut run, mut count) = (&*heap.memory, Vec::new(), 0);
        // In a damaged tree, a search for one of the leaf's keys could give the path to another leaf.
        let mut path = Vec::new();
        let FoundLeaf { node: leaf, first_rank, .. } =
            self.descend(memory, rank, |step| path.push(step))?;
        let old = &*self.read_leaf(memory, leaf)?.run();
        for (place, _) in placed_pairs(old).filter(|(_, entry)| keep(*entry)) {
            run.extend_from_slice(&old[place]);
            count += 1;
        }
        if run.len() < old.len() {
            self.rewrite_leaf(heap, path, leaf, LeafRun { bytes: &run, count }, keys)?;
        }
        Ok(first_rank + count)
    }

    /// Gives `run` to the leaf at the end of `path`.
    fn rewrite_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        path: Vec<PathStep>,
        leaf: NodeRef,
        run: LeafRun<'_>,
        keys: &dyn LeafKeys,
    ) -> Result<(), TxnAbort> {
        let replacement = match self.merge_leaf(heap, path.last(), leaf, run)? {
            Some(merged) => merged,
            None => Replacement::of(path.last(), self.store_leaves(heap, leaf, run, keys)?),
        };
        self.replace_node(heap, path, leaf, replacement)
    }

    /// Frees the node at the end of `path`, and takes it out of the tree.
    pub(super) fn remove_node(
        &mut self,
        heap: &mut Heap<'_>,
        path: Vec<PathStep>,
        node: NodeRef,
    ) -> Result<(), TxnAbort> {
        self.free_node(heap, node);
        let nothing = Replacement::of(path.last(), Vec::new());
        self.replace_node(heap, path, node, nothing)
    }

    /// Replaces `old`, which is at the end of `path`, and carries the consequences up to the root.
    pub(super) fn replace_node(
        &mut self,
        heap: &mut Heap<'_>,
        mut path: Vec<PathStep>,
        mut old: NodeRef,
        mut replacement: Replacement,
    ) -> Result<(), TxnAbort> {
        while let Some(&PathStep { branch, .. }) = path.last() {
            let Replacement { indexes, children: mut new } = replacement;
            if let ([only], 1) = (&new[..], indexes.len()) {
                return self.update_references(heap, &path, old, only.node);
            }
            let slots = branch.contents(heap.memory)?.to_vec();
            let mut children: Vec<_> = Branch::new(&slots).children().collect();
            if let Some(first) = new.first_mut() {
                first.least_key = children[indexes.start].least_key.to_vec().into();
            }
            children.splice(indexes, new);
            path.pop();
            replacement = match self.merge_branch(heap, path.last(), branch, &children)? {
                Some(merged) => merged,
                None => Replacement::of(path.last(), self.store_branches(heap, branch, &children)?),
            };
            old = branch;
        }
        self.replace_root(heap, replacement.children)
    }

    /// Points the last branch of `path` at `new` instead of `old`, and corrects the counts above.
    pub(super) fn update_references(
        &mut self,
        heap: &mut Heap<'_>,
        path: &[PathStep],
        mut old: NodeRef,
        mut new: NodeRef,
    ) -> Result<(), TxnAbort> {
        for PathStep { branch, offset, .. } in path.iter().rev() {
            if new == old {
                return Ok(());
            }
            heap.memory.write(*offset, new.as_bytes())?;
            let entries = branch.entries - old.entries + new.entries;
            (old, new) = (*branch, NodeRef { entries, ..*branch });
        }
        self.root = new;
        Ok(())
    }

    fn replace_root(
        &mut self,
        heap: &mut Heap<'_>,
        mut children: Vec<Child>,
    ) -> Result<(), TxnAbort> {
        while children.len() > 1 {
            children = self.store_branches(heap, NodeRef::default(), &children)?;
            self.height += 1;
        }
        self.root = children.pop().map_or_else(NodeRef::default, |root| root.node);
        if self.is_empty() {
            self.height = 0;
        }
        while self.height > 0
            && let child = Branch::new(self.root.contents(heap.memory)?).node(0)
            && child.entries == self.root.entries
        {
            self.free_node(heap, self.root);
            (self.root, self.height) = (child, self.height - 1);
        }
        Ok(())
    }

    /// Writes `run` in place of `old`, as however many leaves it takes.
    fn store_leaves(
        &mut self,
        heap: &mut Heap<'_>,
        mut old: NodeRef,
        run: LeafRun<'_>,
        keys: &dyn LeafKeys,
    ) -> Result<Vec<Child<'static>>, TxnAbort> {
        if run.count == 0 {
            self.free_node(heap, old);
            return Ok(Vec::new());
        }
        if self.fits_run(run) {
            let node = self.write_leaf(heap, old, run)?.ok_or(TxnAbort::Full)?;
            return Ok(vec![Child::without_key(node)]);
        }
        let entries: Vec<_> = placed_pairs(run.bytes).collect();
        let place_of =
            |ranks: &Range<usize>| entries[ranks.start].0.start..entries[ranks.end - 1].0.end;
        let halve = |ranks: &Range<usize>| {
            let Range { start, end } = place_of(ranks);
            let middle =
                entries.partition_point(|(place, _)| place.start + place.end < start + end);
            (!self.fits_run(LeafRun { bytes: &run.bytes[start..end], count: ranks.len() }))
                .then(|| middle.clamp(ranks.start + 1, ranks.end - 1))
        };
        let mut children = Vec::new();
        for ranks in divide(entries.len(), halve) {
            let key = |rank: usize| keys.key(heap.memory, entries[rank].1);
            let least_key = match ranks.start {
                0 => Vec::new(),
                first => shortest_separator(&key(first - 1)?, &key(first)?),
            };
            let piece = LeafRun { bytes: &run.bytes[place_of(&ranks)], count: ranks.len() };
            let node = self.write_leaf(heap, std::mem::take(&mut old), piece)?;
            children.push(Child { least_key: least_key.into(), node: node.ok_or(TxnAbort::Full)? });
        }
        Ok(children)
    }

    /// Writes `children` in place of `old`, as however many branches they take.
    fn store_branches(
        &mut self,
        heap: &mut Heap<'_>,
        mut old: NodeRef,
        children: &[Child<'_>],
    ) -> Result<Vec<Child<'static>>, TxnAbort> {
        if children.is_empty() {
            self.free_node(heap, old);
            return Ok(Vec::new());
        }
        let halve = |indexes: &Range<usize>| {
            (!fits_branch(&children[indexes.clone()])).then(|| indexes.start.midpoint(indexes.end))
        };
        let write = |indexes: Range<usize>| {
            let least_key = children[indexes.start].least_key.to_vec().into();
            let node = self.write_branch(heap, std::mem::take(&mut old), &children[indexes])?;
            Ok(Child { least_key, node: node.ok_or(TxnAbort::Full)? })
        };
        divide(children.len(), halve).into_iter().map(write).collect()
    }

    /// If `old` has shrunk to `run`, and a neighbour is small too, writes both as one leaf.
    fn merge_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        step: Option<&PathStep>,
        old: NodeRef,
        LeafRun { bytes: run, count }: LeafRun<'_>,
    ) -> Result<Option<Replacement>, TxnAbort> {
        // Rows are shorter than their pairs, and shrink in proportion to their number.
        let bytes = match self.is_compact() && count < old.entries as usize {
            true => run.len().min((old.length() * count).div_ceil(old.entries as usize)),
            false => run.len() + usize::from(self.is_compact()),
        };
        let Some(step) = step.filter(|_| (1..old.length()).contains(&bytes)) else {
            return Ok(None);
        };
        let fits = |other: NodeRef| {
            self.fits_leaf(
                with_slack(bytes + other.length()),
                with_slack(count + other.entries as usize),
            )
        };
        let parent = Branch::new(step.branch.contents(heap.memory)?);
        let Some((indexes, neighbour)) = find_neighbour(parent, step.index, fits) else {
            return Ok(None);
        };
        let other = &*self.read_leaf(heap.memory, neighbour)?.run();
        let merged = if indexes.start < step.index { [other, run] } else { [run, other] }.concat();
        let merged = LeafRun { bytes: &merged, count: count + neighbour.entries as usize };
        // The rows of both together may be wider than those of either.
        if !self.fits_run(merged) {
            return Ok(None);
        }
        let node = self.write_leaf(heap, NodeRef::default(), merged)?;
        Ok(node.map(|node| self.finish_merge(heap, [old, neighbour], indexes, node)))
    }

    /// Like [`Self::merge_leaf`]. The key that was between the two branches moves down into one.
    fn merge_branch(
        &mut self,
        heap: &mut Heap<'_>,
        step: Option<&PathStep>,
        old: NodeRef,
        children: &[Child<'_>],
    ) -> Result<Option<Replacement>, TxnAbort> {
        let bytes = Branch::encoded_bytes(children);
        let Some(step) = step.filter(|_| (1..old.length()).contains(&bytes)) else {
            return Ok(None);
        };
        let fits = |other: NodeRef| with_slack(bytes + other.length()) <= MAX_BRANCH_BYTES;
        let parent = Branch::new(step.branch.contents(heap.memory)?);
        let Some((indexes, neighbour)) = find_neighbour(parent, step.index, fits) else {
            return Ok(None);
        };
        let slots = neighbour.contents(heap.memory)?.to_vec();
        let (own, other) = (children.to_vec(), Branch::new(&slots).children().collect());
        let [mut merged, mut right] =
            if indexes.start < step.index { [other, own] } else { [own, other] };
        right[0].least_key = parent.least_key(indexes.start + 1).to_vec().into();
        merged.append(&mut right);
        if !fits_branch(&merged) {
            return Ok(None);
        }
        let node = self.write_branch(heap, NodeRef::default(), &merged)?;
        Ok(node.map(|node| self.finish_merge(heap, [old, neighbour], indexes, node)))
    }

    pub(super) fn finish_merge(
        &mut self,
        heap: &mut Heap<'_>,
        old: [NodeRef; 2],
        indexes: Range<usize>,
        node: NodeRef,
    ) -> Replacement {
        old.into_iter().for_each(|old| self.free_node(heap, old));
        Replacement { indexes, children: vec![Child::without_key(node)] }
    }
}

impl Replacement {
    /// Replaces only the child that `step` took. A root has no step.
    pub fn of(step: Option<&PathStep>, children: Vec<Child<'static>>) -> Self {
        let index = step.map_or(0, |step| step.index);
        Self { indexes: index..index + 1, children }
    }
}

pub(super) fn fits_branch(children: &[Child<'_>]) -> bool {
    children.len() < MIN_CHILDREN_TO_SPLIT || Branch::encoded_bytes(children) <= MAX_BRANCH_BYTES
}

/// A merged node must have room to grow to this, so that it is not split again at once.
pub(super) fn with_slack(amount: usize) -> usize {
    amount + amount.div_ceil(7)
}

/// A neighbour of the child at `index` that `fits` accepts, and the indexes of both.
pub(super) fn find_neighbour(
    parent: Branch<'_>,
    index: usize,
    fits: impl Fn(NodeRef) -> bool,
) -> Option<(Range<usize>, NodeRef)> {
    let mut others = [index.wrapping_sub(1), index + 1].into_iter();
    let other = others.find(|&other| other < parent.len() && fits(parent.node(other)))?;
    Some((index.min(other)..index.max(other) + 1, parent.node(other)))
}

/// Cuts `0..count` wherever `halve` says, until it accepts every piece. They come in order.
fn divide(count: usize, halve: impl Fn(&Range<usize>) -> Option<usize>) -> Vec<Range<usize>> {
    let (mut pieces, mut uncut) = (Vec::new(), Vec::from_iter(Some(0..count)));
    while let Some(piece) = uncut.pop() {
        match halve(&piece) {
            Some(middle) => uncut.extend([middle..piece.end, piece.start..middle]),
            None => pieces.push(piece),
        }
    }
    pieces
}

/// The shortest key that is greater than `before`, and no greater than `after`.
fn shortest_separator(before: &[u8], after: &[u8]) -> Vec<u8> {
    let shared = before.iter().zip(after).take_while(|(before, after)| before == after).count();
    after[..=shared].to_vec()
}
