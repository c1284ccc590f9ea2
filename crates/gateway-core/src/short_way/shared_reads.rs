//! Lets the clients that read one hot key share a request (journal/2806).
//!
//! A read *rides* only with a request that is sent after the read has arrived. The node then runs it between the arrival
//! and the answer of each rider, so keys stay linearizable with no cache and no lease. [ride-only-unsent]
//! A read that finds the same request under way waits, and goes with the next. So a thread asks for a key once in each
//! round trip, however many clients want it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use cluster::MonoTime;
use commands::Fingerprint;
use probes::{Rule, follows_rule};
use rustc_hash::FxHashMap;

use super::LentClient;
use crate::nodes::HELD_LINK_TIME;

/// Names a request of one login. Requests that differ may have the same name, and are then not shared.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ReadKey(usize, u64);

struct Flight {
    /// Its input is the request.
    sender: Rc<LentClient>,
    sent_at: MonoTime,
    waiting: Vec<Rc<LentClient>>,
}

/// What a read must do.
pub enum Boarding {
    /// Go to its node. With a key, it must [end its flight](SharedReads::end) once it is answered or given back.
    Send(Option<ReadKey>),
    /// Take the reply of this client's request, which has yet to leave.
    RideWith(Rc<LentClient>),
    /// Nothing, until the flight has ended.
    Wait,
}

/// The reads of one thread that are under way.
#[derive(Default)]
pub struct SharedReads {
    flights: FxHashMap<ReadKey, Flight>,
    /// When each flight that is waited for counts as held up, the earliest first.
    deadlines: VecDeque<(MonoTime, ReadKey, MonoTime)>,
}

impl SharedReads {
    /// `request` is all of the client's input.
    pub(super) fn board(
        &mut self,
        client: &Rc<LentClient>,
        request: &[u8],
        now: MonoTime,
    ) -> Boarding {
        let key = ReadKey(Rc::as_ptr(&client.pool).addr(), Fingerprint::of([request]).0);
        let flight = match self.flights.entry(key) {
            Entry::Occupied(flight) => flight.into_mut(),
            Entry::Vacant(place) => {
                place.insert(Flight { sender: client.clone(), sent_at: now, waiting: Vec::new() });
                return Boarding::Send(Some(key));
            }
        };
        if flight.sender.socket.input()[..] != *request {
            return Boarding::Send(None);
        }
        // No two turns have the same time, and nothing is written before a turn has ended.
        if (flight.sent_at == now) || !follows_rule(Rule::RideOnlyUnsent) {
            return Boarding::RideWith(flight.sender.clone());
        }
        if flight.waiting.is_empty() {
            self.deadlines.push_back((now + HELD_LINK_TIME, key, flight.sent_at));
        }
        flight.waiting.push(client.clone());
        Boarding::Wait
    }

    /// Ends the flight that left at `sent_at`, unless it has ended. Returns those who have waited for it.
    pub(super) fn end(&mut self, key: ReadKey, sent_at: MonoTime) -> Vec<Rc<LentClient>> {
        match self.flights.entry(key) {
            Entry::Occupied(flight) if flight.get().sent_at == sent_at => flight.remove().waiting,
            _ => Vec::new(),
        }
    }

    /// Ends the flights that have kept others waiting for too long, and returns those.
    pub(super) fn end_overdue(&mut self, now: MonoTime) -> Vec<Rc<LentClient>> {
        let mut waiting = Vec::new();
        while let Some((_, key, sent_at)) = self.deadlines.pop_front_if(|(at, ..)| *at <= now) {
            waiting.extend(self.end(key, sent_at));
        }
        waiting
    }

    pub fn deadline(&self) -> Option<MonoTime> {
        self.deadlines.front().map(|(at, ..)| *at)
    }
}
