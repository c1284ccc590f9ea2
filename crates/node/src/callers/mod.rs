//! A node's clients: running their requests, waking those that wait, and bounding their buffers.

mod caller;
mod foresight;
mod host;
mod rehearsal;
mod replies;
mod screening;

use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use cluster::{Instant, LaneId, Latencies};
use commands::Clients;
use probes::{Rare, reach};
use rustc_hash::{FxHashMap, FxHashSet};

use self::caller::Caller;
pub use self::host::Premises;
use crate::io::Actions;
use crate::lanes::{Condition, Denial};
use crate::limits::Limits;
use crate::{Action, ConnId, Ending, Settings};

/// How long new requests may run in one turn, and again those that were waiting. However slow they
/// are, acknowledgements and beats go out on time.
const SLICE_US: u64 = 4_000;
/// After a slice that ran this far over, the node catches up with its peers before it runs another.
/// So a turn has time for one request at its limit, and never meets two.
const OVERRUN_US: u64 = 4_000;
/// How soon a write tries again when the links were full.
const BACKOFF: Duration = Duration::from_millis(2);
const TOO_MANY: &[u8] = b"-ERR max number of clients reached\r\n";

pub struct Callers {
    conns: FxHashMap<ConnId, Caller>,
    runner: Counter,
    max_clients: usize,
    /// Who to wake when something happens in a lane.
    lane_waiters: FxHashMap<LaneId, Vec<ConnId>>,
    /// Who to look at again, in order.
    woken: VecDeque<ConnId>,
    /// When to wake all who wait.
    wake_all_at: Option<Instant>,
    slice_state: Pace,
}

/// Two slow requests in a row would keep a peer's acknowledgement back for the time of both.
#[derive(Clone, Copy)]
enum Pace {
    Normal,
    /// A slice has overrun. It stays spent, so that the next turn runs no request.
    Overran,
    /// That turn is over. In the next, new requests get in line behind those that waited.
    Cooldown,
}

/// What all connections' requests go through.
pub struct Counter {
    engine: Clients,
    limits: Limits,
    stats: Tally,
    gates: Vec<Condition>,
    /// The lanes that writes are queued for, because too much is unsaved or unsent. A new write
    /// joins the queue without running. A lane leaves the set when a queued write finds room, and
    /// comes back if the next finds none.
    backlogged: FxHashSet<LaneId>,
    stopwatch_us: fn() -> u64,
    /// When the present slice ends, by the stopwatch.
    slice_ends_us: Option<u64>,
}

/// What a request waits for: news of a lane, or else a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Wait {
    lane: LaneId,
    until: Option<Instant>,
    /// Whether it is a write that waits because too much is unsaved or unsent.
    is_for_followers: bool,
}

impl Wait {
    fn on(lane: LaneId, until: Option<Instant>) -> Self {
        Self { lane, until, is_for_followers: false }
    }

    fn after(denial: Denial, lane: LaneId, now: Instant) -> Self {
        match denial {
            Denial::FormerOwnerMayRead(until) => Self::on(lane, Some(until)),
            Denial::LaneBacklogged => Self { lane, until: None, is_for_followers: true },
            Denial::LinksBacklogged => {
                Self { lane, until: Some(now + BACKOFF), is_for_followers: true }
            }
            _ => Self::on(lane, None),
        }
    }
}

/// The clients' part of the node's figures.
#[derive(Default)]
pub struct Tally {
    pub clients: usize,
    pub buffer_bytes: usize,
    pub reads: Latencies,
    pub writes: Latencies,
    pub refusals: u64,
    /// Reads of this turn that waited for nothing but its end.
    immediate_reads: u64,
}

impl Tally {
    fn record(&mut self, wrote: bool, took: Duration, requests: u64) {
        let latencies = if wrote { &mut self.writes } else { &mut self.reads };
        latencies.record(took.as_micros() as u64, requests);
    }

    #[inline]
    fn record_immediate_read(&mut self, waited: Duration) {
        if waited.is_zero() { self.immediate_reads += 1 } else { self.record(false, waited, 1) }
    }
}

impl Counter {
    /// The first request of a slice always runs.
    #[inline]
    fn is_out_of_time(&mut self) -> bool {
        let now_us = (self.stopwatch_us)();
        now_us > *self.slice_ends_us.get_or_insert(now_us + SLICE_US)
    }

    fn has_overrun(&self) -> bool {
        self.slice_ends_us.is_some_and(|ends_us| (self.stopwatch_us)() > ends_us + OVERRUN_US)
    }

    fn memory_is_short(&self) -> bool {
        self.stats.buffer_bytes > self.limits.client_bytes
    }

    /// How much a connection may have unsent before its next request waits.
    #[inline]
    fn reply_bytes(&self) -> usize {
        if self.memory_is_short() { 0 } else { self.limits.reply_bytes }
    }
}

