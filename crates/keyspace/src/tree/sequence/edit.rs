//! Changing a sequence tree, a leaf or a branch at a time. As in any tree, a removal never needs room.
//!
//! `most_gap` is how many bytes the caller can afford to leave unused at one end.

use std::ops::Range;

use super::Path;
use super::leaf::{
    Gaps, Leaf, MAX_ELEMENTS, MAX_RUN_BYTES, MIDDLE_LABEL, fits_leaf, gap_at, key_of,
};
use crate::elements::{End, elements, place_of, pushed_run, stored_bytes};
use crate::heap::Heap;
use crate::memory::TxnAbort;
use crate::tree::blocks::LeafRun;
use crate::tree::branch::{Branch, Child};
use crate::tree::edit::{Replacement, find_neighbour, with_slack};
use crate::tree::{NodeRef, PathStep, Tree};

const NO_GAPS: Gaps = [0, 0];

impl Tree {
    /// Pushes as many of `pushed` as one leaf takes, which is at least the first. Returns how many.
    pub fn push_some(
        &mut self,
        heap: &mut Heap<'_>,
        end: End,
        pushed: &[&[u8]],
        most_gap: usize,
    ) -> Result<usize, TxnAbort> {
        if self.is_empty() {
            self.root = self.new_end_leaf(heap, (end, MIDDLE_LABEL), pushed, most_gap)?;
            return Ok(self.len());
        }
        let rank = if end == End::Front { 0 } else { self.len() - 1 };
        let (path, found) = self.path_to_rank(heap.memory, rank)?;
        let leaf = Leaf::read(heap.memory, found.node)?;
        let count = count_fitting(leaf.run_offsets().len(), leaf.count(), pushed);
        if count == 0 {
            return self.add_end_leaf(heap, (path, leaf), end, pushed, most_gap);
        }
        let (added, offsets) = (pushed_run(end, &pushed[..count]), leaf.run_offsets());
        let node = if let Some(gap) = leaf.gaps[end as usize].checked_sub(added.len()) {
            let at =
                if end == End::Front { offsets.start - added.len() as u32 } else { offsets.end };
            leaf.write_gap(heap, end, gap)?;
            heap.memory.write(at, &added)?;
            NodeRef { entries: (leaf.count() + count) as u32, ..leaf.node }
        } else {
            let old = leaf.run(heap.memory)?;
            let bytes =
                &if end == End::Front { [&added[..], old] } else { [old, &added[..]] }.concat();
            let run = LeafRun { bytes, count: leaf.count() + count };
            self.overwrite_leaf(heap, leaf, gap_at(end, useful_gap(run, most_gap)), run)?
        };
        self.update_references(heap, &path, leaf.node, node).map(|()| count)
    }

