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
//! **Only an event ends a doubt** (journal/4025). The write waits until the client's kernel has acknowledged a [`Probe`],
//! which a closed socket answers with a reset. If neither comes, the write is refused at its deadline.

use std::time::Duration;

use cluster::MonoTime;

use crate::resends::MIN_PATIENCE;

/// How often the driver looks for the acknowledgement of an urgent byte, which a kernel may delay by 40 ms.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(5);
/// A client that writes and closes at once has closed by then. Its close shows that the path works only if it comes
/// before the probe.
const CLOSE_TIME: Duration = Duration::from_millis(3);

/// What the driver does to learn whether a client is still there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    /// It sends a byte of TCP's urgent data, which the client's program never sees. It does so only if all earlier output
    /// has been acknowledged, since TCP can mark only one such byte at a time.
    UrgentByte,
    /// It only looks whether that byte has been acknowledged.
    Receipt,
}

/// What TCP said of a connection as it was probed.
#[derive(Clone, Copy, Debug)]
pub struct ProbeOutcome {
    /// Whether the connection stood, and the client's kernel had acknowledged all that had been sent.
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

    /// The client's close shows that the path works, so the input before it has not been held up.
    pub fn handle_unasked_close(&mut self) {
        self.end_doubt();
    }

    fn end_doubt(&mut self) {
        self.suspect_until = MonoTime::default();
        self.state = State::Present;
    }

    /// The client's wait `until` then is no sign of a fault.
    pub fn excuse_wait(&mut self, until: MonoTime) {
        self.excused_at = self.excused_at.max(until);
    }

    #[inline]
    fn is_suspect(&self, now: MonoTime) -> bool {
        now < self.suspect_until
    }

    /// Input has arrived.
    #[inline]
    pub fn handle_input(&mut self, now: MonoTime) {
        self.heard_at = now;
        self.has_seen_fault |= self.may_have_given_up;
        if self.is_suspect(now) && (self.state == State::Present) {
            self.state = State::InDoubt(Probe::UrgentByte, now + CLOSE_TIME);
        }
    }

    /// Every request that has arrived has run.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        // After a hangup, the socket may still hold input from before it.
        if !self.may_have_given_up {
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
        if self.is_suspect(now) || self.is_in_doubt() {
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
    pub fn is_in_doubt(&self) -> bool {
        self.state != State::Present
    }

    /// When a write that is in doubt should be tried again, unless it awaits the driver.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
        match self.state {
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
        let State::Requested(probe) = self.state else { return };
        match probe {
            Probe::Receipt if outcome.is_all_received => self.end_doubt(),
            Probe::UrgentByte if outcome.is_all_received => {
                self.state = State::InDoubt(Probe::Receipt, now + RECEIPT_INTERVAL);
            }
            _ => self.state = State::InDoubt(probe, now + RECEIPT_INTERVAL),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(1);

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
        assert!(!presence.is_in_doubt() && !presence.has_seen_fault());
    }

    #[test]
    fn the_close_of_an_idle_connection_is_a_fault_only_if_input_lies_behind_it() {
        let (mut presence, later) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_hangup(Hangup { has_waited: true, ..Hangup::default() }, later);
        assert!(!presence.has_seen_fault());
        presence.handle_input(later);
        assert!(presence.has_seen_fault());
    }

    /// The client is in doubt through all of `probes`, each with whether all output has been acknowledged, and then no longer.
    fn assert_doubt_lasts(presence: &mut Presence, mut now: MonoTime, probes: &[(Probe, bool)]) {
        for &(probe, is_all_received) in probes {
            assert!(presence.is_in_doubt());
            now = presence.deadline(now).unwrap_or(now);
            assert_eq!(presence.request_probe(now), Some(probe));
            presence.handle_probe_sent(ProbeOutcome { is_all_received }, now);
        }
        assert!(!presence.is_in_doubt());
    }

    #[test]
    fn a_write_behind_a_broken_path_is_in_doubt_until_its_client_acknowledges_the_urgent_byte() {
        let (mut presence, arrival) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_delay(arrival + Duration::from_secs(10));
        presence.handle_input(arrival);
        assert_eq!(presence.request_probe(arrival), None);
        let probes = [
            &[(Probe::UrgentByte, false), (Probe::UrgentByte, true)][..],
            &[(Probe::Receipt, false); 200],
            &[(Probe::Receipt, true)],
        ];
        assert_doubt_lasts(&mut presence, arrival, &probes.concat());
        presence.handle_input(arrival + Duration::from_secs(2));
        assert!(!presence.is_in_doubt(), "one answer proves the path");
    }

    #[test]
    fn a_client_that_has_hung_up_is_in_doubt_until_it_acknowledges_the_urgent_byte() {
        let (mut presence, now) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
        presence.handle_hangup(hangup_with(Some(MonoTime(0))), now);
        let probes = [(Probe::UrgentByte, true), (Probe::Receipt, false), (Probe::Receipt, true)];
        assert_doubt_lasts(&mut presence, now, &probes);
    }

    #[test]
    fn input_that_is_just_behind_a_late_read_is_as_doubtful() {
        for (gap, is_doubtful) in [(ROUND_TRIP, true), (MIN_PATIENCE, false)] {
            let (mut presence, arrival) = (Presence::new(MonoTime(7)), MonoTime(5_000_000));
            presence.handle_delay(arrival + MIN_PATIENCE);
            presence.handle_input(arrival);
            presence.handle_input_drained();
            presence.handle_input(arrival + gap);
            assert_eq!(presence.is_in_doubt(), is_doubtful);
        }
    }

    #[test]
    fn a_hangup_after_a_silence_raises_doubt_only_if_a_request_has_waited_through_it() {
        for has_waiting_request in [false, true] {
            let (mut presence, later) = (Presence::new(MonoTime(0)), MonoTime(5_000_000));
            presence.handle_hangup(hangup_with(has_waiting_request.then_some(later)), later);
            presence.handle_input(later);
            assert_eq!(presence.is_in_doubt(), has_waiting_request);
        }
    }
}
