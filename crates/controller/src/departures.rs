//! The nodes that have failed, and that nothing has replaced yet.
//!
//! A failed node soon leaves the map's members, but its pod still has all the data that it was sized
//! for. So the map remembers the node: an operator still sees it, and the pod's limit on writes does not
//! fall just as its survivors fill up (`journal/127`).

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cluster::{ClusterMap, Departure, Member, MemberState, NodeId, Stripe};
use status::DepartedNode;

use crate::plan::{self, PlanInput};

/// A pod that has lacked a node for a week is taken to be smaller for good.
const RETENTION_S: u64 = 7 * 24 * 3600;

/// Updates the departures of `next`, the map that is to follow `old`. A node that has been drained is
/// expected to stop, and replaces nobody when it is back.
/// A newcomer replaces the node that had its address or its lanes, or else one that its
/// host or its pod has lost.
pub(crate) fn record_departures(
    old: &ClusterMap,
    next: &mut ClusterMap,
    input: &PlanInput,
    unix_s: u64,
) {
    let departures = &mut next.settings.departures;
    let is_up = |member: &Member| member.state == MemberState::Up;
    for (node, member) in &next.members {
        if !is_up(member) && old.members.get(node).is_some_and(is_up) && !is_succeeded(*node, old) {
            let Member { profile, pod, .. } = member.clone();
            let departure = Departure {
                host: profile.host,
                rack: profile.rack,
                pod,
                since_unix_s: unix_s,
                memory_bytes: profile.memory_bytes,
            };
            departures.insert(profile.client_address, departure);
        }
    }
    let newcomers = next.members.iter().filter(|(node, _)| !old.members.contains_key(node));
    let elsewhere = newcomers
        .filter(|(_, it)| !it.draining && !departures.contains_key(&it.profile.client_address));
    let elsewhere: Vec<_> = elsewhere.map(|(&node, _)| node).collect();

    let present = next.members.values().filter(|member| is_up(member) || member.draining);
    let present: BTreeSet<_> = present.map(|member| &member.profile.client_address).collect();
    departures.retain(|address, it| {
        !present.contains(address) && unix_s.saturating_sub(it.since_unix_s) < RETENTION_S
    });
    elsewhere.into_iter().for_each(|newcomer| replace_departure(next, newcomer, input));
    let departures = &mut next.settings.departures;
    if !departures.is_empty() {
        for node in nodes_that_were_resumed_elsewhere(&old.stripes, &next.stripes) {
            departures.remove(&old.members[&node].profile.client_address);
        }
    }
}

/// Has a `newcomer` at a new address replace a node that its pod has lost. If it has less memory, and the pod's data
/// needs the rest, it replaces only as much as it has (`journal/1966`).
fn replace_departure(map: &mut ClusterMap, newcomer: NodeId, input: &PlanInput) {
    let Member { pod, profile, .. } = &map.members[&newcomer];
    let lost = map.settings.departures.iter().filter(|(_, it)| it.pod == *pod);
    let first = lost.min_by_key(|(_, it)| {
        let size_rank = (it.memory_bytes != profile.memory_bytes, Reverse(it.memory_bytes));
        (it.host != profile.host, size_rank, it.since_unix_s)
    });
    let Some((address, departure)) = first.map(|(at, it)| (at.clone(), it.clone())) else { return };
    map.settings.departures.remove(&address);
    if let Some((lost_bytes, new_bytes)) = departure.memory_bytes.zip(profile.memory_bytes)
        && new_bytes < lost_bytes
        && plan::is_nearly_full(map, input)
    {
        let rest = Departure { memory_bytes: Some(lost_bytes - new_bytes), ..departure };
        map.settings.departures.insert(address, rest);
    }
}

/// Whether a node's next process, at another address, has taken up its lanes before the node was missed.
fn is_succeeded(node: NodeId, map: &ClusterMap) -> bool {
    let member = &map.members[&node];
    let is_beside = |(&other, it): (&NodeId, &Member)| {
        other != node && it.state == MemberState::Up && it.profile.host == member.profile.host
    };
    !member.sheds_lanes()
        && map.members.iter().any(is_beside)
        && !map.stripes.iter().flat_map(Stripe::nodes).any(|it| it == node)
}

/// The former holders of the pages that another process now holds.
fn nodes_that_were_resumed_elsewhere(old: &[Stripe], next: &[Stripe]) -> BTreeSet<NodeId> {
    let places = old.iter().zip(next).flat_map(|(was, is)| was.places.iter().zip(&is.places));
    let holders = places.filter_map(|(was, is)| was.zip(*is));
    let resumed = holders.filter(|(was, is)| was.origin == is.origin && was.node != is.node);
    resumed.map(|(was, _)| was.node).collect()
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
