//! The subscriptions of one node's clients.

use std::collections::{BTreeSet, VecDeque, btree_set};

use rustc_hash::FxHashMap;

use super::message::TopicKind;
use super::topics::{TopicMatch, TopicName, TopicTable};
use crate::client_id::ClientId;

/// About what a subscription takes in its client's own list, beside its name.
const SUBSCRIPTION_BYTES: usize = 48;
/// How many ended subscriptions one call takes out of the table, in about a millisecond.
const SWEPT_PER_CALL: usize = 2048;

/// A topic has gained its first subscriber on this node, or lost its last.
pub struct InterestChange {
    #[expect(missing_docs)]
    pub kind: TopicKind,
    #[expect(missing_docs)]
    pub name: TopicName,
    /// Whether the topic now has subscribers.
    pub is_wanted: bool,
}

#[derive(Default)]
struct Subscriber {
    /// Indexed by [`TopicKind`].
    topics: [BTreeSet<TopicName>; 3],
    held_bytes: usize,
}

/// A client's own list says what it has subscribed to. The table says the same by topic, except that it
/// may still have the subscriptions in `ended`: one client may end 100,000 at once.
#[derive(Default)]
pub struct Subscriptions {
    subscribers: FxHashMap<ClientId, Subscriber>,
    table: TopicTable<ClientId>,
    ended: Vec<(ClientId, TopicKind, btree_set::IntoIter<TopicName>)>,
    changes: VecDeque<InterestChange>,
    list_bytes: usize,
}

impl Subscriptions {
    /// Whether a client has any subscription.
    #[inline]
    pub fn is_subscriber(&self, client: ClientId) -> bool {
        !self.subscribers.is_empty() && self.subscribers.contains_key(&client)
    }

    /// The clients that have any subscription.
    pub fn subscribers(&self) -> impl ExactSizeIterator<Item = ClientId> {
        self.subscribers.keys().copied()
    }

    /// The clients that have a subscription which an event of a key could match.
    pub fn subscribers_to_events(&self) -> impl Iterator<Item = ClientId> {
        self.subscribers().filter(|&client| {
            let has_any = |kind: TopicKind| {
                self.topics_of(client, kind).any(|name| kind.may_match_events(name))
            };
            TopicKind::ALL.into_iter().any(has_any)
        })
    }

    /// Whether a client has this subscription.
    pub fn has(&self, client: ClientId, kind: TopicKind, name: &[u8]) -> bool {
        self.subscribers.get(&client).is_some_and(|it| it.topics[kind as usize].contains(name))
    }

    /// The topics with subscribers.
    pub fn table(&self) -> &TopicTable<ClientId> {
        &self.table
    }

    /// Shows `visit` each subscription that a message on this channel is for. Returns about how long the
    /// patterns can have taken.
    pub fn match_channel<'s>(
        &'s self,
        kind: TopicKind,
        channel: &[u8],
        mut visit: impl FnMut(TopicMatch<'s>, ClientId),
    ) -> usize {
        self.table.match_channel(kind, channel, |reason, clients| {
            let is_current = |&client: &ClientId| match reason {
                _ if self.ended.is_empty() => true,
                TopicMatch::Channel => self.has(client, kind, channel),
                TopicMatch::Pattern(name) => self.has(client, TopicKind::Pattern, name),
                TopicMatch::Undecided => self.is_subscriber(client),
            };
            clients.iter().copied().filter(is_current).for_each(|client| visit(reason, client));
        })
    }

