//! Zeroed memory that grows without moving, and gives what it drops back to the system.

use std::ops::Range;

use memmap2::{MmapMut, MmapOptions, UncheckedAdvice};

/// Anything this small is not worth a mapping of its own.
const HEAP_BYTES: usize = 1 << 20;

/// Fewer faults than this many bytes take are not worth a system call.
const POPULATE_BYTES: usize = 16 << 10;

/// Mappings of a round size would put every lane's hot first page in the same few sets of the TLB.
const STAGGER_BYTES: usize = 17 << 12;

/// A range of bytes with a fixed capacity.
pub enum Region {
    /// Address space for the whole capacity. Only what has been written is resident, and all
    /// beyond the length is zero.
    Mapped {
        map: MmapMut,
        length: usize,
    },
    Heap(Vec<u8>),
}

impl Region {
    pub fn with_capacity(bytes: usize) -> Self {
        if bytes <= HEAP_BYTES {
            return Self::Heap(Vec::new());
        }
        let map = MmapOptions::new().len(bytes + STAGGER_BYTES).no_reserve_swap().map_anon();
        let map = map.expect("address space for a lane: lift `ulimit -v` and strict overcommit");
        // A huge page at the end of each of many small lanes would outweigh the lanes.
        #[cfg(target_os = "linux")]
        let _ = map.advise(memmap2::Advice::NoHugePage);
        Self::Mapped { map, length: 0 }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Mapped { map, length } => &map[..*length],
            Self::Heap(bytes) => bytes,
        }
    }

    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Mapped { map, length } => &mut map[..*length],
            Self::Heap(bytes) => bytes,
        }
    }

    /// Has the system's pages of a range made all at once. One by one, each would cost a fault, and
    /// another if it is read before it is written.
    pub fn populate(&self, range: Range<usize>) {
        #[cfg(target_os = "linux")]
        if let Self::Mapped { map, length } = self {
            let bytes = range.end.min(*length).saturating_sub(range.start);
            if bytes >= POPULATE_BYTES {
                let _ = map.advise_range(memmap2::Advice::PopulateWrite, range.start, bytes);
            }
        }
    }

    /// Grows by zeros, or drops the end.
    pub fn resize(&mut self, to: usize) {
        match self {
            Self::Heap(bytes) => bytes.resize(to, 0),
            Self::Mapped { map, length } => {
                assert!(to <= map.len(), "a region never outgrows its capacity");
                if to < *length {
                    release(map, to, *length);
                }
                *length = to;
            }
        }
    }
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
    fn what_was_dropped_comes_back_as_zeros() {
        for capacity in [HEAP_BYTES, 8 * HEAP_BYTES] {
            let mut region = Region::with_capacity(capacity);
            region.resize(300_000);
            region.bytes_mut().fill(7);
            region.resize(5_000);
            region.resize(400_000);
            assert!(region.bytes()[..5_000].iter().all(|&byte| byte == 7));
            assert!(region.bytes()[5_000..].iter().all(|&byte| byte == 0));
        }
    }
}
