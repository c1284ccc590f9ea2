//! Reading a few ranges of a lane, one after the other, with no transaction.
//!
//! A reader verifies private copies, as a transaction does. But it has room for only one range at a time, and
//! repairs nothing: whenever it fails, its caller must begin again in a transaction (`journal/950`).

use std::ops::Range;

use probes::{Rule, follows_rule};

use super::{BUSY_TRANSACTIONS, DeltaBuffers, KeptPages};
use crate::pages::PageSource;
use crate::{Geometry, Owner, PacedPrefetches};

/// The most bytes of pages that a reader has at once.
const MAX_WINDOW_BYTES: usize = 16 << 10;

/// Reads a lane that has all its pages.
///
/// Invariant: `window` ends with verified copies of the pages in `held`.
pub struct LaneReader<'r> {
    source: PageSource<'r>,
    geometry: &'r Geometry,
    length: u32,
    kept: Option<&'r KeptPages>,
    window: &'r mut [u8],
    held: Range<u32>,
    upcoming: &'r PacedPrefetches,
}

impl Owner {
    /// A verified copy of the lane's first `head_bytes`, and a reader of the rest. The lane must be serving.
    #[inline(always)]
    pub fn begin_reading<'r>(
        &'r mut self,
        head_bytes: u32,
        buffers: &'r mut DeltaBuffers,
    ) -> Option<(&'r [u8], LaneReader<'r>)> {
        assert!(self.is_serving(), "only a serving owner is read");
        if !self.absent.is_empty() || self.length < head_bytes {
            return None;
        }
        self.recent_transactions = self.recent_transactions.saturating_add(1);
        let (geometry, kept) = (self.pages.geometry(), self.kept.as_deref());
        let source = self.pages.source(self.place);
        let head_pages = geometry.page_count(head_bytes);
        let (head_room, rest) =
            buffers.copies.lend_room(geometry).split_at_mut(geometry.bytes_of(head_pages) as usize);
        let head = match kept.and_then(|it| it.head(head_bytes, geometry)) {
            Some(head) => head,
            // Only a transaction keeps pages, so a busy lane needs one now.
            None if head_pages == 1 && self.recent_transactions >= BUSY_TRANSACTIONS => {
                return None;
            }
            None => {
                copy_verified(&source, 0, head_room)?;
                &head_room[..head_bytes as usize]
            }
        };
        let unused_bytes = rest.len().saturating_sub(MAX_WINDOW_BYTES);
        let window = &mut rest[unused_bytes..];
        let (length, upcoming) = (self.length, &buffers.changes.upcoming);
        upcoming.issue_one();
        Some((head, LaneReader { source, geometry, length, kept, window, held: 0..0, upcoming }))
    }
}

impl LaneReader<'_> {
    /// Reads a pointer of the lane's directory.
    #[inline]
    pub fn read_word(&mut self, offset: u32) -> Option<u32> {
        let decode = |bytes: &[u8]| Some(u32::from_le_bytes(*bytes.first_chunk()?));
        if let Some(kept) = self.kept {
            if let Some(bytes) = kept.find(offset, 4, self.geometry) {
                return decode(bytes);
            }
            // A transaction will keep the page, and later readers will find it.
            if kept.would_keep(self.geometry.page_size().page_of(offset)) {
                return None;
            }
        }
        decode(self.read(offset, 4)?)
    }

    /// Reads `length` bytes at `offset`. If they end among the pages of the last read, only the pages before
    /// those are copied.
    #[inline(always)]
    pub fn read(&mut self, offset: u32, length: u32) -> Option<&[u8]> {
        if offset.checked_add(length)? > self.length {
            return None;
        }
        if length == 0 {
            return Some(&[]);
        }
        let pages = self.geometry.pages_of(offset, length);
        if pages.start < self.held.start || self.held.end < pages.end {
            self.hold(pages)?;
        }
        let bytes_to_end = self.geometry.bytes_of(self.held.end) as usize - offset as usize;
        Some(&self.window[self.window.len() - bytes_to_end..][..length as usize])
    }

    #[inline(never)]
    fn hold(&mut self, pages: Range<u32>) -> Option<()> {
        if !self.held.contains(&(pages.end - 1)) {
            self.held = pages.end..pages.end;
        }
        let bytes = self.geometry.bytes_of(self.held.end - pages.start) as usize;
        let start = self.window.len().checked_sub(bytes)?;
        let missing_bytes = self.geometry.bytes_of(self.held.start - pages.start) as usize;
        copy_verified(&self.source, pages.start, &mut self.window[start..start + missing_bytes])?;
        self.held.start = pages.start;
        self.upcoming.issue_one();
        Some(())
    }
}

/// Fills `target` with the pages from `first` on, and fails if one does not match its checksum. [check-pages]
#[inline(always)]
fn copy_verified(source: &PageSource<'_>, first: u32, mut target: &mut [u8]) -> Option<()> {
    let mut page = first;
    while let Some(copy) = target.split_off_mut(..source.page_bytes()) {
        let (found, stored) = source.copy_page(page, copy);
        if found != stored && follows_rule(Rule::CheckPages) {
            return None;
        }
        page += 1;
    }
    Some(())
}
