//! What the thread of one shard has, whichever way it moves keys.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cluster::{ImportJob, ImportPhase, ShardProgress};
use import::{PartTable, ServerInfo};

use crate::connection::{Connection, StopFlag};
use crate::lanes::{LaneClient, SharedView};
use crate::login::SourceLogin;
use crate::source::{Source, shard_in};

/// How often the other servers are asked who the master and its replicas are.
const MASTER_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What a thread shares with its node.
#[derive(Default)]
pub struct WorkerState {
    pub stop: StopFlag,
    pub progress: Mutex<ShardProgress>,
    /// The most that the thread may queue.
    pub budget_bytes: AtomicUsize,
    pub held_bytes: AtomicUsize,
}

impl WorkerState {
    pub fn update<T>(&self, change: impl FnOnce(&mut ShardProgress) -> T) -> T {
        change(&mut self.progress.lock().expect("nothing panics under this lock"))
    }
}

pub struct Worker {
    pub shard: usize,
    pub state: Arc<WorkerState>,
    view: SharedView,
    /// The job, as of the last attempt.
    job: ImportJob,
    /// It is kept, since the secret that sealed it may be retired.
    login: Option<SourceLogin>,
    informants: Vec<String>,
    /// The shard's replicas, as of the last look for its master.
    replicas: Vec<String>,
    master_checks: Periodic,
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
    pub fn new(job: &ImportJob, shard: usize, view: &SharedView, state: Arc<WorkerState>) -> Self {
        let informants = Source::informants(&job.source, shard);
        Self {
            shard,
            state,
            view: view.clone(),
            job: job.clone(),
            login: None,
            informants,
            replicas: Vec::new(),
            master_checks: Periodic::new(MASTER_CHECK_INTERVAL),
        }
    }

    /// Connects to the shard's present master.
    pub fn connect(&mut self) -> anyhow::Result<Attempt> {
        let view = self.view.get();
        let job = view.map.settings.import.as_ref().filter(|job| job.id == self.job.id);
        let job = job.context("the import has ended")?;
        if job.source != self.job.source {
            self.informants = Source::informants(&job.source, self.shard);
            self.login.take_if(|_| job.source.sealed_login != self.job.source.sealed_login);
        }
        self.job = job.clone();
        let login = match self.login.take() {
            Some(login) => login,
            None => SourceLogin::unseal(&job.source.sealed_login, &view.credentials)?,
        };
        let source = Source::new(self.login.insert(login).clone())?.stopped_by(&self.state.stop);
        let address = self.find_master(&source)?;
        self.state.update(|progress| progress.master.clone_from(&address));
        let (master, info) = source.connect_to_master(&address)?;
        let table = PartTable::new(&view.map, job, self.shard);
        Ok(Attempt {
            table,
            lanes: LaneClient::new(&self.view, &self.state.stop),
            source,
            master,
            info,
        })
    }

    /// Fails if the other servers have replaced `master`. One that is cut off from them does not know that itself.
    pub fn check_master(&mut self, source: &Source, master: &str) -> anyhow::Result<()> {
        let is_replaced =
            self.master_checks.is_due() && self.find_master(source).is_ok_and(|it| it != master);
        ensure!(!is_replaced, "it has been replaced as the master");
        Ok(())
    }

    /// The address of the shard's master. It also learns of the shard's new servers.
    fn find_master(&mut self, source: &Source) -> anyhow::Result<String> {
        let topology = source.topology(&mut self.informants)?;
        let shard = shard_in(&topology, &self.job.source, self.shard)?;
        for server in shard.to_source_shard().servers {
            if !self.informants.contains(&server) {
                self.informants.push(server);
            }
        }
        self.replicas.clone_from(&shard.replicas);
        Ok(shard.master.clone())
    }

    pub fn replicas(&self) -> &[String] {
        &self.replicas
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

    /// Shows what holds the work up, and logs each new reason.
    pub fn set_problem(&self, problem: Option<String>) {
        self.state.update(|progress| {
            if let Some(problem) = problem.as_ref().filter(|_| progress.problem != problem) {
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
