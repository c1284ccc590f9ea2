//! A controller that is slow, or that stalls again and again.

use std::ops::Range;
use std::time::Duration;

use cluster::{FromNode, NodeId};
use stripewell_controller::SessionId;

use crate::congestion::{congested, congested_with_no_canvass};
use crate::rig::ProcessState::{Killed, Paused};
use crate::rig::*;

/// Lets the controller run and stall in turn, until `node` has no lanes. Returns how long it ran.
fn running_time_to_replace(
    cluster: &mut TestCluster,
    node: usize,
    [running, stalled]: [Duration; 2],
    mut run: impl FnMut(&mut TestCluster, Duration),
) -> Duration {
    let round = (1..=200).find(|_| {
        for (is_paused, span) in [(true, stalled), (false, running)] {
            cluster.controllers[0].paused = is_paused;
            run(cluster, span);
        }
        cluster.lanes(node) == 0
    });
    running * round.expect("the node is never replaced")
}

#[test]
fn a_controller_that_is_stalled_most_of_the_time_replaces_a_silent_node_and_no_other() {
    for rhythm in [[20, 250], [150, 250], [400, 300], [300, 1500], [400, 5000]] {
        let mut cluster = TestCluster::of(12);
        cluster.set([3], Paused);
        let took = running_time_to_replace(&mut cluster, 3, rhythm.map(ms), TestCluster::run);
        assert!(took <= ms(2000), "{took:?} at {rhythm:?}");
        assert_eq!(cluster.ever_away(), [3]);
    }
}

#[test]
fn it_replaces_a_dead_node_that_has_a_state_directory_too() {
    let keeps_lanes = |n| cluster::NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..12).map(keeps_lanes));
    cluster.set([3], Killed);
    assert!(
        running_time_to_replace(&mut cluster, 3, [150, 300].map(ms), TestCluster::run) < ms(1000)
    );
}

#[test]
fn stalls_of_the_controller_or_the_store_do_not_restart_the_long_wait_of_a_congested_pod() {
    let pods: [fn() -> _; 2] = [congested, congested_with_no_canvass];
    for (pod, is_store_down) in pods.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, mut jam, _) = pod();
        cluster.set([0], Paused);
        let rhythm = if is_store_down { [2000, 1200] } else { [2000, 260] };
        let took = running_time_to_replace(&mut cluster, 0, rhythm.map(ms), |cluster, span| {
            cluster.store_is_down =
                is_store_down && std::mem::take(&mut cluster.controllers[0].paused);
            jam.last(cluster, span, |_| false);
        });
        assert!(took <= ms(12_000), "{took:?}");
        assert_eq!(cluster.ever_away(), [0]);
    }
}

#[test]
fn late_heartbeats_do_not_restart_the_age_of_a_stall() {
    let (mut cluster, mut jam, _) = congested();
    (1..4).for_each(|peer| cluster.cut(0, peer));
    for _ in 0..12 {
        jam.last(&mut cluster, ms(2000), |_| false);
        cluster.controllers[0].deaf_to.extend(0..4);
        jam.last(&mut cluster, ms(300), |_| false);
        cluster.controllers[0].deaf_to.clear();
    }
    assert_eq!((cluster.lanes(0), cluster.ever_away()), (0, vec![0]));
}

/// Runs for some seconds, in each of which the controller reads `read_ms` of what these nodes have sent.
fn run_behind(cluster: &mut TestCluster, nodes: Range<u64>, seconds: u64, read_ms: u64) {
    let mut node_time = cluster.now.instant;
    for _ in 0..seconds {
        for node in nodes.clone() {
            let (request, now) = (FromNode::RequestTime(node_time), cluster.now);
            cluster.controllers[0].controller.handle_message(SessionId(node), request, now);
        }
        node_time = node_time + ms(read_ms);
        cluster.run(ms(1000));
    }
}

#[test]
fn old_reports_cost_no_lane_until_the_controller_has_caught_up() {
    // All reports are old, or only those of the links' ends.
    for (lagging, is_silent) in [(0..12, true), (0..12, false), (4..12, true), (0..3, false)] {
        let mut cluster = TestCluster::of(12);
        run_behind(&mut cluster, lagging.clone(), 4, 300);
        if is_silent {
            cluster.set([0], Paused);
        } else {
            (1..3).for_each(|peer| cluster.cut(0, peer));
        }
        cluster.run(ms(3000));
        assert_eq!(cluster.ever_away(), [0_u64; 0], "{lagging:?}");
        run_behind(&mut cluster, lagging, 2, 1000);
        assert_eq!((cluster.lanes(0), cluster.ever_away()), (0, vec![0]));
    }
}

#[test]
fn reports_that_stay_old_put_a_verdict_off_for_half_a_minute_only() {
    let mut cluster = TestCluster::of(12);
    run_behind(&mut cluster, 0..12, 4, 300);
    cluster.set([0], Paused);
    let took = cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0);
    assert!((ms(29_000)..ms(31_000)).contains(&took), "{took:?}");
}

#[test]
fn a_node_whose_clock_runs_slow_is_still_a_witness() {
    let mut cluster = TestCluster::of(12);
    run_behind(&mut cluster, 0..12, 30, 900);
    cluster.set([0], Paused);
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) < ms(700));
}

/// The heartbeats that would show the link to work in between may have been left out.
#[test]
fn a_stall_is_no_older_than_its_node_says() {
    let mut cluster = TestCluster::of(12);
    cluster.nodes[1].briefly_stalled_peer = Some(NodeId(0));
    cluster.run(ms(4000));
    assert_eq!(cluster.ever_away(), [0_u64; 0]);
}
