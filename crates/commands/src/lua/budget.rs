//! What a script may spend, and the end that it cannot catch.
//!
//! A node has one thread, and half a second of silence gets it evicted. Steps bound a script in
//! the same way on every run. But one instruction can copy megabytes, so the meter backs them up.

use std::cell::Cell;
use std::rc::Rc;

use crate::failure::Failure;
use crate::meter::RequestMeter;

pub const MAX_MEMORY_BYTES: usize = 32 << 20;
const MAX_STEPS: usize = 5_000_000;

pub const OUT_OF_MEMORY: &str = "ERR the script needed over 32 MiB of memory, and was rolled back";
const OUT_OF_STEPS: &str = "ERR the script needed over 5 million steps, and was rolled back";

pub struct Budget {
    steps_left: Cell<usize>,
    /// Why the script must end. From then on, every step and every `pcall` raises an error.
    doom: Cell<Option<Failure>>,
    doomed: Cell<bool>,
    meter: Rc<RequestMeter>,
}

impl Budget {
    pub fn new(meter: Rc<RequestMeter>) -> Self {
        let (doom, doomed) = Default::default();
        Self { steps_left: Cell::new(MAX_STEPS), doom, doomed, meter }
    }

    pub fn begin(&self) {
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
        self.meter.check_time().map_err(|failure| self.stop(failure))
    }

    /// Dooms the script, unless it already is, and returns the error that unwinds it.
    pub fn stop(&self, failure: Failure) -> mlua::Error {
        if !self.doomed.replace(true) {
            self.doom.set(Some(failure));
        }
        mlua::Error::runtime("the script was stopped")
    }
}
