//! The clients whose blocking command has found nothing to take, and the order in which they get to try again.
//!
//! A blocked request stays unanswered at the front of its connection, and is simply run again. So its pop is
//! an ordinary write, which is answered once it is saved, and it is redirected or refused as any request is.
//! Nothing here is stored in a lane (`journal/991`).
//!
//! Clients that compete for the same things form a *queue*: those that pop one type from one key, or that
//! read one stream for one group. A write to a key *calls* only the first client of each of its queues. When
//! that one leaves, the next is called. So a push costs the same, however many clients wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{LaneId, MonoTime, NodeId};
use keyspace::StreamId;
use rustc_hash::FxHashMap;

use crate::client_id::ClientId;
use crate::relayed_reads::{AwaitedReaders, Relay, RelayOutbox};
use crate::watch::WatchTable;

/// A waiter runs again this often, though nobody has written its keys. That is how it learns of all that is no
/// write: a node that is cut off, a lane that is closed, flushed or restored, or a stream that has expired.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How soon a client runs again, if it has let earlier ones go first and so has not looked at its keys.
const DEFERRED_RECHECK: Duration = Duration::from_millis(2);

/// It does so only this many times in a row. A called client may be stuck, for example behind unread replies.
const MAX_DEFERRALS: u8 = 50;

/// About what one waiter takes, and what each of its keys adds.
const WAITER_BYTES: usize = 384;
const PLACE_BYTES: usize = 160;

/// Waiters are numbered as they arrive.
type Ticket = u64;

/// What a client waits for on a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Awaited {
    /// A stream's entries, which every reader gets. Each such waiter is called.
    Entries,
    Element,
    Member,
    /// The entries of the consumer group whose name has this hash.
    GroupEntries(u64),
}

/// What a blocking command asks for, when it has found nothing.
pub struct WaitRequest {
    pub awaited: Awaited,
    /// How many of the command's keys it waits on, from the first.
    pub keys: usize,
    /// `None` is for ever.
    pub timeout: Option<Duration>,
    /// For each stream, the id after which `XREAD` waits. `$` must mean the same at every attempt.
    pub after_ids: Vec<StreamId>,
}

/// The lane on which an attempt has found nothing.
pub struct SeenLane {
    pub lane: LaneId,
    pub generation: Option<u64>,
}

/// Why a wait ends with no further look at its keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    AsTimeout,
    WithError,
    /// The node can read no more of the input behind the request, and so would not see its client close.
    ForBacklog,
}

/// The blocking command that is running as a request of its own. Elsewhere, no command blocks.
#[derive(Default)]
pub struct Attempt {
    ticket: Option<Ticket>,
    pub ends_at: Option<MonoTime>,
    /// Whether the time is up, so that this attempt is the last.
    pub is_last: bool,
    /// Whether an earlier attempt has looked at the keys.
    pub has_looked: bool,
    pub after_ids: Vec<StreamId>,
    pub handed_over_at: Option<MonoTime>,
    /// Whether the command has let earlier clients go first.
    pub has_deferred: bool,
    pub request: Option<WaitRequest>,
    /// The most entries of a stream that `XREADGROUP` may take, since the lane had no room to make more pending.
    pub most_entries: Option<usize>,
    /// What to try in place of that, if the command has just found no room.
    pub fewer_entries: Option<usize>,
}

struct Waiter {
    client: ClientId,
    lane: LaneId,
    key_hashes: Vec<u64>,
    request: WaitRequest,
    /// Where the reader's place was last sent, and when.
    handed_over: Option<(NodeId, MonoTime)>,
    ends_at: Option<MonoTime>,
    /// When it is to run next. It is absent from `due` from then until it has run.
    due_at: MonoTime,
    /// Whether there may be something for it, which it has yet to look for.
    is_called: bool,
    deferrals: u8,
    has_looked: bool,
    release: Option<Release>,
    relay: Option<Box<Relay>>,
}

#[derive(Default)]
pub struct BlockedClients {
    pub attempt: Option<Attempt>,
    pub relay_outbox: RelayOutbox,
    pub awaited_readers: AwaitedReaders,
    pub has_new_place: bool,
    waiters: BTreeMap<Ticket, Waiter>,
    tickets: FxHashMap<ClientId, Ticket>,
    /// All queues, by the hash of their key.
    queues: BTreeSet<(u64, Awaited, Ticket)>,
    due: BTreeSet<(MonoTime, Ticket)>,
    /// The generation that each lane had when its waiters last looked.
    generations: BTreeMap<LaneId, Option<u64>>,
    next_ticket: Ticket,
}

impl BlockedClients {
    #[inline]
    pub fn len(&self) -> usize {
        self.tickets.len()
    }