    fn new_end_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        (end, label): (End, u64),
        pushed: &[&[u8]],
        most_gap: usize,
    ) -> Result<NodeRef, TxnAbort> {
        let count = count_fitting(0, 0, pushed);
        let run = LeafRun { bytes: &pushed_run(end, &pushed[..count]), count };
        let gaps = gap_at(end, if count < pushed.len() { 0 } else { useful_gap(run, most_gap) });
        self.write_sequence_leaf(heap, NodeRef::default(), (label, gaps), run)?
            .ok_or(TxnAbort::Full)
    }

    /// Puts a new leaf beyond `full`, which thereby loses its gap at that end.
    fn add_end_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        (path, full): (Path, Leaf),
        end: End,
        pushed: &[&[u8]],
        most_gap: usize,
    ) -> Result<usize, TxnAbort> {
        let sealed = self.cut_off(heap, full, end, full.gaps[end as usize])?;
        let label = if end == End::Front { full.label - 2 } else { full.label + 2 };
        let new = self.new_end_leaf(heap, (end, label), pushed, most_gap)?;
        let [first, second] = if end == End::Front { [new, sealed] } else { [sealed, new] };
        let children = vec![Child::without_key(first), child(label.max(full.label), second)];
        let replacement = Replacement::of(path.last(), children);
        self.replace_node(heap, path.into_vec(), full.node, replacement)
            .map(|()| new.entries as usize)
    }

    /// Closes the gap at `end`, if it has more than `most_gap`.
    pub fn tighten(
        &mut self,
        heap: &mut Heap<'_>,
        end: End,
        most_gap: usize,
    ) -> Result<(), TxnAbort> {
        if self.is_empty() || most_gap >= MAX_RUN_BYTES {
            return Ok(());
        }
        let rank = if end == End::Front { 0 } else { self.len() - 1 };
        let leaf = Leaf::read(heap.memory, self.leaf_at(heap.memory, rank)?.node)?;
        if leaf.gaps[end as usize] <= most_gap {
            return Ok(());
        }
        let (path, _) = self.path_to_rank(heap.memory, rank)?;
        let node = self.cut_off(heap, leaf, end, leaf.gaps[end as usize])?;
        self.update_references(heap, &path, leaf.node, node)
    }

    fn overwrite_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        old: Leaf,
        gaps: Gaps,
        run: LeafRun<'_>,
    ) -> Result<NodeRef, TxnAbort> {
        self.write_sequence_leaf(heap, old.node, (old.label, gaps), run)?.ok_or(TxnAbort::Full)
    }

    /// Removes the first of `ranks`, and as many more as share its leaf, or fill whole nodes beside it.
    /// Returns their raw bytes.
    pub fn remove_some(
        &mut self,
        heap: &mut Heap<'_>,
        ranks: Range<usize>,
        most_gap: usize,
    ) -> Result<usize, TxnAbort> {
        let (path, found) = self.path_to_rank(heap.memory, ranks.start)?;
        let own = found.ranks();
        if ranks.start == own.start && own.end <= ranks.end {
            return self.remove_whole_leaves(heap, path, ranks);
        }
        let leaf = Leaf::read(heap.memory, found.node)?;
        let (old, removed) = (leaf.run(heap.memory)?, ranks.start..ranks.end.min(own.end));
        let place = place_of(old, leaf.count(), removed.start - own.start..removed.end - own.start);
        let (count, raw_bytes) = (leaf.count() - removed.len(), place.len() - removed.len());
        let end = match removed {
            Range { start: 0, .. } => Some(End::Front),
            Range { end, .. } => (end == self.len()).then_some(End::Back),
        };
        if let Some(end) = end {
            let node = match leaf.gaps[end as usize] + place.len() {
                gap if gap <= most_gap => leaf.write_gap(heap, end, gap).map(|()| leaf.node)?,
                gap => self.cut_off(heap, leaf, end, gap)?,
            };
            let node = NodeRef { entries: count as u32, ..node };
            return self.update_references(heap, &path, leaf.node, node).map(|()| raw_bytes);
        }
        let bytes = &[&old[..place.start], &old[place.end..]].concat();
        self.store_run(heap, path, leaf, LeafRun { bytes, count }).map(|()| raw_bytes)
    }

    /// Gives the leaf that holds `rank` another run.
    pub fn replace_run(
        &mut self,
        heap: &mut Heap<'_>,
        rank: usize,
        bytes: &[u8],
        count: usize,
    ) -> Result<(), TxnAbort> {
        let (path, found) = self.path_to_rank(heap.memory, rank)?;
        if count == 0 {
            return self.remove_node(heap, path.into_vec(), found.node);
        }
        let leaf = Leaf::read(heap.memory, found.node)?;
        self.store_run(heap, path, leaf, LeafRun { bytes, count })
    }

    fn store_run(
        &mut self,
        heap: &mut Heap<'_>,
        path: Path,
        old: Leaf,
        run: LeafRun<'_>,
    ) -> Result<(), TxnAbort> {
        if (run.bytes.len(), run.count) == (old.run_offsets().len(), old.count()) {
            return heap.memory.write(old.run_offsets().start, run.bytes);
        }
        if let Some(merged) = self.merge_run(heap, path.last(), old, run)? {
            return self.replace_node(heap, path.into_vec(), old.node, merged);
        }
        let (mut children, mut uncut, mut replaced) = (Vec::new(), vec![run], old.node);
        while let Some(piece) = uncut.pop() {
            if !fits_leaf(piece.bytes.len(), piece.count) {
                uncut.extend(halves(piece).into_iter().rev());
                continue;
            }
            let replaced = std::mem::take(&mut replaced);
            let node = self.write_sequence_leaf(heap, replaced, (old.label, NO_GAPS), piece)?;
            children.push(child(old.label + 1, node.ok_or(TxnAbort::Full)?));
        }
        let replacement = Replacement::of(path.last(), children);
        self.replace_node(heap, path.into_vec(), old.node, replacement)
    }

    /// If `old` has shrunk to `run`, and a neighbour is small too, writes both as one leaf.
    fn merge_run(
        &mut self,
        heap: &mut Heap<'_>,
        step: Option<&PathStep>,
        old: Leaf,
        run: LeafRun<'_>,
    ) -> Result<Option<Replacement>, TxnAbort> {
        let Some(step) = step.filter(|_| run.bytes.len() < old.run_offsets().len()) else {
            return Ok(None);
        };
        let fits = |other: NodeRef| {
            let count = run.count + other.entries as usize;
            fits_leaf(with_slack(run.bytes.len() + other.length()), with_slack(count))
        };
        let parent = Branch::new(step.branch.contents(heap.memory)?);
        let Some((indexes, neighbour)) = find_neighbour(parent, step.index, fits) else {
            return Ok(None);
        };
        let other = Leaf::read(heap.memory, neighbour)?;
        let mut runs = [run.bytes, other.run(heap.memory)?];
        if indexes.start < step.index {
            runs.reverse();
        }
        let merged = LeafRun { bytes: &runs.concat(), count: run.count + other.count() };
        let header = (old.label.min(other.label), NO_GAPS);
        let node = self.write_sequence_leaf(heap, NodeRef::default(), header, merged)?;
        Ok(node.map(|node| self.finish_merge(heap, [old.node, neighbour], indexes, node)))
    }
}

