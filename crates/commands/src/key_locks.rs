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
//! (journal/2801).

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::MonoTime;
use probes::{Rule, follows_rule};
use rustc_hash::FxHashSet;

use crate::client_id::ClientId;
use crate::watch::WatchTable;
use crate::wide_claims::{WideClaim, WriteReach};

/// How often a request that waits for a lock looks whether that is free.
pub const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(4);
/// A request that has not run for this long, as when its client has stopped reading, loses its locks and claims.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// A client's further left keys go in a set of its own, which is dropped in one step.
const MAX_LISTED_KEYS: usize = 1 << 12;
/// About what one key takes in the list of all claims, and in such a set.
const LISTED_KEY_BYTES: usize = 56;
const UNLISTED_KEY_BYTES: usize = 10;
/// No rank can bring the tickets near their end.
const MAX_RANK: Ticket = 1 << 62;

/// Requests are numbered as they begin to wait, or take their locks.
type Ticket = u64;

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
    /// Whose requests each link has said that it carries.
    senders: BTreeMap<ClientId, GatewayClient>,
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
    /// Whether its client has hung up, so that the claims are for all its remaining requests.
    has_left: bool,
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
        self.by_key.contains_key(&refusal.0) || self.has_earlier_claim(refusal.0, client, now)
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
        let refusal = self.claimants.get_mut(&client)?.refusal.take()?;
        self.stands(refusal, client, now).then_some(refusal)
    }

    fn has_earlier_claim(&mut self, key: u64, client: ClientId, now: MonoTime) -> bool {
        while let Some(earlier) = self.claimant_before(key, self.place_of(client)) {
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

    /// The requests of `client` wait only for the claims with lower tickets than this.
    fn place_of(&self, client: ClientId) -> Ticket {
        let own = self.claimants.get(&client).map_or(Ticket::MAX, |own| own.ticket);
        let Some((name, agent)) =
            self.senders.get(&client).and_then(|name| self.agents.get_key_value(name))
        else {
            return own;
        };
        // Two clients that left at once may have come to two nodes in different orders. [agents-have-one-order]
        let is_not_ahead = |(other_name, other): &(&GatewayClient, &Agent)| {
            (*other_name == name)
                || (follows_rule(Rule::AgentsHaveOneOrder)
                    && ((other.rank, *other_name) > (agent.rank, name)))
        };
        self.agents.iter().filter(is_not_ahead).map(|(_, it)| it.ticket).fold(own, Ticket::min)
    }

    /// Some claimant of `key` whose ticket is lower than `place`.
    fn claimant_before(&self, key: u64, place: Ticket) -> Option<ClientId> {
        let listed = self.claims.range((key, 0)..(key, place)).map(|(_, client)| client);
        let bulk = self.bulk_claimants.range(..place).map(|(_, client)| client);
        let unlisted = bulk.filter(|client| self.claimants[client].unlisted_keys.contains(&key));
        listed.chain(unlisted).next().copied()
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
        let has_unread = self.unread_claimants.range(..self.place_of(client)).next().is_some();
        let mut claims = WideClaim::overlapping(reach).into_iter();
        claims.find(|&it| has_unread || self.has_earlier_claim(it, client, now)).map(LockRefusal)
    }

    /// The same, but `client` may run again whenever it likes, and waits for no earlier claim.
    pub fn claim_out_of_line(&mut self, client: ClientId, key: u64, now: MonoTime) {
        self.claimant(client, now).refusal = None;
        self.add_claim(client, key);
    }

    /// Keeps later requests from `keys`, which a client that has hung up has yet to write.
    pub fn claim_left_keys(&mut self, client: ClientId, keys: &[u64], now: MonoTime) {
        let claimant = self.claimant(client, now);
        claimant.has_left = true;
        let room = MAX_LISTED_KEYS.saturating_sub(claimant.keys.len());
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
        let ticket = self.claimants[&link].ticket;
        let rank = rank.min(MAX_RANK).max(ticket);
        // A client that leaves later must get a higher rank.
        self.last_ticket = self.last_ticket.max(rank);
        self.agents.retain(|_, agent| agent.link != link);
        self.agents.insert(name, Agent { link, ticket, rank });
        ticket
    }

    /// The next requests of `link` are those of a gateway's client. With none, the link has ended.
    pub fn set_sender(&mut self, link: ClientId, name: Option<GatewayClient>) {
        match name {
            Some(name) => self.senders.insert(link, name),
            None => self.senders.remove(&link),
        };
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
        self.is_locked(key) || self.claimant_before(key, Ticket::MAX).is_some()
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

    fn call_first_claimant(&mut self, key: u64) {
        let first = self.claims.range((key, 0)..=(key, Ticket::MAX)).next();
        self.called.extend(first.map(|(&(_, ticket), &client)| (ticket, client)));
    }

    /// The client's request has been answered, or has blocked.
    pub fn end_request(&mut self, client: ClientId) {
        match self.claimants.get_mut(&client) {
            Some(claimant) if claimant.has_left => claimant.refusal = None,
            _ => self.drop_claims(client),
        }
    }

    #[inline]
    pub fn has_claims(&self) -> bool {
        !self.claimants.is_empty()
    }

    pub fn drop_claims(&mut self, client: ClientId) {
        let Some(Claimant { ticket, keys, has_left, held_bytes, .. }) =
            self.claimants.remove(&client)
        else {
            return;
        };
        if has_left {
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

    /// Whether no earlier write waits for the key with this hash. A write that would change nothing must ask too: the
    /// `DEL` of an absent key would be undone by a `SET` that waits. A holder had no claim ahead of it when it began.
    #[cold]
    pub fn admit_in_order(&mut self, key: u64) -> bool {
        if !follows_rule(Rule::WritesInOrder) || self.running.is_some() {
            return true;
        }
        let place = self.caller.map_or(Ticket::MAX, |client| self.place_of(client));
        if self.claimant_before(key, place).is_some() {
            self.refusal = Some(LockRefusal(key));
            return false;
        }
        // That takes only a few turns, so the write merely yields, and claims nothing.
        self.unread_claimants.range(..place).next().is_none()
    }

    /// The latest refusal, if there has been one since the last call.
    #[inline]
    pub fn take_refusal(&mut self) -> Option<LockRefusal> {
        self.refusal.take()
    }
}
