//! No failure that the stripes survive takes away the quorum, and a greater one is told of.

use std::collections::BTreeSet;

use cluster::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use status::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

/// Nodes are numbered modulo how many there are.
#[derive(Clone, Copy, Debug)]
enum FleetEvent {
    KillHostOf(usize),
    Restart(usize),
    Drain(usize),
    AddHosts { count: usize, rack: usize },
    HoldRebuilds(bool),
}

fn fleet_event() -> impl Strategy<Value = FleetEvent> {
    prop_oneof![
        (0..999usize).prop_map(FleetEvent::KillHostOf),
        (0..999usize).prop_map(FleetEvent::Restart),
        (0..999usize).prop_map(FleetEvent::Drain),
        (1..16usize, 0..12usize).prop_map(|(count, rack)| FleetEvent::AddHosts { count, rack }),
        any::<bool>().prop_map(FleetEvent::HoldRebuilds),
    ]
}

fn add_host(cluster: &mut TestCluster, node_count: usize, rack: usize) {
    let first = cluster.nodes.len();
    for n in first..first + node_count {
        let (host, rack) = (format!("h{first}"), Some(format!("r{rack}")));
        cluster.start(NodeProfile { host, rack, keeps_lanes: true, ..profile(n, 1, None) });
    }
}

fn running_where(cluster: &TestCluster, test: impl Fn(&NodeProfile) -> bool) -> Vec<usize> {
    let is_chosen = |node: &FakeNode| node.state == Running && test(&node.profile);
    (0..cluster.nodes.len()).filter(|&n| is_chosen(&cluster.nodes[n])).collect()
}

fn play(event: FleetEvent, cluster: &mut TestCluster) {
    let running = running_where(cluster, |_| true);
    let node = |n: usize| running[n % running.len()];
    match event {
        FleetEvent::AddHosts { count, rack } => (0..count).for_each(|_| add_host(cluster, 1, rack)),
        FleetEvent::HoldRebuilds(held) => cluster.hold_rebuilds(held),
        _ if running.is_empty() => {}
        FleetEvent::KillHostOf(n) => {
            let host = cluster.nodes[node(n)].profile.host.clone();
            cluster.set(running_where(cluster, |it| it.host == host), Killed);
        }
        FleetEvent::Restart(n) => {
            cluster.set([node(n)], Killed);
            cluster.restart(node(n));
        }
        FleetEvent::Drain(n) => {
            let address = cluster.nodes[node(n)].profile.client_address.clone();
            cluster.send_request(AdminRequest::Drain { address });
        }
    }
}

/// Whether every stripe has all the pages of k places on other hosts than the `lost` ones.
fn survives(map: &ClusterMap, lost: &BTreeSet<&str>) -> bool {
    let is_kept = |layer: &Layer| !lost.contains(&*map.members[&layer.node].profile.host);
    map.stripes.iter().all(|stripe| {
        let stacks = (0..map.code.width() as u8).map(|place| stripe.stack(place));
        stacks.filter(|it| !it.is_empty() && it.iter().all(is_kept)).count() >= map.code.k.into()
    })
}

