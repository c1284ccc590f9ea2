//! In a wide pod each node exchanges deltas with few peers, while a host's rebuild still reads from many.
//!
//! `cargo test -p stripewell-controller groups:: -- --show-output` prints the figures of `journal/128`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cluster::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use status::{ClusterStatus, Health};
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

/// How many deltas and acknowledgements a busy node sends in one turn.
const MESSAGES_PER_TURN: i32 = 32;

/// What a layout costs, worked out from the map alone.
#[derive(Debug)]
struct LayoutFigures {
    /// How many peers a node sends to in one busy turn, on average. A link that few lanes use is
    /// seldom among them.
    peers_per_turn: f64,
    /// How many hosts send pages when a host is rebuilt, on average.
    rebuild_sources: f64,
    /// The share of a lost host's lanes for which the busiest of them is needed, on average.
    busiest_source: f64,
    /// The share of a lost host's lanes that the busiest sends if each lane is read from the k least busy of its
    /// holders, for the host whose loss is worst.
    busiest_sender: f64,
    /// The share of all sets of m+1 = 3 hosts that hold three lanes of some stripe.
    fatal_triples: f64,
    /// The slots of the host that has the most, over the mean.
    busiest_host: f64,
}

impl LayoutFigures {
    fn of(map: &ClusterMap) -> Self {
        let host = |holder: Holder| map.members[&holder.node].profile.host.as_str();
        let mut links: BTreeMap<NodeId, BTreeMap<NodeId, f64>> = BTreeMap::new();
        let mut shared: BTreeMap<&str, BTreeMap<&str, f64>> = BTreeMap::new();
        let mut triples = BTreeSet::new();
        for stripe in &map.stripes {
            for ((i, a), (j, b)) in
                stripe.placed().flat_map(|a| stripe.placed().map(move |b| (a, b)))
            {
                *shared.entry(host(a)).or_default().entry(host(b)).or_default() += 1.0;
                if (i < map.code.k) != (j < map.code.k) {
                    *links.entry(a.node).or_default().entry(b.node).or_default() += 1.0;
                }
                let all = stripe.placed().map(|(_, c)| [a, b, c].map(host));
                triples.extend(all.filter(|[a, b, c]| a < b && b < c));
            }
        }
        let peers_per_turn = links.values().map(|lanes| {
            let total: f64 = lanes.values().sum();
            lanes.values().map(|it| 1.0 - (1.0 - it / total).powi(MESSAGES_PER_TURN)).sum()
        });
        let busiest_source = shared.iter().map(|(lost, stripes)| {
            let others = stripes.iter().filter(|(other, _)| *other != lost);
            others.map(|(_, &count)| count).fold(0.0, f64::max) / stripes[lost]
        });
        let mut slots = BTreeMap::<_, usize>::new();
        for range in &map.slots {
            *slots.entry(host(map.owner(range.lane))).or_default() += range.count();
        }
        let hosts = shared.len();
        Self {
            peers_per_turn: mean(peers_per_turn),
            rebuild_sources: mean(shared.values().map(|it| (it.len() - 1) as f64)),
            busiest_source: mean(busiest_source),
            busiest_sender: shared.keys().map(|lost| busiest_sender(map, lost)).fold(0.0, f64::max),
            fatal_triples: (6 * triples.len()) as f64 / (hosts * (hosts - 1) * (hosts - 2)) as f64,
            busiest_host: (slots.into_values().max().unwrap() * hosts) as f64
                / f64::from(HashSlot::COUNT),
        }
    }
}

fn busiest_sender(map: &ClusterMap, lost: &str) -> f64 {
    let host = |(_, holder): (u8, Holder)| map.members[&holder.node].profile.host.as_str();
    let stripes = map.stripes.iter().filter(|it| it.placed().map(host).any(|it| it == lost));
    let sources = Vec::from_iter(
        stripes.map(|it| Vec::from_iter(it.placed().map(host).filter(|&it| it != lost))),
    );
    let mut sent = BTreeMap::<&str, usize>::new();
    sources.iter().flatten().for_each(|source| *sent.entry(source).or_default() += 1);
    // A group's stripes follow each other, and the groups must take turns to spare the hosts that they share.
    let mut turns = BTreeMap::<_, usize>::new();
    let mut next_turn = |hosts: &Vec<&'_ str>| {
        let turn =
            turns.entry(BTreeSet::from_iter(hosts.iter().map(|it| it.to_string()))).or_default();
        *turn += 1;
        *turn
    };
    let mut in_turn = Vec::from_iter(sources.iter().map(|hosts| (next_turn(hosts), hosts)));
    in_turn.sort();
    for (_, hosts) in in_turn {
        let spared = hosts.iter().max_by_key(|&it| sent[it]).unwrap();
        sent.entry(spared).and_modify(|count| *count -= 1);
    }
    *sent.values().max().unwrap() as f64 / sources.len() as f64
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

