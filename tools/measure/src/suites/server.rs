//! The most that one server's cores can serve within limits on latency.

use super::speed::{loaded, run_flags};
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Suite};
use crate::figure::Figure;
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const MAX_READ_P99_US: f64 = 1000.0;
const MAX_WRITE_P99_US: f64 = 2000.0;
const FIRST_RATE_PER_NODE: usize = 40_000;
/// The search ends when the rates that held and failed are this close.
const RATE_PRECISION: f64 = 0.04;
/// A rate that fails is tried again, so that one stall of the machine does not end the search.
const ATTEMPTS: usize = 2;

pub fn suite() -> Suite {
    let with = |nodes: usize, code: &'static str| {
        let (shape, case) =
            (ClusterShape { nodes, code, ..ClusterShape::DEPLOYED }, format!("{nodes} at {code}"));
        let procedure = move |trial: &Trial| highest_rate(trial, shape);
        Experiment::new(nodes.to_string(), Contender::SINGLE_COPIES, procedure)
            .row(Figure::RateWithinLimits, &case, &[])
            .row(Figure::BusyCores, &case, &[])
    };
    Suite {
        name: "server",
        title: "A whole server",
        note: "The servers' cores stand for one machine, which runs this many nodes or masters, each \
               held to a core. The figure is the highest rate, in open loop, at which p99 stays \
               within 1 ms for reads and 2 ms for writes. The data and the mix are as for speed. \
               The nodes hold each other's parities, so the machine does as much parity work as it \
               causes, as it would in a fleet. Five nodes cannot hold a wider code, but a write \
               costs the same at any k.",
        pinning: CorePinning::Pinned,
        experiments: vec![with(5, "3+2"), with(8, "6+2"), with(16, "6+2")],
    }
}

fn highest_rate(trial: &Trial, shape: ClusterShape) -> anyhow::Result<RunResult> {
    let (servers, keys) = loaded(trial, shape)?;
    let mut busy_cores = 0.0;
    let rate = search(FIRST_RATE_PER_NODE * shape.nodes, |rate| {
        for _ in 0..ATTEMPTS {
            if let Some(cores) = busy_cores_if_within_limits(&servers, keys, rate)? {
                busy_cores = cores;
                return Ok(true);
            }
        }
        Ok(false)
    })?;
    let run = RunResult::default().with(Figure::RateWithinLimits, rate as f64);
    Ok(run.with(Figure::BusyCores, busy_cores))
}

fn busy_cores_if_within_limits(
    servers: &RunningCluster,
    keys: u64,
    rate: usize,
) -> anyhow::Result<Option<f64>> {
    let (duration, cpu_before) = (servers.trial.seconds(2), servers.process_group.cpu_seconds());
    let threads = servers.trial.load_cores.count();
    let run = servers.bench(&run_flags(
        keys,
        duration,
        &format!("--loaded --rate {rate} --threads {threads}"),
    ))?;
    let read_us = run.total.reads.percentiles().p99_us;
    let write_us = run.total.writes.percentiles().p99_us;
    eprintln!("    {rate} a second: p99 {read_us:.0} µs for reads, {write_us:.0} µs for writes");
    let holds = read_us <= MAX_READ_P99_US && write_us <= MAX_WRITE_P99_US;
    Ok(holds.then(|| (servers.process_group.cpu_seconds() - cpu_before) / run.seconds))
}

/// The highest rate that `holds`, or zero if not even a sixteenth of the first one does. The rate
/// rises by halves, not by doubling, so that no overload leaves requests unanswered.
fn search(
    first: usize,
    mut holds: impl FnMut(usize) -> anyhow::Result<bool>,
) -> anyhow::Result<usize> {
    let (mut held, mut failed) = (0, first);
    while holds(failed)? {
        (held, failed) = (failed, failed + failed / 2);
    }
    while (failed - held) as f64 > RATE_PRECISION * failed as f64 && failed > first / 16 {
        let middle = held.midpoint(failed);
        *(if holds(middle)? { &mut held } else { &mut failed }) = middle;
    }
    Ok(held)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_limit_or_at_zero() {
        let found = |limit| search(1000, |rate| Ok(rate <= limit)).unwrap();
        for limit in [100, 999, 1000, 12_345] {
            assert!((limit * 95 / 100..=limit).contains(&found(limit)), "at {limit}");
        }
        assert_eq!(found(10), 0);
    }
}
