//! Zeroed memory that grows without moving, and returns pages to the kernel when it shrinks.

mod descriptors;
mod file;
mod huge;
mod space;

use std::ops::Range;

use memmap2::{MmapMut, MmapOptions, UncheckedAdvice};

pub use self::file::{FileRegion, publish_word};
pub use self::huge::HugePageRequest;
pub use self::space::{DirSpace, LASTING_CACHE_BYTES, Need, fallocate};

/// A region with at most this capacity is a plain `Vec`, rather than a mapping of its own.
const MAX_HEAP_BYTES: usize = 1 << 20;

/// For a shorter range, taking the page faults is cheaper than a call to `madvise`.
const MIN_POPULATE_BYTES: usize = 16 << 10;

/// The most that a log grows by beyond what it needs.
const MAX_LOG_GROWTH_BYTES: usize = 256 << 10;

/// Padding for each mapping. With round sizes, every lane's hot first page would fall in the same
/// few sets of the TLB.
const STAGGER_BYTES: usize = 17 << 12;

/// The size of a transparent huge page on most machines.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A smaller region gains too little from huge pages to repay the stall of collapsing them
/// (journal/028).
const MIN_BYTES_FOR_HUGE_PAGES: usize = 64 << 20;

/// A resizable range of bytes with a fixed capacity. It has a tag of its own, since a niche takes longer to decode.
#[repr(u8)]
pub enum MemoryRegion {
    /// An anonymous mapping of the whole capacity. Only written pages are resident, and every byte
    /// beyond `length` is zero.
    Mapped {
        map: MmapMut,
        length: usize,
        /// The length of the prefix for which transparent huge pages are enabled.
        huge_bytes: usize,
    },
    Heap(Vec<u8>),
    File(FileRegion),
}

impl MemoryRegion {
    pub fn with_capacity(bytes: usize) -> Self {
        if bytes <= MAX_HEAP_BYTES {
            return Self::Heap(Vec::new());
        }
        let map = MmapOptions::new().len(bytes + STAGGER_BYTES).no_reserve_swap().map_anon();
        let map = map.expect("address space for a lane: lift `ulimit -v` and strict overcommit");
        // With many small lanes, a partly used huge page at the end of each would outweigh the
        // data.
        allow_huge_pages(&map, 0..map.len(), false);
        Self::Mapped { map, length: 0, huge_bytes: 0 }
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Mapped { map, length, .. } => &map[..*length],
            Self::Heap(bytes) => bytes,
            Self::File(file) => file.bytes(),
        }
    }

    #[inline(always)]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Mapped { map, length, .. } => &mut map[..*length],
            Self::Heap(bytes) => bytes,
            Self::File(file) => file.bytes_mut(),
        }
    }

    /// How much of the region, from its start, is safe to touch without [`Self::allocate`].
    #[inline(always)]
    pub fn usable_bytes(&self) -> usize {
        match self {
            Self::File(file) => file.usable_bytes(),
            _ => self.bytes().len(),
        }
    }

    /// Faults in a range with one system call. Otherwise each of the kernel's pages would cost a
    /// fault, or two if it is read before it is written.
    pub fn populate(&mut self, range: Range<usize>) {
        let range = range.start..range.end.min(self.bytes().len());
        self.allocate(range.clone());
        let map = match self {
            Self::Mapped { map, .. } => map,
            Self::File(file) => file.map(),
            Self::Heap(_) => return,
        };
        populate(map, range);
    }

    /// Makes a range safe to touch. Only a file's bytes are not so from the start.
    #[inline]
    pub fn allocate(&mut self, range: Range<usize>) {
        if let Self::File(file) = self {
            file.allocate(range);
        }
    }

    /// Like [`Self::allocate`], but returns false rather than spill for lack of room.
    #[inline]
    pub fn try_allocate(&mut self, range: Range<usize>, need: Need) -> bool {
        match self {
            Self::File(file) => file.try_allocate(range, need),
            _ => true,
        }
    }

    /// Whether a range needs no [`Self::allocate`].
    #[inline]
    pub fn has_allocated(&self, range: Range<usize>) -> bool {
        match self {
            Self::File(file) => file.has_allocated(range),
            _ => true,
        }
    }

    /// Like [`Self::extend_to`], but returns false rather than spill for lack of room.
    #[inline]
    pub fn try_extend_to(&mut self, end: usize) -> bool {
        end <= self.bytes().len() || self.try_extend(end)
    }

    #[cold]
    fn try_extend(&mut self, end: usize) -> bool {
        let sizes = [(self.ample_length(end), Need::Growth), (self.round_up(end), Need::Change)];
        let fitting = sizes.into_iter().find(|&(to, need)| self.try_allocate(0..to, need));
        fitting.inspect(|&(to, _)| self.grow(to)).is_some()
    }

    /// Makes a log at least `end` bytes long, with all of it safe to touch.
    #[inline]
    pub fn extend_to(&mut self, end: usize) {
        if end > self.bytes().len() {
            self.extend(end);
        }
    }

    #[cold]
    fn extend(&mut self, end: usize) {
        if !self.try_extend(end) {
            self.grow(self.round_up(end));
        }
    }

    /// Growing a file takes two system calls, so a log grows by a half, within limits.
    fn ample_length(&self, end: usize) -> usize {
        let length = self.bytes().len();
        self.round_up(end.max(length + (length / 2).min(MAX_LOG_GROWTH_BYTES)))
    }

    fn grow(&mut self, to: usize) {
        let length = self.bytes().len();
        if let Self::Heap(bytes) = self {
            bytes.reserve_exact(to - length);
        }
        self.resize(to);
        self.allocate(0..to);
        self.populate(length..to);
    }

    /// Frees the memory of a log beyond about `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.resize(self.round_up(length).min(self.bytes().len()));
        if let Self::Heap(bytes) = self {
            bytes.shrink_to_fit();
        }
    }

    fn round_up(&self, bytes: usize) -> usize {
        let is_heap = matches!(self, Self::Heap(_));
        bytes.next_multiple_of(if is_heap { 1 << 10 } else { rustix::param::page_size() })
    }

    /// Whether the region is a file that ran out of space, so that some of it is in private memory.
    #[inline(always)]
    pub fn has_spilled(&self) -> bool {
        matches!(self, Self::File(file) if file.has_spilled())
    }

    /// Moves some of what has spilled back into the file.
    pub fn write_back(&mut self) {
        if let Self::File(file) = self {
            file.write_back();
        }
    }

    /// Has the region collapsed into huge pages in the background, which shortens TLB
    /// misses. Call this only when the whole region has been written, so that it costs no memory.
    pub fn use_huge_pages(&mut self) {
        if let Self::File(file) = self {
            file.use_huge_pages();
        } else if let Self::Mapped { map, length, huge_bytes } = self
            && *length >= MIN_BYTES_FOR_HUGE_PAGES
            && *huge_bytes < huge_prefix_bytes(*length)
        {
            *huge_bytes = huge_prefix_bytes(*length);
            allow_huge_pages(map, 0..*huge_bytes, true);
        }
    }

    /// Grows the region with zeros, or truncates it.
    pub fn resize(&mut self, to: usize) {
        match self {
            Self::Heap(bytes) => bytes.resize(to, 0),
            Self::File(file) => file.resize(to),
            Self::Mapped { map, length, huge_bytes } => {
                assert!(to <= map.len(), "a region never outgrows its capacity");
                if to < *huge_bytes {
                    let prefix = huge_prefix_bytes(to);
                    allow_huge_pages(map, prefix..std::mem::replace(huge_bytes, prefix), false);
                }
                if to < *length {
                    release(map, to, *length);
                } else if to - *length < MIN_POPULATE_BYTES {
                    prefault(map, *length, to);
                }
                *length = to;
            }
        }
    }
}

