//! The time of day by which a node dates its backup. A restore to a moment trusts those dates, and
//! pruning deletes by them, so they must not follow one machine's clock wherever it goes.
//!
//! The node's own clock gives the rate, and its steps are left out. Controllers report the median of all
//! hosts' clocks. That sets the time if the two have been apart for a minute. They also report the median of
//! the other nodes' dates. That sets it at first, and if both medians agree that it is wrong.
//!
//! Whenever the time and the median part, one of them is wrong. That is recorded in the backup, as a [`DateDoubt`].

use std::collections::VecDeque;
use std::time::Duration;

use backup::{DateDoubt, DoubtChange};
use cluster::{ClockReading, FromNode, MonoTime, TimeReport};

use crate::jobs::clock_report::{MAX_ROUND_TRIP, REQUEST_INTERVAL, measure_lead};

/// A clock within this of the median is left alone.
const TOLERANCE_US: i64 = 1_000_000;
/// One that has only just got further is drifting, and is drawn back at once.
const MAX_DRIFT_US: u64 = 1_500_000;
/// A smaller correction is not applied. A thread that is held up between reading its two clocks sees a step
/// forward and then one back, which do not quite cancel.
const MIN_CORRECTION_US: u64 = 250_000;
/// A median that has moved is followed after this long, since most clocks may be briefly wrong at once.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(60);
/// Or after this long, if the other nodes' dates agree with it. That outlasts a controller's stale measurements.
const OUTVOTED_TIMEOUT: Duration = Duration::from_secs(4);
/// That holds the backup up, so it is not done for the seconds by which a median of ill-kept clocks may wander.
const OUTVOTED_GAP_US: i64 = 30_000_000;
/// A backup needs no controller, so it goes by the node's own clock if no median comes in this time
/// after it first has a lane to serve.
const FIRST_MEDIAN_TIMEOUT: Duration = Duration::from_secs(3);
/// A dispute is recorded once it has lasted this long. Every other node has then seen it too, and can remove
/// the record if this one dies.
const DOUBT_DELAY: Duration = Duration::from_secs(2);
/// The nodes that see one step of the clocks last agreed with them within this time of each other.
const SAME_STEP_US: u64 = 5_000_000;

pub struct BackupClock {
    last_reading: ClockReading,
    /// What is added to the node's time of day.
    correction_us: i64,
    agreement: Agreement,
    /// Since when both medians have agreed that the time is wrong.
    outvoted_since: Option<MonoTime>,
    requested_at: MonoTime,
    /// When the time last jumped to follow the median, other than at first.
    jumped_at: Option<MonoTime>,
    /// The date at which the median last agreed, or else at which the node began.
    agreed_at_us: u64,
    /// Whether the other nodes' dates were on the median's side when the dispute began.
    was_outvoted: bool,
    is_dispute_recorded: bool,
    /// Whether a lane's backup has gone by this clock.
    pub has_dated: bool,
    /// What has yet to be recorded in the backup, in order.
    doubts: VecDeque<DoubtChange>,
}

/// How the time stands with the median, and since when.
#[derive(Clone, Copy)]
enum Agreement {
    Awaited(MonoTime),
    Agreed,
    Disputed(MonoTime),
}

impl BackupClock {
    pub fn new(now: ClockReading) -> Self {
        Self {
            last_reading: now,
            correction_us: 0,
            agreement: Agreement::Awaited(now.instant),
            outvoted_since: None,
            requested_at: now.instant,
            jumped_at: None,
            agreed_at_us: now.unix_us,
            was_outvoted: false,
            is_dispute_recorded: false,
            has_dated: false,
            doubts: VecDeque::new(),
        }
    }

    /// `now`, with the backup's time of day for the node's.
    #[inline]
    pub fn correct(&mut self, now: ClockReading) -> ClockReading {
        let earlier = std::mem::replace(&mut self.last_reading, now);
        if let Some((least_us, most_us)) = now.step_since(earlier) {
            // The date errs towards the node's clock, so that it is never further out than every clock.
            self.correction_us =
                0.clamp(self.correction_us - most_us, self.correction_us - least_us);
        }
        let correction_us =
            Some(self.correction_us).filter(|it| it.unsigned_abs() >= MIN_CORRECTION_US);
        ClockReading {
            unix_us: now.unix_us.saturating_add_signed(correction_us.unwrap_or(0)),
            ..now
        }
    }

    /// Whether nothing may be dated yet.
    pub fn is_awaited(&self, now: MonoTime) -> bool {
        matches!(self.agreement, Agreement::Awaited(since) if now - since < FIRST_MEDIAN_TIMEOUT)
            || self
                .outvoted_since
                .is_some_and(|since| now - since < OUTVOTED_TIMEOUT + MAX_ROUND_TRIP)
    }

