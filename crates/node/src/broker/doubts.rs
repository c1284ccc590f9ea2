//! The subscriptions that were answered although a home could not be told of them (journal/1328).
//!
//! That home may be leaving this node out of its answers to publishers, so the subscribers must be closed. That waits
//! until the home is back or has ended, since until then they would only subscribe again in the same doubt.

use std::collections::{BTreeMap, BTreeSet};

use cluster::NodeId;

use super::peers::Peers;
use crate::ConnId;

#[derive(Default)]
pub struct Doubts(BTreeMap<NodeId, BTreeSet<ConnId>>);

impl Doubts {
    pub fn add(&mut self, home: NodeId, conn: Option<ConnId>, peers: &Peers<'_>) {
        if !peers.has_ended(home) {
            self.0.entry(home).or_default().extend(conn);
        }
    }

    /// The connections to close, now that `peer` has shown that it runs.
    #[inline]
    pub fn take_for(&mut self, peer: NodeId) -> impl Iterator<Item = ConnId> + use<> {
        self.0.remove(&peer).into_iter().flatten()
    }

    /// Adds the connections to `closing` whose home is back, or has ended.
    pub fn review(&mut self, closing: &mut Vec<ConnId>, peers: &Peers<'_>) {
        let settled =
            self.0.extract_if(.., |&home, _| peers.has_ended(home) || peers.is_responsive(home));
        closing.extend(settled.flat_map(|(_, conns)| conns));
    }
}
