//! One client's requests. They run in order, so one that has to wait holds up those behind it. A
//! request that has run holds up nothing but later replies.

mod attempt;
mod forwarded;
mod holds;
mod refusals;
mod steering;
mod step;

use std::time::Duration;

use client_guard::{ConnGuard, Hangup, MIN_PATIENCE};
use cluster::MonoTime;
use commands::{ClientId, CommandEngine};
use probes::{RarePath, reach};

use self::forwarded::Forwarding;
use self::holds::PipelineHolds;
use self::steering::Steering;
use super::fair_queue::VirtualTime;
use super::host::NodeContext;
use super::prefetch::{PrefetchLookahead, queue_prefetches};
use super::replies::ReplyQueue;
use super::stop::{PipelineProgress, StopPhase};
use super::{RequestRunner, WaitReason, WakeCondition};
use crate::lanes::{GateState, LaneTable, LookBack, ReplyGate};
use crate::{ConnId, OwnershipStamp};

/// How long after a client's hangup, seen or possible, its long reads may go on. A client that has only shut down its
/// sending side looks the same as one that has gone until something is written to it, and a read
/// writes nothing until its end. The error that ends the read tells them apart.
const SWEEP_TIMEOUT_AFTER_HANGUP: Duration = Duration::from_secs(3);
/// Reading the clock costs a twentieth of a `GET`, so a run of quick requests shares one reading.
const QUICK_REQUESTS_PER_CLOCK_READ: usize = 8;

pub struct RequestPipeline {
    pub id: ConnId,
    pub client: ClientId,
    pub replies: ReplyQueue,
    pub state: ClientState,
    pub guard: ConnGuard,
    pub progress: PipelineProgress,
    input: InputProgress,
    holds: PipelineHolds,
    /// Since when a scan has had so much input behind it that the socket is not being read. A hangup
    /// travels behind all that the client has sent, so it may have happened unseen.
    pub unread_since: Option<MonoTime>,
    /// Whether the first request is a scan that has begun and not ended.
    pub is_scanning: bool,
    /// The unsaved writes that a blocked request saw at its first look. `XREAD` may have taken its ids from them.
    pub place_gate: Option<Box<ReplyGate>>,
    /// The virtual time up to which the fair queue has charged the connection.
    charged: VirtualTime,
    /// The requests at the start of the input whose keys have been prefetched.
    pub prefetched: PrefetchLookahead,
    /// Whether the driver has left input in the socket.
    pub has_unread_input: bool,
    /// Set if the first requests have been forwarded to the owner of their slot.
    forwarding: Option<Box<Forwarding>>,
    steering: Option<Steering>,
}

/// How far a connection has come in all its input.
#[derive(Default)]
struct InputProgress {
    /// How much has run since the connection was made, and how much had when it last ran out.
    consumed_bytes: u64,
    drained_bytes: u64,
    /// How often it has run out.
    drains: u64,
    /// Whether a request has read or written a lane since then.
    has_served_request: bool,
    /// When a run last answered some requests, and had to leave others.
    advanced_at: MonoTime,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientState {
    /// Every complete request has run.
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
    /// The node's links are full, and the connection is in line for them.
    Paced,
    /// The node is behind, and the first requests are for its hot key. The connection is not read meanwhile.
    InHotLine,
    /// Its turn in that line has come, and the driver is reading the rest of its input.
    Called,
    /// The node is stopping, and the requests wait to be sent elsewhere.
    Stopping,
    /// No more requests will run.
    Closing,
}

impl RequestPipeline {
    pub fn new(id: ConnId, client: ClientId, connected: OwnershipStamp, now: MonoTime) -> Self {
        Self {
            id,
            client,
            replies: ReplyQueue::default(),
            state: ClientState::Idle,
            guard: ConnGuard::new(connected, now),
            progress: PipelineProgress::default(),
            input: InputProgress::default(),
            holds: PipelineHolds::default(),
            unread_since: None,
            is_scanning: false,
            place_gate: None,
            charged: VirtualTime::default(),
            prefetched: PrefetchLookahead::default(),
            has_unread_input: false,
            forwarding: None,
            steering: None,
        }
    }

    /// Sends `error` and closes, without running any request.
    pub fn reject(&mut self, error: &[u8], now: MonoTime) {
        self.replies.tail_mut().extend(error);
        self.replies.finish(error.len(), now);
        self.state = ClientState::Closing;
    }

    /// The incomplete request that is all of the input has become shorter by `bytes`.
    pub fn handle_dropped_input(&mut self, bytes: usize) {
        self.input.consumed_bytes += bytes as u64;
        self.holds.handle_dropped_input();
        self.prefetched = PrefetchLookahead::default();
    }

