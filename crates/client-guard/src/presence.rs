//! Whether a client still waits for the write that it has sent (journal/732 and journal/1350).
//!
//! A client that times out closes its connection, and goes on with another. If its write ran after that, it would
//! undo later ones. But a client may also write and close at once, and that write must run. Neither a close nor a
//! silence tells the two apart. So a write is in doubt only on evidence that it has been held up:
//!
//! - its client waited for it, and hung up while a fault kept it from running; or
//! - the driver has seen the path to the client broken, so that the request may be an old one that TCP sends again.
//!
//! A wait that needs no fault, such as one for a lock, is no evidence (journal/2150).
//!
//! A write that is in doubt waits for a [`Probe`], and runs if its client is still there. That rests on the client's kernel
//! getting what the node sends, so the write does not run while an earlier reply is being sent again (journal/923). A client
//! that has hung up counts as still there only once its kernel has acknowledged the probe (journal/3505).

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{ACKNOWLEDGE_SLACK, MAX_PROBE_TIME, REQUEST_HOLD_TIMEOUT};

use crate::resends::MIN_PATIENCE;

/// What the two kernels may take over an urgent byte, besides two round trips.
const URGENT_BYTE_SLACK: Duration = Duration::from_millis(20);
/// How often the driver looks for the acknowledgement of an urgent byte, which a kernel may delay by 40 ms.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(10);
/// A client that writes and closes at once has closed by then. Its close shows that the path works only if it comes
/// before the probe.
const CLOSE_TIME: Duration = Duration::from_millis(3);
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
    /// Nothing. The driver only looks whether the urgent byte has been acknowledged, since it may have been lost.
    Receipt,
}

/// What TCP says of a connection that has just been probed.
#[derive(Clone, Copy, Debug)]
pub struct ProbeOutcome {
    /// The shortest that the connection has had.
    pub round_trip: Duration,
    /// Whether an earlier reply has timed out, and has still not been acknowledged.
    pub is_reply_lost: bool,
    /// Whether the connection stands, and the client's kernel has acknowledged all that has been sent.
    pub is_all_received: bool,
}

/// What is known of a connection when its client hangs up.
#[derive(Clone, Copy, Default)]
pub struct Hangup {
    /// Whether the kernel got it long after the last request, which may be unread.
    pub has_waited: bool,
    /// When the oldest unanswered request arrived, if there is one.
    pub unanswered_since: Option<MonoTime>,
    /// Whether a complete request has yet to run.
    pub has_waiting_request: bool,
}

/// What is known of whether one connection's client still waits.
#[derive(Default)]
pub struct Presence {
    /// When the connection was made, or last brought input.
    heard_at: MonoTime,
    /// When its client was last kept waiting with no fault.
    excused_at: MonoTime,
    /// Until when input, or a hangup, may come from a client that has given up.
    suspect_until: MonoTime,
    may_have_given_up: bool,
    has_seen_fault: bool,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Present,
    /// A write must wait for a probe, which is sent no sooner than this.
    InDoubt(Probe, MonoTime),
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
    /// That of a client which has just connected.
    pub fn new(now: MonoTime) -> Self {
        Self { heard_at: now, ..Self::default() }
    }

    /// What the connection brings `until` then may have been held up on its way.
    pub fn handle_delay(&mut self, until: MonoTime) {
        self.suspect_until = self.suspect_until.max(until);
    }

    /// Nothing that the connection brings `from` then on has been held up by the delays so far.
    pub fn handle_working_path(&mut self, from: MonoTime) {
        self.suspect_until = self.suspect_until.min(from);
    }

    /// The client's wait `until` then is no sign of a fault.
    pub fn excuse_wait(&mut self, until: MonoTime) {
        self.excused_at = self.excused_at.max(until);
    }

    #[inline]
    fn is_suspect(&self, now: MonoTime) -> bool {
        now < self.suspect_until
    }

