//! Any bytes on the client port.
#![no_main]

extern crate commands as stripewell_commands;
extern crate stripewell_keyspace as keyspace;

#[path = "../../crates/commands/tests/clients/arbitrary_input.rs"]
mod arbitrary_input;
#[allow(dead_code, reason = "the other tests use more of it")]
#[path = "../../crates/commands/tests/clients/clocks.rs"]
mod clocks;
#[allow(dead_code, reason = "the other tests use more of it")]
#[path = "../../crates/commands/tests/clients/host.rs"]
mod host;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| arbitrary_input::check_input(bytes));
