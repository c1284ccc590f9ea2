//! How busy the node is. The transport coalesces its sends under load, and the lanes slow their
//! background work for the clients' sake. Only speed depends on these figures.

use std::time::Duration;

use cluster::MonoTime;

/// The time constant of the moving average.
const LOAD_AVERAGE_WINDOW: Duration = Duration::from_millis(20);
/// A longer turn counts as only this long. It is more likely a stall of the machine than a load
/// that will last.
const MAX_COUNTED_TURN: Duration = Duration::from_millis(2);
/// A node that has had no request for this long has no client to keep waiting.
const IDLE_AFTER: Duration = Duration::from_millis(20);

/// The node's load at one moment.
#[derive(Clone, Copy)]
pub struct NodeLoad {
    /// The share of its recent time that the node has spent working, from 0 to 1.
    pub busy_share: f32,
    pub has_clients: bool,
}

pub struct LoadMonitor {
    /// An exponential moving average.
    busy_share: f32,
    measured_at: MonoTime,
    has_clients_until: MonoTime,
}

impl LoadMonitor {
    pub fn new(now: MonoTime) -> Self {
        Self { busy_share: 0.0, measured_at: now, has_clients_until: MonoTime(0) }
    }

    /// Records that the node has worked for `busy` since the last call, and waited for the rest.
    pub fn record_busy(&mut self, busy: Duration, now: MonoTime) {
        let counted = busy.min(MAX_COUNTED_TURN);
        let idle = (now - std::mem::replace(&mut self.measured_at, now)).saturating_sub(busy);
        let kept = 1.0 - (counted + idle).div_duration_f32(LOAD_AVERAGE_WINDOW).min(1.0);
        self.busy_share = self.busy_share * kept + counted.div_duration_f32(LOAD_AVERAGE_WINDOW);
    }

    #[inline]
    pub fn record_request(&mut self, now: MonoTime) {
        self.has_clients_until = now + IDLE_AFTER;
    }

    #[inline]
    pub fn at(&self, now: MonoTime) -> NodeLoad {
        NodeLoad { busy_share: self.busy_share, has_clients: now < self.has_clients_until }
    }
}
