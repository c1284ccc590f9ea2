//! Chooses the nodes that vote on the next version.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, MemberState, NodeId, Stripe};

use super::stable_hash;

/// One node each of up to nine hosts, or 4m+1, spread over the racks and pods.
///
/// A host keeps the seat that it has in the `old` map while it is up, or some stripe counts on it. It may only
/// be restarting, whereas one that still seems up may have lost its power.
pub(super) fn choose_voters(old: &ClusterMap, map: &ClusterMap) -> BTreeSet<NodeId> {
    let m = usize::from(map.code.m);
    let seated = old.settings.voters.iter().map(|it| &old.members[it].profile.host);
    let seated = BTreeSet::from_iter(seated);
    let needed = BTreeSet::from_iter(map.stripes.iter().flat_map(Stripe::nodes));
    let mut members = Vec::from_iter(&map.members);
    members.retain(|(id, it)| it.state == MemberState::Up && !it.draining || needed.contains(id));
    members.sort_by_cached_key(|(_, it)| {
        (!seated.contains(&it.profile.host), it.state as u8, stable_hash(&it.profile.host))
    });
    let (mut hosts, mut racks, mut pods) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    let mut ranked = Vec::new();
    for (&node, it) in members.into_iter().filter(|(_, it)| hosts.insert(&it.profile.host)) {
        let rack = it.profile.rack.as_ref().unwrap_or(&it.profile.host);
        let in_rack = *racks.entry(rack).and_modify(|count| *count += 1).or_insert(1);
        let in_pod = *pods.entry(it.pod).and_modify(|count| *count += 1).or_insert(1);
        ranked.push((in_rack > m, in_pod, ranked.len(), node));
    }
    ranked.sort_unstable();
    let uncrowded = ranked.iter().filter(|(is_crowded, ..)| !is_crowded).count();
    let seats = uncrowded.clamp(2 * m + 1, 9.max(4 * m + 1));
    ranked.into_iter().take(seats).map(|(.., node)| node).collect()
}
