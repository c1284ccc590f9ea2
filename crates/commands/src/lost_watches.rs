//! Recognises a transaction that may have lost its `WATCH` (journal/1030).
//!
//! ioredis routes each command by its latest map, and replaces a closed connection in silence. So after a failover
//! it sends `MULTI` on a connection that has no watch. To let the next owner know, a `WATCH` of that library saves
//! a *mark* in the lane: one bit, chosen by the client's identity and the slot. The mark is cleared when the client
//! has the reply that ends the watch. If the lane changes owner first, or a fault that the node has seen ends the connection, the mark is *lost*.
//! The library also sends a transaction again if its reply is lost, so a lost mark does not say whether that has run.
//!
//! A transaction is refused if its mark is lost and it is its connection's first since the loss. A later one cannot
//! be the watch's: any `EXEC` may end a watch, so a program sends none between its `WATCH` and its own.
//!
//! A gateway's link can outlast its client's connection. So once the gateway has fallen silent about that client, its marks
//! count against the first transaction of any newer connection, unless something proves that the transaction does not need that watch (journal/1681).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use client_guard::{Fingerprint, Habit};
use cluster::timeouts::LOST_WATCH_MEMORY;
use cluster::{ClockReading, HashSlot, LaneId, MonoTime};
use keyspace::{Keyspace, MarkSet, TxnAbort, WatchMarks};
use resp::RespVersion;
use rustc_hash::FxHashMap;

use crate::client_id::ClientId;

/// For this long after a lane has arrived, a client may still be given a map that leaves this node out. ioredis
/// then closes its connection, and tells the program nothing.
const STALE_MAP_TIME: Duration = Duration::from_secs(3);
/// For this long after a gateway's last word of a watch's client, that client may still connect anew. A load
/// balancer's health checks can take over a minute.
const RECONNECTION_TIME: Duration = Duration::from_secs(120);
/// A gateway reports each answer of such a client to a keepalive, which comes every second. A longer silence is a fault.
const MIN_SILENCE_OF_FAULT: Duration = Duration::from_secs(2);
/// The most transactions of one gateway's link that await receipts. Beyond that the oldest counts as received.
const MAX_RELAYED_ANSWERS: usize = 1024;
/// This `EXEC` runs nothing. But it may be the library's second try at one that has run, and whose reply was lost.
pub const LOST_WATCH_ERROR: &str = "UNCERTAIN this transaction may have lost its WATCH with another connection, and may \
                                have run there: it was not run here";

/// Whether a client can send a transaction on another connection than its `WATCH`, given how it has spelled the name
/// of either command.
///
/// Lettuce replaces a closed connection in silence too. iovalkey and older versions of ioredis give no name, nor does
/// ioredis if it is told not to. They spell in lower case, which spares most other nameless clients the refusals that
/// marks can cause (journal/1353). Nor does Lettuce before 6.3, which was among the few to ask for RESP3.
pub fn can_lose_watch(library: &str, protocol: RespVersion, spelling: &[u8]) -> bool {
    match library {
        "" => (protocol == RespVersion::Resp3) || spelling.iter().all(u8::is_ascii_lowercase),
        _ => Habit::LosesWatches.is_of(library),
    }
}

/// A moment in the order of the events by which this node can have lost watches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LossStamp(u64);

/// The mark of one client in one slot.
#[derive(Clone, Copy)]
pub struct Mark {
    lane: LaneId,
    pub generation: u64,
    bit: u64,
    /// Whether any lane has ever moved, so that a client can have been given an outdated map.
    follows_move: bool,
}

impl Mark {
    pub fn new(
        lane: LaneId,
        generation: u64,
        hash_of_client_and_slot: u64,
        follows_move: bool,
    ) -> Self {
        Self { lane, generation, bit: 1 << (hash_of_client_and_slot % 64), follows_move }
    }
}

/// The marks of one connection's open watches.
#[derive(Default)]
pub struct SessionMarks {
    by_slot: BTreeMap<HashSlot, Mark>,
    /// The Unix time of the connection's last request, if it has ended with the watches open.
    last_used_us: Option<u64>,
    /// When the client closed or reset it, if the node has seen no fault that made it do so.
    finished_at: Option<MonoTime>,
    /// It is there if the connection is a gateway's link.
    relayed_client: Option<RelayedClient>,
}

/// What a node knows of the gateway's client whose watches a link has.
#[derive(Clone, Copy)]
struct RelayedClient {
    /// It cannot have left these watches behind before this time.
    present_at: MonoTime,
    /// When the gateway last spoke for it. The next report is of a later sign of life, however long it is delayed.
    reported_at: MonoTime,
    /// The keys of the transaction that it has sent for them, if any.
    transaction: Option<Fingerprint>,
}

