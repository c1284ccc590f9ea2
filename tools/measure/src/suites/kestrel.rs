//! Whether Stripewell is as fast as a plain cache, on nodes that are laid out as Kestrel's would be.

use bench::RequestStats;

use super::memory;
use super::speed::{loaded_with, run_flags, saturate_with};
use crate::environment::Trial;
use crate::experiment::Contender::{
    self, Baseline, ProfileGuided, Redis, Stripewell, Valkey, ValkeyReplicated,
};
use crate::experiment::Goal::{AtLeast, AtMost};
use crate::experiment::GoalBound::Times;
use crate::experiment::{CorePinning, Experiment, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, NODE_RATE};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

/// The fewest nodes that form groups at 6+2, with about as many lanes for each node as at Kestrel.
const SHAPE: ClusterShape =
    ClusterShape { nodes: 16, code: "6+2", stripes: Some(46), ..ClusterShape::DEPLOYED };
/// Kestrel's servers would each run four nodes.
const RATE: usize = SHAPE.nodes * NODE_RATE / 4;
/// Every contender has as many in all, however many of its nodes serve clients.
const CONNECTIONS_PER_NODE: usize = 64;
/// They share the connections out evenly, whether all nodes serve or three in four.
const MAX_LOAD_THREADS: usize = 12;

pub fn suite() -> Suite {
    let everyone = &[Stripewell, ProfileGuided, Baseline, Redis, Valkey, ValkeyReplicated];
    let against_baseline = |name, shape, case| {
        let (procedure, goals) =
            (move |trial: &Trial| saturated(trial, shape), [AtLeast(Times(1.3, Baseline))]);
        Experiment::new(name, Contender::OURS, procedure)
            .row(Figure::OperationsPerCpuSecond, case, &goals)
            .row(Figure::PipelinedPerCpuSecond, case, &goals)
    };
    let case = "Kestrel's shape";
    Suite {
        name: "kestrel",
        title: "Speed in Kestrel's shape",
        note: "Sixteen nodes at 6+2 with 46 stripes and state directories, or sixteen masters, hold \
               4 GB; the other clusters hold 0.5 GB. Zipf keys that expire, 77% reads, incompressible \
               values of 100 B to 4 KB, every answer checked. Under full load there is one core for \
               every two nodes, and about 64 connections for each; every server process's CPU counts. \
               Latencies are in open loop at 5,500 requests a second a node, with a core for each. \
               Valkey's replicas are asynchronous.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            Experiment::new("pod", everyone, pod)
                .row(Figure::OperationsPerCpuSecond, case, &[AtLeast(Times(1.0, Redis))])
                .row(Figure::PipelinedPerCpuSecond, case, &[AtLeast(Times(1.2, Redis))])
                .row(Figure::ReadP99Us, case, &[AtMost(Times(1.0, Redis))])
                .row(Figure::WriteP99Us, case, &[AtMost(Times(2.2, Redis))])
                .row(Figure::MemoryRatio, case, &[AtMost(Times(1.0, Baseline))]),
            against_baseline("up", ClusterShape::USUAL, "8 nodes at 4+2, no state directories"),
            against_baseline("24", ClusterShape::POD, "24 nodes at 6+2"),
        ],
    }
}

fn pod(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded_with(trial, SHAPE, 4 * KEYS_PER_GB)?;
    let mut run = saturate(&servers, keys)?;
    let flags = run_flags(keys, trial.seconds(4), &format!("--loaded --rate {RATE}"));
    let RequestStats { reads, writes, .. } = servers.bench(&flags)?.total;
    let (resident_bytes, data) = (memory::settled(&servers), format!("--keys {keys} --loaded"));
    run.figures.extend(memory::over_raw(&servers, resident_bytes, &data)?.figures);
    Ok(run
        .with(Figure::ReadP99Us, reads.percentiles().p99_us)
        .with(Figure::WriteP99Us, writes.percentiles().p99_us))
}

fn saturated(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded_with(trial, shape, KEYS_PER_GB / 2)?;
    saturate(&servers, keys)
}

/// The servers get so few cores that they, and not the load, are what is saturated.
fn saturate(servers: &RunningCluster, keys: u64) -> anyhow::Result<RunResult> {
    let (trial, nodes) = (servers.trial, servers.shape.nodes);
    let few = trial.server_cores.split(nodes / 2).map(|(few, _)| few);
    servers.process_group.confine_to(few.as_ref().unwrap_or(trial.server_cores))?;
    let connections = CONNECTIONS_PER_NODE * nodes / servers.serving_nodes()?;
    let threads = MAX_LOAD_THREADS.min(trial.load_cores.count());
    let load = format!("--loaded --spin --threads {threads} --connections {connections}");
    let per_cpu_second = |depth| {
        let flags = format!("{load} --pipeline {depth}");
        let run = saturate_with(servers, keys, &flags)?;
        anyhow::Ok(run.figures[&Figure::OperationsPerCpuSecond])
    };
    Ok(RunResult::default()
        .with(Figure::OperationsPerCpuSecond, per_cpu_second(1)?)
        .with(Figure::PipelinedPerCpuSecond, per_cpu_second(16)?))
}