/// Fails each rack or none, and then as many more hosts as the stripes survive.
fn assert_survivors_are_a_majority(map: &ClusterMap, rng: &mut SmallRng) {
    let profiles = || map.members.values().map(|member| &member.profile);
    let mut hosts = Vec::from_iter(BTreeSet::from_iter(profiles().map(|it| &*it.host)));
    let voters = Voters::of(map);
    for rack in BTreeSet::from_iter(profiles().map(|it| &it.rack).chain([&None])) {
        let mut lost =
            BTreeSet::from_iter(profiles().filter(|it| it.rack == *rack).map(|it| &*it.host));
        if !survives(map, &lost) {
            continue;
        }
        hosts.shuffle(rng);
        for host in &hosts {
            if lost.insert(host) && !survives(map, &lost) {
                lost.remove(host);
            }
        }
        let survivors = profiles().filter(|it| !lost.contains(&*it.host));
        assert!(voters.is_majority(survivors), "no quorum is left without {lost:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 96, failure_persistence: None, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Each rack is a list of its hosts, and each host a number of nodes.
    #[test]
    fn any_failure_that_the_stripes_survive_leaves_a_quorum_in_every_version(
        (surplus, m) in (1..5u8, 1..4u8),
        racks in prop::collection::vec(prop::collection::vec(1..4usize, 1..7), 3..10),
        events in prop::collection::vec((fleet_event(), 0..800u64), 0..6),
    ) {
        let code = ErasureCode { k: m + surplus, m };
        let places: usize = racks.iter().map(|hosts| hosts.len().min(m.into())).sum();
        prop_assume!(places >= code.width());
        let config = bootstrap_config(code, racks.iter().flatten().sum());
        let mut cluster = TestCluster::new(BootstrapConfig { stripes: Some(32), pod_hosts: 2 * code.width(), ..config });
        for (rack, hosts) in racks.iter().enumerate() {
            hosts.iter().for_each(|&node_count| add_host(&mut cluster, node_count, rack));
        }
        cluster.until("it forms", |it| it.store.is_some());
        for (event, pause) in events {
            play(event, &mut cluster);
            cluster.run(ms(pause));
        }
        let mut rng = SmallRng::seed_from_u64(1);
        cluster.stored.iter().for_each(|(_, map)| assert_survivors_are_a_majority(map, &mut rng));
    }
}

#[test]
fn every_node_is_restarted_beside_a_dead_zone_that_had_most_of_the_hosts() {
    let mut cluster = TestCluster::new(bootstrap_config(FOUR_TWO, 42));
    for (zone, hosts) in [10, 2, 2].into_iter().enumerate() {
        (0..hosts).for_each(|_| add_host(&mut cluster, 3, zone));
    }
    cluster.settle();
    cluster.set(0..42, Killed);
    cluster.restart_controllers();
    let restarted = Vec::from_iter((30..42).map(|node| cluster.restart(node)));
    let took = cluster.until("they resume", |it| restarted.iter().all(|&node| it.lanes(node) > 0));
    assert!(took < ms(1000), "{took:?}");
    cluster.run(ms(5000));
    assert_eq!(cluster.status().slots_at_stake(), []);
}

#[test]
fn m_voters_of_every_pod_are_replaced_at_once() {
    let mut cluster = TestCluster::of(96);
    let (status, mut victims) = (cluster.status(), Vec::new());
    for pod in status.nodes.chunk_by(|one, next| one.pod == next.pod) {
        for voter in pod.iter().filter(|node| node.votes > 0).take(2) {
            victims.extend(running_where(&cluster, |it| it.client_address == voter.address));
        }
    }
    assert_eq!(victims.len(), 8);
    cluster.set(victims.clone(), Killed);
    let took = cluster.until("all are replaced", |it| victims.iter().all(|&n| it.lanes(n) == 0));
    assert!(took < ms(300), "{took:?}");
}

#[test]
fn a_large_cluster_has_one_voter_on_each_host() {
    let cluster = TestCluster::formed(SIX_TWO, (0..128).map(|n| profile(n, 4, None)));
    let nodes = cluster.status().nodes;
    let hosts = Vec::from_iter(nodes.iter().filter(|node| node.votes > 0).map(|node| &node.host));
    assert_eq!((hosts.len(), BTreeSet::from_iter(hosts).len()), (32, 32));
}

#[test]
fn the_status_names_the_missing_voters_and_tells_of_a_loss_that_no_quorum_can_record() {
    let mut cluster = TestCluster::of(8);
    assert_eq!(cluster.status().describe_missing_voters(), None);
    cluster.hold_rebuilds(true);
    cluster.set([0], Paused);
    cluster.run(ms(1000));
    let voters = cluster.status().voters;
    assert!(voters.has_quorum && voters.missing == ["n0:7000"], "{voters:?}");

    let before = cluster.map();
    cluster.set(1..5, Killed);
    cluster.run(ms(2000));
    let status = cluster.status();
    assert_eq!(cluster.map(), before);
    assert!(!status.voters.has_quorum && status.suspended_reason.is_some());
    let description = status.describe_missing_voters().unwrap();
    assert!(description.contains("n0:7000, n1:7000, n2:7000, n3:7000, n4:7000."), "{description}");
    assert_eq!(status.health, Health::Unavailable);
    assert_eq!(cluster.halted_at(7), before.stripes.len());

    (0..3).for_each(|_| cluster.join());
    cluster.run(ms(2000));
    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..cluster.list_loss() };
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list));
    assert_eq!(reply, AdminReply::LossAccepted(status.lost_slots));
    cluster.hold_rebuilds(false);
    cluster.settle();
    assert_eq!(cluster.status().describe_missing_voters(), None);
}

