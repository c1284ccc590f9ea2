//! The blocks that the index is made of, and the directory that finds them.
//!
//! Every piece is small and bears its own name, so compaction can move it and mend the one pointer
//! that leads to it. The first pieces of each level are named in the header, and the rest in pieces
//! of the level above: a small lane has no directory to read, and a growing one never copies it.

use super::bucket::{HOME_SLOTS, OVERFLOW_SLOTS, link_bytes};
use crate::Halt;
use crate::block::{PIECE_TRAILER_BYTES, Span, index_trailer};
use crate::header::ROOTS;
use crate::heap::Heap;

pub const BUCKETS_PER_SEGMENT: u32 = 16;
const ROOTS_PER_LEVEL: u32 = 32;
const FAN_OUT: u32 = 256;

/// How many pieces the header can name.
pub const ROOT_COUNT: u32 = 3 * ROOTS_PER_LEVEL;
/// The most buckets that the directory has room for. They suit 470 million keys.
pub const MAX_BUCKETS: u32 = ROOTS_PER_LEVEL * FAN_OUT * FAN_OUT * BUCKETS_PER_SEGMENT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// The homes of some buckets.
    Segment,
    /// Pointers to segments.
    Directory1,
    /// Pointers to twigs.
    Directory2,
    /// More slots for the bucket whose number it bears, which alone points to it.
    Overflow,
}

impl Level {
    pub const ALL: [Self; 4] = [Self::Segment, Self::Directory1, Self::Directory2, Self::Overflow];

    /// The size of a block of this level.
    pub fn size(self) -> u32 {
        PIECE_TRAILER_BYTES
            + match self {
                Self::Segment => BUCKETS_PER_SEGMENT * link_bytes(HOME_SLOTS),
                Self::Directory1 | Self::Directory2 => 4 * FAN_OUT,
                Self::Overflow => link_bytes(OVERFLOW_SLOTS),
            }
    }

    fn span(self, start: u32) -> Span {
        Span::starting_at(start, self.size())
    }
}

/// The name of a block of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub level: Level,
    pub number: u32,
}

impl Piece {
    pub fn segment_of(bucket: u32) -> Self {
        Self { level: Level::Segment, number: bucket / BUCKETS_PER_SEGMENT }
    }

    /// The piece that points to this one, and with which of its pointers. A root has none.
    fn parent(self) -> Option<(Self, u32)> {
        let rank = self.number.checked_sub(ROOTS_PER_LEVEL)?;
        let level = match self.level {
            Level::Segment => Level::Directory1,
            Level::Directory1 => Level::Directory2,
            Level::Directory2 | Level::Overflow => panic!("{self:?} is not in the directory"),
        };
        Some((Self { level, number: rank / FAN_OUT }, rank % FAN_OUT))
    }

    /// Where the directory keeps its start, by way of a reader of words.
    #[inline]
    pub(super) fn pointer(self, word: &impl Fn(u32) -> Result<u32, Halt>) -> Result<u32, Halt> {
        match self.parent() {
            None => Ok(ROOTS + 4 * (self.level as u32 * ROOTS_PER_LEVEL + self.number)),
            Some((parent, rank)) => Ok(word(parent.pointer(word)?)?.wrapping_add(4 * rank)),
        }
    }

    /// The parent, if it comes and goes with this piece.
    pub fn parent_if_first_child(self) -> Option<Self> {
        self.parent().and_then(|(parent, pointer)| (pointer == 0).then_some(parent))
    }
}

impl Heap<'_> {
    /// Where the directory keeps the start of `index_block`.
    pub fn pointer_to(&self, index_block: Piece) -> Result<u32, Halt> {
        index_block.pointer(&|at| self.word(at))
    }

    pub fn start_of(&self, index_block: Piece) -> Result<u32, Halt> {
        self.word(self.pointer_to(index_block)?)
    }

    /// Adds the next piece of a level to the directory, if there is room. It holds whatever bytes
    /// were there before.
    pub(super) fn add_index_block(&mut self, index_block: Piece) -> Result<bool, Halt> {
        let Some(start) = self.allocate_index_block(index_block)? else { return Ok(false) };
        if let Some(parent) = index_block.parent_if_first_child()
            && !self.add_index_block(parent)?
        {
            self.release_index_block(index_block.level, start);
            return Ok(false);
        }
        self.set_word(self.pointer_to(index_block)?, start)?;
        Ok(true)
    }

    /// Removes the last piece of a level from the directory.
    pub(super) fn remove_index_block(&mut self, index_block: Piece) -> Result<(), Halt> {
        self.release_index_block(index_block.level, self.start_of(index_block)?);
        index_block.parent_if_first_child().map_or(Ok(()), |parent| self.remove_index_block(parent))
    }

    /// The pieces that belong to `bucket`: its `overflows`, and what came into the directory with it.
    pub fn index_blocks_of(&self, bucket: u32, overflows: &[u32]) -> Result<Vec<Span>, Halt> {
        let segment = bucket.is_multiple_of(BUCKETS_PER_SEGMENT).then(|| Piece::segment_of(bucket));
        let directory =
            std::iter::successors(segment, |index_block| index_block.parent_if_first_child())
                .map(|index_block| Ok(index_block.level.span(self.start_of(index_block)?)));
        overflows.iter().map(|&start| Ok(Level::Overflow.span(start))).chain(directory).collect()
    }

    pub(super) fn allocate_index_block(&mut self, index_block: Piece) -> Result<Option<u32>, Halt> {
        let Some(span) = self.allocate(index_block.level.size())? else { return Ok(None) };
        self.header.index_bytes += span.size();
        self.write_index_trailer(index_block, span.start)?;
        Ok(Some(span.start))
    }

    pub(super) fn release_index_block(&mut self, level: Level, start: u32) {
        self.header.index_bytes -= level.size();
        self.release(level.span(start));
    }

    pub(super) fn write_index_trailer(
        &mut self,
        index_block: Piece,
        start: u32,
    ) -> Result<(), Halt> {
        self.memory.write(
            index_block.level.span(start).end - PIECE_TRAILER_BYTES,
            &index_trailer(index_block),
        )
    }
}
