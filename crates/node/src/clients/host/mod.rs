//! The node's implementation of [`CommandHost`]. It decides whether a request runs here, waits, is
//! redirected or is refused.

mod denials;
mod errors;
mod front;
mod guards;
mod scheduler;
mod view;

use std::collections::VecDeque;

use client_guard::{ConnGuard, GuardedRequest, NodeGuard};
use cluster::{ClusterMap, HashSlot, LaneId, MonoTime, NodeId};
use commands::{CommandHost, Hold, HostError, NodeView, Scheduler, TxnBody};
use rustc_hash::FxHashSet;

pub use self::denials::next_node_after;
pub use self::errors::OVERLOADED_ERROR;
use self::errors::*;
pub use self::front::FrontRoute;
use super::messaging::Messaging;
use super::overload::AdmissionCheck;
use super::stuck_lanes::{StuckLanes, look_back_behind};
use super::{ClientStats, StopPhase, WakeCondition};
use crate::NodeSettings;
use crate::control::ControllerConns;
use crate::fronts::Fronts;
use crate::holding::Holding;
use crate::jobs::{Jobs, SwitchProof};
use crate::lanes::{LaneTable, LookBack, ReplyGate, TxnDenial, TxnOptions};
use crate::overload::{Decision, OverloadControl};
use crate::ownership::OwnershipLog;
use crate::transport::Transport;

/// The parts of the node that requests use, borrowed for one event.
pub struct NodeContext<'a> {
    pub id: NodeId,
    pub settings: &'a NodeSettings,
    pub controllers: &'a ControllerConns,
    pub map: Option<&'a ClusterMap>,
    pub ownership: &'a OwnershipLog,
    pub lanes: &'a mut LaneTable,
    pub holding: &'a mut Holding,
    /// Requests use it only for statistics, and to read slots that a reshape has closed.
    pub jobs: &'a mut Jobs,
    pub transport: &'a Transport,
    pub txn_options: TxnOptions,
    pub unix_us: u64,
    pub started: MonoTime,
    /// Whether the driver sends [probes](super::Probe).
    pub can_probe: bool,
    pub last_turn_at: MonoTime,
}

/// One attempt at one request.
pub struct RequestAttempt<'a, 'p, 'i> {
    pub node: &'a mut NodeContext<'p>,
    pub stats: &'a mut ClientStats,
    /// What the reply must wait for.
    pub gates: &'a mut Vec<ReplyGate>,
    /// What the connection's earlier replies wait for. It is given only while some lane may be stuck, and if only those
    /// replies keep the request from looking back.
    pub held_gates: Option<&'a VecDeque<ReplyGate>>,
    /// The lanes that writes are queued for.
    pub backlogged: &'a FxHashSet<LaneId>,
    pub stuck_lanes: &'a StuckLanes,
    pub messaging: &'a mut Messaging,
    pub fronts: &'a mut Fronts,
    pub stop_phase: StopPhase,
    /// `None` while the node keeps up with its clients.
    pub admission: Option<(&'a OverloadControl, &'a mut AdmissionCheck)>,
    pub node_guard: &'a mut NodeGuard,
    pub guard: &'a mut ConnGuard,
    pub request: GuardedRequest<'i>,
    pub terms: AttemptTerms,
    pub outcome: AttemptOutcome,
}

/// What a request's place in its connection's pipeline, and among other connections, allows it.
#[derive(Clone, Copy)]
pub struct AttemptTerms {
    /// Whether the request has waited as long as it may.
    pub is_overdue: bool,
    /// A time by which the request had arrived.
    pub arrived: MonoTime,
    /// How much of the input had arrived by then, if that was before now.
    pub early_bytes: usize,
    /// Whether the request may be ordered before unsaved writes. It may not if one of them could be
    /// its own connection's.
    pub look_back: LookBack,
    /// The request runs only if it is expected to take no longer than this.
    pub allowance_us: u64,
    /// Whether the request is deferred if it proves costly as it runs.
    pub is_ahead_of_queue: bool,
    /// Whether an earlier request of its pipeline has read or written a lane.
    pub follows_served_request: bool,
    pub front_route: FrontRoute,
}

