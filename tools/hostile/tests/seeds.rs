//! The part of the fuzzing that is short enough for every test run.

use std::process::Command;

/// Runs the fuzzer, and returns its output if it failed.
fn complaint(flags: &str) -> Option<String> {
    let output =
        Command::new(env!("CARGO_BIN_EXE_hostile")).args(flags.split(' ')).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).into_owned())
}

#[test]
fn hostile_requests_crash_stall_and_bloat_no_node() {
    if let Some(complaint) = complaint("--seeds 4 --jobs 2") {
        panic!("{complaint}");
    }
}

#[test]
fn hostile_requests_crash_stall_and_bloat_no_node_with_a_state_directory() {
    if let Some(complaint) = complaint("--from 4 --seeds 2 --jobs 2") {
        panic!("{complaint}");
    }
}

#[test]
fn hostile_requests_crash_stall_and_bloat_no_node_with_compressed_values() {
    if let Some(complaint) = complaint("--from 6 --seeds 2 --jobs 2") {
        panic!("{complaint}");
    }
}

#[test]
fn the_fuzzer_notices_a_long_turn() {
    assert!(complaint("--seeds 1 --max-turn-ms 5").is_some_and(|it| it.contains("took a turn of")));
}
