//! The program's allocator: mimalloc, behind a small cache of large blocks.
//!
//! mimalloc is told to give each page back to the system [as soon as it is free](crate::process::purge_freed_pages_at_once).
//! A large buffer has pages of its own, so a request that needs one would pay a fault for every 4 KiB of it. A node's
//! thread therefore keeps the last few that it has freed (`journal/3251`).

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;
use std::ops::RangeInclusive;

use libmimalloc_sys::{mi_free, mi_usable_size};
use mimalloc::MiMalloc;

/// A smaller block shares its pages with many others. A larger one would push all the rest out.
const KEPT_SIZES: RangeInclusive<usize> = 8 << 10..=MAX_KEPT_BYTES * 5 / 8;
const MAX_KEPT_BYTES: usize = 2 << 20;
const MAX_KEPT_BLOCKS: usize = 32;
/// Every block that is kept has this alignment, or more.
const ALIGNMENT: usize = 16;

/// The program's `#[global_allocator]`.
pub struct Allocator;

/// Blocks of mimalloc's that nothing else refers to, the oldest first.
struct BlockCache {
    blocks: [(*mut u8, usize); MAX_KEPT_BLOCKS],
    count: usize,
    bytes: usize,
    is_on: bool,
}

thread_local! {
    // It has no destructor, so to use it allocates nothing.
    static CACHE: RefCell<BlockCache> = const {
        let blocks = [(std::ptr::null_mut(), 0); MAX_KEPT_BLOCKS];
        RefCell::new(BlockCache { blocks, count: 0, bytes: 0, is_on: false })
    };
}

/// Frees the blocks that this thread has kept, and says whether it is to keep any from now on. At first it keeps none.
pub fn renew_block_cache(is_on: bool) {
    CACHE.with_borrow_mut(|cache| {
        while cache.count > 0 {
            cache.free_oldest();
        }
        cache.is_on = is_on;
    });
}

impl BlockCache {
    /// The newest block that has `bytes`, and at most a quarter more.
    fn take(&mut self, bytes: usize) -> Option<*mut u8> {
        let fits = |&(_, size): &(_, usize)| (bytes..=bytes + bytes / 4).contains(&size);
        let index = self.blocks[..self.count].iter().rposition(fits)?;
        Some(self.remove(index))
    }

    /// # Safety
    /// The block must be mimalloc's, and the caller must not use it again.
    unsafe fn keep_or_free(&mut self, block: *mut u8) {
        // SAFETY: by the caller's promise.
        let size = unsafe { mi_usable_size(block.cast()) };
        if !self.is_on || size > MAX_KEPT_BYTES || !block.addr().is_multiple_of(ALIGNMENT) {
            // SAFETY: likewise.
            return unsafe { mi_free(block.cast()) };
        }
        while self.count == MAX_KEPT_BLOCKS || self.bytes + size > MAX_KEPT_BYTES {
            self.free_oldest();
        }
        self.blocks[self.count] = (block, size);
        self.count += 1;
        self.bytes += size;
    }

    fn free_oldest(&mut self) {
        // SAFETY: by the type's invariant.
        unsafe { mi_free(self.remove(0).cast()) }
    }

    fn remove(&mut self, index: usize) -> *mut u8 {
        let (block, size) = self.blocks[index];
        self.blocks.copy_within(index + 1..self.count, index);
        self.count -= 1;
        self.bytes -= size;
        block
    }
}

#[inline(always)]
fn is_kept(bytes: usize, layout: Layout) -> bool {
    KEPT_SIZES.contains(&bytes) && layout.align() <= ALIGNMENT
}

#[inline(never)]
fn take_kept(bytes: usize) -> Option<*mut u8> {
    CACHE.with_borrow_mut(|cache| cache.take(bytes))
}

/// # Safety
/// As for [`BlockCache::keep_or_free`].
#[inline(never)]
unsafe fn keep_or_free(block: *mut u8) {
    // SAFETY: by the caller's promise.
    CACHE.with_borrow_mut(|cache| unsafe { cache.keep_or_free(block) });
}

