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

use crate::Geometry;
use crate::delta::{self, Extent, Plane};
use crate::region::publish_word;

const SIDES_OFFSET: usize = 64;

/// The parts of a lane that a delta changes.
pub struct Planes<'a> {
    pub bytes: &'a mut [u8],
    pub checksums: &'a mut [u8],
    /// The file's copy of `checksums`, if those are the process's own.
    pub stored_checksums: Option<&'a mut [u8]>,
}

/// How far a delta has been added. Invariant: `sides[0]` has the old bytes of the block that `word` names.
pub struct RedoCursor<'a> {
    word: &'a mut u64,
    /// The side that the word names, and the other.
    sides: [&'a mut [u8]; 2],
    /// The number of the first of those.
    side: u32,
    delta_id: u32,
}

/// The cursor does not belong to the delta, or to the pages.
#[derive(Debug)]
pub struct WrongCursor;

impl<'a> RedoCursor<'a> {
    /// How much of its file a cursor takes.
    #[inline]
    pub fn file_bytes(geometry: &Geometry) -> usize {
        SIDES_OFFSET + 2 * block_bytes(geometry)
    }

    /// Puts the cursor before a delta. That must come before the delta's commit.
    #[inline]
    pub fn begin(file: &'a mut [u8], delta_id: u32, geometry: &Geometry) -> Self {
        let mut cursor = Self::at_side(file, 0, delta_id, geometry);
        cursor.publish(0);
        cursor
    }

    #[inline(always)]
    fn at_side(file: &'a mut [u8], side: u32, delta_id: u32, geometry: &Geometry) -> Self {
        let (start, sides) = file[..Self::file_bytes(geometry)].split_at_mut(SIDES_OFFSET);
        let (word, _) = u64::mut_from_prefix(start).expect("a mapping is aligned");
        let (first, second) = sides.split_at_mut(block_bytes(geometry));
        let sides = if side == 0 { [first, second] } else { [second, first] };
        Self { word, sides, side, delta_id }
    }

    /// Whether the cursor in `file` is of this delta.
    pub fn is_of(file: &[u8], delta_id: u32) -> bool {
        let word = file.first_chunk().map(|&it| u64::from_le_bytes(it));
        word.is_some_and(|word| word == word_of(word as u32, delta_id))
    }

    /// Saves the old bytes of the block that begins `at` this index of the delta.
    #[inline(always)]
    fn advance(&mut self, at: usize, old: &[u8]) {
        self.side ^= 1;
        self.sides.swap(0, 1);
        delta::copy_short(&mut self.sides[0][..old.len()], old);
        self.publish(at);
    }

    #[inline(always)]
    fn publish(&mut self, at: usize) {
        publish_word(
            self.word.as_mut_bytes(),
            word_of((at as u32) << 1 | self.side, self.delta_id),
        );
    }
}

/// Two sides and the word fit in one of the system's pages, and most values in one block.
#[inline]
fn block_bytes(geometry: &Geometry) -> usize {
    geometry.page_bytes() * 15 / 8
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
        (1, Some(cursor)) => add_from(0, planes, 1, delta, Some(cursor)),
        (_, Some(cursor)) => add_from(0, planes, factor, delta, Some(cursor)),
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
    let (at, side, block_bytes) = (place >> 1, place & 1, block_bytes(geometry));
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
        Some(RedoCursor::at_side(file, side as u32, delta_id, geometry)),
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
    let block_bytes = cursor.as_ref().map_or(usize::MAX, |it| it.sides[0].len());
    for_each_block(
        delta,
        block_bytes,
        #[inline(always)]
        |at, block| {
            if at < first {
                return;
            }
            let (start, length) = (block.offset as usize, block.bytes.len());
            if block.plane == Plane::Bytes {
                return add_block(
                    &mut bytes[start..start + length],
                    factor,
                    block.bytes,
                    &mut cursor,
                    at,
                );
            }
            let target = &mut checksums[start..start + length];
            add_block(target, factor, block.bytes, &mut cursor, at);
            if let Some(stored) = &mut stored_checksums {
                delta::copy_short(&mut stored[start..start + length], target);
            }
        },
    );
}

/// Takes the three steps for the block that begins `at` this index of its delta.
#[inline(always)]
fn add_block(
    target: &mut [u8],
    factor: u8,
    block: &[u8],
    cursor: &mut Option<RedoCursor<'_>>,
    at: usize,
) {
    if let Some(cursor) = cursor {
        cursor.advance(at, target);
    }
    code::mul_add(target, factor, block);
}

/// Cuts the extents of a delta into blocks, and passes each with the index in the delta at which its bytes begin.
#[inline(always)]
fn for_each_block<'d>(
    delta: &'d [u8],
    block_bytes: usize,
    mut visit: impl FnMut(usize, Extent<'d>),
) {
    for mut rest in delta::extents(delta) {
        // Most extents are one word: a pointer or a checksum. With the length known, they stay in a register.
        if let Ok(word) = <&[u8; 4]>::try_from(rest.bytes) {
            visit(word.as_ptr().addr() - delta.as_ptr().addr(), Extent { bytes: word, ..rest });
            continue;
        }
        while !rest.bytes.is_empty() {
            let (bytes, later) = rest.bytes.split_at(rest.bytes.len().min(block_bytes));
            visit(bytes.as_ptr().addr() - delta.as_ptr().addr(), Extent { bytes, ..rest });
            rest = Extent { offset: rest.offset + bytes.len() as u32, bytes: later, ..rest };
        }
    }
}
