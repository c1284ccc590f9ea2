//! How often deltas and their acknowledgements are sent.
//!
//! A segment costs each end several times what a delta in it does. A node with time to spare sends
//! at once all the same. One that is short of time sends less often, and so gets more done: what
//! its writes wait here, they would otherwise wait in line.

use std::time::Duration;

use cluster::Instant;

/// The share of its time above which a node begins to gather, and at which it gathers longest.
const BUSY: f32 = 0.7;
const SATURATED: f32 = 0.85;
const LONGEST_GAP: Duration = Duration::from_millis(1);
/// How far back the share looks.
const MEMORY: Duration = Duration::from_millis(20);

pub struct Cadence {
    busy_share: f32,
    measured: Instant,
    due: Instant,
}

impl Cadence {
    pub fn new(now: Instant) -> Self {
        Self { busy_share: 0.0, measured: now, due: now }
    }

    /// The node has worked for `busy` since it last said so. A long turn counts as no more than a
    /// short one: it is more likely a stall of the machine than a load that will last.
    pub fn handle_busy(&mut self, busy: Duration, now: Instant) {
        let counted = busy.min(2 * LONGEST_GAP);
        let idle = (now - std::mem::replace(&mut self.measured, now)).saturating_sub(busy);
        let kept = 1.0 - (counted + idle).div_duration_f32(MEMORY).min(1.0);
        self.busy_share = self.busy_share * kept + counted.div_duration_f32(MEMORY);
    }

    pub fn busy_share(&self) -> f32 {
        self.busy_share
    }

    /// When routine letters may next be sent.
    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn handle_sent(&mut self, now: Instant) {
        let strain = (self.busy_share - BUSY) / (SATURATED - BUSY);
        self.due = now + LONGEST_GAP.mul_f32(strain.clamp(0.0, 1.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap after some turns, each of so many microseconds of work and then of rest.
    fn gap_after(turns: &[(usize, u64, u64)]) -> Duration {
        let (mut cadence, mut now) = (Cadence::new(Instant(0)), Instant(0));
        for &(count, busy_us, idle_us) in turns {
            for _ in 0..count {
                now.0 += busy_us + idle_us;
                cadence.handle_busy(Duration::from_micros(busy_us), now);
            }
        }
        cadence.handle_sent(now);
        cadence.due() - now
    }

    #[test]
    fn only_a_node_that_has_been_short_of_time_gathers() {
        assert_eq!(gap_after(&[(10_000, 30, 20)]), Duration::ZERO);
        assert_eq!(gap_after(&[(10_000, 95, 5)]), LONGEST_GAP);
        assert_eq!(gap_after(&[(10_000, 95, 5), (1, 10, 10_000)]), Duration::ZERO);
    }

    #[test]
    fn a_stall_is_not_taken_for_load() {
        assert_eq!(gap_after(&[(10_000, 25, 25), (1, 50_000, 0)]), Duration::ZERO);
    }
}
