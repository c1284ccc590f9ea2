//! The steps of a restore or a flush in the map: lanes are closed, checked for keys, and opened one by one.

use cluster::LaneRestoreState::{Loaded, Replaced};
use cluster::{
    ClusterMap, FirstCheckpoint, LaneId, LaneRestoreState, LaneSet, MapVersion, MemberState,
    MonoTime, NodeStats, RestoreJob, RestorePhase, RestoreSource, RestoreStats, SlotRange,
};
use probes::{Rule, follows_rule};
use status::format;

use super::restore_trial::{self, Verdict};
use super::{MapBuilder, Objection, PlanInput};
use crate::{LossList, RestoreFindings, RestoreScope, UnverifiedKeys};

/// Begins a restore of any `scope` but lost lanes, unless it could not finish.
pub(crate) fn begin_restore(
    builder: &mut MapBuilder,
    id: u64,
    source: &RestoreSource,
    scope: RestoreScope,
) -> Result<(), Objection> {
    if scope.is_everything() && follows_rule(Rule::RestoreRunsOnce) {
        check_not_repeated(&builder.map, source)?;
    }
    let scope = match (scope, &builder.map.settings.restore) {
        (RestoreScope::Unfinished, Some(job)) if job.phase.is_refusal() => {
            return Err("the restore has just been refused: see `stripewell status`"
                .to_owned()
                .into());
        }
        (RestoreScope::Unfinished, Some(job)) if job.phase == RestorePhase::Trying => {
            RestoreScope::EverythingAfterTrial
        }
        // A trial that fails opens every lane, which it may not do to one that is half written.
        (RestoreScope::EverythingAfterTrial, Some(job)) if job.is_loading() => {
            let reason = "another restore has just begun to replace keys: see `stripewell status`";
            return Err(reason.to_owned().into());
        }
        _ => scope,
    };
    check_restore(&builder.map, scope)?;
    let (source, lanes) = (Some(source.clone()), lanes_in_scope(&builder.map, scope));
    match scope {
        RestoreScope::EverythingIfEmpty => {
            begin_on_every_lane(builder, id, source, RestorePhase::Checking)
        }
        RestoreScope::EverythingAfterTrial => {
            begin_on_every_lane(builder, id, source, RestorePhase::Trying)
        }
        _ => begin_loading(builder, (id, source), scope, lanes.iter()),
    }
    Ok(())
}

/// Fails if to restore every lane from `source` may repeat a restore of which the map has a record, and so replace
/// the writes since. [restore-runs-once]
///
/// A command that has seen such a record never asks for this. But the record may have been shelved, or its job may
/// still have been in its check.
pub fn check_not_repeated(map: &ClusterMap, source: &RestoreSource) -> Result<(), String> {
    let is_repeated = |job: &RestoreJob| {
        let has_begun = job.is_of_all_lanes && (job.phase == RestorePhase::Loading);
        has_begun && job.source.as_ref().is_some_and(|first| source.may_repeat(first))
    };
    let settings = &map.settings;
    let Some(present) = &settings.restore else { return Ok(()) };
    if !is_repeated(present) && !settings.shelved_restore.as_ref().is_some_and(is_repeated) {
        return Ok(());
    }
    let advice = match (present.phase, &present.source) {
        _ if is_repeated(present) || present.closed.is_empty() => {
            "Run this again, without --dry-run, which does only what is left of that"
        }
        (RestorePhase::Loading, Some(_)) => {
            "That is set aside while lost slots are being restored. Finish those with `stripewell restore --lost`, \
             and then run this again"
        }
        _ => {
            "That is set aside for another restore. See `stripewell status`, and run this again once that has ended"
        }
    };
    Err(format!("this would repeat an earlier restore, and replace the writes since. {advice}"))
}

/// Objects to a restore that was cancelled while its command prepared it.
pub(crate) fn check_not_cancelled(
    map: &ClusterMap,
    findings: &RestoreFindings,
) -> Result<(), Objection> {
    match findings.began_at.zip(map.settings.restores_cancelled_at) {
        Some((began_at, cancelled_at)) if began_at < cancelled_at => {
            Err("`stripewell restore --cancel` has stopped this restore".to_owned().into())
        }
        _ => Ok(()),
    }
}

