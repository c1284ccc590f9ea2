//! The keys that long requests are working on. A write to one of them waits until its request has ended.
//!
//! A locked key is also in the table of watches, so that a write to any other key pays for no further test.
//!
//! A request that has had to wait for a key *claims* it until it is answered, and no request that came later may lock or
//! write a claimed key. So writes run in their order of arrival, and none that is late can undo a later one (journal/2151).
//!
//! A client that hangs up may go on over another connection. So all the writes that it has left behind a slow request
//! then claim their keys too. Until then they are concurrent with other connections' writes, and hold up none of them.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::MonoTime;
use probes::{Rule, follows_rule};

use crate::client_id::ClientId;
use crate::watch::WatchTable;

/// How often a request that waits for a lock looks whether that is free.
pub const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(4);
/// A request that has not run for this long, as when its client has stopped reading, loses its locks and claims.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// Beyond this many claims, the writes that closed connections have left still run, but in no promised order.
const MAX_CLAIMS: usize = 1 << 16;

/// Requests are numbered as they begin to wait, or take their locks.
type Ticket = u64;

/// Invariant: each key is held by one request at most, which took all its keys at once. A request waits only for
/// holders and for earlier tickets. So none can deadlock.
#[derive(Default)]
pub struct KeyLocks {
    holders: BTreeMap<ClientId, LockHolder>,
    /// The holder of each key, by its hash in the table of watches.
    by_key: BTreeMap<u64, ClientId>,
    claimants: BTreeMap<ClientId, Claimant>,
    /// The claimants of each key, the earliest first.
    claims: BTreeMap<(u64, Ticket), ClientId>,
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

struct LockHolder {
    keys: Vec<u64>,
    ran_at: MonoTime,
}

/// A request was not let write or lock the key with this hash.
#[derive(Clone, Copy)]
pub struct LockRefusal(pub u64);

struct Claimant {
    ticket: Ticket,
    /// Why the request waits, until it may run again.
    refusal: Option<LockRefusal>,
    keys: Vec<u64>,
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
        let refusal = self.claimants.get_mut(&client)?.refusal.take()?;
        self.stands(refusal, client, now).then_some(refusal)
    }

    fn has_earlier_claim(&mut self, key: u64, client: ClientId, now: MonoTime) -> bool {
        let ticket = self.claimants.get(&client).map_or(Ticket::MAX, |own| own.ticket);
        while let Some((_, &earlier)) = self.claims.range((key, 0)..(key, ticket)).next() {
            if now - self.claimants[&earlier].ran_at <= LOCK_TIMEOUT {
                return true;
            }
            self.drop_claims(earlier);
        }
        false
    }

    /// Keeps later requests from the key for which `client` waits.
    pub fn claim(&mut self, client: ClientId, refusal: LockRefusal, now: MonoTime) {
        self.claimant(client, now).refusal = Some(refusal);
        self.add_claim(client, refusal.0);
    }

    /// The same, but `client` may run again whenever it likes, and waits for no earlier claim.
    pub fn claim_out_of_line(&mut self, client: ClientId, key: u64, now: MonoTime) {
        self.claimant(client, now).refusal = None;
        self.add_claim(client, key);
    }

    /// Keeps later requests from `keys`, which a client that has hung up has yet to write.
    pub fn claim_left_keys(&mut self, client: ClientId, keys: &[u64], now: MonoTime) {
        self.claimant(client, now).has_left = true;
        let room = MAX_CLAIMS.saturating_sub(self.claims.len());
        keys.iter().take(room).for_each(|&key| self.add_claim(client, key));
    }

    fn claimant(&mut self, client: ClientId, now: MonoTime) -> &mut Claimant {
        let claimant = self.claimants.entry(client).or_insert_with(|| {
            self.last_ticket += 1;
            let ticket = self.last_ticket;
            Claimant { ticket, refusal: None, keys: Vec::new(), ran_at: now, has_left: false }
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

    /// Whether the key with this hash is locked or claimed.
    pub fn is_wanted(&self, key: u64) -> bool {
        self.by_key.contains_key(&key)
            || self.claims.range((key, 0)..=(key, Ticket::MAX)).next().is_some()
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
        let Some(Claimant { ticket, keys, .. }) = self.claimants.remove(&client) else { return };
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
        let own = self.caller.and_then(|client| self.claimants.get(&client));
        let ticket = own.map_or(Ticket::MAX, |own| own.ticket);
        let is_behind = follows_rule(Rule::WritesInOrder)
            && self.running.is_none()
            && self.claims.range((key, 0)..(key, ticket)).next().is_some();
        if is_behind {
            self.refusal = Some(LockRefusal(key));
        }
        !is_behind
    }

    /// The latest refusal, if there has been one since the last call.
    #[inline]
    pub fn take_refusal(&mut self) -> Option<LockRefusal> {
        self.refusal.take()
    }
}
