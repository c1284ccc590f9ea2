//! A cluster that `stripewell up` runs, as a newcomer would start one.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail};

use crate::{ChildProcess, ReservedPort, wait_for};

/// The end of the summary, which `up` prints once its cluster is protected.
const SUMMARY_END: &str = "Ctrl-C stops the cluster";

/// Makes `stripewell`, which may be wrapped in another program, run `up` with its nodes at the ports
/// from `first` on and its logs in `dir`.
pub fn command(mut stripewell: Command, first: &ReservedPort, dir: &Path) -> Command {
    stripewell.args(["up", "--port", &first.number().to_string(), "--dir"]).arg(dir);
    stripewell
}

/// Waits until `up` says that its cluster is protected, and returns all that it has printed. Fails
/// at once if it ends.
pub fn wait_until_protected(up: &mut ChildProcess, limit: Duration) -> Result<String> {
    wait_for("the cluster to form", limit, || match (up.ended(), up.log()) {
        (Some(status), log) => Ok(Err(anyhow::anyhow!("`up` ended ({status}):\n{log}"))),
        (None, log) if log.contains(SUMMARY_END) => Ok(Ok(log)),
        (None, log) => bail!("it has printed:\n{log}"),
    })?
}
