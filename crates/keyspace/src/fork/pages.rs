//! The bytes of a fork: the pages that it has written, and a cache of those that it has only read.

use std::cell::{Cell, OnceCell};

use elsa::FrozenBTreeMap;

use super::ForkSource;
use crate::memory::TxnAbort;

/// Pages are shorter than a lane's, since a script's keys lie scattered among those of other slots.
const PAGE_BYTES: u32 = 512;
const PAGES_PER_GROUP: usize = 128;
const GROUP_BYTES: u32 = PAGE_BYTES * PAGES_PER_GROUP as u32;
/// What the allocator and the tables add to a page or a span.
const OVERHEAD_BYTES: usize = 48;
const HELD_PAGE_BYTES: usize = PAGE_BYTES as usize + OVERHEAD_BYTES;
/// So many spans are freed between two reports.
const SPANS_PER_REPORT: usize = 256;

type Page = Box<[u8; PAGE_BYTES as usize]>;

/// The pages of one stretch of the lane.
struct PageGroup {
    pages: [OnceCell<Page>; PAGES_PER_GROUP],
    /// One bit for each page that has been written.
    written: u128,
}

/// A read lends its bytes until the next write, and other reads may come in between. So reads only ever add to this.
pub struct ForkPages {
    groups: Vec<OnceCell<Box<PageGroup>>>,
    /// Copies of the ranges that have been read since the last write, and lie in several pages.
    spans: FrozenBTreeMap<(u32, u32), Box<[u8]>>,
    /// The snapshot's length. Beyond it, a page that has not been written is zero.
    base_length: u32,
    most_cached_bytes: usize,
    cached_bytes: Cell<usize>,
    span_bytes: Cell<usize>,
    /// What the written pages and the groups take.
    kept_bytes: Cell<usize>,
}

impl ForkPages {
    pub fn new(base_length: u32, most_cached_bytes: usize) -> Self {
        let mut pages = Self {
            groups: Vec::new(),
            spans: FrozenBTreeMap::new(),
            base_length,
            most_cached_bytes,
            cached_bytes: Cell::new(0),
            span_bytes: Cell::new(0),
            kept_bytes: Cell::new(0),
        };
        pages.grow(base_length);
        pages
    }

    pub fn base_length(&self) -> u32 {
        self.base_length
    }

    pub fn held_bytes(&self) -> usize {
        self.cached_bytes.get() + self.span_bytes.get() + self.kept_bytes.get()
    }

    pub fn grow(&mut self, length: u32) {
        self.groups.resize_with(length.div_ceil(GROUP_BYTES) as usize, OnceCell::new);
    }

    #[inline]
    pub fn read(
        &self,
        offset: u32,
        length: u32,
        source: &dyn ForkSource,
    ) -> Result<&[u8], TxnAbort> {
        let within = offset % PAGE_BYTES;
        if length == 0 {
            return Ok(&[]);
        }
        if length <= PAGE_BYTES - within {
            return Ok(
                &self.page(offset / PAGE_BYTES, source)?[within as usize..][..length as usize]
            );
        }
        match self.spans.get(&(offset, length)) {
            Some(span) => Ok(span),
            None => self.join(offset, length, source),
        }
    }

