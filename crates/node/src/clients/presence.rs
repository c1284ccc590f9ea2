//! Whether a client still waits for the write that it has sent (journal/732 and journal/1350).
//!
//! A client that times out closes its connection, and goes on with another. If its write ran after that, it would
//! undo later ones. But a client may also write and close at once, and that write must run. Neither a close nor a
//! silence tells the two apart. So a write is in doubt only on evidence that it has been held up:
//!
//! - its client waited for it, and hung up while it had yet to run; or
//! - the driver has seen the path to the client broken, so that the request may be an old one that TCP sends again.
//!
//! Such a write waits for a [`Probe`], and runs if its client is still there. That rests on the client's kernel
//! getting what the node sends, so the write does not run while an earlier reply is being sent again (journal/923).

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{ACKNOWLEDGE_SLACK, MAX_PROBE_TIME, REQUEST_HOLD_TIMEOUT};
pub use commands::MIN_PATIENCE;

/// What the two kernels may take over an urgent byte, besides two round trips.
const URGENT_BYTE_SLACK: Duration = Duration::from_millis(20);
/// TCP doubles what it sends in each round trip, so a few of them bring any pipeline that a node buffers.
const MAX_PROBE_EXTENSIONS: u8 = 8;
/// One round trip can bring many reads of this size, so they use no extension up.
const BULK_INPUT_BYTES: usize = 1 << 10;

/// What the driver sends a client to learn whether it is still there. Its program sees neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    /// TCP's acknowledgement, without its usual delay. After a loss, the client's kernel sends one packet,
    /// and keeps a hangup back until that is acknowledged.
    Acknowledge,
    /// A byte of TCP's urgent data, for a client that has hung up. A closed socket answers it with a reset.
    /// One that has only shut down its sending side skips it.
    UrgentByte,
}

/// What TCP says of a connection that has just been probed.
#[derive(Clone, Copy, Debug)]
pub struct ProbeOutcome {
    /// The shortest that the connection has had.
    pub round_trip: Duration,
    /// Whether an earlier reply has timed out, and has still not been acknowledged.
    pub is_reply_lost: bool,
}

#[derive(Default)]
pub struct Presence {
    /// When the connection was made, or last brought input.
    heard_at: MonoTime,
    /// Until when input, or a hangup, may come from a client that has given up.
    suspect_until: MonoTime,
    may_have_given_up: bool,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Present,
    /// A write must wait for a probe.
    InDoubt(Probe),
    /// The driver has been asked for the probe.
    Requested(Probe),
    Probing {
        until: MonoTime,
        wait: Duration,
        extensions_left: u8,
        latest_end: MonoTime,
    },
}

impl Presence {
    pub fn new(now: MonoTime) -> Self {
        Self { heard_at: now, ..Self::default() }
    }

    /// What the connection brings `until` then may have been held up on its way.
    pub fn handle_delay(&mut self, until: MonoTime) {
        self.suspect_until = self.suspect_until.max(until);
    }

    #[inline]
    fn is_suspect(&self, now: MonoTime) -> bool {
        now < self.suspect_until
    }

    #[inline]
    pub fn handle_input(&mut self, bytes: usize, now: MonoTime) {
        self.heard_at = now;
        let is_suspect = self.is_suspect(now);
        match &mut self.state {
            State::Present if is_suspect => {
                self.state = State::InDoubt(Probe::Acknowledge);
            }
            // A hangup would be behind this input too.
            State::Probing { until, wait, extensions_left, latest_end } if *extensions_left > 0 => {
                *until = (now + *wait).min(*latest_end);
                *extensions_left -= u8::from(bytes < BULK_INPUT_BYTES);
            }
            _ => {}
        }
    }

