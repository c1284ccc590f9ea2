//! Lists the index's blocks without reading them, for an owner that has yet to decode its lane and
//! wants the index first.
//!
//! The walk makes one pass over the buckets for each depth of their chains. A pass reads only blocks
//! that the one before it listed.

use std::ops::Range;

use crate::heap::Heap;
use crate::index_layout::{
    BUCKETS_PER_SEGMENT, IndexBlockId, IndexLevel, OVERFLOW_ENTRIES, link_bytes,
};
use crate::memory::TxnAbort;

/// The most buckets that one step looks at.
const BUCKETS_PER_STEP: u32 = 1024;

/// How far a walk has come. It is only a hint, so the index may change between steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexWalk {
    /// The pass: 0 lists the segments, and n each chain's nth overflow block.
    depth: u32,
    bucket: u32,
    has_listed_in_pass: bool,
    is_done: bool,
}

impl IndexWalk {
    /// How many passes have been made. Blocks of a lower depth are needed by more keys.
    pub fn depth(self) -> u32 {
        self.depth
    }

    /// Whether the next step begins a pass, and so reads the blocks that were listed last.
    pub fn is_between_passes(self) -> bool {
        self.bucket == 0
    }

    /// Whether every block has been listed.
    pub fn is_done(self) -> bool {
        self.is_done
    }
}

impl Heap<'_> {
    /// Goes on until `blocks` has `most` ranges, or the step or the pass is over. The progress that
    /// was made before an abort is kept.
    pub fn walk_index(
        &self,
        walk: &mut IndexWalk,
        most: usize,
        blocks: &mut Vec<Range<u32>>,
    ) -> Result<(), TxnAbort> {
        for _ in 0..BUCKETS_PER_STEP {
            if walk.bucket >= self.header.buckets {
                let (depth, is_done) = (walk.depth + 1, !walk.has_listed_in_pass);
                *walk = IndexWalk { depth, is_done, ..IndexWalk::default() };
                break;
            }
            if blocks.len() >= most {
                break;
            }
            let block = if walk.depth == 0 {
                let start = self.start_of(IndexBlockId::segment_of(walk.bucket))?;
                Some(start..start + IndexLevel::Segment.size())
            } else {
                let start = self.overflow_start(walk.bucket, walk.depth)?;
                start.map(|start| start..start + link_bytes(OVERFLOW_ENTRIES))
            };
            walk.bucket += if walk.depth == 0 { BUCKETS_PER_SEGMENT } else { 1 };
            walk.has_listed_in_pass |= block.is_some();
            blocks.extend(block);
        }
        Ok(())
    }
}
