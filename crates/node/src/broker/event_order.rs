//! Notices an event of a key that arrives behind a later one (journal/1327).
//!
//! One node's events keep their order. But a former owner, such as one that was paused, may still have some on their
//! way when the next owner announces its own. So each event carries the version of its node's map at the write, which
//! is lower for every former owner.

use cluster::{HashSlot, MapVersion, NodeId};
use commands::{Fingerprint, slot_of};
use rustc_hash::FxHashMap;

/// The owner that has last announced a key of one slot.
struct Announcer {
    node: NodeId,
    /// The versions of its first event, and of the first event of the owner before it.
    since: MapVersion,
    former_since: MapVersion,
    /// A bit for each key that it has announced. Keys may share a bit, which can only make an event count as late.
    keys: u64,
}

#[derive(Default)]
pub struct EventOrder(FxHashMap<HashSlot, Announcer>);

impl EventOrder {
    /// Notes an event that is about to be delivered. Returns whether a later one of its key may have been already.
    pub fn check_is_late(&mut self, key: &[u8], node: NodeId, written_at: MapVersion) -> bool {
        let bit = 1 << (Fingerprint::of([key]).0 % 64);
        let first = Announcer { node, since: written_at, former_since: MapVersion(0), keys: 0 };
        let latest = self.0.entry(slot_of(key)).or_insert(first);
        if written_at < latest.since {
            return written_at < latest.former_since || latest.keys & bit != 0;
        }
        if latest.node != node {
            *latest = Announcer { node, since: written_at, former_since: latest.since, keys: 0 };
        }
        latest.keys |= bit;
        false
    }

    pub fn held_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(HashSlot, Announcer)>()
    }
}
