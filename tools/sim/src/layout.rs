//! The machines of a run, and the shape of the cluster on them.

use cluster::ErasureCode;

use crate::actor::NodeAddress;
use crate::rng::SimRng;

/// Each code as (k, m), with the percentage of random layouts that have it.
const CODE_SHARES: &[((u8, u8), usize)] = &[
    // The codes that docs/sizing.md recommends.
    ((6, 2), 38),
    ((4, 2), 18),
    ((10, 2), 6),
    ((8, 2), 2),
    ((8, 3), 3),
    // The smallest codes. They leave the fewest holders and voters after m failures.
    ((2, 1), 10),
    ((3, 1), 6),
    ((3, 2), 12),
    ((4, 3), 5),
];

#[derive(Clone, Copy, Debug)]
pub struct ClusterLayout {
    pub code: ErasureCode,
    pub stripes: u16,
    pub pods: usize,
    pub pod_hosts: usize,
    pub nodes_per_host: usize,
    pub racks: Option<usize>,
    /// How many hosts are absent at first, and may join later.
    pub late_hosts: usize,
    pub imbalance: Imbalance,
}

/// How the first hosts differ from the others. They can have most of the nodes, though never most of a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Imbalance {
    None,
    /// Each of these hosts has so many more nodes.
    LargeHosts {
        hosts: usize,
        extra_nodes: usize,
    },
    /// These hosts are all in the first rack, and the others are spread over the racks evenly.
    LargeRack {
        hosts: usize,
    },
}

impl ClusterLayout {
    pub fn random(rng: &mut SimRng) -> Self {
        let (k, m) = rng.weighted(CODE_SHARES);
        let code = ErasureCode { k, m };
        let pod_hosts = code.width() + rng.pick(&[0, 1, 1, 2, 2, 2, 3, 4]);
        // A run costs about the square of its nodes, so only the smaller pods are doubled.
        let pods = if pod_hosts <= 10 && rng.chance(0.1) { 2 } else { 1 };
        // A second node on each host gives a pod the 2(k+m) nodes from which it has parity nodes.
        let nodes_per_host = match pods * pod_hosts {
            ..=8 => rng.weighted(&[(1, 70), (2, 25), (3, 3), (4, 2)]),
            9..=14 => rng.weighted(&[(1, 70), (2, 30)]),
            _ => 1,
        };
        let fewest_racks = code.width().div_ceil(m.into());
        let any_racks = rng.between(fewest_racks, pod_hosts);
        Self {
            code,
            stripes: (pods * rng.pick(&[1, 1, 1, 2, 2, 3, 5])) as u16,
            pods,
            pod_hosts,
            nodes_per_host,
            racks: rng.chance(0.35).then(|| rng.pick(&[fewest_racks, fewest_racks + 1, any_racks])),
            late_hosts: rng.pick(&[0, 1, 2]),
            imbalance: Imbalance::None,
        }
    }

    /// Enlarges a rack, or else up to m hosts, until they have about half of the nodes or more.
    pub fn unbalance(&mut self, rng: &mut SimRng) {
        self.nodes_per_host = 1;
        if self.racks.is_some() {
            let hosts = rng.between(self.pod_hosts / 3, self.pod_hosts * 2 / 3);
            self.pod_hosts += hosts;
            self.imbalance = Imbalance::LargeRack { hosts };
        } else {
            let hosts = rng.between(1, self.code.m.into());
            let extra_nodes = self.pod_hosts / hosts - rng.between(0, 1);
            self.imbalance = Imbalance::LargeHosts { hosts, extra_nodes };
        }
    }

    pub fn of_one_stripe(code: ErasureCode, pod_hosts: usize) -> Self {
        Self {
            code,
            stripes: 1,
            pods: 1,
            pod_hosts,
            nodes_per_host: 1,
            racks: None,
            late_hosts: 1,
            imbalance: Imbalance::None,
        }
    }

    /// The addresses of the nodes that form the cluster.
    pub fn initial_nodes(self) -> impl Iterator<Item = NodeAddress> {
        (0..self.nodes_on_first(self.pods * self.pod_hosts)).map(NodeAddress)
    }

    pub fn node_addresses(self) -> impl Iterator<Item = NodeAddress> {
        (0..self.nodes_on_first(self.pods * self.pod_hosts + self.late_hosts)).map(NodeAddress)
    }

    fn nodes_on_first(self, host_count: usize) -> usize {
        let extra_nodes = match self.imbalance {
            Imbalance::LargeHosts { hosts, extra_nodes } => hosts.min(host_count) * extra_nodes,
            Imbalance::None | Imbalance::LargeRack { .. } => 0,
        };
        host_count * self.nodes_per_host + extra_nodes
    }

    pub fn host(self, node_address: NodeAddress) -> usize {
        let is_on = |host: &usize| node_address.0 < self.nodes_on_first(host + 1);
        (0..=node_address.0).find(is_on).expect("every host has a node")
    }

    /// The nodes that share a host with this one, and it among them.
    pub fn nodes_of_host(self, node_address: NodeAddress) -> impl Iterator<Item = NodeAddress> {
        self.node_addresses().filter(move |&it| self.host(it) == self.host(node_address))
    }

    pub fn rack(self, node_address: NodeAddress) -> Option<usize> {
        let in_first_rack = match self.imbalance {
            Imbalance::LargeRack { hosts } => hosts,
            Imbalance::None | Imbalance::LargeHosts { .. } => 0,
        };
        self.racks.map(|racks| self.host(node_address).saturating_sub(in_first_rack) % racks)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cluster::{ClusterMap, MapVersion, NodeId, VersionRange};

    use crate::run::draw_scenario;

    fn first_map(seed: u64) -> ClusterMap {
        let (scenario, _) = draw_scenario(seed);
        let nodes = scenario.layout.initial_nodes();
        let nodes =
            nodes.map(|it| (NodeId(it.0 as u64), scenario.profile(it, VersionRange::SUPPORTED)));
        scenario.bootstrap_config(seed).first_map(&nodes.collect(), seed, MapVersion(1)).unwrap()
    }

    #[test]
    fn most_seeds_have_a_recommended_layout_and_none_a_code_that_is_refused() {
        let maps = Vec::from_iter((0..1000).map(first_map));
        let count = |test: &dyn Fn(&ClusterMap) -> bool| maps.iter().filter(|it| test(it)).count();
        let is_default = |map: &ClusterMap| map.code.to_string() == "6+2";
        let has_parity_nodes = |map: &ClusterMap| map.members.values().any(|it| it.role.is_some());
        let has_racks = |map: &ClusterMap| map.members.values().any(|it| it.profile.rack.is_some());
        assert_eq!(count(&|it| it.code.k <= it.code.m), 0);
        assert!(count(&|it| it.code.k >= 4 && it.code.k >= it.code.m + 2) > 580);
        assert!(count(&is_default) > 300);
        assert!(count(&|it| is_default(it) && has_parity_nodes(it)) > 50);
        assert!(count(&|it| is_default(it) && has_parity_nodes(it) && has_racks(it)) > 10);
        let codes = BTreeSet::from_iter(maps.iter().map(|it| it.code.to_string()));
        assert_eq!(codes.len(), super::CODE_SHARES.len());
    }
}