/// The prefix of a region that may use huge pages. The last sixteenth is left out, because the
/// region may soon shrink into it.
fn huge_prefix_bytes(length: usize) -> usize {
    (length - length / 16) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
}

/// Enables or disables transparent huge pages for a range. This is only advice, and only on Linux.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn allow_huge_pages(map: &MmapMut, range: Range<usize>, allowed: bool) {
    #[cfg(target_os = "linux")]
    {
        use memmap2::Advice::{HugePage, NoHugePage};
        let _ =
            map.advise_range(if allowed { HugePage } else { NoHugePage }, range.start, range.len());
    }
}

/// Writes a zero to each of the kernel's pages that starts in `map[from..to]`. Those pages are
/// about to be read and then written, which would otherwise take two faults each.
fn prefault(map: &mut MmapMut, from: usize, to: usize) {
    let page_bytes = rustix::param::page_size();
    (from.next_multiple_of(page_bytes)..to).step_by(page_bytes).for_each(|start| map[start] = 0);
}

/// Zeroes `map[from..to]` and returns its pages to the kernel. Every byte beyond `to` must be zero.
#[allow(unsafe_code)]
fn release(map: &mut MmapMut, from: usize, to: usize) {
    let boundary = from.next_multiple_of(rustix::param::page_size()).min(to);
    map[from..boundary].fill(0);
    if boundary < to {
        // SAFETY: the mapping is private and anonymous, so the pages read as zeros afterwards, and
        // the exclusive borrow means that nothing else refers to them while they change.
        unsafe { map.unchecked_advise_range(UncheckedAdvice::DontNeed, boundary, to - boundary) }
            .expect("the range lies within the mapping");
    }
}

/// Maps a long range with one system call, which costs much less than a fault for each page.
pub fn populate(map: &MmapMut, range: Range<usize>) {
    #[cfg(target_os = "linux")]
    if range.len() >= MIN_POPULATE_BYTES {
        let _ = map.advise_range(memmap2::Advice::PopulateWrite, range.start, range.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn huge_pages_never_reach_beyond_the_length() {
        let mut region = MemoryRegion::with_capacity(64 * HUGE_PAGE_BYTES);
        for to in [40, 39, 12, 13, 1, 60, 0].map(|pages| pages * HUGE_PAGE_BYTES + 5_000) {
            region.resize(to);
            region.use_huge_pages();
            let MemoryRegion::Mapped { huge_bytes, .. } = region else { panic!("it is large") };
            let least = if to < MIN_BYTES_FOR_HUGE_PAGES { 0 } else { huge_prefix_bytes(to) };
            assert!((least..=to).contains(&huge_bytes), "{huge_bytes} of {to}");
        }
    }

    #[test]
    fn truncated_bytes_come_back_as_zeros() {
        for capacity in [MAX_HEAP_BYTES, 8 * MAX_HEAP_BYTES] {
            let mut region = MemoryRegion::with_capacity(capacity);
            region.resize(300_000);
            region.bytes_mut().fill(7);
            region.resize(5_000);
            region.resize(400_000);
            assert!(region.bytes()[..5_000].iter().all(|&byte| byte == 7));
            assert!(region.bytes()[5_000..].iter().all(|&byte| byte == 0));
        }
    }
}
