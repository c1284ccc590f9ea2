//! Keeps a hot key from delaying the other keys of its node.
//!
//! A crowd that reads one key comes on thousands of connections, each of which sends no more than any other client. So
//! fairness among connections does nothing for the other keys: they would wait for a whole round of the crowd.
//! Instead, a node that is behind reads each connection's first requests at once, and puts the connection in a line if
//! those are for the hot key. Each turn serves only a few of the line, so turns stay short for everybody else.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{HashSlot, MonoTime};

use crate::ConnId;

/// How many requests one count covers.
const ROUND_REQUESTS: u32 = 128;
/// The line may make a turn this long, or twice as long as it would be anyway. A write takes three turns.
const TURN_LENGTH: Duration = Duration::from_millis(1);
/// Of this many turns, the first two are left to the node's other work, and the second shows how long that takes.
const TURNS_PER_CYCLE: u32 = 32;

/// Finds the key, or failing that the slot, that gets most of a node's requests.
#[derive(Default)]
pub struct HotFinder {
    slots: Majority<HashSlot>,
    key_hashes: Majority<u64>,
}

impl HotFinder {
    pub fn slot(&self) -> Option<HashSlot> {
        self.slots.winner
    }

    /// Counts a request, and returns whether it should wait in the line. Beside a hot key, the other keys of its slot do not.
    #[inline]
    pub fn record(&mut self, slot: HashSlot, key_hash: u64) -> bool {
        self.slots.record(slot);
        self.key_hashes.record(key_hash);
        match (self.key_hashes.winner, self.slots.winner) {
            (Some(hot), _) => hot == key_hash,
            (None, Some(hot)) => hot == slot,
            (None, None) => false,
        }
    }
}

/// Boyer and Moore's majority vote names a candidate in one round, and the next round counts its requests.
struct Majority<T> {
    requests: u32,
    leader: Option<T>,
    lead: u32,
    candidate: Option<T>,
    candidate_requests: u32,
    winner: Option<T>,
}

impl<T> Default for Majority<T> {
    fn default() -> Self {
        let (leader, candidate, winner) = (None, None, None);
        Self { requests: 0, leader, lead: 0, candidate, candidate_requests: 0, winner }
    }
}

impl<T: Copy + PartialEq> Majority<T> {
    fn record(&mut self, value: T) {
        if self.lead == 0 {
            self.leader = Some(value);
        }
        self.lead = if self.leader == Some(value) { self.lead + 1 } else { self.lead - 1 };
        self.candidate_requests += u32::from(self.candidate == Some(value));
        self.requests += 1;
        if self.requests == ROUND_REQUESTS {
            // The vote is only sure to find a value with half of the requests. One that has been found
            // stays the winner down to a third.
            let winner = self.candidate.filter(|_| 3 * self.candidate_requests >= ROUND_REQUESTS);
            *self = Self { winner, candidate: winner.or(self.leader), ..Self::default() };
        }
    }
}

/// The connections whose first requests are hot, in the order in which those arrived.
#[derive(Default)]
pub struct HotLine {
    conns: VecDeque<ConnId>,
    conns_per_turn: usize,
    /// When the last turn began, if that left some of the line waiting.
    last_turn_at: Option<MonoTime>,
    turn_of_cycle: u32,
    /// The lengths of the last two turns without the line. One of them may have been preempted.
    bare_turns: [Duration; 2],
}

impl HotLine {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.conns.is_empty()
    }

    pub fn push(&mut self, conn: ConnId) {
        self.conns.push_back(conn);
    }

    /// Calls nobody in this turn, since the last ones have yet to run. A slice cuts a turn short, so its length does not
    /// show that they were too many.
    pub fn skip_turn(&mut self) {
        self.conns_per_turn /= 2;
        self.last_turn_at = None;
    }

    /// Takes the connections that this turn serves.
    pub fn begin_turn(&mut self, now: MonoTime) -> impl Iterator<Item = ConnId> {
        let took = self.last_turn_at.map(|at| now - at);
        let limit = TURN_LENGTH.max(2 * self.bare_turns[0].min(self.bare_turns[1]));
        let step = self.conns_per_turn / 8 + 1;
        self.turn_of_cycle = (self.turn_of_cycle + 1) % TURNS_PER_CYCLE;
        match (took, self.turn_of_cycle) {
            (None, _) => self.turn_of_cycle = 2,
            (Some(_), 1) => {}
            (Some(took), 2) => self.bare_turns = [took, self.bare_turns[0]],
            (Some(took), _) if took > 2 * limit => self.conns_per_turn /= 2,
            (Some(took), _) if took > limit => {
                self.conns_per_turn = self.conns_per_turn.saturating_sub(step)
            }
            (Some(_), _) => self.conns_per_turn += step,
        }
        let count = if self.turn_of_cycle < 2 { 0 } else { self.conns_per_turn.max(1) };
        self.last_turn_at = (self.conns.len() > count).then_some(now);
        self.conns.drain(..count.min(self.conns.len()))
    }
}
