//! Nodes that answer late, and nodes that only look as if they did.

use std::ops::Range;
use std::time::Duration;

use cluster::*;
use status::format::NodeCondition;
use status::*;

use crate::rig::ProcessState::{Killed, Paused};
use crate::rig::*;

impl TestCluster {
    /// Has each of the `reporters` wait 100 ms for `node`.
    fn report_slow(&mut self, reporters: impl IntoIterator<Item = usize>, node: usize) {
        self.report_wait(reporters, node, ms(100));
    }

    fn report_wait(
        &mut self,
        reporters: impl IntoIterator<Item = usize>,
        node: usize,
        wait: Duration,
    ) {
        let peer = self.nodes[node].id;
        reporters.into_iter().for_each(|it| self.nodes[it].slow_peers.push((peer, wait)));
    }

    /// The same, in every other tick, with prompt answers between.
    fn report_erratic(&mut self, reporters: Range<usize>, node: usize, wait: Duration) {
        let always = crate::rig::always_late(self.nodes[node].id, wait);
        let report = LatePeer { ticks: 0x55_5555_5555, is_erratic: true, ..always };
        self.nodes[reporters].iter_mut().for_each(|it| it.late_peers.push(report));
    }

    fn slow_down(&mut self, node: usize) {
        self.report_slow(0..self.nodes.len(), node);
    }

    /// Has every node wait this long for some answer in each tick.
    fn make_noisy(&mut self, wait_ms: u64) {
        for index in 0..self.nodes.len() {
            self.nodes[index].usual_wait = Some((self.nodes[index ^ 1].id, ms(wait_ms)));
        }
    }

    fn speed_up(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.slow_peers.clear());
        self.nodes.iter_mut().for_each(|node| node.late_peers.clear());
    }

    fn slow_nodes(&self) -> Vec<u64> {
        let map = self.map();
        map.members.iter().filter(|(_, it)| it.slowness.is_some()).map(|(it, _)| it.0).collect()
    }
}

#[test]
fn a_slow_node_is_named_and_holds_no_lanes_until_it_is_well() {
    let mut cluster = TestCluster::of(8);
    cluster.slow_down(3);
    assert!(cluster.until("it is named", |cluster| cluster.slow_nodes() == [3]) < ms(300));
    cluster.run(ms(60_000));
    assert_eq!((cluster.lanes(3), cluster.slow_nodes()), (0, vec![3]));

    let status = cluster.status();
    assert_eq!(status.health, Health::Protected);
    assert_eq!(NodeCondition::of(&status.nodes[3]), NodeCondition::Slow);
    let [warning] = &status.warnings[..] else { panic!("{:?}", status.warnings) };
    assert!(warning.starts_with("Host h3 is slow, at n3:7000") && warning.contains("100 ms"));

    cluster.speed_up();
    assert_eq!(cluster.until("it has lanes", |cluster| cluster.lanes(3) > 0).as_secs(), 4);
    cluster.settle();
    assert_even(&cluster.map());
    assert_eq!(cluster.status().warnings, [""; 0]);
}

#[test]
fn a_node_that_is_late_for_its_own_timers_is_told_from_one_with_a_slow_network() {
    for (lateness_ms, part) in [(1, SlowPart::Network), (60, SlowPart::Host)] {
        let mut cluster = TestCluster::of(8);
        cluster.nodes[3].tick_lateness = ms(lateness_ms);
        cluster.run(ms(200));
        cluster.slow_down(3);
        cluster.run(ms(500));
        assert_eq!(
            cluster.map().members[&NodeId(3)].slowness,
            Some(Slowness { wait_ms: 100, part, stage: ProbationStage::Final })
        );
    }
}

/// On a noisy network, the first late answers of a pause can be all that a node lacks to be reported.
#[test]
fn a_node_that_is_reported_only_once_it_has_paused_is_not_put_on_probation() {
    let mut cluster = TestCluster::of(8);
    cluster.set([3], Paused);
    cluster.slow_down(3);
    cluster.run(ms(2000));
    cluster.speed_up();
    cluster.run(ms(3000));
    cluster.set([3], ProcessState::Running);
    cluster.run(ms(1000));
    assert_eq!(cluster.slow_nodes(), [0; 0]);
}

#[test]
fn slowness_never_costs_protection() {
    for m in [1, 2] {
        let code = ErasureCode { k: 4, m };
        for (delay_ms, first) in [(200, 0), (400, 4), (2000, 1), (6000, 6)] {
            let mut cluster = TestCluster::formed(code, (0..9).map(|n| profile(n, 1, None)));
            cluster.hold_rebuilds(true);
            cluster.slow_down(3);
            cluster.run(ms(delay_ms));
            assert_eq!(cluster.status().slack, m as i8);
            cluster.set(first..first + usize::from(m), Killed);
            cluster.run(ms(1000));
            cluster.hold_rebuilds(false);
            cluster.settle();
        }
    }
}

