//! Which of a source lane's receipts have yet to be sent.
//!
//! A receipt does not say which slot it is for, and a client's fence is for all of them. So every target gets every
//! receipt, and forgets the needless ones as they age.

use std::collections::BTreeSet;

use keyspace::{KeyCopy, ReceiptId};
use probes::{Rule, follows_rule};

use crate::lanes::{LaneHandle, TxnDenial, TxnOptions};

/// About what a listed receipt takes, here or in a message.
const ENTRY_BYTES: usize = 56;

pub struct ReceiptBacklog {
    /// It is `None` once the scan has ended.
    scan_cursor: Option<u32>,
    scanned: Vec<ReceiptId>,
    stale: BTreeSet<ReceiptId>,
    has_taken_floors: bool,
}

impl Default for ReceiptBacklog {
    fn default() -> Self {
        // [reshape-copies-receipts]
        let scan_cursor = follows_rule(Rule::ReshapeCopiesReceipts).then_some(0);
        Self { scan_cursor, scanned: Vec::new(), stale: BTreeSet::new(), has_taken_floors: false }
    }
}

impl ReceiptBacklog {
    pub fn note(&mut self, id: ReceiptId) {
        if follows_rule(Rule::ReshapeCopiesReceipts) {
            self.stale.insert(id);
        }
    }

    pub fn stale_bytes(&self) -> usize {
        self.stale.len() * ENTRY_BYTES
    }

    pub fn has_stale(&self) -> bool {
        !self.stale.is_empty()
    }

    pub fn has_bulk(&self) -> bool {
        self.scan_cursor.is_some() || !self.scanned.is_empty()
    }

    /// Whether the floors are all that is left. They cover what the lane has forgotten meanwhile, so they go last.
    pub fn lacks_only_floors(&self) -> bool {
        !self.has_taken_floors && !self.has_bulk() && !self.has_stale()
    }

    pub fn take_stale(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        let Some(&id) = self.stale.first() else { return Ok(None) };
        let copy = lane.run_for_copy(options, |keys| Ok(keys.copy_receipt(id)?))?;
        self.stale.remove(&id);
        Ok(Some(KeyCopy::of_receipt(copy)))
    }

    /// Takes a step on what has never been taken. A step need not give a copy.
    pub fn take_bulk(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        if let Some(&id) = self.scanned.last() {
            let copy = lane.run_for_copy(options, |keys| Ok(keys.copy_receipt(id)?))?;
            self.scanned.pop();
            return Ok(Some(KeyCopy::of_receipt(copy)));
        }
        if let Some(cursor) = self.scan_cursor {
            (self.scanned, self.scan_cursor) =
                lane.run_for_copy(options, |keys| Ok(keys.list_receipts(cursor)?))?;
        }
        Ok(None)
    }

    /// The lane must be closed.
    pub fn take_floors(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        let copy = lane.run_for_copy(options, |keys| Ok(keys.copy_receipt_floors()?))?;
        self.has_taken_floors = true;
        // [reshape-copies-floors]
        Ok(copy.filter(|_| follows_rule(Rule::ReshapeCopiesFloors)).map(KeyCopy::of_receipt))
    }
}
