//! How long a node's reports have been on their way (`journal/4950`).
//!
//! They can wait for many seconds in the buffers of a full link, or of a controller that is short of CPU time. They still
//! come one after another, so they seem fresh, and tell of stalls that have long ended. But once a second a node asks for
//! the time, and gives its own. If that has advanced by less than the controller's, the connection has fallen behind.

use std::time::Duration;

use cluster::MonoTime;

/// A report that has been on its way for this long counts against nobody.
const MAX_LAG: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReportLag {
    lag: Duration,
    /// The node's time in its last request, and when that was read.
    last_request: Option<(MonoTime, MonoTime)>,
}

impl ReportLag {
    pub fn is_too_long(self) -> bool {
        self.lag >= MAX_LAG
    }

    /// The node's clock may run an eighth slower. So a delay that never ends is taken for the path's own, once it has
    /// lasted eight times its length.
    pub fn record_request(&mut self, node_time: MonoTime, now: MonoTime) {
        if let Some((node_before, before)) = self.last_request.replace((node_time, now)) {
            self.lag = (self.lag + (now - before) * 7 / 8).saturating_sub(node_time - node_before);
        }
    }

    /// A round trip bounds the lag, even if the node's clock has stood still.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.lag = self.lag.min(round_trip);
    }
}
