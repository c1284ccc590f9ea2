//! Estimates a bandwidth-delay product: how much of a transfer is in transit rather than queued.
//!
//! A fixed window is either too small for a long path, or lets a long queue build on a slow one. So
//! a window here is a fixed queue, plus what has lately been delivered in one usual round trip.
//! While the path has room to spare, that amount grows by the size of the queue with each round
//! trip. Once the path is full, the delivery rate stops rising, and so does the window.

use std::time::Duration;

/// The amount in transit, in bytes or in decodes.
#[derive(Clone, Copy, Default)]
pub struct BdpEstimator(usize);

impl BdpEstimator {
    /// Records that `count` was delivered within `span`, on a path whose unloaded round trip is
    /// `round_trip`. The estimate falls by at most an eighth a sample, since transfers come in
    /// bursts.
    pub fn record(&mut self, count: usize, span: Duration, round_trip: Duration) {
        let share = if round_trip < span { round_trip.div_duration_f64(span) } else { 1.0 };
        self.0 = ((count as f64 * share) as usize).max(self.0 * 7 / 8);
    }

    pub fn in_transit(self) -> usize {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUE: usize = 100;
    const ROUND_TRIP: Duration = Duration::from_millis(10);

    /// Keeps the window full on a path that holds `capacity`, and returns the size that it settles
    /// at.
    fn settle(estimator: &mut BdpEstimator, capacity: usize) -> usize {
        for _ in 0..200 {
            let window = QUEUE + estimator.in_transit();
            let span = ROUND_TRIP.mul_f64((window as f64 / capacity as f64).max(1.0));
            estimator.record(window, span, ROUND_TRIP);
        }
        QUEUE + estimator.in_transit()
    }

    #[test]
    fn a_window_fills_its_path_and_queues_no_more_than_on_a_short_one() {
        let mut estimator = BdpEstimator::default();
        for capacity in [5_000, 10, 700] {
            assert!(settle(&mut estimator, capacity).abs_diff(capacity + QUEUE) <= 1);
        }
    }
}
