//! What a data command sees: one transaction on the keys of one slot.

use std::cell::RefCell;

use cluster::Slot;
use keyspace::{Entry, Keyspace, Kind, MAX_VALUE_BYTES};
use resp::Writer;

use crate::failure::{Failure, Outcome, WRONG_TYPE, fail};
use crate::lua::Scripts;
use crate::random::Random;
use crate::watch::Watches;

pub const TOO_MUCH: &str = "ERR a request may read, write or return at most 64 MiB, and less on a \
                            node with under 4 GiB; nothing was changed";

/// The most that one request may read and write of values, and the longest reply. Without it, a
/// short `MGET` of one large key, many times over, would take all of a node's memory.
#[derive(Clone, Copy, Debug)]
pub struct Allowance(usize);

impl Allowance {
    /// For a node with no bound on its memory.
    pub const FULL: Self = Self(64 << 20);

    /// For a node with this much memory. A write takes several times its size while it is being
    /// saved, and there must always be enough to rewrite the longest value.
    pub fn within(memory_bytes: u64) -> Self {
        Self(((memory_bytes / 64) as usize).clamp(3 * MAX_VALUE_BYTES, Self::FULL.0))
    }

    /// Fails if a request has come to handle this many bytes.
    #[inline]
    pub(crate) fn check(self, bytes: usize) -> Outcome {
        if bytes > self.0 { Err(Failure::Excess(TOO_MUCH)) } else { Ok(()) }
    }
}

/// One transaction. It may be rolled back at any point, so it must affect nothing outside this.
pub struct Txn<'t, 'm> {
    pub keys: Keys<'t, 'm>,
    pub reply: Writer<'t>,
    /// The slot that the request named, if any. No key of another may be touched.
    pub slot: Option<Slot>,
    pub now_us: u64,
    pub random: &'t mut Random,
    /// Only a cache, so it need not be rolled back.
    pub scripts: &'t RefCell<Scripts>,
}

impl Txn<'_, '_> {
    #[inline]
    pub fn now_ms(&self) -> i64 {
        (self.now_us / 1000) as i64
    }
}

/// The lane's keys, with Redis's rules on types and our limits on size.
pub struct Keys<'t, 'm> {
    space: &'t mut Keyspace<'m>,
    watches: &'t mut Watches,
    pub allowance: Allowance,
    handled_bytes: usize,
}

/// Fails if a value of this length cannot be stored.
#[inline]
pub fn check_value_length(length: usize) -> Outcome {
    if length > MAX_VALUE_BYTES {
        return fail(format!(
            "ERR a value or a whole hash may take at most {MAX_VALUE_BYTES} bytes"
        ));
    }
    Ok(())
}

impl<'t, 'm> Keys<'t, 'm> {
    pub fn new(
        space: &'t mut Keyspace<'m>,
        watches: &'t mut Watches,
        allowance: Allowance,
    ) -> Self {
        Self { space, watches, allowance, handled_bytes: 0 }
    }

    /// What `key` holds, of whatever kind.
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Outcome<Option<Entry<'_>>> {
        let entry = self.space.get(key)?;
        self.handled_bytes += entry.map_or(0, |entry| entry.value.len());
        self.allowance.check(self.handled_bytes)?;
        Ok(entry)
    }

    /// What `key` holds, which must be of this kind.
    #[inline]
    pub fn get_as(&mut self, kind: Kind, key: &[u8]) -> Outcome<Option<Entry<'_>>> {
        match self.get(key)? {
            Some(entry) if entry.kind != kind => fail(WRONG_TYPE),
            entry => Ok(entry),
        }
    }

    /// The string in `key`.
    #[inline]
    pub fn string(&mut self, key: &[u8]) -> Outcome<Option<&[u8]>> {
        Ok(self.get_as(Kind::String, key)?.map(|entry| entry.value))
    }

    pub fn exists(&mut self, key: &[u8]) -> Outcome<bool> {
        Ok(self.space.get(key)?.is_some())
    }

    /// When `key` expires, if it exists.
    pub fn expiry(&mut self, key: &[u8]) -> Outcome<Option<Option<u64>>> {
        Ok(self.space.get(key)?.map(|entry| entry.expires_at_ms))
    }

    pub fn footprint(&mut self, key: &[u8]) -> Outcome<Option<u64>> {
        Ok(self.space.footprint(key)?)
    }

    #[inline]
    pub fn put(&mut self, key: &[u8], entry: Entry<'_>) -> Outcome {
        check_value_length(entry.value.len())?;
        self.charge(entry.value.len())?;
        self.watches.note_write(key);
        Ok(self.space.put(key, entry)?)
    }

    #[inline]
    pub fn put_string(&mut self, key: &[u8], value: &[u8], expires_at_ms: Option<u64>) -> Outcome {
        self.put(key, Entry { kind: Kind::String, expires_at_ms, value })
    }

    pub fn set_expiry(&mut self, key: &[u8], expires_at_ms: Option<u64>) -> Outcome {
        if self.space.set_expiry(key, expires_at_ms)? {
            self.watches.note_write(key);
        }
        Ok(())
    }

    /// Tells whether the key existed.
    pub fn remove(&mut self, key: &[u8]) -> Outcome<bool> {
        let existed = self.space.remove(key)?;
        if existed {
            self.watches.note_write(key);
        }
        Ok(existed)
    }

    /// Counts work that is like handling this many bytes, before it is done.
    #[inline]
    pub fn charge(&mut self, bytes: usize) -> Outcome {
        self.handled_bytes = self.handled_bytes.saturating_add(bytes);
        self.allowance.check(self.handled_bytes)
    }
}
