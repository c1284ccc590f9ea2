//! Whether a connection's first request may be tried now, and by which way.

use cluster::MonoTime;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use commands::StepResult;
use probes::{RarePath, reach};

use super::attempt::Answer;
use super::forwarded::FrontStep;
use super::{ClientState, RequestPipeline};
use crate::clients::host::NodeContext;
use crate::clients::lone_read::LoneReadAttempt;
use crate::clients::overload::AdmissionCheck;
use crate::clients::{RequestRunner, StopPhase, WakeCondition};

/// The most replies that one connection has waiting for the parities.
const MAX_HELD_REPLIES: usize = 1024;

/// A request's turn to be tried.
pub struct Turn {
    /// The time from which its deadlines count.
    pub since: MonoTime,
    /// How long it may be expected to take without going to the fair queue.
    pub allowance_us: u64,
    /// Whether it is deferred if it proves costly as it runs.
    pub is_ahead_of_queue: bool,
    /// Whether it gets `ASK`, to have its client refresh the map.
    pub is_prompt: bool,
    /// `None` while the node keeps up with its clients.
    pub check: Option<AdmissionCheck>,
}

impl RequestPipeline {
    /// Runs the first request, if it can, and returns its length.
    #[inline]
    pub(super) fn step(
        &mut self,
        input: &[u8],
        allowance_us: u64,
        reads_clock: bool,
        runner: &mut RequestRunner,
        node: &mut NodeContext<'_>,
    ) -> Option<usize> {
        if input.is_empty() {
            self.handle_input_drained(runner);
            return None;
        }
        if let Some(state) = self.reason_to_stop(reads_clock, runner) {
            self.state = state;
            return None;
        }
        let since = self.review_wait(input.len(), node);
        if self.forwarding.is_some() {
            match self.step_forwarded(input, since, runner, node) {
                FrontStep::Answered(consumed) => return Some(consumed),
                FrontStep::Stopped => return None,
                FrontStep::Unforwarded => {}
            }
        }
        if self.place_gate.is_some()
            && let Some(wait) = self.await_place(runner, node)
        {
            self.state = ClientState::Waiting { since, wait };
            return None;
        }
        // A request that has waited keeps its place in line, and its deadline.
        let has_waited = self.wait().is_some() || (self.holds.overdue_bytes > 0);
        if (allowance_us == 0) && !has_waited {
            self.state = self.defer(0, runner);
            return None;
        }

        self.queue_own_pushes(runner, node);
        let mut check = self.admission_check(has_waited, runner);
        let is_prompt = self.check_prompt_is_due(input, runner, node);
        if !is_prompt
            && let Some(consumed) = self.step_lone_read(input, has_waited, &mut check, runner, node)
        {
            return Some(consumed);
        }
        let turn = Turn {
            since,
            allowance_us: if has_waited { u64::MAX } else { allowance_us },
            is_ahead_of_queue: (allowance_us != u64::MAX) && !self.may_run_many_times(node),
            is_prompt,
            check,
        };
        self.step_in_full(input, turn, runner, node)
    }

    /// The connection's state, if none of its requests may be tried now.
    #[inline]
    fn reason_to_stop(&self, reads_clock: bool, runner: &mut RequestRunner) -> Option<ClientState> {
        match runner.stop_phase {
            StopPhase::Serving
            | StopPhase::EndingWatches
            | StopPhase::Lingering
            | StopPhase::Redirecting => {}
            StopPhase::HandingOver | StopPhase::Finishing | StopPhase::Leaving => {
                return Some(ClientState::Stopping);
            }
            StopPhase::Closing => return Some(ClientState::Closing),
        }
        let is_output_full = self.replies.len() > runner.reply_bytes()
            || self.replies.held_count() >= MAX_HELD_REPLIES
            || self.replies.is_paused();
        if is_output_full && self.wait().is_none() {
            return Some(ClientState::OutputFull);
        }
        if reads_clock && runner.is_out_of_time() && self.wait().is_none() {
            reach(RarePath::SliceSpent);
            return Some(ClientState::Yielded);
        }
        None
    }

