//! The subscriptions that were answered although a home could not be told of them (journal/1328).
//!
//! That home may be leaving this node out of its answers to publishers, so the subscribers must be closed. That waits
//! until the home is back or has ended, since until then they would only subscribe again in the same doubt.
//! But a home that the map calls up goes on answering publishers, and so is not waited for long (journal/2053).

use std::collections::{BTreeMap, BTreeSet};

use cluster::{MemberState, MonoTime, NodeId};

use super::peers::Peers;
use super::timers::DOUBT_TIMEOUT;
use crate::ConnId;

/// The subscriptions that one home has not been told of, and when the first was answered.
struct Doubt {
    conns: BTreeSet<ConnId>,
    since: MonoTime,
}

#[derive(Default)]
pub struct Doubts(BTreeMap<NodeId, Doubt>);

impl Doubts {
    pub fn add(&mut self, home: NodeId, conn: Option<ConnId>, peers: &Peers<'_>) {
        if !peers.has_ended(home) {
            let first = Doubt { conns: BTreeSet::new(), since: peers.now };
            self.0.entry(home).or_insert(first).conns.extend(conn);
        }
    }

    /// The connections to close, now that `peer` has shown that it runs.
    #[inline]
    pub fn take_for(&mut self, peer: NodeId) -> impl Iterator<Item = ConnId> + use<> {
        self.0.remove(&peer).into_iter().flat_map(|doubt| doubt.conns)
    }

    /// Adds the connections to `closing` whose home is back, has ended, or is waited for no longer.
    pub fn review(&mut self, closing: &mut Vec<ConnId>, peers: &Peers<'_>) {
        let settled = self.0.extract_if(.., |&home, doubt| {
            let is_up = peers.state_of(home) == Some(MemberState::Up);
            let is_overdue = is_up && peers.now - doubt.since >= DOUBT_TIMEOUT;
            is_overdue || peers.has_ended(home) || peers.is_responsive(home)
        });
        closing.extend(settled.flat_map(|(_, doubt)| doubt.conns));
    }
}
