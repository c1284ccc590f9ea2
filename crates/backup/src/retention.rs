//! Removes the objects that no restore to a moment that is kept needs. `moments` says which those are.
//!
//! A checkpoint goes only when every slot of it has a complete one of a higher rank for each such
//! moment that it could serve. A segment goes only when no checkpoint, complete or under way, needs
//! it. Clocks decide only how far back a restore can go, and never whether the latest is kept.
//!
//! What is garbage stays garbage, so any nodes may do this at once, or pause midway.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use cluster::{ClusterId, NodeId};
use probes::{RarePath, Rule, follows_rule, reach};

use crate::catalog::{self, Catalog};
use crate::reader::BackupReader;
use crate::{
    BackupError, CheckpointName, DateDoubt, KeptMoments, LogName, Mark, ObjectFlaw, ObjectStore,
    Retention, SegmentName, names,
};

/// What one node does for the whole cluster, besides pruning its own log.
#[derive(Clone)]
pub struct ClusterPruning {
    /// The Unix time.
    pub now_us: u64,
    /// How far back the backup must reach.
    pub retention: Retention,
    /// The nodes that prune their own logs.
    pub members: Vec<NodeId>,
}

/// Records the moments to keep, removes the checkpoints that none of them needs, complete or abandoned,
/// and then prunes the logs of the nodes that are no longer members.
pub(crate) fn prune_cluster(
    store: &dyn ObjectStore,
    cluster: ClusterId,
    ClusterPruning { now_us, retention, members }: &ClusterPruning,
) -> Result<(), BackupError> {
    let mut catalog = Catalog::read(store, cluster)?;
    let (former, mut records) = KeptMoments::read(store, cluster)?;
    catalog.kept = former.advance(*now_us, *retention, catalog.earliest_us());
    let record = catalog.kept.name(cluster);
    if store.put(&record, Vec::new()).is_ok() {
        records.retain(|it| *it != record);
        store.delete(records)?;
    } else {
        // A full store must still lose what has passed the whole retention, which needs no record.
        let unthinned = Retention { log: retention.whole, ..*retention };
        catalog.kept = former.advance(*now_us, unthinned, None);
    }

    let KeptMoments { from_us, points_us } = &catalog.kept;
    let (recent, for_points) = (catalog.choose(Some(*from_us)), catalog.kept_for_points());
    let garbage = catalog.checkpoints.iter().filter(|(name, _)| {
        catalog::is_superseded(*name, &recent) && !for_points.contains_key(name)
    });
    // Manifests go first, so that no checkpoint is listed whose parts are gone.
    store.delete(garbage.clone().map(|&(name, time)| name.manifest(cluster, time)).collect())?;
    let removed: BTreeSet<_> = garbage.map(|&(name, _)| name).collect();
    // A checkpoint with no manifest may get one yet, of any time, and then be the best for a point.
    let oldest = catalog.choose(Some(*points_us.first().unwrap_or(from_us)));
    let is_garbage =
        |name: &CheckpointName| removed.contains(name) || catalog::is_superseded(*name, &oldest);
    let folders = store.list_folders(&names::pages_folder(cluster))?;
    for name in folders.iter().filter_map(|it| CheckpointName::parse(it)).filter(is_garbage) {
        reach(RarePath::CheckpointRemoved);
        let parts = store.list_all(name.parts_folder(cluster))?;
        store.delete(parts.into_iter().map(|part| part.name).collect())?;
        store.delete_unfinished(&name.parts_folder(cluster))?;
    }
    DateDoubt::prune(store, cluster, catalog.earliest_us().unwrap_or(0))?;
    Mark::sweep(store, cluster, |it| !members.contains(&it.log.node))?;
    let mut departed = catalog::logs(store, cluster)?;
    departed.retain(|log| !members.contains(&log.node));
    // One damaged log must not keep the others from being pruned.
    let prune = |log: LogName| {
        store.delete_unfinished(&log.folder(cluster))?;
        prune_log(store, cluster, log)
    };
    departed.into_iter().map(prune).fold(Ok(()), Result::and)
}

/// Removes the segments of a log that no checkpoint needs.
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
    let mut needed: Vec<_> = pending.map(|name| name.first_segment..=u64::MAX).collect();
    let for_points = catalog.kept_for_points();
    for &checkpoint @ (name, _) in catalog.checkpoints.iter().filter(|(it, _)| it.log == log) {
        needed.push(match for_points.get(&name) {
            Some(&point_us) => segments_up_to(point_us, checkpoint, &segments, reader)?,
            None => name.first_segment..=u64::MAX,
        });
    }
    // Without the last segment, a restore that is overtaken would see the log end, and not a gap.
    needed.extend((!needed.is_empty()).then_some(last.0.number..=u64::MAX));
    let garbage = segments.iter().filter(|(it, _)| !needed.iter().any(|n| n.contains(&it.number)));
    Ok(store.delete(garbage.map(|(segment, _)| segment.object(cluster)).collect())?)
}

/// The segments that a restore from `checkpoint` to a point reads, or all from its first if damage hides that.
fn segments_up_to(
    point_us: u64,
    checkpoint @ (name, _): (CheckpointName, u64),
    listed: &[(SegmentName, u64)],
    reader: BackupReader<'_>,
) -> Result<RangeInclusive<u64>, BackupError> {
    reach(RarePath::LogThinned);
    let manifest = reader.manifests(&[checkpoint])?.remove(0);
    let run = manifest.and_then(|it| reader.segment_run(name, it, listed, Some(point_us)));
    let last = run.ok().and_then(|run| run.segments.last());
    Ok(name.first_segment..=last.map_or(u64::MAX, |(segment, _)| segment.number))
}
