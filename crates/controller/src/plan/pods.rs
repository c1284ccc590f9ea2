//! Which hosts make a pod.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, ErasureCode, Member, MemberState, NodeProfile, PodId};
use probes::RarePath;

use super::domains::{RackId, lanes_per_rack};

/// Assigns each host of a new cluster to a pod, round-robin by rack so that each pod spans racks.
pub(super) fn assign_hosts_to_pods<'a>(
    nodes: impl Iterator<Item = &'a NodeProfile> + Clone,
    code: ErasureCode,
    pod_hosts: usize,
) -> BTreeMap<&'a str, PodId> {
    let racks: BTreeMap<_, _> =
        nodes.clone().map(|it| (it.host.as_str(), RackId::of(it))).collect();
    let hosts: BTreeSet<_> = racks.into_iter().map(|(host, rack)| (rack, host)).collect();
    let deal = |pods: u16| -> BTreeMap<_, _> {
        hosts.iter().map(|&(_, host)| host).zip((0..pods).map(PodId).cycle()).collect()
    };
    let holds_stripes = |pods: u16| {
        let dealt = deal(pods);
        let of = |pod| nodes.clone().filter(|it| dealt[&*it.host].0 == pod).collect::<Vec<_>>();
        (0..pods).rev().all(|pod| lanes_per_rack(of(pod), code).is_ok())
    };
    let pod_hosts = pod_hosts.clamp(code.width(), usize::from(u16::MAX));
    let wanted = ((hosts.len() + pod_hosts / 2) / pod_hosts) as u16;
    deal((2..=wanted).rev().find(|&pods| holds_stripes(pods)).unwrap_or(1))
}

/// The pod for a node that joins: that of its host, even if that has departed, or else the one with the least of its rack.
pub(super) fn pod_for(map: &ClusterMap, profile: &NodeProfile) -> PodId {
    if let Some(same_host) = map.members.values().find(|it| it.profile.host == profile.host) {
        return same_host.pod;
    }
    if let Some(departure) = map.settings.departures.values().find(|it| it.host == profile.host)
        && map.members.values().any(|member| member.pod == departure.pod)
    {
        return departure.pod;
    }
    let crowding = |members: &[&Member]| {
        let in_rack = members.iter().filter(|it| it.profile.rack == profile.rack).count();
        (in_rack, hosts_of(members).len())
    };
    let smallest = staying_members(map).into_iter().min_by_key(|(_, members)| crowding(members));
    smallest.map_or(PodId(0), |(pod, _)| pod)
}

/// Splits a pod that has outgrown `pod_hosts`, or merges one that can no longer hold a stripe.
pub(crate) fn regroup(map: &mut ClusterMap, pod_hosts: usize) {
    if let Some((hosts, pod)) = find_merge(map).or_else(|| split(map, pod_hosts)) {
        let moved = map.members.values_mut().filter(|it| hosts.contains(&it.profile.host));
        moved.for_each(|member| member.pod = pod);
    }
}

/// The members of each pod that are not on their way out.
pub(super) fn staying_members(map: &ClusterMap) -> BTreeMap<PodId, Vec<&Member>> {
    let mut pods: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for member in map.members.values().filter(|it| it.state != MemberState::Dead && !it.draining) {
        pods.entry(member.pod).or_default().push(member);
    }
    pods
}

/// The pods whose size is uncertain, since a member that is away may come back with its lanes.
pub(super) fn unsettled_pods(map: &ClusterMap) -> BTreeSet<PodId> {
    let may_return = |it: &&Member| match it.state {
        MemberState::Up => false,
        MemberState::Silent => true,
        MemberState::Dead => it.profile.keeps_lanes,
    };
    map.members.values().filter(may_return).map(|it| it.pod).collect()
}

fn hosts_of<'a>(members: &[&'a Member]) -> BTreeSet<&'a str> {
    members.iter().map(|member| member.profile.host.as_str()).collect()
}

pub(super) fn holds_stripes(members: &[&Member], code: ErasureCode) -> bool {
    lanes_per_rack(members.iter().map(|member| &member.profile), code).is_ok()
}

/// A pod that cannot hold a stripe, and the pod for its hosts. Pods that all lack the same rack gain
/// nothing by merging.
fn find_merge(map: &ClusterMap) -> Option<(BTreeSet<String>, PodId)> {
    let pods = staying_members(map);
    let unsettled = unsettled_pods(map);
    let (&small, members) = pods
        .iter()
        .find(|&(&pod, it)| !holds_stripes(it, map.code) && !unsettled.contains(&pod))?;
    if !holds_stripes(&Vec::from_iter(pods.values().flatten().copied()), map.code) {
        return None;
    }
    let cures = |other: &[&Member]| holds_stripes(&[other, members].concat(), map.code);
    let others = pods.iter().filter(|&(&pod, _)| pod != small);
    let (&into, _) = others.min_by_key(|(_, other)| (!cures(other), other.len()))?;
    probes::reach(RarePath::PodsMerged);
    Some((hosts_of(members).into_iter().map(str::to_owned).collect(), into))
}

fn split(map: &ClusterMap, pod_hosts: usize) -> Option<(BTreeSet<String>, PodId)> {
    let pods = staying_members(map);
    let is_wide =
        |members: &&Vec<&Member>| 2 * hosts_of(members).len() > pod_hosts.saturating_mul(3);
    let hosts = pods.values().filter(is_wide).find_map(|members| halve(members, map))?;
    let is_unused = |pod: &PodId| map.members.values().all(|member| member.pod != *pod);
    probes::reach(RarePath::PodSplit);
    Some((hosts, (0..=u16::MAX).map(PodId).find(is_unused)?))
}

/// Half of the hosts of each rack, if both halves can hold stripes. It takes those with the fewest
/// lanes, since a host that has just joined can leave without any being moved.
fn halve(members: &[&Member], map: &ClusterMap) -> Option<BTreeSet<String>> {
    if members.len() < 2 * map.code.width() {
        return None;
    }
    let mut lanes: BTreeMap<&str, usize> = BTreeMap::new();
    for (node, held) in map.lane_counts() {
        *lanes.entry(&map.members[&node].profile.host).or_default() += held;
    }
    let mut racks: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for NodeProfile { host, rack, .. } in members.iter().map(|member| &member.profile) {
        racks.entry(rack).or_default().insert((lanes.get(host.as_str()), host));
    }
    let (mut leaving, mut seen) = (BTreeSet::new(), 0);
    for hosts in racks.values() {
        seen += hosts.len();
        let share = seen / 2 - leaving.len();
        leaving.extend(hosts.iter().take(share).map(|&(_, host)| host.clone()));
    }
    let (go, stay): (Vec<_>, Vec<_>) =
        members.iter().partition(|it| leaving.contains(&it.profile.host));
    (holds_stripes(&go, map.code) && holds_stripes(&stay, map.code)).then_some(leaving)
}