    /// About the memory that all subscriptions take.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.list_bytes + self.table.held_bytes()
    }

    /// Whether [`Self::sweep`] or [`Self::poll_change`] has anything to do.
    #[inline]
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty() || !self.ended.is_empty()
    }

    /// The next change, in the order in which they happened.
    pub fn poll_change(&mut self) -> Option<InterestChange> {
        let change = self.changes.pop_front();
        if change.is_none() {
            self.changes.shrink_to(16);
        }
        change
    }

    /// Takes some of the subscriptions that have ended out of the table.
    pub fn sweep(&mut self) {
        for _ in 0..SWEPT_PER_CALL {
            let Some(&mut (client, kind, ref mut names)) = self.ended.last_mut() else { return };
            match names.next() {
                // The client may have subscribed to the topic again.
                Some(name) if self.has(client, kind, &name) => {}
                Some(name) => self.remove_from_table(client, kind, name),
                None => _ = self.ended.pop(),
            }
        }
    }

    pub(crate) fn held_by(&self, client: ClientId) -> usize {
        self.subscribers.get(&client).map_or(0, |it| it.held_bytes)
    }

    /// A client's topics of one kind, in order.
    pub(crate) fn topics_of(
        &self,
        client: ClientId,
        kind: TopicKind,
    ) -> impl Iterator<Item = &TopicName> {
        self.subscribers.get(&client).into_iter().flat_map(move |it| &it.topics[kind as usize])
    }

    pub(crate) fn all_topics_of(&self, client: ClientId) -> BTreeSet<(TopicKind, TopicName)> {
        let of_kind = |kind| self.topics_of(client, kind).map(move |name| (kind, name.clone()));
        TopicKind::ALL.into_iter().flat_map(of_kind).collect()
    }

    /// Makes these the client's subscriptions.
    pub(crate) fn set_topics_of(
        &mut self,
        client: ClientId,
        topics: &BTreeSet<(TopicKind, TopicName)>,
    ) {
        let present = self.all_topics_of(client);
        present.difference(topics).for_each(|(kind, name)| self.unsubscribe(client, *kind, name));
        topics.difference(&present).for_each(|(kind, name)| self.subscribe(client, *kind, name));
    }

    pub(crate) fn count_of(&self, client: ClientId, kind: TopicKind) -> usize {
        self.subscribers.get(&client).map_or(0, |it| it.topics[kind as usize].len())
    }

    /// The count in a reply about a subscription. As in Redis, channels and patterns are counted together.
    pub(crate) fn reported_count(&self, client: ClientId, kind: TopicKind) -> usize {
        match kind {
            TopicKind::ShardChannel => self.count_of(client, kind),
            TopicKind::Channel | TopicKind::Pattern => {
                self.count_of(client, TopicKind::Channel)
                    + self.count_of(client, TopicKind::Pattern)
            }
        }
    }

    pub(crate) fn subscribe(&mut self, client: ClientId, kind: TopicKind, name: &TopicName) {
        let subscriber = self.subscribers.entry(client).or_default();
        if !subscriber.topics[kind as usize].insert(name.clone()) {
            return;
        }
        subscriber.held_bytes += SUBSCRIPTION_BYTES + name.len();
        self.list_bytes += SUBSCRIPTION_BYTES + name.len();
        if self.table.insert(kind, name, client) {
            self.changes.push_back(InterestChange { kind, name: name.clone(), is_wanted: true });
        }
    }

    pub(crate) fn unsubscribe(&mut self, client: ClientId, kind: TopicKind, name: &[u8]) {
        let Some(subscriber) = self.subscribers.get_mut(&client) else { return };
        let Some(name) = subscriber.topics[kind as usize].take(name) else { return };
        self.uncount(client, SUBSCRIPTION_BYTES + name.len());
        self.remove_from_table(client, kind, name);
    }

    /// Ends all of a client's subscriptions of one kind.
    pub(crate) fn unsubscribe_all(&mut self, client: ClientId, kind: TopicKind) {
        let Some(subscriber) = self.subscribers.get_mut(&client) else { return };
        let names = std::mem::take(&mut subscriber.topics[kind as usize]);
        self.uncount(client, names.iter().map(|name| SUBSCRIPTION_BYTES + name.len()).sum());
        self.ended.push((client, kind, names.into_iter()));
        // Behind a long list, sweeping for each of thousands of clients that close would take too long.
        if self.ended.len() == 1 {
            self.sweep();
        }
    }

    /// Ends all of a client's subscriptions.
    pub(crate) fn remove_client(&mut self, client: ClientId) {
        TopicKind::ALL.into_iter().for_each(|kind| self.unsubscribe_all(client, kind));
    }

    /// Accounts for names that have left a client's own list.
    fn uncount(&mut self, client: ClientId, bytes: usize) {
        let subscriber = self.subscribers.get_mut(&client).expect("it had those names");
        subscriber.held_bytes -= bytes;
        self.list_bytes -= bytes;
        if subscriber.held_bytes == 0 {
            self.subscribers.remove(&client);
        }
    }

    fn remove_from_table(&mut self, client: ClientId, kind: TopicKind, name: TopicName) {
        if self.table.remove(kind, &name, client) {
            self.changes.push_back(InterestChange { kind, name, is_wanted: false });
        }
    }
}
