//! The time, as it is passed to the sans-IO crates.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on one process's own clock, which never goes back and counts through suspension.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MonoTime(pub u64);

impl Add<Duration> for MonoTime {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span.as_micros() as u64)
    }
}

impl Sub for MonoTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Both clocks, read after the event that they are passed with.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockReading {
    /// The monotonic time, for leases and timeouts.
    pub instant: MonoTime,
    /// The Unix time in microseconds, for expiry. It may jump.
    pub unix_us: u64,
}

impl ClockReading {
    /// By how much the time of day has been set forward since `earlier`, at least and at most. `None` if
    /// the rates of the two clocks, and a delay between reading them, could explain it.
    #[inline]
    pub fn step_since(self, earlier: Self) -> Option<(i64, i64)> {
        let elapsed_us = self.instant.0.wrapping_sub(earlier.instant.0).cast_signed();
        let step_us = self.unix_us.wrapping_sub(earlier.unix_us).cast_signed() - elapsed_us;
        let slack_us = 10_000 + elapsed_us.abs() / 8;
        (!(-slack_us..=slack_us).contains(&step_us))
            .then(|| (step_us - slack_us, step_us + slack_us))
    }
}

/// The clocks that a node reads within a turn, to share its one thread fairly and to keep turns
/// short. They measure work, and the protocol's timeouts never use them.
#[derive(Clone, Copy, Debug)]
pub struct WorkClocks {
    /// Microseconds from any start. It must be cheap to read.
    pub stopwatch_us: fn() -> u64,
    /// The microseconds for which this thread has run.
    pub cpu_time_us: fn() -> u64,
}

/// The CPU time that a process has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// In the kernel.
    pub system: Duration,
    /// Outside it.
    pub user: Duration,
}

impl WorkClocks {
    /// Clocks that stand still, so that no slice or time limit ever ends.
    pub const STOPPED: Self = Self { stopwatch_us: || 0, cpu_time_us: || 0 };
}

/// Allows events at an average interval, and a burst of them after a rest.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    /// When all the events so far will have been earned.
    paid_off_at: MonoTime,
}

impl RateLimit {
    /// Counts an event, unless it would be `burst` intervals early.
    pub fn allows(&mut self, interval: Duration, burst: u32, now: MonoTime) -> bool {
        let is_allowed = self.paid_off_at - now < burst * interval;
        if is_allowed {
            self.charge(interval, now);
        }
        is_allowed
    }

    /// Counts an event that takes place in any case.
    pub fn charge(&mut self, interval: Duration, now: MonoTime) {
        self.paid_off_at = now.max(self.paid_off_at) + interval;
    }
}

/// Rate-limits a log message that other processes can cause at will.
#[derive(Clone, Default)]
pub struct LogThrottle {
    quiet_until: MonoTime,
}

impl LogThrottle {
    /// Whether to log the event this time: at most once a second.
    pub fn allows(&mut self, now: MonoTime) -> bool {
        let allowed = now >= self.quiet_until;
        if allowed {
            self.quiet_until = now + Duration::from_secs(1);
        }
        allowed
    }
}
