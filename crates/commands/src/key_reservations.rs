//! Keeps the order of writes whose client has closed while a long request held them up (journal/1901).
//!
//! That client may have wanted no reply, so its writes must run. Or it may have timed out, so they must not undo what it
//! does next. Both hold if the writes' keys are *reserved*: other clients' requests for them wait until it has finished.
//! To those clients, the writes have taken effect before the close.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use cluster::{HashSlot, MonoTime};
use resp::ParseProgress;

use crate::client_id::ClientId;
use crate::key_locks::LOCK_TIMEOUT;

/// What a request may use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyScope {
    /// Every key, as for a flush.
    All,
    /// Any key of a slot, as for a script.
    Slot(HashSlot),
    /// The key with this hash.
    Key(HashSlot, u64),
}

impl KeyScope {
    /// The scopes that may have a key in common with this one.
    fn overlaps(self) -> Vec<RangeInclusive<Self>> {
        let (slot, first, last) = match self {
            Self::All => return vec![Self::All..=Self::Key(HashSlot(u16::MAX), u64::MAX)],
            Self::Slot(slot) => (slot, 0, u64::MAX),
            Self::Key(slot, hash) => (slot, hash, hash),
        };
        vec![
            Self::All..=Self::All,
            Self::Slot(slot)..=Self::Slot(slot),
            Self::Key(slot, first)..=Self::Key(slot, last),
        ]
    }
}

/// Reservations are numbered as they are made.
type Ticket = u64;

/// Invariant: a request waits only for earlier tickets than its client's, and never while it holds or claims a lock. So
/// none can deadlock.
#[derive(Default)]
pub struct KeyReservations {
    by_client: BTreeMap<ClientId, Reservation>,
    by_scope: BTreeMap<(KeyScope, Ticket), ClientId>,
    last_ticket: Ticket,
}

struct Reservation {
    ticket: Ticket,
    scopes: BTreeSet<KeyScope>,
    /// When a long request last held the client up. Nothing else that holds it up may hold up others for long.
    renewed_at: MonoTime,
    parsed: ParsedInput,
    /// Whether the writes have run, and only wait to be saved.
    is_finished: bool,
}

/// How much of a client's input has had its keys reserved.
#[derive(Clone, Copy, Default)]
pub struct ParsedInput {
    /// In bytes from the start of the connection.
    pub end: u64,
    pub words: usize,
    /// That of the incomplete request behind it.
    pub progress: ParseProgress,
}

impl KeyReservations {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_scope.is_empty()
    }

    /// Makes or renews a client's reservation. One that has lapsed is not renewed.
    pub fn renew(&mut self, client: ClientId, now: MonoTime) -> Option<ParsedInput> {
        let reservation = self.by_client.entry(client).or_insert_with(|| {
            self.last_ticket += 1;
            let (scopes, parsed) = Default::default();
            Reservation {
                ticket: self.last_ticket,
                scopes,
                renewed_at: now,
                parsed,
                is_finished: false,
            }
        });
        if !reservation.is_current(now) {
            return None;
        }
        reservation.renewed_at = now;
        Some(reservation.parsed)
    }

    pub fn extend(&mut self, client: ClientId, scopes: Vec<KeyScope>, parsed: ParsedInput) {
        let reservation = self.by_client.get_mut(&client).expect("it has just been renewed");
        reservation.parsed = parsed;
        self.by_scope.extend(scopes.iter().map(|&scope| ((scope, reservation.ticket), client)));
        reservation.scopes.extend(scopes);
    }

    pub fn is_held_by(&self, client: ClientId, now: MonoTime) -> bool {
        self.by_client.get(&client).is_some_and(|it| it.is_current(now))
    }

    /// Whether a request of `client` must wait before it uses `scope`.
    pub fn must_wait(&self, client: ClientId, scope: KeyScope, now: MonoTime) -> bool {
        let own_ticket = self.by_client.get(&client).map_or(Ticket::MAX, |own| own.ticket);
        scope.overlaps().into_iter().any(|scopes| {
            let mut holders =
                self.by_scope.range((*scopes.start(), 0)..(*scopes.end(), own_ticket));
            holders.any(|(&(_, ticket), &holder)| {
                ticket < own_ticket
                    && self.is_held_by(holder, now)
                    && !self.by_client[&holder].is_finished
            })
        })
    }

    pub fn finish(&mut self, client: ClientId) {
        self.by_client.entry(client).and_modify(|it| it.is_finished = true);
    }

    pub fn release(&mut self, client: ClientId) {
        let Some(Reservation { ticket, scopes, .. }) = self.by_client.remove(&client) else {
            return;
        };
        for scope in scopes {
            self.by_scope.remove(&(scope, ticket));
        }
    }
}

impl Reservation {
    fn is_current(&self, now: MonoTime) -> bool {
        now - self.renewed_at <= LOCK_TIMEOUT
    }
}
