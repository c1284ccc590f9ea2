//! What a node asks of the store. Its driver runs each task where it may block, and reports back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cluster::{ClusterId, NodeId};
use keyspace::Superblock;

use crate::reader::BackupReader;
use crate::{
    BackupError, CatalogSummary, CheckpointName, ClusterPruning, DoubtChange, LaneLoader,
    LoadedLane, LogName, Mark, NewObject, ObjectInfo, ObjectStore, SlotSpan, StoreError, format,
    retention,
};

/// A node looks for the folder's format with its first mark, and again with each of this many, in case the
/// store has been emptied. To look in every survey would add a request to each.
const MARKS_PER_FORMAT_CHECK: u64 = 16;

/// A task, and where to run it.
#[derive(Clone)]
pub struct StoreRequest {
    /// Pairs the request with its outcome. Every request must get one, however late.
    pub id: u64,
    /// The directory or the bucket.
    pub url: Arc<str>,
    /// What to do there.
    pub task: StoreTask,
}

/// Work on a store. Any task may be run again after it has failed.
#[derive(Clone)]
pub enum StoreTask {
    /// Stores an object.
    Put(NewObject),
    /// Asks whether the objects with these names still exist.
    Check(Vec<String>),
    /// Finds out whether the store still has the node's objects, and what the others have put there.
    Survey(StoreSurvey),
    /// Looks at a bucket between two surveys, with no listing.
    Probe {
        /// The cluster.
        cluster: ClusterId,
        /// The name of an object that should exist.
        object: Option<String>,
        /// What the beacon is to say next, if this node keeps it.
        next_beacon: Option<Mark>,
    },
    /// Records a doubt about the dates of a cluster's backup, or its end.
    Doubt(ClusterId, DoubtChange),
    /// Removes what has passed the retention.
    Prune {
        /// The cluster.
        cluster: ClusterId,
        /// The node's own log.
        log: LogName,
        /// Given by the one node that also prunes checkpoints, and the logs of former members.
        whole_cluster: Option<ClusterPruning>,
    },
    /// Builds a lane from a restore's source.
    Load {
        /// The source.
        loader: LaneLoader,
        /// The lane's slots and hash seed.
        superblock: Superblock,
        /// The Unix time, for expiry.
        now_ms: u64,
        /// The longest that the lane may be.
        max_bytes: u32,
        /// The slots of all the node's lanes that are yet to be built.
        unbuilt: Vec<SlotSpan>,
        /// How much may be read ahead for those.
        read_ahead_bytes: u64,
    },
}

/// What a [`StoreTask::Survey`] looks for.
#[derive(Clone)]
pub struct StoreSurvey {
    /// The cluster.
    pub cluster: ClusterId,
    /// The node's mark.
    pub mark: Mark,
    /// Whether that has yet to be stored.
    pub is_mark_new: bool,
    /// The checkpoints whose manifests and parts are to be looked for.
    pub checkpoints: Vec<SoughtCheckpoint>,
    /// The numbers of the stored segments that the node's lanes need.
    pub segments: Range<u64>,
    /// The sizes of those segments, as far as they are known.
    pub segment_bytes: BTreeMap<u64, u64>,
    /// The slots whose checkpoints are to be listed, unless all are.
    pub only_slots: Option<crate::ListedSlots>,
}

/// A checkpoint that has been stored whole.
#[derive(Clone, Copy)]
pub struct SoughtCheckpoint {
    /// Its name.
    pub name: CheckpointName,
    /// The time in the name of its manifest.
    pub taken_at_us: u64,
    /// How many parts it has.
    pub parts: u32,
    /// Their size together.
    pub part_bytes: u64,
}

/// What a [`StoreSurvey`] has found.
#[derive(Debug)]
pub struct SurveyFindings {
    /// Each node's latest mark.
    pub marks: BTreeMap<NodeId, Mark>,
    /// Each checkpoint that was looked for, and whether all of it was found.
    pub checkpoints: BTreeMap<CheckpointName, bool>,
    /// The last of the segments that does not exist, or has another size.
    pub missing_segment: Option<u64>,
    /// The cluster's checkpoints.
    pub catalog: CatalogSummary,
}

/// What came of a [`StoreTask`].
#[derive(Debug)]
pub enum StoreOutcome {
    /// The task was done, and any objects that were checked exist.
    Done,
    /// The object has been stored.
    Stored {
        /// The size that a listing should show for it.
        size_bytes: u64,
    },
    /// An object that was checked does not exist.
    Missing,
    /// The store has been surveyed.
    Surveyed(SurveyFindings),
    /// The store has been probed.
    Probed {
        /// Whether the object does not exist.
        lacks_object: bool,
        /// What the beacon said.
        beacon: Option<Mark>,
    },
    /// The lane has been built.
    Loaded(LoadedLane),
    /// The task failed for this reason. It may have been done all the same, or in part.
    Failed(String),
    /// The lane's source broke an invariant of its reader, which would only happen again.
    Crashed(String),
}

