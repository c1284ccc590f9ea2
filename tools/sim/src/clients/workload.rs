//! Chooses the clients' keys, operations and request rates.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClusterMap, HashSlot, LaneId};

use super::key::{KeyId, KeyKind, KeyUnderTest};
use super::members::PRESENT;
use crate::actor::NodeAddress;
use crate::checks::{Op, Value, VaultSide};
use crate::faults::FaultPattern;
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::time::{TrueTime, millis};

/// A key with this many unresolved writes gets no more for now, because the linearizability search
/// is exponential in their number.
const MAX_OPEN_WRITES: usize = 9;
/// A key with this many writes whose outcome will never be known is only read from then on.
const MAX_UNKNOWN_WRITES: usize = 5;

const UNIQUE_LETTERS: usize = 12;
const PHRASE_LETTERS: usize = 14;

const KINDS: &[KeyKind] = &[
    KeyKind::Plain,
    KeyKind::Plain,
    KeyKind::Plain,
    KeyKind::Session,
    KeyKind::Session,
    KeyKind::Counter,
    KeyKind::Field,
    KeyKind::Field,
    KeyKind::TimedField,
    KeyKind::Score,
    KeyKind::Membership,
    KeyKind::Twins,
    KeyKind::Vault,
];

/// How busy the clients are, outside a burst.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadLevel {
    Idle,
    Trickle,
    Steady,
}

pub struct Workload {
    pub keys: Vec<KeyUnderTest>,
    pub load_level: LoadLevel,
    /// Whether a read now and then scans all of its node's keys too.
    pub has_scans: bool,
    pub has_watches: bool,
    /// Whether a lane may have forgotten a recent ticket, for lack of room or since keys have been given up.
    pub may_forget_tickets: bool,
    /// Until this time, clients send as fast as the network allows, so that faults hit work in
    /// flight.
    pub burst_until: TrueTime,
    /// Where each lane was before its last change of owner.
    pub former_owners: BTreeMap<LaneId, NodeAddress>,
    /// How often a node has redirected a client to that node's own address.
    pub self_redirects: usize,
    /// The writes that a node has promptly refused as repeats, and that their own clients had indeed given up before.
    /// Each has its connection and the time at which it was sent.
    pub refused_repeats: Vec<(usize, TrueTime, Op)>,
    /// When each connection first sent what can prove it recent: `ASKING` for every slot, or `WATCH` for one.
    first_proofs: BTreeMap<(usize, Option<HashSlot>), TrueTime>,
    /// The keys that are still written, the hottest first.
    current: Vec<KeyId>,
    /// The indexes in `current` of the few keys that get most requests for now.
    focused: Vec<usize>,
    latency: Duration,
    largest_value: usize,
    pub has_large_collections: bool,
    pub has_long_scripts: bool,
    /// While this is set, values are small and deletions common, so that lanes shrink.
    is_shrinking: bool,
    /// What values have in common. It drifts.
    phrases: [Vec<u8>; 6],
    rng: SimRng,
}

impl Workload {
    pub fn new(scenario: &Scenario, mut rng: SimRng) -> Self {
        let tags = (0..scenario.keys).map(|_| format!("{{{}}}", rng.between(0, 9999)));
        let tags: Vec<String> = tags.collect();
        let new_key = |id| {
            let kind = match rng.pick(KINDS) {
                KeyKind::Plain if scenario.has_queues => {
                    rng.pick(&[KeyKind::Plain, KeyKind::Mailbox, KeyKind::Log])
                }
                kind => kind,
            };
            let sharers = if kind.is_member() { tags.len().div_ceil(8) } else { tags.len() };
            KeyUnderTest::new(KeyId(id), kind, tags[id % sharers].clone())
        };
        Self {
            keys: (0..scenario.keys).map(new_key).collect(),
            has_scans: true,
            has_watches: scenario.has_watches,
            may_forget_tickets: scenario.memory_bytes.is_some()
                || scenario.fault_patterns.contains(&FaultPattern::FullTmpfs),
            load_level: LoadLevel::Idle,
            burst_until: TrueTime::ZERO,
            current: (0..scenario.keys).map(KeyId).collect(),
            focused: Vec::new(),
            former_owners: BTreeMap::new(),
            self_redirects: 0,
            refused_repeats: Vec::new(),
            first_proofs: BTreeMap::new(),
            latency: scenario.network.latency,
            largest_value: scenario.largest_value,
            has_large_collections: scenario.has_large_collections,
            has_long_scripts: scenario.has_long_scripts,
            is_shrinking: false,
            phrases: std::array::from_fn(|_| rng.letters(PHRASE_LETTERS)),
            rng,
        }
    }

    pub fn record_proof(&mut self, socket: usize, only_slot: Option<HashSlot>, now: TrueTime) {
        self.first_proofs.entry((socket, only_slot)).or_insert(now);
    }

    /// From when a connection's requests for `slot` may count as younger than the connection.
    pub fn first_proof(&self, socket: usize, slot: HashSlot) -> Option<TrueTime> {
        let times = [None, Some(slot)].map(|scope| self.first_proofs.get(&(socket, scope)));
        times.into_iter().flatten().min().copied()
    }

