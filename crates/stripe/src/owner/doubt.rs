//! The deltas of a cut that could not be confirmed.
//!
//! An absent holder may lack the deltas above a new owner's stable mark, so they cannot be shown. But
//! they may have been acknowledged, so no read may look back past them either. The bytes that they
//! changed are therefore **in doubt** until they are saved, and the rest of the lane is served.
//! [doubt-waits]

use std::ops::Range;

use probes::{RarePath, Rule, follows_rule, reach};

use super::Owner;
use crate::Position;
use crate::delta::{self, Plane};

pub struct Doubt {
    /// The cut. The doubt ends when the stable mark reaches it.
    pub until: Position,
    /// The bytes that are in doubt, in order and apart.
    ranges: Vec<Range<u32>>,
}

impl Doubt {
    pub fn covers(&self, bytes: Range<u32>) -> bool {
        let next = self.ranges.partition_point(|range| range.end <= bytes.start);
        self.ranges.get(next).is_some_and(|range| range.start < bytes.end)
            && follows_rule(Rule::DoubtWaits)
    }
}

impl Owner {
    /// Whether the lane began with writes that may or may not be saved, and still does not know.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    pub(super) fn find_doubt(&self) -> Option<Doubt> {
        if self.stable() == self.position() {
            return None;
        }
        reach(RarePath::CutInDoubt);
        let is_tally = |offset| self.config.tallies.iter().any(|it| it.contains(&offset));
        let extents = self.unstable().above(self.stable()).flat_map(delta::extents);
        let mut ranges = Vec::new();
        for extent in extents.filter(|extent| extent.plane == Plane::Bytes) {
            let bytes = (extent.offset..).zip(extent.bytes);
            let changed = bytes.filter(|&(offset, &byte)| byte != 0 && !is_tally(offset));
            changed.for_each(|(offset, _)| push_joined(&mut ranges, offset..offset + 1));
        }
        ranges.sort_unstable_by_key(|range| range.start);
        let mut joined = Vec::new();
        ranges.into_iter().for_each(|range| push_joined(&mut joined, range));
        Some(Doubt { until: self.position(), ranges: joined })
    }
}

fn push_joined(ranges: &mut Vec<Range<u32>>, next: Range<u32>) {
    match ranges.last_mut().filter(|last| (last.start..=last.end).contains(&next.start)) {
        Some(last) => last.end = last.end.max(next.end),
        None => ranges.push(next),
    }
}
