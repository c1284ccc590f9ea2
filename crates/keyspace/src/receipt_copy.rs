//! Keeping a copy of a lane's receipts in other lanes. As for keys, the source logs only which have changed.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::memory::TxnAbort;
use crate::operations::Keyspace;
use crate::receipt_layout::{
    ClientMarks, ReceiptFloors, ReceiptId, ReceiptOrigin, Slot, StoredReply,
};
use crate::receipts::{Receipt, ReceiptTable, ReceiptUpdate};

/// What one lane knows of one ticket, or its floors. Applying it only adds to what another lane knows, so copies
/// from many lanes may go to one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptCopy {
    /// The source's clock, since a target has none.
    now_us: u64,
    content: CopiedContent,
    /// Whether the target may make floors for single users.
    #[serde(with = "wire::AddedField::<5>")]
    has_user_floors: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum CopiedContent {
    Ticket {
        client: u64,
        number: u64,
        /// The client's `kept_from`, `is_forced` and `fence`, if this is its latest request.
        marks: Option<(u64, bool, u64)>,
        reply: CopiedReply,
        pinned_until_s: u32,
        #[serde(with = "wire::AddedField::<5>")]
        origin: ReceiptOrigin,
        /// Whether the request is for another lane's keys, so that an absent reply says nothing of it.
        #[serde(with = "wire::AddedField::<5>")]
        is_foreign: bool,
    },
    Floors {
        common: u64,
        fast: u64,
        fast_clients: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum CopiedReply {
    Absent,
    Waiting,
    Dropped,
    Kept(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl ReceiptCopy {
    /// Whether this says only that the lane has no receipt of a ticket.
    pub fn is_empty(&self) -> bool {
        matches!(
            self.content,
            CopiedContent::Ticket { marks: None, reply: CopiedReply::Absent, .. }
        )
    }

    /// Whether this says that a request has not run. A later copy must then tell what has become of it.
    pub fn is_waiting(&self) -> bool {
        matches!(self.content, CopiedContent::Ticket { reply: CopiedReply::Waiting, .. })
    }

    /// What a lane with these hash slots needs of the copy. A receipt or a note follows its request's keys, and marks go
    /// wherever their client may have been. `has_user_floors` is as in a [`LaneTicket`](crate::LaneTicket).
    pub fn for_lane(&self, hash_slots: RangeInclusive<u16>, has_user_floors: bool) -> Option<Self> {
        match self.content {
            CopiedContent::Ticket { client, number, marks, origin, .. }
                if origin.hash_slot.is_some_and(|it| !hash_slots.contains(&it)) =>
            {
                let content = CopiedContent::Ticket {
                    client,
                    number,
                    marks: Some(marks.filter(|_| !origin.is_only_hash_slot)?),
                    reply: CopiedReply::Absent,
                    pinned_until_s: 0,
                    origin,
                    is_foreign: true,
                };
                Some(Self { now_us: self.now_us, content, has_user_floors })
            }
            _ => Some(Self { has_user_floors, ..self.clone() }),
        }
    }

    /// About how much there is to send.
    pub fn size_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 48;
        match &self.content {
            CopiedContent::Ticket { reply: CopiedReply::Kept(reply), .. } => {
                FIXED_BYTES + reply.len()
            }
            _ => FIXED_BYTES,
        }
    }
}

impl Keyspace<'_> {
    /// Lists some of the lane's receipts from `cursor`, which starts at 0. Also returns the next cursor, if there is
    /// more. A receipt that the list misses is in the change log.
    pub fn list_receipts(
        &mut self,
        cursor: u32,
    ) -> Result<(Vec<ReceiptId>, Option<u32>), TxnAbort> {
        let mut heap = self.open()?.heap;
        let table = ReceiptTable::open(&mut heap, 0)?;
        if !table.root.has_table() {
            return Ok((Vec::new(), None));
        }
        let (bucket, next) = table.walk(cursor)?;
        Ok((table.used_slots(bucket)?.iter().map(|it| it.slot.id()).collect(), next))
    }

    /// Copies what the lane knows of a ticket, unless its client's marks or a floor make that needless.
    pub fn copy_receipt(&mut self, id: ReceiptId) -> Result<ReceiptCopy, TxnAbort> {
        let (now_us, mut heap) = (self.now_ms * 1000, self.open()?.heap);
        let table = ReceiptTable::open(&mut heap, now_us)?;
        let latest = table.find_latest(id)?.map(|it| it.slot);
        let all_marks = latest.map(|slot| slot.marks()).unwrap_or_default();
        let latest = match latest {
            Some(slot) if !table.is_needless(&slot, all_marks) || table.guards_note(&slot)? => {
                latest
            }
            _ => None,
        };
        // A note must reach one lane only, and never without its client's marks.
        let can_follow = |note: &Slot| {
            let hash_slot = note.origin().hash_slot;
            let goes_along = |it: ReceiptOrigin| !it.is_only_hash_slot || it.hash_slot == hash_slot;
            hash_slot.is_some() && latest.is_some_and(|it| goes_along(it.origin()))
        };
        let is_needed = |slot: &Slot| {
            !table.is_needless(slot, all_marks) && (!slot.is_note() || can_follow(slot))
        };
        let slot = table.find_reply(id)?.map(|it| it.slot).filter(is_needed);
        let own_latest = latest.filter(|slot| slot.id() == id);
        let marks = own_latest.map(|_| (all_marks.kept_from, all_marks.is_forced, all_marks.fence));
        let origins = slot.iter().chain(&own_latest).map(Slot::origin);
        let origin = origins.reduce(ReceiptOrigin::joined_by).unwrap_or_default();
        let is_foreign = origin.hash_slot.is_some_and(|it| !table.heap.slots().contains(&it));
        let reply = match slot.map(|it| it.reply()) {
            None => CopiedReply::Absent,
            Some(StoredReply::Waiting) => CopiedReply::Waiting,
            Some(reply) => table.read_reply(reply)?.map_or(CopiedReply::Dropped, CopiedReply::Kept),
        };
        let (ReceiptId { client, number }, pinned_until_s) =
            (id, slot.map_or(0, |it| it.pinned_until_s()));
        let content = CopiedContent::Ticket {
            client,
            number,
            marks,
            reply,
            pinned_until_s,
            origin,
            is_foreign,
        };
        Ok(ReceiptCopy { now_us, content, has_user_floors: false })
    }

    /// Copies the floors, unless the lane has forgotten nothing. They cover every receipt that has gone since the
    /// copy began, so they must be copied last.
    pub fn copy_receipt_floors(&mut self) -> Result<Option<ReceiptCopy>, TxnAbort> {
        let floors = self.open()?.heap.receipt_root()?.floors;
        let ReceiptFloors { common, fast, fast_clients } = floors;
        let content = CopiedContent::Floors { common, fast, fast_clients };
        let copy = ReceiptCopy { now_us: self.now_ms * 1000, content, has_user_floors: false };
        Ok((floors != ReceiptFloors::default()).then_some(copy))
    }

    pub(crate) fn apply_receipt_copy(&mut self, copy: &ReceiptCopy) -> Result<(), TxnAbort> {
        self.change_receipts(copy.now_us, |table| match copy.content {
            CopiedContent::Floors { common, fast, fast_clients } => {
                table.root.floors.merge(ReceiptFloors { common, fast, fast_clients }, copy.now_us);
                Ok(())
            }
            CopiedContent::Ticket {
                client,
                number,
                marks,
                ref reply,
                pinned_until_s,
                origin,
                is_foreign,
            } => {
                let id = ReceiptId { client, number };
                table.has_user_floors = copy.has_user_floors;
                if table.adopt_user_floor(id, origin.user)? {
                    return Ok(());
                }
                let has_receipt = table.find_reply(id)?.is_some_and(|it| !it.slot.is_note());
                // The request has run, or may have and has been forgotten. A note that comes is renewed.
                if !is_foreign {
                    table.forget_note(id)?;
                }
                let receipt = match reply {
                    _ if has_receipt => None,
                    CopiedReply::Absent => None,
                    // A source of release 0.4.0 sends its notes to every target.
                    CopiedReply::Waiting => origin.hash_slot.map(|_| Receipt::Waiting),
                    CopiedReply::Dropped => Some(Receipt::Done),
                    CopiedReply::Kept(reply) => Some(Receipt::Reply(reply)),
                };
                if receipt.is_none() && marks.is_none() {
                    return Ok(());
                }
                let marks = marks
                    .map_or_else(ClientMarks::default, |(kept_from, is_forced, fence)| {
                        ClientMarks { kept_from, is_forced, fence }
                    });
                // A full table has raised its floor for the receipt, which is all that can be done for it.
                table
                    .update(ReceiptUpdate {
                        id,
                        marks,
                        origin,
                        receipt,
                        pinned_until_s,
                        frees_memory: false,
                    })
                    .map(drop)
            }
        })
    }
}
