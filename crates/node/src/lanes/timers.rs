//! The timers of a data lane. Each is looked at once a tick.

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{REPLACEMENT_TIMEOUT, REPLY_TIMEOUT, RETIRED_OWNER_RETENTION};

#[derive(Clone, Copy)]
pub enum LaneTimer {
    /// A lane that has moved here stops waiting for its former owner's last writes.
    Handover,
    /// A lane with a missing follower may never hear from a controller. So it retracts its writes once their
    /// clients have stopped waiting, and the reads that cannot look back need wait no longer either.
    Stall,
    /// A retiring lane's successor has stopped waiting for it, so its pages are frozen.
    Retirement,
    /// No reply waits for a retired lane any more, so it is forgotten.
    Retention,
}

impl LaneTimer {
    const COUNT: usize = Self::Retention as usize + 1;

    fn duration(self) -> Duration {
        match self {
            Self::Handover | Self::Retirement => REPLACEMENT_TIMEOUT,
            Self::Stall => REPLY_TIMEOUT,
            Self::Retention => RETIRED_OWNER_RETENTION,
        }
    }
}

/// When each timer that is running expires.
#[derive(Default)]
pub(super) struct LaneTimers([Option<MonoTime>; LaneTimer::COUNT]);

impl LaneTimers {
    /// Starts a timer, unless it is running.
    pub fn start(&mut self, timer: LaneTimer, now: MonoTime) {
        self.0[timer as usize].get_or_insert(now + timer.duration());
    }

    pub fn stop(&mut self, timer: LaneTimer) {
        self.0[timer as usize] = None;
    }

    pub fn is_running(&self, timer: LaneTimer) -> bool {
        self.0[timer as usize].is_some()
    }

    pub fn is_due(&self, timer: LaneTimer, now: MonoTime) -> bool {
        self.0[timer as usize].is_some_and(|at| at < now)
    }
}
