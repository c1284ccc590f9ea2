//! Puts a request to [the guards](client_guard), with what only the node knows of its lanes.

use client_guard::{KeyedRequest, RequestNote, Verdict};
use cluster::{ClusterMap, HashSlot, LaneId};
use commands::{GuardHost, HostError, NodeView, TxnBody};
use probes::{RarePath, reach};

use super::errors::*;
use super::{FrontRoute, RequestAttempt};
use crate::clients::{StopPhase, WaitReason, WakeCondition};

impl RequestAttempt<'_, '_, '_> {
    /// Fails with the redirection that an earlier request of the pipeline got for this lane.
    #[inline]
    pub(super) fn follow_redirect(
        &mut self,
        slot: HashSlot,
        lane: LaneId,
    ) -> Result<(), HostError> {
        if self.guard.redirects.is_empty() {
            return Ok(());
        }
        let now = self.now();
        let address =
            self.guard.follow_redirect(&mut self.request, (slot, lane), self.node_guard, now);
        address.map_or(Ok(()), |address| Err(HostError::Moved(address)))
    }

    #[inline]
    pub(super) fn may_be_late(&self, lane: LaneId) -> bool {
        self.node.ownership.may_be_late(lane, self.guard.recency.stamp(), self.guard.has_hung_up())
            && !self.request.has_ticket
    }

    /// Notes that the request has not run. A lane's later requests in the pipeline follow a redirected one.
    #[cold]
    pub(super) fn turn_away(&mut self, lane: LaneId, error: HostError) -> HostError {
        self.request.is_turned_away = error != HostError::Wait;
        if let HostError::Moved(address) = &error {
            let now = self.node.txn_options.now;
            self.guard.redirects.insert(lane, address, now);
            if self.fronts.is_active() {
                let is_follower = matches!(self.terms.front_route, FrontRoute::Follow(_));
                self.guard.redirects.handle_leaving(lane, is_follower, now);
            }
        }
        error
    }

    /// `request` has been refused with `ASK`.
    pub(super) fn handle_ask(&mut self, request: KeyedRequest, lane: LaneId) {
        let (was_late, now) = (self.may_be_late(lane), self.node.txn_options.now);
        let latest = self.node.ownership.latest();
        self.guard.recency.handle_refusal(
            request,
            was_late,
            &mut self.node_guard.challenges,
            latest,
            now,
        );
    }

    /// Runs a transaction for a connection that is older than its lane's return, or has lately been.
    #[cold]
    pub(super) fn transact_in_doubt(
        &mut self,
        slot: HashSlot,
        lane: LaneId,
        work: TxnBody<'_>,
    ) -> Result<(), HostError> {
        let (request, ownership) = (self.request.keyed(slot), self.node.ownership);
        let (has_hung_up, has_ticket) = (self.guard.has_hung_up(), self.request.has_ticket);
        let is_late = |stamp| !has_ticket && ownership.may_be_late(lane, stamp, has_hung_up);
        let verdict = self.guard.recency.judge(request, &mut self.node_guard.challenges, is_late);
        // Few clients follow an `ASK` for a `WATCH`, and one that runs early can only break more often.
        if self.request.is_watch() {
            self.run(lane, Some(slot), false, work)?;
            self.guard.recency.handle_watch(slot, self.request.position, ownership.latest());
            return Ok(());
        }
        let is_own = |map: &ClusterMap| map.owner(lane).node == self.node.id && !self.has_left();
        let is_forwarded = matches!(self.terms.front_route, FrontRoute::Forward);
        let is_admitted = self.request.is_exec() && self.guard.recency.is_transaction_admitted();
        let outcome = match verdict {
            _ if is_admitted => self.run(lane, Some(slot), self.may_be_late(lane), work),
            _ if self.request.is_prompt => {
                self.guard.recency.handle_prompt(self.node.txn_options.now);
                Err(HostError::Ask(self.node.settings.profile.client_address.clone()))
            }
            Verdict::Overtakes if is_forwarded || self.node.map.is_some_and(is_own) => {
                Err(self.ask_again())
            }
            // Even if it would change nothing: ioredis follows no `ASK` in a pipeline of which some write has succeeded.
            Verdict::MayBeLate
                if self.outcome.is_write
                    && self.node.map.is_some_and(is_own)
                    && self.node.lanes.generation(lane).is_some() =>
            {
                Err(self.ask_again())
            }
            _ => self.run(lane, Some(slot), verdict != Verdict::Recent, work),
        };
        if let Err(HostError::Ask(_)) = outcome {
            self.handle_ask(request, lane);
        }
        outcome
    }

    /// Has the client send the request to this same node again, and so prove it recent.
    #[cold]
    pub(super) fn ask_again(&self) -> HostError {
        reach(RarePath::LateWriteRefused);
        HostError::Ask(self.node.settings.profile.client_address.clone())
    }

    /// Holds a write whose client may have gone. If it has, the probe breaks the connection.
    #[cold]
    pub(super) fn await_probe(&mut self, lane: LaneId) -> HostError {
        let refusal = HostError::Refused(ABANDONED_ERROR);
        if !self.node.can_probe {
            return refusal;
        }
        self.request.awaits_probe = true;
        let wait = WakeCondition::on(lane, self.guard.presence.deadline(self.now()));
        self.hold_or(wait.because(WaitReason::Probe), refusal)
    }
}

