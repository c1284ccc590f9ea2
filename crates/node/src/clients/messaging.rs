//! Joins the clients to the broker: hands it what requests and expiry publish, and releases the replies that
//! wait for it.

use cluster::{FromNode, KeyEventFlags, KeyEventFlagsChange, MapVersion, MonoTime, NodeId};
use commands::{ClientId, GatewayLinkId, ListedTopics, Message, PubSubAction, TopicKind};
use keyspace::ExpiredItem;

use super::replies::ReplyQueue;
use super::{ClientConns, RequestRunner, StopPhase};
use crate::broker::{Broker, Peers, Publication};
use crate::lanes::LaneTable;
use crate::transport::PubSubMessage;
use crate::{ConnId, Node};

#[derive(Default)]
pub struct Messaging {
    pub(super) broker: Broker,
    /// The broker's part of the clients' buffers, as last counted.
    counted_bytes: usize,
    /// The version of the map by which requests run.
    map_version: Option<MapVersion>,
    /// The map's flags for events of keys.
    key_event_flags: KeyEventFlags,
    /// The flags that a `CONFIG SET` has waited for in this turn.
    pub(super) wanted_flags: Option<KeyEventFlags>,
    /// The revision of those settings that the controllers have been asked to change, since the last tick.
    asked_revision: Option<u64>,
}

impl Messaging {
    pub fn new(listed: ListedTopics) -> Self {
        Self { broker: Broker::new(listed), ..Self::default() }
    }
}

impl RequestRunner {
    /// What the tables of subscribers take: this node's own, and those that it keeps as a home.
    pub(super) fn subscription_bytes(&self) -> usize {
        self.engine.subscriptions().held_bytes() + self.messaging.broker.directory_bytes()
    }

    /// The clients' buffers without the broker's part. No client is closed for that, since no close would free it.
    pub(super) fn freeable_bytes(&self) -> usize {
        self.stats.buffer_bytes - self.messaging.counted_bytes
    }

    /// The messages that wait in the broker count among the clients' buffers.
    fn recount_broker(&mut self) {
        let bytes = self.messaging.broker.queued_bytes();
        let counted_bytes = std::mem::replace(&mut self.messaging.counted_bytes, bytes);
        self.stats.buffer_bytes = self.stats.buffer_bytes + bytes - counted_bytes;
    }

    /// Hands the broker what a request has left for it. Call this before the reply is finished.
    #[inline(never)]
    pub(super) fn handle_pubsub_actions(
        &mut self,
        conn: ConnId,
        client: ClientId,
        replies: &mut ReplyQueue,
        lanes: &mut LaneTable,
        now: MonoTime,
    ) {
        // A key that the request has found expired did so before the request changed it.
        self.publish_expiries(lanes, now);
        let (mut publication, mut topics) = (Publication::default(), Vec::new());
        let (link, stamp) = self.engine.gateway_publisher(client);
        publication.stamp = stamp;
        for action in self.engine.pubsub_actions().drain(..) {
            match action {
                PubSubAction::Confirm(kind, name) => topics.push((kind, name)),
                PubSubAction::Follow(other) => {
                    let empty =
                        Publication { link, followed_link: Some(other), ..Publication::default() };
                    self.messaging.broker.publish(empty, now);
                }
                PubSubAction::Publish(place, message) => {
                    (publication.slot, publication.lane) = place.unzip();
                    publication.messages.push(message);
                }
                PubSubAction::PublishAll(place, mut messages) => {
                    (publication.slot, publication.lane) = place.unzip();
                    messages.splice(..0, publication.messages);
                    publication.messages = messages;
                }
            }
        }
        self.engine.pubsub_actions().shrink_to(16);
        // `SSUBSCRIBE` is in no transaction, and has read nothing of its lane. It has taken effect, so no failure
        // of that lane may turn its reply into a refusal.
        if let Some((TopicKind::ShardChannel, _)) = topics.first() {
            replies.forget_current_request();
        }
        // The broker no longer runs, and the connection is about to be closed.
        if self.stop_phase >= StopPhase::Leaving {
            return;
        }
        if !publication.messages.is_empty() {
            self.publish(publication, conn, link, replies, now);
        }
        // If a transaction has both, this ticket does for the two: it opens once the messages have been sent.
        if !topics.is_empty() {
            replies.hold_for(self.messaging.broker.confirm(conn, topics, now));
        }
    }