    pub fn handle_hangup(
        &mut self,
        runner: &RequestRunner,
        has_waited: bool,
        has_answered_all: bool,
        now: MonoTime,
    ) {
        if self.guard.hung_up_at.is_some() {
            return;
        }
        self.guard.hung_up_at = Some(now);
        if self.is_slow_by_design() {
            self.guard.presence.excuse_wait(now);
        } else if (self.holds.waited < MIN_PATIENCE) && !runner.admission.is_overloaded() {
            // For as long as the pipeline has advanced, its client has waited only for its own requests.
            let oldest = self.replies.held_since().unwrap_or(now);
            self.guard.presence.excuse_wait(self.input.advanced_at.min(oldest));
        }
        // A client that sends without waiting times out on its oldest request, however recent its last.
        let oldest = self.replies.held_since().or(self.waiting_since()).unwrap_or(now);
        let paused_since =
            self.holds.paused_since.filter(|_| runner.engine.has_replies_on(self.client));
        let unanswered_since =
            Some(oldest.min(paused_since.unwrap_or(now))).filter(|_| !has_answered_all);
        let has_waiting_request = self.has_waiting_request();
        self.guard
            .presence
            .handle_hangup(Hangup { has_waited, unanswered_since, has_waiting_request }, now);
    }

    /// Whether the first request runs in slices, or waits for the keys of one that does.
    pub fn is_behind_long_request(&self) -> bool {
        self.is_scanning || (self.wait_reason() == Some(WaitReason::Lock))
    }

    /// Whether the first request takes its time with no fault.
    fn is_slow_by_design(&self) -> bool {
        self.is_behind_long_request() || (self.wait_reason() == Some(WaitReason::Keys))
    }

    /// Whether a request may have arrived whole, and have yet to run.
    fn has_waiting_request(&self) -> bool {
        !matches!(self.state, ClientState::Idle | ClientState::Closing)
    }

    /// Whether requests must still run though the connection has broken. A client that closes with a reply unread
    /// breaks it, and may not have meant to take its last writes back.
    pub fn outlives_connection(&self) -> bool {
        self.has_waiting_request() && !self.guard.presence.may_have_given_up()
    }

    pub fn wait(&self) -> Option<WakeCondition> {
        match self.state {
            ClientState::Waiting { wait, .. } => Some(wait),
            _ => None,
        }
    }

    #[inline]
    pub fn wait_reason(&self) -> Option<WaitReason> {
        self.wait().map(|wait| wait.reason)
    }

    /// Since when the first request has been waiting, if it is.
    pub fn waiting_since(&self) -> Option<MonoTime> {
        match self.state {
            ClientState::Waiting { since, .. } => Some(since),
            _ => None,
        }
    }

    pub fn consumed_bytes(&self) -> u64 {
        self.input.consumed_bytes
    }

    /// How often the input has run out, and how much had run when it last did.
    pub fn drains(&self) -> (u64, u64) {
        (self.input.drains, self.input.drained_bytes)
    }

    /// Whether every earlier request has been answered, and the first that has arrived since has yet to be tried.
    pub fn is_between_pipelines(&self) -> bool {
        self.input.consumed_bytes == self.input.drained_bytes
            && self.replies.len() == 0
            && self.wait().is_none()
    }

    pub fn is_output_full(&self) -> bool {
        self.state == ClientState::OutputFull
    }

    pub fn has_yielded(&self) -> bool {
        self.state == ClientState::Yielded
    }

    /// Starts to time a run, and returns how long a request in it may be expected to take without
    /// going to the fair queue.
    #[inline]
    pub fn begin_run(&mut self, runner: &mut RequestRunner, now: MonoTime) -> u64 {
        let is_long_ago = |at: MonoTime| now - at > SWEEP_TIMEOUT_AFTER_HANGUP;
        if self.is_scanning
            && (self.guard.hung_up_at.is_some_and(is_long_ago)
                || self.unread_since.is_some_and(is_long_ago))
        {
            runner.engine.refuse_long_read(self.client);
        }
        if runner.slice.is_contended {
            runner.slice.run_timer.start();
        }
        match self.state {
            ClientState::Deferred => u64::MAX,
            _ if runner.slice.is_contended => runner.fair_queue.allowance_us(self.charged),
            _ => u64::MAX,
        }
    }

