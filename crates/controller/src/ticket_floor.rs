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
    if (begins_restore || begins_import || accepts_loss) && follows_rule(Rule::LossShutsOutTickets)
    {
        after.settings.ticket_floor_us = unix_us().max(old.ticket_floor_us);
    }
}

/// The id of a restore or a flush that is changing lanes.
fn replacing_restore(settings: &ClusterSettings) -> Option<u64> {
    let job = settings.restore.as_ref()?;
    let is_replacing = matches!(job.phase, RestorePhase::Loading | RestorePhase::Flushing);
    (is_replacing && !job.closed.is_empty()).then_some(job.id)
}

fn is_importing(settings: &ClusterSettings) -> bool {
    settings.import.as_ref().map(|job| job.phase).is_some_and(ImportPhase::holds_expiry)
}