#[test]
fn a_slow_parity_is_not_replaced_while_a_rebuild_needs_it() {
    let mut cluster = TestCluster::of(9);
    cluster.hold_rebuilds(true);
    cluster.set([0, 1], Killed);
    cluster.run(ms(1000));
    cluster.slow_down(3);
    cluster.run(ms(60_000));
    let stripes = cluster.stored.iter().flat_map(|(_, map)| &map.stripes);
    assert!({ stripes }.all(|it| !it.halted && it.placed().filter(|it| it.1.whole).count() >= 4));
}

#[test]
fn a_slow_node_and_two_deaths_lose_nothing() {
    let mut cluster = TestCluster::of(8);
    cluster.hold_rebuilds(true);
    cluster.slow_down(3);
    cluster.run(ms(6000));
    cluster.set([0, 1], Killed);
    cluster.run(ms(1000));
    assert_eq!((cluster.slow_nodes(), cluster.status().lost_slots), (vec![3], vec![]));
}

#[test]
fn with_no_spare_host_a_slow_node_is_named_and_keeps_its_lanes() {
    let mut cluster = TestCluster::of(6);
    let before = cluster.map();
    cluster.slow_down(3);
    cluster.run(ms(30_000));
    assert_eq!((&cluster.map().stripes, cluster.slow_nodes()), (&before.stripes, vec![3]));
    assert!(cluster.status().warnings[0].contains("add a host"));
}

#[test]
fn a_slow_node_is_used_again_if_protection_needs_it() {
    let mut cluster = TestCluster::of(7);
    cluster.slow_down(3);
    cluster.settle();
    assert_eq!(cluster.lanes(3), 0);
    cluster.set([0], Killed);
    cluster.settle();
    assert_eq!(cluster.lanes(3), cluster.map().stripes.len());
}

#[test]
fn a_node_with_a_hot_key_is_left_alone() {
    for (usual_percent, hot_percent) in [(5, 15), (60, 90)] {
        let mut cluster = TestCluster::of(8);
        let before = cluster.map();
        cluster.nodes.iter_mut().for_each(|node| node.cpu_percent = usual_percent);
        cluster.nodes[3].cpu_percent = hot_percent;
        cluster.run(ms(200));
        cluster.slow_down(3);
        cluster.report_slow([3], 5);
        cluster.run(ms(30_000));
        assert_eq!(cluster.map(), before);
    }
}

#[test]
fn a_node_whose_clients_fill_its_link_is_left_alone() {
    for (own_bytes_per_s, slow_nodes) in [(9_000_000, vec![]), (1_000_000, vec![3])] {
        let mut cluster = TestCluster::of(8);
        cluster.nodes.iter_mut().for_each(|node| node.client_bytes_per_s = 1_000_000);
        cluster.nodes[3].client_bytes_per_s = own_bytes_per_s;
        cluster.run(ms(200));
        cluster.slow_down(3);
        cluster.run(ms(30_000));
        assert_eq!(cluster.slow_nodes(), slow_nodes);
    }
}

#[test]
fn no_host_is_named_for_the_queues_of_a_rebuild_a_fill_or_a_scrub() {
    let transfers: [fn(&mut TestCluster); 3] = [
        |cluster| cluster.set([0], Killed),
        TestCluster::join,
        |cluster| cluster.nodes[5].stats.scrub_pending_bytes = 1,
    ];
    for begin in transfers {
        let mut cluster = TestCluster::of(9);
        begin(&mut cluster);
        cluster.hold_rebuilds(true);
        cluster.run(ms(1000));
        cluster.slow_down(cluster.nodes.len() - 1);
        cluster.run(ms(60_000));

        // The peers' reports outlast the queues by a moment.
        cluster.hold_rebuilds(false);
        cluster.nodes[5].stats.scrub_pending_bytes = 0;
        cluster.run(ms(1900));
        cluster.speed_up();
        cluster.run(ms(3000));
        cluster.settle();
        assert_even(&cluster.map());
        let mut members = cluster.stored.iter().flat_map(|(_, map)| map.members.values());
        assert!(members.all(|member| member.slowness.is_none()));
    }
}

#[test]
fn a_long_fill_rests_so_that_a_host_that_is_truly_slow_is_named() {
    let mut cluster = TestCluster::of(8);
    cluster.join();
    cluster.hold_rebuilds(true);
    cluster.run(ms(1000));
    cluster.slow_down(3);
    // One batch of moves ends every second, and there are enough for a minute.
    for _ in 0..24 {
        cluster.hold_rebuilds(true);
        cluster.run(ms(1000));
        cluster.hold_rebuilds(false);
        cluster.run(ms(100));
    }
    assert_eq!(cluster.slow_nodes(), [3]);
}

