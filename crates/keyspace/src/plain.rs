//! A [`TxnMemory`] without erasure coding, for tests and for requests that have no keys.

use crate::free_map::FreeMap;
use crate::header::{HEADER_OFFSET, KeyspaceHeader};
use crate::key_change::ChangeLog;
use crate::memory::{KeyAccess, KeyChange, SnapshotLink, TransactionSize, TxnAbort, TxnMemory};
use crate::receipt_budget::ReceiptBudget;

const PAGE_BYTES: u32 = 1024;

/// A memory that is an ordinary vector with an undo log.
///
/// Everything since the last [`commit`](Self::commit) or [`roll_back`](Self::roll_back) is one
/// transaction.
#[derive(Clone, Debug, Default)]
pub struct PlainMemory {
    /// The length beyond which the memory refuses to grow.
    pub limit: Option<u32>,
    /// Whether growth beyond the limit is left pending, as when a claim has yet to be answered.
    pub is_room_pending: bool,
    /// How far an overdraft may go beyond the limit.
    pub overdraft_bytes: u32,
    may_overdraw: bool,
    /// The keys that change are listed here, if it is set.
    pub changes: Option<ChangeLog>,
    /// The budget of receipts, if it is not a whole one of the usual size.
    pub receipt_budget: Option<ReceiptBudget>,
    bytes: Vec<u8>,
    snapshot: SnapshotLink,
    greatest_length: u32,
    free_map: FreeMap,
    undo_log: Vec<MemoryUndo>,
    /// The old bytes of each write in `undo_log`, concatenated in the same order.
    former_bytes: Vec<u8>,
    accesses: Vec<KeyAccess>,
}

#[derive(Clone, Copy, Debug)]
enum MemoryUndo {
    Write { offset: u32, length: u32 },
    Resize { length: u32 },
}

/// What a transaction would have cost a stripe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TxnCost {
    /// For each write, the bytes from the first that changed to the last. Bytes removed by
    /// shrinking count too.
    pub changed_bytes: u64,
    /// The separate runs that those bytes make.
    pub extents: u64,
    /// The number of 1 KiB pages that those bytes lie in.
    pub touched_pages: u64,
}

impl PlainMemory {
    /// Makes a lane look as if a new owner had it from an earlier release, or not.
    pub fn set_suspect(&mut self, is_suspect: bool) {
        let mut header = KeyspaceHeader::peek(self.bytes()).expect("the lane has a key");
        let offset = HEADER_OFFSET + std::mem::offset_of!(KeyspaceHeader, last_collection) as u32;
        header.set_suspect(is_suspect);
        *self.free_map() = FreeMap::default();
        self.write(offset, &header.last_collection.to_le_bytes()).expect("the header is present");
        self.commit();
    }

    /// A memory that refuses to grow beyond `limit` bytes.
    pub fn with_limit(limit: u32) -> Self {
        Self { limit: Some(limit), ..Self::default() }
    }

    pub(crate) fn with_bytes(bytes: Vec<u8>) -> Self {
        Self { greatest_length: bytes.len() as u32, bytes, ..Self::default() }
    }

    pub(crate) fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// The whole memory.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The key accesses that the transaction has recorded so far.
    pub fn accesses(&self) -> &[KeyAccess] {
        &self.accesses
    }

    /// What the transaction has cost so far.
    pub fn cost(&self) -> TxnCost {
        let written = |undo: &MemoryUndo| match *undo {
            MemoryUndo::Write { offset, length } => Some((offset, offset + length)),
            MemoryUndo::Resize { .. } => None,
        };
        let mut writes: Vec<_> = self.undo_log.iter().filter_map(written).collect();
        writes.sort_unstable();

        let (mut cost, mut reached) = (TxnCost::default(), 0);
        for (start, end) in writes {
            if end > reached {
                let first_page = (start / PAGE_BYTES).max(reached.div_ceil(PAGE_BYTES));
                cost.extents += u64::from(start > reached || cost.extents == 0);
                cost.changed_bytes += u64::from(end - start.max(reached));
                cost.touched_pages += u64::from(end.div_ceil(PAGE_BYTES) - first_page);
                reached = end;
            }
        }
        cost
    }

