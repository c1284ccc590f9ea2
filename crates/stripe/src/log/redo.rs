//! Adds a delta to a lane's pages so that a restart can finish the job.
//!
//! An owner and its parities all do it in this one way. The delta is committed in the lane's log first, with a flag
//! that says *redoing*. An XOR that was half done can be neither finished nor reversed without its old bytes. So
//! each block of the delta takes three steps, in this order:
//!
//! 1. The block's old bytes are saved, on the side that the cursor does not name.
//! 2. One store moves the cursor to that block and that side.
//! 3. The block is added.
//!
//! A restart puts the saved block back, and goes on from the cursor. A node changes one lane at a time, so all its
//! lanes share one cursor. It lies at the start of the file [`undo`](super::undo), whose own use it excludes.
//!
//! ```text
//! 0  | side: 1 bit, where the block begins in the delta: 31 bits | check: u32 |
//! 64 | side 0 | side 1 |
//! ```
//!
//! The check ties the cursor to its delta. The saved block needs no hash, since each of its bytes must be
//! in the page, either as it was or with the delta added (`journal/851`).

use probes::{RarePath, reach};
use zerocopy::{FromBytes, IntoBytes};

use crate::delta::{self, Extent, Plane};
use crate::region::publish_word;
use crate::{Geometry, PageSize};

const SIDES_OFFSET: usize = 64;

/// The parts of a lane that a delta changes.
pub struct Planes<'a> {
    pub bytes: &'a mut [u8],
    pub checksums: &'a mut [u8],
    /// The file's copy of `checksums`, if those are the process's own.
    pub stored_checksums: Option<&'a mut [u8]>,
}

/// How far a delta has been added. Invariant: `side` has the old bytes of the block that `word` names.
pub struct RedoCursor<'a> {
    word: &'a mut u64,
    sides: &'a mut [u8],
    /// The side that the word names.
    side: bool,
    page_size: PageSize,
    delta_id: u32,
}

/// The cursor does not belong to the delta, or to the pages.
#[derive(Debug)]
pub struct WrongCursor;

impl<'a> RedoCursor<'a> {
    /// How much of its file a cursor takes.
    #[inline]
    pub fn file_bytes(geometry: &Geometry) -> usize {
        SIDES_OFFSET + 2 * block_bytes(geometry.page_size())
    }

    /// Puts the cursor before a delta. That must come before the delta's commit.
    #[inline]
    pub fn begin(file: &'a mut [u8], delta_id: u32, geometry: &Geometry) -> Self {
        let mut cursor = Self::at_side(file, false, delta_id, geometry);
        cursor.publish(0);
        cursor
    }

    #[inline(always)]
    fn at_side(file: &'a mut [u8], side: bool, delta_id: u32, geometry: &Geometry) -> Self {
        let (start, sides) = file[..Self::file_bytes(geometry)].split_at_mut(SIDES_OFFSET);
        let (word, _) = u64::mut_from_prefix(start).expect("a mapping is aligned");
        Self { word, sides, side, page_size: geometry.page_size(), delta_id }
    }

    /// The same cursor, in a form whose lengths the compiler knows.
    #[inline(always)]
    fn sized(self) -> Self {
        Self { sides: &mut self.sides[..2 * block_bytes(self.page_size)], ..self }
    }

    /// Whether the cursor in `file` is of this delta.
    pub fn is_of(file: &[u8], delta_id: u32) -> bool {
        let word = file.first_chunk().map(|&it| u64::from_le_bytes(it));
        word.is_some_and(|word| word == word_of(word as u32, delta_id))
    }

    /// Has `copy` save the old bytes of the block that begins `at` this index of the delta.
    #[inline(always)]
    fn advance(&mut self, at: usize, old: &[u8], copy: impl Fn(&mut [u8], &[u8])) {
        self.side = !self.side;
        let start = usize::from(self.side) * block_bytes(self.page_size);
        copy(&mut self.sides[start..start + old.len()], old);
        self.publish(at);
    }

    #[inline(always)]
    fn publish(&mut self, at: usize) {
        publish_word(
            self.word.as_mut_bytes(),
            word_of((at as u32) << 1 | u32::from(self.side), self.delta_id),
        );
    }
}

/// Two sides and the word fit in one of the system's pages, and most values in one block.
#[inline(always)]
fn block_bytes(page_size: PageSize) -> usize {
    page_size.bytes() * 15 / 8
}

#[inline(always)]
fn word_of(place: u32, delta_id: u32) -> u64 {
    // The odd factor spreads a flipped bit of the place over many bits.
    u64::from(place.wrapping_mul(0x9E37_79B1) ^ delta_id) << 32 | u64::from(place)
}

/// Adds `factor` times a delta to the planes, which must have room for it. A lane with no files needs no cursor.
#[inline(never)]
pub fn add(planes: Planes<'_>, factor: u8, delta: &[u8], cursor: Option<RedoCursor<'_>>) {
    // Each arm is compiled by itself, so no block asks again. An owner and a first parity only XOR.
    match (factor, cursor) {
        (1, Some(cursor)) => add_from(0, planes, 1, delta, Some(cursor.sized())),
        (_, Some(cursor)) => add_from(0, planes, factor, delta, Some(cursor.sized())),
        (_, None) => add_from(0, planes, factor, delta, None),
    }
}

