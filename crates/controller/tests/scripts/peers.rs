//! Each node exchanges deltas with few peers, while its rebuild still reads from many.
//!
//! `cargo test -p stripewell-controller peers:: -- --show-output` prints the figures of `journal/089`.

use std::collections::{BTreeMap, BTreeSet};

use cluster::*;
use stripewell_controller::*;

use crate::rig::ProcessState::Killed;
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
    /// The share of all sets of m+1 = 3 hosts that hold three lanes of some stripe.
    fatal_triples: f64,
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
        let hosts = shared.len();
        Self {
            peers_per_turn: mean(peers_per_turn),
            rebuild_sources: mean(shared.values().map(|it| (it.len() - 1) as f64)),
            busiest_source: mean(busiest_source),
            fatal_triples: (6 * triples.len()) as f64 / (hosts * (hosts - 1) * (hosts - 2)) as f64,
        }
    }
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

/// With lanes placed at random, a node in a pod of 24 would have 17 peers in a turn.
#[track_caller]
fn assert_few_peers(when: &str, cluster: &TestCluster, most: f64) {
    let figures = LayoutFigures::of(&cluster.map());
    println!("{when}: {figures:.2?}");
    assert_even(&cluster.map());
    assert!(figures.peers_per_turn <= most, "{when}: {figures:.2?}");
    assert!(
        figures.rebuild_sources >= 16.0 && figures.busiest_source <= 0.7,
        "{when}: {figures:.2?}"
    );
}

fn pod_of_24(racks: Option<usize>) -> TestCluster {
    TestCluster::formed(SIX_TWO, (0..24).map(|n| profile(n, 1, racks)))
}

#[test]
fn a_new_cluster_has_few_peers_and_wide_rebuilds() {
    for (nodes, per_host, racks) in [
        (24, 1, None),
        (24, 1, Some(4)),
        (24, 1, Some(12)),
        (24, 1, Some(7)),
        (25, 1, Some(6)),
        (96, 4, Some(8)),
        (96, 4, None),
        (97, 4, None),
    ] {
        let cluster = TestCluster::formed(SIX_TWO, (0..nodes).map(|n| profile(n, per_host, racks)));
        assert_few_peers(
            &format!("{nodes} nodes, {per_host} a host, {racks:?} racks"),
            &cluster,
            8.5,
        );
        assert!(per_host > 1 || LayoutFigures::of(&cluster.map()).fatal_triples < 0.5);
    }
}

#[test]
fn peers_stay_few_through_deaths_replacements_drains_and_joins() {
    for racks in [None, Some(12)] {
        let mut cluster = pod_of_24(racks);
        for node in 0..24 {
            cluster.set([node], Killed);
            cluster.settle();
            if node == 0 {
                assert_few_peers("after a death", &cluster, 9.5);
            }
            cluster.restart(node);
            cluster.settle();
        }
        assert_few_peers("with every node replaced", &cluster, 11.0);

        for node in 0..2 {
            cluster.admin_request(AdminRequest::Drain { address: format!("n{node}:7000") });
        }
        cluster.settle();
        assert_few_peers("after two drains", &cluster, 11.5);

        (24..32).for_each(|n| cluster.start(profile(n, 1, racks)));
        cluster.settle();
        assert_few_peers("after eight joins", &cluster, 12.5);
    }
}

#[test]
fn a_cluster_that_grows_into_a_pod_has_few_peers() {
    let mut cluster = TestCluster::formed(SIX_TWO, (0..10).map(|n| profile(n, 1, None)));
    for _ in 10..24 {
        cluster.join();
        cluster.settle();
    }
    assert_few_peers("grown from 10 nodes to 24", &cluster, 12.5);
}

#[test]
fn a_replaced_host_of_four_nodes_has_few_peers() {
    let mut cluster = TestCluster::formed(SIX_TWO, (0..96).map(|n| profile(n, 4, Some(12))));
    cluster.set(0..4, Killed);
    cluster.settle();
    assert_few_peers("without the host", &cluster, 10.0);
    (0..4).for_each(|node| _ = cluster.restart(node));
    cluster.settle();
    assert_few_peers("with its replacement", &cluster, 10.0);
}
