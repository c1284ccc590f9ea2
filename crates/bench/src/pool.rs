//! One thread's connections to one node, and the requests that wait for them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use mio::{Registry, Token};

use crate::connection::BenchConn;
use crate::dial::NodeAddress;
use crate::plan::{LoadMode, PhasePlan};
use crate::verifier::{BenchRequest, ReplyVerifier};

/// A node that owes answers and gives none for this long may be dead or frozen.
const STALL_THRESHOLD: Duration = Duration::from_millis(100);
const REDIAL_DELAY: Duration = Duration::from_millis(50);
/// A thread that began thousands of TLS handshakes at once would end none before its server gave up.
const MAX_GREETINGS: usize = 128;
/// A batch that has not filled in this time goes as it is.
const BATCH_LINGER: Duration = Duration::from_millis(10);

pub(crate) struct ConnPool<'a> {
    plan: &'a PhasePlan,
    address: NodeAddress,
    /// The poll token of the pool's first connection. The others' tokens follow it.
    first_token: usize,
    connections: Vec<Option<BenchConn>>,
    idle: VecDeque<usize>,
    pub queue: VecDeque<BenchRequest>,
    /// Whether the map gives the pool's node any slot.
    pub in_map: bool,
    /// Whether the node was stalled at the latest [`ConnPool::check_timeouts`].
    pub stalled: bool,
    heard: Instant,
    next_dial: Instant,
    /// How many connections may be opening at once. A timeout cuts this to one, and each answered greeting adds
    /// one. Otherwise a node that is behind would get a handshake for each request that it had kept waiting.
    max_greetings: usize,
    /// Whether some connections have yet to be dialled, because too many are opening.
    pub is_filling: bool,
}

impl<'a> ConnPool<'a> {
    pub fn new(plan: &'a PhasePlan, address: NodeAddress, first_token: usize) -> Self {
        let now = Instant::now();
        Self {
            plan,
            address,
            first_token,
            connections: (0..plan.connections).map(|_| None).collect(),
            idle: VecDeque::new(),
            queue: VecDeque::new(),
            in_map: true,
            stalled: false,
            heard: now,
            next_dial: now,
            max_greetings: MAX_GREETINGS,
            is_filling: false,
        }
    }

    pub fn is_greeting(&self) -> bool {
        self.connections.iter().flatten().any(|connection| !connection.is_greeted())
    }

    /// How many requests are queued or in flight.
    pub fn load(&self) -> usize {
        let greeted = self.connections.iter().flatten().filter(|it| it.is_greeted());
        self.queue.len() + greeted.map(BenchConn::load).sum::<usize>()
    }

    pub fn address(&self) -> &NodeAddress {
        &self.address
    }

    /// Gives a batch to each connection with room, while there are batches of `min_batch` requests.
    pub fn send(&mut self, min_batch: usize, verifier: &mut ReplyVerifier, now: Instant) {
        while self.queue.len() >= min_batch
            && let Some(index) = self.next_idle().or_else(|| self.least_busy_with_room())
        {
            let connection = self.connections[index].as_mut().expect("it is open");
            let room = self.plan.pipeline - connection.load();
            let batch = self.queue.drain(..self.queue.len().min(room));
            if connection.send(batch, self.plan.wait.as_ref(), verifier, now).is_err() {
                self.close(index, "connection lost", verifier);
            }
        }
    }

    /// A pool reuses its warmest connection. A crowd of clients, which `--busy` stands for, has none.
    fn next_idle(&mut self) -> Option<usize> {
        if self.plan.busy_connections.is_some() {
            self.idle.pop_front()
        } else {
            self.idle.pop_back()
        }
    }

