//! The program under test, run one process at a time.

use std::process::Command;

use testkit::ClusterPlan;

pub const BINARY: &str = env!("CARGO_BIN_EXE_stripewell");

/// The smallest cluster that can lose a node and recover.
pub fn small_plan() -> ClusterPlan {
    ClusterPlan { nodes: 4, k: 2, m: 1, ..ClusterPlan::new(BINARY) }
}

/// `stripewell WORDS`, which are split at spaces.
pub fn stripewell(words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words.split_whitespace());
    command
}