    fn publish(
        &mut self,
        mut publication: Publication,
        conn: ConnId,
        link: Option<GatewayLinkId>,
        replies: &mut ReplyQueue,
        now: MonoTime,
    ) {
        // A write's reply waits for its events only to slow its client down.
        let is_full = self.messaging.broker.unfinished_bytes() > self.budget.client_bytes / 2;
        let has_published = publication.messages.iter().any(|it| !it.is_key_event());
        publication.written_at = self.messaging.map_version;
        publication.own_gates = replies.current_gates();
        publication.slot.take_if(|_| !publication.own_gates.iter().any(|gate| gate.wrote));
        if has_published {
            replies.count_current_request_as_write();
        }
        if has_published || is_full {
            publication.conn = Some(conn);
            publication.link = link;
            publication.earlier_gates = replies.take_unpublished_writes();
        }
        let ticket = self.messaging.broker.publish(publication, now);
        if has_published || is_full {
            replies.hold_for(ticket);
        }
        if is_full {
            replies.pause_until(ticket);
        }
    }

    fn publish_expiries(&mut self, lanes: &mut LaneTable, now: MonoTime) {
        let flags = self.messaging.key_event_flags;
        for expiries in lanes.expiries().take_announcements() {
            let messages = expiries.keys.iter().flat_map(|(key, item)| match item {
                ExpiredItem::Key => {
                    Message::of_key_event(flags, KeyEventFlags::EXPIRED, "expired", key)
                }
                ExpiredItem::EvictedKey => {
                    Message::of_key_event(flags, KeyEventFlags::EVICTED, "evicted", key)
                }
                ExpiredItem::Field => {
                    Message::of_key_event(flags, KeyEventFlags::HASH, "hexpired", key)
                }
            });
            let publication = Publication {
                messages: messages.collect(),
                lane: Some(expiries.gate.lane),
                written_at: self.messaging.map_version,
                own_gates: vec![expiries.gate],
                ..Publication::default()
            };
            self.messaging.broker.publish(publication, now);
        }
    }
}

impl ClientConns {
    /// When the broker or the delivery has more to do, if nothing happens first.
    #[inline]
    pub(super) fn messaging_deadline(&self, now: MonoTime) -> Option<MonoTime> {
        let RequestRunner { messaging: Messaging { broker, .. }, engine, .. } = &self.runner;
        // The broker of a node that has left the cluster no longer runs.
        if self.runner.stop_phase >= StopPhase::Leaving {
            return None;
        }
        if broker.has_steps() || engine.subscriptions().has_changes() {
            return Some(now);
        }
        broker.next_message().map(|_| self.delivery.deadline(now))
    }

    /// The node has been dropped from the map, and its links with it.
    pub fn reset_broker(&mut self) {
        self.close_subscribers("this node was dropped from the cluster");
        // Nothing can say whether their messages have been delivered.
        for conn in self.runner.messaging.broker.waiters().filter_map(|conn| self.conns.get(&conn))
        {
            self.runner.engine.kill(conn.pipeline.client);
        }
        self.runner.messaging.broker = Broker::new(self.runner.engine.listed_topics());
        self.delivery = Default::default();
    }
}

impl Node {
    /// Runs the broker and delivers its messages. Call it late in each turn, before the links are flushed.
    #[inline]
    pub(crate) fn run_messaging(&mut self, is_tick: bool) {
        let RequestRunner { messaging: Messaging { broker, wanted_flags, .. }, engine, .. } =
            &self.clients.runner;
        let has_work = !broker.is_idle()
            || engine.subscriptions().has_changes()
            || wanted_flags.is_some()
            || self.lanes.expiries().has_announcements();
        if has_work || is_tick {
            self.run_busy_messaging(is_tick);
        }
    }

