//! A cluster that writes have filled to the nodes' own limits repairs any two hosts, however unequal its hosts are.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cluster::{ClusterMap, ErasureCode, NodeId, NodeProfile};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stripewell_controller::{AdminReply, AdminRequest, BootstrapConfig};

use crate::rig::*;

const GIB: u64 = 1 << 30;
/// Stripes are filled in turn, by this much for each slot of a lane.
const SLOT_STEP_BYTES: u64 = 4 << 10;

#[derive(Clone, Copy, Debug)]
struct Host {
    nodes: usize,
    node_gib: u64,
    rack: Option<usize>,
}

fn hosts(count: usize, nodes: usize, node_gib: u64) -> Vec<Host> {
    vec![Host { nodes, node_gib, rack: None }; count]
}

fn formed(code: ErasureCode, hosts: &[Host]) -> TestCluster {
    let nodes = hosts.iter().enumerate().flat_map(|(index, host)| vec![(index, host); host.nodes]);
    let profiles = Vec::from_iter(nodes.enumerate().map(|(node, (index, host))| NodeProfile {
        host: format!("h{index}"),
        rack: host.rack.map(|rack| format!("r{rack}")),
        memory_bytes: Some(host.node_gib * GIB),
        ..profile(node, 1, None)
    }));
    TestCluster::formed(code, profiles.into_iter())
}

/// The length of each lane of each stripe, once writes have gone on until all are refused. A data lane grows until
/// its owner or a parity refuses, and a parity is as long as the longest.
fn lengths_when_full(map: &ClusterMap) -> Vec<Vec<u64>> {
    let limits_of = |&node: &NodeId| (node, capacity::growth_limits(map, node));
    let mut left = BTreeMap::from_iter(map.members.keys().map(limits_of));
    let weights = map.stripe_weights();
    let mut lengths = Vec::from_iter(map.stripes.iter().map(|it| vec![0; it.code.k.into()]));
    let mut has_grown = true;
    while std::mem::take(&mut has_grown) {
        for ((stripe, lanes), &weight) in map.stripes.iter().zip(&mut lengths).zip(&weights) {
            let holders = Vec::from_iter(stripe.placed().map(|(_, it)| it.node));
            let (owners, parities) = holders.split_at(lanes.len());
            let step = SLOT_STEP_BYTES * u64::from(weight);
            for (place, owner) in owners.iter().enumerate() {
                let length = lanes[place] + step;
                let parity_step = length.saturating_sub(*lanes.iter().max().unwrap());
                let parity_has_room = |it| {
                    let room: &capacity::GrowthLimits = &left[it];
                    room.total_bytes.min(room.parity_bytes) >= parity_step
                        && room.lane_bytes >= length
                };
                if left[owner].total_bytes >= step
                    && left[owner].lane_bytes >= length
                    && parities.iter().all(parity_has_room)
                {
                    lanes[place] = length;
                    left.get_mut(owner).unwrap().total_bytes -= step;
                    for parity in parities {
                        left.get_mut(parity).unwrap().total_bytes -= parity_step;
                        left.get_mut(parity).unwrap().parity_bytes -= parity_step;
                    }
                    has_grown = true;
                }
            }
        }
    }
    for lanes in &mut lengths {
        lanes.resize(map.code.width(), *lanes.iter().max().unwrap());
    }
    lengths
}

/// Returns the part of the nodes' memory that the lanes take.
fn fill(cluster: &mut TestCluster) -> f64 {
    fill_to(cluster, 100)
}

fn fill_to(cluster: &mut TestCluster, percent: u64) -> f64 {
    let map = cluster.map();
    let mut lengths = lengths_when_full(&map);
    lengths.iter_mut().flatten().for_each(|length| *length = *length * percent / 100);
    for node in &mut cluster.nodes {
        node.lane_lengths.clone_from(&lengths);
        node.count_memory();
    }
    cluster.run(ms(1500));
    let memory_bytes: u64 = map.members.values().filter_map(|it| it.profile.memory_bytes).sum();
    lengths.iter().flatten().sum::<u64>() as f64 / memory_bytes as f64
}

