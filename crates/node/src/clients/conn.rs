//! One client's connection: its requests run in order, even when one has to wait.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use cluster::{LaneId, MonoTime};
use commands::{ClientId, StepResult};
use probes::{RarePath, reach};

use super::dry_run::dry_run;
use super::fair_queue::VirtualTime;
use super::host::{NodeContext, RequestAttempt};
use super::prefetch::queue_prefetches;
use super::replies::ReplyQueue;
use super::{RequestRunner, WakeCondition};
use crate::ConnId;
use crate::buffer::ByteQueue;

/// How long after a client's hangup its sweeps may go on. A client that has only shut down its sending
/// side looks the same as one that has gone until something is written to it, and a sweep writes
/// nothing until its end. Every other request is bounded by the meter.
const SWEEP_TIMEOUT_AFTER_HANGUP: Duration = Duration::from_secs(3);
/// The most replies that one connection has waiting for the parities.
const MAX_HELD_REPLIES: usize = 1024;
/// Input with fewer keys than this runs at the end of the turn, so that its cache misses overlap
/// with those of other connections.
const BATCH_KEYS: usize = 4;
/// A connection whose first request waits is read no further than this.
const MAX_INPUT_BYTES_WHILE_WAITING: usize = 256 << 10;
/// The most input that is expected to arrive at once.
const READ_BYTES: usize = 64 << 10;
/// Some clients send a whole pipeline before they read, and would deadlock if we stopped reading.
const MAX_INPUT_BYTES_WHILE_OUTPUT_FULL: usize = 64 << 20;

pub struct ClientConn {
    id: ConnId,
    client: ClientId,
    input: ByteQueue,
    pub replies: ReplyQueue,
    state: ClientState,
    /// Whether the client has sent all that it will.
    pub input_closed: bool,
    /// When the client was seen to close its side, or was last answered after that.
    pub hung_up_at: Option<MonoTime>,
    /// The virtual time up to which the fair queue has charged the connection.
    charged: VirtualTime,
    /// The requests in this much of the input were queued behind one that timed out, so they wait
    /// no further.
    overdue_bytes: usize,
    /// The requests in this much of the input had arrived by this time, when one of them began to
    /// wait. A lease that held at any moment since covers them all.
    waited: (usize, MonoTime),
    /// When the requests behind a waiting one may next have a dry run.
    next_dry_run: MonoTime,
    /// The keys in this much of the input have been prefetched.
    prefetched_bytes: usize,
    /// The lanes whose next change wakes this connection.
    pub awaited_lanes: Vec<LaneId>,
    /// The size of the buffers, as last added to the node's total.
    pub counted_bytes: usize,
    /// Whether the driver is reading from the socket. Backpressure stops that.
    pub is_reading: bool,
    /// Whether the connection is in the queue of woken ones.
    pub is_woken: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClientState {
    /// Every whole request has run.
    Idle,
    /// The first request cannot run yet.
    Waiting { since: MonoTime, wait: WakeCondition },
    /// Too many replies are held or unsent.
    OutputFull,
    /// The requests wait for the next slice: they are too few to prefetch alone, or this slice is
    /// over.
    Yielded,
    /// The connection is in the fair queue: it has lately used much time, or its next request looks
    /// costly.
    Deferred,
    /// No more requests will run.
    Closing,
}

impl ClientConn {
    pub fn new(id: ConnId, client: ClientId) -> Self {
        Self {
            id,
            client,
            input: ByteQueue::default(),
            replies: ReplyQueue::default(),
            state: ClientState::Idle,
            input_closed: false,
            hung_up_at: None,
            charged: VirtualTime::default(),
            overdue_bytes: 0,
            waited: (0, MonoTime(0)),
            next_dry_run: MonoTime(0),
            prefetched_bytes: 0,
            awaited_lanes: Vec::new(),
            counted_bytes: 0,
            is_reading: true,
            is_woken: false,
        }
    }

    pub fn client(&self) -> ClientId {
        self.client
    }

    #[inline]
    pub fn wake(&mut self, conn: ConnId, woken: &mut VecDeque<ConnId>) {
        if !std::mem::replace(&mut self.is_woken, true) {
            woken.push_back(conn);
        }
    }

    /// Sends `error` and closes, without running any request.
    pub fn reject(&mut self, error: &[u8], now: MonoTime) {
        self.replies.tail_mut().extend(error);
        self.replies.finish(error.len(), now);
        self.state = ClientState::Closing;
    }

