//! Credit-based flow control for memory.
//!
//! A follower cannot refuse a delta, so a lane may grow only as far as its own node and every
//! follower have reserved memory for it. The owner claims some headroom in advance, so that writes
//! seldom wait for a grant, and releases it again after the lane shrinks.
//!
//! Some writes lead to memory being freed, but first take a little: a worker reads a job before it deletes it. If
//! such a write is refused room, it claims an *overdraft*. Other writes may not grow into that (`journal/1417`).

use probes::{RarePath, reach};

use super::{Owner, OwnerPhase, TxnError};
use crate::message::ToFollower;
use crate::region::Need;
use crate::{GrowthLimit, HolderId, LaneIo, LaneMessage};

/// The memory that one follower has reserved for this lane.
pub struct SpaceCredit {
    granted_bytes: u32,
    /// The claim that the follower has yet to answer. Only one is outstanding, so no grant is ever
    /// stale.
    claimed_bytes: Option<u32>,
    claimed_limit: GrowthLimit,
}

impl SpaceCredit {
    /// The initial credit. A follower must accept the lane's present length without being asked.
    pub fn for_length(length: u32) -> Self {
        Self { granted_bytes: length, claimed_bytes: None, claimed_limit: GrowthLimit::Usual }
    }

    fn claim(&mut self, follower: HolderId, bytes: u32, limit: GrowthLimit, io: &mut dyn LaneIo) {
        if self.claimed_bytes.is_none() {
            self.claimed_bytes = Some(bytes);
            self.claimed_limit = limit;
            self.granted_bytes = self.granted_bytes.min(bytes);
            io.send(follower, &LaneMessage::ToFollower(ToFollower::Claim { bytes, limit }));
        }
    }
}

impl Owner {
    /// The lane length that this node has reserved memory for.
    pub fn reserved_bytes(&self) -> u32 {
        self.reserved_bytes.max(self.held_length())
    }

    /// The length of the lane that is here. One that was moved or has returned has its pages before its
    /// takeover ends, and may have no [`Self::length`] until then (journal/582).
    pub fn held_length(&self) -> u32 {
        match &self.phase {
            OwnerPhase::Serving => self.length,
            OwnerPhase::AwaitingHandover(copy) => copy.length(),
            _ => self.length.max(self.log.stream(self.place).length),
        }
    }

    /// Checks that the lane may grow to `length`.
    pub(super) fn reserve_space(
        &mut self,
        length: u32,
        limit: GrowthLimit,
        io: &mut dyn LaneIo,
    ) -> Result<(), TxnError> {
        let may_overdraw = limit == GrowthLimit::Overdraft;
        let usual = match self.overdraft_at(length) {
            None => self.reserve_usual_space(length, io),
            Some(_) if may_overdraw && (length <= self.granted_length()) => Ok(()),
            // Holders grant more than the overdraft only once they are within their usual limits again.
            Some(end) => self
                .reserve_usual_space(length.max(end + 1), io)
                .inspect(|()| self.overdraft = None),
        };
        match usual {
            Err(TxnError::Full) if may_overdraw => self.overdraw(length, io),
            _ => usual,
        }
    }

    /// By how much the lane may grow with no further claim.
    pub fn granted_growth(&self) -> u32 {
        self.granted_length() - self.length
    }

    /// By how much a transaction has lately been refused to lengthen the lane, or 0.
    pub fn take_refused_growth(&mut self) -> u32 {
        std::mem::take(&mut self.refused_growth_bytes)
    }

    /// Whether the lane is longer than the usual limits have allowed.
    #[inline]
    pub fn is_overdrawn(&self) -> bool {
        self.overdraft_at(self.length).is_some()
    }

    /// Where the overdraft ends, if a lane of this `length` reaches into it.
    #[inline]
    pub(super) fn overdraft_at(&self, length: u32) -> Option<u32> {
        self.overdraft.as_ref().filter(|it| length >= *it.start()).map(|it| *it.end())
    }

    /// An overdraft has little headroom, since all of a node's lanes share one small allowance.
    #[cold]
    fn overdraw(&mut self, length: u32, io: &mut dyn LaneIo) -> Result<(), TxnError> {
        let geometry = *self.pages.geometry();
        if length > geometry.capacity_bytes {
            return Err(TxnError::Full);
        }
        if !self.overdraft_refused {
            let headroom = length.saturating_sub(self.length).max(geometry.page_bytes() as u32);
            let wanted = length.saturating_add(headroom).min(geometry.capacity_bytes);
            let so_far = self.overdraft.take().unwrap_or(self.granted_length() + 1..=wanted);
            self.overdraft = Some(*so_far.start()..=wanted.max(*so_far.end()));
            self.claim_space(wanted, GrowthLimit::Overdraft, io);
        }
        self.check_grants(length, self.overdraft_refused)
    }

