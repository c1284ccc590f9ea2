//! What operators are told.

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::*;
use status::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

#[test]
fn a_crash_is_never_called_protected_before_it_is_repaired() {
    let mut cluster = TestCluster::of(8);
    let (lost, stripes) = (cluster.lanes(0), cluster.map().stripes.len());
    cluster.hold_rebuilds(true);
    cluster.set([0], Killed);
    cluster.run(ms(5));
    assert_eq!(cluster.status().health, Health::Degraded);

    cluster.run(ms(100));
    let status = cluster.status();
    assert_eq!((status.health, status.slack, status.repair.lanes), (Health::Repairing, 1, lost));
    assert_eq!(status.stripe_counts.by_slack, [0, lost, stripes - lost]);
}

#[test]
fn a_dead_node_stays_in_view_until_it_is_replaced_but_a_drained_one_does_not() {
    let mut cluster = TestCluster::of(9);
    cluster.admin_request(AdminRequest::Drain { address: "n1:7000".to_owned() });
    cluster.settle();
    cluster.set([0, 1], Killed);
    cluster.run(ms(60_000));
    assert_eq!(cluster.map().members.len(), 7);
    let departed = cluster.status().departed;
    assert!(
        matches!(&departed[..], [it] if it.address == "n0:7000" && it.away_s >= 59),
        "{departed:?}"
    );

    cluster.restart(0);
    cluster.settle();
    assert_eq!(cluster.status().departed, []);
}

#[test]
fn a_dead_node_is_remembered_until_any_other_joins_or_for_a_week() {
    let mut cluster = TestCluster::of(9);
    cluster.set([0, 1], Killed);
    cluster.run(ms(10_000));
    cluster.restart_controllers();
    cluster.settle();
    assert_eq!(cluster.status().departed.len(), 2);

    cluster.join();
    cluster.settle();
    assert_eq!(cluster.status().departed.len(), 1);
    for (days, left) in [(6, 1), (1, 0)] {
        cluster.now.unix_us += days * 24 * 3600 * 1_000_000;
        cluster.settle();
        assert_eq!(cluster.map().settings.departures.len(), left);
    }
}

#[test]
fn a_cluster_with_no_spare_host_gets_a_warning() {
    let warns =
        |cluster: &TestCluster| cluster.status().warnings.concat().contains("No spare host");
    let mut cluster = TestCluster::of(7);
    assert!(!warns(&cluster));
    cluster.set([0], Killed);
    cluster.settle();
    assert!(warns(&cluster));

    // In three racks, each must hold two lanes of every stripe.
    let in_racks =
        |hosts| TestCluster::formed(FOUR_TWO, (0..hosts).map(|n| profile(n, 1, Some(3))));
    assert!(warns(&in_racks(8)) && !warns(&in_racks(9)));
}

#[test]
fn with_no_slack_nothing_says_that_a_failure_would_be_harmless() {
    let mut cluster = TestCluster::of(8);
    cluster.hold_rebuilds(true);
    cluster.set([0, 1], Killed);
    cluster.run(ms(2000));
    let status = cluster.status();
    assert_eq!((status.health, status.slack), (Health::Repairing, 0));
    assert!(status.summary.contains("No other host may fail"));
    let warnings = status.warnings.concat();
    assert!(warnings.contains("No spare host") && !warnings.contains("is lost"), "{warnings}");
}

#[test]
fn a_controller_that_hears_nobody_says_that_it_cannot_tell() {
    let mut cluster = TestCluster::of(8);
    cluster.controllers[0].deaf_to.extend(0..8);
    cluster.run(ms(20_000));
    let status = cluster.status();
    assert_eq!((status.health, &status.lost_slots[..]), (Health::Unknown, &[][..]));
    assert_eq!(status.doubtful_slots, cluster.map().slots);
    assert!(!status.summary.contains("accept-loss"), "{}", status.summary);
}