    /// An open loop does not wait for one batch to be answered before it sends the next. That would
    /// cap a connection at a batch for each round trip, and time a queue of the benchmark's own
    /// (`journal/085`).
    fn least_busy_with_room(&self) -> Option<usize> {
        if !matches!(self.plan.mode, LoadMode::OpenLoop { .. }) {
            return None;
        }
        let open =
            self.connections.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)));
        let with_room = open.filter(|(_, it)| it.is_greeted() && it.load() < self.plan.pipeline);
        with_room.min_by_key(|(_, it)| it.load()).map(|(index, _)| index)
    }

    pub fn handle_ready(&mut self, index: usize, verifier: &mut ReplyVerifier) {
        let Some(connection) = &mut self.connections[index] else { return };
        let (was_idle, silent_since) = (connection.is_idle(), connection.silent_since);
        let was_greeted = connection.is_greeted();
        if connection.handle_ready(verifier).is_err() {
            return self.close(index, "connection lost", verifier);
        }
        if !was_greeted && connection.is_greeted() {
            self.max_greetings = MAX_GREETINGS.min(self.max_greetings + 1);
        }
        if connection.silent_since != silent_since {
            self.heard = connection.silent_since;
        }
        if !was_idle && connection.is_idle() {
            self.idle.push_back(index);
        }
    }

    /// Updates `stalled`, drops connections that have timed out, and redials.
    pub fn check_timeouts(
        &mut self,
        registry: &Registry,
        verifier: &mut ReplyVerifier,
        now: Instant,
    ) {
        self.stalled = self.is_stalled(now);
        for index in 0..self.connections.len() {
            let Some(connection) = &self.connections[index] else { continue };
            if self.stalled && !self.in_map {
                self.close(index, "node replaced", verifier);
            } else if !connection.is_idle() && now - connection.silent_since > self.plan.timeout {
                self.close(index, "timeout", verifier);
                self.max_greetings = 1;
            }
        }
        if self.in_map && now >= self.next_dial {
            self.dial(registry, verifier, now);
        }
        let give_up_after = self.plan.give_up_after;
        let is_timed = |it: &BenchRequest| it.failures > 0 || self.plan.sweep_limit.is_none();
        let is_overdue = |it: &mut BenchRequest| is_timed(it) && now - it.due > give_up_after;
        while let Some(request) = self.queue.pop_front_if(is_overdue) {
            verifier.give_up(request, now);
        }
        if self.queue.front().is_some_and(|request| now - request.due > BATCH_LINGER) {
            self.send(1, verifier, now);
        }
    }

    fn is_stalled(&self, now: Instant) -> bool {
        let mut greeted = self.connections.iter().flatten().filter(|it| it.is_greeted()).peekable();
        let overdue = |it: &BenchConn| !it.is_idle() && now - it.silent_since > STALL_THRESHOLD;
        greeted.peek().is_none() || (now - self.heard > STALL_THRESHOLD && greeted.any(overdue))
    }

    fn dial(&mut self, registry: &Registry, verifier: &mut ReplyVerifier, now: Instant) {
        self.next_dial = now + REDIAL_DELAY;
        let greeting = self.connections.iter().flatten().filter(|it| !it.is_greeted()).count();
        let room = self.max_greetings.saturating_sub(greeting);
        self.is_filling = self.connections.iter().filter(|it| it.is_none()).count() > room;
        if self.is_filling && self.max_greetings == MAX_GREETINGS {
            self.next_dial = now;
        }
        let missing = self.connections.iter_mut().enumerate().filter(|it| it.1.is_none());
        for (index, entry) in missing.take(room) {
            let token = Token(self.first_token + index);
            match BenchConn::open(&self.address, &self.plan.dialer, registry, token) {
                Ok(connection) => *entry = Some(connection),
                Err(_) => {
                    self.is_filling = false;
                    self.next_dial = now + REDIAL_DELAY;
                    return verifier.stats.count_errors("cannot connect", 1);
                }
            }
        }
    }

    fn close(&mut self, index: usize, cause: &str, verifier: &mut ReplyVerifier) {
        let connection = self.connections[index].take().expect("only an open connection closes");
        self.idle.retain(|&idle| idle != index);
        if !connection.is_greeted() {
            verifier.stats.count_errors("cannot connect", 1);
        }
        connection.abandon(cause, verifier);
    }
}
