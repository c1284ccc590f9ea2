//! Clocks that move only when they are read, so that tests of time do not depend on the machine.

use std::cell::Cell;

use cluster::WorkClocks;

thread_local! {
    /// The stopwatch and the CPU clock.
    static NOW_US: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
    static STEPS_US: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
}

/// Clocks in which each reading of the stopwatch moves both clocks on, by these steps.
pub fn stepping(stopwatch_step_us: u64, cpu_step_us: u64) -> WorkClocks {
    set_steps(stopwatch_step_us, cpu_step_us);
    let stopwatch_us = || {
        NOW_US.set([0, 1].map(|clock| NOW_US.get()[clock] + STEPS_US.get()[clock]));
        NOW_US.get()[0]
    };
    WorkClocks { stopwatch_us, cpu_time_us }
}

/// The CPU time so far.
pub fn cpu_time_us() -> u64 {
    NOW_US.get()[1]
}

pub fn set_steps(stopwatch_step_us: u64, cpu_step_us: u64) {
    STEPS_US.set([stopwatch_step_us, cpu_step_us]);
}
