//! The survey that rebuilds a lane's free map after it has been reset.

use super::StepBudget;
use crate::block::ByteRange;
use crate::header::HEAP_START;
use crate::memory::TxnAbort;
use crate::table::HashTable;

impl HashTable<'_> {
    /// Marks the blocks of each bucket as used, from `cursor` on, until no range is unknown or the
    /// budget is spent.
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

    /// The header counts the bytes in use. Once the free map accounts for as many, the unknown
    /// ranges can hold no block, however keys have moved between buckets meanwhile.
    fn has_seen_every_block(&mut self) -> bool {
        let used_bytes = self.heap.header.used_bytes();
        let free_map = self.heap.free_map();
        free_map.top() - HEAP_START - free_map.holes().bytes() - free_map.unknown_bytes()
            == used_bytes
    }

    /// The records and index blocks that belong to `bucket`. Every block belongs to exactly one
    /// bucket.
    pub fn blocks_of(&self, bucket: u32) -> Result<Vec<ByteRange>, TxnAbort> {
        let contents = self.heap.bucket_contents(bucket)?;
        let mut blocks = self.heap.index_blocks_of(bucket, &contents.overflows)?;
        blocks.extend(self.heap.records(&contents.entries)?.iter().map(|record| record.span));
        Ok(blocks)
    }
}