/// Finishes a delta that a killed process was adding. The cursor in `file` must be [of](RedoCursor::is_of) it.
pub fn finish(
    planes: Planes<'_>,
    (factor, delta, delta_id): (u8, &[u8], u32),
    file: &mut [u8],
    geometry: &Geometry,
) -> Result<(), WrongCursor> {
    let file = file.get_mut(..RedoCursor::file_bytes(geometry)).ok_or(WrongCursor)?;
    let place = u32::from_le_bytes(file.as_chunks().0[0]) as usize;
    let (at, side, block_bytes) = (place >> 1, place & 1, block_bytes(geometry.page_size()));
    if at > 0 {
        let mut torn = None;
        for_each_block(delta, block_bytes, |start, block| {
            torn = torn.or((start == at).then_some(block))
        });
        let block = torn.ok_or(WrongCursor)?;
        let old = &file[SIDES_OFFSET + side * block_bytes..][..block.bytes.len()];
        let mut new = old.to_vec();
        code::mul_add(&mut new, factor, block.bytes);
        let plane = match block.plane {
            Plane::Bytes => &mut *planes.bytes,
            Plane::Checksums => &mut *planes.checksums,
        };
        let found = &mut plane[block.range().indices()];
        if !(0..old.len()).all(|it| found[it] == old[it] || found[it] == new[it]) {
            return Err(WrongCursor);
        }
        found.copy_from_slice(old);
    }
    reach(RarePath::TornDeltaFinished);
    add_from(
        at,
        planes,
        factor,
        delta,
        Some(RedoCursor::at_side(file, side == 1, delta_id, geometry)),
    );
    Ok(())
}

/// Adds the blocks that begin at index `first` of the delta, or later.
#[inline(always)]
fn add_from(
    first: usize,
    Planes { bytes, checksums, mut stored_checksums }: Planes<'_>,
    factor: u8,
    delta: &[u8],
    mut cursor: Option<RedoCursor<'_>>,
) {
    let block_bytes = cursor.as_ref().map_or(usize::MAX, |it| block_bytes(it.page_size));
    for_each_block(
        delta,
        block_bytes,
        #[inline(always)]
        |at, block| {
            if at < first {
                return;
            }
            let range = block.range().indices();
            let (target, stored) = match block.plane {
                Plane::Bytes => (&mut bytes[range], None),
                Plane::Checksums => (
                    &mut checksums[range.clone()],
                    stored_checksums.as_deref_mut().map(|stored| &mut stored[range]),
                ),
            };
            let (block, cursor) = (Block { at, factor, terms: block.bytes, stored }, &mut cursor);
            // Most blocks are a pointer, some counters or a few checksums, which stay in registers.
            match target.len() {
                4 => block.add_by_ends::<4>(&mut target[..4], cursor),
                5..=8 => block.add_by_ends::<4>(target, cursor),
                9..=16 => block.add_by_ends::<8>(target, cursor),
                17..=32 => block.add_by_ends::<16>(target, cursor),
                _ => block.add(target, cursor, <[u8]>::copy_from_slice, code::mul_add),
            }
        },
    );
}

/// One block of a delta, with all that adding it takes.
struct Block<'b> {
    /// The index in the delta at which it begins.
    at: usize,
    factor: u8,
    terms: &'b [u8],
    /// Where the sum must be stored too.
    stored: Option<&'b mut [u8]>,
}

impl Block<'_> {
    /// Takes the three steps.
    #[inline(always)]
    fn add(
        self,
        target: &mut [u8],
        cursor: &mut Option<RedoCursor<'_>>,
        copy: impl Fn(&mut [u8], &[u8]),
        mul_add: impl FnOnce(&mut [u8], u8, &[u8]),
    ) {
        if let Some(cursor) = cursor {
            cursor.advance(self.at, target, &copy);
        }
        mul_add(target, self.factor, self.terms);
        if let Some(stored) = self.stored {
            copy(stored, target);
        }
    }

    /// The same for a block whose first and last `N` bytes are all.
    #[inline(always)]
    fn add_by_ends<const N: usize>(self, target: &mut [u8], cursor: &mut Option<RedoCursor<'_>>) {
        self.add(
            target,
            cursor,
            delta::copy_ends::<N>,
            #[inline(always)]
            |target, factor, terms| {
                if factor != 1 {
                    return code::mul_add(target, factor, terms);
                }
                let ([low, high], last) =
                    (delta::xor_of_ends::<N>(target, terms), target.len() - N);
                target[..N].copy_from_slice(&low);
                target[last..][..N].copy_from_slice(&high);
            },
        );
    }
}

/// Cuts the extents of a delta into blocks, and passes each with the index in the delta at which its bytes begin.
#[inline(always)]
fn for_each_block<'d>(
    delta: &'d [u8],
    block_bytes: usize,
    mut visit: impl FnMut(usize, Extent<'d>),
) {
    for mut rest in delta::extents(delta) {
        while !rest.bytes.is_empty() {
            let (bytes, later) = rest.bytes.split_at(rest.bytes.len().min(block_bytes));
            visit(bytes.as_ptr().addr() - delta.as_ptr().addr(), Extent { bytes, ..rest });
            rest = Extent { offset: rest.offset + bytes.len() as u32, bytes: later, ..rest };
        }
    }
}