#[test]
fn a_controller_on_the_lesser_side_of_a_partition_calls_no_key_refused() {
    let mut cluster = TestCluster::of(8);
    cluster.controllers[0].deaf_to.extend(2..8);
    (0..2).for_each(|near| (2..8).for_each(|far| cluster.cut(near, far)));
    cluster.run(ms(20_000));
    assert_eq!(cluster.status().health, Health::Unknown, "{}", cluster.status().summary);
}

#[test]
fn a_controller_that_cannot_read_a_later_map_calls_no_key_refused() {
    let mut cluster = TestCluster::of(10);
    cluster.add_controller();
    cluster.run(ms(500));
    cluster.controllers[0].paused = true;
    for node in 0..3 {
        cluster.set([node], Killed);
        cluster.run(ms(3000));
    }
    assert_eq!(cluster.controllers[1].controller.status().health, Health::Protected);
    (cluster.store_is_down, cluster.controllers[0].paused) = (true, false);
    cluster.run(ms(3000));
    assert_eq!(cluster.status().health, Health::Unknown, "{}", cluster.status().summary);
}

/// The stripes that the dead node had no part in are no exception, since their lanes may have moved.
#[test]
fn a_controller_that_cannot_read_a_later_map_vouches_for_no_stripe() {
    let mut cluster = TestCluster::of(10);
    cluster.add_controller();
    cluster.run(ms(500));
    cluster.controllers[0].paused = true;
    cluster.set([0], Killed);
    cluster.run(ms(3000));
    (cluster.store_is_down, cluster.controllers[0].paused) = (true, false);
    cluster.run(ms(3000));
    let status = cluster.status();
    assert_eq!(status.health, Health::Unknown, "{}", status.summary);
    assert!(status.stripes.iter().all(|stripe| stripe.slack < 0));
}

#[test]
fn nodes_that_are_back_while_the_store_is_down_are_not_called_away() {
    let mut cluster = TestCluster::of(8);
    cluster.set(0..3, Paused);
    cluster.run(ms(5000));
    assert!(!cluster.status().lost_slots.is_empty());
    cluster.store_is_down = true;
    cluster.set(0..3, Running);
    cluster.run(ms(3000));
    let status = cluster.status();
    assert!(status.lost_slots.is_empty(), "{}", status.summary);
}

/// The history of seed 93731. Their peers reach the nodes again, so they serve.
#[test]
fn nodes_that_are_back_unheard_while_the_store_is_down_are_not_called_away() {
    let mut cluster = TestCluster::of(8);
    cluster.set(0..3, Paused);
    cluster.run(ms(5000));
    assert!(!cluster.status().lost_slots.is_empty());
    cluster.store_is_down = true;
    cluster.controllers[0].deaf_to.extend(0..3);
    cluster.set(0..3, Running);
    cluster.run(ms(3000));
    let status = cluster.status();
    assert!(status.lost_slots.is_empty(), "{}", status.summary);
    assert!(!status.summary.contains("accept-loss"), "{}", status.summary);
}

#[test]
fn no_node_is_asked_for_while_a_free_one_waits_for_a_rebuild() {
    let mut cluster = TestCluster::of(6);
    cluster.hold_rebuilds(true);
    cluster.set([0], Paused);
    cluster.run(ms(20_000));
    assert!(cluster.status().summary.contains("add a node"), "{}", cluster.status().summary);
    // Stand-ins with no layers below them are rebuilt before they are moved.
    cluster.nodes[0].pages.clear();
    cluster.set([0], Running);
    cluster.run(ms(2000));
    let ClusterStatus { health, summary, .. } = cluster.status();
    assert!(health == Health::Degraded && summary.starts_with("A host is free"), "{summary}");
}

