//! Room to grow. A follower cannot refuse a delta, so a lane claims room before it needs it.

use probes::{Rare, reach};

use super::{Obstacle, Owner};
use crate::message::Down;
use crate::{Message, Port, Seat};

/// The room that one follower keeps for this lane.
pub struct Credit {
    granted_bytes: u32,
    /// The claim that it has yet to answer. There is one at a time, so no grant is ever stale.
    claimed_bytes: Option<u32>,
}

impl Credit {
    /// A follower must take what the lane holds already.
    pub fn for_length(length: u32) -> Self {
        Self { granted_bytes: length, claimed_bytes: None }
    }

    fn claim(&mut self, follower: Seat, bytes: u32, port: &mut dyn Port) {
        if self.claimed_bytes.is_none() {
            self.claimed_bytes = Some(bytes);
            self.granted_bytes = self.granted_bytes.min(bytes);
            port.send(follower, &Message::Down(Down::Claim { bytes }));
        }
    }
}

impl Owner {
    /// The length that it has set room aside for.
    pub fn reserved_bytes(&self) -> u32 {
        self.reserved_bytes.max(self.length)
    }

    /// Whether the lane may grow to `length`. Claims more when it comes near its limit.
    pub(super) fn make_room(&mut self, length: u32, port: &mut dyn Port) -> Result<(), Obstacle> {
        let (slack, wanted) = self.slack_and_claim(length);
        if length > wanted {
            return Err(Obstacle::Full);
        }
        if self.limit() < length.saturating_add(slack / 2).min(wanted) && !self.room_refused {
            // A transaction runs again for each claim, so one that grows far doubles its reach.
            let ample = wanted.saturating_add(length.saturating_sub(self.length));
            self.claim_room(ample.min(self.pages.geometry().capacity_bytes), port);
        }
        if length <= self.limit() {
            Ok(())
        } else if self.room_refused {
            reach(Rare::RoomRefused);
            Err(Obstacle::Full)
        } else {
            self.awaited_room = true;
            Err(Obstacle::Pending)
        }
    }

    pub(super) fn handle_granted(&mut self, from: Seat, bytes: u32) {
        let Some(follower) = self.follower(from) else { return };
        let claimed = follower.credit.claimed_bytes.take().expect("a grant answers a claim");
        follower.credit.granted_bytes = bytes;
        self.room_refused |= bytes < claimed;
    }

    /// Gives up the room that a lane which has shrunk no longer needs, or that it cannot use since
    /// another holder has refused as much. No lane then keeps more than its stripe's parities do.
    pub(super) fn release_room(&mut self, port: &mut dyn Port) {
        let was_awaited = std::mem::take(&mut self.awaited_room);
        let (slack, wanted) = match std::mem::take(&mut self.room_refused) {
            true => (0, self.limit()),
            false if was_awaited => return,
            false => self.slack_and_claim(self.length),
        };
        let excessive = |bytes| bytes > wanted.saturating_add(slack);
        if excessive(self.reserved_bytes) {
            self.reserved_bytes = wanted;
        }
        for follower in self.followers.iter_mut().filter(|f| excessive(f.credit.granted_bytes)) {
            reach(Rare::RoomReleased);
            follower.credit.claim(follower.seat, wanted, port);
        }
    }

    fn claim_room(&mut self, bytes: u32, port: &mut dyn Port) {
        let reserved = self.reserved_bytes();
        self.reserved_bytes = port.reserve(reserved, bytes.max(reserved));
        self.room_refused = self.reserved_bytes < bytes;
        let bytes = bytes.min(self.reserved_bytes);
        for follower in self.followers.iter_mut().filter(|f| f.credit.granted_bytes < bytes) {
            follower.credit.claim(follower.seat, bytes, port);
        }
    }

    /// The length that everyone has room for.
    fn limit(&self) -> u32 {
        let grants = self.followers.iter().map(|follower| follower.credit.granted_bytes);
        grants.fold(self.reserved_bytes, u32::min).max(self.length)
    }

    /// How far ahead of `length` to claim, and so what to claim.
    fn slack_and_claim(&self, length: u32) -> (u32, u32) {
        let geometry = self.pages.geometry();
        let slack = geometry.claim_bytes.max(length / 64);
        (slack, length.saturating_add(slack).min(geometry.capacity_bytes))
    }
}
