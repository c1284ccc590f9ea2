//! Resident memory over raw data. The raw data is counted from outside, by reading every key.

use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::failover_run;
use crate::environment::Trial;
use crate::experiment::Contender::{Baseline, Redis, RedisWait, Stripewell, Valkey};
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, NODE_RATE, RunningBench};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const KEYS: u64 = 2 * KEYS_PER_GB;
const WIDE: ClusterShape = ClusterShape { code: "6+2", ..ClusterShape::USUAL };
/// Values up to this length average half the usual.
const SHORT_VALUES: &str = "--max-bytes 1550";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

pub fn suite() -> Suite {
    let ratio = |name, contenders: &'static [_], procedure: fn(&Trial) -> _, case, limit| {
        let experiment = Experiment::new(name, contenders, procedure);
        experiment.row(Figure::MemoryRatio, case, &[Goal::under(limit)])
    };
    let (all, ours) = (&[Stripewell, Baseline, Redis, Valkey, RedisWait], Contender::OURS);
    Suite {
        name: "memory",
        title: "Memory",
        note: "Eight nodes hold at least 2 GB raw: 24 B keys, and incompressible values of 100 B to \
               4 KB at 4+2 unless said. A rewrite is at a new size. \
               Every process counts. Redis and Valkey do not defragment, which \
               these builds cannot do; one that can does better after churn.",
        pinning: CorePinning::SideBySide { bytes: 20 << 30 },
        experiments: vec![
            ratio("loaded", all, |it| loaded(it, ClusterShape::USUAL), "loaded", 1.60),
            ratio("wide", ours, |it| loaded(it, WIDE), "loaded, at 6+2", 1.45),
            ratio(
                "steady",
                ours,
                steady,
                "with expiry, peak of 22,000 rewrites a second a node",
                1.65,
            ),
            ratio("churn", all, churn, "with expiry, peak of rewrites flat out", 1.65),
            ratio("small", all, small, "100 B with expiry, at 6+2", 1.65),
            ratio("delete", all, delete, "20 s after half is deleted", 1.70),
            ratio("expire", all, expire, "20 s after half expires", 1.70),
            ratio("grow", all, grow, "20 s after sizes double", 1.70),
            ratio("shrink", all, shrink, "20 s after sizes halve", 1.70),
            ratio("rebuild", ours, rebuild, "at the peak of a rebuild", 1.70),
        ],
    }
}

fn loaded(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, shape)?, trial.keys(KEYS));
    servers.bench(&format!("--phases load --keys {keys}"))?;
    over_raw(&servers, servers.process_group.resident_bytes(), &format!("--keys {keys} --loaded"))
}

fn small(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) =
        (RunningCluster::start(trial, WIDE)?, trial.keys(2_000_000_000_u64.div_ceil(124)));
    servers.bench(&format!("--phases load --keys {keys} --max-bytes 100 --expiry 1h"))?;
    over_raw(&servers, servers.process_group.resident_bytes(), &format!("--keys {keys} --loaded"))
}

fn churn(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(KEYS));
    // Each load rewrites every key, in a new order, so all contenders suffer the same churn.
    let flags = format!("--phases load,load,load,load,load,load --keys {keys} --expiry 1h");
    peak_under(&servers, &flags, keys)
}

/// Writes only, at Kestrel's full request rate, for about four writes to each key.
fn steady(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(KEYS));
    let (rate, duration_ms) =
        (NODE_RATE * ClusterShape::USUAL.nodes, trial.seconds(40).as_millis());
    let traffic = format!("--rate {rate} --duration {duration_ms}ms --read-share 0 --zipf 0");
    peak_under(&servers, &format!("--phases load,run --keys {keys} --expiry 1h {traffic}"), keys)
}

fn peak_under(servers: &RunningCluster, flags: &str, keys: u64) -> anyhow::Result<RunResult> {
    let mut load = RunningBench::start(servers, flags)?;
    let peak = peak_until(servers, || load.has_ended());
    load.finish()?;
    over_raw(servers, peak, &format!("--keys {keys} --loaded"))
}

fn delete(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) =
        (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(2 * KEYS));
    servers.bench(&format!("--phases load,delete --keys {keys}"))?;
    over_raw(&servers, settled(&servers), &format!("--keys {keys}"))
}

fn expire(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(KEYS));
    let life = trial.seconds(12);
    // Both sets are loaded together, so that the expiring keys lie among the others.
    let flags = format!("--phases load --keys {keys}");
    let others = RunningBench::start(&servers, &flags)?;
    servers.bench(&format!("{flags} --prefix doomed: --expiry {}ms", life.as_millis()))?;
    let last_expiry = Instant::now() + life;
    others.finish()?;
    thread::sleep(last_expiry - Instant::now());
    over_raw(&servers, settled(&servers), &format!("--keys {keys} --loaded"))
}

fn grow(trial: &Trial) -> anyhow::Result<RunResult> {
    drift(trial, KEYS, [SHORT_VALUES, ""])
}

fn shrink(trial: &Trial) -> anyhow::Result<RunResult> {
    drift(trial, 2 * KEYS, ["", SHORT_VALUES])
}

fn drift(trial: &Trial, keys: u64, sizes: [&str; 2]) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(keys));
    for sizes in sizes {
        servers.bench(&format!("--phases load --keys {keys} {sizes}"))?;
    }
    over_raw(&servers, settled(&servers), &format!("--keys {keys} --loaded"))
}

fn rebuild(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, ClusterShape::USUAL)?, trial.keys(KEYS));
    servers.bench(&format!("--phases load --keys {keys}"))?;
    let [victim, _] = servers.victims()?;
    servers.signal(&victim, Signal::KILL)?;
    let peak = thread::scope(|scope| {
        let repair = scope.spawn(|| failover_run::watch_repair(&servers, &[victim]));
        let peak = peak_until(&servers, || repair.is_finished());
        repair.join().expect("the watcher panicked").map(|_| peak)
    })?;
    over_raw(&servers, peak, &format!("--keys {keys} --loaded"))
}

pub fn over_raw(
    servers: &RunningCluster,
    resident_bytes: u64,
    keys: &str,
) -> anyhow::Result<RunResult> {
    let raw_bytes = servers.bench(&format!("--phases verify {keys}"))?.total.found_bytes as f64;
    let run = RunResult::default().with(Figure::RawBytes, raw_bytes);
    Ok(run.with(Figure::MemoryRatio, resident_bytes as f64 / raw_bytes))
}

fn peak_until(servers: &RunningCluster, mut is_over: impl FnMut() -> bool) -> u64 {
    let mut peak = 0;
    while !is_over() {
        thread::sleep(SAMPLE_INTERVAL);
        peak = peak.max(servers.process_group.resident_bytes());
    }
    peak.max(servers.process_group.resident_bytes())
}

/// Resident bytes after 20 s, or sooner once they have stopped falling.
pub fn settled(servers: &RunningCluster) -> u64 {
    let (step, mut before) = (servers.trial.seconds(4), servers.process_group.resident_bytes());
    for _ in 0..5 {
        thread::sleep(step);
        let now = servers.process_group.resident_bytes();
        if std::mem::replace(&mut before, now).abs_diff(now) < now / 1000 {
            break;
        }
    }
    before
}
