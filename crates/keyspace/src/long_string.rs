//! Strings that are too long for one record.
//!
//! A long string is a large collection whose members are its chunks, named by their indexes. So no block is larger
//! than others for compaction to move, a change to part of the string rewrites only a chunk, and the string can
//! be built over several transactions.

use std::ops::Range;

use crate::block::{HeapRecord, RecordKind};
use crate::entry::{MAX_STRING_BYTES, ValueKind};
use crate::heap::Heap;
use crate::key::LookupKey;
use crate::large::LargeCollection;
use crate::memory::{TxnAbort, TxnMemory};
use crate::operations::Keyspace;
use crate::pairs::Pair;
use crate::tree::{Scratch, TreeEdits};

/// The length of each chunk of a long string but the last. With its overhead, one takes a little under a page.
pub const STRING_CHUNK_BYTES: usize = 4_000;

impl Keyspace<'_> {
    /// Part of the long string that `record` names, and the length of all of it.
    #[cold]
    pub(crate) fn read_long_string(
        &mut self,
        record: HeapRecord,
        range: Range<usize>,
    ) -> Result<(&[u8], usize), TxnAbort> {
        let string = self.open()?.heap.large_collection(record)?;
        let length = string.anchor.raw_bytes as usize;
        let range = range.start.min(length)..range.end.min(length);
        let joined = self.compressor.get().long_string_buffer();
        joined.reserve(range.len());
        // The chunks after an absent page are read too, so that all their pages are decoded together.
        let mut outcome = Ok(());
        for (index, within) in chunks_of(range) {
            match chunk(&string, self.memory, &Scratch::new(), index) {
                Ok(chunk) => joined.extend_from_slice(&chunk[within]),
                Err(abort) => outcome = Err(abort),
            }
        }
        outcome.map(|()| (&joined[..], length))
    }

    /// Makes `key` hold `value` in chunks, in place of whatever it held.
    pub fn put_long_string<'k>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        value: &[u8],
        expires_at_ms: Option<u64>,
    ) -> Result<(), TxnAbort> {
        let key = key.into();
        self.create_large(key, ValueKind::String, expires_at_ms)?;
        self.require_format_of(RecordKind::LongString)?;
        self.write_long_string(key, 0, value)
    }

    /// Writes `bytes` into the long string in `key`, at an `offset` that is within it or at its end.
    pub(crate) fn write_long_string(
        &mut self,
        key: LookupKey<'_>,
        offset: usize,
        mut bytes: &[u8],
    ) -> Result<(), TxnAbort> {
        let end = offset + bytes.len();
        assert!(end <= MAX_STRING_BYTES, "the caller has checked the length");
        self.grow_large(key, |string, heap| {
            let old_length = string.anchor.raw_bytes;
            assert!(offset <= old_length as usize, "a string has no gap");
            for (index, within) in chunks_of(offset..end) {
                let part = bytes.split_off(..within.len()).expect("the parts add up to the bytes");
                write_chunk(string, heap, index, within.start, part)?;
            }
            let added_bytes = (end as u32).saturating_sub(old_length);
            string.anchor.raw_bytes += added_bytes;
            heap.header.count_raw_bytes(added_bytes.into());
            Ok(())
        })
    }
}

/// The index of each chunk that has part of `range`, and where that part lies within the chunk.
fn chunks_of(range: Range<usize>) -> impl Iterator<Item = (u16, Range<usize>)> {
    let end = if range.is_empty() { 0 } else { range.end.div_ceil(STRING_CHUNK_BYTES) };
    (range.start / STRING_CHUNK_BYTES..end).map(move |index| {
        let start = index * STRING_CHUNK_BYTES;
        (index as u16, range.start.saturating_sub(start)..STRING_CHUNK_BYTES.min(range.end - start))
    })
}

/// A chunk, which is empty if the string ends before it.
fn chunk<'m>(
    string: &LargeCollection,
    memory: &'m dyn TxnMemory,
    scratch: &'m Scratch,
    index: u16,
) -> Result<&'m [u8], TxnAbort> {
    let found = string.find(memory, scratch, &index.to_be_bytes())?;
    Ok(found.member.map_or(&[], |member| member.value))
}

fn write_chunk(
    string: &mut LargeCollection,
    heap: &mut Heap<'_>,
    index: u16,
    offset: usize,
    bytes: &[u8],
) -> Result<(), TxnAbort> {
    let scratch = &Scratch::new();
    let (old, name) = (chunk(string, heap.memory, scratch, index)?, index.to_be_bytes());
    let after = old.get(offset + bytes.len()..).unwrap_or_default();
    let pair = Pair { key: &name, value: &[&old[..offset], bytes, after].concat() }.encode();
    let mut edits = TreeEdits::from([([&string.names.hash_of(&name)[..], &name].concat(), pair)]);
    string.anchor.by_name.edit_leaf(heap, &mut edits, &string.names)
}
