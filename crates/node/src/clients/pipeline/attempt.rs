//! The general way: one attempt at a request, and all that follows from its outcome.

use client_guard::{GuardedRequest, InputPosition};
use cluster::MonoTime;
use commands::{SecondRun, StepResult};

use super::step::Turn;
use super::{ClientState, RequestPipeline};
use crate::clients::host::{AttemptOutcome, AttemptTerms, FrontRoute, NodeContext, RequestAttempt};
use crate::clients::overload::AdmissionCheck;
use crate::clients::{RequestRunner, StopPhase, WaitReason};

/// A request whose reply has been written.
pub struct Answer<'a> {
    pub step: StepResult,
    /// The connection's input, which begins with the request.
    pub input: &'a [u8],
    /// How many bytes the connection's replies had before this one.
    pub before: usize,
    pub since: MonoTime,
    pub has_used_keys: bool,
}

impl RequestPipeline {
    /// Runs the first request, if it can, and returns its length.
    #[inline]
    pub(super) fn step_in_full(
        &mut self,
        input: &[u8],
        mut turn: Turn,
        runner: &mut RequestRunner,
        node: &mut NodeContext<'_>,
    ) -> Option<usize> {
        let (before, now) = (self.replies.len(), node.txn_options.now);
        let request = self.guarded_request(input, &turn, runner, node);
        let mut terms = self.terms(&turn, runner, now);
        if runner.fronts.is_active() {
            terms.front_route = self.front_route(input, runner, node);
        }
        let is_behind_gates = self.may_meet_stuck_lane(runner);
        let (out, held_gates) = self.replies.tail_and_gates();
        let mut attempt = RequestAttempt {
            node,
            stats: &mut runner.stats,
            gates: &mut runner.gates,
            held_gates: is_behind_gates.then_some(held_gates),
            backlogged: &runner.backlogged,
            stuck_lanes: &runner.stuck_lanes,
            messaging: &mut runner.messaging,
            fronts: &mut runner.fronts,
            stop_phase: runner.stop_phase,
            admission: turn.check.as_mut().map(|check| (&runner.admission, check)),
            node_guard: &mut runner.guard,
            guard: &mut self.guard,
            request,
            terms,
            outcome: AttemptOutcome::default(),
        };
        let step = runner.engine.step(self.client, input, &mut attempt, out);
        let RequestAttempt { request, terms, outcome, .. } = attempt;
        self.holds.early_bytes = terms.early_bytes;
        match terms.front_route {
            FrontRoute::Forward if outcome.is_forwarded && (step == StepResult::Waiting) => {
                self.forward(input, runner, node)
            }
            FrontRoute::Direct(host) if let Some(slot) = request.slot => {
                runner.fronts.handle_direct_request(slot, host, now)
            }
            FrontRoute::Counted(slot) if outcome.has_used_keys => {
                runner.fronts.record_answer(slot, self.replies.len() - before)
            }
            _ => {}
        }

        let step = self.tell_guards(step, (&request, input), before, runner, now);
        self.gate_reply(&outcome, before, runner, node);
        if let StepResult::Answered { consumed } = step {
            // A library may put requests of its own, which have no keys, ahead of the program's first. It would try a
            // `WATCH` again too, until a redirect met its last try and was taken for success.
            if request.is_watch() || (!self.input.has_served_request && (consumed < input.len())) {
                self.prevent_resend(before, runner);
            }
            if request.is_watch() {
                self.replies.handle_watch(before, runner.engine.has_lone_watch(self.client));
            }
            self.charge_wait(input.len(), turn.since, now);
        }
        if let StepResult::Answered { .. } | StepResult::Close = step {
            let has_used_keys = outcome.has_used_keys;
            let answer = Answer { step, input, before, since: turn.since, has_used_keys };
            self.finish_reply(answer, turn.check.as_ref(), runner, now);
        }
        self.state = self.state_after(step, &outcome, &turn, runner, node);
        self.note_holds(step, &outcome, input.len(), runner, now);
        if let StepResult::Answered { consumed } = step { Some(consumed) } else { None }
    }

