//! The operator's commands, run as an operator would.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::{ChildProcess, wait_for};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(180);

/// Runs `stripewell` commands against a cluster.
#[derive(Clone, Debug)]
pub struct OperatorCli {
    /// The `stripewell` program.
    pub binary: PathBuf,
    /// Extra environment variables for the program.
    pub env: Vec<(String, String)>,
}

impl OperatorCli {
    /// The output of `status --json` for the node at `at`, whatever the exit code.
    pub fn status(&self, at: &str) -> Result<Value> {
        let (_, text) = self.finish(&["status", "--json"], at, STATUS_TIMEOUT)?;
        let json = text.lines().find(|line| line.starts_with('{')).unwrap_or_default();
        serde_json::from_str(json).with_context(|| format!("status at {at} said: {text}"))
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, words: &[&str], at: &str) -> Result<String> {
        let (succeeded, text) = self.finish(words, at, COMMAND_TIMEOUT)?;
        ensure!(succeeded, "`stripewell {}` failed: {text}", words.join(" "));
        Ok(text)
    }

    /// The command `stripewell WORDS`, not yet run.
    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(words).envs(self.env.iter().cloned());
        command
    }

    fn finish(&self, words: &[&str], at: &str, limit: Duration) -> Result<(bool, String)> {
        let output = NamedTempFile::new()?;
        let mut command = self.command(words);
        command.args(["--at", at]);
        let mut process = ChildProcess::spawn(command, output.path())?;
        let what = format!("`stripewell {}` to end", words.join(" "));
        let ending = wait_for(&what, limit, || process.ended().context("it still runs"))?;
        Ok((ending.success(), process.log()))
    }
}
