//! Private copies of the pages that a transaction uses.
//!
//! A page is copied first, and the copy is verified. Whatever happens to the lane's memory meanwhile, the
//! transaction parses, shows and changes only bytes that have matched their checksum.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ops::Range;

use super::run_index::RunIndex;
use crate::{Geometry, delta};

const CACHE_LINE_BYTES: usize = 64;
/// How many pages have a guess of their own in [`PageCopies::hints`].
const HINT_COUNT: usize = 64;
/// So many runs are searched one by one sooner than their index is built.
const MAX_UNINDEXED_RUNS: usize = 16;

/// Consecutive pages of the lane that are also consecutive among the copies.
#[derive(Clone, Copy, Default)]
struct Run {
    /// Where the pages begin in the lane.
    offset: u32,
    length: u32,
    /// Where they begin among the copies.
    start: u32,
}

impl Run {
    /// Where some bytes of the lane begin among the copies, if the run has them all.
    #[inline(always)]
    fn locate(self, offset: u32, length: u32) -> Option<usize> {
        let skipped = offset.wrapping_sub(self.offset);
        (u64::from(skipped) + u64::from(length) <= u64::from(self.length))
            .then(|| self.start as usize + skipped as usize)
    }
}

/// The copies of one transaction. A node needs only one set for all its lanes.
///
/// A read lends one slice, so its pages must lie side by side. A page may therefore be in several runs.
///
/// The arena fills from its end. A record is read from its end too, so the run of its trailer can most often just
/// grow to take in its value.
///
/// Invariants: all copies of a page are equal. The runs lie in the last `used_bytes` of the arena. Their
/// bytes may have been lent out, and so change only through `&mut self`. No reference to the rest exists.
pub struct PageCopies {
    arena: Box<[Cell<u8>]>,
    /// The arena's first byte that begins a cache line.
    first_byte: usize,
    capacity_bytes: usize,
    used_bytes: Cell<usize>,
    page_shift: u32,
    runs: Box<[Cell<Run>]>,
    run_count: Cell<usize>,
    /// For each page number, modulo the table's size, the run that is searched first.
    hints: [Cell<u16>; HINT_COUNT],
    /// A bit for each page number, modulo 64, that may have a copy. Most searches that would fail end here.
    filter: Cell<u64>,
    /// It never has the newest run, which may still grow.
    index: RunIndex,
    /// For each page of the arena, the checksum that it matched before the transaction changed it.
    checksums: Box<[Cell<u32>]>,
    distinct_pages: Cell<usize>,
}

impl Default for PageCopies {
    fn default() -> Self {
        Self::with_room(0, 0)
    }
}

impl PageCopies {
    fn with_room(pages: usize, page_shift: u32) -> Self {
        let capacity_bytes = pages << page_shift;
        // Zeroed memory is resident only once it has been used, and most transactions use a few pages.
        let zeros = vec![0_u8; capacity_bytes + CACHE_LINE_BYTES].into_boxed_slice();
        // SAFETY: a `Cell<u8>` has the layout of a `u8`, and the box is not used again.
        let arena = unsafe { Box::from_raw(Box::into_raw(zeros) as *mut [Cell<u8>]) };
        Self {
            first_byte: arena.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES,
            arena,
            capacity_bytes,
            used_bytes: Cell::new(0),
            page_shift,
            runs: vec![Cell::default(); pages].into(),
            run_count: Cell::new(0),
            hints: [const { Cell::new(0) }; HINT_COUNT],
            filter: Cell::new(0),
            index: RunIndex::new(),
            checksums: vec![Cell::new(0); pages].into(),
            distinct_pages: Cell::new(0),
        }
    }

    /// Forgets every copy, for a new transaction on a lane of this geometry.
    #[inline]
    pub fn reset(&mut self, geometry: &Geometry) {
        if self.runs.len() != geometry.copied_pages || self.page_shift != geometry.page_shift {
            *self = Self::with_room(geometry.copied_pages, geometry.page_shift);
        }
        self.forget();
    }