/// A data node has 2 peers and a parity node 6.
const PEERS_AT_HOME: f64 = 3.0;

/// Checks that lanes and memory are even, and peers few. At random, a node in a pod of 24 would have 17 in a turn.
#[track_caller]
fn assert_few_peers(when: &str, cluster: &TestCluster, most: f64) -> LayoutFigures {
    assert_even(&cluster.map());
    assert_few_peers_alone(when, cluster, most)
}

#[track_caller]
fn assert_few_peers_alone(when: &str, cluster: &TestCluster, most: f64) -> LayoutFigures {
    let figures = LayoutFigures::of(&cluster.map());
    println!("{when}, after {} moves: {figures:.2?}", moves(cluster).len());
    assert!(figures.peers_per_turn <= most + 0.01, "{when}: {figures:.2?}");
    figures
}

/// A pod of hosts at 6+2, with 23 lanes a node, as Kestrel's have.
struct Pod {
    cluster: TestCluster,
    per_host: usize,
    racks: Option<usize>,
}

impl Pod {
    fn new(hosts: usize, per_host: usize, racks: Option<usize>) -> Self {
        Self::with_id(0, hosts, per_host, racks)
    }

    fn with_id(draw: u64, hosts: usize, per_host: usize, racks: Option<usize>) -> Self {
        let (nodes, stripes) = (hosts * per_host, Some((23 * 24 * per_host / 8) as u16));
        let config = BootstrapConfig { stripes, ..bootstrap_config(SIX_TWO, nodes) };
        let mut pod = Self { cluster: TestCluster::new(config).with_id(draw), per_host, racks };
        pod.start(0..hosts);
        pod
    }

    fn nodes(&self, hosts: Range<usize>) -> Range<usize> {
        hosts.start * self.per_host..hosts.end * self.per_host
    }

    fn start(&mut self, hosts: Range<usize>) {
        self.nodes(hosts).for_each(|n| self.cluster.start(profile(n, self.per_host, self.racks)));
        self.cluster.settle();
    }

    fn kill(&mut self, hosts: Range<usize>) {
        self.cluster.set(self.nodes(hosts), Killed);
        self.cluster.settle();
    }

    fn drain(&mut self, hosts: Range<usize>) {
        for node in self.nodes(hosts) {
            self.cluster.admin_request(AdminRequest::Drain { address: format!("n{node}:7000") });
        }
        self.cluster.settle();
    }

    /// Settles, with the moves ending in a random order.
    fn settle_at_random(&mut self, rng: &mut SmallRng) {
        for _ in 0..60 {
            self.cluster.nodes.iter_mut().for_each(|node| node.rebuilds = rng.random());
            self.cluster.run(ms(50));
        }
        self.cluster.hold_rebuilds(false);
        self.cluster.settle();
    }

    fn roles(&self) -> BTreeMap<String, Option<Role>> {
        let members = self.cluster.map().members.clone().into_values();
        members.map(|member| (member.profile.client_address, member.role)).collect()
    }
}

#[test]
fn each_server_of_a_new_pod_has_one_parity_node_and_shares_few_groups_with_any_other() {
    for (draw, racks) in (0..8).flat_map(|draw| [None, Some(7), Some(12)].map(|it| (draw, it))) {
        let pod = Pod::with_id(draw, 24, 4, racks);
        let figures = assert_few_peers(&format!("{racks:?} racks"), &pod.cluster, PEERS_AT_HOME);
        assert!(figures.rebuild_sources >= 19.0 && figures.busiest_source <= 0.56, "{figures:?}");
        assert!(figures.busiest_sender <= 0.41, "{figures:?}");
        assert!(figures.fatal_triples <= 0.33 && figures.busiest_host <= 1.05, "{figures:?}");

        let nodes = pod.cluster.status().nodes;
        assert!(nodes.iter().all(|node| node.data_lanes == 0 || node.parity_lanes == 0));
        let hosts = nodes.iter().filter(|node| node.parity_lanes > 0).map(|node| &node.host);
        assert_eq!(hosts.collect::<BTreeSet<_>>().len(), 24);
    }
}