    /// Begins the wait for the first median again, because there is nothing to date yet.
    pub fn prolong_wait(&mut self, now: MonoTime) {
        if let (Agreement::Awaited(since), false) = (&mut self.agreement, self.has_dated) {
            *since = now;
        }
    }

    /// Whether most hosts have this time, and it has not jumped in the last `span`.
    pub fn has_held_for(&self, span: Duration, now: MonoTime) -> bool {
        matches!(self.agreement, Agreement::Agreed)
            && self.jumped_at.is_none_or(|at| now - at > span)
    }

    /// Call this at every tick.
    pub fn poll_request(&mut self, now: MonoTime) -> Option<FromNode> {
        (self.is_awaited(now) || now - self.requested_at >= REQUEST_INTERVAL).then(|| {
            self.requested_at = now;
            FromNode::RequestTime(now)
        })
    }

    pub fn poll_doubt(&mut self) -> Option<DoubtChange> {
        self.doubts.pop_front()
    }

    /// Returns the answer for the controller, and whether the time has jumped back.
    pub fn handle_report(
        &mut self,
        report: TimeReport,
        now: ClockReading,
    ) -> Option<(FromNode, bool)> {
        let (least_ahead_us, ahead_us) = measure_lead(&report, now)?;
        let delay_us = ahead_us - least_ahead_us;
        self.correct(now);
        let beyond_own = |(least_us, most_us): (i64, i64)| {
            let most_us = most_us.max(least_us).saturating_add(delay_us);
            (least_us.saturating_sub(ahead_us), most_us.saturating_sub(ahead_us))
        };
        let has_jumped_back = self.follow_medians(
            report.median_ahead_us.map(beyond_own),
            report.dating_ahead_us.map(beyond_own),
            now.instant,
        );
        let ahead_us = (least_ahead_us, ahead_us);
        let correction_us =
            (!matches!(self.agreement, Agreement::Awaited(_))).then_some(self.correction_us);
        Some((
            FromNode::ClockOffset { sent_at: report.sent_at, ahead_us, correction_us },
            has_jumped_back,
        ))
    }

    fn follow_medians(
        &mut self,
        clocks: Option<(i64, i64)>,
        dates: Option<(i64, i64)>,
        now: MonoTime,
    ) -> bool {
        // Most clocks may be wrong just as this node starts.
        let first = dates.filter(|_| matches!(self.agreement, Agreement::Awaited(_)));
        let has_jumped_back = first.is_some_and(|it| self.follow_median(it, false, now));
        let Some(clocks) = clocks else { return has_jumped_back };
        let own = (self.correction_us, self.correction_us);
        let gap_us = |a: (i64, i64), b: (i64, i64)| a.0.max(b.0).saturating_sub(a.1.min(b.1));
        let is_outvoted_by = |least_us| {
            dates.is_some_and(|dates| {
                gap_us(own, dates) > least_us && gap_us(dates, clocks) <= MAX_DRIFT_US as i64
            })
        };
        let is_outvoted = is_outvoted_by(OUTVOTED_GAP_US);
        self.outvoted_since = is_outvoted.then(|| self.outvoted_since.unwrap_or(now));
        self.follow_median(clocks, is_outvoted_by(TOLERANCE_US), now) || has_jumped_back
    }

    fn date_us(&self) -> u64 {
        self.last_reading.unix_us.saturating_add_signed(self.correction_us)
    }

    /// Records that the median is `step_us` ahead. It is followed now if that `is_final`.
    fn raise_doubt(&mut self, step_us: i64, is_final: bool) {
        let wait_us = if is_final { 0 } else { DISPUTE_TIMEOUT.as_micros() as u64 };
        let (since_us, until_us) = (self.agreed_at_us, self.date_us().saturating_add(wait_us));
        let doubt =
            DateDoubt { since_us, until_us, step_us, is_outvoted: self.was_outvoted, is_final };
        self.doubts.push_back(DoubtChange::Raise(doubt));
    }

    /// Removes the record of the dispute, if there is one.
    fn end_dispute(&mut self) {
        if matches!(self.agreement, Agreement::Disputed(_)) {
            let span_us = self.agreed_at_us.saturating_sub(SAME_STEP_US)..=self.date_us();
            self.doubts.push_back(DoubtChange::Dismiss(span_us));
        }
    }

