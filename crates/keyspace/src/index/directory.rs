//! The directory: a radix tree that finds the segment of any bucket.
//!
//! Every index block is small and stores its own id, so compaction can move it and update the one
//! pointer to it. The lane's first page points to the first blocks of each level, and the level
//! above points to the rest. So a small lane has no directory to read, and a growing lane never
//! copies one.

use crate::block::{ByteRange, index_trailer};
use crate::header::ROOTS_OFFSET;
use crate::heap::Heap;
use crate::index_layout::{
    BUCKETS_PER_SEGMENT, FAN_OUT, INDEX_TRAILER_BYTES, IndexBlockId, IndexLevel, ROOTS_PER_LEVEL,
};
use crate::memory::TxnAbort;

impl IndexLevel {
    fn span(self, start: u32) -> ByteRange {
        ByteRange::starting_at(start, self.size())
    }
}

impl IndexBlockId {
    pub fn segment_of(bucket: u32) -> Self {
        Self { level: IndexLevel::Segment, number: bucket / BUCKETS_PER_SEGMENT }
    }

    /// The block that points to this one, and the index of that pointer. A root has no parent.
    fn parent(self) -> Option<(Self, u32)> {
        let rank = self.number.checked_sub(ROOTS_PER_LEVEL)?;
        let level = match self.level {
            IndexLevel::Segment => IndexLevel::Directory1,
            IndexLevel::Directory1 => IndexLevel::Directory2,
            IndexLevel::Directory2 | IndexLevel::Overflow => {
                panic!("{self:?} is not in the directory")
            }
        };
        Some((Self { level, number: rank / FAN_OUT }, rank % FAN_OUT))
    }

    /// The offset of the pointer to this block. `word` reads four bytes of the lane.
    #[inline(always)]
    pub(super) fn pointer(
        self,
        mut word: impl FnMut(u32) -> Result<u32, TxnAbort>,
    ) -> Result<u32, TxnAbort> {
        let root = |it: Self| ROOTS_OFFSET + 4 * (it.level as u32 * ROOTS_PER_LEVEL + it.number);
        let mut within = |block_pointer, rank: u32| Ok(word(block_pointer)?.wrapping_add(4 * rank));
        let Some((parent, rank)) = self.parent() else { return Ok(root(self)) };
        let to_parent = match parent.parent() {
            None => root(parent),
            Some((top, rank)) => within(root(top), rank)?,
        };
        within(to_parent, rank)
    }

    /// The parent, if this is its first child. A parent is allocated and freed together with its
    /// first child.
    pub fn parent_if_first_child(self) -> Option<Self> {
        self.parent().and_then(|(parent, pointer)| (pointer == 0).then_some(parent))
    }
}

impl Heap<'_> {
    /// The offset of the pointer to `index_block`.
    pub fn pointer_to(&self, index_block: IndexBlockId) -> Result<u32, TxnAbort> {
        index_block.pointer(|at| self.word(at))
    }

    pub fn start_of(&self, index_block: IndexBlockId) -> Result<u32, TxnAbort> {
        self.word(self.pointer_to(index_block)?)
    }

    /// Appends a block to its level, and returns whether there was room. The block's contents are
    /// uninitialized.
    pub(super) fn add_index_block(&mut self, index_block: IndexBlockId) -> Result<bool, TxnAbort> {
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

    /// Removes the last block of a level.
    pub(super) fn remove_index_block(&mut self, index_block: IndexBlockId) -> Result<(), TxnAbort> {
        self.release_index_block(index_block.level, self.start_of(index_block)?);
        index_block.parent_if_first_child().map_or(Ok(()), |parent| self.remove_index_block(parent))
    }

    /// The index blocks that belong to `bucket`: its `overflows`, and any segment and directory
    /// blocks that were allocated when it was added.
    pub fn index_blocks_of(
        &self,
        bucket: u32,
        overflows: &[u32],
    ) -> Result<Vec<ByteRange>, TxnAbort> {
        let segment =
            bucket.is_multiple_of(BUCKETS_PER_SEGMENT).then(|| IndexBlockId::segment_of(bucket));
        let directory =
            std::iter::successors(segment, |index_block| index_block.parent_if_first_child())
                .map(|index_block| Ok(index_block.level.span(self.start_of(index_block)?)));
        overflows
            .iter()
            .map(|&start| Ok(IndexLevel::Overflow.span(start)))
            .chain(directory)
            .collect()
    }

    pub(super) fn allocate_index_block(
        &mut self,
        index_block: IndexBlockId,
    ) -> Result<Option<u32>, TxnAbort> {
        let Some(span) = self.allocate(index_block.level.size())? else { return Ok(None) };
        self.header.index_bytes += span.size();
        self.write_index_trailer(index_block, span.start)?;
        Ok(Some(span.start))
    }

    pub(super) fn release_index_block(&mut self, level: IndexLevel, start: u32) {
        self.header.index_bytes -= level.size();
        self.release(level.span(start));
    }

    pub(super) fn write_index_trailer(
        &mut self,
        index_block: IndexBlockId,
        start: u32,
    ) -> Result<(), TxnAbort> {
        self.memory.write(
            index_block.level.span(start).end - INDEX_TRAILER_BYTES,
            &index_trailer(index_block),
        )
    }
}
