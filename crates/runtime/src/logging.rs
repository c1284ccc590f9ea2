//! Logs go to standard error, one line for each event.

use std::io::{IsTerminal, stderr};

use anyhow::Context;
pub use cluster::LogThrottle;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// The environment variable that says what to log.
pub const FILTER_VAR: &str = "STRIPEWELL_LOG";

/// Starts logging.
pub fn start() -> anyhow::Result<()> {
    let filter = std::env::var(FILTER_VAR).unwrap_or_else(|_| "info".into());
    let filter: Targets = filter.parse().with_context(|| {
        format!("set {FILTER_VAR} to a level such as `debug`, or to `info,stripewell_node=debug`")
    })?;
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        .with_target(false)
        // Otherwise a full disk or a closed pipe would be a panic.
        .log_internal_errors(false);
    tracing_subscriber::registry().with(lines).with(filter).init();
    Ok(())
}
