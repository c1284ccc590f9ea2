//! The format of a cluster's folder, and the names in it that this build does not know (`journal/741`).
//!
//! An empty object, `CLUSTER/format/objects-N-lanes-M`, names the format of the folder's names and objects,
//! and the oldest that the lanes in them may have. A lane of a later format says so itself.
//! Release 0.1.0 wrote no such object. A build with another format must
//! store its own before anything else, and a folder that has been written in two formats has both.

use std::fmt;

use cluster::ClusterId;
use keyspace::OLDEST_LANE_FORMAT;

use crate::{
    BackupError, CheckpointName, DateDoubt, KeptMoments, LogName, ObjectInfo, ObjectRead,
    ObjectStore, names, object,
};

/// No more objects with unknown names than this are opened, to see who wrote them.
const MAX_SAMPLES: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
struct FolderFormat {
    objects: u32,
    lanes: u32,
}

impl FolderFormat {
    const CURRENT: Self = Self { objects: object::FORMAT, lanes: OLDEST_LANE_FORMAT };
    /// The format of a folder that names none, which is that of release 0.1.0.
    const UNNAMED: Self = Self { objects: 1, lanes: 2 };

    fn parse(name: &str) -> Option<Self> {
        let (objects, lanes) =
            names::last_part(name).strip_prefix("objects-")?.split_once("-lanes-")?;
        Some(Self { objects: objects.parse().ok()?, lanes: lanes.parse().ok()? })
    }

    fn name(self, cluster: ClusterId) -> String {
        format!("{}/objects-{}-lanes-{}", names::format_folder(cluster), self.objects, self.lanes)
    }
}

impl fmt::Display for FolderFormat {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "format {} with lanes of format {}", self.objects, self.lanes)
    }
}

/// Fails unless this build can read a cluster's folder. Returns whether the folder names its format.
pub(crate) fn check(store: &dyn ObjectStore, cluster: ClusterId) -> Result<bool, BackupError> {
    let objects = store.list_all(names::format_folder(cluster))?;
    let named = Vec::from_iter(objects.iter().filter_map(|it| FolderFormat::parse(&it.name)));
    let formats = if named.is_empty() { &[FolderFormat::UNNAMED][..] } else { &named };
    match formats.iter().find(|&&format| format != FolderFormat::CURRENT) {
        Some(other) => Err(BackupError::OtherBuild(format!(
            "the folder {cluster} has {other}, and this build reads {}",
            FolderFormat::CURRENT
        ))),
        None => Ok(!named.is_empty()),
    }
}

/// Has a cluster's folder name its format, unless another build has written there.
pub(crate) fn record(store: &dyn ObjectStore, cluster: ClusterId) -> Result<(), BackupError> {
    if !check(store, cluster)? {
        store.put(&FolderFormat::CURRENT.name(cluster), Vec::new())?;
    }
    Ok(())
}

/// The objects that a restore would pass over, because their names mean nothing in their folders. The
/// caller has listed the known logs, and passes what was `unknown` in those.
///
/// Fails if Stripewell wrote one under its name, since the backup then holds more than this build can see.
pub(crate) fn unknown_names(
    store: &dyn ObjectStore,
    cluster: ClusterId,
    mut unknown: Vec<ObjectInfo>,
) -> Result<Vec<String>, BackupError> {
    let mut add = |folder: String, is_known: fn(&str) -> bool| {
        let objects = store.list_all(folder)?;
        unknown.extend(objects.into_iter().filter(|it| !is_known(&it.name)));
        Ok::<_, BackupError>(())
    };
    add(names::manifests_folder(cluster), |name| CheckpointName::parse_manifest(name).is_some())?;
    add(names::moments_folder(cluster), |name| KeptMoments::parse(name).is_some())?;
    add(names::doubts_folder(cluster), |name| DateDoubt::parse(name).is_some())?;
    add(names::format_folder(cluster), |name| FolderFormat::parse(name).is_some())?;
    let logs_folder = names::logs_folder(cluster);
    for log in store.list_folders(&logs_folder)? {
        if LogName::parse(&log).is_none() {
            add(format!("{logs_folder}/{log}"), |_| false)?;
        }
    }
    for folder in store.list_folders(&cluster.to_string())? {
        let folder = format!("{cluster}/{folder}");
        if !names::folders(cluster).contains(&folder) {
            add(folder, |_| false)?;
        }
    }
    unknown.sort_unstable_by(|one, other| one.name.cmp(&other.name));
    refuse_objects_of_stripewell(store, &unknown)?;
    Ok(unknown.into_iter().map(|it| it.name).collect())
}

fn refuse_objects_of_stripewell(
    store: &dyn ObjectStore,
    objects: &[ObjectInfo],
) -> Result<(), BackupError> {
    let prefix_bytes = object::PREFIX_BYTES as u64;
    let read_prefix = |it: &ObjectInfo| ObjectRead {
        name: it.name.clone(),
        range: Some(0..prefix_bytes),
        max_bytes: prefix_bytes,
    };
    let candidates = objects.iter().filter(|it| it.size_bytes >= prefix_bytes);
    let reads = Vec::from_iter(candidates.take(MAX_SAMPLES).map(read_prefix));
    for (read, prefix) in reads.iter().zip(store.get(&reads)?) {
        if prefix.is_some_and(|prefix| object::was_written_as(&read.name, &prefix)) {
            return Err(BackupError::OtherBuild(format!(
                "this build does not know the name {}",
                read.name
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cluster::{MapVersion, NodeId};

    use super::*;
    use crate::{
        ClusterPruning, Mark, MemoryStore, Retention, StoreOutcome, StoreSurvey, StoreTask,
    };

    const CLUSTER: ClusterId = ClusterId(1);
    const LOG: LogName = LogName { node: NodeId(1), began: MapVersion(1) };

    fn first_survey() -> StoreTask {
        StoreTask::Survey(StoreSurvey {
            only_slots: None,
            cluster: CLUSTER,
            mark: Mark { log: LOG, number: 0, round: 0 },
            is_mark_new: true,
            checkpoints: Vec::new(),
            segments: 0..0,
            segment_bytes: Default::default(),
        })
    }

    #[test]
    fn a_nodes_first_survey_names_the_folders_format() {
        let store = MemoryStore::default();
        assert!(matches!(first_survey().run(&store), StoreOutcome::Surveyed(_)));
        assert_eq!(store.contains("0000000000000001/format/objects-1-lanes-2"), Ok(true));
    }

    #[test]
    fn a_node_neither_marks_nor_prunes_the_folder_of_another_build() {
        let store = MemoryStore::default();
        store.put("0000000000000001/format/objects-2-lanes-2", Vec::new()).unwrap();
        let before = store.objects.clone();
        let pruning =
            ClusterPruning { now_us: 1 << 50, retention: Retention::DEFAULT, members: Vec::new() };
        let prune = StoreTask::Prune { cluster: CLUSTER, log: LOG, whole_cluster: Some(pruning) };
        for task in [first_survey(), prune] {
            let StoreOutcome::Failed(reason) = task.run(&store) else { panic!("it went on") };
            assert!(reason.starts_with("another build"), "{reason}");
            assert_eq!(store.objects, before);
        }
    }
}
