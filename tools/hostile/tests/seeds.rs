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
    if let Some(complaint) = complaint("--from 1 --seeds 3 --jobs 2") {
        panic!("{complaint}");
    }
}

#[test]
fn hostile_requests_crash_stall_and_bloat_no_node_with_a_state_directory() {
    if let Some(complaint) = complaint("--from 5 --seeds 1") {
        panic!("{complaint}");
    }
}

#[test]
fn hostile_requests_crash_stall_and_bloat_no_node_with_compressed_values() {
    if let Some(complaint) = complaint("--from 7 --seeds 1") {
        panic!("{complaint}");
    }
}

#[test]
fn known_bug_endless_scripts_of_clients_that_have_left_hold_up_their_slots_writes() {
    let complaint = complaint("--from 6 --seeds 1 --max-turn-ms 1000");
    assert!(complaint.is_some_and(|it| it.contains("got no whole reply")));
}

/// Only some runs pass these limits. The seeds may fail in no other way.
#[test]
fn known_bug_crowds_of_subscribers_can_stretch_a_turn_or_bloat_a_node() {
    for (seed, excess) in [(0, "beside its lanes"), (4, "took a turn of")] {
        if let Some(complaint) = complaint(&format!("--from {seed} --seeds 1")) {
            assert!(complaint.contains(excess) && complaint.contains("SUBSCRIBE"), "{complaint}");
        }
    }
}

#[test]
fn the_fuzzer_notices_a_long_turn() {
    assert!(complaint("--seeds 1 --max-turn-ms 5").is_some_and(|it| it.contains("took a turn of")));
}
