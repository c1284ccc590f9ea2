//! Writing part of a compressed value, such as one field of a hash, by editing its compressed bytes.
//!
//! The value stays compressed, so this takes no memory from the node and keeps no state (`journal/2751`).

use std::ops::Range;

use compression::{Codec, ValueChange};
use probes::{RarePath, reach};

use super::{ValueCompressor, count_written, removals, split_stored};
use crate::block::{CompressedValue, HeapRecord, RecordKind, RecordMeta, ValueStorage};
use crate::heap::Heap;
use crate::index::KeyHash;
use crate::member::member_bytes;
use crate::memory::TxnAbort;
use crate::packed::count_pairs;

/// On average, edits leave a value at most one part in this many longer than it need be.
const DRIFT_RATIO: u64 = 16;
/// A collection that shrinks keeps its record's size, if no more than one part in this many is then padding.
/// A record that changes its size mostly has to move, and all of it is then sent to the parities twice.
const PADDING_RATIO: usize = 16;

/// Decides when a value is compressed afresh.
///
/// Each edit may waste a few bytes, and no record counts those. So an edit gives way to the encoder with odds that
/// follow what it seems to waste.
#[derive(Default)]
pub(super) struct DriftLottery(u64);

impl DriftLottery {
    /// Each argument has a value's length as written, and then as compressed.
    fn wants_afresh(&mut self, old: (usize, usize), new: (usize, usize)) -> bool {
        let wasted_bytes = new.1.saturating_sub((old.1 * new.0).div_ceil(old.0)) as u64;
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.0 >> 32) * new.1 as u64) >> 32 < wasted_bytes * DRIFT_RATIO
    }
}

impl ValueCompressor {
    /// The trailer and the stored value of a compressed `record` after `range` of its value has been replaced. With
    /// `None`, the new value is to be stored as any other is. In a collection, `range` and `replacement` are whole members.
    pub(crate) fn store_edit(
        &mut self,
        heap: &Heap<'_>,
        (hash, record): (KeyHash, HeapRecord),
        range: Range<usize>,
        replacement: &[u8],
    ) -> Result<Option<(RecordMeta, &[u8])>, TxnAbort> {
        let mut meta = record.meta;
        let form = meta.compressed().expect("it is compressed");
        let stored = heap.bytes(record.value())?;
        // A write also brings a record up to date with the lane's dictionary and the node's codec.
        let is_current = self.codec == Some(Codec::Fast)
            && form.codec == Codec::Fast
            && heap.header.compression.active_slot() == Some(form.slot);
        let parts =
            split_stored(meta.kind, stored).filter(|(marks, _)| !removals::any_marked(marks));
        let Some((marks, compressed)) = parts.filter(|_| is_current) else { return Ok(None) };

        let coder = &mut self.coder;
        let Ok((_, old_value)) = coder.decompress(&*heap.memory, meta, stored) else {
            return Ok(None);
        };
        let (old_length, replaced) = (old_value.len(), &old_value[range.clone()]);
        let change = ValueChange::between(range.start, replaced, replacement);
        let is_collection = meta.kind != RecordKind::String;
        let has_more_members = is_collection && count_pairs(replacement) > count_pairs(replaced);
        let [lost, gained] = [replaced, replacement].map(|run| member_bytes(meta.kind, run));
        meta.member_bytes = (u32::from(meta.member_bytes) + gained).saturating_sub(lost) as u16;

        coder.source.form = None;
        let value = replace_range(&mut coder.expanded, old_length, range, replacement);
        let dictionary = coder.cache.get(&*heap.memory, form.slot)?;
        let Some(edited) = coder.codecs.edit(dictionary, compressed, change, value) else {
            return Ok(None);
        };
        if edited.len() != compressed.len()
            && self.drift.wants_afresh((old_length, compressed.len()), (value.len(), edited.len()))
        {
            return Ok(None);
        }

        reach(RarePath::CompressedValueEdited);
        let source = &mut coder.source;
        source.stored.clear();
        if is_collection {
            let mark_bytes = match edited.len() == compressed.len() && !has_more_members {
                true => marks.len(),
                false => padded_mark_bytes(count_pairs(value), edited.len(), stored.len()),
            };
            removals::write_unmarked(mark_bytes, &mut source.stored);
        }
        source.stored.extend_from_slice(edited);
        if !super::is_worth_storing(source.stored.len(), value.len()) {
            return Ok(None);
        }
        let raw_bytes = value.len() as u32;
        source.form = is_collection.then(|| (dictionary.id(), Codec::Fast, raw_bytes));
        meta.storage = ValueStorage::Compressed(CompressedValue { raw_bytes, ..form });
        meta.value_bytes = source.stored.len() as u32;
        self.sampler.offer_written(hash, value);
        count_written(&mut self.written, meta, source.stored.len());
        Ok(Some((meta, &source.stored)))
    }
}

/// How many bytes of marks to put before `compressed_bytes`, in a record whose value has had `old_bytes`. Marks beyond
/// the last member are ignored, and so serve as padding.
fn padded_mark_bytes(members: usize, compressed_bytes: usize, old_bytes: usize) -> usize {
    let needed = removals::bytes_for(members);
    let keeping_size = old_bytes.saturating_sub(compressed_bytes);
    if (needed..=needed + old_bytes / PADDING_RATIO).contains(&keeping_size) {
        keeping_size
    } else {
        needed
    }
}

/// Replaces part of the value that is the first `length` bytes of `buffer`, and returns the new value.
fn replace_range<'b>(
    buffer: &'b mut Vec<u8>,
    length: usize,
    range: Range<usize>,
    replacement: &[u8],
) -> &'b [u8] {
    let end = range.start + replacement.len();
    let new_length = end + length - range.end;
    if end != range.end {
        buffer.resize(buffer.len().max(new_length), 0);
        buffer.copy_within(range.end..length, end);
    }
    buffer[range.start..end].copy_from_slice(replacement);
    &buffer[..new_length]
}
