//! Reading and writing part of a string, at a cost that does not depend on the rest of it.

use std::ops::Range;

use crate::block::{ByteRange, RecordKind};
use crate::entry::{MAX_STRING_BYTES, MAX_VALUE_BYTES};
use crate::key::LookupKey;
use crate::meter::ValueError;
use crate::operations::Keyspace;

/// What [`Keyspace::read_part`] returns.
#[derive(Clone, Copy, Debug, Default)]
pub struct StringPart<'a> {
    /// As much of the range as the string has.
    pub bytes: &'a [u8],
    /// The length of the whole string.
    pub whole_length: usize,
}

impl Keyspace<'_> {
    /// Part of the string in `key`. The pages of its other bytes are not accessed, unless it is
    /// compressed.
    pub fn read_part<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        range: Range<usize>,
    ) -> Result<Option<StringPart<'_>>, ValueError> {
        let Some(record) = self.find_record(key.into())? else {
            return Ok(None);
        };
        match record.meta.kind {
            RecordKind::String => {}
            RecordKind::LongString => {
                let (bytes, whole_length) = self.read_long_string(record, range)?;
                return Ok(Some(StringPart { bytes, whole_length }));
            }
            _ => return Err(ValueError::WrongKind),
        }
        let whole_length = record.meta.written_value_bytes() as usize;
        let range = clamp(range, whole_length);
        let bytes = match record.meta.dictionary() {
            None => self.memory.read(record.value().start + range.start, range.size()),
            Some(_) if range.size() == 0 => Ok(&[][..]),
            Some(_) => {
                self.value_of(record).map(|value| &value[range.start as usize..range.end as usize])
            }
        };
        Ok(Some(StringPart { bytes: bytes?, whole_length }))
    }

    /// Writes `bytes` at `offset` of the string in `key`, which is first created, or padded with zeros,
    /// if need be. Returns the string's length.
    pub fn write_part<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        offset: usize,
        bytes: &[u8],
    ) -> Result<usize, ValueError> {
        let (key, end) = (key.into(), offset.saturating_add(bytes.len()));
        let old_length = self.read_part(key, 0..0)?.map(|part| part.whole_length);
        if end > MAX_STRING_BYTES {
            return Err(ValueError::StringTooLong);
        }
        let mut padded = vec![0; offset.saturating_sub(old_length.unwrap_or(0))];
        padded.extend_from_slice(bytes);
        let written = match old_length {
            Some(length) if length > MAX_VALUE_BYTES => {
                self.write_long_string(key, offset.min(length), &padded)
            }
            _ if end > MAX_VALUE_BYTES => {
                let old = self.get(key)?;
                let head = old.map_or(&[][..], |old| &old.value[..offset.min(old.value.len())]);
                let expires_at_ms = old.and_then(|old| old.expires_at_ms);
                let whole = [head, &padded].concat();
                self.put_long_string(key, &whole, expires_at_ms)
            }
            Some(length) => self.splice(key, clamp(offset..end, length), &padded),
            None => self.put_record(key, RecordKind::String, &padded, None),
        };
        written?;
        Ok(end.max(old_length.unwrap_or(0)))
    }
}

fn clamp(range: Range<usize>, length: usize) -> ByteRange {
    let end = range.end.min(length);
    ByteRange { start: range.start.min(end) as u32, end: end as u32 }
}
