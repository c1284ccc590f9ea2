//! Which of a source lane's receipts have yet to be sent.
//!
//! [`ReceiptCopy::for_lane`] says which targets get each.
//!
//! Each write to a hot key has a new receipt, so the changes can come faster than they are sent. But the table is
//! bounded. A copy that falls behind therefore stops following it, and copies it whole once the lane has closed.

use std::collections::{BTreeSet, VecDeque};

use keyspace::{KeyCopy, ReceiptCopy, ReceiptId};
use probes::{Rule, follows_rule};

use crate::lanes::{LaneHandle, TxnDenial, TxnOptions};

/// One transaction reads or writes at most so many receipts, and takes no more once it has so many bytes.
pub const BATCH_RECEIPTS: usize = 32;
pub const BATCH_BYTES: usize = 16 << 10;
/// The copy has fallen behind once the unread receipts would take this much in messages, which is more than the
/// largest table holds.
const MAX_UNREAD_BYTES: u64 = 5 << 20;
const ENTRY_BYTES: u64 = 56;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// No receipt has been read, so no change matters yet.
    Unbegun,
    /// The next bucket to list is at this cursor.
    Scanning(u32),
    Following,
    /// The scan begins again when the lane closes.
    Behind,
    /// The floors have been taken too.
    Ended,
}

pub struct ReceiptBacklog {
    stage: Stage,
    /// The receipts that have been listed or have changed, and have not been read since.
    unread: BTreeSet<ReceiptId>,
    /// What has been read and not yet taken, in order.
    copies: VecDeque<ReceiptCopy>,
    /// The targets take these requests for waiting, and so must be told if the lane has no trace of them any more.
    waiting: BTreeSet<ReceiptId>,
    is_closed: bool,
}

impl Default for ReceiptBacklog {
    fn default() -> Self {
        // [reshape-copies-receipts]
        let stage = if follows_rule(Rule::ReshapeCopiesReceipts) {
            Stage::Unbegun
        } else {
            Stage::Following
        };
        let (unread, copies, waiting) = Default::default();
        Self { stage, unread, copies, waiting, is_closed: false }
    }
}

impl ReceiptBacklog {
    pub fn note(&mut self, id: ReceiptId) {
        if matches!(self.stage, Stage::Unbegun | Stage::Behind)
            || !follows_rule(Rule::ReshapeCopiesReceipts)
        {
            return;
        }
        self.unread.insert(id);
        if self.unread.len() as u64 * ENTRY_BYTES > probes::bound(MAX_UNREAD_BYTES)
            && !self.is_closed
        {
            self.stage = Stage::Behind;
            self.unread.clear();
        }
    }

    pub fn close(&mut self) {
        if std::mem::replace(&mut self.is_closed, true) {
            return;
        }
        // A note ends with its client's marks, which the log tells under another request's id.
        self.unread.extend(&self.waiting);
        if self.stage == Stage::Behind {
            self.stage = Stage::Unbegun;
        }
    }

    /// About the memory that this takes.
    pub fn size_bytes(&self) -> usize {
        self.unread.len() * 2 * size_of::<ReceiptId>()
    }

    /// Whether the scan has yet to end.
    pub fn has_bulk(&self) -> bool {
        matches!(self.stage, Stage::Unbegun | Stage::Scanning(_))
    }

    /// Whether there is anything to take without going on with the scan.
    pub fn has_stale(&self) -> bool {
        !self.copies.is_empty()
            || !self.unread.is_empty()
            || (self.is_closed && self.stage == Stage::Following)
    }

    /// Takes a step, which need not give a copy.
    pub fn take_stale(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        if self.copies.is_empty() && !self.unread.is_empty() {
            // The changes could otherwise take all that the targets accept, and the scan would never end.
            if let Stage::Scanning(cursor) = self.stage {
                self.list_bucket(cursor, lane, options)?;
            }
            self.read_batch(lane, options)?;
        } else if self.copies.is_empty() && self.has_stale() {
            // The floors cover what the lane has forgotten meanwhile, so they go last. [reshape-copies-floors]
            let floors = lane.run_for_copy(options, |keys| Ok(keys.copy_receipt_floors()?))?;
            self.copies.extend(floors.filter(|_| follows_rule(Rule::ReshapeCopiesFloors)));
            self.stage = Stage::Ended;
        }
        Ok(self.copies.pop_front().map(KeyCopy::of_receipt))
    }

    fn read_batch(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<(), TxnDenial> {
        let batch = lane.run_for_copy(options, |keys| {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            for &id in self.unread.iter().take(BATCH_RECEIPTS) {
                if bytes < BATCH_BYTES {
                    let copy = keys.copy_receipt(id)?;
                    bytes += copy.size_bytes();
                    batch.push((id, copy));
                }
            }
            Ok(batch)
        })?;
        for (id, copy) in batch {
            self.unread.remove(&id);
            let was_waiting = self.waiting.remove(&id);
            self.waiting.extend(copy.is_waiting().then_some(id));
            self.copies.extend((was_waiting || !copy.is_empty()).then_some(copy));
        }
        Ok(())
    }

    /// Takes a step of the scan, which need not give a copy.
    pub fn take_bulk(
        &mut self,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<Option<KeyCopy>, TxnDenial> {
        match self.stage {
            Stage::Unbegun => self.list_bucket(0, lane, options).map(|()| None),
            Stage::Scanning(cursor) if !self.has_stale() => {
                self.list_bucket(cursor, lane, options).map(|()| None)
            }
            _ => self.take_stale(lane, options),
        }
    }

    fn list_bucket(
        &mut self,
        cursor: u32,
        lane: &mut LaneHandle<'_>,
        options: TxnOptions,
    ) -> Result<(), TxnDenial> {
        let (ids, next) = lane.run_for_copy(options, |keys| Ok(keys.list_receipts(cursor)?))?;
        self.unread.extend(ids);
        self.stage = next.map_or(Stage::Following, Stage::Scanning);
        Ok(())
    }
}
