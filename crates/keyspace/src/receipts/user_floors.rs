//! A floor for each user but `default`, so that the receipts which one user makes a lane forget refuse no other's tickets.
//!
//! Such a floor is the number in the latest slot of a client that stands for the whole user. So it is copied and ages as
//! any slot does, and the common floor covers it in the end. A node of release 0.4.0 would not heed it, so none is made
//! before cluster version 5 (`journal/4127`).

use super::ReceiptTable;
use super::table::PlacedSlot;
use crate::memory::TxnAbort;
use crate::receipt_layout::{
    ClientMarks, ReceiptId, ReceiptOrigin, SLOTS_PER_BUCKET, Slot, StoredReply,
};
use crate::used_numbers::UsedNumbers;

/// The client that stands for `user`. No real one can be chosen to equal it, since those are keyed hashes.
#[inline]
fn client_of(user: u8) -> u64 {
    const ODD: u64 = 0xd6e8_feb8_6659_fd93;
    u64::from(user).wrapping_mul(ODD)
}

impl Slot {
    #[inline]
    pub fn is_user_floor(&self) -> bool {
        self.user() != 0 && self.id().client == client_of(self.user())
    }
}

impl ReceiptTable<'_, '_> {
    #[inline]
    fn find_user_floor(&self, user: u8) -> Result<Option<PlacedSlot>, TxnAbort> {
        match user {
            0 => Ok(None),
            _ => self.find_latest(ReceiptId { client: client_of(user), number: 0 }),
        }
    }

    /// The highest number that the lane refuses to this user alone.
    #[inline]
    pub(super) fn user_floor(&self, user: u8) -> Result<u64, TxnAbort> {
        Ok(self.find_user_floor(user)?.map_or(0, |it| it.slot.id().number))
    }

    /// Takes another lane's floor of `user`, if `id` is that. Returns whether it is.
    pub fn adopt_user_floor(&mut self, id: ReceiptId, user: u8) -> Result<bool, TxnAbort> {
        if user == 0 || id.client != client_of(user) {
            return Ok(false);
        }
        if !self.root.has_table() && !self.create()? {
            return Err(TxnAbort::Full);
        }
        self.has_user_floors = true;
        if !self.raise_user_floor(user, id.number)? {
            // The user's clients are of every class.
            let mut used = UsedNumbers::default();
            used.add_for_all(id.number);
            self.root.floors.merge(used.floors(self.now_us), self.now_us);
        }
        Ok(true)
    }

    /// Whether a receipt of `user` may be forgotten at no cost to other users.
    pub(super) fn may_floor(&self, user: u8) -> bool {
        self.has_user_floors && user != 0 && self.root.has_table()
    }

    /// Covers a receipt of `user` that has no slot any more, and returns whether there was room for that. It may move
    /// any slot.
    pub(super) fn raise_user_floor(&mut self, user: u8, number: u64) -> Result<bool, TxnAbort> {
        let mut id = ReceiptId { client: client_of(user), number };
        let offset = match self.find_user_floor(user)? {
            Some(floor) if floor.slot.id().number >= number => return Ok(true),
            Some(floor) => Some(floor.offset),
            None => self.take_slot_for_floor(&mut id, user)?,
        };
        let Some(offset) = offset else { return Ok(false) };
        let origin = ReceiptOrigin { user, ..ReceiptOrigin::default() };
        let slot = Slot::latest(id, ClientMarks::default(), StoredReply::Absent, origin);
        self.write_slot(offset, slot).map(|()| true)
    }

    /// In a full bucket, the new floor takes the place of the user's oldest slot, and is raised over that too.
    fn take_slot_for_floor(
        &mut self,
        id: &mut ReceiptId,
        user: u8,
    ) -> Result<Option<u32>, TxnAbort> {
        let slots = self.used_slots(self.bucket_of(id.latest_hash())?)?;
        let own =
            slots.iter().filter(|it| it.slot.user() == user && slots.len() == SLOTS_PER_BUCKET);
        if let Some(&oldest) = own.min_by_key(|it| (it.slot.is_note(), it.slot.id().number)) {
            id.number = id.number.max(oldest.slot.id().number);
            return self.free_slot(oldest).map(|()| Some(oldest.offset));
        }
        // What gives way here must not call for yet another floor.
        self.has_user_floors = false;
        let offset = self.take_slot(id.latest_hash(), *id, ClientMarks::default(), user);
        self.has_user_floors = true;
        offset
    }
}
