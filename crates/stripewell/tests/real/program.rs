//! The program under test, run one process at a time.

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use testkit::ClusterPlan;

pub const BINARY: &str = env!("CARGO_BIN_EXE_stripewell");

/// The smallest cluster that can lose a node and recover.
pub fn small_plan() -> ClusterPlan {
    ClusterPlan { nodes: 4, k: 2, m: 1, ..ClusterPlan::new(BINARY) }
}

/// Has Cargo build the one program that `flags` select, and returns its path.
pub fn build(flags: &str) -> PathBuf {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--message-format", "json-render-diagnostics"]).args(flags.split(' '));
    // Cargo sets these for the test, and a build script that saw them change would be run again.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    let output = cargo.output().expect("cargo can be run");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let mut messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let program = messages.find_map(|message| Some(message.ok()?["executable"].as_str()?.into()));
    program.expect("the flags select a program")
}

/// `stripewell WORDS`, which are split at spaces.
pub fn stripewell(words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words.split_whitespace());
    command
}
