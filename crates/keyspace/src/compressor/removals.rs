//! The marks that let a member leave a compressed collection without room.
//!
//! What is left of a collection may compress to more than the whole did, and a full lane has no room
//! for that. So a compressed collection begins with one bit for each member. A removal that would
//! enlarge the record sets the member's bit instead, and expansion leaves such members out.
//!
//! ```text
//! | 1 marks of members 0 to 6 | 1 marks of 7 to 13 | 0 the last marks | compressed pairs |
//! ```

use crate::packed::{pairs, placed_pairs};

const MARKS_PER_BYTE: usize = 7;
const MORE_FOLLOW: u8 = 1 << MARKS_PER_BYTE;

/// The bytes that the marks of so many members take.
pub fn bytes_for(members: usize) -> usize {
    members.div_ceil(MARKS_PER_BYTE).max(1)
}

/// Appends so many bytes of marks, of which none is set. There may be more than the members need.
pub fn write_unmarked(bytes: usize, out: &mut Vec<u8>) {
    out.extend(std::iter::repeat_n(MORE_FOLLOW, bytes - 1).chain([0]));
}

/// The marks of a stored collection, and its compressed pairs.
#[inline]
pub fn split(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(stored.split_at(stored.iter().position(|byte| byte & MORE_FOLLOW == 0)? + 1))
}

#[inline]
pub fn any_marked(marks: &[u8]) -> bool {
    marks.iter().any(|byte| byte & !MORE_FOLLOW != 0)
}

/// Marks each member of `run` that is not in `remainder`, which has the others in the same order.
pub fn mark_missing(marks: &mut [u8], run: &[u8], remainder: &[u8]) {
    let mut kept = pairs(remainder).peekable();
    for (rank, pair) in pairs(run).enumerate() {
        if kept.next_if(|kept| kept.key == pair.key).is_none() {
            marks[rank / MARKS_PER_BYTE] |= 1 << (rank % MARKS_PER_BYTE);
        }
    }
    assert!(kept.next().is_none(), "a removal leaves the other members in their order");
}

/// Moves the unmarked members to the front of `run`, and returns their length.
#[cold]
pub fn drop_marked(marks: &[u8], run: &mut [u8]) -> usize {
    let is_kept = |rank: usize| marks[rank / MARKS_PER_BYTE] >> (rank % MARKS_PER_BYTE) & 1 == 0;
    let places = placed_pairs(run).enumerate().filter(|&(rank, _)| is_kept(rank));
    let mut length = 0;
    for place in places.map(|(_, (place, _))| place).collect::<Vec<_>>() {
        run.copy_within(place.clone(), length);
        length += place.len();
    }
    length
}
