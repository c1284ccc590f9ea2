//! A load generator for any Redis Cluster. It knows a cluster only from outside, and checks every
//! answer.
//!
//! Each thread is a `worker`. It draws requests from a `source`, and its `router` picks the `pool`
//! of connections for each. Its `verifier` encodes the requests, and checks the replies against the
//! shared `version_oracle`. A failed request is resent until it is answered, and is timed
//! throughout, so the longest wait is the outage that a retrying client would see.

mod args;
mod connection;
mod counters;
mod dataset;
mod dial;
mod driver;
mod host_tally;
mod latencies;
mod map;
mod plan;
mod pool;
mod popularity;
mod rate_steps;
mod record_values;
mod report;
mod router;
mod source;
mod table;
mod verifier;
mod version_oracle;
mod worker;
mod workload;

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;

pub use crate::args::{BenchArgs, BenchPhase};
pub use crate::driver::Benchmark;
pub use crate::host_tally::{HostTally, PROMPT_WITHIN};
pub use crate::latencies::{LatencyRecorder, Percentiles};
pub use crate::rate_steps::RateStep;
pub use crate::report::{BenchReport, PhaseReport, RequestStats};
use crate::table::ReportTable;
pub use crate::workload::{unix_ms, until};

/// Does what `args` say, and prints the report.
pub fn run(args: BenchArgs) -> anyhow::Result<ExitCode> {
    let report = report(&args)?;
    let mut out = std::io::stdout().lock();
    if args.output.json {
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(
            out,
            "{}",
            ReportTable { report: &report, with_timeline: args.output.interval.is_some() }
        )?;
    }
    Ok(match report.total() {
        RequestStats { wrong: 1.., .. } => ExitCode::from(1),
        RequestStats { unanswered: 1.., .. } => ExitCode::from(2),
        _ => ExitCode::SUCCESS,
    })
}

/// Does what `args` say, and returns the report.
pub fn report(args: &BenchArgs) -> anyhow::Result<BenchReport> {
    let Some((first, others)) = args.output.merge.split_first() else { return driver::drive(args) };
    let mut report = read_report(first)?;
    others.iter().try_for_each(|path| report.merge(read_report(path)?))?;
    Ok(report)
}

fn read_report(path: &Path) -> anyhow::Result<BenchReport> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read a report from {}", path.display()))
}
