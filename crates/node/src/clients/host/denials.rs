//! What a client sees when a lane cannot run its request: a wait, a redirection or a refusal.

use std::time::Duration;

use client_guard::RequestNote;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use cluster::{ClusterMap, ImportPhase, LaneId, LaneRoute, MemberState, NodeId, Stripe};
use commands::{Hold, HostError, NodeView, Scheduler};
use keyspace::TxnAbort;

use super::errors::*;
use super::{NodeContext, RequestAttempt};
use crate::clients::wait::WaitReason;
use crate::clients::{StopPhase, WakeCondition};
use crate::jobs::LentLanes;
use crate::lanes::TxnDenial;

/// How often a request looks whether its lane's heir has confirmed this node's map.
const MAP_RETRY_DELAY: Duration = Duration::from_millis(2);
/// A request waits so long for a lane that is about to move here. An open watch can keep that at its owner for seconds,
/// and a client's timeout may be one second.
const INCOMING_LANE_WAIT: Duration = Duration::from_millis(500);
/// How often a request looks whether a long script's journal has been applied.
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(2);
/// How often a write looks for room that compaction or other lanes have made. An eviction in its own lane wakes it.
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(10);

impl RequestAttempt<'_, '_, '_> {
    pub(super) fn unreachable(&self, stripe: &Stripe) -> impl Iterator<Item = NodeId> {
        self.node.lanes.outbox().unreachable_holders(stripe)
    }

    /// Holds a request for a lane that the map gives to this node. If k holders are out of reach, they may
    /// have gone on with an heir, of which this node cannot hear.
    pub(super) fn hold_for_recovery(&mut self, wait: WakeCondition, map: &ClusterMap) -> HostError {
        let stripe = map.stripe(wait.lane.stripe);
        if !self.terms.is_overdue || self.unreachable(stripe).count() < stripe.code.k.into() {
            return self.hold_or(wait, HostError::Refused(HOLD_TIMEOUT_ERROR));
        }
        // Some clients refresh their maps only after `MOVED`. So one that asks again is sent to one of
        // those holders, which knows the owner.
        self.guard.was_told_of_cut = !self.guard.was_told_of_cut;
        if self.guard.was_told_of_cut || !self.is_cut_off_from(stripe) {
            return HostError::Refused(CUT_OFF_ERROR);
        }
        let others = Vec::from_iter(self.unreachable(stripe));
        let other = others[self.node.unix_us as usize % others.len()];
        HostError::Moved(map.members[&other].profile.client_address.clone())
    }

    /// No m failures make this true, whatever the code.
    pub(super) fn is_cut_off_from(&self, stripe: &Stripe) -> bool {
        self.node.lanes.outbox().is_cut_off_from(stripe)
    }

    pub(super) fn deny_and_count(
        &mut self,
        lane: LaneId,
        denial: TxnDenial,
        map: &ClusterMap,
    ) -> HostError {
        let error = self.deny(lane, denial, map);
        self.stats.refusals += u64::from(matches!(error, HostError::Refused(_)));
        error
    }

    #[inline]
    pub(super) fn is_closed_by_import(&self, map: &ClusterMap) -> bool {
        map.import_phase().is_some_and(ImportPhase::refuses_clients)
            && self.request.note != Some(RequestNote::Import)
    }

    /// In a cut-over the source may have turned the client away, and the map that opens the lanes be on its way.
    #[cold]
    pub(super) fn refuse_for_import(&mut self, lane: LaneId, map: &ClusterMap) -> HostError {
        // `LOADING` would stand for the earlier requests of the pipeline too.
        let error =
            if self.terms.follows_served_request { JUST_CLOSED_ERROR } else { IMPORTING_ERROR };
        let refusal = HostError::Refused(error);
        match map.import_phase() {
            Some(ImportPhase::CuttingOver) => self.hold_or(WakeCondition::on(lane, None), refusal),
            _ => refusal,
        }
    }

    /// Sends the client to another holder of the lane's stripe. That node finds this one gone, and holds the
    /// request until the lane has an owner again.
    #[cold]
    pub(super) fn redirect_after_leaving(&self, lane: LaneId, map: &ClusterMap) -> HostError {
        match next_node_after(self.node.id, lane, map) {
            Some(node) => HostError::Moved(map.members[&node].profile.client_address.clone()),
            None => HostError::Refused(STOPPING_ERROR),
        }
    }

    /// Makes the request wait, or fails it with `otherwise` if it is overdue. Few clients retry an
    /// error, so a request is held for as long as possible.
    pub(super) fn hold_or(&mut self, wait: WakeCondition, otherwise: HostError) -> HostError {
        if self.terms.is_overdue {
            return otherwise;
        }
        self.outcome.wait = Some(wait);
        HostError::Wait
    }

    /// Turns the lane's reason for not running a transaction into what the client sees.
    pub(super) fn deny(&mut self, lane: LaneId, denial: TxnDenial, map: &ClusterMap) -> HostError {
        let now = self.node.txn_options.now;
        // A read of a lane that is here needs no follower, so its waits are short.
        let needs_others = self.outcome.is_write
            || matches!(
                denial,
                TxnDenial::NotServing | TxnDenial::LaneBacklogged | TxnDenial::LinksBacklogged
            );
        if needs_others {
            self.terms.is_overdue |= self.stuck_lanes.is_overdue(lane, self.node);
        }
        match denial {
            TxnDenial::NotServing => self.redirect(lane, map),
            TxnDenial::Aborted(TxnAbort::WrongSuperblock | TxnAbort::DamagedValue) => {
                HostError::Refused(UNREADABLE_LANE_ERROR)
            }
            TxnDenial::Aborted(TxnAbort::Full)
                if let NodeContext { jobs, lanes, txn_options, .. } = &mut *self.node
                    && jobs.evictor().handle_full(LentLanes::new(lanes), lane, *txn_options) =>
            {
                let wait = WakeCondition::on(lane, Some(now + EVICTION_RETRY_DELAY));
                self.hold_or(
                    wait.because(WaitReason::Memory),
                    HostError::Refused(OUT_OF_MEMORY_ERROR),
                )
            }
            TxnDenial::Aborted(TxnAbort::Full) => HostError::Refused(OUT_OF_MEMORY_ERROR),
            TxnDenial::AwaitsCompaction => self.hold_or(
                WakeCondition::after(denial, lane, now),
                HostError::Refused(OUT_OF_MEMORY_ERROR),
            ),
            TxnDenial::Aborted(TxnAbort::Panicked) => HostError::Refused(PANICKED_ERROR),
            // A long script ends by itself, and so does its journal unless the lane can take no write.
            TxnDenial::Aborted(TxnAbort::Busy) => {
                match self.node.lanes.journal_stuck_since(lane) {
                    None if self.hold(Hold::Lock(now + BUSY_RETRY_DELAY)) => {
                        return HostError::Wait;
                    }
                    None => {}
                    // The slot's requests come here one by one, so they must share one timeout.
                    Some(since) => self.terms.is_overdue |= now - since >= REQUEST_HOLD_TIMEOUT,
                }
                self.hold_for_recovery(WakeCondition::after(denial, lane, now), map)
            }
            TxnDenial::Late => self.ask_again(),
            TxnDenial::BeyondCache => HostError::Refused(BEYOND_CACHE_ERROR),
            // The map that switches the lane's slots wakes the request.
            TxnDenial::Closed if map.stripe(lane.stripe).is_closed() => {
                self.hold_or(WakeCondition::on(lane, None), HostError::Refused(SWITCHING_ERROR))
            }
            // A flush is brief, and the map that opens the lane wakes the request.
            TxnDenial::Closed if map.settings.restore.as_ref().is_some_and(|it| it.is_flush()) => {
                self.hold_or(WakeCondition::on(lane, None), HostError::Refused(FLUSHING_ERROR))
            }
            TxnDenial::Closed => HostError::Refused(RESTORING_ERROR),
            TxnDenial::Unprotected => HostError::Refused(UNPROTECTED_ERROR),
            // No page can be decoded there, and no memory granted.
            TxnDenial::Aborted(TxnAbort::Absent) if map.stripe(lane.stripe).halted => {
                HostError::Refused(SLOT_LOST_ERROR)
            }
            TxnDenial::NoLease if self.node.holding.is_stranded(self.node.lanes, lane, map) => {
                HostError::Refused(SLOT_LOST_ERROR)
            }
            TxnDenial::NoLease if map.stripe(lane.stripe).halted => self.hold_or(
                WakeCondition::after(denial, lane, now),
                HostError::Refused(SLOT_LOST_ERROR),
            ),
            _ => self.hold_for_recovery(WakeCondition::after(denial, lane, now), map),
        }
    }

    /// Redirects the client to the lane's owner, or holds the request if the owner is about to
    /// change.
    pub(super) fn redirect(&mut self, lane: LaneId, map: &ClusterMap) -> HostError {
        let LaneRoute::Owner(owner) = map.route(lane) else {
            return HostError::Refused(SLOT_LOST_ERROR);
        };
        let (wait, member) = (WakeCondition::on(lane, None), &map.members[&owner]);
        let NodeContext { id, lanes, settings, transport, .. } = &*self.node;
        let moved = HostError::Moved(member.profile.client_address.clone());
        if owner == *id {
            let halted = map.stripe(lane.stripe).halted;
            if halted {
                HostError::Refused(SLOT_LOST_ERROR)
            } else {
                self.hold_for_recovery(wait, map)
            }
        } else if member.state != MemberState::Up
            || !lanes.outbox().is_reachable(owner)
            || transport.has_just_lost(owner)
            // The owner may have sent the client here, by a map that switches the lane's slots.
            || map.stripe(lane.stripe).is_closed()
            // The owner is the process that this one has been started in place of.
            || member.profile.client_address == settings.profile.client_address
        {
            self.hold_or(wait, moved)
        } else if lanes.is_incoming(lane) && (self.now() < self.terms.arrived + INCOMING_LANE_WAIT)
        {
            let until = self.terms.arrived + INCOMING_LANE_WAIT;
            self.hold_or(WakeCondition::on(lane, Some(until)), moved)
        } else if let Some(until) = self.node.ownership.newcomers().wait_for(owner, self.now()) {
            self.hold_or(WakeCondition::on(lane, Some(until)), moved)
        } else if self.check_may_be_arriving(lane, owner, map) {
            self.hold_or(WakeCondition::on(lane, Some(self.now() + MAP_RETRY_DELAY)), moved)
        } else {
            moved
        }
    }

    /// Whether the owner of a lane that is moving or returning here may have sent the request, by a map that this node has
    /// yet to read. To send it back would cost the client two tries, and let its next request overtake this one. So the
    /// owner is asked (journal/4028).
    fn check_may_be_arriving(&mut self, lane: LaneId, owner: NodeId, map: &ClusterMap) -> bool {
        let lowest = map.stripe(lane.stripe).layers_of(lane.place).next();
        let is_returning = lowest.is_some_and(|layer| layer.node == self.node.id)
            && (self.stop_phase == StopPhase::Serving);
        let is_arriving = is_returning || self.node.lanes.is_incoming(lane);
        let (transport, outbox) = (self.node.transport, self.node.lanes.outbox_mut());
        // A node that has just woken asks no peer until it has heard from a controller, or has given that up.
        is_arriving
            && !(transport.may_ask_for_map()
                && outbox.check_has_no_later_map(owner, map.version(), self.terms.arrived))
    }
}

/// Where a node that is `leaving` sends the requests for a lane.
pub fn next_node_after(leaving: NodeId, lane: LaneId, map: &ClusterMap) -> Option<NodeId> {
    let holders = map.stripe(lane.stripe).placed().map(|(_, holder)| holder.node);
    let is_in_service =
        |node: &NodeId| *node != leaving && map.members[node].state == MemberState::Up;
    [map.owner(lane).node].into_iter().chain(holders).find(is_in_service)
}
