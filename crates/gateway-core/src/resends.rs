//! Keeps a library from applying a write twice by sending it again after a timeout (journal/1304).
//!
//! The rules are a node's, in [`commands::AbandonedWrites`]. A gateway cannot know whether a write that has no reply
//! yet will be applied, and so counts each as applied once it is forwarded.
//!
//! A repeat may be read before the end of the connection that it replaces, by this thread or by another. So a session
//! asks the kernel about the client's other connections that have the same write, before it forwards that (journal/1343).

use std::cell::{LazyCell, OnceCell};
use std::hash::{Hash, Hasher};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use cluster::{HashSlot, MonoTime};
use commands::{AbandonedWrites, AppliedWrites, Fingerprint, MIN_PATIENCE, ResendingLibrary};
use rustc_hash::FxHashMap;

use crate::client_path::{ClientSocket, PeerState};
use crate::clock::Clock;
use crate::frames;
use crate::part::{NextTry, Part};

const RESENT: &str = "UNCERTAIN this client has just sent the same write, and hung up without its reply: it was not run again";
/// A list of a client's overdue pipelines holds for this long, and has those that were this old. So it has all that
/// can have timed out.
const LISTING_TIME: Duration = MIN_PATIENCE.checked_div(2).unwrap();
/// A client may have timed out on a reply that TCP is still trying to deliver after this long.
const LOST_REPLY_TIME: Duration = Duration::from_millis(500);

/// The repeats that are expected. All threads share them, since a client's next connection may go to any.
pub struct ExpectedRepeats {
    abandoned: Mutex<AbandonedWrites>,
    has_any: AtomicBool,
    clients: Mutex<FxHashMap<u64, Weak<Mutex<Siblings>>>>,
    hash_seed: u64,
}

impl ExpectedRepeats {
    pub fn new(hash_seed: u64) -> Self {
        let (abandoned, has_any, clients) = Default::default();
        Self { abandoned, has_any, clients, hash_seed }
    }

    /// Forgets each repeat in its time.
    pub fn handle_second(&self) {
        self.update(AbandonedWrites::handle_second);
        lock(&self.clients).retain(|_, siblings| siblings.strong_count() > 0);
    }

    fn update<T>(&self, change: impl FnOnce(&mut AbandonedWrites) -> T) -> T {
        let mut abandoned = lock(&self.abandoned);
        let outcome = change(&mut abandoned);
        self.has_any.store(!abandoned.is_empty(), Release);
        outcome
    }

    fn siblings_of(&self, client: u64) -> Arc<Mutex<Siblings>> {
        let mut clients = lock(&self.clients);
        let entry = clients.entry(client).or_default();
        let siblings = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&siblings);
        siblings
    }
}

/// A client that sends a ticket can tell its own repeats, so nothing is guessed about that write.
fn is_guarded(part: &Part) -> bool {
    !part.is_repeatable && !part.is_kept_read && !part.has_clients_ticket()
}

/// Locks are taken in this order: [`Siblings`], one [`Pipeline`], and the abandoned writes.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// One connection's latest pipeline.
#[derive(Default)]
struct Pipeline {
    applied: AppliedWrites,
    awaits_replies: bool,
    /// Whether its client is known to have been given all the replies in time, or waits with no fault.
    is_settled: bool,
    socket: Option<Arc<dyn ClientSocket>>,
}

impl Pipeline {
    /// Whether the client may time out on it soon, or may have.
    fn check_is_overdue(&mut self, now: MonoTime) -> bool {
        let is_old = self.applied.age(now).is_some_and(|age| age >= LISTING_TIME);
        let Some(socket) = self.socket.as_ref().filter(|_| is_old && !self.is_settled) else {
            return false;
        };
        self.is_settled = !self.awaits_replies
            && !self.applied.follows_slow_reply(now)
            && socket.unacknowledged_bytes() == 0;
        !self.is_settled
    }

    /// Expects its repeat if the kernel shows that the client has not read its replies.
    fn review(&mut self, repeats: &ExpectedRepeats, now: MonoTime) {
        let Some((socket, age)) = self.socket.as_ref().zip(self.applied.age(now)) else { return };
        if self.is_settled {
            return;
        }
        let lacks_replies = self.awaits_replies || socket.unacknowledged_bytes() > 0;
        let is_abandoned = match socket.peer_state() {
            // A client that hears nothing may be unable to send its close.
            PeerState::Connected { is_reply_lost, .. } => is_reply_lost && age >= LOST_REPLY_TIME,
            PeerState::Finished { wait } => lacks_replies && wait >= MIN_PATIENCE,
            PeerState::Reset => lacks_replies || self.applied.follows_slow_reply(now),
            PeerState::Unknown => false,
        };
        if is_abandoned {
            repeats.update(|abandoned| abandoned.take_over(&mut self.applied));
        }
    }
}

