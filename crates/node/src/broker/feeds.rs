//! The messages that have been sent to other nodes, and that those have yet to deliver.
//!
//! A link keeps all that it is given until its peer has it. So a node that is away for a while loses no message,
//! up to a bound. Beyond that it is told of a *gap* when it is back, and closes its subscribers.
//! [tell-of-gap]

use std::collections::{BTreeMap, VecDeque};

use cluster::{MapVersion, MemberState, MonoTime, NodeId};
use commands::{Message, TopicKind};
use probes::{RarePath, Rule, follows_rule, reach};

use super::peers::Peers;
use super::questions::PROBE;
use super::timers::TICKET_TIMEOUT;
use super::witnesses::Witnesses;
use super::{BatchId, OrderMarks};
use crate::transport::PubSubMessage;

/// About what a message takes here and in its link, beside its bytes.
const OVERHEAD_BYTES: usize = 40;

struct SentMessage {
    bytes: usize,
    sent_at: MonoTime,
    /// The batch that waits for it, if one does.
    batch: Option<BatchId>,
    /// Whether its client's next message may come from another node. To overtake this one would close subscribers.
    can_be_overtaken: bool,
}

#[derive(Default)]
struct Feed {
    undelivered: VecDeque<SentMessage>,
    bytes: usize,
    /// Whether the peer was not responsive when last looked at. A batch then waits only for the witnesses.
    is_stalled: bool,
    has_gap: bool,
    /// The batches whose messages have been dropped before witnesses knew of the backlog.
    unwitnessed: Vec<BatchId>,
    witnesses: Witnesses,
}

impl Feed {
    /// How many of the first messages are waited for no longer, once witnesses know of them.
    fn overdue_count(&self, now: MonoTime) -> usize {
        self.undelivered.partition_point(|it| self.is_stalled || now - it.sent_at >= TICKET_TIMEOUT)
    }

    fn release_overdue(&mut self, released: &mut Vec<BatchId>, peer: NodeId, peers: &Peers<'_>) {
        let is_up = peers.state_of(peer) == Some(MemberState::Up);
        let is_worth_waiting_for = |it: &SentMessage| {
            it.can_be_overtaken && is_up && (peers.now - it.sent_at < TICKET_TIMEOUT)
        };
        let overdue = self.undelivered.range_mut(..self.overdue_count(peers.now));
        let overdue = overdue.filter(|message| !is_worth_waiting_for(message));
        released.extend(overdue.filter_map(|message| message.batch.take()));
        released.append(&mut self.unwitnessed);
    }
}

#[derive(Default)]
pub struct Feeds {
    latest_question: u64,
    feeds: BTreeMap<NodeId, Feed>,
    /// The version of this node's map at its last message to each member.
    versions_sent: BTreeMap<NodeId, MapVersion>,
    /// The bytes of the feeds that are not stalled, and of those that are.
    bytes: [usize; 2],
}

impl Feeds {
    /// What is on its way to the nodes that keep up.
    pub fn flowing_bytes(&self) -> usize {
        self.bytes[0]
    }

    /// The peers for which a message that is waited for no longer has yet to be delivered, or has been dropped.
    pub fn backlogged_peers(&self) -> Vec<NodeId> {
        let is_behind =
            |feed: &Feed| feed.has_gap || feed.undelivered.iter().any(|it| it.batch.is_none());
        self.feeds.iter().filter(|(_, feed)| is_behind(feed)).map(|(&peer, _)| peer).collect()
    }

