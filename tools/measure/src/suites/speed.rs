//! Throughput for the CPU spent, and latency at Kestrel's load.

use std::time::Duration;

use anyhow::ensure;
use bench::{LatencyRecorder, RequestStats, unix_ms};

use super::failover::kill_and_rebuild;
use crate::environment::Trial;
use crate::experiment::Contender::{self, Baseline, Redis, RedisWait, Stripewell, StripewellTls};
use crate::experiment::Goal::{self, AtLeast, AtMost};
use crate::experiment::GoalBound::{Fixed, Times};
use crate::experiment::{CorePinning, Experiment, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, NODE_RATE};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const KEYS: u64 = 500_000;
/// Too many for the hot ones to stay in the processor's caches, though still far short of Kestrel's.
const MANY_KEYS: u64 = 8 * KEYS_PER_GB;
/// Every key expires, as sessions do, though none before the run is over.
const EXPIRY: &str = "--expiry 1h";
/// Long enough to load a million keys before they expire.
const EXPIRY_LEAD_MS: u64 = 5000;

pub fn suite() -> Suite {
    let (eight, pod) = (ClusterShape::DEPLOYED, ClusterShape::POD);
    let large = |name, depth| {
        let goals = [AtLeast(Times(1.0, Redis))];
        saturating(name, Contender::SINGLE_COPIES, eight, MANY_KEYS, depth, &goals)
    };
    let pause = |name, procedure: fn(&Trial) -> _, case| {
        Experiment::new(name, Contender::SINGLE_COPIES, procedure)
            .row(Figure::P999Ms, case, &[Goal::under(5.0)])
            .row(Figure::MaxMs, case, &[])
    };
    let mut experiments = goal_experiments(eight, "", Contender::ALL);
    experiments.extend(goal_experiments(pod, "-24", Contender::SINGLE_COPIES));
    experiments.extend([
        large("unpipelined-large", 1),
        large("pipelined-large", 16),
        pause("index", index_growth, "while the index grows"),
        pause("compaction", compaction, "after half of 2 GB is deleted"),
        pause("expiry", mass_expiry, "while a million keys expire at once"),
    ]);
    Suite {
        name: "speed",
        title: "Speed",
        note: "Eight nodes at 4+2 unless said, or 24 at 6+2, beside as many masters on the same \
               cores. The nodes have state directories, unless the baseline is too old for them. \
               Zipf keys that expire, 77% reads, incompressible values of 100 B to 4 KB, 0.5 GB \
               unless said, every answer checked. The CPU of every server process counts. \
               Latencies are in open loop at 22,000 requests a second a node, from each request's \
               scheduled start, and with each server held to one core if there are enough.",
        pinning: CorePinning::Pinned,
        experiments,
    }
}

/// The experiments that are run at both sizes. Their names end with `suffix`.
fn goal_experiments(
    shape: ClusterShape,
    suffix: &str,
    who: &'static [Contender],
) -> Vec<Experiment> {
    let name = |stem: &str| format!("{stem}{suffix}");
    let cpu_goals = |gain| [AtLeast(Times(1.0, Redis)), AtLeast(Times(gain, Baseline))];
    let no_worse = AtMost(Times(1.0, Baseline));
    let mut write_goals = vec![AtMost(Times(2.5, Redis)), no_worse];
    write_goals.extend(who.contains(&RedisWait).then_some(AtMost(Times(1.0, RedisWait))));
    let nodes = format!("{} nodes", shape.nodes);
    let overlap = format!("{nodes}, 64 writers over one; a queue would give 1x");
    let (hot, rebuilt) =
        (format!("{nodes}, one key takes a third"), format!("{nodes}, 0.5 GB raw each"));
    vec![
        saturating(&name("unpipelined"), who, shape, KEYS, 1, &cpu_goals(1.35)),
        saturating(&name("pipelined"), who, shape, KEYS, 16, &cpu_goals(1.8)),
        Experiment::new(name("latency"), who, move |trial| latency(trial, shape))
            .row(Figure::ReadP99Us, &nodes, &[AtMost(Times(1.0, Redis)), no_worse])
            .row(Figure::WriteP99Us, &nodes, &write_goals),
        Experiment::new(name("hot-key"), Contender::SINGLE_COPIES, move |it| hot_key(it, shape))
            .row(Figure::HotWriteOverlap, &overlap, &[AtLeast(Fixed(2.0))])
            .row(Figure::P99OverCalm, &hot, &[Goal::under(2.0)]),
        Experiment::new(name("protection"), Contender::OURS, move |it| protection(it, shape))
            .row(Figure::MemoryRatio, &rebuilt, &[no_worse])
            .row(Figure::ProtectionSeconds, &rebuilt, &[no_worse]),
    ]
}

pub fn tls_suite() -> Suite {
    let (both, shape) = (&[Stripewell, StripewellTls], ClusterShape::DEPLOYED);
    Suite {
        name: "tls",
        title: "The cost of TLS",
        note: "As for speed, without TLS and with it on client, peer and controller connections.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            saturating("unpipelined", both, shape, KEYS, 1, &[]),
            saturating("pipelined", both, shape, KEYS, 16, &[]),
            Experiment::new("latency", both, move |trial| latency(trial, shape))
                .row(Figure::ReadP99Us, "8 nodes", &[])
                .row(Figure::WriteP99Us, "8 nodes", &[]),
        ],
    }
}

