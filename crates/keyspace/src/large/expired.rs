//! The fields of a large hash that have expired, but still take memory.
//!
//! They come first in the tree by weight, and are scattered over the tree by name. Removing one from
//! both trees rewrites a leaf for that field alone, and until all are gone, a read of the whole hash
//! has to walk past them. So when much of a hash has expired, the trees are cleaned one after the
//! other, each in its own order (journal 105):
//!
//! 1. The tree by weight drops its first branches, unread. Their fields are then no longer *listed*.
//! 2. A *sweep* goes over the tree by name, and rewrites each leaf once, without its expired fields.
//!
//! The tree by weight fetches names from the other, so a listed field is never swept.

use super::{ChangeCounts, LargeCollection};
use crate::entry::ValueKind;
use crate::heap::Heap;
use crate::member::read_weight;
use crate::memory::{TxnAbort, TxnMemory};
use crate::pairs::Pair;
use crate::tree::Scratch;

/// How many listed fields one step removes. Long names make for large branches, which each removal
/// may rewrite.
const FIELDS_PER_STEP: usize = 16;
const NAME_BYTES_PER_STEP: usize = 4096;
/// How much of the tree by name one step sweeps.
const SWEPT_BYTES_PER_STEP: usize = 8 << 10;
/// A sweep reads every leaf, so it is begun only if one field in this many has expired.
const MAX_FIELDS_PER_SWEPT_FIELD: usize = 8;

impl LargeCollection {
    /// Makes the fields whose expiry is before `now_ms` count as gone. The caller must store the anchor.
    pub fn expire_before(&mut self, memory: &dyn TxnMemory, now_ms: u64) -> Result<(), TxnAbort> {
        let newly_expired = self.rank_of(memory, now_ms, &[])? - self.listed_count(memory)?;
        self.anchor.expired += newly_expired as u32;
        self.anchor.expired_before_ms = now_ms;
        self.anchor.soonest_expiry_ms = self.first_live_expiry(memory)?;
        Ok(())
    }

    /// What the anchor's `soonest_expiry_ms` should be.
    pub fn first_live_expiry(&self, memory: &dyn TxnMemory) -> Result<u64, TxnAbort> {
        let (by_weight, listed) = (&self.anchor.by_weight, self.listed_count(memory)?);
        if listed == by_weight.len() {
            return Ok(u64::MAX);
        }
        Ok(read_weight(by_weight.entry_at(memory, listed, &Scratch::new())?.key))
    }

    /// Does one short step towards removing the fields that are gone. It rewrites leaves for no more
    /// than `most` single fields. A sweep goes on from `sweep_rank`, which may be any number. The
    /// caller must store the anchor.
    pub fn reclaim_fields(
        &mut self,
        heap: &mut Heap<'_>,
        most: u32,
        sweep_rank: &mut usize,
    ) -> Result<(), TxnAbort> {
        if self.is_trimmed() {
            return self.sweep_trimmed(heap, sweep_rank);
        }
        let (listed, anchor) = (self.listed_count(heap.memory)?, &mut self.anchor);
        if anchor.expired as usize * MAX_FIELDS_PER_SWEPT_FIELD >= anchor.by_name.len()
            && listed > FIELDS_PER_STEP
            && anchor.by_weight.first_branch_len(heap.memory)? <= listed
        {
            return anchor.by_weight.free_first_branch(heap).map(drop);
        }
        if self.remove_listed(heap, listed.min(most as usize))? == listed {
            self.sweep(heap, sweep_rank)?;
        }
        Ok(())
    }

    /// How many of the fields that are gone are still in the tree by weight.
    fn listed_count(&self, memory: &dyn TxnMemory) -> Result<usize, TxnAbort> {
        match self.anchor.expired {
            0 => Ok(0),
            _ => self.rank_of(memory, self.anchor.expired_before_ms, &[]),
        }
    }

    /// Removes up to `most` of the first fields by weight from both trees, and returns how many.
    fn remove_listed(&mut self, heap: &mut Heap<'_>, most: usize) -> Result<usize, TxnAbort> {
        let scratch = &Scratch::new();
        let (memory, mut removals, mut name_bytes) = (&*heap.memory, Vec::new(), 0);
        while removals.len() < most.min(FIELDS_PER_STEP) && name_bytes <= NAME_BYTES_PER_STEP {
            let entry = self.anchor.by_weight.entry_at(memory, removals.len(), scratch)?;
            let (_, name) = self.weight_keys().resolve(memory, entry, scratch)?;
            name_bytes += name.len();
            removals.push((self.find(memory, scratch, name)?, None));
        }
        let count = removals.len();
        let edits = self.prepare(removals.into_iter(), |_| Ok::<_, TxnAbort>(()))?;
        self.apply(heap, edits, |_| Ok(())).map(|()| count)
    }

    /// Rewrites a few leaves without their expired fields, none of which may be listed.
    fn sweep(&mut self, heap: &mut Heap<'_>, rank: &mut usize) -> Result<(), TxnAbort> {
        let (before, mut swept_bytes, mut counts) = (*self, 0, ChangeCounts::default());
        while counts.reclaimed < before.anchor.expired && swept_bytes < SWEPT_BYTES_PER_STEP {
            let keep = |entry: Pair<'_>| {
                let member = before.member_by_name(entry);
                swept_bytes += size_of::<u64>() + entry.key.len() + entry.value.len();
                if !before.is_live(&member) {
                    counts.reclaimed += 1;
                    counts.removed_bytes += member.raw_bytes(ValueKind::Hash);
                }
                before.is_live(&member)
            };
            let by_name = &mut self.anchor.by_name;
            *rank = by_name.retain_in_leaf(heap, *rank % by_name.len(), keep, &self.names)?;
        }
        self.count_changes(heap, counts)
    }
}
