//! Where a lane's checksums are kept.
//!
//! Old pages that are copied into a state directory match the old checksums that come with them. So a
//! process believes only the checksums in its own memory, and writes them through to the file for its
//! successor. Whatever is put under it then fails like any other damage (`journal/332`).

use std::ops::Range;

use super::{CHECKSUM_BYTES, PageChecksum};
use crate::region::{FileRegion, MemoryRegion};

/// Fewer checksums than this stay on the heap, since a mapping would take a page, and a page table too.
const MIN_MAPPED_BYTES: usize = 4 << 10;

/// Invariant: both copies have the same length, and differ only where one has been damaged.
pub(super) struct ChecksumPlane {
    own: MemoryRegion,
    /// The capacity that `own` is to be mapped with, until it has been.
    unmapped_capacity: Option<usize>,
    file: Option<FileRegion>,
    /// Where the last change ended.
    last_end: usize,
}

impl ChecksumPlane {
    /// Begins with the checksums that `file` has.
    pub fn new(capacity: usize, file: Option<FileRegion>) -> Self {
        let own = MemoryRegion::Heap(Vec::new());
        let mut plane = Self { own, unmapped_capacity: Some(capacity), file: None, last_end: 0 };
        let stored = file.as_ref().map_or(&[][..], FileRegion::bytes);
        let stored = &stored[..stored.len().min(capacity)];
        plane.resize(stored.len());
        plane.bytes_mut().copy_from_slice(stored);
        Self { file, ..plane }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.own.bytes()
    }

    /// For a change that [`Self::store`] follows.
    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.own.bytes_mut()
    }

    /// The process's copy and the file's, for a change to both that [`Self::note_change`] has announced.
    #[inline]
    pub fn both_mut(&mut self) -> (&mut [u8], Option<&mut [u8]>) {
        (self.own.bytes_mut(), self.file.as_mut().map(FileRegion::bytes_mut))
    }

    /// Notes where the next change ends.
    #[inline]
    pub fn note_change(&mut self, end: usize) {
        self.last_end = end;
    }

    #[inline]
    pub fn file(&self) -> Option<&FileRegion> {
        self.file.as_ref()
    }

    #[inline]
    pub fn file_mut(&mut self) -> Option<&mut FileRegion> {
        self.file.as_mut()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes().len() + self.file().map_or(0, |file| file.bytes().len())
    }

    /// Sets the length, all of which is then safe to touch.
    pub fn resize(&mut self, to: usize) {
        if let Some(capacity) = self.unmapped_capacity.take_if(|_| to >= MIN_MAPPED_BYTES) {
            let small = std::mem::replace(&mut self.own, MemoryRegion::with_capacity(capacity));
            self.own.resize(small.bytes().len());
            self.own.bytes_mut().copy_from_slice(small.bytes());
        }
        self.own.resize(to);
        if let Some(file) = &mut self.file {
            file.resize(to);
            file.allocate(0..to);
        }
    }

    /// Writes a range that has changed to the file.
    #[inline]
    pub fn store(&mut self, range: Range<usize>) {
        if let Some(file) = self.file.as_mut().filter(|_| !range.is_empty()) {
            file.bytes_mut()[range.clone()].copy_from_slice(&self.own.bytes()[range.clone()]);
            self.last_end = range.end;
        }
    }

    /// Whether the file lacks the last change, as nearly any old copy of it does. That takes one load, so
    /// every change can ask.
    #[inline(always)]
    pub fn lacks_last_change(&self) -> bool {
        self.last_change().is_some_and(|[own, stored]| own != stored)
    }

    /// Where [`Self::lacks_last_change`] looks.
    #[inline]
    pub fn last_changed_byte(&self) -> usize {
        self.last_end.saturating_sub(1)
    }

    /// The checksum that was changed last, here and in the file.
    #[inline(always)]
    fn last_change(&self) -> Option<[&PageChecksum; 2]> {
        let stored = self.file()?.bytes().get(..self.last_end)?.last_chunk()?;
        Some([self.bytes().get(..self.last_end)?.last_chunk()?, stored])
    }

    /// Stores again those checksums of some pages that the file has lost, and returns how many they are.
    /// If there are any, it first calls `before`.
    #[inline]
    pub fn mend(&mut self, pages: Range<u32>, before: impl FnOnce()) -> u64 {
        let Some(file) = &mut self.file else { return 0 };
        let [start, end] = [pages.start, pages.end]
            .map(|page| (page as usize * CHECKSUM_BYTES).min(self.own.bytes().len()));
        let (own, stored) = (&self.own.bytes()[start..end], &mut file.bytes_mut()[start..end]);
        if own == stored {
            return 0;
        }
        before();
        let pairs = own.chunks(CHECKSUM_BYTES).zip(stored.chunks(CHECKSUM_BYTES));
        let count = pairs.filter(|(own, stored)| own != stored).count();
        stored.copy_from_slice(own);
        count as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksums_are_mapped_only_once_they_fill_a_page_and_are_kept_through_that() {
        let mut plane = ChecksumPlane::new(16 << 20, None);
        plane.resize(100);
        plane.bytes_mut().fill(7);
        assert!(matches!(plane.own, MemoryRegion::Heap(_)));

        plane.resize(MIN_MAPPED_BYTES);
        assert!(matches!(plane.own, MemoryRegion::Mapped { .. }));
        assert_eq!(plane.bytes(), [vec![7; 100], vec![0; MIN_MAPPED_BYTES - 100]].concat());
    }
}
