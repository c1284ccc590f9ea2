//! The survey that rebuilds a lane's free map after it has been reset.

use super::StepBudget;
use crate::block::{ByteRange, HeapRecord, TreeId, TreeRole};
use crate::header::HEAP_START;
use crate::memory::TxnAbort;
use crate::receipts::ReceiptTable;
use crate::table::HashTable;

/// How far the survey has come.
#[derive(Clone, Debug, Default)]
pub struct FreeMapSurvey {
    bucket_cursor: u32,
    /// The next bucket of receipts. Each pass over the index is followed by one over those.
    receipt_cursor: Option<u32>,
    /// The trees whose anchors the survey has met, and which it has yet to finish. The last is next.
    trees: Vec<TreeId>,
    /// Where the survey goes on in that tree.
    next_key: Vec<u8>,
}

impl HashTable<'_> {
    /// Marks the blocks of each bucket as used, and those of the trees that hang from it, until no
    /// range is unknown or the budget is spent.
    pub(super) fn rebuild_free_map(
        &mut self,
        survey: &mut FreeMapSurvey,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        while !budget.is_spent() {
            let Some(run) = self.heap.free_map().unknown_ranges().next() else { break };
            // Which bytes a damaged tree has cannot be known, so the survey waits until it is deleted.
            if let Some(&id) = survey.trees.last()
                && let Some((_, true)) = self.heap.tree(id)?
            {
                break;
            }
            if self.has_seen_every_block() {
                self.heap.release(run);
                budget.spend(StepBudget::READ_COST);
                continue;
            }
            for block in self.next_blocks(survey)? {
                self.heap.free_map().mark_used(block);
                budget.spend(2 * StepBudget::READ_COST);
            }
            budget.spend(StepBudget::READ_COST);
        }
        Ok(())
    }

    fn next_blocks(&mut self, survey: &mut FreeMapSurvey) -> Result<Vec<ByteRange>, TxnAbort> {
        if let Some(id) = survey.trees.pop() {
            let key = std::mem::take(&mut survey.next_key);
            let Some((tree, _)) = self.heap.tree(id)? else { return Ok(Vec::new()) };
            let (blocks, next_key) = tree.blocks_around(self.heap.memory, &key)?;
            if let Some(next_key) = next_key {
                survey.trees.push(id);
                survey.next_key = next_key;
            }
            return Ok(blocks);
        }
        if let Some(cursor) = survey.receipt_cursor.take()
            && let receipts = ReceiptTable::open(&mut self.heap, 0)?
            && receipts.root.has_table()
        {
            let bucket;
            (bucket, survey.receipt_cursor) = receipts.walk(cursor)?;
            return receipts.blocks_of(bucket);
        }
        let bucket;
        (bucket, survey.bucket_cursor) = self.heap.bucket_at(survey.bucket_cursor);
        survey.receipt_cursor = (survey.bucket_cursor == 0).then_some(0);
        let (records, blocks) = self.blocks_of(bucket)?;
        for record in records {
            // The header has counted it already.
            if let Some(key) = self.as_bulky(record)? {
                let hash = self.hash_of(record)?;
                self.heap.free_map().set_bulky(hash.0, Some(key));
            }
            let number = self.heap.anchored_by(record)?;
            survey.trees.extend(
                number.iter().flat_map(|&it| TreeRole::ALL.map(|role| TreeId::new(it, role))),
            );
        }
        Ok(blocks)
    }

    /// The header counts the bytes in use. Once the free map accounts for as many, the unknown
    /// ranges can hold no block, however keys have moved between buckets meanwhile.
    fn has_seen_every_block(&mut self) -> bool {
        let used_bytes = self.heap.header.used_bytes();
        let free_map = self.heap.free_map();
        free_map.top() - HEAP_START - free_map.holes().bytes() - free_map.unknown_bytes()
            == used_bytes
    }

    /// The records of `bucket`, and the blocks of those and of its part of the index. Every block but
    /// a node or one of receipts belongs to exactly one bucket, and the dictionaries to the first.
    pub fn blocks_of(&self, bucket: u32) -> Result<(Vec<HeapRecord>, Vec<ByteRange>), TxnAbort> {
        let contents = self.heap.bucket_contents(bucket)?;
        let mut blocks = self.heap.index_blocks_of(bucket, &contents.overflows)?;
        if bucket == 0 {
            blocks.extend(self.heap.dictionaries()?.iter().map(|(_, entry)| entry.block()));
        }
        let records = self.heap.records(&contents.entries)?;
        blocks.extend(records.iter().map(|record| record.span));
        Ok((records, blocks))
    }
}
