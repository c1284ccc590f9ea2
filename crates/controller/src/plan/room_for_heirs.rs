//! Moves whole lanes out of the way of lost ones that no permitted node has room for.
//!
//! Nodes limit their writes so that a pod's lanes fit on its survivors. But the free room may be on a host that
//! already has a lane of the stripe, or in a rack that has m. A node that may take the lost lane then passes a
//! lane of another stripe on to that host, and `places` makes it the heir once the room is free (`journal/1401`).
//!
//! Each such move frees enough for one lost lane, and takes no room that another is counting on. So the moves end.
//!
//! The room may be on a slow or draining host. Until the heir has it, no lane leaves such a host (`journal/4309`).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, Holder, LaneId, NodeId, Stripe};

use super::moves::{LaneMove, may_join_move};
use super::placement::MemberLoad;
use super::{Placement, PlanInput};

/// Only this many of the roomiest nodes are asked to make way for a lane, which bounds the work in a wide pod.
const MAX_GIVERS_CONSIDERED: usize = 8;

/// How the lanes that wait for room will get it.
pub(super) struct RoomForHeirs {
    /// Each node's room once the moves under way have ended, less what waiting lanes are counting on.
    future_bytes: BTreeMap<NodeId, u64>,
    /// The nodes that have been found unable to make way for a lane of this length.
    stuck: BTreeMap<NodeId, u64>,
    /// The host that each waiting lane is counting on.
    promised: Vec<(LaneId, usize)>,
}

pub(super) enum Prospect {
    /// A move that is under way will free the room.
    Coming,
    /// This move will, which the caller must start.
    AfterMove(LaneMove),
    None,
}

/// The vacant places and those of stand-ins, if some host could take them given the room.
pub(super) fn lanes_that_need_room(map: &ClusterMap, placement: &Placement) -> Vec<LaneId> {
    let stripes = map.stripes_with_ids().filter(|(_, it)| !it.halted && it.incoming.is_none());
    let short = stripes.flat_map(|(stripe, it)| {
        let places = (0..).zip(&it.places).filter(|(_, holder)| !is_proper(holder));
        places.map(move |(place, _)| LaneId { stripe, place })
    });
    let needs_room = |&lane: &LaneId| {
        (placement.bytes(lane) > 0) && placement.has_free_domain(lane, map.stripe(lane.stripe))
    };
    short.filter(needs_room).collect()
}

/// Those of them that no node can take now.
pub(super) fn waiting_lanes(map: &ClusterMap, placement: &Placement) -> Vec<LaneId> {
    let mut lanes = lanes_that_need_room(map, placement);
    lanes.retain(|&lane| placement.replacement(lane, map.stripe(lane.stripe)).is_none());
    lanes
}

fn is_proper(holder: &Option<Holder>) -> bool {
    holder.is_some_and(|it| !it.stand_in)
}

impl RoomForHeirs {
    pub fn of(map: &ClusterMap, placement: &Placement, input: &PlanInput) -> Self {
        let mut staying = BTreeSet::new();
        for (stripe, it) in map.stripes_with_ids() {
            let is_leaving = |place| it.incoming.is_some_and(|incoming| incoming.place == place);
            let holders = it.placed().filter(|&(place, _)| !is_leaving(place));
            let holders = holders.chain(it.incoming.map(|it| (it.place, it.holder)));
            staying.extend(holders.map(|(place, holder)| (holder.node, LaneId { stripe, place })));
        }
        // A node's report still has a lane for a moment after its move has ended.
        let future_bytes = map.members.keys().map(|&node| {
            let stats = input.reports.get(&node).and_then(|report| report.stats);
            let lanes = stats.into_iter().flat_map(|stats| &stats.lane_bytes);
            let leaving = lanes.filter(|(lane, _)| !staying.contains(&(node, *lane)));
            let freed_bytes: u64 = leaving.map(|&(_, bytes)| u64::from(bytes)).sum();
            (node, placement.member_load(node).room_bytes.saturating_add(freed_bytes))
        });
        Self { future_bytes: future_bytes.collect(), stuck: BTreeMap::new(), promised: Vec::new() }
    }