    /// How long a client waits before its next requests, or `None` if clients are idle.
    pub fn pause(&mut self, now: TrueTime) -> Option<Duration> {
        let longest = match self.load_level {
            LoadLevel::Idle => return None,
            _ if now < self.burst_until => self.latency * 3,
            LoadLevel::Steady => millis(100),
            LoadLevel::Trickle => millis(800),
        };
        Some(self.rng.within(longest))
    }

    pub fn current(&self) -> &[KeyId] {
        &self.current
    }

    /// Concentrates the load on a few keys of `lane`. A stale read shows only if the same key is
    /// written at one owner and then read at another.
    pub fn focus_on(&mut self, lane: LaneId, map: &ClusterMap) {
        let in_lane = |rank: &usize| map.lane_of(self.keys[self.current[*rank].0].slot) == lane;
        self.focused = (0..self.current.len()).filter(in_lane).collect();
        self.rng.shuffle(&mut self.focused);
        self.focused.truncate(3);
    }

    pub fn pick_key(&mut self) -> KeyId {
        if self.rng.chance(0.002) {
            self.is_shrinking = !self.is_shrinking;
        }
        let count = self.current.len();
        let rank = match self.rng.between(1, 5) {
            1..=3 if !self.focused.is_empty() => self.rng.pick(&self.focused),
            1 | 4 => self.rng.magnitude(1, count) - 1,
            _ => self.rng.between(0, count - 1),
        };
        let key = &self.keys[self.current[rank].0];
        if key.unknown_writes >= MAX_UNKNOWN_WRITES {
            self.current[rank] = KeyId(self.keys.len());
            self.keys.push(KeyUnderTest::new(self.current[rank], key.kind, key.tag.clone()));
        }
        self.current[rank]
    }

    pub fn takes_writes(&self, id: KeyId) -> bool {
        let key = &self.keys[id.0];
        key.pending_writes + key.unknown_writes < MAX_OPEN_WRITES
    }

    pub fn pick_write(&mut self, id: KeyId, now: TrueTime) -> Op {
        let key = &self.keys[id.0];
        let (kind, known) = (key.kind, key.last_known.clone());
        // Each order of concurrent appends gives a different value, which the search would have to
        // try.
        let may_append = key.pending_writes + key.unknown_writes < 3;
        let expiry = millis((now + self.rng.millis(5, 2000)).as_millis() as u64);
        let delete = self.rng.chance(if self.is_shrinking { 0.4 } else { 0.05 });
        match (kind, self.rng.between(1, 8)) {
            (KeyKind::Counter, _) => Op::Add(self.rng.magnitude(1, 1000) as i64),
            (KeyKind::Vault, _) => Op::Trade(self.rng.pick(&[VaultSide::Left, VaultSide::Right])),
            _ if delete => Op::Delete,
            (KeyKind::Score, _) => Op::Add(self.rng.magnitude(1, 1000) as i64),
            (KeyKind::Membership, 1..=3) => Op::Delete,
            (KeyKind::Membership, _) => Op::Put(PRESENT.to_vec().into()),
            (KeyKind::Field, 1) => Op::SetIf(None, self.value()),
            (KeyKind::Field, _) | (KeyKind::TimedField, 1) => Op::Put(self.value()),
            (KeyKind::Plain, 1 | 2) | (KeyKind::Session, 1) => Op::SetIf(known, self.value()),
            (KeyKind::Plain, 3) => Op::Swap(self.value()),
            (KeyKind::Plain | KeyKind::Session, 4) if may_append => {
                Op::Append(self.rng.letters(9).into())
            }
            (KeyKind::Plain | KeyKind::Session, 5) if may_append => {
                Op::SetBit(self.rng.magnitude(1, 8 * self.largest_value), self.rng.chance(0.7))
            }
            (KeyKind::Session | KeyKind::TimedField, 2) => Op::Persist,
            (KeyKind::Session | KeyKind::TimedField, 3) => Op::ExpireAt(expiry),
            (KeyKind::Session | KeyKind::TimedField, _) => Op::Set(self.value(), Some(expiry)),
            (KeyKind::Plain | KeyKind::Twins | KeyKind::Mailbox | KeyKind::Log, _) => {
                Op::Set(self.value(), None)
            }
        }
    }

    fn value(&mut self) -> Value {
        let length = self.rng.magnitude(6, if self.is_shrinking { 12 } else { self.largest_value });
        // The first letters make the value unique. Phrases follow, for dictionaries to find.
        let mut value = self.rng.letters(length.min(UNIQUE_LETTERS));
        if self.rng.chance(0.02) {
            let index = self.rng.between(0, self.phrases.len() - 1);
            self.phrases[index] = self.rng.letters(PHRASE_LETTERS);
        }
        while value.len() < length {
            value.extend(&self.phrases[self.rng.between(0, self.phrases.len() - 1)]);
            value.extend(self.rng.letters(3));
        }
        value.truncate(length);
        value.into()
    }
}
