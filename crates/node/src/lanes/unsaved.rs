//! Tracks which keys have unsaved writes, so that only the readers of those keys wait, and how much is
//! unsaved in the whole node.

use std::collections::VecDeque;

use keyspace::KeyAccess;
use rustc_hash::FxHashMap;
use stripe::{LineList, Position};

use super::data::DataLane;

/// The size of all the lanes' unsaved deltas. Each lane remembers how much of that is its own.
#[derive(Default)]
pub struct UnsavedTotal(usize);

impl UnsavedTotal {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.0
    }

    /// Changes one lane's part to `bytes`.
    #[inline]
    pub fn update(&mut self, lane_bytes: &mut usize, bytes: usize) {
        self.0 = self.0 + bytes - std::mem::replace(lane_bytes, bytes);
    }
}

/// So few changes are searched one by one, which costs less than keeping a table of them.
const MAX_UNINDEXED_CHANGES: usize = 16;

#[derive(Default)]
pub struct UnsavedKeys {
    in_order: VecDeque<UnsavedChange>,
    /// How many of the oldest changes are in `latest`.
    indexed: usize,
    /// The latest of those for each key, by its hash.
    latest: FxHashMap<u64, Position>,
    /// The latest write that changed every key at once: a flush or a retraction.
    latest_clear: Position,
    /// The lane's part of the node's [`UnsavedTotal`].
    pub counted_bytes: usize,
}

struct UnsavedChange {
    position: Position,
    key: u64,
}

impl DataLane {
    /// Lists the places that an acknowledgement will touch.
    #[inline]
    pub(super) fn list_lines(&self, lines: &mut LineList) {
        self.owner.list_lines(lines);
        lines.push_ends(&self.unsaved.in_order);
    }

    /// Prefetches what a commit will touch, apart from its pages.
    #[inline]
    pub(super) fn prefetch_for_commit(&self, lines: &mut LineList) {
        self.list_lines(lines);
        self.owner.list_commit_lines(lines);
        lines.issue();
    }
}

impl UnsavedKeys {
    pub fn record(&mut self, accesses: &[KeyAccess], position: Position) {
        for access in accesses {
            match *access {
                KeyAccess::Changed(key) | KeyAccess::Expired(key) => {
                    self.in_order.push_back(UnsavedChange { position, key });
                    if self.in_order.len() - self.indexed > MAX_UNINDEXED_CHANGES {
                        let oldest = &self.in_order[self.indexed];
                        self.latest.insert(oldest.key, oldest.position);
                        self.indexed += 1;
                    }
                }
                KeyAccess::ChangedAll => self.record_all(position),
                KeyAccess::Read(_) | KeyAccess::ReadAll => {}
            }
        }
    }

    pub fn record_all(&mut self, position: Position) {
        self.latest_clear = position;
    }

    /// Whether a change of every key at once lies above `stable`.
    pub fn has_barrier_above(&self, stable: Position) -> bool {
        self.latest_clear > stable
    }

    /// The latest change that a transaction could have seen.
    pub fn seen_by(&self, accesses: &[KeyAccess]) -> Position {
        let latest = |access: &KeyAccess| match *access {
            KeyAccess::Read(key) | KeyAccess::Changed(key) | KeyAccess::Expired(key) => {
                let recent = self.in_order.range(self.indexed..).rfind(|it| it.key == key);
                recent.map(|it| it.position).or_else(|| self.latest.get(&key).copied())
            }
            KeyAccess::ReadAll | KeyAccess::ChangedAll => {
                self.in_order.back().map(|change| change.position)
            }
        };
        accesses.iter().filter_map(latest).fold(self.latest_clear, Position::max)
    }

    pub fn forget_up_to(&mut self, stable: Position) {
        while let Some(UnsavedChange { position, key, .. }) =
            self.in_order.pop_front_if(|it| it.position <= stable)
        {
            if self.indexed > 0 {
                self.indexed -= 1;
                if self.latest.get(&key) == Some(&position) {
                    self.latest.remove(&key);
                }
            }
        }
    }

    pub fn shrink_buffers(&mut self) {
        self.latest.shrink_to(8);
        self.in_order.shrink_to(8);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_read_sees_the_latest_unsaved_change_of_its_key_however_many_there_are(
            steps in prop::collection::vec((prop::collection::vec(0..30_u64, 1..4), 0..400_u64), 1..120),
        ) {
            let (mut unsaved, mut changes, mut stable) = (UnsavedKeys::default(), Vec::new(), 0);
            for (position, (keys, lag)) in (1_u64..).zip(steps) {
                unsaved.record(&Vec::from_iter(keys.iter().map(|&it| KeyAccess::Changed(it))), Position(position));
                changes.extend(keys.iter().map(|&key| (key, position)));
                stable = position.saturating_sub(lag).max(stable);
                unsaved.forget_up_to(Position(stable));
                for key in 0..30 {
                    let latest = changes.iter().rfind(|it| it.0 == key && it.1 > stable);
                    prop_assert_eq!(unsaved.seen_by(&[KeyAccess::Read(key)]), Position(latest.map_or(0, |it| it.1)));
                }
            }
        }
    }
}
