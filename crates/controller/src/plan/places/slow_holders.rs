//! Which places a host on probation gives to heirs (`journal/3100`).
//!
//! Every write waits for its parities, and a replacement costs no protection, so those go first. A data lane delays only
//! its own keys. A takeover leaves those cold, and each read of a cold key costs k more, which nothing paces. So data
//! lanes are moved if they can be, and otherwise taken over a few at a time.

use cluster::{Holder, LaneId, MemberState, NodeId, ProbationStage, Slowness};
use probes::{RarePath, reach};

use super::PlacePlanner;
use crate::plan::moves::MAX_MOVES_PER_NODE;
use crate::plan::return_window::ROUNDS;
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
            && self.have_watches_ended(lane)
            && self.add_heir(lane, |it| it.accepts_lanes())
        {
            reach(RarePath::SlowParityReplaced);
        }
    }

    /// Whether `node` is a slow one that is waited for, and an heir for its `lane` would have to fetch pages. That is so for a
    /// data lane, and for a parity whose stripe is being rebuilt, since the stripe needs all its slack then.
    pub(super) fn is_better_left_with(&self, node: NodeId, lane: LaneId) -> bool {
        let (stripe, members) = (self.stripe(lane.stripe), &self.builder.map.members);
        let is_being_rebuilt = |(place, holder): (u8, Holder)| {
            let former = stripe.layers_of(place).next().map(|layer| &members[&layer.node]);
            !holder.whole && former.is_none_or(|it| it.state != MemberState::Up)
        };
        members[&node].is_waited_for()
            && (lane.place < stripe.code.k || stripe.placed().any(is_being_rebuilt))
    }

    /// A large node has as few cold lanes at a time as it is given back at a time. Its moves go on meanwhile, and are cut
    /// short only once it has no other lanes.
    fn has_turn_to_be_taken_over(&self, lane: LaneId, node: NodeId) -> bool {
        let stats = self.input.reports.get(&node).and_then(|report| report.stats);
        if price::of_lanes([stats], &self.builder.map).is_zero() {
            return true;
        }
        let (map, mut cold_count, mut held_count) = (&self.builder.map, 0, 0);
        for stripe in &map.stripes {
            let data_layers = stripe.layers.iter().filter(|it| it.place < stripe.code.k);
            cold_count += data_layers.filter(|it| it.node == node).count();
            held_count += stripe.placed().filter(|(_, it)| it.node == node).count();
        }
        let is_moving = map.stripe(lane.stripe).incoming.is_some_and(|it| it.place == lane.place);
        (cold_count < map.place_count().div_ceil(map.members.len() * ROUNDS))
            && (!is_moving || held_count <= MAX_MOVES_PER_NODE)
    }
}
