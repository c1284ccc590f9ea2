//! How often deltas and their acknowledgements are sent.
//!
//! A TCP segment costs each end several times what one delta in it does. A lightly loaded node still
//! sends at the end of every turn, for the sake of latency. A heavily loaded one first runs the
//! requests that are waiting, and sends all their deltas together. Unlike Nagle's algorithm, this
//! never holds a delta back while the node is idle.

use std::time::Duration;

use cluster::MonoTime;

use crate::load::NodeLoad;

/// A node coalesces its sends when it is busy for more than this share of its time.
const COALESCE_ABOVE_LOAD: f32 = 0.65;
const MAX_COALESCE_DELAY: Duration = Duration::from_millis(1);

pub struct SendCoalescer {
    sent_at: MonoTime,
}

impl SendCoalescer {
    pub fn new(now: MonoTime) -> Self {
        Self { sent_at: now }
    }

    /// Whether routine messages should go at the end of this turn. If so, records the send time.
    pub fn should_send(&mut self, is_idle: bool, load: NodeLoad, now: MonoTime) -> bool {
        let is_due = is_idle
            || load.busy_share < COALESCE_ABOVE_LOAD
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
    use crate::load::LoadMonitor;

    /// Whether a turn with input sends, just after another has. Each entry of `turns` is a number of
    /// earlier turns, with the microseconds that each one worked and then waited.
    fn sends_after(turns: &[(usize, u64, u64)]) -> bool {
        let (mut monitor, mut now) = (LoadMonitor::new(MonoTime(0)), MonoTime(0));
        let mut coalescer = SendCoalescer::new(now);
        for &(count, busy_us, idle_us) in turns {
            for _ in 0..count {
                now.0 += busy_us + idle_us;
                monitor.record_busy(Duration::from_micros(busy_us), now);
            }
        }
        let load = monitor.at(now);
        assert!(coalescer.should_send(false, load, now) && coalescer.should_send(true, load, now));
        coalescer.should_send(false, load, now)
    }

    #[test]
    fn only_a_heavily_loaded_node_coalesces() {
        assert!(sends_after(&[(10_000, 30, 20)]));
        assert!(!sends_after(&[(10_000, 95, 5)]));
        assert!(sends_after(&[(10_000, 95, 5), (1, 10, 10_000)]));
    }

    #[test]
    fn a_stall_is_not_taken_for_load() {
        assert!(sends_after(&[(10_000, 25, 25), (1, 50_000, 0)]));
    }
}
