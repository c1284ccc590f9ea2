//! The state of all clients of one node. Three modules run requests on it: `dispatch`, `dry_run`,
//! and `screening` for clients that have yet to give the password.

use std::ops::ControlFlow;

use client_guard::WatchKind;
use cluster::WorkClocks;
use probes::{Rule, follows_rule};

use crate::acl::UserTable;
use crate::gateway_link::{GatewayLinkId, PublisherStamp};
use crate::groups::COMMAND_TABLE;
use crate::hot_keys::HotKeys;
use crate::lookahead::{Lookahead, PeekedKey};
use crate::lost_watches::LostWatches;
use crate::meter::RequestMeter;
use crate::pubsub::{Message, PubSubAction, Subscriptions};
use crate::random::SplitMix64;
use crate::request::{ClientId, ClientSession, SharedState};
use crate::settings::CommandSettings;
use crate::tracking::InvalidationTracker;
use crate::unusual::Unusual;

const RELEASED_BYTES_PER_CALL: usize = 1 << 20;

/// Every client of one node, and what they share: scripts, watches and cached replies.
pub struct CommandEngine {
    pub(crate) parser: resp::RequestParser,
    pub(crate) lookahead: Lookahead,
    pub(crate) meter: RequestMeter,
    pub(crate) shared: SharedState,
}

impl CommandEngine {
    /// An engine with no clients, which is open to all until [`Self::set_users`] says otherwise.
    pub fn new(settings: CommandSettings, clocks: WorkClocks) -> Self {
        let meter = RequestMeter::new(&settings, clocks);
        Self {
            parser: resp::RequestParser::default(),
            lookahead: Lookahead::default(),
            shared: SharedState::new(settings, &COMMAND_TABLE, UserTable::open()),
            meter,
        }
    }

    /// Replaces the users. Open connections get their users' new rights, and need not give a new
    /// password. Those of a user who is gone or off are killed, and so are those that have lost the right
    /// to one of their subscriptions.
    pub fn set_users(&mut self, users: UserTable) {
        let shared = &mut self.shared;
        for (&client, session) in &mut shared.sessions {
            let Some(old) = session.user.as_ref().filter(|_| !session.is_relayed) else { continue };
            session.unusual = None;
            session.user =
                users.for_login(old.name.as_bytes()).filter(|new| new.is_enabled).cloned();
            let subscriptions = &shared.observers.pubsub.subscriptions;
            session.user.take_if(|user| !user.may_keep_topics(subscriptions, client));
            shared.killed.extend(session.user.is_none().then_some(client));
        }
        shared.access.users = users;
    }

    /// Whether a new connection must authenticate before it can do anything.
    pub fn requires_login(&self) -> bool {
        self.shared.access.users.requires_login()
    }

    /// The next client whose connection the node must close. It may have been closed already.
    #[inline]
    pub fn poll_killed(&mut self) -> Option<ClientId> {
        self.shared.killed.pop_first()
    }

    /// Whether [`Self::poll_killed`] has any more clients.
    pub fn has_killed(&self) -> bool {
        !self.shared.killed.is_empty()
    }

    /// Admits a client that connected from `address`.
    pub fn open(&mut self, address: &str, unix_us: u64) -> ClientId {
        let shared = &mut self.shared;
        shared.connections += 1;
        let client = ClientId(shared.connections);
        let user = shared.access.users.anonymous().cloned();
        let random_seed = SplitMix64(shared.settings.seed ^ client.0).next();
        let session = ClientSession { random_seed, ..ClientSession::new(address, unix_us, user) };
        shared.sessions.insert(client, session);
        client
    }

    /// A client has closed its side of the connection in good order, with no reset.
    pub fn handle_finish(&mut self, client: ClientId, now: cluster::MonoTime) {
        if let Some(session) = self.shared.sessions.get_mut(&client) {
            session.watches.marks().handle_finish(now);
        }
    }

    /// The node tells this of its lanes, and stores their marks when watches have ended.
    #[inline]
    pub fn lost_watches(&mut self) -> &mut LostWatches {
        &mut self.shared.lost_watches
    }