/// Begins to restore the `lost` lanes, which have just been given up.
///
/// From the cluster's latest backup they come back as the loss found them, but for the `uncopied` ones. So the record
/// of a restore of every lane still holds. It is shelved, and its next run loads only what it has left undone.
pub(crate) fn begin_restoring_lost(
    builder: &mut MapBuilder,
    id: u64,
    source: &RestoreSource,
    lost: impl IntoIterator<Item = LaneId>,
    uncopied: &LaneSet,
) {
    let settings = &mut builder.map.settings;
    let has_other_keys = |job: &RestoreJob| {
        job.replaces_everything() && job.source.as_ref().is_some_and(|it| !it.has_same_keys(source))
    };
    let jobs = settings.restore.clone().into_iter().chain(settings.shelved_restore.take());
    let interrupted =
        jobs.filter(|_| source.is_latest_of(builder.map.cluster)).find(has_other_keys);
    begin_loading(builder, (id, Some(source.clone())), RestoreScope::Lost, lost);
    builder.map.settings.shelved_restore = interrupted.map(|mut job| {
        let undone = job.restored.intersection(uncopied).union(&std::mem::take(&mut job.closed));
        leave_undone(&mut job, &undone);
        job
    });
}

/// Replaces a restore by a job that only opens its lanes.
pub(crate) fn cancel_restore(builder: &mut MapBuilder, id: u64) -> Result<(), Objection> {
    let is_flushing = |job: &RestoreJob| job.is_flush() && !job.closed.is_empty();
    if builder.map.settings.restore.as_ref().is_some_and(is_flushing) {
        let reason = "it is a flush that is under way: see `stripewell flush --cancel`";
        return Err(Objection::Refused(reason.to_owned()));
    }
    begin_loading(builder, (id, None), RestoreScope::Unfinished, []);
    Ok(())
}

/// Begins a flush in place of any other, unless it could not finish.
pub(crate) fn begin_flush(builder: &mut MapBuilder, id: u64) -> Result<(), Objection> {
    // A flush cannot read a lane that is half written.
    if builder.map.settings.restore.as_ref().is_some_and(RestoreJob::is_loading) {
        let reason = "a restore is unfinished: end it with `stripewell restore --cancel` first";
        return Err(Objection::Refused(reason.to_owned()));
    }
    check_restore(&builder.map, RestoreScope::Everything)?;
    begin_on_every_lane(builder, id, None, RestorePhase::Flushing);
    Ok(())
}

/// Objects to a restore of `scope` that could not begin, or could not finish.
pub(crate) fn check_restore(map: &ClusterMap, scope: RestoreScope) -> Result<(), Objection> {
    super::import::check_no_import(map)?;
    let is_writing =
        |job: &RestoreJob| job.phase != RestorePhase::Checking && !job.closed.is_empty();
    let is_under_way = map.settings.restore.as_ref().is_some_and(is_writing);
    if scope == RestoreScope::EverythingIfEmpty && is_under_way {
        let reason = "another restore or a flush is under way: see `stripewell status`";
        return Err(Objection::Refused(reason.to_owned()));
    }
    check_writable(map, &lanes_in_scope(map, scope))
}

/// Why the lanes of `list` could not be restored if the operator agreed to give them all up.
pub(crate) fn obstacle_to_restoring_lost(
    mut builder: MapBuilder,
    input: &PlanInput,
    list: &LossList,
) -> Option<String> {
    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..list.clone() };
    if let Err(Objection::Refused(reason)) =
        super::detach_source_for_restore(&mut builder, input, &list)
    {
        return Some(reason);
    }
    // An objection to the loss itself depends on the operator's word, and on the moment at which it is given.
    let slots = super::accept_loss(&mut builder, input, &list, MonoTime(0)).ok()?;
    match check_writable(&builder.map, &slots.iter().map(|range| range.lane).collect()) {
        Err(Objection::Refused(reason)) => Some(reason),
        Err(Objection::NotYet(_)) | Ok(()) => None,
    }
}

