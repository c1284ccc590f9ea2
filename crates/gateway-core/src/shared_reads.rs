//! Lets the clients that read one hot key share a request (journal/2806 and journal/3002).
//!
//! A read *rides* only with a request that is sent after the read has arrived. The node then runs it between the arrival
//! and the answer of each rider, so keys stay linearizable with no cache and no lease. [ride-only-unsent]
//! A read that finds the same request under way waits, and goes with the next. So a thread asks for a key once in each
//! round trip at most, however many clients want it.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use commands::Fingerprint;
use probes::{Rule, follows_rule};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::budget::{Account, Holding};
use crate::clock::Sleep;
use crate::frames;
use crate::link::{Replies, ReplyTaker};
use crate::nodes::{HELD_LINK_TIME, LinkPool, Nodes};
use crate::part::{NextTry, Part};

/// Equal reads are counted over this long.
const COUNTING_TIME: Duration = Duration::from_millis(10);
const COUNTERS: usize = 256;
/// A lone read rides from this count on. A pipeline would wait for its slowest read, so that takes more.
pub const LONE_READ_HEAT: u32 = 2;
const PIPELINED_READ_HEAT: u32 = 16;
/// A key is asked for no more often than this, however near its node is.
const MIN_INTERVAL: Duration = Duration::from_micros(300);

/// Names a request of one login. Requests that differ may have the same name, and are then not shared.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ReadKey(usize, u64);

pub trait Rider {
    /// With no reply, the rider must ask for itself: an error may be of one try alone.
    fn handle_shared_reply(&self, reply: Option<&Bytes>);
}

/// A read that a client wants, with what sending it takes.
pub struct WantedRead<'a> {
    pub request: &'a [u8],
    pub slot: HashSlot,
    pub pool: &'a Rc<LinkPool>,
    pub account: &'a Rc<Account>,
}

#[derive(Clone, Copy, Default)]
struct Counter {
    key: ReadKey,
    count: u32,
    since: MonoTime,
}

/// The requests for one hot read.
struct Line {
    request: Bytes,
    slot: HashSlot,
    pool: Rc<LinkPool>,
    next: Option<Rc<Flight>>,
    /// The last to have left. Only its link keeps that alive.
    flying: Weak<Flight>,
    sent_at: Option<MonoTime>,
}

struct Flight {
    riders: RefCell<Vec<Rc<dyn Rider>>>,
    /// The reply counts as its first rider's while it arrives.
    account: Rc<Account>,
    sender: Option<Waker>,
}

/// The hot reads of one thread.
pub struct SharedReads {
    counters: Box<[Cell<Counter>]>,
    lines: RefCell<FxHashMap<ReadKey, Line>>,
    task: RefCell<Option<Waker>>,
}

impl Default for SharedReads {
    fn default() -> Self {
        let counters = vec![Cell::default(); COUNTERS].into();
        Self { counters, lines: RefCell::default(), task: RefCell::default() }
    }
}

impl SharedReads {
    /// Counts a read, and returns its name if there have lately been so many like it.
    #[inline]
    pub fn count(&self, read: &WantedRead<'_>, heat: u32, now: MonoTime) -> Option<ReadKey> {
        let key = ReadKey(Rc::as_ptr(read.pool).addr(), Fingerprint::of([read.request]).0);
        let cell = &self.counters[(key.0 ^ key.1 as usize) % COUNTERS];
        let mut counter = cell.get();
        let age = now - counter.since;
        if (counter.key == key) && (age < COUNTING_TIME) {
            counter.count += 1;
        } else if (counter.key == key) && (age < 2 * COUNTING_TIME) {
            counter = Counter { key, count: counter.count / 2 + 1, since: now };
        } else if (counter.count <= 1) || (age >= 2 * COUNTING_TIME) {
            counter = Counter { key, count: 1, since: now };
        } else {
            // A hot key keeps its counter against the many cold ones.
            counter.count -= 1;
        }
        cell.set(counter);
        ((counter.key == key) && (counter.count >= heat)).then_some(key)
    }

    /// Has the `rider` get the reply to a request that has yet to leave. Returns whether it will.
    pub fn board(&self, key: ReadKey, read: &WantedRead<'_>, rider: Rc<dyn Rider>) -> bool {
        let mut lines = self.lines.borrow_mut();
        let line = lines.entry(key).or_insert_with(|| Line {
            request: Bytes::copy_from_slice(read.request),
            slot: read.slot,
            pool: read.pool.clone(),
            next: None,
            flying: Weak::new(),
            sent_at: None,
        });
        if line.request != read.request {
            return false;
        }
        let flying = line.flying.upgrade().filter(|_| !follows_rule(Rule::RideOnlyUnsent));
        let flight = flying.as_ref().unwrap_or_else(|| {
            line.next.get_or_insert_with(|| {
                let sender = self.task.borrow().clone();
                sender.iter().for_each(Waker::wake_by_ref);
                Rc::new(Flight {
                    riders: RefCell::default(),
                    account: read.account.clone(),
                    sender,
                })
            })
        });
        flight.riders.borrow_mut().push(rider);
        true
    }

