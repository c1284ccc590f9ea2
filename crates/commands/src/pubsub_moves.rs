//! Ends the shard subscriptions whose clients count on that when a slot moves.
//!
//! Redis ends them all. Here they last, so that no message is lost. But ioredis subscribes at the new owner as soon as its map
//! changes, and never ends the old subscription, so it would hear each message twice (journal/4513).
//! Its older versions take no notice that a subscription has ended, and would hear nothing, so they are closed (journal/4521).

use cluster::HashSlot;
use resp::ReplyWriter;

use crate::client_id::ClientId;
use crate::engine::CommandEngine;
use crate::pubsub::{ListedTopics, TopicKind, TopicName, write_change};

/// How the name of such a connection begins. ioredis keeps one to each master, and uses it for nothing else.
const FOLLOWS_THE_MAP: &str = "ioredis-cluster(ssubscriber)";

/// Whether this version of ioredis is known to read the map and subscribe again when a node ends its subscription.
fn heeds_an_ended_subscription(version: &str) -> bool {
    let mut numbers = version.split('.').map(|it| it.parse::<u32>().ok());
    (numbers.next().flatten(), numbers.next().flatten()) >= (Some(6), Some(2))
}

impl CommandEngine {
    /// The table in which the node is to keep its lists as a home.
    pub fn listed_topics(&self) -> ListedTopics {
        self.shared.observers.pubsub.listed.clone()
    }

    /// Ends those subscriptions whose slots are no longer served here. Returns what to send to those clients that stay.
    pub fn end_moved_subscriptions(
        &mut self,
        is_served: impl Fn(HashSlot) -> bool,
    ) -> Vec<(ClientId, Vec<u8>)> {
        let (sessions, kind) = (&self.shared.sessions, TopicKind::ShardChannel);
        let subscriptions = &mut self.shared.observers.pubsub.subscriptions;
        let mut moved = Vec::new();
        for (name, slot) in subscriptions.table().names(kind, b"") {
            if slot.is_some_and(|it| !is_served(it)) {
                let follows_map = |&&client: &&ClientId| {
                    subscriptions.has(client, kind, name)
                        && sessions[&client].name.starts_with(FOLLOWS_THE_MAP)
                };
                let clients = subscriptions.table().members(kind, name).iter().filter(follows_map);
                moved.extend(clients.map(|&client| (client, name.clone())));
            }
        }
        let (told, closed): (Vec<_>, Vec<_>) = moved.into_iter().partition(|(client, _)| {
            heeds_an_ended_subscription(&sessions[client].library_version)
        });
        let end = |(client, name): (ClientId, TopicName)| {
            subscriptions.unsubscribe(client, kind, &name);
            let (mut notice, left) = (Vec::new(), subscriptions.reported_count(client, kind));
            let reply = &mut ReplyWriter::new(&mut notice, sessions[&client].protocol);
            write_change(reply, "sunsubscribe", Some(&name), left);
            (client, notice)
        };
        let notices = told.into_iter().map(end).collect();
        closed.into_iter().for_each(|(client, _)| self.kill(client));
        notices
    }
}
