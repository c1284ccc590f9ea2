//! The backup's setting and its lag, and a restore's steps in the map.

use cluster::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

fn to(url: &str) -> Option<BackupConfig> {
    Some(BackupConfig::To { url: url.to_owned(), retention_s: 60, log_retention_s: 10 })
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
    };
    AdminRequest::Restore { id, replaces, source, scope, loss: LossList::default() }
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
        (Some(BackupConfig::Off), None),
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
    assert!(cluster.status().backup.unwrap().describe_lag().ends_with("behind"));

    cluster.set([0], Killed);
    cluster.run(ms(11_000));
    assert_eq!(cluster.lanes(0), 0);
    assert!((99_000..102_000).contains(&lag_ms(&cluster)), "{}", lag_ms(&cluster));
    assert!(cluster.status().warnings.concat().contains("The backup is 10"));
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
    begin_restore(&mut cluster, 9, RestoreScope::Everything);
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

/// The map that follows `root` if the job in it is changed, on a timeline that the store never has.
fn lost_timeline(
    root: &ClusterMap,
    change: impl Fn(MapVersion) -> Option<RestoreJob>,
) -> ClusterMap {
    let (mut next, to) = (root.clone(), MapVersion(root.version().0 + (1 << 40)));
    next.settings.restore = change(to);
    let mut lost = root.clone();
    lost.apply(&MapChange { to, ..MapChange::diff(root, &next) }).unwrap();
    lost
}

/// Has a node that has heard nothing since the fork show the `lost` map.
fn merged_job(cluster: &mut TestCluster, lost: &ClusterMap) -> RestoreJob {
    cluster.nodes[0].log = MapLog::default();
    let update = ToNode::Update(MapUpdate::Snapshot(lost.clone().into()));
    cluster.nodes[0].receive(update, cluster.now.instant);
    cluster.until("they are merged", |it| it.map().descends_from(lost));
    job(cluster)
}

fn to_be_loaded(job: &RestoreJob) -> Vec<LaneId> {
    job.closed.difference(&job.cancelled).iter().collect()
}

/// Whether the job loads no lane that is not half written, and no command can take it for its own.
fn is_cancelling(cluster: &TestCluster) -> bool {
    job(cluster).to_be_loaded().is_empty() && cluster.status().restore.unwrap().source.is_none()
}

fn with_opened(job: RestoreJob, lane: LaneId) -> RestoreJob {
    let restored = LaneSet::from_iter([lane]);
    RestoreJob { closed: job.closed.difference(&restored), restored, ..job }
}

#[test]
fn a_restore_that_is_run_again_on_one_side_of_a_fork_loads_no_lane_that_the_other_has_opened() {
    for (has_ended, scope) in [
        (false, RestoreScope::Unfinished),
        (true, RestoreScope::Unfinished),
        (true, RestoreScope::Everything),
    ] {
        let mut cluster = TestCluster::of(8);
        begin_restore(&mut cluster, 7, RestoreScope::Everything);
        let (first, lane) = (job(&cluster), owned(&cluster, 0)[0].0);
        let theirs = (!has_ended).then(|| with_opened(first.clone(), lane));
        let lost = lost_timeline(&cluster.map(), |_| theirs.clone());
        begin_restore(&mut cluster, 8, scope);
        begin_restore(&mut cluster, 9, RestoreScope::Unfinished);
        let expected = if scope == RestoreScope::Everything { Some(first) } else { theirs };
        let merged = merged_job(&mut cluster, &lost);
        assert_eq!(to_be_loaded(&merged), expected.as_ref().map_or(Vec::new(), to_be_loaded));
    }
}

#[test]
fn a_restore_that_each_side_of_a_fork_has_begun_loads_no_lane_twice() {
    let mut cluster = TestCluster::of(8);
    let (root, lane) = (cluster.map(), owned(&cluster, 0)[0].0);
    begin_restore(&mut cluster, 8, RestoreScope::Everything);
    let theirs = with_opened(RestoreJob { id: 7, ..job(&cluster) }, lane);
    let lost = lost_timeline(&root, |began| Some(RestoreJob { began, ..theirs.clone() }));
    assert_eq!(to_be_loaded(&merged_job(&mut cluster, &lost)), to_be_loaded(&theirs));
}

