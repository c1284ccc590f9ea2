//! The load: clients whose every request is recorded, and checked while the run goes on.

mod client_group;
mod cold_data;
mod kind;
mod members;
mod request;
mod retired;
mod value;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use fastrand::Rng;
use rustix::process::{Resource, getrlimit, setrlimit};
use testkit::{ClusterTarget, SlotSet};

use crate::RunRecord;
use crate::history::WriteStamp;
use client_group::{ClientGroup, RetryPolicy};
pub use cold_data::{ColdBatch, ColdData};
pub use kind::KeyKind;
use retired::RetiredKeys;

const SPOT_CHECKERS: usize = 2;

/// The amount and the mix of load.
#[derive(Clone, Debug)]
pub struct Workload {
    /// Seeds the choice of requests.
    pub seed: u64,
    /// How many keys are in use at once, each by four clients.
    pub client_groups: usize,
    /// About how many requests all clients send in a second, if none has to wait.
    pub rate: u32,
    /// The kinds of key.
    pub kinds: Vec<KeyKind>,
    /// How much cold data is stored.
    pub cold_data_bytes: u64,
    /// How far the nodes' clocks may be from each other, for judging expiry.
    pub clock_error: Duration,
    /// How long a key may be unavailable once every fault is healed.
    pub stall_limit: Duration,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: fastrand::u64(..),
            client_groups: 24,
            rate: 5000,
            kinds: KeyKind::value_variants().to_vec(),
            cold_data_bytes: 32 << 20,
            clock_error: Duration::from_millis(5),
            stall_limit: Duration::from_secs(30),
        }
    }
}

impl Workload {
    /// How many clients run all along: the groups, the spot checkers, and the one that closes retired keys.
    pub(crate) fn client_count(&self) -> usize {
        self.client_groups * RetryPolicy::GROUP.len() + SPOT_CHECKERS + 1
    }

    fn mean_pause(&self) -> Duration {
        Duration::from_secs((self.client_groups * RetryPolicy::GROUP.len()) as u64) / self.rate
    }
}

/// What all the threads of a load share.
struct LoadContext {
    target: ClusterTarget,
    workload: Workload,
    record: RunRecord,
    /// Keeps this run's keys apart from any other's.
    prefix: String,
    stamps: AtomicU64,
    retired: RetiredKeys,
    running: AtomicBool,
}

impl LoadContext {
    fn stamp(&self) -> WriteStamp {
        WriteStamp(self.stamps.fetch_add(1, Ordering::Relaxed))
    }

    fn is_running(&self) -> bool {
        self.running.load(Ordering::Relaxed)
    }
}

/// The clients that are loading a cluster.
pub struct RunningLoad {
    context: Arc<LoadContext>,
    client_groups: Vec<Arc<ClientGroup>>,
    threads: Vec<JoinHandle<()>>,
}

impl RunningLoad {
    /// Writes the cold data, and starts the clients.
    pub fn start(target: ClusterTarget, workload: Workload, record: RunRecord) -> Result<Self> {
        allow_many_connections()?;
        let mut rng = Rng::with_seed(workload.seed);
        let (stamps, retired) = Default::default();
        let prefix = format!("torture:{:08x}", fastrand::u32(..));
        let context =
            LoadContext { target, workload, record, prefix, stamps, retired, running: true.into() };
        let mut load =
            Self { context: Arc::new(context), client_groups: Vec::new(), threads: Vec::new() };
        load.cold_data().fill(&SlotSet::all())?;

        for _ in 0..load.workload().client_groups {
            let group = Arc::new(ClientGroup::new(&load.context, &mut rng));
            for policy in RetryPolicy::GROUP {
                let (group, rng) = (group.clone(), rng.fork());
                load.spawn(move |context| group.work(context, policy, rng));
            }
            load.client_groups.push(group);
        }
        for rng in [(); SPOT_CHECKERS].map(|()| rng.fork()) {
            load.spawn(|context| ColdData(context).spot_check(rng));
        }
        load.spawn(|context| context.retired.check_as_due(context));
        Ok(load)
    }

    fn spawn(&mut self, work: impl FnOnce(&LoadContext) + Send + 'static) {
        let context = self.context.clone();
        self.threads.push(thread::spawn(move || work(&context)));
    }

    /// The cluster under load.
    pub fn target(&self) -> &ClusterTarget {
        &self.context.target
    }

    /// The workload that the load was started with.
    pub fn workload(&self) -> &Workload {
        &self.context.workload
    }

    /// The record of the run so far.
    pub fn record(&self) -> &RunRecord {
        &self.context.record
    }

    /// The load's cold data.
    pub fn cold_data(&self) -> ColdData<'_> {
        ColdData(&self.context)
    }

    /// Stops the clients, reads every key back and checks what is left. The record has the verdict.
    pub fn finish(&mut self) {
        self.context.running.store(false, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            thread.join().expect("a client panicked");
        }
        self.client_groups.drain(..).for_each(|group| group.finish(&self.context));
        self.context.retired.check_the_rest(&self.context);
        self.record().require(|| self.cold_data().read_back().context("stall"));
    }
}

impl Drop for RunningLoad {
    fn drop(&mut self) {
        self.context.running.store(false, Ordering::Relaxed);
    }
}

fn allow_many_connections() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}
