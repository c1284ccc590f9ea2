//! Prefetches for the deltas and acknowledgements of a frame, ahead of the one that is being handled.
//!
//! Each is for another lane, whose state has mostly left the CPU's cache since its last. That takes two steps: the
//! lane itself, and then what the lane points to (`journal/854`).

use cluster::LaneId;
use stripe::{PrefetchQueue, RoutineMessage};

use super::held::{HeldLane, LaneRole};
use super::table::LaneTable;
use crate::transport::Envelope;

/// How many messages ahead each step is taken.
const LANES_AHEAD: usize = 6;
const PAGES_AHEAD: usize = 3;

/// How far the prefetches of one frame have got. Only speed depends on it.
#[derive(Default)]
pub struct DeltaLookahead<'a> {
    lanes: Step<'a>,
    pages: Step<'a>,
}

#[derive(Default)]
struct Step<'a> {
    /// The messages that have yet to be looked at.
    rest: &'a [u8],
    /// How many have been looked at, and not handled.
    count: usize,
}

impl<'a> DeltaLookahead<'a> {
    /// Call this before each message is handled, with that message and all that follow it.
    #[inline]
    pub fn advance(&mut self, messages: &'a [u8], table: &mut LaneTable) {
        self.lanes
            .advance(LANES_AHEAD, messages, table, |lane, _, _, queue| queue.push_value(lane));
        self.pages.advance(PAGES_AHEAD, messages, table, |lane, place, message, queue| {
            match (&lane.role, message) {
                (LaneRole::Parity(parity), RoutineMessage::Delta(delta)) => {
                    parity.prefetch_for_delta(place, delta, queue);
                }
                (LaneRole::Data(data), RoutineMessage::Held(_)) => {
                    data.owner.prefetch_for_acknowledgement(queue);
                }
                _ => {}
            }
        });
    }
}

impl<'a> Step<'a> {
    /// Passes `prefetch` each message that has come within `distance`, with its lane and its sender's place.
    #[inline(always)]
    fn advance(
        &mut self,
        distance: usize,
        messages: &'a [u8],
        table: &mut LaneTable,
        prefetch: impl Fn(&HeldLane, u8, RoutineMessage<'_>, &mut PrefetchQueue),
    ) {
        // It stops at any message that has no fixed layout, until that has been handled.
        if self.count == 0 {
            self.rest = messages;
        }
        let queue = &mut table.resources.buffers.prefetch_queue;
        while self.count < distance
            && let Some((Envelope { stripe, from, to, .. }, message, rest)) =
                Envelope::decode_routine(self.rest)
        {
            if let Some(lane) = table.held.get(&LaneId { stripe, place: to.place }) {
                prefetch(lane, from.place, message, queue);
            }
            self.rest = rest;
            self.count += 1;
        }
        queue.issue();
        self.count = self.count.saturating_sub(1);
    }
}
