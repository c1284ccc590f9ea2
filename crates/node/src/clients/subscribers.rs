//! Puts messages into their subscribers' buffers, and keeps those buffers within the clients' share of memory.
//!
//! A burst may come faster than any socket takes it. So once the subscribers' backlog is at its bound, delivery
//! pauses, which slows the publishers down. One slow subscriber must not do that to everyone for long, and so
//! the largest backlogs are then closed. A subscriber never loses a message and stays connected.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::MonoTime;
use commands::{ClientId, Message, TopicKind, TopicMatch, TopicName};
use probes::{RarePath, reach};
use resp::RespVersion;

use super::ClientConns;
use super::host::NodeContext;
use crate::ConnId;
use crate::io::ActionQueue;

/// The longest backlog of one subscriber, which is Redis's default too.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// The most that is delivered before the sockets get a turn. It takes a few milliseconds.
const MAX_BYTES_PER_TURN: usize = 8 << 20;
/// The work of delivering to one subscriber whose state is not in the cache, in bytes that take as long to copy.
const RECIPIENT_WORK_BYTES: usize = 1024;
/// A pause ends in closes once the backlog has not shrunk for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(200);
/// Pauses may take this long together, and one part in [`PAUSE_SHARE`] of the time after that.
const MAX_PAUSE_DEBT: Duration = Duration::from_secs(2);
const PAUSE_SHARE: u32 = 10;
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// A subscriber, and the pattern through which it gets a message.
type Recipient = (ClientId, Option<TopicName>);

#[derive(Default)]
pub struct Delivery {
    /// Those who have yet to get the broker's next message, last first. Empty between messages.
    recipients: Vec<Recipient>,
    /// How much more may be delivered before the backlog has to be counted again.
    room_bytes: usize,
    pause: Option<Pause>,
    /// Each pause adds [`PAUSE_SHARE`] times its length to this, and time takes it away.
    pauses_paid_at: MonoTime,
    /// The connections that have been given messages in this turn.
    touched: Vec<ConnId>,
}

#[derive(Clone, Copy)]
struct Pause {
    checked_at: MonoTime,
    least_backlog_bytes: usize,
    shrank_at: MonoTime,
}

impl Delivery {
    /// When to go on, if messages are left.
    pub fn deadline(&self, now: MonoTime) -> MonoTime {
        self.pause.map_or(now, |pause| pause.checked_at + PAUSE_CHECK_INTERVAL)
    }

    /// Notes that the backlog is still too large. Returns whether delivery may go on waiting for it.
    fn extend_pause(&mut self, backlog_bytes: usize, now: MonoTime) -> bool {
        let first = Pause { checked_at: now, least_backlog_bytes: backlog_bytes, shrank_at: now };
        let pause = self.pause.get_or_insert(first);
        // A pause of this process is not the subscribers' fault.
        let waited = (now - pause.checked_at).min(STALL_TIMEOUT / 4);
        pause.shrank_at = pause.shrank_at + ((now - pause.checked_at) - waited);
        pause.checked_at = now;
        if backlog_bytes < pause.least_backlog_bytes {
            pause.least_backlog_bytes = backlog_bytes;
            pause.shrank_at = now;
        }
        let most_debt = MAX_PAUSE_DEBT * PAUSE_SHARE;
        let debt = (self.pauses_paid_at - now) + waited * PAUSE_SHARE;
        self.pauses_paid_at = now + debt.min(most_debt);
        debt < most_debt && now - pause.shrank_at < STALL_TIMEOUT
    }
}

impl ClientConns {
    /// Delivers the broker's messages, as far as this turn and the subscribers' buffers allow.
    pub(super) fn deliver_messages(&mut self, node: &NodeContext<'_>, actions: &mut ActionQueue) {
        let now = node.txn_options.now;
        if self.runner.messaging.broker.next_message().is_none() || !self.make_room(now, actions) {
            return;
        }
        let mut work_bytes = 0;
        // Subscriptions may have ended since an earlier turn listed them.
        let mut is_list_old = !self.delivery.recipients.is_empty();
        let mut frame = Frame::default();
        while self.delivery.room_bytes > 0
            && work_bytes < MAX_BYTES_PER_TURN
            && self.runner.messaging.broker.next_message().is_some()
        {
            if !is_list_old {
                work_bytes += self.list_recipients();
            }
            work_bytes += self.deliver_to_listed(is_list_old, &mut frame, now);
            if self.delivery.recipients.is_empty() {
                self.runner.messaging.broker.handle_delivered();
                is_list_old = false;
            }
        }
        while let Some(conn) = self.delivery.touched.pop() {
            self.conns.get_mut(&conn).into_iter().for_each(|it| it.has_new_messages = false);
            self.after_progress(conn, node, actions);
        }
    }

