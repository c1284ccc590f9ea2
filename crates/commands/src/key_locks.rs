//! The keys that long requests are working on. A write to one of them waits until its request has ended.
//!
//! A locked key is also in the table of watches, so that a write to any other key pays for no further test.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::MonoTime;

use crate::client_id::ClientId;
use crate::watch::WatchTable;

/// How often a request that waits for a lock tries again.
pub const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(4);
/// After a lock that others have waited for, they get this long to run before its keys can be locked again.
const WAITERS_TURN: Duration = Duration::from_millis(10);
/// A request that has not run for this long, as when its client has stopped reading, loses its locks.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Invariant: each key is held by one request at most, which took all its keys at once. So none can deadlock.
#[derive(Default)]
pub struct KeyLocks {
    holders: BTreeMap<ClientId, LockHolder>,
    /// The holder of each key, by its hash in the table of watches.
    by_key: BTreeMap<u64, ClientId>,
    /// The keys whose waiters are having their turn, and until when.
    resting: BTreeMap<u64, MonoTime>,
    /// The holder whose request is running, and so may write its own keys.
    running: Option<ClientId>,
    has_refused_write: bool,
}

struct LockHolder {
    keys: Vec<u64>,
    ran_at: MonoTime,
    has_waiters: bool,
}

impl KeyLocks {
    /// Locks all of `keys` for a `client` that holds none, or else none of them.
    pub fn acquire<'k>(
        &mut self,
        client: ClientId,
        keys: impl Iterator<Item = &'k [u8]>,
        watches: &mut WatchTable,
        now: MonoTime,
    ) -> bool {
        self.resting.retain(|_, until| now < *until);
        let mut keys = Vec::from_iter(keys.map(|key| watches.hash_of(key)));
        if keys.iter().any(|key| self.by_key.contains_key(key) || self.resting.contains_key(key)) {
            return false;
        }
        keys.retain(|&key| self.by_key.insert(key, client).is_none());
        keys.iter().for_each(|&key| watches.pin(key));
        let former =
            self.holders.insert(client, LockHolder { keys, ran_at: now, has_waiters: false });
        assert!(former.is_none(), "a client has one request at a time");
        true
    }

    pub fn release(&mut self, client: ClientId, watches: &mut WatchTable) {
        let Some(LockHolder { keys, ran_at, has_waiters }) = self.holders.remove(&client) else {
            return;
        };
        for key in keys {
            self.by_key.remove(&key);
            self.resting.extend(has_waiters.then_some((key, ran_at + WAITERS_TURN)));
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
        self.holders.get_mut(&client).map(|holder| holder.ran_at = now).is_some()
    }

    pub fn end_run(&mut self) {
        self.running = None;
    }

    /// Whether the running request may write the key with this hash.
    #[cold]
    pub fn admit_write(&mut self, key: u64) -> bool {
        let Some(&holder) = self.by_key.get(&key).filter(|&&it| Some(it) != self.running) else {
            return true;
        };
        self.holders.get_mut(&holder).expect("a locked key has a holder").has_waiters = true;
        self.has_refused_write = true;
        false
    }

    /// Whether a write has met a lock since the last call.
    pub fn take_refusal(&mut self) -> bool {
        std::mem::take(&mut self.has_refused_write)
    }
}
