//! The members of a large sorted set that a trim has removed, but that still take memory.
//!
//! A range of ranks is a run of leaves in the tree by weight, which are freed unread. Its members are scattered
//! over the tree by name, where removing each would rewrite a leaf. So they stay there, and **a name counts only if
//! the tree by weight has it too**. A *sweep* then rewrites each leaf by name once, without them.
//!
//! The anchor counts them as it counts a hash's [expired](super::expired) fields, so that the same maintenance
//! comes for them, also after a takeover.

use std::ops::Range;

use super::{ChangeCounts, LargeCollection, WeightKeys};
use crate::entry::ValueKind;
use crate::heap::Heap;
use crate::member::{Member, weight_of};
use crate::memory::{TxnAbort, TxnMemory};
use crate::pairs::Pair;
use crate::tree::Scratch;

/// Bounds on the top halves of the weights of all trimmed members. A member outside them needs no second search.
/// They are kept in the anchor's `expired_before_ms`, for which a sorted set has no other use.
#[derive(Clone, Copy)]
struct WeightBounds {
    least: u32,
    greatest: u32,
}

impl WeightBounds {
    fn decode(bits: u64) -> Self {
        Self { least: (bits >> 32) as u32, greatest: bits as u32 }
    }

    fn encode(self) -> u64 {
        (u64::from(self.least) << 32) | u64::from(self.greatest)
    }
}

fn top_half(score: f64) -> u32 {
    (weight_of(score) >> 32) as u32
}

impl LargeCollection {
    #[inline]
    pub fn is_trimmed(&self) -> bool {
        self.anchor.expired > 0 && self.kind.value_kind() == ValueKind::SortedSet
    }

    /// Whether a `member` of a trimmed set's tree by name is missing from its tree by weight.
    pub(super) fn was_trimmed(
        &self,
        memory: &dyn TxnMemory,
        member: &Member<'_>,
    ) -> Result<bool, TxnAbort> {
        let WeightBounds { least, greatest } = WeightBounds::decode(self.anchor.expired_before_ms);
        if !(least..=greatest).contains(&top_half(member.score)) {
            return Ok(false);
        }
        let key = WeightKeys::full_key(weight_of(member.score), member.name);
        Ok(!self.anchor.by_weight.contains(memory, &key, &self.weight_keys())?)
    }

    /// Takes `ranks` out of the tree by weight, and calls `on_step` before each branch. The caller must store
    /// the anchor.
    pub fn trim<E: From<TxnAbort>>(
        &mut self,
        heap: &mut Heap<'_>,
        mut ranks: Range<usize>,
        on_step: impl Fn(&Heap<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        assert!(
            !ranks.is_empty() && ranks.len() < self.len(),
            "a trim takes some members, and leaves some"
        );
        let top_at = |rank| {
            let scratch = &Scratch::new();
            let entry = self.anchor.by_weight.entry_at(heap.memory, rank, scratch)?;
            Ok::<_, TxnAbort>(top_half(self.ranked_member(heap.memory, scratch, entry)?.score))
        };
        let mut bounds =
            WeightBounds { least: top_at(ranks.start)?, greatest: top_at(ranks.end - 1)? };
        if self.is_trimmed() {
            let earlier = WeightBounds::decode(self.anchor.expired_before_ms);
            bounds.least = bounds.least.min(earlier.least);
            bounds.greatest = bounds.greatest.max(earlier.greatest);
        }
        self.anchor.expired_before_ms = bounds.encode();
        self.anchor.expired += ranks.len() as u32;

        let keys = self.weight_keys();
        let tree = &mut self.anchor.by_weight;
        while !ranks.is_empty() {
            on_step(heap)?;
            let length_before = tree.len();
            if !tree.remove_leaves_within(heap, ranks.clone())? {
                let mut leaf_ranks = tree.leaf_at(heap.memory, ranks.start)?.ranks();
                let keep =
                    |_: Pair<'_>| leaf_ranks.next().is_some_and(|rank| !ranks.contains(&rank));
                tree.retain_in_leaf(heap, ranks.start, keep, &keys)?;
            }
            ranks.end -= length_before - tree.len();
        }
        Ok(())
    }

    /// Rewrites the leaf by name that has `rank` without its trimmed members, and moves `rank` to the next.
    pub(super) fn sweep_trimmed(
        &mut self,
        heap: &mut Heap<'_>,
        rank: &mut usize,
    ) -> Result<(), TxnAbort> {
        let start = *rank % self.anchor.by_name.len();
        let (mut verdicts, mut counts) = (Vec::new(), ChangeCounts::default());
        for entry in self.anchor.by_name.leaf_at(heap.memory, start)?.entries(
            heap.memory,
            0..usize::MAX,
            &Scratch::new(),
        )? {
            let member = self.member_by_name(entry);
            if *verdicts.push_mut(self.was_trimmed(heap.memory, &member)?) {
                counts.reclaimed += 1;
                counts.removed_bytes += member.raw_bytes(ValueKind::SortedSet);
            }
        }
        let mut verdicts = verdicts.into_iter();
        let keep = |_: Pair<'_>| verdicts.next() == Some(false);
        *rank = self.anchor.by_name.retain_in_leaf(heap, start, keep, &self.names)?;
        self.count_changes(heap, counts)
    }
}
