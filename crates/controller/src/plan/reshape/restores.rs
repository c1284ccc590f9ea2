//! Carries the record of a finished restore through a reshape, so that a loss cannot make its command repeat it.
//!
//! The record names lanes, and says which of them the backup has yet to copy again. No checkpoint of a new lane could
//! be compared with that. So the reshape waits for a round of the backup, after which every lane is copied, and each
//! new lane counts as restored.

use cluster::{ClusterMap, ClusterSettings, LaneId, LaneSet, RestoreJob, SlotRange};

use super::{MapBuilder, PlanInput};

/// Begins a round of the backup if the reshape must wait for one. Call this when a reshape begins, and when a restore
/// finishes. The present round has then always begun after the restore.
pub(crate) fn ask_for_awaited_copies(settings: &mut ClusterSettings) {
    let is_awaited =
        settings.reshape.is_some() && settings.restores().any(RestoreJob::awaits_backup);
    if let Some(backup) = settings.backup.as_mut().filter(|_| is_awaited) {
        backup.round = backup.round.saturating_add(1);
    }
}

/// Ends the wait once every lane has finished the present round, or the backup has been turned off.
pub(super) fn note_finished_round(builder: &mut MapBuilder, input: &PlanInput) {
    let map = &builder.map;
    let is_waiting = |job: &RestoreJob| job.is_complete() && job.awaits_backup();
    let has_finished_round = |lane: LaneId| {
        let Some(backup) = &map.settings.backup else { return true };
        let stats = map.holder(lane).and_then(|it| input.reports.get(&it.node)?.stats);
        let stats = stats.and_then(|it| it.backup.as_ref());
        stats.is_some_and(|stats| {
            (stats.began == Some(backup.began))
                && stats.lanes.iter().any(|it| (it.lane == lane) && (it.round >= backup.round))
        })
    };
    if !map.settings.restores().any(is_waiting)
        || !map.slots.iter().all(|range| has_finished_round(range.lane))
    {
        return;
    }
    let settings = &mut builder.map.settings;
    let jobs = settings.restore.iter_mut().chain(&mut settings.shelved_restore);
    jobs.filter(|job| is_waiting(job)).for_each(|job| job.awaited_copies.clear());
}

/// Has the records name the lanes of `map`, if slots have changed lanes since `before`. Only complete jobs see that.
pub(crate) fn rename_restored_lanes(before: &ClusterMap, map: &mut ClusterMap) {
    if map.settings.restore.is_none() || (map.slots == before.slots) {
        return;
    }
    let (settings, slots) = (&mut map.settings, &map.slots);
    for job in settings.restore.iter_mut().chain(&mut settings.shelved_restore) {
        job.restored = match job.replaces_everything() {
            true => slots.iter().map(|range| range.lane).collect(),
            false => LaneSet::default(),
        };
        job.awaited_copies.clear();
        job.skipped =
            job.skipped.iter().flat_map(|skipped| split_by_lane(skipped, slots)).collect();
    }
}

/// The slots of `range`, each with the lane that `slots` give it.
fn split_by_lane(range: &SlotRange, slots: &[SlotRange]) -> impl Iterator<Item = SlotRange> {
    let later = &slots[slots.partition_point(|it| it.last < range.first)..];
    later.iter().take_while(|it| it.first <= range.last).map(|it| SlotRange {
        first: it.first.max(range.first),
        last: it.last.min(range.last),
        lane: it.lane,
    })
}