    /// Sends a message, unless its peer is too far behind. Returns whether `batch` should wait for it.
    ///
    /// Stalled feeds share `most_bytes`. Any other slows the publishers down instead, and so has a gap only
    /// if `is_unpaced` messages fill it, such as the events of expiry.
    pub fn send(
        &mut self,
        to: NodeId,
        (message, OrderMarks { written_at, stamp, can_be_overtaken }): (&Message, OrderMarks),
        (batch, is_unpaced): (BatchId, bool),
        most_bytes: usize,
        peers: &mut Peers<'_>,
    ) -> bool {
        let Some(state) = peers.state_of(to) else { return false };
        let is_stalled = !peers.is_responsive(to);
        let feed = self.feeds.entry(to).or_insert_with(|| Feed { is_stalled, ..Feed::default() });
        let is_full = match feed.is_stalled {
            true => state == MemberState::Dead || self.bytes[1] > most_bytes,
            false => is_unpaced && feed.bytes > 2 * most_bytes,
        };
        // The gap is told once the feed has been emptied, so a feed with a gap must not be empty.
        if feed.has_gap || (is_full && !feed.undelivered.is_empty()) {
            reach(RarePath::MessageDropped);
            feed.has_gap = true;
            let is_awaited = !message.is_key_event() && !feed.witnesses.know(peers);
            feed.unwitnessed.extend(is_awaited.then_some(batch));
            return is_awaited;
        }
        let bytes = OVERHEAD_BYTES + message.size_bytes();
        let is_awaited = match state {
            MemberState::Up if can_be_overtaken => true,
            _ => !(feed.is_stalled && feed.witnesses.know(peers)),
        };
        feed.undelivered.push_back(SentMessage {
            bytes,
            sent_at: peers.now,
            batch: is_awaited.then_some(batch),
            can_be_overtaken,
        });
        feed.bytes += bytes;
        self.bytes[usize::from(feed.is_stalled)] += bytes;
        // A new map can be the receiver's only sign of a gap, so no message may overtake the map that has routed it.
        if self.versions_sent.insert(to, peers.map.version()) != Some(peers.map.version()) {
            peers.send_barrier(to, PROBE);
        }
        let is_sharded = message.kind() == TopicKind::ShardChannel;
        let (channel, payload, is_gap) = (message.channel(), message.payload(), message.is_gap());
        peers.send(
            to,
            PubSubMessage::Deliver { is_sharded, channel, payload, written_at, stamp, is_gap },
        );
        // Each tick looks after the witnesses from then on.
        if is_awaited && feed.is_stalled && feed.undelivered.len() == 1 {
            feed.witnesses.appoint(to, &mut self.latest_question, peers);
        }
        is_awaited
    }

    /// Adds the batches that waited only for this answer of a witness to `released`.
    pub fn handle_witness_answer(
        &mut self,
        witness: NodeId,
        question: u64,
        released: &mut Vec<BatchId>,
        peers: &Peers<'_>,
    ) {
        for (&peer, feed) in &mut self.feeds {
            if feed.witnesses.handle_answer(witness, question) && feed.witnesses.know(peers) {
                feed.release_overdue(released, peer, peers);
            }
        }
    }

    /// A peer has delivered `count` more messages. Adds the batches that waited for them to `released`.
    pub fn handle_delivered(
        &mut self,
        peer: NodeId,
        count: u64,
        released: &mut Vec<BatchId>,
        peers: &mut Peers<'_>,
    ) {
        let Some(feed) = self.feeds.get_mut(&peer) else { return };
        let count = feed.undelivered.len().min(count.try_into().unwrap_or(usize::MAX));
        for SentMessage { bytes, batch, .. } in feed.undelivered.drain(..count) {
            feed.bytes -= bytes;
            self.bytes[usize::from(feed.is_stalled)] -= bytes;
            released.extend(batch);
        }
        // The gap is told at its end, so that a client which subscribes again is not in it.
        let is_gap_over = feed.undelivered.is_empty() && std::mem::take(&mut feed.has_gap);
        if is_gap_over && follows_rule(Rule::TellOfGap) {
            peers.send(peer, PubSubMessage::Gap);
        }
        if feed.undelivered.is_empty() {
            released.append(&mut feed.unwitnessed);
            feed.witnesses.dismiss(peer, peers);
        }
    }

    /// Notes which peers have stalled or gone, and adds the batches that waited for them to `released`.
    pub fn review(&mut self, released: &mut Vec<BatchId>, peers: &mut Peers<'_>) {
        self.bytes = [0; 2];
        self.versions_sent.retain(|_, version| *version == peers.map.version());
        self.feeds.retain(|&peer, feed| {
            feed.is_stalled = !peers.is_responsive(peer);
            // A node that has been dropped from the map closes its subscribers. One that is called dead may come back.
            let is_member = peers.state_of(peer).is_some();
            if is_member && (feed.has_gap || feed.overdue_count(peers.now) > 0) {
                feed.witnesses.appoint(peer, &mut self.latest_question, peers);
            }
            if !is_member || feed.witnesses.know(peers) {
                feed.release_overdue(released, peer, peers);
            }
            let is_kept = !feed.undelivered.is_empty() && is_member;
            if is_kept {
                self.bytes[usize::from(feed.is_stalled)] += feed.bytes;
            }
            if !is_kept {
                feed.witnesses.dismiss(peer, peers);
            }
            is_kept
        });
    }
}
