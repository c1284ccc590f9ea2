//! Which places a host on probation gives to heirs (`journal/3100`).
//!
//! Every write waits for its parities, and a replacement costs no protection, so those go first. A data lane delays only
//! its own keys. A takeover leaves those cold, and each read of a cold key costs k more, which nothing paces. So data
//! lanes are moved if they can be, and otherwise taken over a few at a time.

use std::cmp::Ordering;

use cluster::{Holder, LaneId, MemberState, NodeId, ProbationStage, Slowness, Stripe, StripeId};
use probes::{RarePath, reach};

use super::PlacePlanner;
use crate::plan::moves::MAX_MOVES_PER_NODE;
use crate::plan::return_window::ROUNDS;
use crate::plan::room_for_heirs::lanes_that_need_room;
use crate::slowness::price;

impl PlacePlanner<'_> {
    pub(super) fn replace_slow_holder(&mut self, lane: LaneId, node: NodeId, slowness: Slowness) {
        let k = self.stripe(lane.stripe).code.k;
        let is_due = if lane.place < k {
            // Only a living owner can say that its clients' watches have ended.
            (slowness.stage == ProbationStage::Final)
                && slowness.part.hinders_moves()
                && self.input.is_living(node)
                && self.has_turn_to_be_taken_over(lane, node)
        } else {
            !self.is_better_left_with(node, lane)
        };
        let others = self.stripe(lane.stripe).placed().filter(|&(place, _)| place != lane.place);
        let sound = others.filter(|&(place, _)| self.is_sound(LaneId { place, ..lane })).count();
        if is_due
            && (sound >= usize::from(k))
            && !self.damaged.contains(&lane.stripe)
            && !self.is_short_of_room(lane.stripe)
            && self.have_watches_ended(lane)
            && self.add_heir(lane, |it| it.accepts_lanes())
        {
            reach(RarePath::SlowParityReplaced);
        }
    }

    /// Whether a lost lane of this stripe's pod has yet to be given room. A slow host's lanes must then take none, and its own room
    /// may be needed.
    pub(super) fn is_short_of_room(&mut self, id: StripeId) -> bool {
        if self.short_of_room.is_none() {
            let (placement, builder) = self.placement();
            let waiting = lanes_that_need_room(&builder.map, placement).into_iter();
            self.short_of_room =
                Some(waiting.map(|it| builder.map.stripe(it.stripe).pod).collect());
        }
        self.short_of_room.as_ref().is_some_and(|pods| pods.contains(&self.stripe(id).pod))
    }

    /// Whether `node` is slow, and yet its `lane` would cost more with an heir.
    ///
    /// A parity would only if its stripe is being rebuilt, and so needs all its slack. A long stop costs a large node all its
    /// data lanes at once, and it then gets back those that are too many.
    pub(super) fn is_better_left_with(&self, node: NodeId, lane: LaneId) -> bool {
        let (stripe, members) = (self.stripe(lane.stripe), &self.builder.map.members);
        let is_being_rebuilt = |(place, holder): (u8, Holder)| {
            let former = stripe.layers_of(place).next().map(|layer| &members[&layer.node]);
            !holder.whole && former.is_none_or(|it| it.state != MemberState::Up)
        };
        let member = &members[&node];
        if lane.place >= stripe.code.k {
            member.is_waited_for() && stripe.placed().any(is_being_rebuilt)
        } else {
            member.is_waited_for()
                || (member.is_staying()
                    && self.cold_lanes_beside_limit(node).is_some_and(Ordering::is_gt))
        }
    }

    /// A large node's moves go on beside its takeovers, and are cut short only once it has no other lanes.
    fn has_turn_to_be_taken_over(&self, lane: LaneId, node: NodeId) -> bool {
        let map = &self.builder.map;
        let held = map.stripes.iter().flat_map(Stripe::placed).filter(|(_, it)| it.node == node);
        let is_moving = map.stripe(lane.stripe).incoming.is_some_and(|it| it.place == lane.place);
        self.cold_lanes_beside_limit(node)
            .is_none_or(|it| it.is_lt() && (!is_moving || held.count() <= MAX_MOVES_PER_NODE))
    }

    /// Compares the data lanes that heirs are rebuilding for `node` with the most that may be cold at a time. That is as
    /// many as a node is given back at a time. A small node has no limit.
    fn cold_lanes_beside_limit(&self, node: NodeId) -> Option<Ordering> {
        let map = &self.builder.map;
        let stats = self.input.reports.get(&node).and_then(|report| report.stats);
        let has_cold_lane = |stripe: &&Stripe| {
            stripe.layers.iter().any(|it| it.node == node && it.place < stripe.code.k)
                && stripe.placed().all(|(_, it)| it.node != node)
        };
        (!price::of_lanes([stats], map).is_zero()).then(|| {
            let limit = map.place_count().div_ceil(map.members.len() * ROUNDS);
            map.stripes.iter().filter(has_cold_lane).count().cmp(&limit)
        })
    }
}
