//! The keys that long requests are working on. A write to one of them waits until its request has ended.
//!
//! A locked key is also in the table of watches, so that a write to any other key pays for no further test.
//!
//! A request that has had to wait for a key *claims* it until it is answered, and no request that came later may lock or
//! write a claimed key. So writes run in their order of arrival, and none that is late can undo a later one (journal/2151).
//!
//! A client that hangs up may go on over another connection. So all the writes that it has left then claim
//! [all that they could touch](crate::left_keys). Until then they are concurrent with other connections' writes, and hold up none of them.
//!
//! A gateway's client leaves its writes at the gateway, which claims their keys at each node on a link that does nothing
//! else. That link is the client's *agent*. The writes then come on other links, and take the agent's place in line
//! (journal/2801). Such clients take turns at the pace of their gateway's round trips, which a crowd would outrun. So
//! those of a crowd on one key do not wait for each other if they can read no reply. All other writes still wait for
//! them all, so none that is confirmed is undone (journal/5050 and journal/5062).

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{HashSlot, MonoTime};
use probes::{Rule, follows_rule};
use rustc_hash::FxHashSet;

use crate::client_id::ClientId;
use crate::watch::WatchTable;
use crate::wide_claims::{GIVE_WAY_TIME, PassingWrites, Ticket, WideClaim, WriteReach};

