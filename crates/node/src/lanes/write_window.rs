//! Keeps a lane's writes from queueing for longer than their clients will wait.
//!
//! The ledger bounds unsaved deltas by their bytes, which a thin or lossy network may need a minute for.
//! Every write would then be sent, time out and be sent again, and rebuilds and leases would wait behind
//! them all. So a lane that has been slow to save keeps no more writes in flight than it has lately saved
//! in [`TARGET_DELAY`]. By Little's law they then take about that long. The others are held, and in the
//! end refused, which costs the network nothing (`journal/295`).

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{HEARTBEAT_INTERVAL, REPLACEMENT_TIMEOUT};
use stripe::Position;

const TARGET_DELAY: Duration = Duration::from_millis(400);
/// The limit begins once a write has waited this long, which an ordinary failover does not cause.
const SLOW_DELAY: Duration = REPLACEMENT_TIMEOUT.saturating_mul(2);
/// It ends once no write has waited for half of the target in this long.
const CALM_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct WriteWindow {
    /// One unsaved write, and when it was first seen.
    timed: Option<(Position, MonoTime)>,
    /// The stable mark at the last tick.
    stable: Position,
    /// A moving sum of the writes that were saved in the last [`TARGET_DELAY`].
    saved: u64,
    limited_until: Option<MonoTime>,
}

impl WriteWindow {
    /// Whether a lane whose latest write is at `latest` must take no other yet. It may always have one in flight.
    #[inline]
    pub fn is_full(&self, latest: Position, stable: Position) -> bool {
        self.limited_until.is_some() && latest.0.saturating_sub(stable.0) > self.saved
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limited_until.is_some()
    }

    pub fn tick(&mut self, latest: Position, stable: Position, now: MonoTime) {
        // A cut can move both marks by any distance, so only writes that were seen in flight count.
        let was_in_flight = self.timed.is_some() || self.is_limited();
        let newly_saved = if was_in_flight { stable.0.saturating_sub(self.stable.0) } else { 0 };
        let ticks = (TARGET_DELAY.as_micros() / HEARTBEAT_INTERVAL.as_micros()) as u64;
        (self.saved, self.stable) = (self.saved * (ticks - 1) / ticks + newly_saved, stable);

        self.timed.take_if(|(position, _)| *position <= stable || *position > latest);
        self.limited_until.take_if(|until| *until <= now);
        if latest > stable {
            let waited = now - self.timed.get_or_insert((latest, now)).1;
            if waited >= if self.is_limited() { TARGET_DELAY / 2 } else { SLOW_DELAY } {
                self.limited_until = Some(now + CALM_PERIOD);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Lane {
        window: WriteWindow,
        latest: u64,
        stable: u64,
        now_ms: u64,
    }

    impl Lane {
        /// Runs with so many writes a second offered, and so many saved at most. Returns how many a second
        /// were saved, and the most that were in flight.
        fn run(&mut self, seconds: u64, offered: u64, capacity: u64) -> (u64, u64) {
            let (first, mut most) = (self.stable, 0);
            for _ in 0..seconds * 100 {
                self.now_ms += 10;
                self.stable = self.latest.min(self.stable + capacity / 100);
                for _ in 0..offered / 100 {
                    let is_full = self.window.is_full(Position(self.latest), Position(self.stable));
                    self.latest += u64::from(!is_full);
                }
                most = most.max(self.latest - self.stable);
                if self.now_ms.is_multiple_of(100) {
                    let now = MonoTime(self.now_ms * 1000);
                    self.window.tick(Position(self.latest), Position(self.stable), now);
                }
            }
            ((self.stable - first) / seconds, most)
        }
    }

    #[test]
    fn an_overloaded_path_stays_full_and_its_queue_short() {
        let mut lane = Lane::default();
        lane.run(20, 1000, 200);
        let (saved, in_flight) = lane.run(60, 1000, 200);
        assert!(saved == 200 && in_flight <= 100, "{saved} a second, with {in_flight} in flight");
    }

    #[test]
    fn a_lane_is_at_full_speed_soon_after_a_stall_and_then_has_no_limit() {
        let mut lane = Lane::default();
        lane.run(3, 10_000, 0);
        lane.run(1, 10_000, 100_000);
        assert_eq!(lane.run(5, 10_000, 100_000).0, 10_000);
        assert!(!lane.window.is_limited());
    }
}
