//! A restore's steps in the map: lanes are closed, checked for keys, and opened one by one.

use std::collections::BTreeSet;

use cluster::{
    ClusterMap, LaneId, LaneRestoreState, LaneSet, MapVersion, MemberState, RestoreJob,
    RestorePhase, RestoreSource, SlotRange,
};
use itertools::Itertools;

use super::{MapBuilder, PlanInput};
use crate::RestoreScope;

/// The lanes that are to be loaded, each with a version at which an operator asked for that. After a merge
/// one lane may have several.
type Requests = BTreeSet<(MapVersion, LaneId)>;

/// Begins a restore that overwrites `lanes`, and those that an unfinished one has left closed. A job
/// that goes on with another's work also answers for what that one has left undone.
pub(crate) fn begin_loading(
    builder: &mut MapBuilder,
    (id, source): (u64, Option<RestoreSource>),
    scope: RestoreScope,
    lanes: impl IntoIterator<Item = LaneId>,
) {
    let mut job = RestoreJob::new(id, builder.version(), source, lanes.into_iter().collect());
    job.is_of_all_lanes = scope == RestoreScope::Everything;
    let is_continued = |it: &RestoreJob| it.is_loading() || scope == RestoreScope::GivenUp;
    if let Some(former) = builder.map.settings.restore.take().filter(is_continued) {
        if scope == RestoreScope::GivenUp {
            job.closed = job.closed.union(&former.given_up);
        }
        let mut requests = requests_of(&job);
        if job.source.is_some() {
            let inherited = requests_of(&former).into_iter();
            requests.extend(inherited.filter(|&(_, lane)| !job.closed.contains(lane)));
        }
        let to_load = lanes_of(&requests);
        job.closed = job.closed.union(&former.closed);
        job.cancelled = job.closed.union(&former.cancelled).difference(&to_load);
        set_requests(&mut job, &requests);
        job.is_of_all_lanes |= former.is_of_all_lanes && has_same_keys(&job, &former);
        job = with_outcomes_of(job, &former);
        forget_outcomes(&mut job, &to_load);
    }
    builder.map.settings.restore = Some(job);
}

fn requests_of(job: &RestoreJob) -> Requests {
    let (mut requests, to_load) = (Requests::new(), job.to_be_loaded());
    for (version, lanes) in &job.inherited {
        requests.extend(lanes.intersection(&to_load).iter().map(|lane| (*version, lane)));
    }
    requests.extend(to_load.difference(&lanes_of(&requests)).iter().map(|lane| (job.began, lane)));
    requests
}

fn set_requests(job: &mut RestoreJob, requests: &Requests) {
    let versions = requests.iter().chunk_by(|it| it.0);
    let lanes = versions.into_iter().map(|(at, requests)| (at, requests.map(|it| it.1).collect()));
    job.inherited = lanes.collect();
    // The job's own requests go without saying, unless their lanes have others too.
    if lanes_of(requests).iter().count() == requests.len() {
        job.inherited.retain(|it| it.0 != job.began);
    }
}

fn lanes_of(requests: &Requests) -> LaneSet {
    requests.iter().map(|it| it.1).collect()
}

/// Forgets what has become of some `lanes`, which are to be loaded again.
fn forget_outcomes(job: &mut RestoreJob, lanes: &LaneSet) {
    (job.restored, job.given_up) = (job.restored.difference(lanes), job.given_up.difference(lanes));
    job.skipped.retain(|it| job.restored.contains(it.lane));
}

/// Records that the loss of some lanes has been accepted, which undoes their restore. Those that are yet to be
/// loaded are asked for anew, since the other side of a fork can have loaded only the pages that are given up.
pub(crate) fn note_given_up(builder: &mut MapBuilder, slots: &[SlotRange]) {
    let (version, lanes) = (builder.version(), slots.iter().map(|it| it.lane).collect());
    let Some(job) = &mut builder.map.settings.restore else { return };
    if job.is_loading() {
        let mut requests = requests_of(job);
        requests.extend(job.to_be_loaded().intersection(&lanes).iter().map(|lane| (version, lane)));
        set_requests(job, &requests);
    }
    let undone = job.restored.intersection(&lanes);
    (job.restored, job.given_up) = (job.restored.difference(&undone), job.given_up.union(&undone));
}

