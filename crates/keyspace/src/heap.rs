//! A best-fit heap. Its blocks are in the memory that it divides, and its holes on the chart.

use crate::block::{Block, Record, Span, TRAILER_BYTES};
use crate::chart::{Chart, LEAST_LISTED_BYTES};
use crate::header::{FLOOR, Header};
use crate::{Halt, Memory, Superblock};

/// A block whose size changes by no more than this share keeps its start if it can, so that
/// appending to a value or adding a field is a small delta.
const NUDGE: u32 = 16;
/// A hole under this share of the mean record is not listed. It is seldom wanted, and is still won
/// back when a neighbour goes.
const CRUMB: u32 = 8;
/// A hole this large is listed however large the records are.
const ALWAYS_LISTED_BYTES: u32 = 128;

/// The heap, for the span of one operation.
pub struct Heap<'t> {
    pub memory: &'t mut dyn Memory,
    /// The working copy, which [`Self::close`] stores.
    pub header: Header,
    stored_header: Header,
    superblock: &'t Superblock,
}

/// Which end of some free bytes a block is put at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Low,
    High,
}

/// Bytes that are neither a block nor a hole, with no hole on either side. Whoever has them must
/// pass them to [`Heap::carve`] or [`Heap::release_range`].
#[must_use]
struct Vacancy(Span);

impl<'t> Heap<'t> {
    #[inline]
    pub fn open(memory: &'t mut dyn Memory, superblock: &'t Superblock) -> Result<Self, Halt> {
        let header = Header::load(memory, superblock)?;
        Ok(Self { memory, header, stored_header: header, superblock })
    }

    #[inline]
    pub fn close(&mut self) -> Result<(), Halt> {
        self.header.store(&self.stored_header, self.superblock, self.memory)
    }

    /// The memory's chart, which is begun if it has been forgotten.
    pub fn free_map(&mut self) -> &mut Chart {
        let top = if self.stored_header.keys == 0 { FLOOR } else { self.memory.length() };
        let free_map = self.memory.free_map();
        if !free_map.is_initialized() {
            free_map.initialize(top);
        }
        free_map
    }

    /// The bytes of the memory that are in no block.
    pub fn free_bytes(&self) -> u32 {
        self.memory.length().saturating_sub(FLOOR + self.header.used_bytes())
    }

    /// Frees every block at once.
    pub fn free_all(&mut self) {
        self.header = Header::EMPTY;
        self.memory.free_map().initialize(FLOOR);
    }

    #[inline]
    pub fn bytes(&self, span: Span) -> Result<&[u8], Halt> {
        self.memory.read(span.start, span.size())
    }

    #[inline]
    pub fn array<const N: usize>(&self, at: u32) -> Result<[u8; N], Halt> {
        Ok(self.memory.read(at, N as u32)?.try_into().expect("a read is as long as was asked"))
    }

    #[inline]
    pub fn word(&self, at: u32) -> Result<u32, Halt> {
        self.array(at).map(u32::from_le_bytes)
    }

    pub fn set_word(&mut self, at: u32, word: u32) -> Result<(), Halt> {
        self.memory.write(at, &word.to_le_bytes())
    }

    /// The block that ends at `end`.
    #[inline]
    pub fn block(&self, end: u32) -> Result<Block, Halt> {
        Ok(Block::decode(end, self.trailer(end)?))
    }

    #[inline]
    pub fn trailer(&self, end: u32) -> Result<[u8; TRAILER_BYTES], Halt> {
        self.array(end - TRAILER_BYTES as u32)
    }

    #[inline]
    pub fn record(&self, end: u32) -> Result<Record, Halt> {
        self.block(end).map(Block::record)
    }

    /// The smallest listed hole that has `size` bytes.
    pub fn best_fit(&mut self, size: u32) -> Option<Span> {
        self.free_map().holes().fitting(size).next()
    }

    /// A place for a new block, which the caller must write. With none, nothing has changed.
    pub fn allocate(&mut self, size: u32) -> Result<Option<Span>, Halt> {
        match self.best_fit(size) {
            Some(hole) => Ok(Some(self.occupy(hole, size, Side::Low))),
            None => self.extend(size),
        }
    }

    pub fn release(&mut self, block: Span) {
        let vacancy = self.vacate(block);
        self.release_range(vacancy);
    }