fn child(separator: u64, node: NodeRef) -> Child<'static> {
    Child { least_key: key_of(separator).to_vec().into(), node }
}

/// How many of `pushed` fit into a leaf that has these bytes and elements.
fn count_fitting(mut run_bytes: usize, count: usize, pushed: &[&[u8]]) -> usize {
    let fits = |(index, element): &(usize, &&[u8])| {
        run_bytes += stored_bytes(element);
        fits_leaf(run_bytes, count + index + 1)
    };
    pushed.iter().enumerate().take_while(fits).count()
}

/// A gap that takes a whole number of further elements, if they are like those of `run`.
fn useful_gap(run: LeafRun<'_>, most_gap: usize) -> usize {
    let mean_bytes = run.bytes.len().div_ceil(run.count);
    let room = most_gap.min(MAX_RUN_BYTES.saturating_sub(run.bytes.len()));
    (room / mean_bytes).min(MAX_ELEMENTS - run.count) * mean_bytes
}

/// Cuts a run of several elements near the middle of its bytes.
fn halves(run: LeafRun<'_>) -> [LeafRun<'_>; 2] {
    let (mut bytes, mut count) = (0, 0);
    for element in elements(run.bytes).take(run.count - 1) {
        if count > 0 && 2 * bytes + stored_bytes(element) > run.bytes.len() {
            break;
        }
        bytes += stored_bytes(element);
        count += 1;
    }
    let (first, second) = run.bytes.split_at(bytes);
    [LeafRun { bytes: first, count }, LeafRun { bytes: second, count: run.count - count }]
}
