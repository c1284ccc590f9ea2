//! Many nodes on one machine, and many lanes on each node.

use std::thread;
use std::time::Duration;

use super::failover_run::{FailoverRun, NodeFault};
use super::speed::saturate;
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::KEYS_PER_GB;
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const RATE: usize = 50_000;
const OURS: &[Contender] = &[Contender::Stripewell];

pub fn suite() -> Suite {
    let of = |nodes: usize| {
        let (case, kills) = (format!("{nodes} nodes"), format!("{nodes} nodes, two killed"));
        Experiment::new(nodes.to_string(), OURS, move |trial| fleet(trial, nodes))
            .row(Figure::ReadySeconds, &case, &[Goal::under(60.0)])
            .row(Figure::IdleCpuPercent, &case, &[Goal::under(0.5)])
            .row(Figure::FalseReplacements, &case, &[Goal::under(0.0)])
            .row(Figure::ReadOutageMs, &kills, &[Goal::under(250.0)])
            .row(Figure::WriteOutageMs, &kills, &[Goal::under(1000.0)])
            .row(Figure::ProtectionSeconds, &kills, &[])
            .row(Figure::WrongAnswers, &kills, &[Goal::under(0.0)])
    };
    Suite {
        name: "fleet",
        title: "A fleet on one machine",
        note: "`stripewell up` at 4+2. Idle CPU is a share of one core, the controller's included. \
               Then 1 GB is loaded, two owners in one stripe are killed at 50,000 operations a \
               second, and every key is read back.",
        pinning: CorePinning::WholeMachine,
        experiments: [240, 1000].map(of).into(),
    }
}

pub fn lanes_suite() -> Suite {
    let of = |stripes: usize| {
        let case = format!("{stripes} stripes");
        Experiment::new(stripes.to_string(), OURS, move |trial| lanes(trial, stripes))
            .row(Figure::MemoryRatio, &case, &[])
            .row(Figure::OperationsPerCpuSecond, &format!("{case}, 16 deep"), &[])
    };
    Suite {
        name: "lanes",
        title: "The cost of many small lanes",
        note: "Eight nodes at 4+2 hold 2 GB raw, in more and more stripes.",
        pinning: CorePinning::Pinned,
        experiments: [16, 64, 256, 1024].map(of).into(),
    }
}

fn fleet(trial: &Trial, nodes: usize) -> anyhow::Result<RunResult> {
    let servers = RunningCluster::start(trial, ClusterShape { nodes, ..ClusterShape::USUAL })?;
    let founders = living(&servers)?;
    let idle_cores = idle_cores(&servers, trial.seconds(10));

    let keys = trial.keys(KEYS_PER_GB);
    servers.bench(&format!("--phases load --keys {keys}"))?;
    let (fault, calm, aftermath) = (NodeFault::TwoKills, trial.seconds(3), trial.seconds(6));
    let run = FailoverRun { fault, keys, rate: RATE, calm, aftermath }.run(&servers)?;

    // A replaced node comes back with a new id, so it is missing here too.
    let survivors = living(&servers)?.into_iter().filter(|id| founders.contains(id)).count();
    Ok(run
        .with(Figure::ReadySeconds, servers.took_to_start.as_secs_f64())
        .with(Figure::IdleCpuPercent, 100.0 * idle_cores / nodes as f64)
        .with(Figure::FalseReplacements, (nodes - 2).saturating_sub(survivors) as f64))
}

fn living(servers: &RunningCluster) -> anyhow::Result<Vec<String>> {
    Ok(servers.status()?.nodes.into_iter().filter(|it| it.living).map(|it| it.id).collect())
}

fn idle_cores(servers: &RunningCluster, span: Duration) -> f64 {
    let before = servers.process_group.cpu_seconds();
    thread::sleep(span);
    (servers.process_group.cpu_seconds() - before) / span.as_secs_f64()
}

fn lanes(trial: &Trial, stripes: usize) -> anyhow::Result<RunResult> {
    let servers = RunningCluster::start(
        trial,
        ClusterShape { stripes: Some(stripes), ..ClusterShape::USUAL },
    )?;
    let keys = trial.keys(2 * KEYS_PER_GB);
    servers.bench(&format!("--phases load --keys {keys} --expiry 1h"))?;
    let resident_bytes = servers.process_group.resident_bytes() as f64;
    let raw_bytes =
        servers.bench(&format!("--phases verify --keys {keys} --loaded"))?.total.found_bytes;
    Ok(saturate(&servers, keys, 16)?.with(Figure::MemoryRatio, resident_bytes / raw_bytes as f64))
}
