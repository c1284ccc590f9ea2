//! Where a new cluster's lanes go.

use std::collections::{BTreeMap, BTreeSet};

use cluster::*;
use status::*;
use stripewell_controller::*;

use crate::rig::*;

fn form_with(
    bootstrap: BootstrapConfig,
    per_host: usize,
    racks: Option<usize>,
) -> Result<ClusterMap, BootstrapError> {
    let nodes = (0..bootstrap.nodes).map(|n| (NodeId(n as u64), profile(n, per_host, racks)));
    bootstrap.first_map(&nodes.collect(), 7, MapVersion(1))
}

fn form(nodes: usize, per_host: usize, racks: Option<usize>) -> ClusterMap {
    form_with(bootstrap_config(FOUR_TWO, nodes), per_host, racks).unwrap()
}

#[test]
fn nothing_else_in_a_map_or_its_status_depends_on_the_hash_key() {
    let [one, other] = [0x1234_5678, 0x8765_4321].map(|hash_key| {
        let map =
            form_with(BootstrapConfig { hash_key, ..bootstrap_config(FOUR_TWO, 12) }, 1, None)
                .unwrap();
        assert_eq!(map.seed, hash_key);
        map
    });
    assert_eq!(ClusterStatus::of_map(&one), ClusterStatus::of_map(&other));
    assert_eq!(ClusterMap { seed: other.seed, ..one }, other);
}

#[test]
fn every_size_is_even_and_spread_over_its_racks() {
    let fleets = [
        // Nodes, nodes to a host, racks, and the most lanes of a stripe in one rack.
        (6, 1, None, 1),
        (6, 1, Some(3), 2),
        (7, 1, None, 1),
        (8, 1, None, 1),
        (8, 1, Some(4), 2),
        (24, 1, Some(6), 1),
        (24, 1, Some(7), 1),
        (24, 4, None, 1),
        (25, 1, Some(6), 2),
        (240, 1, Some(12), 1),
        (240, 4, Some(5), 2),
        (1000, 1, None, 1),
        (1000, 1, Some(20), 1),
        (1000, 4, Some(10), 1),
    ];
    for (nodes, per_host, racks, per_rack) in fleets {
        println!("{nodes} nodes, {per_host} to a host, in {racks:?} racks");
        let map = form(nodes, per_host, racks);
        assert_eq!(map.validate(), Ok(()));
        assert_eq!(ClusterStatus::of_map(&map).health, Health::Protected);
        assert_even(&map);
        assert_spread(&map, per_rack);
    }
}

#[test]
fn every_code_is_even_with_and_without_spare_nodes() {
    for (k, m, spare) in
        (2..=10_u8).flat_map(|k| (1..k.min(4)).flat_map(move |m| [0, 2].map(|it| (k, m, it))))
    {
        let code = ErasureCode { k, m };
        println!("{code} with {spare} spare");
        assert_even(&form_with(bootstrap_config(code, code.width() + spare), 1, None).unwrap());
    }
}

#[test]
fn every_code_is_even_in_the_narrowest_pods_with_groups() {
    for (k, m) in (2..=10_u8).flat_map(|k| (1..k.min(4)).map(move |m| (k, m))) {
        let code = ErasureCode { k, m };
        for (extra, per_host) in [(0, 1), (1, 1), (0, 2), (1, 2)] {
            println!("{code} with {extra} extra, {per_host} to a host");
            let nodes = 2 * code.width() + extra;
            let map = form_with(bootstrap_config(code, nodes), per_host, None).unwrap();
            assert_even(&map);
            assert_spread(&map, 1);
        }
    }
}

#[test]
fn pods_have_about_the_hosts_that_were_asked_for() {
    let mut pods: BTreeMap<PodId, BTreeSet<_>> = BTreeMap::new();
    for member in form(1000, 4, Some(10)).members.into_values() {
        pods.entry(member.pod).or_default().insert(member.profile.host);
    }
    assert_eq!(pods.values().map(BTreeSet::len).collect::<Vec<_>>(), [25; 10]);
}

#[test]
fn a_nodes_slots_are_one_range() {
    let map = form(240, 1, Some(12));
    let ranges = map.slots.chunk_by(|a, b| map.owner(a.lane).node == map.owner(b.lane).node);
    let owners: BTreeSet<_> = map.slots.iter().map(|range| map.owner(range.lane).node).collect();
    assert_eq!(ranges.count(), owners.len());
}

