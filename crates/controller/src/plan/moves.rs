//! Chooses planned moves: off stand-ins and draining nodes, into the right pod and rack, and then
//! to even out the load.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cluster::{Holder, LaneId, NodeId, PodId, Stripe};

use super::placement::{LaneKind, MemberLoad};
use super::{MapBuilder, Placement, PlanInput};

/// The most moves that a node takes part in at once. Each costs a copy of a lane.
const MAX_MOVES_PER_NODE: usize = 4;
/// The most moves that one change starts, so that planning them delays no failover.
const MAX_MOVES_PER_CHANGE: usize = 512;
/// A node this near to its pod's mean is left alone.
const NODE_IMBALANCE_TOLERANCE: f64 = 0.03;

/// Whether a move may start in the stripe.
pub(super) fn can_start_moves(stripe: &Stripe, input: &PlanInput) -> bool {
    let is_sound = |holder: Holder| holder.whole && input.is_living(holder.node);
    !stripe.halted && stripe.incoming.is_none() && stripe.placed().all(|(_, it)| is_sound(it))
}

/// Starts as many moves as are called for and allowed.
pub(crate) fn start_moves(builder: &mut MapBuilder, input: &PlanInput) {
    let mut planner =
        MovePlanner { placement: Placement::of(&builder.map, input), builder, started: 0 };
    let mut movable: BTreeMap<NodeId, Vec<LaneId>> = BTreeMap::new();
    let mut troubled = input.congested.clone();
    for id in planner.builder.stripe_ids() {
        let stripe = planner.builder.map.stripe(id);
        if can_start_moves(stripe, input) {
            for (place, holder) in stripe.placed() {
                movable.entry(holder.node).or_default().push(LaneId { stripe: id, place });
            }
        } else if stripe.incoming.is_none() && !stripe.halted {
            troubled.insert(stripe.pod);
        }
    }

    // A node that is about to get lanes back looks lighter than it is.
    let returning = input.reports.iter().filter(|(_, it)| it.heard && !it.kept.is_empty());
    troubled
        .extend(returning.filter_map(|(node, _)| Some(planner.builder.map.members.get(node)?.pod)));

    for (&node, lanes) in &movable {
        lanes.iter().for_each(|&lane| planner.move_misplaced(node, lane));
    }
    // Rebalancing waits until a pod is protected again and its network is calm.
    let pods = planner.placement.pods.keys().filter(|pod| !troubled.contains(pod));
    for pod in pods.copied().collect::<Vec<_>>() {
        planner.rebalance(pod, RebalanceScope::AcrossMean, &movable);
        if planner.placement.pod_nodes(pod).all(|member_load| member_load.moves == 0) {
            planner.rebalance(pod, RebalanceScope::Anywhere, &movable);
        }
    }
}

/// Finds a lane of a draining node that has nowhere to go, if there is one.
pub(crate) fn check_drains(builder: &MapBuilder, input: &PlanInput) -> Result<(), LaneId> {
    let mut placement = Placement::of(&builder.map, input);
    for (id, stripe) in builder.map.stripes_with_ids() {
        let mut drained = stripe.clone();
        for (place, holder) in stripe.placed() {
            if placement.member_load(holder.node).draining {
                let lane = LaneId { stripe: id, place };
                let successor = placement.replacement(lane, &drained);
                let successor =
                    successor.filter(|&node| !placement.member_load(node).draining).ok_or(lane)?;
                placement.record_lane(successor, lane, &drained);
                drained.places[usize::from(place)] = Some(builder.new_holder(successor));
            }
        }
    }
    Ok(())
}

/// Each node's lanes that have yet to be considered. One that has nowhere to go is not considered
/// again before the next change, or a wide pod would be searched once for every move.
type MoveCandidates = BTreeMap<NodeId, std::vec::IntoIter<LaneId>>;

/// Between which nodes lanes are moved for evenness.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RebalanceScope {
    /// From above their pod's mean to below it.
    AcrossMean,
    /// From any node to a lighter one. This is used only when no other move is left. Otherwise a
    /// light node would give a lane while a heavy one is busy, and later need one back.
    Anywhere,
}

struct LaneMove {
    lane: LaneId,
    from: NodeId,
    to: NodeId,
}

struct MovePlanner<'a> {
    builder: &'a mut MapBuilder,
    placement: Placement,
    started: usize,
}

