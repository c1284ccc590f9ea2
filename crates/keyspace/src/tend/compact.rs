//! Lowering the top, by moving the blocks there into holes.
//!
//! That is cheap while the topmost block fits a hole. When it fits none and much is free, a *broom*
//! goes down the heap and gathers the holes that it meets into one, until that is wide enough.

use super::Budget;
use crate::Halt;
use crate::block::{Block, Content, Record, Span};
use crate::header::FLOOR;
use crate::heap::Side;
use crate::index::{Level, Piece};
use crate::table::Table;

/// With more than one byte in this many free, the topmost block moves if a hole fits it.
const LOOSE: u32 = 60;
/// With more than one byte in this many free, holes are widened too, which costs several times more.
const WASTEFUL: u32 = 36;
/// Less than a page is not worth winning.
const NEGLIGIBLE_BYTES: u32 = 1024;

/// How many holes that fit a search turns down before it gives up.
const PROBES: usize = 8;

/// What stands between the free bytes and the top.
enum Obstacle {
    /// A block for which the holes below it have room, if they are gathered.
    Movable(Block),
    /// A block too large for that, above a hole that is worth sliding it into.
    Oversized(Block, Span),
}

impl Table<'_> {
    /// Does a little towards a lower top, unless nothing is worth doing.
    pub(super) fn compact(&mut self, cursor: &mut u32, budget: &mut Budget) -> Result<bool, Halt> {
        if !self.is_more_free_than_one_in(LOOSE) {
            return Ok(false);
        }
        let topmost = self.topmost_block()?;
        if self.move_down(topmost, budget)? {
            return Ok(true);
        }
        if !self.is_more_free_than_one_in(WASTEFUL) {
            return Ok(false);
        }
        match self.blocking_block()? {
            Obstacle::Oversized(block, hole) => self.move_block(block, hole, Side::Low, budget)?,
            Obstacle::Movable(block) => {
                if !self.move_down(block, budget)? {
                    self.make_room(block, cursor, budget)?;
                }
            }
        }
        Ok(true)
    }

    fn is_more_free_than_one_in(&mut self, share: u32) -> bool {
        let free_map = self.heap.free_map();
        free_map.holes().bytes() > NEGLIGIBLE_BYTES.max(free_map.top() / share)
    }

    fn topmost_block(&mut self) -> Result<Block, Halt> {
        let top = self.heap.free_map().top();
        self.heap.block(top)
    }

    /// Looks down from the top, past blocks of more than half the free bytes. So much is free that
    /// there are at most `2 * WASTEFUL` of those.
    fn blocking_block(&mut self) -> Result<Obstacle, Halt> {
        let half = self.heap.free_map().holes().bytes() / 2;
        let (mut block, mut passed_bytes) = (self.topmost_block()?, 0);
        while block.span.size() > half {
            let mut end = block.span.start;
            if let Some(hole) = self.heap.free_map().holes().ending_at(end) {
                passed_bytes += hole.size();
                if passed_bytes >= half {
                    return Ok(Obstacle::Oversized(block, hole));
                }
                end = hole.start;
            }
            block = self.heap.block(end)?;
        }
        Ok(Obstacle::Movable(block))
    }

    /// The smallest hole that has `size` bytes and `suits`, if it is among the first few.
    fn find_hole(&mut self, size: u32, suits: impl Fn(&Span) -> bool) -> Option<Span> {
        self.heap.free_map().holes().fitting(size).take(PROBES).find(suits)
    }

    /// Moves `block` into a lower hole, if one fits.
    fn move_down(&mut self, block: Block, budget: &mut Budget) -> Result<bool, Halt> {
        let hole = self.find_hole(block.span.size(), |hole| hole.end <= block.span.start);
        let Some(hole) = hole else { return Ok(false) };
        self.move_block(block, hole, Side::Low, budget).map(|()| true)
    }

    /// Works the broom until `block` has moved down or the budget is spent.
    fn make_room(
        &mut self,
        block: Block,
        cursor: &mut u32,
        budget: &mut Budget,
    ) -> Result<(), Halt> {
        let ceiling = block.span.start;
        while !budget.is_spent() {
            budget.spend(Budget::READ_COST);
            match self.heap.free_map().holes().below(ceiling.min(*cursor)) {
                Some(hole) if hole.size() >= block.span.size() => {
                    return self.move_block(block, hole, Side::Low, budget);
                }
                Some(hole) if hole.start > FLOOR => {
                    *cursor = self.widen_hole(hole, ceiling, budget)?
                }
                _ => *cursor = ceiling,
            }
        }
        Ok(())
    }

    /// Takes the block below `hole` out of its way: into another hole under `ceiling` if one fits,
    /// which wins its bytes as well, and else across. Tells where the hole then ends.
    fn widen_hole(&mut self, hole: Span, ceiling: u32, budget: &mut Budget) -> Result<u32, Halt> {
        let below = self.heap.block(hole.start)?;
        let is_elsewhere =
            |other: &Span| other.end <= ceiling && *other != hole && other.end != below.span.start;
        if let Some(other) = self.find_hole(below.span.size(), is_elsewhere) {
            return self.move_block(below, other, Side::Low, budget).map(|()| hole.end);
        }
        self.move_block(below, hole, Side::High, budget)?;
        Ok(hole.end - below.span.size())
    }

    /// Moves a block and mends the one pointer to it.
    fn move_block(
        &mut self,
        Block { span, content }: Block,
        hole: Span,
        side: Side,
        budget: &mut Budget,
    ) -> Result<(), Halt> {
        budget.spend(span.size() + Budget::CHANGE_COST);
        let pointer = match content {
            Content::Record(meta) => {
                let hash = self.hash_of(Record { span, meta })?;
                let entry_offset = self.heap.entry_offset_of(hash, span.end)?;
                let moved = self.heap.relocate(span, hole, side)?;
                return self.heap.repoint(entry_offset, moved.end);
            }
            Content::Index(Piece { level: Level::Overflow, number }) => {
                self.heap.pointer_to_overflow(number, span.start)?
            }
            Content::Index(index_block) => self.heap.pointer_to(index_block)?,
        };
        let moved = self.heap.relocate(span, hole, side)?;
        self.heap.set_word(pointer, moved.start)
    }
}
