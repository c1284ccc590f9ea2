//! How often deltas and their acknowledgements are sent.
//!
//! A segment costs each end several times what a delta in it does. A node with time to spare sends
//! at once all the same. One that is short of time first takes the requests that are waiting, and
//! sends the deltas of them all together. It never sits idle on a delta.

use std::time::Duration;

use cluster::MonoTime;

/// The share of its time above which a node gathers.
const COALESCE_ABOVE_LOAD: f32 = 0.65;
const MAX_COALESCE_DELAY: Duration = Duration::from_millis(1);
/// How far back the share looks.
const LOAD_AVERAGE_WINDOW: Duration = Duration::from_millis(20);

pub struct SendCoalescer {
    busy_share: f32,
    measured_at: MonoTime,
    sent_at: MonoTime,
}

impl SendCoalescer {
    pub fn new(now: MonoTime) -> Self {
        Self { busy_share: 0.0, measured_at: now, sent_at: now }
    }

    /// The node has worked for `busy` since it last said so. A long turn counts as no more than a
    /// short one: it is more likely a stall of the machine than a load that will last.
    pub fn handle_busy(&mut self, busy: Duration, now: MonoTime) {
        let counted = busy.min(2 * MAX_COALESCE_DELAY);
        let idle = (now - std::mem::replace(&mut self.measured_at, now)).saturating_sub(busy);
        let kept = 1.0 - (counted + idle).div_duration_f32(LOAD_AVERAGE_WINDOW).min(1.0);
        self.busy_share = self.busy_share * kept + counted.div_duration_f32(LOAD_AVERAGE_WINDOW);
    }

    pub fn busy_share(&self) -> f32 {
        self.busy_share
    }

    /// Whether routine letters should go at the end of this turn. If so, they are taken to.
    pub fn is_due(&mut self, is_lull: bool, now: MonoTime) -> bool {
        let is_due = is_lull
            || self.busy_share < COALESCE_ABOVE_LOAD
            || now - self.sent_at >= MAX_COALESCE_DELAY;
        if is_due {
            self.sent_at = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a turn with input sends, just after another has. Those before it each had so many
    /// microseconds of work and then of rest.
    fn sends_after(turns: &[(usize, u64, u64)]) -> bool {
        let (mut cadence, mut now) = (SendCoalescer::new(MonoTime(0)), MonoTime(0));
        for &(count, busy_us, idle_us) in turns {
            for _ in 0..count {
                now.0 += busy_us + idle_us;
                cadence.handle_busy(Duration::from_micros(busy_us), now);
            }
        }
        assert!(cadence.is_due(false, now) && cadence.is_due(true, now));
        cadence.is_due(false, now)
    }

    #[test]
    fn only_a_node_that_has_been_short_of_time_gathers() {
        assert!(sends_after(&[(10_000, 30, 20)]));
        assert!(!sends_after(&[(10_000, 95, 5)]));
        assert!(sends_after(&[(10_000, 95, 5), (1, 10, 10_000)]));
    }

    #[test]
    fn a_stall_is_not_taken_for_load() {
        assert!(sends_after(&[(10_000, 25, 25), (1, 50_000, 0)]));
    }
}
