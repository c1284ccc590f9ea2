//! The leaf of a sequence tree.
//!
//! ```text
//! | label: 6 | front gap's length: 2 | back gap's length: 2 | front gap | run of elements | back gap |
//! ```
//!
//! A push writes into a gap, and a pop widens one or shortens the block. So neither moves an element, and
//! its delta is small. Only the first leaf has a front gap, and only the last one a back gap.

use std::ops::Range;

use crate::block::{ByteRange, NODE_TRAILER_BYTES, NodeMeta};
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

fn header(label: u64, gaps: Gaps) -> [u8; HEADER_BYTES] {
    let mut bytes = [0; HEADER_BYTES];
    bytes[..LABEL_BYTES].copy_from_slice(&key_of(label));
    bytes[LABEL_BYTES..].copy_from_slice(gaps.map(gap_field).as_flattened());
    bytes
}

impl Tree {
    /// Gives `bytes` at one end of a leaf back to the heap: its whole gap there, and perhaps some elements.
    /// No other element moves. The reference keeps its number of entries.
    pub(super) fn cut_off(
        &mut self,
        heap: &mut Heap<'_>,
        mut leaf: Leaf,
        end: End,
        bytes: usize,
    ) -> Result<NodeRef, TxnAbort> {
        if bytes == 0 {
            return Ok(leaf.node);
        }
        let (old, size) = (leaf.node.span(), bytes as u32);
        leaf.gaps[end as usize] = 0;
        leaf.node.lengths -= size << 8;
        let freed = match end {
            End::Front => ByteRange::starting_at(old.start, size),
            End::Back => ByteRange::ending_at(old.end, size),
        };
        if end == End::Front {
            leaf.node.start = freed.end;
        }
        let span = leaf.node.span();
        let trailer = NodeMeta { tree: self.id, size: span.size(), is_leaf: true }.encode();
        heap.memory.write(span.start, &header(leaf.label, leaf.gaps))?;
        heap.memory.write(span.end - NODE_TRAILER_BYTES, &trailer)?;
        self.release(heap, freed);
        Ok(leaf.node)
    }

    /// Frees some of the tree's bytes, which may be part of a block or several blocks.
    pub(super) fn release(&mut self, heap: &mut Heap<'_>, freed: ByteRange) {
        self.block_bytes -= freed.size();
        heap.header.record_bytes -= freed.size();
        heap.release(freed);
    }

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
        bytes.extend_from_slice(&header(label, gaps));
        bytes.resize(HEADER_BYTES + gaps[0], 0);
        bytes.extend_from_slice(run.bytes);
        bytes.resize(length, 0);
        let node = self.write_node(heap, old, &bytes, 0, true)?;
        Ok(node.map(|node| NodeRef { entries: run.count as u32, ..node }))
    }
}
