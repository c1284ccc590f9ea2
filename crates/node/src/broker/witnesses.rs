//! Tells a node of a gap if the node that owed it messages has ended (journal/1329).
//!
//! A publisher is answered even though a subscriber's node is out of reach, since the message waits in a link. That
//! link ends with its process, and then neither side could tell the subscriber. So the sender names the nodes that it
//! owes messages to a few *witnesses* on other hosts, and answers once they know.

use std::collections::{BTreeMap, BTreeSet};

use cluster::NodeId;

use super::peers::Peers;
use crate::transport::{Backlog, PubSubMessage};

/// All but one of them may fail together with the sender.
const WITNESS_COUNT: usize = 3;
/// The number of a question to a witness has this bit, which that of no lookup has.
const QUESTION_BIT: u64 = 1 << 63;

/// The sender's part: those who have been told of its backlog for one node.
#[derive(Default)]
pub struct Witnesses {
    /// Each has the question that followed the news, until it has answered that.
    told: BTreeMap<NodeId, Option<u64>>,
}

impl Witnesses {
    /// Tells further nodes of the backlog for `to`, unless enough that can be reached have been told.
    pub fn appoint(&mut self, to: NodeId, latest_question: &mut u64, peers: &mut Peers<'_>) {
        let present = self.told.keys().filter(|&&node| peers.is_responsive(node)).count();
        let Some(missing) = WITNESS_COUNT.checked_sub(present).filter(|it| *it > 0) else { return };
        let mut candidates = peers.others();
        candidates.retain(|&node| {
            node != to && !self.told.contains_key(&node) && peers.is_responsive(node)
        });
        // The ids are random, so this spreads the work over the cluster.
        candidates.sort_by_key(|node| node.0 ^ peers.local.0);
        let map = peers.map;
        let host_of = |node| map.members.get(&node).map(|member| &member.profile.host);
        for _ in 0..missing.min(candidates.len()) {
            let is_on_new_host = |&node: &NodeId| {
                self.told.keys().chain([&peers.local]).all(|&other| host_of(other) != host_of(node))
            };
            let node = candidates.remove(candidates.iter().position(is_on_new_host).unwrap_or(0));
            *latest_question += 1;
            let question = QUESTION_BIT | *latest_question;
            self.told.insert(node, Some(question));
            peers.send(node, PubSubMessage::Backlog(Backlog { to, is_owed: true }));
            peers.send(node, PubSubMessage::Barrier { question, version: map.version() });
        }
    }

    /// Returns whether the question was one of these witnesses'.
    pub fn handle_answer(&mut self, node: NodeId, question: u64) -> bool {
        self.told.get_mut(&node).and_then(|open| open.take_if(|it| *it == question)).is_some()
    }

    /// Whether some witness knows of the backlog, and none that can be reached has yet to answer.
    pub fn know(&self, peers: &Peers<'_>) -> bool {
        self.told.values().any(Option::is_none)
            && self.told.iter().all(|(&node, open)| open.is_none() || !peers.is_responsive(node))
    }

    /// The backlog for `to` has been delivered, or that node has gone.
    pub fn dismiss(&mut self, to: NodeId, peers: &mut Peers<'_>) {
        for node in std::mem::take(&mut self.told).into_keys() {
            if peers.state_of(node).is_some() {
                peers.send(node, PubSubMessage::Backlog(Backlog { to, is_owed: false }));
            }
        }
    }
}

pub fn is_question_to_witness(question: u64) -> bool {
    question & QUESTION_BIT != 0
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