    /// Every request that has arrived has run.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        // The socket may still hold input from before the hangup.
        if !matches!(self.state, State::Present | State::InDoubt(Probe::UrgentByte)) {
            self.state = State::Present;
        }
    }

    /// If a complete request has yet to run, `unanswered_since` is when the oldest unanswered one arrived.
    pub fn handle_hangup(&mut self, unanswered_since: Option<MonoTime>, now: MonoTime) {
        let has_waited =
            unanswered_since.is_some_and(|since| now - since.min(self.heard_at) >= MIN_PATIENCE);
        if has_waited {
            self.handle_delay(now + MIN_PATIENCE);
        }
        if self.is_suspect(now) {
            self.may_have_given_up = true;
            self.state = State::InDoubt(Probe::UrgentByte);
        }
    }

    /// Whether the client's hangup came with evidence that its requests were held up.
    pub fn may_have_given_up(&self) -> bool {
        self.may_have_given_up
    }

    #[inline]
    pub fn is_in_doubt(&self, now: MonoTime) -> bool {
        match self.state {
            State::Present => false,
            State::InDoubt(_) | State::Requested(_) => true,
            State::Probing { until, .. } => now < until,
        }
    }

    /// When a write that is in doubt may run, unless the probe has yet to be sent.
    pub fn deadline(&self) -> Option<MonoTime> {
        match self.state {
            State::Probing { until, .. } => Some(until),
            _ => None,
        }
    }

    /// A write is in doubt. Returns the probe to send for it, once.
    pub fn request_probe(&mut self) -> Option<Probe> {
        let State::InDoubt(probe) = self.state else { return None };
        self.state = State::Requested(probe);
        Some(probe)
    }

    pub fn handle_probe_sent(&mut self, outcome: ProbeOutcome, now: MonoTime) {
        let wait_with = |slack| MAX_PROBE_TIME.min(2 * outcome.round_trip + slack);
        let wait = match self.state {
            // That outlasts the write, which is refused unless the reply gets through and brings a reset first.
            State::Requested(_) if outcome.is_reply_lost => 2 * REQUEST_HOLD_TIMEOUT,
            State::Requested(Probe::UrgentByte) => wait_with(URGENT_BYTE_SLACK),
            State::Requested(_) => wait_with(ACKNOWLEDGE_SLACK),
            _ => return,
        };
        let latest_end = now + wait.max(MAX_PROBE_TIME);
        self.state = State::Probing {
            until: now + wait,
            wait,
            extensions_left: MAX_PROBE_EXTENSIONS,
            latest_end,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(1);
    const CLEAR: ProbeOutcome = ProbeOutcome { round_trip: ROUND_TRIP, is_reply_lost: false };

    #[test]
    fn a_write_behind_a_broken_path_waits_for_a_hangup_that_is_a_round_trip_behind_it() {
        let (mut presence, arrival) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_delay(arrival + Duration::from_secs(1));
        presence.handle_input(1, arrival);
        assert_eq!(presence.request_probe(), Some(Probe::Acknowledge));
        presence.handle_probe_sent(CLEAR, arrival);
        assert!(presence.is_in_doubt(arrival + ROUND_TRIP));
        assert!(!presence.is_in_doubt(arrival + 3 * ROUND_TRIP));

        presence.handle_hangup(Some(arrival), arrival + ROUND_TRIP);
        assert!(presence.is_in_doubt(arrival + 3 * ROUND_TRIP));
        assert_eq!(presence.request_probe(), Some(Probe::UrgentByte));
    }

    #[test]
    fn input_that_is_just_behind_a_late_read_is_as_doubtful() {
        for (gap, is_doubtful) in [(ROUND_TRIP, true), (MIN_PATIENCE, false)] {
            let (mut presence, arrival) = (Presence::new(MonoTime(7)), MonoTime(5_000_000));
            presence.handle_delay(arrival + MIN_PATIENCE);
            presence.handle_input(1, arrival);
            presence.handle_input_drained();
            presence.handle_input(1, arrival + gap);
            assert_eq!(presence.is_in_doubt(arrival + gap), is_doubtful);
        }
    }

    #[test]
    fn a_hangup_after_a_silence_raises_doubt_only_if_a_request_has_waited_through_it() {
        for has_waiting_request in [false, true] {
            let (mut presence, later) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
            presence.handle_hangup(has_waiting_request.then_some(later), later);
            presence.handle_input(1, later);
            assert_eq!(presence.is_in_doubt(later), has_waiting_request);
        }
    }
}
