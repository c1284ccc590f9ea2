//! Runs the phases: starts each one's threads together, and gathers what they saw.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, channel};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use anyhow::Context;

use crate::args::{BenchArgs, BenchPhase};
use crate::dial::{Dialer, NodeAddress};
use crate::map::SlotMapWatcher;
use crate::plan::PhasePlan;
use crate::report::{BenchReport, PhaseReport, RequestStats, add_at};
use crate::source::RequestSource;
use crate::worker::{IntervalStats, Worker};
use crate::workload::{Workload, unix_ms, until};

pub(crate) fn drive(args: &BenchArgs) -> anyhow::Result<BenchReport> {
    let benchmark = Benchmark::new(args)?;
    let should_end_run = benchmark.workload.should_end_run.clone();
    signal_hook::flag::register(signal_hook::consts::SIGUSR1, should_end_run)?;
    let phases = args.phases.iter().map(|&phase| {
        let start_at = args.traffic.start_at.filter(|_| phase == BenchPhase::Run);
        benchmark.run_phase(phase, args, || start_at.unwrap_or(0))
    });
    Ok(BenchReport { phases: phases.collect::<anyhow::Result<_>>()? })
}

/// A set of keys in one cluster, with what earlier phases have saved in each.
pub struct Benchmark {
    workload: Workload,
    dialer: Arc<Dialer>,
    watch: SlotMapWatcher,
}

impl Benchmark {
    /// Fetches the cluster's map, and sends nothing else yet.
    pub fn new(args: &BenchArgs) -> anyhow::Result<Self> {
        let mut workload = Workload::new(args)?;
        let dialer = Arc::new(Dialer::new(&args.client)?);
        let watch = SlotMapWatcher::start(&args.at, dialer.clone())?;
        if let Some(address) = &args.traffic.apart {
            let slots = watch.latest().get(&NodeAddress(address.clone())).cloned();
            workload.slots_apart =
                slots.with_context(|| format!("--apart: no node at {address} has keys"))?;
        }
        Ok(Self { workload, dialer, watch })
    }

    /// Opens a phase's connections, asks `start_unix_ms` when to begin, and runs the phase.
    /// `args` may differ from those of [`Self::new`] in the client's settings and `--pipeline`.
    pub fn run_phase(
        &self,
        phase: BenchPhase,
        args: &BenchArgs,
        start_unix_ms: impl FnOnce() -> u64,
    ) -> anyhow::Result<PhaseReport> {
        let Self { workload, dialer, watch } = self;
        let plan = PhasePlan::new(phase, args, watch.latest().len(), dialer.clone());
        PhaseDriver { phase, args, workload, watch, plan: &plan }.run(start_unix_ms)
    }

    /// Ends the run phase, as `SIGUSR1` does.
    pub fn end_run(&self) {
        self.workload.should_end_run.store(true, Ordering::Relaxed);
    }
}

struct PhaseDriver<'a> {
    phase: BenchPhase,
    args: &'a BenchArgs,
    workload: &'a Workload,
    watch: &'a SlotMapWatcher,
    plan: &'a PhasePlan,
}

impl PhaseDriver<'_> {
    fn run(&self, start_unix_ms: impl FnOnce() -> u64) -> anyhow::Result<PhaseReport> {
        let Self { phase, args, workload, watch, plan } = *self;
        let workers = thread::scope(|scope| {
            let connect = |_| scope.spawn(|| Worker::connect(plan, workload, watch));
            join((0..plan.threads).map(connect).collect())
        })?;
        thread::sleep(until(start_unix_ms()));

        let (start, started_unix_ms) = (Instant::now(), unix_ms());
        let timeline = thread::scope(|scope| {
            let (out, intervals) = channel();
            let mut threads = Vec::new();
            for (index, worker) in workers.into_iter().enumerate() {
                let source = RequestSource::new(phase, args, workload, plan, index, start);
                let out = out.clone();
                threads.push(scope.spawn(move || worker.run(source, start, &out)));
            }
            drop(out);
            let timeline = self.gather(intervals, start);
            join(threads)?;
            anyhow::Ok(timeline)
        })?;
        let length = match phase {
            BenchPhase::Run => start.elapsed().min(args.traffic.duration),
            _ => start.elapsed(),
        };
        Ok(PhaseReport::new(phase, started_unix_ms, length, plan.interval, timeline))
    }

    fn gather(&self, intervals: Receiver<IntervalStats>, start: Instant) -> Vec<RequestStats> {
        let bar = self.progress_bar();
        let (mut timeline, mut answered) = (Vec::new(), 0);
        for IntervalStats { index, stats } in intervals {
            add_at(&mut timeline, index, &stats);
            answered += stats.answered();
            let elapsed_ms = start.elapsed().as_millis() as u64;
            bar.set_position(if self.phase == BenchPhase::Run { elapsed_ms } else { answered });
            bar.set_message(format!("{}/s", HumanCount(answered * 1000 / elapsed_ms.max(1))));
        }
        bar.finish_and_clear();
        timeline
    }

    /// The phase's progress bar, which shows only on a terminal.
    fn progress_bar(&self) -> ProgressBar {
        let keys = f64::from(self.args.data.keys.get());
        let length = match self.phase {
            BenchPhase::Load | BenchPhase::Verify => keys as u64,
            BenchPhase::Delete => (keys * self.args.data.delete_share) as u64,
            BenchPhase::Run => self.args.traffic.duration.as_millis() as u64,
        };
        let style = ProgressStyle::with_template("{prefix:6} {bar:40} {percent:>3}%  {msg}");
        let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
        bar.set_prefix(self.phase.name());
        bar.enable_steady_tick(Duration::from_millis(200));
        bar
    }
}

fn join<T, E>(threads: Vec<ScopedJoinHandle<Result<T, E>>>) -> Result<Vec<T>, E> {
    threads.into_iter().map(|thread| thread.join().expect("a worker panicked")).collect()
}