    /// Forgets every copy, and lends all the room for them.
    #[inline]
    pub fn lend_room(&mut self, geometry: &Geometry) -> &mut [u8] {
        self.reset(geometry);
        // SAFETY: the room is within the arena, and the exclusive borrow has ended every loan.
        unsafe { std::slice::from_raw_parts_mut(self.address(0), self.capacity_bytes) }
    }

    /// Makes every later [`Self::find`] fail. What has been lent stays as it is, until the next reset.
    #[inline]
    pub fn close(&self) {
        self.run_count.set(0);
    }

    #[inline]
    fn forget(&mut self) {
        self.used_bytes.set(0);
        self.run_count.set(0);
        self.distinct_pages.set(0);
        self.filter.set(0);
        self.index.forget();
    }

    pub fn size_bytes(&self) -> usize {
        self.arena.len()
            + size_of_val(&*self.runs)
            + size_of_val(&*self.checksums)
            + RunIndex::BYTES
    }

    /// How many different pages have been copied.
    #[inline]
    pub fn page_count(&self) -> usize {
        self.distinct_pages.get()
    }

    /// The pages of each run.
    pub fn pages(&self) -> impl Iterator<Item = Range<u32>> {
        self.live_runs().iter().map(|run| self.pages_of(run.get()))
    }

    /// The copy of some bytes, if the run that was last used for their first page has them all.
    #[inline(always)]
    pub fn find_quickly(&self, offset: u32, length: u32) -> Option<&[u8]> {
        let start = self.locate_quickly(offset, length)?;
        // SAFETY: the bytes lie in a run.
        Some(unsafe { self.lend(start, length as usize) })
    }

    /// The copy of some bytes, if one run has them all.
    #[inline]
    pub fn find(&self, offset: u32, length: u32) -> Option<&[u8]> {
        let start = self.locate(offset, length)?;
        // SAFETY: the bytes lie in a run.
        Some(unsafe { self.lend(start, length as usize) })
    }

    /// Like [`Self::find`], for a write. That must end with [`Self::write_twins`].
    #[inline(always)]
    pub fn find_mut(&mut self, offset: u32, length: u32) -> Option<&mut [u8]> {
        let start = self.locate(offset, length)?;
        // SAFETY: the bytes lie in a run, and the exclusive borrow has ended every loan.
        Some(unsafe { std::slice::from_raw_parts_mut(self.address(start), length as usize) })
    }

    /// The copy of a page, and the checksum that the page had before the transaction.
    #[inline]
    pub fn find_page(&self, page: u32) -> Option<(&[u8], u32)> {
        let start = self.locate(page << self.page_shift, 1 << self.page_shift)?;
        // SAFETY: the page lies in a run.
        let bytes = unsafe { self.lend(start, 1 << self.page_shift) };
        Some((bytes, self.checksums[start >> self.page_shift].get()))
    }

    /// Whether there is room for a run of so many pages.
    #[inline]
    pub fn has_room_for(&self, pages: usize) -> bool {
        self.used_bytes.get() + (pages << self.page_shift) <= self.capacity_bytes
    }

