//! A best-fit heap whose every fact is in the memory that it divides.

mod holes;

pub use holes::CLASSES;

use crate::block::{Block, HOLE_ABOVE, Hole, Place, Record, Span, TRAILER_BYTES, Used};
use crate::header::Header;
use crate::{Halt, Memory};

/// A block whose size changes by no more than this share keeps its start if it can, so that
/// appending to a value or adding a field is a small delta.
const NUDGE: u32 = 16;

/// The heap, for the span of one operation.
pub struct Heap<'t> {
    pub memory: &'t mut dyn Memory,
    /// The working copy, which [`Self::close`] stores.
    pub header: Header,
    stored: Header,
}

/// Which end of some free bytes a block is put at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Low,
    High,
}

/// Bytes that are neither a block nor a hole, with no hole on either side. Whoever has them must
/// pass them to [`Heap::carve`] or [`Heap::abandon`].
#[must_use]
struct Vacancy(Span);

impl<'t> Heap<'t> {
    pub fn open(memory: &'t mut dyn Memory) -> Result<Self, Halt> {
        let header = Header::load(memory)?;
        Ok(Self { memory, header, stored: header })
    }

    pub fn close(&mut self) -> Result<(), Halt> {
        self.header.store(&self.stored, self.memory)
    }

    pub fn bytes(&self, span: Span) -> Result<&[u8], Halt> {
        self.memory.read(span.start, span.size())
    }

    pub fn array<const N: usize>(&self, at: u32) -> Result<[u8; N], Halt> {
        Ok(self.memory.read(at, N as u32)?.try_into().expect("a read is as long as was asked"))
    }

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

    pub fn trailer(&self, end: u32) -> Result<[u8; TRAILER_BYTES], Halt> {
        self.array(end - TRAILER_BYTES as u32)
    }

    pub fn used(&self, end: u32) -> Result<Used, Halt> {
        let Block::Used(used) = self.block(end)? else { panic!("a hole ends at {end}") };
        Ok(used)
    }

    pub fn record(&self, end: u32) -> Result<Record, Halt> {
        self.block(end).map(Block::record)
    }

    /// A place for a new block, which the caller must write. With none, nothing has changed.
    pub fn allocate(&mut self, size: u32) -> Result<Option<Place>, Halt> {
        match self.find_hole(size, |_| true)? {
            Some(hole) => self.occupy(hole, size, Side::Low).map(Some),
            None => self.extend(size),
        }
    }

    pub fn release(&mut self, place: Place) -> Result<(), Halt> {
        let vacancy = self.vacate(place)?;
        self.abandon(vacancy)
    }

    /// A place for a block that replaces `old`. A block that gets no larger needs no room.
    pub fn reallocate(&mut self, old: Place, size: u32) -> Result<Place, Halt> {
        if size == old.span.size() {
            return Ok(old);
        }
        let Vacancy(free) = self.vacate(old)?;
        let is_topmost = free.end == self.header.top;
        if size.abs_diff(old.span.size()) <= size / NUDGE
            && (size <= free.end - old.span.start
                || is_topmost && self.reach(old.span.start, size)?)
        {
            return self.carve(Vacancy(free), Span::starting(old.span.start, size));
        }

        let hole = self.find_hole(size, |_| true)?;
        let is_better = |hole: Hole| is_topmost || hole.span.size() < free.size();
        if size <= free.size() && !hole.is_some_and(is_better) {
            return self.carve(Vacancy(free), Span::starting(free.start, size));
        }
        let Some(hole) = hole else {
            self.abandon(Vacancy(free))?;
            return self.extend(size)?.ok_or(Halt::Full);
        };
        let place = self.occupy(hole, size, Side::Low)?;
        self.abandon(Vacancy(free))?;
        Ok(place)
    }

