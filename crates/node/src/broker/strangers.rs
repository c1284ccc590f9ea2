//! The members that may not know that this node has joined (journal/1328).
//!
//! A member that was cut off at the time goes by an older map. It leaves this node out, both as a home and as a
//! publisher. So this node's subscribers are closed once that member is back, or has ended.

use std::collections::BTreeSet;

use cluster::timeouts::MAX_REPLACEMENT_TIMEOUT;
use cluster::{MemberState, MonoTime, NodeId};

use super::interests::Interests;
use super::peers::Peers;
use crate::transport::PubSubMessage;

#[derive(Default)]
pub struct Strangers {
    joined_at: Option<MonoTime>,
    silent: BTreeSet<NodeId>,
}

impl Strangers {
    /// Any of them may still be asked as a home, by members that go by an older map too.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.silent.iter().copied()
    }

    /// Returns whether one of them is back, or has ended.
    pub fn review(&mut self, interests: &Interests, peers: &Peers<'_>) -> bool {
        let is_silent = |node: &NodeId| peers.state_of(*node) == Some(MemberState::Silent);
        // The map takes this long at most to show who was cut off at the join.
        if peers.now - *self.joined_at.get_or_insert(peers.now) <= MAX_REPLACEMENT_TIMEOUT {
            let silent = peers.others().into_iter().filter(is_silent);
            self.silent.extend(silent.filter(|&node| interests.callers().all(|it| it != node)));
        }
        self.silent.extract_if(.., |node| !is_silent(node)).count() > 0
    }
}

/// The other side of the same (journal/1502). A message that goes to every member leaves out those that have joined in
/// a version which this node has yet to get. So they are told of a gap when they appear.
#[derive(Default)]
pub struct Broadcasts {
    /// When the latest was sent, and the members that need not be told.
    latest: Option<(MonoTime, Vec<NodeId>)>,
}

impl Broadcasts {
    /// The recipients of a message whose subscribers are unknown.
    pub fn begin(&mut self, peers: &Peers<'_>) -> Vec<NodeId> {
        self.latest.insert((peers.now, peers.others())).1.clone()
    }

    pub fn handle_map(&mut self, peers: &mut Peers<'_>) {
        // A node whose map is behind for longer than this is called silent, and is then a stranger.
        self.latest.take_if(|(at, _)| peers.now - *at > MAX_REPLACEMENT_TIMEOUT);
        let Some((_, known)) = &mut self.latest else { return };
        let former = std::mem::replace(known, peers.others());
        for &node in known.iter().filter(|node| former.binary_search(node).is_err()) {
            peers.send(node, PubSubMessage::Gap);
        }
    }
}
