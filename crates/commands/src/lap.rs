//! Timing a request, to stop one that would keep its node silent for too long.

#[derive(Clone, Copy)]
pub struct Lap {
    stopwatch_us: fn() -> u64,
    started_us: u64,
    latest_us: u64,
    /// Not held against the request, since the whole process may have been paused.
    longest_gap_us: u64,
}

impl Lap {
    pub fn start(stopwatch_us: fn() -> u64) -> Self {
        let now_us = stopwatch_us();
        Self { stopwatch_us, started_us: now_us, latest_us: now_us, longest_gap_us: 0 }
    }

    pub fn restart(self) -> Self {
        Self::start(self.stopwatch_us)
    }

    /// The time taken so far, less the longest between two calls.
    pub fn taken_us(&mut self) -> u64 {
        let now_us = (self.stopwatch_us)();
        self.longest_gap_us = self.longest_gap_us.max(now_us.saturating_sub(self.latest_us));
        self.latest_us = now_us;
        now_us.saturating_sub(self.started_us + self.longest_gap_us)
    }
}