    /// Notes whether the first request has waited for as long as it may, and returns when its deadlines began.
    #[inline]
    fn review_wait(&mut self, input_bytes: usize, node: &NodeContext<'_>) -> MonoTime {
        let now = node.txn_options.now;
        let is_untimed = self.wait_reason().is_some_and(|reason| !reason.has_deadline());
        let since = self.waiting_since().filter(|_| !is_untimed);
        let since =
            since.unwrap_or_else(|| self.holds.budget.start_of(self.input.consumed_bytes, now));
        if is_untimed || self.is_scanning {
            self.guard.applied.restart_clock(now);
            if self.is_slow_by_design() {
                self.guard.presence.excuse_wait(now);
            }
        }
        if self.wait().is_some()
            && (now - since >= REQUEST_HOLD_TIMEOUT || self.guard.applied.is_overdue(now))
        {
            reach(RarePath::RequestOverdue);
            self.holds.overdue_bytes = input_bytes;
            self.holds.has_outwaited_map = node.map.is_none();
        } else if self.holds.has_outwaited_map && node.map.is_none() {
            self.holds.overdue_bytes = input_bytes;
        }
        since
    }

    /// What a blocked reader waits for, if its lane has left with the writes from which it took its ids. The lane's
    /// parities are about to say whether they have those.
    #[cold]
    fn await_place(
        &mut self,
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> Option<WakeCondition> {
        let gate = self.settle_place(&mut runner.engine, node.lanes)?;
        if node.lanes.generation(gate.lane).is_some() {
            return None;
        }
        if (self.holds.overdue_bytes == 0) && (runner.stop_phase < StopPhase::Leaving) {
            return Some(WakeCondition::on(gate.lane, None));
        }
        runner.engine.forget_place(self.client);
        None
    }

    /// A lapse of the lease wakes a whole crowd at once, so a costly request still goes back to the fair queue, even if
    /// it is overdue by its turn. One that waits for pages, room or followers does not: it may have to run many times,
    /// and would get a new deadline each time.
    fn may_run_many_times(&self, node: &NodeContext<'_>) -> bool {
        self.wait()
            .is_some_and(|wait| wait.reason.is_backpressure() || node.lanes.lacks_pages(wait.lane))
    }

    /// A scan that has begun must not be left half done, and a stopping node must end its pipelines.
    #[inline]
    fn admission_check(&self, has_waited: bool, runner: &RequestRunner) -> Option<AdmissionCheck> {
        let is_judged = runner.admission.is_engaged()
            && !self.is_scanning
            && !runner.engine.is_blocked(self.client)
            && runner.stop_phase == StopPhase::Serving;
        is_judged.then(|| AdmissionCheck::new(self.id, has_waited))
    }

    /// Answers the first request by the short way, if it is a lone read and nothing is [unusual](commands::Unusual).
    /// Returns its length.
    #[inline(never)]
    fn step_lone_read(
        &mut self,
        input: &[u8],
        has_waited: bool,
        check: &mut Option<AdmissionCheck>,
        runner: &mut RequestRunner,
        node: &mut NodeContext<'_>,
    ) -> Option<usize> {
        if !probes::takes_shortcuts() || self.may_meet_stuck_lane(runner) {
            return None;
        }
        let (before, now) = (self.replies.len(), node.txn_options.now);
        let mut attempt = LoneReadAttempt {
            node,
            admission: check.as_mut().map(|check| (&runner.admission, check)),
            offset: self.input.consumed_bytes,
            look_back: self.look_back(),
            guard: &self.guard,
            is_delayed: has_waited || (self.holds.early_bytes > 0),
            gate: None,
        };
        let out = self.replies.tail_mut();
        let consumed = runner.engine.step_lone_read(self.client, input, &mut attempt, out)?;
        if consumed < input.len() {
            self.replies.prefetch_room(before);
        }
        if let Some(gate) = attempt.gate {
            self.replies.add_gate(gate);
            // The reply becomes an error if its gate fails.
            if !self.input.has_served_request && consumed < input.len() {
                self.prevent_resend(before, runner);
            }
        }
        let step = StepResult::Answered { consumed };
        let answer = Answer { step, input, before, since: now, has_used_keys: true };
        self.finish_reply(answer, check.as_ref(), runner, now);
        self.state = ClientState::Idle;
        Some(consumed)
    }
}