impl Callers {
    pub fn new(settings: &Settings, limits: Limits) -> Self {
        let runner = Counter {
            engine: Clients::new(settings.commands.clone()),
            limits,
            stats: Tally::default(),
            gates: Vec::new(),
            backlogged: FxHashSet::default(),
            stopwatch_us: settings.commands.stopwatch_us,
            slice_ends_us: None,
        };
        Self {
            conns: FxHashMap::default(),
            runner,
            max_clients: settings.max_clients,
            lane_waiters: FxHashMap::default(),
            woken: VecDeque::new(),
            wake_all_at: None,
            slice_state: Pace::Normal,
        }
    }

    pub fn stats(&self) -> &Tally {
        &self.runner.stats
    }

    pub fn handle_accept(&mut self, conn: ConnId, address: &str, context: &Premises<'_>) {
        let mut client_conn = Caller::new(self.runner.engine.open(address, context.unix_us));
        if self.conns.len() >= self.max_clients {
            client_conn.reject(TOO_MANY, context.txn_options.now);
            client_conn.wake(conn, &mut self.woken);
        }
        self.conns.insert(conn, client_conn);
        self.runner.stats.clients = self.conns.len();
    }

    pub fn handle_bytes(
        &mut self,
        conn: ConnId,
        bytes: &[u8],
        context: &mut Premises<'_>,
        actions: &mut Actions,
    ) {
        if let Some(client_conn) = self.conns.get_mut(&conn) {
            client_conn.handle_bytes(bytes, &mut self.runner, context);
            self.after_progress(conn, context, actions);
        }
    }

    pub fn handle_close(&mut self, conn: ConnId, reason: Ending, actions: &mut Actions) {
        match self.conns.get_mut(&conn) {
            Some(client_conn) if reason == Ending::Finished => {
                client_conn.input_closed = true;
                client_conn.wake(conn, &mut self.woken);
            }
            _ => self.close(conn, actions),
        }
    }

    #[inline]
    pub fn output(&self, conn: ConnId) -> &[u8] {
        self.conns.get(&conn).map_or(&[], |client_conn| client_conn.replies.output())
    }

    #[inline]
    pub fn handle_written(&mut self, conn: ConnId, bytes: usize) {
        let Some(client_conn) = self.conns.get_mut(&conn) else { return };
        client_conn.replies.handle_written(bytes);
        if client_conn.is_output_full() || client_conn.is_done() || self.runner.memory_is_short() {
            client_conn.wake(conn, &mut self.woken);
        }
    }

    #[inline]
    pub fn wants_input(&self, conn: ConnId) -> bool {
        self.conns.get(&conn).is_some_and(|client_conn| client_conn.is_reading)
    }

    /// This turn has taken so long already, on whatever. If that is as long as an overrun slice,
    /// it has no time for a slow request.
    #[inline]
    pub fn handle_turn_time(&mut self, busy: Duration) {
        if busy > Duration::from_micros(SLICE_US + OVERRUN_US) {
            self.runner.slice_ends_us = Some(0);
        }
    }

    /// Keeps requests from running until a whole turn has passed.
    pub fn skip_turn(&mut self) {
        (self.slice_state, self.runner.slice_ends_us) = (Pace::Overran, Some(0));
    }

    /// Something has happened in a lane.
    #[inline]
    pub fn wake(&mut self, lane: LaneId) {
        let Some(conns) = self.lane_waiters.get_mut(&lane) else { return };
        if self.runner.backlogged.contains(&lane) {
            conns.sort_by_cached_key(|conn| self.conns.get(conn).and_then(Caller::waiting_since));
        }
        for conn in conns.drain(..) {
            if let Some(client_conn) = self.conns.get_mut(&conn) {
                client_conn.awaited_lanes.retain(|&watched| watched != lane);
                client_conn.wake(conn, &mut self.woken);
            }
        }
    }

    pub fn wake_all(&mut self) {
        for &conn in self.lane_waiters.values().flatten() {
            if let Some(client_conn) = self.conns.get_mut(&conn) {
                client_conn.wake(conn, &mut self.woken);
            }
        }
    }

    /// Goes on with the connections that have been woken, and tells how long that took.
    pub fn resume(&mut self, context: &mut Premises<'_>, actions: &mut Actions) -> Duration {
        if self.wake_all_at.take_if(|alarm| *alarm <= context.txn_options.now).is_some() {
            self.wake_all();
        }
        // What closed clients held is no longer counted, so nothing may be added until it is gone.
        self.runner.engine.release_closed();
        if self.runner.engine.has_closed() {
            self.skip_turn();
        }
        let began_us = (!self.woken.is_empty()).then(self.runner.stopwatch_us);
        self.slice_state = match self.slice_state {
            Pace::Normal if self.runner.has_overrun() => Pace::Overran,
            Pace::Overran => {
                reach(Rare::SliceOverran);
                Pace::Cooldown
            }
            Pace::Normal | Pace::Cooldown => self.run_woken(context, actions),
        };
        Duration::from_micros(
            began_us.map_or(0, |began_us| (self.runner.stopwatch_us)() - began_us),
        )
    }

