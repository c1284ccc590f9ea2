//! One connection's requests for a slot that has [fronts](crate::fronts): whether each is forwarded, or its client sent
//! to a better node, and how the owner's replies reach the client.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use client_guard::{Fingerprint, Habit, MIN_PATIENCE};
use cluster::{ClientHost, HashSlot, LaneRoute, MemberState, MonoTime, NodeId};
use commands::{Forwardable, SecondRun, StepResult};
use probes::{RarePath, reach};
use resp::ReplyFramer;

use super::attempt::Answer;
use super::{ClientState, RequestPipeline};
use crate::clients::host::{FrontRoute, NodeContext};
use crate::clients::replies::{UNCERTAIN_ERROR, UNCONFIRMED_FINAL_ERROR};
use crate::clients::{RequestRunner, StopPhase, WakeCondition};
use crate::fronts::{BatchAnswer, BatchId, BatchOutcome, NewBatch};
use crate::transport::BatchEnd;

/// A batch takes no more requests once it has so many, or so many bytes.
const MAX_BATCH_REQUESTS: usize = 128;
const MAX_BATCH_BYTES: usize = 32 << 10;
/// How soon requests that the owner has not run are forwarded again. The slot may be moving.
const RETRY_DELAY: Duration = Duration::from_millis(2);
/// Once one request has been redirected, so are the connection's later ones for that slot, which keeps their order.
/// That ends after this long, since a client that has not moved by then gains nothing.
const STEERING_TIME: Duration = Duration::from_millis(300);
/// The next request then runs only so long after the last redirection, so that it does not overtake that request.
const STEERING_GAP: Duration = Duration::from_millis(50);
/// A connection is steered once in this time at most.
const STEERING_INTERVAL: Duration = Duration::from_secs(5);

/// The last time that a connection was told to move.
#[derive(Clone, Copy)]
pub struct Steering {
    slot: HashSlot,
    began_at: MonoTime,
    latest_at: MonoTime,
}

/// The requests at the start of a connection's input that have been forwarded.
pub struct Forwarding {
    slot: HashSlot,
    /// Those that have yet to be answered.
    requests: VecDeque<Forwardable>,
    stage: Stage,
    /// The guard against repeats has been told of the writes before this offset in the connection's input.
    recorded_until: u64,
    /// Set if the batch is one read, which also answers its copies.
    reusable: Option<ReusableRead>,
}

/// The batch has left after all the input up to an offset had arrived. So its reply answers each equal read in that
/// input, unless something lies between the two that could tell.
struct ReusableRead {
    request: Vec<u8>,
    name: &'static str,
    arrived_until: u64,
}

