//! Lists of holes by size, threaded through the holes themselves.

use super::Heap;
use crate::Halt;
use crate::block::{Block, Hole, Links, Span};
use crate::header::HEADS;

/// How many lists there are.
pub const CLASSES: u32 = 128;

/// How many holes a search reads and turns down before it gives up on a class.
const PROBES: usize = 4;

/// A hole under this share of the mean record is not listed. Linking it would touch other pages
/// for bytes that are seldom wanted, and it is still won back when a neighbour goes.
const CRUMB: u32 = 8;
/// A hole this large is listed however large the records are.
const ALWAYS_LISTED_BYTES: u32 = 128;

/// Sixteen classes to a doubling where most records are, and fewer on either side.
fn class_of(size: u32) -> u32 {
    let step = |bits: u32| (size.ilog2() << bits) + (size >> (size.ilog2() - bits)) % (1 << bits);
    match size {
        0..64 => size.saturating_sub(16) / 4,
        64..4096 => 12 + step(4) - 6 * 16,
        _ => (108 + step(1) - 12 * 2).min(CLASSES - 1),
    }
}

impl Heap<'_> {
    /// The hole that ends at `end`.
    pub fn hole(&self, end: u32) -> Result<Hole, Halt> {
        let Block::Hole(hole) = self.block(end)? else { panic!("no hole ends at {end}") };
        Ok(hole)
    }

    pub fn hole_starting(&self, start: u32) -> Result<Hole, Halt> {
        let [tag] = self.array(start)?;
        match Hole::tiny_size(tag) {
            Some(size) => Ok(Hole { span: Span::starting(start, size), links: None }),
            None => self.hole(start + self.word(start + 1)?),
        }
    }

    /// Nearly the smallest hole that has `size` bytes and `suits`. It reads only a few, and so may
    /// miss one.
    pub fn find_hole(&self, size: u32, suits: impl Fn(Span) -> bool) -> Result<Option<Hole>, Halt> {
        let mut classes = self.stocked() & u128::MAX << class_of(size);
        while classes != 0 {
            let mut end = self.first_hole(classes.trailing_zeros())?;
            for _ in 0..PROBES {
                let hole = self.hole(end)?;
                if hole.span.size() >= size && suits(hole.span) {
                    return Ok(Some(hole));
                }
                end = hole.links.expect("it is in a list").next;
                if end == 0 {
                    break;
                }
            }
            classes &= classes - 1;
        }
        Ok(None)
    }

    /// The end of the first hole of `class`, or zero.
    pub fn first_hole(&self, class: u32) -> Result<u32, Halt> {
        if self.stocked() >> class & 1 == 0 { Ok(0) } else { self.word(HEADS + 4 * class) }
    }

    /// The list that `hole` belongs in.
    pub fn class(hole: Hole) -> u32 {
        class_of(hole.span.size())
    }

    pub(super) fn add_hole(&mut self, span: Span) -> Result<(), Halt> {
        let mut hole = Hole { span, links: None };
        if self.is_worth_listing(span.size()) {
            let next = self.first_hole(Self::class(hole))?;
            if next != 0 {
                self.set_word(next - Hole::PREVIOUS, span.end)?;
            }
            self.set_first_hole(Self::class(hole), span.end)?;
            hole.links = Some(Links { previous: 0, next });
        }
        self.header.hole_bytes += span.size();
        let [first, last] = hole.encode();
        self.memory.write(span.start, &first)?;
        self.memory.write(span.end - last.len() as u32, &last)
    }

    pub(super) fn remove_hole(&mut self, hole: Hole) -> Result<(), Halt> {
        self.header.hole_bytes -= hole.span.size();
        let Some(Links { previous, next }) = hole.links else { return Ok(()) };
        if self.first_hole(Self::class(hole))? == hole.span.end {
            return self.set_first_hole(Self::class(hole), next);
        }
        self.set_word(previous - Hole::NEXT, next)?;
        if next == 0 { Ok(()) } else { self.set_word(next - Hole::PREVIOUS, previous) }
    }

    fn is_worth_listing(&self, size: u32) -> bool {
        let mean_record = self.header.record_bytes / self.header.keys.max(1);
        size >= (mean_record / CRUMB).clamp(Hole::LEAST_LISTED_BYTES, ALWAYS_LISTED_BYTES)
    }

    fn set_first_hole(&mut self, class: u32, end: u32) -> Result<(), Halt> {
        let others = self.stocked() & !(1 << class);
        self.header.stocked_classes = (others | u128::from(end != 0) << class).to_le_bytes();
        if end == 0 { Ok(()) } else { self.set_word(HEADS + 4 * class, end) }
    }

    fn stocked(&self) -> u128 {
        u128::from_le_bytes(self.header.stocked_classes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_rise_with_size_and_none_is_skipped() {
        for size in 1..1 << 22 {
            assert!(matches!(class_of(size + 1) - class_of(size), 0 | 1), "at {size}");
        }
        assert_eq!((class_of(1), class_of(1 << 22), class_of(u32::MAX)), (0, 127, 127));
    }
}
