//! Scripts of operations, halts and rollbacks, against a plain map.
#![no_main]

#[path = "../../crates/keyspace/tests/model/differential.rs"]
mod differential;

libfuzzer_sys::fuzz_target!(|input: (u64, Vec<differential::ScriptedTxn>)| differential::run(
    input.0, &input.1
));