#[test]
fn a_lane_that_one_side_of_a_fork_may_have_half_written_is_not_opened_by_the_others_job() {
    for has_finished in [false, true] {
        let mut cluster = TestCluster::of(8);
        let (root, lane) = (cluster.map(), owned(&cluster, 0)[0].0);
        begin_restore(&mut cluster, 8, RestoreScope::Everything);
        let source = job(&cluster).source;
        for node in 0..if has_finished { 8 } else { 1 } {
            let lanes = owned(&cluster, node);
            report_loaded(&mut cluster, node, 8, &lanes);
        }
        cluster.run(ms(2000));
        assert!(job(&cluster).restored.contains(lane));
        cluster.nodes[0].stats.restore = None;
        cluster.run(ms(2000));
        let lost = lost_timeline(&root, |began| {
            Some(RestoreJob::new(7, began, source.clone(), LaneSet::from_iter([lane])))
        });
        assert!(merged_job(&mut cluster, &lost).closed.contains(lane));
    }
}

#[test]
fn a_lost_lane_that_one_side_of_a_fork_is_restoring_is_not_opened_empty_by_the_others_job() {
    for until_us in [None, Some(1)] {
        let mut cluster = TestCluster::of(8);
        begin_restore(&mut cluster, 7, RestoreScope::Everything);
        let lanes = owned(&cluster, 1);
        report_loaded(&mut cluster, 1, 7, &lanes);
        cluster.run(ms(2000));
        let (root, lane) = (ClusterMap::clone(&cluster.map()), lanes[0].0);
        let (mut next, to) = (root.clone(), MapVersion(root.version().0 + (1 << 40)));
        let source = job(&cluster).source.map(|it| RestoreSource { until_us, ..it });
        let former = job(&cluster);
        let refill = RestoreJob::new(9, to, source, former.closed.iter().chain([lane]).collect());
        let inherited = vec![(former.began, former.closed)];
        next.settings.restore = Some(RestoreJob { inherited, ..refill });
        let stripe = &mut next.stripes[usize::from(lane.stripe.0)];
        stripe.epoch = to;
        stripe.places[usize::from(lane.place)] =
            Some(Holder { incarnation: to, origin: to, ..root.owner(lane) });
        let mut lost = root.clone();
        lost.apply(&MapChange { to, ..MapChange::diff(&root, &next) }).unwrap();
        begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
        let merged = merged_job(&mut cluster, &lost);
        assert!(to_be_loaded(&merged).contains(&lane), "the lane is opened empty");
        assert_eq!(merged.suspended.contains(lane), until_us.is_some());
    }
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

/// The refusing side may have taken writes since, and the other may have half written any lane.
#[test]
fn a_restore_that_one_side_of_a_fork_has_refused_and_the_other_has_begun_to_load_is_cancelled() {
    for (is_ours_loading, is_ended) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut cluster = TestCluster::of(8);
        begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
        let (root, checking) = (cluster.map(), job(&cluster));
        let lost = if is_ours_loading {
            report_empty(&mut cluster);
            cluster.until("it loads", |it| job(it).is_loading());
            let (phase, closed) = (RestorePhase::Unchecked, LaneSet::default());
            let refused = RestoreJob { phase, closed, ..checking.clone() };
            lost_timeline(&root, |_| (!is_ended).then(|| refused.clone()))
        } else {
            let owner = root.owner(root.slots[0].lane);
            let lanes = vec![(root.slots[0].lane, owner.incarnation, LaneRestoreState::Occupied)];
            let node = cluster.nodes.iter_mut().find(|it| it.id == owner.node).unwrap();
            node.stats.restore = Some(RestoreStats { job: 7, lanes, ..RestoreStats::default() });
            cluster.until("it is refused", |it| job(it).phase.is_refusal());
            if is_ended {
                cluster.admin_request(AdminRequest::EndRestore { id: 7 });
            }
            let loading = RestoreJob { phase: RestorePhase::Loading, ..checking.clone() };
            lost_timeline(&root, |_| Some(loading.clone()))
        };
        let merged = merged_job(&mut cluster, &lost);
        assert_eq!((merged.phase, merged.closed), (RestorePhase::Loading, checking.closed));
        assert!(is_cancelling(&cluster) && merged.id != 7);
        assert_eq!(merged.source.is_some(), is_ended, "it may have ended in success");
    }
}

