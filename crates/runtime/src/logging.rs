//! Logs go to standard error, one line for each event.

use std::io::{IsTerminal, stderr};
use std::time::Duration;

use anyhow::Context;
use cluster::MonoTime;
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

/// Rate-limits a log message that unauthenticated connections can cause.
#[derive(Default)]
pub struct LogThrottle {
    quiet_until: MonoTime,
}

impl LogThrottle {
    /// Whether to log the event this time: at most once a second.
    pub fn allows(&mut self, now: MonoTime) -> bool {
        let allowed = now >= self.quiet_until;
        if allowed {
            self.quiet_until = now + Duration::from_secs(1);
        }
        allowed
    }
}