fn kill_hosts(cluster: &mut TestCluster, hosts: &[usize]) {
    let is_lost = |host: &String| hosts.iter().any(|index| *host == format!("h{index}"));
    let nodes = (0..cluster.nodes.len()).filter(|&it| is_lost(&cluster.nodes[it].profile.host));
    cluster.set(Vec::from_iter(nodes), ProcessState::Killed);
}

/// Loses two hosts of a full cluster, together and one after the other. Returns how full it was.
fn check_repair(code: ErasureCode, hosts: &[Host], lost: [usize; 2]) -> f64 {
    let mut fullness = 0.0;
    for at_once in [2, 1] {
        let mut cluster = formed(code, hosts);
        fullness = fill(&mut cluster);
        println!("{code} is {fullness:.2} full, and loses {lost:?} by {at_once} of {hosts:?}");
        for lost in lost.chunks(at_once) {
            kill_hosts(&mut cluster, lost);
            cluster.settle();
        }
    }
    fullness
}

#[test]
fn a_full_cluster_of_two_sizes_repairs_its_two_largest_hosts() {
    for (code, small, large, least_fullness) in [
        (SIX_TWO, hosts(5, 1, 1), hosts(5, 1, 2), 0.40),
        (SIX_TWO, hosts(5, 1, 3), hosts(5, 1, 4), 0.52),
        (SIX_TWO, hosts(8, 1, 1), hosts(4, 1, 2), 0.48),
        (FOUR_TWO, hosts(7, 1, 1), hosts(3, 1, 4), 0.32),
        (SIX_TWO, hosts(8, 1, 1), hosts(2, 7, 1), 0.26),
        (SIX_TWO, hosts(6, 2, 1), hosts(6, 4, 1), 0.48),
    ] {
        let hosts = [small, large].concat();
        let fullness = check_repair(code, &hosts, [hosts.len() - 2, hosts.len() - 1]);
        assert!(fullness >= least_fullness, "the cluster took too little data");
    }
}

/// Some hosts of up to three kinds, perhaps in racks, and two of them to lose.
fn random_fleet(rng: &mut SmallRng) -> (ErasureCode, Vec<Host>, [usize; 2]) {
    let code = *[FOUR_TWO, SIX_TWO].choose(rng).unwrap();
    let mut racks = Vec::new();
    if rng.random_bool(0.4) {
        // Any rack can lose two hosts, and still hold its lanes.
        for rack in 0..code.width() / 2 + rng.random_range(0..2) {
            racks.extend(vec![Some(rack); rng.random_range(4..7)]);
        }
    } else {
        racks.resize(code.width() + rng.random_range(2..9), None);
    }
    let kinds = [(); 3].map(|()| (rng.random_range(1..4), rng.random_range(1..5)));
    let hosts = Vec::from_iter(racks.into_iter().map(|rack| {
        let &(nodes, node_gib) = kinds.choose(rng).unwrap();
        Host { nodes, node_gib, rack }
    }));
    let mut candidates = Vec::from_iter(0..hosts.len());
    if rng.random_bool(0.7) {
        candidates.sort_by_key(|&it| Reverse(hosts[it].nodes as u64 * hosts[it].node_gib));
        candidates.truncate(3);
    }
    let lost = candidates.choose_multiple_array(rng).unwrap();
    (code, hosts, lost)
}

fn check_random_fleets(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let (code, hosts, lost) = random_fleet(&mut SmallRng::seed_from_u64(seed));
        check_repair(code, &hosts, lost);
    }
}

#[test]
fn a_full_cluster_of_any_hosts_and_racks_repairs_any_two() {
    check_random_fleets(0..8);
}

