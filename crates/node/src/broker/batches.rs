//! The messages that this node has yet to send, and what each waits for.
//!
//! A *batch* is what one request or one transaction has published. It passes through these stages:
//!
//! 1. `Saving`: its own writes, and the earlier ones of its connection, must be saved. [publish-once-saved]
//! 2. `Routing`: the homes are asked who wants its messages. That must come after the save. A client may
//!    subscribe, read the value from before an unsaved write, and then wait for that write's message.
//! 3. `Routed`: the earlier batches of its connection and of its lane must have been sent. [publisher-order]
//! 4. `Sent`: the nodes that got its messages must deliver them. Its request is then answered.
//!
//! A batch waits only for earlier ones, so none can wait in a circle.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;

use cluster::{HashSlot, LaneId, MapVersion, MonoTime, NodeId};
use commands::{GatewayLinkId, Message, PublisherStamp};
use probes::{RarePath, Rule, follows_rule, reach};
use rustc_hash::FxHashMap;

use super::peers::Peers;
use super::strangers::Broadcasts;
use super::timers::{DELIVERY_TIMEOUT, SAVE_TIMEOUT, TICKET_TIMEOUT};
use crate::ConnId;
use crate::lanes::{GateState, ReplyGate};

/// About what a batch takes for each message, beside the message's bytes.
const OVERHEAD_BYTES: usize = 256;
/// One step routes or sends at most so many messages.
pub const MESSAGES_PER_STEP: usize = 1024;

/// Names a batch, and is the ticket of the reply that waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(NonZeroU64);

