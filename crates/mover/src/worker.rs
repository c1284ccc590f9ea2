//! What the thread of one shard has, whichever way it moves keys.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use cluster::{ImportPhase, ShardProgress, ShardRecord};
use import::{PartTable, ServerInfo};

use crate::connection::{Connection, StopFlag};
use crate::lanes::{LaneClient, RETRY_DELAY, SharedView};
use crate::source::Source;
use crate::watch::ShardKnowledge;

/// What a worker's two threads share with each other, and with their node.
#[derive(Default)]
pub struct WorkerState {
    pub stop: StopFlag,
    pub progress: Mutex<ShardProgress>,
    pub knowledge: Mutex<ShardKnowledge>,
    /// The most that the thread may queue.
    pub budget_bytes: AtomicUsize,
    pub held_bytes: AtomicUsize,
}

impl WorkerState {
    pub fn update<T>(&self, change: impl FnOnce(&mut ShardProgress) -> T) -> T {
        change(&mut self.progress.lock().expect("nothing panics under this lock"))
    }

    pub fn knowledge(&self) -> MutexGuard<'_, ShardKnowledge> {
        self.knowledge.lock().expect("nothing panics under this lock")
    }
}

pub struct Worker {
    /// The id of the job.
    pub job: u64,
    pub shard: usize,
    pub state: Arc<WorkerState>,
    pub view: SharedView,
}

/// The connections of one attempt at the work.
pub struct Attempt {
    pub table: PartTable,
    pub lanes: LaneClient,
    pub source: Source,
    pub master: Connection,
    pub info: ServerInfo,
}

impl Worker {
    /// Connects to the master that the watch has accepted.
    pub fn connect(&self) -> anyhow::Result<Attempt> {
        let (source, accepted) = loop {
            let verdict = self.state.knowledge().master.clone();
            match verdict {
                Some(verdict) => break verdict.map_err(|reason| anyhow!(reason))?,
                None => self.state.stop.sleep(RETRY_DELAY)?,
            }
        };
        self.state.update(|progress| progress.master.clone_from(&accepted.address));
        let (master, info) = source.connect_to_master(&accepted.address)?;
        ensure!(info.run_id() == accepted.run_id, "it has just restarted");
        let view = self.view.get();
        let table = PartTable::new(&view.map, view.job(self.job)?, self.shard);
        let lanes = LaneClient::new(&self.view, &self.state.stop);
        Ok(Attempt { table, lanes, source, master, info })
    }

    /// Fails if another server has replaced the master with this `run_id`. One that is cut off from the others
    /// does not know that itself.
    pub fn check_master(&self, run_id: &str) -> anyhow::Result<()> {
        let knowledge = self.state.knowledge();
        let is_replaced = matches!(&knowledge.master, Some(Ok((_, it))) if it.run_id != run_id);
        ensure!(!is_replaced, "it has been replaced as the master");
        Ok(())
    }

    /// What is known of the shard's servers.
    pub fn record(&self) -> anyhow::Result<ShardRecord> {
        let view = self.view.get();
        Ok(self.state.knowledge().shard(view.job(self.job)?, self.shard).record.clone())
    }

    pub fn phase(&self) -> Option<ImportPhase> {
        self.view.get().map.import_phase()
    }

    pub fn budget_bytes(&self) -> usize {
        self.state.budget_bytes.load(Ordering::Relaxed)
    }

    pub fn set_held_bytes(&self, bytes: usize) {
        self.state.held_bytes.store(bytes, Ordering::Relaxed);
    }

    /// Shows what holds the work up, or else the watch's warning, and logs each new reason.
    pub fn set_problem(&self, problem: Option<String>) {
        let problem = problem.or_else(|| self.state.knowledge().warning.clone());
        self.state.update(|progress| {
            if let Some(problem) = problem.as_ref().filter(|_| progress.problem != problem) {
                let problem = status::format::without_keys(problem);
                tracing::warn!(master = %progress.master, "the import is held up: {problem}");
            }
            progress.problem = problem;
        });
    }
}

/// Something that is done once in each interval.
pub struct Periodic {
    interval: Duration,
    last: Instant,
}

impl Periodic {
    pub fn new(interval: Duration) -> Self {
        Self { interval, last: Instant::now() }
    }

    pub fn is_due(&mut self) -> bool {
        let is_due = self.last.elapsed() >= self.interval;
        if is_due {
            self.last = Instant::now();
        }
        is_due
    }
}
