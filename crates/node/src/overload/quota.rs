//! Bounds how much of a connection's input an overloaded node runs in one visit.
//!
//! A request is only refused when the node comes to its connection. So a limit on its age does not bound how
//! long it waits: at three times capacity, a round that runs the last 500 ms of every connection takes 1.5 s. A
//! quota for each visit does. It is no rate, so the node never idles for it: with a smaller quota, the visits
//! come more often (journal/1020).

use std::ops::Range;
use std::time::Duration;

use super::backlog::{BATCH_BYTES, RoundLength};

/// A visit always runs one request, so a smaller quota would only take longer to grow again.
const MIN_BYTES: usize = 64;
/// An overload begins with a long queue, which should be gone before its clients time out.
const FIRST_BYTES: usize = 2 << 10;
/// A quota of this size refuses nothing.
const MAX_BYTES: usize = 64 << 10;
/// The time in which the quota changes by a factor of e. Its effect only shows after a round, which can be as long.
const TIME_CONSTANT: Duration = Duration::from_millis(500);

/// What becomes of the requests that a connection has when it is visited, by where they begin.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Visit {
    /// Those before this range are too old, and those after it are over the quota.
    pub runs: Range<u64>,
    pub end: u64,
}

impl Visit {
    pub fn whole(input: Range<u64>) -> Self {
        Self { end: input.end, runs: input }
    }

    #[inline]
    pub fn is_over_quota(&self, offset: u64) -> bool {
        (self.runs.end..self.end).contains(&offset)
    }
}

pub struct Quota {
    bytes: usize,
    /// What visits have been allowed and have not run, or with a minus have run in advance.
    credit_bytes: isize,
}

impl Default for Quota {
    fn default() -> Self {
        Self { bytes: FIRST_BYTES, credit_bytes: 0 }
    }
}

impl Quota {
    /// How much of a backlog of `bytes` may run. A small quota is saved up over several connections, since a whole
    /// batch costs less than its parts, and half a pipeline is of little use to a client.
    pub fn take(&mut self, bytes: usize) -> usize {
        if bytes <= self.bytes || self.bytes == MAX_BYTES {
            return bytes;
        }
        self.credit_bytes += self.bytes as isize;
        if self.credit_bytes <= 0 {
            return 1;
        }
        let taken = bytes.min(self.bytes.max(BATCH_BYTES));
        self.credit_bytes -= taken as isize;
        taken
    }

    pub fn adapt(&mut self, round: RoundLength, elapsed: Duration) {
        let factor = 1.0 + elapsed.div_duration_f32(TIME_CONSTANT);
        let larger = (self.bytes as f32 * factor) as usize;
        let smaller = (self.bytes as f32 / factor) as usize;
        self.bytes = match round {
            RoundLength::Short => larger.min(MAX_BYTES),
            // A few fast clients fill their sockets in any round, and smaller batches would only cost more.
            RoundLength::FillsSockets => BATCH_BYTES.clamp(smaller, larger),
            RoundLength::Late => BATCH_BYTES.clamp(smaller, self.bytes),
            RoundLength::Overdue => smaller.max(MIN_BYTES),
        };
    }
}