    pub fn contains(&self, client: ClientId) -> bool {
        self.tickets.contains_key(&client)
    }

    /// On how many keys clients wait for something that `counts` accepts.
    pub fn key_count(&self, counts: impl Fn(Awaited) -> bool) -> usize {
        let mut last = None;
        let places = self.queues.iter().filter(|(_, awaited, _)| counts(*awaited));
        places.filter(|(hash, ..)| last.replace(*hash) != Some(*hash)).count()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.len() * WAITER_BYTES + self.queues.len() * PLACE_BYTES
    }

    /// Begins an attempt, unless the client's wait has been ended from outside.
    pub fn begin_attempt(&mut self, client: ClientId, now: MonoTime) -> Result<(), Release> {
        let mut attempt =
            Attempt { ticket: self.tickets.get(&client).copied(), ..Attempt::default() };
        if let Some(waiter) = attempt.ticket.map(|ticket| &self.waiters[&ticket]) {
            waiter.release.map_or(Ok(()), Err)?;
            attempt.ends_at = waiter.ends_at;
            attempt.is_last = waiter.ends_at.is_some_and(|ends_at| ends_at <= now);
            attempt.has_looked = waiter.has_looked;
            attempt.after_ids.clone_from(&waiter.request.after_ids);
            attempt.handed_over_at = waiter.handed_over.map(|(_, at)| at);
        }
        self.attempt = Some(attempt);
        Ok(())
    }

    /// Whether the running command must not look at its keys now, because a client that has waited longer
    /// has been called to one of them. It then counts as deferred.
    pub fn defers(&mut self, key_hashes: impl Iterator<Item = u64>, awaited: Awaited) -> bool {
        let Some(Attempt { ticket, is_last: false, .. }) = self.attempt else { return false };
        let has_turn = |waiter: &Waiter| waiter.is_called || waiter.deferrals >= MAX_DEFERRALS;
        if self.waiters.is_empty() || ticket.is_some_and(|it| has_turn(&self.waiters[&it])) {
            return false;
        }
        let mut firsts = key_hashes.filter_map(|hash| self.first_in(hash, awaited));
        let has_deferred = firsts.any(|first| self.waiters[&first].is_called);
        self.attempt.as_mut().expect("it has just been read").has_deferred = has_deferred;
        has_deferred
    }

