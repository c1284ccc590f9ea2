//! The second tree of a large sequence: a plain ordered map, in which a stream keeps its groups.

use std::ops::Range;

use super::edit::charge_step;
use super::{LEAF_NS, Sequence};
use crate::memory::SequenceChange;
use crate::meter::WorkMeter;
use crate::pairs::Pair;
use crate::tree::{PlainKeys, Tree, TreeEdits};

/// A removal of more entries than this is not worth reading for the change log, so its stream is copied again.
const MAX_LOGGED_REMOVALS: usize = 4096;

/// Changes to a side table that have yet to be written. The last change of a key counts.
#[derive(Default)]
pub(crate) struct SideEdits(TreeEdits);

impl SideEdits {
    pub fn set(&mut self, key: Vec<u8>, value: &[u8]) {
        let pair = Pair { key: &key, value }.encode();
        self.0.insert(key, pair);
    }

    pub fn remove(&mut self, key: Vec<u8>) {
        self.0.insert(key, Vec::new());
    }
}

impl<M: WorkMeter> Sequence<'_, '_, M> {
    fn side_tree(&self) -> Option<&Tree> {
        self.anchor.as_ref().map(|(anchor, _)| &anchor.by_weight)
    }

    pub(crate) fn side_len(&self) -> usize {
        self.side_tree().map_or(0, Tree::len)
    }

    /// The number of keys that are less than `key`.
    pub(crate) fn side_rank(&self, key: &[u8]) -> Result<usize, M::Error> {
        let Some(tree) = self.side_tree() else { return Ok(0) };
        self.meter.charge(LEAF_NS + key.len())?;
        Ok(tree.rank_of(self.memory(), key, &PlainKeys)?)
    }

    pub(crate) fn side_value(&self, key: &[u8]) -> Result<Option<&[u8]>, M::Error> {
        let Some(tree) = self.side_tree() else { return Ok(None) };
        self.meter.charge(LEAF_NS + key.len())?;
        Ok(tree.plain_value(self.memory(), key)?)
    }

    /// The entries that have these ranks.
    pub(crate) fn side_entries(&self, ranks: Range<usize>) -> Result<Vec<Pair<'_>>, M::Error> {
        let mut entries = Vec::new();
        while let Some(tree) = self.side_tree().filter(|_| entries.len() < ranks.len()) {
            let rank = ranks.start + entries.len();
            let leaf = tree.leaf_at(self.memory(), rank)?;
            self.meter.charge_memory(leaf.ranks().len() * size_of::<Pair<'_>>())?;
            let rest = leaf.plain_entries(self.memory())?.skip(rank - leaf.ranks().start);
            entries.extend(rest.take(ranks.end - rank));
        }
        Ok(entries)
    }

    pub(crate) fn edit_side(&mut self, SideEdits(edits): SideEdits) -> Result<(), M::Error> {
        if edits.is_empty() {
            return Ok(());
        }
        let keys = self.logs_edits().then(|| edits.keys().cloned().collect());
        self.log_as(|| keys.map(SequenceChange::SideKeys), |it| it.write_side(edits))
    }

    fn write_side(&mut self, mut edits: TreeEdits) -> Result<(), M::Error> {
        if self.anchor.is_none() {
            self.unpack()?;
        }
        self.edit_trees(|anchor, heap, meter| {
            while !edits.is_empty() {
                charge_step(heap, 2 * LEAF_NS, meter)?;
                anchor.by_weight.edit_leaf(heap, &mut edits, &PlainKeys)?;
            }
            Ok(())
        })?;
        self.pack_if_small()
    }

    /// Removes the entries that have these ranks. Whole leaves are not read, unless for the change log.
    pub(crate) fn remove_side(&mut self, ranks: Range<usize>) -> Result<(), M::Error> {
        let mut keys = None;
        if self.logs_edits() && ranks.len() <= MAX_LOGGED_REMOVALS {
            keys =
                Some(self.side_entries(ranks.clone())?.iter().map(|it| it.key.to_vec()).collect());
        }
        self.log_as(|| keys.map(SequenceChange::SideKeys), |it| it.remove_side_range(ranks))
    }

    fn remove_side_range(&mut self, ranks: Range<usize>) -> Result<(), M::Error> {
        let kept = self.side_len() - ranks.len();
        self.edit_trees(|anchor, heap, meter| {
            let tree = &mut anchor.by_weight;
            while let removed @ 1.. = tree.len() - kept {
                charge_step(heap, 16 * LEAF_NS, meter)?;
                let ranks = ranks.start..ranks.start + removed;
                let mut own = tree.leaf_at(heap.memory, ranks.start)?.ranks();
                // A leaf that is left in part goes last, or it would be merged with each of the others in turn.
                let whole =
                    if own.start == ranks.start { ranks.clone() } else { own.end..ranks.end };
                if whole.is_empty() || !tree.remove_leaves_within(heap, whole)? {
                    let keep = |_: Pair<'_>| own.next().is_some_and(|it| !ranks.contains(&it));
                    tree.retain_in_leaf(heap, ranks.start, keep, &PlainKeys)?;
                }
            }
            Ok(())
        })
    }
}
