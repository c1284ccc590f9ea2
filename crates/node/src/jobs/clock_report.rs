//! Tells the controllers how this host's clock stands. They shut tickets out by the median of all hosts' clocks, and
//! would otherwise go by their own. A node that writes a backup reports through the backup's clock instead.

use std::time::Duration;

use cluster::{ClockReading, FromNode, MonoTime, TimeReport};

pub const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A slower answer says too little of the present time.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ClockReporter {
    requested_at: Option<MonoTime>,
}

impl ClockReporter {
    /// Call this at every tick.
    pub fn poll_request(&mut self, now: MonoTime) -> Option<FromNode> {
        self.requested_at.is_none_or(|at| now - at >= REQUEST_INTERVAL).then(|| {
            self.requested_at = Some(now);
            FromNode::RequestTime(now)
        })
    }

    /// The answer for the controller that has sent `report`.
    pub fn answer(report: TimeReport, now: ClockReading) -> Option<FromNode> {
        let ahead_us = measure_lead(&report, now)?;
        Some(FromNode::ClockOffset { sent_at: report.sent_at, ahead_us, correction_us: None })
    }
}

/// How far this host's clock is ahead of the controller's, at least and at most, unless `report` has come too late.
pub fn measure_lead(report: &TimeReport, now: ClockReading) -> Option<(i64, i64)> {
    let round_trip = Some(now.instant - report.requested_at).filter(|it| *it <= MAX_ROUND_TRIP)?;
    // The monotonic clock may run slow.
    let delay_us = round_trip.as_micros() as i64 * 9 / 8;
    let ahead_us = now.unix_us.wrapping_sub(report.unix_us).cast_signed();
    Some((ahead_us.saturating_sub(delay_us), ahead_us))
}
