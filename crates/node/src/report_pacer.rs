//! Bounds how often a node reports between its ticks, whatever it suffers (`journal/4950`).
//!
//! A failure is a few pieces of news, and each is sent at once. But in a busy cluster every node has a new stall or an
//! overdue answer all the time, and reports of them all would leave the controllers no time to read any.

use std::time::Duration;

use cluster::{MonoTime, RateLimit};

/// On average, a node's early reports of one kind are this far apart for each member. So a controller gets at most 5,000
/// of each kind in a second, from a cluster of any size.
const INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);
/// A node that has been calm may send this many at once.
const BURST: u32 = 8;

/// Decides when one kind of news is sent.
#[derive(Default)]
pub struct ReportPacer {
    limit: RateLimit,
    has_news: bool,
}

impl ReportPacer {
    /// Whether to report in this turn. News that must wait goes with the next heartbeat, at the latest.
    #[inline]
    pub fn is_due(
        &mut self,
        has_news: bool,
        sends_heartbeat: bool,
        members: impl FnOnce() -> usize,
        now: MonoTime,
    ) -> bool {
        self.has_news |= has_news;
        let is_due = self.has_news
            && (sends_heartbeat
                || self.limit.allows(INTERVAL_PER_MEMBER * members() as u32, BURST, now));
        self.has_news &= !is_due;
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds in which a node of 1,000 reports, if it has news in each of the first `troubled_ms`.
    fn report_times(troubled_ms: u64) -> Vec<u64> {
        let mut pacer = ReportPacer::default();
        let is_due = |&ms: &u64| {
            pacer.is_due(ms <= troubled_ms, ms % 100 == 0, || 1000, MonoTime(ms * 1000))
        };
        (1..=10_000).filter(is_due).collect()
    }

    #[test]
    fn the_first_news_is_sent_at_once_and_the_rest_by_the_next_tick() {
        assert_eq!(report_times(3), [1, 2, 3]);
        assert_eq!(report_times(50), [1, 2, 3, 4, 5, 6, 7, 8, 9, 100]);
    }

    #[test]
    fn lasting_trouble_adds_half_as_many_reports_as_there_are_ticks() {
        assert!(report_times(10_000).len() <= 160);
    }
}
