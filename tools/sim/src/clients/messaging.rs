//! A simulated client that publishes and subscribes at random nodes, and judges what it is sent.
//!
//! At all times, a subscription gets each message at most once and in its publisher's order, and a script's
//! message tells only of a write that was saved, in the order of those writes. No connection gets a message from beyond a gap: an earlier one of the
//! same publisher that it is owed, and lacks. After each storm, every subscription that is still connected
//! must have every message whose publisher was answered. Where the nodes share events of keys, that goes for the
//! event of each answered script too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use cluster::{ClusterMap, ProtocolVersion};
use resp::{RespReply, encode_request};

use super::workload::LoadLevel;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::Violation;
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::stream::BufferedSocket;
use crate::time::{TrueTime, millis};

const CONNECTIONS: usize = 6;
const MAX_PENDING_REQUESTS: usize = 16;
const CHANNELS: [&str; 5] = ["room0", "room1", "room2", "hall", "lobby"];
/// It matches the rooms.
const PATTERN: &str = "r??m*";
const SHARD_CHANNEL: &str = "shard";
/// Publishes the counter's new value before the message's number. Two saved writes never have one value.
const SCRIPT: &str =
    "return redis.call('publish', ARGV[1], redis.call('incr', KEYS[1]) .. ':' .. ARGV[2])";

/// The same, and then causes an event of a key that is named after the next message's number.
const SCRIPT_WITH_EVENT: &str = "redis.call('publish', ARGV[1], redis.call('incr', KEYS[1]) .. ':' .. ARGV[2]) \
    local key = 'event{' .. KEYS[1] .. '}' .. (ARGV[2] + 1) redis.call('append', key, 'x') return redis.call('del', key)";
const EVENT_CHANNEL: &str = "__keyevent@0__:append";

/// Whether the cluster has been told to share the events of keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EventSetting {
    Off,
    On,
    /// It has, but the store and all the nodes have forgotten that version of the map.
    Lost,
}

pub struct MessagingClient {
    pub events: EventSetting,
    pub actor: ActorId,
    /// Whether every node is of a release that says which owner's message is the later.
    knows_owners_order: bool,
    rng: SimRng,
    conns: Vec<MessagingConn>,
    conns_made: usize,
    messages: Vec<SentMessage>,
    /// The scripts' counter gets a new key whenever saved writes may have been given up.
    counter: usize,
    /// The message that has told of each value of that counter.
    counter_values: BTreeMap<String, usize>,
    next_round: TrueTime,
}

struct MessagingConn {
    number: usize,
    node: NodeAddress,
    stream: BufferedSocket,
    pending: VecDeque<Pending>,
    subscriptions: BTreeMap<String, Subscription>,
    /// For each publishing connection, the messages before this one have been looked at for gaps.
    checked_until: BTreeMap<usize, usize>,
}

enum Pending {
    Ignored,
    Publish(Range<usize>),
    Subscribe(String),
    Unsubscribe(String),
}

#[derive(Default)]
struct Subscription {
    /// The first message that it must get, by number.
    owed_from: usize,
    received: BTreeSet<usize>,
    /// The last message from each publishing connection.
    latest: BTreeMap<usize, usize>,
    /// The last value that it has been told of each counter.
    latest_values: BTreeMap<usize, u64>,
}

struct SentMessage {
    channel: &'static str,
    conn: usize,
    counter: usize,
    is_answered: bool,
    /// A subscriber's node, and a later message of the same publisher that it got without this one.
    skipped_by: Option<(NodeAddress, usize)>,
}

impl SentMessage {
    /// The publisher's answer and the later message can come in either order.
    fn check_is_no_gap(&self, number: usize) -> Result<(), String> {
        match self.skipped_by.filter(|_| self.is_answered) {
            Some((node, later)) => {
                Err(format!("{node:?} delivered message {later} without {number}"))
            }
            None => Ok(()),
        }
    }
}

