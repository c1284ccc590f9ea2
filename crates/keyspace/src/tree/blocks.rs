//! Allocating, writing and freeing the block of one node.

use super::branch::{Branch, Child};
use super::{NodeRef, Tree};
use crate::block::{ByteRange, NODE_TRAILER_BYTES, NodeMeta};
use crate::heap::Heap;
use crate::memory::TxnAbort;

/// A node of short entries has spare bytes for this many more, so that it seldom moves. For longer
/// entries that would take too much memory.
const SPARE_ENTRIES: usize = 3;
const MAX_SHORT_ENTRY_BYTES: usize = 32;

/// The pairs that a leaf is to hold, and how many they are.
#[derive(Clone, Copy)]
pub struct LeafRun<'a> {
    pub bytes: &'a [u8],
    pub count: usize,
}

/// The spare bytes of a node whose `contents` are `count` pairs or slots.
fn spare_bytes(contents: &[u8], count: usize) -> usize {
    let mean_bytes = contents.len() / count;
    if mean_bytes <= MAX_SHORT_ENTRY_BYTES { SPARE_ENTRIES * mean_bytes } else { 0 }
}

impl Tree {
    /// Without an `old` to replace, this and the next return `None` if there is no room.
    pub(super) fn write_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        run @ LeafRun { count, .. }: LeafRun<'_>,
    ) -> Result<Option<NodeRef>, TxnAbort> {
        self.write_encoded_leaf(heap, old, &self.encode_leaf(run), count)
    }

    pub(super) fn write_encoded_leaf(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        bytes: &[u8],
        count: usize,
    ) -> Result<Option<NodeRef>, TxnAbort> {
        // A compact leaf spares one entry fewer. That keeps a sorted set of numbers within the promise on memory.
        let spare = spare_bytes(bytes, count) / SPARE_ENTRIES
            * (SPARE_ENTRIES - usize::from(self.is_compact()));
        let node = self.write_node(heap, old, bytes, spare, true)?;
        Ok(node.map(|node| NodeRef { entries: count as u32, ..node }))
    }

    pub(super) fn write_branch(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        children: &[Child<'_>],
    ) -> Result<Option<NodeRef>, TxnAbort> {
        let entries = children.iter().map(|child| child.node.entries).sum();
        let bytes = Branch::encode(children);
        let node =
            self.write_node(heap, old, &bytes, spare_bytes(&bytes, children.len()), false)?;
        Ok(node.map(|node| NodeRef { entries, ..node }))
    }

    /// Writes `contents`, with about `spare` more bytes. The reference lacks its number of entries.
    pub(super) fn write_node(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        contents: &[u8],
        spare: usize,
        is_leaf: bool,
    ) -> Result<Option<NodeRef>, TxnAbort> {
        let (length, spare) = (contents.len() as u32, spare as u32);

        let span = if old.entries > 0 && (length..=length + 2 * spare).contains(&old.capacity()) {
            old.span()
        } else {
            let size = length + spare + NODE_TRAILER_BYTES;
            let Some(span) = self.reallocate(heap, old, size)? else { return Ok(None) };
            let trailer = NodeMeta { tree: self.id, size, is_leaf }.encode();
            heap.memory.write(span.end - NODE_TRAILER_BYTES, &trailer)?;
            span
        };
        heap.memory.write(span.start, contents)?;
        let lengths = length << 8 | (span.size() - NODE_TRAILER_BYTES - length);
        Ok(Some(NodeRef { start: span.start, lengths, entries: 0 }))
    }

    fn reallocate(
        &mut self,
        heap: &mut Heap<'_>,
        old: NodeRef,
        size: u32,
    ) -> Result<Option<ByteRange>, TxnAbort> {
        let span = if old.entries == 0 {
            heap.allocate(size)?
        } else {
            self.count_blocks(heap, old.span().size(), 0);
            Some(heap.reallocate(old.span(), size)?)
        };
        Ok(span.inspect(|_| self.count_blocks(heap, 0, size)))
    }

    pub(super) fn free_node(&mut self, heap: &mut Heap<'_>, node: NodeRef) {
        if node.entries > 0 {
            self.count_blocks(heap, node.span().size(), 0);
            heap.release(node.span());
        }
    }

    fn count_blocks(&mut self, heap: &mut Heap<'_>, freed_bytes: u32, added_bytes: u32) {
        for count in [&mut self.block_bytes, &mut heap.header.record_bytes] {
            *count = *count - freed_bytes + added_bytes;
        }
    }
}
