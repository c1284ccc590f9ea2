//! Carries messages from the node where they are published to the nodes that have subscribers.
//!
//! A channel's *home* is the owner of its slot. The home keeps only the list of those nodes, and a message
//! never passes through it:
//!
//! ```text
//!  publisher's node                  home                  subscriber's node
//!        |                             | <------ Interest ------- |    once
//!        | ------- Lookup -----------> |                          |
//!        | <------ Answer ------------ |                          |
//!        | ------------------------ Deliver --------------------> |    to each node on the list
//!        | <----------------------- Delivered ------------------- |    and then the publisher is answered
//! ```
//!
//! So a message costs the same in any size of cluster. All of a publisher's messages reach a subscriber over
//! one link, and so keep their order, whatever their channels (journal/900). A node always delivers to its own
//! subscribers. A pattern has no home: its `Interest` goes to each node that publishes, which matches its own messages.

mod batches;
mod confirmation;
mod directory;
mod doubts;
mod ended_hosts;
mod event_order;
mod feeds;
mod former_owners;
mod homes;
mod inquiries;
mod interests;
mod latecomers;
mod lookups;
mod patterns;
mod peers;
mod publisher_order;
mod questions;
mod recent_channels;
mod silence;
mod strangers;
mod timers;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cluster::{HashSlot, KeyEventScope, LaneId, MapVersion, MonoTime, NodeId};
use commands::{ListedTopics, Message, MessageOrigin, PublisherStamp, Subscriptions, TopicKind};

pub use self::batches::{BatchId, OpenedTicket, Publication};
use self::batches::{Batches, Step};
use self::confirmation::Unconfirmed;
use self::directory::{Directory, Listing};
use self::ended_hosts::EndedHosts;
use self::event_order::EventOrder;
use self::feeds::Feeds;
use self::former_owners::FormerOwners;
use self::inquiries::Inquiries;
use self::interests::Interests;
use self::lookups::{Asker, Lookups, Subject, Waiters};
pub use self::peers::Peers;
use self::publisher_order::PublisherOrder;
use self::questions::Questioner;
use self::recent_channels::RecentChannels;
use self::strangers::Strangers;
use self::timers::DOUBT_TIMEOUT;
use self::witnesses::WitnessedBacklogs;
use crate::ConnId;
use crate::transport::PubSubMessage;

/// How many questions for subscriptions, and how many messages or steps of batches, one turn takes. Each is about a millisecond.
const QUESTIONS_PER_TURN: usize = 4096;
const STEPS_PER_TURN: usize = 16384;
/// About what a message takes in the inbox, beside its bytes.
const INBOX_OVERHEAD_BYTES: usize = 64;

/// From this cluster version on, every node knows [`PubSubMessage::GapInChannels`].
const NARROW_GAP_VERSION: cluster::ProtocolVersion = cluster::ProtocolVersion(5);

/// Who is to hear that a message has been delivered.
#[derive(Clone, Copy)]
enum Sender {
    Batch(BatchId),
    Peer(NodeId),
}

/// A message for this node's subscribers.
struct Arrival {
    message: Message,
    sender: Sender,
    /// Whether a later event of its key, or a later message of its gateway's client, has overtaken it.
    is_late: bool,
    /// Whether its client's earlier messages may have been published at other nodes.
    is_of_gateway: bool,
}

/// What tells whether a message has been overtaken by one from another node.
#[derive(Clone, Copy)]
struct OrderMarks {
    /// For an event of a key or a message of a write, the version of its node's map at the write.
    written_at: Option<MapVersion>,
    /// For a message of a write, the slot that it has changed.
    slot: Option<HashSlot>,
    stamp: Option<PublisherStamp>,
    /// Whether a gateway has sent its request here only for its keys. Only the sender knows this.
    can_be_overtaken: bool,
}

/// A peer's lookup, without its channel.
#[derive(Clone, Copy)]
struct PeerLookup {
    peer: NodeId,
    question: u64,
    lane: LaneId,
    kind: TopicKind,
}

/// A peer's barrier that waits for the events of the writes before its version.
struct HeldBarrier {
    peer: NodeId,
    question: u64,
    version: MapVersion,
}

