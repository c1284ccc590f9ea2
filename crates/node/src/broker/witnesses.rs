//! Tells a node of a gap if the node that owed it messages has ended (journal/1329).
//!
//! A publisher is answered even though a subscriber's node is out of reach, since the message waits in a link. That
//! link ends with its process, and then neither side could tell the subscriber. So the sender names the nodes that it
//! owes messages to a few *witnesses* on other hosts.

use std::collections::BTreeSet;

use cluster::NodeId;

use super::peers::Peers;
use crate::transport::{Backlog, PubSubMessage};

/// So many may fail together with the sender, less one.
const WITNESS_COUNT: usize = 3;

/// The sender's part: those who know of its backlog for one node.
#[derive(Default)]
pub struct Witnesses(BTreeSet<NodeId>);

impl Witnesses {
    /// Tells further nodes of the backlog for `to`, unless enough that can be reached know of it.
    pub fn appoint(&mut self, to: NodeId, peers: &mut Peers<'_>) {
        let present = self.0.iter().filter(|&&node| peers.is_responsive(node)).count();
        let Some(missing) = WITNESS_COUNT.checked_sub(present).filter(|it| *it > 0) else { return };
        let mut candidates = peers.others();
        candidates
            .retain(|&node| node != to && !self.0.contains(&node) && peers.is_responsive(node));
        let host_of = |node| &peers.map.members[&node].profile.host;
        // The ids are random, so this spreads the work over the cluster.
        candidates
            .sort_by_key(|&node| (host_of(node) == host_of(peers.local), node.0 ^ peers.local.0));
        for node in candidates.into_iter().take(missing) {
            self.0.insert(node);
            peers.send(node, PubSubMessage::Backlog(Backlog { to, is_owed: true }));
        }
    }

    /// The backlog for `to` has been delivered, or that node has gone.
    pub fn dismiss(&mut self, to: NodeId, peers: &mut Peers<'_>) {
        for node in std::mem::take(&mut self.0) {
            if peers.state_of(node).is_some() {
                peers.send(node, PubSubMessage::Backlog(Backlog { to, is_owed: false }));
            }
        }
    }
}

/// A witness's part: each sender, with a node that it owes messages.
#[derive(Default)]
pub struct WitnessedBacklogs(BTreeSet<(NodeId, NodeId)>);

impl WitnessedBacklogs {
    pub fn handle_backlog(&mut self, sender: NodeId, Backlog { to, is_owed }: Backlog) {
        if is_owed {
            self.0.insert((sender, to));
        } else {
            self.0.remove(&(sender, to));
        }
    }

    pub fn review(&mut self, peers: &mut Peers<'_>) {
        let lost = Vec::from_iter(self.0.extract_if(.., |&(sender, _)| peers.has_ended(sender)));
        for (_, to) in lost {
            if to != peers.local && peers.state_of(to).is_some() {
                peers.send(to, PubSubMessage::Gap);
            }
        }
    }
}
