//! What the acknowledgements of a stream tell of its path.

use std::time::Duration;

use cluster::Instant;

use crate::flow::Flow;

#[derive(Default)]
pub struct Gauge {
    flushed: u64,
    timing: Option<Timing>,
    /// The shortest so far. Queues and late acknowledgements only ever add to it.
    round_trip: Option<Duration>,
    bytes: Flow,
}

/// A frame that is being timed.
struct Timing {
    sent: Instant,
    end: u64,
    /// What had been acknowledged when it was sent.
    acknowledged: u64,
}

impl Gauge {
    /// Letters up to `end` have been sent. Any that are new can be timed.
    pub fn handle_flush(&mut self, end: u64, acknowledged: u64, now: Instant) {
        if std::mem::replace(&mut self.flushed, end) < end {
            self.timing.get_or_insert(Timing { sent: now, end, acknowledged });
        }
    }

    pub fn handle_acknowledged(&mut self, acknowledged: u64, now: Instant) {
        let Some(timing) = self.timing.take_if(|timing| timing.end <= acknowledged) else { return };
        let took = now - timing.sent;
        let round_trip = *self.round_trip.insert(self.round_trip.unwrap_or(took).min(took));
        self.bytes.note((acknowledged - timing.acknowledged) as usize, took, round_trip);
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn bytes_in_transit(&self) -> usize {
        self.bytes.in_transit()
    }
}
