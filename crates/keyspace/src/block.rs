//! The blocks that tile the heap. They have no alignment and no padding.
//!
//! A block is described by its *last* bytes and is known by where it ends. So the heap reads from
//! the top down, which is the order in which compaction wants it.
//!
//! ```text
//! record      | value | key | expiry: 0, 6 or 8 | lengths: 2 or 4 | tag |
//! piece       | part of the index               | number: 4       | tag |
//! hole        | tag | size: 4 | ... | previous: 4 | next: 4 | size: 4 | tag |
//! tiny hole   | tag | ... | tag |
//!
//! tag's bits  7 6       5            4         3       2 1 0
//! record      1 hash    hole above   expires   long    more bits of the lengths
//! piece       0 0       hole above   0         0       0 level
//! hole        0 1       listed       the size, if tiny
//! ```

use arrayvec::ArrayVec;

use crate::index::{Level, Piece};
use crate::{Entry, Kind, MAX_KEY_BYTES};

/// Set in the tag of a block in use when a hole comes next, whose first bytes then tell its size.
pub const HOLE_ABOVE: u8 = 1 << 5;

const RECORD: u8 = 1 << 7;
const HASH: u8 = 1 << 6;
const EXPIRES: u8 = 1 << 4;
const LONG: u8 = 1 << 3;
const HOLE: u8 = 1 << 6;
const LISTED: u8 = 1 << 5;
const TINY_SIZE: u8 = LISTED - 1;

/// How many of a block's last bytes are enough to describe it.
pub const TRAILER_BYTES: usize = 16;

/// The bytes from `start` up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    pub fn starting(start: u32, size: u32) -> Self {
        Self { start, end: start + size }
    }

    pub fn ending(end: u32, size: u32) -> Self {
        Self { start: end - size, end }
    }

    pub fn size(self) -> u32 {
        self.end - self.start
    }
}

/// Where a block that is in use lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub span: Span,
    pub hole_above: bool,
}

impl Place {
    /// `tag`, as it should be in this place.
    pub fn stamp(self, tag: u8) -> u8 {
        if self.hole_above { tag | HOLE_ABOVE } else { tag & !HOLE_ABOVE }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Block {
    Hole(Hole),
    Used(Used),
}

#[derive(Clone, Copy, Debug)]
pub struct Used {
    pub place: Place,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Record(Shape),
    Piece(Piece),
}

impl Block {
    /// The block that ends at `end` with `trailer`.
    #[inline]
    pub fn decode(end: u32, trailer: [u8; TRAILER_BYTES]) -> Self {
        let tag = trailer[TRAILER_BYTES - 1];
        let mut bits = Backwards(u128::from_le_bytes(trailer));
        let (content, size) = if tag & RECORD != 0 {
            let shape = Shape::decode(tag, bits);
            (Content::Record(shape), shape.size())
        } else if tag & HOLE != 0 {
            return Self::Hole(Hole::decode(end, tag, bits));
        } else {
            let level = Level::ALL[bits.take(8) as usize % Level::ALL.len()];
            (Content::Piece(Piece { level, number: bits.take(32) as u32 }), level.size())
        };
        let place = Place { span: Span::ending(end, size), hole_above: tag & HOLE_ABOVE != 0 };
        Self::Used(Used { place, content })
    }

    /// This block, which a slot of the index led to.
    #[inline]
    pub fn record(self) -> Record {
        match self {
            Self::Used(Used { place, content: Content::Record(shape) }) => Record { place, shape },
            other => panic!("the index leads to {other:?}"),
        }
    }
}

/// The bits of a trailer, taken from the tag backwards.
struct Backwards(u128);

impl Backwards {
    fn take(&mut self, bits: u32) -> u64 {
        let taken = self.0 >> (u128::BITS - bits);
        self.0 <<= bits;
        taken as u64
    }
}

/// All of a record but the bytes of its key and value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub kind: Kind,
    pub key_bytes: u32,
    pub value_bytes: u32,
    pub expires_at_ms: Option<u64>,
}

impl Shape {
    pub fn of(key: &[u8], entry: Entry<'_>) -> Self {
        let (key_bytes, value_bytes) = (key.len() as u32, entry.value.len() as u32);
        Self { kind: entry.kind, key_bytes, value_bytes, expires_at_ms: entry.expires_at_ms }
    }

    pub fn raw_bytes(self) -> u32 {
        self.key_bytes + self.value_bytes
    }

    pub fn size(self) -> u32 {
        self.raw_bytes() + self.expiry_bytes() + if self.is_long() { 5 } else { 3 }
    }

    pub fn has_expired(self, now_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|at_ms| now_ms > at_ms)
    }

    /// Six bytes of milliseconds last beyond the year 10000.
    fn expiry_bytes(self) -> u32 {
        self.expires_at_ms.map_or(0, |at_ms| if at_ms < 1 << 48 { 6 } else { 8 })
    }

