//! Room to grow. A follower cannot refuse a delta, so a lane claims room before it needs it.

use probes::{RarePath, reach};

use super::{Owner, TxnError};
use crate::message::ToFollower;
use crate::{HolderId, LaneIo, LaneMessage};

/// The room that one follower keeps for this lane.
pub struct SpaceCredit {
    granted_bytes: u32,
    /// The claim that it has yet to answer. There is one at a time, so no grant is ever stale.
    claimed_bytes: Option<u32>,
}

impl SpaceCredit {
    /// A follower must take what the lane holds already.
    pub fn for_length(length: u32) -> Self {
        Self { granted_bytes: length, claimed_bytes: None }
    }

    fn claim(&mut self, follower: HolderId, bytes: u32, io: &mut dyn LaneIo) {
        if self.claimed_bytes.is_none() {
            self.claimed_bytes = Some(bytes);
            self.granted_bytes = self.granted_bytes.min(bytes);
            io.send(follower, &LaneMessage::ToFollower(ToFollower::Claim { bytes }));
        }
    }
}

impl Owner {
    /// The length that it has set room aside for.
    pub fn reserved_bytes(&self) -> u32 {
        self.reserved_bytes.max(self.length)
    }

    /// Whether the lane may grow to `length`. Claims more when it comes near its limit.
    pub(super) fn reserve_space(
        &mut self,
        length: u32,
        io: &mut dyn LaneIo,
    ) -> Result<(), TxnError> {
        let (slack, wanted) = self.headroom_and_claim(length);
        if length > wanted {
            return Err(TxnError::Full);
        }
        if self.granted_length() < length.saturating_add(slack / 2).min(wanted)
            && !self.space_refused
        {
            // A transaction runs again for each claim, so one that grows far doubles its reach.
            let ample = wanted.saturating_add(length.saturating_sub(self.length));
            self.claim_space(ample.min(self.pages.geometry().capacity_bytes), io);
        }
        if length <= self.granted_length() {
            Ok(())
        } else if self.space_refused {
            reach(RarePath::SpaceRefused);
            Err(TxnError::Full)
        } else {
            self.awaited_space = true;
            Err(TxnError::Pending)
        }
    }

    pub(super) fn handle_granted(&mut self, from: HolderId, bytes: u32) {
        let Some(follower) = self.follower(from) else { return };
        let claimed = follower.credit.claimed_bytes.take().expect("a grant answers a claim");
        follower.credit.granted_bytes = bytes;
        self.space_refused |= bytes < claimed;
    }

    /// Gives up the room that a lane which has shrunk no longer needs, or that it cannot use since
    /// another holder has refused as much. No lane then keeps more than its stripe's parities do.
    pub(super) fn release_space(&mut self, io: &mut dyn LaneIo) {
        let was_awaited = std::mem::take(&mut self.awaited_space);
        let (slack, wanted) = match std::mem::take(&mut self.space_refused) {
            true => (0, self.granted_length()),
            false if was_awaited => return,
            false => self.headroom_and_claim(self.length),
        };
        let excessive = |bytes| bytes > wanted.saturating_add(slack);
        if excessive(self.reserved_bytes) {
            self.reserved_bytes = wanted;
        }
        for follower in self.followers.iter_mut().filter(|f| excessive(f.credit.granted_bytes)) {
            reach(RarePath::SpaceReleased);
            follower.credit.claim(follower.id, wanted, io);
        }
    }

    fn claim_space(&mut self, bytes: u32, io: &mut dyn LaneIo) {
        let reserved = self.reserved_bytes();
        self.reserved_bytes = io.reserve(reserved, bytes.max(reserved));
        self.space_refused = self.reserved_bytes < bytes;
        let bytes = bytes.min(self.reserved_bytes);
        for follower in self.followers.iter_mut().filter(|f| f.credit.granted_bytes < bytes) {
            follower.credit.claim(follower.id, bytes, io);
        }
    }

    /// The length that everyone has room for.
    fn granted_length(&self) -> u32 {
        let grants = self.followers.iter().map(|follower| follower.credit.granted_bytes);
        grants.fold(self.reserved_bytes, u32::min).max(self.length)
    }

    /// How far ahead of `length` to claim, and so what to claim.
    fn headroom_and_claim(&self, length: u32) -> (u32, u32) {
        let geometry = self.pages.geometry();
        let slack = geometry.claim_bytes.max(length / 64);
        (slack, length.saturating_add(slack).min(geometry.capacity_bytes))
    }
}