/// Objects to closing `lanes` unless all of them can be written. They would otherwise stay out of service until
/// their stripes had enough nodes again.
pub(crate) fn check_writable(map: &ClusterMap, lanes: &LaneSet) -> Result<(), Objection> {
    let takes_writes = |lane: LaneId| map.stripe(lane.stripe).takes_any_writes(lane.place);
    let waits_for_holder = |lane: LaneId| {
        let holders = map.stripe(lane.stripe).placed();
        let mut writers = holders
            .filter(|&(place, _)| place == lane.place || place >= map.stripe(lane.stripe).code.k);
        writers.any(|(_, holder)| map.members[&holder.node].state != MemberState::Up)
    };
    let mut blocked = map.slots.clone();
    blocked.retain(|it| {
        lanes.contains(it.lane) && (!takes_writes(it.lane) || waits_for_holder(it.lane))
    });
    if blocked.is_empty() {
        return Ok(());
    }
    let reason = format!(
        "it could not finish, because {} cannot be written while nodes are missing. Bring those nodes \
         back or add hosts, and try again: see `stripewell status`",
        format::count(blocked.iter().map(SlotRange::count).sum(), "slot")
    );
    // A holder that has only just gone may be back, or be replaced, within moments.
    match blocked.iter().all(|it| takes_writes(it.lane)) {
        true => Err(Objection::NotYet(reason)),
        false => Err(Objection::Refused(reason)),
    }
}

/// The lanes that a restore closes, besides those that are closed or lost already.
fn lanes_in_scope(map: &ClusterMap, scope: RestoreScope) -> LaneSet {
    match scope {
        RestoreScope::Everything
        | RestoreScope::EverythingIfEmpty
        | RestoreScope::EverythingAfterTrial => map.slots.iter().map(|range| range.lane).collect(),
        RestoreScope::GivenUp => {
            map.settings.restore.iter().flat_map(|job| job.given_up.iter()).collect()
        }
        RestoreScope::Lost | RestoreScope::Unfinished => LaneSet::default(),
    }
}

fn begin_on_every_lane(
    builder: &mut MapBuilder,
    id: u64,
    source: Option<RestoreSource>,
    phase: RestorePhase,
) {
    let lanes = lanes_in_scope(&builder.map, RestoreScope::Everything);
    let job = RestoreJob::new(id, builder.version(), source, lanes);
    let settings = &mut builder.map.settings;
    let former = settings.restore.replace(RestoreJob { phase, is_of_all_lanes: true, ..job });
    let finished = former.filter(|it| it.phase == RestorePhase::Loading);
    settings.shelved_restore =
        settings.shelved_restore.take().or(finished).filter(|_| phase == RestorePhase::Trying);
}

/// Begins a restore that overwrites `lanes`, and those that an unfinished one has left closed. A job
/// that goes on with another's work also answers for what that one has left undone.
fn begin_loading(
    builder: &mut MapBuilder,
    (id, source): (u64, Option<RestoreSource>),
    scope: RestoreScope,
    lanes: impl IntoIterator<Item = LaneId>,
) {
    let mut job = RestoreJob::new(id, builder.version(), source, lanes.into_iter().collect());
    job.is_of_all_lanes = scope == RestoreScope::Everything;
    // The former job may have finished since the command looked, which must still learn what has been restored.
    let goes_on = matches!(scope, RestoreScope::Unfinished | RestoreScope::GivenUp);
    let is_continued =
        |it: &RestoreJob| it.is_loading() || (goes_on && (it.phase == RestorePhase::Loading));
    let settings = &mut builder.map.settings;
    let former = settings.restore.take().filter(is_continued);
    settings.shelved_restore.take_if(|_| scope == RestoreScope::Everything);
    // A shelved job has counted on the former one to bring the lost lanes back with its keys.
    let abandoned = former.as_ref().filter(|former| !has_same_keys(&job, former));
    if let Some((shelved, abandoned)) = settings.shelved_restore.as_mut().zip(abandoned) {
        leave_undone(shelved, &abandoned.closed);
    }
    if let Some(former) = former {
        // The lanes that have survived are at least as new as the cluster's latest backup.
        let keeps_survivors = scope == RestoreScope::Lost
            && job.source.as_ref().is_some_and(|it| it.is_latest_of(builder.map.cluster))
            && !has_same_keys(&job, &former);
        let to_load = match job.source {
            Some(_) if keeps_survivors => job.closed.clone(),
            Some(_) => job.closed.union(&former.to_be_loaded()),
            None => LaneSet::default(),
        };
        job.closed = job.closed.union(&former.closed);
        job.cancelled = job.closed.union(&former.cancelled).difference(&to_load);
        job.is_of_all_lanes |= former.is_of_all_lanes && has_same_keys(&job, &former);
        job = with_outcomes_of(job, &former);
        forget_outcomes(&mut job, &to_load);
    }
    builder.map.settings.restore = Some(job);
}