impl MessagingClient {
    pub fn new(actor: ActorId, rng: SimRng) -> Self {
        Self {
            events: EventSetting::Off,
            actor,
            knows_owners_order: true,
            rng,
            conns: Vec::new(),
            conns_made: 0,
            messages: Vec::new(),
            counter: 0,
            counter_values: BTreeMap::new(),
            next_round: TrueTime::ZERO,
        }
    }

    pub fn handle_forfeit(&mut self) {
        self.counter += 1;
        self.counter_values.clear();
    }

    /// Turns the events of strings on, over a connection that is idle.
    pub fn ask_for_events(&mut self) {
        if let Some(conn) = self.conns.iter_mut().find(|conn| conn.pending.is_empty()) {
            conn.send(&["CONFIG", "SET", "notify-keyspace-events", "E$"], Pending::Ignored);
        }
    }

    /// Says what is still missing, if anything is.
    pub fn check_deliveries(&self) -> Result<(), String> {
        for conn in &self.conns {
            if !conn.pending.is_empty() {
                return Err(format!("{:?} does not answer a publisher or a subscriber", conn.node));
            }
            for (topic, subscription) in &conn.subscriptions {
                let owed = subscription.owed_from..self.messages.len();
                let mut lacking = owed.filter(|number| !subscription.received.contains(number));
                let is_missed = |&it: &usize| {
                    covers(topic, self.messages[it].channel) && self.messages[it].is_answered
                };
                if let Some(number) = lacking.find(is_missed) {
                    return Err(format!("{topic} at {:?} never gets message {number}", conn.node));
                }
            }
        }
        Ok(())
    }

    pub fn turn(
        &mut self,
        network: &mut SimNetwork,
        load_level: LoadLevel,
        map: &ClusterMap,
    ) -> Result<(), Violation> {
        network.poll(self.actor);
        self.knows_owners_order &= map.settings.cluster_version >= ProtocolVersion(5);
        for mut conn in std::mem::take(&mut self.conns) {
            let is_open = conn.stream.fill(network);
            self.read_replies(&mut conn).map_err(|why| Violation::BadMessage(conn.node, why))?;
            if is_open && !network.is_orphan(conn.stream.socket) {
                self.conns.push(conn);
            } else {
                network.close(conn.stream.socket);
            }
        }
        if load_level != LoadLevel::Idle {
            if self.next_round <= network.now {
                let gap = if load_level == LoadLevel::Steady { millis(25) } else { millis(400) };
                self.next_round = network.now + self.rng.within(gap);
                self.play_round(network, map);
            }
            network.wake(self.actor, self.next_round);
        }
        self.conns.iter_mut().for_each(|conn| conn.stream.flush(network));
        Ok(())
    }

    fn play_round(&mut self, network: &mut SimNetwork, map: &ClusterMap) {
        // Faults must meet new subscriptions as well as old ones, so the newest connection is often replaced.
        if self.conns.len() >= CONNECTIONS && self.rng.chance(0.05) {
            let newest = self.conns.pop().expect("there are several");
            network.close(newest.stream.socket);
        }
        let counter_key = format!("messages{}", self.counter);
        let owner_of = |key: &str| {
            NodeAddress::of(map.owner(map.lane_of(commands::slot_of(key.as_bytes()))).node, map)
        };
        let (kind, channel) = (self.rng.between(0, 9), self.rng.pick(&CHANNELS));
        let wanted_node = match kind {
            0..=2 => Some(owner_of(&counter_key)),
            3 => Some(owner_of(SHARD_CHANNEL)),
            _ => None,
        };
        let any_member = self.rng.any(map.members.keys()).map(|&it| NodeAddress::of(it, map));
        let has_conn_to = |node| self.conns.iter().any(|it| it.node == node);
        let new_node = match wanted_node {
            Some(node) => Some(node).filter(|&it| !has_conn_to(it)),
            None => any_member.filter(|_| self.conns.len() < CONNECTIONS),
        };
        if let Some(node) = new_node {
            self.connect(node, network);
        }
        let is_suitable = |it: &MessagingConn| {
            wanted_node.is_none_or(|node| node == it.node)
                && it.pending.len() < MAX_PENDING_REQUESTS
        };
        let suitable = (0..self.conns.len()).filter(|&index| is_suitable(&self.conns[index]));
        let Some(index) = self.rng.any(suitable) else { return };
        match kind {
            0..=2 => {
                let script =
                    if self.events == EventSetting::On { SCRIPT_WITH_EVENT } else { SCRIPT };
                self.publish(index, &["EVAL", script, "1", &counter_key], channel);
                // This one has no write of its own to wait for, and must not overtake the other.
                self.publish(index, &["PUBLISH"], channel);
            }
            3 if self.rng.chance(0.2) => self.toggle(index, "S", SHARD_CHANNEL),
            3 => self.publish(index, &["SPUBLISH"], SHARD_CHANNEL),
            4 if self.rng.chance(0.3) => self.toggle(index, "P", PATTERN),
            5 if self.events == EventSetting::On => self.toggle(index, "", EVENT_CHANNEL),
            4 | 5 => self.toggle(index, "", channel),
            _ => {
                for _ in 0..self.rng.between(1, 4) {
                    let channel = self.rng.pick(&CHANNELS);
                    self.publish(index, &["PUBLISH"], channel);
                }
            }
        }
    }