    /// A place for a block that replaces `old`. A block that gets no larger needs no room.
    pub fn reallocate(&mut self, old: Span, size: u32) -> Result<Span, Halt> {
        if size == old.size() {
            return Ok(old);
        }
        let Vacancy(free) = self.vacate(old);
        let is_topmost = free.end == self.free_map().top();
        if size.abs_diff(old.size()) <= size / NUDGE
            && (size <= free.end - old.start
                || is_topmost && self.ensure_length(old.start, size)?)
        {
            return Ok(self.carve(Vacancy(free), Span::starting_at(old.start, size)));
        }

        let hole = self.best_fit(size);
        let is_better = |hole: Span| is_topmost || hole.size() < free.size();
        if size <= free.size() && !hole.is_some_and(is_better) {
            return Ok(self.carve(Vacancy(free), Span::starting_at(free.start, size)));
        }
        let Some(hole) = hole else {
            self.release_range(Vacancy(free));
            return self.extend(size)?.ok_or(Halt::Full);
        };
        let place = self.occupy(hole, size, Side::Low);
        self.release_range(Vacancy(free));
        Ok(place)
    }

    /// Moves a block to one side of `hole`, which either has room for it or is its neighbour.
    pub fn relocate(&mut self, old: Span, hole: Span, side: Side) -> Result<Span, Halt> {
        let bytes = self.bytes(old)?.to_vec();
        let place = if hole.end == old.start || hole.start == old.end {
            let vacancy = self.vacate(old);
            self.carve_side(vacancy, old.size(), side)
        } else {
            let place = self.occupy(hole, old.size(), side);
            self.release(old);
            place
        };
        self.memory.write(place.start, &bytes)?;
        Ok(place)
    }

    fn occupy(&mut self, hole: Span, size: u32, side: Side) -> Span {
        self.free_map().remove_hole(hole);
        self.carve_side(Vacancy(hole), size, side)
    }

    fn extend(&mut self, size: u32) -> Result<Option<Span>, Halt> {
        let top = self.free_map().top();
        if !self.ensure_length(top, size)? {
            return Ok(None);
        }
        self.free_map().set_top(top + size);
        Ok(Some(Span::starting_at(top, size)))
    }

    /// Makes the memory hold `size` bytes from `start`, if it may grow that far.
    fn ensure_length(&mut self, start: u32, size: u32) -> Result<bool, Halt> {
        let Some(end) = start.checked_add(size) else { return Ok(false) };
        if end <= self.memory.length() {
            return Ok(true);
        }
        match self.memory.resize(end) {
            Ok(()) => Ok(true),
            Err(Halt::Full) => Ok(false),
            Err(abort) => Err(abort),
        }
    }

    /// Takes a block out of use, together with the holes beside it.
    fn vacate(&mut self, block: Span) -> Vacancy {
        let free_map = self.free_map();
        free_map.mark_used(block);
        let (below, above) =
            (free_map.holes().ending_at(block.start), free_map.holes().starting_at(block.end));
        below.into_iter().chain(above).for_each(|hole| free_map.remove_hole(hole));
        Vacancy(Span { start: below.unwrap_or(block).start, end: above.unwrap_or(block).end })
    }

    fn release_range(&mut self, Vacancy(free): Vacancy) {
        if free.end == self.free_map().top() {
            self.free_map().set_top(free.start);
        } else {
            self.add_hole(free);
        }
    }

    fn carve_side(&mut self, vacancy: Vacancy, size: u32, side: Side) -> Span {
        let taken = match side {
            Side::Low => Span::starting_at(vacancy.0.start, size),
            Side::High => Span::ending_at(vacancy.0.end, size),
        };
        self.carve(vacancy, taken)
    }

    /// Makes holes of what `taken` leaves of a vacancy. At the top, it may reach beyond.
    fn carve(&mut self, Vacancy(free): Vacancy, taken: Span) -> Span {
        if free.start < taken.start {
            self.add_hole(Span { start: free.start, end: taken.start });
        }
        if free.end == self.free_map().top() {
            self.free_map().set_top(taken.end);
        } else if taken.end < free.end {
            self.add_hole(Span { start: taken.end, end: free.end });
        }
        taken
    }

    fn add_hole(&mut self, hole: Span) {
        let mean_record = self.header.record_bytes / self.header.keys.max(1);
        let least = (mean_record / CRUMB).clamp(LEAST_LISTED_BYTES, ALWAYS_LISTED_BYTES);
        self.free_map().add_hole(hole, hole.size() >= least);
    }
}