#[derive(Default)]
pub struct Broker {
    batches: Batches,
    lookups: Lookups,
    feeds: Feeds,
    directory: Directory,
    /// The lookups that wait for a census.
    held_lookups: Vec<(PeerLookup, Box<[u8]>)>,
    interests: Interests,
    inquiries: Inquiries,
    recent_channels: RecentChannels,
    /// Each subscription whose reply waits, until its homes are asked.
    unconfirmed: BTreeMap<BatchId, Unconfirmed>,
    /// Those subscriptions that wait only for the changes of interest to have been sent.
    confirmable: VecDeque<BatchId>,
    /// The messages for this node's subscribers, in order.
    inbox: VecDeque<Arrival>,
    event_order: EventOrder,
    /// The same for the messages of writes, which have no order with the events of other owners.
    write_order: EventOrder,
    publisher_order: PublisherOrder,
    witnessed: WitnessedBacklogs,
    ended_hosts: EndedHosts,
    former_owners: FormerOwners,
    held_barriers: Vec<HeldBarrier>,
    strangers: Strangers,
    /// The connections whose subscriptions may have missed a message.
    in_doubt: Vec<ConnId>,
    inbox_bytes: usize,
    /// For how many other nodes the last message has been copied. The next ones are likely to take as much.
    fan_out: usize,
    /// How many of each peer's messages have been delivered since it was last told.
    unacknowledged: BTreeMap<NodeId, u64>,
    has_gap: bool,
    /// The patterns of the channels that have a gap here.
    gaps_in_channels: BTreeSet<String>,
    /// Each with the patterns of its channels.
    untold_gaps: BTreeSet<(NodeId, Vec<String>)>,
    told_while_away: BTreeSet<(NodeId, Vec<String>)>,
    has_gap_in_events: bool,
    has_steps_left: bool,
    cut_off_since: Option<MonoTime>,
}

impl Broker {
    /// A broker that keeps its lists as a home in `listed`, which it empties.
    pub fn new(listed: ListedTopics) -> Self {
        Self { directory: Directory::new(listed), ..Self::default() }
    }

    /// The nodes that have yet to get a message which has been answered.
    pub fn owed_nodes(&self) -> Vec<NodeId> {
        self.feeds.backlogged_peers()
    }

    /// A gateway's client is about to publish here, though another node still owes `node` an earlier message of it.
    /// That message is on a channel which matches one of the patterns.
    pub fn tell_of_gap(&mut self, node: NodeId, channel_patterns: &[String]) {
        self.untold_gaps.insert((node, channel_patterns.to_vec()));
    }

    fn send_gaps(&mut self, peers: &mut Peers<'_>) {
        // A link keeps all that it is given, so a node that is away is told only once.
        self.told_while_away
            .retain(|&(node, _)| peers.state_of(node).is_some() && !peers.is_responsive(node));
        for (node, patterns) in std::mem::take(&mut self.untold_gaps) {
            if node == peers.local {
                self.handle_gap_in_channels(patterns);
            } else if peers.state_of(node).is_some()
                && (peers.is_responsive(node)
                    || self.told_while_away.insert((node, patterns.clone())))
            {
                let may_narrow = peers.map.settings.cluster_version >= NARROW_GAP_VERSION;
                let narrow = may_narrow.then_some(PubSubMessage::GapInChannels(patterns));
                peers.send(node, narrow.unwrap_or(PubSubMessage::Gap));
            }
        }
    }

    fn handle_gap_in_channels(&mut self, patterns: Vec<String>) {
        if patterns.iter().any(|pattern| pattern == "*") {
            self.has_gap = true;
        } else {
            self.gaps_in_channels.extend(patterns);
        }
    }

