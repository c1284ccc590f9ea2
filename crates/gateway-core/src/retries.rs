//! For how long, and how soon, the parts of one call are tried again.

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{PAUSE_THRESHOLD, SHORTEST_CLIENT_TIMEOUT};

use crate::part::{NextTry, Part};

/// For how long a request that is refused is tried again. That outlasts a failover.
pub const RETRY_TIME: Duration = Duration::from_secs(3);
/// The same for a client that has hung up. It may have gone on over another connection.
const RETRY_TIME_AFTER_HANGUP: Duration = PAUSE_THRESHOLD;
/// The same for a write that may have run, whose client would otherwise be left in doubt. That outlasts a failover whose
/// controller has failed too, and is well within the life of a receipt.
pub const RETRY_TIME_IN_DOUBT: Duration = Duration::from_secs(15);
/// So many tries in a row that get nothing done follow each other with no pause.
const PROMPT_TRIES: u32 = 3;
/// No node holds a request for this long and then refuses it. So a try that lasts longer has waited for an element.
const SURE_WAIT_TIME: Duration = SHORTEST_CLIENT_TIMEOUT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    Never,
    Now,
    AfterRefresh,
    /// Once more, with no batch. So a refused write does not cost the reads behind it their answers.
    Unordered,
}

pub struct RetrySchedule {
    is_blocking: bool,
    open_count: usize,
    fruitless_tries: u32,
    /// Since when the call has been getting nowhere.
    stuck_since: Option<MonoTime>,
    has_tried_unordered: bool,
}

/// How a try has gone.
pub struct TryReport {
    pub began: MonoTime,
    pub ended: MonoTime,
    pub has_skipped: bool,
    pub has_hung_up: bool,
    pub is_stopping: bool,
}

impl RetrySchedule {
    pub fn new(part_count: usize, is_blocking: bool) -> Self {
        Self {
            is_blocking,
            open_count: part_count,
            fruitless_tries: 0,
            stuck_since: None,
            has_tried_unordered: false,
        }
    }

    pub fn next(&mut self, parts: &[Part], report: &TryReport) -> Retry {
        let open_count = parts.iter().filter(|part| part.is_open()).count();
        if open_count == 0 || self.has_tried_unordered {
            return Retry::Never;
        }
        let is_refused = parts.iter().any(|part| {
            part.next == NextTry::Later
                || (self.is_blocking && part.next == NextTry::ReceiptOptional)
        });
        let has_advanced = open_count < std::mem::replace(&mut self.open_count, open_count);
        // A try that began after the timeout has waited only for its node.
        let mut limits = parts.iter().filter_map(|part| part.wait_limit.as_ref());
        let may_wait = self.is_blocking && !limits.any(|limit| limit.has_passed(report.began));
        let has_waited = may_wait && report.ended - report.began > SURE_WAIT_TIME;
        self.fruitless_tries =
            if has_advanced || has_waited { 0 } else { self.fruitless_tries + 1 };
        let is_prompt = !is_refused && self.fruitless_tries < PROMPT_TRIES;
        // A blocking command may be redirected again and again, with waits in between.
        if has_waited || (!is_refused && (has_advanced || self.is_blocking)) {
            self.stuck_since = None;
        }
        if is_prompt && self.stuck_since.is_none() {
            return Retry::Now;
        }
        let patience = if report.has_hung_up {
            RETRY_TIME_AFTER_HANGUP
        } else if !report.is_stopping && parts.iter().any(|part| part.is_open() && part.is_in_doubt)
        {
            RETRY_TIME_IN_DOUBT
        } else {
            RETRY_TIME
        };
        if report.ended - *self.stuck_since.get_or_insert(report.ended) <= patience {
            return if is_prompt { Retry::Now } else { Retry::AfterRefresh };
        }
        self.has_tried_unordered = true;
        if report.has_skipped { Retry::Unordered } else { Retry::Never }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::frames;
    use crate::wait_limit::WaitLimit;

    #[test]
    fn a_blocked_command_gets_its_whole_time_again_at_each_failover() {
        let (mut schedule, start) = (RetrySchedule::new(1, true), MonoTime(0));
        let refused = [Part { next: NextTry::Later, ..Part::new(None, Bytes::new(), true) }];
        let mut after_try = |began_s, ended_s| {
            let [began, ended] = [began_s, ended_s].map(|it| start + Duration::from_secs(it));
            let report = TryReport {
                began,
                ended,
                has_skipped: false,
                has_hung_up: false,
                is_stopping: false,
            };
            schedule.next(&refused, &report)
        };
        assert_eq!(after_try(0, 1), Retry::AfterRefresh);
        assert_eq!(after_try(1, 60), Retry::AfterRefresh);
        assert_eq!(after_try(61, 62), Retry::AfterRefresh);
        assert_eq!(after_try(63, 64), Retry::Never);
    }

    #[test]
    fn long_tries_do_not_keep_a_blocked_command_going_after_its_timeout() {
        let (mut schedule, start) = (RetrySchedule::new(1, true), MonoTime(0));
        let request = frames::request(&["BLPOP", "jobs", "1"]);
        let wait_limit =
            frames::with_args(&request, |args| WaitLimit::of("blpop", args, start)).map(Box::new);
        let lost = [Part { next: NextTry::Later, wait_limit, ..Part::new(None, request, true) }];
        let retries = [0, 10].map(|began_s| {
            let began = start + Duration::from_secs(began_s);
            let report = TryReport {
                began,
                ended: began + Duration::from_secs(10),
                has_skipped: false,
                has_hung_up: false,
                is_stopping: false,
            };
            schedule.next(&lost, &report)
        });
        assert_eq!(retries, [Retry::AfterRefresh, Retry::Never]);
    }
}
