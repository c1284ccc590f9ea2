//! Chooses the moves that bring a stripe's lanes home to its group.
//!
//! Even memory comes first, so there is a band around a pod's mean load. No move here takes a node out
//! of the band, and rebalancing undoes one only for a node that is outside it. So the two cannot cycle.

use cluster::{LaneId, LaneKind, PodId, Stripe, StripeId};

use super::Placement;
use super::moves::{LaneMove, may_join_move};
use super::placement::{Fit, MemberLoad, mean_load};

/// The band reaches this far from the mean.
const BAND_SHARE: f64 = 0.07;
/// Where lanes are few it reaches this many of them instead, so that two even nodes can trade lanes of
/// slightly different weights.
const BAND_LANES: f64 = 1.2;
/// Nodes whose sizes differ by less than this share hold equal parts of their group.
const SIZE_TOLERANCE: f64 = 0.03;

/// The loads that count as even in one pod.
#[derive(Clone, Copy)]
pub(super) struct EvenBand {
    least: f64,
    mean: f64,
    most: f64,
    /// What one slot adds to the load of the pod's largest node.
    least_load_per_slot: u32,
}

impl EvenBand {
    pub fn of(placement: &Placement, pod: PodId) -> Self {
        let mean = mean_load(placement.pod_nodes(pod), None);
        let least_load_per_slot =
            placement.pod_nodes(pod).map(|it| it.load_of(1)).min().unwrap_or(0);
        let one_lane = least_load_per_slot * placement.heaviest_lane();
        let reach = (BAND_LANES * f64::from(one_lane)).max(BAND_SHARE * mean);
        // Light nodes may each hold a lane that bars another's from its home, so one must give before it
        // gets. That evens out only if every lane has a home to go to.
        let loan = if placement.has_vacancies(pod) { 0 } else { one_lane };
        Self {
            least: mean - reach - f64::from(loan),
            mean,
            most: mean + reach,
            least_load_per_slot,
        }
    }

    fn allows(self, from: &MemberLoad, to: &MemberLoad, weight: u32) -> bool {
        f64::from(from.load(None)) - f64::from(from.load_of(weight)) >= self.least
            && f64::from(to.load(None) + to.load_of(weight)) <= self.most
    }

    /// Whether `node` is too small for its share of the stripe's group, and would be above the mean with
    /// `weight` more. At the top of the band, it would be full before the rest of its pod.
    pub fn is_outgrown(
        self,
        placement: &Placement,
        node: &MemberLoad,
        stripe: &Stripe,
        weight: u32,
    ) -> bool {
        let is_larger = |other: &MemberLoad| {
            f64::from(other.load_of(1)) < (1.0 - SIZE_TOLERANCE) * f64::from(node.load_of(1))
        };
        f64::from(node.load(None) + node.load_of(weight)) > self.mean
            && placement.group_nodes(stripe).any(is_larger)
    }

    /// Whether a move from one node to the other would relieve a node that is outside the band.
    ///
    /// A lane weighs more on a small node. That node could pass it on to a large one inside the band, from which
    /// it would go home again, for ever. So the extra weight counts as the small node's own (`journal/1121`).
    pub fn calls_for(self, from: &MemberLoad, to: &MemberLoad, weight: u32) -> bool {
        let extra = to.load_of(weight).saturating_sub(self.least_load_per_slot * weight);
        f64::from(from.load(None)) > self.most || f64::from(to.load(None) + extra) < self.least
    }
}

/// One stripe that has a group, and in which a move may start.
pub(super) struct Homecoming<'a> {
    pub placement: &'a Placement,
    pub band: EvenBand,
    pub id: StripeId,
    pub stripe: &'a Stripe,
}