/// The connections of one client, on all threads.
#[derive(Default)]
struct Siblings {
    all: Vec<Weak<Mutex<Pipeline>>>,
    overdue: Vec<Weak<Mutex<Pipeline>>>,
    listed_at: MonoTime,
}

impl Siblings {
    fn overdue(&mut self, now: MonoTime) -> impl Iterator<Item = Arc<Mutex<Pipeline>>> {
        if now - self.listed_at >= LISTING_TIME {
            self.listed_at = now;
            self.all.retain(|pipeline| pipeline.strong_count() > 0);
            self.overdue.clone_from(&self.all);
            self.overdue
                .retain(|it| it.upgrade().is_some_and(|it| lock(&it).check_is_overdue(now)));
        }
        self.overdue.iter().filter_map(Weak::upgrade)
    }

    fn add(&mut self, pipeline: &Arc<Mutex<Pipeline>>) {
        if self.all.len() == self.all.capacity() {
            self.all.retain(|pipeline| pipeline.strong_count() > 0);
        }
        self.all.push(Arc::downgrade(pipeline));
    }
}

/// The writes of one connection's latest pipeline that have been forwarded.
pub struct ForwardedWrites {
    repeats: Arc<ExpectedRepeats>,
    clock: Clock,
    pipeline: Arc<Mutex<Pipeline>>,
    /// They are known once the client has named a library that sends requests again.
    siblings: OnceCell<Arc<Mutex<Siblings>>>,
}

impl ForwardedWrites {
    pub fn new(repeats: Arc<ExpectedRepeats>, clock: Clock) -> Self {
        Self { repeats, clock, pipeline: Arc::default(), siblings: OnceCell::new() }
    }

    /// `client` is all that the client's next connection would have in common with this one.
    pub fn handle_library(&self, name: &str, client: impl Hash) {
        let Some(library) = ResendingLibrary::named(name) else { return };
        let mut hasher = twox_hash::XxHash3_64::with_seed(self.repeats.hash_seed);
        (name, client).hash(&mut hasher);
        let client = hasher.finish();
        lock(&self.pipeline).applied.handle_resending_client(client, library);
        self.siblings.get_or_init(|| {
            let siblings = self.repeats.siblings_of(client);
            lock(&siblings).add(&self.pipeline);
            siblings
        });
    }

    /// Takes the connection's socket, if its writes are remembered.
    pub fn set_socket(&self, socket: impl FnOnce() -> Option<Arc<dyn ClientSocket>>) {
        lock(&self.pipeline).socket = self.siblings.get().and_then(|_| socket());
    }

    pub fn handle_input(&self, bytes: usize) {
        let mut pipeline = lock(&self.pipeline);
        let begins_piece = !std::mem::replace(&mut pipeline.awaits_replies, true);
        pipeline.is_settled = false;
        if pipeline.applied.is_kept() {
            pipeline.applied.handle_input(bytes, begins_piece, self.clock.now());
        }
    }

    /// Whether the client may be in the middle of a pipeline, all of which it would send again.
    pub fn may_continue(&self) -> bool {
        lock(&self.pipeline).applied.may_continue()
    }

    pub fn held_bytes(&self) -> usize {
        lock(&self.pipeline).applied.held_bytes()
    }

    /// Notes the writes among `parts`, and ends those that may repeat abandoned ones. Those are noted too, since
    /// this connection may time out in its turn.
    pub fn screen(&self, parts: &mut [Part]) {
        let Some(siblings) = self.siblings.get() else { return };
        let fingerprint = |part: &Part| Fingerprint::of([&part.request[..]]);
        let Some(first) = parts.iter().find(|part| is_guarded(part)) else { return };
        self.review_siblings(siblings, || fingerprint(first));
        let applied = &mut lock(&self.pipeline).applied;
        for part in parts.iter_mut().filter(|part| is_guarded(part)) {
            let request = fingerprint(part);
            let is_repeat = self.repeats.has_any.load(Acquire)
                && self.repeats.update(|abandoned| abandoned.take_resend(applied, request));
            if is_repeat {
                part.reply = frames::error(RESENT);
                part.next = NextTry::None;
            }
            // A message has no slot, and may count towards any.
            let slot = part.slot.unwrap_or(HashSlot(0));
            applied.record(request, slot, is_repeat || !part.is_harmless_twice);
        }
    }