    /// Runs requests until one cannot run, and returns how much of `input` they took.
    #[inline]
    pub fn run(
        &mut self,
        input: &[u8],
        allowance_us: u64,
        runner: &mut RequestRunner,
        context: &mut NodeContext<'_>,
    ) -> usize {
        let (mut used, mut quick_requests) = (0, 0);
        loop {
            if (self.prefetched.used_bytes >= self.prefetched.bytes)
                && (used < input.len())
                && !self.is_being_refused(runner)
            {
                self.prefetched = queue_prefetches(self.client, &input[used..], runner, context);
            }
            context.lanes.prefetch_ahead(&mut self.prefetched.keys, self.prefetched.used_bytes);
            let reads_clock = quick_requests % QUICK_REQUESTS_PER_CLOCK_READ == 0;
            let Some(length) =
                self.step(&input[used..], allowance_us, reads_clock, runner, context)
            else {
                break;
            };
            quick_requests = if runner.engine.was_quick() { quick_requests + 1 } else { 0 };
            used += self.advance(length);
            // The requests behind a forwarded one may have run too.
            if runner.admission.is_overloaded() && self.forwarding.is_none() {
                let length = self.step_refusals(&input[used..], runner, context.txn_options.now);
                used += self.advance(length);
            }
        }
        if (1..input.len()).contains(&used) {
            self.input.advanced_at = context.txn_options.now;
        }
        if self.guard.presence.has_seen_fault() {
            self.guard.abandon_writes(&mut runner.guard);
        }
        used
    }

    /// Notes that requests of this `length` have been answered, and returns it.
    #[inline]
    fn advance(&mut self, length: usize) -> usize {
        self.prefetched.used_bytes += length;
        self.input.consumed_bytes += length as u64;
        length
    }

    /// Whether the first request will be refused. To prefetch for it would cost more than its refusal.
    #[inline]
    pub fn is_being_refused(&self, runner: &RequestRunner) -> bool {
        runner
            .admission
            .surplus(self.id, self.input.consumed_bytes)
            .is_some_and(|it| it.slot.is_none())
    }

    /// Charges the connection for the time since [`Self::begin_run`].
    #[inline]
    pub fn end_run(&mut self, runner: &mut RequestRunner) {
        if runner.slice.is_contended {
            runner.fair_queue.charge(&mut self.charged, runner.slice.run_timer.elapsed_us());
        }
    }

    /// Queues the invalidations of earlier changes, ahead of a reply that could show them.
    #[inline]
    pub fn queue_own_pushes(&mut self, runner: &mut RequestRunner, node: &mut NodeContext<'_>) {
        if !runner.engine.tracker().is_active() {
            return;
        }
        runner.invalidate_expired(node);
        if let Some(pushes) = runner.engine.tracker_mut().take_pushes_for(self.client) {
            self.replies.add_pushes(&pushes, node.txn_options.now);
        }
    }

    fn defer(&mut self, expected_us: u64, runner: &mut RequestRunner) -> ClientState {
        reach(RarePath::RequestDeferred);
        runner.fair_queue.push(self.id, self.charged, expected_us);
        ClientState::Deferred
    }

    /// See [`Recency::expire`].
    pub fn expire_refusals(&mut self, has_input: bool, now: MonoTime) {
        self.guard.recency.expire(has_input.then_some(self.input.consumed_bytes), now);
    }

    #[inline]
    fn handle_input_drained(&mut self, runner: &RequestRunner) {
        self.input.drained_bytes = self.input.consumed_bytes;
        self.input.drains += 1;
        self.input.has_served_request = false;
        self.holds.handle_input_drained();
        self.guard.handle_input_drained();
        self.state = if runner.stop_phase == StopPhase::Closing {
            ClientState::Closing
        } else if self.guard.recency.is_hopeless() {
            tracing::warn!("closed a client that follows no ASK, so that it can write again");
            ClientState::Closing
        } else {
            ClientState::Idle
        };
    }

    /// Has a blocked reader give up ids that came from writes which were lost. Returns the gate of those writes if
    /// their fate is still open.
    #[inline]
    pub fn settle_place(
        &mut self,
        engine: &mut CommandEngine,
        lanes: &LaneTable,
    ) -> Option<ReplyGate> {
        let gate = self.place_gate.take().filter(|_| engine.is_blocked(self.client))?;
        match lanes.check_gate(&gate) {
            GateState::Open => {}
            GateState::Pending => self.place_gate = Some(gate),
            GateState::Failed => engine.forget_place(self.client),
        }
        self.place_gate.as_deref().copied()
    }

    /// A read may not be ordered before unsaved writes if one of them could be its own connection's.
    #[inline]
    fn look_back(&self) -> LookBack {
        match self.replies.held_count() {
            0 if self.prefetched.has_write => LookBack::IfStalled,
            0 => LookBack::Always,
            _ => LookBack::Never,
        }
    }

    /// Whether held replies would keep a read from looking back past writes that will not be saved soon. Only the
    /// general way asks whether those replies have anything to do with the read's lane.
    #[inline]
    fn may_meet_stuck_lane(&self, runner: &RequestRunner) -> bool {
        runner.stuck_lanes.may_have_any() && (self.replies.held_count() > 0)
    }
}