    fn run_woken(&mut self, context: &mut Premises<'_>, actions: &mut Actions) -> Pace {
        self.runner.slice_ends_us = None;
        context.lanes.prefetch();
        for _ in 0..self.woken.len() {
            let Some(conn) = self.woken.pop_front() else { break };
            let Some(client_conn) = self.conns.get_mut(&conn) else { continue };
            client_conn.is_woken = false;
            client_conn.replies.release(
                context.lanes,
                context.txn_options.now,
                &mut self.runner.stats,
            );
            client_conn.resume(&mut self.runner, context);
            self.after_progress(conn, context, actions);
            if self.runner.is_out_of_time() {
                break;
            }
        }
        if self.runner.has_overrun() {
            return Pace::Overran;
        }
        self.runner.slice_ends_us = None;
        Pace::Normal
    }

    /// Counts this turn's prompt reads as having taken all of it.
    pub fn end_turn(&mut self, took: Duration) {
        let stats = &mut self.runner.stats;
        let reads = std::mem::take(&mut stats.immediate_reads);
        stats.record(false, took, reads);
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let is_idle = self.woken.is_empty() && !self.runner.engine.has_closed();
        if is_idle { self.wake_all_at } else { Some(now) }
    }

    /// Gives back the room that bursts left behind, and closes the largest if that is not enough.
    pub fn shrink_buffers(&mut self, actions: &mut Actions) {
        self.lane_waiters.retain(|_, conns| !conns.is_empty());
        self.conns.shrink_to(2 * self.conns.len());
        for (&conn, client_conn) in &mut self.conns {
            client_conn.shrink_buffers();
            client_conn.counted_bytes = client_conn.buffer_bytes();
            if !client_conn.is_reading {
                client_conn.wake(conn, &mut self.woken);
            }
        }
        self.runner.stats.buffer_bytes =
            self.conns.values().map(|client_conn| client_conn.counted_bytes).sum();
        if !self.is_over_limit() {
            return;
        }
        let size = |it: &Caller| it.counted_bytes + self.runner.engine.held_by(it.client());
        let mut by_size: BinaryHeap<_> =
            self.conns.iter().map(|(&conn, it)| (size(it), conn)).collect();
        while self.is_over_limit()
            && let Some((_, conn)) = by_size.pop()
        {
            tracing::warn!("closed the client with the largest buffers, to stay within memory");
            self.close(conn, actions);
        }
    }

    fn is_over_limit(&self) -> bool {
        let Counter { engine, limits, stats, .. } = &self.runner;
        stats.buffer_bytes + engine.held_bytes() > 2 * limits.client_bytes
    }

    /// Sees to what follows from a connection's progress: output, watches, reading and closing.
    #[inline]
    fn after_progress(&mut self, conn: ConnId, context: &Premises<'_>, actions: &mut Actions) {
        let Some(client_conn) = self.conns.get_mut(&conn) else { return };
        let held_on = client_conn.replies.release(
            context.lanes,
            context.txn_options.now,
            &mut self.runner.stats,
        );
        if client_conn.is_done() {
            return self.close(conn, actions);
        }
        if client_conn.has_yielded() {
            client_conn.wake(conn, &mut self.woken);
        }
        let wait = client_conn.wait();
        let mut alarm = wait.and_then(|wait| wait.until);
        if !client_conn.replies.output().is_empty() {
            let is_ahead =
                |&until: &Instant| context.txn_options.now < until && !client_conn.is_output_full();
            match client_conn.replies.coalesces_until().filter(is_ahead) {
                Some(until) => alarm = alarm.into_iter().chain([until]).min(),
                None => actions.push(Action::Write(conn)),
            }
        }
        for lane in held_on.into_iter().chain(wait.map(|wait| wait.lane)) {
            if !client_conn.awaited_lanes.contains(&lane) {
                client_conn.awaited_lanes.push(lane);
                self.lane_waiters.entry(lane).or_default().push(conn);
            }
        }
        self.wake_all_at = self.wake_all_at.into_iter().chain(alarm).min();

        if self.runner.memory_is_short() {
            client_conn.shrink_buffers();
        }
        let stats = &mut self.runner.stats;
        stats.buffer_bytes =
            stats.buffer_bytes - client_conn.counted_bytes + client_conn.buffer_bytes();
        client_conn.counted_bytes = client_conn.buffer_bytes();
        let wants_input = client_conn.wants_input(self.runner.memory_is_short());
        if !std::mem::replace(&mut client_conn.is_reading, wants_input) && wants_input {
            actions.push(Action::Read(conn));
        }
        if self.is_over_limit() {
            self.shrink_buffers(actions);
        }
    }

    fn close(&mut self, conn: ConnId, actions: &mut Actions) {
        if let Some(client_conn) = self.conns.remove(&conn) {
            self.runner.engine.close(client_conn.client());
            self.runner.stats.buffer_bytes -= client_conn.counted_bytes;
            self.runner.stats.clients = self.conns.len();
            actions.push(Action::Close(conn));
        }
    }
}
