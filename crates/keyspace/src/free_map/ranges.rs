//! The steps by which bytes pass between blocks and holes.

use super::{FreeMap, FreeMapUndo};
use crate::block::ByteRange;

/// A free map that is being changed.
pub struct FreeRanges<'f> {
    pub map: &'f mut FreeMap,
    /// A smaller hole is not listed.
    pub listed_bytes: u32,
    /// Set when a block is freed or moved before the survey has come to it.
    pub has_vacated_unknown: &'f mut bool,
}

/// A range that is temporarily neither a block nor a hole, and that has no hole on either side. It
/// must be passed to [`FreeRanges::carve`] or [`FreeRanges::release`], or its bytes leak.
#[must_use]
pub struct ReservedRange(ByteRange);

impl ReservedRange {
    pub fn range(&self) -> ByteRange {
        self.0
    }
}

impl FreeRanges<'_> {
    /// Frees a block, and coalesces it with the holes on either side.
    #[inline]
    pub fn vacate(&mut self, block: ByteRange) -> ReservedRange {
        if self.map.unknown_bytes > 0 {
            *self.has_vacated_unknown |= self.map.mark_used(block);
        }
        let free = self.map.holes.widen(block);
        if free.start < block.start {
            self.remove_hole(ByteRange { start: free.start, end: block.start });
        }
        if block.end < free.end {
            self.remove_hole(ByteRange { start: block.end, end: free.end });
        }
        ReservedRange(free)
    }

    #[inline]
    pub fn release(&mut self, ReservedRange(free): ReservedRange) {
        if free.end == self.map.top { self.map.set_top(free.start) } else { self.add_hole(free) }
    }

    /// Allocates `taken` from a reserved range, and makes holes of the rest. At the top of the
    /// heap, `taken` may extend beyond the range.
    #[inline]
    pub fn carve(&mut self, ReservedRange(free): ReservedRange, taken: ByteRange) -> ByteRange {
        if free.start < taken.start {
            self.add_hole(ByteRange { start: free.start, end: taken.start });
        }
        if free.end == self.map.top {
            self.map.set_top(taken.end);
        } else if taken.end < free.end {
            self.add_hole(ByteRange { start: taken.end, end: free.end });
        }
        taken
    }

    /// Allocates `taken` from a hole.
    #[inline]
    pub fn occupy(&mut self, hole: ByteRange, taken: ByteRange) {
        assert!(hole.start <= taken.start && taken.end <= hole.end, "a block fits its hole");
        self.remove_hole(hole);
        self.carve(ReservedRange(hole), taken);
    }

    #[inline(always)]
    fn add_hole(&mut self, hole: ByteRange) {
        self.map.holes.insert(hole, hole.size() >= self.listed_bytes);
        self.map.undo_log.push(FreeMapUndo::Added(hole));
    }

    #[inline(always)]
    fn remove_hole(&mut self, hole: ByteRange) {
        let was_listed = self.map.holes.remove(hole);
        self.map.undo_log.push(FreeMapUndo::Removed { hole, was_listed });
    }
}
