//! What a transaction may do with [receipts](crate::receipts).

use crate::memory::{KeyAccess, TxnAbort};
use crate::operations::Keyspace;
use crate::receipt_layout::{ClientMarks, ReceiptId};
use crate::receipts::{
    LaneTicket, RECEIPT_RETENTION_US, Receipt, ReceiptTable, ReceiptUpdate, TicketStatus,
};
use crate::used_numbers::UsedNumbers;

/// All receipts count as one key with this hash, so that a write which changes no other key is still a write.
const RECEIPTS_HASH: u64 = 1;

/// The lane has no room for a receipt whose number is still to come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NumberAhead {
    /// A number that the lane would take.
    pub accepted: u64,
}

#[inline]
fn update_of_marks(ticket: &LaneTicket) -> ReceiptUpdate<'static> {
    let LaneTicket { id, oldest, fence, origin, .. } = *ticket;
    assert!(oldest <= id.number && fence < id.number, "a ticket is above its own marks");
    let marks = ClientMarks { kept_from: oldest, is_forced: false, fence };
    ReceiptUpdate { id, marks, origin, receipt: None, pinned_until_s: 0, frees_memory: true }
}

#[inline]
fn save(
    table: &mut ReceiptTable<'_, '_>,
    update: ReceiptUpdate<'_>,
) -> Result<Result<(), NumberAhead>, TxnAbort> {
    let accepted = table.horizon().saturating_add(1);
    let is_saved =
        table.has_room_for_lead_of(update.id, update.origin.user)? && table.update(update)?;
    Ok(if is_saved { Ok(()) } else { Err(NumberAhead { accepted }) })
}

impl Keyspace<'_> {
    /// What the lane knows of a ticket.
    ///
    /// Any answer that keeps the request from running waits until the lane has saved all that it knows.
    #[inline]
    pub fn ticket_status(
        &mut self,
        ticket: &LaneTicket,
        now_us: u64,
    ) -> Result<TicketStatus, TxnAbort> {
        let mut heap = self.open()?.heap;
        let status = ReceiptTable::open(&mut heap, now_us)?.status(ticket)?;
        self.raw_bytes_at_ticket = heap.header.raw_bytes;
        if status != TicketStatus::Fresh && probes::follows_rule(probes::Rule::RepeatWaits) {
            self.depend_on_all();
        }
        Ok(status)
    }

    /// Whether a fresh request that has to wait should save [`Receipt::Waiting`] now.
    pub fn ticket_calls_for_note(
        &mut self,
        ticket: &LaneTicket,
        now_us: u64,
    ) -> Result<bool, TxnAbort> {
        ReceiptTable::open(&mut self.open()?.heap, now_us)?.calls_for_note(ticket)
    }

    /// Call this before a request is told that it is superseded. That then holds after a reshape too.
    pub fn keep_superseded(&mut self, ticket: &LaneTicket, now_us: u64) -> Result<(), TxnAbort> {
        let narrow = ReceiptTable::open(&mut self.open()?.heap, 0)?.find_narrow_marks(ticket)?;
        let Some(latest) = narrow else { return Ok(()) };
        let origin = latest.slot.origin().joined_by(ticket.origin);
        let slot = latest.slot.holding(latest.slot.reply(), origin);
        self.change_receipts(now_us, |table| table.write_slot(latest.offset, slot))
    }

    /// Remembers a request whose status is fresh or waiting. A receipt that `is_pinned` lasts from now, and not from its
    /// number. That of a waiting request must be.
    ///
    /// Fails softly if the table is full and the number is ahead of the clock. The transaction must then be rolled back.
    #[inline]
    pub fn save_receipt(
        &mut self,
        ticket: &LaneTicket,
        receipt: Receipt<'_>,
        is_pinned: bool,
        now_us: u64,
    ) -> Result<Result<(), NumberAhead>, TxnAbort> {
        assert!(is_pinned || receipt != Receipt::Waiting, "only a pinned receipt waits");
        let raw_bytes_before = self.raw_bytes_at_ticket;
        self.change_receipts(now_us, |table| {
            table.heed(ticket);
            let until_s = ((table.now_us + RECEIPT_RETENTION_US) / 1_000_000) as u32;
            let update = ReceiptUpdate {
                receipt: Some(receipt),
                pinned_until_s: if is_pinned { until_s } else { 0 },
                frees_memory: table.heap.header.raw_bytes < raw_bytes_before,
                ..update_of_marks(ticket)
            };
            save(table, update)
        })
    }

    /// The same for a ticket's `oldest` and `fence` alone. It follows the saving of a receipt, which has decided
    /// whether a full lane refuses the request.
    pub fn save_marks(
        &mut self,
        ticket: &LaneTicket,
        now_us: u64,
    ) -> Result<Result<(), NumberAhead>, TxnAbort> {
        self.change_receipts(now_us, |table| {
            table.heed(ticket);
            save(table, update_of_marks(ticket))
        })
    }

    /// Has the pages decoded that the receipt of a client's request will use.
    pub fn request_receipt(
        &mut self,
        user: &str,
        client: u64,
        number: u64,
    ) -> Result<(), TxnAbort> {
        let id = ReceiptId::new(user, client, number, self.hash_seed());
        let mut heap = self.open()?.heap;
        let table = ReceiptTable::open(&mut heap, 0)?;
        table.find_latest(id).and(table.find_earlier(id)).map(drop)
    }

    /// How high the numbers of the lane's tickets have gone. This reads all its receipts.
    pub fn used_ticket_numbers(&mut self) -> Result<UsedNumbers, TxnAbort> {
        ReceiptTable::open(&mut self.open()?.heap, 0)?.used_numbers()
    }

    #[inline]
    pub(crate) fn change_receipts<T>(
        &mut self,
        now_us: u64,
        change: impl FnOnce(&mut ReceiptTable<'_, '_>) -> Result<T, TxnAbort>,
    ) -> Result<T, TxnAbort> {
        self.memory.record_access(KeyAccess::Changed(RECEIPTS_HASH));
        self.with_table(|table| {
            let mut receipts = ReceiptTable::open(&mut table.heap, now_us)?;
            let outcome = change(&mut receipts)?;
            receipts.close().map(|()| outcome)
        })
    }
}
