//! Changing one member of a packed collection, by replacing as few of its bytes as will do.
//!
//! Every byte that moves is sent to the parities, and every member that is decoded costs time. So this decodes
//! no member but to find a place, and moves only those between two places (`journal/863`).

use std::ops::Range;

use arrayvec::ArrayVec;

use crate::block::RecordKind;
use crate::member::{Member, read_weight};
use crate::packed::placed_pairs;

/// A removal from a set moves up to this many bytes rather than search for a member to fill the gap.
const MAX_SHIFTED_BYTES: usize = 512;

/// Ranges of a run, each with the bytes that replace it. Only the last may change the run's length.
pub struct RunEdits(ArrayVec<(Range<usize>, Vec<u8>), 2>);

impl RunEdits {
    /// The edits that put `new` in place of the member at `old`, which is an empty range at the end if there is
    /// no such member. No member of a run of this `kind` may have an expiry. If `may_reorder`, a later member of the
    /// same length may fill the gap that a removal leaves.
    pub fn plan(
        kind: RecordKind,
        run: &[u8],
        old: Range<usize>,
        new: Option<Member<'_>>,
        may_reorder: bool,
    ) -> Self {
        let one = |range, bytes| Self(ArrayVec::from_iter([(range, bytes)]));
        let Some(new) = new else {
            let is_far = may_reorder && run.len() - old.end > MAX_SHIFTED_BYTES;
            return match is_far.then(|| last_as_long(run, &old)).flatten() {
                Some(last) => Self([(old, run[last.clone()].to_vec()), (last, Vec::new())].into()),
                None => one(old, Vec::new()),
            };
        };
        let mut pair = Vec::with_capacity(new.name.len() + new.value.len() + 16);
        new.write_to(&mut pair, kind, new.name);
        if kind != RecordKind::SortedSet {
            return one(old, pair);
        }
        let place = sorted_place(run, new);
        if place <= old.start {
            let moved = if old.is_empty() { place..place } else { place..old.start };
            pair.extend_from_slice(&run[moved.clone()]);
            one(place..moved.end + old.len(), pair)
        } else {
            one(old.start..place, [&run[old.end..place], &pair].concat())
        }
    }

    /// The length that a run has after the edits.
    pub fn length_after(&self, run: &[u8]) -> usize {
        self.0.iter().fold(run.len(), |length, (range, bytes)| length + bytes.len() - range.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Range<usize>, &[u8])> {
        self.0.iter().map(|(range, bytes)| (range, &bytes[..]))
    }
}

/// The last member after `place` that takes as many bytes.
fn last_as_long(run: &[u8], place: &Range<usize>) -> Option<Range<usize>> {
    let later = placed_pairs(&run[place.end..]).map(|(it, _)| it);
    let last = later.filter(|it| it.len() == place.len()).last()?;
    Some(place.end + last.start..place.end + last.end)
}

/// Where the first member of a sorted set begins that does not come before `new`.
fn sorted_place(run: &[u8], new: Member<'_>) -> usize {
    let key = new.sort_key();
    let later = placed_pairs(run).find(|(_, pair)| (read_weight(pair.value), pair.key) >= key);
    later.map_or(run.len(), |(place, _)| place.start)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::entry::ValueKind;
    use crate::member::{pack, packed_members};

    /// The members of `run` after `name` has been set to `new`, and how many bytes that has replaced or moved.
    fn edited(
        kind: RecordKind,
        run: &[u8],
        name: &[u8],
        new: Option<Member<'_>>,
    ) -> (Vec<u8>, usize) {
        let old = placed_pairs(run).find(|(_, it)| it.key == name);
        let edits = RunEdits::plan(
            kind,
            run,
            old.map_or(run.len()..run.len(), |it| it.0),
            new,
            kind == RecordKind::Set,
        );
        let length = edits.length_after(run);
        let mut edited = run.to_vec();
        for (range, bytes) in edits.iter() {
            edited.splice(range.clone(), bytes.iter().copied());
        }
        assert_eq!(edited.len(), length);
        let changed_bytes = run.iter().zip(&edited).filter(|(old, new)| old != new).count();
        (edited, changed_bytes)
    }

    #[test]
    fn a_removal_from_a_long_set_changes_only_one_members_bytes() {
        let names = Vec::from_iter(
            (0..400_u32).map(|it| format!("player:{:09}", it.wrapping_mul(2_654_435_761) >> 3)),
        );
        let members = names.iter().map(|it| Member { name: it.as_bytes(), ..Member::default() });
        let (kind, run) = pack(ValueKind::Set, members);
        let (run, changed_bytes) = edited(kind, &run, names[3].as_bytes(), None);
        assert!(changed_bytes <= 18, "{changed_bytes} bytes");
        let mut left = Vec::from_iter(packed_members(kind, &run).map(|it| it.name));
        let mut expected =
            Vec::from_iter(names.iter().filter(|it| **it != names[3]).map(String::as_bytes));
        left.sort_unstable();
        expected.sort_unstable();
        assert_eq!(left, expected);
    }

    proptest! {
        #[test]
        fn a_sorted_set_is_as_if_it_were_packed_afresh(
            steps in prop::collection::vec((0..12_u8, prop::option::of(-3..4_i32), any::<bool>()), 1..60),
        ) {
            let (mut run, mut scores) = (Vec::new(), std::collections::BTreeMap::new());
            for (number, score, is_long) in steps {
                let (name, score) = (vec![b'a' + number; 1 + 2 * usize::from(number)], score.map(f64::from));
                let score = score.map(|it| if is_long { it / 7.0 } else { it });
                let new = score.map(|score| Member { name: &name, score, ..Member::default() });
                run = edited(RecordKind::SortedSet, &run, &name, new).0;
                match score {
                    Some(score) => scores.insert(name, score),
                    None => scores.remove(&name),
                };
                let mut members = Vec::from_iter(scores.iter().map(|(name, &score)| Member { name, score, ..Member::default() }));
                members.sort_by_key(Member::sort_key);
                prop_assert_eq!(&run, &pack(ValueKind::SortedSet, members.into_iter()).1);
            }
        }
    }
}
