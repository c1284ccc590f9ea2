//! The subscriptions that were answered although a home could not be told of them (journal/1328).
//!
//! If that home has ended, they miss nothing. If it is only cut off, it may be leaving this node out of its answers to
//! publishers. Nobody can tell which for a while, so the subscribers are closed once it shows.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{MemberState, NodeId};

use super::peers::Peers;
use crate::ConnId;

#[derive(Default)]
pub struct Doubts(BTreeMap<NodeId, Doubt>);

#[derive(Default)]
struct Doubt {
    conns: BTreeSet<ConnId>,
    /// Whether the home's port was closed when it was last in the map.
    is_home_dead: bool,
}

impl Doubts {
    pub fn add(&mut self, home: NodeId, conn: Option<ConnId>) {
        self.0.entry(home).or_default().conns.extend(conn);
    }

    /// The connections to close, now that `peer` has shown that it runs.
    #[inline]
    pub fn take_for(&mut self, peer: NodeId) -> impl Iterator<Item = ConnId> + use<> {
        self.0.remove(&peer).into_iter().flat_map(|doubt| doubt.conns)
    }

    /// Adds the connections to `closing` whose home is back, or has been dropped with no sign that it has ended.
    pub fn review(&mut self, closing: &mut Vec<ConnId>, peers: &Peers<'_>) {
        self.0.retain(|&home, doubt| {
            let state = peers.state_of(home);
            doubt.is_home_dead = state.map_or(doubt.is_home_dead, |it| it == MemberState::Dead);
            let is_open = state.is_some() && !peers.is_responsive(home);
            if !is_open && !doubt.is_home_dead {
                closing.extend(&doubt.conns);
            }
            is_open
        });
    }
}
