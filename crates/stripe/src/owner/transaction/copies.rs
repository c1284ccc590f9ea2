//! Private copies of the pages that a transaction uses.
//!
//! A page is copied first, and the copy is verified. Whatever happens to the lane's memory meanwhile, the
//! transaction parses, shows and changes only bytes that have matched their checksum.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ops::Range;

use crate::prefetch::CACHE_LINE_BYTES;
use crate::{Geometry, PageSize, delta};

/// A slot's number fits in a byte, so the tables need no checks of their bounds.
const MAX_SLOTS: usize = 1 << u8::BITS;

/// What one slot of the arena has.
#[derive(Clone, Copy, Default)]
struct CopiedPage {
    page: u32,
    /// The slots from this one on have the lane's bytes up to this offset.
    run_end: u32,
    /// The checksum that the page matched before the transaction changed it.
    checksum: u32,
    /// The next older slot of its chain.
    older: Option<u8>,
    is_written: bool,
}

/// The copies of one transaction. A node needs only one set for all its lanes.
///
/// A read lends one slice, so its pages must lie side by side, as a *run*. A page may therefore have several copies.
/// The arena fills from its end. A record is read from its end too, so the run of its trailer can most often just grow
/// to take in its value.
///
/// Invariants: all copies of a page are equal, and agree on `is_written`. The slots from `free_slots` on may have been
/// lent out, and so change only through `&mut self`. No reference to the others exists.
pub struct PageCopies {
    arena: Box<[Cell<u8>]>,
    /// The arena's first byte that begins a cache line.
    first_byte: usize,
    slot_count: usize,
    page_size: PageSize,
    free_slots: Cell<usize>,
    /// Only the slots from this one on are found.
    first_live: Cell<usize>,
    slots: [Cell<CopiedPage>; MAX_SLOTS],
    /// The pages whose numbers have the same low byte form a chain, and this is its newest slot. The table is never
    /// cleared, so an entry counts only if its slot is live and has such a page.
    newest: [Cell<u8>; MAX_SLOTS],
    /// How many slots have a page that an older one has too.
    twins: Cell<usize>,
    /// A slot of each page that has been changed.
    written: Vec<u8>,
}

impl Default for PageCopies {
    fn default() -> Self {
        Self::with_room(0, Geometry::REAL.page_size())
    }
}

impl PageCopies {
    #[cold]
    fn with_room(slot_count: usize, page_size: PageSize) -> Self {
        assert!(slot_count <= MAX_SLOTS, "a slot's number fits in a byte");
        // Zeroed memory is resident only once it has been used, and most transactions use a few pages.
        let zeros =
            vec![0_u8; slot_count * page_size.bytes() + CACHE_LINE_BYTES].into_boxed_slice();
        // SAFETY: a `Cell<u8>` has the layout of a `u8`, and the box is not used again.
        let arena = unsafe { Box::from_raw(Box::into_raw(zeros) as *mut [Cell<u8>]) };
        Self {
            first_byte: arena.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES,
            arena,
            slot_count,
            page_size,
            free_slots: Cell::new(slot_count),
            first_live: Cell::new(slot_count),
            slots: std::array::from_fn(|_| Cell::default()),
            newest: [const { Cell::new(0) }; _],
            twins: Cell::new(0),
            written: Vec::with_capacity(slot_count),
        }
    }

    /// Forgets every copy, for a new transaction on a lane of this geometry.
    #[inline]
    pub fn reset(&mut self, geometry: &Geometry) {
        if (self.slot_count != geometry.copied_pages) || (self.page_size != geometry.page_size()) {
            self.resize(geometry);
        }
        self.free_slots.set(self.slot_count);
        self.first_live.set(self.slot_count);
        self.twins.set(0);
        self.written.clear();
    }

    #[cold]
    fn resize(&mut self, geometry: &Geometry) {
        *self = Self::with_room(geometry.copied_pages, geometry.page_size());
    }

    /// Forgets every copy, and lends all the room for them.
    #[inline]
    pub fn lend_room(&mut self, geometry: &Geometry) -> &mut [u8] {
        self.reset(geometry);
        let length = self.slot_count * self.page_size.bytes();
        // SAFETY: the room is within the arena, and the exclusive borrow has ended every loan.
        unsafe { std::slice::from_raw_parts_mut(self.address(0, 0), length) }
    }

    /// Makes every later [`Self::find`] fail. What has been lent stays as it is, until the next reset.
    #[inline]
    pub fn close(&self) {
        self.free_slots.set(0);
        self.first_live.set(self.slot_count);
        self.twins.set(0);
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.arena.len() + self.written.capacity()
    }