    /// Moves a block to one side of `hole`, which either has room for it or is its neighbour.
    pub fn relocate(&mut self, old: Place, hole: Hole, side: Side) -> Result<Span, Halt> {
        let mut bytes = self.bytes(old.span)?.to_vec();
        let size = old.span.size();
        let place = if hole.span.end == old.span.start || hole.span.start == old.span.end {
            let vacancy = self.vacate(old)?;
            self.carve_side(vacancy, size, side)?
        } else {
            let place = self.occupy(hole, size, side)?;
            self.release(old)?;
            place
        };
        let tag = bytes.last_mut().expect("a block ends with its tag");
        *tag = place.stamp(*tag);
        self.memory.write(place.span.start, &bytes)?;
        Ok(place.span)
    }

    fn occupy(&mut self, hole: Hole, size: u32, side: Side) -> Result<Place, Halt> {
        self.remove_hole(hole)?;
        self.carve_side(Vacancy(hole.span), size, side)
    }

    fn extend(&mut self, size: u32) -> Result<Option<Place>, Halt> {
        let top = self.header.top;
        if !self.reach(top, size)? {
            return Ok(None);
        }
        self.header.top += size;
        Ok(Some(Place { span: Span::starting(top, size), hole_above: false }))
    }

    /// Makes the memory hold `size` bytes from `start`, if it may grow that far.
    fn reach(&mut self, start: u32, size: u32) -> Result<bool, Halt> {
        let Some(end) = start.checked_add(size) else { return Ok(false) };
        if end <= self.memory.length() {
            return Ok(true);
        }
        match self.memory.resize(end) {
            Ok(()) => Ok(true),
            Err(Halt::Full) => Ok(false),
            Err(halt) => Err(halt),
        }
    }

    /// Takes a block out of use, together with the holes beside it.
    fn vacate(&mut self, place: Place) -> Result<Vacancy, Halt> {
        let mut free = place.span;
        if place.hole_above {
            let above = self.hole_starting(free.end)?;
            self.remove_hole(above)?;
            free.end = above.span.end;
        }
        if let [tag] = self.array(free.start - 1)?
            && Hole::is_tag(tag)
        {
            let below = self.hole(free.start)?;
            self.remove_hole(below)?;
            free.start = below.span.start;
        }
        if free.start < self.header.broom && self.header.broom < free.end {
            self.header.broom = free.end;
        }
        Ok(Vacancy(free))
    }

    fn abandon(&mut self, Vacancy(free): Vacancy) -> Result<(), Halt> {
        let is_topmost = free.end == self.header.top;
        self.mark_below(free.start, !is_topmost)?;
        if !is_topmost {
            return self.add_hole(free);
        }
        self.header.top = free.start;
        self.header.broom = self.header.broom.min(free.start);
        Ok(())
    }

    fn carve_side(&mut self, vacancy: Vacancy, size: u32, side: Side) -> Result<Place, Halt> {
        let taken = match side {
            Side::Low => Span::starting(vacancy.0.start, size),
            Side::High => Span::ending(vacancy.0.end, size),
        };
        self.carve(vacancy, taken)
    }

    /// Makes holes of what `taken` leaves of a vacancy. At the top, it may reach beyond.
    fn carve(&mut self, Vacancy(free): Vacancy, taken: Span) -> Result<Place, Halt> {
        self.mark_below(free.start, free.start < taken.start)?;
        if free.start < taken.start {
            self.add_hole(Span { start: free.start, end: taken.start })?;
        }
        if free.end == self.header.top {
            self.header.top = taken.end;
            self.header.broom = self.header.broom.min(taken.start);
            return Ok(Place { span: taken, hole_above: false });
        }
        if taken.end < free.end {
            self.add_hole(Span { start: taken.end, end: free.end })?;
        }
        Ok(Place { span: taken, hole_above: taken.end < free.end })
    }

    /// Tells the block that ends at `boundary` whether a hole comes next.
    fn mark_below(&mut self, boundary: u32, hole_above: bool) -> Result<(), Halt> {
        let [tag] = self.array(boundary - 1)?;
        if (tag & HOLE_ABOVE != 0) == hole_above {
            return Ok(());
        }
        self.memory.write(boundary - 1, &[tag ^ HOLE_ABOVE])
    }
}