    fn connect(&mut self, node: NodeAddress, network: &mut SimNetwork) {
        let socket = network.dial(self.actor, ActorId::Node(node), PortKind::Client);
        self.conns_made += 1;
        let mut conn = MessagingConn {
            number: self.conns_made,
            node,
            stream: BufferedSocket::new(socket),
            pending: VecDeque::new(),
            subscriptions: BTreeMap::new(),
            checked_until: BTreeMap::new(),
        };
        conn.send(&["HELLO", "3"], Pending::Ignored);
        self.conns.push(conn);
        let channel = self.rng.pick(&CHANNELS);
        let (prefix, topic) = if self.rng.chance(0.3) { ("P", PATTERN) } else { ("", channel) };
        self.toggle(self.conns.len() - 1, prefix, topic);
    }

    fn publish(&mut self, index: usize, words: &[&str], channel: &'static str) {
        let (conn, number) = (&mut self.conns[index], self.messages.len());
        let counter = self.counter;
        tracing::debug!("publishes message {number} to {channel} at {:?}", conn.node);
        let event = words.contains(&SCRIPT_WITH_EVENT).then_some(EVENT_CHANNEL);
        for channel in [channel].into_iter().chain(event) {
            self.messages.push(SentMessage {
                channel,
                conn: conn.number,
                counter,
                is_answered: false,
                skipped_by: None,
            });
        }
        conn.send(
            &[words, &[channel, &number.to_string()]].concat(),
            Pending::Publish(number..self.messages.len()),
        );
    }

    /// Subscribes, or now and then ends the subscription if there is one.
    fn toggle(&mut self, index: usize, prefix: &str, topic: &str) {
        let conn = &mut self.conns[index];
        if !conn.subscriptions.contains_key(topic) {
            let pending = Pending::Subscribe(topic.to_owned());
            conn.send(&[&format!("{prefix}SUBSCRIBE"), topic], pending);
        } else if self.rng.chance(0.1) {
            let pending = Pending::Unsubscribe(topic.to_owned());
            conn.send(&[&format!("{prefix}UNSUBSCRIBE"), topic], pending);
        }
    }

