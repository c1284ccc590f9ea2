//! The keys that long requests are working on. A write to one of them waits until its request has ended.
//!
//! A locked key is also in the table of watches, so that a write to any other key pays for no further test.
//!
//! A request that has had to wait for a key *claims* it until it is answered, and no request that began to wait later
//! may lock a claimed key. So a request waits for each of its keys at most once behind those that came before it.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::MonoTime;

use crate::client_id::ClientId;
use crate::watch::WatchTable;

/// How often a request that waits for a lock looks whether that is free.
pub const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(4);
/// A request that has not run for this long, as when its client has stopped reading, loses its locks and claims.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Requests are numbered as they begin to wait.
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
    /// The holder whose request is running, and so may write its own keys.
    running: Option<ClientId>,
    /// That of the running request.
    refusal: Option<LockRefusal>,
}

struct LockHolder {
    keys: Vec<u64>,
    ran_at: MonoTime,
}

/// What a request was not let do to the key with this hash.
#[derive(Clone, Copy)]
pub enum LockRefusal {
    Write(u64),
    Lock(u64),
}

struct Claimant {
    ticket: Ticket,
    /// Why the request waits, until it may run again.
    refusal: Option<LockRefusal>,
    keys: Vec<u64>,
    ran_at: MonoTime,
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
        let mut refusals = keys.iter().map(|&key| LockRefusal::Lock(key));
        self.refusal = refusals.find(|&refusal| self.stands(refusal, client, now));
        if self.refusal.is_some() {
            return false;
        }
        keys.retain(|&key| self.by_key.insert(key, client).is_none());
        keys.iter().for_each(|&key| watches.pin(key));
        let former = self.holders.insert(client, LockHolder { keys, ran_at: now });
        assert!(former.is_none(), "a client has one request at a time");
        true
    }

    fn stands(&mut self, refusal: LockRefusal, client: ClientId, now: MonoTime) -> bool {
        match refusal {
            LockRefusal::Write(key) => self.by_key.contains_key(&key),
            LockRefusal::Lock(key) => {
                self.by_key.contains_key(&key) || self.has_earlier_claim(key, client, now)
            }
        }
    }

    /// The refusal for which `client` waits, if to run its request would only meet that again.
    #[cold]
    pub fn take_standing_refusal(
        &mut self,
        client: ClientId,
        now: MonoTime,
    ) -> Option<LockRefusal> {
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

    /// Keeps later requests from locking the key for which `client` waits.
    pub fn claim(&mut self, client: ClientId, refusal: LockRefusal, now: MonoTime) {
        let (LockRefusal::Write(key) | LockRefusal::Lock(key)) = refusal;
        let claimant = self.claimants.entry(client).or_insert_with(|| {
            self.last_ticket += 1;
            Claimant { ticket: self.last_ticket, refusal: None, keys: Vec::new(), ran_at: now }
        });
        (claimant.ran_at, claimant.refusal) = (now, Some(refusal));
        if self.claims.insert((key, claimant.ticket), client).is_none() {
            claimant.keys.push(key);
        }
    }

    #[inline]
    pub fn has_claims(&self) -> bool {
        !self.claimants.is_empty()
    }

    pub fn drop_claims(&mut self, client: ClientId) {
        let Some(Claimant { ticket, keys, .. }) = self.claimants.remove(&client) else { return };
        for key in keys {
            self.claims.remove(&(key, ticket));
        }
    }

    pub fn release(&mut self, client: ClientId, watches: &mut WatchTable) {
        let Some(LockHolder { keys, .. }) = self.holders.remove(&client) else {
            return;
        };
        for key in keys {
            self.by_key.remove(&key);
            watches.end(key);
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
            self.refusal = Some(LockRefusal::Write(key));
        }
        !is_locked
    }

    /// The latest refusal, if there has been one since the last call.
    #[inline]
    pub fn take_refusal(&mut self) -> Option<LockRefusal> {
        self.refusal.take()
    }
}