#[test]
#[ignore = "prints the figures of journal/2551"]
fn wider_pods() {
    for (hosts, racks, draw) in [24, 32, 40, 48]
        .into_iter()
        .flat_map(|it| [(it, None, 0), (it, None, 1), (it, Some(8), 0), (it, Some(4), 0)])
    {
        let (nodes, stripes) = (4 * hosts, Some(23 * hosts as u16 / 2));
        let config =
            BootstrapConfig { stripes, pod_hosts: hosts, ..bootstrap_config(SIX_TWO, nodes) };
        let mut pod = Pod { cluster: TestCluster::new(config).with_id(draw), per_host: 4, racks };
        pod.start(0..hosts);
        println!("{hosts} hosts, {racks:?} racks: {:.3?}", LayoutFigures::of(&pod.cluster.map()));
        pod.kill(0..1);
        println!("    one dead: {:.3?}", LayoutFigures::of(&pod.cluster.map()));
    }
}

#[test]
fn a_new_pod_of_any_width_has_few_peers() {
    for (hosts, per_host, racks, most) in [
        (16, 1, None, PEERS_AT_HOME),
        (17, 1, None, 7.5),
        (24, 1, None, PEERS_AT_HOME),
        (24, 1, Some(4), PEERS_AT_HOME),
        (24, 1, Some(7), PEERS_AT_HOME),
        (25, 1, Some(6), 7.0),
        (8, 4, None, PEERS_AT_HOME),
        (9, 4, None, 6.0),
        (24, 4, Some(8), PEERS_AT_HOME),
        (25, 4, None, 4.5),
    ] {
        let when = format!("{hosts} hosts of {per_host}, {racks:?} racks");
        assert_few_peers(&when, &Pod::new(hosts, per_host, racks).cluster, most);
    }
}

#[test]
fn a_narrow_pod_has_no_parity_nodes() {
    let pod = Pod::new(15, 1, None);
    assert!(pod.roles().values().all(Option::is_none));
    assert_even(&pod.cluster.map());
}

#[test]
fn a_replacement_takes_the_dead_hosts_lanes_data_first_and_nothing_else_moves() {
    let shapes = [(1, None), (4, None), (4, Some(8))];
    for (draw, (per_host, racks)) in (0..3).flat_map(|draw| shapes.map(|it| (draw, it))) {
        let mut pod = Pod::with_id(draw, 24, per_host, racks);
        let formed = LayoutFigures::of(&pod.cluster.map());
        for host in 0..4 {
            // The lanes of a host that has only parities go to data nodes, which each gain k peers.
            let map = pod.cluster.map();
            let role = |node: usize| map.members[&NodeId(node as u64)].role.unwrap();
            let has_data = pod.nodes(host..host + 1).any(|it| role(it).kind == LaneKind::Data);
            pod.kill(host..host + 1);
            assert_few_peers("without a host", &pod.cluster, if has_data { 5.5 } else { 7.25 });
            let earlier = moves(&pod.cluster);
            // Its replacement is in the same rack.
            pod.start(host + 24..host + 25);

            let fill = &moves(&pod.cluster) - &earlier;
            assert!(fill.len() <= 24 * per_host, "{} moves", fill.len());
            let began = |kind| {
                let of_kind = fill.iter().filter(move |(lane, _)| SIX_TWO.kind(lane.place) == kind);
                of_kind.map(|&(_, began)| began)
            };
            let last_data = began(LaneKind::Data).max();
            // A lane of either kind that crowds a rack goes sooner still.
            assert!(
                racks.is_some() || began(LaneKind::Parity).all(|began| Some(began) > last_data)
            );
            let figures = assert_few_peers("with its replacement", &pod.cluster, PEERS_AT_HOME);
            assert!(figures.fatal_triples <= formed.fatal_triples + 0.001);
        }
    }
}

#[test]
fn groups_follow_drains_and_joins() {
    (0..8).for_each(follow_drains_and_joins);
}

