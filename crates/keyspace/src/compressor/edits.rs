//! Writing part of a compressed value, such as one field of a hash, by editing its compressed bytes.
//!
//! The value stays compressed, so this takes no memory from the node and keeps no state (`journal/2751`).

use std::ops::Range;

use compression::{Codec, ValueChange};
use probes::{RarePath, reach};

use super::{RecordCoder, ValueCompressor, count_written, fast_tokens, is_worth_storing, removals};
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
/// A change to a counter is taken to reach so many more digits, sooner or later.
const CARRIED_DIGITS: usize = 3;
/// A longer change is no counter's. A time in milliseconds has 13 digits.
const MAX_COUNTER_BYTES: usize = 13;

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

/// What a write to part of a compressed value stores, besides the record's new trailer.
pub(crate) enum StoredEdit<'a> {
    /// These bytes replace as many others, at this offset of the stored value.
    Part(u32, &'a [u8]),
    Whole(&'a [u8]),
}

impl ValueCompressor {
    /// How a compressed `record` changes when `range` of its value is replaced. With `None`, the new value is to be
    /// stored as any other is. In a collection, `range` and `replacement` are whole members.
    pub(crate) fn store_edit<'a>(
        &'a mut self,
        heap: &Heap<'_>,
        (hash, record): (KeyHash, HeapRecord),
        range: Range<usize>,
        replacement: &'a [u8],
    ) -> Result<Option<(RecordMeta, StoredEdit<'a>)>, TxnAbort> {
        let (mut meta, stored) = (record.meta, heap.bytes(record.value())?);
        // A write also brings a record up to date with the lane's dictionary and the node's codec.
        let active =
            heap.header.compression.active_slot().filter(|_| self.codec == Some(Codec::Fast));
        let tokens = fast_tokens(meta, stored).filter(|(form, _)| Some(form.slot) == active);
        let Some((form, compressed)) = tokens else { return Ok(None) };
        let (old_length, mark_bytes) = (form.raw_bytes as usize, stored.len() - compressed.len());
        let RecordCoder { cache, codecs, open, collection: new_stored, .. } = &mut self.coder;
        // The general way finds out why a dictionary or a value is damaged.
        let Ok(dictionary) = cache.get(&*heap.memory, form.slot) else { return Ok(None) };
        open.open(dictionary, compressed, old_length);
        let Ok(prefix) = open.prefix(dictionary, range.end) else { return Ok(None) };

        let replaced = &prefix[range.clone()];
        let mut change = ValueChange::between(range.start, replaced, replacement);
        let [lost, gained] = [replaced, replacement].map(|run| member_bytes(meta.kind, run));
        meta.member_bytes = (u32::from(meta.member_bytes) + gained).saturating_sub(lost) as u16;
        let is_field_of_same_size =
            meta.kind == RecordKind::Hash && range.len() == replacement.len();
        if is_field_of_same_size {
            let changed =
                &replacement[change.replaced.start - range.start..][..change.inserted_bytes];
            let at = if changed.is_empty() {
                Some(0)
            } else {
                open.overwrite(change.replaced.start, changed)
            };
            if let Some(at) = at {
                reach(RarePath::CompressedValueOverwritten);
                count_written(&mut self.written, meta, stored.len());
                return Ok(Some((meta, StoredEdit::Part((mark_bytes + at) as u32, changed))));
            }
            change = as_counter(&change, range.start, replacement).unwrap_or(change);
        }

        let Ok(value) = open.replace(dictionary, range, replacement) else { return Ok(None) };
        let Some(edited) = codecs.edit(dictionary, compressed, change, value) else {
            return Ok(None);
        };
        if self.drift.wants_afresh((old_length, compressed.len()), (value.len(), edited.len())) {
            return Ok(None);
        }
        new_stored.clear();
        if meta.kind != RecordKind::String {
            removals::write_unmarked(
                padded_mark_bytes(count_pairs(value), edited.len(), stored.len()),
                new_stored,
            );
        }
        new_stored.extend_from_slice(edited);
        if !is_worth_storing(new_stored.len(), value.len()) {
            return Ok(None);
        }
        reach(RarePath::CompressedValueEdited);
        meta.storage =
            ValueStorage::Compressed(CompressedValue { raw_bytes: value.len() as u32, ..form });
        meta.value_bytes = new_stored.len() as u32;
        self.sampler.offer_written(hash, value);
        count_written(&mut self.written, meta, new_stored.len());
        Ok(Some((meta, StoredEdit::Whole(new_stored))))
    }
}

/// If `change` is to a few bytes of the new `field` at `offset`, as a counter's is, widens it to the digits that later
/// changes are likely to reach.
fn as_counter(change: &ValueChange, offset: usize, field: &[u8]) -> Option<ValueChange> {
    let (start, end) = (change.replaced.start - offset, change.replaced.end - offset);
    let before = field[..start]
        .iter()
        .rev()
        .take(CARRIED_DIGITS)
        .take_while(|it| it.is_ascii_digit())
        .count();
    let after = field[end..].iter().take_while(|it| it.is_ascii_digit()).count();
    let replaced = change.replaced.start - before..change.replaced.end + after;
    let inserted_bytes = replaced.len();
    (inserted_bytes <= MAX_COUNTER_BYTES).then_some(ValueChange {
        replaced,
        inserted_bytes,
        is_recurring: true,
    })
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
