//! Adds and drops members, and keeps their states in the map up to date.

use std::collections::BTreeSet;

use cluster::timeouts::{DEAD_RETENTION, DEPARTURE_TIMEOUT};
use cluster::{Member, MemberState, NodeId, NodeProfile, Stripe};

use super::{AbsenceCause, Liveness, MapBuilder, PlanInput, pods};
use crate::evidence::exclusive_ports;

/// Sets each member's state in the map from its liveness, and its drain and probation.
pub(crate) fn update_member_states(builder: &mut MapBuilder, input: &PlanInput) {
    for (&node, member) in &mut builder.map.members {
        member.state = next_state(member.state, input.liveness(node));
        member.draining = builder.map.settings.drains.contains(&member.profile.client_address);
        member.slowness = input.reports.get(&node).and_then(|report| report.slowness);
    }
}

/// The state that the map is to give a member.
pub(crate) fn next_state(state: MemberState, liveness: Liveness) -> MemberState {
    match liveness {
        Liveness::Living => MemberState::Up,
        // A node that the map has called away refuses the next write on each of its connections.
        Liveness::Absent { cause: AbsenceCause::JustStopped, .. } => state,
        Liveness::Absent { .. } if state == MemberState::Up => MemberState::Silent,
        Liveness::Absent { .. } | Liveness::Unknown => state,
        Liveness::Dead { .. } => MemberState::Dead,
    }
}

/// Adds a member, with no lanes.
pub(crate) fn admit(builder: &mut MapBuilder, node: NodeId, profile: NodeProfile) {
    let pod = pods::pod_for(&builder.map, &profile);
    let draining = builder.map.settings.drains.contains(&profile.client_address);
    let member = Member {
        profile,
        pod,
        role: None,
        state: MemberState::Up,
        draining,
        slowness: None,
        is_due_back: false,
    };
    builder.map.members.insert(node, member);
}

/// Drops the members that hold nothing and are not coming back.
pub(crate) fn drop_departed(builder: &mut MapBuilder, input: &PlanInput) {
    let members = &builder.map.members;
    let living = members.values().filter(|member| member.state == MemberState::Up);
    let taken: BTreeSet<_> = living.flat_map(|member| exclusive_ports(&member.profile)).collect();
    let is_replaced = |it: &Member| exclusive_ports(&it.profile).any(|port| taken.contains(&port));
    let is_rebuilding = |pod| {
        let mut stripes = builder.map.stripes.iter().filter(|stripe| stripe.pod == pod);
        stripes.any(|it| it.incoming.is_none() && it.is_repairing())
    };
    let has_halted = builder.map.stripes.iter().any(|stripe| stripe.halted);
    let has_departed = |node: NodeId, member: &Member| match input.liveness(node) {
        Liveness::Dead { .. } if is_replaced(member) => true,
        Liveness::Dead { .. } if is_rebuilding(member.pod) => false,
        Liveness::Dead { since } | Liveness::Absent { since, cause: AbsenceCause::Forked } => {
            input.now - since >= DEAD_RETENTION
        }
        // An operator may have to stop this node before accepting the loss, so it stays listed.
        Liveness::Absent { cause: AbsenceCause::Silent, .. } if has_halted => false,
        Liveness::Absent { since, cause: AbsenceCause::Silent } => {
            input.now - since >= DEPARTURE_TIMEOUT
        }
        Liveness::Absent { .. } | Liveness::Living | Liveness::Unknown => false,
    };
    let departed = members.iter().filter(|&(&node, member)| has_departed(node, member));
    let departed: Vec<NodeId> = departed.map(|(&node, _)| node).collect();
    if departed.is_empty() {
        return;
    }
    let needed: BTreeSet<_> = builder.map.stripes.iter().flat_map(Stripe::nodes).collect();
    for node in departed.iter().filter(|node| !needed.contains(node)) {
        builder.map.members.remove(node);
    }
}