    /// The median is from `least_us` to `most_us` ahead of the node's own clock.
    fn follow_median(
        &mut self,
        (least_us, most_us): (i64, i64),
        is_outvoted: bool,
        now: MonoTime,
    ) -> bool {
        let error_us = |it: i64| it.abs_diff(it.clamp(least_us, most_us));
        let before_us = self.correction_us;
        if error_us(before_us) <= TOLERANCE_US as u64 {
            self.end_dispute();
            (self.agreement, self.agreed_at_us) = (Agreement::Agreed, self.date_us());
            self.correction_us = if error_us(0) <= error_us(before_us) { 0 } else { before_us };
            return false;
        }
        let step_us = before_us.clamp(least_us, most_us).saturating_sub(before_us);
        match self.agreement {
            Agreement::Awaited(_) if !self.has_dated => {}
            Agreement::Awaited(_) => {
                self.was_outvoted = true;
                self.raise_doubt(step_us, true);
            }
            // A clock that is being slewed would be seconds off by the end of a dispute.
            Agreement::Agreed if error_us(before_us) <= MAX_DRIFT_US => {
                let margin_us = TOLERANCE_US / 2;
                self.correction_us = before_us
                    .clamp(least_us.saturating_sub(margin_us), most_us.saturating_add(margin_us));
                self.agreed_at_us = self.date_us();
                return false;
            }
            Agreement::Disputed(since)
                if now - since > DISPUTE_TIMEOUT
                    || self.outvoted_since.is_some_and(|it| now - it > OUTVOTED_TIMEOUT) =>
            {
                (self.jumped_at, self.outvoted_since) = (Some(now), None);
                self.raise_doubt(step_us, true);
            }
            Agreement::Disputed(since) => {
                if now - since >= DOUBT_DELAY
                    && !std::mem::replace(&mut self.is_dispute_recorded, true)
                {
                    self.raise_doubt(step_us, false);
                }
                return false;
            }
            Agreement::Agreed => {
                (self.agreement, self.was_outvoted) = (Agreement::Disputed(now), is_outvoted);
                self.is_dispute_recorded = false;
                return false;
            }
        }
        (self.agreement, self.correction_us) = (Agreement::Agreed, 0.clamp(least_us, most_us));
        self.agreed_at_us = self.date_us();
        tracing::warn!(
            "the backup is now dated by the clocks of most hosts, which are {:+.1} s from this one's",
            self.correction_us as f64 / 1e6
        );
        before_us.saturating_sub(self.correction_us) > 2 * TOLERANCE_US
    }
}

#[cfg(test)]
mod tests {
    use backup::{MemoryStore, StoreTask};
    use cluster::ClusterId;

    use super::*;

    const HOUR_US: i64 = 3_600_000_000;

    fn true_us(second: u64) -> u64 {
        (1_800_000_000 + second) * 1_000_000
    }

    /// Gives the clock a report, with the node's clock and the median each ahead by so much. Returns
    /// how many seconds the backup's time is then ahead, and whether it has jumped back.
    fn report(clock: &mut BackupClock, second: u64, own_us: i64, median_us: i64) -> (i64, bool) {
        report_with_dates(clock, second, [own_us, median_us], None)
    }

    fn report_with_dates(
        clock: &mut BackupClock,
        second: u64,
        [own_us, median_us]: [i64; 2],
        dates_us: Option<i64>,
    ) -> (i64, bool) {
        let dating_ahead_us = dates_us.zip(dates_us);
        let (instant, unix_us) = (MonoTime(second * 1_000_000), true_us(second));
        let now = ClockReading { instant, unix_us: unix_us.strict_add_signed(own_us) };
        let median_ahead_us = Some((median_us, median_us));
        let report = TimeReport {
            requested_at: instant,
            sent_at: instant,
            unix_us,
            median_ahead_us,
            dating_ahead_us,
        };
        let (_, has_jumped_back) = clock.handle_report(report, now).unwrap();
        let ahead_us = clock.correct(now).unix_us.wrapping_sub(unix_us).cast_signed();
        ((ahead_us as f64 / 1e6).round() as i64, has_jumped_back)
    }

    #[test]
    fn a_delay_between_reading_the_two_clocks_leaves_no_error_behind() {
        let at = |ms: u64, delay_ms: u64| ClockReading {
            instant: MonoTime(ms * 1000),
            unix_us: true_us(0) + (ms + delay_ms) * 1000,
        };
        let mut clock = BackupClock::new(at(0, 0));
        clock.correct(at(1, 400));
        assert_eq!(clock.correct(at(402, 0)).unix_us, at(402, 0).unix_us);
    }

