//! A restore's steps in the map: lanes are closed, checked for keys, and opened one by one.

use std::collections::BTreeMap;

use cluster::{
    ClusterMap, LaneId, LaneRestoreState, LaneSet, MapVersion, MemberState, RestoreJob,
    RestorePhase, RestoreSource, SlotRange,
};

use super::{MapBuilder, PlanInput};
use crate::RestoreScope;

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
        let cancelled = if former.source.is_none() { &former.closed } else { &former.cancelled };
        job.cancelled = cancelled.intersection(&former.closed).difference(&job.closed);
        job.inherited = inherit(&former, &former.closed.difference(&job.closed));
        job.closed = job.closed.union(&former.closed);
        job.checked = former.checked.filter(|_| !job.inherited.is_empty() && job.source.is_some());
        if scope == RestoreScope::GivenUp {
            job.closed = job.closed.union(&former.given_up);
        }
        let mut sources = job.source.iter().zip(&former.source);
        job.is_of_all_lanes |= former.is_of_all_lanes && sources.any(|(a, b)| a.has_same_keys(b));
        job.restored = former.restored.difference(&job.closed);
        job.given_up = former.given_up.difference(&job.closed);
        job.skipped = former.skipped;
        job.skipped.retain(|it| job.restored.contains(it.lane));
    }
    builder.map.settings.restore = Some(job);
}

/// Some closed `lanes` of a `former` job, by the version at which they were closed.
fn inherit(former: &RestoreJob, lanes: &LaneSet) -> Vec<(MapVersion, LaneSet)> {
    let mut inherited = BTreeMap::<_, Vec<_>>::new();
    for lane in lanes.iter() {
        inherited.entry(former.closed_at(lane)).or_default().push(lane);
    }
    inherited.into_iter().map(|(at, lanes)| (at, LaneSet::from_iter(lanes))).collect()
}

