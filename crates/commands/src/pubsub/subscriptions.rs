//! The subscriptions of one node's clients.

use std::collections::{BTreeSet, VecDeque, btree_set};

use client_guard::Fingerprint;
use resp::RequestArgs;
use rustc_hash::FxHashMap;

use super::message::TopicKind;
use super::topics::{TopicMatch, TopicName, TopicTable};
use crate::client_id::ClientId;
use crate::glob::GlobPattern;

/// About what a subscription takes in its client's own list, beside its name.
const SUBSCRIPTION_BYTES: usize = 48;
/// The work of removing or announcing a topic beside that for its name, in bytes of names that take as long.
const TOPIC_WORK_BYTES: usize = 256;
/// How much of either one turn does, in a millisecond or two.
const WORK_BYTES_PER_TURN: usize = 2048 * TOPIC_WORK_BYTES;
/// New subscriptions wait while the lists that have yet to be swept, or the changes, take more than this.
const MAX_BACKLOG_BYTES: usize = 256 << 10;

/// How many names of a long request one slice stages, in a millisecond or two.
const STAGED_PER_SLICE: usize = 1024;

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

/// The first names of a request that subscribes in slices. The new ones are in the table, but not yet in their client's
/// own list. So the client gets none of their messages before its reply.
struct StagedRequest {
    request: Fingerprint,
    kind: TopicKind,
    /// For each name so far, whether it adds a subscription.
    are_new: Vec<bool>,
    new_names: BTreeSet<TopicName>,
    held_bytes: usize,
}

/// A client's own list says what it has subscribed to. The table says the same by topic, except that it
/// may still have the subscriptions in `ended`: one client may end 100,000 at once. It also has those in `staged`.
#[derive(Default)]
pub struct Subscriptions {
    subscribers: FxHashMap<ClientId, Subscriber>,
    table: TopicTable<ClientId>,
    ended: Vec<(ClientId, TopicKind, btree_set::IntoIter<TopicName>)>,
    staged: FxHashMap<ClientId, StagedRequest>,
    changes: VecDeque<InterestChange>,
    /// What the clients' own lists take, and what `ended` and `changes` do.
    list_bytes: usize,
    ended_bytes: usize,
    change_bytes: usize,
    /// The work of this turn's sweeping.
    swept_bytes: usize,
}

