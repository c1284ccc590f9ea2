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

#[derive(Default)]
pub struct SilenceWatch {
    /// The peers that owe an answer. Most give it within a turn or two, so this is nearly always empty.
    questions: Vec<OpenQuestion>,
    /// When to ping each peer that was renewing its lease, unless it renews again.
    renewals_due: FxHashMap<NodeId, MonoTime>,
    /// The earliest of those times.
    first_renewal_due: Option<MonoTime>,
    /// When the first open question becomes overdue.
    first_answer_due: Option<MonoTime>,
    /// Whether a peer has become overdue since the last report.
    has_news: bool,
}

struct OpenQuestion {
    peer: NodeId,
    /// When the question was asked, or when the peer last acknowledged anything, if that is later.
    silent_since: MonoTime,
    is_overdue: bool,
}

impl SilenceWatch {
    pub fn handle_renewal(&mut self, peer: NodeId, outbox: &Outbox, now: MonoTime) {
        self.renewals_due.insert(peer, now + RENEWAL_INTERVAL + patience(outbox, peer));
        self.first_renewal_due = self.renewals_due.values().copied().min();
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

    #[inline]
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn report(&self, outbox: &Outbox, now: MonoTime) -> OverdueReport {
        let overdue = || self.questions.iter().filter(|it| it.is_overdue);
        OverdueReport {
            peers: overdue().map(|it| (it.peer, now - it.silent_since)).collect(),
            usual_wait: overdue().map(|it| outbox.usual_wait(it.peer)).max().unwrap_or_default(),
        }
    }

    fn ping_lapsed_owners(&mut self, outbox: &mut Outbox, now: MonoTime) {
        for (peer, _) in self.renewals_due.extract_if(|_, due| *due <= now) {
            outbox.send(peer, &PeerMessage::Ping);
        }
        self.first_renewal_due = self.renewals_due.values().copied().min();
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