    /// Adds a run, for which there must be room, and returns its bytes. `copy` fills in the pages from some
    /// page on that have no copy yet, and their checksums. If it fails, it names a page, which is then the error.
    #[inline(always)]
    pub fn add(
        &self,
        pages: Range<u32>,
        mut copy: impl FnMut(u32, &mut [u8], &[Cell<u32>]) -> Result<(), u32>,
    ) -> Result<&[u8], u32> {
        assert!(!pages.is_empty() && self.has_room_for(pages.len()));
        let (index, missing, end) = match self.run_to_extend(&pages) {
            Some((index, held)) => (index, pages.start..held.start, held.end),
            None => (self.run_count.get(), pages.clone(), pages.end),
        };
        // The room is taken first, so that it is ours even if `copy` were to add a run too.
        self.used_bytes.update(|used| used + (missing.len() << self.page_shift));
        let start = self.capacity_bytes - self.used_bytes.get();
        let length = ((end - pages.start) as usize) << self.page_shift;
        let (mut page, mut new_pages) = (missing.start, 0);
        while page < missing.end {
            // The filter has no bit for most pages, and those are all copied at once.
            let unknown_pages = self.filter.get().rotate_right(page).trailing_zeros();
            let count = unknown_pages.clamp(1, missing.end - page) as usize;
            let at = start + (((page - pages.start) as usize) << self.page_shift);
            // SAFETY: the pages are within the arena, and in no run yet, so nothing else refers to them.
            let target = unsafe {
                std::slice::from_raw_parts_mut(self.address(at), count << self.page_shift)
            };
            let checksums = &self.checksums[at >> self.page_shift..][..count];
            if unknown_pages == 0
                && let Some((earlier, checksum)) = self.find_page(page)
            {
                target.copy_from_slice(earlier);
                checksums[0].set(checksum);
            } else {
                copy(page, target, checksums)?;
                new_pages += count;
            }
            page += count as u32;
        }
        let offset = pages.start << self.page_shift;
        self.runs[index].set(Run { offset, length: length as u32, start: start as u32 });
        self.run_count.set(index + 1);
        self.distinct_pages.set(self.distinct_pages.get() + new_pages);
        for page in pages {
            self.hints[page as usize % HINT_COUNT].set(index as u16);
            self.filter.set(self.filter.get() | 1 << (page % 64));
        }
        // SAFETY: the bytes are the new run.
        Ok(unsafe { self.lend(start, length) })
    }

    /// The newest run's index and pages, if `pages` begin before it and end within it, and it has room to grow.
    #[inline(always)]
    fn run_to_extend(&self, pages: &Range<u32>) -> Option<(usize, Range<u32>)> {
        let run = self.live_runs().last()?.get();
        let held = self.pages_of(run);
        // A copy that failed has left its room behind.
        let is_lowest = run.start as usize + self.used_bytes.get() == self.capacity_bytes;
        (is_lowest && pages.start < held.start && held.contains(&(pages.end - 1)))
            .then(|| (self.run_count.get() - 1, held))
    }

    /// Repeats a write in every copy of its bytes, if any page has more than one.
    #[inline(always)]
    pub fn write_twins(&mut self, offset: u32, new: &[u8]) {
        if self.used_bytes.get() != self.distinct_pages.get() << self.page_shift {
            self.write(offset, new);
        }
    }

    #[inline(never)]
    fn write(&mut self, offset: u32, new: &[u8]) {
        if self.run_count.get() > MAX_UNINDEXED_RUNS {
            return self.write_by_index(offset, new);
        }
        (0..self.run_count.get()).for_each(|index| self.write_in_run(index, offset, new));
    }

    #[inline(never)]
    fn write_by_index(&mut self, offset: u32, new: &[u8]) {
        let end_page = (offset + new.len() as u32).div_ceil(1 << self.page_shift);
        for index in self.candidates((offset >> self.page_shift)..end_page) {
            self.write_in_run(index, offset, new);
        }
    }

    #[inline(always)]
    fn write_in_run(&mut self, index: usize, offset: u32, new: &[u8]) {
        let (run, end) = (self.runs[index].get(), offset + new.len() as u32);
        let (from, to) = (offset.max(run.offset), end.min(run.offset + run.length));
        if from < to {
            let source = &new[(from - offset) as usize..(to - offset) as usize];
            let start = self.address((run.start + (from - run.offset)) as usize);
            // SAFETY: the bytes lie in the run, and the exclusive borrow has ended every loan.
            let target = unsafe { std::slice::from_raw_parts_mut(start, source.len()) };
            delta::copy_short(target, source);
        }
    }