/// In these fleets the first heirs fill the only nodes that the last lost lanes may go to.
#[test]
fn whole_lanes_make_way_for_lost_ones_that_have_no_room() {
    check_random_fleets([3, 24, 25, 50]);
}

/// Each of these fleets has k+m large hosts, and spares of half their size or less.
#[test]
fn a_full_fleet_whose_spare_hosts_are_small_repairs_any_two() {
    check_random_fleets([17, 46, 124]);
}

#[test]
#[ignore = "it takes a quarter of an hour"]
fn many_full_clusters_repair_any_two_hosts() {
    check_random_fleets(0..400);
}

#[test]
fn a_full_cluster_with_a_few_lanes_on_each_node_repairs_two_hosts() {
    for stripes in [6, 7, 10, 11, 15] {
        let config = BootstrapConfig { stripes: Some(stripes), ..bootstrap_config(FOUR_TWO, 10) };
        let mut cluster = TestCluster::new(config);
        for node in 0..10 {
            cluster.start(NodeProfile { memory_bytes: Some(GIB), ..profile(node, 1, None) });
        }
        cluster.settle();
        println!("{stripes} stripes are {:.2} full", fill(&mut cluster));
        cluster.set(vec![0, 6], ProcessState::Killed);
        cluster.settle();
    }
}

#[test]
fn the_limit_on_writes_neither_falls_nor_rises_while_a_host_is_missing() {
    for lost in [0, 11] {
        let mut cluster = formed(SIX_TWO, &[hosts(8, 1, 1), hosts(4, 1, 2)].concat());
        let before = data_bytes(&cluster);
        kill_hosts(&mut cluster, &[lost]);
        cluster.settle();
        let change = data_bytes(&cluster) / before;
        assert!((0.97..1.03).contains(&change), "without host {lost}: {change:.3}");
    }
}

/// Pods whose small hosts can take their part in a rebuild only if the large ones are far from full.
fn pods_with_small_spares() -> [(ErasureCode, Vec<Host>, Vec<Host>); 4] {
    [
        (SIX_TWO, hosts(8, 1, 4), hosts(1, 1, 1)),
        (SIX_TWO, hosts(8, 1, 4), hosts(3, 1, 1)),
        (SIX_TWO, hosts(9, 1, 4), hosts(1, 1, 1)),
        (FOUR_TWO, hosts(6, 3, 1), hosts(1, 1, 1)),
    ]
}

/// Adds hosts of one node each.
fn join(cluster: &mut TestCluster, hosts: &[Host]) {
    for host in hosts {
        let profile = profile(cluster.nodes.len(), 1, None);
        cluster.start(NodeProfile { memory_bytes: Some(host.node_gib * GIB), ..profile });
        let lengths = cluster.nodes[0].lane_lengths.clone();
        cluster.nodes.last_mut().unwrap().lane_lengths = lengths;
    }
    cluster.settle();
    cluster.run(ms(3000));
}

fn data_bytes(cluster: &TestCluster) -> f64 {
    let map = cluster.map();
    lengths_when_full(&map).iter().flat_map(|it| &it[..map.code.k.into()]).sum::<u64>() as f64
}

#[test]
fn small_hosts_do_not_lower_the_limit_of_a_pod_whose_data_needs_it() {
    for (code, large, small) in pods_with_small_spares() {
        let mut cluster = formed(code, &large);
        let before = data_bytes(&cluster);
        fill_to(&mut cluster, 50);
        join(&mut cluster, &small);
        let change = data_bytes(&cluster) / before;
        assert!(change > 0.95, "{small:?} beside {large:?}: {change:.2}");
    }
}