    /// Tells the clients that expect it that their shard channels' slots have left this node.
    pub(super) fn end_moved_subscriptions(
        &mut self,
        node: &NodeContext<'_>,
        actions: &mut ActionQueue,
    ) {
        let (Some(map), super::RequestRunner { engine, fronts, .. }) = (node.map, &mut self.runner)
        else {
            return;
        };
        let is_served =
            |slot| (map.owner(map.lane_of(slot)).node == node.id) || fronts.forwards(slot);
        let mut told = BTreeSet::new();
        for (client, notice) in engine.end_moved_subscriptions(is_served) {
            let conn = self.conn_ids[&client];
            let client_conn = self.conns.get_mut(&conn).expect("an open client has a connection");
            client_conn.pipeline.replies.add_message(&notice, node.txn_options.now);
            told.insert(conn);
        }
        told.into_iter().for_each(|conn| self.after_progress(conn, node, actions));
    }

    /// Closes every subscriber, since that is the only way to tell a client that it has missed messages.
    pub(super) fn close_subscribers(&mut self, why: &str) {
        let subscribers = Vec::from_iter(self.runner.engine.subscriptions().subscribers());
        self.close_for_gap(subscribers, why);
    }

    pub(super) fn close_subscribers_within(&mut self, pattern: &str) {
        let subscribers = self.runner.engine.subscriptions().subscribers_within(pattern.as_bytes());
        self.close_for_gap(
            Vec::from_iter(subscribers),
            "a publisher's earlier node could not reach this one",
        );
    }

    pub(super) fn close_subscribers_to_events(&mut self) {
        let subscribers =
            Vec::from_iter(self.runner.engine.subscriptions().subscribers_to_events());
        self.close_for_gap(
            subscribers,
            "a node has failed, and the events of its last writes may be lost",
        );
    }

    fn close_for_gap(&mut self, subscribers: Vec<ClientId>, why: &str) {
        if !subscribers.is_empty() {
            reach(RarePath::SubscribersClosed);
            tracing::warn!(
                "closed {} subscribers, which may have missed messages: {why}",
                subscribers.len()
            );
        }
        subscribers.into_iter().for_each(|client| self.runner.engine.kill(client));
    }

    /// Closes the connections that have subscribed while some home could not be told.
    pub(super) fn close_subscribers_in_doubt(&mut self) {
        let in_doubt = self.runner.messaging.broker.take_in_doubt();
        let conns = in_doubt.iter().filter_map(|conn| self.conns.get(conn));
        let clients = BTreeSet::from_iter(conns.map(|it| it.pipeline.client));
        let why = "they have subscribed while a node was out of reach";
        self.close_for_gap(Vec::from_iter(clients), why);
    }

    /// Lists who is to get the broker's next message. Returns the work that this took.
    fn list_recipients(&mut self) -> usize {
        let message = self.runner.messaging.broker.next_message().expect("there is a message");
        let (recipients, mut undecided) = (&mut self.delivery.recipients, Vec::new());
        let subscriptions = self.runner.engine.subscriptions();
        let matching_ns =
            subscriptions.match_channel(message.kind(), message.channel(), |reason, client| {
                match reason {
                    TopicMatch::Channel => recipients.push((client, None)),
                    TopicMatch::Pattern(name) => recipients.push((client, Some(name.clone()))),
                    TopicMatch::Undecided => undecided.push(client),
                }
            });
        recipients.reverse();
        if !undecided.is_empty() {
            tracing::warn!("closed subscribers whose patterns take too long to match");
            undecided.into_iter().for_each(|client| self.runner.engine.kill(client));
        }
        8 * RECIPIENT_WORK_BYTES + matching_ns
    }

