//! A data lane's pages, as whoever copies or prefetches several of them needs them.

use std::ops::Range;

use super::checksum::checksum_from;
use super::{LanePages, PageChecksum};
use crate::prefetch::prefetch;
use crate::{PageHints, PageSize, hash};

/// The two planes of a data lane, looked up once for all the pages of a request.
#[derive(Clone, Copy)]
pub struct PageSource<'a> {
    bytes: &'a [u8],
    checksums: &'a [PageChecksum],
    hash_of_zeros: u64,
    page_size: PageSize,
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
            page_size: self.geometry.page_size(),
            place,
        }
    }

    /// Prefetches the file's copy of the checksum of the page at `offset`, which only a write needs.
    #[inline]
    pub fn prefetch_stored_checksum(&self, offset: u32) {
        if let Some(file) = self.checksums.file() {
            let page = self.geometry.page_size().page_of(offset) as usize;
            prefetch(file.bytes().as_ptr().addr() + page * size_of::<PageChecksum>());
        }
    }
}

impl PageSource<'_> {
    /// Fills `target` with a page. Returns the checksum of the copy, and the one that is stored.
    #[inline(always)]
    pub(crate) fn copy_page(&self, page: u32, target: &mut [u8]) -> (u32, u32) {
        let source = &self.bytes[(page as usize) << self.page_size.shift()..][..target.len()];
        let stored = u32::from_le_bytes(self.checksums[page as usize]);
        let hash = hash::copy_and_hash(target, source);
        (checksum_from(hash, self.place, page, self.hash_of_zeros), stored)
    }

    /// The size of a page.
    #[inline(always)]
    pub(crate) fn page_bytes(&self) -> usize {
        self.page_size.bytes()
    }

    /// Notes the pages that a range lies on in `hints`. Prefetches their first checksum, and as much of the range
    /// as a look-up needs for its next step. The range may lie outside the lane.
    #[inline(always)]
    pub fn hint(&self, range: Range<u32>, hints: &mut PageHints) {
        let (start, last) = (range.start as usize, range.end.saturating_sub(1) as usize);
        let (base, page_mask) = (self.bytes.as_ptr().addr(), self.page_bytes() - 1);
        prefetch(base + start);
        prefetch(base + last);
        prefetch(self.checksums.as_ptr().wrapping_add(start >> self.page_size.shift()).addr());
        hints.push(base + (start & !page_mask)..base + (last | page_mask));
    }
}
