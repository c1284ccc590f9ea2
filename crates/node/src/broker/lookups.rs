//! The questions that this node has put to homes. A question changes nothing, so it is simply put again when
//! its lane moves, and no message is lost or doubled with a home.

use std::collections::BTreeMap;

use cluster::{LaneId, LaneRoute, MapVersion, MonoTime, NodeId};
use commands::TopicKind;
use probes::{RarePath, reach};

use super::batches::{BatchId, Batches};
use super::directory::{Directory, Listing};
use super::doubts::Doubts;
use super::peers::Peers;
use super::questions::Questioner;
use super::timers::LOOKUP_TIMEOUT;
use crate::transport::PubSubMessage;

/// What is asked.
#[derive(Clone, Copy)]
pub enum Subject {
    /// Who wants the batch's message at this index, by the list of this lane.
    Route(LaneId, usize),
    /// Whether this lane's list is in use, and has the interests that were sent before.
    Listed(LaneId),
    /// Whether this node has the interests that were sent before.
    Reached(NodeId),
}

struct Question {
    batch: BatchId,
    subject: Subject,
    /// The other node that it has been sent to, if any.
    sent_to: Option<NodeId>,
    /// A version that the home must have, or it might not know of this node.
    joined_at: MapVersion,
    /// The version of the map that has named the subject.
    asked_in: MapVersion,
    since: MonoTime,
}

/// What a question is asked with, and what its answer goes to.
pub struct Asker<'a, 'p> {
    pub batches: &'a mut Batches,
    pub directory: &'a mut Directory,
    pub peers: &'a mut Peers<'p>,
}

#[derive(Default)]
pub struct Lookups {
    open: BTreeMap<u64, Question>,
    latest_number: u64,
    /// The first version of the map that this node has had as a member.
    joined_at: Option<MapVersion>,
    pub doubts: Doubts,
}

impl Lookups {
    pub fn handle_map(&mut self, peers: &Peers<'_>) {
        self.joined_at.get_or_insert(peers.map.version());
    }

    /// Makes a batch wait for the answer.
    pub fn ask(&mut self, batch: BatchId, subject: Subject, asker: &mut Asker<'_, '_>) {
        self.latest_number += 1;
        let joined_at = self.joined_at.unwrap_or(asker.peers.map.version());
        let mut question = Question {
            batch,
            subject,
            sent_to: None,
            joined_at,
            asked_in: asker.peers.map.version(),
            since: asker.peers.now,
        };
        asker.batches.expect(batch);
        let number = Questioner::Lookups.number(self.latest_number);
        match question.put(number, asker, &mut self.doubts) {
            Some(nodes) => question.close(nodes, asker.batches),
            None => _ = self.open.insert(number, question),
        }
    }

    /// The answer of a former home will do. It was given after the question was first put.
    pub fn handle_answer(&mut self, number: u64, nodes: Vec<NodeId>, batches: &mut Batches) {
        if let Some(question) = self.open.remove(&number) {
            question.close(nodes, batches);
        }
    }

    /// The node that a question is meant to reach, if it was asked by the present map.
    pub fn reached_by(&self, number: u64, peers: &Peers<'_>) -> Option<NodeId> {
        let question = self.open.get(&number).filter(|it| it.asked_in == peers.map.version())?;
        if let Subject::Reached(node) = question.subject { Some(node) } else { None }
    }

    pub fn handle_not_home(&mut self, peer: NodeId, number: u64, asker: &mut Asker<'_, '_>) {
        let Some(question) = self.open.get_mut(&number) else { return };
        if question.sent_to.take_if(|node| *node == peer).is_some()
            && let Some(nodes) = question.put(number, asker, &mut self.doubts)
        {
            self.handle_answer(number, nodes, asker.batches);
        }
    }

    /// Puts each question to whoever should have it now, or gives it up.
    pub fn review(&mut self, asker: &mut Asker<'_, '_>) {
        self.open.retain(|&number, question| {
            let Some(nodes) = question.put(number, asker, &mut self.doubts) else { return true };
            question.close(nodes, asker.batches);
            false
        });
    }
}

impl Question {
    /// Sends the question, unless the right node has it already. Returns the answer if there is one at once.
    fn put(
        &mut self,
        number: u64,
        asker: &mut Asker<'_, '_>,
        doubts: &mut Doubts,
    ) -> Option<Vec<NodeId>> {
        let Asker { batches, directory, peers } = asker;
        let conn = batches.conn_of(self.batch);
        let is_overdue = peers.now - self.since >= LOOKUP_TIMEOUT;
        let (lane, kind, channel) = match self.subject {
            Subject::Route(lane, index) => {
                let (message, _) = &batches.routes_of(self.batch).1[index];
                (lane, message.kind(), message.channel())
            }
            Subject::Listed(lane) => (lane, TopicKind::ShardChannel, &b""[..]),
            Subject::Reached(node) if is_overdue || !peers.is_responsive(node) => {
                doubts.add(node, conn, peers);
                return Some(Vec::new());
            }
            Subject::Reached(node) => {
                if self.sent_to.replace(node).is_none() {
                    peers.send_barrier(node, number);
                }
                return None;
            }
        };
        // A reshape has given the lane's slots to others. Any member may have subscribers.
        let Some(home) = peers
            .map
            .serving_owner(lane)
            .map(|it| it.node)
            .filter(|_| peers.map.stripe(lane.stripe).born <= self.asked_in)
        else {
            return Some(self.give_up(batches, peers));
        };
        if home == peers.local {
            self.sent_to = None;
            return match directory.look_up(lane, kind, channel, peers) {
                Listing::Nodes(nodes) => Some(nodes),
                Listing::Pending | Listing::NotHome => None,
            };
        }
        if is_overdue || peers.map.route(lane) == LaneRoute::Lost {
            reach(RarePath::HomeGivenUp);
            if let Subject::Listed(_) = self.subject {
                doubts.add(home, conn, peers);
            }
            return Some(self.give_up(batches, peers));
        }
        // Questions would pile up in the link to a home that is away.
        if self.sent_to != Some(home) && peers.is_reachable(home) {
            if self.sent_to.replace(home).is_some() {
                reach(RarePath::LookupRepeated);
            }
            let epoch = peers.epoch_of(lane).max(self.joined_at);
            peers
                .send(home, PubSubMessage::Lookup { question: number, lane, epoch, kind, channel });
        }
        None
    }

    /// The answer in place of a home's.
    fn give_up(&self, batches: &mut Batches, peers: &Peers<'_>) -> Vec<NodeId> {
        if let Subject::Route(..) = self.subject {
            batches.broadcasts.begin(peers)
        } else {
            Vec::new()
        }
    }

    fn close(&self, nodes: Vec<NodeId>, batches: &mut Batches) {
        if let Subject::Route(_, index) = self.subject {
            batches.routes_of(self.batch).1[index].1 = nodes;
        }
        batches.complete(self.batch);
    }
}