#[test]
fn the_lanes_of_all_but_one_stripe_have_equal_slots() {
    let map = form_with(bootstrap_config(ErasureCode { k: 6, m: 2 }, 24), 1, None).unwrap();
    let mut counts: BTreeMap<StripeId, BTreeSet<usize>> = BTreeMap::new();
    for range in &map.slots {
        counts.entry(range.lane.stripe).or_default().insert(range.count());
    }
    assert!(counts.values().filter(|counts| counts.len() > 1).count() <= 1);
}

#[test]
fn a_layout_that_cannot_protect_is_refused_with_the_reason() {
    let refusal =
        |per_host, racks| form_with(bootstrap_config(FOUR_TWO, 8), per_host, racks).unwrap_err();
    assert_eq!(refusal(2, None), BootstrapError::Hosts { code: FOUR_TWO, hosts: 4 });
    assert_eq!(refusal(1, Some(2)), BootstrapError::Racks { code: FOUR_TWO, racks: 2, places: 4 });

    let crowded = BootstrapConfig { stripes: Some(5000), ..bootstrap_config(FOUR_TWO, 8) };
    assert_eq!(form_with(crowded, 1, None), Err(BootstrapError::Stripes { most: 4096 }));
}

#[test]
fn more_stripes_than_the_smallest_node_could_afford_after_two_deaths_are_refused() {
    let node = |n| {
        let memory_bytes = (n > 0).then_some(n as u64 * (64 << 20));
        (NodeId(n as u64), NodeProfile { memory_bytes, ..profile(n, 1, None) })
    };
    let check = |stripes| {
        BootstrapConfig { stripes, ..bootstrap_config(FOUR_TWO, 14) }
            .check(&(0..14).map(node).collect())
    };
    assert_eq!(check(None), Ok(()));
    assert_eq!(check(Some(1024)), Ok(()));
    assert_eq!(check(Some(1025)), Err(BootstrapError::Memory { most: 1024 }));
}

#[test]
fn formation_waits_for_a_layout_that_can_protect() {
    let mut cluster = TestCluster::new(bootstrap_config(FOUR_TWO, 6));
    (0..6).for_each(|n| cluster.start(profile(n, 2, None)));
    cluster.run(ms(1000));
    assert_eq!(cluster.status().health, Health::Forming);
    assert!(cluster.status().summary.contains("needs 6 hosts"));

    (6..12).for_each(|n| cluster.start(profile(n, 2, None)));
    cluster.settle();
    assert_even(&cluster.map());
}

/// One plan makes the stopping node an heir, as the only one of its pod, and then hands its places over.
#[test]
fn a_node_may_die_while_the_only_spare_host_of_its_pod_is_stopping() {
    let config = BootstrapConfig { pod_hosts: 7, ..bootstrap_config(FOUR_TWO, 14) };
    let mut cluster = TestCluster::new(config);
    (0..14).for_each(|node| cluster.start(profile(node, 1, None)));
    cluster.settle();
    let holders = Vec::from_iter(cluster.map().stripes[0].nodes().map(|it| it.0 as usize));
    let (stopping, dying) = (holders[0], holders[1]);
    cluster.nodes[stopping].stop_stage = Some(StopStage::Quiet);
    cluster.until("the handover", |it| it.lanes(stopping) == 0);
    cluster.set([dying], ProcessState::Killed);
    cluster.until("the failover", |it| it.lanes(dying) == 0);
    assert_eq!(cluster.lanes(stopping), 0);
}

#[test]
fn a_host_with_two_places_of_a_stripe_hands_them_over_to_two_hosts() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..8).map(keeping));
    cluster.is_relabelled = true;
    cluster.hold_rebuilds(true);
    cluster.set([1], ProcessState::Killed);
    let relabelled = cluster.restart(1);
    cluster.nodes[relabelled].profile.host = "h0".to_owned();
    cluster.run(ms(3000));
    assert!(cluster.status().stripes.iter().any(|it| it.crowded));

    for node in [0, relabelled] {
        cluster.nodes[node].stop_stage = Some(StopStage::Quiet);
    }
    cluster.until("the handover", |it| it.lanes(0) + it.lanes(relabelled) == 0);
    assert!(cluster.status().stripes.iter().all(|it| !it.crowded));
}
