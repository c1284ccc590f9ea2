//! Where a lane's checksums are kept.
//!
//! Old pages that are copied into a state directory match the old checksums that come with them. So a
//! process believes only the checksums in its own memory, and writes them through to the file for its
//! successor. Whatever is put under it then fails like any other damage (`journal/332`).

use std::ops::Range;

use super::CHECKSUM_BYTES;
use crate::region::{FileRegion, MemoryRegion};

/// Invariant: both copies have the same length, and differ only where one has been damaged.
pub(super) struct ChecksumPlane {
    own: MemoryRegion,
    file: Option<FileRegion>,
    /// Where the last change ended.
    last_end: usize,
}

impl ChecksumPlane {
    /// Begins with the checksums that `file` has.
    pub fn new(capacity: usize, file: Option<FileRegion>) -> Self {
        let mut own = MemoryRegion::with_capacity(capacity);
        let stored = file.as_ref().map_or(&[][..], FileRegion::bytes);
        let stored = &stored[..stored.len().min(capacity)];
        own.resize(stored.len());
        own.bytes_mut().copy_from_slice(stored);
        Self { own, file, last_end: 0 }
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
    /// reads that verify nothing can ask.
    #[inline]
    pub fn lacks_last_change(&self) -> bool {
        let last =
            |bytes: &[u8]| bytes.get(..self.last_end)?.last_chunk::<CHECKSUM_BYTES>().copied();
        self.file().is_some_and(|file| last(file.bytes()) != last(self.bytes()))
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
