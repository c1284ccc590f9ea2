//! What proves that a connection's requests were sent after a lane came back (journal/730).
//!
//! At first, all that is known is that a request is younger than its connection. A write
//! that may be older than its lane's return is refused with `ASK` and the node's own address, and the
//! connection stays open. A client that then sends `ASKING` and the same request has read the refusal. So
//! that request is recent, and so is all that follows it on its connection.
//!
//! Stock clients follow no `ASK` in three places. There, a request counts as recent if it plainly waited for
//! a reply:
//!
//! - a transaction that was sent after its `WATCH` was answered;
//! - a flush that is sent again after a refusal;
//! - a request that Jedis sends again after a refusal.

use std::time::Duration;

use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;
use cluster::{HashSlot, MonoTime};
use rustc_hash::FxHashMap;

use crate::challenges::{Challenges, Unanswered};
use crate::habits::Habit;
use crate::request::Fingerprint;

/// One answer proves a connection, and clients answer in order. So a pipeline's first refusals are enough.
const MAX_REMEMBERED_REFUSALS: usize = 64;
/// A client follows no `ASK` if it has ignored so many, this far apart, and has gone on writing.
const MAX_IGNORED_REFUSALS: usize = 3;
const IGNORED_REFUSAL_INTERVAL: Duration = Duration::from_secs(1);

/// A moment in the order of a node's changes of ownership. A connection has the stamp that was the latest
/// when it was made, or an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnershipStamp(u64);

impl OwnershipStamp {
    /// The moment after one more change.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Where a request is in its connection's input, in bytes from the start.
#[derive(Clone, Copy, Default)]
pub struct InputPosition {
    /// Where the request begins.
    pub start: u64,
    /// The end of all that has arrived.
    pub received: u64,
    /// Where the input last ran out.
    pub drained: u64,
}

/// A request for the keys of one slot.
#[derive(Clone, Copy)]
pub struct KeyedRequest {
    /// The slot of its keys.
    pub slot: HashSlot,
    /// A hash of its bytes.
    pub fingerprint: Fingerprint,
    /// Where it is in its connection's input.
    pub position: InputPosition,
}

/// Whether a request is known to be younger than its lane's return.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It may read and write.
    Recent,
    /// It may read, and is refused if it writes.
    MayBeLate,
    /// It is refused even if it only reads, or it would overtake a refused request for the same slot.
    Overtakes,
}

#[derive(Default)]
pub struct Recency {
    /// Every request that has yet to run is younger than this.
    stamp: OwnershipStamp,
    /// Nearly every connection is without, nearly always.
    doubt: Option<Box<Doubt>>,
}

#[derive(Default)]
struct Doubt {
    /// Whether `ASKING` has come since the last request with keys.
    is_asking: bool,
    /// Where the last request that followed `ASKING` starts. It may be attempted several times.
    answer_start: Option<u64>,
    /// The client's [habits](Habit) of these names.
    repeats_without_asking: bool,
    always_answers_ask: bool,
    waits_for_watch: bool,
    /// Whether the open transaction was judged as it was queued, so that it has its place in its slot's order.
    is_transaction_admitted: bool,
    unanswered: Option<Unanswered>,
    refusals: FxHashMap<Fingerprint, SentReply>,
    /// How much input had arrived at the last refusal.
    refused_input: u64,
    /// When a write was last refused for being late, rather than for its order.
    refused_at: MonoTime,
    blocked_slots: FxHashMap<HashSlot, BlockedSlot>,
    /// Those have had their time, and end once the input has run out beyond this point.
    blocks_end_after: Option<u64>,
    watch: Option<(HashSlot, SentReply)>,
    refused_flush: Option<SentReply>,
    ignored: Option<IgnoredRefusals>,
}

/// A reply that a later request may show its client to have read.
#[derive(Clone, Copy)]
struct SentReply {
    stamp: OwnershipStamp,
    /// This much input had arrived before the reply, and so shows nothing.
    received: u64,
}

