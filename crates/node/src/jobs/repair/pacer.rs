//! Turns a window of less than one span into a rate (`journal/881`).
//!
//! All k replies for a span arrive at once, and the spans of all a pod's heirs meet at its fullest link. So
//! even one span for each heir can be a standing queue. With a smaller window the node asks for one span,
//! and then *rests*: with a quarter of a span, for three times as long as that span took.

use std::time::Duration;

use cluster::MonoTime;

/// Waits for a core look like a queue, and can keep a window at its floor for seconds. So this bounds how
/// late protection returns on a busy host (`journal/913`).
const MAX_REST: Duration = Duration::from_millis(6);

#[derive(Clone, Copy, Default)]
pub enum SpanPacer {
    #[default]
    Ready,
    Awaiting {
        since: MonoTime,
    },
    Resting {
        until: MonoTime,
    },
}

impl SpanPacer {
    /// Begins or ends a rest, if that is due. The window has room for this many `spans`.
    pub fn handle_turn(&mut self, has_pages_in_flight: bool, spans: f32, now: MonoTime) {
        if let Self::Awaiting { since } = *self
            && !has_pages_in_flight
        {
            let rest = (now - since).mul_f32((1.0 / spans - 1.0).max(0.0));
            *self = Self::Resting { until: now + rest.min(MAX_REST) };
        }
        if spans >= 1.0 || self.rest_ends().is_some_and(|until| until <= now) {
            *self = Self::Ready;
        }
    }

    pub fn handle_request(&mut self, now: MonoTime) {
        if matches!(self, Self::Ready) {
            *self = Self::Awaiting { since: now };
        }
    }

    pub fn rest_ends(self) -> Option<MonoTime> {
        match self {
            Self::Resting { until } => Some(until),
            Self::Ready | Self::Awaiting { .. } => None,
        }
    }
}
