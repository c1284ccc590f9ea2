//! What a command asks for when it has too much to do in one turn. `long_request` carries it out.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::{Rc, Weak};

use cluster::{HashSlot, MonoTime};
use keyspace::{Direction, DraftKey, Member, STRING_CHUNK_BYTES, Snapshot, Value, ValueKind};
use probes::{Rule, follows_rule};
use rdb::{PayloadWriter, SuspendedReader};

use crate::client_id::ClientId;
use crate::fork_link::ForkLink;
use crate::fork_outcome::ForkOutcome;
use crate::key_locks::{KeyLocks, LockRefusal};
use crate::runaways::Runaways;
use crate::watch::WatchTable;

/// About what it takes in one turn to read a member and reply with it, and to store one.
pub const READ_MEMBER_NS: usize = 100;
pub const STORE_MEMBER_NS: usize = 1_500;

/// About what it takes to copy so many bytes of values, besides that.
pub fn byte_work_ns(bytes: usize) -> usize {
    2 * bytes
}

/// What a transaction shares with long requests.
#[derive(Default)]
pub struct LongRequestState {
    pub locks: KeyLocks,
    /// The plan of the command that has just yielded, and its slot.
    pub plan: Option<Box<(HashSlot, LongPlan)>>,
    pub draft_count: u64,
    /// The strings that the running request has written to drafts so far.
    pub staged_strings: Vec<StagedString>,
    pub finding: Option<Finding>,
    /// When the running request took its locks, if it has any. `TIME` gives this, so that a script builds the same
    /// strings as it has had staged.
    pub locked_at_us: Option<u64>,
    /// The unanswered requests that have had to start again.
    pub restarts: BTreeMap<ClientId, Restarts>,
    /// The clients whose requests are between two slices.
    pub suspended: BTreeSet<ClientId>,
    script: Option<RunningScript>,
    /// The slots that a long script has locked, or for which requests still wait, each with the hash of its lock.
    contested_slots: Vec<(HashSlot, u64)>,
    pub runaways: Runaways,
    pub remains: Remains,
}

/// How often one request has had to start again.
#[derive(Default)]
pub struct Restarts {
    pub of_slices: u8,
    /// Whether other slots' writes have ended a snapshot of its long script.
    pub has_lost_snapshot: bool,
    /// The runs that have got further than the one before, and have then met an absent page.
    pub page_misses: u32,
    pub first_miss_at: Option<MonoTime>,
    touched_pages: usize,
}

impl Restarts {
    pub fn record_miss(&mut self, touched_pages: usize, now: MonoTime) {
        self.first_miss_at.get_or_insert(now);
        self.page_misses += u32::from(touched_pages > self.touched_pages);
        self.touched_pages = touched_pages;
    }
}

/// The long script that has the node's turn.
pub struct RunningScript {
    pub client: ClientId,
    pub link: Weak<ForkLink>,
    /// It ends with the script's locks, whatever becomes of the script's connection.
    pub snapshot: Option<Rc<Snapshot>>,
}

impl Drop for RunningScript {
    fn drop(&mut self) {
        self.snapshot.iter().for_each(|snapshot| snapshot.end());
    }
}

/// What a long script locks, as if it were a key.
#[derive(Clone, Copy)]
pub enum ScriptLock {
    Slot(HashSlot),
    /// Reads that wait for a slot claim this in place of the slot. So they hold up no write, but no later script passes them.
    Readers(HashSlot),
    /// The node's turn to run a long script.
    Node,
}

impl ScriptLock {
    /// It is longer than any key.
    pub fn name(self) -> Vec<u8> {
        let (kind, HashSlot(slot)) = match self {
            Self::Slot(slot) => (0, slot),
            Self::Readers(slot) => (1, slot),
            Self::Node => (2, HashSlot(0)),
        };
        let mut name = [kind, slot].map(u16::to_le_bytes).concat();
        name.resize(keyspace::MAX_KEY_BYTES + 2, 0);
        name
    }
}

/// The coroutines of long scripts that have been given up, and have yet to free their memory.
#[derive(Clone, Default)]
pub struct Remains(Rc<RefCell<Vec<WindDown>>>);

/// Runs a slice of one, and returns whether it has ended.
type WindDown = Box<dyn FnMut() -> bool>;

impl Remains {
    pub fn add(&self, wind_down: impl FnMut() -> bool + 'static) {
        self.0.borrow_mut().push(Box::new(wind_down));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Runs a slice of one of them.
    pub fn wind_down(&self) {
        self.0.borrow_mut().pop_if(|wind_down| wind_down());
    }
}

impl LongRequestState {
    pub fn set_script(&mut self, script: RunningScript) {
        self.script = Some(script);
    }

