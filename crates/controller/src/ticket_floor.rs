//! When the map shuts out earlier tickets. A lane that is emptied or replaced may have lost receipts, and then has
//! nothing by which to tell a repeat from a new write.

use cluster::{ClusterMap, ClusterSettings, ImportPhase, RestorePhase};
use probes::{Rule, follows_rule};

/// Raises the floor to the present if `after` begins to replace some lanes' keys. Requests that arrive from then on
/// do not run until the lanes are ready, so a ticket that is made meanwhile stays good. [loss-shuts-out-tickets]
pub(crate) fn follow_replaced_lanes(
    before: &ClusterMap,
    after: &mut ClusterMap,
    version: cluster::MapVersion,
    unix_us: impl FnOnce() -> u64,
) {
    let (old, new) = (&before.settings, &after.settings);
    let begins_restore =
        replacing_restore(new).is_some_and(|it| Some(it) != replacing_restore(old));
    let begins_import = is_importing(new) && !is_importing(old);
    // Only an emptied lane is whole from the version that gives it to its holder.
    let accepts_loss = after.slots.iter().any(|range| {
        let owner = after.owner(range.lane);
        owner.whole && owner.origin == version
    });
    if (begins_restore || begins_import || accepts_loss)
        && new.cluster_version >= ClusterSettings::TICKET_VERSION
        && follows_rule(Rule::LossShutsOutTickets)
    {
        after.settings.ticket_floor_us = unix_us().max(old.ticket_floor_us);
        date_standby(before, after);
    }
}

/// The start and the end of a standby each raise the floor, which so dates them.
fn date_standby(before: &ClusterMap, after: &mut ClusterMap) {
    let is_standby = |map: &ClusterMap| map.standby().is_some_and(|(job, _)| job.is_loading());
    let (was, is, now_us) = (is_standby(before), is_standby(after), after.settings.ticket_floor_us);
    let stretch = &mut after.settings.adopted.standby_us;
    match (was, is) {
        (false, true) => *stretch = Some((now_us, u64::MAX)),
        (true, false) => *stretch = stretch.map(|(from_us, _)| (from_us, now_us)),
        _ => {}
    }
}

/// The id of a restore or a flush that is changing lanes, and whether it is a standby's. A promotion counts as a new
/// restore, since the primary's own floor is not in its backup.
fn replacing_restore(settings: &ClusterSettings) -> Option<(u64, bool)> {
    let job = settings.restore.as_ref()?;
    let is_replacing = matches!(job.phase, RestorePhase::Loading | RestorePhase::Flushing);
    let follows = job.source.as_ref().is_some_and(|source| source.follows);
    (is_replacing && !job.closed.is_empty()).then_some((job.id, follows))
}

fn is_importing(settings: &ClusterSettings) -> bool {
    settings.import.as_ref().map(|job| job.phase).is_some_and(ImportPhase::holds_expiry)
}
