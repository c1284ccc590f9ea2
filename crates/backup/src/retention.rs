//! Removes the objects that no restore within the retention needs.
//!
//! A checkpoint goes only when every slot of it has a complete one of a higher rank that is itself
//! older than the retention. A segment goes only when no checkpoint, complete or under way, needs
//! it. Clocks decide only how far back a restore can go, and never whether the latest is kept.
//!
//! What is garbage stays garbage, so any nodes may do this at once, or pause midway.

use cluster::{ClusterId, NodeId};
use probes::{RarePath, Rule, follows_rule, reach};

use crate::catalog::{self, Catalog};
use crate::reader::BackupReader;
use crate::{BackupError, CheckpointName, LogName, ObjectFlaw, ObjectStore, names};

/// Removes the checkpoints that no restore to `horizon_us` or later needs, complete or abandoned,
/// and then prunes the logs of the nodes that are no longer `members`.
pub(crate) fn prune_cluster(
    store: &dyn ObjectStore,
    cluster: ClusterId,
    horizon_us: u64,
    members: &[NodeId],
) -> Result<(), BackupError> {
    let catalog = Catalog::read(store, cluster)?;
    let at_horizon = catalog.choose(Some(horizon_us));
    let is_garbage = |name: &CheckpointName| catalog::is_superseded(*name, &at_horizon);
    // Manifests go first, so that no checkpoint is listed whose parts are gone.
    let manifests = catalog.checkpoints.iter().filter(|(name, _)| is_garbage(name));
    store.delete(manifests.map(|&(name, time)| name.manifest(cluster, time)).collect())?;
    let folders = store.list_folders(&names::pages_folder(cluster))?;
    for name in folders.iter().filter_map(|it| CheckpointName::parse(it)).filter(is_garbage) {
        reach(RarePath::CheckpointRemoved);
        let parts = store.list_all(name.parts_folder(cluster))?;
        store.delete(parts.into_iter().map(|part| part.name).collect())?;
    }
    let mut departed = catalog::logs(store, cluster)?;
    departed.retain(|log| !members.contains(&log.node));
    // One damaged log must not keep the others from being pruned.
    departed.into_iter().map(|log| prune_log(store, cluster, log)).fold(Ok(()), Result::and)
}

/// Removes the first segments of a log, as far as no checkpoint needs them.
///
/// The last segment is read before the manifests are listed. So a checkpoint is either pending in
/// that segment, or is listed, or began later and needs only later segments. [backup-keeps-pending]
pub(crate) fn prune_log(
    store: &dyn ObjectStore,
    cluster: ClusterId,
    log: LogName,
) -> Result<(), BackupError> {
    let reader = BackupReader { store, cluster };
    let segments = reader.segments(&[(log, 0)])?.concat();
    let Some(&last) = segments.last() else { return Ok(()) };
    let entries = match reader.open_segments(&[last])?.remove(0) {
        Err(BackupError::Object(_, ObjectFlaw::Missing)) => return Ok(()),
        opened => opened?.header.description,
    };
    let catalog = Catalog::read(store, cluster)?;

    let oldest = catalog.oldest();
    let may_complete = |name: &CheckpointName| {
        !catalog::is_superseded(*name, &oldest) && follows_rule(Rule::BackupKeepsPending)
    };
    let pending = entries.iter().filter_map(|entry| entry.pending).filter(may_complete);
    let complete = catalog.checkpoints.iter().map(|&(name, _)| name).filter(|it| it.log == log);
    let first_needed = pending.chain(complete).map(|name| name.first_segment).min();
    let garbage = segments.iter().filter(|(it, _)| first_needed.is_none_or(|n| it.number < n));
    Ok(store.delete(garbage.map(|(segment, _)| segment.object(cluster)).collect())?)
}