    /// Takes more input, and runs it unless an earlier request waits.
    pub fn handle_bytes(
        &mut self,
        bytes: &[u8],
        runner: &mut RequestRunner,
        context: &mut NodeContext<'_>,
    ) {
        if self.state == ClientState::Idle && self.input.is_empty() {
            let lookahead = queue_prefetches(self.client, bytes, runner, context);
            self.prefetched_bytes = lookahead.bytes;
            match lookahead.keys {
                0 => {}
                1..BATCH_KEYS => self.state = ClientState::Yielded,
                BATCH_KEYS.. => context.lanes.prefetch(),
            }
        }
        match self.state {
            ClientState::Idle => self.run(bytes, runner, context),
            ClientState::Closing => {}
            _ => self.input.tail_mut().extend(bytes),
        }
    }

    /// Tries the requests that had to wait.
    pub fn resume(&mut self, runner: &mut RequestRunner, context: &mut NodeContext<'_>) {
        // While its lane is backlogged, a write would only run in full and be rolled back again.
        if let ClientState::Waiting { since, wait } = &mut self.state
            && wait.is_for_followers
        {
            match context.lanes.backpressure(wait.lane) {
                Some(denial) if context.txn_options.now - *since < REQUEST_HOLD_TIMEOUT => {
                    reach(RarePath::WriteLeftWaiting);
                    *wait = WakeCondition::after(denial, wait.lane, context.txn_options.now);
                    runner.backlogged.insert(wait.lane);
                    return;
                }
                Some(_) => {}
                None => _ = runner.backlogged.remove(&wait.lane),
            }
        }
        if matches!(
            self.state,
            ClientState::Waiting { .. } | ClientState::OutputFull | ClientState::Yielded
        ) {
            self.run(&[], runner, context);
        }
    }

    /// Runs the requests, now that the fair queue has come to this connection.
    pub fn run_deferred(&mut self, runner: &mut RequestRunner, context: &mut NodeContext<'_>) {
        assert!(self.state == ClientState::Deferred, "only the fair queue ends a deferral");
        self.run(&[], runner, context);
    }

    pub fn wait(&self) -> Option<WakeCondition> {
        match self.state {
            ClientState::Waiting { wait, .. } => Some(wait),
            _ => None,
        }
    }

    /// Since when the first request has been waiting, if it is.
    pub fn waiting_since(&self) -> Option<MonoTime> {
        match self.state {
            ClientState::Waiting { since, .. } => Some(since),
            _ => None,
        }
    }

    pub fn is_output_full(&self) -> bool {
        self.state == ClientState::OutputFull
    }

    pub fn has_yielded(&self) -> bool {
        self.state == ClientState::Yielded
    }

    /// Whether the last reply has been sent, so that the connection can close.
    pub fn is_done(&self) -> bool {
        let ended = self.state == ClientState::Closing
            || self.input_closed && self.state == ClientState::Idle;
        ended && self.replies.len() == 0
    }

