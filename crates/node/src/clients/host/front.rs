//! What a request for a slot with [fronts](crate::fronts) gets in place of its transaction.

use cluster::{ClientHost, HashSlot, LaneId, MonoTime, NodeId};
use commands::{HostError, NodeView};
use probes::{RarePath, reach};

use super::RequestAttempt;
use crate::clients::WakeCondition;

/// What one attempt at a request does about fronts.
#[derive(Clone, Copy)]
pub enum FrontRoute {
    /// Nothing.
    Usual,
    /// It runs here, and counts towards the heat of this slot.
    Counted(HashSlot),
    /// It goes to the owner, if the guards let it.
    Forward,
    /// Its client is sent to a node that suits it better.
    Steer(NodeId),
    /// If it is for this slot, it waits until then, behind a read that has been sent there.
    Wait(HashSlot, MonoTime),
    /// It cannot be forwarded. If this node is a front of its slot, its client may have to stay with the owner.
    Direct(ClientHost),
    /// The same for a read, because an earlier request of its connection has been sent to the owner.
    Follow(ClientHost),
}

impl RequestAttempt<'_, '_, '_> {
    #[cold]
    pub(super) fn steer(&mut self, slot: HashSlot, lane: LaneId) -> Result<(), HostError> {
        match (self.terms.front_route, self.node.map) {
            (FrontRoute::Steer(node), Some(map)) if let Some(member) = map.members.get(&node) => {
                self.request.is_turned_away = true;
                Err(HostError::Moved(member.profile.client_address.clone()))
            }
            (FrontRoute::Wait(steered, until), _) if steered == slot => {
                self.wait_until(lane, until).map_or(Ok(()), Err)
            }
            _ => Ok(()),
        }
    }

    /// What a request for a lane that is not here gets, unless it is redirected as usual.
    #[cold]
    pub(super) fn front(&mut self, slot: HashSlot, lane: LaneId) -> Option<HostError> {
        match self.terms.front_route {
            FrontRoute::Forward => {
                self.outcome.is_forwarded = true;
                self.outcome.wait = Some(WakeCondition::on(lane, None));
                Some(HostError::Wait)
            }
            FrontRoute::Direct(host) | FrontRoute::Follow(host) => {
                let request =
                    (self.terms.early_bytes == 0).then(|| self.request.keyed(slot).fingerprint);
                let until = self.fronts.handle_redirection((slot, host), request, self.now())?;
                reach(RarePath::ClientMadeDirect);
                self.wait_until(lane, until)
            }
            _ => None,
        }
    }

    fn wait_until(&mut self, lane: LaneId, until: MonoTime) -> Option<HostError> {
        self.outcome.wait = (!self.terms.is_overdue).then(|| WakeCondition::on(lane, Some(until)));
        self.outcome.wait.map(|_| HostError::Wait)
    }
}
