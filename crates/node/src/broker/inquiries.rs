//! The subscriptions that wait for many members, since each of those may publish (journal/4900).
//!
//! In a large cluster some member is always stalled, so a subscription cannot depend on them all. It is answered after a
//! while, and the members that are missing then are [held to account later](super::latecomers).

use std::collections::BTreeMap;
use std::rc::Rc;

use cluster::{MapVersion, MemberState, NodeId};

use super::batches::{BatchId, Batches};
use super::latecomers::Latecomers;
use super::peers::Peers;
use super::questions::Questioner;
use super::recent_channels::ChannelPrefixes;
use super::timers::LOOKUP_TIMEOUT;
use crate::transport::PubSubMessage;

/// Subscriptions that share their questions, so that a crowd costs no more messages than one client.
#[derive(Clone)]
pub struct Sharers {
    pub ids: Rc<[BatchId]>,
    pub prefixes: Rc<ChannelPrefixes>,
}

/// What a member shows by its answer, which follows all that this node has sent it.
#[derive(Clone, Copy)]
pub struct Proof {
    /// It has this version of the map.
    pub version: MapVersion,
    /// It has the changes of this node's interests up to this number.
    pub change: u64,
}

#[derive(Clone)]
pub struct MemberQuestion {
    pub number: u64,
    pub proof: Proof,
    pub prefixes: Rc<ChannelPrefixes>,
    pub is_sent: bool,
}

impl MemberQuestion {
    /// Sends the question once, as soon as its member can be reached. Questions would otherwise pile up in the link.
    pub fn put(&mut self, node: NodeId, peers: &mut Peers<'_>) {
        if !self.is_sent && peers.is_reachable(node) && !peers.has_ended(node) {
            self.is_sent = true;
            let (question, version) = (self.number, self.proof.version);
            let (prefixes, awaits_events) = (self.prefixes.to_vec(), false);
            peers.send(node, PubSubMessage::Barrier { question, version, awaits_events, prefixes });
        }
    }
}

struct Inquiry {
    ids: Rc<[BatchId]>,
    missing: BTreeMap<NodeId, MemberQuestion>,
}

#[derive(Default)]
pub struct Inquiries {
    open: BTreeMap<u64, Inquiry>,
    latest_serial: u64,
    pub latecomers: Latecomers,
}

impl Inquiries {
    /// Has the subscriptions wait until `members` have this node's map, and its changes up to this one.
    pub fn begin(
        &mut self,
        Sharers { ids, prefixes }: Sharers,
        members: Vec<NodeId>,
        change: u64,
        batches: &mut Batches,
        peers: &mut Peers<'_>,
    ) {
        ids.iter().for_each(|&id| batches.expect(id));
        self.latest_serial += 1;
        let number = Questioner::Inquiries.number(self.latest_serial);
        let proof = Proof { version: peers.map.version(), change };
        let question = MemberQuestion { number, proof, prefixes, is_sent: false };
        let missing = members.into_iter().map(|node| (node, question.clone())).collect();
        self.advance(number, Inquiry { ids, missing }, batches, peers);
    }

    /// Returns what the answer shows, if a subscription has waited for it.
    pub fn handle_answer(
        &mut self,
        peer: NodeId,
        number: u64,
        batches: &mut Batches,
    ) -> Option<Proof> {
        let inquiry = self.open.get_mut(&number)?;
        let question = inquiry.missing.remove(&peer)?;
        if inquiry.missing.is_empty() {
            inquiry.ids.iter().for_each(|&id| batches.complete(id));
            self.open.remove(&number);
        }
        Some(question.proof)
    }

    /// Call this at each tick and each map, once the members that have missed a change have been told of that.
    pub fn review(&mut self, batches: &mut Batches, peers: &mut Peers<'_>) {
        for (number, inquiry) in std::mem::take(&mut self.open) {
            self.advance(number, inquiry, batches, peers);
        }
    }

    /// Keeps an inquiry open while some member is worth waiting for.
    fn advance(
        &mut self,
        number: u64,
        mut inquiry: Inquiry,
        batches: &mut Batches,
        peers: &mut Peers<'_>,
    ) {
        let Inquiry { ids, missing } = &mut inquiry;
        missing.iter_mut().for_each(|(&node, question)| question.put(node, peers));
        let is_overdue = ids.iter().any(|&id| peers.now - batches.since(id) >= LOOKUP_TIMEOUT);
        let is_up = |&node: &NodeId| peers.state_of(node) == Some(MemberState::Up);
        if !is_overdue && missing.keys().any(is_up) {
            self.open.insert(number, inquiry);
            return;
        }
        let conns = Vec::from_iter(ids.iter().filter_map(|&id| batches.conn_of(id)));
        for (node, question) in std::mem::take(missing) {
            self.latecomers.add(node, question, &conns, peers);
        }
        ids.iter().for_each(|&id| batches.complete(id));
    }
}
