//! The README's table: what protection costs and what a failure does, beside Valkey with and without
//! replicas.

use super::failover_run::{FailoverRun, NodeFault};
use super::{memory, speed};
use crate::environment::Trial;
use crate::experiment::Contender::{Stripewell, Valkey, ValkeyReplicated, ValkeyTuned};
use crate::experiment::{CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, NODE_RATE};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

/// The fewest hosts on which the default code repairs two deaths.
const SHAPE: ClusterShape = ClusterShape { nodes: 10, code: "6+2", ..ClusterShape::DEPLOYED };
const KEYS: u64 = 4 * KEYS_PER_GB;
/// Kestrel's servers would each run four nodes.
const RATE: usize = SHAPE.nodes * NODE_RATE / 4;

pub fn suite() -> Suite {
    // A master with no replica has no failover to time.
    let failure = |name, fault, case| {
        Experiment::new(name, &[Stripewell, ValkeyReplicated, ValkeyTuned], move |trial| {
            fail(trial, fault)
        })
        .row(Figure::OutageSeconds, case, &[])
        .row(Figure::PodTimeLostMs, case, &[])
        .row(Figure::ProtectionSeconds, case, &[])
        .row(Figure::WrongAnswers, case, &[Goal::under(0.0)])
    };
    Suite {
        name: "valkey",
        title: "Beside Valkey",
        note: "Ten nodes at 6+2 with state directories, or ten masters with no replicas or two \
               each, hold 4 GB of incompressible values of 100 B to 4 KB. Zipf keys, 77% reads, no \
               pipelining. Valkey's cluster-node-timeout is its default of 15 s, or tuned to 0.5 s. \
               Failures strike under 55,000 requests a second, from a client that times out after \
               2 s, refreshes its map and resends. Every key is read back. Valkey makes no new \
               replica, so it has no time to protection.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            Experiment::new("cost", &[Stripewell, Valkey, ValkeyReplicated], cost)
                .row(Figure::MemoryRatio, "loaded", &[])
                .row(Figure::OperationsPerCpuSecond, "no pipelining", &[]),
            failure("kill", NodeFault::TwoKills, "two servers are killed"),
            failure("freeze", NodeFault::Freeze, "a server is frozen"),
        ],
    }
}

fn loaded<'a>(trial: &'a Trial) -> anyhow::Result<(RunningCluster<'a>, u64)> {
    let (servers, keys) = (RunningCluster::start(trial, SHAPE)?, trial.keys(KEYS));
    servers.bench(&format!("--phases load --keys {keys}"))?;
    servers.wait_for_replicas()?;
    Ok((servers, keys))
}

fn cost(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial)?;
    let data = format!("--keys {keys} --loaded");
    let mut run = memory::over_raw(&servers, memory::settled(&servers), &data)?;
    run.figures.extend(speed::saturate(&servers, keys, 1)?.figures);
    Ok(run)
}

fn fail(trial: &Trial, fault: NodeFault) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial)?;
    let (calm, aftermath) = (trial.seconds(3), trial.seconds(6));
    FailoverRun { fault, keys, rate: RATE, calm, aftermath }.run(&servers)
}