    /// What the guards know of the first request before it runs.
    #[inline(always)]
    fn guarded_request<'a>(
        &mut self,
        input: &'a [u8],
        turn: &Turn,
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> GuardedRequest<'a> {
        let engine = &mut runner.engine;
        if !self.guard.recency.is_plain() {
            self.guard.recency.handle_library(engine.library(self.client));
        }
        // Without probes, only a hangup shows that a client has given up. A probe's time must have been up before the
        // last look at the sockets, or its answer could be unseen.
        let may_be_abandoned = self.guard.presence.is_in_doubt(node.last_turn_at)
            && (self.guard.has_hung_up() || node.can_probe)
            && engine.may_write_next(self.client, input);
        let depends_on_earlier_writes = self.guard.applied.has_refused_repeat()
            && (engine.second_run_of(self.client, input) == SecondRun::Differs);
        GuardedRequest {
            input,
            position: InputPosition {
                start: self.input.consumed_bytes,
                received: self.input.consumed_bytes + input.len() as u64,
                drained: self.input.drained_bytes,
            },
            may_be_abandoned,
            depends_on_earlier_writes,
            is_prompt: turn.is_prompt,
            ..GuardedRequest::default()
        }
    }

    #[inline(always)]
    fn terms(&self, turn: &Turn, runner: &RequestRunner, now: MonoTime) -> AttemptTerms {
        let holds = &self.holds;
        AttemptTerms {
            is_overdue: (holds.overdue_bytes > 0) || (runner.stop_phase == StopPhase::Redirecting),
            arrived: if holds.early_bytes > 0 { holds.early_at } else { now },
            early_bytes: holds.early_bytes,
            look_back: self.look_back(),
            allowance_us: turn.allowance_us,
            is_ahead_of_queue: turn.is_ahead_of_queue,
            follows_served_request: self.input.has_served_request,
            front_route: FrontRoute::Usual,
        }
    }

    /// Tells the guards what became of the request that `input` begins with. The replies had so many bytes `before` it.
    /// Returns the step's result, which they may turn into a close.
    #[inline(always)]
    fn tell_guards(
        &mut self,
        step: StepResult,
        (request, input): (&GuardedRequest<'_>, &[u8]),
        before: usize,
        runner: &mut RequestRunner,
        now: MonoTime,
    ) -> StepResult {
        let RequestRunner { engine, gates, .. } = runner;
        let is_answered = matches!(step, StepResult::Answered { .. });
        let reply_bytes = self.replies.len() - before;
        // A client whose replies are off does not time out.
        if self.guard.applied.is_kept() && !request.has_ticket && is_answered && (reply_bytes > 0) {
            let second_run = engine.second_run_of(self.client, input);
            if second_run != SecondRun::Reads {
                let has_written = gates.iter().any(|gate| gate.wrote);
                self.guard.record_write(request, has_written && (second_run == SecondRun::Differs));
            }
        }
        if request.awaits_probe {
            let probe = self.guard.presence.request_probe(now);
            runner.probes.extend(probe.map(|probe| (self.id, probe)));
        }
        if request.is_watch() {
            self.guard.prompts.handle_watch(now);
            // A watch writes only its mark, so if that is not saved, it may simply be sent again.
            gates.iter_mut().for_each(|gate| gate.wrote = false);
        }
        // The engine refuses some requests by itself, as when the node has no map.
        let has_hidden_refusal =
            is_answered && (reply_bytes == 0) && engine.take_withheld_refusal(self.client);
        if !request.is_turned_away && !has_hidden_refusal {
            return step;
        }
        runner.guard.turned_away_at = now;
        let errors = self.guard.errors_that_reorder(request, request.input.len() < input.len());
        self.replies.hide_error(reply_bytes, errors);
        // Only the end of its connection can tell a client whose replies are off that its writes no longer run.
        let is_unheard = is_answered
            && (reply_bytes == 0)
            && (engine.is_queueing(self.client)
                || engine.second_run_of(self.client, input) != SecondRun::Reads);
        if is_unheard { StepResult::Close } else { step }
    }

    /// Has the running request's reply wait for what its transactions saw and did, and for its messages.
    #[inline(always)]
    fn gate_reply(
        &mut self,
        outcome: &AttemptOutcome,
        before: usize,
        runner: &mut RequestRunner,
        node: &mut NodeContext<'_>,
    ) {
        match outcome.wait {
            Some(wait) if wait.reason == WaitReason::Followers => {
                _ = runner.backlogged.insert(wait.lane)
            }
            Some(wait) if (wait.reason == WaitReason::Keys) && runner.engine.take_new_place() => {
                self.place_gate = runner.gates.last().copied().map(Box::new);
            }
            _ => {}
        }
        runner.gates.drain(..).for_each(|gate| self.replies.add_gate(gate));
        // A long request that is sent on has written only a draft, and must not be called uncertain for that.
        if !self.guard.redirects.is_empty() && self.replies.is_redirect_since(before) {
            self.replies.forget_current_request();
        }
        if !runner.engine.pubsub_actions().is_empty() {
            let now = node.txn_options.now;
            runner.handle_pubsub_actions(self.id, self.client, &mut self.replies, node.lanes, now);
        }
    }

    /// Counts the wait of a request that has been answered against the rest of its pipeline. Backpressure and decoding
    /// may hold up each request of a long pipeline, which must still advance.
    #[inline(always)]
    pub(super) fn charge_wait(&mut self, input_bytes: usize, since: MonoTime, now: MonoTime) {
        let Some(reason) = self.wait_reason() else { return };
        if !reason.is_backpressure() {
            self.holds.waited += now - since;
            let offsets = self.input.consumed_bytes..self.input.consumed_bytes + input_bytes as u64;
            self.holds.budget.handle_wait(offsets, now - since);
        }
    }

    #[inline(always)]
    fn state_after(
        &mut self,
        step: StepResult,
        outcome: &AttemptOutcome,
        turn: &Turn,
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> ClientState {
        match step {
            StepResult::Incomplete | StepResult::Answered { .. } => ClientState::Idle,
            StepResult::Waiting if turn.check.as_ref().is_some_and(AdmissionCheck::is_held) => {
                runner.admission.hold(self.id);
                ClientState::Paced
            }
            StepResult::Waiting => {
                let wait = outcome.wait.expect("only the node makes a request wait");
                ClientState::Waiting { since: turn.since, wait }
            }
            StepResult::Yielded if let Some(cost_us) = outcome.deferred_cost_us => {
                self.defer(cost_us, runner)
            }
            StepResult::Yielded => {
                self.replies.forget_open_read_gates(node.lanes);
                ClientState::Yielded
            }
            StepResult::Close => ClientState::Closing,
        }
    }

    /// Notes what an attempt means for the next one, and for the requests behind it.
    #[inline(always)]
    fn note_holds(
        &mut self,
        step: StepResult,
        outcome: &AttemptOutcome,
        input_bytes: usize,
        runner: &RequestRunner,
        now: MonoTime,
    ) {
        self.is_scanning = matches!(step, StepResult::Waiting | StepResult::Yielded)
            && runner.engine.is_scanning(self.client);
        let lost_its_turn = (step == StepResult::Yielded)
            && (!self.is_scanning || (self.state == ClientState::Deferred));
        self.holds.handle_step(step, lost_its_turn, input_bytes, now);
        match outcome.wait.filter(|_| step == StepResult::Waiting).map(|wait| wait.reason) {
            Some(WaitReason::Pause) => _ = self.holds.paused_since.get_or_insert(now),
            Some(WaitReason::Keys) => {
                self.holds.handle_block();
                self.replies.forget_current_request();
            }
            _ => {}
        }
    }

    /// Keeps the running request's reply from making its client send the whole pipeline again. The replies had so many
    /// bytes `before` it.
    #[inline]
    pub(super) fn prevent_resend(&mut self, before: usize, runner: &RequestRunner) {
        // A transaction is all or nothing, so it may well be sent again.
        if let Some(errors) = self.guard.errors_that_repeat_pipeline()
            && !runner.engine.is_queueing(self.client)
        {
            self.replies.prevent_resend(self.replies.len() - before, errors);
        }
    }

    /// Queues the reply that has just been written, and counts its request.
    #[inline(always)]
    pub(super) fn finish_reply(
        &mut self,
        Answer { step, input, before, since, has_used_keys }: Answer<'_>,
        check: Option<&AdmissionCheck>,
        runner: &mut RequestRunner,
        now: MonoTime,
    ) {
        self.unread_since = None;
        self.holds.paused_since = None;
        self.input.has_served_request |= has_used_keys;
        let reply_bytes = self.replies.len() - before;
        let is_held = self.replies.finish(reply_bytes, since);
        if let (Some(check), StepResult::Answered { consumed }) = (check, step) {
            check.report(&mut runner.admission, consumed, reply_bytes);
            if consumed == input.len() {
                runner.admission.handle_drained(self.id, self.has_unread_input);
            }
        }
        self.guard.hung_up_at = self.guard.hung_up_at.map(|_| now);
        if is_held {
            self.progress.handle_write();
        }
        if has_used_keys && !is_held {
            runner.stats.record_immediate_read(now - since);
        }
    }
}
