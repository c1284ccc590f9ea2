//! Compaction lowers the top of the heap by moving the topmost blocks into holes.
//!
//! That is cheap while the topmost block fits some hole. When it fits none and much is free, a
//! cursor moves down the heap and *widens* a hole: it moves the block below the hole out of the
//! way, so that the hole coalesces with the next one, until the topmost block fits.

use super::StepBudget;
use crate::block::{BlockContent, ByteRange, HeapBlock, HeapRecord};
use crate::dictionaries::DictionaryEntry;
use crate::header::HEAP_START;
use crate::heap::HoleSide;
use crate::index_layout::{IndexBlockId, IndexLevel};
use crate::memory::TxnAbort;
use crate::receipts::ReceiptTable;
use crate::table::HashTable;

/// With more than one byte in this many free, the topmost block moves if a hole fits it.
const COMPACT_RATIO: u32 = 60;
/// With more than one byte in this many free, holes are widened too, which costs several times more.
const WIDEN_RATIO: u32 = 36;
/// A lane has *settled* once its data has kept its size for this long. It then leaves this many times
/// fewer bytes free. That costs too much to keep up under rewrites, but little to do once (journal/081).
const SETTLED_AFTER_MS: u64 = 2000;
const SETTLED_STRICTNESS: u32 = 4;
/// Less than a page is not worth reclaiming.
const NEGLIGIBLE_BYTES: u32 = 1024;

/// A search gives up after rejecting this many holes that are large enough.
const MAX_HOLE_PROBES: usize = 8;

/// The progress of compaction.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CompactionState {
    /// Where compaction next looks for a hole to widen, going down.
    cursor: u32,
    /// The bytes of the lane's records, and since when they have been that many.
    record_bytes: u32,
    since_ms: u64,
}

impl CompactionState {
    /// By what factor the thresholds on free bytes are lowered now.
    pub fn strictness(&mut self, record_bytes: u32, now_ms: u64) -> u32 {
        if std::mem::replace(&mut self.record_bytes, record_bytes) != record_bytes {
            self.since_ms = now_ms;
        }
        if now_ms.abs_diff(self.since_ms) >= SETTLED_AFTER_MS { SETTLED_STRICTNESS } else { 1 }
    }
}

/// The block that keeps compaction from lowering the top.
enum BlockingBlock {
    /// A block that would fit in the holes below it, if they were coalesced.
    Movable(HeapBlock),
    /// A block that is larger than that, with the hole just below it, into which it should slide.
    Oversized(HeapBlock, ByteRange),
}