/// Nodes of the loading side may show one of its maps after another (journal/584).
#[test]
fn a_later_map_of_the_loading_side_does_not_end_the_cancelling_of_a_refused_restore() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    let (root, checking) = (cluster.map(), job(&cluster));
    let lane = root.slots[0].lane;
    let owner = root.owner(lane);
    let lanes = vec![(lane, owner.incarnation, LaneRestoreState::Occupied)];
    let node = cluster.nodes.iter_mut().find(|it| it.id == owner.node).unwrap();
    node.stats.restore = Some(RestoreStats { job: 7, lanes, ..RestoreStats::default() });
    cluster.until("it is refused", |it| job(it).phase.is_refusal());
    let loading = RestoreJob { phase: RestorePhase::Loading, ..checking };
    let first = lost_timeline(&root, |_| Some(loading.clone()));
    let later = lost_timeline(&first, |_| Some(with_opened(first.settings.restore.clone()?, lane)));
    let cancelled = merged_job(&mut cluster, &first);
    assert_eq!(merged_job(&mut cluster, &later), cancelled);
}

/// It would else count the lanes that the refusing side has opened as restored (journal/585).
#[test]
fn a_restore_that_is_run_again_after_its_check_is_cancelled_if_the_other_side_has_refused_it() {
    for (phase, is_ended, is_cancelled) in [
        (RestorePhase::Unchecked, false, true),
        (RestorePhase::Unchecked, true, true),
        (RestorePhase::Checking, false, false),
    ] {
        let mut cluster = TestCluster::of(8);
        begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
        let (root, checking) = (cluster.map(), job(&cluster));
        report_empty(&mut cluster);
        cluster.until("it loads", |it| job(it).is_loading());
        begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
        let closed = if phase.is_refusal() { LaneSet::default() } else { checking.closed.clone() };
        let theirs = RestoreJob { phase, closed, ..checking.clone() };
        let lost = lost_timeline(&root, |_| (!is_ended).then(|| theirs.clone()));
        let merged = merged_job(&mut cluster, &lost);
        assert_eq!(merged.closed, checking.closed);
        assert_eq!((is_cancelling(&cluster), merged.id != 8), (is_cancelled, is_cancelled));
    }
}

/// A rerun of the first command would else take the work for done (journal/585).
#[test]
fn a_restore_of_lost_lanes_answers_for_no_others_if_the_other_side_has_refused_those() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    let (root, checking) = (cluster.map(), job(&cluster));
    let lane = root.slots[0].lane;
    let owner = root.owner(lane);
    let lanes = vec![(lane, owner.incarnation, LaneRestoreState::Occupied)];
    let node = cluster.nodes.iter_mut().find(|it| it.id == owner.node).unwrap();
    node.stats.restore = Some(RestoreStats { job: 7, lanes, ..RestoreStats::default() });
    cluster.until("it is refused", |it| job(it).phase.is_refusal());
    let emptied = root.slots.last().unwrap().lane;
    let others = checking.closed.difference(&LaneSet::from_iter([emptied]));
    let lost = lost_timeline(&root, |at| {
        let job = RestoreJob::new(8, at, checking.source.clone(), checking.closed.clone());
        let inherited = vec![(checking.began, others.clone())];
        Some(RestoreJob { inherited, is_of_all_lanes: true, ..job })
    });
    let merged = merged_job(&mut cluster, &lost);
    assert!(to_be_loaded(&merged) == [emptied] && merged.source.is_some());
    assert!(!merged.is_of_all_lanes);
}

/// A cluster whose restore has just passed its check.
fn cluster_that_has_begun_to_load() -> TestCluster {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    report_empty(&mut cluster);
    cluster.until("it loads", |it| job(it).is_loading());
    cluster
}

