//! Goodput against offered load, when CPU is short.

use std::time::Duration;

use bench::{PhaseReport, RequestStats};

use super::speed::{loaded_with, run_flags};
use crate::environment::Trial;
use crate::experiment::Contender::{Baseline, Stripewell, ValkeyReplicated};
use crate::experiment::Goal::AtLeast;
use crate::experiment::GoalBound::Fixed;
use crate::experiment::{CorePinning, Experiment, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, RunningBench};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

/// The loads that every contender is offered, in thousands of requests a second.
const THOUSANDS: [u32; 6] = [50, 100, 150, 200, 300, 400];
/// The loads that follow, over the contender's own best goodput. A closed loop is no measure of that, since
/// its batches are smaller or larger than those of an open loop.
const FACTORS: [f64; 2] = [2.0, 3.0];
const READ_SHARE: f64 = 0.77;
/// An application's connections are older than its surge, so each series of loads follows this much calm.
const CALM_SECONDS: usize = 2;
/// An answer is good if it comes within the timeout that the guide gives clients.
const TIMEOUT: Duration = Duration::from_secs(2);

pub fn suite() -> Suite {
    let experiment = |name, connections| {
        let contenders = &[Stripewell, Baseline, ValkeyReplicated];
        let mut experiment =
            Experiment::new(name, contenders, move |trial| climb(trial, connections, name));
        for thousands in THOUSANDS {
            experiment = experiment.row(Figure::GoodAnswersPerSecond, &step(name, thousands), &[]);
        }
        for figure in [Figure::GoodReadsOverCapacity, Figure::GoodWritesOverCapacity] {
            for factor in FACTORS {
                let goal = (factor == 2.0).then_some(AtLeast(Fixed(0.8)));
                experiment = experiment.row(figure, &case(name, factor), goal.as_slice());
            }
        }
        experiment
    };
    Suite {
        name: "overload",
        title: "Goodput against offered load",
        note: "Eight nodes at 4+2 with state directories, or eight masters with two replicas each, \
               share one core and hold 0.2 GB. Each load is offered in open loop for 8 s: even keys, \
               77% reads, values of 100 B to 4 KB. A contender's capacity is its best goodput at the \
               fixed loads. A crowd has 64 connections to each node, and a few clients have 6. An \
               answer is good if it is right and comes within 2 s. Requests that get OVERLOADED are \
               not sent again.",
        pinning: CorePinning::Pinned,
        experiments: vec![experiment("crowd", 64), experiment("few", 6)],
    }
}

fn step(name: &str, thousands: u32) -> String {
    format!("{name}, offered {thousands}k")
}

fn case(name: &str, factor: f64) -> String {
    format!("{name}, offered {factor}x")
}

fn climb(trial: &Trial, connections: usize, name: &str) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded_with(trial, ClusterShape::DEPLOYED, KEYS_PER_GB / 5)?;
    let threads = trial.load_cores.count().min(connections);
    let seconds = trial.seconds(8).as_secs() as usize;
    let good_reads_and_writes = |thousands: &[f64]| -> anyhow::Result<Vec<[f64; 2]>> {
        let steps =
            Vec::from_iter(thousands.iter().map(|it| format!("{it:.0}x{seconds}s"))).join(",");
        let flags = format!(
            "--loaded --zipf 0 --threads {threads} --connections {connections} --share-connections \
             --read-share {READ_SHARE} --give-up-after 2s --rate 1000 --steps 5x{CALM_SECONDS}s,{steps}"
        );
        let duration = Duration::from_secs((CALM_SECONDS + thousands.len() * seconds) as u64);
        let report = run_on_one_core(&servers, &run_flags(keys, duration, &flags))?;
        Ok(report.timeline[CALM_SECONDS..].chunks_exact(seconds).map(good_rates).collect())
    };
    let mut run = RunResult::default();
    let mut capacity: f64 = 0.0;
    let ladder = good_reads_and_writes(&THOUSANDS.map(f64::from))?;
    for (thousands, [reads, writes]) in THOUSANDS.into_iter().zip(ladder) {
        capacity = capacity.max(reads + writes);
        let figures = RunResult::default().with(Figure::GoodAnswersPerSecond, reads + writes);
        run = run.with_case(&step(name, thousands), figures);
    }
    let surge = good_reads_and_writes(&FACTORS.map(|factor| factor * capacity / 1000.0))?;
    for (factor, [reads, writes]) in FACTORS.into_iter().zip(surge) {
        let figures = RunResult::default()
            .with(Figure::GoodReadsOverCapacity, reads / (READ_SHARE * capacity))
            .with(Figure::GoodWritesOverCapacity, writes / ((1.0 - READ_SHARE) * capacity));
        run = run.with_case(&case(name, factor), figures);
    }
    Ok(run)
}

/// The good reads and the good writes of an average second.
fn good_rates(seconds: &[RequestStats]) -> [f64; 2] {
    let reads: u64 = seconds.iter().map(|it| it.reads.count_within(TIMEOUT)).sum();
    let writes: u64 = seconds.iter().map(|it| it.writes.count_within(TIMEOUT)).sum();
    [reads, writes].map(|count| count as f64 / seconds.len() as f64)
}

fn run_on_one_core(servers: &RunningCluster, flags: &str) -> anyhow::Result<PhaseReport> {
    let cores = servers.trial.server_cores;
    let one = cores.split(1).map(|(one, _)| one);
    servers.process_group.confine_to(one.as_ref().unwrap_or(cores))?;
    let bench = RunningBench::start_at(servers.trial, &servers.address(), flags)?;
    Ok(bench.finish_despite_overload()?.phases.remove(0))
}