    /// Call this every second. A mark then lasts from when it is lost, however long its watch has been open.
    pub fn renew_watch_marks(&mut self, now: cluster::ClockReading) {
        let open = self.shared.sessions.values().map(|session| session.watches.open_marks());
        self.shared.lost_watches.renew(open, now);
    }

    /// Forgets a client. Its watches may take milliseconds to drop, and thousands of clients may
    /// close at once, so that is left to [`Self::release_closed`].
    pub fn close(&mut self, client: ClientId) {
        let Some(mut session) = self.shared.sessions.remove(&client) else { return };
        if let Some(link) = &session.gateway_link {
            self.shared.gateway_links.remove(&(link.id, client));
        }
        session.watches.marks().handle_close(session.latest_us);
        self.shared.lost_watches.handle_close(client, session.latest_us);
        let observers = &mut self.shared.observers;
        observers.long.release(client, &mut observers.watches);
        observers.long.locks.drop_claims(client);
        observers.long.locks.set_sender(client, None);
        observers.long.forget_request(client);
        observers.long.suspended.remove(&client);
        observers.monitor.remove(client);
        self.shared.census.forget(client);
        self.shared.observers.tracker.disable(client);
        self.shared.end_wait(client);
        self.shared.observers.pubsub.subscriptions.remove_client(client);
        self.shared.sweeps.handle_close(session.fingerprint(), session.sweep_warnings);
        self.shared.session_bytes -= session.held_bytes();
        self.shared.closed.extend(Some(session.watches).filter(|it| it.held_bytes() > 0));
    }

    /// Shows `visit` the keys of a client's next requests, hashed with `seed`, until it has had
    /// enough. Returns the length of the requests that it has been through.
    ///
    /// Those requests are not parsed again, so [`Self::step`] must next be offered these same bytes.
    #[inline]
    pub fn peek_keys(
        &mut self,
        client: ClientId,
        input: &[u8],
        seed: u64,
        visit: impl FnMut(PeekedKey) -> ControlFlow<()>,
    ) -> usize {
        let session = self.shared.sessions.get_mut(&client).expect("only open clients have input");
        let (length, kept) =
            self.lookahead.peek(&mut self.parser, input, (seed, session.user_name()), visit);
        session.preparsed_requests = kept;
        length
    }

    /// A client's session, for its host to prefetch.
    #[inline]
    pub fn session_memory(&self, client: ClientId) -> Option<&impl Sized> {
        self.shared.sessions.get(&client)
    }

    /// Whether [`Self::release_closed`] has anything to do.
    pub fn has_closed(&self) -> bool {
        !self.shared.closed.is_empty()
    }

    /// Drops some of the watches of closed clients: a few milliseconds' worth at most.
    pub fn release_closed(&mut self) {
        let mut released_bytes = 0;
        while released_bytes < RELEASED_BYTES_PER_CALL
            && let Some(watches) = self.shared.closed.pop()
        {
            released_bytes += watches.held_bytes();
            self.shared.end_watches(watches);
        }
    }

    /// The client whose long script is running, if any is.
    #[inline]
    pub fn long_script_client(&self) -> Option<ClientId> {
        self.shared.observers.long.script_client()
    }

    /// Whether [`Self::wind_down_scripts`] has anything to do.
    #[inline]
    pub fn has_abandoned_scripts(&self) -> bool {
        !self.shared.observers.long.remains.is_empty()
    }

    /// Clears up after the long scripts that have ended or been given up, for a slice at most. Call it in every turn.
    #[inline]
    pub fn wind_down_scripts(&mut self) {
        // A script that has lost its locks is given up only later, with its connection.
        if self.shared.unusual.contains(Unusual::LONG_SCRIPT) || self.has_abandoned_scripts() {
            let long = &self.shared.observers.long;
            long.remains.wind_down();
            let is_over = long.script_link().is_none() && long.remains.is_empty();
            self.shared.unusual.set(Unusual::LONG_SCRIPT, !is_over);
        }
    }

    /// Call this every second, so that a request which has stalled loses its locks even if no other waits for them.
    pub fn release_stalled(&mut self, now: cluster::MonoTime) {
        let observers = &mut self.shared.observers;
        observers.long.release_stalled(&mut observers.watches, now);
    }

