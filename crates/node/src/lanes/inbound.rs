//! The short way for deltas and their acknowledgements, which every write sends (`journal/854`).

use cluster::{LaneId, NodeId};
use stripe::RoutineMessage;

use super::held::LaneRole;
use super::table::LaneTable;
use crate::transport::Envelope;

/// How many messages have had their prefetches when the first of them is handled.
const PREFETCHED_MESSAGES: usize = 4;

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
    pub fn advance(&mut self, messages: &'a [u8], table: &mut LaneTable) {
        // It stops at any message that has no fixed layout, until that has been handled.
        if self.count == 0 {
            self.rest = messages;
        }
        let queue = &mut table.resources.buffers.prefetch_queue;
        while self.count < PREFETCHED_MESSAGES
            && let Some((Envelope { stripe, from, to, .. }, message, rest)) =
                Envelope::decode_routine(self.rest)
        {
            if let RoutineMessage::Delta(delta) = message
                && let Some(lane) = table.held.get(&LaneId { stripe, place: to.place })
                && let LaneRole::Parity(parity) = &lane.role
            {
                parity.prefetch_for_delta(from.place, delta, queue);
            }
            self.rest = rest;
            self.count += 1;
        }
        queue.issue();
        self.count = self.count.saturating_sub(1);
    }
}

impl LaneTable {
    /// Handles a message that is for a holder here, in that holder's own epoch, so that the map has nothing to
    /// learn from it. Returns false, and changes nothing, if the message must take the general way. No earlier
    /// message from `peer` may be waiting.
    #[inline]
    pub fn take_routine(
        &mut self,
        peer: NodeId,
        envelope: Envelope,
        message: RoutineMessage<'_>,
    ) -> bool {
        let Envelope { stripe, epoch, from, to } = envelope;
        let (id, from) = (LaneId { stripe, place: to.place }, from.on_node(peer.0));
        let Some(lane) = self.held.get_mut(&id) else { return false };
        if lane.envelope.from != to || lane.envelope.epoch != epoch {
            return false;
        }
        let is_taken = match (lane.role_and_io(&mut self.resources), message) {
            ((LaneRole::Parity(parity), mut io), RoutineMessage::Delta(delta)) => {
                parity.take_delta(from, delta, &mut io)
            }
            ((LaneRole::Data(data), mut io), RoutineMessage::Held(position)) => {
                data.owner.handle_held(from, position, &mut io);
                true
            }
            _ => false,
        };
        if is_taken {
            lane.mark_dirty(id, &mut self.dirty);
        }
        is_taken
    }
}