impl GuardHost for RequestAttempt<'_, '_, '_> {
    fn note(&mut self, note: RequestNote) {
        self.guard.handle_note(&mut self.request, note);
    }

    fn handle_ticket(&mut self) {
        self.request.handle_ticket();
    }

    fn admit_transaction(&mut self, slot: HashSlot, lane: LaneId) -> Result<(), HostError> {
        self.follow_redirect(slot, lane)?;
        let now = self.node.txn_options.now;
        let is_open =
            self.node.lanes.lane(lane).is_some_and(|it| it.data().admission().admits(now));
        if !is_open || self.has_left() {
            let outcome = self.run(lane, None, false, &mut |_| Ok(()));
            // `QUEUED` shows no key, so it waits for no write.
            self.gates.clear();
            self.outcome.has_used_keys = false;
            match outcome {
                Ok(()) => {}
                // `EXEC` will get the same refusal.
                Err(HostError::Refused(_)) => return Ok(()),
                Err(error) => return Err(self.turn_away(lane, error)),
            }
        }
        if self.guard.recency.is_plain() && !self.may_be_late(lane) {
            return Ok(());
        }
        let (request, ownership) = (self.request.keyed(slot), self.node.ownership);
        let has_hung_up = self.guard.has_hung_up();
        let is_late = |stamp| ownership.may_be_late(lane, stamp, has_hung_up);
        if self.guard.recency.judge(request, &mut self.node_guard.challenges, is_late)
            == Verdict::Recent
        {
            self.guard.recency.handle_admitted_transaction();
            return Ok(());
        }
        self.handle_ask(request, lane);
        Err(self.turn_away(lane, self.ask_again()))
    }

    fn admit_watch(&mut self, lane: LaneId, hides_last_redirect: bool) -> Result<(), HostError> {
        self.request.note = Some(RequestNote::Watch);
        let wait = WakeCondition::on(lane, None);
        let now = self.node.txn_options.now;
        if !self.node_guard.leaving_lanes.admit_watch(lane, now) && !self.terms.is_overdue {
            self.outcome.wait = Some(wait);
            return Err(HostError::Wait);
        }
        // go-redis spends its tries on a node that is away, and so the last may come just as that is back. A
        // redirect would then have its `Watch` report success for a callback that never ran (journal/841).
        let is_elsewhere = self.node.map.is_some_and(|map| map.owner(lane).node != self.node.id);
        if hides_last_redirect
            && is_elsewhere
            && self.node.ownership.was_just_away(self.terms.arrived)
        {
            return Err(self.hold_or(wait, HostError::Refused(JUST_BACK_ERROR)));
        }
        // After a cut, a wait would only use up more tries, and bring the last one here when this guard has ended.
        if hides_last_redirect
            && is_elsewhere
            && (self.stop_phase == StopPhase::Serving)
            && self.node.ownership.was_just_cut_off(self.terms.arrived)
        {
            return Err(HostError::Refused(JUST_BACK_ERROR));
        }
        // A stripe that falls short gets its lanes back even on a stopping node, whose wait for watches is over.
        if self.stop_phase == StopPhase::Lingering && !is_elsewhere {
            return Err(self.hold_or(wait, HostError::Refused(STOPPING_ERROR)));
        }
        Ok(())
    }

    /// No transaction can write on a stand-in with no recorders, and the lane leaves as soon as it can, often with no notice.
    /// ioredis would then send its transaction to the new owner without the watch (journal/810).
    fn watch_refusal(&self, lane: LaneId) -> Option<&'static str> {
        let map = self.node.map?;
        let is_recorded = || map.stripe(lane.stripe).recording(lane.place).is_some();
        (map.owner(lane).stand_in && !is_recorded()).then_some(UNPROTECTED_ERROR)
    }

    fn admit_flush(&mut self, lane: LaneId) -> Result<(), HostError> {
        if self.may_be_late(lane) {
            self.guard
                .recency
                .handle_doubtful_flush(self.request.position, self.node.ownership.latest());
        }
        if self.may_be_late(lane) {
            reach(RarePath::LateWriteRefused);
            return Err(self.turn_away(lane, HostError::Refused(LATE_FLUSH_ERROR)));
        }
        Ok(())
    }
}