impl StoreTask {
    /// Runs the task to its end.
    pub fn run(&self, store: &dyn ObjectStore) -> StoreOutcome {
        self.try_run(store).unwrap_or_else(|error| StoreOutcome::Failed(error.to_string()))
    }

    fn try_run(&self, store: &dyn ObjectStore) -> Result<StoreOutcome, Box<dyn std::error::Error>> {
        match self {
            Self::Put(object) => {
                let pieces = object.encode();
                let size_bytes = pieces.iter().map(|it| it.len() as u64).sum();
                store.put(object.name(), pieces)?;
                return Ok(StoreOutcome::Stored { size_bytes });
            }
            Self::Check(names) if lacks_any(store, names)? => return Ok(StoreOutcome::Missing),
            Self::Check(_) => {}
            Self::Survey(survey) => return Ok(StoreOutcome::Surveyed(survey.run(store)?)),
            Self::Probe { cluster, object, next_beacon } => {
                let beacon = Mark::read_beacon(store, *cluster)?;
                if let Some(mark) = next_beacon {
                    mark.store_as_beacon(store, *cluster)?;
                }
                let lacks_object = lacks_any(store, object.as_slice())?;
                return Ok(StoreOutcome::Probed { lacks_object, beacon });
            }
            Self::Doubt(cluster, change) => change.apply(store, *cluster)?,
            Self::Prune { cluster, log, whole_cluster } => {
                let prune_cluster = |it| retention::prune_cluster(store, *cluster, it);
                let pruned: Result<(), BackupError> =
                    whole_cluster.as_ref().map_or(Ok(()), prune_cluster);
                retention::prune_log(store, *cluster, *log).and(pruned)?;
            }
            Self::Load { loader, superblock, now_ms, max_bytes, unbuilt, read_ahead_bytes } => {
                loader.expect(store, unbuilt, *read_ahead_bytes);
                let lane = loader.load(store, *superblock, *now_ms, *max_bytes)?;
                return Ok(StoreOutcome::Loaded(lane));
            }
        }
        Ok(StoreOutcome::Done)
    }
}

impl StoreSurvey {
    /// The marks come first. If the right store is put back meanwhile, they must not vouch for objects
    /// that were found in the wrong one.
    fn run(&self, store: &dyn ObjectStore) -> Result<SurveyFindings, BackupError> {
        let Self { cluster, mark, .. } = *self;
        if mark.number.is_multiple_of(MARKS_PER_FORMAT_CHECK) {
            format::record(store, cluster)?;
        }
        if self.is_mark_new {
            store.put(&mark.name(cluster), Vec::new())?;
        }
        let is_obsolete = |it: &Mark| {
            it.log.node == mark.log.node && (it.log != mark.log || it.number < mark.number)
        };
        let marks = Mark::sweep(store, cluster, is_obsolete)?;
        let checkpoints = self.seek_checkpoints(store)?;
        let first = mark.log.segment_prefix(cluster, self.segments.start);
        let listed = store.list(&[(mark.log.folder(cluster), first)])?.concat();
        let mut found = mark.log.segments_among(&listed);
        found.retain(|(it, size)| self.segment_bytes.get(&it.number).is_none_or(|it| it == size));
        let found = BTreeSet::from_iter(found.iter().map(|it| it.0.number));
        let missing_segment = self.segments.clone().rfind(|it| !found.contains(it));
        let catalog = CatalogSummary::read(store, cluster, self.only_slots.as_ref())?;
        Ok(SurveyFindings { marks, checkpoints, missing_segment, catalog })
    }

    fn seek_checkpoints(
        &self,
        store: &dyn ObjectStore,
    ) -> Result<BTreeMap<CheckpointName, bool>, BackupError> {
        let folder = |it: &SoughtCheckpoint| (it.name.parts_folder(self.cluster), String::new());
        let listings = store.list(&Vec::from_iter(self.checkpoints.iter().map(folder)))?;
        let judge = |(sought, listed): (&SoughtCheckpoint, Vec<ObjectInfo>)| {
            let SoughtCheckpoint { name, taken_at_us, parts, part_bytes } = *sought;
            let found = BTreeMap::from_iter(listed.into_iter().map(|it| (it.name, it.size_bytes)));
            let sizes = (0..parts).map(|it| found.get(&name.part(self.cluster, it)));
            let has_parts = sizes.sum::<Option<u64>>() == Some(part_bytes);
            let reader = BackupReader { store, cluster: self.cluster };
            Ok((name, has_parts && reader.manifests(&[(name, taken_at_us)])?[0].is_ok()))
        };
        self.checkpoints.iter().zip(listings).map(judge).collect()
    }
}

fn lacks_any(store: &dyn ObjectStore, names: &[String]) -> Result<bool, StoreError> {
    for name in names {
        if !store.contains(name)? {
            return Ok(true);
        }
    }
    Ok(false)
}
