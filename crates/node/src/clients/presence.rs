//! Whether a client still waits for the write that it has sent (journal/732 and journal/930).
//!
//! A client that times out closes its connection, and goes on with another. Its kernel keeps sending the
//! request, with the hangup behind it. Such a write arrives after a silence, and would undo later ones. So
//! every write that follows a silence first waits for a [`Probe`].
//!
//! That rests on the client's kernel getting what the node sends. So no such write runs while an earlier reply
//! is being sent again: the client may have closed before that reply, and a probe would wait behind it (journal/923).

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;

/// Linux sends a lost packet again no sooner than this.
const MIN_SILENCE: Duration = Duration::from_millis(200);
/// Looking for a hangup that has yet to arrive costs a write two round trips. Many healthy connections are
/// silent for less than this, and few clients time out sooner.
const LONG_SILENCE: Duration = Duration::from_secs(1);
/// What the two kernels may take over a probe, besides two round trips.
const ACKNOWLEDGE_SLACK: Duration = Duration::from_micros(200);
const URGENT_BYTE_SLACK: Duration = Duration::from_millis(20);
const MAX_PROBE_TIME: Duration = Duration::from_millis(500);
/// TCP doubles what it sends in each round trip, so a few of them bring any pipeline that a node buffers.
const MAX_PROBE_EXTENSIONS: u8 = 8;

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
    /// When the last silence ended.
    resumed_at: MonoTime,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Present,
    /// The input came after a silence. It is in doubt only if a hangup shows before it has run.
    Resumed,
    /// Input that followed a long silence has run with no probe, since it had no write. If it was delayed, the
    /// rest of its pipeline is just behind.
    Unprobed,
    /// A write must wait for a probe.
    InDoubt(Probe),
    /// The driver has been asked for the probe.
    Requested(Probe),
    Probing {
        until: MonoTime,
        wait: Duration,
        extensions_left: u8,
    },
}

impl Presence {
    pub fn new(now: MonoTime) -> Self {
        Self { heard_at: now, resumed_at: now, state: State::Present }
    }

    /// The connection was made this long before it was accepted.
    pub fn backdate(&mut self, by: Duration) {
        self.heard_at = MonoTime(self.heard_at.0.saturating_sub(by.as_micros() as u64));
    }

    #[inline]
    pub fn handle_input(&mut self, now: MonoTime) {
        let heard_at = std::mem::replace(&mut self.heard_at, now);
        if self.state != State::Present || now - heard_at >= MIN_SILENCE {
            self.handle_doubtful_input(heard_at, now);
        }
    }

    fn handle_doubtful_input(&mut self, heard_at: MonoTime, now: MonoTime) {
        let silence = now - heard_at;
        if self.state == State::Unprobed {
            let is_just_behind = now - self.resumed_at < MIN_SILENCE;
            self.state =
                if is_just_behind { State::InDoubt(Probe::Acknowledge) } else { State::Present };
        }
        if self.state == State::Present {
            self.resumed_at = now;
        }
        match &mut self.state {
            State::Present if silence < MIN_SILENCE => {}
            // The hangup has shown ahead of the input.
            State::InDoubt(_) | State::Requested(_) => {}
            _ if silence >= LONG_SILENCE => self.state = State::InDoubt(Probe::Acknowledge),
            State::Present => self.state = State::Resumed,
            // A hangup would be behind this input too.
            State::Probing { until, wait, extensions_left } if *extensions_left > 0 => {
                *until = now + *wait;
                *extensions_left -= 1;
            }
            _ => {}
        }
    }

    /// Every request that has arrived has run.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        self.state = match self.state {
            State::InDoubt(Probe::Acknowledge) | State::Unprobed => State::Unprobed,
            // The socket may still hold input from before the hangup.
            State::InDoubt(Probe::UrgentByte) => self.state,
            _ => State::Present,
        };
    }

    pub fn handle_hangup(&mut self, now: MonoTime) {
        if self.state == State::Unprobed && now - self.resumed_at >= MIN_SILENCE {
            self.state = State::Present;
        }
        if self.state != State::Present || now - self.heard_at >= MIN_SILENCE {
            self.state = State::InDoubt(Probe::UrgentByte);
        }
    }

    #[inline]
    pub fn is_in_doubt(&self, now: MonoTime) -> bool {
        match self.state {
            State::Present | State::Resumed | State::Unprobed => false,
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
        self.state =
            State::Probing { until: now + wait, wait, extensions_left: MAX_PROBE_EXTENSIONS };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(1);
    const CLEAR: ProbeOutcome = ProbeOutcome { round_trip: ROUND_TRIP, is_reply_lost: false };

    #[test]
    fn a_write_after_a_long_silence_waits_for_a_hangup_that_is_a_round_trip_behind_it() {
        let (mut presence, arrival) = (Presence::new(MonoTime(0)), MonoTime(0) + LONG_SILENCE);
        presence.handle_input(arrival);
        assert_eq!(presence.request_probe(), Some(Probe::Acknowledge));
        presence.handle_probe_sent(CLEAR, arrival);
        assert!(presence.is_in_doubt(arrival + ROUND_TRIP));
        assert!(!presence.is_in_doubt(arrival + 3 * ROUND_TRIP));

        presence.handle_hangup(arrival + ROUND_TRIP);
        assert!(presence.is_in_doubt(arrival + 3 * ROUND_TRIP));
        assert_eq!(presence.request_probe(), Some(Probe::UrgentByte));
    }

    #[test]
    fn input_that_is_just_behind_a_late_read_is_as_doubtful() {
        for (gap, is_doubtful) in [(ROUND_TRIP, true), (MIN_SILENCE, false)] {
            let (mut presence, arrival) = (Presence::new(MonoTime(7)), MonoTime(7) + LONG_SILENCE);
            presence.handle_input(arrival);
            presence.handle_input_drained();
            presence.handle_input(arrival + gap);
            assert_eq!(presence.is_in_doubt(arrival + gap), is_doubtful);
        }
    }
}