impl SessionMarks {
    pub fn is_empty(&self) -> bool {
        self.by_slot.is_empty()
    }

    /// A client that had gone before its first `WATCH` arrived has no reply to it, and sends it again.
    pub fn handle_relayed_watch(&mut self, now: MonoTime) {
        let client = RelayedClient { present_at: now, reported_at: now, transaction: None };
        self.relayed_client.get_or_insert(client);
    }

    pub fn is_relayed(&self) -> bool {
        self.relayed_client.is_some()
    }

    pub fn handle_relayed_exec(&mut self, transaction: Fingerprint, now: MonoTime) {
        if let Some(client) = &mut self.relayed_client {
            client.transaction = Some(transaction);
            client.reported_at = now;
        }
    }

    /// Whether `other` may be the transaction of these marks again.
    pub fn may_be_repeated_by(&self, other: Fingerprint) -> bool {
        let own = self.relayed_client.and_then(|client| client.transaction);
        own.is_none_or(|own| own == other)
    }

    pub fn handle_heard(&mut self, now: MonoTime) {
        if let Some(client) = &mut self.relayed_client {
            client.present_at = std::mem::replace(&mut client.reported_at, now);
        }
    }

    /// Whether these may be the marks of a gateway's client that has connected anew by `connected_at`.
    pub fn may_be_left_by(
        &self,
        slot: HashSlot,
        mark: Mark,
        connected_at: MonoTime,
        now: MonoTime,
    ) -> bool {
        let may_have_connected = |client: RelayedClient| {
            now - client.reported_at >= MIN_SILENCE_OF_FAULT
                && client.present_at < connected_at
                && connected_at - client.reported_at <= RECONNECTION_TIME
        };
        self.relayed_client.is_some_and(may_have_connected)
            && self.by_slot.get(&slot).is_some_and(|own| own.bit == mark.bit)
    }

    pub fn handle_finish(&mut self, now: MonoTime) {
        self.finished_at = Some(now);
    }

    pub fn handle_close(&mut self, last_used_us: u64) {
        self.last_used_us = Some(last_used_us);
    }
}

/// The marks of one connection's transactions whose replies may not have reached the client.
#[derive(Default)]
struct AnsweredMarks {
    /// Those for which the node awaits a receipt.
    awaited: BTreeMap<HashSlot, Mark>,
    later: BTreeMap<HashSlot, Mark>,
}

/// The marks of every lane that serves on this node.
#[derive(Default)]
pub struct LostWatches {
    lanes: FxHashMap<LaneId, LaneWatches>,
    latest: LossStamp,
    /// The lanes whose bytes have marks of watches that are no longer open.
    outdated: BTreeSet<LaneId>,
    answered: BTreeMap<ClientId, AnsweredMarks>,
    /// The same for gateways' links, oldest first. Their gateways send the receipts.
    relayed: BTreeMap<ClientId, VecDeque<SessionMarks>>,
    has_new_answer: bool,
    /// The Unix time of the last [`Self::renew`].
    renewed_us: u64,
}

/// The watches of one generation of a lane.
struct LaneWatches {
    generation: u64,
    arrived_at: MonoTime,
    last_loss: LossStamp,
    /// How many connections have each open mark.
    counts: BTreeMap<u64, usize>,
    /// The marks that were lost with their connections.
    disconnected: MarkSet,
    /// Until this generation has stored marks, the open ones in the lane's bytes are a former owner's.
    has_stored: bool,
}

/// What a node knows of a lane's marks at one moment, apart from the lane's bytes.
#[derive(Clone, Copy)]
pub struct MarkUpdate {
    open: u64,
    disconnected: MarkSet,
    has_stored: bool,
    now_us: u64,
}

impl MarkUpdate {
    /// Brings the marks in a lane up to date.
    pub fn store(self, keys: &mut Keyspace<'_>) -> Result<(), TxnAbort> {
        let stored = keys.watch_marks()?;
        keys.set_watch_marks(self.apply_to(stored))
    }

    fn apply_to(self, stored: WatchMarks) -> WatchMarks {
        let (now_s, expiry_s) = (to_seconds(self.now_us), expiry_after(self.now_us));
        let inherited = if self.has_stored { MarkSet::default() } else { stored.open };
        let lost = stored.lost.union(inherited, now_s).union(self.disconnected, now_s);
        // A former owner's clock may have been far ahead.
        WatchMarks { open: MarkSet::new(self.open, expiry_s), lost: lost.expiring_by(expiry_s) }
    }

    pub(crate) fn is_lost(self, mark: Mark, stored: WatchMarks) -> bool {
        self.apply_to(stored).lost.bits_at(to_seconds(self.now_us)) & mark.bit != 0
    }
}

