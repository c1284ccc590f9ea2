//! Tells a node of a gap if the node that owed it messages has ended (journal/1329).
//!
//! A publisher is answered even though a subscriber's node is out of reach, since the message waits in a link. That
//! link ends with its process, and then neither side could tell the subscriber. So the sender names the nodes that it
//! owes messages to a few *witnesses* on other hosts, and answers once they know. If they all end too,
//! the subscriber's node [notices that itself](super::ended_hosts).

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, MemberState, NodeId};

use super::peers::Peers;
use super::questions::Questioner;
use super::silence::SilenceWatch;
use crate::transport::{Backlog, PubSubMessage};

/// One more than must answer, so that a slow witness holds no publisher up.
const WITNESS_COUNT: usize = 3;

/// On how many hosts besides the sender's there must be witnesses. A code with one parity may have too few for two.
pub fn needed_hosts(map: &ClusterMap) -> usize {
    map.stripes_with_ids()
        .map(|(_, stripe)| usize::from(stripe.code.m))
        .fold(WITNESS_COUNT - 1, usize::min)
}

/// The sender's part: those who have been told of its backlog for one node.
#[derive(Default)]
pub struct Witnesses {
    /// Each has the question that followed the news, until it has answered that.
    told: BTreeMap<NodeId, Option<u64>>,
    /// As of the last appointment.
    needed_hosts: usize,
}

impl Witnesses {
    /// Tells further nodes of the backlog for `to`, unless enough that can be reached have been told.
    pub fn appoint(&mut self, to: NodeId, latest_question: &mut u64, peers: &mut Peers<'_>) {
        let present = self.told.keys().copied().filter(|&node| can_witness(node, peers));
        let mut hosts = hosts_with_own(present, peers);
        if hosts.len() > WITNESS_COUNT {
            return;
        }
        let mut candidates = peers.others();
        candidates.retain(|&node| node != to && can_witness(node, peers));
        // The ids are random, so this spreads the work over the cluster.
        candidates.sort_by_key(|node| node.0 ^ peers.local.0);
        for node in candidates {
            if hosts.len() > WITNESS_COUNT || !hosts.insert(&peers.map.members[&node].profile.host)
            {
                continue;
            }
            self.needed_hosts = needed_hosts(peers.map);
            *latest_question += 1;
            let question = Questioner::Witnesses.number(*latest_question);
            self.told.insert(node, Some(question));
            peers.send(node, PubSubMessage::Backlog(Backlog { to, is_owed: true }));
            peers.send_barrier(node, question);
        }
    }

    /// Returns whether the question was one of these witnesses'.
    pub fn handle_answer(&mut self, node: NodeId, question: u64) -> bool {
        self.told.get_mut(&node).and_then(|open| open.take_if(|it| *it == question)).is_some()
    }

    /// Whether enough witnesses that have not ended know of the backlog. Those of an isolated node may be isolated too.
    pub fn know(&self, peers: &Peers<'_>) -> bool {
        let knowing =
            self.told.iter().filter(|&(&node, open)| open.is_none() && !peers.has_ended(node));
        !peers.is_isolated
            && hosts_with_own(knowing.map(|(&node, _)| node), peers).len()
                > self.needed_hosts.max(1)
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

/// Drained nodes are often stopped together, and so nothing must depend on them.
fn can_witness(node: NodeId, peers: &Peers<'_>) -> bool {
    peers.is_responsive(node) && !peers.map.members[&node].draining
}

/// The hosts of some members, and that of this node.
fn hosts_with_own<'m>(
    members: impl Iterator<Item = NodeId>,
    peers: &Peers<'m>,
) -> BTreeSet<&'m str> {
    let members = members.chain([peers.local]).filter_map(|node| peers.map.members.get(&node));
    members.map(|member| &*member.profile.host).collect()
}

struct WitnessedSender {
    last_state: Option<MemberState>,
    silence: SilenceWatch,
}

/// A witness's part. It has an entry for each sender and a node that it owes messages.
#[derive(Default)]
pub struct WitnessedBacklogs(BTreeMap<(NodeId, NodeId), WitnessedSender>);

impl WitnessedBacklogs {
    pub fn handle_backlog(&mut self, sender: NodeId, Backlog { to, is_owed }: Backlog) {
        if is_owed {
            let (last_state, silence) = (Some(MemberState::Up), SilenceWatch::default());
            self.0.insert((sender, to), WitnessedSender { last_state, silence });
        } else {
            self.0.remove(&(sender, to));
        }
    }

    /// A sender that is silent or called dead may only be cut off. So its gap is told once more when it leaves the map.
    pub fn review(&mut self, peers: &mut Peers<'_>) {
        self.0.retain(|&(sender, to), WitnessedSender { last_state, silence }| {
            let (state, is_to_member) = (peers.state_of(sender), peers.state_of(to).is_some());
            let has_just_ended =
                (std::mem::replace(last_state, state) != state) && peers.has_ended(sender);
            silence.probe(sender, peers);
            let has_fallen_silent = !peers.has_ended(sender) && silence.check_is_gap(sender, peers);
            if (has_just_ended || has_fallen_silent) && is_to_member && to != peers.local {
                peers.send(to, PubSubMessage::Gap);
            }
            state.is_some() && is_to_member
        });
    }
}
