//! The first few seeds, for a quick check on any machine. `seeds.rs` runs many more.

use std::ops::ControlFlow;

use stripewell_sim::sweep;

const SEED_COUNT: u64 = 100;

#[test]
fn the_first_seeds_pass() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let failure = sweep(0..SEED_COUNT, None, threads, |report| match report.violation {
        Some(violation) => ControlFlow::Break((report.seed, violation)),
        None => ControlFlow::Continue(()),
    });
    if let Some((seed, violation)) = failure {
        panic!("{violation}\nreplay it with: cargo xtask sim --seed {seed}");
    }
}