/// What an attempt has shown, besides its reply.
#[derive(Clone, Copy, Default)]
pub struct AttemptOutcome {
    /// Whether the request is expected to write.
    pub is_write: bool,
    /// Whether its look-ups count as no use of their keys.
    pub leaves_no_marks: bool,
    /// Whether it has read or written a lane.
    pub has_used_keys: bool,
    /// Whether it waits to be forwarded to its slot's owner.
    pub is_forwarded: bool,
    /// What it waits for, if it could not run.
    pub wait: Option<WakeCondition>,
    /// How long it was expected to take, if that kept it from running.
    pub deferred_cost_us: Option<u64>,
}

impl RequestAttempt<'_, '_, '_> {
    #[inline(always)]
    fn decide_admission(&mut self, slot: HashSlot) -> Decision {
        if self.admission.is_none() { Decision::Run } else { self.ask_admission(slot) }
    }

    /// A request for another node's keys is redirected as usual, which costs no more than a refusal. A
    /// `WATCH` is never refused, or a transaction that was sent behind it would run unwatched.
    #[cold]
    fn ask_admission(&mut self, slot: HashSlot) -> Decision {
        let Some((admission, check)) = &mut self.admission else { return Decision::Run };
        let is_served = |map: &ClusterMap| self.node.lanes.generation(map.lane_of(slot)).is_some();
        if !self.node.map.is_some_and(is_served) || self.request.is_watch() {
            return Decision::Run;
        }
        check.decide(admission, self.request.position.start, slot)
    }

    /// Whether the node is stopping and has left the cluster, so that its lanes may have other owners.
    #[inline]
    fn has_left(&self) -> bool {
        self.stop_phase >= StopPhase::Leaving
    }

    /// Runs a transaction. One that `may_be_late` fails with [`HostError::Ask`] if it writes. A scan
    /// or a flush has no `slot`.
    #[inline(always)]
    fn run(
        &mut self,
        lane: LaneId,
        slot: Option<HashSlot>,
        may_be_late: bool,
        work: TxnBody<'_>,
    ) -> Result<(), HostError> {
        let map = self.node.map.ok_or(HostError::Refused(NOT_FORMED_ERROR))?;
        if self.has_left() {
            return Err(self.redirect_after_leaving(lane, map));
        }
        if self.is_closed_by_import(map) {
            return Err(self.refuse_for_import(lane, map));
        }
        match slot.map_or(Decision::Run, |slot| self.decide_admission(slot)) {
            Decision::Run => {}
            Decision::Hold => return Err(HostError::Wait),
            Decision::Refuse => {
                self.stats.refusals += 1;
                return Err(HostError::Refused(OVERLOADED_ERROR));
            }
        }
        if self.request.may_be_abandoned
            && !may_be_late
            && self.node.lanes.generation(lane).is_some()
        {
            return Err(self.await_probe(lane));
        }
        let look_back = self
            .held_gates
            .map_or(self.terms.look_back, |gates| look_back_behind(gates, lane, self.node));
        let may_not_write = may_be_late || self.request.may_be_abandoned;
        let NodeContext { lanes, holding, txn_options, .. } = &mut *self.node;
        if self.outcome.is_write && !self.terms.is_overdue && self.backlogged.contains(&lane) {
            // The lane may have room again and have woken its waiters already. The request then
            // retries on a timer, since no further wake may come.
            let denial = lanes.backpressure(lane).unwrap_or(TxnDenial::LinksBacklogged);
            return Err(self.deny(lane, denial, map));
        }
        let options = TxnOptions { look_back, may_be_late: may_not_write, ..*txn_options };
        let (arrived, now) = (self.terms.arrived, options.now);
        let admitted = match lanes.lane(lane).filter(|it| it.data().admission().admits(now)) {
            Some(handle) => Ok(handle),
            None => holding.admit(lanes, lane, arrived, now),
        };
        if matches!(admitted, Err(TxnDenial::Closed)) && map.stripe(lane.stripe).is_closed() {
            return self.read_while_closed(lane, slot, options, work, map);
        }
        let is_use = admitted.is_ok() && !self.outcome.leaves_no_marks;
        let served = admitted.and_then(|mut handle| handle.serve(arrived, options, work));
        // A long script goes on outside the lane, so even an attempt that fails is a use.
        if is_use {
            lanes.mark_accessed();
        }
        match served {
            // A write that stores nothing meets no fence. If that is because its expiry has passed while it waited,
            // the lane must have been this node's at some moment since then (`journal/1608`).
            Ok(gate)
                if arrived < now
                    && gate.is_none_or(|it| !it.wrote)
                    && let Some(at_ms) = lanes.passed_deadline_ms()
                    && let age_us = options.unix_ms.saturating_sub(at_ms).saturating_mul(1000)
                    && let passed = MonoTime(now.0.saturating_sub(age_us))
                    && !holding.lease_covers(lane, passed.max(arrived), now) =>
            {
                Err(self.deny_and_count(lane, TxnDenial::NoLease, map))
            }
            // Its reply would wait in vain, and keep the next read of the lane from looking back, and so on without end.
            Ok(Some(gate))
                if !gate.wrote
                    && (self.outcome.is_write || self.held_gates.is_some())
                    && self.stuck_lanes.is_overdue(lane, self.node) =>
            {
                self.stats.refusals += 1;
                Err(HostError::Refused(HOLD_TIMEOUT_ERROR))
            }
            Ok(gate) => {
                self.outcome.has_used_keys = true;
                self.gates.extend(gate);
                Ok(())
            }
            Err(TxnDenial::Late) if !may_be_late => Err(self.await_probe(lane)),
            Err(TxnDenial::NotServing)
                if let Some(error) = slot.and_then(|it| self.front(it, lane)) =>
            {
                Err(error)
            }
            Err(denial) => Err(self.deny_and_count(lane, denial, map)),
        }
    }

    /// Runs a read under the lease of a lane that a reshape has closed, once its slot is known not to have switched.
    #[cold]
    fn read_while_closed(
        &mut self,
        lane: LaneId,
        slot: Option<HashSlot>,
        options: TxnOptions,
        work: TxnBody<'_>,
        map: &ClusterMap,
    ) -> Result<(), HostError> {
        // A watch that began now would be lost in the switch.
        let is_read = !self.outcome.is_write && !self.request.is_watch();
        let Some(slot) = slot.filter(|_| is_read) else {
            return Err(self.deny_and_count(lane, TxnDenial::Closed, map));
        };
        let NodeContext { lanes, holding, jobs, .. } = &mut *self.node;
        let proof = jobs.reshaper().unswitched.check(slot, self.terms.arrived, options.now, map);
        if let SwitchProof::Pending(until) = proof {
            self.stats.refusals += u64::from(self.terms.is_overdue);
            let refusal = HostError::Refused(SWITCHING_ERROR);
            return Err(self.hold_or(WakeCondition::on(lane, until), refusal));
        }
        let outcome = lanes.lane(lane).expect("it is closed").serve_while_closed(options, work);
        holding.handle_read_of_closed_lane();
        let gate = outcome.map_err(|denial| self.deny_and_count(lane, denial, map))?;
        self.outcome.has_used_keys = true;
        self.gates.extend(gate);
        Ok(())
    }
}

