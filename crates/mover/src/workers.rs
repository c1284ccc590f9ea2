//! Starts and ends a node's threads for an import, as the map says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use auth::Credentials;
use cluster::{ClusterMap, ImportJob, ImportStats, NodeId, ShardState};

use crate::follower::FeedStart;
use crate::lanes::{ClusterView, SharedView};
use crate::watch::Watch;
use crate::worker::{Worker, WorkerState};
use crate::{follower, sender};

/// The most that all of a node's followers queue. While a round is sent, they hold as much again.
const QUEUE_BYTES: usize = 2 << 20;
/// Less would not fill one batch.
const MIN_QUEUE_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    In,
    Back,
}

struct RunningWorker {
    job: u64,
    direction: Direction,
    /// The job's retries when the thread began, or was last seen running.
    retries: u64,
    state: Arc<WorkerState>,
}

/// A thread needs no waiting for. Marks, and the source's users, keep one that ends late from doing harm.
impl Drop for RunningWorker {
    fn drop(&mut self) {
        self.state.stop.raise();
    }
}

/// A node's part of a live import.
#[derive(Default)]
pub struct ImportWorkers {
    view: Option<SharedView>,
    by_shard: BTreeMap<usize, RunningWorker>,
}

impl ImportWorkers {
    /// Follows the latest `map` of `node`, and reports on the work, if the map has an import. It never blocks.
    pub fn follow(
        &mut self,
        node: NodeId,
        map: Option<&Arc<ClusterMap>>,
        credentials: &Credentials,
    ) -> Option<ImportStats> {
        let Some((map, job)) = map.and_then(|map| Some((map, map.settings.import.as_ref()?)))
        else {
            *self = Self::default();
            return None;
        };
        let latest = || ClusterView { map: map.clone(), credentials: credentials.clone() };
        let view = self.view.get_or_insert_with(|| SharedView::new(latest()));
        view.set(latest());

        let direction = match job.phase {
            phase if phase.holds_expiry() => Some(Direction::In),
            phase if phase.sends_back() => Some(Direction::Back),
            _ => None,
        };
        let mut former = std::mem::take(&mut self.by_shard);
        let own =
            (0..job.source.shards.len()).filter(|&it| job.source.shards[it].worker(map) == node);
        for (shard, direction) in own.filter_map(|shard| Some((shard, direction?))) {
            let running =
                former.remove(&shard).filter(|it| it.job == job.id && it.direction == direction);
            let has_stopped =
                |it: &RunningWorker| it.state.update(|it| it.state == ShardState::Stopped);
            let mut running = match running {
                Some(it) if it.retries != job.retries && has_stopped(&it) => {
                    let keeps_copy = it.state.update(|it| it.keeps_copy);
                    let start =
                        if keeps_copy { FeedStart::ReplaceCopy } else { FeedStart::CopyAgain };
                    spawn(job, shard, direction, view, start)
                }
                Some(it) => it,
                None => spawn(job, shard, direction, view, FeedStart::Resume),
            };
            running.retries = job.retries;
            self.by_shard.insert(shard, running);
        }

        let states = || self.by_shard.values().map(|running| &running.state);
        let budget_bytes = (QUEUE_BYTES / self.by_shard.len().max(1)).max(MIN_QUEUE_BYTES);
        states().for_each(|state| state.budget_bytes.store(budget_bytes, Ordering::Relaxed));
        Some(ImportStats {
            began: job.began,
            revision: job.revision,
            shards: states().map(|state| state.update(|progress| progress.clone())).collect(),
            buffer_bytes: states()
                .map(|state| state.held_bytes.load(Ordering::Relaxed) as u64)
                .sum(),
            findings: (self.by_shard.iter())
                .filter_map(|(&shard, running)| running.state.knowledge().finding(job, shard))
                .collect(),
        })
    }
}

fn spawn(
    job: &ImportJob,
    shard: usize,
    direction: Direction,
    view: &SharedView,
    start: FeedStart,
) -> RunningWorker {
    let state =
        Arc::new(WorkerState { budget_bytes: MIN_QUEUE_BYTES.into(), ..Default::default() });
    state.update(|progress| progress.shard = shard);
    let worker = Worker { job: job.id, shard, state: state.clone(), view: view.clone() };
    let watch = Watch::new(job, shard, view, state.clone());
    let named = |name: &str| std::thread::Builder::new().name(name.to_owned());
    let thread = named("import watch").spawn(move || watch.run()).and_then(|_| {
        named("import").spawn(move || match direction {
            Direction::In => follower::run(worker, start),
            Direction::Back => sender::run(worker),
        })
    });
    if let Err(error) = thread {
        state.update(|progress| {
            progress.state = ShardState::Stopped;
            progress.problem = Some(format!("its node cannot start a thread: {error}"));
        });
    }
    RunningWorker { job: job.id, direction, retries: job.retries, state }
}
