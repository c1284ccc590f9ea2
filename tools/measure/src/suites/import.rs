//! How fast a live import copies a Valkey cluster, beside Valkey's own replicas.

use std::time::Instant;

use anyhow::Context;
use testkit::{ClusterPlan, SourceServers, TestCluster};

use crate::environment::Trial;
use crate::experiment::Goal::AtLeast;
use crate::experiment::GoalBound::Times;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, RunningBench};
use crate::results::RunResult;

const MASTERS: usize = 3;

pub fn suite() -> Suite {
    let cases = [
        ("mixed", "3 GB, values of 100 B to 4 KB", 3 * KEYS_PER_GB, ""),
        ("json", "2 GB of JSON", 2 * KEYS_PER_GB, "--values json"),
        ("small", "1 GB, values of 100 B", 8_000_000, "--max-bytes 100"),
    ];
    let experiments = cases.map(|(name, case, keys, values)| {
        let contenders = &[Contender::Stripewell, Contender::Valkey];
        Experiment::new(name, contenders, move |trial| copy(trial, trial.keys(keys), values))
            .row(Figure::CopiedKeysPerSecond, case, &[AtLeast(Times(0.5, Contender::Valkey))])
            .row(Figure::ComparedKeysPerSecond, case, &[])
            .row(Figure::WriteOutageMs, case, &[Goal::under(2000.0)])
    });
    Suite {
        name: "import",
        title: "A live import",
        note: "Three Valkey masters are copied either to a replica each, or into eight nodes at 4+2. \
               The import is timed from the start of the command to its end, which includes its check \
               and up to a second for the nodes' reports. The outage is the cut-over's pause. Every \
               key is then read back.",
        pinning: CorePinning::WholeMachine,
        experiments: experiments.into(),
    }
}

fn copy(trial: &Trial, keys: u64, values: &str) -> anyhow::Result<RunResult> {
    let bench = |address: &str, phases: &str| {
        let flags = format!("--phases {phases} --keys {keys} {values}");
        RunningBench::start_at(trial, address, &flags)?.finish()
    };
    let source = SourceServers::unreplicated_cluster(MASTERS)?;
    bench(&source.address(0), "load")?;
    let per_second = |began: Instant| keys as f64 / began.elapsed().as_secs_f64();
    if trial.contender == Contender::Valkey {
        let began = Instant::now();
        source.replicate()?;
        return Ok(RunResult::default().with(Figure::CopiedKeysPerSecond, per_second(began)));
    }

    let cluster = TestCluster::start(ClusterPlan::with_default_stripes(trial.stripewell))?;
    let began = Instant::now();
    cluster.run(&["import", "--from", &source.address(0)])?;
    let copied = per_second(began);
    let began = Instant::now();
    let report = cluster.run(&["cut-over"])?;
    let compared = per_second(began);
    let pause = report.split("paused for ").nth(1).and_then(|rest| rest.split(' ').next());
    let pause_s: f64 = pause.context("the cut-over names no pause")?.parse()?;
    bench(&cluster.address(0), "verify --loaded")?;
    Ok(RunResult::default()
        .with(Figure::CopiedKeysPerSecond, copied)
        .with(Figure::ComparedKeysPerSecond, compared)
        .with(Figure::WriteOutageMs, pause_s * 1e3))
}