#[test]
fn a_known_loss_is_named_but_not_given_up_while_more_may_be_lost() {
    let mut cluster = TestCluster::of(8);
    cluster.set(0..3, Killed);
    cluster.run(ms(2000));
    let known = cluster.status();
    assert!(known.summary.contains("accept-loss"), "{}", known.summary);

    cluster.controllers[0].deaf_to.extend(3..8);
    cluster.run(ms(20_000));
    let status = cluster.status();
    assert_eq!((status.health, status.lost_slots), (Health::Unavailable, known.lost_slots));
    assert!(!status.summary.contains("accept-loss") && !status.summary.contains("n3:7000"));
    assert!(status.warnings.concat().contains("does not hear n3:7000"));
}

#[test]
fn a_store_that_takes_no_change_is_named_at_every_moment_and_hides_no_loss() {
    let mut cluster = TestCluster::of(8);
    cluster.store_is_full = true;
    cluster.set([0], Paused);
    cluster.run(ms(2000));
    assert!(cluster.status().suspended_reason.is_some());
    // The change has won its vote, so it is still wanted once the node is back.
    cluster.set([0], Running);
    cluster.run(ms(2000));
    assert!(cluster.status().suspended_reason.is_some());
    cluster.store_is_full = false;
    cluster.until("the complaint ends", |cluster| cluster.status().suspended_reason.is_none());

    cluster.settle();
    cluster.store_is_full = true;
    cluster.set(0..3, Killed);
    cluster.run(ms(5000));
    for _ in 0..100 {
        cluster.run(ms(5));
        let status = cluster.status();
        assert!(status.suspended_reason.is_some_and(|it| it.contains("cannot be written")));
        assert_eq!(status.health, Health::Unavailable);
    }
}

#[test]
fn a_scrub_is_over_when_the_last_node_says_so() {
    let mut cluster = TestCluster::of(8);
    assert_eq!(cluster.admin_request(AdminRequest::Scrub), AdminReply::Scrubbing { round: 1 });
    for node in 0..8 {
        assert_eq!(
            (cluster.status().scrub.finished_round, cluster.status().scrub.pending_nodes),
            (0, 8 - node)
        );
        cluster.nodes[node].stats.scrub_round = 1;
        cluster.run(HEARTBEAT_INTERVAL);
    }
    assert_eq!(cluster.status().scrub.finished_round, 1);
}

#[test]
fn the_time_left_follows_from_the_rate() {
    let mut cluster = TestCluster::of(8);
    assert_eq!(
        cluster.admin_request(AdminRequest::SetRepairRate { bytes_per_s: 1000 }),
        AdminReply::Done
    );
    for done in [0, 100, 200] {
        cluster.nodes[0].stats.repair_done_bytes = done;
        cluster.nodes[0].stats.repair_pending_bytes = 5200 - done;
        cluster.run(HEARTBEAT_INTERVAL);
    }
    let repair = cluster.status().repair;
    assert_eq!((repair.done_bytes, repair.bytes_per_s, repair.seconds_left), (200, 1000, Some(5)));
    assert_eq!(repair.limit_bytes_per_s, 1000);
}

