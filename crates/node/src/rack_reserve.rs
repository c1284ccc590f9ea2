//! The room that a node keeps for lost lanes that the racks leave little choice for.
//!
//! A rack holds at most m lanes of a stripe. At 6+2 in four racks, a lost lane can so go only to its own
//! rack, however much room the others have (`journal/206`). A node finds the hosts whose loss would bring
//! it the most, if each lost lane were shared evenly among the nodes that may take it, and keeps room for that.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use cluster::{ClusterMap, ErasureCode, MemberState, NodeId, Stripe};
use rustc_hash::FxHashMap;

const MAX_WIDTH: usize = (ErasureCode::MAX_K + ErasureCode::MAX_M) as usize;

/// The slots' worth of lanes that `node` would inherit, at worst, if `spare_hosts` hosts of its pod had
/// failed. Those that have failed lately are among them. It is zero if no rack is large enough to matter.
pub fn inherited_slots(map: &ClusterMap, node: NodeId, weights: &[u32], spare_hosts: usize) -> f64 {
    let Some(layout) = Layout::around(map, node, weights) else { return 0.0 };
    let pod = map.members[&node].pod;
    let departed = map.settings.departures.values().filter(|it| it.pod == pod);
    let gone = departed.map(|it| it.host.as_str()).filter(|it| !layout.numbers.contains_key(it));

    let others = BTreeSet::from_iter(layout.stripes.iter().flat_map(|(hosts, _)| hosts).copied());
    let (mut lost, mut worst) = (Vec::new(), layout.inherited_slots(&[]));
    for _ in BTreeSet::from_iter(gone).len()..spare_hosts {
        let next = others.iter().filter(|&host| *host != layout.own_host && !lost.contains(host));
        let totals = layout.inherited_slots_with_each_host(&lost);
        let trials = next.map(|&host| (totals[host], host));
        let Some((slots, host)) = trials.max_by(|one, other| one.0.total_cmp(&other.0)) else {
            break;
        };
        lost.push(host);
        worst = worst.max(slots);
    }
    worst
}

/// The nodes that are up, by host and rack, and the stripes of one node's pod.
struct Layout<'a> {
    code: ErasureCode,
    numbers: BTreeMap<&'a str, usize>,
    hosts: Vec<Host>,
    nodes_by_rack: Vec<usize>,
    own_host: usize,
    /// The hosts of each stripe's proper holders that are up, and the stripe's weight.
    stripes: Vec<(ArrayVec<usize, MAX_WIDTH>, u32)>,
}

struct Host {
    rack: usize,
    nodes: usize,
}

impl<'a> Layout<'a> {
    /// It is `None` unless some rack has more hosts than a stripe may use.
    fn around(map: &'a ClusterMap, node: NodeId, weights: &[u32]) -> Option<Self> {
        let (mut numbers, mut racks) = (BTreeMap::new(), BTreeMap::new());
        let (mut hosts, mut host_of) = (Vec::new(), FxHashMap::default());
        for (&id, member) in map.members.iter().filter(|(_, it)| it.state == MemberState::Up) {
            let host = *numbers.entry(member.profile.host.as_str()).or_insert_with(|| {
                let name = member.profile.rack.as_ref().ok_or(&member.profile.host);
                let next = racks.len();
                hosts.push(Host { rack: *racks.entry(name).or_insert(next), nodes: 0 });
                hosts.len() - 1
            });
            hosts[host].nodes += 1;
            host_of.insert(id, host);
        }
        let (mut hosts_by_rack, mut nodes_by_rack) = (vec![0; racks.len()], vec![0; racks.len()]);
        for host in &hosts {
            hosts_by_rack[host.rack] += 1;
            nodes_by_rack[host.rack] += host.nodes;
        }
        hosts_by_rack.into_iter().max().filter(|&most| most > map.code.m.into())?;

        let hosts_of = |stripe: &Stripe| {
            let proper = stripe.placed().filter(|(_, it)| !it.stand_in);
            proper.filter_map(|(_, it)| host_of.get(&it.node).copied()).collect()
        };
        let (own_host, pod) = (*host_of.get(&node)?, map.members[&node].pod);
        let in_pod = map.stripes.iter().zip(weights).filter(|(stripe, _)| stripe.pod == pod);
        let stripes = in_pod.map(|(stripe, &weight)| (hosts_of(stripe), weight)).collect();
        Some(Self { code: map.code, numbers, hosts, nodes_by_rack, own_host, stripes })
    }

    fn inherited_slots(&self, lost: &[usize]) -> f64 {
        let nodes = self.nodes_by_rack.iter().sum();
        let shares = self.stripes.iter().filter(|(hosts, _)| !hosts.contains(&self.own_host));
        shares.map(|(hosts, weight)| f64::from(*weight) * self.share(hosts, lost, nodes)).sum()
    }

    /// The same for each host, were it lost too. Every node works this out for every map, so a stripe that
    /// has all its lanes is tried only with its own hosts.
    fn inherited_slots_with_each_host(&self, lost: &[usize]) -> Vec<f64> {
        let (nodes, mut totals) = (self.nodes_by_rack.iter().sum(), vec![0.0; self.hosts.len()]);
        let (everyone, mut trial) = (Vec::from_iter(0..self.hosts.len()), [lost, &[0]].concat());
        for (hosts, weight) in self.stripes.iter().filter(|it| !it.0.contains(&self.own_host)) {
            let is_complete =
                hosts.len() == self.code.width() && !hosts.iter().any(|host| lost.contains(host));
            for &host in if is_complete { &hosts[..] } else { &everyone } {
                trial[lost.len()] = host;
                totals[host] += f64::from(*weight) * self.share(hosts, &trial, nodes);
            }
        }
        totals
    }

    /// How much of a lane the node would get of a stripe that is on `hosts`. Other pods count too, since
    /// they take the lanes that a stripe's own has no room for.
    fn share(&self, hosts: &[usize], lost: &[usize], nodes: usize) -> f64 {
        let left: ArrayVec<usize, MAX_WIDTH> =
            hosts.iter().copied().filter(|host| !lost.contains(host)).collect();
        let racks: ArrayVec<usize, MAX_WIDTH> =
            left.iter().map(|&it| self.hosts[it].rack).collect();
        let in_rack = |rack| racks.iter().filter(|&&it| it == rack).count();
        let (lanes, m) = (self.code.width() - left.len(), usize::from(self.code.m));
        if lanes == 0 || in_rack(self.hosts[self.own_host].rack) >= m {
            return 0.0;
        }
        let barred = left.iter().chain(lost).map(|host| {
            let Host { rack, nodes } = self.hosts[*host];
            match in_rack(rack) {
                count if count < m => nodes as f64,
                _ if lost.contains(host) => 0.0,
                count => self.nodes_by_rack[rack] as f64 / count as f64,
            }
        });
        let takers = nodes as f64 - barred.sum::<f64>();
        // A host takes one lane of a stripe at most.
        (lanes as f64 / takers.max(1.0)).min(1.0 / self.hosts[self.own_host].nodes as f64)
    }
}