impl MovePlanner<'_> {
    /// Moves a lane that is where it should not be.
    fn move_misplaced(&mut self, from: NodeId, lane: LaneId) {
        let (stripe, member_load) =
            (self.builder.map.stripe(lane.stripe), self.placement.member_load(from));
        if stripe.incoming.is_some() || !may_join_move(member_load) || !self.may_start() {
            return;
        }
        let is_stand_in = stripe.places[usize::from(lane.place)].is_some_and(|it| it.stand_in);
        let to = if is_stand_in || member_load.draining {
            self.placement.replacement(lane, stripe).map(|node| self.placement.member_load(node))
        } else if !self.placement.is_well_placed(from, lane, stripe) {
            self.placement.destination(lane, stripe)
        } else {
            None
        };
        if let Some(to) = to.filter(|to| may_join_move(to) && (is_stand_in || !to.draining)) {
            self.start(LaneMove { lane, from, to: to.node });
        }
    }

    fn rebalance(
        &mut self,
        pod: PodId,
        scope: RebalanceScope,
        movable: &BTreeMap<NodeId, Vec<LaneId>>,
    ) {
        for kind in [LaneKind::Data, LaneKind::Parity] {
            let mut untried = self.lanes_of(pod, kind, movable);
            while self.may_start()
                && let Some(next) = self.rebalancing_move(pod, kind, scope, &mut untried)
            {
                self.start(next);
            }
        }
    }

    fn lanes_of(
        &self,
        pod: PodId,
        kind: LaneKind,
        movable: &BTreeMap<NodeId, Vec<LaneId>>,
    ) -> MoveCandidates {
        let lanes = |member_load: &MemberLoad| {
            let mut lanes = movable.get(&member_load.node)?.clone();
            lanes.retain(|lane| self.placement.kind(lane.place) == kind);
            Some((member_load.node, lanes.into_iter()))
        };
        self.placement.pod_nodes(pod).filter_map(lanes).collect()
    }

    /// Finds a move from a heavy node to a light one.
    ///
    /// Each such move lowers the sum of the squares of the loads of this kind, or keeps it and
    /// lowers the sum of the squares of the total loads. So rebalancing terminates.
    fn rebalancing_move(
        &self,
        pod: PodId,
        kind: LaneKind,
        scope: RebalanceScope,
        untried: &mut MoveCandidates,
    ) -> Option<LaneMove> {
        let mut member_loads: Vec<_> = self.placement.pod_nodes(pod).collect();
        member_loads.sort_by_key(|member_load| member_load.relative_load(kind));
        let load = |member_load: &MemberLoad| f64::from(member_load.load(kind));
        let mean = member_loads.iter().map(|member_load| load(member_load)).sum::<f64>()
            / member_loads.len() as f64;
        let is_worth = |from: &MemberLoad, to: &MemberLoad, lane: LaneId| {
            let weight = self.placement.weight(lane.stripe);
            (from.load(kind), from.total()) > (to.load(kind) + weight, to.total() + weight)
                && (load(from) - mean).max(mean - load(to)) > mean * NODE_IMBALANCE_TOLERANCE
        };
        let is_anywhere = scope == RebalanceScope::Anywhere;
        let may_take = |member_load: &MemberLoad| {
            may_join_move(member_load) && (is_anywhere || load(member_load) < mean)
        };
        let may_give = |member_load: &&MemberLoad| {
            may_join_move(member_load) && (is_anywhere || load(member_load) > mean)
        };
        member_loads.iter().find(|member_load| may_take(member_load))?;
        let mut givers: Vec<_> = member_loads.iter().copied().filter(may_give).collect();
        givers.sort_by_key(|member_load| Reverse((member_load.load(kind), member_load.total())));

        givers.into_iter().find_map(|from| {
            untried.get_mut(&from.node)?.find_map(|lane| {
                let stripe = self.builder.map.stripe(lane.stripe);
                let is_open = stripe.incoming.is_none() && stripe.pod == pod;
                let lighter = member_loads.iter().copied().take_while(|to| load(to) < load(from));
                // The first fit has the same load as the best destination, and is cheaper to find.
                let best = is_open.then(|| self.placement.first_fit(lighter, lane, stripe))??;
                let is_due = may_take(best) && is_worth(from, best, lane);
                let to = is_due.then(|| self.placement.destination(lane, stripe))??;
                Some(LaneMove { lane, from: from.node, to: to.node })
            })
        })
    }

    fn may_start(&self) -> bool {
        self.started < MAX_MOVES_PER_CHANGE
    }

    fn start(&mut self, LaneMove { lane, from, to }: LaneMove) {
        self.started += 1;
        if self.builder.start_move(lane, to, false) {
            self.placement.record_move(from, to, lane, self.builder.map.stripe(lane.stripe));
        }
    }
}

fn may_join_move(member_load: &MemberLoad) -> bool {
    member_load.moves < MAX_MOVES_PER_NODE
}