/// What a request or a transaction hands to the broker.
#[derive(Default)]
pub struct Publication {
    pub messages: Vec<Message>,
    /// The lane of the transaction. A lane's messages are sent in the order of its writes.
    pub lane: Option<LaneId>,
    /// Its slot, if it has written.
    pub slot: Option<HashSlot>,
    /// The version of the map at that transaction.
    pub written_at: Option<MapVersion>,
    /// The connection whose reply waits for the batch. Its messages are sent in the order of its requests.
    pub conn: Option<ConnId>,
    /// The name of the gateway's link whose messages these follow, if the connection is one. It outlasts the connection.
    pub link: Option<GatewayLinkId>,
    /// The place of the messages among those of that gateway's client.
    pub stamp: Option<PublisherStamp>,
    /// Another link of that gateway, whose unsent messages must go first too.
    pub followed_link: Option<GatewayLinkId>,
    /// What the transaction made or saw. If this is not saved, the messages are dropped.
    pub own_gates: Vec<ReplyGate>,
    /// The connection's writes since its last batch. The messages are sent whatever becomes of these.
    pub earlier_gates: Vec<ReplyGate>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Sequence {
    Conn(ConnId),
    Link(GatewayLinkId),
    Lane(LaneId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Saving,
    Routing,
    Routed,
    Sent,
}

/// A reply that need wait no longer.
#[derive(Clone, Copy)]
pub struct OpenedTicket {
    pub conn: ConnId,
    pub ticket: BatchId,
    /// Whether its time is up, so that it must not promise the delivery of its messages.
    pub is_undelivered: bool,
}

/// Why a reply waits for a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TicketPurpose {
    /// The homes must know of a subscription. The batch has no messages.
    Confirmation,
    /// A writer is slowed down to the pace of its events.
    Pacing,
    /// An answer promises that every subscriber gets the messages, or is closed.
    Delivery,
}

struct Batch {
    stage: Stage,
    /// How many things the present stage still waits for: gates, answers or deliveries.
    awaited: usize,
    /// A long script may have a million messages, so each step routes or sends only some. These have yet to be routed.
    unrouted: std::vec::IntoIter<Message>,
    /// Each message, with the other nodes that want it.
    messages: VecDeque<(Message, Vec<NodeId>)>,
    bytes: usize,
    lane: Option<LaneId>,
    slot: Option<HashSlot>,
    written_at: Option<MapVersion>,
    conn: Option<ConnId>,
    link: Option<GatewayLinkId>,
    stamp: Option<PublisherStamp>,
    purpose: TicketPurpose,
    /// Whether the connection's reply still waits.
    holds_reply: bool,
    unsent_predecessors: u8,
    next_of_conn: Option<BatchId>,
    next_of_lane: Option<BatchId>,
    /// The batches of other links that wait for this one.
    followers: Vec<BatchId>,
    since: MonoTime,
}

struct AwaitedGate {
    gate: ReplyGate,
    batch: BatchId,
    is_own: bool,
}

/// What has to be done for a batch.
pub enum Step {
    /// Find who wants each of its messages, and then call [`Batches::complete`].
    Route(BatchId),
    /// Take its messages and send them, and then call [`Batches::complete`].
    Send(BatchId),
}

#[derive(Default)]
pub struct Batches {
    pub broadcasts: Broadcasts,
    batches: FxHashMap<BatchId, Batch>,
    latest_id: u64,
    /// The last batch of each sequence, while that is unsent.
    tails: FxHashMap<Sequence, BatchId>,
    gates: BTreeMap<LaneId, VecDeque<AwaitedGate>>,
    steps: VecDeque<Step>,
    opened_tickets: Vec<OpenedTicket>,
    /// What the unsent batches take.
    bytes: usize,
}

impl Batches {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.opened_tickets.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, publication: Publication, now: MonoTime) -> BatchId {
        let Publication {
            messages,
            lane,
            slot,
            written_at,
            conn,
            link,
            stamp,
            followed_link,
            mut own_gates,
            mut earlier_gates,
        } = publication;
        if !follows_rule(Rule::PublishOnceSaved) {
            own_gates.clear();
            earlier_gates.clear();
        }
        self.latest_id += 1;
        let id = BatchId(self.latest_id.try_into().expect("it has been raised"));
        let bytes = messages.iter().map(|it| OVERHEAD_BYTES + it.size_bytes()).sum();
        let mut batch = Batch {
            stage: Stage::Saving,
            written_at,
            purpose: match &messages[..] {
                [] => TicketPurpose::Confirmation,
                some if some.iter().all(Message::is_key_event) => TicketPurpose::Pacing,
                _ => TicketPurpose::Delivery,
            },
            awaited: 1 + own_gates.len() + earlier_gates.len(),
            messages: VecDeque::with_capacity(messages.len()),
            unrouted: messages.into_iter(),
            bytes,
            lane,
            slot,
            conn,
            link,
            stamp,
            holds_reply: conn.is_some(),
            unsent_predecessors: 0,
            next_of_conn: None,
            next_of_lane: None,
            followers: Vec::new(),
            since: now,
        };
        if let Some(&tail) = followed_link.and_then(|link| self.tails.get(&Sequence::Link(link))) {
            self.batch_mut(tail).followers.push(id);
            batch.unsent_predecessors += 1;
        }
        for sequence in batch.sequences() {
            let Some(tail) = self.tails.insert(sequence, id) else { continue };
            let tail = self.batches.get_mut(&tail).expect("a tail is unsent");
            batch.unsent_predecessors += 1;
            match sequence {
                Sequence::Lane(_) => tail.next_of_lane = Some(id),
                Sequence::Conn(_) | Sequence::Link(_) => {
                    tail.next_of_conn = Some(id);
                    // The tail waits for the connection's writes from before `earlier_gates`.
                    batch.awaited += usize::from(tail.stage == Stage::Saving);
                }
            }
        }
        for (gates, is_own) in [(earlier_gates, false), (own_gates, true)] {
            for gate in gates {
                let awaited = AwaitedGate { gate, batch: id, is_own };
                self.gates.entry(gate.lane).or_default().push_back(awaited);
            }
        }
        self.bytes += bytes;
        self.batches.insert(id, batch);
        self.complete(id);
        id
    }

