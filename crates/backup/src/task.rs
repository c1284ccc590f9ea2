//! What a node asks of the store. Its driver runs each task where it may block, and reports back.

use std::sync::Arc;

use cluster::ClusterId;
use keyspace::Superblock;

use crate::{
    BackupError, CatalogSummary, ClusterPruning, LaneLoader, LoadedLane, LogName, NewObject,
    ObjectStore, StoreError, retention,
};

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
    /// Does the same, and then lists the cluster's checkpoints.
    Survey(Vec<String>, ClusterId),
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
    },
}

/// What came of a [`StoreTask`].
#[derive(Debug)]
pub enum StoreOutcome {
    /// The task was done, and any objects that were checked exist.
    Done,
    /// An object that was checked does not exist.
    Missing,
    /// The checkpoints have been listed.
    Surveyed {
        /// Whether one of the objects does not exist.
        is_missing: bool,
        /// What the listing showed.
        catalog: CatalogSummary,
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
            Self::Put(object) => store.put(object.name(), object.encode())?,
            Self::Check(names) if lacks_any(store, names)? => return Ok(StoreOutcome::Missing),
            Self::Check(_) => {}
            Self::Survey(names, cluster) => {
                let is_missing = lacks_any(store, names)?;
                let catalog = CatalogSummary::read(store, *cluster)?;
                return Ok(StoreOutcome::Surveyed { is_missing, catalog });
            }
            Self::Prune { cluster, log, whole_cluster } => {
                let prune_cluster = |it| retention::prune_cluster(store, *cluster, it);
                let pruned: Result<(), BackupError> =
                    whole_cluster.as_ref().map_or(Ok(()), prune_cluster);
                retention::prune_log(store, *cluster, *log).and(pruned)?;
            }
            Self::Load { loader, superblock, now_ms, max_bytes } => {
                let lane = loader.load(store, *superblock, *now_ms, *max_bytes)?;
                return Ok(StoreOutcome::Loaded(lane));
            }
        }
        Ok(StoreOutcome::Done)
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
