//! The compressed collection that was last used, which is expanded only as far as has been needed.

use compression::{Dictionary, DictionaryId, Expansion};

use crate::memory::TxnAbort;
use crate::packed::search_prefix;

/// A search expands at least this much more at a time, and half as much again as it has passed.
const MIN_STEP_BYTES: usize = 48;

/// It is recognized by all that decides what it expands to, so nothing that happens to a lane can make it wrong.
#[derive(Default)]
pub(super) struct OpenCollection {
    dictionary: Option<DictionaryId>,
    compressed: Vec<u8>,
    length: usize,
    /// The value is at the start of this. It never shrinks, and no collection that is compressed is long.
    buffer: Vec<u8>,
    expansion: Expansion,
}

impl OpenCollection {
    /// Turns to the value of this `length` that has these tokens.
    #[inline]
    pub fn open(&mut self, dictionary: &Dictionary, compressed: &[u8], length: usize) {
        if self.dictionary == Some(dictionary.id())
            && self.length == length
            && self.compressed == compressed
        {
            return;
        }
        self.dictionary = Some(dictionary.id());
        self.length = length;
        self.expansion = Expansion::default();
        self.compressed.clear();
        self.compressed.extend_from_slice(compressed);
        self.buffer.resize(self.buffer.len().max(length), 0);
    }

    /// The members up to the one with this `name`, or all.
    pub fn members_up_to(
        &mut self,
        dictionary: &Dictionary,
        name: Option<&[u8]>,
    ) -> Result<&[u8], TxnAbort> {
        let mut searched = 0;
        while let Some(name) = name
            && self.expansion.length() < self.length
        {
            match search_prefix(&self.buffer[..self.expansion.length()], searched, name) {
                Ok(end) => return self.prefix(dictionary, end),
                Err(passed) => searched = passed,
            }
            let known = searched.max(self.expansion.length());
            self.prefix(dictionary, known + MIN_STEP_BYTES.max(known / 2))?;
        }
        self.prefix(dictionary, self.length)
    }

    /// So many of the value's first bytes, or all.
    #[inline]
    pub fn prefix(&mut self, dictionary: &Dictionary, bytes: usize) -> Result<&[u8], TxnAbort> {
        let (value, bytes) = (&mut self.buffer[..self.length], bytes.min(self.length));
        if self.expansion.length() < bytes
            && self.expansion.extend_to(bytes, dictionary, &self.compressed, value).is_err()
        {
            self.dictionary = None;
            return Err(TxnAbort::DamagedValue);
        }
        Ok(&value[..bytes])
    }

    /// Puts `bytes` at `offset` of the value, if that takes no more than to put them into its tokens. Returns where.
    #[inline]
    pub fn overwrite(&mut self, offset: usize, bytes: &[u8]) -> Option<usize> {
        let at = self.expansion.replaceable_at(offset..offset + bytes.len())?;
        self.compressed[at..][..bytes.len()].copy_from_slice(bytes);
        self.buffer[offset..][..bytes.len()].copy_from_slice(bytes);
        Some(at)
    }

    /// Replaces part of the value, and returns all of it. The collection must then be opened again.
    pub fn replace(
        &mut self,
        dictionary: &Dictionary,
        range: std::ops::Range<usize>,
        replacement: &[u8],
    ) -> Result<&[u8], TxnAbort> {
        self.prefix(dictionary, self.length)?;
        self.dictionary = None;
        let end = range.start + replacement.len();
        let new_length = end + self.length - range.end;
        if end != range.end {
            self.buffer.resize(self.buffer.len().max(new_length), 0);
            self.buffer.copy_within(range.end..self.length, end);
        }
        self.buffer[range.start..end].copy_from_slice(replacement);
        Ok(&self.buffer[..new_length])
    }
}