#[test]
fn when_several_hosts_are_slow_at_once_none_is_named() {
    for (nodes, slow) in [(8, 2), (24, 3), (24, 11)] {
        let mut cluster = TestCluster::of(nodes);
        let before = cluster.map();
        (0..slow).for_each(|node| cluster.report_slow(slow..slow + 2, node));
        cluster.run(ms(30_000));
        assert_eq!(cluster.map(), before);
    }
}

#[test]
fn in_a_saturated_pod_only_a_node_that_stays_the_slowest_is_named() {
    let mut cluster = TestCluster::of(12);
    let before = cluster.map();
    let saturate = |cluster: &mut TestCluster, seconds: usize| {
        (0..seconds * 3).for_each(|step| cluster.hiccup(&[6 + step % 6], ms(135)));
    };
    saturate(&mut cluster, 5);
    for node in 0..4 {
        cluster.slow_down(node);
        saturate(&mut cluster, 10);
        cluster.speed_up();
    }
    assert_eq!(cluster.map(), before);

    cluster.slow_down(0);
    saturate(&mut cluster, 22);
    assert_eq!(cluster.slow_nodes(), [0]);
}

#[test]
fn on_noisy_machines_a_node_that_is_slow_between_its_bursts_too_is_named() {
    for (is_always_slow, slow_nodes) in [(true, vec![3]), (false, vec![])] {
        let mut cluster = TestCluster::of(8);
        cluster.make_noisy(90);
        cluster.nodes.iter_mut().for_each(|node| node.client_bytes_per_s = 1_000_000);
        cluster.run(ms(1000));
        for is_burst in [true, false].repeat(3) {
            cluster.nodes[3].client_bytes_per_s = if is_burst { 3_000_000 } else { 1_000_000 };
            cluster.speed_up();
            if is_burst || is_always_slow {
                cluster.report_wait(0..8, 3, ms(150));
            }
            cluster.run(ms(5000));
        }
        assert_eq!(cluster.slow_nodes(), slow_nodes);
    }
}

#[test]
fn on_noisy_machines_a_node_is_named_only_for_waits_that_the_others_do_not_have() {
    for (slow_ms, named_after_s) in [(37, None), (70, Some(20)), (120, Some(0))] {
        let mut cluster = TestCluster::of(10);
        cluster.make_noisy(55);
        cluster.run(ms(1000));
        cluster.report_wait(0..10, 3, ms(slow_ms));
        let named = (0..120).find(|_| {
            cluster.run(ms(1000));
            !cluster.slow_nodes().is_empty()
        });
        assert_eq!(named, named_after_s, "{slow_ms} ms");
    }
}

#[test]
fn the_noise_of_a_pod_is_still_known_when_a_rebuild_ends() {
    let mut cluster = TestCluster::of(10);
    cluster.hold_rebuilds(true);
    cluster.set([0], Killed);
    cluster.run(ms(1000));
    cluster.make_noisy(55);
    cluster.report_wait(0..10, 3, ms(37));
    cluster.run(ms(60_000));
    cluster.hold_rebuilds(false);
    cluster.run(ms(10_000));
    assert_eq!(cluster.slow_nodes(), [0; 0]);
}

#[test]
fn hosts_that_turn_slow_one_after_another_cause_no_cascade() {
    let mut cluster = TestCluster::of(24);
    for node in 0..8 {
        cluster.slow_down(node);
        cluster.run(ms(5000));
    }
    assert_eq!(cluster.slow_nodes(), [0, 1]);
}

#[test]
fn all_the_nodes_of_a_slow_host_count_as_one() {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..24).map(|n| profile(n, 3, None)));
    (0..3).for_each(|node| cluster.report_slow(3..24, node));
    cluster.settle();
    assert!((0..3).all(|node| cluster.lanes(node) == 0));
    assert_eq!(cluster.status().warnings.len(), 1);
}

#[test]
fn slowness_that_follows_the_lanes_is_chased_ever_more_slowly() {
    let mut cluster = TestCluster::of(8);
    cluster.add_controller();
    let chase = |node| {
        cluster.speed_up();
        cluster.slow_down(node);
        cluster.until("it is named", |cluster| cluster.slow_nodes() == [node as u64]).as_secs()
    };
    assert_eq!([0, 1, 2, 3, 4].map(chase), [0, 4, 8, 16, 32]);
}