    /// Makes a span. Its missing pages are fetched a group at a time.
    fn join(&self, offset: u32, length: u32, source: &dyn ForkSource) -> Result<&[u8], TxnAbort> {
        let (mut span, end) = (Vec::with_capacity(length as usize), offset + length);
        let (mut fetched, mut fetched_from) = (Vec::new(), 0);
        for number in offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES) {
            let (start, cell) = (number * PAGE_BYTES, self.cell(number));
            let page = match cell.get() {
                Some(page) => &page[..],
                None => {
                    if (start - fetched_from) as usize >= fetched.len() {
                        let pages = (end - start).min(GROUP_BYTES).div_ceil(PAGE_BYTES);
                        fetched = self.fetch(start, pages * PAGE_BYTES, source)?;
                        fetched_from = start;
                    }
                    let page = &fetched[(start - fetched_from) as usize..][..PAGE_BYTES as usize];
                    if self.cached_bytes.get() < self.most_cached_bytes {
                        self.cache(cell, page);
                    }
                    page
                }
            };
            let part =
                offset.saturating_sub(start) as usize..(end - start).min(PAGE_BYTES) as usize;
            span.extend_from_slice(&page[part]);
        }
        self.span_bytes.update(|bytes| bytes + span.len() + 2 * OVERHEAD_BYTES);
        Ok(self.spans.insert((offset, length), span.into()))
    }

    pub fn write(
        &mut self,
        mut offset: u32,
        mut bytes: &[u8],
        source: &dyn ForkSource,
    ) -> Result<(), TxnAbort> {
        self.drop_spans(source);
        while !bytes.is_empty() {
            let (number, within) = (offset / PAGE_BYTES, (offset % PAGE_BYTES) as usize);
            let part = bytes.split_off(..bytes.len().min(PAGE_BYTES as usize - within));
            let part = part.expect("it is no longer than the bytes");
            offset += part.len() as u32;
            // A collection rewrites whole nodes, most of whose pages stay the same.
            if self.page(number, source)?[within..].starts_with(part) {
                continue;
            }
            let (group, index) = place_of(number);
            let group = self.groups[group].get_mut().expect("the page has just been read");
            let page = group.pages[index].get_mut().expect("the page has just been read");
            page[within..][..part.len()].copy_from_slice(part);
            if group.written & (1 << index) == 0 {
                group.written |= 1 << index;
                *self.cached_bytes.get_mut() -= HELD_PAGE_BYTES;
                *self.kept_bytes.get_mut() += HELD_PAGE_BYTES;
            }
        }
        Ok(())
    }

    /// Drops all that can be fetched or joined again, if there is too much of it.
    pub fn trim_cache(&mut self, source: &dyn ForkSource) {
        if self.span_bytes.get() > self.most_cached_bytes / 4 {
            self.drop_spans(source);
        }
        if self.cached_bytes.get() < self.most_cached_bytes {
            return;
        }
        for slot in &mut self.groups {
            let Some(group) = slot.get_mut() else { continue };
            for index in (0..PAGES_PER_GROUP).filter(|index| group.written & (1 << index) == 0) {
                group.pages[index].take();
            }
            if group.written == 0 {
                slot.take();
                *self.kept_bytes.get_mut() -= size_of::<PageGroup>();
            }
            source.rest();
        }
        self.cached_bytes.set(0);
    }

    pub fn dismantle(&mut self, source: &dyn ForkSource) {
        self.drop_spans(source);
        for group in std::mem::take(&mut self.groups).into_iter().filter_map(OnceCell::into_inner) {
            drop(group);
            source.rest();
        }
    }

    #[inline]
    fn drop_spans(&mut self, source: &dyn ForkSource) {
        if self.span_bytes.get() == 0 {
            return;
        }
        for count in (1..).zip(std::mem::take(self.spans.as_mut())).map(|(count, _)| count) {
            if count % SPANS_PER_REPORT == 0 {
                source.rest();
            }
        }
        self.span_bytes.set(0);
    }

    #[inline]
    fn cell(&self, number: u32) -> &OnceCell<Page> {
        let (group, index) = place_of(number);
        let new_group = || {
            self.kept_bytes.update(|bytes| bytes + size_of::<PageGroup>());
            Box::new(PageGroup { pages: [const { OnceCell::new() }; _], written: 0 })
        };
        &self.groups[group].get_or_init(new_group).pages[index]
    }

    #[inline]
    fn page(&self, number: u32, source: &dyn ForkSource) -> Result<&Page, TxnAbort> {
        let cell = self.cell(number);
        match cell.get() {
            Some(page) => Ok(page),
            None => Ok(self.cache(cell, &self.fetch(number * PAGE_BYTES, PAGE_BYTES, source)?)),
        }
    }

    fn cache<'p>(&self, cell: &'p OnceCell<Page>, bytes: &[u8]) -> &'p Page {
        self.cached_bytes.update(|cached| cached + HELD_PAGE_BYTES);
        cell.get_or_init(|| Box::new(bytes.try_into().expect("a whole page has been fetched")))
    }

    fn fetch(
        &self,
        offset: u32,
        length: u32,
        source: &dyn ForkSource,
    ) -> Result<Vec<u8>, TxnAbort> {
        if offset < self.base_length {
            source.fetch(offset, length)
        } else {
            Ok(vec![0; length as usize])
        }
    }
}

/// A page's group, and its index there.
#[inline]
fn place_of(number: u32) -> (usize, usize) {
    (number as usize / PAGES_PER_GROUP, number as usize % PAGES_PER_GROUP)
}
