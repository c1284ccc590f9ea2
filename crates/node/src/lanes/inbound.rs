//! The short way for deltas and their acknowledgements, which every write sends (`journal/854`).

use cluster::{LaneId, NodeId};
use stripe::{LineRun, RoutineMessage};

use super::held::LaneRole;
use super::table::LaneTable;
use crate::transport::Envelope;

/// The most messages whose places are prefetched together.
const BATCH_MESSAGES: usize = 16;
/// A message's long runs are prefetched when it is this many ahead of the one that is being handled.
const RUNS_AHEAD: usize = 2;

impl LaneTable {
    /// Handles the routine messages with which `messages` begins, and returns the rest, of which the first must
    /// take the general way. No earlier message from `peer` may be waiting.
    pub fn take_routine_messages<'a>(&mut self, peer: NodeId, mut messages: &'a [u8]) -> &'a [u8] {
        let mut batch = [[LineRun::default(); 2]; BATCH_MESSAGES];
        while let count @ 1.. = self.prefetch_batch(messages, &mut batch) {
            let mut runs = batch[..count].iter();
            runs.by_ref().take(RUNS_AHEAD).flatten().for_each(|run| run.issue());
            for _ in 0..count {
                let (envelope, message, rest) =
                    Envelope::decode_routine(messages).expect("the batch has been read before");
                if !self.take_routine(peer, envelope, message) {
                    return messages;
                }
                messages = rest;
                if let Some([pages, record]) = runs.next() {
                    pages.issue();
                    record.issue();
                }
            }
        }
        messages
    }

    /// Prefetches the places of the first few routine messages, and returns their number. `batch` gets the long
    /// runs of each.
    #[inline]
    fn prefetch_batch(&mut self, mut messages: &[u8], batch: &mut [[LineRun; 2]]) -> usize {
        let (lines, mut count) = (&mut self.resources.buffers.lines, 0);
        while let Some(runs) = batch.get_mut(count)
            && let Some((Envelope { stripe, from, to, .. }, message, rest)) =
                Envelope::decode_routine(messages)
        {
            let extents = if let RoutineMessage::Delta(it) = message { it.extents() } else { &[] };
            *runs = match self.held.get(&LaneId { stripe, place: to.place }).map(|it| &it.role) {
                Some(LaneRole::Parity(parity)) => parity.list_lines(from.place, extents, lines),
                Some(LaneRole::Data(data)) => {
                    data.list_lines(lines);
                    Default::default()
                }
                None => Default::default(),
            };
            if lines.is_nearly_full() {
                lines.issue();
            }
            messages = rest;
            count += 1;
        }
        lines.issue();
        count
    }

    /// Handles a message that is for a holder here, in that holder's own epoch, so that the map has nothing to
    /// learn from it. Returns false, and changes nothing, if the message must take the general way.
    #[inline]
    fn take_routine(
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
            ((LaneRole::Parity(parity), _), RoutineMessage::StableMark(stable)) => {
                parity.take_stable_mark(from, stable)
            }
            ((LaneRole::Data(data), mut io), RoutineMessage::Held(position)) => {
                let has_news = data.owner.handle_held(from, position, &mut io);
                // A flush would wake the lane's clients for nothing.
                if !has_news {
                    return true;
                }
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