struct BlockedSlot {
    /// How many of the slot's refused requests have yet to come again.
    awaited: usize,
    /// An answer before this point was sent with the refused request, and must stay behind it.
    received: u64,
}

#[derive(Clone, Copy)]
struct IgnoredRefusals {
    count: usize,
    /// The refusal that will be counted next, unless it is answered.
    sample: Fingerprint,
    sampled_at: MonoTime,
}

impl Recency {
    pub fn new(connected: OwnershipStamp) -> Self {
        Self { stamp: connected, doubt: None }
    }

    #[inline]
    pub fn stamp(&self) -> OwnershipStamp {
        self.stamp
    }

    /// Whether the stamp alone says if a request may be late.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.doubt.is_none()
    }

    /// Whether a request for `slot` neither answers a refusal nor follows one.
    pub fn is_undisturbed(&self, slot: HashSlot) -> bool {
        self.doubt.as_ref().is_none_or(|it| !it.is_asking && !it.blocked_slots.contains_key(&slot))
    }

    /// A read is refused only as a prompt. Its slot keeps its order for as long as after a late write.
    pub fn handle_prompt(&mut self, now: MonoTime) {
        self.doubt.get_or_insert_default().keep_order_from(now);
    }

    pub fn handle_library(&mut self, library: &str) {
        let doubt = self.doubt.get_or_insert_default();
        doubt.repeats_without_asking = Habit::RepeatsWithoutAsking.is_of(library);
        doubt.waits_for_watch = Habit::WaitsForWatch.is_of(library);
        doubt.always_answers_ask = Habit::AlwaysAnswersAsk.is_of(library);
    }

    pub fn handle_asking(&mut self) {
        let doubt = self.doubt.get_or_insert_default();
        doubt.is_asking = true;
        doubt.ignored = None;
    }

    /// A `WATCH` has been answered.
    pub fn handle_watch(&mut self, slot: HashSlot, at: InputPosition, latest: OwnershipStamp) {
        let doubt = self.doubt.get_or_insert_default();
        if doubt.waits_for_watch {
            // The connection has come from the pool, so its earlier pipelines have ended.
            doubt.blocked_slots.clear();
        }
        let watch = &mut doubt.watch;
        if watch.is_none_or(|(watched, reply)| (watched, reply.stamp) != (slot, latest)) {
            *watch = Some((slot, SentReply { stamp: latest, received: at.received }));
        }
    }

    /// A transaction that was sent together with its `WATCH` is as old as that.
    pub fn handle_multi(&mut self, at: InputPosition) {
        if let Some(doubt) = &mut self.doubt {
            doubt.watch.take_if(|(_, reply)| at.start < reply.received);
            doubt.is_transaction_admitted = false;
        }
    }

    /// The first command with keys of a transaction has been judged recent.
    pub fn handle_admitted_transaction(&mut self) {
        self.doubt.get_or_insert_default().is_transaction_admitted = true;
    }

    /// Whether the transaction whose `EXEC` is running was judged recent as it was queued.
    pub fn is_transaction_admitted(&self) -> bool {
        self.doubt.as_ref().is_some_and(|it| it.is_transaction_admitted)
    }

    pub fn handle_unwatch(&mut self) {
        if let Some(doubt) = &mut self.doubt {
            doubt.watch = None;
        }
    }

    /// Takes any proof that `request` brings. `is_late` says whether a stamp is too old for its lane.
    pub fn judge(
        &mut self,
        request: KeyedRequest,
        challenges: &mut Challenges,
        is_late: impl Fn(OwnershipStamp) -> bool,
    ) -> Verdict {
        let doubt = self.doubt.get_or_insert_default();
        let KeyedRequest { slot, position, .. } = request;
        self.stamp = self.stamp.max(doubt.take_proof(request, challenges).unwrap_or_default());
        if let Some((_, reply)) = doubt.watch
            && doubt.waits_for_watch
            && position.drained >= reply.received
        {
            self.stamp = self.stamp.max(reply.stamp);
        }
        let follows_watch = |(watched, reply): (HashSlot, SentReply)| {
            watched == slot && position.start >= reply.received && !is_late(reply.stamp)
        };
        if doubt.watch.is_some_and(follows_watch) {
            return Verdict::Recent;
        }
        let may_be_late = is_late(self.stamp);
        let is_answer = doubt.answer_start == Some(position.start);
        if doubt.blocks_end_after.take_if(|it| position.drained > *it).is_some() {
            doubt.blocked_slots = FxHashMap::default();
        }
        match doubt.blocked_slots.get(&slot) {
            Some(blocked) if may_be_late || !is_answer || position.start < blocked.received => {
                Verdict::Overtakes
            }
            _ if may_be_late => Verdict::MayBeLate,
            _ => Verdict::Recent,
        }
    }

    /// `request` is sent to another node without being judged. It may still be the answer to a refusal.
    pub fn handle_redirect(&mut self, request: KeyedRequest, challenges: &mut Challenges) {
        if let Some(doubt) = &mut self.doubt {
            self.stamp = self.stamp.max(doubt.take_proof(request, challenges).unwrap_or_default());
        }
    }

    /// `request` has been refused with `ASK`, for being late or only for its order.
    pub fn handle_refusal(
        &mut self,
        request: KeyedRequest,
        was_late: bool,
        challenges: &mut Challenges,
        latest: OwnershipStamp,
        now: MonoTime,
    ) {
        let doubt = self.doubt.get_or_insert_default();
        if was_late {
            doubt.keep_order_from(now);
            doubt.count_ignored(request, challenges, now);
        }
        doubt.remember_refusal(request, latest);
        doubt.block_slot(request);
        challenges.insert(request.fingerprint, latest, now);
    }

    /// A flush may be late by the present stamp. It proves the connection recent if it repeats a refused one.
    pub fn handle_doubtful_flush(&mut self, at: InputPosition, latest: OwnershipStamp) {
        let refusal = SentReply { stamp: latest, received: at.received };
        let earlier = self.doubt.get_or_insert_default().refused_flush.replace(refusal);
        if let Some(earlier) = earlier.filter(|it| at.drained >= it.received) {
            self.stamp = self.stamp.max(earlier.stamp);
        }
    }

    /// Whether the client follows no `ASK`, so that only a new connection would let it write again.
    #[inline]
    pub fn is_hopeless(&self) -> bool {
        let ignored = self.doubt.as_ref().and_then(|it| it.ignored);
        ignored.is_some_and(|it| it.count >= MAX_IGNORED_REFUSALS)
    }

    /// Stops keeping order for refused requests that have gone to other connections, or been given up.
    ///
    /// Input that is `waiting_from` some point keeps its order. A busy connection may have some at every call, and each
    /// refusal for order would cause the next, so the order then ends when that input has run.
    pub fn expire(&mut self, waiting_from: Option<u64>, now: MonoTime) {
        let Some(doubt) = &mut self.doubt else { return };
        if now - doubt.refused_at < SHORTEST_CLIENT_TIMEOUT {
            return;
        }
        if let Some(start) = waiting_from {
            doubt.blocks_end_after.get_or_insert(start);
            return;
        }
        doubt.blocked_slots = FxHashMap::default();
        let is_needed = doubt.is_asking
            || doubt.unanswered.is_some()
            || doubt.watch.is_some()
            || doubt.refused_flush.is_some_and(|it| it.stamp > self.stamp);
        if !is_needed {
            self.doubt = None;
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.doubt.as_ref().map_or(0, |it| {
            size_of::<Doubt>()
                + it.refusals.capacity() * size_of::<(Fingerprint, SentReply)>()
                + it.blocked_slots.capacity() * size_of::<(HashSlot, BlockedSlot)>()
        })
    }
}

