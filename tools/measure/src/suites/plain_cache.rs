//! Whether protection costs speed: each figure beside that of Valkey.

use std::time::Duration;

use anyhow::Context;
use bench::RequestStats;
use rustix::process::{Resource, getrlimit};

use super::speed::{loaded_with, run_flags};
use crate::environment::Trial;
use crate::experiment::Contender::{
    self, Baseline, ProfileGuided, Stripewell, Valkey, ValkeyReplicated,
};
use crate::experiment::Goal::{AtLeast, AtMost};
use crate::experiment::GoalBound::Times;
use crate::experiment::{CorePinning, Experiment, Suite};
use crate::figure::Figure::{self, OperationsPerCpuSecond, OperationsPerSecond};
use crate::load::{KEYS_PER_GB, NODE_RATE, RunningBench};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const SINGLE_COPIES: &[Contender] = &[Stripewell, ProfileGuided, Baseline, Valkey];
const EVERYONE: &[Contender] = &[Stripewell, ProfileGuided, Baseline, Valkey, ValkeyReplicated];
/// The fewest nodes that hold two parities. A write costs the same at any k.
const SHAPE: ClusterShape = ClusterShape { nodes: 5, code: "3+2", ..ClusterShape::DEPLOYED };
/// With its parity, a node then holds 2 GB.
const KEYS: u64 = 6 * KEYS_PER_GB;
/// Kestrel's servers would each run four nodes.
const STEADY_RATE: usize = SHAPE.nodes * NODE_RATE / 4;
const STEADY_CASE: &str = "5,500 requests a second a node";
/// The files that the benchmark needs besides its connections.
const SPARE_FILES: usize = 500;

const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// A load that saturates the servers.
#[derive(Clone, Copy)]
struct Load {
    connections: usize,
    /// How many of each node's connections have a request or a pipeline under way.
    busy: usize,
    flags: &'static str,
    judged_by: Figure,
}

/// It has a connection for each of Kestrel's game servers.
const CROWD: Load =
    Load { connections: 5000, busy: 200, flags: "", judged_by: OperationsPerCpuSecond };
const DEEP: Load = Load { connections: 100, busy: 100, flags: "--pipeline 16", ..CROWD };
const PEAK: Load = Load { busy: 400, judged_by: OperationsPerSecond, ..CROWD };
const HOT_KEY: Load = Load { busy: 100, flags: "--read-share 1 --hot-share 1", ..PEAK };

/// A load, its name in the table, and the share of Valkey's figure that is its goal.
type Case = (Load, &'static str, f64);

/// One cluster, and the loads that it takes in turn.
#[derive(Clone, Copy)]
struct Plan {
    has_tls: bool,
    /// Whether each node uses its share of the servers' cores, and not one core.
    has_threads: bool,
    is_latency_measured: bool,
    cases: [Case; 2],
}

pub fn suite() -> Suite {
    let plain = Plan {
        has_tls: false,
        has_threads: false,
        is_latency_measured: true,
        cases: [(CROWD, "a crowd", 1.05), (DEEP, "16 deep", 0.65)],
    };
    let tls = Plan {
        has_tls: true,
        is_latency_measured: false,
        cases: [(CROWD, "a crowd, TLS", 1.5), (DEEP, "16 deep, TLS", 0.65)],
        ..plain
    };
    let threads = Plan {
        has_tls: false,
        has_threads: true,
        is_latency_measured: false,
        cases: [(PEAK, "the peak", 1.1), (HOT_KEY, "reads of one key", 2.0)],
    };
    let threads_tls = Plan {
        has_tls: true,
        cases: [(PEAK, "the peak, TLS", 1.1), (HOT_KEY, "reads of one key, TLS", 2.0)],
        ..threads
    };
    Suite {
        name: "plain-cache",
        title: "Beside a plain cache",
        note: "Five nodes at 3+2 with state directories, which hold each other's parities, beside \
               five masters with no replicas or two each. They hold 6 GB of incompressible values of \
               100 B to 4 KB that expire. Zipf keys, 77% reads, every answer checked. A crowd is \
               5,000 connections to each node, or as many as the limit on open files allows, which \
               are used in turn with 200 busy at a time. At the peak 400 are busy, and each node or \
               master has a thread for each core of its share. The CPU of every server process counts.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            experiment("plain", EVERYONE, plain),
            experiment("tls", SINGLE_COPIES, tls),
            experiment("threads", SINGLE_COPIES, threads),
            experiment("threads-tls", SINGLE_COPIES, threads_tls),
        ],
    }
}