/// Records that the loss of some lanes has been accepted, which undoes their restore.
pub(crate) fn note_given_up(builder: &mut MapBuilder, slots: &[SlotRange]) {
    let Some(job) = &mut builder.map.settings.restore else { return };
    let undone = job.restored.intersection(&slots.iter().map(|it| it.lane).collect());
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
            (job.phase, job.checked) = (RestorePhase::Loading, Some(builder.version()));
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

/// The restore of a map that merges two timelines. A lane that either has opened is not loaded again,
/// since clients may have written to it.
pub(crate) fn merge_restores(
    ours: &ClusterMap,
    theirs: &ClusterMap,
    version: MapVersion,
) -> Option<RestoreJob> {
    for (own, other) in [(ours, theirs), (theirs, ours)] {
        if let Some(cancelled) = cancel_if_given_up_in_check(own, other, version) {
            let mut own = own.clone();
            own.settings.restore = Some(cancelled);
            return merge_restores(other, &own, version);
        }
    }
    match (&ours.settings.restore, &theirs.settings.restore) {
        (Some(our), Some(their)) if our.id == their.id => {
            let mut skipped = [&our.skipped[..], &their.skipped].concat();
            skipped.sort_unstable_by_key(|it| (it.first, it.last));
            skipped.dedup();
            Some(RestoreJob {
                phase: our.phase.max(their.phase),
                // In one phase they differ only if a merge has kept one side's job for some lanes alone.
                checked: match our.phase == their.phase {
                    true => their.checked.and(our.checked),
                    false => our.checked.or(their.checked),
                },
                is_of_all_lanes: our.is_of_all_lanes && their.is_of_all_lanes,
                closed: our.closed.intersection(&their.closed),
                cancelled: our.cancelled.union(&their.cancelled),
                restored: our.restored.union(&their.restored),
                given_up: our.given_up.union(&their.given_up),
                skipped,
                orphaned: our.orphaned.union(&their.orphaned),
                suspended: our.suspended.union(&their.suspended),
                ..our.clone()
            })
        }
        // A side that has seen a job begin, and no longer has it, has ended it.
        (our, their) => {
            let is_unseen = |job: &&RestoreJob, by: &ClusterMap| !by.history.includes(job.began);
            let our = our.as_ref().filter(|job| is_unseen(job, theirs));
            let their = their.as_ref().filter(|job| is_unseen(job, ours));
            match (our, their) {
                (Some(our), Some(their)) if their.is_loading() && !our.is_loading() => {
                    Some(prevail(their, theirs, ours, version))
                }
                // A cancel would open the lanes that `--lost` has yet to fill.
                (Some(our), Some(their))
                    if our.source.is_none()
                        && let emptied = emptied_lanes(theirs, ours)
                        && !emptied.is_empty() =>
                {
                    Some(prevail(&kept_only_for(their, &emptied, version), theirs, ours, version))
                }
                (Some(our), _) => Some(prevail(our, ours, theirs, version)),
                (None, their) => their.map(|it| prevail(it, theirs, ours, version)),
            }
        }
    }
}

/// What is left of a job that has passed its check on the `own` side, if the `other` has refused or ended
/// it. Clients may have written to any lane there, so none is loaded, and any closed one may be half
/// written here. The new id tells the job's command that it has not succeeded.
///
/// A side may know of the check only from a merge that has cancelled the job, so a later run is cancelled too.
///
/// It begins at the merge's `version`, which no later map of either side has seen, and so none has ended.
/// A job that has closed more lanes since the check still fills those, and answers for no others.
fn cancel_if_given_up_in_check(
    own: &ClusterMap,
    other: &ClusterMap,
    version: MapVersion,
) -> Option<RestoreJob> {
    let job = own.settings.restore.as_ref()?;
    job.checked.filter(|&it| !(other.history.includes(it) && other.history.includes(job.began)))?;
    let first_of = |job: &RestoreJob| job.inherited.first().map_or(job.began, |it| it.0);
    let first_began = first_of(job);
    let goes_on = |it: &RestoreJob| {
        let is_later_run = it.checked.is_some() && first_of(it) == first_began;
        (it.id == job.id || it.began == first_began || is_later_run) && !it.phase.is_refusal()
    };
    let is_given_up = other.history.includes(first_began)
        && !other.settings.restore.as_ref().is_some_and(goes_on);
    let own_lanes: LaneSet =
        job.closed.iter().filter(|&lane| job.closed_at(lane) != first_began).collect();
    is_given_up.then(|| match own_lanes.is_empty() {
        true => RestoreJob::new(!job.id, version, None, job.closed.clone()),
        false => kept_only_for(job, &own_lanes, version),
    })
}

/// The `job`, cancelled in all but these `lanes`.
fn kept_only_for(job: &RestoreJob, lanes: &LaneSet, version: MapVersion) -> RestoreJob {
    let cancelled = job.cancelled.union(&job.closed.difference(lanes));
    RestoreJob { checked: None, is_of_all_lanes: false, cancelled, ..successor_of(job, version) }
}

/// A job that takes over from `job` at a merge's `version`. The new id tells the old one's command that it has
/// not succeeded, and no later map of either side can have ended the new one.
fn successor_of(job: &RestoreJob, version: MapVersion) -> RestoreJob {
    RestoreJob {
        id: version.0,
        began: version,
        inherited: inherit(job, &job.closed),
        ..job.clone()
    }
}

/// The lanes that `--lost` has begun again on the `own` side alone. They have no keys to keep, and must not
/// be served empty.
fn emptied_lanes(own: &ClusterMap, other: &ClusterMap) -> LaneSet {
    let is_reading = |job: &&RestoreJob| job.is_loading() && job.source.is_some();
    let Some(job) = own.settings.restore.as_ref().filter(is_reading) else {
        return LaneSet::default();
    };
    let is_emptied = |&lane: &LaneId| {
        let (origin, closed_at) = (own.owner(lane).origin, job.closed_at(lane));
        !other.history.includes(closed_at)
            && !other.history.includes(origin)
            && (!job.is_of_all_lanes || origin == closed_at)
    };
    job.closed.difference(&job.cancelled).iter().filter(is_emptied).collect()
}

/// The `job` of the `own` side, in a form that overwrites no lane which the `other` side has opened, and
/// opens none that it has half written. Only their owners know which those are.
fn prevail(
    job: &RestoreJob,
    own: &ClusterMap,
    other: &ClusterMap,
    version: MapVersion,
) -> RestoreJob {
    let (mut job, rival) = (job.clone(), other.settings.restore.as_ref());
    if !job.is_loading() {
        return job;
    }
    let mut sources = job.source.iter().zip(rival.and_then(|it| it.source.as_ref()));
    let has_same_keys = sources.any(|(a, b)| a.has_same_keys(b));
    // If a store has lost the very start of a restore, a second run cannot tell that it is one.
    let twin =
        rival.filter(|it| job.is_of_all_lanes && has_same_keys && !own.history.includes(it.began));
    let is_opened = |&lane: &LaneId| {
        // A lane has been open if a later job is checking it, and may have been if it is cancelled.
        let is_closed = rival.is_some_and(|it| {
            let is_later_check = !it.is_loading() && it.began != job.closed_at(lane);
            it.closed.contains(lane) && !it.cancelled.contains(lane) && !is_later_check
        });
        other.history.includes(job.closed_at(lane)) && !is_closed
            || twin.is_some_and(|it| it.restored.contains(lane))
                && other.history.includes(own.owner(lane).origin)
    };
    let opened: LaneSet = job.closed.iter().filter(is_opened).collect();
    let begun = rival.filter(|it| it.is_loading()).into_iter().flat_map(|rival| {
        rival.closed.iter().filter(|&lane| !own.history.includes(rival.closed_at(lane)))
    });
    let begun = LaneSet::from_iter(begun);
    let emptied = emptied_lanes(other, own);
    let begun = begun.difference(&job.closed);
    // A lane may have been opened by a cancel, and then the job cannot answer for it.
    let is_settled = |lane| {
        job.cancelled.contains(lane)
            || has_same_keys && rival.is_some_and(|it| it.restored.contains(lane))
    };
    let is_in_doubt = job.source.is_some() && !opened.iter().all(is_settled);
    if is_in_doubt || !begun.is_empty() {
        job = successor_of(&job, version);
        job.is_of_all_lanes &= !is_in_doubt;
    }
    let skipped = rival.iter().flat_map(|it| &it.skipped);
    job.skipped.extend(skipped.filter(|it| opened.contains(it.lane)));
    job.skipped.sort_unstable_by_key(|it| it.first);
    job.cancelled = job.cancelled.union(&opened).union(&begun).difference(&emptied);
    job.suspended = job.suspended.difference(&opened);
    if !has_same_keys {
        job.suspended = job.suspended.union(&emptied);
    }
    (job.closed, job.restored) = (job.closed.union(&begun), job.restored.difference(&begun));
    job
}
