//! The questions that this node has put to homes. A question changes nothing, so it is simply put again when
//! its lane moves, and no message is lost or doubled with a home.
//!
//! A subscription is answered only once no publisher that this node hears from can be given a list without it
//! (journal/2125). So each home that publishers ask must have been told, or have been replaced. If a former home cannot
//! be told, every other member is [asked](super::inquiries) for a map by which it no longer asks that one. [subscribe-once-listed]

use std::collections::{BTreeMap, BTreeSet};

use cluster::{LaneId, LaneRoute, MapVersion, MonoTime, NodeId};
use commands::TopicKind;
use probes::{RarePath, Rule, follows_rule, reach};

use super::batches::{BatchId, Batches};
use super::directory::{Directory, Listing};
use super::doubts::Doubts;
use super::homes::Homes;
use super::inquiries::Sharers;
use super::peers::Peers;
use super::questions::Questioner;
use super::recent_channels::ChannelPrefixes;
use super::timers::LOOKUP_TIMEOUT;
use crate::transport::PubSubMessage;

/// What is asked.
#[derive(Clone, Copy)]
pub enum Subject {
    /// Who wants the batch's message at this index, by the list of this lane.
    Route(LaneId, usize),
    /// Whether this lane's list is in use, and has the interests that were sent before.
    Listed(LaneId),
    /// Whether this present or former home has the interests that were sent before. It concerns one lane, or all.
    Reached(NodeId, Option<LaneId>),
    /// Whether this node's own census of patterns has ended.
    Patterns,
}

/// The batches that wait for one answer.
#[derive(Clone)]
pub enum Waiters {
    One(BatchId),
    Several(Sharers),
}

impl Waiters {
    fn ids(&self) -> &[BatchId] {
        match self {
            Self::One(id) => std::slice::from_ref(id),
            Self::Several(sharers) => &sharers.ids,
        }
    }
}

struct Question {
    waiters: Waiters,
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
    /// The members that have shown that they have the present map.
    up_to_date: BTreeSet<NodeId>,
    /// The subscriptions that a former home could not be told of. They wait for [`Self::take_bypassing`].
    bypassing: BTreeSet<BatchId>,
    bypassing_prefixes: ChannelPrefixes,
    pub doubts: Doubts,
    pub homes: Homes,
}

/// How a question has ended.
enum Outcome {
    /// These nodes want the message. A question for a subscription names none.
    Answered(Vec<NodeId>),
    /// A subscription goes on without this member.
    Unreached(NodeId),
}

impl Lookups {
    pub fn handle_map(&mut self, peers: &Peers<'_>) {
        self.joined_at.get_or_insert(peers.map.version());
        self.up_to_date.clear();
        self.homes = Homes::default();
    }

    /// Makes batches wait for the answer.
    pub fn ask(&mut self, waiters: Waiters, subject: Subject, asker: &mut Asker<'_, '_>) {
        self.latest_number += 1;
        let joined_at = self.joined_at.unwrap_or(asker.peers.map.version());
        waiters.ids().iter().for_each(|&id| asker.batches.expect(id));
        let question = Question {
            waiters,
            subject,
            sent_to: None,
            joined_at,
            asked_in: asker.peers.map.version(),
            since: asker.peers.now,
        };
        self.put(Questioner::Lookups.number(self.latest_number), question, asker);
    }

    #[inline]
    pub fn has_homes_to_bypass(&self) -> bool {
        !self.bypassing.is_empty()
    }

    /// The subscriptions that a former home could not be told of, and the members that may still ask that home. Each
    /// of those batches waits for one call of [`Batches::complete`].
    pub fn take_bypassing(&mut self, peers: &Peers<'_>) -> (Sharers, Vec<NodeId>) {
        let mut members = peers.others();
        members.retain(|node| !self.up_to_date.contains(node));
        reach(RarePath::FormerHomeBypassed);
        let ids = std::mem::take(&mut self.bypassing).into_iter().collect();
        (Sharers { ids, prefixes: std::mem::take(&mut self.bypassing_prefixes).into() }, members)
    }

    /// A member has shown that it has the present map.
    pub fn handle_caught_up(&mut self, node: NodeId) {
        self.up_to_date.insert(node);
    }

    /// The answer of a former home will do. It was given after the question was first put.
    pub fn handle_answer(&mut self, number: u64, nodes: Vec<NodeId>, batches: &mut Batches) {
        if let Some(question) = self.open.remove(&number) {
            question.close(nodes, batches);
        }
    }