#[test]
fn a_full_pod_repairs_with_small_hosts_that_it_formed_with_or_that_joined_in_time() {
    for (code, large, small) in pods_with_small_spares() {
        let spares = (large.len() + small.len() - code.width()).min(2);
        let all_small = vec![small[0]; large.len() + small.len()];
        let gain = even_slot_bytes(code, &[&large[..], &small].concat())
            / even_slot_bytes(code, &all_small);
        assert!(gain > 0.97, "{large:?} beside {small:?} hold {gain:.2} times as much");
        let mut grown = formed(code, &large);
        fill_to(&mut grown, 10);
        join(&mut grown, &small);
        for mut cluster in [formed(code, &[large, small].concat()), grown] {
            fill(&mut cluster);
            kill_hosts(&mut cluster, &[0, 1][..spares]);
            cluster.settle();
        }
    }
}

/// What each slot takes by the time that the first lane refuses even keys.
fn even_slot_bytes(code: ErasureCode, hosts: &[Host]) -> f64 {
    let map = formed(code, hosts).map();
    let stripes = lengths_when_full(&map).into_iter().zip(map.stripe_weights());
    let bytes = stripes.map(|(lanes, slots)| lanes.iter().min().unwrap() / u64::from(slots));
    bytes.min().unwrap() as f64
}

#[test]
fn a_pod_of_many_sizes_holds_more_than_one_of_its_smallest_hosts() {
    let mixed = [hosts(3, 1, 2), hosts(3, 2, 2), hosts(1, 1, 3), hosts(1, 1, 4), hosts(1, 1, 6)];
    let mixed = mixed.concat();
    let gain = even_slot_bytes(FOUR_TWO, &mixed) / even_slot_bytes(FOUR_TWO, &hosts(9, 1, 2));
    println!("gain {gain}");
    assert!(gain >= 1.0, "larger hosts hold {gain:.2} times as much");
    check_repair(FOUR_TWO, &mixed, [7, 8]);
}

#[test]
fn no_fleet_holds_much_less_than_if_all_its_hosts_were_the_smallest() {
    for seed in 0..8 {
        let (code, hosts, _) = random_fleet(&mut SmallRng::seed_from_u64(seed));
        let smallest = hosts.iter().min_by_key(|it| it.nodes as u64 * it.node_gib).unwrap();
        let shrunk = Vec::from_iter(hosts.iter().map(|it| Host { rack: it.rack, ..*smallest }));
        let gain = even_slot_bytes(code, &hosts) / even_slot_bytes(code, &shrunk);
        assert!(gain > 0.97, "seed {seed}: larger hosts hold {gain:.2} times as much");
    }
}

/// The small host would have to hold a lane of every stripe, which is over three times its memory.
#[test]
#[should_panic(expected = "are not repaired")]
fn known_bug_a_small_host_that_joins_a_full_pod_cannot_repair_a_second_death() {
    let mut cluster = formed(SIX_TWO, &hosts(9, 1, 4));
    fill(&mut cluster);
    join(&mut cluster, &hosts(1, 1, 1));
    kill_hosts(&mut cluster, &[0, 1]);
    cluster.run(ms(30_000));
    assert!(!cluster.map().whole_pods().is_empty(), "some stripes are not repaired");
}

#[test]
fn a_drain_is_refused_if_it_would_take_the_room_for_rebuilds() {
    let mut cluster = formed(SIX_TWO, &hosts(12, 1, 1));
    fill_to(&mut cluster, 99);
    let address = cluster.nodes[0].profile.client_address.clone();
    let request = || AdminRequest::Drain { address: address.clone() };
    let reply = cluster.admin_request(request());
    assert!(matches!(reply, AdminReply::Refused(why) if why.contains("to rebuild two hosts")));

    join(&mut cluster, &hosts(1, 1, 1));
    assert!(matches!(cluster.admin_request(request()), AdminReply::Draining { .. }));
}

/// Returns whether the drain was accepted.
fn begin_drain(cluster: &mut TestCluster, node: usize) -> bool {
    let address = cluster.nodes[node].profile.client_address.clone();
    !matches!(cluster.admin_request(AdminRequest::Drain { address }), AdminReply::Refused(_))
}