    /// Sends each line's next request when it is due. It never returns.
    pub async fn run(&self, nodes: &Rc<Nodes>) {
        let mut alarm: Option<Sleep> = None;
        poll_fn(|context| {
            self.task.borrow_mut().get_or_insert_with(|| context.waker().clone());
            let (now, mut deadline, mut stranded) = (nodes.clock.now(), None, Vec::new());
            self.lines.borrow_mut().retain(|_, line| {
                if line.due_at() <= now {
                    let Some(flight) = line.next.take() else { return false };
                    match nodes.owner(line.slot) {
                        Some(node) => line.send(flight, &nodes.shared_link(&node, &line.pool), now),
                        None => stranded.push(flight),
                    }
                }
                // An idle line must be dropped in time, since it keeps its login's links open.
                let at = if line.next.is_some() { line.due_at() } else { now + HELD_LINK_TIME };
                deadline = deadline.into_iter().chain([at]).min();
                true
            });
            stranded.iter().for_each(|flight| flight.answer(None));
            let is_early =
                |alarm: &Sleep| (now < alarm.deadline()) && Some(alarm.deadline()) <= deadline;
            if !alarm.as_ref().is_some_and(is_early) {
                alarm = deadline.map(|deadline| nodes.clock.sleep_until(deadline));
                _ = alarm.as_mut().map(|alarm| Pin::new(alarm).poll(context));
            }
            Poll::Pending
        })
        .await
    }
}

impl Line {
    /// A flight that is held up is no longer waited for, like its link.
    fn due_at(&self) -> MonoTime {
        let wait = if self.flying.strong_count() > 0 { HELD_LINK_TIME } else { MIN_INTERVAL };
        self.sent_at.map_or(MonoTime::default(), |at| at + wait)
    }

    fn send(&mut self, flight: Rc<Flight>, link: &crate::link::Link, now: MonoTime) {
        self.flying = Rc::downgrade(&flight);
        self.sent_at = Some(now);
        link.send_for(|out| out.extend_from_slice(&self.request), flight);
    }
}

impl Flight {
    fn answer(&self, reply: Option<&Bytes>) {
        self.riders.take().iter().for_each(|rider| rider.handle_shared_reply(reply));
        self.sender.iter().for_each(Waker::wake_by_ref);
    }
}

impl ReplyTaker for Flight {
    fn take_reply(&self, reply: &[u8]) -> bool {
        self.answer(frames::is_final(reply).then(|| Bytes::copy_from_slice(reply)).as_ref());
        true
    }

    fn handle_outcome(&self, outcome: Replies) {
        outcome.replies.iter().for_each(|it| self.account.remove(Holding::Replies, it.len()));
        self.answer(outcome.replies.first().filter(|reply| frames::is_final(reply)));
    }

    fn account(&self) -> &Account {
        &self.account
    }
}

impl Rider for Cell<Option<oneshot::Sender<Bytes>>> {
    fn handle_shared_reply(&self, reply: Option<&Bytes>) {
        if let Some((done, reply)) = self.take().zip(reply) {
            _ = done.send(reply.clone());
        }
    }
}

/// Some parts of a call, which are the same read and wait for a shared reply.
pub struct RidingParts {
    indexes: Vec<usize>,
    reply: oneshot::Receiver<Bytes>,
}

/// Boards the hot reads among `parts`, and closes those. A read rides only if the call has nothing else for its slot,
/// so that it has no order to keep.
pub fn board_parts(
    parts: &mut [Part],
    pool: &Rc<LinkPool>,
    account: &Rc<Account>,
    nodes: &Nodes,
) -> Vec<RidingParts> {
    let (reads, now) = (&nodes.shared_reads, nodes.clock.now());
    let mut hot = FxHashMap::default();
    for (index, part) in parts.iter().enumerate().filter(|(_, it)| it.is_shareable()) {
        let Some(slot) = part.slot else { continue };
        let read = WantedRead { request: &part.request, slot, pool, account };
        hot.extend(reads.count(&read, PIPELINED_READ_HEAT, now).map(|key| (slot, (key, index))));
    }
    let mut riding = Vec::new();
    for (slot, (key, index)) in hot {
        let request = parts[index].request.clone();
        // A script that names no key may use any slot.
        let may_touch = |it: &Part| it.slot.is_none_or(|own| own == slot);
        let indexes = Vec::from_iter((0..parts.len()).filter(|&it| may_touch(&parts[it])));
        let (done, reply) = oneshot::channel();
        let read = WantedRead { request: &request, slot, pool, account };
        if indexes.iter().all(|&it| parts[it].is_shareable() && (parts[it].request == request))
            && reads.board(key, &read, Rc::new(Cell::new(Some(done))))
        {
            indexes.iter().for_each(|&it| parts[it].next = NextTry::None);
            riding.push(RidingParts { indexes, reply });
        }
    }
    riding
}

impl RidingParts {
    /// Gives the parts their reply, or opens them again.
    pub async fn arrive(self, parts: &mut [Part], account: &Account) {
        let reply = self.reply.await.ok();
        for index in self.indexes {
            match &reply {
                Some(reply) => {
                    account.add(Holding::Replies, reply.len());
                    parts[index].reply = reply.clone();
                }
                None => parts[index].next = NextTry::AtOwner,
            }
        }
    }
}
