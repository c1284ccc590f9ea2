//! The blocks of the heap. They have no alignment and no padding.
//!
//! A block is described by its *last* bytes and is known by where it ends. So the heap reads from
//! the top down, which is the order in which compaction wants it.
//!
//! ```text
//! record      | value | key | expiry: 0, 6 or 8 | lengths: 2 or 4 | tag |
//! piece       | part of the index               | number: 4       | tag |
//!
//! tag's bits  7 6      5         4      3 2 1 0
//! record      1 hash   expires   long   more bits of the lengths
//! piece       0 0      0         0      0 0 level
//! ```

use arrayvec::ArrayVec;

use crate::index::{Level, Piece};
use crate::{Entry, Kind, MAX_KEY_BYTES};

const RECORD: u8 = 1 << 7;
const HASH: u8 = 1 << 6;
const EXPIRES: u8 = 1 << 5;
const LONG: u8 = 1 << 4;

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

#[derive(Clone, Copy, Debug)]
pub struct Block {
    pub span: Span,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Record(Shape),
    Piece(Piece),
}

impl Content {
    #[inline]
    pub fn size(self) -> u32 {
        match self {
            Self::Record(shape) => shape.size(),
            Self::Piece(piece) => piece.level.size(),
        }
    }
}

impl Block {
    /// The block that ends at `end` with `trailer`.
    #[inline]
    pub fn decode(end: u32, trailer: [u8; TRAILER_BYTES]) -> Self {
        let content = Self::content(trailer);
        Self { span: Span::ending(end, content.size()), content }
    }

    #[inline]
    pub fn content(trailer: [u8; TRAILER_BYTES]) -> Content {
        let tag = trailer[TRAILER_BYTES - 1];
        let mut bits = Backwards(u128::from_le_bytes(trailer));
        if tag & RECORD != 0 {
            return Content::Record(Shape::decode(tag, bits));
        }
        let level = Level::ALL[bits.take(8) as usize % Level::ALL.len()];
        Content::Piece(Piece { level, number: bits.take(32) as u32 })
    }

    /// This block, which a slot of the index led to.
    #[inline]
    pub fn record(self) -> Record {
        let Content::Record(shape) = self.content else { panic!("the index leads to {self:?}") };
        Record { span: self.span, shape }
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

    /// The short form has 7 bits for the key's length and 13 for the value's. The long form has
    /// one bit to widen the expiry, then 13 and 22.
    fn is_long(self) -> bool {
        self.key_bytes >= 1 << 7 || self.value_bytes >= 1 << 13 || self.expiry_bytes() == 8
    }

    /// All that follows the value.
    pub fn encode(self, key: &[u8]) -> ArrayVec<u8, { MAX_KEY_BYTES + 13 }> {
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        let tag = RECORD
            | flag(HASH, self.kind == Kind::Hash)
            | flag(EXPIRES, self.expires_at_ms.is_some())
            | flag(LONG, self.is_long());
        let (tag, key_bytes) = (u64::from(tag), u64::from(self.key_bytes));
        let (bits, width) = if self.is_long() {
            (tag << 32 | u64::from(self.expiry_bytes() == 8) << 35 | key_bytes << 22, 5)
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
        bits.take(4);
        let (is_wide, key_bytes, value_bytes) = if tag & LONG == 0 {
            (false, bits.take(7), bits.take(13))
        } else {
            (bits.take(1) == 1, bits.take(13), bits.take(22))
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
    pub span: Span,
    pub shape: Shape,
}

impl Record {
    pub fn value(self) -> Span {
        Span::starting(self.span.start, self.shape.value_bytes)
    }

    pub fn key(self) -> Span {
        Span::starting(self.value().end, self.shape.key_bytes)
    }
}

/// How many bytes follow the contents of a piece.
pub const PIECE_TRAILER_BYTES: u32 = 5;

/// The last bytes of a piece.
pub fn piece_trailer(piece: Piece) -> [u8; PIECE_TRAILER_BYTES as usize] {
    let [a, b, c, d] = piece.number.to_le_bytes();
    [a, b, c, d, piece.level as u8]
}