    /// Gives the running script's snapshot to its locks.
    pub fn set_snapshot(&mut self, snapshot: Option<Rc<Snapshot>>) {
        self.script.as_mut().expect("the script has its locks").snapshot = snapshot;
    }

    #[inline]
    pub fn script_client(&self) -> Option<ClientId> {
        self.script.as_ref().map(|script| script.client)
    }

    /// The link to the running long script, if there is one.
    pub fn script_link(&self) -> Option<Rc<ForkLink>> {
        self.script.as_ref()?.link.upgrade()
    }

    /// Makes requests ask for `slot`'s lock, and returns the lock's hash.
    pub fn contest_slot(&mut self, slot: HashSlot, watches: &WatchTable) -> u64 {
        let lock = watches.hash_of(&ScriptLock::Slot(slot).name());
        self.contested_slots.retain(|&(_, other)| other != lock && self.locks.is_wanted(other));
        self.contested_slots.push((slot, lock));
        lock
    }

    #[inline]
    pub fn has_contested_slots(&self) -> bool {
        !self.contested_slots.is_empty()
    }

    /// The hash of `slot`'s lock, if anybody has that or waits for it.
    #[cold]
    pub fn lock_of(&mut self, slot: HashSlot) -> Option<u64> {
        self.contested_slots.retain(|&(_, lock)| self.locks.is_wanted(lock));
        self.contested_slots.iter().find(|it| it.0 == slot).map(|it| it.1)
    }

    /// The slot that a request was refused, if it was a slot.
    pub fn slot_of(&self, refusal: LockRefusal) -> Option<HashSlot> {
        self.contested_slots.iter().find(|it| it.1 == refusal.0).map(|it| it.0)
    }

    /// Whether no other request's long script has `slot`.
    #[cold]
    pub fn admit_to_slot(&mut self, slot: HashSlot) -> bool {
        let lock = self.lock_of(slot).filter(|_| follows_rule(Rule::ForkLocksSlot));
        lock.is_none_or(|lock| self.locks.admit_write(lock))
    }

    /// Ends all the locks of a client's request.
    pub fn release(&mut self, client: ClientId, watches: &mut WatchTable) {
        self.locks.release(client, watches);
        self.script.take_if(|script| script.client == client);
    }

    /// Ends the locks of the requests that have not run for a while, as when their clients have stopped reading.
    pub fn release_stalled(&mut self, watches: &mut WatchTable, now: MonoTime) {
        self.locks.release_stalled(watches, now);
        self.script.take_if(|script| !self.locks.is_holder(script.client));
    }

    /// Forgets the waits and restarts of a request that is answered, blocked or abandoned.
    #[inline]
    pub fn forget_request(&mut self, client: ClientId) {
        if self.locks.has_claims() || !self.restarts.is_empty() {
            self.locks.end_request(client);
            self.restarts.remove(&client);
        }
    }

    /// Forgets all that belongs to the running request, which has been stopped at some unknown point.
    pub fn end_attempt(&mut self) {
        self.locks.end_run();
        self.plan = None;
        self.staged_strings.clear();
        self.finding = None;
        self.locked_at_us = None;
    }
}

/// What the slices of the running request have found out, before it has run again.
pub enum Finding {
    /// The payload of its `RESTORE` matches its checksum.
    SoundPayload,
    /// The ranks that a [`ListSearch`] has found.
    Ranks(Vec<usize>),
    /// The names that [`MemberOutput::Sample`] has drawn.
    Sample(Vec<Vec<u8>>),
    /// What its script or its queue has come to, on a fork.
    Forked(Rc<ForkOutcome>),
}

pub struct StagedString {
    pub bytes: Vec<u8>,
    pub draft: DraftKey,
    /// Whether the latest run has asked for another string in its place.
    pub is_outdated: bool,
}

impl StagedString {
    /// The offset and the bytes of each chunk in which `value` differs, if those are few.
    pub fn patches_for<'v>(&self, value: &'v [u8]) -> Option<Vec<(usize, &'v [u8])>> {
        const MAX_PATCHES: usize = 16;
        if value.len() != self.bytes.len() {
            return None;
        }
        let chunks = (0..).step_by(STRING_CHUNK_BYTES).zip(value.chunks(STRING_CHUNK_BYTES));
        let differing = chunks.filter(|&(offset, chunk)| !self.bytes[offset..].starts_with(chunk));
        Some(Vec::from_iter(differing.take(MAX_PATCHES + 1))).filter(|it| it.len() <= MAX_PATCHES)
    }
}