#[test]
fn what_is_left_of_a_fill_or_a_drain_includes_the_moves_that_wait_their_turn() {
    const SLOT_BYTES: u64 = 1 << 20;
    let drain = |cluster: &mut TestCluster| {
        cluster.admin_request(AdminRequest::Drain { address: "n3:7000".to_owned() });
    };
    for (nodes, begin) in
        [8, 23].into_iter().flat_map(|it| [(it, TestCluster::join as fn(&mut _)), (it, drain)])
    {
        let mut cluster = TestCluster::with_many_lanes(FOUR_TWO, nodes);
        cluster.nodes[0].stats.memory.records = SLOT_BYTES * u64::from(HashSlot::COUNT);
        cluster.hold_rebuilds(true);
        begin(&mut cluster);
        cluster.hold_rebuilds(true);
        cluster.run(ms(1000));
        let (expected, map) = (cluster.status().repair, cluster.map());
        cluster.hold_rebuilds(false);
        cluster.settle();

        let moves = moves(&cluster);
        assert!(
            expected.moves.abs_diff(moves.len()) <= moves.len() / 8,
            "{expected:?}, {}",
            moves.len()
        );
        // These nodes report no bytes of the moves under way.
        let later = moves.iter().filter(|&&(_, began)| began > map.version());
        let sent_bytes = |lane: LaneId| {
            let is_source = |it: LaneId| it == lane || it.stripe == lane.stripe && lane.place >= 4;
            let slots = map.slots.iter().filter(|range| is_source(range.lane));
            slots.map(|range| range.count() as u64 * SLOT_BYTES).sum::<u64>()
        };
        let sent: u64 = later.map(|&(lane, _)| sent_bytes(lane)).sum();
        assert!(expected.pending_bytes.abs_diff(sent) <= sent / 6, "{expected:?}, {sent}");
    }
}

#[test]
fn the_progress_of_a_fill_counts_the_nodes_that_have_done_their_part() {
    let mut cluster = TestCluster::of(8);
    cluster.join();
    cluster.hold_rebuilds(true);
    cluster.run(ms(1000));
    cluster.nodes[0].stats.repair_done_bytes = 500;
    cluster.run(ms(1000));
    assert_eq!(cluster.status().repair.done_bytes, 500);
}

#[test]
fn data_that_cannot_keep_the_promise_of_memory_gets_a_warning_with_the_remedy() {
    let warning = |raw: u64, overhead_percent: u64| {
        let mut cluster = TestCluster::of(8);
        let records = raw + raw * overhead_percent / 100;
        cluster.nodes[0].stats.memory = MemoryUsage { raw, records, ..MemoryUsage::default() };
        cluster.run(HEARTBEAT_INTERVAL);
        cluster.status().memory.warning
    };
    assert!(warning(1 << 30, 16).is_some_and(|it| it.contains("--code 5+2")));
    assert_eq!(warning(1 << 30, 4), None);
    assert_eq!(warning(1 << 20, 300), None);
}

#[test]
fn data_under_a_few_hash_tags_gets_a_warning_too() {
    let warning = |parity| {
        let mut cluster = TestCluster::of(8);
        cluster.nodes[0].stats.memory =
            MemoryUsage { raw: 1 << 30, records: 1 << 30, parity, ..MemoryUsage::default() };
        cluster.run(HEARTBEAT_INTERVAL);
        cluster.status().memory.warning
    };
    assert!(warning(2 << 30).is_some_and(|it| it.contains("hash tags")));
    assert_eq!(warning(1 << 29), None);
}

/// What `status` warns of at 6+2, if each lane has 1,000 bytes, and each node has room for `spare_part`
/// of what it holds.
fn warnings_in_racks(hosts: usize, racks: Option<usize>, spare_part: f64) -> Vec<String> {
    let profiles = (0..hosts).map(|n| profile(n, 1, racks));
    let mut cluster = TestCluster::formed(ErasureCode { k: 6, m: 2 }, profiles);
    let map = cluster.map();
    for node in &mut cluster.nodes {
        let lanes = map.stripes_with_ids().flat_map(|(stripe, it)| {
            let own = it.placed().filter(|(_, it)| it.node == node.id);
            own.map(move |(place, _)| (LaneId { stripe, place }, 1000))
        });
        node.stats.lane_bytes = lanes.collect();
        let held_bytes = 1000.0 * node.stats.lane_bytes.len() as f64;
        node.stats.memory.room = Some((held_bytes * spare_part) as u64);
    }
    cluster.run(ms(3000));
    assert_eq!(cluster.status().health, Health::Protected);
    cluster.status().warnings
}

