//! A pool of buffers for unsaved deltas, with a free list for each size class.
//!
//! Every delta is held briefly on three nodes. The system allocator touches cold memory to allocate
//! and free it, whereas the most recently recycled buffer is still in the CPU cache (journal/028).

/// Every buffer's capacity is a multiple of this.
const SIZE_CLASS_BYTES: usize = 256;
/// Buffers of more than this many times [`SIZE_CLASS_BYTES`] are not pooled.
const MAX_SIZE_CLASS: usize = 32;
/// The pool stops accepting buffers at this size, so that a burst does not pin memory.
const MAX_POOLED_BYTES: usize = 256 << 10;

/// Empty buffers, grouped by capacity.
#[derive(Default)]
pub struct BufferPool {
    size_classes: [Vec<Vec<u8>>; MAX_SIZE_CLASS],
    bytes: usize,
}

impl BufferPool {
    /// Copies `bytes` into a pooled buffer, or into a new one if its size class is empty.
    #[inline]
    pub(crate) fn copy(&mut self, bytes: &[u8]) -> Vec<u8> {
        let size_class = bytes.len().div_ceil(SIZE_CLASS_BYTES).max(1);
        let spare = self.size_classes.get_mut(size_class - 1).and_then(Vec::pop);
        self.bytes -= spare.as_ref().map_or(0, Vec::capacity);
        let mut buffer = spare.unwrap_or_else(|| Vec::with_capacity(size_class * SIZE_CLASS_BYTES));
        buffer.extend_from_slice(bytes);
        buffer
    }

    #[inline]
    pub(crate) fn recycle(&mut self, mut buffer: Vec<u8>) {
        if let Some(free_list) = self.size_classes.get_mut(buffer.capacity() / SIZE_CLASS_BYTES - 1)
            && self.bytes < MAX_POOLED_BYTES
        {
            buffer.clear();
            self.bytes += buffer.capacity();
            free_list.push(buffer);
        }
    }
}
