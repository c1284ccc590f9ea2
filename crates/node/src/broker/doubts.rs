//! The subscriptions that were answered although a home that publishers may ask again could not be reached (journal/2125).
//!
//! Its list lacks this node, and would mislead every publisher. So a subscriber is closed before it gets anything from that
//! home, and as soon as the map says anything new of the home. Until then the subscriber would only subscribe again in the
//! same doubt. But a home that the map calls up goes on answering publishers, and so is not waited for long (journal/2053).

use std::collections::{BTreeMap, BTreeSet};

use cluster::{MemberState, MonoTime, NodeId};

use super::peers::Peers;
use super::timers::DOUBT_TIMEOUT;
use crate::ConnId;

/// The subscriptions that one member has not been told of.
struct Doubt {
    conns: BTreeSet<ConnId>,
    /// When the first was answered, and what the map said of the member then.
    since: MonoTime,
    state: MemberState,
}

#[derive(Default)]
pub struct Doubts(BTreeMap<NodeId, Doubt>);

impl Doubts {
    pub fn add(&mut self, member: NodeId, conn: Option<ConnId>, peers: &Peers<'_>) {
        let Some(state) = peers.state_of(member) else { return };
        let first = Doubt { conns: BTreeSet::new(), since: peers.now, state };
        self.0.entry(member).or_insert(first).conns.extend(conn);
    }

    /// The connections to close, now that `peer` has shown that it runs.
    #[inline]
    pub fn take_for(&mut self, peer: NodeId) -> impl Iterator<Item = ConnId> + use<> {
        self.0.remove(&peer).into_iter().flat_map(|doubt| doubt.conns)
    }

    /// Adds the connections to `closing` whose doubt can last no longer.
    pub fn review(&mut self, closing: &mut Vec<ConnId>, peers: &Peers<'_>) {
        // A member that was dead before the subscription, and has stayed so, has published nothing since.
        self.0.retain(|&member, doubt| {
            doubt.state != MemberState::Dead || peers.state_of(member).is_some()
        });
        let settled = self.0.extract_if(.., |&member, doubt| {
            let is_overdue =
                doubt.state == MemberState::Up && peers.now - doubt.since >= DOUBT_TIMEOUT;
            is_overdue || peers.state_of(member) != Some(doubt.state) || peers.is_responsive(member)
        });
        closing.extend(settled.flat_map(|(_, doubt)| doubt.conns));
    }
}
