//! The backup's setting and its lag, and a restore's steps in the map.

use cluster::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

fn to(url: &str) -> Option<BackupConfig> {
    let target = Some(BackupTarget::Url(url.to_owned()));
    Some(BackupConfig { target, retention_s: Some(60), log_retention_s: Some(10) })
}

fn url_in(cluster: &TestCluster) -> Option<String> {
    Some(cluster.map().settings.backup.clone()?.url)
}

/// The data lanes of a node, with their incarnations.
fn owned(cluster: &TestCluster, node: usize) -> Vec<(LaneId, MapVersion)> {
    let map = cluster.map();
    let owners = map.slots.iter().map(|range| (range.lane, map.owner(range.lane)));
    let own = owners.filter(|(_, owner)| owner.node == cluster.nodes[node].id);
    own.map(|(lane, owner)| (lane, owner.incarnation)).collect()
}

fn restore_request(id: u64, replaces: Option<u64>, scope: RestoreScope) -> AdminRequest {
    let source = RestoreSource {
        url: "there".to_owned(),
        cluster: ClusterId(1),
        until_us: None,
        skips_damage: false,
        is_import: false,
        announced_us: None,
        damaged_slots: None,
    };
    AdminRequest::Restore {
        id,
        replaces,
        source,
        scope,
        loss: LossList::default(),
        findings: Default::default(),
    }
}

fn begin_restore(cluster: &mut TestCluster, id: u64, scope: RestoreScope) {
    let replaces = cluster.map().settings.restore.as_ref().map(|job| job.id);
    assert_eq!(cluster.admin_request(restore_request(id, replaces, scope)), AdminReply::Done);
}

fn job(cluster: &TestCluster) -> RestoreJob {
    cluster.map().settings.restore.clone().unwrap()
}

fn report_loaded(cluster: &mut TestCluster, node: usize, job: u64, lanes: &[(LaneId, MapVersion)]) {
    let lanes =
        lanes.iter().map(|&(lane, incarnation)| (lane, incarnation, LaneRestoreState::Loaded));
    cluster.nodes[node].stats.restore =
        Some(RestoreStats { job, lanes: lanes.collect(), ..RestoreStats::default() });
}

#[test]
fn the_controller_that_started_last_sets_the_backup_and_one_without_the_flag_leaves_it() {
    let mut cluster = TestCluster::of(8);
    for (config, expected) in [
        (to("a"), Some("a")),
        (to("b"), Some("b")),
        (None, Some("b")),
        (Some(BackupConfig { target: Some(BackupTarget::Off), ..Default::default() }), None),
    ] {
        cluster.backup_config = config;
        cluster.add_controller();
        cluster.run(ms(3000));
        let version = cluster.map().version();
        cluster.run(ms(3000));
        assert_eq!((url_in(&cluster).as_deref(), cluster.map().version()), (expected, version));
    }
}

#[test]
fn a_failover_does_not_hide_how_far_behind_the_backup_is() {
    let mut cluster = TestCluster::of(8);
    cluster.backup_config = to("a");
    cluster.restart_controllers();
    cluster.until("the backup is set", |it| url_in(it).is_some());
    assert!(cluster.status().backup.unwrap().describe_lag().starts_with("incomplete"));
    let began = cluster.map().settings.backup.as_ref().map(|it| it.began);
    for node in 0..8 {
        let lag_ms = if node == 0 { 90_000 } else { 500 };
        let lanes = owned(&cluster, node).into_iter().map(|(lane, _)| LaneBackupStats {
            lane,
            lag_ms,
            round: 0,
        });
        cluster.nodes[node].stats.backup =
            Some(BackupStats { began, lanes: lanes.collect(), ..BackupStats::default() });
    }
    cluster.run(ms(500));
    let lag_ms = |cluster: &TestCluster| cluster.status().backup.unwrap().lag_ms.unwrap();
    assert_eq!(lag_ms(&cluster), 90_000);
    assert!(cluster.status().backup.unwrap().describe_lag().ends_with(" behind)"));

    cluster.set([0], Killed);
    cluster.run(ms(11_000));
    assert_eq!(cluster.lanes(0), 0);
    assert!((99_000..102_000).contains(&lag_ms(&cluster)), "{}", lag_ms(&cluster));
    assert!(cluster.status().backup.unwrap().checked_ms_ago >= Some(10_000));
    assert!(cluster.status().warnings.concat().contains("(uploads 10"));
}

