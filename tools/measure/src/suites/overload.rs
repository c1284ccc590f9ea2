//! Goodput against offered load, when CPU is short.

use std::time::Duration;

use bench::{LatencyRecorder, PhaseReport};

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

/// The offered loads, over the rate that the contender itself reaches in closed loop.
const FACTORS: [f64; 5] = [0.5, 1.0, 1.5, 2.0, 3.0];
/// An answer is good if it comes within the timeout that the guide gives clients.
const TIMEOUT: Duration = Duration::from_secs(2);

pub fn suite() -> Suite {
    let experiment = |name, connections| {
        let contenders = &[Stripewell, Baseline, ValkeyReplicated];
        let mut experiment =
            Experiment::new(name, contenders, move |trial| climb(trial, connections, name));
        experiment = experiment.row(Figure::OperationsPerSecond, name, &[]);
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
        note: "Eight nodes at 4+2 with state directories, or eight masters with two replicas each, share \
               one core and hold 0.2 GB. Each contender's capacity is its own rate in closed loop, 64 \
               deep. Each load is then offered in open loop for 15 s: even keys, 77% reads, values of \
               100 B to 4 KB. A crowd has 64 connections to each node, and a few clients have 6. An \
               answer is good if it is right and comes within 2 s. Requests that get OVERLOADED are \
               not sent again.",
        pinning: CorePinning::Pinned,
        experiments: vec![experiment("crowd", 64), experiment("few", 6)],
    }
}

fn case(name: &str, factor: f64) -> String {
    format!("{name}, offered {factor}x")
}

fn climb(trial: &Trial, connections: usize, name: &str) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded_with(trial, ClusterShape::DEPLOYED, KEYS_PER_GB / 5)?;
    let load = |seconds, flags: &str| {
        let threads = trial.load_cores.count().min(connections);
        let flags =
            format!("--loaded --zipf 0 --threads {threads} --connections {connections} {flags}");
        run_on_one_core(&servers, &run_flags(keys, trial.seconds(seconds), &flags))
    };
    let capacity = load(5, "--pipeline 64")?.throughput;
    let mut run = RunResult::default().with(Figure::OperationsPerSecond, capacity);
    for factor in FACTORS {
        let rate = (factor * capacity) as u64;
        let report = load(15, &format!("--rate {rate} --share-connections --give-up-after 2s"))?;
        let good = |answers: &LatencyRecorder, share: f64| {
            answers.count_within(TIMEOUT) as f64 / (report.seconds * share * capacity)
        };
        let figures = RunResult::default()
            .with(Figure::GoodReadsOverCapacity, good(&report.total.reads, 0.77))
            .with(Figure::GoodWritesOverCapacity, good(&report.total.writes, 0.23));
        run = run.with_case(&case(name, factor), figures);
    }
    Ok(run)
}

fn run_on_one_core(servers: &RunningCluster, flags: &str) -> anyhow::Result<PhaseReport> {
    let cores = servers.trial.server_cores;
    let one = cores.split(1).map(|(one, _)| one);
    servers.process_group.confine_to(one.as_ref().unwrap_or(cores))?;
    let bench = RunningBench::start_at(servers.trial, &servers.address(), flags)?;
    Ok(bench.finish_despite_overload()?.phases.remove(0))
}
