//! Places the lanes of some hosts on trial, so that `status` can say beforehand what could not be repaired.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, LaneId, NodeId, PodId};
use rustc_hash::FxHashMap;
use status::{RepairShortage, Shortage};

use super::Placement;
use super::placement::MemberLoad;

/// How many racks of a pod are tried, those with the least room first. That bounds the time.
const RACKS_TRIED: usize = 2;
/// Likewise, in how many pods the loss of a whole rack is tried.
const PODS_TRIED: usize = 2;

/// What a host of a pod holds, and has room for.
#[derive(Default)]
struct HostLoad<'a> {
    name: &'a str,
    rack: Option<&'a str>,
    /// In bytes, and then in lanes.
    held: (u64, usize),
    room_bytes: u128,
}

impl Placement {
    /// The loss of one host that could not be repaired, or else of two, or else of a rack. A pod that has too
    /// few hosts for two is left out, since its operator knows.
    pub(crate) fn repair_shortage(&self, map: &ClusterMap) -> Option<RepairShortage> {
        let pods = Vec::from_iter(self.pods.keys().map(|&pod| (pod, self.host_loads(map, pod))));
        let of_hosts = (1..=2).find_map(|count| {
            let wide = pods.iter().filter(|(_, hosts)| hosts.len() >= map.code.width() + count);
            let mut trials = wide.flat_map(|(pod, hosts)| {
                worst_losses(hosts, count).into_iter().map(move |lost| (*pod, hosts, lost))
            });
            trials.find_map(|(pod, hosts, lost)| {
                let (cause, lanes) = self.rehearse(map, pod, &lost)?;
                let racks = BTreeSet::from_iter(lost.iter().filter_map(|it| hosts[it].rack));
                Some(RepairShortage {
                    hosts: lost.iter().map(|it| hosts[it].name.to_owned()).collect(),
                    racks: racks.into_iter().map(str::to_owned).collect(),
                    lanes,
                    cause,
                })
            })
        });
        of_hosts.or_else(|| {
            let mut tightest_first = Vec::from_iter(&pods);
            tightest_first.sort_by_cached_key(|(_, hosts)| {
                hosts.values().map(|it| it.room_bytes).sum::<u128>()
            });
            let mut tried = tightest_first.into_iter().take(PODS_TRIED);
            tried.find_map(|(pod, hosts)| self.rack_shortage(map, *pod, hosts))
        })
    }

    /// Tries the loss of the rack that holds most of a pod, with its hosts in other pods.
    fn rack_shortage(
        &self,
        map: &ClusterMap,
        pod: PodId,
        hosts: &BTreeMap<usize, HostLoad>,
    ) -> Option<RepairShortage> {
        let mut racks = BTreeMap::<_, (u64, usize)>::new();
        for (rack, host) in hosts.values().filter_map(|it| Some((it.rack?, it))) {
            let held = racks.entry(rack).or_default();
            *held = (held.0 + host.held.0, held.1 + host.held.1);
        }
        let (rack, _) = racks.into_iter().max_by_key(|&(_, held)| held)?;
        let members = map.members.iter().filter(|(_, it)| it.profile.rack.as_deref() == Some(rack));
        let lost = BTreeSet::from_iter(members.map(|(&node, _)| self.member_load(node).host));
        let (cause, lanes) = self.rehearse(map, pod, &Vec::from_iter(lost))?;
        let racks = vec![rack.to_owned()];
        Some(RepairShortage { hosts: Vec::new(), racks, lanes, cause })
    }

    fn host_loads<'a>(&self, map: &'a ClusterMap, pod: PodId) -> BTreeMap<usize, HostLoad<'a>> {
        let mut hosts = BTreeMap::<_, HostLoad>::new();
        for node in self.pod_nodes(pod).filter(|it| it.living) {
            let (host, profile) =
                (hosts.entry(node.host).or_default(), &map.members[&node.node].profile);
            (host.name, host.rack) = (&profile.host, profile.rack.as_deref());
            host.room_bytes += u128::from(node.room_bytes);
        }
        for (id, stripe) in map.stripes_with_ids().filter(|(_, stripe)| stripe.pod == pod) {
            for (place, holder) in stripe.placed() {
                if let Some(host) = hosts.get_mut(&self.member_load(holder.node).host) {
                    let bytes = self.bytes(LaneId { stripe: id, place });
                    host.held = (host.held.0 + bytes, host.held.1 + 1);
                }
            }
        }
        hosts
    }

    /// Why some lanes of `pod` on the `lost` hosts would get no heir, and how many, if any would not.
    fn rehearse(&self, map: &ClusterMap, pod: PodId, lost: &[usize]) -> Option<(Shortage, usize)> {
        let is_left = |it: &&MemberLoad| it.living && !it.draining && !lost.contains(&it.host);
        let takers = map.members.keys().map(|&node| self.member_load(node)).filter(is_left);
        let (near, far): (Vec<_>, Vec<_>) = takers.partition(|it| it.pod == pod);
        let mut taken = FxHashMap::<NodeId, u64>::default();
        let (mut cause, mut lanes) = (Shortage::Room, 0);
        for (id, stripe) in map.stripes_with_ids().filter(|(_, stripe)| stripe.pod == pod) {
            let gone =
                stripe.placed().filter(|(_, it)| lost.contains(&self.member_load(it.node).host));
            let gone = Vec::from_iter(gone);
            if gone.is_empty() {
                continue;
            }
            let mut repaired = stripe.clone();
            gone.iter().for_each(|&(place, _)| repaired.places[usize::from(place)] = None);
            for (place, mut holder) in gone {
                let lane = LaneId { stripe: id, place };
                let is_allowed = self.protection_test(lane, &repaired);
                let roomiest = |nodes: &[&MemberLoad]| {
                    let room = |it: &MemberLoad| it.room_bytes - taken.get(&it.node).unwrap_or(&0);
                    nodes.iter().filter(|it| is_allowed(it)).map(|it| (room(it), it.node)).max()
                };
                let fits = |&(room_bytes, _): &(u64, NodeId)| room_bytes >= self.bytes(lane);
                let nearby = roomiest(&near);
                match nearby.filter(fits).or_else(|| roomiest(&far).max(nearby)) {
                    Some(heir) if fits(&heir) => {
                        *taken.entry(heir.1).or_default() += self.bytes(lane);
                        holder.node = heir.1;
                        repaired.places[usize::from(place)] = Some(holder);
                    }
                    Some(_) => lanes += 1,
                    None => (cause, lanes) = (Shortage::Racks, lanes + 1),
                }
            }
        }
        (lanes > 0).then_some((cause, lanes))
    }
}

/// The `count` fullest hosts of a pod, and those of its tightest racks.
fn worst_losses(hosts: &BTreeMap<usize, HostLoad>, count: usize) -> BTreeSet<Vec<usize>> {
    let mut fullest_first = Vec::from_iter(hosts.keys().copied());
    fullest_first.sort_by_key(|host| std::cmp::Reverse(hosts[host].held));
    let mut racks = BTreeMap::<_, (u128, Vec<usize>)>::new();
    for host in &fullest_first {
        if let Some(name) = hosts[host].rack {
            let (room_bytes, members) = racks.entry(name).or_default();
            *room_bytes += hosts[host].room_bytes;
            members.push(*host);
        }
    }
    let mut racks = Vec::from_iter(racks.into_values().filter(|(_, it)| it.len() >= count));
    racks.sort_unstable();
    let tightest = racks.iter().take(RACKS_TRIED).map(|(_, members)| members);
    tightest.chain([&fullest_first]).map(|hosts| hosts[..count].to_vec()).collect()
}
