//! Zeroed memory that grows without moving, and gives what it drops back to the system.

use std::ops::Range;

use memmap2::{MmapMut, MmapOptions, UncheckedAdvice};

/// Anything this small is not worth a mapping of its own.
const MAX_HEAP_BYTES: usize = 1 << 20;

/// Fewer faults than this many bytes take are not worth a system call.
const MIN_POPULATE_BYTES: usize = 16 << 10;

/// Mappings of a round size would put every lane's hot first page in the same few sets of the TLB.
const STAGGER_BYTES: usize = 17 << 12;

/// The size of the system's huge pages, on most machines.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A smaller region gains too little from them to be worth the moment that each takes to gather.
const MIN_BYTES_FOR_HUGE_PAGES: usize = 64 << 20;

/// A range of bytes with a fixed capacity.
pub enum MemoryRegion {
    /// Address space for the whole capacity. Only what has been written is resident, and all
    /// beyond the length is zero.
    Mapped {
        map: MmapMut,
        length: usize,
        /// The system may gather this much of it into huge pages.
        huge_bytes: usize,
    },
    Heap(Vec<u8>),
}

impl MemoryRegion {
    pub fn with_capacity(bytes: usize) -> Self {
        if bytes <= MAX_HEAP_BYTES {
            return Self::Heap(Vec::new());
        }
        let map = MmapOptions::new().len(bytes + STAGGER_BYTES).no_reserve_swap().map_anon();
        let map = map.expect("address space for a lane: lift `ulimit -v` and strict overcommit");
        // A huge page at the end of each of many small lanes would outweigh the lanes.
        allow_huge_pages(&map, 0..map.len(), false);
        Self::Mapped { map, length: 0, huge_bytes: 0 }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Mapped { map, length, .. } => &map[..*length],
            Self::Heap(bytes) => bytes,
        }
    }

    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Mapped { map, length, .. } => &mut map[..*length],
            Self::Heap(bytes) => bytes,
        }
    }

    /// Has the system's pages of a range made all at once. One by one, each would cost a fault, and
    /// another if it is read before it is written.
    pub fn populate(&self, range: Range<usize>) {
        #[cfg(target_os = "linux")]
        if let Self::Mapped { map, length, .. } = self {
            let bytes = range.end.min(*length).saturating_sub(range.start);
            if bytes >= MIN_POPULATE_BYTES {
                let _ = map.advise_range(memmap2::Advice::PopulateWrite, range.start, bytes);
            }
        }
    }

    /// Says that all of it has been written. The system then gathers it into huge pages in the
    /// background, which costs no memory, and makes a cache miss far shorter.
    pub fn use_huge_pages(&mut self) {
        if let Self::Mapped { map, length, huge_bytes } = self
            && *length >= MIN_BYTES_FOR_HUGE_PAGES
            && *huge_bytes < settled_bytes(*length)
        {
            *huge_bytes = settled_bytes(*length);
            allow_huge_pages(map, 0..*huge_bytes, true);
        }
    }

    /// Grows by zeros, or drops the end.
    pub fn resize(&mut self, to: usize) {
        match self {
            Self::Heap(bytes) => bytes.resize(to, 0),
            Self::Mapped { map, length, huge_bytes } => {
                assert!(to <= map.len(), "a region never outgrows its capacity");
                if to < *huge_bytes {
                    let settled = settled_bytes(to);
                    allow_huge_pages(map, settled..std::mem::replace(huge_bytes, settled), false);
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

/// How much of a region of `length` its end is unlikely to wander into.
fn settled_bytes(length: usize) -> usize {
    (length - length / 16) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
}

/// It is only advice, and other systems take none.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn allow_huge_pages(map: &MmapMut, range: Range<usize>, allowed: bool) {
    #[cfg(target_os = "linux")]
    {
        use memmap2::Advice::{HugePage, NoHugePage};
        let _ =
            map.advise_range(if allowed { HugePage } else { NoHugePage }, range.start, range.len());
    }
}

/// Makes the system's pages that begin in `map[from..to]`, which is zero. They are about to be read
/// and then written, which would take two faults for each.
fn prefault(map: &mut MmapMut, from: usize, to: usize) {
    let page_bytes = rustix::param::page_size();
    (from.next_multiple_of(page_bytes)..to).step_by(page_bytes).for_each(|start| map[start] = 0);
}

/// Zeroes `map[from..to]`, and hands the system's pages in it back. All beyond `to` is zero.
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
            let least = if to < MIN_BYTES_FOR_HUGE_PAGES { 0 } else { settled_bytes(to) };
            assert!((least..=to).contains(&huge_bytes), "{huge_bytes} of {to}");
        }
    }

    #[test]
    fn what_was_dropped_comes_back_as_zeros() {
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
