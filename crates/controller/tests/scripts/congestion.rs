//! An overloaded network, on which links stall and recover by themselves.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use cluster::*;
use rustc_hash::FxBuildHasher;

use crate::rig::ProcessState::{Killed, Paused};
use crate::rig::*;

const NODES: usize = 24;
/// Congestion spares the nodes numbered below this, so that tests can break them.
const SPARED: usize = 4;

/// Stalls a link every 20 ms: most for a moment, and every tenth for 6 s.
#[derive(Default)]
pub struct CongestedNetwork {
    stalls: u64,
    brief: VecDeque<[usize; 2]>,
    long: VecDeque<[usize; 2]>,
}

impl CongestedNetwork {
    fn step(&mut self, cluster: &mut TestCluster) {
        self.stalls += 1;
        let lot = |end: u8| (FxBuildHasher.hash_one((self.stalls, end)) >> 8) as usize;
        let [a, b] = [0, 1].map(|end| SPARED + lot(end) % (NODES - SPARED));
        let stalled = if self.stalls.is_multiple_of(10) { &mut self.long } else { &mut self.brief };
        cluster.cut(a, b);
        stalled.push_back([a, b]);
        if stalled.len() > 30 {
            let [a, b] = stalled.pop_front().unwrap();
            cluster.restore_link(a, b);
        }
        cluster.run(ms(20));
    }

    /// Runs for `span`, or until the condition holds, and returns how long that took.
    pub fn last(
        &mut self,
        cluster: &mut TestCluster,
        span: Duration,
        ends: impl Fn(&TestCluster) -> bool,
    ) -> Duration {
        let start = cluster.now.instant;
        while cluster.now.instant - start < span && !ends(cluster) {
            self.step(cluster);
        }
        cluster.now.instant - start
    }
}

/// A cluster that has been congested for a while, and its map from before that.
pub fn congested() -> (TestCluster, CongestedNetwork, ClusterMap) {
    let (mut cluster, mut jam) = (TestCluster::of(NODES), CongestedNetwork::default());
    let before = ClusterMap::clone(&cluster.map());
    jam.last(&mut cluster, ms(15_000), |_| false);
    (cluster, jam, before)
}

/// The same, with nodes of release 0.4.0, of which a controller cannot learn that nobody hears a silent one.
pub fn congested_with_no_canvass() -> (TestCluster, CongestedNetwork, ClusterMap) {
    let (mut cluster, jam, before) = congested();
    cluster.nodes.iter_mut().for_each(|node| node.testifies = false);
    (cluster, jam, before)
}

#[test]
fn a_silent_node_of_a_congested_pod_is_replaced_within_two_seconds() {
    for silent in [vec![0], vec![1, 2]] {
        let (mut cluster, mut jam, _) = congested();
        cluster.set(silent.clone(), Paused);
        let is_replaced = |it: &TestCluster| silent.iter().all(|&node| it.lanes(node) == 0);
        assert!(jam.last(&mut cluster, ms(6000), is_replaced) < ms(1700));
        jam.last(&mut cluster, ms(12_000), |_| false);
        assert_eq!(cluster.ever_away(), Vec::from_iter(silent.iter().map(|&it| it as u64)));
    }
}

#[test]
fn congestion_costs_no_lane_and_halts_no_stripe() {
    let (mut cluster, mut jam, before) = congested();
    for node in 0..SPARED {
        // Its heartbeats are held up, and so are all its links but four.
        let stalled = (0..NODES - 4).filter(|&peer| peer != node);
        stalled.clone().for_each(|peer| cluster.cut(node, peer));
        cluster.controllers[0].deaf_to.insert(node);
        jam.last(&mut cluster, ms(5000), |_| false);
        stalled.for_each(|peer| cluster.restore_link(node, peer));
        cluster.controllers[0].deaf_to.clear();
        jam.last(&mut cluster, ms(200), |_| false);
    }
    cluster.heal();
    cluster.settle();
    assert_eq!(*cluster.map(), before);
}

#[test]
fn with_no_canvass_pauses_in_a_congested_pod_cost_no_lane() {
    let (mut cluster, mut jam, before) = congested_with_no_canvass();
    for node in 0..SPARED {
        pause(&mut cluster, &mut jam, node, ms(5000));
    }
    cluster.heal();
    cluster.settle();
    assert_eq!(*cluster.map(), before);
}

fn pause(cluster: &mut TestCluster, jam: &mut CongestedNetwork, node: usize, span: Duration) {
    cluster.set([node], Paused);
    jam.last(cluster, span, |_| false);
    cluster.set([node], ProcessState::Running);
}

