//! The leaf of a sequence tree.
//!
//! ```text
//! | label: 6 | front gap's length: 2 | back gap's length: 2 | front gap | run of elements | back gap |
//! ```
//!
//! A push writes into a gap, and a pop widens one. So neither moves a byte, and its delta is hardly more
//! than its element. Only the first leaf has a front gap, and only the last one a back gap.

use std::ops::Range;

use crate::elements::End;
use crate::heap::Heap;
use crate::memory::{TxnAbort, TxnMemory};
use crate::tree::blocks::LeafRun;
use crate::tree::{NodeRef, Tree};

const LABEL_BYTES: usize = 6;
pub const HEADER_BYTES: usize = LABEL_BYTES + 4;

/// A leaf with more bytes is split, unless it has one element. One with more elements is slow to walk.
pub const MAX_RUN_BYTES: usize = 2048;
pub const MAX_ELEMENTS: usize = 256;

/// The label of a tree's first leaf. A queue would have to pass 100 PB, and never be short, to run out.
pub const MIDDLE_LABEL: u64 = 1 << (8 * LABEL_BYTES - 1);

/// A label or a separator, as a key of the tree.
pub fn key_of(label: u64) -> [u8; LABEL_BYTES] {
    assert!(label < 2 * MIDDLE_LABEL, "labels do not run out");
    *label.to_be_bytes().last_chunk().expect("a label is shorter than a word")
}

pub fn label_of(key: &[u8]) -> u64 {
    key.iter().fold(0, |label, &byte| label << 8 | u64::from(byte))
}

pub fn fits_leaf(run_bytes: usize, count: usize) -> bool {
    count == 1 || (run_bytes <= MAX_RUN_BYTES && count <= MAX_ELEMENTS)
}

/// The lengths of a leaf's gaps, indexed by [`End`].
pub type Gaps = [usize; 2];

pub fn gap_at(end: End, bytes: usize) -> Gaps {
    if end == End::Front { [bytes, 0] } else { [0, bytes] }
}

/// A leaf whose header has been read.
#[derive(Clone, Copy)]
pub struct Leaf {
    pub node: NodeRef,
    pub label: u64,
    pub gaps: Gaps,
}

impl Leaf {
    #[inline]
    pub fn read(memory: &dyn TxnMemory, node: NodeRef) -> Result<Self, TxnAbort> {
        let (label, gaps) = memory.read(node.start, HEADER_BYTES as u32)?.split_at(LABEL_BYTES);
        let gaps = [0, 2].map(|at| u16::from_le_bytes([gaps[at], gaps[at + 1]]).into());
        Ok(Self { node, label: label_of(label), gaps })
    }

    pub fn count(self) -> usize {
        self.node.entries as usize
    }

    /// Where the run is in the lane.
    pub fn run_offsets(self) -> Range<u32> {
        let [front, back] = self.gaps;
        let start = self.node.start;
        start + (HEADER_BYTES + front) as u32..start + (self.node.length() - back) as u32
    }

    #[inline]
    pub fn run(self, memory: &dyn TxnMemory) -> Result<&[u8], TxnAbort> {
        let offsets = self.run_offsets();
        memory.read(offsets.start, offsets.len() as u32)
    }

    pub fn raw_bytes(self) -> usize {
        self.run_offsets().len() - self.count()
    }

    /// Gives one gap another length, and so adds elements to the run or takes some away.
    pub fn write_gap(self, heap: &mut Heap<'_>, end: End, bytes: usize) -> Result<(), TxnAbort> {
        let offset = self.node.start + LABEL_BYTES as u32 + 2 * end as u32;
        heap.memory.write(offset, &gap_field(bytes))
    }
}

fn gap_field(bytes: usize) -> [u8; 2] {
    u16::try_from(bytes).expect("no gap is longer than a leaf").to_le_bytes()
}

impl Tree {
    /// Writes a leaf in place of `old`. Without an `old`, this returns `None` if there is no room.
    pub(super) fn write_sequence_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        (label, gaps): (u64, Gaps),
        run: LeafRun<'_>,
    ) -> Result<Option<NodeRef>, TxnAbort> {
        let length = HEADER_BYTES + gaps[0] + run.bytes.len() + gaps[1];
        let mut bytes = Vec::with_capacity(length);
        bytes.extend_from_slice(&key_of(label));
        bytes.extend_from_slice(gaps.map(gap_field).as_flattened());
        bytes.resize(HEADER_BYTES + gaps[0], 0);
        bytes.extend_from_slice(run.bytes);
        bytes.resize(length, 0);
        let node = self.write_node(heap, old, &bytes, 0, true)?;
        Ok(node.map(|node| NodeRef { entries: run.count as u32, ..node }))
    }
}