fn saturating(
    name: &str,
    who: &'static [Contender],
    shape: ClusterShape,
    keys: u64,
    depth: usize,
    goals: &[Goal],
) -> Experiment {
    let procedure = move |trial: &Trial| {
        let (servers, keys) = loaded_with(trial, shape, keys)?;
        saturate(&servers, keys, depth)
    };
    let case = if depth == 1 { "no pipelining".to_owned() } else { format!("{depth} deep") };
    let case = format!("{} nodes, {case}", shape.nodes);
    let case = if keys == KEYS { case } else { format!("{case}, {} GB", keys / KEYS_PER_GB) };
    Experiment::new(name, who, procedure).row(Figure::OperationsPerCpuSecond, &case, goals).row(
        Figure::OperationsPerSecond,
        &case,
        &[],
    )
}

pub fn saturate(servers: &RunningCluster, keys: u64, depth: usize) -> anyhow::Result<RunResult> {
    saturate_with(servers, keys, &format!("--loaded --pipeline {depth}"))
}

pub fn saturate_with(
    servers: &RunningCluster,
    keys: u64,
    flags: &str,
) -> anyhow::Result<RunResult> {
    let cpu_before = servers.process_group.cpu_seconds();
    let run = servers.bench(&run_flags(keys, servers.trial.seconds(4), flags))?;
    let cpu_seconds = servers.process_group.cpu_seconds() - cpu_before;
    Ok(RunResult::default()
        .with(Figure::OperationsPerCpuSecond, run.total.answered() as f64 / cpu_seconds)
        .with(Figure::OperationsPerSecond, run.throughput)
        .with(Figure::BusyCores, cpu_seconds / run.seconds))
}

fn latency(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial, shape)?;
    let RequestStats { reads, writes, .. } = at_rate(&servers, keys, "--loaded")?;
    Ok(RunResult::default()
        .with(Figure::ReadP99Us, reads.percentiles().p99_us)
        .with(Figure::WriteP99Us, writes.percentiles().p99_us))
}

fn protection(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded_with(trial, shape, shape.nodes as u64 * KEYS_PER_GB / 2)?;
    let resident_bytes = servers.process_group.resident_bytes() as f64;
    let run = kill_and_rebuild(&servers, &format!("--keys {keys}"))?;
    let ratio = resident_bytes / run.figures[&Figure::RawBytes];
    Ok(run.with(Figure::MemoryRatio, ratio))
}

fn hot_key(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial, shape)?;
    let calm = at_rate(&servers, keys, "--loaded")?;
    let hot = at_rate(&servers, keys, "--loaded --hot-share 0.3333")?;
    let p99 = |stats| both(stats).percentiles().p99_us;
    let writes_per_s = |writers: usize| {
        let flags = "--phases run --duration 1s --keys 1 --read-share 0 --threads 1";
        servers.bench(&format!("{flags} --connections {writers}")).map(|run| run.throughput)
    };
    let (alone, together) = (writes_per_s(1)?, writes_per_s(64)?);
    Ok(RunResult::default()
        .with(Figure::P99OverCalm, p99(&hot) / p99(&calm))
        .with(Figure::HotWritesPerSecond, together)
        .with(Figure::HotWriteOverlap, together / alone))
}

/// The cluster starts empty, and most requests add a key.
fn index_growth(trial: &Trial) -> anyhow::Result<RunResult> {
    let servers = RunningCluster::start(trial, ClusterShape::DEPLOYED)?;
    Ok(tail(&at_rate(&servers, 10_000_000, "--zipf 0 --read-share 0.23")?))
}

fn compaction(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) =
        (RunningCluster::start(trial, ClusterShape::DEPLOYED)?, trial.keys(2 * KEYS_PER_GB));
    servers.bench(&format!("--phases load,delete --keys {keys} {EXPIRY}"))?;
    Ok(tail(&at_rate(&servers, keys, "")?))
}

fn mass_expiry(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial, ClusterShape::DEPLOYED)?;
    let (doomed, moment) = (trial.keys(1_000_000), unix_ms() + EXPIRY_LEAD_MS);
    servers
        .bench(&format!("--phases load --prefix doomed: --keys {doomed} --expire-at {moment}"))?;
    let start = moment - 100;
    ensure!(unix_ms() < start, "the keys took so long to load that they had expired");
    Ok(tail(&at_rate(&servers, keys, &format!("--loaded --start-at {start}"))?))
}

/// A cluster that holds the usual data, and its number of keys.
pub fn loaded<'a>(
    trial: &'a Trial,
    shape: ClusterShape,
) -> anyhow::Result<(RunningCluster<'a>, u64)> {
    loaded_with(trial, shape, KEYS)
}

pub fn loaded_with<'a>(
    trial: &'a Trial,
    shape: ClusterShape,
    keys: u64,
) -> anyhow::Result<(RunningCluster<'a>, u64)> {
    let (servers, keys) = (RunningCluster::start(trial, shape)?, trial.keys(keys));
    servers.bench(&format!("--phases load --keys {keys} {EXPIRY}"))?;
    servers.wait_for_replicas()?;
    Ok((servers, keys))
}

fn at_rate(servers: &RunningCluster, keys: u64, flags: &str) -> anyhow::Result<RequestStats> {
    let flags = format!("--rate {} {flags}", NODE_RATE * servers.shape.nodes);
    Ok(servers.bench(&run_flags(keys, servers.trial.seconds(4), &flags))?.total)
}

/// The flags for a run of the usual mix.
pub fn run_flags(keys: u64, duration: Duration, flags: &str) -> String {
    format!("--phases run --keys {keys} {EXPIRY} --duration {}ms {flags}", duration.as_millis())
}

fn tail(stats: &RequestStats) -> RunResult {
    let all = both(stats).percentiles();
    RunResult::default()
        .with(Figure::P999Ms, all.p999_us / 1e3)
        .with(Figure::MaxMs, all.max_us / 1e3)
}

/// The latencies of reads and writes together, except those of the hot key.
fn both(stats: &RequestStats) -> LatencyRecorder {
    let mut both = stats.reads.clone();
    both.add(&stats.writes);
    both
}
