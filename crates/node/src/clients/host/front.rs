//! What a request for a slot with [fronts](crate::fronts) gets in place of its transaction.

use std::time::Duration;

use cluster::{ClientHost, HashSlot, LaneId, MonoTime, NodeId};
use commands::{HostError, NodeView};
use probes::{RarePath, reach};

use super::RequestAttempt;
use crate::clients::WakeCondition;

/// How often a write looks whether a round of the fronts' writes has ended. Those wake it sooner if they change the lane.
const ROUND_RETRY_DELAY: Duration = Duration::from_millis(2);

/// What one attempt at a request does about fronts.
#[derive(Clone, Copy)]
pub enum FrontRoute {
    /// Nothing.
    Usual,
    /// It runs here, and counts towards the heat of this slot.
    Counted(HashSlot),
    /// It goes to the owner, if the guards let it.
    Forward { is_write: bool },
    /// Its client is sent to a node that suits it better.
    Steer(NodeId),
    /// It waits until then, behind a request that has been sent there.
    Wait(MonoTime),
    /// It cannot be forwarded. If this node is a front of its slot, its client may have to stay with the owner.
    Direct(ClientHost),
}

impl RequestAttempt<'_, '_, '_> {
    #[cold]
    pub(super) fn steer(&mut self, lane: LaneId) -> Result<(), HostError> {
        match (self.terms.front_route, self.node.map) {
            (FrontRoute::Steer(node), Some(map)) if let Some(member) = map.members.get(&node) => {
                Err(self.turn_away(lane, HostError::Moved(member.profile.client_address.clone())))
            }
            (FrontRoute::Wait(until), _) => self.wait_until(lane, until).map_or(Ok(()), Err),
            _ => Ok(()),
        }
    }

    /// What a request for a lane that is not here gets, unless it is redirected as usual.
    #[cold]
    pub(super) fn front(
        &mut self,
        (slot, lane): (HashSlot, LaneId),
        may_be_late: bool,
    ) -> Option<HostError> {
        match self.terms.front_route {
            FrontRoute::Forward { is_write: true } if may_be_late => Some(self.ask_again()),
            FrontRoute::Forward { .. } if self.request.may_be_abandoned => {
                Some(self.await_probe(lane))
            }
            FrontRoute::Forward { .. } => {
                self.outcome.is_forwarded = true;
                self.outcome.wait = Some(WakeCondition::on(lane, None));
                Some(HostError::Wait)
            }
            FrontRoute::Direct(host) => {
                let request =
                    (self.terms.early_bytes == 0).then(|| self.request.keyed(slot).fingerprint);
                let until = self.fronts.handle_redirection((slot, host), request, self.now())?;
                reach(RarePath::ClientMadeDirect);
                self.wait_until(lane, until)
            }
            _ => None,
        }
    }

    /// Puts a write that has come straight from its client in order with those that come through fronts.
    #[cold]
    pub(super) fn admit_direct_write(
        &mut self,
        slot: HashSlot,
        lane: LaneId,
    ) -> Result<(), HostError> {
        let (may_wait, now) = (!self.terms.is_overdue && !self.outcome.has_used_keys, self.now());
        if self.fronts.write_order.admit_direct(slot, may_wait.then_some(self.terms.arrived), now) {
            return Ok(());
        }
        Err(self.wait_until(lane, now + ROUND_RETRY_DELAY).expect("it is not overdue"))
    }

    /// A flush overtakes the forwarded writes of all the lane's slots.
    #[cold]
    pub(super) fn handle_write_of_lane(&mut self, lane: LaneId) {
        if let (Some(map), now) = (self.node.map, self.now()) {
            self.fronts.write_order.handle_unseen_writes(|slot| map.lane_of(slot) == lane, now);
        }
    }

    fn wait_until(&mut self, lane: LaneId, until: MonoTime) -> Option<HostError> {
        self.outcome.wait = (!self.terms.is_overdue).then(|| WakeCondition::on(lane, Some(until)));
        self.outcome.wait.map(|_| HostError::Wait)
    }
}