    /// How many different pages have been copied.
    #[inline]
    pub fn page_count(&self) -> usize {
        self.slot_count - self.first_live.get() - self.twins.get()
    }

    /// The page of each copy.
    pub fn pages(&self) -> impl Iterator<Item = u32> {
        self.slots[self.first_live.get()..self.slot_count].iter().map(|slot| slot.get().page)
    }

    /// The copy of some bytes, if the newest slot of their chain has them.
    #[inline(always)]
    pub fn find_quickly(&self, offset: u32, length: u32) -> Option<&[u8]> {
        let slot = self.newest[usize::from(self.page_size.page_of(offset) as u8)].get();
        let is_live = usize::from(slot) >= self.first_live.get();
        // SAFETY: the bytes lie in the slot's run.
        (is_live && self.has(slot, offset, length))
            .then(|| unsafe { self.lend(slot, offset, length) })
    }

    /// The copy of some bytes, if one run has them all.
    #[inline(always)]
    pub fn find(&self, offset: u32, length: u32) -> Option<&[u8]> {
        // SAFETY: the bytes lie in the slot's run.
        self.locate(offset, length).map(|slot| unsafe { self.lend(slot, offset, length) })
    }

    /// Changes some bytes, if one run has them all. Returns whether it has.
    ///
    /// `change` is lent the bytes, and a marker that it must tell of each range that it has changed.
    #[inline(always)]
    pub fn write(
        &mut self,
        offset: u32,
        length: u32,
        change: impl FnOnce(&mut [u8], &mut WriteMarker<'_>),
    ) -> bool {
        let Some(slot) = self.locate(offset, length) else { return false };
        let start = self.address(slot.into(), offset);
        // SAFETY: the bytes lie in the slot's run, and the exclusive borrow has ended every loan.
        let bytes = unsafe { std::slice::from_raw_parts_mut(start, length as usize) };
        let (page_size, Self { slots, written, .. }) = (self.page_size, &mut *self);
        let start = usize::from(slot) * page_size.bytes() + page_size.within(offset);
        change(bytes, &mut WriteMarker { slots, written, start, page_size });
        if self.twins.get() > 0 {
            self.write_twins(slot, offset..offset + length);
        }
        true
    }

    /// Repeats a write to the run of `first_slot` in the other copies of its pages.
    #[inline(never)]
    fn write_twins(&mut self, first_slot: u8, Range { mut start, end }: Range<u32>) {
        let mut slot = usize::from(first_slot);
        while start < end {
            let CopiedPage { page, is_written, .. } = self.slots[slot].get();
            let length = (end.min(self.page_size.start_of(page + 1)) - start) as usize;
            for twin in self.copies_of(page).map(usize::from).filter(|&it| it != slot) {
                self.slots[twin].update(|it| CopiedPage { is_written, ..it });
                // SAFETY: the bytes lie in two different slots, and the exclusive borrow has ended every loan.
                let (target, source) = unsafe {
                    (
                        std::slice::from_raw_parts_mut(self.address(twin, start), length),
                        std::slice::from_raw_parts(self.address(slot, start), length),
                    )
                };
                delta::copy_short(target, source);
            }
            slot += 1;
            start += length as u32;
        }
    }

    /// The number and the bytes of each page that has been changed, and the checksum that it had before.
    #[inline(always)]
    pub fn written_pages(&self) -> impl Iterator<Item = (u32, &[u8], u32)> {
        self.written.iter().map(|&slot| {
            let CopiedPage { page, checksum, .. } = self.slots[usize::from(slot)].get();
            // SAFETY: the page is that slot.
            (page, unsafe { self.lend(slot, 0, self.page_size.bytes() as u32) }, checksum)
        })
    }

    /// Whether there is room for a run of so many pages.
    #[inline]
    pub fn has_room_for(&self, pages: usize) -> bool {
        pages <= self.free_slots.get()
    }

    /// Adds a run with some bytes, and returns those. There must be room for their pages.
    ///
    /// `copy` fills in each page that has no copy yet, and gives its checksum. If it gives none, that page is the error.
    #[inline(always)]
    pub fn add(
        &self,
        offset: u32,
        length: u32,
        mut copy: impl FnMut(u32, &mut [u8]) -> Option<u32>,
    ) -> Result<&[u8], u32> {
        let first = self.page_size.page_of(offset);
        let (count, run_end) = self.run_for(first, offset + length);
        assert!(length > 0 && self.has_room_for(count), "the caller has looked for room");
        // The room is taken first, so that it is ours even if `copy` were to add a run too.
        let first_slot = self.free_slots.get() - count;
        self.free_slots.set(first_slot);
        let mut twins = 0;
        for (slot, page) in (first_slot..first_slot + count).zip(first..) {
            // SAFETY: the slot is within the arena, and in no run yet, so nothing else refers to it.
            let target = unsafe {
                std::slice::from_raw_parts_mut(self.address(slot, 0), self.page_size.bytes())
            };
            let older = self.chain_of(page);
            let mut copied = CopiedPage { page, run_end, older, checksum: 0, is_written: false };
            match older.and_then(|_| self.copy_twin(page, target)) {
                Some(twin) => {
                    copied.checksum = twin.checksum;
                    copied.is_written = twin.is_written;
                    twins += 1;
                }
                None => {
                    copied.checksum = copy(page, target)
                        .ok_or_else(|| self.give_up(first_slot..slot, count, page))?
                }
            }
            self.slots[slot % MAX_SLOTS].set(copied);
            // A run has too few pages for two to share a chain.
            self.newest[usize::from(page as u8)].set(slot as u8);
        }
        assert_eq!(self.first_live.replace(first_slot), first_slot + count, "runs leave no gap");
        self.twins.update(|it| it + twins);
        // SAFETY: the bytes lie in the new run.
        Ok(unsafe { self.lend(first_slot as u8, offset, length) })
    }

    /// Gives back the `count` slots of a run, since `page` is corrupt. The `filled` ones are in their chains.
    #[cold]
    fn give_up(&self, filled: Range<usize>, count: usize, page: u32) -> u32 {
        assert_eq!(self.free_slots.get() + count, self.first_live.get(), "no later run was lent");
        for CopiedPage { page, older, .. } in self.slots[filled].iter().map(Cell::get) {
            older.into_iter().for_each(|slot| self.newest[usize::from(page as u8)].set(slot));
        }
        self.free_slots.set(self.first_live.get());
        page
    }

    /// How many slots the pages from `first` up to the offset `end` need, and where their run will end. If those pages
    /// end within the newest run, that run grows.
    #[inline(always)]
    fn run_for(&self, first: u32, end: u32) -> (usize, u32) {
        let newest = self.slots[self.first_live.get() % MAX_SLOTS].get();
        let is_live = self.first_live.get() < self.slot_count;
        let end_page = self.page_size.page_of(end - 1) + 1;
        if is_live && (first < newest.page) && (newest.page < end_page) && (end <= newest.run_end) {
            ((newest.page - first) as usize, newest.run_end)
        } else {
            ((end_page - first) as usize, self.page_size.start_of(end_page))
        }
    }

    /// Fills `target` from a copy of `page`, if there is one.
    #[inline(never)]
    fn copy_twin(&self, page: u32, target: &mut [u8]) -> Option<CopiedPage> {
        let twin = self.copies_of(page).next()?;
        // SAFETY: the page is that slot.
        target.copy_from_slice(unsafe { self.lend(twin, 0, self.page_size.bytes() as u32) });
        Some(self.slots[usize::from(twin)].get())
    }

    /// The newest slot of the chain of `page`.
    #[inline(always)]
    fn chain_of(&self, page: u32) -> Option<u8> {
        let slot = self.newest[usize::from(page as u8)].get();
        let is_live = usize::from(slot) >= self.first_live.get();
        (is_live && (self.slots[usize::from(slot)].get().page as u8 == page as u8)).then_some(slot)
    }

    #[inline(always)]
    fn copies_of(&self, page: u32) -> impl Iterator<Item = u8> {
        let slot_at = |slot: u8| self.slots[usize::from(slot)].get();
        std::iter::successors(self.chain_of(page), move |&slot| slot_at(slot).older)
            .filter(move |&slot| slot_at(slot).page == page)
    }

    /// The slot at which a copy of some bytes begins.
    #[inline(always)]
    fn locate(&self, offset: u32, length: u32) -> Option<u8> {
        let mut slot = self.chain_of(self.page_size.page_of(offset))?;
        while !self.has(slot, offset, length) {
            slot = self.slots[usize::from(slot)].get().older?;
        }
        Some(slot)
    }

    /// Whether some bytes begin in a live slot, and end within its run.
    #[inline(always)]
    fn has(&self, slot: u8, offset: u32, length: u32) -> bool {
        let CopiedPage { page, run_end, .. } = self.slots[usize::from(slot)].get();
        (page == self.page_size.page_of(offset))
            && (u64::from(offset) + u64::from(length) <= u64::from(run_end))
    }

    /// Where a slot has the byte of its page that lies at `offset` in the lane.
    #[inline(always)]
    fn address(&self, slot: usize, offset: u32) -> *mut u8 {
        let start = slot * self.page_size.bytes() + self.page_size.within(offset);
        self.arena.as_ptr().cast::<u8>().cast_mut().wrapping_add(self.first_byte + start)
    }

    /// # Safety
    ///
    /// The bytes must lie in the slot's run. They then stay as they are for as long as `self` is borrowed.
    #[inline(always)]
    unsafe fn lend(&self, slot: u8, offset: u32, length: u32) -> &[u8] {
        // SAFETY: by the caller's promise, and the type's invariants.
        unsafe { std::slice::from_raw_parts(self.address(slot.into(), offset), length as usize) }
    }
}

/// Notes which pages a write changes.
pub struct WriteMarker<'c> {
    slots: &'c mut [Cell<CopiedPage>; MAX_SLOTS],
    written: &'c mut Vec<u8>,
    /// Where the write begins in the arena.
    start: usize,
    page_size: PageSize,
}

