//! Prefetching all that a batch of deltas or acknowledgements will touch.
//!
//! A delta changes about a dozen places, most of them on a page whose address has yet to be translated. A prefetch
//! does not retire until then, so those walks of the page tables overlap only if nothing lies between them. One line
//! of each place is therefore listed for the whole batch, and the list is prefetched in one go. The other lines of
//! a long run follow when their message is nearly next (`journal/941`). No result depends on anything here.

use std::collections::VecDeque;
use std::ops::Range;

use crate::prefetch::{CACHE_LINE_BYTES, MAX_RUN_BYTES, prefetch};

/// Cache lines that will soon be needed. Their addresses are never dereferenced, so they may be anything.
pub struct LineList {
    addresses: [usize; 1 << u8::BITS],
    count: u8,
}

impl Default for LineList {
    fn default() -> Self {
        Self { addresses: [0; _], count: 0 }
    }
}

impl LineList {
    /// Lists the line with one byte, which may lie beyond the slice.
    #[inline(always)]
    pub(crate) fn push_byte(&mut self, bytes: &[u8], offset: usize) {
        self.push(bytes.as_ptr().addr().wrapping_add(offset));
    }

    /// Lists the line where a value begins.
    #[inline(always)]
    pub(crate) fn push_value<T>(&mut self, value: &T) {
        self.push(std::ptr::from_ref(value).addr());
    }

    /// Lists a queue's first item, and the place behind its last.
    #[inline(always)]
    pub fn push_ends<T>(&mut self, queue: &VecDeque<T>) {
        let (front, back) = queue.as_slices();
        self.push(front.as_ptr().addr());
        self.push(if back.is_empty() { front } else { back }.as_ptr_range().end.addr());
    }

    /// Whether the list should be issued before another message is added.
    #[inline]
    pub fn is_nearly_full(&self) -> bool {
        usize::from(self.count) > self.addresses.len() * 3 / 4
    }

    /// Prefetches the lines, and empties the list.
    #[inline(never)]
    pub fn issue(&mut self) {
        let count = usize::from(std::mem::take(&mut self.count));
        self.addresses[..count].iter().for_each(|&address| prefetch(address));
    }

    #[inline(always)]
    fn push(&mut self, address: usize) {
        self.addresses[usize::from(self.count)] = address;
        // A list that overflows starts again, which saves a branch for each line.
        self.count = self.count.wrapping_add(1);
    }
}

/// Consecutive cache lines that will be needed a little later.
#[derive(Clone, Copy, Default)]
pub struct LineRun {
    start: usize,
    end: usize,
}

impl LineRun {
    /// The lines of a range, which may reach beyond the slice.
    #[inline(always)]
    pub fn of(bytes: &[u8], range: Range<usize>) -> Self {
        let start = bytes.as_ptr().addr().wrapping_add(range.start);
        let end = start.wrapping_add(range.len().min(MAX_RUN_BYTES));
        Self { start: start - start % CACHE_LINE_BYTES, end }
    }

    /// Prefetches the lines.
    #[inline(always)]
    pub fn issue(self) {
        let mut line = self.start;
        while line < self.end {
            prefetch(line);
            prefetch(line + CACHE_LINE_BYTES);
            line += 2 * CACHE_LINE_BYTES;
        }
    }
}
