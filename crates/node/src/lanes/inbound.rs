//! Prefetches for the deltas of a frame, a few ahead of the one that is being applied.

use cluster::LaneId;
use stripe::RoutineMessage;

use super::held::LaneRole;
use super::table::LaneTable;
use crate::transport::Envelope;

/// How many deltas have had their prefetches when the first of them is applied.
const PREFETCHED_DELTAS: usize = 4;

/// How far the prefetches of one frame have got. Only speed depends on it.
#[derive(Default)]
pub struct DeltaLookahead<'a> {
    /// The messages that have yet to be looked at.
    rest: &'a [u8],
    /// How many have been looked at, and not handled.
    count: usize,
}

impl<'a> DeltaLookahead<'a> {
    /// Call this before each message is handled, with that message and all that follow it.
    #[inline]
    pub fn advance(&mut self, messages: &'a [u8], lanes: &mut LaneTable) {
        // It stops at any message that has no fixed layout, until that has been handled.
        if self.count == 0 {
            self.rest = messages;
        }
        while self.count < PREFETCHED_DELTAS
            && let Some((envelope, message, rest)) = Envelope::decode_routine(self.rest)
        {
            lanes.prefetch_for(envelope, message);
            self.rest = rest;
            self.count += 1;
        }
        lanes.resources.buffers.prefetch_queue.issue();
        self.count = self.count.saturating_sub(1);
    }
}

impl LaneTable {
    #[inline]
    fn prefetch_for(
        &mut self,
        Envelope { stripe, from, to, .. }: Envelope,
        message: RoutineMessage<'_>,
    ) {
        let RoutineMessage::Delta(delta) = message else { return };
        let lane = self.held.get(&LaneId { stripe, place: to.place });
        if let Some(LaneRole::Parity(parity)) = lane.map(|lane| &lane.role) {
            parity.prefetch_for_delta(
                from.place,
                delta,
                &mut self.resources.buffers.prefetch_queue,
            );
        }
    }
}