fn experiment(name: &str, contenders: &'static [Contender], plan: Plan) -> Experiment {
    let mut experiment = Experiment::new(name, contenders, move |trial| run(trial, plan));
    for (load, case, goal) in plan.cases {
        experiment = experiment
            .row(load.judged_by, case, &[AtLeast(Times(goal, Valkey))])
            .row(Figure::BusyCores, case, &[])
            .row(Figure::Connections, case, &[]);
    }
    if !plan.is_latency_measured {
        return experiment;
    }
    experiment
        .row(Figure::ReadP50Us, STEADY_CASE, &[])
        .row(Figure::ReadP99Us, STEADY_CASE, &[])
        .row(Figure::WriteP50Us, STEADY_CASE, &[AtMost(Times(2.0, Valkey))])
        .row(Figure::WriteP99Us, STEADY_CASE, &[AtMost(Times(2.0, Valkey))])
}

fn run(trial: &Trial, plan: Plan) -> anyhow::Result<RunResult> {
    let Plan { has_tls, has_threads, is_latency_measured, cases } = plan;
    let cores_per_node = if has_threads { trial.server_cores.count() / SHAPE.nodes } else { 1 };
    let shape = ClusterShape { has_tls, io_threads: cores_per_node.saturating_sub(1), ..SHAPE };
    let (servers, keys) = loaded_with(trial, shape, KEYS)?;
    let mut run = RunResult::default();
    for (load, case, _) in cases {
        run = run.with_case(case, saturate(&servers, keys, load)?);
        servers.wait_for_replicas()?;
    }
    if is_latency_measured {
        run.figures = latencies(&servers, keys)?.figures;
    }
    Ok(run)
}

fn latencies(servers: &RunningCluster, keys: u64) -> anyhow::Result<RunResult> {
    let flags = format!("--loaded --rate {STEADY_RATE}");
    let RequestStats { reads, writes, .. } =
        servers.bench(&run_flags(keys, servers.trial.seconds(6), &flags))?.total;
    let (reads, writes) = (reads.percentiles(), writes.percentiles());
    Ok(RunResult::default()
        .with(Figure::ReadP50Us, reads.p50_us)
        .with(Figure::ReadP99Us, reads.p99_us)
        .with(Figure::WriteP50Us, writes.p50_us)
        .with(Figure::WriteP99Us, writes.p99_us))
}

fn saturate(servers: &RunningCluster, keys: u64, load: Load) -> anyhow::Result<RunResult> {
    let Load { connections, busy, flags, .. } = load;
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    let connections = connections.min(files.saturating_sub(SPARE_FILES) / SHAPE.nodes);

    let flags =
        format!("--loaded --spin --connections {connections} --busy {busy} --timeout 30s {flags}");
    let mut bench =
        RunningBench::start(servers, &run_flags(keys, servers.trial.seconds(4), &flags))?;
    let mut samples = Vec::new();
    let mut has_ended = false;
    while !has_ended {
        has_ended = bench.has_ended();
        samples.push((bench::unix_ms(), servers.process_group.cpu_seconds()));
        std::thread::sleep(CPU_SAMPLE_INTERVAL);
    }
    let report = bench.finish()?;
    let phase = report.phases.last().context("the report has no phase")?;
    // To open a crowd's connections costs as much as seconds of its requests, so only the phase counts.
    let cpu_at = |unix_ms| {
        let sample = samples.iter().find(|&&(sampled_ms, _)| sampled_ms >= unix_ms);
        sample.map(|&(_, seconds)| seconds).context("the CPU was not sampled to the end")
    };
    let ended_unix_ms = phase.started_unix_ms + (phase.seconds * 1000.0) as u64;
    let cpu_seconds = cpu_at(ended_unix_ms)? - cpu_at(phase.started_unix_ms)?;
    Ok(RunResult::default()
        .with(OperationsPerCpuSecond, phase.total.answered() as f64 / cpu_seconds)
        .with(OperationsPerSecond, phase.throughput)
        .with(Figure::BusyCores, cpu_seconds / phase.seconds)
        .with(Figure::Connections, connections as f64))
}