    /// The node's clock is 10 s ahead of the median, and is set back by 6 s in a pause.
    #[test]
    fn a_step_leaves_the_date_between_the_median_and_the_nodes_clock() {
        let clock =
            &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us: true_us(10) });
        assert_eq!(report(clock, 1, 10_000_000, 0).0, 0);
        let date_us = clock
            .correct(ClockReading { instant: MonoTime(2_000_000), unix_us: true_us(6) })
            .unix_us;
        assert!((true_us(2)..true_us(2) + 200_000).contains(&date_us), "{date_us}");
    }

    /// A time daemon may change a clock's rate by a twelfth, for hours.
    #[test]
    fn a_clock_that_is_slewed_stays_with_the_median_and_holds_nothing_up() {
        for rate_us in [83_000, -83_000] {
            let clock =
                &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us: true_us(0) });
            for second in 1..300 {
                let (ahead_s, has_jumped_back) = report(clock, second, rate_us * second as i64, 0);
                assert!(ahead_s.abs() <= 1 && !has_jumped_back, "{ahead_s} s at {second}");
                assert!(clock.has_held_for(DISPUTE_TIMEOUT, MonoTime(second * 1_000_000)));
            }
        }
    }

    #[test]
    fn a_node_whose_pause_was_hidden_from_it_copies_nothing_until_it_has_the_others_time() {
        let clock =
            &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us: true_us(0) });
        report(clock, 1, 0, 0);
        for second in 2..30 {
            let (ahead_s, _) = report_with_dates(clock, second, [HOUR_US; 2], Some(HOUR_US));
            let is_awaited = clock.is_awaited(MonoTime(second * 1_000_000));
            assert_eq!((ahead_s, is_awaited), if second < 7 { (0, true) } else { (3600, false) });
        }
    }

    /// Whether a restore to this second would be refused, once the clock's doubts are in `store`.
    fn is_doubted(clock: &mut BackupClock, store: &MemoryStore, second: u64) -> bool {
        while let Some(change) = clock.poll_doubt() {
            StoreTask::Doubt(ClusterId(1), change).run(store);
        }
        DateDoubt::read(store, ClusterId(1)).unwrap().iter().any(|it| it.affects(true_us(second)))
    }

    /// No node has an earlier time to go on from.
    #[test]
    fn nodes_that_all_start_while_most_clocks_are_wrong_put_their_dates_in_doubt() {
        let (unix_us, store) = (true_us(0).strict_add_signed(-HOUR_US), &MemoryStore::default());
        let clock = &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us });
        report(clock, 1, -HOUR_US, -HOUR_US);
        for second in 2..100 {
            report_with_dates(clock, second, [0; 2], Some(-HOUR_US));
            assert_eq!(is_doubted(clock, store, 0), second >= 2 + DOUBT_DELAY.as_secs());
        }
    }

    #[test]
    fn a_late_first_median_raises_a_doubt_only_if_something_was_dated_before_it() {
        for has_dated in [false, true] {
            let (unix_us, store) =
                (true_us(0).strict_add_signed(-HOUR_US), &MemoryStore::default());
            let clock = &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us });
            clock.has_dated = has_dated;
            report(clock, 10, -HOUR_US, 0);
            assert_eq!([0, 11].map(|it| is_doubted(clock, store, it)), [has_dated, false]);
        }
    }

    #[test]
    fn a_hidden_pause_puts_only_its_own_time_in_doubt() {
        let (unix_us, store) = (true_us(0), &MemoryStore::default());
        let clock = &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us });
        report(clock, 100, 0, 0);
        for second in 101..200 {
            report_with_dates(clock, second, [20_000_000; 2], Some(20_000_000));
        }
        let doubted = [99, 101, 180, 190].map(|second| is_doubted(clock, store, second));
        assert_eq!(doubted, [false, true, true, false]);
    }

    #[test]
    fn a_step_of_every_clock_is_followed_only_if_it_lasts() {
        let clock =
            &mut BackupClock::new(ClockReading { instant: MonoTime(0), unix_us: true_us(0) });
        for second in 1..200 {
            let ahead_us = if (10..60).contains(&second) { HOUR_US } else { 0 };
            assert_eq!(report(clock, second, ahead_us, ahead_us), (0, false));
            let may_prune = clock.has_held_for(Duration::ZERO, MonoTime(second * 1_000_000));
            assert_eq!(may_prune, ahead_us == 0);
        }
        let outcomes = Vec::from_iter((200..263).map(|it| report(clock, it, -HOUR_US, -HOUR_US)));
        assert_eq!(outcomes[60..], [(0, false), (-3600, true), (-3600, false)]);
        assert!(!clock.has_held_for(Duration::from_secs(10), MonoTime(263_000_000)));
    }
}
