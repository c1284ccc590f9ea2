//! One connection's requests that a [front](crate::fronts) has forwarded, and how the owner's replies reach the client.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use client_guard::{Fingerprint, MIN_PATIENCE};
use cluster::{HashSlot, MonoTime};
use commands::{CommandEngine, Forwardable, SecondRun, StepResult};
use probes::{RarePath, reach};
use resp::ReplyFramer;

use super::attempt::Answer;
use super::{ClientState, RequestPipeline};
use crate::clients::host::NodeContext;
use crate::clients::replies::{UNCERTAIN_ERROR, UNCONFIRMED_FINAL_ERROR};
use crate::clients::{RequestRunner, StopPhase, WakeCondition};
use crate::fronts::{BatchAnswer, BatchId, BatchOutcome, NewBatch};
use crate::transport::BatchEnd;

/// A batch takes no more requests once it has so many, or so many bytes.
const MAX_BATCH_REQUESTS: usize = 128;
const MAX_BATCH_BYTES: usize = 32 << 10;
/// How soon requests that the owner has not run are forwarded again. The slot may be moving.
const RETRY_DELAY: Duration = Duration::from_millis(2);
/// The requests at the start of a connection's input that have been forwarded.
pub struct Forwarding {
    slot: HashSlot,
    /// Those that have yet to be answered.
    requests: VecDeque<ForwardedRequest>,
    stage: Stage,
    /// The guard against repeats has been told of the writes before this offset in the connection's input.
    recorded_until: u64,
    /// Set if the batch is one read, which also answers its copies.
    reusable: Option<ReusableRead>,
}

#[derive(Clone, Copy)]
struct ForwardedRequest {
    name: &'static str,
    length: usize,
    is_write: bool,
    /// Whether it is the same read as the request before it. It is then not sent, and gets that one's reply.
    is_copy: bool,
}

/// The batch has left after all the input up to an offset had arrived. So its reply answers each equal read in that
/// input, unless something lies between the two that could tell.
struct ReusableRead {
    bytes: Vec<u8>,
    request: ForwardedRequest,
    arrived_until: u64,
}

enum Stage {
    Sent(BatchId),
    /// These bytes of the replies are the last that have been passed on.
    Answered(Arc<BatchAnswer>, Range<usize>),
    /// The requests have not run, and may be forwarded again from then on.
    Unrun(MonoTime),
    /// The owner will not take the request at this offset.
    Declined(u64),
}

/// What has become of a connection's first request.
pub enum FrontStep {
    Answered(usize),
    Stopped,
    /// It has not been forwarded, and takes the usual way.
    Unforwarded,
}

impl RequestPipeline {
    pub fn handle_batch_answer(&mut self, batch: BatchId, answer: &Arc<BatchAnswer>) {
        if let Some(forwarding) = &mut self.forwarding
            && matches!(forwarding.stage, Stage::Sent(it) if it == batch)
        {
            forwarding.stage = Stage::Answered(answer.clone(), 0..0);
        }
    }

    /// Whether the owner will not take the first request from this front.
    pub(super) fn is_declined(&self) -> bool {
        let stage = self.forwarding.as_ref().map(|it| &it.stage);
        matches!(stage, Some(&Stage::Declined(offset)) if offset == self.input.consumed_bytes)
    }

    /// How much of its time a write has used up, if it is forwarded now. If its client hung up later, the guards would
    /// drop it, and no owner could hear of that in time. Some clients wait for no reply, and so never give up.
    pub(super) fn age_of_write(&self, engine: &CommandEngine, now: MonoTime) -> Duration {
        if self.guard.has_hung_up() || !engine.has_replies_on(self.client) {
            return Duration::ZERO;
        }
        let since = self.waiting_since().unwrap_or(now);
        self.guard.presence.wait_of(since, now)
    }

    /// The memory that forwarded requests and their replies take.
    #[inline]
    pub fn forwarded_bytes(&self) -> usize {
        match self.forwarding.as_deref() {
            None => 0,
            Some(Forwarding { stage: Stage::Answered(answer, _), .. }) => {
                answer.replies.len() / Arc::strong_count(answer)
            }
            Some(Forwarding { requests, .. }) => requests.iter().map(|it| it.length).sum(),
        }
    }

