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

impl Keyspace<'_> {
    /// What the lane knows of a ticket. Numbers up to `shut_out_to` count as forgotten, unless they have receipts.
    ///
    /// Any answer that keeps the request from running waits until the lane has saved all that it knows.
    #[inline]
    pub fn ticket_status(
        &mut self,
        id: ReceiptId,
        shut_out_to: u64,
        now_us: u64,
    ) -> Result<TicketStatus, TxnAbort> {
        let mut heap = self.open()?.heap;
        let status = ReceiptTable::open(&mut heap, now_us)?.status(id, shut_out_to)?;
        self.raw_bytes_at_ticket = heap.header.raw_bytes;
        if status != TicketStatus::Fresh && probes::follows_rule(probes::Rule::RepeatWaits) {
            self.depend_on_all();
        }
        Ok(status)
    }

    /// Remembers a request whose status is fresh or waiting. The receipt of one that has waited long `is_pinned`: it lasts
    /// from now, and not from its number.
    ///
    /// Returns false if the table is full and the number is ahead of the clock. The transaction must then be rolled back.
    #[inline]
    pub fn save_receipt(
        &mut self,
        ticket: LaneTicket,
        receipt: Receipt<'_>,
        is_pinned: bool,
        now_us: u64,
    ) -> Result<bool, TxnAbort> {
        let LaneTicket { id, oldest, fence } = ticket;
        assert!(oldest <= id.number && fence < id.number, "a ticket is above its own marks");
        assert!(is_pinned || receipt != Receipt::Waiting, "only a pinned receipt waits");
        let until_s = ((now_us + RECEIPT_RETENTION_US) / 1_000_000) as u32;
        let raw_bytes_before = self.raw_bytes_at_ticket;
        self.change_receipts(now_us, |table| {
            table.update(ReceiptUpdate {
                id,
                marks: ClientMarks { kept_from: oldest, is_forced: false, fence },
                receipt: Some(receipt),
                pinned_until_s: if is_pinned { until_s } else { 0 },
                frees_memory: table.heap.header.raw_bytes < raw_bytes_before,
            })
        })
    }

    /// The same for a ticket's `oldest` and `fence` alone. It follows the saving of a receipt, which has decided
    /// whether a full lane refuses the request.
    pub fn save_marks(&mut self, ticket: LaneTicket, now_us: u64) -> Result<bool, TxnAbort> {
        let LaneTicket { id, oldest, fence } = ticket;
        let marks = ClientMarks { kept_from: oldest, is_forced: false, fence };
        let update =
            ReceiptUpdate { id, marks, receipt: None, pinned_until_s: 0, frees_memory: true };
        self.change_receipts(now_us, |table| table.update(update))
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