#[test]
fn a_lane_is_opened_only_on_its_present_owners_word_about_the_present_job() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let lanes = owned(&cluster, 0);
    let (lane, incarnation) = lanes[0];
    let is_closed = |cluster: &TestCluster| {
        cluster.map().settings.restore.as_ref().unwrap().closed.contains(lane)
    };
    for (node, job, incarnation) in
        [(0, 6, incarnation), (1, 7, incarnation), (0, 7, MapVersion(1))]
    {
        report_loaded(&mut cluster, node, job, &[(lane, incarnation)]);
        cluster.run(ms(1500));
        assert!(is_closed(&cluster));
    }
    assert_eq!(cluster.admin_request(AdminRequest::EndRestore { id: 7 }), AdminReply::Done);
    assert!(is_closed(&cluster));

    report_loaded(&mut cluster, 0, 7, &lanes);
    cluster.until("the lane is opened", |it| !is_closed(it));
}

fn cluster_with_a_current_backup() -> TestCluster {
    let mut cluster = TestCluster::of(8);
    cluster.backup_config = to("a");
    cluster.restart_controllers();
    cluster.until("the backup is set", |it| url_in(it).is_some());
    let began = cluster.map().settings.backup.as_ref().map(|it| it.began);
    for node in 0..8 {
        let up_to_date = |(lane, _)| LaneBackupStats { lane, lag_ms: 0, round: 0 };
        let lanes = owned(&cluster, node).into_iter().map(up_to_date).collect();
        cluster.nodes[node].stats.backup = Some(BackupStats { began, lanes, ..Default::default() });
    }
    cluster.run(ms(1500));
    cluster
}

#[test]
fn nodes_whose_ports_are_closed_are_not_taken_to_have_stopped_writing() {
    let mut cluster = cluster_with_a_current_backup();
    // To the controller, these might as well be behind a firewall, and be taking writes.
    cluster.set(0..3, Killed);
    cluster.until("slots are lost", |it| !it.status().lost_slots.is_empty());
    cluster.run(ms(12_000));
    let claimed_ms = cluster.status().backup.unwrap().lost_writes_ms;
    assert!(claimed_ms >= Some(12_000), "{claimed_ms:?}");
}

#[test]
fn writes_that_the_controller_cannot_have_heard_of_count_among_those_that_a_restore_loses() {
    let mut cluster = cluster_with_a_current_backup();
    // To the controller, these might as well be cut off from it alone, and be taking writes.
    cluster.set(0..8, Paused);
    cluster.run(ms(12_000));
    cluster.set(0..3, Killed);
    (0..8).for_each(|node| cluster.nodes[node].stats.backup = None);
    cluster.set(3..8, Running);
    (0..3).for_each(|node| _ = cluster.restart(node));
    cluster.until("slots are lost", |it| !it.status().lost_slots.is_empty());
    cluster.run(ms(2000));
    let lost_writes_ms = |cluster: &TestCluster| cluster.status().backup.unwrap().lost_writes_ms;
    let claimed_ms = lost_writes_ms(&cluster);
    assert!(claimed_ms >= Some(12_000), "{claimed_ms:?}");
    cluster.run(ms(20_000));
    assert_eq!(lost_writes_ms(&cluster), claimed_ms);
}

#[test]
fn a_restore_is_refused_if_its_operator_has_not_seen_the_job_in_the_map() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let reply = cluster.admin_request(restore_request(8, None, RestoreScope::Everything));
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    assert_eq!(job(&cluster).id, 7);
}

#[test]
fn the_map_keeps_the_skipped_slots_through_restarts_and_further_runs() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let lanes = owned(&cluster, 0);
    let range = *cluster.map().slots.iter().find(|it| it.lane == lanes[0].0).unwrap();
    let skipped = vec![SlotRange { last: range.first, ..range }];
    report_loaded(&mut cluster, 0, 7, &lanes);
    cluster.nodes[0].stats.restore.as_mut().unwrap().skipped_slots = skipped.clone();
    cluster.until("the lane is opened", |it| job(it).restored.contains(range.lane));

    cluster.nodes[0].stats.restore = None;
    cluster.restart_controllers();
    cluster.run(ms(2000));
    begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
    assert_eq!(cluster.status().restore.unwrap().skipped_slots, skipped);
    let mut from_elsewhere = restore_request(9, Some(8), RestoreScope::Everything);
    if let AdminRequest::Restore { source, .. } = &mut from_elsewhere {
        source.url = "elsewhere".to_owned();
    }
    assert_eq!(cluster.admin_request(from_elsewhere), AdminReply::Done);
    assert_eq!(cluster.status().restore.unwrap().skipped_slots, []);
}