    /// Lets the batches go on whose writes have been saved, or will not be by this node. Returns whether it has dropped
    /// events of keys. An heir may yet save their write.
    pub fn check_gates(&mut self, peers: &Peers<'_>) -> bool {
        let mut has_dropped_events = false;
        let mut passed = Vec::new();
        self.gates.retain(|_, gates| {
            while let Some(&AwaitedGate { ref gate, batch: id, is_own }) = gates.front() {
                let batch = self.batches.get_mut(&id).expect("a batch outlasts its gates");
                match peers.check_gate(gate) {
                    GateState::Pending if peers.now - batch.since < SAVE_TIMEOUT => break,
                    GateState::Pending | GateState::Failed if is_own => {
                        reach(RarePath::MessageOfUnsavedWrite);
                        has_dropped_events |=
                            std::mem::take(&mut batch.unrouted).any(|it| it.is_key_event());
                    }
                    _ => {}
                }
                passed.push(id);
                gates.pop_front();
            }
            !gates.is_empty()
        });
        passed.into_iter().for_each(|id| self.complete(id));
        has_dropped_events
    }

    /// The earliest version of the map under which a write was made whose messages have yet to be sent.
    pub fn earliest_unsent_write(&self) -> Option<MapVersion> {
        let has_messages = |it: &Batch| it.unrouted.len() + it.messages.len() > 0;
        let unsent = self.batches.values().filter(|it| it.lane.is_some() && has_messages(it));
        unsent.filter_map(|it| it.written_at).min()
    }

    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    /// The lane and the messages of a batch that is being routed, each with its list of nodes.
    pub fn routes_of(&mut self, id: BatchId) -> (Option<LaneId>, &mut [(Message, Vec<NodeId>)]) {
        let batch = self.batch_mut(id);
        (batch.lane, batch.messages.make_contiguous())
    }

    /// Adds a batch's next messages to its routes, and returns their indexes there. If more are left, it is routed again.
    pub fn begin_routes(&mut self, id: BatchId) -> Range<usize> {
        let Batch { unrouted, messages, awaited, .. } = self.batch_mut(id);
        let first = messages.len();
        messages.extend(unrouted.take(MESSAGES_PER_STEP).map(|message| (message, Vec::new())));
        let indexes = first..messages.len();
        if unrouted.len() > 0 {
            *awaited += 1;
            self.steps.push_back(Step::Route(id));
        } else {
            *unrouted = Default::default();
        }
        indexes
    }

    /// Takes a batch's next message, to send it.
    pub fn take_message(&mut self, id: BatchId) -> Option<(Message, Vec<NodeId>)> {
        self.batch_mut(id).messages.pop_front()
    }

    pub fn written_at(&self, id: BatchId) -> Option<MapVersion> {
        self.batches[&id].written_at
    }

    pub fn written_slot(&self, id: BatchId) -> Option<HashSlot> {
        self.batches[&id].slot
    }

    pub fn stamp(&self, id: BatchId) -> Option<PublisherStamp> {
        self.batches[&id].stamp
    }

    /// The connection whose request has made a batch.
    pub fn conn_of(&self, id: BatchId) -> Option<ConnId> {
        self.batches[&id].conn
    }

    pub fn since(&self, id: BatchId) -> MonoTime {
        self.batches[&id].since
    }

    /// Whether a reply still waits for a batch.
    pub fn holds_reply(&self, id: BatchId) -> bool {
        self.batches[&id].holds_reply
    }

    /// The batch's present stage has one more thing to wait for.
    pub fn expect(&mut self, id: BatchId) {
        self.batch_mut(id).awaited += 1;
    }

