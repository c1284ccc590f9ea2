//! Where the recorders of an absent place go.
//!
//! A place's changes are lost only with both of its recorders, so each is half a place. A host takes two halves of a
//! stripe at most, and only if it has nothing else of it. So to lose some hosts costs no more than as many places.
//! The two are in different racks, so to lose a rack costs none of the changes (`journal/2550`).

use cluster::{LaneId, NodeId, Stripe, stable_hash};
use probes::{Rule, follows_rule};

use super::placement::{MemberLoad, Placement};

/// The most places of one stripe whose changes a host may have.
const MAX_HALVES_PER_HOST: usize = 2;

impl Placement {
    /// Both recorders for a place that can have no heir, of which the first is any that it has already. Neither is
    /// the `stand_in`, since a node runs one lane of a place.
    pub(super) fn recorders(
        &self,
        lane: LaneId,
        stripe: &Stripe,
        stand_in: Option<NodeId>,
    ) -> Option<[NodeId; 2]> {
        let is_barred_by_rack = self.full_rack_test(lane, stripe);
        let may_record = |it: &&MemberLoad| {
            it.living
                && !it.sheds_lanes
                && Some(it.node) != stand_in
                && is_barred_by_rack(it)
                && self.halves_on_host(it, lane, stripe) < MAX_HALVES_PER_HOST
        };
        let at_home = Vec::from_iter(self.pod_nodes(stripe.pod).filter(may_record));
        self.best_pair(&at_home, lane, stripe).or_else(|| {
            self.best_pair(&Vec::from_iter(self.all_nodes().filter(may_record)), lane, stripe)
        })
    }

    fn best_pair(
        &self,
        candidates: &[&MemberLoad],
        lane: LaneId,
        stripe: &Stripe,
    ) -> Option<[NodeId; 2]> {
        // The stripes of one group follow each other, and a node pays for each peer. But memory matters more.
        let rank = |it: &&MemberLoad| {
            (it.pod != stripe.pod, it.recorded_load, stable_hash((lane.stripe, it.node)), it.node)
        };
        let chosen = stripe.recording(lane.place).and_then(|it| it.recorders.first());
        let first = match chosen {
            Some(recorder) => self.member_load(recorder.node),
            None => candidates.iter().copied().min_by_key(rank)?,
        };
        let is_apart = |it: &&MemberLoad| match follows_rule(Rule::RecordersApart) {
            true => it.rack != first.rack && it.host != first.host,
            false => it.rack == first.rack && it.host != first.host,
        };
        let second = candidates.iter().copied().filter(is_apart).min_by_key(rank)?;
        Some([first.node, second.node])
    }

    /// How many other places of the stripe have changes on the host of `node`.
    pub(super) fn halves_on_host(&self, node: &MemberLoad, lane: LaneId, stripe: &Stripe) -> usize {
        let running = stripe.recorders().map(|(place, it)| (place, it.node));
        let ended = stripe.layer_copies().filter(|it| it.recorded.is_some());
        let halves = running.chain(ended.map(|it| (it.place, it.node)));
        let on_host = halves
            .filter(|&(place, it)| place != lane.place && self.member_load(it).host == node.host);
        on_host.fold(0_u16, |places, (place, _)| places | 1 << place).count_ones() as usize
    }
}
