//! Tells a client that has given up on its requests from one that has merely finished sending (journal/1302).
//!
//! A client that times out closes its connection, and goes on over another. A write that it leaves behind could undo
//! later ones, and so must be stopped. But a client that writes and closes at once, or that shuts down only its
//! sending side, expects its writes to run. So a client has given up if both of these hold:
//!
//! - Its hangup is *late*: it came long after its last request, or the gateway was paused in between.
//! - Its socket is closed, which shows as a reset.

use std::time::Duration;

use cluster::timeouts::PAUSE_THRESHOLD;
use tokio::time::Instant;

/// A client that hangs up this long after its last request has waited for a reply.
const MIN_WAIT: Duration = PAUSE_THRESHOLD;
/// No further request runs for this long after a probe.
const PROBE_TIME: Duration = Duration::from_millis(50);
/// A reset that takes longer still stops whatever is left.
const PROBE_WATCH_TIME: Duration = Duration::from_millis(500);

pub struct Hangup {
    heard_at: Instant,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Present,
    /// The input was read just after a pause of the gateway, and a hangup may be waiting behind it.
    Stale,
    Prompt,
    Late,
    Probed(Instant),
}

impl Hangup {
    pub fn new(now: Instant) -> Self {
        Self { heard_at: now, state: State::Present }
    }

    pub fn handle_input(&mut self, now: Instant, follows_pause: bool) {
        self.heard_at = now;
        if follows_pause && self.state == State::Present {
            self.state = State::Stale;
        }
    }

    /// The socket has been found to hold nothing more.
    pub fn handle_input_drained(&mut self) {
        if self.state == State::Stale {
            self.state = State::Present;
        }
    }

    pub fn handle_hangup(&mut self, now: Instant) {
        self.state = match self.state {
            State::Present if now - self.heard_at < MIN_WAIT => State::Prompt,
            State::Present | State::Stale => State::Late,
            earlier => earlier,
        };
    }

    /// Whether a reset would show that the client has given up.
    pub fn is_late(&self) -> bool {
        matches!(self.state, State::Late | State::Probed(_))
    }

    /// Whether the client has lately sent anything, and so may still be sending.
    pub fn is_talking(&self, now: Instant) -> bool {
        now - self.heard_at < MIN_WAIT
    }

    /// Whether to send a probe now. It says so once.
    pub fn take_probe(&mut self, now: Instant) -> bool {
        let is_due = self.state == State::Late;
        if is_due {
            self.state = State::Probed(now);
        }
        is_due
    }

    pub fn awaits_reset(&self, now: Instant) -> bool {
        matches!(self.state, State::Probed(at) if now - at < PROBE_WATCH_TIME)
    }

    /// Whether no further request may run yet.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        match self.state {
            State::Present | State::Prompt => false,
            State::Stale | State::Late => true,
            State::Probed(at) => at.elapsed() < PROBE_TIME,
        }
    }
}