impl Doubt {
    fn keep_order_from(&mut self, now: MonoTime) {
        self.refused_at = now;
        self.blocks_end_after = None;
    }

    /// A stamp that `request` is younger than, if it answers a refusal.
    fn take_proof(
        &mut self,
        request: KeyedRequest,
        challenges: &mut Challenges,
    ) -> Option<OwnershipStamp> {
        let KeyedRequest { slot, fingerprint, position } = request;
        let own = self.refusals.get(&fingerprint).copied();
        if !std::mem::take(&mut self.is_asking) {
            let is_repeat = |it: &SentReply| position.drained >= it.received;
            let own = own.filter(|it| self.repeats_without_asking && is_repeat(it))?;
            *self = Self { repeats_without_asking: true, watch: self.watch, ..Self::default() };
            return Some(own.stamp);
        }
        let was_counted = self.answer_start.replace(position.start) == Some(position.start);
        // What had arrived before the refusal is no answer to it, whatever its bytes.
        let is_early = own.is_some_and(|it| position.start < it.received)
            || self.blocked_slots.get(&slot).is_some_and(|it| position.start < it.received);
        if was_counted || is_early {
            return None;
        }
        self.count_answer(slot);
        challenges.take_answer(fingerprint).max(own.map(|it| it.stamp))
    }