    /// One of the things has happened that the batch's present stage waits for.
    pub fn complete(&mut self, id: BatchId) {
        let mut next = Some(id);
        while let Some(id) = next.take() {
            let batch = self.batch_mut(id);
            batch.awaited -= 1;
            if batch.awaited > 0 {
                return;
            }
            match batch.stage {
                Stage::Saving => {
                    batch.stage = Stage::Routing;
                    batch.awaited = 1;
                    next = batch.next_of_conn;
                    self.steps.push_back(Step::Route(id));
                }
                Stage::Routing => {
                    batch.stage = Stage::Routed;
                    self.send_if_first(id);
                }
                Stage::Routed => unreachable!("it waits only for its predecessors"),
                Stage::Sent => {
                    let batch = self.batches.remove(&id).expect("it was just there");
                    let waiter = batch.conn.filter(|_| batch.holds_reply);
                    self.opened_tickets.extend(waiter.map(|conn| OpenedTicket {
                        conn,
                        ticket: id,
                        is_undelivered: false,
                    }));
                }
            }
        }
    }

    /// Some of a batch's messages have been handed to the links. Once all have, the batches behind it may follow.
    pub fn handle_sent(&mut self, id: BatchId) {
        let batch = self.batches.get_mut(&id).expect("it is being sent");
        if !batch.messages.is_empty() {
            return self.steps.push_back(Step::Send(id));
        }
        batch.messages = VecDeque::new();
        self.bytes -= batch.bytes;
        for sequence in batch.sequences() {
            if self.tails.get(&sequence) == Some(&id) {
                self.tails.remove(&sequence);
            }
        }
        let followers = std::mem::take(&mut batch.followers);
        for next in [batch.next_of_conn, batch.next_of_lane].into_iter().flatten().chain(followers)
        {
            self.batch_mut(next).unsent_predecessors -= 1;
            self.send_if_first(next);
        }
        self.complete(id);
    }

    /// The next reply that need wait no longer.
    pub fn take_opened_tickets(&mut self) -> Vec<OpenedTicket> {
        std::mem::take(&mut self.opened_tickets)
    }

    /// The connections whose replies wait.
    pub fn waiters(&self) -> impl Iterator<Item = ConnId> {
        self.batches.values().filter(|it| it.holds_reply).filter_map(|it| it.conn)
    }

    /// Lets the replies go that have waited too long, and frees what a burst has left behind. A subscription that
    /// the homes may not know of is not answered: its connection is added to `unconfirmed` instead.
    pub fn tick(&mut self, now: MonoTime, unconfirmed: &mut Vec<ConnId>) {
        for (&id, batch) in &mut self.batches {
            let is_undelivered = batch.purpose == TicketPurpose::Delivery;
            let timeout = if is_undelivered { DELIVERY_TIMEOUT } else { TICKET_TIMEOUT };
            if now - batch.since < timeout || !std::mem::take(&mut batch.holds_reply) {
                continue;
            }
            if batch.purpose == TicketPurpose::Confirmation && batch.stage < Stage::Routed {
                unconfirmed.extend(batch.conn);
            } else {
                self.opened_tickets.extend(batch.conn.map(|conn| OpenedTicket {
                    conn,
                    ticket: id,
                    is_undelivered,
                }));
            }
        }
        self.batches.shrink_to(1024.max(2 * self.batches.len()));
        self.tails.shrink_to(1024.max(2 * self.tails.len()));
        self.steps.shrink_to(1024);
    }

    fn send_if_first(&mut self, id: BatchId) {
        let batch = self.batch_mut(id);
        if batch.stage == Stage::Routed && batch.unsent_predecessors == 0 {
            batch.stage = Stage::Sent;
            batch.awaited = 1;
            self.steps.push_back(Step::Send(id));
        }
    }

    fn batch_mut(&mut self, id: BatchId) -> &mut Batch {
        self.batches.get_mut(&id).expect("a batch stays until nothing is awaited")
    }
}

impl Batch {
    fn sequences(&self) -> impl Iterator<Item = Sequence> + use<> {
        let publisher = self.link.map(Sequence::Link).or(self.conn.map(Sequence::Conn));
        let publisher = publisher.filter(|_| follows_rule(Rule::PublisherOrder));
        publisher.into_iter().chain(self.lane.map(Sequence::Lane))
    }
}