impl WriteMarker<'_> {
    /// Says that some of the write's bytes have changed. The range may not be empty.
    #[inline(always)]
    pub fn mark(&mut self, Range { start, end }: Range<usize>) {
        let [first, last] = [start, end - 1].map(|at| (self.start + at) >> self.page_size.shift());
        for slot in first..last + 1 {
            if !std::mem::replace(&mut self.slots[slot % MAX_SLOTS].get_mut().is_written, true) {
                self.written.push(slot as u8);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const GEOMETRY: Geometry = Geometry { copied_pages: 256, ..Geometry::MINIATURE };
    /// Pages that are this far apart share a chain.
    const CHAIN_BYTES: u32 = 64 * MAX_SLOTS as u32;
    const CORRUPT_PAGE: u32 = 20;

    proptest! {
        #[test]
        fn overlapping_runs_show_every_write_and_copy_no_page_twice(
            transactions in prop::collection::vec(
                prop::collection::vec((0..3_u32, 0..3000_u32, 1..200_u32, any::<Option<u8>>()), 1..50),
                1..4,
            ),
        ) {
            let lane = Vec::from_iter((0..3 * CHAIN_BYTES).map(|at| (at % 251) as u8));
            let mut copies = PageCopies::default();
            for steps in transactions {
                let (mut model, mut copied, mut written) = (lane.clone(), BTreeSet::new(), BTreeSet::new());
                copies.reset(&GEOMETRY);
                for (lap, offset, length, fill) in steps {
                    let offset = lap * CHAIN_BYTES + offset;
                    let (range, pages) = (offset as usize..(offset + length) as usize, GEOMETRY.pages_of(offset, length));
                    if copies.find(offset, length).is_none() {
                        let added = copies.add(offset, length, |page, target| {
                            assert!(!copied.contains(&page));
                            target.copy_from_slice(&lane[64 * page as usize..][..64]);
                            (page != CORRUPT_PAGE).then_some(page + 7)
                        });
                        if pages.contains(&CORRUPT_PAGE) {
                            prop_assert_eq!(added, Err(CORRUPT_PAGE));
                            continue;
                        }
                        prop_assert_eq!(added, Ok(&model[range.clone()]));
                        copied.extend(pages.clone());
                    }
                    if let Some(fill) = fill {
                        model[range.clone()].fill(fill);
                        written.extend(pages);
                        let is_written = copies.write(offset, length, |bytes, marker| {
                            bytes.fill(fill);
                            marker.mark(0..bytes.len());
                        });
                        prop_assert!(is_written);
                    }
                    let expected = &model[range];
                    prop_assert_eq!(copies.find(offset, length), Some(expected));
                    prop_assert!(copies.find_quickly(offset, length).is_none_or(|it| it == expected));
                    let page_of = |page: u32| &model[64 * page as usize..][..64];
                    for &page in &copied {
                        prop_assert_eq!(copies.find(64 * page, 64), Some(page_of(page)));
                    }
                    let mut found = Vec::from_iter(copies.written_pages());
                    found.sort();
                    prop_assert_eq!(found, Vec::from_iter(written.iter().map(|&it| (it, page_of(it), it + 7))));
                    prop_assert_eq!(copies.page_count(), copied.len());
                    prop_assert_eq!(&BTreeSet::from_iter(copies.pages()), &copied);
                }
            }
        }
    }
}