fn to_seconds(unix_us: u64) -> u32 {
    (unix_us / 1_000_000) as u32
}

fn expiry_after(unix_us: u64) -> u32 {
    to_seconds(unix_us).saturating_add(LOST_WATCH_MEMORY.as_secs() as u32 + 1)
}

impl LaneWatches {
    fn update(&self, now_us: u64) -> MarkUpdate {
        let open = self.counts.keys().fold(0, |bits, bit| bits | bit);
        MarkUpdate { open, disconnected: self.disconnected, has_stored: self.has_stored, now_us }
    }
}

impl LostWatches {
    /// A lane serves here, in this generation. That may be known already.
    pub fn handle_lane(&mut self, lane: LaneId, generation: u64, now: MonoTime) {
        if self.lanes.get(&lane).is_some_and(|it| it.generation >= generation) {
            return;
        }
        self.latest.0 += 1;
        self.outdated.remove(&lane);
        let watches = LaneWatches {
            generation,
            arrived_at: now,
            last_loss: self.latest,
            counts: BTreeMap::new(),
            disconnected: MarkSet::default(),
            has_stored: false,
        };
        self.lanes.insert(lane, watches);
    }

    /// A reshape has given slots to new lanes. Those served before they had the slots, and so keep their generations.
    pub fn handle_switch_of_slots(&mut self) {
        self.latest.0 += 1;
        self.lanes.values_mut().for_each(|it| it.last_loss = self.latest);
    }

    /// This generation of a lane has ended.
    pub fn forget_lane(&mut self, lane: LaneId, generation: u64) {
        if self.lanes.get(&lane).is_some_and(|it| it.generation == generation) {
            self.lanes.remove(&lane);
            self.outdated.remove(&lane);
        }
    }