    /// Forwards the first request, which has passed the guards, and those for its slot that follow it directly.
    #[cold]
    pub(super) fn forward(
        &mut self,
        input: &[u8],
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) {
        let (engine, map) = (&mut runner.engine, node.map.expect("its route came from the map"));
        let first = engine.forwardable(self.client, input).expect("its route says so");
        let (slot, lane, start) = (first.slot, map.lane_of(first.slot), self.input.consumed_bytes);
        // Only the first request has been put to the guards, so none of them may have anything to say.
        let may_add = self.guard.is_ordinary_for_writes(&runner.guard, node.last_turn_at)
            && !node.ownership.may_be_late(lane, self.guard.recency.stamp(), false)
            && !engine.may_be_paused();
        let recorded_until = self.forwarding.as_ref().map_or(0, |it| it.recorded_until);
        let age = self.age_of_write(engine, node.txn_options.now);
        let (mut requests, mut sent) = (VecDeque::new(), Vec::new());
        let (mut used, mut is_shareable, mut next) = (0, true, Some(first));
        while let Some(Forwardable {
            name,
            length,
            second_run,
            has_ticket,
            is_shareable: is_plain_read,
            ..
        }) = next
        {
            let (bytes, is_write) = (&input[used..][..length], second_run != SecondRun::Reads);
            // The client may time out and send a write again before the owner has answered.
            if is_write
                && !has_ticket
                && self.guard.applied.is_kept()
                && (start + used as u64 >= recorded_until)
            {
                let counts = second_run == SecondRun::Differs;
                self.guard.applied.record(Fingerprint::of_request(bytes), slot, counts);
            }
            let request = ForwardedRequest { name, length, is_write, is_copy: false };
            requests.push_back(request);
            sent.extend_from_slice(bytes);
            is_shareable &= is_plain_read;
            used += length;
            let has_room = |count| may_add && (count < MAX_BATCH_REQUESTS);
            while is_plain_read && has_room(requests.len()) && input[used..].starts_with(bytes) {
                requests.push_back(ForwardedRequest { is_copy: true, ..request });
                used += length;
            }
            let has_room = has_room(requests.len()) && (sent.len() < MAX_BATCH_BYTES);
            next = has_room.then(|| engine.forwardable(self.client, &input[used..])).flatten();
            next.take_if(|it| {
                (it.slot != slot) || it.is_search || (it.is_write() && (age >= MIN_PATIENCE))
            });
        }
        let has_write = requests.iter().any(|it| it.is_write);
        if has_write {
            reach(RarePath::WriteForwarded);
            self.progress.handle_write();
        }

        let (owner, login) = (map.owner(lane).node, engine.begin_forwarding(self.client));
        let new = NewBatch { owner, login, requests: &sent, has_write, is_shareable, age };
        let stage = Stage::Sent(runner.fronts.batches.board(self.id, new));
        let is_reusable = is_shareable && (sent.len() == first.length) && (used < input.len());
        let arrived_until = start + input.len() as u64;
        let reusable =
            is_reusable.then(|| ReusableRead { bytes: sent, request: requests[0], arrived_until });
        let recorded_until = recorded_until.max(start + used as u64);
        self.forwarding =
            Some(Forwarding { slot, requests, stage, recorded_until, reusable }.into());
    }

