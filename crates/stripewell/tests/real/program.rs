//! The program under test, run one process at a time.

use std::path::{Path, PathBuf};
use std::process::Command;

use testkit::ClusterPlan;

pub const BINARY: &str = env!("CARGO_BIN_EXE_stripewell");

/// The smallest cluster that can lose a node and recover.
pub fn small_plan() -> ClusterPlan {
    ClusterPlan { nodes: 4, k: 2, m: 1, ..ClusterPlan::new(BINARY) }
}

/// A program that `cargo xtask install` has built, by its path in Cargo's target folder.
pub fn installed(path: &str) -> PathBuf {
    let target_folder = Path::new(BINARY).ancestors().nth(2).expect("it is in target/debug");
    let program = target_folder.join(path);
    assert!(program.is_file(), "run `cargo xtask install`, which builds {}", program.display());
    program
}

/// `stripewell WORDS`, which are split at spaces.
pub fn stripewell(words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words.split_whitespace());
    command
}
