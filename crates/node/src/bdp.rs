//! How much of a transfer is on its way, rather than waiting in some queue.
//!
//! A fixed window is either too small for a long path, or lets a long queue build on a slow one.
//! So a window here is a fixed queue, plus what has lately been arriving in the time of one usual
//! round trip. While the path has room to spare, that grows by the queue's size with each round
//! trip. Once it is full, the rate stops rising, and so does the window.

use std::time::Duration;

/// What is in transit, in whatever unit is counted.
#[derive(Clone, Copy, Default)]
pub struct BdpEstimator(usize);

impl BdpEstimator {
    /// Notes that `count` arrived within `span`, on a path that takes `round_trip` without it. A lull
    /// is believed only slowly, since transfers come in bursts.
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

    /// Keeps the window full on a path that holds `capacity`, and tells how large it gets.
    fn settle(flow: &mut BdpEstimator, capacity: usize) -> usize {
        for _ in 0..200 {
            let window = QUEUE + flow.in_transit();
            let span = ROUND_TRIP.mul_f64((window as f64 / capacity as f64).max(1.0));
            flow.record(window, span, ROUND_TRIP);
        }
        QUEUE + flow.in_transit()
    }

    #[test]
    fn a_window_fills_its_path_and_queues_no_more_than_on_a_short_one() {
        let mut flow = BdpEstimator::default();
        for capacity in [5_000, 10, 700] {
            assert!(settle(&mut flow, capacity).abs_diff(capacity + QUEUE) <= 1);
        }
    }
}
