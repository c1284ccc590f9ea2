//! Tracks which keys have unsaved writes, so that only the readers of those keys wait, and how much is
//! unsaved in the whole node.

use std::collections::VecDeque;

use keyspace::KeyAccess;
use rustc_hash::FxHashMap;
use stripe::Position;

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

#[derive(Default)]
pub struct UnsavedKeys {
    /// The latest change of each key, by its hash.
    latest: FxHashMap<u64, Position>,
    in_order: VecDeque<UnsavedChange>,
    /// The latest write that changed every key at once: a flush or a retraction.
    latest_clear: Position,
}

struct UnsavedChange {
    position: Position,
    key: u64,
}

impl UnsavedKeys {
    pub fn record(&mut self, accesses: &[KeyAccess], position: Position) {
        for access in accesses {
            match *access {
                KeyAccess::Changed(key) | KeyAccess::Expired(key) => {
                    self.latest.insert(key, position);
                    self.in_order.push_back(UnsavedChange { position, key });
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
                self.latest.get(&key).copied()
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
            if self.latest.get(&key) == Some(&position) {
                self.latest.remove(&key);
            }
        }
    }

    pub fn shrink_buffers(&mut self) {
        self.latest.shrink_to(8);
        self.in_order.shrink_to(8);
    }
}
