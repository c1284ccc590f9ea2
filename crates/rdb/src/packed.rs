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

use std::io::Read;

use crate::error::{RdbError, RdbResult};
use crate::format::Container;
use crate::input::{Input, OpenString};

const MALFORMED: RdbError = RdbError::Malformed("a packed collection is not well formed");
const END: u8 = 0xff;
/// The count in the header of a ziplist or a listpack that has too many items for it.
const UNKNOWN_COUNT: usize = 0xffff;

/// A cursor over the items of a packed collection. Integers come out in decimal. It reads the input as it
/// goes, since a short string may expand to hundreds of megabytes.
pub struct PackedItems {
    container: Container,
    string: OpenString,
    /// The size of the marker at the end.
    end_bytes: usize,
    /// How many more items the header promises, if it says.
    remaining: Option<usize>,
    /// The size of each integer of an intset.
    width: usize,
}

impl PackedItems {
    pub fn new(container: Container, input: &mut Input<impl Read>) -> RdbResult<Self> {
        let (string, end_bytes) =
            (input.begin_string()?, usize::from(!matches!(container, Container::Intset)));
        let size_bytes = string.remaining_bytes();
        let mut items = Self { container, string, end_bytes, remaining: None, width: 0 };
        let first_word = items.unsigned(4, input)?;
        if let Container::Intset = container {
            (items.width, items.remaining) = (first_word, Some(items.unsigned(4, input)?));
            return if matches!(items.width, 2 | 4 | 8) { Ok(items) } else { Err(MALFORMED) };
        }
        if let Container::Ziplist = container {
            items.take(4, input)?;
        }
        items.remaining = Some(items.unsigned(2, input)?).filter(|count| *count != UNKNOWN_COUNT);
        if first_word == size_bytes { Ok(items) } else { Err(MALFORMED) }
    }

    pub fn has_ended(&mut self, input: &mut Input<impl Read>) -> RdbResult<bool> {
        let has_ended = self.item_bytes() == 0;
        // The marker is only looked at, so that this may be asked again.
        if has_ended && self.string.peek(self.end_bytes, input)?.iter().any(|&it| it != END) {
            return Err(MALFORMED);
        }
        match self.remaining {
            Some(remaining) if has_ended != (remaining == 0) => Err(MALFORMED),
            _ => Ok(has_ended),
        }
    }

    pub fn item(&mut self, input: &mut Input<impl Read>) -> RdbResult<Vec<u8>> {
        if let Some(remaining) = &mut self.remaining {
            *remaining = remaining.checked_sub(1).ok_or(MALFORMED)?;
        }
        match self.container {
            Container::Intset => self.integer(self.width, input),
            Container::Ziplist => self.ziplist_item(input),
            Container::Listpack => self.listpack_item(input),
        }
    }

    fn ziplist_item(&mut self, input: &mut Input<impl Read>) -> RdbResult<Vec<u8>> {
        if self.unsigned(1, input)? == 0xfe {
            self.take(4, input)?;
        }
        let tag = self.unsigned(1, input)?;
        let length = match tag {
            0x00..0x40 => tag,
            0x40..0x80 => (tag & 0x3f) << 8 | self.unsigned(1, input)?,
            0x80 => (self.unsigned(4, input)? as u32).swap_bytes() as usize,
            0xc0 => return self.integer(2, input),
            0xd0 => return self.integer(4, input),
            0xe0 => return self.integer(8, input),
            0xf0 => return self.integer(3, input),
            0xfe => return self.integer(1, input),
            0xf1..0xfe => return Ok(decimal(tag as i64 - 0xf1)),
            _ => return Err(MALFORMED),
        };
        self.text(length, input)
    }

    fn listpack_item(&mut self, input: &mut Input<impl Read>) -> RdbResult<Vec<u8>> {
        let (start, tag) = (self.item_bytes(), self.unsigned(1, input)?);
        let item = match tag {
            0x00..0x80 => decimal(tag as i64),
            0x80..0xc0 => self.text(tag & 0x3f, input)?,
            0xc0..0xe0 => decimal(sign_extend((tag & 0x1f) << 8 | self.unsigned(1, input)?, 13)),
            0xe0..0xf0 => {
                let length = (tag & 0x0f) << 8 | self.unsigned(1, input)?;
                self.text(length, input)?
            }
            0xf0 => self.unsigned(4, input).and_then(|length| self.text(length, input))?,
            0xf1..=0xf3 => self.integer(tag - 0xf1 + 2, input)?,
            0xf4 => self.integer(8, input)?,
            _ => return Err(MALFORMED),
        };
        // Each byte of the size has seven bits of it. Redis begins a few sizes, such as 16,383, with a
        // needless zero, and Valkey 9 does not.
        let size_bytes = (start - self.item_bytes()).ilog2() as usize / 7 + 1;
        let has_zero = self.string.peek(self.end_bytes, input)? == [0];
        self.take(size_bytes + usize::from(has_zero), input)?;
        Ok(item)
    }

    fn integer(&mut self, width: usize, input: &mut Input<impl Read>) -> RdbResult<Vec<u8>> {
        Ok(decimal(sign_extend(self.unsigned(width, input)?, 8 * width)))
    }

    /// A little-endian integer of up to eight bytes.
    fn unsigned(&mut self, width: usize, input: &mut Input<impl Read>) -> RdbResult<usize> {
        Ok(self.take(width, input)?.iter().rev().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
    }

    fn take(&mut self, count: usize, input: &mut Input<impl Read>) -> RdbResult<&[u8]> {
        if count <= self.item_bytes() { self.string.take(count, input) } else { Err(MALFORMED) }
    }

    fn text(&mut self, length: usize, input: &mut Input<impl Read>) -> RdbResult<Vec<u8>> {
        if length <= self.item_bytes() {
            self.string.take_string(length, input)
        } else {
            Err(MALFORMED)
        }
    }

    /// The size of the items that are left.
    fn item_bytes(&self) -> usize {
        self.string.remaining_bytes().saturating_sub(self.end_bytes)
    }
}

fn sign_extend(number: usize, bits: usize) -> i64 {
    (number as i64) << (64 - bits) >> (64 - bits)
}

fn decimal(number: i64) -> Vec<u8> {
    number.to_string().into_bytes()
}