    /// Whether to go on reading. `share_bytes` is how much input a connection may hold, if memory
    /// is short.
    pub fn wants_input(&self, share_bytes: Option<usize>) -> bool {
        match self.state {
            ClientState::Idle | ClientState::Closing => true,
            _ if share_bytes.is_some_and(|share| self.input.len() + READ_BYTES > share) => false,
            ClientState::OutputFull if !self.replies.output().is_empty() => {
                self.input.len() < MAX_INPUT_BYTES_WHILE_OUTPUT_FULL
            }
            _ => self.input.len() < MAX_INPUT_BYTES_WHILE_WAITING,
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        size_of::<Self>() + self.input.capacity() + self.replies.capacity()
    }

    pub fn shrink_buffers(&mut self) {
        self.input.shrink();
        self.replies.shrink_buffers();
    }

    fn run(&mut self, fresh: &[u8], runner: &mut RequestRunner, context: &mut NodeContext<'_>) {
        if self
            .hung_up_at
            .is_some_and(|at| context.txn_options.now - at > SWEEP_TIMEOUT_AFTER_HANGUP)
            && runner.engine.is_sweeping(self.client)
        {
            // No error would be true of a `FLUSHALL` that is half done, so nothing is said.
            self.state = ClientState::Closing;
            return;
        }
        if runner.is_contended {
            runner.run_timer.start();
        }
        let allowance_us = match self.state {
            ClientState::Deferred => u64::MAX,
            _ if runner.is_contended => runner.fair_queue.allowance_us(self.charged),
            _ => u64::MAX,
        };
        let mut input = std::mem::take(&mut self.input);
        input.feed(fresh, |input| {
            let mut used = 0;
            loop {
                if self.prefetched_bytes == 0 && used < input.len() {
                    self.prefetched_bytes =
                        queue_prefetches(self.client, &input[used..], runner, context).bytes;
                    context.lanes.prefetch();
                }
                let Some(length) = self.step(&input[used..], allowance_us, runner, context) else {
                    break;
                };
                self.prefetched_bytes = self.prefetched_bytes.saturating_sub(length);
                used += length;
            }
            used
        });
        if self.wait().is_some_and(|wait| context.lanes.lacks_pages(wait.lane))
            && self.next_dry_run <= context.txn_options.now
            && !runner.has_overrun()
        {
            self.next_dry_run = dry_run(input.bytes(), runner, context);
        }
        self.input = input;
        if runner.is_contended {
            runner.fair_queue.charge(&mut self.charged, runner.run_timer.elapsed_us());
        }
    }

    fn defer(&mut self, expected_us: u64, runner: &mut RequestRunner) -> ClientState {
        reach(RarePath::RequestDeferred);
        runner.fair_queue.push(self.id, self.charged, expected_us);
        ClientState::Deferred
    }

    /// Runs the first request, if it can, and returns its length.
    #[inline]
    fn step(
        &mut self,
        input: &[u8],
        allowance_us: u64,
        runner: &mut RequestRunner,
        node: &mut NodeContext<'_>,
    ) -> Option<usize> {
        let now = node.txn_options.now;
        let since = self.waiting_since().unwrap_or(now);
        if input.is_empty() {
            self.state = ClientState::Idle;
            return None;
        }
        let is_output_full = self.replies.len() > runner.reply_bytes()
            || self.replies.held_count() >= MAX_HELD_REPLIES;
        if is_output_full && self.wait().is_none() {
            self.state = ClientState::OutputFull;
            return None;
        }
        if runner.is_out_of_time() && self.wait().is_none() {
            reach(RarePath::SliceSpent);
            self.state = ClientState::Yielded;
            return None;
        }
        if now - since >= REQUEST_HOLD_TIMEOUT {
            reach(RarePath::RequestOverdue);
            self.overdue_bytes = input.len();
        }
        // A request that has waited keeps its place in line, and its deadline.
        let has_waited = self.wait().is_some() || self.overdue_bytes > 0;
        let allowance_us = if has_waited { u64::MAX } else { allowance_us };
        if allowance_us == 0 {
            self.state = self.defer(0, runner);
            return None;
        }

        let mut attempt = RequestAttempt {
            node,
            stats: &mut runner.stats,
            gates: &mut runner.gates,
            is_overdue: self.overdue_bytes > 0,
            arrived: if self.waited.0 > 0 { self.waited.1 } else { now },
            may_look_back: self.replies.held_count() == 0,
            backlogged: &runner.backlogged,
            allowance_us,
            deferred_cost_us: None,
            is_write: false,
            wait: None,
            ran_txn: false,
        };
        let before = self.replies.len();
        let step = runner.engine.step(self.client, input, &mut attempt, self.replies.tail_mut());
        let RequestAttempt { wait, ran_txn, deferred_cost_us, .. } = attempt;
        runner.backlogged.extend(wait.filter(|wait| wait.is_for_followers).map(|wait| wait.lane));
        runner.gates.drain(..).for_each(|gate| self.replies.add_gate(gate));

        if let StepResult::Answered { .. } | StepResult::Close = step {
            let is_held = self.replies.finish(self.replies.len() - before, since);
            self.hung_up_at = self.hung_up_at.map(|_| now);
            if ran_txn && !is_held {
                runner.stats.record_immediate_read(now - since);
            }
        }
        self.state = match step {
            StepResult::Incomplete | StepResult::Answered { .. } => ClientState::Idle,
            StepResult::Waiting => ClientState::Waiting {
                since,
                wait: wait.expect("only the node makes a request wait"),
            },
            StepResult::Yielded if let Some(cost_us) = deferred_cost_us => {
                self.defer(cost_us, runner)
            }
            StepResult::Yielded => {
                self.replies.forget_open_read_gates(node.lanes);
                ClientState::Yielded
            }
            StepResult::Close => ClientState::Closing,
        };
        let consumed =
            if let StepResult::Answered { consumed } = step { Some(consumed) } else { None };
        self.overdue_bytes =
            consumed.map_or(0, |consumed| self.overdue_bytes.saturating_sub(consumed));
        match step {
            StepResult::Waiting if self.waited.0 == 0 => self.waited = (input.len(), now),
            StepResult::Answered { consumed } => {
                self.waited.0 = self.waited.0.saturating_sub(consumed)
            }
            _ => {}
        }
        consumed
    }
}
