//! Scripts of operations, halts and rollbacks, against a plain map.
#![no_main]

#[path = "../../crates/keyspace/tests/model/twin.rs"]
mod twin;

libfuzzer_sys::fuzz_target!(|input: (u64, Vec<twin::ScriptedTxn>)| twin::run(input.0, &input.1));
