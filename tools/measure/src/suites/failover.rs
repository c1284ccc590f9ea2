//! What clients see when a node fails, and how soon the data is safe again.

use std::time::Instant;

use rustix::process::Signal;

use super::failover_run::{FailoverRun, NodeFault, watch_repair};
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, NODE_RATE};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

pub fn suite() -> Suite {
    let failover = |name, fault, case, limit_ms| {
        Experiment::new(name, Contender::OURS, move |trial| fail(trial, fault))
            .row(Figure::ReadOutageMs, case, &[Goal::under(limit_ms)])
            .row(Figure::WriteOutageMs, case, &[Goal::under(limit_ms)])
            .row(Figure::PodTimeLostMs, case, &[])
            .row(Figure::ProtectionSeconds, case, &[])
            .row(Figure::WrongAnswers, case, &[Goal::under(0.0)])
    };
    let (kill, freeze, twice) =
        ("a node is killed", "a node is frozen", "a second dies in mid-rebuild");
    Suite {
        name: "failover",
        title: "Failover",
        note: "Eight nodes at 4+2 hold 1 GB raw each, and take 22,000 operations a second each in \
               open loop. The client refreshes its map on errors, and resends. Every key is read \
               back afterwards. The rebuild's p99 counts from 1 s after takeover.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            failover("kill", NodeFault::Kill, kill, 100.0).row(
                Figure::RebuildP99OverCalm,
                kill,
                &[Goal::under(3.0)],
            ),
            failover("freeze", NodeFault::Freeze, freeze, 300.0).row(
                Figure::RebuildP99OverCalm,
                freeze,
                &[Goal::under(3.0)],
            ),
            failover("second-death", NodeFault::KillInRebuild, twice, 1000.0).row(
                Figure::NoSlackSeconds,
                twice,
                &[],
            ),
        ],
    }
}

pub fn rebuild_suite() -> Suite {
    let pod = |nodes: usize| {
        let goals: &[_] = if nodes == 24 { &[Goal::under(10.0)] } else { &[] };
        Experiment::new(nodes.to_string(), &[Contender::Stripewell], move |it| rebuild(it, nodes))
            .row(Figure::ProtectionSeconds, &format!("a pod of {nodes} nodes"), goals)
    };
    Suite {
        name: "rebuild",
        title: "Rebuild",
        note: "One pod at 4+2 with 0.5 GB raw a node, and no other load. One node is killed, and \
               every key is read back afterwards. All nodes share one machine's cores.",
        pinning: CorePinning::WholeMachine,
        experiments: [7, 12, 24].map(pod).into(),
    }
}

fn fail(trial: &Trial, fault: NodeFault) -> anyhow::Result<RunResult> {
    let nodes = ClusterShape::USUAL.nodes;
    let (servers, keys) = (
        RunningCluster::start(trial, ClusterShape::USUAL)?,
        trial.keys(nodes as u64 * KEYS_PER_GB),
    );
    servers.bench(&format!("--phases load --keys {keys}"))?;
    let (calm, aftermath) = (trial.seconds(10), trial.seconds(10));
    FailoverRun { fault, keys, rate: nodes * NODE_RATE, calm, aftermath }.run(&servers)
}

fn rebuild(trial: &Trial, nodes: usize) -> anyhow::Result<RunResult> {
    let servers = RunningCluster::start(trial, ClusterShape { nodes, ..ClusterShape::USUAL })?;
    let keys = trial.keys(nodes as u64 * KEYS_PER_GB / 2);
    servers.bench(&format!("--phases load --keys {keys}"))?;
    kill_and_rebuild(&servers, &format!("--keys {keys}"))
}

/// Times the rebuild of one node in an idle cluster, and then reads back every key that the flags
/// in `data` describe.
pub fn kill_and_rebuild(servers: &RunningCluster, data: &str) -> anyhow::Result<RunResult> {
    let [victim, _] = servers.victims()?;
    let struck = Instant::now();
    servers.signal(&victim, Signal::KILL)?;
    watch_repair(servers, &[victim])?;
    let run = RunResult::default().with(Figure::ProtectionSeconds, struck.elapsed().as_secs_f64());

    let verify = servers.bench(&format!("--phases verify {data} --loaded"))?;
    Ok(run.with(Figure::RawBytes, verify.total.found_bytes as f64))
}
