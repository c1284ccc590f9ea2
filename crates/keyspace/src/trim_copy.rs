//! How the copy of a large sorted set follows a trim, which removes members without reading their names.

use std::ops::Range;

use crate::block::RecordKind;
use crate::collection::{CollectionView, MemberUpdate};
use crate::entry::ValueKind::SortedSet;
use crate::member::Direction;
use crate::memory::{TrimBound, TrimmedRange};
use crate::meter::{Unmetered, ValueError, WorkMeter};
use crate::operations::Keyspace;

/// A copy takes no further trim while more than one of this many names is yet to be swept.
const NAMES_PER_UNSWEPT_NAME: usize = 4;

impl Keyspace<'_> {
    /// Sweeps a few leaves of the copy in `key` from `rank` on, and returns where to go on. Returns `None` instead if
    /// it may take another trim. Maintenance sweeps by the time of day, which stands still in a reshape's target.
    pub fn sweep_copy(&mut self, key: &[u8], mut rank: usize) -> Result<Option<usize>, ValueError> {
        Ok(self.with_table(|table| {
            let (hash, found) = table.look_up(key.into())?;
            let record = found.map(|it| it.record);
            let Some(record) = record.filter(|it| it.meta.kind == RecordKind::TrimmedSortedSet)
            else {
                return Ok(None);
            };
            let anchor = table.heap.large_collection(record)?.anchor;
            if anchor.expired as usize * NAMES_PER_UNSWEPT_NAME <= anchor.by_name.len() {
                return Ok(None);
            }
            table.reclaim_fields(hash, record, &mut rank)?;
            Ok(Some(rank))
        })?)
    }
}

impl TrimmedRange {
    /// The range that the members with these `ranks` have before they are trimmed.
    pub(crate) fn of<M: WorkMeter>(
        set: &CollectionView<'_, M>,
        ranks: &Range<usize>,
    ) -> Result<Self, M::Error> {
        let bound_at = |rank: usize| {
            let mut bound = None;
            set.for_each_in(rank..set.len().min(rank + 1), Direction::Ascending, |member| {
                bound = Some((member.score.to_bits(), member.name.to_vec()));
                Ok(())
            })
            .map(|()| bound)
        };
        Ok(Self { start: bound_at(ranks.start)?, end: bound_at(ranks.end)? })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.start
            .iter()
            .chain(&self.end)
            .map(|(score, name)| size_of_val(score) + name.len())
            .sum()
    }

    /// Removes the range from the copy in `key`. A copy of another type is yet to be replaced, and is left alone.
    pub(crate) fn apply(&self, keys: &mut Keyspace<'_>, key: &[u8]) -> Result<(), ValueError> {
        self.apply_up_to(keys, key, usize::MAX).map(drop)
    }

    /// The same, but it trims no more than `most` members of a large set. Returns how many it has trimmed so.
    pub(crate) fn apply_up_to(
        &self,
        keys: &mut Keyspace<'_>,
        key: &[u8],
        most: usize,
    ) -> Result<usize, ValueError> {
        let set = match keys.collection(key, SortedSet, &Unmetered) {
            Err(ValueError::WrongKind) => return Ok(0),
            set => set?,
        };
        let rank_of = |bound: &TrimBound| match bound {
            Some((score, name)) => set.rank_of(f64::from_bits(*score), name),
            None => Ok(set.len()),
        };
        let ranks = rank_of(&self.start)?..rank_of(&self.end)?;
        // The members that the original has kept may all be yet to come.
        if ranks.len() == set.len() {
            return Ok(keys.remove(key).map(|_| 0)?);
        }
        if !set.is_packed() && !ranks.is_empty() {
            let count = ranks.len().min(most);
            return keys.trim(key, ranks.start..ranks.start + count, &Unmetered).map(|()| count);
        }
        let mut names = Vec::new();
        set.for_each_in(ranks, Direction::Ascending, |member| {
            names.push(member.name.to_vec());
            Ok(())
        })?;
        let removals = names.iter().map(|name| (&name[..], MemberUpdate::Remove));
        keys.update_members(key, SortedSet, removals, &Unmetered, |_, it| Ok(it)).map(|_| 0)
    }
}
