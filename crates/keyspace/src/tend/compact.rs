//! Lowering the top, by moving the blocks there into holes.
//!
//! That is cheap while the topmost block fits a hole. When it fits none and much is free, a *broom*
//! goes down the heap and gathers the holes that it meets into one, until that is wide enough.

use super::Budget;
use crate::Halt;
use crate::block::{Block, Content, Hole, Record, Span, Used};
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

/// What stands between the free bytes and the top.
enum Obstacle {
    /// A block for which the holes below it have room, if they are gathered.
    Movable(Used),
    /// A block too large for that, above a hole that is worth sliding it into.
    Giant(Used, Hole),
}

impl Table<'_> {
    /// Does a little towards a lower top, unless nothing is worth doing.
    pub(super) fn compact(&mut self, budget: &mut Budget) -> Result<bool, Halt> {
        if !self.is_more_free_than_one_in(LOOSE) {
            return Ok(false);
        }
        if self.move_down(self.heap.used(self.heap.header.top)?, budget)? {
            return Ok(true);
        }
        if !self.is_more_free_than_one_in(WASTEFUL) {
            return Ok(false);
        }
        match self.obstacle()? {
            Obstacle::Giant(block, hole) => self.move_block(block, hole, Side::Low, budget)?,
            Obstacle::Movable(block) => {
                if !self.move_down(block, budget)? {
                    self.make_room(block, budget)?;
                }
            }
        }
        Ok(true)
    }

    fn is_more_free_than_one_in(&self, share: u32) -> bool {
        self.heap.header.hole_bytes > NEGLIGIBLE_BYTES.max(self.heap.header.top / share)
    }

    /// Looks down from the top, past blocks of more than half the free bytes. So much is free that
    /// there are at most `2 * WASTEFUL` of those.
    fn obstacle(&self) -> Result<Obstacle, Halt> {
        let half = self.heap.header.hole_bytes / 2;
        let (mut block, mut passed_bytes) = (self.heap.used(self.heap.header.top)?, 0);
        while block.place.span.size() > half {
            let mut end = block.place.span.start;
            if let Block::Hole(hole) = self.heap.block(end)? {
                passed_bytes += hole.span.size();
                if passed_bytes >= half {
                    return Ok(Obstacle::Giant(block, hole));
                }
                end = hole.span.start;
            }
            block = self.heap.used(end)?;
        }
        Ok(Obstacle::Movable(block))
    }

    /// Moves `block` into a lower hole, if one fits.
    fn move_down(&mut self, block: Used, budget: &mut Budget) -> Result<bool, Halt> {
        let span = block.place.span;
        let Some(hole) = self.heap.find_hole(span.size(), |hole| hole.end <= span.start)? else {
            return Ok(false);
        };
        self.move_block(block, hole, Side::Low, budget)?;
        Ok(true)
    }

    /// Works the broom until `block` has moved down or the budget is spent.
    fn make_room(&mut self, block: Used, budget: &mut Budget) -> Result<(), Halt> {
        let span = block.place.span;
        while !budget.is_spent() {
            budget.spend(Budget::LOOK);
            if !(FLOOR + 1..=span.start).contains(&self.heap.header.broom) {
                self.heap.header.broom = span.start;
            }
            match self.heap.block(self.heap.header.broom)? {
                Block::Used(used) => self.heap.header.broom = used.place.span.start,
                Block::Hole(hole) if hole.span.size() >= span.size() => {
                    return self.move_block(block, hole, Side::Low, budget);
                }
                Block::Hole(hole) if hole.span.start == FLOOR => self.heap.header.broom = FLOOR,
                Block::Hole(hole) => self.widen(hole, span.start, budget)?,
            }
        }
        Ok(())
    }

    /// Takes the block below the broom's hole out of its way: into another hole under `ceiling` if
    /// one fits, which wins its bytes as well, and else across.
    fn widen(&mut self, hole: Hole, ceiling: u32, budget: &mut Budget) -> Result<(), Halt> {
        let below = self.heap.used(hole.span.start)?;
        let span = below.place.span;
        let is_elsewhere =
            |other: Span| other.end <= ceiling && other != hole.span && other.end != span.start;
        if let Some(other) = self.heap.find_hole(span.size(), is_elsewhere)? {
            return self.move_block(below, other, Side::Low, budget);
        }
        self.move_block(below, hole, Side::High, budget)?;
        self.heap.header.broom = hole.span.end - span.size();
        Ok(())
    }

    /// Moves a block and mends the one pointer to it.
    fn move_block(
        &mut self,
        Used { place, content }: Used,
        hole: Hole,
        side: Side,
        budget: &mut Budget,
    ) -> Result<(), Halt> {
        budget.spend(place.span.size() + Budget::CHANGE);
        let pointer = match content {
            Content::Record(shape) => {
                let hash = self.hash_of(Record { place, shape })?;
                let seat = self.heap.seat_of(hash, place.span.end)?;
                let moved = self.heap.relocate(place, hole, side)?;
                return self.heap.repoint(seat, moved.end);
            }
            Content::Piece(Piece { level: Level::Overflow, number }) => {
                self.heap.pointer_to_overflow(number, place.span.start)?
            }
            Content::Piece(piece) => self.heap.pointer_to(piece)?,
        };
        let moved = self.heap.relocate(place, hole, side)?;
        self.heap.set_word(pointer, moved.start)
    }
}