    /// Whether the last request took only microseconds, by what it was charged. Pushes are not
    /// charged, and one write may make thousands.
    #[inline]
    pub fn was_quick(&self) -> bool {
        self.meter.is_unclocked() && !self.tracker().has_pushes()
    }

    /// Whether a client's first request is a scan over many keys that has begun and not ended.
    pub fn is_scanning(&self, client: ClientId) -> bool {
        self.shared.sessions.get(&client).is_some_and(|session| session.scan.is_some())
    }

    /// Has the next attempt at a client's first request fail, if that is a read that has begun.
    pub fn refuse_long_read(&mut self, client: ClientId) {
        if let Some(scan) = self.shared.sessions.get_mut(&client).and_then(|it| it.scan.as_mut()) {
            scan.may_be_unwanted = true;
        }
    }

    /// How much of [`Self::held_bytes`] is long requests' copies of their own input, up to what one request may hold.
    #[cold]
    pub fn copied_input_bytes(&self) -> usize {
        let copied_by = |client: &ClientId| {
            let session = &self.shared.sessions[client];
            let held_bytes = session.scan.as_ref().map_or(0, |scan| scan.long_request_bytes);
            let queued_bytes = session.queue.as_ref().map_or(0, |queue| queue.held_bytes());
            held_bytes.min(session.request_bytes as usize + queued_bytes)
        };
        let copied_bytes: usize = self.shared.observers.long.suspended.iter().map(copied_by).sum();
        copied_bytes.min(self.shared.settings.limits.long_bytes)
    }

    /// The length of a client's first request, if that is a scan. If it is incomplete, the least that it will take.
    pub fn first_request_bytes(&self, client: ClientId) -> usize {
        self.shared.sessions.get(&client).map_or(0, |session| session.request_bytes as usize)
    }

    /// The slot of each key that any client watches, and of each mark that outlasts its watch.
    pub fn watched_slots(&self) -> impl Iterator<Item = (cluster::HashSlot, WatchKind)> {
        let open = self.shared.sessions.values().flat_map(|session| {
            let kind = session.watches.kind();
            session.watches.iter().map(move |(key, _)| (crate::slot::slot_of(key), kind))
        });
        open.chain(self.shared.lost_watches.answered_slots().map(|slot| (slot, WatchKind::Marked)))
    }

    /// A client's connection has broken. Any program may end so, with a reply unread, and so it gives its watches up unless
    /// the node `has_seen_fault`. A gateway's link breaks only in a fault.
    ///
    /// Returns whether its last requests may still run. They may not if it loses a marked watch, which must count as lost
    /// before its library sends the transaction again.
    pub fn handle_break(
        &mut self,
        client: ClientId,
        has_seen_fault: bool,
        now: cluster::MonoTime,
    ) -> bool {
        let Some(session) = self.shared.sessions.get_mut(&client) else { return false };
        session.is_broken = true;
        if !has_seen_fault && session.gateway_link.is_none() {
            session.watches.marks().handle_finish(now);
            while self.shared.lost_watches.handle_receipt(client) {}
            return true;
        }
        session.watches.kind() != WatchKind::Marked
            && !self.shared.lost_watches.awaits_receipt(client)
    }

    /// The name of a connection that is a gateway's link, and the stamp of its running request.
    pub fn gateway_publisher(
        &self,
        client: ClientId,
    ) -> (Option<GatewayLinkId>, Option<PublisherStamp>) {
        let link = self.shared.sessions.get(&client).and_then(|it| it.gateway_link.as_ref());
        (link.map(|link| link.id), link.and_then(|link| link.stamp))
    }

    /// Whether a client has sent a write or a `WATCH` with a ticket, and so repeats no write without saying so. A gateway
    /// does not count, since it relies on the node to drop the writes of a link that it has given up.
    #[inline]
    pub fn uses_tickets(&self, client: ClientId) -> bool {
        self.shared
            .sessions
            .get(&client)
            .is_some_and(|session| session.uses_tickets && session.gateway_link.is_none())
    }

    /// Whether all of a client's watches are those of one `WATCH`.
    pub fn has_lone_watch(&self, client: ClientId) -> bool {
        self.shared.sessions[&client].watches.requests == 1
    }

    /// Drops a client's queue and its watches.
    pub fn end_transaction(&mut self, client: ClientId) {
        self.shared.end_transaction(client);
    }

