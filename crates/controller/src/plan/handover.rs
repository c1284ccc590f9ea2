//! Takes the places of a node that has been told to stop, while it can still send its clients on (`journal/840`).
//!
//! Each place gets an heir, and the node's pages stay as its lowest layer. That is the step which a failover
//! takes, so it spends no protection, and the node's next process takes the places back as after any absence.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClusterMap, LaneId, NodeId, StopStage, Stripe};
use probes::{RarePath, reach};

use super::{Liveness, MapBuilder, Placement, PlanInput, ReplacementTimers};
use crate::decide::has_several_pods;

/// A planned restart is given this much longer in a congested pod, and in a cluster of several pods. To join takes
/// seconds there, and rebuilds that began meanwhile would only hold the join up (`journal/1073`).
const SLOW_JOIN_ALLOWANCE: Duration = Duration::from_secs(5);

/// Hands over the places of the stopping nodes that are quiet. Returns those that must stop without a handover.
///
/// A host's nodes are handed over all or none. One that kept its places would hold its clients' requests for as
/// long as the others redirect theirs.
pub(crate) fn hand_over(
    builder: &mut MapBuilder,
    input: &PlanInput,
    timers: &mut ReplacementTimers,
) -> Vec<NodeId> {
    mark_nodes_due_back(builder, input, timers);
    let mut placement = None;
    let mut declined = Vec::new();
    for nodes in stopping_nodes_by_host(&builder.map, input) {
        let places = places_of(&nodes, &builder.map);
        let is_quiet = |node: NodeId| input.stop_stage(node) == Some(StopStage::Quiet);
        if !places.iter().any(|&(_, node)| is_quiet(node)) {
            continue;
        }
        let placement = placement.get_or_insert_with(|| Placement::of(&builder.map, input));
        let Some(heirs) = find_heirs(&places, builder, input, placement) else {
            reach(RarePath::HandoverDeclined);
            declined.extend(nodes.into_iter().filter(|&node| is_quiet(node)));
            continue;
        };
        for ((lane, node), heir) in places.into_iter().zip(heirs) {
            if is_quiet(node) {
                reach(RarePath::PlaceHandedOver);
                if lane.place >= builder.map.stripe(lane.stripe).code.k {
                    timers.handle_parity_handover(lane.stripe, input.now);
                }
                builder.replace(lane, Some(builder.new_holder(heir)));
                builder.map.members.entry(node).and_modify(|it| it.is_due_back = true);
            }
        }
    }
    if let Some(placement) = &placement {
        super::slot_order::gather_new_lanes(builder, placement);
    }
    declined
}

/// Lets the heirs begin their rebuilds at the moment when a node that had crashed would be replaced. They pause
/// while the node takes its lanes back, which the rebuilds would only slow down.
fn mark_nodes_due_back(
    builder: &mut MapBuilder,
    input: &PlanInput,
    timers: &mut ReplacementTimers,
) {
    let has_several_pods = has_several_pods(&builder.map);
    let ClusterMap { members, stripes, .. } = &mut builder.map;
    let holders = stripes.iter().filter(|it| !it.halted).flat_map(Stripe::placed);
    let returning =
        BTreeSet::from_iter(holders.filter(|it| it.1.is_returning()).map(|it| it.1.node));
    for (&node, member) in members {
        member.is_due_back = match input.liveness(node) {
            Liveness::Dead { since } => {
                let joins_slowly = has_several_pods || input.resting.contains(&member.pod);
                let since = if joins_slowly { since + SLOW_JOIN_ALLOWANCE } else { since };
                member.is_due_back && !timers.has_missed_restart(since, input.now)
            }
            Liveness::Absent { .. } => false,
            Liveness::Unknown => member.is_due_back,
            Liveness::Living if input.is_stopping(node) => member.is_due_back,
            Liveness::Living => returning.contains(&node),
        };
    }
}

fn stopping_nodes_by_host(map: &ClusterMap, input: &PlanInput) -> Vec<Vec<NodeId>> {
    let mut hosts = BTreeMap::<&str, Vec<NodeId>>::new();
    for (&node, member) in &map.members {
        if input.is_stopping(node) && input.is_living(node) {
            hosts.entry(&member.profile.host).or_default().push(node);
        }
    }
    hosts.into_values().collect()
}

fn places_of(nodes: &[NodeId], map: &ClusterMap) -> Vec<(LaneId, NodeId)> {
    let places = map.stripes_with_ids().flat_map(|(id, stripe)| {
        stripe.placed().map(move |(place, holder)| (LaneId { stripe: id, place }, holder.node))
    });
    places.filter(|(_, node)| nodes.contains(node)).collect()
}

/// An heir for each of the `places`, if they can all have one. Only then does `placement` change.
fn find_heirs(
    places: &[(LaneId, NodeId)],
    builder: &MapBuilder,
    input: &PlanInput,
    placement: &mut Placement,
) -> Option<Vec<NodeId>> {
    let map = &builder.map;
    let damaged = input.damaged_stripes();
    let can_spare = |&(lane, _): &(LaneId, NodeId)| {
        !damaged.contains(&lane.stripe)
            && !builder.left_alone.contains(&lane.stripe)
            && can_spare_holder(lane, map, input)
    };
    if !places.iter().all(can_spare) {
        return None;
    }
    let mut trial = placement.clone();
    let mut heirs = Vec::new();
    // A host whose label has been corrected may have two places of a stripe, so each heir must see the earlier ones.
    let mut planned = BTreeMap::new();
    for &(lane, node) in places {
        let stripe = planned.entry(lane.stripe).or_insert_with(|| map.stripe(lane.stripe).clone());
        // The other nodes of this host are about to stop, even if they have not said so yet.
        let heir = trial.replacement_off_host_of(node, lane, stripe);
        let heir = heir.filter(|&heir| !input.is_stopping(heir))?;
        trial.record_lane(heir, lane, stripe);
        stripe.layers.extend(stripe.stack(lane.place).pop());
        stripe.places[usize::from(lane.place)] = Some(builder.new_holder(heir));
        heirs.push(heir);
    }
    *placement = trial;
    Some(heirs)
}

/// Whether an heir could serve `lane` at once, and go on doing so when the stopping nodes have ended.
fn can_spare_holder(lane: LaneId, map: &ClusterMap, input: &PlanInput) -> bool {
    let stripe: &Stripe = map.stripe(lane.stripe);
    // A takeover waits for every parity, and a stand-in or a return leaves no layer to come back to.
    let is_settled = stripe.placed().count() == stripe.places.len()
        && stripe.placed().all(|(_, holder)| {
            input.is_living(holder.node) && !holder.stand_in && !holder.is_returning()
        });
    let staying = stripe.placed().filter(|(_, it)| it.whole && !input.is_stopping(it.node));
    is_settled && !stripe.halted && staying.count() >= usize::from(stripe.code.k)
}