    fn read_replies(&mut self, conn: &mut MessagingConn) -> Result<(), String> {
        let input = std::mem::take(&mut conn.stream.input);
        let mut rest = &input[..];
        while let Some((reply, length)) = RespReply::parse(rest).map_err(|it| it.to_string())? {
            rest = &rest[length..];
            let words = match &reply {
                RespReply::Push(items) => items.iter().filter_map(|it| it.as_bytes()).collect(),
                _ => Vec::new(),
            };
            let words = Vec::from_iter(words.into_iter().map(String::from_utf8_lossy));
            if let [verb, topic, .., payload] = &words[..]
                && verb.ends_with("message")
            {
                self.judge_message(conn, topic, payload)?;
                continue;
            }
            match (conn.pending.pop_front().ok_or("a reply to no request")?, reply) {
                (Pending::Publish(numbers), RespReply::Integer(_)) => {
                    tracing::debug!("message {} is answered", numbers.start);
                    for number in numbers {
                        let message = &mut self.messages[number];
                        message.is_answered =
                            message.channel != EVENT_CHANNEL || self.events == EventSetting::On;
                        message.check_is_no_gap(number)?;
                    }
                }
                (Pending::Subscribe(topic), RespReply::Push(_)) => {
                    tracing::debug!("has subscribed to {topic} at {:?}", conn.node);
                    let owed_from = self.messages.len();
                    let subscription = Subscription { owed_from, ..Subscription::default() };
                    conn.subscriptions.entry(topic).or_insert(subscription);
                }
                (Pending::Unsubscribe(topic), RespReply::Push(_)) => {
                    conn.subscriptions.remove(&topic);
                }
                (Pending::Ignored, _) | (_, RespReply::Error(_)) => {}
                (_, reply) => return Err(format!("{reply:?}")),
            }
        }
        conn.stream.input = rest.to_vec();
        Ok(())
    }

    fn judge_message(
        &mut self,
        conn: &mut MessagingConn,
        topic: &str,
        payload: &str,
    ) -> Result<(), String> {
        let payload = match payload.strip_prefix("event{").and_then(|key| key.split_once('}')) {
            Some((_, number)) => number,
            // It is of another client's key.
            None if topic == EVENT_CHANNEL => return Ok(()),
            None => payload,
        };
        let (value, number) = payload.split_once(':').unwrap_or(("", payload));
        let number: usize = number.parse().map_err(|_| format!("nobody published {payload}"))?;
        let message = &self.messages[number];
        let subscription =
            conn.subscriptions.get_mut(topic).filter(|_| covers(topic, message.channel));
        let subscription = subscription.ok_or(format!("message {number} was not subscribed to"))?;
        subscription.received.insert(number);
        if let Some(latest) = subscription.latest.insert(message.conn, number)
            && latest >= number
        {
            return Err(format!("message {number} came after {latest}"));
        }
        if !value.is_empty() && message.counter == self.counter {
            let first = *self.counter_values.entry(value.to_owned()).or_insert(number);
            if first != number {
                return Err(format!("message {first} or {number} tells of a write that was lost"));
            }
            let value: u64 = value.parse().map_err(|_| format!("nobody published {payload}"))?;
            let latest = subscription.latest_values.insert(message.counter, value);
            if self.knows_owners_order && latest > Some(value) {
                return Err(format!("message {number} came after that of a later write"));
            }
        }
        self.check_for_gap(conn, number)
    }

    /// `conn` has got message `later`, and so must have each earlier one of that publisher that it is owed.
    fn check_for_gap(&mut self, conn: &mut MessagingConn, later: usize) -> Result<(), String> {
        let publisher = self.messages[later].conn;
        let checked_until = conn.checked_until.entry(publisher).or_default();
        for number in std::mem::replace(checked_until, later.max(*checked_until))..later {
            let message = &mut self.messages[number];
            let lacks_it = |(topic, subscription): (&String, &Subscription)| {
                covers(topic, message.channel)
                    && number >= subscription.owed_from
                    && !subscription.received.contains(&number)
            };
            if message.conn == publisher && conn.subscriptions.iter().any(lacks_it) {
                message.skipped_by = Some((conn.node, later));
                message.check_is_no_gap(number)?;
            }
        }
        Ok(())
    }
}

impl MessagingConn {
    fn send(&mut self, words: &[&str], pending: Pending) {
        encode_request(&mut self.stream.output, words);
        self.pending.push_back(pending);
    }
}

fn covers(topic: &str, channel: &str) -> bool {
    topic == channel || (topic == PATTERN && channel.starts_with("room"))
}