    /// The short form has 6 bits for the key's length and 13 for the value's. The long form has
    /// one bit to widen the expiry, then 12 and 22.
    fn is_long(self) -> bool {
        self.key_bytes >= 1 << 6 || self.value_bytes >= 1 << 13 || self.expiry_bytes() == 8
    }

    /// All that follows the value.
    pub fn encode(self, key: &[u8], place: Place) -> ArrayVec<u8, { MAX_KEY_BYTES + 13 }> {
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        let tag = place.stamp(RECORD)
            | flag(HASH, self.kind == Kind::Hash)
            | flag(EXPIRES, self.expires_at_ms.is_some())
            | flag(LONG, self.is_long());
        let (tag, key_bytes) = (u64::from(tag), u64::from(self.key_bytes));
        let (bits, width) = if self.is_long() {
            (tag << 32 | u64::from(self.expiry_bytes() == 8) << 34 | key_bytes << 22, 5)
        } else {
            (tag << 16 | key_bytes << 13, 3)
        };
        let expiry = self.expires_at_ms.unwrap_or(0).to_le_bytes();
        let lengths = (bits | u64::from(self.value_bytes)).to_le_bytes();

        let mut tail = ArrayVec::new();
        for part in [key, &expiry[..self.expiry_bytes() as usize], &lengths[..width]] {
            tail.try_extend_from_slice(part).expect("the key is within the limit");
        }
        tail
    }

    #[inline]
    fn decode(tag: u8, mut bits: Backwards) -> Self {
        bits.take(5);
        let (is_wide, key_bytes, value_bytes) = if tag & LONG == 0 {
            (false, bits.take(6), bits.take(13))
        } else {
            (bits.take(1) == 1, bits.take(12), bits.take(22))
        };
        Self {
            kind: if tag & HASH == 0 { Kind::String } else { Kind::Hash },
            key_bytes: key_bytes as u32,
            value_bytes: value_bytes as u32,
            expires_at_ms: (tag & EXPIRES != 0).then(|| bits.take(if is_wide { 64 } else { 48 })),
        }
    }
}

/// A key and its value, as they lie in the heap.
#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub place: Place,
    pub shape: Shape,
}

impl Record {
    pub fn value(self) -> Span {
        Span::starting(self.place.span.start, self.shape.value_bytes)
    }

    pub fn key(self) -> Span {
        Span::starting(self.value().end, self.shape.key_bytes)
    }
}

/// How many bytes follow the contents of a piece.
pub const PIECE_TRAILER_BYTES: u32 = 5;

/// The last bytes of a piece.
pub fn piece_trailer(piece: Piece, place: Place) -> [u8; PIECE_TRAILER_BYTES as usize] {
    let [a, b, c, d] = piece.number.to_le_bytes();
    [a, b, c, d, place.stamp(piece.level as u8)]
}

/// Free bytes between two blocks that are in use.
#[derive(Clone, Copy, Debug)]
pub struct Hole {
    pub span: Span,
    /// Its neighbours in the list of its class, if it is listed.
    pub links: Option<Links>,
}

/// The ends of two other holes. In the first of a list `previous` is stale, which saves a write
/// whenever the first is taken; in the last `next` is zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Links {
    pub previous: u32,
    pub next: u32,
}

impl Hole {
    /// The size of the smallest hole that has room for links.
    pub const LEAST_LISTED_BYTES: u32 = 18;
    /// How far before a hole's end its `previous` link is.
    pub const PREVIOUS: u32 = 13;
    /// How far before a hole's end its `next` link is.
    pub const NEXT: u32 = 9;

    /// Whether a block that ends with `tag` is a hole.
    pub fn is_tag(tag: u8) -> bool {
        tag & (RECORD | HOLE) == HOLE
    }

    /// The size of a hole with this tag, if it is small enough to be told there.
    pub fn tiny_size(tag: u8) -> Option<u32> {
        (tag & TINY_SIZE != 0).then_some(u32::from(tag & TINY_SIZE))
    }

    /// Its first bytes and its last.
    pub fn encode(self) -> [ArrayVec<u8, TRAILER_BYTES>; 2] {
        let size = self.span.size();
        if size < Self::LEAST_LISTED_BYTES {
            return [(); 2].map(|()| [HOLE | size as u8].into_iter().collect());
        }
        let tag = if self.links.is_some() { HOLE | LISTED } else { HOLE };
        let links = self.links.iter().flat_map(|links| [links.previous, links.next]);
        [
            [tag].into_iter().chain(size.to_le_bytes()).collect(),
            links.chain([size]).flat_map(u32::to_le_bytes).chain([tag]).collect(),
        ]
    }

    fn decode(end: u32, tag: u8, mut bits: Backwards) -> Self {
        bits.take(8);
        let [size, next, previous] = [(); 3].map(|()| bits.take(32) as u32);
        Self {
            span: Span::ending(end, Self::tiny_size(tag).unwrap_or(size)),
            links: (tag & LISTED != 0).then_some(Links { previous, next }),
        }
    }
}