#[test]
fn a_lane_is_not_handed_to_a_third_restorer_until_the_operator_asks_again() {
    let mut cluster = TestCluster::of(12);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let lane = cluster.map().slots[0].lane;
    for is_suspended in [false, true] {
        let owner = cluster.map().owner(lane).node;
        cluster.set(cluster.nodes.iter().position(|it| it.id == owner), Killed);
        cluster.until("it has an heir", |it| it.map().owner(lane).node != owner);
        cluster.settle();
        assert_eq!(job(&cluster).suspended.contains(lane), is_suspended);
    }
    assert!(cluster.status().warnings.concat().contains("two nodes in turn have failed"));
    begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
    assert!(job(&cluster).closed.contains(lane) && job(&cluster).suspended.is_empty());
}

fn report_empty(cluster: &mut TestCluster) {
    for node in 0..cluster.nodes.len() {
        let lanes = owned(cluster, node).into_iter();
        let lanes = lanes.map(|(lane, incarnation)| (lane, incarnation, LaneRestoreState::Empty));
        cluster.nodes[node].stats.restore =
            Some(RestoreStats { job: 7, lanes: lanes.collect(), ..RestoreStats::default() });
    }
}

fn halt_a_stripe(cluster: &mut TestCluster) {
    cluster.set(0..3, Killed);
    cluster.until("a stripe halts", |it| it.map().stripes.iter().any(|stripe| stripe.halted));
    cluster.run(ms(1500));
}

#[test]
fn a_restore_that_cannot_check_a_halted_stripe_is_refused_and_opens_every_lane() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    halt_a_stripe(&mut cluster);
    let job = job(&cluster);
    assert_eq!(job.phase, RestorePhase::Unchecked);
    assert!(job.closed.is_empty() && job.restored.is_empty());
}

#[test]
fn a_restore_that_has_passed_its_check_outlasts_a_halt() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    report_empty(&mut cluster);
    cluster.until("it loads", |it| job(it).is_loading());
    let closed = job(&cluster).closed;
    halt_a_stripe(&mut cluster);
    assert_eq!((job(&cluster).phase, job(&cluster).closed), (RestorePhase::Loading, closed));
}

#[test]
fn neither_a_flush_nor_a_restore_into_an_empty_cluster_displaces_the_others_unfinished_work() {
    let mut cluster = TestCluster::of(8);
    assert_eq!(cluster.admin_request(AdminRequest::Flush { id: 6 }), AdminReply::Done);
    let reply = cluster.admin_request(restore_request(7, Some(6), RestoreScope::EverythingIfEmpty));
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");

    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let reply = cluster.admin_request(AdminRequest::Flush { id: 8 });
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    assert!(job(&cluster).is_loading());
}

#[test]
fn the_cancel_of_a_restore_does_not_end_a_flush_that_has_just_begun() {
    let mut cluster = TestCluster::of(8);
    assert_eq!(cluster.admin_request(AdminRequest::Flush { id: 6 }), AdminReply::Done);
    let reply = cluster.admin_request(AdminRequest::CancelRestore { id: 7 });
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    assert!(job(&cluster).is_flush());
}

#[test]
fn a_restore_that_has_passed_its_check_since_a_second_run_looked_is_not_begun_anew() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    report_empty(&mut cluster);
    cluster.until("it loads", |it| job(it).is_loading());
    let reply = cluster.admin_request(restore_request(8, Some(7), RestoreScope::Everything));
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    assert_eq!(job(&cluster).id, 7);
}

#[test]
fn uploads_that_have_caught_up_since_the_last_check_are_not_confirmed_by_it() {
    let mut cluster = cluster_with_a_current_backup();
    let report = |cluster: &mut TestCluster, lag_ms, checked_ms_ago| {
        let stats = cluster.nodes[0].stats.backup.as_mut().unwrap();
        stats.lanes.iter_mut().for_each(|lane| lane.lag_ms = lag_ms);
        stats.checked_ms_ago = checked_ms_ago;
        cluster.run(ms(1500));
        cluster.status().backup.unwrap()
    };
    report(&mut cluster, 60_000, 0);
    let caught_up = report(&mut cluster, 0, 3000);
    assert!(caught_up.confirmed_lag_ms >= Some(60_000), "{caught_up:?}");
    assert!(!caught_up.is_in_trouble());
    report(&mut cluster, 0, 0);
    assert!(report(&mut cluster, 0, 0).confirmed_lag_ms.unwrap() < 3000);
}
