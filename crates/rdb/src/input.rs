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
/// An [`OpenString`] reads this much at a time. That may expand to 88 times as much.
const READ_BYTES: usize = 4 << 10;
const UNEXPANDABLE: RdbError = RdbError::Malformed("a compressed string does not expand");

/// A string that is read, and expanded, only as far as its bytes are taken.
#[derive(Default)]
pub struct OpenString {
    /// How much of the string the input still has, and what that stands for.
    unread_bytes: usize,
    missing_bytes: usize,
    /// What has been read and not yet expanded, if the string is compressed.
    compressed: Option<Vec<u8>>,
    /// The bytes at hand, of which those before `offset` have been taken.
    bytes: Vec<u8>,
    offset: usize,
}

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

    /// Goes on with another source, within what is left of the limits.
    pub fn with_source<S>(self, source: S) -> Input<S> {
        let Self { max_string_bytes, expandable_bytes, kept_bytes, .. } = self;
        Input { source, max_string_bytes, expandable_bytes, kept_bytes }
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
        let mut string = self.begin_string()?;
        let kept_bytes = string.remaining_bytes().min(self.kept_bytes);
        let bytes = match string.compressed.is_none() && string.bytes.is_empty() {
            true => {
                string.unread_bytes -= kept_bytes;
                self.bytes(kept_bytes as u64)?
            }
            false => string.take(kept_bytes, self)?.to_vec(),
        };
        if string.unread_bytes > 0 {
            self.skip_bytes(string.unread_bytes as u64)?;
        }
        Ok(bytes)
    }

    /// Reads a string's header. All its bytes must be taken before anything else is read.
    pub fn begin_string(&mut self) -> RdbResult<OpenString> {
        let integer: i32 = match self.byte()? {
            0xc0 => i8::from_le_bytes(self.array()?).into(),
            0xc1 => i16::from_le_bytes(self.array()?).into(),
            0xc2 => i32::from_le_bytes(self.array()?),
            0xc3 => {
                let (compressed_length, length) = (self.length()?, self.length()?);
                let missing_bytes = self.checked_length(length)?;
                let left = self.expandable_bytes.checked_sub(missing_bytes);
                self.expandable_bytes =
                    left.ok_or(RdbError::StringTooLong(self.max_string_bytes))?;
                let (unread_bytes, compressed) =
                    (self.checked_length(compressed_length)?, Some(Vec::new()));
                if missing_bytes == 0 && unread_bytes > 0 {
                    return Err(UNEXPANDABLE);
                }
                return Ok(OpenString {
                    unread_bytes,
                    missing_bytes,
                    compressed,
                    ..OpenString::default()
                });
            }
            first => {
                let length = self.finish_length(first).and_then(|it| self.checked_length(it))?;
                return Ok(OpenString {
                    unread_bytes: length,
                    missing_bytes: length,
                    ..OpenString::default()
                });
            }
        };
        Ok(OpenString { bytes: integer.to_string().into_bytes(), ..OpenString::default() })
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

impl OpenString {
    pub fn remaining_bytes(&self) -> usize {
        self.bytes.len() - self.offset + self.missing_bytes
    }

    /// The next `count` bytes, which are no more than remain. They are left to be taken.
    pub fn peek(&mut self, count: usize, input: &mut Input<impl Read>) -> RdbResult<&[u8]> {
        while self.bytes.len() - self.offset < count {
            self.read_more(input)?;
        }
        Ok(&self.bytes[self.offset..][..count])
    }

    pub fn take(&mut self, count: usize, input: &mut Input<impl Read>) -> RdbResult<&[u8]> {
        self.peek(count, input)?;
        self.offset += count;
        Ok(&self.bytes[self.offset - count..self.offset])
    }

    /// Takes a string that lies within this one, and cuts it short as [`Input::string`] would.
    pub fn take_string(
        &mut self,
        length: usize,
        input: &mut Input<impl Read>,
    ) -> RdbResult<Vec<u8>> {
        let start = self.take(length.min(input.kept_bytes), input)?.to_vec();
        for skipped in (start.len()..length).step_by(READ_BYTES) {
            self.take(READ_BYTES.min(length - skipped), input)?;
        }
        Ok(start)
    }

    fn read_more(&mut self, input: &mut Input<impl Read>) -> RdbResult<()> {
        let forgotten = self.offset.saturating_sub(lzf::WINDOW_BYTES);
        self.bytes.drain(..forgotten);
        self.offset -= forgotten;
        let (read, before) =
            (input.bytes(self.unread_bytes.min(READ_BYTES) as u64)?, self.bytes.len());
        self.unread_bytes -= read.len();
        match &mut self.compressed {
            Some(compressed) => {
                compressed.extend(read);
                let expanded = lzf::expand(compressed, &mut self.bytes).ok_or(UNEXPANDABLE)?;
                compressed.drain(..expanded);
            }
            None => self.bytes.extend(read),
        }
        self.missing_bytes =
            self.missing_bytes.checked_sub(self.bytes.len() - before).ok_or(UNEXPANDABLE)?;
        let is_all_used =
            self.unread_bytes == 0 && self.compressed.as_ref().is_none_or(Vec::is_empty);
        let is_sound = if self.missing_bytes == 0 { is_all_used } else { self.unread_bytes > 0 };
        if is_sound { Ok(()) } else { Err(UNEXPANDABLE) }
    }
}
