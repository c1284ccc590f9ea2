//! One connection's reads that a [front](crate::fronts) has forwarded, and how the owner's replies reach the client.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cluster::{HashSlot, MonoTime};
use commands::{Forwardable, StepResult};
use resp::ReplyFramer;

use super::attempt::Answer;
use super::{ClientState, RequestPipeline};
use crate::clients::host::NodeContext;
use crate::clients::{RequestRunner, StopPhase, WakeCondition};
use crate::fronts::{BatchAnswer, BatchId, NewBatch};

/// A batch takes no more requests once it has so many, or so many bytes.
const MAX_BATCH_REQUESTS: usize = 128;
const MAX_BATCH_BYTES: usize = 32 << 10;
/// Copies of a read are not sent, so a batch may stand for this many requests.
const MAX_ANSWERED_REQUESTS: usize = 4096;
/// How soon requests that the owner has not run are forwarded again. The slot may be moving, or the owner's link
/// full. The delay grows with the wait, so that a crowd does not keep a busy owner at useless work.
const RETRY_DELAY: Duration = Duration::from_millis(2);

/// The requests at the start of a connection's input that have been forwarded.
pub struct Forwarding {
    slot: HashSlot,
    /// Those that have yet to be answered.
    requests: VecDeque<ForwardedRequest>,
    stage: Stage,
}

#[derive(Clone, Copy)]
struct ForwardedRequest {
    name: &'static str,
    length: usize,
    /// Whether it is the same read as the request before it. It is then not sent, and gets that one's reply.
    is_copy: bool,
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
        let slot = first.slot;
        // Only the first request has been put to the guards, so none of them may have anything to say.
        let may_add = self.guard.recency.is_undisturbed(slot) && !engine.may_be_paused();
        let (mut requests, mut sent, mut sent_count) = (VecDeque::new(), Vec::new(), 0);
        let (mut used, mut is_shareable, mut next) = (0, true, Some(first));
        while let Some(Forwardable { name, length, is_shareable: is_plain_read, .. }) = next {
            let bytes = &input[used..][..length];
            let request = ForwardedRequest { name, length, is_copy: false };
            requests.push_back(request);
            sent.extend_from_slice(bytes);
            sent_count += 1;
            is_shareable &= is_plain_read;
            used += length;
            let has_room = |count| may_add && (count < MAX_ANSWERED_REQUESTS);
            while is_plain_read && has_room(requests.len()) && input[used..].starts_with(bytes) {
                requests.push_back(ForwardedRequest { is_copy: true, ..request });
                used += length;
            }
            let has_room = has_room(requests.len())
                && (sent_count < MAX_BATCH_REQUESTS)
                && (sent.len() < MAX_BATCH_BYTES);
            next = has_room.then(|| engine.forwardable(self.client, &input[used..])).flatten();
            next.take_if(|it| (it.slot != slot) || it.is_search);
        }
        let owner = map.owner(map.lane_of(slot)).node;
        let login = engine.begin_forwarding(self.client);
        let new = NewBatch { owner, login, requests: &sent, is_shareable };
        let stage = Stage::Sent(runner.fronts.batches.board(self.id, new));
        self.forwarding = Some(Forwarding { slot, requests, stage }.into());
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
        // Reads that are given up are then redirected.
        let is_given_up =
            (runner.stop_phase >= StopPhase::Leaving) || (self.holds.overdue_bytes > 0);
        if is_given_up && matches!(forwarding.stage, Stage::Sent(_)) {
            return FrontStep::Unforwarded;
        }
        forwarding.settle_unrun(offset, now, now - since);

        let mut wait = |until| {
            let wait = match node.map {
                Some(map) => WakeCondition::on(map.lane_of(slot), until),
                None => WakeCondition::on_any_lane(until),
            };
            self.state = ClientState::Waiting { since, wait };
            (FrontStep::Stopped, true)
        };
        let (step, is_kept) = match &mut forwarding.stage {
            Stage::Sent(_) => wait(None),
            &mut Stage::Unrun(from) if now < from => wait(Some(from)),
            Stage::Unrun(_) => (FrontStep::Unforwarded, false),
            &mut Stage::Declined(declined) => {
                // Its redirection counts as that of a request which has just come.
                self.holds.early_bytes = 0;
                (FrontStep::Unforwarded, offset == declined)
            }
            Stage::Answered(answer, last) => {
                let request = forwarding.requests.pop_front().expect("it is kept only with some");
                let reply = next_reply(answer, last, request);
                let step = self.pass_reply_on(request, (slot, input, reply), since, runner, node);
                (step, !forwarding.requests.is_empty())
            }
        };
        self.forwarding = is_kept.then_some(forwarding);
        step
    }

    fn pass_reply_on(
        &mut self,
        ForwardedRequest { name, length: consumed, .. }: ForwardedRequest,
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
        if reply.starts_with(b"-") && (self.replies.len() > before) {
            let errors =
                self.guard.errors_that_reorder(&Default::default(), consumed < input.len());
            self.replies.hide_error(reply.len(), errors);
            if !self.input.has_served_request && (consumed < input.len()) {
                self.prevent_resend(before, runner);
            }
        }
        let step = StepResult::Answered { consumed };
        // The wait is not charged to the pipeline, which may take many batches and must advance even if each is slow.
        self.finish_reply(
            Answer { step, input, before, since, has_used_keys: true },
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
    fn settle_unrun(&mut self, offset: u64, now: MonoTime, waited: Duration) {
        let (Stage::Answered(answer, last), Some(request)) = (&self.stage, self.requests.front())
        else {
            return;
        };
        if request.is_copy || (last.end < answer.replies.len()) {
            return;
        }
        self.stage = match last.end {
            _ if answer.is_declined => Stage::Declined(offset),
            0 => Stage::Unrun(now + RETRY_DELAY.max(waited / 2)),
            _ => Stage::Unrun(now),
        };
        self.requests.clear();
    }
}

/// The reply to a `request` that has run. It follows the `last` one, and takes its place.
fn next_reply<'a>(
    answer: &'a BatchAnswer,
    last: &mut Range<usize>,
    request: ForwardedRequest,
) -> &'a [u8] {
    if !request.is_copy {
        let length = ReplyFramer::default().next(&answer.replies[last.end..]).ok().flatten();
        *last = last.end..last.end + length.expect("an owner sends whole replies");
    }
    &answer.replies[last.clone()]
}