    fn count_answer(&mut self, slot: HashSlot) {
        match self.blocked_slots.get_mut(&slot) {
            Some(blocked) if blocked.awaited > 1 => blocked.awaited -= 1,
            _ => _ = self.blocked_slots.remove(&slot),
        }
        match &mut self.unanswered {
            Some(unanswered) if unanswered.count > 1 => unanswered.count -= 1,
            _ => {
                self.unanswered = None;
                self.refusals.clear();
            }
        }
    }

    fn remember_refusal(&mut self, request: KeyedRequest, latest: OwnershipStamp) {
        let KeyedRequest { fingerprint, position, .. } = request;
        let unanswered = self.unanswered.get_or_insert(Unanswered { since: latest, count: 0 });
        unanswered.count += 1;
        // The next answer may belong to the connection's oldest refusal. But that one may never be answered,
        // so a request that has already come again once needs to come only once more.
        let is_last_try = self.answer_start == Some(position.start) || self.repeats_without_asking;
        let stamp = if is_last_try { latest } else { unanswered.since };
        let reply = SentReply { stamp, received: position.received };

        let is_new_pipeline = position.drained >= self.refused_input;
        self.refused_input = position.received;
        if is_new_pipeline && self.refusals.len() == MAX_REMEMBERED_REFUSALS {
            self.refusals.clear();
        }
        if let Some(earlier) = self.refusals.get_mut(&fingerprint) {
            if earlier.stamp < stamp {
                *earlier = reply;
            }
        } else if self.refusals.len() < MAX_REMEMBERED_REFUSALS {
            self.refusals.insert(fingerprint, reply);
        }
    }

    fn block_slot(&mut self, request: KeyedRequest) {
        let InputPosition { start, received, .. } = request.position;
        let blocked =
            self.blocked_slots.entry(request.slot).or_insert(BlockedSlot { awaited: 0, received });
        blocked.awaited += 1;
        // An answer has failed, and those that came with it may not pass it.
        if self.answer_start == Some(start) && start >= blocked.received {
            blocked.received = received;
        }
    }

    fn count_ignored(&mut self, request: KeyedRequest, challenges: &Challenges, now: MonoTime) {
        let count = match self.ignored {
            // A client cannot answer while it is still sending the same pipeline.
            _ if self.always_answers_ask => return,
            Some(_) if request.position.drained < self.refused_input => return,
            Some(ignored) if now - ignored.sampled_at < IGNORED_REFUSAL_INTERVAL => return,
            Some(ignored) if challenges.may_be_unanswered(ignored.sample) => ignored.count + 1,
            _ => 0,
        };
        self.ignored =
            Some(IgnoredRefusals { count, sample: request.fingerprint, sampled_at: now });
    }
}