/// What a merge with a side that had refused the restore has left, before the store was set back again. The
/// cancel has yet to open the `closed` lanes, or else has ended.
fn lost_cancel(root: &ClusterMap, closed: Option<LaneSet>) -> ClusterMap {
    lost_timeline(root, |at| Some(RestoreJob::new(!7, at, None, closed.clone()?)))
}

/// It would load over the refusing side's writes, or count its lanes as restored (journal/610).
#[test]
fn a_second_run_does_not_revive_a_restore_that_a_merge_has_cancelled() {
    for closed_count in [Some(usize::MAX), Some(1), Some(0), None] {
        let mut cluster = cluster_that_has_begun_to_load();
        let closed = closed_count.map(|count| job(&cluster).closed.iter().take(count).collect());
        let lost = lost_cancel(&cluster.map(), closed);
        begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
        let merged = merged_job(&mut cluster, &lost);
        assert!(is_cancelling(&cluster) && merged.id != 8, "{closed_count:?}: {merged:?}");
    }
}

#[test]
fn a_checked_restore_that_each_side_of_a_fork_has_run_again_goes_on() {
    let mut cluster = cluster_that_has_begun_to_load();
    let root = cluster.map();
    begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
    let ours = job(&cluster);
    let lost = lost_timeline(&root, |began| Some(RestoreJob { id: 9, began, ..ours.clone() }));
    assert_eq!(merged_job(&mut cluster, &lost), ours);
}

/// The map after `root` in which `--lost` has given `lane` up, and has taken over the job's other lanes.
fn lost_timeline_that_refills(root: &ClusterMap, lane: LaneId) -> ClusterMap {
    let (mut next, to) = (root.clone(), MapVersion(root.version().0 + (1 << 40)));
    let former = root.settings.restore.clone().unwrap();
    let inherited = vec![(former.began, former.closed.difference(&LaneSet::from_iter([lane])))];
    next.settings.restore = Some(RestoreJob { id: 9, began: to, inherited, ..former });
    let stripe = &mut next.stripes[usize::from(lane.stripe.0)];
    stripe.epoch = to;
    stripe.places[usize::from(lane.place)] =
        Some(Holder { incarnation: to, origin: to, ..root.owner(lane) });
    let mut lost = root.clone();
    lost.apply(&MapChange { to, ..MapChange::diff(root, &next) }).unwrap();
    lost
}

/// A cancel has no source, and so would open the lane empty (journal/611).
#[test]
fn a_lost_lane_that_one_side_of_a_fork_is_restoring_is_not_opened_empty_by_the_others_cancel() {
    let mut cluster = cluster_that_has_begun_to_load();
    let lane = owned(&cluster, 1)[0].0;
    let lost = lost_timeline_that_refills(&cluster.map(), lane);
    cluster.admin_request(AdminRequest::CancelRestore { id: 8 });
    let merged = merged_job(&mut cluster, &lost);
    assert!(merged.source.is_some(), "the lane is opened empty");
    assert!(to_be_loaded(&merged) == [lane] && !merged.is_of_all_lanes);
}

/// The refusing side has closed its lanes again for another check, but they may have keys (journal/610).
#[test]
fn a_restore_of_lost_lanes_loads_no_others_that_the_refusing_side_is_checking_again() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::EverythingIfEmpty);
    let (checking, lane) = (job(&cluster), owned(&cluster, 1)[0].0);
    let loading = lost_timeline(&cluster.map(), |_| {
        Some(RestoreJob { phase: RestorePhase::Loading, ..checking.clone() })
    });
    begin_restore(&mut cluster, 8, RestoreScope::EverythingIfEmpty);
    let merged = merged_job(&mut cluster, &lost_timeline_that_refills(&loading, lane));
    assert_eq!(to_be_loaded(&merged), [lane]);
}

