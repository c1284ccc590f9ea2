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
pub(crate) fn update_member_states(draft: &mut Draft, outlook: &Outlook) {
    for (&node, member) in &mut draft.map.members {
        member.state = match outlook.liveness(node) {
            Standing::Living => Presence::Up,
            Standing::Absent { .. } if member.state == Presence::Up => Presence::Silent,
            Standing::Absent { .. } | Standing::Unknown => member.state,
            Standing::Dead { .. } => Presence::Dead,
        };
    }
}

/// Adds a member, with no lanes.
pub(crate) fn admit(draft: &mut Draft, node: NodeId, profile: Profile) {
    let pod = pods::pod_for(&draft.map, &profile);
    let member = Member { profile, pod, state: Presence::Up, draining: false };
    draft.map.members.insert(node, member);
}

/// Drops the members that hold nothing and are not coming back.
pub(crate) fn drop_departed(draft: &mut Draft, outlook: &Outlook) {
    let members = &draft.map.members;
    let living = members.values().filter(|member| member.state == Presence::Up);
    let taken: BTreeSet<_> = living.map(|member| &member.profile.peer_address).collect();
    let is_rebuilding = |pod| {
        let stripes = draft.map.stripes.iter().filter(|stripe| stripe.pod == pod);
        stripes.flat_map(Stripe::placed).any(|(_, holder)| !holder.whole)
    };
    let has_halted = draft.map.stripes.iter().any(|stripe| stripe.halted);
    let has_departed = |node: NodeId, member: &Member| match outlook.liveness(node) {
        Standing::Dead { .. } if taken.contains(&member.profile.peer_address) => true,
        Standing::Dead { .. } if is_rebuilding(member.pod) => false,
        Standing::Dead { since } | Standing::Absent { since, cause: Absence::Forked } => {
            outlook.now - since >= MOURNING
        }
        // It may be one of those that an operator must stop before accepting the loss.
        Standing::Absent { cause: Absence::Silent, .. } if has_halted => false,
        Standing::Absent { since, cause: Absence::Silent } => outlook.now - since >= VIGIL,
        Standing::Absent { cause: Absence::Blamed, .. } | Standing::Living | Standing::Unknown => {
            false
        }
    };
    let departed = members.iter().filter(|&(&node, member)| has_departed(node, member));
    let departed: Vec<NodeId> = departed.map(|(&node, _)| node).collect();
    if departed.is_empty() {
        return;
    }
    let lanes = draft.map.lane_counts();
    for node in departed.iter().filter(|node| !lanes.contains_key(node)) {
        draft.map.members.remove(node);
    }
}
