//! Notices within milliseconds that a peer has fallen silent (`journal/880`).
//!
//! Leases are already a heartbeat. An owner with clients asks its parities for a grant every 20 ms, so it
//! misses an answer, and they miss a renewal. A parity then sends a ping, since the owner may only have
//! run out of clients. A peer is *overdue* once a question has waited for a few usual waits, with nothing
//! at all acknowledged meanwhile. A queue delays every answer, but does not stop them.
//!
//! This is only a hint, which prompts the controllers to call the roll of the peer's host.

use std::time::Duration;

use cluster::timeouts::{MIN_OVERDUE_WAIT, REPLACEMENT_TIMEOUT};
use cluster::{MonoTime, NodeId, OverdueReport};
use lease::RENEWAL_INTERVAL;
use rustc_hash::FxHashMap;

use super::{Outbox, PeerMessage};

/// An answer is overdue after [`MIN_OVERDUE_WAIT`] and this many usual waits.
const USUAL_WAITS: u32 = 2;
/// An owner that has let this many renewals in a row lapse has few clients. To ping it after each would
/// double what those cost (`journal/1070`).
const MAX_LAPSES: u8 = 3;

#[derive(Default)]
pub struct SilenceWatch {
    /// The peers that owe an answer. Most give it within a turn or two, so this is nearly always empty.
    questions: Vec<OpenQuestion>,
    /// The peers that have asked for a lease.
    renewals: FxHashMap<NodeId, Renewal>,
    /// When the first of them is to be pinged.
    first_renewal_due: Option<MonoTime>,
    /// When the first open question becomes overdue.
    first_answer_due: Option<MonoTime>,
    /// Whether a peer has become overdue since the last report.
    has_news: bool,
}

#[derive(Default)]
struct Renewal {
    /// When the next is overdue.
    due: MonoTime,
    /// Whether the peer is to be pinged then.
    is_watched: bool,
    /// How many in a row have come only after they were overdue.
    lapses: u8,
}

struct OpenQuestion {
    peer: NodeId,
    /// When the question was asked, or when the peer last acknowledged anything, if that is later.
    silent_since: MonoTime,
    is_overdue: bool,
}

impl SilenceWatch {
    pub fn handle_renewal(&mut self, peer: NodeId, outbox: &Outbox, now: MonoTime) {
        let renewal = self.renewals.entry(peer).or_default();
        renewal.lapses = if now < renewal.due { 0 } else { renewal.lapses.saturating_add(1) };
        renewal.due = now + RENEWAL_INTERVAL + patience(outbox, peer);
        renewal.is_watched = renewal.lapses < MAX_LAPSES;
        self.find_first_renewal();
    }

    /// Forgets a peer that the map has dropped.
    pub fn forget(&mut self, peer: NodeId) {
        self.renewals.remove(&peer);
        self.questions.retain(|it| it.peer != peer);
    }

    /// Sends the pings that are due, and looks for answers. A peer that is not `is_connected` may only be
    /// waiting for a handshake.
    #[inline]
    pub fn handle_turn(
        &mut self,
        outbox: &mut Outbox,
        is_connected: impl Fn(NodeId) -> bool,
        now: MonoTime,
    ) {
        if self.first_renewal_due.is_some_and(|due| due <= now) {
            self.ping_lapsed_owners(outbox, now);
        }
        if outbox.has_new_questions() || !self.questions.is_empty() {
            self.review_questions(outbox, is_connected, now);
        }
    }

    #[inline]
    pub fn deadline(&self) -> Option<MonoTime> {
        self.first_renewal_due.into_iter().chain(self.first_answer_due).min()
    }

    /// Has the controllers told once more, if `peer` is still overdue.
    pub fn report_again(&mut self, peer: NodeId) {
        self.has_news |= self.questions.iter().any(|it| it.peer == peer && it.is_overdue);
    }

    #[inline]
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn report(
        &self,
        counts: impl Fn(NodeId) -> bool,
        outbox: &Outbox,
        now: MonoTime,
    ) -> OverdueReport {
        let overdue = || self.questions.iter().filter(|it| it.is_overdue && counts(it.peer));
        OverdueReport {
            peers: overdue().map(|it| (it.peer, now - it.silent_since)).collect(),
            usual_wait: overdue().map(|it| outbox.usual_wait(it.peer)).max().unwrap_or_default(),
        }
    }

    fn ping_lapsed_owners(&mut self, outbox: &mut Outbox, now: MonoTime) {
        for (&peer, renewal) in &mut self.renewals {
            if renewal.is_watched && renewal.due <= now {
                renewal.is_watched = false;
                outbox.send(peer, &PeerMessage::Ping);
            }
        }
        self.find_first_renewal();
    }

    fn find_first_renewal(&mut self) {
        let watched = self.renewals.values().filter(|it| it.is_watched);
        self.first_renewal_due = watched.map(|it| it.due).min();
    }

    fn review_questions(
        &mut self,
        outbox: &mut Outbox,
        is_connected: impl Fn(NodeId) -> bool,
        now: MonoTime,
    ) {
        for peer in outbox.take_new_questions() {
            self.questions.retain(|it| it.peer != peer);
            self.questions.push(OpenQuestion { peer, silent_since: now, is_overdue: false });
        }
        self.first_answer_due = None;
        self.questions.retain_mut(|question| {
            if !is_connected(question.peer) {
                return false;
            }
            let stream = &outbox.queue(question.peer).stream;
            let progress_at = stream.waiting_since().unwrap_or_default();
            question.silent_since = question.silent_since.max(progress_at);
            // A longer silence is a stall, which heartbeats report.
            if !stream.answers.is_waiting() || now - question.silent_since > REPLACEMENT_TIMEOUT {
                return false;
            }
            let due = question.silent_since + patience(outbox, question.peer);
            let was_overdue = question.is_overdue;
            question.is_overdue = due <= now;
            self.has_news |= question.is_overdue && !was_overdue;
            if !question.is_overdue {
                self.first_answer_due = Some(self.first_answer_due.map_or(due, |it| it.min(due)));
            }
            true
        });
    }
}

fn patience(outbox: &Outbox, peer: NodeId) -> Duration {
    MIN_OVERDUE_WAIT + USUAL_WAITS * outbox.usual_wait(peer)
}

#[cfg(test)]
mod tests {
    use testkit::samples::node_id;

    use super::*;
    use crate::memory::limits::NodeLimits;

    #[test]
    fn an_owner_is_watched_unless_its_renewals_keep_lapsing() {
        let (mut watch, mut now) = (SilenceWatch::default(), MonoTime(0));
        let outbox = Outbox::new(node_id(0), NodeLimits::real(None), now);
        let is_watched = [100, 100, 100, 100, 21, 100].map(|gap_ms| {
            now = now + Duration::from_millis(gap_ms);
            watch.handle_renewal(node_id(1), &outbox, now);
            watch.deadline().is_some()
        });
        assert_eq!(is_watched, [true, true, false, false, true, true]);
    }
}
