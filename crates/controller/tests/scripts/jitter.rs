//! How the wait for a silent node follows the hiccups that its pod has had.

use std::time::Duration;

use cluster::*;

use crate::rig::ProcessState::{Paused, Running};
use crate::rig::*;

impl TestCluster {
    /// Freezes nodes that all their peers are asking for leases.
    fn freeze_under_load(&mut self, nodes: &[usize]) {
        self.set(nodes.iter().copied(), Paused);
        let (frozen, now) = (Vec::from_iter(nodes.iter().map(|&it| self.nodes[it].id)), self.now);
        for peer in self.nodes.iter_mut().filter(|it| it.state == Running) {
            frozen.iter().for_each(|&node| peer.send_to(node, now.instant));
        }
    }

    pub fn hiccup(&mut self, nodes: &[usize], length: Duration) {
        self.freeze_under_load(nodes);
        self.run(length);
        self.set(nodes.iter().copied(), Running);
        self.run(ms(200));
    }

    fn time_to_replace(&mut self, node: usize) -> Duration {
        self.freeze_under_load(&[node]);
        self.until("it is replaced", |cluster| cluster.lanes(node) == 0)
    }
}

fn calm(mut cluster: TestCluster) -> TestCluster {
    cluster.run(ms(10_000));
    cluster
}

#[test]
fn in_a_calm_pod_a_frozen_node_is_replaced_within_a_fifth_of_a_second() {
    let mut cluster = calm(TestCluster::of(8));
    let before = cluster.stored.len();
    assert!(cluster.time_to_replace(3) < ms(200));
    cluster.settle();
    let states = cluster.stored[before..].iter().map(|(_, map)| map.members[&NodeId(3)].state);
    assert!(states.into_iter().all(|state| state == MemberState::Silent));
}

#[test]
fn a_pod_is_not_taken_for_calm_when_it_is_new_or_its_controller_has_been_late() {
    assert!(TestCluster::of(8).time_to_replace(3) >= ms(400));

    let mut cluster = calm(TestCluster::of(8));
    cluster.controllers[0].paused = true;
    cluster.run(ms(120));
    cluster.controllers[0].paused = false;
    assert!(cluster.time_to_replace(3) >= ms(400));
}

#[test]
fn no_node_is_replaced_early_where_that_would_refuse_writes() {
    let one_parity =
        TestCluster::formed(ErasureCode { k: 4, m: 1 }, (0..8).map(|n| profile(n, 1, None)));
    let cases =
        [(TestCluster::of(6), &[3][..]), (TestCluster::of(9), &[1, 2, 3]), (one_parity, &[3])];
    for (cluster, nodes) in cases {
        let mut cluster = calm(cluster);
        let before = cluster.map();
        cluster.hiccup(nodes, ms(350));
        assert_eq!(cluster.map(), before);
    }
}

#[test]
fn after_a_short_hiccup_a_longer_one_costs_nothing_until_the_pod_has_calmed_down() {
    let mut cluster = calm(TestCluster::of(8));
    let before = cluster.map();
    cluster.hiccup(&[1], ms(120));
    cluster.hiccup(&[2], ms(280));
    assert_eq!(cluster.map(), before);

    cluster.run(ms(60_000));
    assert!(cluster.time_to_replace(3) < ms(200));
}

#[test]
fn one_real_freeze_does_not_slow_the_next_replacement() {
    let mut cluster = calm(TestCluster::of(8));
    cluster.hiccup(&[1], ms(1000));
    cluster.settle();
    assert!(cluster.time_to_replace(3) < ms(200));
}

#[test]
fn where_hiccups_are_widespread_a_stall_of_a_second_costs_nothing() {
    let mut cluster = TestCluster::of(24);
    let before = cluster.map();
    (0..24).for_each(|node| cluster.hiccup(&[node], ms(190)));
    cluster.run(ms(6000));
    cluster.hiccup(&[0], ms(1000));
    assert_eq!(cluster.map(), before);
    assert!(cluster.time_to_replace(3) < ms(3100));
}

#[test]
fn one_bad_host_does_not_put_off_the_replacement_of_another_beyond_half_a_second() {
    let mut cluster = TestCluster::of(24);
    (0..20).for_each(|_| cluster.hiccup(&[1], ms(350)));
    assert!(cluster.time_to_replace(3) < ms(600));
}
