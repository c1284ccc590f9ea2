//! What a backup costs a running cluster, and how fast it is restored.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use bench::BenchReport;
use status::ClusterStatus;
use tempfile::TempDir;
use testkit::{ClusterPlan, TestCluster};

use super::returning_run::LoadedCluster;
use crate::environment::Trial;
use crate::experiment::Goal::AtLeast;
use crate::experiment::GoalBound::Fixed;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, RunningBench};
use crate::results::RunResult;

const OURS: &[Contender] = &[Contender::Stripewell];
const NODES: usize = 8;
/// With its parity, a node's share of 2 GB.
const NODE_GIB: f64 = 0.35;
const READS: &str = "reads";
const WRITES: &str = "writes";
const BACKUP: &str = "--backup";
/// The lag is worked out from the nodes' reports, which come once a second.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

pub fn suite() -> Suite {
    let price = Experiment::new("price", OURS, price)
        .row(Figure::ExtraCpuPercent, BACKUP, &[Goal::under(10.0)])
        .row(Figure::ExtraMemoryRatio, BACKUP, &[Goal::under(0.02)])
        .row(Figure::P99OverUnbacked, READS, &[Goal::under(1.25)])
        .row(Figure::P99OverUnbacked, WRITES, &[Goal::under(1.25)])
        .row(Figure::BackupLagSeconds, BACKUP, &[Goal::under(2.0)])
        .row(Figure::StoredMbPerNodeSecond, BACKUP, &[])
        .row(Figure::ObjectsPerNodeSecond, BACKUP, &[]);
    let restores = [
        ("restore", "6 GB, values of 100 B to 4 KB", 6 * KEYS_PER_GB, ""),
        ("restore-json", "4 GB of JSON, compressed", 4 * KEYS_PER_GB, "--values json"),
        ("restore-small", "2 GB, values of 100 B", 16_000_000, "--max-bytes 100"),
    ];
    let restores = restores.map(|(name, case, keys, values)| {
        Experiment::new(name, OURS, move |trial| restore(trial, trial.keys(keys), values)).row(
            Figure::RestoreMbPerNodeSecond,
            case,
            &[AtLeast(Fixed(200.0))],
        )
    });
    Suite {
        name: "backup",
        title: "Backups",
        note: "The backup is a directory on the machine's disk. For the price, two clusters of eight \
               nodes at 4+2, with state directories and 2 GB each, take 21,667 requests a second a \
               node side by side for 45 s, in open loop, 23% of them writes. That is long enough \
               for most lanes to get a checkpoint. A restore goes from such a cluster into six \
               nodes at 3+2, from the page cache. It is timed from the start of the command to its \
               end, and every key is then read back.",
        pinning: CorePinning::WholeMachine,
        experiments: [price].into_iter().chain(restores).collect(),
    }
}

fn plan(trial: &Trial, backup: Option<&TempDir>) -> ClusterPlan {
    let flags = backup.iter().flat_map(|dir| [BACKUP.to_owned(), dir.path().display().to_string()]);
    let plan = ClusterPlan {
        nodes: NODES,
        keeps_lanes: true,
        ..ClusterPlan::with_default_stripes(trial.stripewell)
    };
    ClusterPlan { controller_flags: flags.collect(), ..plan }
}

/// The two clusters run side by side, so that a machine whose speed drifts favours neither.
fn price(trial: &Trial) -> anyhow::Result<RunResult> {
    let dir = TempDir::with_prefix("stripewell-backup-")?;
    let with = LoadedCluster::fill(trial, plan(trial, Some(&dir)), NODE_GIB)?;
    let without = LoadedCluster::fill(trial, plan(trial, None), NODE_GIB)?;
    with.cluster.run(&["backup"])?;
    let loads = [with.start_traffic()?, without.start_traffic()?];
    let processes = [with.processes()?, without.processes()?];

    let (began, began_unix_ms, stored_before) =
        (Instant::now(), bench::unix_ms(), stored(&with.status()?));
    let cpu_before = processes.each_ref().map(|it| it.cpu_seconds());
    let (mut extra_bytes, mut lag_ms) = (Vec::new(), 0);
    while began.elapsed() < trial.seconds(45) {
        thread::sleep(SAMPLE_INTERVAL);
        extra_bytes
            .push(processes[0].resident_bytes() as f64 - processes[1].resident_bytes() as f64);
        lag_ms =
            lag_ms.max(with.status()?.backup.and_then(|it| it.lag_ms).context("no lag is known")?);
        without.status()?;
    }
    let [cpu_with, cpu_without] = [0, 1].map(|it| processes[it].cpu_seconds() - cpu_before[it]);
    let (stored_after, ended_unix_ms) = (stored(&with.status()?), bench::unix_ms());
    let [bytes, objects] = [0, 1].map(|it| {
        (stored_after[it] - stored_before[it]) as f64 / NODES as f64 / began.elapsed().as_secs_f64()
    });

    let p99s = |report: BenchReport| {
        let requests = report.phases[0].between(began_unix_ms, ended_unix_ms);
        [requests.reads, requests.writes].map(|it| it.percentiles().p99_us)
    };
    let [load_with, load_without] = loads;
    let (p99_with, p99_without) = (p99s(load_with.stop()?), p99s(load_without.stop()?));
    let p99_ratio = |it: usize| {
        RunResult::default().with(Figure::P99OverUnbacked, p99_with[it] / p99_without[it])
    };
    let mean_extra_bytes = extra_bytes.iter().sum::<f64>() / extra_bytes.len() as f64;
    Ok(RunResult::default()
        .with(Figure::ExtraCpuPercent, 100.0 * (cpu_with / cpu_without - 1.0))
        .with(Figure::ExtraMemoryRatio, mean_extra_bytes / with.raw_bytes()? as f64)
        .with(Figure::BackupLagSeconds, lag_ms as f64 / 1e3)
        .with(Figure::StoredMbPerNodeSecond, bytes / 1e6)
        .with(Figure::ObjectsPerNodeSecond, objects)
        .with_case(READS, p99_ratio(0))
        .with_case(WRITES, p99_ratio(1)))
}

/// The bytes and the objects that the nodes have stored.
fn stored(status: &ClusterStatus) -> [u64; 2] {
    let reports = || status.nodes.iter().filter_map(|node| node.stats.as_ref()?.backup.as_ref());
    [reports().map(|it| it.stored_bytes).sum(), reports().map(|it| it.stored_objects).sum()]
}

fn restore(trial: &Trial, keys: u64, values: &str) -> anyhow::Result<RunResult> {
    let dir = TempDir::with_prefix("stripewell-backup-")?;
    let bench = |cluster: &TestCluster, phases: &str| {
        let flags = format!("--phases {phases} --keys {keys} {values}");
        RunningBench::start_at(trial, &cluster.addresses().join(","), &flags)?.finish()
    };
    let source = TestCluster::start(plan(trial, Some(&dir)))?;
    bench(&source, "load")?;
    source.run(&["backup"])?;
    let status: ClusterStatus = serde_json::from_value(source.status()?)?;
    drop(source);

    let target = TestCluster::start(ClusterPlan { nodes: 6, k: 3, ..plan(trial, None) })?;
    let began = Instant::now();
    target.run(&["restore", "--from", &dir.path().display().to_string()])?;
    let node_seconds = began.elapsed().as_secs_f64() * target.nodes().len() as f64;
    bench(&target, "verify --loaded")?;
    Ok(RunResult::default()
        .with(Figure::RestoreMbPerNodeSecond, status.memory.raw as f64 / 1e6 / node_seconds))
}
