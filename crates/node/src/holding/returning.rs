//! A node's part in returns. It keeps its former lanes as layers, which answer a returning holder,
//! and when it is given a lane back, it takes the later layers in. `stripe::layers` has the protocol.

use cluster::{ClusterMap, LaneId, MapVersion, MonoTime, NodeId, StripeId};
use stripe::{CatchUp, HolderId, LaneMessage, LayerRequest};

use super::dormant::KeptLane;
use super::sent_ahead::SentAhead;
use super::{Holding, reconcile};
use crate::lanes::held::{HeldLane, LaneRole, LaneState};
use crate::lanes::{LaneTable, LaneTimer};
use crate::transport::{Envelope, LaneAddress};

/// Why a node cannot go on under its id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LaneFailure {
    /// The map counts on a lane that is not here. That says nothing of the others.
    Missing,
    /// A lane has been proven old, which casts doubt on all that came from the same directory.
    Old,
}

impl Holding {
    /// The lanes that the node keeps for the map's sake, with their origins. One that keeps crashing
    /// the node is offered only while its stripe is halted.
    pub fn kept(&self, lanes: &LaneTable, map: Option<&ClusterMap>) -> Vec<(LaneId, MapVersion)> {
        if map.is_some_and(|map| !self.may_follow(map)) {
            return Vec::new();
        }
        let stripe = |id: LaneId| map.and_then(|map| map.stripes.get(usize::from(id.stripe.0)));
        let dormant = (self.dormant.iter())
            .filter(|(.., it)| it.dropped_in.is_none() && !it.lane.is_unfinished_copy())
            .filter(|&(id, _, it)| !it.is_suspect || stripe(id).is_some_and(|it| it.halted));
        // A layer is still held while it saves its last writes, or until the map knows that it has returned.
        let held = lanes.iter().map(|(id, lane)| (id, lane.origin()));
        let held = held
            .filter(|&(id, origin)| stripe(id).is_some_and(|it| it.has_layer(id.place, origin)));
        let mut kept = Vec::from_iter(dormant.map(|(id, origin, _)| (id, origin)).chain(held));
        kept.sort_unstable();
        kept.dedup();
        kept
    }

    /// The stripes of which the node has pages that the map no longer counts on.
    pub fn dropped(&self) -> Vec<StripeId> {
        self.dormant.dropped()
    }

    /// A controller has confirmed these epochs, which may be of another timeline than `map`'s.
    pub fn handle_confirmed(
        &mut self,
        lanes: &mut LaneTable,
        epochs: &[(StripeId, MapVersion)],
        map: &ClusterMap,
    ) {
        for &(stripe, epoch) in epochs.iter().filter(|(_, epoch)| map.history.includes(*epoch)) {
            self.dormant.free_dropped(stripe, epoch, lanes.deferred_free_mut());
        }
        self.recount_reservations(lanes);
    }

    /// Handles a message that is for no lane which the node holds.
    #[cold]
    pub(super) fn handle_dormant_message(
        &mut self,
        lanes: &mut LaneTable,
        from: HolderId,
        envelope: Envelope,
        message: LaneMessage<'_>,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        let id = LaneId { stripe: envelope.stripe, place: envelope.to.place };
        if let LaneMessage::ToLayer(request) = message {
            return self.answer_return(
                lanes,
                Envelope { from: envelope.to, ..envelope },
                from,
                request,
            );
        }
        let returning = self.dormant.copies_mut(id).find_map(|(origin, kept)| {
            let returning = kept.returning.as_ref().filter(|it| it.envelope.from == envelope.to)?;
            Some((origin, &mut kept.lane, returning))
        });
        let Some((origin, lane, returning)) = returning else { return };
        let LaneMessage::FromLayer(reply) = message else {
            // A later heir than the sender may still be serving.
            let last = map.stripe(id.stripe).layers_of(id.place).last();
            let is_last = last
                .is_some_and(|it| (it.node.0, it.incarnation.0) == (from.node, from.incarnation.0));
            return if message.is_handover() && is_last && !lane.is_recorder() {
                self.leases.handle_handover(id, now)
            };
        };
        lanes.note_active(id);
        let io = &mut lanes.io(returning.envelope);
        let state = lane.take_in(from, reply, &returning.layers, io);
        if lane.is_recorder() {
            return self.note_copy_step(lanes, map, (id, origin), state);
        }
        match state {
            CatchUp::Pending => return,
            CatchUp::Finished => {
                reconcile::reconcile_lane(self, lanes, map, id, now);
                self.lease_news.push(id);
                self.has_new_lane = true;
            }
            CatchUp::TooOld => self.discard_dormant(lanes, id, origin),
        }
        lanes.mark_dirty(id);
        self.heartbeat_due = true;
    }

    /// Goes on as another node. The lanes are kept dormant, unless one has turned out to be old.
    pub(super) fn pass_to(&mut self, lanes: &mut LaneTable, node: NodeId) {
        for id in lanes.ids() {
            let lane = lanes.take(id).expect("it has just been listed");
            self.keep_dormant(lanes, id, *lane);
        }
        self.tenancy.pass_to(node);
        if self.failure.take() == Some(LaneFailure::Old) {
            self.tenancy.forget_predecessors();
            self.dormant.clear(lanes.deferred_free_mut());
        }
        self.save_tenancy();
        self.save_unheard_heirs();
    }