    /// Finds room for a waiting `lane`. The `movable` lanes are listed by their holders.
    pub fn provide_for(
        &mut self,
        lane: LaneId,
        map: &ClusterMap,
        placement: &Placement,
        movable: &BTreeMap<NodeId, Vec<LaneId>>,
    ) -> Prospect {
        let stripe = map.stripe(lane.stripe);
        let is_allowed = placement.relief_test(lane, stripe);
        let promised = self.promised.iter().filter(|it| it.0.stripe == lane.stripe);
        let promised_hosts = Vec::from_iter(promised.map(|it| it.1));
        let may_inherit = |it: &MemberLoad| {
            it.may_help(stripe.pod) && is_allowed(it) && !promised_hosts.contains(&it.host)
        };
        let prospect = placement.search(stripe.pod, may_inherit, |mut heirs| {
            heirs.sort_by_key(|it| (Reverse(self.future_bytes[&it.node]), it.node));
            let mut roomiest = heirs.into_iter().take(MAX_GIVERS_CONSIDERED);
            roomiest.find_map(|heir| self.provide_at(heir, lane, map, placement, movable))
        });
        prospect.unwrap_or(Prospect::None)
    }

    fn provide_at(
        &mut self,
        heir: &MemberLoad,
        lane: LaneId,
        map: &ClusterMap,
        placement: &Placement,
        movable: &BTreeMap<NodeId, Vec<LaneId>>,
    ) -> Option<Prospect> {
        let needed_bytes = placement.bytes(lane);
        let lacking_bytes = needed_bytes.saturating_sub(self.future_bytes[&heir.node]);
        let prospect = if lacking_bytes == 0 {
            Prospect::Coming
        } else {
            let next = self.make_way(heir, lacking_bytes, map, placement, movable)?;
            *self.future_bytes_mut(next.from) += placement.bytes(next.lane);
            *self.future_bytes_mut(next.to) -= placement.bytes(next.lane);
            Prospect::AfterMove(next)
        };
        *self.future_bytes_mut(heir.node) -= needed_bytes;
        self.promised.push((lane, heir.host));
        Some(prospect)
    }

    /// A move that would free `lacking_bytes` of `giver`. It leads to the roomiest node that can take a lane.
    fn make_way(
        &mut self,
        giver: &MemberLoad,
        lacking_bytes: u64,
        map: &ClusterMap,
        placement: &Placement,
        movable: &BTreeMap<NodeId, Vec<LaneId>>,
    ) -> Option<LaneMove> {
        let is_stuck = self.stuck.get(&giver.node).is_some_and(|&bytes| bytes <= lacking_bytes);
        if is_stuck || !may_join_move(giver) {
            return None;
        }
        let is_protected = |it: &Stripe| it.incoming.is_none() && it.places.iter().all(is_proper);
        let lanes = movable.get(&giver.node).into_iter().flatten().copied().filter(|&lane| {
            placement.bytes(lane) >= lacking_bytes && is_protected(map.stripe(lane.stripe))
        });
        let future_bytes = &self.future_bytes;
        let may_take = |it: &MemberLoad| it.may_help(giver.pod) && may_join_move(it);
        let best = placement.search(giver.pod, may_take, |takers| {
            let moves = lanes.clone().flat_map(|lane| {
                let stripe = map.stripe(lane.stripe);
                placement
                    .fitting(takers.iter().copied(), lane, stripe)
                    .filter(move |to| {
                        to.pod == stripe.pod && future_bytes[&to.node] >= placement.bytes(lane)
                    })
                    .map(move |to| LaneMove { lane, from: giver.node, to: to.node })
            });
            moves.max_by_key(|it| (future_bytes[&it.to], it.to))
        });
        if best.is_none() {
            self.stuck.insert(giver.node, lacking_bytes);
        }
        best
    }

    fn future_bytes_mut(&mut self, node: NodeId) -> &mut u64 {
        self.future_bytes.get_mut(&node).expect("it is a member")
    }
}
