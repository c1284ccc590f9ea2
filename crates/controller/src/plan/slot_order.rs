//! Which data lanes have neighbouring slots. Those on one node make one range of `CLUSTER SLOTS`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cluster::{ClusterMap, GroupId, LaneId, LaneKind, NodeId, PodId, Role, Stripe, StripeId};
use rustc_hash::FxHashMap;

use super::placement::{Fit, MemberLoad};
use super::{MapBuilder, Placement};

/// To extend a run, a node may get ahead of the lightest by this part of its share (`journal/1083`).
const RUN_SLACK: f64 = 0.04;

/// The stripes in the order of their slots, which is the same for every place of a group's stripes.
pub(super) fn stripes_in_order(map: &ClusterMap) -> impl Iterator<Item = StripeId> {
    map.slots.iter().filter(|range| range.lane.place == 0).map(|range| range.lane.stripe)
}

/// The node that will hold a lane once the stripe's move is over.
pub(super) fn next_holder(stripe: &Stripe, place: u8) -> Option<NodeId> {
    let incoming = stripe.incoming.filter(|it| it.place == place).map(|it| it.holder);
    incoming.or(stripe.places[usize::from(place)]).map(|holder| holder.node)
}

/// Each data lane's index in the map's slots.
pub(super) struct SlotOrder(FxHashMap<LaneId, usize>);

impl SlotOrder {
    pub fn of(map: &ClusterMap) -> Self {
        Self(map.slots.iter().map(|range| range.lane).zip(0..).collect())
    }

    /// A sort key that puts data lanes in the order of their slots, and then parities in that of their stripes.
    pub fn key(&self, lane: LaneId) -> (bool, usize) {
        match self.0.get(&lane) {
            Some(&index) => (false, index),
            None => (true, self.0[&LaneId { place: 0, ..lane }]),
        }
    }

    /// The next holders of the lanes before and after `lane`. A parity has no slots, but it bars its host from
    /// its stripe's data lanes. So it too is best kept with its neighbours.
    fn neighbours(&self, map: &ClusterMap, lane: LaneId) -> [Option<NodeId>; 2] {
        let (is_parity, index) = self.key(lane);
        [-1, 1].map(|step| {
            let other = map.slots.get(index.checked_add_signed(step)?)?.lane;
            let stripe = map.stripe(other.stripe);
            // In a change of the code, the neighbour may have data in the parity's place, or no such place at all.
            if is_parity && stripe.code != map.stripe(lane.stripe).code {
                return None;
            }
            next_holder(stripe, if is_parity { lane.place } else { other.place })
        })
    }

    /// The `best` node for a lane, unless that is not its home, and the holder of the slots beside it has yet to
    /// get its share.
    pub fn neighbour_or<'p>(
        &self,
        best: &'p MemberLoad,
        lane: LaneId,
        map: &ClusterMap,
        placement: &'p Placement,
    ) -> &'p MemberLoad {
        let stripe = map.stripe(lane.stripe);
        if stripe.group.is_none() || placement.fit(best, lane.place, stripe) == Fit::Home {
            return best;
        }
        let neighbours = self.neighbours(map, lane).into_iter().flatten();
        let neighbours = neighbours.map(|node| placement.member_load(node));
        let willing = neighbours.filter(|it| it.pod == stripe.pod && !it.sheds_lanes);
        let load_with_lane =
            |it: &MemberLoad| f64::from(it.load(None) + it.load_of(placement.weight(lane.stripe)));
        let share = placement.even_load(stripe.pod, None);
        // Once every node that could take the lane has its share, they would otherwise take turns lane by lane.
        let most = if load_with_lane(best) > share {
            load_with_lane(best) + RUN_SLACK * share
        } else {
            share
        };
        let is_short = |it: &&MemberLoad| load_with_lane(it) <= most;
        placement.fitting(willing, lane, stripe).find(is_short).unwrap_or(best)
    }

    /// How many more ranges there would be, if `lane` were moved.
    pub fn added_ranges(&self, map: &ClusterMap, lane: LaneId, from: NodeId, to: NodeId) -> i8 {
        let neighbours = self.neighbours(map, lane).into_iter().flatten();
        neighbours.map(|node| i8::from(node == from) - i8::from(node == to)).sum()
    }
}

/// The place that each data node of a group should hold in all its stripes: the one that it holds most often.
pub(super) fn seats(map: &ClusterMap) -> FxHashMap<NodeId, u8> {
    let mut groups = BTreeMap::<(PodId, GroupId), Vec<NodeId>>::new();
    for (&node, member) in &map.members {
        if let Some(Role { group, kind: LaneKind::Data }) = member.role {
            groups.entry((member.pod, group)).or_default().push(node);
        }
    }
    let mut counts = FxHashMap::<_, usize>::default();
    for stripe in &map.stripes {
        let Some(group) = stripe.group.filter(|_| stripe.code == map.code) else { continue };
        for place in 0..stripe.code.k {
            *counts.entry(((stripe.pod, group), next_holder(stripe, place), place)).or_default() +=
                1;
        }
    }
    let mut seats = FxHashMap::default();
    for (group, nodes) in groups {
        let places = |node| (0..map.code.k).map(move |place| (node, place));
        let mut pairs = Vec::from_iter(nodes.into_iter().flat_map(places));
        pairs.sort_by_cached_key(|&(node, place)| Reverse(counts.get(&(group, Some(node), place))));
        let mut taken_places = 0_u32;
        for (node, place) in pairs {
            if taken_places & (1 << place) == 0 && !seats.contains_key(&node) {
                taken_places |= 1 << place;
                seats.insert(node, place);
            }
        }
    }
    seats
}

/// Swaps the nodes of the neighbouring data lanes that this version has placed, so that each node's lie together.
/// Every node keeps the load that it was given.
pub(super) fn gather_new_lanes(builder: &mut MapBuilder, placement: &Placement) {
    let is_new = |lane| {
        let holder = builder.map.owner(lane);
        holder.origin == builder.version() && !holder.stand_in
    };
    let kind = |lane: LaneId| {
        let stripe = builder.map.stripe(lane.stripe);
        (is_new(lane), stripe.pod, stripe.group, lane.place, placement.weight(lane.stripe))
    };
    let rows = builder.map.slots.chunk_by(|one, next| kind(one.lane) == kind(next.lane));
    let rows = rows.filter(|row| is_new(row[0].lane));
    for row in Vec::from_iter(rows.map(|row| Vec::from_iter(row.iter().map(|it| it.lane)))) {
        for index in 1..row.len() {
            let node = builder.map.owner(row[index - 1]).node;
            let mut later = row[index..].iter().filter(|&&it| builder.map.owner(it).node == node);
            let pair = later.find_map(|&other| {
                let pair = [row[index], other];
                (other == row[index] || placement.may_swap(&builder.map, pair)).then_some(pair)
            });
            pair.inspect(|&pair| builder.swap_new_holders(pair));
        }
    }
}
