//! Reads the lengths and strings of which everything else is made.
//!
//! ```text
//! 00xxxxxx            a length of 6 bits        11000000    a string that is an integer of 1 byte,
//! 01xxxxxx xxxxxxxx   of 14 bits                11000001    of 2 bytes,
//! 10000000            4 bytes follow            11000010    of 4 bytes
//! 10000001            8 bytes follow            11000011    a compressed string
//! ```

use std::io::{self, Read};

use crate::error::{RdbError, RdbResult};
use crate::lzf;

/// The most memory that is reserved on the word of a length, before its bytes have been seen.
const MAX_RESERVED_BYTES: usize = 64 << 10;

pub struct Input<R> {
    pub source: R,
    max_string_bytes: usize,
    /// What the compressed strings that are yet to come may expand to, in all.
    expandable_bytes: usize,
    /// How much of a string [`Self::string`] gives.
    kept_bytes: usize,
}

impl<R: Read> Input<R> {
    pub fn new(source: R, max_string_bytes: usize) -> Self {
        Self { source, max_string_bytes, expandable_bytes: usize::MAX, kept_bytes: usize::MAX }
    }

    /// Bounds the time that expanding takes, which the length of the input hardly does.
    pub fn expanding_to_at_most(self, expandable_bytes: usize) -> Self {
        Self { expandable_bytes, ..self }
    }

    /// Has longer strings cut short, so that they take no memory.
    pub fn keeping_at_most(self, kept_bytes: usize) -> Self {
        Self { kept_bytes, ..self }
    }

    pub fn array<const N: usize>(&mut self) -> RdbResult<[u8; N]> {
        let mut bytes = [0; N];
        self.source.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    pub fn byte(&mut self) -> RdbResult<u8> {
        self.array().map(|[byte]| byte)
    }

    /// A Unix time in milliseconds.
    pub fn time_ms(&mut self) -> RdbResult<i64> {
        self.array().map(i64::from_le_bytes)
    }

    pub fn length(&mut self) -> RdbResult<u64> {
        let first = self.byte()?;
        self.finish_length(first)
    }

    pub fn string(&mut self) -> RdbResult<Vec<u8>> {
        self.start_of_string(self.kept_bytes)
    }

    /// A string that holds a whole collection.
    pub fn container(&mut self) -> RdbResult<Vec<u8>> {
        self.start_of_string(usize::MAX)
    }

    fn start_of_string(&mut self, kept_bytes: usize) -> RdbResult<Vec<u8>> {
        let integer: i32 = match self.byte()? {
            0xc0 => i8::from_le_bytes(self.array()?).into(),
            0xc1 => i16::from_le_bytes(self.array()?).into(),
            0xc2 => i32::from_le_bytes(self.array()?),
            0xc3 => {
                let (compressed_length, length) = (self.length()?, self.length()?);
                let length = self.checked_length(length)?;
                let left = self.expandable_bytes.checked_sub(length);
                self.expandable_bytes =
                    left.ok_or(RdbError::StringTooLong(self.max_string_bytes))?;
                return lzf::expand(&self.bytes(compressed_length)?, length, kept_bytes)
                    .ok_or(RdbError::Malformed("a compressed string does not expand"));
            }
            first => {
                let length = self.finish_length(first).and_then(|it| self.checked_length(it))?;
                let start = self.bytes(length.min(kept_bytes) as u64)?;
                if length > kept_bytes {
                    self.skip_bytes((length - kept_bytes) as u64)?;
                }
                return Ok(start);
            }
        };
        Ok(integer.to_string().into_bytes())
    }

    pub fn bytes(&mut self, length: u64) -> RdbResult<Vec<u8>> {
        let (length, mut bytes) = (self.checked_length(length)?, Vec::new());
        while bytes.len() < length {
            let start = bytes.len();
            bytes.resize(length.min(start + MAX_RESERVED_BYTES), 0);
            self.source.read_exact(&mut bytes[start..])?;
        }
        Ok(bytes)
    }

    pub fn skip_bytes(&mut self, count: u64) -> RdbResult<()> {
        let skipped = io::copy(&mut self.source.by_ref().take(count), &mut io::sink())?;
        if skipped == count { Ok(()) } else { Err(RdbError::Truncated) }
    }

    pub fn skip_lengths(&mut self, count: u64) -> RdbResult<()> {
        (0..count).try_for_each(|_| self.length().map(drop))
    }

    /// Reads a count, and then that many items. Each takes a byte at least, so the loop ends with the input.
    pub fn for_each(&mut self, mut item: impl FnMut(&mut Self) -> RdbResult<()>) -> RdbResult<()> {
        (0..self.length()?).try_for_each(|_| item(self))
    }

    pub fn skip_string(&mut self) -> RdbResult<()> {
        self.string().map(drop)
    }

    fn finish_length(&mut self, first: u8) -> RdbResult<u64> {
        match first {
            0x00..0x40 => Ok(first.into()),
            0x40..0x80 => Ok(u16::from_be_bytes([first & 0x3f, self.byte()?]).into()),
            0x80 => Ok(u32::from_be_bytes(self.array()?).into()),
            0x81 => Ok(u64::from_be_bytes(self.array()?)),
            _ => Err(RdbError::Malformed("a length has an unknown encoding")),
        }
    }

    fn checked_length(&self, length: u64) -> RdbResult<usize> {
        let length = usize::try_from(length).ok().filter(|it| *it <= self.max_string_bytes);
        length.ok_or(RdbError::StringTooLong(self.max_string_bytes))
    }
}
