//! What a script may spend, and the end that it cannot catch.
//!
//! A node has one thread, and half a second of silence gets it evicted. Steps bound a script in
//! the same way on every run. But one instruction can copy megabytes, so a stopwatch backs them up.

use std::cell::Cell;

use crate::failure::Failure;
use crate::lap::Lap;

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
}

impl Budget {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        let (doom, doomed) = Default::default();
        Self {
            steps_left: Cell::new(MAX_STEPS),
            doom,
            doomed,
            lap: Lap::start(stopwatch_us).into(),
        }
    }

    pub fn begin(&self) {
        self.lap.update(Lap::restart);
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
        let mut lap = self.lap.get();
        let taken_us = lap.taken_us();
        self.lap.set(lap);
        if taken_us > MAX_TIME_US {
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