    /// Has the marks of the `open` watches, and those that await receipts, stored anew.
    pub(crate) fn renew<'a>(
        &mut self,
        open: impl Iterator<Item = &'a SessionMarks>,
        now: ClockReading,
    ) {
        self.renewed_us = now.unix_us;
        let mut renew = |marks: &BTreeMap<HashSlot, Mark>| {
            let is_here = |mark: &&Mark| {
                self.lanes.get(&mark.lane).is_some_and(|it| it.generation == mark.generation)
            };
            self.outdated.extend(marks.values().filter(is_here).map(|mark| mark.lane));
        };
        let is_due = |marks: &&SessionMarks| {
            marks.relayed_client.is_none_or(|it| now.instant - it.reported_at <= RECONNECTION_TIME)
        };
        open.filter(is_due).for_each(|marks| renew(&marks.by_slot));
        self.relayed.values().flatten().filter(is_due).for_each(|marks| renew(&marks.by_slot));
        self.answered.values().flat_map(|it| [&it.awaited, &it.later]).for_each(renew);
    }

    /// Whether there are neither [`Self::outdated_lanes`] nor [`Self::answered_clients`].
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.outdated.is_empty() && self.answered.is_empty()
    }

    /// The clients that keep marks until they are known to have their replies to `EXEC`.
    pub fn answered_clients(&self) -> Vec<ClientId> {
        self.answered.keys().copied().collect()
    }

    /// Whether an `EXEC` with a mark has run since the last call.
    #[inline]
    pub fn take_new_answer(&mut self) -> bool {
        std::mem::take(&mut self.has_new_answer)
    }

    pub(crate) fn awaits_receipt(&self, client: ClientId) -> bool {
        self.answered.contains_key(&client)
    }

    /// The client has every reply from before the last call, so the marks of those end. Returns whether it has later
    /// marks, which the next call will end.
    pub fn handle_receipt(&mut self, client: ClientId) -> bool {
        let Some(AnsweredMarks { awaited, later }) = self.answered.remove(&client) else {
            return false;
        };
        awaited.into_values().for_each(|mark| self.end(mark, &SessionMarks::default()));
        let has_later = !later.is_empty();
        if has_later {
            self.answered.insert(client, AnsweredMarks { awaited: later, later: BTreeMap::new() });
        }
        has_later
    }

    /// An `EXEC` has ended the client's watches. Their marks stay until it has the reply.
    pub(crate) fn handle_exec(&mut self, client: ClientId, own: SessionMarks) {
        if own.relayed_client.is_some() {
            let answers = self.relayed.entry(client).or_default();
            answers.push_back(own);
            if answers.len() > MAX_RELAYED_ANSWERS {
                self.handle_relayed_receipt(client);
            }
            return;
        }
        for (slot, mark) in own.by_slot {
            self.has_new_answer = true;
            if let Some(earlier) = self.answered.entry(client).or_default().later.insert(slot, mark)
            {
                self.end(earlier, &SessionMarks::default());
            }
        }
    }

    /// A gateway's client has the reply to the oldest `EXEC` of this link that still has marks.
    pub(crate) fn handle_relayed_receipt(&mut self, link: ClientId) {
        if let Some(marks) = self.relayed.get_mut(&link).and_then(VecDeque::pop_front) {
            self.end_all(&marks);
        }
    }

    /// The marks of the transactions whose replies may not have reached a gateway's client.
    pub(crate) fn relayed_answers(&self) -> impl Iterator<Item = &SessionMarks> {
        self.relayed.values().flatten()
    }

    /// The connection has ended, and so has lost the marks for which no receipt has come.
    pub(crate) fn handle_close(&mut self, client: ClientId, last_used_us: u64) {
        let AnsweredMarks { awaited, later } = self.answered.remove(&client).unwrap_or_default();
        let relayed = self.relayed.remove(&client).into_iter().flatten().map(|marks| marks.by_slot);
        let closed = SessionMarks { last_used_us: Some(last_used_us), ..SessionMarks::default() };
        for mark in relayed.chain([awaited, later]).flat_map(BTreeMap::into_values) {
            self.end(mark, &closed);
        }
    }

    /// The slots of the marks that await receipts.
    pub(crate) fn answered_slots(&self) -> impl Iterator<Item = HashSlot> {
        let direct = self.answered.values().flat_map(|it| it.awaited.keys().chain(it.later.keys()));
        direct.chain(self.relayed_answers().flat_map(|it| it.by_slot.keys())).copied()
    }

    /// Each lane whose marks the node must store anew, with its generation.
    pub fn outdated_lanes(&self, now_us: u64) -> Vec<(LaneId, u64, MarkUpdate)> {
        let lanes = self.outdated.iter().map(|lane| (*lane, &self.lanes[lane]));
        lanes.map(|(lane, it)| (lane, it.generation, it.update(now_us))).collect()
    }

    /// A transaction has committed the latest [`MarkUpdate`] of a lane.
    pub fn handle_stored(&mut self, lane: LaneId) {
        self.lanes.get_mut(&lane).expect("the update was of a known lane").has_stored = true;
        self.outdated.remove(&lane);
    }

    pub(crate) fn latest(&self) -> LossStamp {
        self.latest
    }

    /// The update that a new watch must store before it [opens](Self::open).
    pub(crate) fn update_with(&self, mark: Mark, now_us: u64) -> MarkUpdate {
        let update = self.lanes[&mark.lane].update(now_us);
        MarkUpdate { open: update.open | mark.bit, ..update }
    }

    /// Whether the lane of `mark` may have lost a watch after a connection's `last_exec`.
    pub(crate) fn may_have_lost(&self, mark: Mark, last_exec: LossStamp) -> bool {
        self.lanes[&mark.lane].last_loss > last_exec
    }

    pub(crate) fn open(&mut self, own: &mut SessionMarks, slot: HashSlot, mark: Mark) {
        self.handle_stored(mark.lane);
        let watches = self.lanes.get_mut(&mark.lane).expect("the mark has just been stored");
        *watches.counts.entry(mark.bit).or_default() += 1;
        if let Some(earlier) = own.by_slot.insert(slot, mark) {
            self.end(earlier, &SessionMarks::default());
        }
    }

    pub(crate) fn end_all(&mut self, own: &SessionMarks) {
        own.by_slot.values().for_each(|&mark| self.end(mark, own));
    }

    fn end(&mut self, mark: Mark, session: &SessionMarks) {
        // The mark of an earlier generation is lost already, and only expires.
        let watches = self.lanes.get_mut(&mark.lane).filter(|it| it.generation == mark.generation);
        let Some(watches) = watches else { return };
        let count = watches.counts.get_mut(&mark.bit).expect("a mark ends once");
        *count -= 1;
        if *count == 0 {
            watches.counts.remove(&mark.bit);
        }
        self.outdated.insert(mark.lane);

        // A program may well give a watch up by closing its client.
        let may_follow_stale_map =
            |at| mark.follows_move && at < watches.arrived_at + STALE_MAP_TIME;
        let is_given_up = session.finished_at.is_some_and(|at| !may_follow_stale_map(at));
        if let Some(last_used_us) = session.last_used_us.filter(|_| !is_given_up) {
            let last_used_us = last_used_us.max(self.renewed_us);
            let lost = MarkSet::new(mark.bit, expiry_after(last_used_us));
            watches.disconnected = watches.disconnected.union(lost, to_seconds(last_used_us));
            self.latest.0 += 1;
            watches.last_loss = self.latest;
        }
    }
}
