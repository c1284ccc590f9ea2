//! The records of a client's TLS session, with rustls as the oracle.
#![no_main]

#[path = "../../crates/auth/tests/client_session/any_input.rs"]
mod any_input;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| any_input::check(bytes));