    /// Answers the first request, or has it wait, if it has been forwarded.
    #[inline(never)]
    pub(super) fn step_forwarded(
        &mut self,
        input: &[u8],
        since: MonoTime,
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> FrontStep {
        let mut forwarding = self.forwarding.take().expect("its caller has looked");
        let (now, slot, offset) =
            (node.txn_options.now, forwarding.slot, self.input.consumed_bytes);
        if let Stage::Sent(_) = forwarding.stage {
            let has_left = runner.stop_phase >= StopPhase::Leaving;
            let has_write = forwarding.requests.iter().any(|it| it.is_write);
            // Reads are given up when they are overdue, and then redirected. Writes may have run.
            if !has_write && (has_left || (self.holds.overdue_bytes > 0)) {
                return FrontStep::Unforwarded;
            } else if has_left {
                let answer = BatchAnswer { replies: Vec::new(), outcome: BatchOutcome::Lost };
                forwarding.stage = Stage::Answered(answer.into(), 0..0);
            }
        }
        forwarding.settle_unrun(offset, now);

        let mut wait = |until| {
            let wait = match node.map {
                Some(map) => WakeCondition::on(map.lane_of(slot), until),
                None => WakeCondition::on_any_lane(until),
            };
            self.state = ClientState::Waiting { since, wait };
            (FrontStep::Stopped, true)
        };
        let (step, is_kept) = match (&mut forwarding.stage, &forwarding.reusable) {
            (Stage::Sent(_), _) => wait(None),
            (&mut Stage::Unrun(from), _) if now < from => wait(Some(from)),
            (Stage::Unrun(_), _) => (FrontStep::Unforwarded, offset < forwarding.recorded_until),
            (&mut Stage::Declined(declined), _) => {
                // Its redirection counts as that of a request which has just come.
                self.holds.early_bytes = 0;
                (FrontStep::Unforwarded, offset == declined)
            }
            (Stage::Answered(answer, last), reusable)
                if let Some(request) = forwarding.requests.pop_front() =>
            {
                let reply = next_reply(answer, last, request);
                let step = self.pass_reply_on(request, (slot, input, reply), since, runner, node);
                (
                    step,
                    !forwarding.requests.is_empty() || (reusable.is_some() && (reply[0] != b'-')),
                )
            }
            (Stage::Answered(answer, _), Some(read))
                if offset + read.bytes.len() as u64 <= read.arrived_until =>
            {
                if input.starts_with(&read.bytes) {
                    let reply = (slot, input, &answer.replies[..]);
                    (self.pass_reply_on(read.request, reply, since, runner, node), true)
                } else {
                    // Any other request may write the key, or change the session.
                    let other = runner.engine.forwardable(self.client, input);
                    (FrontStep::Unforwarded, other.is_some_and(|it| it.slot != slot))
                }
            }
            (Stage::Answered(..), _) => (FrontStep::Unforwarded, false),
        };
        self.forwarding = is_kept.then_some(forwarding);
        step
    }

    fn pass_reply_on(
        &mut self,
        ForwardedRequest { name, length: consumed, is_write, .. }: ForwardedRequest,
        (slot, input, reply): (HashSlot, &[u8], &[u8]),
        since: MonoTime,
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> FrontStep {
        let (before, now) = (self.replies.len(), node.txn_options.now);
        runner.engine.answer_forwarded(
            self.client,
            (name, reply),
            node.unix_us,
            self.replies.tail_mut(),
        );
        runner.fronts.record_answer(slot, reply.len());
        let error = reply.strip_prefix(b"-");
        if let Some(error) = error.filter(|_| self.replies.len() == before) {
            // Only the end of its connection can tell a client whose replies are off that a write may be missing.
            let is_missing = commands::leaves_no_receipt(error) || error.starts_with(b"UNCERTAIN");
            if is_write && is_missing {
                self.state = ClientState::Closing;
                return FrontStep::Stopped;
            }
        } else if error.is_some() {
            let errors =
                self.guard.errors_that_reorder(&Default::default(), consumed < input.len());
            self.replies.hide_error(reply.len(), errors);
            if !self.input.has_served_request && (consumed < input.len()) {
                self.prevent_resend(before, runner);
            }
        }
        let step = StepResult::Answered { consumed };
        self.charge_wait(input.len(), since, now);
        // The owner counts the writes.
        self.finish_reply(
            Answer { step, input, before, since, has_used_keys: !is_write },
            None,
            runner,
            now,
        );
        self.input.has_served_request = true;
        self.holds.handle_step(step, false, input.len(), now);
        self.state = ClientState::Idle;
        FrontStep::Answered(consumed)
    }
}

impl Forwarding {
    /// Leaves [`Stage::Answered`] if the first request, which is at `offset`, has not run.
    fn settle_unrun(&mut self, offset: u64, now: MonoTime) {
        let (Stage::Answered(answer, last), Some(request)) = (&self.stage, self.requests.front())
        else {
            return;
        };
        if request.is_copy || (last.end < answer.replies.len()) {
            return;
        }
        self.stage = match answer.outcome {
            BatchOutcome::Lost | BatchOutcome::Unrun(BatchEnd::Closed) => return,
            BatchOutcome::Unrun(BatchEnd::Declined) => Stage::Declined(offset),
            BatchOutcome::Unrun(BatchEnd::Stopped) if last.end == 0 => {
                Stage::Unrun(now + RETRY_DELAY)
            }
            BatchOutcome::Unrun(BatchEnd::Stopped | BatchEnd::Late) => Stage::Unrun(now),
        };
        self.requests.clear();
    }
}

/// The reply to a `request` that may have run. It follows the `last` one, and takes its place.
fn next_reply<'a>(
    answer: &'a BatchAnswer,
    last: &mut Range<usize>,
    request: ForwardedRequest,
) -> &'a [u8] {
    if !request.is_copy {
        let length = ReplyFramer::default().next(&answer.replies[last.end..]).ok().flatten();
        *last = last.end..last.end + length.unwrap_or(0);
    }
    match &answer.replies[last.clone()] {
        [] if request.is_write => {
            reach(RarePath::ForwardedWriteUncertain);
            UNCERTAIN_ERROR
        }
        [] => UNCONFIRMED_FINAL_ERROR,
        reply => reply,
    }
}
