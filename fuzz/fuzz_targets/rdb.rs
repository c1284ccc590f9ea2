//! Payloads of `RESTORE`, with valid checksums, and RDB files.
#![no_main]

#[path = "../../crates/rdb/tests/formats/any_input.rs"]
mod any_input;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| any_input::read(bytes));