/// Returns whether the drain was accepted, and if so lets it end.
fn drain(cluster: &mut TestCluster, node: usize) -> bool {
    if !begin_drain(cluster, node) {
        return false;
    }
    cluster.run(ms(20_000));
    assert!(!cluster.map().lane_counts().contains_key(&cluster.nodes[node].id));
    true
}

fn cancel_drain(cluster: &mut TestCluster, node: usize) {
    let address = cluster.nodes[node].profile.client_address.clone();
    cluster.admin_request(AdminRequest::CancelDrain { address });
    cluster.run(ms(20_000));
}

#[test]
fn a_small_host_counts_again_when_its_drain_is_cancelled() {
    let mut cluster = formed(FOUR_TWO, &[hosts(7, 1, 2), hosts(1, 1, 1)].concat());
    fill_to(&mut cluster, 88);
    let before = data_bytes(&cluster);
    assert!(drain(&mut cluster, 7));
    cancel_drain(&mut cluster, 7);
    let gain = data_bytes(&cluster) / before;
    assert!(gain < 1.05, "the limit has risen {gain:.2} times");
}

/// Seven large hosts have too much data for an eighth, small one to count.
fn check_room_after_a_cancelled_drain(node: usize) {
    let mut cluster = formed(FOUR_TWO, &hosts(7, 1, 2));
    fill_to(&mut cluster, 52);
    join(&mut cluster, &hosts(1, 1, 1));
    let before = data_bytes(&cluster);
    assert!(drain(&mut cluster, node));
    cancel_drain(&mut cluster, node);
    let left = data_bytes(&cluster) / before;
    assert!(left > 0.95, "the pod keeps {left:.2} of its room");
}

#[test]
fn a_cancelled_drain_of_a_large_host_does_not_make_a_small_one_count() {
    check_room_after_a_cancelled_drain(0);
}

#[test]
#[should_panic(expected = "of its room")]
fn known_bug_a_small_host_begins_to_count_when_its_own_drain_is_cancelled() {
    check_room_after_a_cancelled_drain(7);
}

#[test]
fn a_drain_is_refused_for_room_while_its_node_is_away_too() {
    let mut cluster = formed(FOUR_TWO, &hosts(10, 1, 1));
    fill_to(&mut cluster, 94);
    cluster.hold_rebuilds(true);
    kill_hosts(&mut cluster, &[0]);
    cluster.run(ms(1500));
    let address = cluster.nodes[0].profile.client_address.clone();
    let reply = cluster.admin_request(AdminRequest::Drain { address });
    assert!(matches!(&reply, AdminReply::Refused(why) if why.contains("% full")), "{reply:?}");
}

#[test]
fn smaller_hosts_replace_a_dead_one_only_as_far_as_the_data_allows() {
    for (percent_full, hosts_to_replace_it) in [(30, 1), (92, 2)] {
        let mut cluster = formed(FOUR_TWO, &hosts(8, 1, 2));
        let before = data_bytes(&cluster);
        fill_to(&mut cluster, percent_full);
        kill_hosts(&mut cluster, &[7]);
        cluster.settle();
        for _ in 0..hosts_to_replace_it {
            assert_eq!(cluster.map().settings.departures.len(), 1);
            join(&mut cluster, &hosts(1, 1, 1));
            let fullness = percent_full as f64 * before / data_bytes(&cluster);
            assert!(fullness < 97.0, "a join has made the pod {fullness:.0}% full");
        }
        assert_eq!(cluster.map().settings.departures.len(), 0);
    }
}

#[test]
fn a_drained_node_that_is_rebooted_replaces_no_dead_one() {
    let mut cluster = formed(FOUR_TWO, &hosts(10, 1, 1));
    kill_hosts(&mut cluster, &[0]);
    cluster.settle();
    assert!(drain(&mut cluster, 1));
    kill_hosts(&mut cluster, &[1]);
    cluster.settle();
    cluster.start(cluster.nodes[1].profile.clone());
    cluster.settle();
    assert_eq!(cluster.status().departed.len(), 1);
}