/// Counts the closed lanes whose owners in `before` have failed, and have heirs in this version.
pub(crate) fn note_failed_restorers(before: &ClusterMap, builder: &mut MapBuilder) {
    let (map, version) = (&builder.map, builder.version());
    let is_reading = |job: &&RestoreJob| job.is_loading() && job.source.is_some();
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

/// Acts on what the closed lanes' owners have reported.
///
/// A report counts only if it is from the lane's present owner, since any later one begins again by
/// overwriting the lane. Call this before any lane changes owner in this version.
pub(crate) fn advance_restore(builder: &mut MapBuilder, input: &PlanInput) {
    let Some(mut job) = builder.map.settings.restore.take() else { return };
    let stats_on =
        |lane| input.reports.get(&builder.map.holder(lane)?.node)?.stats?.restore.as_ref();
    let report_on = |lane: LaneId| {
        let (owner, stats) = (builder.map.holder(lane)?, stats_on(lane)?);
        let is_current = |it: &&(LaneId, MapVersion, _)| (it.0, it.1) == (lane, owner.incarnation);
        stats.lanes.iter().find(is_current).filter(|_| stats.job == job.id).map(|it| it.2)
    };
    let reports: Vec<_> = job.closed.iter().map(|lane| (lane, report_on(lane))).collect();
    let states = || reports.iter().map(|&(_, state)| state);
    let is_out_of_reach = |&(lane, state): &(LaneId, Option<_>)| {
        state.is_none() && builder.map.stripe(lane.stripe).halted
    };
    match job.phase {
        RestorePhase::Checking if states().any(|it| it == Some(LaneRestoreState::Occupied)) => {
            (job.phase, job.closed) = (RestorePhase::Refused, LaneSet::default());
        }
        RestorePhase::Checking if states().all(|it| it == Some(LaneRestoreState::Empty)) => {
            job.phase = RestorePhase::Loading;
        }
        // A halt may last for good, and the check keeps the other stripes closed too.
        RestorePhase::Checking if reports.iter().any(is_out_of_reach) => {
            (job.phase, job.closed) = (RestorePhase::Unchecked, LaneSet::default());
        }
        RestorePhase::Loading if states().any(|it| it == Some(LaneRestoreState::Loaded)) => {
            let loaded = reports.iter().filter(|it| it.1 == Some(LaneRestoreState::Loaded));
            let loaded: LaneSet = loaded.map(|&(lane, _)| lane).collect();
            for (lane, stats) in loaded.iter().filter_map(|lane| Some((lane, stats_on(lane)?))) {
                job.skipped.extend(stats.skipped_slots.iter().filter(|it| it.lane == lane));
            }
            job.skipped.sort_unstable_by_key(|it| it.first);
            (job.closed, job.restored) =
                (job.closed.difference(&loaded), job.restored.union(&loaded));
        }
        _ => {}
    }
    builder.map.settings.restore = Some(job);
}

fn has_same_keys(one: &RestoreJob, other: &RestoreJob) -> bool {
    one.source.iter().zip(&other.source).any(|(a, b)| a.has_same_keys(b))
}

/// The `job`, with what the `other` has recorded of the lanes that it has opened.
fn with_outcomes_of(mut job: RestoreJob, other: &RestoreJob) -> RestoreJob {
    job.restored = job.restored.union(&other.restored);
    job.given_up = job.given_up.union(&other.given_up);
    job.skipped.extend(&other.skipped);
    job.skipped.sort_unstable_by_key(|it| (it.first, it.last));
    job.skipped.dedup();
    job
}