/// A merge has kept the job for its lost lane alone, and then the store is set back again (journal/610).
#[test]
fn a_restore_of_lost_lanes_does_not_regain_the_others_when_the_store_is_set_back_again() {
    for is_run_again in [false, true] {
        let mut cluster = cluster_that_has_begun_to_load();
        let lane = owned(&cluster, 1)[0].0;
        let refilling = lost_timeline_that_refills(&cluster.map(), lane);
        let ours = merged_job(&mut cluster, &refilling);
        let cancelled = ours.closed.difference(&LaneSet::from_iter([lane]));
        let theirs = RestoreJob { is_of_all_lanes: false, cancelled, ..ours };
        let lost = lost_timeline(&cluster.map(), |_| Some(theirs.clone()));
        match is_run_again {
            true => begin_restore(&mut cluster, 10, RestoreScope::Unfinished),
            false => _ = cluster.admin_request(AdminRequest::Scrub),
        }
        let merged = merged_job(&mut cluster, &lost);
        assert!(merged.source.is_some() && to_be_loaded(&merged) == [lane], "{merged:?}");
        assert!(!merged.is_of_all_lanes, "{merged:?}");
    }
}

/// A restore of every lane is run again, while the other side's job becomes what `change` makes of the first.
fn merged_second_run(change: impl Fn(RestoreJob, MapVersion) -> Option<RestoreJob>) -> RestoreJob {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let lost = lost_timeline(&cluster.map(), |at| change(job(&cluster), at));
    begin_restore(&mut cluster, 8, RestoreScope::Unfinished);
    merged_job(&mut cluster, &lost)
}

/// A check begins only after every lane has been opened (journal/620).
#[test]
fn a_second_run_loads_no_lane_that_the_other_side_has_opened_and_is_now_checking() {
    let phase = RestorePhase::Checking;
    let merged = merged_second_run(|it, began| Some(RestoreJob { id: 9, began, phase, ..it }));
    assert_eq!(to_be_loaded(&merged), []);
}

/// A merge has spared the lanes for their writes, and then the store is set back again (journal/620).
#[test]
fn a_second_run_loads_no_lane_that_the_other_side_has_spared() {
    let merged = merged_second_run(|it, _| Some(RestoreJob { cancelled: it.closed.clone(), ..it }));
    assert_eq!(to_be_loaded(&merged), []);
}

/// A job that the other side has ended may have been cancelled (journal/621).
#[test]
fn a_second_run_succeeds_only_if_the_lanes_that_the_other_side_has_opened_were_restored() {
    let first_lane = |job: &RestoreJob| job.closed.iter().next().unwrap();
    let restored = merged_second_run(|it, _| Some(with_opened(it.clone(), first_lane(&it))));
    assert!(restored.id == 8 && restored.is_of_all_lanes);
    let cancelling = merged_second_run(|it, at| {
        Some(with_opened(RestoreJob::new(9, at, None, it.closed.clone()), first_lane(&it)))
    });
    for merged in [cancelling, merged_second_run(|_, _| None)] {
        assert!(merged.id != 8 && !merged.is_of_all_lanes, "{merged:?}");
    }
}

/// The command that restores every slot may be following the job of `--lost` (journal/621).
#[test]
fn a_restore_that_a_merge_keeps_only_for_its_lost_lanes_does_not_let_its_command_succeed() {
    let mut cluster = cluster_that_has_begun_to_load();
    let lane = owned(&cluster, 1)[0].0;
    let lost = lost_timeline_that_refills(&cluster.map(), lane);
    cluster.admin_request(AdminRequest::CancelRestore { id: 8 });
    let merged = merged_job(&mut cluster, &lost);
    assert!(to_be_loaded(&merged) == [lane] && merged.id != 9, "{merged:?}");
}