    #[inline(never)]
    fn run_busy_messaging(&mut self, is_tick: bool) {
        let now = self.now.instant;
        self.ask_for_key_event_flags(is_tick);
        self.clients.runner.publish_expiries(&mut self.lanes, now);
        let ran = self.with_peers(|runner, peers| {
            let RequestRunner { messaging: Messaging { broker, .. }, engine, budget, .. } = runner;
            if is_tick {
                broker.review(engine.subscriptions(), peers);
            }
            broker.run(engine.subscriptions_mut(), budget.most_client_bytes / 4, peers);
        });
        if is_tick {
            self.clients.runner.messaging.broker.tick(now);
        }
        if ran.is_none() {
            // No home has called a node that is no member, so there is nobody to tell.
            let subscriptions = self.clients.runner.engine.subscriptions_mut();
            subscriptions.sweep();
            subscriptions.poll_changes(drop);
        }
        let (clients, context, actions) = self.split_borrows();
        if clients.runner.messaging.broker.take_gap() {
            clients.close_subscribers(
                "other nodes have ended, or could not reach this one for too long",
            );
        }
        for pattern in clients.runner.messaging.broker.take_gaps_in_channels() {
            clients.close_subscribers_within(&pattern);
        }
        if clients.runner.messaging.broker.take_gap_in_events() {
            clients.close_subscribers_to_events();
        }
        clients.close_subscribers_in_doubt();
        clients.deliver_messages(&context, actions);
        let mut opened = clients.runner.messaging.broker.take_opened_tickets();
        for &ticket in &opened {
            clients
                .conns
                .get_mut(&ticket.conn)
                .into_iter()
                .for_each(|it| it.pipeline.replies.open(ticket));
        }
        opened.dedup_by_key(|ticket| ticket.conn);
        opened.into_iter().for_each(|it| clients.after_progress(it.conn, &context, actions));
        clients.runner.recount_broker();
        self.with_peers(|runner, peers| runner.messaging.broker.acknowledge(peers));
    }

    pub(crate) fn handle_pubsub_message(&mut self, peer: NodeId, message: PubSubMessage<'_>) {
        self.with_peers(
            |RequestRunner { messaging: Messaging { broker, .. }, engine, .. }, peers| {
                broker.handle_message(peer, message, engine.subscriptions(), peers);
            },
        );
    }

    /// Call this for each new map that has this node as a member.
    pub(crate) fn follow_map_for_messages(&mut self) {
        let phase = self.membership.map().and_then(|map| map.import_phase());
        if phase.is_some_and(|it| it.refuses_clients()) {
            self.clients.close_subscribers("the source of the import serves the clients");
        }
        let (clients, context, actions) = self.split_borrows();
        clients.end_moved_subscriptions(&context, actions);
        self.with_peers(|runner, peers| {
            // These keys have expired under the former map.
            runner.publish_expiries(peers.lanes, peers.now);
            runner.messaging.map_version = Some(peers.map.version());
            // The source of an import has announced the writes that are replayed here.
            let is_replaying = peers.map.import_phase().is_some_and(|it| it.refuses_clients());
            let flags = if is_replaying {
                KeyEventFlags::default()
            } else {
                peers.map.settings.key_events.flags
            };
            runner.messaging.key_event_flags = flags;
            runner.engine.set_key_event_flags(flags);
            let has_expiries =
                [KeyEventFlags::EXPIRED, KeyEventFlags::HASH, KeyEventFlags::EVICTED]
                    .into_iter()
                    .any(|it| flags.contains(it));
            peers.lanes.expiries().set_announcing(flags.announce_any() && has_expiries);
            runner.messaging.broker.handle_map(runner.engine.subscriptions(), peers);
        });
    }

    /// Passes a client's `CONFIG SET` on. Its request is offered again at each tick and each map, and so asks
    /// again for as long as it waits.
    fn ask_for_key_event_flags(&mut self, is_tick: bool) {
        let runner = &mut self.clients.runner;
        if is_tick {
            runner.messaging.asked_revision = None;
        }
        let Some(flags) = runner.messaging.wanted_flags.take() else { return };
        let Some(map) = self.membership.map() else { return };
        let revision = map.settings.key_events.revision;
        if runner.messaging.asked_revision.replace(revision) != Some(revision) {
            let change = KeyEventFlagsChange { flags, revision };
            self.controllers.broadcast(&FromNode::ChangeKeyEventFlags(change), &mut self.actions);
        }
    }

    /// Runs `work`, unless this node is no member.
    fn with_peers(&mut self, work: impl FnOnce(&mut RequestRunner, &mut Peers<'_>)) -> Option<()> {
        let mut peers = Peers {
            local: self.id,
            map: self.membership.map()?,
            now: self.now.instant,
            is_isolated: self.transport.is_isolated(self.controllers.heard_count()),
            has_controller: self.controllers.heard_count() > 0,
            transport: &mut self.transport,
            lanes: &mut self.lanes,
        };
        work(&mut self.clients.runner, &mut peers);
        Some(())
    }
}