#[test]
fn hosts_that_come_back_from_silence_make_a_congested_pod_wait_for_the_next() {
    let (mut cluster, mut jam, _) = congested();
    for node in 0..SPARED {
        pause(&mut cluster, &mut jam, node, ms(3000));
        jam.last(&mut cluster, ms(1000), |_| false);
    }
    assert_eq!(cluster.ever_away(), [0, 1]);
}

#[test]
fn three_hosts_of_a_stripe_that_fall_silent_in_a_congested_pod_do_not_halt_it() {
    for gap in [ms(0), ms(2000)] {
        let (mut cluster, mut jam, before) = congested();
        cluster.hold_rebuilds(true);
        for (_, holder) in before.stripes[0].placed().take(3) {
            cluster.set([holder.node.0 as usize], Paused);
            jam.last(&mut cluster, gap, |_| false);
        }
        jam.last(&mut cluster, ms(3000), |_| false);
        assert!(cluster.map().stripes.iter().all(|it| !it.halted));
        assert_eq!(cluster.ever_away().len(), if gap.is_zero() { 0 } else { 2 });
    }
}

#[test]
fn a_node_that_nobody_hears_keeps_its_lanes_while_its_peers_hardly_hear_each_other() {
    let (mut cluster, mut jam, _) = congested();
    let links = (0..NODES).flat_map(|one| (0..one).map(move |other| (one, other)));
    links.filter(|(one, other)| (one + other) % 4 != 0).for_each(|(a, b)| cluster.cut(a, b));
    pause(&mut cluster, &mut jam, 0, ms(4000));
    assert_eq!(cluster.ever_away(), [0_u64; 0]);
}

#[test]
fn under_congestion_a_crash_is_replaced_at_once_and_any_silence_after_ten_seconds() {
    let (mut cluster, mut jam, _) = congested_with_no_canvass();
    cluster.set([0], Killed);
    assert!(jam.last(&mut cluster, ms(1000), |cluster| cluster.lanes(0) == 0) <= ms(20));

    cluster.set([1], Paused);
    let took = jam.last(&mut cluster, ms(20_000), |cluster| cluster.lanes(1) == 0);
    assert!((ms(9000)..ms(11_000)).contains(&took), "{took:?}");
}

#[test]
fn under_congestion_a_node_whose_links_stay_broken_stands_out_and_is_replaced() {
    let (mut cluster, mut jam, _) = congested();
    (1..SPARED).for_each(|peer| cluster.cut(0, peer));
    assert!(jam.last(&mut cluster, ms(30_000), |cluster| cluster.lanes(0) == 0) < ms(20_000));
    assert!((1..NODES).all(|node| cluster.member_state(node) == Some(MemberState::Up)));
}

#[test]
fn a_node_that_is_out_for_a_broken_link_stays_out_when_a_congestion_begins() {
    let (mut cluster, mut jam) = (TestCluster::of(NODES), CongestedNetwork::default());
    (1..3).for_each(|peer| cluster.cut(0, peer));
    cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0);
    let is_back = |cluster: &TestCluster| cluster.member_state(0) == Some(MemberState::Up);
    // With no rebuild finished, it keeps its pages and serves no probation.
    cluster.hold_rebuilds(true);
    assert_eq!(jam.last(&mut cluster, ms(15_000), is_back), ms(15_000));

    (1..3).for_each(|peer| cluster.restore_link(0, peer));
    assert!(jam.last(&mut cluster, ms(15_000), is_back) < ms(15_000));
}

/// The link will never work again, and its other end is given up only after 10 s.
#[test]
fn in_a_halt_a_node_is_not_kept_out_for_its_link_to_one_that_has_fallen_silent() {
    let (mut cluster, mut jam) = (TestCluster::of(NODES), CongestedNetwork::default());
    cluster.hold_rebuilds(true);
    (1..3).for_each(|peer| cluster.cut(0, peer));
    cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0);
    cluster.set(16..NODES, Killed);
    let is_back = |cluster: &TestCluster| cluster.member_state(0) == Some(MemberState::Up);
    assert_eq!(jam.last(&mut cluster, ms(8000), is_back), ms(8000));
    assert!(cluster.map().stripes.iter().any(|stripe| stripe.halted));

    cluster.set([1], Paused);
    cluster.restore_link(0, 2);
    let took = jam.last(&mut cluster, ms(15_000), is_back);
    assert!(took < ms(2000), "{took:?}");
    assert_eq!(cluster.member_state(1), Some(MemberState::Up), "the pod is not congested");
}