    /// So many bytes have arrived.
    #[inline]
    pub fn handle_input(&mut self, bytes: usize, now: MonoTime) {
        self.heard_at = now;
        self.has_seen_fault |= self.may_have_given_up;
        let is_suspect = self.is_suspect(now);
        match &mut self.state {
            State::Present if is_suspect => {
                self.state = State::InDoubt(Probe::Acknowledge, now + CLOSE_TIME);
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
        if !matches!(
            self.state,
            State::Present | State::InDoubt(Probe::UrgentByte | Probe::Receipt, _)
        ) {
            self.state = State::Present;
        }
    }

    /// For how long the client has been kept waiting for a request that has been unanswered `since` then.
    fn wait_of(&self, since: MonoTime, now: MonoTime) -> Duration {
        now - since.min(self.heard_at).max(self.excused_at)
    }

    /// The client has closed its side.
    pub fn handle_hangup(&mut self, hangup: Hangup, now: MonoTime) {
        let is_long_ago = |at: MonoTime| now - at.max(self.excused_at) >= MIN_PATIENCE;
        let is_overdue =
            hangup.unanswered_since.is_some_and(|at| self.wait_of(at, now) >= MIN_PATIENCE);
        let has_waited = hangup.has_waited && is_long_ago(MonoTime::default());
        self.has_seen_fault =
            self.is_suspect(now) || is_overdue || (has_waited && hangup.unanswered_since.is_some());
        if has_waited || (is_overdue && hangup.has_waiting_request) {
            self.handle_delay(now + MIN_PATIENCE);
        }
        if self.is_suspect(now) {
            self.may_have_given_up = true;
            self.state = State::InDoubt(Probe::UrgentByte, now);
        }
    }

    /// Whether the client has hung up on a broken path, or on a request that a fault has left unanswered.
    #[inline]
    pub fn has_seen_fault(&self) -> bool {
        self.has_seen_fault
    }

    /// Whether the client's hangup came with evidence that its requests were held up.
    pub fn may_have_given_up(&self) -> bool {
        self.may_have_given_up
    }

    /// Whether a write must wait for a probe, or for the answer to one.
    #[inline]
    pub fn is_in_doubt(&self, now: MonoTime) -> bool {
        match self.state {
            State::Present => false,
            State::InDoubt(..) | State::Requested(_) => true,
            State::Probing { until, .. } => now < until,
        }
    }

    /// When a write that is in doubt should be tried again, unless it awaits the driver.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
        match self.state {
            State::Probing { until, .. } => Some(until),
            State::InDoubt(_, from) if now < from => Some(from),
            _ => None,
        }
    }

    /// A write is in doubt. Returns the probe to send for it, once.
    pub fn request_probe(&mut self, now: MonoTime) -> Option<Probe> {
        let State::InDoubt(probe, from) = self.state else { return None };
        if now < from {
            return None;
        }
        self.state = State::Requested(probe);
        Some(probe)
    }

    /// The driver has sent the probe that was requested.
    pub fn handle_probe_sent(&mut self, outcome: ProbeOutcome, now: MonoTime) {
        let wait_with = |slack| MAX_PROBE_TIME.min(2 * outcome.round_trip + slack);
        let wait = match self.state {
            // That outlasts the write, which is refused unless the reply gets through and brings a reset first.
            State::Requested(Probe::Acknowledge) if outcome.is_reply_lost => {
                2 * REQUEST_HOLD_TIMEOUT
            }
            State::Requested(Probe::UrgentByte) => {
                self.state = State::InDoubt(Probe::Receipt, now + wait_with(URGENT_BYTE_SLACK));
                return;
            }
            State::Requested(Probe::Receipt) if !outcome.is_all_received => {
                self.state = State::InDoubt(Probe::Receipt, now + RECEIPT_INTERVAL);
                return;
            }
            State::Requested(Probe::Receipt) => Duration::ZERO,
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
    const CLEAR: ProbeOutcome =
        ProbeOutcome { round_trip: ROUND_TRIP, is_reply_lost: false, is_all_received: true };

    fn hangup_with(waiting_since: Option<MonoTime>) -> Hangup {
        let has_waiting_request = waiting_since.is_some();
        Hangup { has_waited: false, unanswered_since: waiting_since, has_waiting_request }
    }

    #[test]
    fn a_wait_that_needs_no_fault_raises_no_doubt() {
        let (mut presence, later) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.excuse_wait(later);
        let hangup = Hangup { has_waited: true, ..hangup_with(Some(MonoTime(0))) };
        presence.handle_hangup(hangup, later + ROUND_TRIP);
        assert!(!presence.is_in_doubt(later + ROUND_TRIP) && !presence.has_seen_fault());
    }

    #[test]
    fn the_close_of_an_idle_connection_is_a_fault_only_if_input_lies_behind_it() {
        let (mut presence, later) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_hangup(Hangup { has_waited: true, ..Hangup::default() }, later);
        assert!(!presence.has_seen_fault());
        presence.handle_input(1, later);
        assert!(presence.has_seen_fault());
    }

    #[test]
    fn a_write_behind_a_broken_path_waits_for_a_hangup_that_is_a_round_trip_behind_it() {
        let (mut presence, arrival) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_delay(arrival + Duration::from_secs(1));
        presence.handle_input(1, arrival);
        assert_eq!(presence.request_probe(arrival), None);
        let arrival = arrival + CLOSE_TIME;
        assert_eq!(presence.request_probe(arrival), Some(Probe::Acknowledge));
        presence.handle_probe_sent(CLEAR, arrival);
        assert!(presence.is_in_doubt(arrival + ROUND_TRIP));
        assert!(!presence.is_in_doubt(arrival + 3 * ROUND_TRIP));

        presence.handle_hangup(hangup_with(Some(arrival)), arrival + ROUND_TRIP);
        assert!(presence.is_in_doubt(arrival + 3 * ROUND_TRIP));
        assert_eq!(presence.request_probe(arrival + ROUND_TRIP), Some(Probe::UrgentByte));
    }

    #[test]
    fn a_client_that_has_hung_up_is_in_doubt_until_it_acknowledges_the_urgent_byte() {
        let (mut presence, mut now) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_hangup(hangup_with(Some(MonoTime(0))), now);
        let lost = ProbeOutcome { is_all_received: false, ..CLEAR };
        for (probe, outcome) in
            [(Probe::UrgentByte, lost), (Probe::Receipt, lost), (Probe::Receipt, CLEAR)]
        {
            assert!(presence.is_in_doubt(now));
            assert_eq!(presence.request_probe(now), Some(probe));
            presence.handle_probe_sent(outcome, now);
            now = presence.deadline(now).unwrap();
        }
        assert!(!presence.is_in_doubt(now));
    }

    /// Nothing answers a bare acknowledgement, so its loss looks like a client that is still there (journal/4025).
    #[test]
    #[should_panic(expected = "silence has ended the doubt")]
    fn known_bug_a_late_write_runs_if_its_acknowledgement_is_lost_too() {
        let (mut presence, arrival) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_delay(arrival + Duration::from_secs(1));
        presence.handle_input(1, arrival);
        let sent_at = arrival + CLOSE_TIME;
        presence.request_probe(sent_at);
        presence.handle_probe_sent(CLEAR, sent_at);
        assert!(presence.is_in_doubt(sent_at + 10 * ROUND_TRIP), "silence has ended the doubt");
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
            presence.handle_hangup(hangup_with(has_waiting_request.then_some(later)), later);
            presence.handle_input(1, later);
            assert_eq!(presence.is_in_doubt(later), has_waiting_request);
        }
    }
}
