//! Changing a sequence. Each method leaves the lane whole, and a removal never fails for lack of space.

use std::ops::{ControlFlow, Range};

use zerocopy::IntoBytes;

use super::{Chunk, LEAF_NS, Sequence};
use crate::block::{ByteRange, HeapRecord, RecordKind, RecordMeta};
use crate::elements::{
    End, elements, place_of, pushed_run, run_without, stored_bytes, write_element,
};
use crate::entry::{MAX_ELEMENT_BYTES, ValueKind};
use crate::heap::Heap;
use crate::index::KeyHash;
use crate::large::Anchor;
use crate::member::Direction;
use crate::memory::SequenceChange;
use crate::meter::{ValueError, WorkMeter};

/// A push at the front rewrites a whole packed sequence, so this bounds its delta. From this size on, a
/// tree adds about a tenth.
const PACKED_BYTES: usize = 2048;

/// Short elements already pay much for their lengths, and can afford a tree only when they are more. So each
/// raises that limit by this much, until it has doubled.
const PACKED_BYTES_PER_ELEMENT: usize = 16;

/// A gap takes at most one part in this many of a sequence. Making one rewrites a leaf, so it should last.
const GAP_RATIO: usize = 12;

/// A pop leaves no more than this part of that, in case a push follows at the same end. Giving the bytes
/// back instead is cheap.
const POPPED_GAP_RATIO: usize = 4;

/// About what it takes to free one leaf.
const FREE_NS: usize = 200;

/// A trim of so many bytes that keeps under one part in [`COPIED_RATIO`] copies that part, and leaves the
/// old tree to maintenance. Its time then does not depend on what it removes.
const MIN_LAZY_TRIM_BYTES: usize = 1 << 20;
const COPIED_RATIO: usize = 64;

impl<M: WorkMeter> Sequence<'_, '_, M> {
    /// Adds each of `pushed` at `end`, one after another.
    pub fn push(&mut self, end: End, pushed: &[&[u8]]) -> Result<(), M::Error> {
        let rank = if end == End::Front { 0 } else { self.len };
        let describe = || SequenceChange::splices([(rank..rank, pushed.len())]);
        self.log_as(describe, |it| it.push_elements(end, pushed))
    }

    /// Puts `element` in place of those that have these ranks, which are one or none.
    pub fn splice(&mut self, ranks: Range<usize>, element: &[u8]) -> Result<(), M::Error> {
        let describe = || SequenceChange::splices([(ranks.clone(), 1)]);
        self.log_as(describe, |it| it.splice_element(ranks.clone(), element))
    }

    /// Removes the elements that have these ranks, which must be in ascending order.
    pub fn remove_each(&mut self, ranks: &[usize]) -> Result<(), M::Error> {
        let runs = ranks.chunk_by(|rank, next| rank + 1 == *next).rev();
        let describe = || SequenceChange::splices(runs.map(|it| (it[0]..it[0] + it.len(), 0)));
        self.log_as(describe, |it| it.remove_scattered(ranks))
    }

    /// Removes the elements that have these ranks.
    pub fn remove(&mut self, ranks: Range<usize>) -> Result<(), M::Error> {
        assert!(ranks.end <= self.len, "the ranks are in the sequence");
        if ranks.is_empty() {
            return Ok(());
        }
        let describe = || SequenceChange::splices([(ranks.clone(), 0)]);
        self.log_as(describe, |it| it.remove_range(ranks.clone()))
    }

    /// Removes all elements but those that have these ranks.
    pub fn keep(&mut self, ranks: Range<usize>) -> Result<(), M::Error> {
        let len = self.len;
        let describe = || SequenceChange::splices([(ranks.end..len, 0), (0..ranks.start, 0)]);
        self.log_as(describe, |it| it.keep_range(ranks.clone()))
    }

    fn push_elements(&mut self, end: End, mut pushed: &[&[u8]]) -> Result<(), M::Error> {
        let added_bytes = checked_bytes(pushed)?;
        if pushed.is_empty() {
            return Ok(());
        }
        if self.stays_packed(added_bytes, pushed.len())? {
            let at = if end == End::Front { 0 } else { self.packed_run()?.len() };
            return self.splice_record(at..at, &pushed_run(end, pushed), self.len + pushed.len());
        }
        self.edit_trees(|anchor, heap, meter| {
            anchor.raw_bytes += (added_bytes - pushed.len()) as u32;
            let most_gap = most_gap(anchor);
            while !pushed.is_empty() {
                charge_step(heap, LEAF_NS + pushed[0].len(), meter)?;
                pushed = &pushed[anchor.by_name.push_some(heap, end, pushed, most_gap)?..];
            }
            Ok(())
        })
    }