#[test]
fn two_hosts_that_come_back_to_a_pod_of_six_are_no_congestion() {
    let mut cluster = TestCluster::of(6);
    cluster.cut_between(0..2, 2..6);
    cluster.run(ms(3000));
    assert_eq!(cluster.ever_away(), [0, 1]);
    cluster.heal();
    cluster.run(ms(1000));
    cluster.set([5], Paused);
    let is_away = |cluster: &TestCluster| cluster.member_state(5) == Some(MemberState::Silent);
    let took = cluster.until("it is called silent", is_away);
    assert!(took < ms(1500), "{took:?}");
}

/// Clients in closed loop soon all wait for the slowest group, whose links all end at its two parity nodes.
#[test]
fn congestion_that_narrows_to_the_parities_of_one_group_costs_no_lane() {
    let (mut cluster, _, before) = congested();
    cluster.heal();
    let links = (SPARED..SPARED + 6).flat_map(|data_node| [(0, data_node), (1, data_node)]);
    links.clone().for_each(|(parity, data_node)| cluster.cut(parity, data_node));
    for (parity, data_node) in links.cycle().take(100) {
        cluster.restore_link(parity, data_node);
        cluster.run(ms(300));
        cluster.cut(parity, data_node);
    }
    cluster.heal();
    cluster.settle();
    assert_eq!(*cluster.map(), before);
}

/// The links between so many hosts stall in turn for a moment, and then one does for 5 s.
fn nodes_replaced_in_a_congestion_of(hosts: usize) -> usize {
    let profiles = (0..hosts).map(|n| profile(n, 1, None));
    let code = if hosts < 5 { ErasureCode { k: 3, m: 1 } } else { THREE_TWO };
    let mut cluster = TestCluster::formed(code, profiles);
    let links = Vec::from_iter((0..hosts).flat_map(|one| (0..one).map(move |other| (one, other))));
    for round in 0..20 {
        // Each host has one stalled link at a time, so that it reports a different peer each time.
        let stalled = links.iter().filter(|&&(one, other)| (one + other) % hosts == round % hosts);
        let stalled = stalled.filter(|&&link| link != (1, 0));
        if round == 10 {
            assert_eq!(cluster.ever_away(), [0_u64; 0]);
            cluster.cut(0, 1);
        }
        stalled.clone().for_each(|&(one, other)| cluster.cut(one, other));
        cluster.run(ms(300));
        stalled.for_each(|&(one, other)| cluster.restore_link(one, other));
        cluster.run(ms(200));
    }
    cluster.ever_away().len()
}

#[test]
fn congestion_is_known_in_a_pod_of_few_hosts() {
    for hosts in [8, 6, 5, 4] {
        assert_eq!(nodes_replaced_in_a_congestion_of(hosts), 0, "among {hosts} hosts");
    }
}

/// The links of the first `hosts` stall in turn, and no others. Those hosts carry `factor` times as much as the rest.
fn congested_at(hosts: usize, factor: u64) -> TestCluster {
    let mut cluster = TestCluster::of(8);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.peer_bytes_per_s = 1_000_000 * if index < hosts { factor } else { 1 };
    }
    for peer in (2..8).cycle().take(20) {
        stall_briefly(&mut cluster, hosts, peer);
    }
    assert_eq!(cluster.ever_away(), [0_u64; 0]);
    cluster
}

fn stall_briefly(cluster: &mut TestCluster, hosts: usize, peer: usize) {
    (0..hosts).for_each(|host| cluster.cut(host, peer));
    cluster.run(ms(300));
    (0..hosts).for_each(|host| cluster.restore_link(host, peer));
    cluster.run(ms(200));
}

#[test]
fn congestion_at_one_or_two_busy_hosts_is_not_taken_for_their_failure() {
    for hosts in [1, 2] {
        let mut cluster = congested_at(hosts, 3);
        let before = cluster.map();
        cluster.cut(0, 2);
        cluster.nodes.iter_mut().for_each(|node| node.slow_peers.push((NodeId(0), ms(300))));
        cluster.run(ms(5000));
        assert_eq!(cluster.ever_away(), [0_u64; 0], "a living node was replaced");
        assert_eq!(cluster.map(), before);

        // A full link holds up heartbeats too.
        let mut cluster = congested_at(hosts, 3);
        cluster.set([0], Paused);
        cluster.run(ms(2500));
        assert_eq!(cluster.ever_away(), [0_u64; 0]);
    }
}