impl Homecoming<'_> {
    /// The next lane of this kind to go home. One on a host of the group goes first, since it bars that
    /// host from any other. Then the heaviest node gives.
    ///
    /// Neighbouring stripes must choose alike, so a data lane waits for the node that has its seat. Only if
    /// all are barred from their seats does one take another.
    pub fn move_home(&self, kind: LaneKind) -> Option<LaneMove> {
        let homes = |lane| self.placement.homes(lane, self.stripe);
        let lanes = || self.away(kind).chain(self.in_wrong_seats(kind));
        let has_open_seat =
            lanes().any(|(lane, _)| homes(lane).any(|to| to.seat == Some(lane.place)));
        let last_resort = (self.away(kind).filter(|_| !has_open_seat))
            .flat_map(|(lane, from)| homes(lane).map(move |to| (lane, from, to)))
            .min_by_key(|(lane, from, to)| (to.host != from.host, lane.place, to.seat));
        let is_due = |lane: LaneId, to: &MemberLoad| {
            kind == LaneKind::Parity
                || to.seat == Some(lane.place)
                || last_resort.is_some_and(|it| (it.0, it.2.node) == (lane, to.node))
        };
        let moves = lanes().filter_map(|(lane, from)| {
            let homes = homes(lane).filter(|to| is_due(lane, to) && self.may_move(from, to));
            let to = homes.min_by_key(|to| (to.host != from.host, to.load(None)))?;
            let priority =
                (self.placement.kind_at_home_on(from, self.stripe).is_some(), from.total());
            Some((priority, LaneMove { lane, from: from.node, to: to.node }))
        });
        moves.max_by_key(|&(priority, _)| priority).map(|(_, next)| next)
    }

    /// Moves a lane off a host that is the home of the other kind. Without that, a data lane and a parity
    /// on each other's hosts would wait for ever.
    pub fn move_aside(&self) -> Option<LaneMove> {
        let Self { placement, stripe, .. } = *self;
        let mut away = LaneKind::ALL.into_iter().flat_map(|kind| {
            let is_awaited = move |other| other != kind && self.away(other).next().is_some();
            let kind_at_home = move |from| placement.kind_at_home_on(from, stripe);
            self.away(kind).filter(move |&(_, from)| kind_at_home(from).is_some_and(is_awaited))
        });
        away.find_map(|(lane, from)| {
            let others = placement.fitting(placement.pod_nodes(stripe.pod), lane, stripe);
            let others = others.filter(|to| placement.kind_at_home_on(to, stripe).is_none());
            let to = others.filter(|to| self.may_move(from, to)).min_by_key(|to| to.load(None))?;
            Some(LaneMove { lane, from: from.node, to: to.node })
        })
    }

    /// The lanes of this kind that are not at home, with their holders.
    fn away(&self, kind: LaneKind) -> impl Iterator<Item = (LaneId, &MemberLoad)> {
        self.lanes(kind)
            .filter(|(lane, from)| self.placement.fit(from, lane.place, self.stripe) != Fit::Home)
    }

    /// The data lanes that are at home, but on another node than has their seat. Those are not worth a move
    /// in a stripe that is otherwise at rest.
    fn in_wrong_seats(&self, kind: LaneKind) -> impl Iterator<Item = (LaneId, &MemberLoad)> {
        let is_on_its_way = || LaneKind::ALL.into_iter().any(|it| self.away(it).next().is_some());
        self.lanes(kind).filter(move |(lane, from)| {
            from.seat.is_some_and(|seat| seat != lane.place)
                && self.placement.fit(from, lane.place, self.stripe) == Fit::Home
                && is_on_its_way()
        })
    }

    fn lanes(&self, kind: LaneKind) -> impl Iterator<Item = (LaneId, &MemberLoad)> {
        let of_kind = self.stripe.placed().filter(move |it| self.stripe.code.kind(it.0) == kind);
        of_kind.map(|(place, holder)| {
            (LaneId { stripe: self.id, place }, self.placement.member_load(holder.node))
        })
    }

    fn may_move(&self, from: &MemberLoad, to: &MemberLoad) -> bool {
        may_join_move(from)
            && may_join_move(to)
            && !self.band.is_outgrown(
                self.placement,
                to,
                self.stripe,
                self.placement.weight(self.id),
            )
            && self.band.allows(from, to, self.placement.weight(self.id))
    }
}