/// Forgets what has become of some `lanes`, which are to be loaded again.
fn forget_outcomes(job: &mut RestoreJob, lanes: &LaneSet) {
    (job.restored, job.given_up) = (job.restored.difference(lanes), job.given_up.difference(lanes));
    job.skipped.retain(|it| job.restored.contains(it.lane));
    job.awaited_copies.retain(|&lane, _| job.restored.contains(lane));
}

/// Has the next run of `job` load some `lanes`, whatever it has done to them.
fn leave_undone(job: &mut RestoreJob, lanes: &LaneSet) {
    forget_outcomes(job, lanes);
    job.given_up = job.given_up.union(lanes);
}

/// Records that the loss of some lanes has been accepted, which undoes their restore.
pub(crate) fn note_given_up(builder: &mut MapBuilder, slots: &[SlotRange]) {
    let lanes = slots.iter().map(|it| it.lane).collect();
    let settings = &mut builder.map.settings;
    for job in settings.restore.iter_mut().chain(&mut settings.shelved_restore) {
        let undone = job.restored.intersection(&lanes);
        job.restored = job.restored.difference(&undone);
        job.given_up = job.given_up.union(&undone);
    }
}

/// Counts the closed lanes whose owners in `before` have failed, and have heirs in this version.
pub(crate) fn note_failed_restorers(before: &ClusterMap, builder: &mut MapBuilder) {
    let (map, version) = (&builder.map, builder.version());
    let is_reading = |job: &&RestoreJob| job.phase.reads_source() && job.source.is_some();
    let job = map.settings.restore.as_ref().filter(is_reading);
    let Some(job) = job.filter(|job| job.began != version) else { return };
    let has_failed = |node| map.members.get(&node).is_none_or(|it| it.state != MemberState::Up);
    let is_orphaned = |&lane: &LaneId| {
        let former = before.owner(lane).node;
        former != map.owner(lane).node && has_failed(former)
    };
    let orphaned: LaneSet = job.closed.iter().filter(is_orphaned).collect();
    if let Some(job) = builder.map.settings.restore.as_mut().filter(|_| !orphaned.is_empty()) {
        job.suspended = job.suspended.union(&orphaned.intersection(&job.orphaned));
        job.orphaned = job.orphaned.union(&orphaned);
    }
}

/// Notes the lanes that were being loaded `before`, and have other owners in `map`. Only the owner that has written
/// a lane's last step can tell the new keys from the old.
pub(super) fn note_new_restorers(before: &ClusterMap, map: &mut ClusterMap) {
    let Some(former) = before.settings.restore.as_ref().filter(|it| it.is_loading()) else {
        return;
    };
    let owner = |map: &ClusterMap, lane| map.holder(lane).map(|it| (it.node, it.incarnation));
    let moved = former.closed.iter().filter(|&it| owner(before, it) != owner(map, it)).collect();
    if let Some(job) = &mut map.settings.restore {
        job.doubtful = job.doubtful.union(&job.closed.intersection(&moved));
    }
}