fn listed_bytes(name: &[u8]) -> usize {
    SUBSCRIPTION_BYTES + name.len()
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

    /// The clients that could get a message on a channel which matches `pattern`. If both have wildcards, they are
    /// told apart only by what stands before those.
    pub fn subscribers_within(&self, pattern: &[u8]) -> BTreeSet<ClientId> {
        let prefix = GlobPattern::literal_prefix(pattern);
        let matches = |pattern, name: &[u8]| {
            GlobPattern::new(pattern)
                .and_then(|it| it.matches_within(name, |_| Ok(())))
                .unwrap_or(true)
        };
        let may_match = |kind, name| match kind {
            TopicKind::Pattern if prefix == pattern => matches(name, pattern),
            TopicKind::Pattern => {
                let own = GlobPattern::literal_prefix(name);
                own.starts_with(prefix) || prefix.starts_with(own)
            }
            _ => matches(pattern, name),
        };
        let mut clients = BTreeSet::new();
        for kind in TopicKind::ALL {
            let from = if kind == TopicKind::Pattern { &[] } else { prefix };
            for (name, _) in self.table.names(kind, from).filter(|it| may_match(kind, it.0)) {
                let members = self.table.members(kind, name).iter();
                clients.extend(members.filter(|&&client| self.has(client, kind, name)));
            }
        }
        clients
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
                _ if self.ended.is_empty() && self.staged.is_empty() => true,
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
        self.list_bytes + self.ended_bytes + self.change_bytes + self.table.held_bytes()
    }

    /// About the part of that which is for subscriptions that have not ended. Only that part can be freed by closing clients.
    #[inline]
    pub fn live_bytes(&self) -> usize {
        let table_bytes = match self.ended_bytes {
            0 => self.table.held_bytes(),
            ended_bytes => {
                self.table.held_bytes() * self.list_bytes / (self.list_bytes + ended_bytes)
            }
        };
        self.list_bytes + table_bytes
    }

    /// Whether new subscriptions must wait. They could otherwise come faster than they are announced and swept.
    #[inline]
    pub fn is_backlogged(&self) -> bool {
        self.ended_bytes + self.change_bytes > MAX_BACKLOG_BYTES
    }

    /// Whether [`Self::sweep`] or [`Self::poll_changes`] has anything to do.
    #[inline]
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty() || !self.ended.is_empty() || (self.swept_bytes > 0)
    }

    /// Shows `visit` one turn's share of the changes, in the order in which they happened.
    pub fn poll_changes(&mut self, mut visit: impl FnMut(InterestChange)) {
        let mut work_bytes = 0;
        while (work_bytes < WORK_BYTES_PER_TURN)
            && let Some(change) = self.changes.pop_front()
        {
            work_bytes += TOPIC_WORK_BYTES + change.name.len();
            self.change_bytes -= listed_bytes(&change.name);
            visit(change);
        }
        if self.changes.is_empty() {
            self.changes.shrink_to(16);
        }
    }

    /// Takes some of the subscriptions that have ended out of the table. Call it late in each turn that has changes.
    pub fn sweep(&mut self) {
        self.sweep_within_turn();
        self.swept_bytes = 0;
    }

    fn sweep_within_turn(&mut self) {
        while (self.swept_bytes < WORK_BYTES_PER_TURN)
            && let Some(&mut (client, kind, ref mut names)) = self.ended.last_mut()
        {
            let Some(name) = names.next() else {
                self.ended.pop();
                continue;
            };
            self.swept_bytes += TOPIC_WORK_BYTES + name.len();
            self.ended_bytes -= listed_bytes(&name);
            // The client may have subscribed to the topic again.
            let staged = self.staged.get(&client).filter(|it| it.kind == kind);
            if !self.has(client, kind, &name)
                && !staged.is_some_and(|it| it.new_names.contains(&name))
            {
                self.remove_from_table(client, kind, name);
            }
        }
    }

    pub(crate) fn held_by(&self, client: ClientId) -> usize {
        self.subscribers.get(&client).map_or(0, |it| it.held_bytes)
            + self.staged.get(&client).map_or(0, |it| it.held_bytes)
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
        self.drop_staged(client);
        let subscriber = self.subscribers.entry(client).or_default();
        if !subscriber.topics[kind as usize].insert(name.clone()) {
            return;
        }
        subscriber.held_bytes += listed_bytes(name);
        self.list_bytes += listed_bytes(name);
        if self.table.insert(kind, name, client) {
            self.add_change(InterestChange { kind, name: name.clone(), is_wanted: true });
        }
    }

    /// Does one slice of subscribing to `names`. The last makes all the subscriptions take effect, and returns for each
    /// name whether it has added one.
    pub(crate) fn subscribe_in_slices(
        &mut self,
        client: ClientId,
        kind: TopicKind,
        names: RequestArgs,
    ) -> Option<Vec<bool>> {
        let request = Fingerprint::of(names.iter());
        if self.staged.get(&client).is_some_and(|it| (it.request, it.kind) != (request, kind)) {
            self.drop_staged(client);
        }
        let mut staged = self.staged.remove(&client).unwrap_or(StagedRequest {
            request,
            kind,
            are_new: Vec::new(),
            new_names: BTreeSet::new(),
            held_bytes: 0,
        });
        if staged.are_new.len() == names.len() {
            if staged.held_bytes > 0 {
                let subscriber = self.subscribers.entry(client).or_default();
                subscriber.topics[kind as usize].append(&mut staged.new_names);
                subscriber.held_bytes += staged.held_bytes;
            }
            return Some(staged.are_new);
        }
        for name in names.skip(staged.are_new.len()).iter().take(STAGED_PER_SLICE) {
            let name = TopicName::from(name);
            let is_new = !self.has(client, kind, &name) && staged.new_names.insert(name.clone());
            staged.are_new.push(is_new);
            if is_new {
                staged.held_bytes += listed_bytes(&name);
                self.list_bytes += listed_bytes(&name);
                if self.table.insert(kind, &name, client) {
                    self.add_change(InterestChange { kind, name, is_wanted: true });
                }
            }
        }
        self.staged.insert(client, staged);
        None
    }

    /// Gives up the client's request that was subscribing in slices, if it has one.
    #[inline]
    pub(crate) fn drop_staged(&mut self, client: ClientId) {
        if !self.staged.is_empty()
            && let Some(StagedRequest { kind, new_names, held_bytes, .. }) =
                self.staged.remove(&client)
        {
            self.list_bytes -= held_bytes;
            self.ended_bytes += held_bytes;
            self.ended.push((client, kind, new_names.into_iter()));
        }
    }

    pub(crate) fn unsubscribe(&mut self, client: ClientId, kind: TopicKind, name: &[u8]) {
        self.drop_staged(client);
        let Some(subscriber) = self.subscribers.get_mut(&client) else { return };
        let Some(name) = subscriber.topics[kind as usize].take(name) else { return };
        self.uncount(client, listed_bytes(&name));
        self.remove_from_table(client, kind, name);
    }

    /// Ends all of a client's subscriptions of one kind.
    pub(crate) fn unsubscribe_all(&mut self, client: ClientId, kind: TopicKind) {
        self.drop_staged(client);
        let Some(subscriber) = self.subscribers.get_mut(&client) else { return };
        let names = std::mem::take(&mut subscriber.topics[kind as usize]);
        let bytes = names.iter().map(|name| listed_bytes(name)).sum();
        self.uncount(client, bytes);
        self.ended_bytes += bytes;
        self.ended.push((client, kind, names.into_iter()));
        // The client's next request may ask who has subscribed.
        self.sweep_within_turn();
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

    fn add_change(&mut self, change: InterestChange) {
        self.change_bytes += listed_bytes(&change.name);
        self.changes.push_back(change);
    }

    fn remove_from_table(&mut self, client: ClientId, kind: TopicKind, name: TopicName) {
        if self.table.remove(kind, &name, client) {
            self.add_change(InterestChange { kind, name, is_wanted: false });
        }
    }
}