fn follow_drains_and_joins(draw: u64) {
    let mut pod = Pod::with_id(draw, 24, 4, None);
    for (host, most) in [(0, 5.5), (1, PEERS_AT_HOME), (2, 5.5)] {
        pod.drain(host..host + 1);
        assert_even(&pod.cluster.map());
        assert_few_peers_alone("after a drain", &pod.cluster, most);
    }
    let drain_moves = moves(&pod.cluster).len();
    for (host, most) in (24..30).zip([PEERS_AT_HOME, 4.5].into_iter().cycle()) {
        let earlier = moves(&pod.cluster).len();
        pod.start(host..host + 1);
        assert_even(&pod.cluster.map());
        assert_few_peers_alone("after a join", &pod.cluster, most);
        let moved = (moves(&pod.cluster).len() - earlier) as f64;
        assert!(moved <= 2.4 * 4.0 * 23.0, "{moved} moves, where a host has 4 x 23 lanes");
    }
    let moved = moves(&pod.cluster).len() - drain_moves;
    assert!(moved <= 6 * 2 * 4 * 23, "{moved} moves are over twice the lanes of six hosts");
    let mut maps = pod.cluster.stored.iter().map(|(_, map)| ClusterStatus::of_map(map));
    assert!(maps.all(|status| status.health == Health::Protected));
}

#[test]
fn a_cluster_that_grows_into_a_wide_pod_forms_groups() {
    for (founders, per_host) in [(10, 1), (8, 4)] {
        let mut pod = Pod::new(founders, per_host, None);
        for host in founders..24 {
            pod.start(host..host + 1);
            assert_even(&pod.cluster.map());
        }
        assert_few_peers(&format!("grown from {founders} hosts"), &pod.cluster, 3.1);
    }
}

#[test]
fn hosts_that_have_been_away_together_each_get_their_own_roles_back() {
    let mut pod = Pod::new(25, 4, None);
    let (roles, map) = (pod.roles(), pod.cluster.map());
    pod.cluster.hold_rebuilds(true);
    pod.cluster.set(pod.nodes(2..12), Paused);
    pod.cluster.run(ms(2000));
    assert_ne!(pod.roles(), roles);
    pod.cluster.set(pod.nodes(2..12), Running);
    pod.cluster.run(ms(1000));
    pod.cluster.hold_rebuilds(false);
    pod.cluster.settle();
    assert_eq!(pod.roles(), roles);
    assert_eq!(moves(&pod.cluster).len(), 0);
    let groups = |map: &ClusterMap| Vec::from_iter(map.stripes.iter().map(|it| it.group));
    assert_eq!(groups(&pod.cluster.map()), groups(&map));
}

#[test]
fn lanes_that_are_on_each_others_hosts_get_home_in_a_pod_with_few_to_spare() {
    for first in [0, 6, 12, 18] {
        let config = BootstrapConfig { stripes: Some(48), ..bootstrap_config(FOUR_TWO, 24) };
        let mut pod = Pod { cluster: TestCluster::new(config), per_host: 3, racks: None };
        pod.start(0..8);
        pod.start(8..10);
        for node in first..first + 6 {
            pod.cluster.admin_request(AdminRequest::Drain { address: format!("n{node}:7000") });
            pod.cluster.settle();
        }
        let nodes = pod.cluster.status().nodes;
        assert!(nodes.iter().all(|node| node.data_lanes == 0 || node.parity_lanes == 0));
        assert_few_peers("at 4+2", &pod.cluster, 8.0 / 3.0);
    }
}

#[test]
fn every_lane_gets_home_in_whatever_order_the_moves_end() {
    for seed in 0..30 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let config = BootstrapConfig { stripes: Some(48), ..bootstrap_config(FOUR_TWO, 24) };
        let mut pod = Pod { cluster: TestCluster::new(config), per_host: 3, racks: None };
        pod.start(0..8);
        for node in pod.nodes(8..10) {
            pod.cluster.start(profile(node, 3, None));
            pod.cluster.run(ms(rng.random_range(0..150)));
        }
        pod.settle_at_random(&mut rng);
        let first = rng.random_range(0..7);
        for node in pod.nodes(first..first + 2) {
            pod.cluster.admin_request(AdminRequest::Drain { address: format!("n{node}:7000") });
            pod.settle_at_random(&mut rng);
        }
        assert_few_peers(&format!("seed {seed}"), &pod.cluster, 8.0 / 3.0);
    }
}