    fn splice_element(&mut self, ranks: Range<usize>, element: &[u8]) -> Result<(), M::Error> {
        assert!(ranks.len() <= 1 && ranks.end <= self.len, "the ranks are within one leaf");
        let added_bytes = checked_bytes(&[element])?;
        if ranks.start == self.len {
            return self.push(End::Back, &[element]);
        }
        let replaced_bytes = ranks.len() * stored_bytes(self.get(ranks.start)?);
        self.stays_packed(added_bytes.saturating_sub(replaced_bytes), 1)?;
        let Chunk { ranks: own, run: old } = self.chunk_at(ranks.start)?;
        let place = place_of(old, own.len(), ranks.start - own.start..ranks.end - own.start);
        let mut run = old[..place.start].to_vec();
        write_element(&mut run, element);
        run.extend_from_slice(&old[place.end..]);
        self.replace_chunk(ranks.start, &run, own.len() + 1 - ranks.len())?;
        self.pack_if_small()
    }

    fn remove_scattered(&mut self, mut ranks: &[usize]) -> Result<(), M::Error> {
        if ranks.len() == self.len {
            return self.remove(0..self.len);
        }
        while let Some(&last) = ranks.last() {
            let Chunk { ranks: own, run } = self.chunk_at(last)?;
            let (earlier, removed) = ranks.split_at(ranks.partition_point(|it| *it < own.start));
            let run = run_without(run, own.start, removed);
            self.replace_chunk(last, &run, own.len() - removed.len())?;
            ranks = earlier;
        }
        self.pack_if_small()
    }

    fn remove_range(&mut self, ranks: Range<usize>) -> Result<(), M::Error> {
        let kept = self.len - ranks.len();
        if kept == 0 && self.kind == ValueKind::List {
            self.space.remove(self.key)?;
            self.anchor = None;
            self.handle_write(None, 0);
            return Ok(());
        }
        if self.anchor.is_none() {
            let place = place_of(self.packed_run()?, self.len, ranks);
            return self.splice_record(place, &[], kept);
        }
        self.edit_trees(|anchor, heap, meter| {
            while let removed @ 1.. = anchor.by_name.len() - kept {
                charge_step(heap, LEAF_NS + FREE_NS * removed.min(4096), meter)?;
                let (ranks, most_gap) =
                    (ranks.start..ranks.start + removed, most_gap(anchor) / POPPED_GAP_RATIO);
                anchor.raw_bytes -= anchor.by_name.remove_some(heap, ranks, most_gap)? as u32;
            }
            // The far end may keep a gap that suited a much longer sequence.
            let far_end = if ranks.start == 0 { End::Back } else { End::Front };
            let most_gap = most_gap(anchor) * 5 / 4;
            Ok(anchor.by_name.tighten(heap, far_end, most_gap)?)
        })?;
        self.pack_if_small()
    }

    fn keep_range(&mut self, ranks: Range<usize>) -> Result<(), M::Error> {
        if ranks.is_empty() && self.kind == ValueKind::List {
            return self.remove(0..self.len);
        }
        if self.keep_by_copying(ranks.clone())? {
            return self.pack_if_small();
        }
        self.remove(ranks.end..self.len)?;
        self.remove(0..ranks.start)
    }

    /// Hands the whole tree to maintenance and writes `ranks` afresh, if they are a small part of a long
    /// sequence, and the lane has room. Returns whether it did.
    fn keep_by_copying(&mut self, ranks: Range<usize>) -> Result<bool, M::Error> {
        let all_bytes = self.anchor.as_ref().map_or(0, |(it, _)| it.by_name.block_bytes as usize);
        // The nodes of a side table name their anchor, so they cannot be given to another.
        if all_bytes < MIN_LAZY_TRIM_BYTES
            || ranks.len() > self.len / COPIED_RATIO
            || self.side_len() > 0
        {
            return Ok(false);
        }
        let most_bytes = (all_bytes / COPIED_RATIO).min(MIN_LAZY_TRIM_BYTES);
        let Some(run) = self.copy_of(ranks, most_bytes)? else { return Ok(false) };
        let (kind, kept) = (self.kind, Vec::from_iter(elements(&run)));
        let mut has_room = false;
        self.edit_trees(|anchor, heap, meter| {
            // This is more than the leaves, their branches, an anchor and its place in the index can take.
            let Some(room) = heap.allocate(2 * run.len() as u32 + (32 << 10))? else {
                return Ok(());
            };
            heap.release(room);
            has_room = true;
            let number = heap.add_anchor(kind)?.number;
            let mut old = std::mem::replace(anchor, Anchor::empty(number, kind));
            // They are taken off the lane's count with those of any other edit.
            old.raw_bytes = 0;
            heap.discard_anchor(old)?;
            anchor.raw_bytes = (run.len() - kept.len()) as u32;
            while let rest @ [first, ..] = &kept[anchor.by_name.len()..] {
                charge_step(heap, LEAF_NS + first.len(), meter)?;
                anchor.by_name.push_some(heap, End::Back, rest, 0)?;
            }
            Ok(())
        })?;
        Ok(has_room)
    }

