//! Notices an event of a key, or a message of a write, that arrives behind a later one (journal/1327).
//!
//! One node's events keep their order. But a former owner, such as one that was paused, may still have some on their
//! way when the next owner announces its own. So each event carries the version of its node's map at the write, which
//! is lower for every former owner.

use cluster::{HashSlot, MapVersion, NodeId};
use commands::{Fingerprint, slot_of};
use rustc_hash::FxHashMap;

/// The owner that has last announced a key of one slot.
///
/// Every event of the slot so far is either among `keys` and no later than `until`, or no later than `others_until`.
struct Announcer {
    node: NodeId,
    /// The version of its latest event. The slot may have been at other nodes since its first.
    until: MapVersion,
    others_until: MapVersion,
    /// A bit for each key that it has announced. Keys may share a bit, which can only make an event count as late.
    keys: u64,
}

#[derive(Default)]
pub struct EventOrder(FxHashMap<HashSlot, Announcer>);

impl EventOrder {
    /// Notes an event that is about to be delivered. Returns whether a later one of its key may have been already.
    pub fn check_is_late(&mut self, key: &[u8], node: NodeId, written_at: MapVersion) -> bool {
        self.check_keys(slot_of(key), 1 << (Fingerprint::of([key]).0 % 64), node, written_at)
    }

    /// The same for a message of a write, which may tell of any key of its slot.
    pub fn check_message_is_late(
        &mut self,
        slot: HashSlot,
        node: NodeId,
        written_at: MapVersion,
    ) -> bool {
        self.check_keys(slot, u64::MAX, node, written_at)
    }

    fn check_keys(
        &mut self,
        slot: HashSlot,
        keys: u64,
        node: NodeId,
        written_at: MapVersion,
    ) -> bool {
        let first = Announcer { node, until: written_at, others_until: MapVersion(0), keys: 0 };
        let latest = self.0.entry(slot).or_insert(first);
        if written_at < latest.until {
            latest.others_until = latest.others_until.max(written_at);
            return written_at < latest.others_until || latest.keys & keys != 0;
        }
        if latest.node != node {
            *latest = Announcer { node, until: written_at, others_until: latest.until, keys: 0 };
        }
        latest.until = written_at;
        latest.keys |= keys;
        false
    }

    pub fn held_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(HashSlot, Announcer)>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [&[u8]; 2] = [b"{slot}a", b"{slot}b"];

    /// Each history has four events, of two keys and four stays of their slot. A node's own events keep their order.
    #[test]
    fn every_event_behind_a_later_one_of_its_key_is_late_however_its_slot_has_moved() {
        for owners in [[1, 2, 1, 2], [1, 2, 3, 1], [1, 1, 2, 2]] {
            for history in 0..(1 << 12) {
                let events =
                    [0, 3, 6, 9].map(|at| ((history >> at) & 1, (history >> (at + 1)) & 3));
                let mut order = EventOrder::default();
                for (index, &(key, stay)) in events.iter().enumerate() {
                    let later = || events[..index].iter().filter(|it| it.1 > stay);
                    if later().any(|it| owners[it.1] == owners[stay]) {
                        break;
                    }
                    let is_overtaken = later().any(|it| it.0 == key);
                    let is_late = order.check_is_late(
                        KEYS[key],
                        NodeId(owners[stay]),
                        MapVersion(stay as u64),
                    );
                    assert!(is_late || !is_overtaken, "{owners:?}: {events:?}");
                    // A single move closes no subscriber needlessly.
                    assert!(is_late == is_overtaken || owners != [1, 1, 2, 2], "{events:?}");
                }
            }
        }
    }
}