    /// Makes a client wait, or go on waiting in its place.
    pub fn park<'k>(
        &mut self,
        client: ClientId,
        (request, has_deferred): (WaitRequest, bool),
        keys: impl Iterator<Item = &'k [u8]>,
        SeenLane { lane, generation }: SeenLane,
        watches: &mut WatchTable,
        now: MonoTime,
    ) {
        if self.generations.insert(lane, generation).is_some_and(|old| old != generation) {
            self.call_all_on(lane);
        }
        if let Some(&ticket) = self.tickets.get(&client) {
            self.waiter_mut(ticket).request.after_ids = request.after_ids;
        } else {
            let ticket = self.next_ticket;
            let key_hashes =
                Vec::from_iter(keys.take(request.keys).map(|key| watches.add_waiter(key)));
            self.queues.extend(key_hashes.iter().map(|&hash| (hash, request.awaited, ticket)));
            let waiter = Waiter {
                client,
                lane,
                key_hashes,
                ends_at: request.timeout.map(|timeout| now + timeout),
                request,
                handed_over: None,
                due_at: now,
                is_called: false,
                deferrals: 0,
                has_looked: false,
                release: None,
                relay: None,
            };
            self.waiters.insert(ticket, waiter);
            self.tickets.insert(client, ticket);
            self.next_ticket += 1;
        }
        let ticket = self.tickets[&client];
        let waiter = self.waiter_mut(ticket);
        waiter.lane = lane;
        waiter.relay = None;
        waiter.is_called = false;
        waiter.has_looked |= !has_deferred;
        waiter.deferrals = if has_deferred { waiter.deferrals + 1 } else { 0 };
        let recheck_at = now + if has_deferred { DEFERRED_RECHECK } else { RECHECK_INTERVAL };
        let due_at = waiter.ends_at.map_or(recheck_at, |ends_at| ends_at.min(recheck_at));
        self.set_due(ticket, due_at);
    }

    /// Has a reader work its ids out again.
    pub fn forget_ids(&mut self, client: ClientId) {
        if let Some(&ticket) = self.tickets.get(&client) {
            self.waiter_mut(ticket).request.after_ids.clear();
        }
    }

    /// Notes that a client's place goes to `next`, unless it has gone there already.
    /// Returns its ids, and when its time is up.
    pub fn hand_over(
        &mut self,
        client: ClientId,
        next: NodeId,
        now: MonoTime,
    ) -> Option<(&[StreamId], Option<MonoTime>)> {
        let waiter = self.waiter_mut(*self.tickets.get(&client)?);
        if waiter.handed_over.is_some_and(|(to, _)| to == next) {
            return None;
        }
        waiter.handed_over = Some((next, now));
        Some((&waiter.request.after_ids, waiter.ends_at))
    }

    /// The place for the [`Relay`] of a client that waits.
    pub fn relay_of(&mut self, client: ClientId) -> Option<&mut Option<Box<Relay>>> {
        let ticket = *self.tickets.get(&client)?;
        Some(&mut self.waiter_mut(ticket).relay)
    }

    /// Has a client go on waiting, though its lane is not served here.
    pub fn await_relay(&mut self, client: ClientId, due_at: MonoTime, relay: Option<Box<Relay>>) {
        let ticket = self.tickets[&client];
        let waiter = self.waiter_mut(ticket);
        waiter.relay = relay;
        waiter.is_called = false;
        self.set_due(ticket, due_at);
    }

    /// Ends a client's wait, if it has one. If it may have left something behind, the next in each of its
    /// queues is called.
    pub fn leave(&mut self, client: ClientId, watches: &mut WatchTable) {
        let Some(ticket) = self.tickets.remove(&client) else { return };
        let waiter = self.waiters.remove(&ticket).expect("each ticket has a waiter");
        self.due.remove(&(waiter.due_at, ticket));
        for hash in waiter.key_hashes {
            watches.remove_waiter(hash);
            self.queues.remove(&(hash, waiter.request.awaited, ticket));
            let next = self.first_in(hash, waiter.request.awaited);
            next.filter(|_| waiter.is_called).into_iter().for_each(|next| self.call(next));
        }
    }

    /// Has a client run again at once. Returns whether it was blocked.
    pub fn interrupt(&mut self, client: ClientId, release: Option<Release>) -> bool {
        let Some(&ticket) = self.tickets.get(&client) else { return false };
        let waiter = self.waiter_mut(ticket);
        let was_blocked = waiter.release.is_none();
        waiter.release = waiter.release.or(release);
        self.set_due(ticket, MonoTime(0));
        was_blocked
    }

    /// Calls the waiters for the keys that committed transactions have written.
    pub fn handle_writes(&mut self, watches: &mut WatchTable) {
        while let Some(hash) = watches.pop_awaited_write() {
            let mut from = (hash, Awaited::Entries, 0);
            while let Some(&(_, awaited, ticket)) =
                self.queues.range(from..).next().filter(|place| place.0 == hash)
            {
                self.call(ticket);
                let next = if awaited == Awaited::Entries { ticket + 1 } else { Ticket::MAX };
                from = (hash, awaited, next);
            }
        }
    }

    /// Calls the waiters on each lane that has left, or has lost unsaved writes.
    pub fn handle_generations(&mut self, generation_of: impl Fn(LaneId) -> Option<u64>) {
        let changed = self.generations.extract_if(.., |&lane, old| generation_of(lane) != *old);
        for (lane, _) in Vec::from_iter(changed) {
            self.call_all_on(lane);
        }
    }

    /// The next client whose request must run again. Those that were called come first, the oldest first.
    pub fn poll_due(&mut self, now: MonoTime) -> Option<ClientId> {
        self.deadline().filter(|&due_at| due_at <= now)?;
        self.due.pop_first().map(|(_, ticket)| self.waiters[&ticket].client)
    }

    pub fn deadline(&self) -> Option<MonoTime> {
        self.due.first().map(|&(due_at, _)| due_at)
    }

    fn first_in(&self, hash: u64, awaited: Awaited) -> Option<Ticket> {
        let mut queue = self.queues.range((hash, awaited, 0)..=(hash, awaited, Ticket::MAX));
        queue.next().map(|&(_, _, ticket)| ticket)
    }

    fn call_all_on(&mut self, lane: LaneId) {
        let on_lane = self.waiters.iter().filter(|(_, waiter)| waiter.lane == lane);
        for ticket in Vec::from_iter(on_lane.map(|(&ticket, _)| ticket)) {
            self.call(ticket);
        }
    }

    fn call(&mut self, ticket: Ticket) {
        if !std::mem::replace(&mut self.waiter_mut(ticket).is_called, true) {
            self.set_due(ticket, MonoTime(0));
        }
    }

    fn set_due(&mut self, ticket: Ticket, due_at: MonoTime) {
        let old = std::mem::replace(&mut self.waiter_mut(ticket).due_at, due_at);
        self.due.remove(&(old, ticket));
        self.due.insert((due_at, ticket));
    }

    fn waiter_mut(&mut self, ticket: Ticket) -> &mut Waiter {
        self.waiters.get_mut(&ticket).expect("each ticket has a waiter")
    }
}