#[test]
fn a_loss_that_could_not_be_repaired_is_warned_of_beforehand() {
    let warns = |hosts, racks, spare_part, [count, cause]: [&str; 2]| {
        let warnings = warnings_in_racks(hosts, racks, spare_part);
        let is_right =
            |it: &String| it.contains(cause) && it.contains(" and h") == (count == "two");
        assert!(matches!(&warnings[..], [it] if is_right(it)), "{hosts}, {racks:?}: {warnings:?}");
    };
    warns(12, None, 0.01, ["one", "has room"]);
    warns(12, None, 0.15, ["two", "has room"]);
    warns(12, Some(4), 0.3, ["one", "has room"]);
    warns(12, Some(4), 10.0, ["two", "the racks allow no other host"]);
    warns(24, Some(4), 0.3, ["two", "Add a host in rack r"]);
    warns(
        24,
        Some(4),
        0.6,
        ["rack", "rack r3, some lanes could not be rebuilt, since the racks allow"],
    );
    warns(
        30,
        Some(5),
        0.2,
        ["rack", "some lanes could not be rebuilt, since no host that may take them"],
    );
    for (hosts, racks, spare_part) in [(12, None, 0.3), (10, Some(5), 0.3), (30, Some(5), 0.6)] {
        assert_eq!(warnings_in_racks(hosts, racks, spare_part), [""; 0], "{hosts}, {racks:?}");
    }
}

/// Six nodes in three racks, of which the `nodes` are restarted on their state directories with other labels.
fn relabelled(nodes: &[usize], relabel: impl Fn(&mut NodeProfile)) -> TestCluster {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, Some(3)) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    cluster.is_relabelled = true;
    for &node in nodes {
        cluster.set([node], Killed);
        let restarted = cluster.restart(node);
        relabel(&mut cluster.nodes[restarted].profile);
        cluster.run(ms(3000));
    }
    cluster
}

#[test]
fn lanes_that_share_a_host_are_one_failure() {
    for (nodes, slack) in [(&[3][..], 1), (&[3, 4], 0)] {
        let status = relabelled(nodes, |profile| profile.host = "h0".to_owned()).status();
        assert_eq!((status.health, status.slack), (Health::Degraded, slack));
        assert!(status.summary.contains("--host"), "{}", status.summary);
    }
}

#[test]
fn a_stripe_with_too_many_lanes_in_a_rack_is_degraded_until_they_have_moved() {
    let mut cluster = relabelled(&[1], |profile| profile.rack = Some("r0".to_owned()));
    assert_eq!(cluster.status().health, Health::Degraded);
    cluster.start(profile(10, 1, Some(3)));
    cluster.settle();
}

#[test]
fn a_draining_node_that_is_restarted_in_a_halt_is_not_called_drained() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..7).map(keeping));
    cluster.hold_rebuilds(true);
    cluster.admin_request(AdminRequest::Drain { address: "n0:7000".to_owned() });
    cluster.set(1..4, Paused);
    cluster.run(ms(2000));
    cluster.set([0], Killed);
    cluster.restart(0);
    cluster.run(ms(5000));
    let nodes = cluster.status().nodes;
    let node = nodes.iter().find(|it| it.living && it.address == "n0:7000").unwrap();
    assert!(node.draining && !node.is_drained(), "it has the only copy of its lanes");
}

#[test]
fn a_slot_is_called_hot_only_at_a_node_that_serves_more_than_the_others() {
    for (requests, is_hot) in [(90, false), (200, true)] {
        let mut cluster = TestCluster::of(8);
        cluster.nodes[0].stats.overload.hot_slot = Some(cluster::HashSlot(7));
        for _ in 0..30 {
            for (index, node) in cluster.nodes.iter_mut().enumerate() {
                node.stats.reads.record(100, if index == 0 { requests } else { 100 });
            }
            cluster.run(ms(100));
        }
        let warnings = cluster.status().warnings;
        assert_eq!(warnings.iter().any(|it| it.contains("Slot 7")), is_hot, "{warnings:?}");
    }
}
