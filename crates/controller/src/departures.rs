//! The nodes that have failed, and that nothing has replaced yet.
//!
//! A failed node soon leaves the map's members, but its pod still has all the data that it was sized
//! for. So the map remembers the node: an operator still sees it, and the pod's limit on writes does not
//! fall just as its survivors fill up (`journal/127`).

use std::collections::BTreeSet;

use cluster::{ClusterMap, Departure, Member, MemberState};
use status::DepartedNode;

/// A pod that has lacked a node for a week is taken to be smaller for good.
const RETENTION_S: u64 = 7 * 24 * 3600;

/// Updates the departures of `next`, the map that is to follow `old`. A node that has been drained is
/// expected to stop. A newcomer replaces the node that had its address, or else the first that its pod lost.
pub(crate) fn record_departures(old: &ClusterMap, next: &mut ClusterMap, unix_s: u64) {
    let departures = &mut next.settings.departures;
    let is_up = |member: &Member| member.state == MemberState::Up;
    for (node, member) in &next.members {
        if !is_up(member) && old.members.get(node).is_some_and(is_up) {
            let Member { profile, pod, .. } = member.clone();
            let departure =
                Departure { host: profile.host, rack: profile.rack, pod, since_unix_s: unix_s };
            departures.insert(profile.client_address, departure);
        }
    }
    let newcomers = next.members.iter().filter(|(node, _)| !old.members.contains_key(node));
    let elsewhere =
        newcomers.filter(|(_, it)| !departures.contains_key(&it.profile.client_address));
    let pods: Vec<_> = elsewhere.map(|(_, member)| member.pod).collect();

    let present = next.members.values().filter(|member| is_up(member) || member.draining);
    let present: BTreeSet<_> = present.map(|member| &member.profile.client_address).collect();
    departures.retain(|address, it| {
        !present.contains(address) && unix_s.saturating_sub(it.since_unix_s) < RETENTION_S
    });
    for pod in pods {
        let lost = departures.iter().filter(|(_, it)| it.pod == pod);
        if let Some((address, _)) = lost.min_by_key(|(_, it)| it.since_unix_s) {
            departures.remove(&address.clone());
        }
    }
}

/// The departures that are no longer among the map's members.
pub(crate) fn departed_nodes(map: &ClusterMap, unix_s: u64) -> Vec<DepartedNode> {
    let listed: BTreeSet<_> = map.members.values().map(|it| &it.profile.client_address).collect();
    let departed = map.settings.departures.iter().filter(|(address, _)| !listed.contains(address));
    let describe = |(address, departure): (&String, &Departure)| DepartedNode {
        address: address.clone(),
        host: departure.host.clone(),
        rack: departure.rack.clone(),
        away_s: unix_s.saturating_sub(departure.since_unix_s),
    };
    departed.map(describe).collect()
}