impl HashTable<'_> {
    /// Does one unit of compaction. Returns `false` if none is worth doing.
    pub(super) fn compact(
        &mut self,
        state: &mut CompactionState,
        strictness: u32,
        budget: &mut StepBudget,
    ) -> Result<bool, TxnAbort> {
        if !self.is_more_free_than_one_in(COMPACT_RATIO * strictness) {
            return Ok(false);
        }
        let topmost = self.topmost_block()?;
        if self.move_down(topmost, budget)? {
            return Ok(true);
        }
        if !self.is_more_free_than_one_in(WIDEN_RATIO * strictness) {
            return Ok(false);
        }
        match self.blocking_block()? {
            BlockingBlock::Oversized(block, hole) => {
                self.move_block(block, hole, HoleSide::Low, budget)?
            }
            BlockingBlock::Movable(block) => {
                if !self.move_down(block, budget)? {
                    self.make_room(block, &mut state.cursor, budget)?;
                }
            }
        }
        Ok(true)
    }

    fn is_more_free_than_one_in(&mut self, share: u32) -> bool {
        let free_map = self.heap.free_map();
        free_map.holes().bytes() > NEGLIGIBLE_BYTES.max(free_map.top() / share)
    }

    fn topmost_block(&mut self) -> Result<HeapBlock, TxnAbort> {
        let top = self.heap.free_map().top();
        self.heap.block(top)
    }

    /// Walks down from the top, past blocks that are larger than half the free bytes. The caller
    /// has checked how much is free, so there are at most a few hundred such blocks.
    fn blocking_block(&mut self) -> Result<BlockingBlock, TxnAbort> {
        let half = self.heap.free_map().holes().bytes() / 2;
        let (mut block, mut passed_bytes) = (self.topmost_block()?, 0);
        while block.span.size() > half {
            let mut end = block.span.start;
            if let Some(hole) = self.heap.free_map().holes().ending_at(end) {
                passed_bytes += hole.size();
                if passed_bytes >= half {
                    return Ok(BlockingBlock::Oversized(block, hole));
                }
                end = hole.start;
            }
            block = self.heap.block(end)?;
        }
        Ok(BlockingBlock::Movable(block))
    }

    /// The smallest hole of at least `size` that `suits` accepts, among the first
    /// [`MAX_HOLE_PROBES`].
    fn find_hole(&mut self, size: u32, suits: impl Fn(&ByteRange) -> bool) -> Option<ByteRange> {
        self.heap.free_map().holes().fitting(size).take(MAX_HOLE_PROBES).find(suits)
    }

    /// Moves `block` into a lower hole, if one fits.
    fn move_down(&mut self, block: HeapBlock, budget: &mut StepBudget) -> Result<bool, TxnAbort> {
        let hole = self.find_hole(block.span.size(), |hole| hole.end <= block.span.start);
        let Some(hole) = hole else { return Ok(false) };
        self.move_block(block, hole, HoleSide::Low, budget).map(|()| true)
    }

    /// Widens holes, going down from `cursor`, until `block` has moved into one or the budget is
    /// spent.
    fn make_room(
        &mut self,
        block: HeapBlock,
        cursor: &mut u32,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        let ceiling = block.span.start;
        while !budget.is_spent() {
            budget.spend(StepBudget::READ_COST);
            match self.heap.free_map().holes().below(ceiling.min(*cursor)) {
                Some(hole) if hole.size() >= block.span.size() => {
                    return self.move_block(block, hole, HoleSide::Low, budget);
                }
                Some(hole) if hole.start > HEAP_START => {
                    *cursor = self.widen_hole(hole, ceiling, budget)?
                }
                _ => *cursor = ceiling,
            }
        }
        Ok(())
    }

    /// Moves the block just below `hole` out of the way. If another hole under `ceiling` fits the
    /// block, `hole` gains its bytes. Otherwise the block slides to the top of `hole`. Returns the
    /// hole's new end.
    fn widen_hole(
        &mut self,
        hole: ByteRange,
        ceiling: u32,
        budget: &mut StepBudget,
    ) -> Result<u32, TxnAbort> {
        let below = self.heap.block(hole.start)?;
        let is_elsewhere = |other: &ByteRange| {
            other.end <= ceiling && *other != hole && other.end != below.span.start
        };
        if let Some(other) = self.find_hole(below.span.size(), is_elsewhere) {
            return self.move_block(below, other, HoleSide::Low, budget).map(|()| hole.end);
        }
        self.move_block(below, hole, HoleSide::High, budget)?;
        Ok(hole.end - below.span.size())
    }

    /// Moves a block and updates the one pointer to it.
    fn move_block(
        &mut self,
        HeapBlock { span, content }: HeapBlock,
        hole: ByteRange,
        side: HoleSide,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        budget.spend(span.size() + StepBudget::CHANGE_COST);
        let pointer = match content {
            BlockContent::Record(meta) => {
                let hash = self.hash_of(HeapRecord { span, meta })?;
                let entry_offset = self.heap.entry_offset_of(hash, span.end)?;
                let moved = self.heap.relocate(span, hole, side)?;
                return self.heap.repoint(entry_offset, moved.end);
            }
            BlockContent::Node(meta) => {
                budget.spend(StepBudget::CHANGE_COST);
                return self.heap.move_node(meta.tree, span, (hole, side));
            }
            BlockContent::Index(IndexBlockId { level: IndexLevel::Overflow, number }) => {
                self.heap.pointer_to_overflow(number, span.start)?
            }
            BlockContent::Receipts { part, .. } => {
                let moved = self.heap.relocate(span, hole, side)?;
                let mut receipts = ReceiptTable::open(&mut self.heap, 0)?;
                receipts.handle_move(part, span, moved)?;
                return receipts.close();
            }
            BlockContent::Dictionary { slot, .. } => DictionaryEntry::offset(slot),
            BlockContent::Index(index_block) => self.heap.pointer_to(index_block)?,
        };
        let moved = self.heap.relocate(span, hole, side)?;
        self.heap.set_word(pointer, moved.start)
    }
}
