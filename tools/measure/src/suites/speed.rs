//! Throughput for the CPU spent, and latency at Kestrel's load.

use anyhow::ensure;
use bench::{LatencyRecorder, RequestStats, unix_ms};

use crate::environment::Trial;
use crate::experiment::Contender::{self, Redis, RedisWait, Stripewell, StripewellTls};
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
const RATE: usize = NODE_RATE * ClusterShape::USUAL.nodes;
const AT_RATE: &str = "22,000 a second a node";
/// Long enough to load a million keys before they expire.
const EXPIRY_LEAD_MS: u64 = 5000;

pub fn suite() -> Suite {
    let as_redis = [AtLeast(Times(1.0, Redis))];
    let pause = |name, procedure: fn(&Trial) -> _, case| {
        Experiment::new(name, Contender::SINGLE_COPIES, procedure)
            .row(Figure::P999Ms, case, &[Goal::under(5.0)])
            .row(Figure::MaxMs, case, &[])
    };
    let write_goals = [AtMost(Times(3.0, Redis)), AtMost(Times(1.0, RedisWait))];
    Suite {
        name: "speed",
        title: "Speed",
        note: "Eight nodes at 4+2 beside eight Redis masters, on the same cores. Zipf keys, 77% \
               reads, values of 100 B to 4 KB, 0.5 GB unless said, every answer checked. \
               The CPU of every server \
               process counts. Latencies are in open loop, from each request's scheduled start, and \
               with each server held to one core.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            saturating("unpipelined", Contender::ALL, KEYS, 1, &as_redis),
            saturating("pipelined", Contender::ALL, KEYS, 16, &as_redis),
            saturating("unpipelined-large", Contender::SINGLE_COPIES, MANY_KEYS, 1, &as_redis),
            saturating("pipelined-large", Contender::SINGLE_COPIES, MANY_KEYS, 16, &as_redis),
            Experiment::new("latency", Contender::ALL, latency)
                .row(Figure::ReadP99Us, AT_RATE, &[AtMost(Times(1.25, Redis))])
                .row(Figure::WriteP99Us, AT_RATE, &write_goals),
            Experiment::new("hot-key", Contender::SINGLE_COPIES, hot_key)
                .row(
                    Figure::HotWriteOverlap,
                    "64 writers over one; a queue would give 1x",
                    &[AtLeast(Fixed(2.0))],
                )
                .row(Figure::P99OverCalm, "one key takes a third", &[Goal::under(2.0)]),
            pause("index", index_growth, "while the index grows"),
            pause("compaction", compaction, "after half of 2 GB is deleted"),
            pause("expiry", mass_expiry, "while a million keys expire at once"),
        ],
    }
}

pub fn tls_suite() -> Suite {
    let both = &[Stripewell, StripewellTls];
    Suite {
        name: "tls",
        title: "The cost of TLS",
        note: "As for speed, without TLS and with it on client, peer and controller connections.",
        pinning: CorePinning::Pinned,
        experiments: vec![
            saturating("unpipelined", both, KEYS, 1, &[]),
            saturating("pipelined", both, KEYS, 16, &[]),
            Experiment::new("latency", both, latency).row(Figure::ReadP99Us, AT_RATE, &[]).row(
                Figure::WriteP99Us,
                AT_RATE,
                &[],
            ),
        ],
    }
}

fn saturating(
    name: &str,
    who: &'static [Contender],
    keys: u64,
    depth: usize,
    goals: &[Goal],
) -> Experiment {
    let procedure = move |trial: &Trial| {
        let (servers, keys) = loaded_with(trial, keys)?;
        saturate(&servers, keys, depth)
    };
    let case = if depth == 1 { "no pipelining".to_owned() } else { format!("{depth} deep") };
    let case = if keys == KEYS { case } else { format!("{case}, {} GB", keys / KEYS_PER_GB) };
    Experiment::new(name, who, procedure).row(Figure::OperationsPerCpuSecond, &case, goals).row(
        Figure::OperationsPerSecond,
        &case,
        &[],
    )
}

pub fn saturate(servers: &RunningCluster, keys: u64, depth: usize) -> anyhow::Result<RunResult> {
    let cpu_before = servers.process_group.cpu_seconds();
    let run = servers.bench(&mix(servers.trial, keys, &format!("--loaded --pipeline {depth}")))?;
    let cpu_seconds = servers.process_group.cpu_seconds() - cpu_before;
    Ok(RunResult::default()
        .with(Figure::OperationsPerCpuSecond, run.total.answered() as f64 / cpu_seconds)
        .with(Figure::OperationsPerSecond, run.throughput)
        .with(Figure::BusyCores, cpu_seconds / run.seconds))
}

fn latency(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial)?;
    let RequestStats { reads, writes, .. } = at_rate(&servers, keys, "--loaded")?;
    Ok(RunResult::default()
        .with(Figure::ReadP99Us, reads.percentiles().p99_us)
        .with(Figure::WriteP99Us, writes.percentiles().p99_us))
}

fn hot_key(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial)?;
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
    let servers = RunningCluster::start(trial, ClusterShape::USUAL)?;
    Ok(tail(&at_rate(&servers, 10_000_000, "--zipf 0 --read-share 0.23")?))
}

fn compaction(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) =
        (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(2 * KEYS_PER_GB));
    servers.bench(&format!("--phases load,delete --keys {keys}"))?;
    Ok(tail(&at_rate(&servers, keys, "")?))
}

fn mass_expiry(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial)?;
    let (doomed, moment) = (trial.keys(1_000_000), unix_ms() + EXPIRY_LEAD_MS);
    servers
        .bench(&format!("--phases load --prefix doomed: --keys {doomed} --expire-at {moment}"))?;
    let start = moment - 100;
    ensure!(unix_ms() < start, "the keys took so long to load that they had expired");
    Ok(tail(&at_rate(&servers, keys, &format!("--loaded --start-at {start}"))?))
}

fn loaded<'a>(trial: &'a Trial) -> anyhow::Result<(RunningCluster<'a>, u64)> {
    loaded_with(trial, KEYS)
}

fn loaded_with<'a>(trial: &'a Trial, keys: u64) -> anyhow::Result<(RunningCluster<'a>, u64)> {
    let (servers, keys) = (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(keys));
    servers.bench(&format!("--phases load --keys {keys}"))?;
    Ok((servers, keys))
}

fn at_rate(servers: &RunningCluster, keys: u64, flags: &str) -> anyhow::Result<RequestStats> {
    Ok(servers.bench(&mix(servers.trial, keys, &format!("--rate {RATE} {flags}")))?.total)
}

fn mix(trial: &Trial, keys: u64, flags: &str) -> String {
    format!("--phases run --keys {keys} --duration {}ms {flags}", trial.seconds(4).as_millis())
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
