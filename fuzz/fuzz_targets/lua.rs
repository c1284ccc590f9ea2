//! Any text as a script. What compiles is also run, since the machine trusts the compiler's code.
//! The lines of `crates/lua/tests/scripts/same_as_lua.lua` make a good corpus.
#![no_main]

#[allow(dead_code, reason = "the other tests use more of it")]
#[path = "../../crates/lua/tests/scripts/host.rs"]
mod host;

const MAX_STEPS: usize = 100_000;

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    let _ = host::run_with(text, &resp::OwnedArgs::default(), |steps| steps < MAX_STEPS);
});