#[test]
fn one_peers_word_is_not_enough_but_a_slow_link_costs_one_end() {
    let mut cluster = TestCluster::of(8);
    cluster.report_slow([4], 6);
    cluster.run(ms(5000));
    assert_eq!(cluster.slow_nodes(), [0; 0]);
    assert!(cluster.nodes[6].probed.contains(&NodeId(4)), "the other end is never asked");

    cluster.report_slow([6], 4);
    cluster.run(ms(30_000));
    assert_eq!((cluster.slow_nodes(), cluster.lanes(6)), (vec![6], 0));
}

#[test]
fn probation_outlasts_a_controller_and_does_not_pass_in_silence() {
    let mut cluster = TestCluster::of(8);
    cluster.slow_down(3);
    cluster.settle();
    cluster.restart_controllers();
    cluster.run(ms(10_000));
    cluster.set([3], Paused);
    cluster.speed_up();
    cluster.run(ms(10_000));
    assert_eq!(cluster.slow_nodes(), [3]);
}

#[test]
fn dropouts_make_a_host_lossy_only_if_its_pod_queues_for_far_less() {
    let is_marked = [20, 70].map(|usual_wait_ms| {
        let mut cluster = TestCluster::of(12);
        cluster.make_noisy(usual_wait_ms);
        cluster.run(ms(5000));
        let lossy = cluster.nodes[0].id;
        cluster.report_erratic(1..5, 0, ms(100));
        cluster.run(ms(2000));
        cluster.map().members[&lossy].slowness.is_some()
    });
    assert_eq!(is_marked, [true, false]);
}

#[test]
fn a_host_that_is_kept_from_running_is_named_during_a_rebuild_unless_its_own_work_stops_it() {
    for (stop_ms, cpu_percent, is_named) in [(60, 5, true), (60, 60, false), (0, 5, false)] {
        let mut cluster = TestCluster::of(9);
        cluster.hold_rebuilds(true);
        cluster.set([0], Killed);
        cluster.run(ms(3000));
        (cluster.nodes[3].stop_length, cluster.nodes[3].cpu_percent) = (ms(stop_ms), cpu_percent);
        cluster.run(ms(200));
        cluster.report_erratic(4..7, 3, ms(100));
        cluster.run(ms(3000));
        assert_eq!(cluster.slow_nodes() == [3], is_named, "{stop_ms} ms, {cpu_percent}%");
    }
}

#[test]
fn two_lossy_hosts_are_named_and_not_the_peers_that_both_accuse() {
    let mut cluster = TestCluster::of(12);
    for lossy in [0, 1] {
        cluster.report_erratic(8..12, lossy, ms(100));
        (8..12).for_each(|peer| cluster.report_erratic(lossy..lossy + 1, peer, ms(200)));
    }
    cluster.run(ms(30_000));
    assert_eq!(cluster.slow_nodes(), [0, 1]);
}

#[test]
#[should_panic(expected = "it is not named")]
fn known_bug_a_host_that_turns_lossy_during_a_rebuild_is_not_named_until_that_ends() {
    let mut cluster = TestCluster::of(9);
    cluster.hold_rebuilds(true);
    cluster.set([0], Killed);
    cluster.run(ms(3000));
    cluster.report_erratic(4..7, 3, ms(200));
    cluster.run(ms(5000));
    assert_eq!(cluster.slow_nodes(), [3], "it is not named");
}

/// On twelve real servers, a healthy host was named 0.3 s after another had died (journal/2852).
#[test]
fn the_storm_after_a_death_does_not_complete_the_evidence_against_another_host() {
    let mut cluster = TestCluster::of(12);
    cluster.hold_rebuilds(true);
    let always = crate::rig::always_late(cluster.nodes[3].id, ms(100));
    let in_doubt = LatePeer { ticks: 0b10_1010_1010, is_erratic: true, ..always };
    cluster.nodes[4..7].iter_mut().for_each(|it| it.late_peers.push(in_doubt));
    cluster.run(ms(1000));
    cluster.set([0], Killed);
    cluster.run(ms(500));
    cluster.speed_up();
    cluster.report_erratic(4..7, 3, ms(100));
    cluster.run(ms(5000));
    assert_eq!(cluster.slow_nodes(), [0; 0]);
}

#[test]
fn a_host_whose_probation_has_ended_with_its_process_is_not_on_parole() {
    let mut cluster = TestCluster::of(8);
    cluster.slow_down(3);
    cluster.until("it is named", |cluster| cluster.slow_nodes() == [3]);
    cluster.speed_up();
    cluster.set([3], Killed);
    let restarted = cluster.restart(3);
    cluster.until("it has been dropped", |cluster| cluster.slow_nodes().is_empty());
    cluster.slow_down(restarted);
    cluster.until("it is named again", |cluster| !cluster.slow_nodes().is_empty());
    cluster.speed_up();
    assert_eq!(cluster.until("it is well", |it| it.slow_nodes().is_empty()).as_secs(), 8);
}
