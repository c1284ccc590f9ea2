//! The three ways in which Redis packs a small collection into one string.
//!
//! ```text
//! intset     | width: 4 | count: 4 | integer | ...
//! ziplist    | size: 4 | offset of the last: 4 | count: 2 | previous size, tag, data | ... | 255
//! listpack   | size: 4 | count: 2 | tag, data, own size | ... | 255
//! ```
//!
//! The sizes beside each item serve to walk backwards. They are passed over, since no item is kept in
//! its packed form.

use crate::error::{RdbError, RdbResult};
use crate::format::Container;

const MALFORMED: RdbError = RdbError::Malformed("a packed collection is not well formed");
const END: u8 = 0xff;
/// The count in the header of a ziplist or a listpack that has too many items for it.
const UNKNOWN_COUNT: usize = 0xffff;

/// A cursor over the items of a packed collection. Integers come out in decimal.
pub struct PackedItems {
    container: Container,
    bytes: Vec<u8>,
    offset: usize,
    /// How many more items the header promises, if it says.
    remaining: Option<usize>,
    /// The size of each integer of an intset.
    width: usize,
}

impl PackedItems {
    pub fn new(container: Container, bytes: Vec<u8>) -> RdbResult<Self> {
        let mut items = Self { container, bytes, offset: 0, remaining: None, width: 0 };
        let first_word = items.unsigned(4)?;
        if let Container::Intset = container {
            (items.width, items.remaining) = (first_word, Some(items.unsigned(4)?));
            return if matches!(items.width, 2 | 4 | 8) { Ok(items) } else { Err(MALFORMED) };
        }
        if let Container::Ziplist = container {
            items.take(4)?;
        }
        items.remaining = Some(items.unsigned(2)?).filter(|count| *count != UNKNOWN_COUNT);
        let is_whole = first_word == items.bytes.len() && items.bytes.pop() == Some(END);
        if is_whole { Ok(items) } else { Err(MALFORMED) }
    }

    pub fn has_ended(&self) -> RdbResult<bool> {
        let has_ended = self.offset == self.bytes.len();
        match self.remaining {
            Some(remaining) if has_ended != (remaining == 0) => Err(MALFORMED),
            _ => Ok(has_ended),
        }
    }

    pub fn item(&mut self) -> RdbResult<Vec<u8>> {
        if let Some(remaining) = &mut self.remaining {
            *remaining = remaining.checked_sub(1).ok_or(MALFORMED)?;
        }
        match self.container {
            Container::Intset => self.integer(self.width),
            Container::Ziplist => self.ziplist_item(),
            Container::Listpack => self.listpack_item(),
        }
    }

    fn ziplist_item(&mut self) -> RdbResult<Vec<u8>> {
        if self.unsigned(1)? == 0xfe {
            self.take(4)?;
        }
        let tag = self.unsigned(1)?;
        let length = match tag {
            0x00..0x40 => tag,
            0x40..0x80 => (tag & 0x3f) << 8 | self.unsigned(1)?,
            0x80 => (self.unsigned(4)? as u32).swap_bytes() as usize,
            0xc0 => return self.integer(2),
            0xd0 => return self.integer(4),
            0xe0 => return self.integer(8),
            0xf0 => return self.integer(3),
            0xfe => return self.integer(1),
            0xf1..0xfe => return Ok(decimal(tag as i64 - 0xf1)),
            _ => return Err(MALFORMED),
        };
        Ok(self.take(length)?.to_vec())
    }

    fn listpack_item(&mut self) -> RdbResult<Vec<u8>> {
        let (start, tag) = (self.offset, self.unsigned(1)?);
        let item = match tag {
            0x00..0x80 => decimal(tag as i64),
            0x80..0xc0 => self.take(tag & 0x3f)?.to_vec(),
            0xc0..0xe0 => decimal(sign_extend((tag & 0x1f) << 8 | self.unsigned(1)?, 13)),
            0xe0..0xf0 => {
                let length = (tag & 0x0f) << 8 | self.unsigned(1)?;
                self.take(length)?.to_vec()
            }
            0xf0 => self.unsigned(4).and_then(|length| self.take(length))?.to_vec(),
            0xf1..=0xf3 => self.integer(tag - 0xf1 + 2)?,
            0xf4 => self.integer(8)?,
            _ => return Err(MALFORMED),
        };
        // Each byte of the size has seven bits of it. Redis begins a few sizes, such as 16,383, with a
        // needless zero, and Valkey 9 does not.
        let size_bytes = (self.offset - start).ilog2() as usize / 7 + 1;
        self.take(size_bytes + usize::from(self.bytes.get(self.offset) == Some(&0)))?;
        Ok(item)
    }

    fn integer(&mut self, width: usize) -> RdbResult<Vec<u8>> {
        Ok(decimal(sign_extend(self.unsigned(width)?, 8 * width)))
    }

    /// A little-endian integer of up to eight bytes.
    fn unsigned(&mut self, width: usize) -> RdbResult<usize> {
        Ok(self.take(width)?.iter().rev().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
    }

    fn take(&mut self, count: usize) -> RdbResult<&[u8]> {
        let bytes = self.bytes.get(self.offset..self.offset + count).ok_or(MALFORMED)?;
        self.offset += count;
        Ok(bytes)
    }
}

fn sign_extend(number: usize, bits: usize) -> i64 {
    (number as i64) << (64 - bits) >> (64 - bits)
}

fn decimal(number: i64) -> Vec<u8> {
    number.to_string().into_bytes()
}