#[test]
#[should_panic(expected = "a join has made the pod")]
fn known_bug_a_smaller_node_at_a_dead_ones_address_can_make_a_pod_full() {
    let mut cluster = formed(FOUR_TWO, &hosts(8, 1, 2));
    let before = data_bytes(&cluster);
    fill_to(&mut cluster, 92);
    kill_hosts(&mut cluster, &[7]);
    cluster.settle();
    cluster.start(NodeProfile { memory_bytes: Some(GIB), ..cluster.nodes[7].profile.clone() });
    cluster.settle();
    let fullness = 92.0 * before / data_bytes(&cluster);
    assert!(fullness < 97.0, "a join has made the pod {fullness:.0}% full");
}

#[test]
fn a_drain_waits_until_the_nodes_have_said_how_full_they_are() {
    let mut cluster = formed(FOUR_TWO, &hosts(10, 1, 1));
    fill_to(&mut cluster, 94);
    cluster.restart_controllers();
    for _ in 0..20 {
        assert!(!drain(&mut cluster, 0));
        cluster.run(ms(50));
    }
}

#[test]
fn a_drain_just_after_a_death_counts_the_dead_nodes_lanes() {
    let mut cluster = formed(FOUR_TWO, &hosts(12, 1, 1));
    fill_to(&mut cluster, 94);
    assert!(!drain(&mut cluster, 0));
    cluster.hold_rebuilds(true);
    // The heirs report no lane that they have inherited.
    cluster.nodes.iter_mut().for_each(|node| node.lane_lengths.clear());
    kill_hosts(&mut cluster, &[5]);
    cluster.restart_controllers();
    for _ in 0..20 {
        cluster.run(ms(200));
        assert!(!begin_drain(&mut cluster, 0));
    }
}

/// Drains one node of four on a host that the pod needs as a spare. Writes then fill the pod, and two other hosts die.
fn repairs_with_a_partly_drained_host(percent_full: u64) -> bool {
    let mut cluster = formed(FOUR_TWO, &hosts(8, 4, 1));
    fill_to(&mut cluster, percent_full);
    assert!(drain(&mut cluster, 0));
    fill(&mut cluster);
    cluster.set([0], ProcessState::Killed);
    cluster.settle();
    kill_hosts(&mut cluster, &[1, 2]);
    cluster.run(ms(15_000));
    !cluster.map().whole_pods().is_empty()
}

#[test]
fn a_partly_drained_host_stays_a_spare_if_the_data_fits() {
    assert!(repairs_with_a_partly_drained_host(63));
}

#[test]
#[should_panic(expected = "are not repaired")]
fn known_bug_a_partly_drained_host_of_a_full_pod_is_no_spare() {
    assert!(repairs_with_a_partly_drained_host(80), "some stripes are not repaired");
}

#[test]
fn a_host_that_is_drained_node_by_node_never_makes_its_pod_full() {
    for percent in [24, 48, 72] {
        let mut cluster = formed(FOUR_TWO, &hosts(8, 4, 1));
        let held_bytes = data_bytes(&cluster) * percent as f64 / 100.0;
        fill_to(&mut cluster, percent);
        for node in 0..4 {
            assert!(drain(&mut cluster, node));
            let fullness = held_bytes / data_bytes(&cluster);
            assert!(fullness < 0.93, "a pod at {percent}% is {fullness:.2} full after node {node}");
        }
    }
}

fn in_racks(count: usize, racks: usize) -> Vec<Host> {
    Vec::from_iter((0..count).map(|it| Host { nodes: 1, node_gib: 1, rack: Some(it % racks) }))
}

