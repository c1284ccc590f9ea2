//! Keeping a copy of a lane's receipts in other lanes. As for keys, the source logs only which have changed.

use serde::{Deserialize, Serialize};

use crate::memory::TxnAbort;
use crate::operations::Keyspace;
use crate::receipt_layout::{ClientMarks, ReceiptFloors, ReceiptId, Slot, StoredReply};
use crate::receipts::{Receipt, ReceiptTable, ReceiptUpdate};

/// What one lane knows of one ticket, or its floors. Applying it only adds to what another lane knows, so copies
/// from many lanes may go to one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptCopy {
    /// The source's clock, since a target has none.
    now_us: u64,
    content: CopiedContent,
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
        let is_needed = |slot: &Slot| !table.is_needless(slot, all_marks);
        let marks = (latest.filter(|slot| slot.id() == id && is_needed(slot)))
            .map(|_| (all_marks.kept_from, all_marks.is_forced, all_marks.fence));
        let slot = table.find_reply(id)?.map(|it| it.slot).filter(is_needed);
        let reply = match slot.map(|it| it.reply()) {
            None => CopiedReply::Absent,
            Some(StoredReply::Waiting) => CopiedReply::Waiting,
            Some(reply) => table.read_reply(reply)?.map_or(CopiedReply::Dropped, CopiedReply::Kept),
        };
        let (ReceiptId { client, number }, pinned_until_s) =
            (id, slot.map_or(0, |it| it.pinned_until_s()));
        let content = CopiedContent::Ticket { client, number, marks, reply, pinned_until_s };
        Ok(ReceiptCopy { now_us, content })
    }

    /// Copies the floors, unless the lane has forgotten nothing. They cover every receipt that has gone since the
    /// copy began, so they must be copied last.
    pub fn copy_receipt_floors(&mut self) -> Result<Option<ReceiptCopy>, TxnAbort> {
        let floors = self.open()?.heap.receipt_root()?.floors;
        let ReceiptFloors { common, fast, fast_clients } = floors;
        let content = CopiedContent::Floors { common, fast, fast_clients };
        let copy = ReceiptCopy { now_us: self.now_ms * 1000, content };
        Ok((floors != ReceiptFloors::default()).then_some(copy))
    }

    pub(crate) fn apply_receipt_copy(&mut self, copy: &ReceiptCopy) -> Result<(), TxnAbort> {
        self.change_receipts(copy.now_us, |table| match copy.content {
            CopiedContent::Floors { common, fast, fast_clients } => {
                table.root.floors.merge(ReceiptFloors { common, fast, fast_clients }, copy.now_us);
                Ok(())
            }
            CopiedContent::Ticket { client, number, marks, ref reply, pinned_until_s } => {
                let id = ReceiptId { client, number };
                let known = table.find_reply(id)?.map(|it| it.slot.reply());
                let receipt = match reply {
                    _ if known.is_some_and(|it| it != StoredReply::Waiting) => None,
                    // The request may have run, and have been forgotten.
                    CopiedReply::Absent => table.forget_waiting(id).map(|()| None)?,
                    CopiedReply::Waiting => Some(Receipt::Waiting),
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
                        receipt,
                        pinned_until_s,
                        frees_memory: false,
                    })
                    .map(drop)
            }
        })
    }
}