    /// Keeps the transaction's changes.
    pub fn commit(&mut self) {
        self.free_map.commit();
        self.changes.iter_mut().for_each(ChangeLog::commit);
        self.undo_log.clear();
        self.former_bytes.clear();
        self.accesses.clear();
    }

    /// Undoes the transaction's changes.
    pub fn roll_back(&mut self) {
        self.free_map.roll_back();
        self.changes.iter_mut().for_each(ChangeLog::roll_back);
        while let Some(undo) = self.undo_log.pop() {
            match undo {
                MemoryUndo::Resize { length } => self.bytes.resize(length as usize, 0),
                MemoryUndo::Write { offset, length } => {
                    let from = self.former_bytes.len() - length as usize;
                    self.bytes[offset as usize..][..length as usize]
                        .copy_from_slice(&self.former_bytes[from..]);
                    self.former_bytes.truncate(from);
                }
            }
        }
        self.accesses.clear();
    }

    fn log_undo(&mut self, offset: u32, length: u32) -> Result<(), TxnAbort> {
        let read = |at: u32, length: u32| Ok(&self.bytes[at as usize..][..length as usize]);
        self.snapshot.preserve(offset..offset + length, self.bytes.len() as u32, read)?;
        self.undo_log.push(MemoryUndo::Write { offset, length });
        self.former_bytes.extend_from_slice(&self.bytes[offset as usize..][..length as usize]);
        Ok(())
    }
}

impl TxnMemory for PlainMemory {
    fn length(&self) -> u32 {
        self.bytes.len() as u32
    }

    fn greatest_length(&self) -> u32 {
        self.greatest_length
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        Ok(&self.bytes[offset as usize..][..length as usize])
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        let old = self.read(offset, bytes.len() as u32)?;
        let differs = |&at: &usize| old[at] != bytes[at];
        let Some(first) = (0..bytes.len()).find(differs) else { return Ok(()) };
        let last = (first..bytes.len()).rfind(differs).unwrap_or(first);
        self.log_undo(offset + first as u32, (last + 1 - first) as u32)?;
        self.bytes[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn allow_overdraft(&mut self, is_allowed: bool) {
        self.may_overdraw = is_allowed;
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        let former = self.length();
        let excess = if self.may_overdraw { self.overdraft_bytes } else { 0 };
        if length > former && self.limit.is_some_and(|limit| length > limit + excess) {
            return Err(if self.is_room_pending { TxnAbort::Absent } else { TxnAbort::Full });
        }
        if length < former {
            self.log_undo(length, former - length)?;
        }
        self.undo_log.push(MemoryUndo::Resize { length: former });
        self.bytes.resize(length as usize, 0);
        self.greatest_length = self.greatest_length.max(length);
        Ok(())
    }

    fn receipt_budget(&mut self) -> Option<&mut ReceiptBudget> {
        self.receipt_budget.as_mut()
    }

    fn free_map(&mut self) -> &mut FreeMap {
        &mut self.free_map
    }

    fn record_access(&mut self, access: KeyAccess) {
        self.accesses.push(access);
    }

    fn change_log(&mut self) -> Option<&mut Vec<KeyChange>> {
        self.changes.as_mut().map(ChangeLog::uncommitted)
    }

    fn snapshot_link(&mut self) -> Option<&mut SnapshotLink> {
        Some(&mut self.snapshot)
    }

    fn transaction_size(&self) -> TransactionSize {
        TransactionSize {
            touched_pages: 0,
            changed_bytes: self.former_bytes.len(),
            key_accesses: self.accesses.len(),
        }
    }
}