    /// Whether a client is between `MULTI` and `EXEC`.
    pub fn is_queueing(&self, client: ClientId) -> bool {
        self.shared.sessions.get(&client).is_some_and(|session| session.queue.is_some())
    }

    /// Whether the client's next request will get a reply.
    pub fn has_replies_on(&self, client: ClientId) -> bool {
        self.shared.sessions[&client].reply_mode == crate::request::ReplyMode::On
    }

    /// The name that a client has given for its library, or an empty one.
    pub fn library(&self, client: ClientId) -> &str {
        self.shared.sessions.get(&client).map_or("", |session| &session.library)
    }

    /// The bytes held for clients between requests: queues, watches, unfinished scans, tracked keys,
    /// subscriptions and claims.
    pub fn held_bytes(&self) -> usize {
        self.shared.session_bytes
            + self.tracker().held_bytes()
            + self.subscriptions().live_bytes()
            + self.shared.observers.long.locks.held_bytes()
    }

    /// The bytes of the keys that are listed for an import's way back.
    pub fn change_log_bytes(&self) -> usize {
        self.shared.observers.changes.held_bytes()
    }

    /// Drops the keys that were listed for an import's way back, once there is none.
    pub fn forget_changes(&mut self) {
        self.shared.observers.changes.clear();
    }

    /// Whether a request or a journal holds `key`, in the lane of `space`. Such a key is not evicted. [evict-spares-held]
    pub fn holds_key(&mut self, space: &keyspace::Keyspace<'_>, key: &[u8]) -> bool {
        crate::key_gate::is_held(&mut self.shared.observers, space, key)
            && follows_rule(Rule::EvictSparesHeld)
    }

    /// The node has evicted `key`. Its clients that cache hear of that as they do of an expiry.
    pub fn handle_eviction(&mut self, key: &[u8]) {
        self.shared.observers.changes.record_write(key);
    }

    /// The state of `CLIENT TRACKING`.
    #[inline]
    pub fn tracker(&self) -> &InvalidationTracker {
        &self.shared.observers.tracker
    }

    /// The node takes the tracker's pushes, and tells it of the changes that no request makes.
    #[inline]
    pub fn tracker_mut(&mut self) -> &mut InvalidationTracker {
        &mut self.shared.observers.tracker
    }

    /// The node takes a report of the busiest keys every few seconds.
    pub fn hot_keys_mut(&mut self) -> &mut HotKeys {
        &mut self.shared.hot_keys
    }

    /// One client's part of [`Self::held_bytes`].
    pub fn held_by(&self, client: ClientId) -> usize {
        self.shared.sessions.get(&client).map_or(0, ClientSession::held_bytes)
            + self.subscriptions().held_by(client)
            + self.shared.observers.long.locks.held_by(client)
    }

    /// What the clients have subscribed to.
    #[inline]
    pub fn subscriptions(&self) -> &Subscriptions {
        &self.shared.observers.pubsub.subscriptions
    }

    /// The node takes the changes of the subscriptions, and sweeps those that have ended.
    pub fn subscriptions_mut(&mut self) -> &mut Subscriptions {
        &mut self.shared.observers.pubsub.subscriptions
    }

    /// What the last request has left for the node to do. The node must empty this before the next.
    #[inline]
    pub fn pubsub_actions(&mut self) -> &mut Vec<PubSubAction> {
        &mut self.shared.observers.pubsub.actions
    }

    /// The protocol in which a client gets `message`, unless its user may not, or it has been logged out or closed.
    #[inline]
    pub fn protocol_for(&self, client: ClientId, message: &Message) -> Option<resp::RespVersion> {
        let session = self.shared.sessions.get(&client)?;
        session.user.as_ref()?.may_receive(message).then_some(session.protocol)
    }

    /// Logs a client out, and has [`Self::poll_killed`] name it.
    pub fn kill(&mut self, client: ClientId) {
        self.shared.kill(client);
    }

    /// Says which events of keys the commands announce.
    pub fn set_key_event_flags(&mut self, flags: cluster::KeyEventFlags) {
        self.shared.observers.pubsub.set_key_event_flags(flags);
        self.shared.unusual.set(Unusual::KEY_EVENTS, flags.announce_any());
    }
}
