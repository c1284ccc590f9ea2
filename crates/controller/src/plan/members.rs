//! Who is in the map, and what it says of them.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{Member, NodeId, Presence, Profile, Stripe};

use super::{Absence, Draft, Outlook, Standing, pods};

/// A dead node is listed this long, and while its pod rebuilds, so that operators see the cause.
const MOURNING: Duration = Duration::from_secs(5);
/// A silent node is waited for this long.
const VIGIL: Duration = Duration::from_secs(30);

/// Brings each member's presence into line with its standing.
pub(crate) fn update_member_states(builder: &mut Draft, input: &Outlook) {
    for (&node, member) in &mut builder.map.members {
        member.state = match input.liveness(node) {
            Standing::Living => Presence::Up,
            Standing::Absent { .. } if member.state == Presence::Up => Presence::Silent,
            Standing::Absent { .. } | Standing::Unknown => member.state,
            Standing::Dead { .. } => Presence::Dead,
        };
    }
}

/// Adds a member, with no lanes.
pub(crate) fn admit(builder: &mut Draft, node: NodeId, profile: Profile) {
    let pod = pods::pod_for(&builder.map, &profile);
    let member = Member { profile, pod, state: Presence::Up, draining: false };
    builder.map.members.insert(node, member);
}

/// Drops the members that hold nothing and are not coming back.
pub(crate) fn drop_departed(builder: &mut Draft, input: &Outlook) {
    let members = &builder.map.members;
    let living = members.values().filter(|member| member.state == Presence::Up);
    let taken: BTreeSet<_> = living.map(|member| &member.profile.peer_address).collect();
    let is_rebuilding = |pod| {
        let stripes = builder.map.stripes.iter().filter(|stripe| stripe.pod == pod);
        stripes.flat_map(Stripe::placed).any(|(_, holder)| !holder.whole)
    };
    let has_halted = builder.map.stripes.iter().any(|stripe| stripe.halted);
    let has_departed = |node: NodeId, member: &Member| match input.liveness(node) {
        Standing::Dead { .. } if taken.contains(&member.profile.peer_address) => true,
        Standing::Dead { .. } if is_rebuilding(member.pod) => false,
        Standing::Dead { since } | Standing::Absent { since, cause: Absence::Forked } => {
            input.now - since >= MOURNING
        }
        // It may be one of those that an operator must stop before accepting the loss.
        Standing::Absent { cause: Absence::Silent, .. } if has_halted => false,
        Standing::Absent { since, cause: Absence::Silent } => input.now - since >= VIGIL,
        Standing::Absent { cause: Absence::Blamed, .. } | Standing::Living | Standing::Unknown => {
            false
        }
    };
    let departed = members.iter().filter(|&(&node, member)| has_departed(node, member));
    let departed: Vec<NodeId> = departed.map(|(&node, _)| node).collect();
    if departed.is_empty() {
        return;
    }
    let lanes = builder.map.lane_counts();
    for node in departed.iter().filter(|node| !lanes.contains_key(node)) {
        builder.map.members.remove(node);
    }
}