// SAFETY: every block is mimalloc's, which frees and resizes a block whatever its layout was. A kept block is large
// and aligned enough for whoever takes it, and leaves the cache then.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = is_kept(layout.size(), layout).then(|| take_kept(layout.size())).flatten();
        // SAFETY: the caller's promises are the same.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    /// Fresh zeros take no memory until they are written, so these never come from the cache.
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are the same.
        unsafe {
            if is_kept(layout.size(), layout) {
                keep_or_free(block);
            } else {
                MiMalloc.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller's promises are the same, and include that the new layout is valid. The new block is the
        // longer, and apart from the old.
        unsafe {
            // Only a block that outgrows its room must move, which mimalloc would do past the cache.
            if !is_kept(bytes, layout) || bytes <= mi_usable_size(block.cast()) {
                return MiMalloc.realloc(block, layout, bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size());
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block that is filled with one byte.
    struct Block(*mut u8, Layout, u8);

    impl Block {
        fn new(bytes: usize, align: usize, fill: u8) -> Self {
            let layout = Layout::from_size_align(bytes, align).unwrap();
            // SAFETY: no size is zero, and the block has that many bytes.
            let block = unsafe { Allocator.alloc(layout) };
            assert!(!block.is_null() && block.addr().is_multiple_of(align));
            // SAFETY: likewise.
            unsafe { block.write_bytes(fill, bytes) };
            Self(block, layout, fill)
        }

        fn resize(&mut self, bytes: usize) {
            let (old_bytes, align) = (self.1.size(), self.1.align());
            // SAFETY: the block has that layout, and then that many bytes.
            unsafe {
                self.0 = Allocator.realloc(self.0, self.1, bytes);
                self.0
                    .add(old_bytes.min(bytes))
                    .write_bytes(self.2, bytes.saturating_sub(old_bytes));
            }
            self.1 = Layout::from_size_align(bytes, align).unwrap();
            assert!(self.0.addr().is_multiple_of(align));
        }
    }

    impl Drop for Block {
        fn drop(&mut self) {
            // SAFETY: the block has that layout, and all of it has been written.
            unsafe {
                let bytes = std::slice::from_raw_parts(self.0, self.1.size());
                assert!(bytes.iter().all(|&byte| byte == self.2), "another block overlaps it");
                Allocator.dealloc(self.0, self.1);
            }
        }
    }

    fn kept_bytes() -> usize {
        CACHE.with_borrow(|cache| cache.bytes)
    }

    #[test]
    fn a_thread_reuses_a_large_block_only_while_its_cache_is_on() {
        drop(Block::new(100_000, 1, 1));
        assert_eq!(kept_bytes(), 0);

        renew_block_cache(true);
        let address = Block::new(100_000, 1, 1).0;
        let (shorter, longer) = (Block::new(50_000, 1, 2), Block::new(200_000, 1, 3));
        assert!(kept_bytes() >= 100_000);
        let again = Block::new(98_000, 8, 4);
        assert_eq!((again.0, kept_bytes()), (address, 0));

        drop((shorter, longer, again));
        renew_block_cache(false);
        drop(Block::new(100_000, 1, 1));
        assert_eq!(kept_bytes(), 0);
    }

    #[test]
    fn blocks_of_any_size_keep_their_bytes_and_the_cache_keeps_to_its_limit() {
        renew_block_cache(true);
        let (mut blocks, mut state) = ([const { None::<Block> }; 48], 1_u64);
        for step in 0..3000 {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let random = (state >> 20) as usize;
            let bytes = (1024 + random % 1024) << ((random >> 10) % 11);
            match &mut blocks[(random >> 20) % 48] {
                Some(block) if step % 3 == 0 => block.resize(bytes),
                slot => *slot = Some(Block::new(bytes, 1 << ((random >> 30) % 8), step as u8)),
            }
            assert!(kept_bytes() <= MAX_KEPT_BYTES);
        }
        drop(blocks);
        renew_block_cache(false);
    }
}
