//! Gives the requests of a pipeline one deadline between them.
//!
//! If each could be held anew, their waits would add up to more than their client's timeout. go-redis then sends
//! the whole pipeline again, with the writes that have been applied (journal/932).

use std::ops::Range;
use std::time::Duration;

use cluster::MonoTime;

/// A shorter wait is part of being busy, and a long pipeline can have any number of those.
const MIN_COUNTED_WAIT: Duration = Duration::from_millis(100);

/// How long the earlier requests of a pipeline have been held.
#[derive(Default)]
pub struct HoldBudget {
    /// The requests that begin before this offset have been held up for `spent` by earlier ones.
    until: u64,
    spent: Duration,
}

impl HoldBudget {
    /// The time from which to count the deadlines of the request at `offset`, which is first tried `now`.
    #[inline]
    pub fn start_of(&self, offset: u64, now: MonoTime) -> MonoTime {
        if offset < self.until { MonoTime(now.0 - self.spent.as_micros() as u64) } else { now }
    }

    /// The first request of `input` has been held, and is answered this long after its [start](Self::start_of).
    pub fn handle_wait(&mut self, input: Range<u64>, elapsed: Duration) {
        if input.start >= self.until {
            *self = Self::default();
        }
        if elapsed < self.spent + MIN_COUNTED_WAIT {
            return;
        }
        if self.spent.is_zero() {
            self.until = input.end;
        }
        self.spent = elapsed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_waits_count_against_the_input_that_was_behind_the_first() {
        let (mut budget, now) = (HoldBudget::default(), MonoTime(9_000_000));
        let mut spent_ms_after = |input: Range<u64>, elapsed_ms| {
            budget.handle_wait(input, Duration::from_millis(elapsed_ms));
            [99, 100].map(|offset| (now - budget.start_of(offset, now)).as_millis())
        };
        assert_eq!(spent_ms_after(0..100, 20), [0, 0]);
        assert_eq!(spent_ms_after(10..100, 400), [400, 0]);
        assert_eq!(spent_ms_after(20..200, 420), [400, 0]);
        assert_eq!(spent_ms_after(30..200, 900), [900, 0]);
    }
}