    /// The indexes of the runs that may have some of `pages`. There must be a run.
    #[inline(always)]
    fn candidates(&self, pages: Range<u32>) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let newest = self.run_count.get() - 1;
        self.index.update(newest, |index| self.pages_of(self.runs[index].get()));
        self.index.candidates(pages).chain(newest..newest + 1)
    }

    #[inline(always)]
    fn pages_of(&self, run: Run) -> Range<u32> {
        (run.offset >> self.page_shift)..((run.offset + run.length) >> self.page_shift)
    }

    #[inline(always)]
    fn locate_quickly(&self, offset: u32, length: u32) -> Option<usize> {
        self.live_runs().get(usize::from(self.hint(offset).get()))?.get().locate(offset, length)
    }

    #[inline(always)]
    fn locate(&self, offset: u32, length: u32) -> Option<usize> {
        if self.filter.get() >> ((offset >> self.page_shift) % 64) & 1 == 0 {
            return None;
        }
        self.locate_quickly(offset, length).or_else(|| self.search(offset, length))
    }

    #[inline(never)]
    fn search(&self, offset: u32, length: u32) -> Option<usize> {
        if self.run_count.get() > MAX_UNINDEXED_RUNS {
            return self.search_by_index(offset, length);
        }
        self.search_among(0..self.run_count.get(), offset, length)
    }

    #[inline(never)]
    fn search_by_index(&self, offset: u32, length: u32) -> Option<usize> {
        let page = offset >> self.page_shift;
        self.search_among(self.candidates(page..page + 1), offset, length)
    }

    #[inline(always)]
    fn search_among(
        &self,
        indexes: impl DoubleEndedIterator<Item = usize>,
        offset: u32,
        length: u32,
    ) -> Option<usize> {
        let runs = self.live_runs();
        let (index, start) = indexes
            .rev()
            .find_map(|index| Some((index, runs[index].get().locate(offset, length)?)))?;
        self.hint(offset).set(index as u16);
        Some(start)
    }

    #[inline(always)]
    fn live_runs(&self) -> &[Cell<Run>] {
        &self.runs[..self.run_count.get()]
    }

    #[inline(always)]
    fn hint(&self, offset: u32) -> &Cell<u16> {
        &self.hints[(offset >> self.page_shift) as usize % HINT_COUNT]
    }

    #[inline(always)]
    fn address(&self, start: usize) -> *mut u8 {
        self.arena.as_ptr().cast::<u8>().cast_mut().wrapping_add(self.first_byte + start)
    }

    /// # Safety
    ///
    /// The bytes must lie in a run. They then stay as they are for as long as `self` is borrowed.
    #[inline(always)]
    unsafe fn lend(&self, start: usize, length: usize) -> &[u8] {
        // SAFETY: by the caller's promise, and the type's invariants.
        unsafe { std::slice::from_raw_parts(self.address(start), length) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const GEOMETRY: Geometry = Geometry { copied_pages: 200, ..Geometry::MINIATURE };

    proptest! {
            #[test]
            fn overlapping_runs_show_every_write_and_copy_no_page_twice(
                steps in prop::collection::vec((0..8000_u32, 1..200_u32, any::<Option<u8>>()), 1..40),
            ) {
                let lane = Vec::from_iter((0..9000_u32).map(|at| (at % 251) as u8));
                let (mut model, mut copied) = (lane.clone(), Vec::new());
                let mut copies = PageCopies::default();
                copies.reset(&GEOMETRY);
                for (offset, length, fill) in steps {
                    let range = offset as usize..(offset + length) as usize;
                    if copies.find(offset, length).is_none() {
                        let copy = |first: u32, target: &mut [u8], checksums: &[Cell<u32>]| {
                        for (page, checksum) in (first..).zip(checksums) {
                            assert!(!copied.contains(&page));
                            copied.push(page);
                            checksum.set(page + 7);
                        }
                        target.copy_from_slice(&lane[64 * first as usize..][..target.len()]);
                        Ok(())
                    };
                    copies.add(GEOMETRY.pages_of(offset, length), copy).unwrap();
                    }
                    if let Some(fill) = fill {
                        model[range.clone()].fill(fill);
                        copies.find_mut(offset, length).unwrap().fill(fill);
    copies.write_twins(offset, &model[range.clone()]);
                    }
                    prop_assert_eq!(copies.find(offset, length), Some(&model[range.clone()]));
                    prop_assert_eq!(copies.find_quickly(offset, length), Some(&model[range]));
                    for &page in &copied {
                        let expected = (&model[64 * page as usize..][..64], page + 7);
                        prop_assert_eq!(copies.find_page(page), Some(expected));
                    }
                    prop_assert_eq!(copies.page_count(), copied.len());
                }
            }
        }
}
