//! A loaded cluster whose memory is sampled ten times a second.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bench::{PhaseReport, unix_ms};
use status::{ClusterStatus, Health};
use testkit::{ClusterPlan, ProcessId, TestCluster};

use crate::environment::Trial;
use crate::load::RunningBench;
use crate::machine::ProcessGroup;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Nodes report once a second, and the controller may take as long again to plan the next moves.
const QUIET_PERIOD: Duration = Duration::from_millis(2500);
const QUIET_TIMEOUT: Duration = Duration::from_secs(300);
const SETTLING_TIMEOUT: Duration = Duration::from_secs(60);

pub struct SampledCluster<'a> {
    pub trial: &'a Trial<'a>,
    pub cluster: TestCluster,
    /// The size of the live data, from each of these times on.
    raw_bytes: Vec<(u64, f64)>,
    /// The sampler ends once it is the only owner of this.
    sampler: Arc<Mutex<Sampler>>,
}

#[derive(Default)]
struct Sampler {
    all: ProcessGroup,
    absent: ProcessGroup,
    samples: Vec<Sample>,
}

struct Sample {
    unix_ms: u64,
    all_bytes: u64,
    absent_bytes: u64,
}

/// Memory over raw data, through one event.
#[derive(Debug, Default)]
pub struct Ratios {
    /// The peak, without the node that was absent.
    pub peak: f64,
    pub peak_of_all: f64,
    pub settled: f64,
    /// From the first sample of 1.7x or more to the last.
    pub seconds_over: f64,
}

impl<'a> SampledCluster<'a> {
    pub fn start(trial: &'a Trial, plan: ClusterPlan) -> anyhow::Result<Self> {
        let (cluster, sampler) = (TestCluster::start(plan)?, Arc::<Mutex<Sampler>>::default());
        let shared = Arc::downgrade(&sampler);
        thread::spawn(move || {
            while let Some(sampler) = shared.upgrade() {
                sampler.lock().expect("the run panicked").sample();
                thread::sleep(SAMPLE_INTERVAL);
            }
        });
        let started = Self { trial, cluster, raw_bytes: Vec::new(), sampler };
        started.follow_processes(None)?;
        Ok(started)
    }

    /// Samples the processes that run now. The memory of an `absent` node is kept apart.
    pub fn follow_processes(&self, absent: Option<usize>) -> anyhow::Result<()> {
        let absent = self.group_of(absent.map(ProcessId::Node))?;
        let all = self.group_of(self.cluster.parts())?;
        let mut sampler = self.sampler();
        (sampler.all, sampler.absent) = (all, absent);
        Ok(())
    }

    pub fn group_of(
        &self,
        parts: impl IntoIterator<Item = ProcessId>,
    ) -> anyhow::Result<ProcessGroup> {
        let pids = parts.into_iter().map(|it| self.cluster.supervised(it).process().id());
        ProcessGroup::of(&Vec::from_iter(pids))
    }

    pub fn bench(&self, flags: &str) -> anyhow::Result<RunningBench> {
        let flags = format!("{flags} --interval 100ms --give-up-after 120s");
        RunningBench::start_at(self.trial, &self.cluster.addresses().join(","), &flags)
    }

    /// Runs a benchmark to its end, and returns its last phase.
    pub fn run(&self, flags: &str) -> anyhow::Result<PhaseReport> {
        self.bench(flags)?.finish()?.phases.pop().context("the report has no phase")
    }

    pub fn raw_bytes(&self) -> f64 {
        self.raw_bytes.last().map_or(0.0, |it| it.1)
    }

    /// Notes that the raw data is of this size from `unix_ms` on.
    pub fn set_raw(&mut self, unix_ms: u64, bytes: f64) {
        self.raw_bytes.push((unix_ms, bytes));
    }

    /// Notes that the raw data came to be of this size, in step with the writes of a phase.
    pub fn follow_raw(&mut self, phase: &PhaseReport, bytes: f64) {
        let (before, mut writes) = (self.raw_bytes(), 0);
        for (step, interval) in (0..).zip(&phase.timeline) {
            writes += interval.writes.count();
            let done = writes as f64 / phase.total.writes.count() as f64;
            let middle_ms = phase.started_unix_ms + (2 * step + 1) * phase.interval_ms / 2;
            self.set_raw(middle_ms, before + (bytes - before) * done);
        }
    }

    /// Waits until the cluster has been protected, with no lane on the move, for some time.
    pub fn await_quiet(&mut self) -> anyhow::Result<()> {
        let (began, mut quiet_since) = (Instant::now(), Instant::now());
        while quiet_since.elapsed() < QUIET_PERIOD {
            self.cluster.check_alive()?;
            let status: ClusterStatus = serde_json::from_value(self.cluster.status()?)?;
            let repair = &status.repair;
            let is_moving = repair.lanes + repair.moves + repair.catching_up_lanes > 0;
            if status.health != Health::Protected || is_moving {
                quiet_since = Instant::now();
            }
            ensure!(began.elapsed() < QUIET_TIMEOUT, "it is never quiet: {}", status.summary);
            thread::sleep(2 * SAMPLE_INTERVAL);
        }
        Ok(())
    }

    /// Waits until memory has stopped falling, and returns the ratios since `since_unix_ms`.
    pub fn settle(&self, since_unix_ms: u64) -> Ratios {
        let (began, mut before) = (Instant::now(), u64::MAX);
        while began.elapsed() < SETTLING_TIMEOUT {
            let now = self.sampler().sample();
            // After a mass expiry nothing is given back until the keys have been found.
            let is_falling = std::mem::replace(&mut before, now).saturating_sub(now) > now / 1000;
            let is_within = (now as f64) < 1.2 * self.coded_ratio() * self.raw_bytes();
            if !is_falling && is_within && began.elapsed() > 2 * QUIET_PERIOD {
                break;
            }
            thread::sleep(QUIET_PERIOD);
        }
        let mut ratios = Ratios::default();
        let mut first_over_ms = None;
        for sample in self.sampler().samples.iter().filter(|it| it.unix_ms >= since_unix_ms) {
            let changes = self.raw_bytes.partition_point(|it| it.0 <= sample.unix_ms);
            let raw_bytes = self.raw_bytes[changes.saturating_sub(1)].1;
            let ratio = (sample.all_bytes - sample.absent_bytes) as f64 / raw_bytes;
            ratios.settled = sample.all_bytes as f64 / raw_bytes;
            ratios.peak = ratios.peak.max(ratio);
            ratios.peak_of_all = ratios.peak_of_all.max(ratios.settled);
            if ratio >= 1.7 {
                let first_ms = *first_over_ms.get_or_insert(sample.unix_ms);
                ratios.seconds_over = (sample.unix_ms - first_ms) as f64 / 1e3;
            }
        }
        ratios
    }

    fn coded_ratio(&self) -> f64 {
        let ClusterPlan { k, m, .. } = *self.cluster.plan();
        (k + m) as f64 / k as f64
    }

    fn sampler(&self) -> MutexGuard<'_, Sampler> {
        self.sampler.lock().expect("the sampler panicked")
    }
}

impl Sampler {
    fn sample(&mut self) -> u64 {
        let all_bytes = self.all.proportional_bytes();
        let absent_bytes = self.absent.private_bytes().min(all_bytes);
        self.samples.push(Sample { unix_ms: unix_ms(), all_bytes, absent_bytes });
        all_bytes
    }
}
