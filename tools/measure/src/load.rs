//! Runs `stripewell bench` against a cluster, on the load's cores.

use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use bench::{BenchReport, PhaseReport};
use rustix::process::Signal;
use tempfile::NamedTempFile;
use testkit::ChildProcess;

use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning};
use crate::servers::RunningCluster;

/// Kestrel's requests a second for each node.
pub const NODE_RATE: usize = 22_000;
/// The mean size of a pair: a 24 B key, and a value whose length is log-uniform from 100 B to 4 KB.
pub const MEAN_PAIR_BYTES: u64 = 1100;
/// How many such pairs surely make a gigabyte.
pub const KEYS_PER_GB: u64 = 1_005_000_000 / MEAN_PAIR_BYTES;

/// The requests a second that one thread of an open loop keeps on schedule with ease.
const RATE_PER_THREAD: usize = 2 * NODE_RATE;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A benchmark under way.
pub struct RunningBench {
    process: ChildProcess,
    _output: NamedTempFile,
}

impl RunningBench {
    /// `flags` are split at spaces.
    pub fn start(servers: &RunningCluster, flags: &str) -> anyhow::Result<Self> {
        if open_loop_rate(flags).is_some() {
            servers.spread_out()?;
        }
        let trust = servers.certificate.iter().map(|it| format!(" --tls-ca {}", it.display()));
        Self::start_at(
            servers.trial,
            &servers.load_address(),
            &(flags.to_owned() + &String::from_iter(trust)),
        )
    }

    /// The same, for any cluster that has a node at `address`.
    pub fn start_at(trial: &Trial, address: &str, flags: &str) -> anyhow::Result<Self> {
        Self::start_with(trial.load_cores.command(trial.bench), trial, address, flags)
    }

    /// The same, by a `command` that runs `stripewell`.
    pub fn start_with(
        mut command: Command,
        trial: &Trial,
        address: &str,
        flags: &str,
    ) -> anyhow::Result<Self> {
        let cores = trial.load_cores.count();
        let threads = match trial.pinning {
            // In open loop the threads spin, so use only enough to keep the schedule.
            _ if let Some(rate) = open_loop_rate(flags) => {
                rate.div_ceil(RATE_PER_THREAD).min(cores)
            }
            CorePinning::Pinned => cores,
            CorePinning::WholeMachine => cores.div_ceil(4),
            CorePinning::SideBySide { .. } => cores.div_ceil(8),
        };
        command.args(["bench", "--json", "--at", address]);
        command.args(flags.split_whitespace());
        if !flags.contains("--threads") {
            command.args(["--threads", &threads.to_string()]);
        }
        if trial.contender == Contender::RedisWait {
            command.args(["--wait", "2"]);
        }
        Self::spawn(command)
    }

    /// Runs a whole command line of `stripewell bench --json`.
    pub fn spawn(command: Command) -> anyhow::Result<Self> {
        let output = NamedTempFile::new()?;
        Ok(Self { process: ChildProcess::spawn(command, output.path())?, _output: output })
    }

    /// Ends the run phase now, and then does as [`Self::finish`].
    pub fn stop(mut self) -> anyhow::Result<BenchReport> {
        self.process.signal(Signal::USR1);
        self.finish()
    }

    pub fn has_ended(&mut self) -> bool {
        self.process.ended().is_some()
    }

    /// Fails unless every request got a right answer.
    pub fn finish(self) -> anyhow::Result<BenchReport> {
        self.finish_despite_overload().and_then(check_answered)
    }

    /// Fails unless every request got an answer.
    pub fn finish_despite_wrong_answers(self) -> anyhow::Result<BenchReport> {
        self.wait().and_then(check_answered)
    }

    /// Fails if any answer was wrong.
    pub fn finish_despite_overload(self) -> anyhow::Result<BenchReport> {
        let report = self.wait()?;
        let total = report.total();
        ensure!(total.wrong == 0, "{} WRONG answers: {:?}", total.wrong, total.wrong_examples);
        Ok(report)
    }

    fn wait(mut self) -> anyhow::Result<BenchReport> {
        while !self.has_ended() {
            thread::sleep(POLL_INTERVAL);
        }
        let printed = self.process.log();
        serde_json::from_str(&printed).ok().context(printed)
    }
}

fn check_answered(report: BenchReport) -> anyhow::Result<BenchReport> {
    let total = report.total();
    ensure!(total.unanswered == 0, "{} never answered: {:?}", total.unanswered, total.errors);
    Ok(report)
}

fn open_loop_rate(flags: &str) -> Option<usize> {
    flags.split_whitespace().skip_while(|&word| word != "--rate").nth(1)?.parse().ok()
}

impl RunningCluster<'_> {
    /// Runs a benchmark to its end, and returns its last phase.
    pub fn bench(&self, flags: &str) -> anyhow::Result<PhaseReport> {
        RunningBench::start(self, flags)?.finish()?.phases.pop().context("the report has no phase")
    }
}