/// Only the store's side has closed those lanes, and may have half written them (journal/622).
#[test]
fn a_later_map_of_a_restore_of_lost_lanes_opens_none_that_a_merge_has_added_to_it() {
    for (is_checked, has_ended) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = TestCluster::of(8);
        let scope = [RestoreScope::Everything, RestoreScope::EverythingIfEmpty];
        let before = cluster.map();
        begin_restore(&mut cluster, 7, scope[usize::from(is_checked)]);
        let (ours, lane) = (job(&cluster), owned(&cluster, 1)[0].0);
        let mut root = (*if is_checked { cluster.map() } else { before }).clone();
        root.settings.restore =
            Some(RestoreJob::new(7, ours.began, ours.source, [lane].into_iter().collect()));
        let first = lost_timeline_that_refills(&root, lane);
        if is_checked {
            report_empty(&mut cluster);
            cluster.until("it loads", |it| job(it).is_loading());
        } else {
            cluster.admin_request(AdminRequest::CancelRestore { id: 8 });
        }
        let theirs = with_opened(first.settings.restore.clone().unwrap(), lane);
        let later = lost_timeline(&first, |_| (!has_ended).then(|| theirs.clone()));
        assert_eq!(to_be_loaded(&merged_job(&mut cluster, &first)), [lane]);
        let merged = merged_job(&mut cluster, &later);
        assert_eq!((to_be_loaded(&merged), merged.closed), (Vec::new(), ours.closed));
    }
}

/// The other side knew of the first restore, and has asked for other keys in its place (journal/635).
#[test]
fn a_second_run_yields_to_a_later_replace_on_the_other_side() {
    let merged = merged_second_run(|it, began| {
        let source = it.source.clone().map(|it| RestoreSource { until_us: Some(1), ..it });
        Some(RestoreJob { id: 9, began, source, ..it })
    });
    assert!(merged.id == 9 && merged.is_of_all_lanes && merged.suspended.is_empty());
    assert_eq!(merged.to_be_loaded(), merged.closed);
}

/// Its owner may have begun it again on this side, and its command must still name what was skipped (journal/635).
#[test]
fn a_lane_that_only_the_other_side_has_opened_is_inspected_and_the_restore_still_succeeds() {
    for is_run_again in [false, true] {
        let mut cluster = TestCluster::of(8);
        begin_restore(&mut cluster, 7, RestoreScope::Everything);
        let range = cluster.map().slots[0];
        let theirs = RestoreJob { skipped: vec![range], ..with_opened(job(&cluster), range.lane) };
        let lost = lost_timeline(&cluster.map(), |_| Some(theirs.clone()));
        match is_run_again {
            true => begin_restore(&mut cluster, 8, RestoreScope::Unfinished),
            false => _ = cluster.admin_request(AdminRequest::Scrub),
        }
        let ours = job(&cluster);
        let merged = merged_job(&mut cluster, &lost);
        assert_eq!(merged.to_be_loaded(), theirs.closed);
        assert_eq!((merged.id, merged.closed, merged.skipped), (ours.id, ours.closed, vec![range]));
    }
}

/// The other side has restored the pages that this one has given up (journal/651).
#[test]
fn a_lane_that_is_given_up_during_a_restore_is_loaded_though_the_other_side_has_opened_it() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let lane = owned(&cluster, 1)[0].0;
    let lost = lost_timeline(&cluster.map(), |_| Some(with_opened(job(&cluster), lane)));
    cluster.nodes[1].stats.undecodable_lanes.push(lane);
    cluster.run(ms(2000));
    assert!(matches!(cluster.accept_loss(), AdminReply::LossAccepted(it) if it[0].lane == lane));
    cluster.nodes[1].stats.undecodable_lanes.clear();
    let merged = merged_job(&mut cluster, &lost);
    assert!(merged.to_be_loaded().contains(lane), "the lane is opened empty: {merged:?}");
    assert_eq!(merged.id, 7);
}

/// `restore --lost` would take it for its own, and report success (journal/652).
#[test]
fn a_restore_that_a_merge_has_cancelled_shows_no_source_once_its_lanes_are_open() {
    let mut cluster = TestCluster::of(8);
    begin_restore(&mut cluster, 7, RestoreScope::Everything);
    let lost = lost_timeline(&cluster.map(), |_| None);
    cluster.admin_request(AdminRequest::Scrub);
    let id = merged_job(&mut cluster, &lost).id;
    for node in 0..8 {
        let lanes = owned(&cluster, node);
        report_loaded(&mut cluster, node, id, &lanes);
    }
    cluster.until("they are open", |it| job(it).closed.is_empty());
    assert!(is_cancelling(&cluster));
}