#[test]
fn a_standstill_ends_as_soon_as_the_nodes_are_back_though_its_controller_has_died() {
    let mut cluster = TestCluster::of(6);
    cluster.set(0..3, Paused);
    cluster.until("the stripes halt", |it| it.halted_at(5) > 0);
    cluster.restart_controllers();
    cluster.set(0..3, Running);
    assert!(cluster.until("they resume", |it| it.halted_at(5) == 0) < ms(300));
}

#[test]
fn with_no_quorum_the_status_lists_the_slots_of_every_dead_owner() {
    let mut cluster = TestCluster::of(10);
    cluster.set(0..6, Killed);
    cluster.run(ms(2000));
    let (map, status) = (cluster.map(), cluster.status());
    assert!(!status.stranded_slots.is_empty(), "every stripe is short");
    for range in &map.slots {
        let is_listed = status.lost_slots.contains(range) || status.stranded_slots.contains(range);
        assert_eq!(is_listed, map.owner(range.lane).node.0 < 6);
    }
}

#[test]
fn the_slots_of_a_restarted_owner_that_cannot_join_are_listed_as_stranded() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    cluster.set(0..6, Killed);
    cluster.restart(0);
    cluster.run(ms(2000));
    let map = cluster.map();
    let owned = map.slots.iter().filter(|range| map.owner(range.lane).node == NodeId(0));
    assert_eq!(cluster.status().stranded_slots, Vec::from_iter(owned.copied()));
}

/// Those nodes are half of the members, but hold no lanes.
#[test]
fn a_controller_that_hears_only_nodes_which_another_has_called_dead_calls_no_key_refused() {
    let mut cluster = TestCluster::of(6);
    (0..6).for_each(|_| cluster.join());
    cluster.hold_rebuilds(true);
    cluster.add_controller();
    cluster.run(ms(1000));
    cluster.cuts_refuse = true;
    cluster.cut_between(0..6, 6..12);
    cluster.controllers[0].deaf_to.extend(6..12);
    cluster.controllers[1].deaf_to.extend(0..6);
    cluster.run(ms(3000));
    assert_eq!(cluster.member_state(6), Some(MemberState::Dead));
    let status = cluster.controllers[1].controller.status();
    assert_eq!(status.health, Health::Unknown, "{}", status.summary);
}

#[test]
fn nodes_that_have_lost_only_their_votes_get_every_lane_back_on_the_operators_word() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    cluster.set(0..6, Killed);
    for node in 0..6 {
        let restarted = cluster.restart(node);
        cluster.nodes[restarted].profile.vote_id = restarted as u64;
        cluster.nodes[restarted].vote = Vote::default();
    }
    cluster.run(ms(3000));
    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..cluster.list_loss() };
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list));
    assert_eq!(reply, AdminReply::LossAccepted(Vec::new()));
    cluster.settle();
}

#[test]
fn with_no_quorum_the_keys_of_a_blamed_node_that_is_heard_are_not_called_lost() {
    let mut cluster = TestCluster::of(12);
    cluster.set(0..7, Killed);
    cluster.cut_between([7], 8..10);
    cluster.run(ms(5000));
    let (map, lost) = (cluster.map(), cluster.status().lost_slots);
    assert!(!lost.is_empty() && lost.iter().all(|range| map.owner(range.lane).node.0 < 7));
}

/// Only the owner can tell that it gets no lease, and the status names its keys by that report.
#[test]
fn an_owner_that_is_back_in_a_standstill_is_told_which_holders_are_away() {
    let mut cluster = TestCluster::of(6);
    cluster.hold_rebuilds(true);
    cluster.set(0..2, ProcessState::Paused);
    cluster.until("both are replaced", |it| it.lanes(0) + it.lanes(1) == 0);
    // The map in which node 2 is away needs its vote.
    (3..6).for_each(|other| cluster.cut(2, other));
    cluster.until("it is called away", |it| it.member_state(2) == Some(MemberState::Silent));
    cluster.set([0, 1, 3], ProcessState::Killed);
    cluster.run(ms(500));
    cluster.heal();
    cluster.run(ms(5000));
    assert_eq!(cluster.member_state(2), Some(MemberState::Silent), "the map has changed");
    let told = cluster.nodes[2].standstill.as_ref().expect("it is told of no standstill");
    assert!(told.states.contains(&(cluster.nodes[3].id, MemberState::Dead)), "{told:?}");
}