/// How often a request that waits for a lock looks whether that is free.
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(4);
/// If many wait, each looks less often. Their looks would otherwise starve the requests that they wait for.
const RETRY_INTERVAL_PER_CLAIMANT: Duration = Duration::from_micros(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// More agents than this in the line of one key are a crowd.
const MAX_AGENTS_IN_TURN: usize = 16;
/// A request that has not run for this long, as when its client has stopped reading, loses its locks and claims.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// A client's further left keys go in a set of its own, which is dropped in one step.
const MAX_LISTED_KEYS: usize = 1 << 12;
/// About what one key takes in the list of all claims, and in such a set.
const LISTED_KEY_BYTES: usize = 56;
const UNLISTED_KEY_BYTES: usize = 10;
/// No rank can bring the tickets near their end.
const MAX_RANK: Ticket = 1 << 62;

/// Invariant: each key is held by one request at most, which took all its keys at once. A request waits only for
/// holders and for earlier tickets. So none can deadlock. An agent's client may wait at another node, but never for an
/// agent of a higher rank, and all nodes have the same ranks.
#[derive(Default)]
pub struct KeyLocks {
    holders: BTreeMap<ClientId, LockHolder>,
    /// The holder of each key, by its hash in the table of watches.
    by_key: BTreeMap<u64, ClientId>,
    claimants: BTreeMap<ClientId, Claimant>,
    /// The claimants of each key, the earliest first.
    claims: BTreeMap<(u64, Ticket), ClientId>,
    /// The claimants that have `unlisted_keys`.
    bulk_claimants: BTreeMap<Ticket, ClientId>,
    /// The claimants whose input is still being gone through. Any key may be among their writes.
    unread_claimants: BTreeMap<Ticket, ClientId>,
    /// The agent of each of the gateways' clients that has one.
    agents: BTreeMap<GatewayClient, Agent>,
    /// The keys whose lines have had a crowd of agents since they were last empty, each with the ticket of the agent
    /// that was first in line. The crowd has queued behind that one, and does not pass it.
    crowded_keys: BTreeMap<u64, Ticket>,
    /// Whose requests each link has said that it carries.
    senders: BTreeMap<ClientId, GatewayClient>,
    /// The latest of those links for each client.
    latest_links: BTreeMap<GatewayClient, ClientId>,
    /// It is kept while some claim has given way.
    passing_writes: Option<PassingWrites>,
    /// What the keys of the clients that have hung up take.
    held_bytes: usize,
    last_ticket: Ticket,
    /// The claimants that have come to the front of some key's line, and have yet to be told.
    called: BTreeMap<Ticket, ClientId>,
    /// Whose request is running. It is kept up only while there are claims.
    caller: Option<ClientId>,
    /// The holder whose request is running, and so may write its own keys.
    running: Option<ClientId>,
    /// That of the running request.
    refusal: Option<LockRefusal>,
}

/// A gateway's name for one of its clients.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GatewayClient(pub i64);

struct Agent {
    link: ClientId,
    ticket: Ticket,
    /// The highest of the tickets that its client has at any node, as far as this node knows.
    rank: Ticket,
}

/// Where a client's requests stand in every line.
#[derive(Clone, Copy)]
struct Place {
    /// They wait only for the claims with lower tickets than this.
    ticket: Ticket,
    /// Whether they may pass a crowd of agents.
    passes_crowds: bool,
}

impl Place {
    const LAST: Self = Self { ticket: Ticket::MAX, passes_crowds: false };
}

struct LockHolder {
    keys: Vec<u64>,
    ran_at: MonoTime,
}

/// A request was not let write or lock the key with this hash.
#[derive(Clone, Copy)]
pub struct LockRefusal(pub u64);

#[derive(Default)]
struct Claimant {
    ticket: Ticket,
    /// Why the request waits, until it may run again.
    refusal: Option<LockRefusal>,
    keys: Vec<u64>,
    unlisted_keys: FxHashSet<u64>,
    held_bytes: usize,
    ran_at: MonoTime,
    /// Since when the claims have been for all the remaining requests of a client that has hung up.
    left_at: Option<MonoTime>,
    /// Whose agent it is, if it is one.
    agent_of: Option<GatewayClient>,
    /// Whether it is the agent of a client that reads no reply.
    is_unheard: bool,
}

impl KeyLocks {
    /// Locks all of `keys` for a `client` that holds none, or else none of them, which is a refusal.
    pub fn acquire<'k>(
        &mut self,
        client: ClientId,
        keys: impl Iterator<Item = &'k [u8]>,
        watches: &mut WatchTable,
        now: MonoTime,
    ) -> bool {
        let mut keys = Vec::from_iter(keys.map(|key| watches.hash_of(key)));
        let mut refusals = keys.iter().map(|&key| LockRefusal(key));
        self.refusal = refusals.find(|&refusal| self.stands(refusal, client, now));
        if self.refusal.is_some() {
            return false;
        }
        // If the request has to start again, it is still ahead of those that have waited for it.
        self.claimant(client, now);
        keys.retain(|&key| self.by_key.insert(key, client).is_none());
        keys.iter().for_each(|&key| watches.pin(key));
        let former = self.holders.insert(client, LockHolder { keys, ran_at: now });
        assert!(former.is_none(), "a client has one request at a time");
        true
    }

    fn stands(&mut self, refusal: LockRefusal, client: ClientId, now: MonoTime) -> bool {
        self.by_key.contains_key(&refusal.0)
            || self.has_earlier_claim(refusal.0, self.place_of(client), now)
    }

    /// The refusal for which `client` waits, if to run its request would only meet that again.
    #[cold]
    pub fn take_standing_refusal(
        &mut self,
        client: ClientId,
        now: MonoTime,
    ) -> Option<LockRefusal> {
        self.caller = Some(client);
        while let Some(&first) = self.unread_claimants.values().next()
            && self.has_lapsed(first, now)
        {
            self.drop_claims(first);
        }
        self.give_way(now);
        let refusal = self.claimants.get_mut(&client)?.refusal.take()?;
        self.stands(refusal, client, now).then_some(refusal)
    }

    /// Lets writes pass the claims on all keys that have held them up for long enough.
    fn give_way(&mut self, now: MonoTime) {
        let all_keys = WideClaim::ALL_KEYS.hash();
        while let Some(first) = self.claimant_before(all_keys, Place::LAST)
            && let Claimant { ticket, left_at: Some(left_at), .. } = self.claimants[&first]
            && (now - left_at >= GIVE_WAY_TIME)
        {
            self.claims.remove(&(all_keys, ticket));
            self.add_claim(first, WideClaim::GivenWay.hash());
            self.passing_writes.get_or_insert_default();
        }
    }

    /// How soon a request that waits should look again.
    pub fn retry_interval(&self) -> Duration {
        (RETRY_INTERVAL_PER_CLAIMANT * self.claimants.len() as u32)
            .clamp(LOCK_RETRY_INTERVAL, MAX_RETRY_INTERVAL)
    }

    fn has_earlier_claim(&mut self, key: u64, place: Place, now: MonoTime) -> bool {
        while let Some(earlier) = self.claimant_before(key, place) {
            if !self.has_lapsed(earlier, now) {
                return true;
            }
            self.drop_claims(earlier);
        }
        false
    }

    fn has_lapsed(&self, claimant: ClientId, now: MonoTime) -> bool {
        now - self.claimants[&claimant].ran_at > LOCK_TIMEOUT
    }

    fn place_of(&self, client: ClientId) -> Place {
        let own = self.claimants.get(&client).map_or(Ticket::MAX, |own| own.ticket);
        let Some((name, agent)) =
            self.senders.get(&client).and_then(|name| self.agents.get_key_value(name))
        else {
            return Place { ticket: own, passes_crowds: false };
        };
        // Two clients that left at once may have come to two nodes in different orders. [agents-have-one-order]
        let is_not_ahead = |(other_name, other): &(&GatewayClient, &Agent)| {
            (*other_name == name)
                || (follows_rule(Rule::AgentsHaveOneOrder)
                    && ((other.rank, *other_name) > (agent.rank, name)))
        };
        let tickets = self.agents.iter().filter(is_not_ahead).map(|(_, it)| it.ticket);
        Place {
            ticket: tickets.fold(own, Ticket::min),
            passes_crowds: self.claimants[&agent.link].is_unheard,
        }
    }

    /// Some claimant of `key` that a request at `place` must wait for.
    fn claimant_before(&self, key: u64, place: Place) -> Option<ClientId> {
        let bulk = self.bulk_claimants.range(..place.ticket).map(|(_, client)| client);
        let unlisted = bulk.filter(|client| self.claimants[client].unlisted_keys.contains(&key));
        let head = self.crowded_keys.get(&key).filter(|_| place.passes_crowds);
        let is_passed = |client: &ClientId| {
            let Claimant { agent_of, ticket, .. } = &self.claimants[client];
            agent_of.is_some() && head.is_some_and(|head| ticket > head)
        };
        let mut earlier = self.line_of(key, place.ticket).chain(unlisted);
        earlier.find(|it| head.is_none() || !is_passed(it)).copied()
    }

    /// The listed claimants of `key` whose tickets are lower than `end`.
    fn line_of(&self, key: u64, end: Ticket) -> impl Iterator<Item = &ClientId> {
        self.claims.range((key, 0)..(key, end)).map(|(_, client)| client)
    }

    /// Keeps later requests from the key for which `client` waits.
    pub fn claim(&mut self, client: ClientId, refusal: LockRefusal, now: MonoTime) {
        self.claimant(client, now).refusal = Some(refusal);
        // To take over a claim on many keys would hold up writes that have nothing to do with this one.
        if !WideClaim::is_hash(refusal.0) {
            self.add_claim(client, refusal.0);
        }
    }

    /// Why `client` must wait before it begins a request that could change any key within `reach`, and that asks for no
    /// key's turn as it goes.
    pub fn refusal_within(
        &mut self,
        reach: WriteReach,
        client: ClientId,
        now: MonoTime,
    ) -> Option<LockRefusal> {
        let place = Place { passes_crowds: false, ..self.place_of(client) };
        let has_unread = self.unread_claimants.range(..place.ticket).next().is_some();
        let mut claims = WideClaim::overlapping(reach).into_iter();
        claims.find(|&it| has_unread || self.has_earlier_claim(it, place, now)).map(LockRefusal)
    }

    /// The same, but `client` may run again whenever it likes, and waits for no earlier claim.
    pub fn claim_out_of_line(&mut self, client: ClientId, key: u64, now: MonoTime) {
        self.claimant(client, now).refusal = None;
        self.add_claim(client, key);
    }

    /// Keeps later requests from `keys`, which a client that has hung up has yet to write. A claim on all keys must come
    /// first. It is always listed, so that it can give way.
    pub fn claim_left_keys(&mut self, client: ClientId, mut keys: &[u64], now: MonoTime) {
        let claimant = self.claimant(client, now);
        claimant.left_at.get_or_insert(now);
        let room = MAX_LISTED_KEYS.saturating_sub(claimant.keys.len());
        let all_keys = WideClaim::ALL_KEYS.hash();
        if let Some(named) = keys.strip_prefix(&[all_keys]) {
            self.add_claim(client, all_keys);
            keys = named;
        }
        let (listed, unlisted) = keys.split_at(room.min(keys.len()));
        listed.iter().for_each(|&key| self.add_claim(client, key));
        let claimant = self.claimants.get_mut(&client).expect("it has a ticket");
        if !unlisted.is_empty() {
            claimant.unlisted_keys.extend(unlisted);
            self.bulk_claimants.insert(claimant.ticket, client);
        }
        self.held_bytes -= claimant.held_bytes;
        claimant.held_bytes = (claimant.keys.len() * LISTED_KEY_BYTES)
            + (claimant.unlisted_keys.capacity() * UNLISTED_KEY_BYTES);
        self.held_bytes += claimant.held_bytes;
    }

    /// Says whether `client` has left further input, whose keys it is about to claim. Later writes wait for that.
    pub fn set_has_unread_input(&mut self, client: ClientId, has_unread: bool) {
        let ticket = self.claimants[&client].ticket;
        if has_unread {
            self.unread_claimants.insert(ticket, client);
        } else {
            self.unread_claimants.remove(&ticket);
        }
    }

    /// Makes `link`, which has claimed left keys, the agent of a gateway's client. Returns its ticket.
    pub fn appoint_agent(&mut self, link: ClientId, name: GatewayClient, rank: u64) -> u64 {
        let claimant = self.claimants.get_mut(&link).expect("it has claimed keys");
        claimant.agent_of = Some(name);
        let ticket = claimant.ticket;
        for &key in &self.claimants[&link].keys {
            let agents = || {
                self.line_of(key, Ticket::MAX).filter(|it| self.claimants[it].agent_of.is_some())
            };
            if !self.crowded_keys.contains_key(&key) && agents().nth(MAX_AGENTS_IN_TURN).is_some() {
                let head = self.claimants[agents().next().expect("there are many")].ticket;
                self.crowded_keys.insert(key, head);
            }
        }
        let rank = rank.min(MAX_RANK).max(ticket);
        // A client that leaves later must get a higher rank.
        self.last_ticket = self.last_ticket.max(rank);
        self.agents.retain(|_, agent| agent.link != link);
        self.agents.insert(name, Agent { link, ticket, rank });
        ticket
    }

    /// The client whose agent is `link` reads no reply.
    pub fn handle_unheard(&mut self, link: ClientId) {
        if let Some(claimant) = self.claimants.get_mut(&link) {
            claimant.is_unheard = true;
        }
    }

    /// The next requests of `link` are those of a gateway's client. With none, the link has ended.
    pub fn set_sender(&mut self, link: ClientId, name: Option<GatewayClient>) {
        if let Some(former) = self.senders.remove(&link)
            && (self.latest_links.get(&former) == Some(&link))
        {
            self.latest_links.remove(&former);
        }
        if let Some(name) = name {
            self.senders.insert(link, name);
            self.latest_links.insert(name, link);
        }
    }

    /// What the claims of the clients that have hung up take.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn held_by(&self, client: ClientId) -> usize {
        self.claimants.get(&client).map_or(0, |claimant| claimant.held_bytes)
    }

    fn claimant(&mut self, client: ClientId, now: MonoTime) -> &mut Claimant {
        let claimant = self.claimants.entry(client).or_insert_with(|| {
            self.last_ticket += 1;
            Claimant { ticket: self.last_ticket, ..Claimant::default() }
        });
        claimant.ran_at = now;
        claimant
    }

    fn add_claim(&mut self, client: ClientId, key: u64) {
        let claimant = self.claimants.get_mut(&client).expect("it has a ticket");
        if self.claims.insert((key, claimant.ticket), client).is_none() {
            claimant.keys.push(key);
        }
    }

    pub fn is_locked(&self, key: u64) -> bool {
        self.by_key.contains_key(&key)
    }

    /// Whether the key with this hash is locked or claimed.
    pub fn is_wanted(&self, key: u64) -> bool {
        self.is_locked(key) || self.claimant_before(key, Place::LAST).is_some()
    }

    /// The earliest claimant whose turn may have come.
    #[inline]
    pub fn poll_called(&mut self) -> Option<ClientId> {
        self.called.pop_first().map(|(_, client)| client)
    }

    #[inline]
    pub fn has_called(&self) -> bool {
        !self.called.is_empty()
    }

    /// An agent runs nothing itself, so its client's write is called in its place.
    fn call_first_claimant(&mut self, key: u64) {
        let Some(&first) = self.line_of(key, Ticket::MAX).next() else {
            self.crowded_keys.remove(&key);
            return;
        };
        let link = self.claimants[&first].agent_of.and_then(|name| self.latest_links.get(&name));
        let client = link.copied().unwrap_or(first);
        self.called.extend(self.claimants.get(&client).map(|it| (it.ticket, client)));
    }

    /// The client's request has been answered, or has blocked.
    pub fn end_request(&mut self, client: ClientId) {
        match self.claimants.get_mut(&client) {
            Some(claimant) if claimant.left_at.is_some() => claimant.refusal = None,
            _ => self.drop_claims(client),
        }
    }

    #[inline]
    pub fn has_claims(&self) -> bool {
        !self.claimants.is_empty()
    }

    pub fn drop_claims(&mut self, client: ClientId) {
        let Some(Claimant { ticket, keys, left_at, held_bytes, .. }) =
            self.claimants.remove(&client)
        else {
            return;
        };
        if left_at.is_some() {
            self.held_bytes -= held_bytes;
            self.bulk_claimants.remove(&ticket);
            self.unread_claimants.remove(&ticket);
            self.agents.retain(|_, agent| agent.link != client);
        }
        self.called.remove(&ticket);
        for key in keys {
            self.claims.remove(&(key, ticket));
            self.call_first_claimant(key);
        }
        if self.passing_writes.is_some() && !self.is_wanted(WideClaim::GivenWay.hash()) {
            self.passing_writes = None;
        }
    }

    pub fn release(&mut self, client: ClientId, watches: &mut WatchTable) {
        let Some(LockHolder { keys, .. }) = self.holders.remove(&client) else {
            return;
        };
        for key in keys {
            self.by_key.remove(&key);
            watches.end(key);
            self.call_first_claimant(key);
        }
    }

    pub fn release_stalled(&mut self, watches: &mut WatchTable, now: MonoTime) {
        let stalled = self.holders.iter().filter(|(_, holder)| now - holder.ran_at > LOCK_TIMEOUT);
        for client in Vec::from_iter(stalled.map(|(&client, _)| client)) {
            self.release(client, watches);
        }
    }

    pub fn is_holder(&self, client: ClientId) -> bool {
        self.holders.contains_key(&client)
    }

    /// Lets `client` write its keys until [`Self::end_run`]. Returns whether it still has them, and so whether
    /// nobody else has written them.
    pub fn begin_run(&mut self, client: ClientId, now: MonoTime) -> bool {
        let has_keys = self.renew(client, now);
        self.running = has_keys.then_some(client);
        has_keys
    }

    /// Notes that `client` has not stalled, and returns whether it still has its keys.
    pub fn renew(&mut self, client: ClientId, now: MonoTime) -> bool {
        if let Some(claimant) = self.claimants.get_mut(&client) {
            claimant.ran_at = now;
        }
        self.holders.get_mut(&client).map(|holder| holder.ran_at = now).is_some()
    }

    pub fn end_run(&mut self) {
        self.running = None;
    }

    /// Whether the running request may write the key with this hash.
    #[cold]
    pub fn admit_write(&mut self, key: u64) -> bool {
        let is_locked = self.by_key.get(&key).is_some_and(|&holder| Some(holder) != self.running);
        if is_locked {
            self.refusal = Some(LockRefusal(key));
        }
        !is_locked
    }

    /// Whether no earlier write waits for any of `keys`, which are hashes, or for all of their `slot`. A write that would
    /// change nothing must ask too: the `DEL` of an absent key would be undone by a `SET` that waits. A holder had no claim
    /// ahead of it when it began.
    #[cold]
    pub fn admit_in_order(&mut self, keys: &[u64], slot: Option<HashSlot>) -> bool {
        if !follows_rule(Rule::WritesInOrder) || self.running.is_some() {
            return true;
        }
        let place = self.caller.map_or(Place::LAST, |client| self.place_of(client));
        let is_claimed = |key: &u64| self.claimant_before(*key, place).is_some();
        // A write that waits for a wide claim joins the line of its own key, so that no later one gets ahead of it.
        let behind_wide_claim = || {
            let claim = WideClaim::covering(slot).find(is_claimed)?;
            Some(keys.last().copied().unwrap_or(claim))
        };
        if let Some(key) = keys.iter().copied().find(is_claimed).or_else(behind_wide_claim) {
            self.refusal = Some(LockRefusal(key));
            return false;
        }
        let own_ticket = self.running_claimant().map(|own| own.ticket);
        if let Some(passing) = &mut self.passing_writes {
            let ticket = own_ticket.unwrap_or(self.last_ticket + 1);
            let written = keys.iter().copied().chain(WideClaim::covering(slot));
            written.for_each(|key| passing.record(key, ticket));
        }
        // That takes only a few turns, so the write merely yields, and claims nothing.
        self.unread_claimants.range(..place.ticket).next().is_none()
    }

    /// Whether the running request's claim on all keys has given way to a write of `key` in `slot`. That hash may be a
    /// [`WideClaim::AllOf`].
    #[cold]
    pub fn is_overtaken(&self, key: u64, slot: Option<HashSlot>) -> bool {
        let (Some(passing), Some(own)) = (&self.passing_writes, self.running_claimant()) else {
            return false;
        };
        let has =
            |key| self.claims.contains_key(&(key, own.ticket)) || own.unlisted_keys.contains(&key);
        has(WideClaim::GivenWay.hash())
            && !WideClaim::covering(slot).chain([key]).any(has)
            && passing.has_passed(key, own.ticket)
    }

    /// The same for any key within `reach`.
    pub fn is_overtaken_within(&self, reach: WriteReach) -> bool {
        self.is_overtaken(WideClaim::AllOf(reach).hash(), None)
    }

    /// Whose claims are those of the running request: its agent's, or its own.
    fn running_claimant(&self) -> Option<&Claimant> {
        let client = self.caller?;
        let agent = self.senders.get(&client).and_then(|name| self.agents.get(name));
        self.claimants.get(&agent.map_or(client, |agent| agent.link))
    }

    /// The latest refusal, if there has been one since the last call.
    #[inline]
    pub fn take_refusal(&mut self) -> Option<LockRefusal> {
        self.refusal.take()
    }
}