    /// Claims more once half of the lane's headroom is used.
    fn reserve_usual_space(&mut self, length: u32, io: &mut dyn LaneIo) -> Result<(), TxnError> {
        let (headroom, wanted) = self.headroom_and_claim(length, io);
        if length > wanted {
            self.refused_growth_bytes = length.saturating_sub(self.length).max(1);
            return Err(TxnError::Full);
        }
        if self.granted_length() < length.saturating_add(headroom / 2).min(wanted)
            && !self.space_refused
        {
            // A transaction is run again after each claim. Doubling its growth each time keeps the
            // number of runs logarithmic.
            let doubled = wanted.saturating_add(length.saturating_sub(self.length));
            self.claim_space(
                doubled.min(self.pages.geometry().capacity_bytes),
                GrowthLimit::Usual,
                io,
            );
        }
        self.check_grants(length, self.space_refused)
    }

    fn check_grants(&mut self, length: u32, was_refused: bool) -> Result<(), TxnError> {
        if length <= self.granted_length() {
            Ok(())
        } else if was_refused && !self.may_yet_be_granted(length) {
            reach(RarePath::SpaceRefused);
            self.refused_growth_bytes = length.saturating_sub(self.length).max(1);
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
        if bytes < claimed {
            let limit = follower.credit.claimed_limit;
            self.handle_refusal(limit);
        }
    }

    fn handle_refusal(&mut self, limit: GrowthLimit) {
        self.space_refused = true;
        self.overdraft_refused |= limit == GrowthLimit::Overdraft;
    }

    /// Releases the reservations that the lane no longer needs because it has shrunk, or cannot use
    /// because another holder refused to match them. So no lane keeps more than its parities do.
    pub(super) fn release_space(&mut self, io: &mut dyn LaneIo) {
        self.overdraft_refused = false;
        self.refused_growth_bytes = 0;
        let was_awaited = std::mem::take(&mut self.awaited_space);
        let (headroom, wanted) = match (std::mem::take(&mut self.space_refused), &self.overdraft) {
            // Other lanes may need what this one has not used of its overdraft.
            (_, Some(overdraft)) if !was_awaited => (0, self.length.max(overdraft.start() - 1)),
            (true, _) => (0, self.granted_length()),
            (false, _) if was_awaited => return,
            (false, _) => self.headroom_and_claim(self.length, io),
        };
        self.release_beyond(wanted, headroom, io);
    }

    /// Gives up all the room that the lane has not grown into, since other lanes are short of it.
    pub fn release_headroom(&mut self, io: &mut dyn LaneIo) {
        if self.is_serving() && self.overdraft.is_none() && !self.awaited_space {
            self.release_beyond(self.length, 0, io);
        }
    }

    /// Lowers to `wanted` each reservation that is over it by more than `headroom`.
    fn release_beyond(&mut self, wanted: u32, headroom: u32, io: &mut dyn LaneIo) {
        let excessive = |bytes| bytes > wanted.saturating_add(headroom);
        if excessive(self.reserved_bytes) {
            self.reserved_bytes = wanted;
        }
        for follower in self.followers.iter_mut().filter(|f| excessive(f.credit.granted_bytes)) {
            reach(RarePath::SpaceReleased);
            follower.credit.claim(follower.id, wanted, GrowthLimit::Usual, io);
        }
        if let Some(overdraft) = self.overdraft.take() {
            let awaited = self.followers.iter().filter_map(|it| it.credit.claimed_bytes);
            let kept = awaited.fold(self.granted_length(), u32::max);
            self.overdraft =
                Some(*overdraft.start()..=kept.min(*overdraft.end())).filter(|it| !it.is_empty());
        }
    }

    fn claim_space(&mut self, bytes: u32, limit: GrowthLimit, io: &mut dyn LaneIo) {
        let reserved = self.reserved_bytes();
        let granted = io.reserve(reserved, bytes.max(reserved), limit);
        self.reserved_bytes =
            if self.pages.reserve(self.length, granted, Need::Growth) { granted } else { reserved };
        if self.reserved_bytes < bytes {
            self.handle_refusal(limit);
        }
        let bytes = bytes.min(self.reserved_bytes);
        for follower in self.followers.iter_mut().filter(|f| f.credit.granted_bytes < bytes) {
            follower.credit.claim(follower.id, bytes, limit, io);
        }
    }

    /// Whether the lane may grow to `length` if the claims that are outstanding are granted. A claim is for
    /// more than is needed, so a holder that has granted less may still have granted enough.
    fn may_yet_be_granted(&self, length: u32) -> bool {
        let most = |it: &SpaceCredit| it.claimed_bytes.unwrap_or(it.granted_bytes);
        length <= self.reserved_bytes && self.followers.iter().all(|it| length <= most(&it.credit))
    }

    /// The length that this node and every follower have reserved memory for.
    fn granted_length(&self) -> u32 {
        let grants = self.followers.iter().map(|follower| follower.credit.granted_bytes);
        grants.fold(self.reserved_bytes, u32::min).max(self.length)
    }

    /// Returns the headroom for a lane of `length`, and the total to claim with that headroom.
    fn headroom_and_claim(&self, length: u32, io: &mut dyn LaneIo) -> (u32, u32) {
        let geometry = self.pages.geometry();
        let divisor = if io.shared_buffers().has_many_lanes { 4 } else { 1 };
        let headroom = (geometry.claim_bytes / divisor).max(length / 256);
        (headroom, length.saturating_add(headroom).min(geometry.capacity_bytes))
    }
}