    /// The node that has the present map, if its answer to this question shows that.
    pub fn up_to_date_answerer(&self, number: u64, peers: &Peers<'_>) -> Option<NodeId> {
        let question = self.open.get(&number).filter(|it| it.asked_in == peers.map.version())?;
        let Subject::Reached(node, _) = question.subject else { return None };
        Some(node)
    }

    pub fn handle_not_home(&mut self, peer: NodeId, number: u64, asker: &mut Asker<'_, '_>) {
        let Some(mut question) = self.open.remove(&number) else { return };
        question.sent_to.take_if(|node| *node == peer);
        self.put(number, question, asker);
    }

    /// Puts each question to whoever should have it now, or gives it up.
    pub fn review(&mut self, asker: &mut Asker<'_, '_>) {
        for (number, question) in std::mem::take(&mut self.open) {
            self.put(number, question, asker);
        }
    }

    fn put(&mut self, number: u64, mut question: Question, asker: &mut Asker<'_, '_>) {
        match question.put(number, &self.homes, asker) {
            None => _ = self.open.insert(number, question),
            Some(Outcome::Answered(nodes)) => question.close(nodes, asker.batches),
            Some(Outcome::Unreached(node)) => {
                if let Waiters::Several(sharers) = &question.waiters {
                    self.bypassing_prefixes.extend(&sharers.prefixes);
                }
                // The bypass holds a former home to account as any other publisher. The holder of a lost lane may be asked again.
                let may_be_asked_again = match question.subject {
                    Subject::Reached(_, Some(lane)) => {
                        asker.peers.map.holder(lane).is_some_and(|it| it.node == node)
                    }
                    _ => true,
                };
                for &batch in question.waiters.ids() {
                    if may_be_asked_again {
                        self.doubts.add(node, asker.batches.conn_of(batch), asker.peers);
                    }
                    // The batch's wait for this question becomes its wait for the bypass, if it is the first to need that.
                    if !self.bypassing.insert(batch) {
                        asker.batches.complete(batch);
                    }
                }
            }
        }
    }
}

impl Question {
    /// Sends the question, unless the right node has it already. Returns the outcome if there is one at once.
    fn put(&mut self, number: u64, homes: &Homes, asker: &mut Asker<'_, '_>) -> Option<Outcome> {
        let Asker { batches, directory, peers } = asker;
        let is_route = matches!(self.subject, Subject::Route(..) | Subject::Patterns);
        // The subscriptions have waited too long, and their connections are being closed.
        if !is_route && !self.waiters.ids().iter().any(|&id| batches.holds_reply(id)) {
            return Some(Outcome::Answered(Vec::new()));
        }
        let is_overdue = peers.now - self.since >= LOOKUP_TIMEOUT;
        let (lane, kind, channel) = match self.subject {
            Subject::Route(lane, index) => {
                let (message, _) = &batches.routes_of(self.waiters.ids()[0]).1[index];
                (lane, message.kind(), message.channel())
            }
            Subject::Patterns => {
                return (!directory.are_patterns_pending(peers))
                    .then_some(Outcome::Answered(vec![]));
            }
            Subject::Listed(lane) => (lane, TopicKind::ShardChannel, &b""[..]),
            Subject::Reached(node, lane)
                if homes.is_asked(node, lane, peers.map)
                    && follows_rule(Rule::SubscribeOnceListed) =>
            {
                self.send_barrier(node, number, peers);
                return None;
            }
            Subject::Reached(node, _) => {
                if is_overdue || !peers.is_responsive(node) {
                    return Some(Outcome::Unreached(node));
                }
                self.send_barrier(node, number, peers);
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
            return Some(Outcome::Answered(self.give_up(batches, peers)));
        };
        if home == peers.local {
            self.sent_to = None;
            return match directory.look_up(lane, kind, channel, false, peers) {
                Listing::Nodes(nodes) => Some(Outcome::Answered(nodes)),
                Listing::Pending | Listing::NotHome => None,
            };
        }
        let is_lost = peers.map.route(lane) == LaneRoute::Lost;
        if is_route && (is_overdue || is_lost) {
            reach(RarePath::HomeGivenUp);
            return Some(Outcome::Answered(self.give_up(batches, peers)));
        }
        if is_lost || (is_overdue && !follows_rule(Rule::SubscribeOnceListed)) {
            return Some(Outcome::Unreached(home));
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

    /// Sends the question once, as soon as its node can be reached.
    fn send_barrier(&mut self, node: NodeId, number: u64, peers: &mut Peers<'_>) {
        if peers.is_reachable(node) && self.sent_to.replace(node).is_none() {
            peers.send_barrier(node, number);
        }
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
            batches.routes_of(self.waiters.ids()[0]).1[index].1 = nodes;
        }
        self.waiters.ids().iter().for_each(|&id| batches.complete(id));
    }
}