    /// Whether [`Self::run`] has nothing to do, and nothing waits for it.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.batches.is_empty()
            && self.inbox.is_empty()
            && !self.directory.is_calling()
            && !self.has_gap
            && self.gaps_in_channels.is_empty()
            && self.untold_gaps.is_empty()
            && !self.has_gap_in_events
            && self.held_barriers.is_empty()
            && self.in_doubt.is_empty()
    }

    pub fn inbox_bytes(&self) -> usize {
        self.inbox_bytes
    }

    /// Whether [`Self::run`] has left work over.
    #[inline]
    pub fn has_steps(&self) -> bool {
        self.has_steps_left
    }

    /// What the messages take that have yet to be sent or delivered here.
    pub fn queued_bytes(&self) -> usize {
        self.batches.held_bytes() + self.inbox_bytes
    }

    /// The same, with those that are on their way to nodes that keep up. Publishers are paced by this.
    pub fn unfinished_bytes(&self) -> usize {
        self.batches.held_bytes() * self.fan_out.max(1)
            + self.inbox_bytes
            + self.feeds.awaited_bytes()
    }

    pub fn directory_bytes(&self) -> usize {
        self.directory.held_bytes()
            + self.event_order.held_bytes()
            + self.write_order.held_bytes()
            + self.publisher_order.held_bytes()
    }

    /// Returns the ticket that the connection's reply waits for, if the publication names one.
    pub fn publish(&mut self, publication: Publication, now: MonoTime) -> BatchId {
        self.batches.add(publication, now)
    }

    /// Moves everything on as far as it can go. Nodes that are away may be sent `backlog_bytes` between them.
    pub fn run(
        &mut self,
        subscriptions: &mut Subscriptions,
        backlog_bytes: usize,
        peers: &mut Peers<'_>,
    ) {
        self.send_gaps(peers);
        subscriptions.sweep();
        self.interests.resync(peers);
        subscriptions.poll_changes(|change| self.interests.handle_change(&change, peers));
        if self.directory.settle(peers) {
            self.review_questions(subscriptions, peers);
        }
        if self.batches.check_gates(peers) {
            self.tell_of_dropped_events(peers);
        }
        let mut questions = 0;
        let mut steps = 0;
        while steps < STEPS_PER_TURN {
            steps += 1;
            match self.batches.poll_step() {
                Some(Step::Route(id)) if self.unconfirmed.contains_key(&id) => {
                    self.confirmable.push_back(id);
                }
                Some(Step::Route(id)) => steps += self.route(id, peers).saturating_sub(1),
                Some(Step::Send(id)) => {
                    steps += self.send(id, backlog_bytes, peers).saturating_sub(1)
                }
                None if self.lookups.has_homes_to_bypass() => self.bypass_former_homes(peers),
                None if subscriptions.has_changes() || (questions >= QUESTIONS_PER_TURN) => break,
                None => match self.confirmable.pop_front() {
                    Some(id) => questions += self.ask_homes(id, peers),
                    None => break,
                },
            }
        }
        self.has_steps_left = self.batches.has_steps()
            || !self.confirmable.is_empty()
            || self.lookups.has_homes_to_bypass();
        if !self.held_barriers.is_empty() {
            self.answer_held_barriers(peers);
        }
    }

    fn answer_held_barriers(&mut self, peers: &mut Peers<'_>) {
        let unsent = self.batches.earliest_unsent_write();
        let is_passed =
            |it: &mut HeldBarrier| unsent.is_none_or(|written_at| written_at >= it.version);
        for HeldBarrier { peer, question, .. } in self.held_barriers.extract_if(.., is_passed) {
            peers.answer_barrier(peer, question, Duration::ZERO);
        }
    }

    /// Nobody has asked who wants those events, so any member may.
    fn tell_of_dropped_events(&mut self, peers: &mut Peers<'_>) {
        self.has_gap_in_events = true;
        if peers.map.settings.key_events.scope == KeyEventScope::Cluster {
            for node in peers.others() {
                peers.send(node, PubSubMessage::GapInEvents(()));
            }
        }
    }

    /// The next message for this node's subscribers. It stays until [`Self::handle_delivered`].
    #[inline]
    pub fn next_message(&self) -> Option<&Message> {
        self.inbox.front().map(|arrival| &arrival.message)
    }

    /// Whether the next message would be out of order for a subscriber, or past a gap. It must then be closed instead.
    pub fn is_next_late(&self, conn: ConnId) -> bool {
        let arrival = self.inbox.front().expect("there is a next message");
        let latecomers = &self.inquiries.latecomers;
        let is_past_gap = !latecomers.is_empty()
            && ((arrival.is_of_gateway && latecomers.may_any_have_left_out(conn))
                || matches!(arrival.sender, Sender::Peer(it) if latecomers.may_have_left_out(it, conn)));
        is_past_gap || arrival.is_late || arrival.message.is_gap()
    }

    pub fn handle_delivered(&mut self) {
        let Arrival { message, sender, .. } =
            self.inbox.pop_front().expect("there was a next message");
        self.inbox_bytes -= INBOX_OVERHEAD_BYTES + message.size_bytes();
        match sender {
            Sender::Batch(id) => self.batches.complete(id),
            Sender::Peer(peer) => *self.unacknowledged.entry(peer).or_default() += 1,
        }
    }

    /// Tells the peers what has been delivered.
    pub fn acknowledge(&mut self, peers: &mut Peers<'_>) {
        for (peer, count) in std::mem::take(&mut self.unacknowledged) {
            peers.send(peer, PubSubMessage::Delivered { count });
        }
    }

    /// Whether this node's subscribers may have missed a message, since the last call.
    pub fn take_gap(&mut self) -> bool {
        std::mem::take(&mut self.has_gap)
    }

    /// The same for the subscribers to some channels. Returns their patterns.
    pub fn take_gaps_in_channels(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.gaps_in_channels)
    }

    /// The same for the subscribers to events of keys alone.
    pub fn take_gap_in_events(&mut self) -> bool {
        std::mem::take(&mut self.has_gap_in_events)
    }

    /// The connections whose subscriptions may have missed a message, since the last call.
    pub fn take_in_doubt(&mut self) -> Vec<ConnId> {
        std::mem::take(&mut self.in_doubt)
    }

    /// The replies that need wait no longer.
    pub fn take_opened_tickets(&mut self) -> Vec<OpenedTicket> {
        self.batches.take_opened_tickets()
    }

    /// The connections whose replies still wait.
    pub fn waiters(&self) -> impl Iterator<Item = ConnId> {
        self.batches.waiters()
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: PubSubMessage<'_>,
        subscriptions: &Subscriptions,
        peers: &mut Peers<'_>,
    ) {
        self.in_doubt.extend(self.lookups.doubts.take_for(peer));
        let Self { batches, directory, .. } = self;
        match message {
            PubSubMessage::Interest { epoch, kind, name, is_wanted } => {
                directory.handle_interest(peer, epoch, (kind, name), is_wanted, peers);
            }
            PubSubMessage::Resync => directory.handle_resync(peer, peers),
            PubSubMessage::Census { call, lanes, .. } => {
                self.interests.answer_census(peer, call, &lanes, subscriptions, peers);
            }
            PubSubMessage::CensusDone { call } => {
                directory.handle_census_done(peer, call);
                self.interests.patterns.handle_proof(peer, 0);
            }
            // Every map has the same lanes, so no sound peer names another.
            // A reshape has retired the lane that is meant. The answer makes the peer catch up with the map.
            PubSubMessage::Lookup { question, lane, epoch, .. }
                if peers
                    .map
                    .stripes
                    .get(usize::from(lane.stripe.0))
                    .is_some_and(|it| it.born > epoch) =>
            {
                peers.send(peer, PubSubMessage::NotHome { question, epoch: peers.epoch_of(lane) });
            }
            PubSubMessage::Lookup { lane, .. } if peers.map.holder(lane).is_none() => {}
            PubSubMessage::Lookup { question, lane, kind, channel, .. } => {
                let lookup = PeerLookup { peer, question, lane, kind };
                if !self.answer(lookup, channel, subscriptions, peers) {
                    self.held_lookups.push((lookup, channel.into()));
                }
            }
            PubSubMessage::Barrier { question, version, awaits_events: true, .. } => {
                self.held_barriers.push(HeldBarrier { peer, question, version });
            }
            PubSubMessage::Barrier { question, prefixes, .. } => {
                let quiet_time = self.recent_channels.quiet_time(&prefixes, peers.now);
                peers.answer_barrier(peer, question, quiet_time);
            }
            PubSubMessage::Answer { question, nodes, quiet_ms, .. } => {
                match Questioner::of(question) {
                    Questioner::Lookups => {
                        if let Some(node) = self.lookups.up_to_date_answerer(question, peers) {
                            self.lookups.handle_caught_up(node);
                            self.interests.handle_caught_up(node, peers);
                        }
                        self.lookups.handle_answer(question, nodes, batches);
                    }
                    Questioner::Witnesses => {
                        let mut released = Vec::new();
                        self.feeds.handle_witness_answer(peer, question, &mut released, peers);
                        released.into_iter().for_each(|id| batches.complete(id));
                    }
                    Questioner::Inquiries => {
                        let quiet_time = Duration::from_millis(quiet_ms.into());
                        self.handle_inquiry_answer(peer, question, quiet_time, peers);
                    }
                    Questioner::EndedHosts => self.ended_hosts.handle_answer(peer, question),
                    Questioner::FormerOwners => self.former_owners.handle_answer(peer, question),
                }
            }
            PubSubMessage::NotHome { question, .. } => {
                self.interests.resync(peers);
                let asker = &mut Asker { batches, directory, peers };
                self.lookups.handle_not_home(peer, question, asker);
            }
            PubSubMessage::Deliver {
                is_sharded,
                channel,
                payload,
                written_at,
                stamp,
                is_gap,
                slot,
            } => {
                let origin = if is_sharded { MessageOrigin::Sharded } else { MessageOrigin::Plain };
                self.enqueue(
                    if is_gap {
                        Message::gap(origin, channel)
                    } else {
                        Message::new(origin, channel, payload)
                    },
                    Sender::Peer(peer),
                    peer,
                    OrderMarks { written_at, slot, stamp, can_be_overtaken: false },
                );
            }
            PubSubMessage::Delivered { count } => {
                let mut released = Vec::new();
                self.feeds.handle_delivered(peer, count, &mut released, peers);
                released.into_iter().for_each(|id| batches.complete(id));
            }
            PubSubMessage::Gap => self.has_gap = true,
            PubSubMessage::GapInChannels(patterns) => self.handle_gap_in_channels(patterns),
            PubSubMessage::GapInEvents(()) => self.has_gap_in_events = true,
            PubSubMessage::Backlog(backlog) => self.witnessed.handle_backlog(peer, backlog),
        }
    }

    pub fn handle_map(&mut self, subscriptions: &Subscriptions, peers: &mut Peers<'_>) {
        self.directory.handle_map(peers);
        self.interests.handle_map(peers);
        self.interests.follow_shard_channels(subscriptions, peers);
        self.lookups.handle_map(peers);
        self.former_owners.handle_map(peers);
        self.batches.broadcasts.handle_map(peers);
        self.has_gap |= self.ended_hosts.handle_map(subscriptions.subscribers().len() > 0, peers);
        self.review(subscriptions, peers);
    }

    /// Call this at each tick, even while the node is no member. Call it after [`Self::review`], which may yet let a reply go.
    pub fn tick(&mut self, now: MonoTime) {
        self.batches.tick(now, &mut self.in_doubt);
        self.recent_channels.tick(now);
        self.inbox.shrink_to(1024);
    }

    /// Follows the peers that have stalled, come back or gone. Call this at each tick.
    pub fn review(&mut self, subscriptions: &Subscriptions, peers: &mut Peers<'_>) {
        let mut released = Vec::new();
        self.feeds.review(&mut released, peers);
        released.into_iter().for_each(|id| self.batches.complete(id));
        self.lookups.doubts.review(&mut self.in_doubt, peers);
        self.review_questions(subscriptions, peers);
        self.interests.end_lingering_patterns(peers);
        self.witnessed.review(peers);
        self.has_gap |= self.ended_hosts.review(subscriptions.subscribers().len() > 0, peers);
        self.has_gap_in_events |=
            self.former_owners.review(subscriptions.subscribers().len() > 0, peers);
        self.has_gap |= self.strangers.review(&self.interests, peers);
        self.review_cut(subscriptions, peers);
    }

    /// Publishers go on without a node that is cut off, and no word of a gap can reach it.
    fn review_cut(&mut self, subscriptions: &Subscriptions, peers: &Peers<'_>) {
        let is_cut_off = (subscriptions.subscribers().len() > 0) && peers.is_cut_off();
        self.cut_off_since = self.cut_off_since.or(Some(peers.now)).filter(|_| is_cut_off);
        self.has_gap |= self.cut_off_since.is_some_and(|it| peers.now - it >= DOUBT_TIMEOUT);
    }

    fn review_questions(&mut self, subscriptions: &Subscriptions, peers: &mut Peers<'_>) {
        // A home that has missed an interest must hear of that before it confirms a subscription.
        self.interests.resync(peers);
        let mut held = std::mem::take(&mut self.held_lookups);
        held.retain(|(lookup, channel)| !self.answer(*lookup, channel, subscriptions, peers));
        self.held_lookups = held;
        let Self { batches, directory, lookups, .. } = self;
        lookups.review(&mut Asker { batches, directory, peers });
        self.inquiries.review(batches, peers);
        self.inquiries.latecomers.review(&mut self.in_doubt, peers);
    }

    /// Answers a peer's lookup, unless it must wait. Returns whether it has.
    fn answer(
        &mut self,
        PeerLookup { peer, question, lane, kind }: PeerLookup,
        channel: &[u8],
        subscriptions: &Subscriptions,
        peers: &mut Peers<'_>,
    ) -> bool {
        let needs_patterns = !peers.do_publishers_match_patterns();
        let answer = match self.directory.look_up(lane, kind, channel, needs_patterns, peers) {
            Listing::Pending => return false,
            Listing::NotHome => PubSubMessage::NotHome { question, epoch: peers.epoch_of(lane) },
            Listing::Nodes(mut nodes) => {
                let mut is_wanted_here = false;
                subscriptions.table().match_channel(kind, channel, |_, _| is_wanted_here = true);
                nodes.extend(is_wanted_here.then_some(peers.local));
                let version = self.directory.called_at();
                PubSubMessage::Answer { question, version, nodes, quiet_ms: 0 }
            }
        };
        peers.send(peer, answer);
        true
    }

    /// Returns how many messages it has routed.
    fn route(&mut self, id: BatchId, peers: &mut Peers<'_>) -> usize {
        let Self { batches, directory, lookups, recent_channels, .. } = self;
        let indexes = batches.begin_routes(id);
        let has_written = batches.written_slot(id).is_some();
        let mut needs_patterns = false;
        for index in indexes.clone() {
            let (own_lane, messages) = batches.routes_of(id);
            let (message, _) = &messages[index];
            let lane = if message.is_key_event() {
                own_lane.filter(|_| peers.map.settings.key_events.scope == KeyEventScope::Cluster)
            } else {
                message.kind().home_slot(message.channel()).map(|slot| peers.map.lane_of(slot))
            };
            if lane.is_some() {
                recent_channels.note(message.channel(), peers.now);
                needs_patterns |= message.kind() == TopicKind::Channel;
            }
            let has_left =
                |lane| peers.map.serving_owner(lane).is_none_or(|it| it.node != peers.local);
            let is_of_write = message.is_key_event() || has_written;
            if is_of_write && lane == own_lane && lane.is_some_and(has_left) {
                // While the lane's new owner was being asked, its own messages would overtake this one.
                batches.routes_of(id).1[index].1 = batches.broadcasts.begin(peers);
            } else if let Some(lane) = lane {
                let asker = &mut Asker { batches, directory, peers };
                lookups.ask(Waiters::One(id), Subject::Route(lane, index), asker);
            }
        }
        if needs_patterns && directory.are_patterns_pending(peers) {
            lookups.ask(
                Waiters::One(id),
                Subject::Patterns,
                &mut Asker { batches, directory, peers },
            );
        }
        batches.complete(id);
        indexes.len()
    }

    /// Returns how many messages it has sent.
    fn send(&mut self, id: BatchId, backlog_bytes: usize, peers: &mut Peers<'_>) -> usize {
        let (is_paced, mut count) = (self.batches.conn_of(id).is_some(), 0);
        while count < batches::MESSAGES_PER_STEP
            && let Some((message, mut nodes)) = self.batches.take_message(id)
        {
            count += 1;
            let (local, scope) = (peers.local, peers.map.settings.key_events.scope);
            let is_shared_event = message.is_key_event() && scope == KeyEventScope::Cluster;
            let slot = self.batches.written_slot(id).filter(|_| !message.is_key_event());
            let written_at =
                self.batches.written_at(id).filter(|_| is_shared_event || slot.is_some());
            let stamp = self.batches.stamp(id).filter(|_| !message.is_key_event());
            let can_be_overtaken = stamp.is_some() && self.batches.routes_of(id).0.is_some();
            let marks = OrderMarks { written_at, slot, stamp, can_be_overtaken };
            if message.kind() == TopicKind::Channel && (is_shared_event || !message.is_key_event())
            {
                self.directory.match_patterns(message.channel(), &mut nodes, peers);
            }
            self.fan_out = nodes.len();
            for node in nodes.into_iter().filter(|&node| node != local) {
                if self.feeds.send(node, (&message, marks), (id, !is_paced), backlog_bytes, peers) {
                    self.batches.expect(id);
                }
            }
            self.batches.expect(id);
            self.enqueue(message, Sender::Batch(id), local, marks);
        }
        self.batches.handle_sent(id);
        count
    }

    fn enqueue(&mut self, message: Message, sender: Sender, node: NodeId, marks: OrderMarks) {
        let is_behind_client = marks.stamp.is_some_and(|it| self.publisher_order.check_is_late(it));
        let is_behind_owner = match (marks.written_at, marks.slot, message.announced_key()) {
            (Some(version), Some(slot), _) => {
                self.write_order.check_message_is_late(slot, node, version)
            }
            (Some(version), None, Some(key)) => self.event_order.check_is_late(key, node, version),
            _ => false,
        };
        let is_late = is_behind_client || is_behind_owner;
        self.inbox_bytes += INBOX_OVERHEAD_BYTES + message.size_bytes();
        self.inbox.push_back(Arrival {
            message,
            sender,
            is_late,
            is_of_gateway: marks.stamp.is_some(),
        });
    }
}