enum Stage {
    Sent(BatchId),
    /// So many bytes of the replies have been passed on.
    Answered(Arc<BatchAnswer>, usize),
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
            forwarding.stage = Stage::Answered(answer.clone(), 0);
        }
    }

    /// The memory that forwarded requests and their replies take.
    #[inline]
    pub fn forwarded_bytes(&self) -> usize {
        match self.forwarding.as_deref() {
            None => 0,
            Some(Forwarding { stage: Stage::Answered(answer, _), .. }) => {
                answer.replies.len() / Arc::strong_count(answer)
            }
            Some(Forwarding { requests, .. }) => requests.iter().map(|it| 2 * it.length).sum(),
        }
    }

    /// Decides what an attempt at the first request does about fronts.
    #[cold]
    pub(super) fn front_route(
        &mut self,
        input: &[u8],
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> FrontRoute {
        let (Some(host), Some(map)) = (runner.engine.client_host(self.client), node.map) else {
            return FrontRoute::Usual;
        };
        if self.is_scanning || (runner.stop_phase != StopPhase::Serving) {
            return FrontRoute::Usual;
        }
        let is_declined = self.forwarding.as_ref().is_some_and(
            |it| matches!(it.stage, Stage::Declined(offset) if offset == self.input.consumed_bytes),
        );
        let request = runner.engine.forwardable(self.client, input).filter(|_| !is_declined);
        let Some(request) = request else { return FrontRoute::Direct(host) };
        if !runner.fronts.has(request.slot) {
            return FrontRoute::Usual;
        }
        if let Some(route) = self.steer(&request, (input, host), runner, node) {
            return route;
        }
        let lane = map.lane_of(request.slot);
        let can_take = |owner: NodeId| {
            (owner != node.id)
                && (map.members[&owner].state == MemberState::Up)
                && node.lanes.outbox().is_reachable(owner)
        };
        match map.route(lane) {
            LaneRoute::Owner(owner) if owner == node.id => FrontRoute::Counted(request.slot),
            LaneRoute::Owner(owner) if can_take(owner) && (self.holds.overdue_bytes == 0) => {
                FrontRoute::Forward { is_write: request.is_write() }
            }
            _ => FrontRoute::Usual,
        }
    }

    fn steer(
        &mut self,
        request: &Forwardable,
        (input, host): (&[u8], ClientHost),
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> Option<FrontRoute> {
        let now = node.txn_options.now;
        let last = self.steering.filter(|it| now - it.began_at < STEERING_INTERVAL);
        let better_node = |runner: &RequestRunner| {
            let has_replies = runner.engine.has_replies_on(self.client);
            runner.fronts.better_node(request, (host, node.id), now).filter(|_| has_replies)
        };
        match last {
            Some(last) if last.slot != request.slot => None,
            Some(last) => {
                match (now - last.began_at < STEERING_TIME).then(|| better_node(runner)).flatten() {
                    Some(to) => {
                        self.steering = Some(Steering { latest_at: now, ..last });
                        Some(FrontRoute::Steer(to))
                    }
                    None => Some(last.latest_at + STEERING_GAP)
                        .filter(|it| now < *it)
                        .map(FrontRoute::Wait),
                }
            }
            None if request.is_write() || self.wait().is_some() => None,
            None => {
                let to = better_node(runner)?;
                if !self.follows_redirection(request, input, runner)
                    || !runner.fronts.begin_steering(request, host)
                {
                    return None;
                }
                reach(RarePath::ClientSteered);
                self.steering =
                    Some(Steering { slot: request.slot, began_at: now, latest_at: now });
                Some(FrontRoute::Steer(to))
            }
        }
    }

    /// Whether the client's library would hide a redirection of the `first` request from its application. Every library
    /// does for a lone request, and most do for a pipeline that is redirected whole.
    fn follows_redirection(
        &self,
        first: &Forwardable,
        input: &[u8],
        runner: &mut RequestRunner,
    ) -> bool {
        let library = runner.engine.library(self.client);
        if Habit::RedirectsEachOfPipeline.is_of(library) {
            return true;
        }
        let most = if Habit::RepeatsWithoutAsking.is_of(library) { 1 } else { MAX_BATCH_REQUESTS };
        let (mut used, mut count) = (first.length, 1);
        while (used < input.len()) && (count < most) {
            match runner.engine.forwardable(self.client, &input[used..]) {
                Some(next) if next.slot == first.slot => used += next.length,
                _ => return false,
            }
            count += 1;
        }
        (self.input.consumed_bytes == self.input.drained_bytes)
            && ((used == input.len()) || (count == MAX_BATCH_REQUESTS))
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
        let (mut requests, mut used) = (VecDeque::from([first]), first.length);
        let (mut has_write, mut is_shareable) = (first.is_write(), first.is_shareable);
        let mut are_all_equal = true;
        while may_add
            && (requests.len() < MAX_BATCH_REQUESTS)
            && (used < MAX_BATCH_BYTES)
            && let Some(next) =
                engine.forwardable(self.client, &input[used..]).filter(|it| it.slot == slot)
        {
            are_all_equal &= input[used..][..next.length] == input[..first.length];
            has_write |= next.is_write();
            is_shareable &= next.is_shareable;
            used += next.length;
            requests.push_back(next);
        }
        let reusable = (is_shareable && are_all_equal).then(|| {
            requests.truncate(1);
            used = first.length;
            let arrived_until = start + input.len() as u64;
            ReusableRead { request: input[..used].to_vec(), name: first.name, arrived_until }
        });

        // The client may time out and send a write again before the owner has answered.
        let recorded_until = self.forwarding.as_ref().map_or(0, |it| it.recorded_until);
        let (mut offset, is_kept) = (0, self.guard.applied.is_kept());
        for request in requests.iter().take_while(|_| has_write && is_kept) {
            let bytes = &input[offset..][..request.length];
            if request.is_write()
                && !request.has_ticket
                && (start + offset as u64 >= recorded_until)
            {
                let counts = request.second_run == SecondRun::Differs;
                self.guard.applied.record(Fingerprint::of_request(bytes), slot, counts);
            }
            offset += request.length;
        }
        if has_write {
            reach(RarePath::WriteForwarded);
            self.progress.handle_write();
        }

        let (owner, login) = (map.owner(lane).node, engine.begin_forwarding(self.client));
        let new = NewBatch { owner, login, requests: &input[..used], has_write, is_shareable };
        let stage = Stage::Sent(runner.fronts.batches.board(self.id, new));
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
        let has_left = runner.stop_phase >= StopPhase::Leaving;
        let has_write = || forwarding.requests.iter().any(Forwardable::is_write);
        if matches!(forwarding.stage, Stage::Sent(_)) && has_left && has_write() {
            let answer = BatchAnswer { replies: Vec::new(), outcome: BatchOutcome::Lost };
            forwarding.stage = Stage::Answered(answer.into(), 0);
        }
        let wait = |until| {
            let wait = match node.map {
                Some(map) => WakeCondition::on(map.lane_of(slot), until),
                None => WakeCondition::on_any_lane(until),
            };
            ClientState::Waiting { since, wait }
        };
        let (step, is_kept) = match (&mut forwarding.stage, forwarding.requests.front().copied()) {
            // Reads are given up when they are overdue, and then redirected. Writes may have run.
            (Stage::Sent(_), _)
                if (has_left || (self.holds.overdue_bytes > 0))
                    && !forwarding.requests.iter().any(Forwardable::is_write) =>
            {
                (FrontStep::Unforwarded, false)
            }
            (Stage::Sent(_), _) => {
                self.state = wait(None);
                (FrontStep::Stopped, true)
            }
            (&mut Stage::Unrun(from), _) if now < from => {
                self.state = wait(Some(from));
                (FrontStep::Stopped, true)
            }
            (Stage::Unrun(_) | Stage::Declined(_), _) => {
                (FrontStep::Unforwarded, offset < forwarding.recorded_until)
            }
            (Stage::Answered(answer, used), Some(request)) => {
                let replies = &answer.replies[*used..];
                let reply = match (ReplyFramer::default().next(replies), answer.outcome) {
                    (Ok(Some(length)), _) => {
                        *used += length;
                        Ok(&replies[..length])
                    }
                    (_, BatchOutcome::Lost | BatchOutcome::Unrun(BatchEnd::Closed)) => {
                        reach(RarePath::ForwardedWriteUncertain);
                        Ok(if request.is_write() {
                            UNCERTAIN_ERROR
                        } else {
                            UNCONFIRMED_FINAL_ERROR
                        })
                    }
                    (_, BatchOutcome::Unrun(BatchEnd::Declined)) => Err(Stage::Declined(offset)),
                    // The round trip is too long for any stamp to arrive in time.
                    (_, BatchOutcome::Unrun(BatchEnd::Late)) if now - since >= 2 * MIN_PATIENCE => {
                        Err(Stage::Declined(offset))
                    }
                    (_, BatchOutcome::Unrun(BatchEnd::Stopped)) if *used == 0 => {
                        Err(Stage::Unrun(now + RETRY_DELAY))
                    }
                    (_, BatchOutcome::Unrun(_)) => Err(Stage::Unrun(now)),
                };
                match reply {
                    Ok(reply) => {
                        let forwarded = (request.name, request.length, request.is_write());
                        let step = self.pass_reply_on(
                            forwarded,
                            (slot, input, reply),
                            since,
                            runner,
                            node,
                        );
                        forwarding.requests.pop_front();
                        let arrived_until =
                            forwarding.reusable.as_ref().map_or(0, |it| it.arrived_until);
                        let is_reusable = (offset + (request.length as u64) < arrived_until)
                            && (reply[0] != b'-');
                        (step, !forwarding.requests.is_empty() || is_reusable)
                    }
                    Err(stage) => {
                        if let Stage::Declined(_) = stage {
                            // Its redirection counts as that of a request which has just come.
                            self.holds.early_bytes = 0;
                        }
                        forwarding.stage = stage;
                        forwarding.requests.clear();
                        self.forwarding = Some(forwarding);
                        return self.step_forwarded(input, since, runner, node);
                    }
                }
            }
            (Stage::Answered(answer, _), None) => {
                let read = forwarding.reusable.as_ref().expect("nothing else is kept");
                let (length, end) = (read.request.len(), offset + read.request.len() as u64);
                if input.starts_with(&read.request) && (end <= read.arrived_until) {
                    let reply = (slot, input, &answer.replies[..]);
                    let step =
                        self.pass_reply_on((read.name, length, false), reply, since, runner, node);
                    (step, end < read.arrived_until)
                } else {
                    // Any other request may write the key, or change the session.
                    let other = runner.engine.forwardable(self.client, input);
                    let is_elsewhere = other.is_some_and(|it| it.slot != slot);
                    (FrontStep::Unforwarded, is_elsewhere && (end < read.arrived_until))
                }
            }
        };
        self.forwarding = is_kept.then_some(forwarding);
        step
    }

    fn pass_reply_on(
        &mut self,
        (name, consumed, is_write): (&'static str, usize, bool),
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
