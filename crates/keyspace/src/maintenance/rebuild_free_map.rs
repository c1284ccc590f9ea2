//! Finding the free bytes of a lane whose chart was forgotten.

use super::StepBudget;
use crate::block::ByteRange;
use crate::header::HEAP_START;
use crate::memory::TxnAbort;
use crate::table::HashTable;

impl HashTable<'_> {
    /// Goes on round the index from `cursor`, until nothing is uncharted or the budget is spent.
    pub(super) fn rebuild_free_map(
        &mut self,
        cursor: &mut u32,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        while !budget.is_spent() {
            let Some(run) = self.heap.free_map().unknown_ranges().next() else { break };
            if self.has_seen_every_block() {
                self.heap.release(run);
                budget.spend(StepBudget::READ_COST);
                continue;
            }
            let bucket;
            (bucket, *cursor) = self.heap.bucket_at(*cursor);
            for block in self.blocks_of(bucket)? {
                self.heap.free_map().mark_used(block);
                budget.spend(2 * StepBudget::READ_COST);
            }
            budget.spend(StepBudget::READ_COST);
        }
        Ok(())
    }

    /// The header counts the bytes that are in use. Once as many are charted, no block is left in
    /// the rest, however keys have moved between buckets meanwhile.
    fn has_seen_every_block(&mut self) -> bool {
        let used_bytes = self.heap.header.used_bytes();
        let free_map = self.heap.free_map();
        free_map.top() - HEAP_START - free_map.holes().bytes() - free_map.unknown_bytes()
            == used_bytes
    }

    /// The records and pieces that belong to `bucket`. Every block belongs to one.
    pub fn blocks_of(&self, bucket: u32) -> Result<Vec<ByteRange>, TxnAbort> {
        let contents = self.heap.bucket_contents(bucket)?;
        let mut blocks = self.heap.index_blocks_of(bucket, &contents.overflows)?;
        blocks.extend(self.heap.records(&contents.entries)?.iter().map(|record| record.span));
        Ok(blocks)
    }
}
