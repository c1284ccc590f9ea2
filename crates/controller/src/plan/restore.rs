//! A restore's steps in the map: lanes are closed, checked for keys, and opened one by one.

use cluster::{
    ClusterMap, LaneId, LaneRestoreState, LaneSet, MapVersion, RestoreJob, RestorePhase,
    RestoreSource,
};

use super::{MapBuilder, PlanInput};

/// Begins a restore that overwrites `lanes`, and those that an unfinished one has left closed.
pub(crate) fn begin_loading(
    builder: &mut MapBuilder,
    (id, source): (u64, Option<RestoreSource>),
    lanes: impl IntoIterator<Item = LaneId>,
) {
    let former = builder.map.settings.restore.take();
    let unfinished = former.iter().filter(|job| job.is_loading());
    let closed = unfinished.flat_map(|job| job.closed.iter()).chain(lanes).collect();
    let began = builder.version();
    builder.map.settings.restore =
        Some(RestoreJob { id, began, source, phase: RestorePhase::Loading, closed });
}

/// Acts on what the closed lanes' owners have reported.
///
/// A report counts only if it is from the lane's present owner, since any later one begins again by
/// overwriting the lane. Call this before any lane changes owner in this version.
pub(crate) fn advance_restore(builder: &mut MapBuilder, input: &PlanInput) {
    let Some(mut job) = builder.map.settings.restore.take() else { return };
    let report_on = |lane: LaneId| {
        let owner = builder.map.holder(lane)?;
        let stats = input.reports.get(&owner.node)?.stats?.restore.as_ref()?;
        let is_current = |it: &&(LaneId, MapVersion, _)| (it.0, it.1) == (lane, owner.incarnation);
        stats.lanes.iter().find(is_current).filter(|_| stats.job == job.id).map(|it| it.2)
    };
    let reports: Vec<_> = job.closed.iter().map(|lane| (lane, report_on(lane))).collect();
    let states = || reports.iter().map(|&(_, state)| state);
    match job.phase {
        RestorePhase::Checking if states().any(|it| it == Some(LaneRestoreState::Occupied)) => {
            (job.phase, job.closed) = (RestorePhase::Refused, LaneSet::default());
        }
        RestorePhase::Checking if states().all(|it| it == Some(LaneRestoreState::Empty)) => {
            job.phase = RestorePhase::Loading;
        }
        RestorePhase::Loading if states().any(|it| it == Some(LaneRestoreState::Loaded)) => {
            let left = reports.iter().filter(|it| it.1 != Some(LaneRestoreState::Loaded));
            job.closed = left.map(|&(lane, _)| lane).collect();
        }
        _ => {}
    }
    builder.map.settings.restore = Some(job);
}

/// The restore of a map that merges two timelines. A lane that either has opened stays open, since
/// clients may have written to it.
pub(crate) fn merge_restores(ours: &ClusterMap, theirs: &ClusterMap) -> Option<RestoreJob> {
    match (&ours.settings.restore, &theirs.settings.restore) {
        (Some(our), Some(their)) if our.id == their.id => Some(RestoreJob {
            phase: our.phase.max(their.phase),
            closed: our.closed.iter().filter(|&lane| their.closed.contains(lane)).collect(),
            ..our.clone()
        }),
        // A side that has seen a job begin, and no longer has it, has ended it.
        (our, their) => {
            let is_unseen = |job: &&RestoreJob, by: &ClusterMap| !by.history.includes(job.began);
            let our = our.as_ref().filter(|job| is_unseen(job, theirs));
            our.or(their.as_ref().filter(|job| is_unseen(job, ours))).cloned()
        }
    }
}
