//! Buffers for unsaved deltas, kept for the next.
//!
//! Each delta is held for a moment on three nodes. The system's allocator would visit cold
//! neighbours to take and to free it; the last buffer to be given back is still in the cache.

/// Capacities are multiples of this.
const SIZE_CLASS_BYTES: usize = 256;
/// A buffer of more grains is not worth keeping.
const MAX_SIZE_CLASS: usize = 32;
/// What a burst may leave behind.
const MAX_POOLED_BYTES: usize = 256 << 10;

/// Empty buffers, by capacity.
#[derive(Default)]
pub struct BufferPool {
    size_classes: [Vec<Vec<u8>>; MAX_SIZE_CLASS],
    bytes: usize,
}

impl BufferPool {
    /// A copy of `bytes`.
    #[inline]
    pub(crate) fn copy(&mut self, bytes: &[u8]) -> Vec<u8> {
        let grains = bytes.len().div_ceil(SIZE_CLASS_BYTES).max(1);
        let spare = self.size_classes.get_mut(grains - 1).and_then(Vec::pop);
        self.bytes -= spare.as_ref().map_or(0, Vec::capacity);
        let mut buffer = spare.unwrap_or_else(|| Vec::with_capacity(grains * SIZE_CLASS_BYTES));
        buffer.extend_from_slice(bytes);
        buffer
    }

    #[inline]
    pub(crate) fn recycle(&mut self, mut buffer: Vec<u8>) {
        if let Some(shelf) = self.size_classes.get_mut(buffer.capacity() / SIZE_CLASS_BYTES - 1)
            && self.bytes < MAX_POOLED_BYTES
        {
            buffer.clear();
            self.bytes += buffer.capacity();
            shelf.push(buffer);
        }
    }
}