pub enum LongPlan {
    /// Takes members from somewhere, and does something with them all.
    Members(MemberInput, MemberOutput),
    /// Stores a list or a stream, piece by piece.
    Pieces(PieceInput, StoreTarget),
    /// Writes a string to a draft, and then runs the request again.
    String(Vec<u8>),
    /// Checks the payload of a `RESTORE`, and then runs the request again.
    Checksum,
    /// Searches a list, and then runs the request again.
    Search(ListSearch),
    /// Replies with entries of streams.
    Entries(EntryRanges),
    /// Replies with the payload of a stream.
    StreamPayload(Source),
}

/// A search for up to `count` elements that equal `wanted`, among those of some ranks.
pub struct ListSearch {
    pub source: Source,
    pub wanted: Vec<u8>,
    pub ranks: Range<usize>,
    pub direction: Direction,
    pub count: usize,
}

pub struct EntryRanges {
    pub sources: Vec<Source>,
    /// For each source, the ranks of its entries, of which there is at least one.
    pub ranks: Vec<Range<usize>>,
    pub direction: Direction,
    /// Whether each stream's entries follow its key, as in the reply to `XREAD`. Otherwise there is one stream.
    pub names_keys: bool,
}

pub enum MemberInput {
    Combination(Combination),
    /// The members of a sorted set, or the elements of a list, that have some ranks.
    Ranks {
        source: Source,
        ranks: Vec<Range<usize>>,
        direction: Direction,
    },
    Payload(PayloadPieces),
}

pub enum PieceInput {
    /// A stream, or a list without the elements whose ranks are `left_out`, in ascending order.
    Key {
        source: Source,
        cursor: Option<u64>,
        left_out: Vec<usize>,
    },
    Payload(PayloadPieces),
}

/// The value in the payload of a `RESTORE`.
pub struct PayloadPieces {
    /// The first pieces, which have been read already, the next one last.
    pub read: Vec<Value>,
    pub reader: Option<SuspendedReader>,
}

pub enum MemberOutput {
    Count,
    /// Draws up to so many distinct names, and then runs the request again.
    Sample(usize),
    Reply(ReplyShape),
    Store(StoreTarget),
}

/// What a reply says of the members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReplyShape {
    Set,
    Names,
    Values,
    Map,
    /// The members in the order of a sorted set.
    Ranked {
        with_scores: bool,
    },
    Payload(PayloadWriter),
}

pub struct StoreTarget {
    pub key: Vec<u8>,
    pub kind: ValueKind,
    pub expires_at_ms: Option<u64>,
    pub answer: StoreAnswer,
}

#[derive(Clone, Copy)]
pub enum StoreAnswer {
    /// The number of members that were stored.
    Count,
    Number(usize),
    /// The number of elements that `LREM` has removed, which is also an event.
    RemovedElements(usize),
    Ok,
}

/// A collection that is read.
#[derive(Clone)]
pub struct Source {
    pub key: Vec<u8>,
    pub kind: ValueKind,
    pub length: usize,
    pub weight: f64,
}

impl Source {
    pub fn new(key: &[u8], kind: ValueKind, length: usize) -> Self {
        Self { key: key.to_vec(), kind, length, weight: 1.0 }
    }

    /// A set counts as a sorted set in which every score is 1.
    pub fn weigh(&self, score: f64) -> f64 {
        self.weight * if self.kind == ValueKind::Set { 1.0 } else { score }
    }

    /// All its members, as they are.
    pub fn into_input(self) -> MemberInput {
        MemberInput::Combination(Combination::new(Operation::Union, vec![self]))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

pub struct Combination {
    pub operation: Operation,
    /// In the order in which their scores are aggregated.
    pub sources: Vec<Source>,
    pub aggregate: fn(f64, f64) -> f64,
    /// An intersection stops at this many members.
    pub limit: usize,
    /// What a copy of one sorted set leaves out.
    pub gap: Option<MemberGap>,
}

/// A range of a sorted set.
pub struct MemberGap {
    /// The sort keys of its first member and of its last.
    pub ends: [(u64, Vec<u8>); 2],
    /// The ranks after it, and those before it.
    pub other_ranks: Vec<Range<usize>>,
}

impl MemberGap {
    pub fn contains(&self, member: Member<'_>) -> bool {
        let [first, last] = self.ends.each_ref().map(|(weight, name)| (*weight, &name[..]));
        (first..=last).contains(&member.sort_key())
    }
}

impl Combination {
    pub fn new(operation: Operation, sources: Vec<Source>) -> Self {
        Self { operation, sources, aggregate: sum, limit: usize::MAX, gap: None }
    }
}

/// Redis takes an infinity times zero, and a sum of opposite infinities, for zero.
pub fn nan_to_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

pub fn sum(one: f64, other: f64) -> f64 {
    nan_to_zero(one + other)
}