    /// The run of the elements that have these ranks, unless it takes over `most_bytes`.
    fn copy_of(&self, ranks: Range<usize>, most_bytes: usize) -> Result<Option<Vec<u8>>, M::Error> {
        let mut run = Vec::new();
        self.for_each(ranks, Direction::Ascending, |_, element| {
            write_element(&mut run, element);
            let is_over = run.len() > most_bytes;
            Ok(if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok((run.len() <= most_bytes).then_some(run))
    }

    /// Replaces a stream's state, which creates the stream if it is missing.
    pub(crate) fn set_state(&mut self, state: &[u8]) -> Result<(), M::Error> {
        assert_eq!(state.last().map(|it| usize::from(*it)), Some(state.len()));
        let (before, old) = self.value_parts()?;
        let place = before.len()..before.len() + old.len();
        self.log_as(|| Some(SequenceChange::State), |it| it.splice_record(place, state, it.len))
    }

    /// Adds an element at the back of a stream, and replaces its state. The record is counted as changed only once.
    pub(crate) fn push_with_state(&mut self, element: &[u8], state: &[u8]) -> Result<(), M::Error> {
        let stays_packed = self.stays_packed(checked_bytes(&[element])?, 1)?;
        let (before, old) = self.value_parts()?;
        let place = before.len()..before.len() + old.len();
        if stays_packed {
            let mut bytes = Vec::with_capacity(stored_bytes(element) + state.len());
            write_element(&mut bytes, element);
            bytes.extend_from_slice(state);
            return self.splice_record(place, &bytes, self.len + 1);
        }
        match self.record.filter(|_| place.len() == state.len()) {
            Some(record) => {
                self.space.memory.write(record.value().start + place.start as u32, state)?
            }
            None => self.set_state(state)?,
        }
        self.push(End::Back, &[element])
    }

    fn replace_chunk(&mut self, rank: usize, run: &[u8], count: usize) -> Result<(), M::Error> {
        let old = self.chunk_at(rank)?;
        let (old_bytes, old_count) = (old.run.len(), old.ranks.len());
        if self.anchor.is_none() {
            return self.splice_record(0..old_bytes, run, count);
        }
        self.edit_trees(|anchor, heap, meter| {
            charge_step(heap, 2 * LEAF_NS + run.len(), meter)?;
            anchor.raw_bytes += (run.len() - count) as u32;
            anchor.raw_bytes -= (old_bytes - old_count) as u32;
            Ok(anchor.by_name.replace_run(heap, rank, run, count)?)
        })
    }

    /// Replaces part of the record's value, after which the sequence has `len` elements.
    fn splice_record(
        &mut self,
        place: Range<usize>,
        bytes: &[u8],
        len: usize,
    ) -> Result<(), M::Error> {
        let range = ByteRange { start: place.start as u32, end: place.end as u32 };
        if self.record.is_some() {
            self.space.splice(self.key, range, bytes)?;
        } else {
            self.space.put_record(self.key, RecordKind::packed(self.kind), bytes, None)?;
            self.space.require_format_of(RecordKind::packed(self.kind))?;
        }
        let record = self.space.find_record(self.key)?;
        self.handle_write(record, len);
        Ok(())
    }

    fn handle_write(&mut self, record: Option<HeapRecord>, len: usize) {
        self.record = record;
        self.len = len;
        self.has_changed = true;
    }

    /// Gives the sequence a tree unless it can stay packed with so many more bytes and elements.
    fn stays_packed(&mut self, added_bytes: usize, added: usize) -> Result<bool, M::Error> {
        if self.anchor.is_none()
            && self.packed_run()?.len() + added_bytes > max_packed_bytes(self.len + added)
        {
            self.unpack()?;
        }
        Ok(self.anchor.is_none())
    }

    /// Moves the elements of a packed or missing sequence into a tree.
    pub(super) fn unpack(&mut self) -> Result<(), M::Error> {
        let (run, state) = self.value_parts()?;
        let (run, mut value) = (run.to_vec(), [&[0; size_of::<u32>()], state].concat());
        let expires_at_ms = self.record.and_then(|record| record.meta.expires_at_ms);
        // An anchor needs a key in the lane, so the record comes first, and its number after.
        self.space.put_record(self.key, RecordKind::Stream, &value, expires_at_ms)?;
        let number = self.space.with_table(|table| table.heap.add_anchor(self.kind))?.number;
        value[..size_of::<u32>()].copy_from_slice(&number.to_le_bytes());
        let kind = RecordKind::large(self.kind, false);
        self.space.put_record(self.key, kind, &value, expires_at_ms)?;
        self.space.require_format_of(kind)?;
        let record = self.space.find_record(self.key)?.expect("the key has just been written");
        self.anchor = Some(self.space.open()?.heap.placed_anchor(record)?);
        self.handle_write(Some(record), 0);
        self.push(End::Back, &Vec::from_iter(elements(&run)))
    }

    /// Packs a large sequence that has become short, if the lane has room.
    pub(super) fn pack_if_small(&mut self) -> Result<(), M::Error> {
        // A sequence that hovers about the limit must not be converted at every write.
        let is_small = |anchor: &Anchor| {
            anchor.raw_bytes as usize + self.len <= max_packed_bytes(self.len) / 4 * 3
                && anchor.by_weight.is_empty()
        };
        if !self.anchor.as_ref().is_some_and(|(anchor, _)| is_small(anchor)) {
            return Ok(());
        }
        let old = self.record.expect("a large sequence has a record");
        let mut value = self.copy_of(0..self.len, usize::MAX)?.expect("it has no limit");
        value.extend_from_slice(self.value_parts()?.1);
        let kind = RecordKind::packed(self.kind);
        let meta = RecordMeta::of(kind, self.key.bytes(), &value, old.meta.expires_at_ms);
        let hash = self.key_hash();
        if self.space.with_table(|table| table.replace_with_packed(hash, old, meta, &value))? {
            self.anchor = None;
            self.record = self.space.find_record(self.key)?;
        }
        Ok(())
    }

    /// Has `edit` change the trees and the raw bytes of a large sequence, and then stores all that follows.
    pub(super) fn edit_trees(
        &mut self,
        edit: impl FnOnce(&mut Anchor, &mut Heap<'_>, &M) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        let hash = self.key_hash();
        let record = self.record.expect("a large sequence has a record");
        let (anchor, offset) = self.anchor.as_mut().expect("the sequence is large");
        let mut table = self.space.open()?;
        let heap = &mut table.heap;
        let (number, raw_bytes) = (anchor.number, anchor.raw_bytes);
        let used_bytes = heap.header.used_bytes();
        edit(anchor, heap, self.meter)?;
        heap.header.count_raw_bytes(i64::from(anchor.raw_bytes) - i64::from(raw_bytes));
        if anchor.number != number {
            heap.set_word(record.value().start, anchor.number)?;
            *offset = heap.placed_anchor(record)?.1;
        }
        heap.memory.write(*offset, anchor.as_bytes())?;
        // Garbage is made in constant time, so the writes that allocate must free as much of it.
        while heap.header.used_bytes() > used_bytes
            && let freed @ 1.. = heap.free_deleted_blocks()?
        {
            charge_step(heap, LEAF_NS + FREE_NS * freed as usize, self.meter)?;
        }
        table.rewrite_meta(hash, record, record.meta)?;
        table.heap.store_header()?;
        let len = anchor.by_name.len();
        self.handle_write(Some(record), len);
        Ok(())
    }

    fn key_hash(&self) -> KeyHash {
        KeyHash(self.key.hash(self.space.hash_seed()))
    }
}

fn max_packed_bytes(count: usize) -> usize {
    PACKED_BYTES + PACKED_BYTES.min(count * PACKED_BYTES_PER_ELEMENT)
}

fn most_gap(anchor: &Anchor) -> usize {
    anchor.raw_bytes as usize / GAP_RATIO
}

/// The bytes that `added` take in a run, unless one of them is too long.
fn checked_bytes(added: &[&[u8]]) -> Result<usize, ValueError> {
    if added.iter().any(|element| element.len() > MAX_ELEMENT_BYTES) {
        return Err(ValueError::ElementTooLong);
    }
    Ok(added.iter().map(|element| stored_bytes(element)).sum())
}

pub(super) fn charge_step<M: WorkMeter>(
    heap: &Heap<'_>,
    work_ns: usize,
    meter: &M,
) -> Result<(), M::Error> {
    meter.check_transaction(heap.memory.transaction_size())?;
    meter.charge(work_ns)
}
