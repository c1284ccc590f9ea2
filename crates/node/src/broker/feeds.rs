//! The messages that have been sent to other nodes, and that those have yet to deliver.
//!
//! A link keeps all that it is given until its peer has it. So a node that is away for a while loses no message,
//! up to a bound. At that bound the publishers wait for a few seconds, since a burst can stall a node that is only busy
//! (journal/4903). After that the node is told of a *gap* when it is back, and closes its subscribers.
//! [tell-of-gap]

use std::collections::{BTreeMap, VecDeque};

use cluster::{MapVersion, MemberState, MonoTime, NodeId};
use commands::{Message, TopicKind};
use probes::{RarePath, Rule, follows_rule, reach};

use super::peers::Peers;
use super::questions::PROBE;
use super::timers::{DOUBT_TIMEOUT, TICKET_TIMEOUT};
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
    /// Whether its batch waits a while for a stalled peer, though witnesses know. Its client's next message would close
    /// subscribers, by overtaking this one from another node, or by being dropped.
    holds_publisher: bool,
}

#[derive(Default)]
struct Feed {
    undelivered: VecDeque<SentMessage>,
    bytes: usize,
    /// Since when the peer has not been responsive, as of the last look. A batch then waits only for the witnesses.
    stalled_since: Option<MonoTime>,
    has_gap: bool,
    /// The batches whose messages have been dropped before witnesses knew of the backlog.
    unwitnessed: Vec<BatchId>,
    witnesses: Witnesses,
}

impl Feed {
    fn is_stalled(&self) -> bool {
        self.stalled_since.is_some()
    }

    /// Whether the peer is stalled, but may only be busy.
    fn may_be_busy(&self, peer: NodeId, peers: &Peers<'_>) -> bool {
        self.stalled_since.is_some_and(|since| peers.now - since < DOUBT_TIMEOUT)
            && peers.state_of(peer) == Some(MemberState::Up)
    }

    /// How many of the first messages are waited for no longer, once witnesses know of them.
    fn overdue_count(&self, now: MonoTime) -> usize {
        self.undelivered
            .partition_point(|it| self.is_stalled() || now - it.sent_at >= TICKET_TIMEOUT)
    }

    fn release_overdue(&mut self, released: &mut Vec<BatchId>, peer: NodeId, peers: &Peers<'_>) {
        let is_up = peers.state_of(peer) == Some(MemberState::Up);
        let is_worth_waiting_for = |it: &SentMessage| {
            it.holds_publisher && is_up && (peers.now - it.sent_at < TICKET_TIMEOUT)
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
    /// Whether the stalled ones are full, and have been given more for a peer that may only be busy.
    is_overfull: bool,
}

impl Feeds {
    /// What is on its way to the nodes that publishers wait for.
    pub fn awaited_bytes(&self) -> usize {
        if self.is_overfull { self.bytes[0] + self.bytes[1] } else { self.bytes[0] }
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
        (message, OrderMarks { written_at, slot, stamp, can_be_overtaken }): (&Message, OrderMarks),
        (batch, is_unpaced): (BatchId, bool),
        most_bytes: usize,
        peers: &mut Peers<'_>,
    ) -> bool {
        let Some(state) = peers.state_of(to) else { return false };
        let stalled_since = (!peers.is_responsive(to)).then_some(peers.now);
        let feed =
            self.feeds.entry(to).or_insert_with(|| Feed { stalled_since, ..Feed::default() });
        let is_over = self.bytes[1] > most_bytes;
        let is_held = is_over && !is_unpaced && !feed.has_gap && feed.may_be_busy(to, peers);
        self.is_overfull |= is_held;
        let is_full = match feed.is_stalled() {
            true => state == MemberState::Dead || (is_over && !is_held),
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
        let holds_publisher = can_be_overtaken || is_held;
        let is_awaited = match state {
            MemberState::Up if holds_publisher => true,
            _ => !(feed.is_stalled() && feed.witnesses.know(peers)),
        };
        feed.undelivered.push_back(SentMessage {
            bytes,
            sent_at: peers.now,
            batch: is_awaited.then_some(batch),
            holds_publisher,
        });
        feed.bytes += bytes;
        self.bytes[usize::from(feed.is_stalled())] += bytes;
        // A new map can be the receiver's only sign of a gap, so no message may overtake the map that has routed it.
        if self.versions_sent.insert(to, peers.map.version()) != Some(peers.map.version()) {
            peers.send_barrier(to, PROBE);
        }
        let is_sharded = message.kind() == TopicKind::ShardChannel;
        let (channel, payload, is_gap) = (message.channel(), message.payload(), message.is_gap());
        peers.send(
            to,
            PubSubMessage::Deliver {
                is_sharded,
                channel,
                payload,
                written_at,
                stamp,
                is_gap,
                slot,
            },
        );
        // Each tick looks after the witnesses from then on.
        if is_awaited && feed.is_stalled() && feed.undelivered.len() == 1 {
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
        let is_stalled = feed.is_stalled();
        for SentMessage { bytes, batch, .. } in feed.undelivered.drain(..count) {
            feed.bytes -= bytes;
            self.bytes[usize::from(is_stalled)] -= bytes;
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
        let mut has_busy_peer = false;
        self.versions_sent.retain(|_, version| *version == peers.map.version());
        self.feeds.retain(|&peer, feed| {
            let since = feed.stalled_since.unwrap_or(peers.now);
            feed.stalled_since = (!peers.is_responsive(peer)).then_some(since);
            has_busy_peer |= feed.may_be_busy(peer, peers);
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
                self.bytes[usize::from(feed.is_stalled())] += feed.bytes;
            }
            if !is_kept {
                feed.witnesses.dismiss(peer, peers);
            }
            is_kept
        });
        self.is_overfull &= has_busy_peer;
    }
}
