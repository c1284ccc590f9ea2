//! Whether protection costs speed: each figure over that of a Valkey with no replicas.

use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, getrlimit};

use super::speed::{loaded, run_flags};
use crate::environment::Trial;
use crate::experiment::Contender::{self, Baseline, ProfileGuided, Stripewell, Valkey};
use crate::experiment::Goal::AtLeast;
use crate::experiment::GoalBound::Times;
use crate::experiment::{CorePinning, Experiment, Suite};
use crate::figure::Figure::{self, OperationsPerCpuSecond, OperationsPerSecond};
use crate::load::RunningBench;
use crate::results::RunResult;
use crate::servers::ClusterShape;

const CONTENDERS: &[Contender] = &[Stripewell, ProfileGuided, Baseline, Valkey];
/// The fewest nodes that hold two parities. A write costs the same at any k.
const SHAPE: ClusterShape = ClusterShape { nodes: 5, code: "3+2", ..ClusterShape::DEPLOYED };
/// One for each of Kestrel's game servers.
const CROWD: usize = 5000;
/// The files that the benchmark needs besides its connections.
const SPARE_FILES: usize = 500;

const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// What an experiment varies.
#[derive(Clone, Copy)]
struct Load {
    connections: usize,
    /// How many of each node's connections have a request or a pipeline under way.
    busy: usize,
    has_tls: bool,
    /// Whether each node uses its share of the servers' cores, and not one core.
    has_threads: bool,
    flags: &'static str,
}

pub fn suite() -> Suite {
    let crowd =
        Load { connections: CROWD, busy: 200, has_tls: false, has_threads: false, flags: "" };
    let deep = Load { connections: 100, busy: 100, flags: "--pipeline 16", ..crowd };
    let peak = Load { busy: 400, has_threads: true, ..crowd };
    let hot = Load { busy: 100, flags: "--read-share 1 --hot-share 1", ..peak };
    let with_tls = |load| Load { has_tls: true, ..load };
    let experiment = |name, load: Load, figure, case, goal| {
        Experiment::new(name, CONTENDERS, move |trial| run(trial, load))
            .row(figure, case, &[AtLeast(Times(goal, Valkey))])
            .row(Figure::BusyCores, case, &[])
            .row(Figure::Connections, case, &[])
    };
    Suite {
        name: "plain-cache",
        title: "Beside a plain cache",
        note: "Five nodes at 3+2 with state directories, which hold each other's parities, beside \
               five masters with no replicas. The data and the mix are as for speed. A crowd is \
               5,000 connections to each node, or as many as the limit on open files allows, which \
               are used in turn with 200 busy at a time. At the peak 400 are busy, and each node or \
               master has a thread for each core of its share. The CPU of every server process counts.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            experiment("pipelined", deep, OperationsPerCpuSecond, "16 deep", 0.95),
            experiment(
                "pipelined-tls",
                with_tls(deep),
                OperationsPerCpuSecond,
                "16 deep, TLS",
                0.95,
            ),
            experiment("crowd", crowd, OperationsPerCpuSecond, "a crowd", 1.0),
            experiment("crowd-tls", with_tls(crowd), OperationsPerCpuSecond, "a crowd, TLS", 1.5),
            experiment("peak", peak, OperationsPerSecond, "the peak", 1.2),
            experiment("peak-tls", with_tls(peak), OperationsPerSecond, "the peak, TLS", 2.0),
            experiment("hot-key", hot, OperationsPerSecond, "reads of one key", 2.0),
            experiment(
                "hot-key-tls",
                with_tls(hot),
                OperationsPerSecond,
                "reads of one key, TLS",
                2.0,
            ),
        ],
    }
}

fn run(trial: &Trial, load: Load) -> anyhow::Result<RunResult> {
    let Load { connections, busy, has_tls, has_threads, flags } = load;
    let cores_per_node = if has_threads { trial.server_cores.count() / SHAPE.nodes } else { 1 };
    let shape = ClusterShape { has_tls, io_threads: cores_per_node.saturating_sub(1), ..SHAPE };
    let (servers, keys) = loaded(trial, shape)?;
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    let connections = connections.min(files.saturating_sub(SPARE_FILES) / SHAPE.nodes);

    let flags =
        format!("--loaded --spin --connections {connections} --busy {busy} --timeout 30s {flags}");
    let mut bench = RunningBench::start(&servers, &run_flags(keys, trial.seconds(4), &flags))?;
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
