//! Resident memory over raw data. The raw data is counted from outside, by reading every key.

use std::thread;
use std::time::Instant;

use crate::environment::Trial;
use crate::experiment::Contender::{Baseline, Redis, RedisWait, Stripewell, Valkey};
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, RunningBench};
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const KEYS: u64 = 2 * KEYS_PER_GB;
const WIDE: ClusterShape = ClusterShape { code: "6+2", ..ClusterShape::USUAL };
/// Values up to this length average half the usual.
const SHORT_VALUES: &str = "--max-bytes 1550";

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
                "churn",
                all,
                |it| churn(it, ClusterShape::USUAL),
                "with expiry, after five rewrites of every key",
                1.60,
            ),
            ratio("wide-churn", ours, |it| churn(it, WIDE), "the same at 6+2", 1.45),
            ratio("small", all, small, "100 B with expiry, at 6+2", 1.65),
            ratio("delete", all, delete, "20 s after half is deleted", 1.70),
            ratio("expire", all, expire, "20 s after half expires", 1.70),
            ratio("grow", all, grow, "20 s after sizes double", 1.70),
            ratio("shrink", all, shrink, "20 s after sizes halve", 1.70),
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

fn churn(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = (RunningCluster::start(trial, shape)?, trial.keys(KEYS));
    // Each load rewrites every key, in a new order, so all contenders suffer the same churn.
    servers.bench(&format!("--phases load,load,load,load,load,load --keys {keys} --expiry 1h"))?;
    over_raw(&servers, settled(&servers), &format!("--keys {keys} --loaded"))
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

pub fn over_raw(
    servers: &RunningCluster,
    resident_bytes: u64,
    keys: &str,
) -> anyhow::Result<RunResult> {
    let raw_bytes = servers.bench(&format!("--phases verify {keys}"))?.total.found_bytes as f64;
    let run = RunResult::default().with(Figure::RawBytes, raw_bytes);
    Ok(run.with(Figure::MemoryRatio, resident_bytes as f64 / raw_bytes))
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