    /// Whether the client's library sends writes again, so that this must be told of its requests.
    pub fn is_needed(&self) -> bool {
        self.siblings.get().is_some()
    }

    /// Notes a write that is all of the client's input. It does nothing, and returns false, if any repeat is expected.
    pub fn admit_lone_write(
        &self,
        request: &[u8],
        slot: HashSlot,
        is_harmless_twice: bool,
    ) -> bool {
        self.admit_write(request, slot, is_harmless_twice, || self.handle_input(request.len()))
    }

    /// The same for a write that is about to be refused. Its error would say that it has never run.
    pub fn admit_refusal(&self, request: &[u8], slot: HashSlot) -> bool {
        self.admit_write(request, slot, true, || {})
    }

    #[inline]
    fn admit_write(
        &self,
        request: &[u8],
        slot: HashSlot,
        is_harmless_twice: bool,
        prepare: impl FnOnce(),
    ) -> bool {
        let fingerprint = Fingerprint::of([request]);
        self.siblings.get().into_iter().for_each(|it| self.review_siblings(it, || fingerprint));
        let is_admitted = !self.repeats.has_any.load(Acquire);
        if is_admitted {
            prepare();
            lock(&self.pipeline).applied.record(fingerprint, slot, !is_harmless_twice);
        }
        is_admitted
    }

    /// Finds whether the client has abandoned another connection that has this `write`.
    fn review_siblings(&self, siblings: &Mutex<Siblings>, write: impl FnOnce() -> Fingerprint) {
        let write = LazyCell::new(write);
        for sibling in
            lock(siblings).overdue(self.clock.now()).filter(|it| !Arc::ptr_eq(it, &self.pipeline))
        {
            let mut sibling = lock(&sibling);
            if sibling.applied.contains(*write) {
                sibling.review(&self.repeats, self.clock.now());
            }
        }
    }

    /// A wait for a long request begins or ends. That is no fault, so a client that leaves it is not taken to repeat.
    pub fn handle_long_request(&self) {
        let mut pipeline = lock(&self.pipeline);
        pipeline.is_settled = true;
        pipeline.applied.restart_clock(self.clock.now());
    }

    /// The client has been sent all its replies.
    pub fn handle_pipeline_end(&self) {
        let mut pipeline = lock(&self.pipeline);
        if std::mem::take(&mut pipeline.awaits_replies) && pipeline.applied.is_kept() {
            pipeline.applied.handle_replies_sent(self.clock.now());
        }
    }

    /// Replies have been sent, but have not reached the client.
    pub fn handle_lost_replies(&self) {
        lock(&self.pipeline).awaits_replies = true;
    }

    /// The client has waited, and hung up.
    pub fn abandon(&self) {
        let mut pipeline = lock(&self.pipeline);
        if pipeline.awaits_replies && pipeline.applied.is_kept() {
            self.repeats.update(|abandoned| abandoned.take_over(&mut pipeline.applied));
        }
    }

    /// The client may have left its last replies unread.
    pub fn handle_reset(&self) {
        let applied = &mut lock(&self.pipeline).applied;
        self.repeats.update(|abandoned| abandoned.handle_reset(applied, self.clock.now()));
    }

    /// Call this once the session has ended. redis-py shuts a connection down before it closes that. So if a reply has
    /// arrived just after its timeout, the reset that shows so comes behind an orderly close.
    pub async fn await_crossed_reset(&self) {
        let may_yet_be_reset = || {
            let (mut pipeline, now) = (lock(&self.pipeline), self.clock.now());
            if !pipeline.applied.follows_slow_reply(now) {
                return false;
            }
            pipeline.review(&self.repeats, self.clock.now());
            let state = pipeline.socket.as_ref().map(|socket| socket.peer_state());
            pipeline.applied.age(now).is_some()
                && matches!(state, Some(PeerState::Finished { .. } | PeerState::Reset))
        };
        while may_yet_be_reset() {
            self.clock.sleep(LISTING_TIME).await;
        }
    }
}
