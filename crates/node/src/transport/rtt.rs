//! Estimates a path's round-trip time (RTT) and bandwidth-delay product from a stream's
//! acknowledgements. One frame is timed at a time.

use std::time::Duration;

use cluster::MonoTime;

use crate::bdp::BdpEstimator;

/// The estimate is at most this many times the shortest sample. An idle peer delays its
/// acknowledgements, which says nothing of the path.
const MAX_RTT_TO_MIN_RATIO: u32 = 8;

/// However short the path, a window may grow to what it delivers in this time. Larger batches take
/// fewer system calls, and a write waits no longer than this behind one (journal/087).
const MIN_WINDOW_TIME: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct RttEstimator {
    flushed: u64,
    sample: Option<RttSample>,
    min_rtt: Option<Duration>,
    /// The sum and the number of the round trips since the last tick.
    recent: (Duration, u32),
    /// What a round trip takes with no background pages in the way. On a busy network that is
    /// several times the shortest.
    base_rtt: Duration,
    bdp: BdpEstimator,
}

/// A frame that is being timed.
struct RttSample {
    sent: MonoTime,
    end: u64,
    /// How much had been acknowledged when the frame was sent.
    acknowledged: u64,
}

impl RttEstimator {
    /// Messages up to `end` have been sent. If any are new and no frame is being timed, this one
    /// is.
    pub fn handle_flush(&mut self, end: u64, acknowledged: u64, now: MonoTime) {
        if std::mem::replace(&mut self.flushed, end) < end {
            self.sample.get_or_insert(RttSample { sent: now, end, acknowledged });
        }
    }

    pub fn handle_acknowledged(&mut self, acknowledged: u64, now: MonoTime) {
        let Some(sample) = self.sample.take_if(|sample| sample.end <= acknowledged) else { return };
        let took = now - sample.sent;
        self.min_rtt = Some(self.min_rtt.map_or(took, |shortest| shortest.min(took)));
        self.recent = (self.recent.0 + took, self.recent.1 + 1);
        let round_trip = self.round_trip().unwrap_or_default().max(MIN_WINDOW_TIME);
        self.bdp.record((acknowledged - sample.acknowledged) as usize, took, round_trip);
    }

    /// Updates the moving average. It may rise only in a tick that `is_calm`, with no repair under
    /// way, or a transfer would mistake its own queue for the length of the path.
    pub fn tick(&mut self, is_calm: bool) {
        let (sum, count) = std::mem::take(&mut self.recent);
        if let Some(mean) = sum.checked_div(count) {
            self.base_rtt =
                if is_calm { (self.base_rtt * 3 + mean) / 4 } else { self.base_rtt.min(mean) };
        }
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.min_rtt.map(|shortest| self.base_rtt.clamp(shortest, MAX_RTT_TO_MIN_RATIO * shortest))
    }

    pub fn bytes_in_transit(&self) -> usize {
        self.bdp.in_transit()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes each round trip take `took_ms` for many ticks, and returns the estimate.
    fn after(rtt: &mut RttEstimator, took_ms: u64, is_calm: bool) -> u128 {
        for _ in 0..100 {
            let (start, end) = (rtt.flushed, rtt.flushed + 1);
            rtt.handle_flush(end, start, MonoTime(0));
            rtt.handle_acknowledged(end, MonoTime(took_ms * 1000 + 1));
            rtt.tick(is_calm);
        }
        rtt.round_trip().unwrap().as_millis()
    }

    #[test]
    fn a_busy_path_counts_as_long_but_not_for_a_transfers_own_queue_or_a_late_acknowledgement() {
        let mut rtt = RttEstimator::default();
        assert_eq!(after(&mut rtt, 2, true), 2);
        assert_eq!(after(&mut rtt, 10, true), 10);
        assert_eq!(after(&mut rtt, 15, false), 10);
        assert_eq!(after(&mut rtt, 4, false), 4);
        assert_eq!(after(&mut rtt, 100, true), 16);
    }
}