/// Acts on what the closed lanes' owners have reported.
///
/// A report counts only if it is from the lane's present owner, since any later one begins again by
/// overwriting the lane. Call this before any lane changes owner in this version.
pub(crate) fn advance_restore(builder: &mut MapBuilder, input: &PlanInput) {
    let Some(mut job) = builder.map.settings.restore.take() else { return };
    let stats_of = |lane| input.reports.get(&builder.map.holder(lane)?.node)?.stats;
    let stats_on = |lane| stats_of(lane)?.restore.as_ref();
    let report_on = |lane: LaneId| {
        let (owner, stats) = (builder.map.holder(lane)?, stats_on(lane)?);
        let is_current = |it: &&(LaneId, MapVersion, _)| (it.0, it.1) == (lane, owner.incarnation);
        stats.lanes.iter().find(is_current).filter(|_| stats.job == job.id).map(|it| it.2)
    };
    let reports: Vec<_> = job.closed.iter().map(|lane| (lane, report_on(lane))).collect();
    let states = || reports.iter().map(|&(_, state)| state);
    let is_unwritable =
        |lane: &LaneId| !builder.map.stripe(lane.stripe).takes_any_writes(lane.place);
    match job.phase {
        RestorePhase::Checking if states().any(|it| it == Some(LaneRestoreState::Occupied)) => {
            job.phase = RestorePhase::Refused;
            job.closed = LaneSet::default();
        }
        // A stripe may stay short of nodes for good, so the restore could not finish.
        RestorePhase::Checking | RestorePhase::Trying
            if job.closed.iter().any(|lane| is_unwritable(&lane)) =>
        {
            job.phase = RestorePhase::Unchecked;
            job.closed = LaneSet::default();
        }
        RestorePhase::Checking if states().all(|it| it == Some(LaneRestoreState::Empty)) => {
            job.phase = RestorePhase::Loading;
        }
        RestorePhase::Trying => match restore_trial::judge(&job, &reports, &builder.map, input) {
            Verdict::Pending => {}
            Verdict::CanFinish => {
                job.phase = RestorePhase::Loading;
                job.was_tried = true;
            }
            Verdict::Obstacle(reason) => {
                job.phase = RestorePhase::Impossible;
                job.closed = LaneSet::default();
                job.obstacle = Some(reason);
            }
        },
        RestorePhase::Loading | RestorePhase::Flushing
            if states().any(|it| matches!(it, Some(Loaded | Replaced(())))) =>
        {
            let lanes_in = |state| {
                LaneSet::from_iter(reports.iter().filter(|it| it.1 == Some(state)).map(|it| it.0))
            };
            let loaded = lanes_in(Loaded).union(&lanes_in(Replaced(())));
            // A lane that can save nothing may have retracted its last step, and may yet take it again. So may one
            // that has survived a loss, which is the only kind that a job with a source inspects.
            let may_have_retracted = |lane: &LaneId| is_unwritable(lane) || job.source.is_some();
            let retractable = lanes_in(Replaced(())).iter().filter(may_have_retracted).collect();
            let replaced = lanes_in(Replaced(())).difference(&retractable);
            job.cancelled = job.cancelled.difference(&replaced);
            job.doubtful = job.doubtful.union(&retractable);
            job.awaited_copies
                .retain(|&lane, _| !stats_of(lane).is_some_and(|it| has_copied(it, job.id, lane)));
            for (lane, stats) in loaded.iter().filter_map(|lane| Some((lane, stats_on(lane)?))) {
                job.skipped.extend(stats.skipped_slots.iter().filter(|it| it.lane == lane));
                let incarnation = builder.map.owner(lane).incarnation;
                let first = FirstCheckpoint { incarnation, number: stats.checkpoints_begun };
                if builder.map.settings.backup.is_some() {
                    job.awaited_copies.insert(lane, first);
                }
            }
            job.skipped.sort_unstable_by_key(|it| it.first);
            (job.closed, job.restored) =
                (job.closed.difference(&loaded), job.restored.union(&loaded));
        }
        _ => {}
    }
    // A flush leaves no lane half written. So one that it cannot write is opened at once, and the
    // operator is told that the flush is not complete.
    if job.is_flush() {
        let unwritable = job.closed.iter().filter(is_unwritable).collect();
        job.closed = job.closed.difference(&unwritable);
        job.cancelled = job.cancelled.union(&unwritable);
    }
    let settings = &mut builder.map.settings;
    settings.shelved_restore.take_if(|_| job.was_tried);
    let has_finished = job.closed.is_empty() && !reports.is_empty();
    settings.restore = Some(job);
    if has_finished {
        super::reshape::ask_for_awaited_copies(settings);
    }
}

/// Whether a node has loaded `lane` for this `job`, which voided its backup, and has backed it up since.
fn has_copied(stats: &NodeStats, job: u64, lane: LaneId) -> bool {
    let has_loaded =
        |it: &RestoreStats| it.job == job && it.loaded_lanes.iter().any(|it| it.0 == lane);
    stats.restore.as_ref().is_some_and(has_loaded)
        && stats.backup.iter().flat_map(|it| &it.lanes).any(|it| it.lane == lane)
}

fn has_same_keys(one: &RestoreJob, other: &RestoreJob) -> bool {
    one.source.iter().zip(&other.source).any(|(a, b)| a.has_same_keys(b))
}

/// The `job`, with what the `other` has recorded of the lanes that it has opened.
fn with_outcomes_of(mut job: RestoreJob, other: &RestoreJob) -> RestoreJob {
    job.restored = job.restored.union(&other.restored);
    job.given_up = job.given_up.union(&other.given_up);
    job.doubtful = job.doubtful.union(&other.doubtful);
    job.awaited_copies.extend(&other.awaited_copies);
    job.skipped.extend(&other.skipped);
    job.skipped.sort_unstable_by_key(|it| (it.first, it.last));
    job.skipped.dedup();
    job
}