    /// Notes that the node has been set back, so that the next [`Self::reset`] keeps no lane.
    pub fn note_rollback(&mut self) {
        self.failure = Some(LaneFailure::Old);
    }

    /// Whether a lane that the map lists as whole is missing or too old here. The node can report
    /// that only by rejoining under a new id.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Notes that the map counts on a lane that is not here.
    pub(super) fn note_missing_lane(&mut self) {
        self.failure = self.failure.max(Some(LaneFailure::Missing));
    }

    /// Makes a lane that the node no longer holds dormant.
    pub(super) fn keep_dormant(&mut self, lanes: &mut LaneTable, id: LaneId, lane: HeldLane) {
        let origin = lane.origin();
        if let Some(dormant) = lanes.end_lane(id, lane) {
            self.dormant.insert(id, origin, dormant);
        }
    }

    /// Freezes a retiring owner, which stays only for the replies that wait on it. A successor that is
    /// returning has asked for its streams too early, and is sent them now.
    pub(super) fn freeze_retired(&mut self, lanes: &mut LaneTable, id: LaneId, now: MonoTime) {
        let Some(LaneState::Retiring { successor }) = lanes.get(id).map(HeldLane::state) else {
            return;
        };
        let held = lanes.take(id).expect("it has just been found");
        lanes.note_departure(id, &held, Some(NodeId(successor.node)), now);
        lanes.insert(id, held);
        let held = lanes.get_mut(id).expect("it has just been put back");
        let (origin, envelope) = (held.origin(), held.envelope());
        let LaneRole::Data(data) = held.role_mut() else { return };
        let Some(lane) = data.owner_mut().freeze() else { return };
        // A layer is addressed by its origin, which is not the incarnation of an heir that has resumed.
        let from = LaneAddress { incarnation: origin.0, ..envelope.from };
        let envelope = Envelope { from, ..envelope };
        if self.dormant.insert(id, origin, lane).lane.is_layer() {
            self.answer_return(lanes, envelope, successor, LayerRequest::Streams);
        } else {
            self.dormant.note_dropped(id, origin, MapVersion(envelope.epoch));
        }
    }

    /// Drops a lane whose pages lack a saved write.
    pub(super) fn give_up(&mut self, lanes: &mut LaneTable, id: LaneId) {
        let Some(lane) = lanes.take(id) else { return };
        // A holder that is returning says so by no longer offering the lane.
        if lane.state() == LaneState::Whole || !lane.has_returned() {
            self.failure = Some(LaneFailure::Old);
        }
        if let Some(pages) = lanes.end_lane(id, *lane) {
            pages.discard(lanes.deferred_free_mut());
        }
    }

    pub(super) fn discard_dormant(
        &mut self,
        lanes: &mut LaneTable,
        id: LaneId,
        origin: MapVersion,
    ) {
        if let Some(lane) = self.dormant.take(id, origin) {
            lane.discard(lanes.deferred_free_mut());
        }
    }

    /// Has the layer that `envelope` is from answer a returning holder.
    pub(super) fn answer_return(
        &mut self,
        lanes: &mut LaneTable,
        envelope: Envelope,
        to: HolderId,
        request: LayerRequest,
    ) {
        let LaneAddress { place, incarnation } = envelope.from;
        let id = LaneId { stripe: envelope.stripe, place };
        let Some(kept) = self.dormant.get_mut(id, MapVersion(incarnation)) else { return };
        let KeptLane { lane, sent_ahead, .. } = kept;
        let LayerRequest::Pages(first) = request else {
            *sent_ahead = SentAhead::default();
            lane.answer(to, request, &mut lanes.io(envelope));
            return;
        };
        let mut bytes = 0;
        if sent_ahead.must_answer(to, first) {
            bytes += lane.answer(to, request, &mut lanes.io(envelope));
        }
        let round_trip = lanes.outbox().round_trip_to(NodeId(to.node));
        while lanes.outbox().has_small_backlog()
            && let Some(next) = sent_ahead.take_next(round_trip, |it| lane.next_reply_after(it))
        {
            bytes += lane.answer(to, LayerRequest::Pages(next), &mut lanes.io(envelope));
        }
        lanes.record_catch_up(bytes);
    }

    /// Freezes the retiring owners whose successors have stopped waiting, and later forgets them.
    pub(super) fn end_retirements(&mut self, lanes: &mut LaneTable, now: MonoTime) {
        let overdue = lanes.data_lanes().filter(|(_, it)| it.is_due(LaneTimer::Retirement, now));
        let overdue = overdue.map(|(id, it)| (id, it.is_due(LaneTimer::Retention, now)));
        for (id, is_over) in Vec::from_iter(overdue) {
            self.freeze_retired(lanes, id, now);
            if is_over && let Some(lane) = lanes.take(id) {
                lanes.end_lane(id, *lane);
            }
        }
    }
}
