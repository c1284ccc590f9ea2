//! A data lane's pages, as whoever copies or prefetches several of them needs them.

use std::ops::Range;

use super::checksum::checksum_from;
use super::{LanePages, PageChecksum};
use crate::{PageHints, PrefetchQueue, hash};

/// Enough for a bucket.
const MAX_STEP_BYTES: usize = 96;

/// The two planes of a data lane, looked up once for all the pages of a request.
#[derive(Clone, Copy)]
pub struct PageSource<'a> {
    bytes: &'a [u8],
    checksums: &'a [PageChecksum],
    hash_of_zeros: u64,
    page_shift: u32,
    place: u8,
}

impl LanePages {
    /// The pages of the data lane at `place`.
    #[inline(always)]
    pub fn source(&self, place: u8) -> PageSource<'_> {
        PageSource {
            bytes: self.bytes(),
            checksums: self.checksums.bytes().as_chunks().0,
            hash_of_zeros: self.hash_of_zeros,
            page_shift: self.geometry.page_shift,
            place,
        }
    }
}

impl PageSource<'_> {
    /// Copies a page. Returns the checksum of the copy, and the one that is stored.
    #[inline(always)]
    pub fn copy_page(&self, page: u32, target: &mut [u8]) -> (u32, u32) {
        let stored = u32::from_le_bytes(self.checksums[page as usize]);
        let start = (page as usize) << self.page_shift;
        let hash = hash::copy_and_hash(target, &self.bytes[start..start + target.len()]);
        (checksum_from(hash, self.place, page, self.hash_of_zeros), stored)
    }

    /// Notes the pages that a range lies on in `hints`. Their checksums are queued, and as much of the range as a
    /// look-up needs for its next step. A range outside the lane is ignored.
    #[inline(always)]
    pub fn hint(&self, range: Range<u32>, queue: &mut PrefetchQueue, hints: &mut PageHints) {
        let (start, end) = (range.start as usize, range.end as usize);
        let (first, last) = (start >> self.page_shift, end.saturating_sub(1) >> self.page_shift);
        if let Some(pages) = self.bytes.get(first << self.page_shift..(last + 1) << self.page_shift)
            && let Some(beginning) = self.bytes.get(start..end.min(start + MAX_STEP_BYTES))
            && let Some(checksum) = self.checksums.get(first)
        {
            queue.push(beginning);
            queue.push(checksum);
            hints.push(pages);
        }
    }
}