    /// Gives the broker's next message to its recipients, while there is room. Returns the work that this took.
    fn deliver_to_listed(&mut self, is_list_old: bool, frame: &mut Frame, now: MonoTime) -> usize {
        let Self { delivery, runner, conns, conn_ids, .. } = self;
        let message = runner.messaging.broker.next_message().expect("there is a message");
        let mut work_bytes = 0;
        frame.form = None;
        while delivery.room_bytes > 0
            && let Some((client, pattern)) = delivery.recipients.pop()
        {
            let (kind, name) = match &pattern {
                Some(pattern) => (TopicKind::Pattern, &**pattern),
                None => (message.kind(), message.channel()),
            };
            let has_left = is_list_old && !runner.engine.subscriptions().has(client, kind, name);
            let Some(protocol) = runner.engine.protocol_for(client, message).filter(|_| !has_left)
            else {
                continue;
            };
            let conn = conn_ids[&client];
            if runner.messaging.broker.is_next_late(conn) {
                tracing::warn!("closed a subscriber, since a message could have been out of order");
                runner.engine.kill(client);
                continue;
            }
            let client_conn = conns.get_mut(&conn).expect("an open client has a connection");
            if client_conn.pipeline.replies.len() > MAX_BACKLOG_BYTES {
                tracing::warn!("closed a subscriber that is {MAX_BACKLOG_BYTES} bytes behind");
                runner.engine.kill(client);
                continue;
            }
            let bytes = frame.of(message, pattern, protocol);
            let replies = &mut client_conn.pipeline.replies;
            let capacity = replies.capacity();
            replies.add_message(bytes, now);
            // Fresh pages cost more than the copy, and the buffers of a crowd all grow at the same message.
            let fresh_bytes = if replies.capacity() > capacity { replies.capacity() } else { 0 };
            if !std::mem::replace(&mut client_conn.has_new_messages, true) {
                delivery.touched.push(conn);
            }
            delivery.room_bytes = delivery.room_bytes.saturating_sub(bytes.len() + fresh_bytes);
            work_bytes += RECIPIENT_WORK_BYTES + bytes.len();
        }
        work_bytes
    }

    /// Returns whether anything may be delivered now.
    fn make_room(&mut self, now: MonoTime, actions: &mut ActionQueue) -> bool {
        if self.delivery.room_bytes > 0 {
            return true;
        }
        // A buffer may have twice the capacity of what it holds.
        let most_bytes = self.runner.budget.most_client_bytes / 2;
        let backlog_of = |client| {
            let conn = self.conn_ids[&client];
            (self.conns[&conn].pipeline.replies.len(), conn)
        };
        let subscribers = self.runner.engine.subscriptions().subscribers();
        let mut backlogs = Vec::from_iter(subscribers.map(backlog_of).filter(|it| it.0 > 0));
        let mut backlog_bytes: usize = backlogs.iter().map(|(bytes, _)| bytes).sum();
        if backlog_bytes > most_bytes / 2 {
            // Many peers together can send more than a pause could keep.
            let can_wait =
                self.runner.messaging.broker.inbox_bytes() < most_bytes.max(MAX_BACKLOG_BYTES);
            if self.delivery.extend_pause(backlog_bytes, now) && can_wait {
                return false;
            }
            backlogs.sort_unstable();
            while backlog_bytes > most_bytes / 2
                && let Some((bytes, conn)) = backlogs.pop()
            {
                tracing::warn!(
                    "closed a subscriber that is {bytes} bytes behind, to stay within memory"
                );
                self.close(conn, actions);
                backlog_bytes -= bytes;
            }
        }
        self.delivery.pause = None;
        self.delivery.room_bytes = (most_bytes - backlog_bytes).min(MAX_BYTES_PER_TURN);
        true
    }
}

/// A message as it was last encoded. Most of its subscribers get the same bytes.
#[derive(Default)]
struct Frame {
    form: Option<(Option<TopicName>, RespVersion)>,
    bytes: Vec<u8>,
}

impl Frame {
    fn of(
        &mut self,
        message: &Message,
        pattern: Option<TopicName>,
        protocol: RespVersion,
    ) -> &[u8] {
        let form = (pattern, protocol);
        if self.form.as_ref() != Some(&form) {
            self.bytes.clear();
            message.write(form.0.as_deref(), protocol, &mut self.bytes);
            self.form = Some(form);
        }
        &self.bytes
    }
}
