//! Runs a program and captures its output.

use std::process::{Command, ExitStatus};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use crate::{ChildProcess, TEST_TIMEOUT, wait_for};

/// A process whose output is captured.
pub struct CapturedRun {
    /// The process, whose log is what it has printed.
    pub process: ChildProcess,
    _output: NamedTempFile,
}

impl CapturedRun {
    /// Starts `command`.
    pub fn start(command: Command) -> Result<Self> {
        let output = NamedTempFile::new()?;
        Ok(Self { process: ChildProcess::spawn(command, output.path())?, _output: output })
    }

    /// Waits until it has printed `text`, and returns all that it has printed.
    pub fn wait_for(&self, text: &str) -> Result<String> {
        wait_to_print(&self.process, text)
    }

    /// Waits until the process exits.
    pub fn finish(&mut self) -> Result<ExitStatus> {
        wait_for("the process to end", TEST_TIMEOUT, || {
            self.process.ended().with_context(|| self.process.log())
        })
    }
}

/// Waits until `process` has printed `text`, and returns all that it has printed.
pub fn wait_to_print(process: &ChildProcess, text: &str) -> Result<String> {
    wait_for(&format!("`{text}`"), TEST_TIMEOUT, || {
        let printed = process.log();
        ensure!(printed.contains(text), "it has printed:\n{printed}");
        Ok(printed)
    })
}

/// Runs a command that must fail with an error, not a crash, and must print `advice`.
pub fn expect_failure(command: Command, advice: &str) -> Result<String> {
    let mut run = CapturedRun::start(command)?;
    let (status, printed) = (run.finish()?, run.process.log());
    ensure!(matches!(status.code(), Some(1 | 2)), "it ended with {status}:\n{printed}");
    ensure!(printed.contains(advice), "it does not say `{advice}`:\n{printed}");
    Ok(printed)
}

/// What `redis-cli -c` prints for these commands, a line for each reply.
pub fn redis_cli(port: u16, flags: &[&str], commands: &[String]) -> Result<Vec<String>> {
    let script = NamedTempFile::new()?;
    std::fs::write(&script, commands.join("\n") + "\n")?;
    let mut command = Command::new("redis-cli");
    command.args(["-c", "-p", &port.to_string()]).args(flags).stdin(script.reopen()?);
    let printed = String::from_utf8(command.output().context("cannot run redis-cli")?.stdout)?;
    Ok(printed.lines().filter(|line| !line.starts_with("-> ")).map(str::to_owned).collect())
}