impl CommandHost for RequestAttempt<'_, '_, '_> {
    fn transact(&mut self, lane: LaneId, work: TxnBody<'_>) -> Result<(), HostError> {
        let outcome = containment::exempt(|| self.run(lane, None, self.may_be_late(lane), work));
        outcome.inspect_err(|error| self.request.is_turned_away = *error != HostError::Wait)
    }

    fn transact_in_slot(
        &mut self,
        slot: HashSlot,
        lane: LaneId,
        work: TxnBody<'_>,
    ) -> Result<(), HostError> {
        self.request.slot = Some(slot);
        // This comes before any redirection, since the lane's next owner would run the write again.
        if let Some(error) = self.guard.refuse_repeat(&mut self.request, slot, self.node_guard) {
            self.stats.refusals += 1;
            return Err(self.turn_away(lane, HostError::Refused(error)));
        }
        self.follow_redirect(slot, lane)?;
        if let FrontRoute::Steer(_) | FrontRoute::Wait(..) = self.terms.front_route {
            self.steer(slot, lane)?;
        }
        let outcome = if self.guard.recency.is_plain()
            && !self.may_be_late(lane)
            && !self.request.is_prompt
        {
            self.run(lane, Some(slot), false, work)
        } else {
            self.transact_in_doubt(slot, lane, work)
        };
        outcome.map_err(|error| self.turn_away(lane, error))
    }

    fn begin_request(&mut self, length: usize) {
        self.request.input = self.request.input.get(..length).unwrap_or_default();
        if length > self.terms.early_bytes {
            (self.terms.early_bytes, self.terms.arrived) = (0, self.node.txn_options.now);
        }
    }

    fn is_only_busy(&self) -> bool {
        let lanes = &*self.node.lanes;
        self.admission.is_some()
            && !self.stuck_lanes.awaits_verdict
            && !lanes.data_lanes().any(|(lane, _)| lanes.lacks_pages(lane))
    }

    fn owed_nodes(&self) -> Vec<NodeId> {
        self.messaging.broker.owed_nodes()
    }

    fn tell_of_gap(&mut self, node: NodeId, channel_patterns: &[String]) {
        if self.node.map.is_some_and(|map| map.members.contains_key(&node)) {
            self.messaging.broker.tell_of_gap(node, channel_patterns);
        }
    }

    fn publish_refusal(&self) -> Option<&'static str> {
        let Some(map) = self.node.map else { return Some(NOT_FORMED_ERROR) };
        if self.is_closed_by_import(map) {
            return Some(IMPORTING_ERROR);
        }
        // Looking at every stripe would cost more than the request.
        let may_be_cut_off =
            self.has_left() || self.node.transport.stalled_count() >= map.code.k.into();
        let is_isolated = self.node.transport.is_isolated(self.node.controllers.heard_count());
        let is_member = map.members.contains_key(&self.node.id) && !is_isolated;
        (!is_member || (may_be_cut_off && self.is_cut_off())).then_some(CUT_OFF_ERROR)
    }

    fn change_key_event_flags(&mut self, flags: cluster::KeyEventFlags) -> HostError {
        if self.hold(Hold::Map) {
            self.messaging.wanted_flags = Some(flags);
            return HostError::Wait;
        }
        HostError::Refused(NO_CONTROLLER_ERROR)
    }

    fn forbid_look_back(&mut self) {
        self.terms.look_back = LookBack::Never;
        self.held_gates = None;
    }

    fn leave_no_marks(&mut self) {
        self.outcome.leaves_no_marks = true;
    }

    fn expect_write(&mut self) {
        self.outcome.is_write = true;
    }

    fn lane_generation(&self, lane: LaneId) -> Option<u64> {
        self.node.lanes.generation(lane)
    }

    fn flip_bit(&mut self, parity: bool) -> bool {
        let Some(map) = self.node.map else { return false };
        let is_parity = |lane: LaneId| lane.place >= map.stripe(lane.stripe).code.k;
        self.node.lanes.flip_bit(self.node.unix_us, |lane| is_parity(lane) == parity)
    }
}
