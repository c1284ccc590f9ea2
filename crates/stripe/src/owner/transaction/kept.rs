//! Verified copies of the few pages that nearly every request of a busy lane reads a word of: its first page, and
//! those of its directory. To copy and hash them each time would be nearly half of a `GET`'s work on pages.
//!
//! Nothing checks these copies again, so they last only until the next tick, and are only ever read. A write
//! takes its page from the lane, and verifies it (`journal/855`).

use crate::Geometry;

/// Enough for the directory of half a million keys.
const MAX_PAGES: usize = 16;

/// Invariant, between transactions: `bytes` has each of `pages` as of the lane's latest delta. The first is page 0.
#[derive(Default)]
pub struct KeptPages {
    pages: [u32; MAX_PAGES],
    count: usize,
    /// A bit for each page number, modulo 64, that may be kept.
    filter: u64,
    bytes: Vec<u8>,
}

impl KeptPages {
    /// Whether a read of these bytes suggests that its page is worth keeping. Records and buckets are read in
    /// longer pieces than a pointer.
    #[inline]
    pub fn is_hinted_by(offset: u32, length: u32, geometry: &Geometry) -> bool {
        length as usize == size_of::<u32>() || geometry.page_size().page_of(offset) == 0
    }

    /// The kept pages, of which the first is the lane's first.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity()
    }

    /// Some bytes that lie within one kept page.
    #[inline(always)]
    pub fn find(&self, offset: u32, length: u32, geometry: &Geometry) -> Option<&[u8]> {
        let (start, end) = (offset as usize, offset as usize + length as usize);
        if end <= geometry.page_bytes() {
            return self.bytes.get(start..end);
        }
        let (index, page_bytes) =
            (self.index_of(geometry.page_size().page_of(offset))?, geometry.page_bytes());
        let page = &self.bytes[index * page_bytes..][..page_bytes];
        page[offset as usize & (page_bytes - 1)..].get(..length as usize)
    }

    /// The lane's first bytes, if they lie within its first page.
    #[inline]
    pub fn head(&self, length: u32, geometry: &Geometry) -> Option<&[u8]> {
        self.bytes.get(..length as usize).filter(|it| it.len() <= geometry.page_bytes())
    }

    /// Whether a page is not kept yet, and there is room for it.
    pub fn would_keep(&self, page: u32) -> bool {
        let is_in_turn = (page == 0) == (self.count == 0);
        is_in_turn && self.count < MAX_PAGES && self.index_of(page).is_none()
    }

    /// Keeps a page, unless there is no room for it.
    pub fn keep(&mut self, page: u32, bytes: &[u8]) {
        if self.would_keep(page) {
            self.pages[self.count] = page;
            self.count += 1;
            self.filter |= 1 << (page % u64::BITS);
            self.bytes.extend_from_slice(bytes);
        }
    }

    /// Follows a change that is being committed. `bytes` are a verified copy of the page, with that change.
    #[inline(always)]
    pub fn replace(&mut self, page: u32, bytes: &[u8]) {
        if let Some(index) = self.index_of(page) {
            self.bytes[index * bytes.len()..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    #[inline]
    fn index_of(&self, page: u32) -> Option<usize> {
        (self.filter >> (page % u64::BITS) & 1 == 1).then_some(())?;
        self.pages[..self.count].iter().position(|&it| it == page)
    }
}