#[test]
fn drained_nodes_that_still_run_do_not_count_towards_the_limit_on_writes() {
    for (hosts, drained, lost) in
        [(hosts(10, 1, 1), [0, 1], [2, 3]), (in_racks(18, 3), [0, 3], [6, 9])]
    {
        let mut cluster = formed(FOUR_TWO, &hosts);
        assert!(drained.iter().all(|&node| drain(&mut cluster, node)));
        let staying = hosts.iter().enumerate().filter(|(index, _)| !drained.contains(index));
        let staying = Vec::from_iter(staying.map(|(_, &host)| host));
        let gain = data_bytes(&cluster) / data_bytes(&formed(FOUR_TWO, &staying));
        assert!(gain < 1.05, "drained hosts raise the limit {gain:.2} times");
        fill(&mut cluster);
        for hosts in [drained, lost] {
            kill_hosts(&mut cluster, &hosts);
            cluster.settle();
        }
    }
}

#[test]
fn a_drain_is_refused_if_and_only_if_the_data_would_pass_the_limits_that_it_leaves() {
    let two_sizes = [hosts(4, 1, 2), hosts(6, 1, 1)].concat();
    for (hosts, drained) in
        [(hosts(12, 1, 1), &[0, 1, 2][..]), (in_racks(15, 3), &[0]), (two_sizes, &[8, 9])]
    {
        let drained_at = |percent| {
            let mut cluster = formed(FOUR_TWO, &hosts);
            fill_to(&mut cluster, percent);
            drained.iter().all(|&node| drain(&mut cluster, node)).then_some(cluster)
        };
        let left = data_bytes(&drained_at(0).unwrap()) / data_bytes(&formed(FOUR_TWO, &hosts));
        println!("{hosts:?} keep {left:.2} of their room");
        assert!(drained_at((93.0 * left) as u64).is_some(), "a drain that fits is refused");
        assert!(drained_at((104.0 * left) as u64).is_none(), "a drain overfills the cluster");
    }
}

#[test]
fn a_change_of_the_code_can_be_turned_back_in_a_full_cluster() {
    let mut cluster = formed(FOUR_TWO, &hosts(10, 1, 1));
    let request = |code| AdminRequest::Reshape { code: Some(code), stripes: None };
    cluster.admin_request(request(SIX_TWO));
    cluster.nodes[3].stats.memory.fill_percent = Some(101);
    cluster.run(ms(1100));
    assert!(cluster.map().settings.reshape.is_some());
    assert!(!matches!(cluster.admin_request(request(FOUR_TWO)), AdminReply::Refused(_)));
}

#[test]
fn a_code_whose_parity_would_not_fit_is_refused() {
    let mut cluster = formed(SIX_TWO, &hosts(10, 1, 1));
    let mut request_at = |fill_percent| {
        cluster.nodes[3].stats.memory.fill_percent = Some(fill_percent);
        cluster.run(ms(1500));
        cluster.admin_request(AdminRequest::Reshape { code: Some(FOUR_TWO), stripes: None })
    };
    assert!(matches!(request_at(90), AdminReply::Refused(why) if why.contains("101% full")));
    assert!(!matches!(request_at(80), AdminReply::Refused(_)));
}

/// The slow host's lanes have gone into the room that was kept for rebuilds, so the only free room is its own.
#[test]
fn a_slow_host_that_is_partly_emptied_lends_its_room_to_the_repair_of_two_deaths() {
    for emptied_percent in [25, 40, 60] {
        let mut cluster = formed(FOUR_TWO, &hosts(9, 1, 1));
        fill(&mut cluster);
        let (slow, lanes) = (cluster.nodes[3].id, cluster.lanes(3));
        cluster.nodes.iter_mut().for_each(|it| it.slow_peers.push((slow, ms(100))));
        cluster.until("it is partly emptied", |it| {
            it.lanes(3) * 100 <= lanes * (100 - emptied_percent)
        });
        kill_hosts(&mut cluster, &[0, 1]);
        cluster.until("the repair", |it| {
            let is_sound = |it: cluster::Holder| it.whole && !it.stand_in && it.node.0 > 1;
            it.map().stripes.iter().all(|it| it.places.iter().all(|it| it.is_some_and(is_sound)))
        });
    }
}
