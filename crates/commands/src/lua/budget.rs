//! What a script may spend, and the end that it cannot catch.
//!
//! A node has one thread, and half a second of silence gets it evicted. Steps bound a script in
//! the same way on every run. But one instruction can copy megabytes, so a stopwatch backs them up.

use std::cell::Cell;

use crate::failure::Failure;

pub const MAX_MEMORY_BYTES: usize = 32 << 20;
const MAX_STEPS: usize = 5_000_000;
const MAX_TIME_US: u64 = 100_000;

pub const OUT_OF_MEMORY: &str = "ERR the script needed over 32 MiB of memory, and was rolled back";
const OUT_OF_STEPS: &str = "ERR the script needed over 5 million steps, and was rolled back";
const OUT_OF_TIME: &str = "ERR the script ran for over 100 ms, and was rolled back";

pub struct Budget {
    steps_left: Cell<usize>,
    /// Why the script must end. From then on, every step and every `pcall` raises an error.
    doom: Cell<Option<Failure>>,
    doomed: Cell<bool>,
    lap: Cell<Lap>,
    stopwatch_us: fn() -> u64,
}

#[derive(Clone, Copy, Default)]
struct Lap {
    started_us: u64,
    latest_us: u64,
    /// Not held against the script, since the whole process may have been paused.
    longest_gap_us: u64,
}

impl Budget {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        let (doom, doomed, lap) = Default::default();
        Self { steps_left: Cell::new(MAX_STEPS), doom, doomed, lap, stopwatch_us }
    }

    pub fn begin(&self) {
        let now_us = (self.stopwatch_us)();
        self.lap.set(Lap { started_us: now_us, latest_us: now_us, longest_gap_us: 0 });
        self.steps_left.set(MAX_STEPS);
        self.doomed.set(false);
    }

    /// Why the script was stopped, if it was.
    pub fn end(&self) -> Option<Failure> {
        self.doom.take()
    }

    pub fn steps_left(&self) -> usize {
        self.steps_left.get()
    }

    pub fn spend(&self, steps: usize) -> mlua::Result<()> {
        match self.steps_left.get().checked_sub(steps) {
            Some(left) if !self.doomed.get() => {
                self.steps_left.set(left);
                Ok(())
            }
            _ => Err(self.stop(Failure::Excess(OUT_OF_STEPS))),
        }
    }

    pub fn check_time(&self) -> mlua::Result<()> {
        let (mut lap, now_us) = (self.lap.get(), (self.stopwatch_us)());
        lap.longest_gap_us = lap.longest_gap_us.max(now_us.saturating_sub(lap.latest_us));
        lap.latest_us = now_us;
        self.lap.set(lap);
        if now_us > lap.started_us + lap.longest_gap_us + MAX_TIME_US {
            return Err(self.stop(Failure::Excess(OUT_OF_TIME)));
        }
        Ok(())
    }

    /// Dooms the script, unless it already is, and returns the error that unwinds it.
    pub fn stop(&self, failure: Failure) -> mlua::Error {
        if !self.doomed.replace(true) {
            self.doom.set(Some(failure));
        }
        mlua::Error::runtime("the script was stopped")
    }
}