#[test]
fn a_busy_hosts_late_heartbeat_shows_a_sudden_queue_unless_the_host_was_paused() {
    for (tick_lateness, is_blamed) in [(ms(1), false), (ms(20), true)] {
        let mut cluster = TestCluster::of(8);
        cluster.nodes[0].client_bytes_per_s = 9_000_000;
        cluster.nodes[0].tick_lateness = tick_lateness;
        cluster.set([0], Paused);
        cluster.run(ms(350));
        cluster.set([0], ProcessState::Running);
        (2..4).for_each(|peer| cluster.cut(0, peer));
        cluster.run(ms(3000));
        assert_eq!(cluster.ever_away() == [0], is_blamed);
    }
}

#[test]
fn a_burst_after_a_stall_is_no_more_than_a_hosts_share() {
    for (mean_bytes_per_s, limit) in [(1_200_000, ms(0)..ms(1000)), (2_000_000, ms(2500)..ms(3100))]
    {
        let mut cluster = TestCluster::of(8);
        cluster.nodes.iter_mut().for_each(|node| node.client_bytes_per_s = 1_000_000);
        cluster.nodes[0].client_bytes_per_s = 3_000_000;
        cluster.nodes[0].mean_bytes_per_s = Some(mean_bytes_per_s);
        cluster.hiccup(&[0], ms(350));
        cluster.set([0], Paused);
        let took = cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0);
        assert!(limit.contains(&took), "{took:?}");
    }
}

/// The heartbeat that would tell of the load waits in the queue.
#[test]
#[should_panic(expected = "a living node was replaced")]
fn known_bug_a_queue_that_forms_at_once_is_taken_for_silence() {
    let mut cluster = TestCluster::of(8);
    cluster.nodes[0].client_bytes_per_s = 9_000_000;
    cluster.set([0], Paused);
    cluster.run(ms(700));
    assert_eq!(cluster.ever_away(), [0_u64; 0], "a living node was replaced");
}

/// The queues may be those of other programs on the two hosts, whose traffic no node counts.
#[test]
#[should_panic(expected = "a living node was replaced")]
fn known_bug_congestion_at_two_hosts_alone_is_taken_for_their_failure() {
    let mut cluster = congested_at(2, 1);
    cluster.cut(0, 2);
    cluster.run(ms(5000));
    assert!(cluster.ever_away().is_empty(), "a living node was replaced");
}

#[test]
fn a_host_whose_links_stall_under_no_more_than_its_share_is_faulty() {
    let mut cluster = congested_at(1, 1);
    (2..4).for_each(|peer| cluster.cut(0, peer));
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) < ms(1500));
}

#[test]
fn long_waits_at_a_host_that_is_short_of_cpu_do_not_mean_that_its_link_is_full() {
    let mut cluster = congested_at(1, 3);
    cluster.nodes[0].tick_lateness = ms(20);
    (2..8).cycle().take(12).for_each(|peer| stall_briefly(&mut cluster, 1, peer));
    cluster.set([0], Paused);
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) < ms(1500));
}

#[test]
fn a_saturated_host_that_really_fails_is_still_replaced() {
    for (state, limit) in [(Killed, ms(20)), (Paused, ms(3100))] {
        let mut cluster = congested_at(1, 3);
        cluster.set([0], state);
        assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) <= limit);
    }
    let mut cluster = congested_at(1, 3);
    (2..4).for_each(|peer| cluster.cut(0, peer));
    for peer in (4..8).cycle().take(21) {
        stall_briefly(&mut cluster, 1, peer);
    }
    assert_eq!(cluster.ever_away(), [0]);
}

#[test]
fn one_bad_host_does_not_keep_a_pod_congested() {
    let (mut cluster, ..) = congested();
    cluster.heal();
    for _ in 0..5 {
        (SPARED..SPARED + 6).for_each(|peer| cluster.cut(0, peer));
        cluster.run(ms(1500));
        cluster.heal();
        cluster.run(ms(200));
    }
    cluster.set([1], Paused);
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(1) == 0) < ms(1500));
}

#[test]
fn a_new_node_gets_its_share_only_once_the_network_is_calm() {
    let (mut cluster, mut jam, _) = congested();
    cluster.join();
    jam.last(&mut cluster, ms(10_000), |_| false);
    assert_eq!((cluster.member_state(NODES), cluster.lanes(NODES)), (Some(MemberState::Up), 0));

    cluster.heal();
    cluster.until("it has lanes", |cluster| cluster.lanes(NODES) > 0);
}

#[test]
fn after_congestion_the_wait_for_silence_is_soon_half_a_second_again() {
    let (mut cluster, ..) = congested();
    cluster.heal();
    cluster.run(ms(5500));
    cluster.set([0], Paused);
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) < ms(700));
}
