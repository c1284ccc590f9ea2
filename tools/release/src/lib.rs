//! Makes a release: a profile-guided build of the program, in a Debian package and a tarball.

pub mod package;
pub mod profile_guided;
pub mod training;

use std::process::Command;

use anyhow::{Context, ensure};

/// Runs a command that must succeed, and returns what it printed.
fn printed(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(output.status.success(), "{command:?} failed:\n{out}{errors}");
    Ok(out.trim().to_owned())
}
