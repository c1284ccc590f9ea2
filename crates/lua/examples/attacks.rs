//! How long each hostile script keeps its thread, if its host stops it after 25 ms. The time includes
//! compiling it and freeing what it made. The gap is the longest between two charges.
//!
//! `cargo run --release -p stripewell-lua --example attacks`
#![allow(clippy::disallowed_methods, reason = "a benchmark needs a clock")]
#![allow(dead_code, reason = "the tests use more of these modules")]

#[path = "../tests/scripts/attacks.rs"]
mod attacks;
#[path = "../tests/scripts/host.rs"]
mod host;

use std::time::{Duration, Instant};

const TIME_LIMIT: Duration = Duration::from_millis(25);
/// The best of these is shown, since the clock also counts what else the machine does.
const REPEATS: usize = 5;

/// The whole time, the longest gap, and the steps that were charged.
fn measure(script: &str) -> (Duration, Duration, usize) {
    let started = Instant::now();
    let (mut latest, mut longest_gap, mut total_steps) = (started, Duration::ZERO, 1);
    let _ = host::run_with(script.as_bytes(), &Default::default(), |steps| {
        let now = Instant::now();
        (longest_gap, latest, total_steps) = (longest_gap.max(now - latest), now, steps);
        now - started < TIME_LIMIT
    });
    (started.elapsed(), longest_gap, total_steps)
}

fn main() {
    let endless = attacks::ENDLESS.iter().map(|script| script.to_string());
    for script in endless.chain(attacks::repetitive()).chain(attacks::hard_to_compile()) {
        let (time, gap, steps) = (0..REPEATS).map(|_| measure(&script)).min().expect("it ran");
        let (step_ns, end) = (time.as_nanos() / steps as u128, script.len().saturating_sub(90));
        println!("{time:>8.1?}  gap {gap:>8.1?}  {step_ns:>4} ns a step  {}", &script[end..]);
    }
}
