//! Where a long request's members come from.
//!
//! Collections are all scanned in the order of their names' hashes. So a union, an intersection or a
//! difference is a merge that holds only one chunk of each source. Ranges and payloads come in other orders, and
//! are read whole before their first member can be stored.

use std::ops::{ControlFlow, Range};

use keyspace::{Direction, Member, ValueKind, name_order};

use super::chunk::{CHUNK_BYTES, Chunk};
use super::merge::Merge;
use super::payload_window::{PayloadWindow, TreeOrder};
use super::slice::{Slice, SliceResult};
use crate::failure::BAD_PAYLOAD;
use crate::long_plan::{Combination, MemberInput, Operation, Source, nan_to_zero};

/// How many ranks are read between two looks at whether the chunk is full. Each may have a name of 64 KiB.
const RANKS_PER_READ: usize = 32;

pub struct MemberReader {
    input: MemberInput,
    /// Whether a range's members are to be put in the order of their names, as all others are.
    sorts_ranges: bool,
    merge: Merge,
    /// The part of a payload that is being sorted.
    window: PayloadWindow,
    /// Whether the merge has all of a range, or of a payload's window.
    is_loaded: bool,
    /// How far the scan of each source of a combination has got, unless it has ended.
    cursors: Vec<Option<ScanCursor>>,
    /// The sources whose runs are spent, and whose scans have not ended. The merge must wait for them.
    hungry: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
struct ScanCursor {
    /// The least [`name_order`] that has yet to be read.
    order: u64,
    members_read: usize,
}

impl MemberReader {
    pub fn new(input: MemberInput, sorts_ranges: bool) -> Self {
        let count = match &input {
            MemberInput::Combination(combination) => combination.sources.len(),
            MemberInput::Ranks { .. } | MemberInput::Payload(_) => 0,
        };
        let (cursors, hungry) = (vec![Some(ScanCursor::default()); count], (0..count).collect());
        let (merge, window) = Default::default();
        Self { input, sorts_ranges, merge, window, is_loaded: false, cursors, hungry }
    }

    pub fn held_bytes(&self) -> usize {
        self.merge.held_bytes() + self.window.held_bytes()
    }

    pub fn sources(&self) -> &[Source] {
        match &self.input {
            MemberInput::Combination(combination) => &combination.sources,
            MemberInput::Ranks { source, .. } => std::slice::from_ref(source),
            MemberInput::Payload(_) => &[],
        }
    }

    /// No more members than this are wanted.
    pub fn limit(&self) -> usize {
        match &self.input {
            MemberInput::Combination(combination) => combination.limit,
            MemberInput::Ranks { .. } | MemberInput::Payload(_) => usize::MAX,
        }
    }

    /// Whether [`Self::step_by_weight`] will give the members once more, so that none need be kept. That is settled
    /// before the first member is given.
    pub fn repeats_by_weight(&self) -> bool {
        matches!(self.input, MemberInput::Combination(Combination { gap: Some(_), .. }))
            || self.window.is_partial()
            || (self.window.order() == TreeOrder::ByWeight)
    }

    /// Gives the next members in the order of their scores or expiries, who may be none yet, or `None` at the end.
    pub fn step_by_weight(&mut self, slice: &mut Slice) -> SliceResult<Option<Chunk>> {
        match &mut self.input {
            MemberInput::Combination(Combination { sources, gap: Some(gap), .. }) => {
                read_ranks(slice, &sources[0], &mut gap.other_ranks, Direction::Ascending)
            }
            MemberInput::Payload(pieces) => {
                if self.window.order() == TreeOrder::ByName {
                    self.window.rewind(TreeOrder::ByWeight, pieces, slice)?;
                    self.merge = Merge::default();
                    self.is_loaded = false;
                }
                self.step(slice)
            }
            _ => unreachable!("the caller has asked"),
        }
    }

    /// Does one step. It gives the next members, who may be none yet, or `None` at the end.
    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Option<Chunk>> {
        let loaded = match &mut self.input {
            MemberInput::Combination(combination) if let Some(&index) = self.hungry.last() => {
                let cursor = self.cursors[index].expect("a hungry source has more");
                let (chunk, next) = scan(slice, &combination.sources[index], cursor)?;
                self.cursors[index] = next;
                if !chunk.is_empty() || next.is_none() {
                    self.hungry.pop();
                }
                self.merge.fill_run(index, chunk);
                return Ok(Some(Chunk::default()));
            }
            MemberInput::Ranks { source, ranks, direction } if !self.is_loaded => {
                let chunk = read_ranks(slice, source, ranks, *direction)?;
                if !self.sorts_ranges {
                    return Ok(chunk);
                }
                chunk
            }
            MemberInput::Payload(pieces) if !self.is_loaded => self.window.step(pieces, slice)?,
            MemberInput::Payload(pieces) if self.merge.peek().is_none() => {
                if !self.window.advance(pieces, slice)? {
                    return Ok(None);
                }
                self.merge = Merge::default();
                Some(Chunk::default())
            }
            MemberInput::Payload(_) if self.window.order() == TreeOrder::ByWeight => {
                return Ok(Some(self.merge.take(slice.step_members())));
            }
            _ => return self.merge_some(slice.step_members()),
        };
        self.is_loaded = loaded.is_none();
        self.merge.add_run(loaded.unwrap_or_default());
        Ok(Some(Chunk::default()))
    }

    /// It stops only between twins, all of which a source has in one chunk.
    fn merge_some(&mut self, most: usize) -> SliceResult<Option<Chunk>> {
        let (mut chunk, mut bytes, mut taken) = (Chunk::default(), Vec::new(), 0);
        while self.hungry.is_empty() && taken < 4 * most && !chunk.is_full(most) {
            let Some((first, _)) = self.merge.peek() else { break };
            let (order, length_before) = (first.order, chunk.len());
            while self.merge.peek().is_some_and(|(next, _)| next.order == order) {
                taken += self.merge_name(&mut chunk, &mut bytes)?;
            }
            chunk.mark_twins(length_before);
        }
        Ok((taken > 0).then_some(chunk))
    }

    /// Takes the next name from each run that has it, and returns how many those were. `bytes` is scratch space.
    #[inline]
    fn merge_name(&mut self, chunk: &mut Chunk, bytes: &mut Vec<u8>) -> SliceResult<usize> {
        let (first, first_run) = self.merge.peek().expect("the caller has looked");
        bytes.clear();
        bytes.extend_from_slice(first.member.name);
        bytes.extend_from_slice(first.member.value);
        let (order, Member { score, expires_at_ms, .. }) = (first.order, first.member);
        let (name, value) = bytes.split_at(first.member.name.len());
        let mut merged = Member { name, value, score, expires_at_ms };

        let mut count = 0;
        while let Some((next, run)) = self.merge.peek()
            && (count == 0 || (next.order == order && next.member.name == name))
        {
            match &self.input {
                MemberInput::Combination(combination) => {
                    let score = combination.sources[run].weigh(next.member.score);
                    merged.score =
                        aggregate(combination, (count > 0).then_some(merged.score), score);
                }
                _ if count > 0 => return Err(BAD_PAYLOAD.into()),
                _ => {}
            }
            count += 1;
            if self.merge.advance() && self.cursors.get(run).is_some_and(Option::is_some) {
                self.hungry.push(run);
            }
        }
        let is_kept = match &self.input {
            MemberInput::Combination(Combination { gap: Some(gap), .. }) => !gap.contains(merged),
            MemberInput::Combination(Combination { operation, sources, .. }) => match operation {
                Operation::Union => true,
                Operation::Intersection => count == sources.len(),
                Operation::Difference => count == 1 && first_run == 0,
            },
            MemberInput::Ranks { .. } | MemberInput::Payload(_) => true,
        };
        if is_kept {
            chunk.push(order, merged, false);
        }
        Ok(count)
    }
}

/// As in Redis, only a union makes a later score a number before it aggregates it.
fn aggregate(combination: &Combination, total: Option<f64>, score: f64) -> f64 {
    match total {
        None => nan_to_zero(score),
        Some(total) if combination.operation == Operation::Union => {
            (combination.aggregate)(total, nan_to_zero(score))
        }
        Some(total) => (combination.aggregate)(total, score),
    }
}

/// Reads the next members of `source`, and tells where the others begin, if there are any.
fn scan(
    slice: &mut Slice,
    source: &Source,
    cursor: ScanCursor,
) -> SliceResult<(Chunk, Option<ScanCursor>)> {
    let (seed, most) = (slice.hash_seed(), slice.step_members());
    // A lock does not keep fields from expiring.
    let has_fixed_length = source.kind != ValueKind::Hash;
    slice.transact(|txn, _| {
        let mut chunk = Chunk::default();
        let collection = txn.keys.collection(&source.key, source.kind)?;
        if has_fixed_length && (collection.len() != source.length) {
            return Ok(None);
        }
        let next = collection.scan(cursor.order, most, CHUNK_BYTES, |member| {
            let order = name_order(member.name, seed).into();
            assert!(order >= cursor.order, "a scan never goes back");
            chunk.push(order, member, false);
            Ok(())
        })?;
        let members_read = cursor.members_read + chunk.len();
        if has_fixed_length && (next == 0) {
            assert_eq!(members_read, source.length, "a scan shows each member once");
        }
        Ok(Some((chunk, (next != 0).then_some(ScanCursor { order: next, members_read }))))
    })
}

/// Reads some of the last of `ranges` from the end at which `direction` starts, and takes those ranks off it.
fn read_ranks(
    slice: &mut Slice,
    source: &Source,
    ranges: &mut Vec<Range<usize>>,
    direction: Direction,
) -> SliceResult<Option<Chunk>> {
    ranges.retain(|ranks| !ranks.is_empty());
    let Some(ranks) = ranges.last_mut() else { return Ok(None) };
    let (seed, most) = (slice.hash_seed(), slice.step_members());
    let chunk = slice.transact(|txn, _| {
        let mut chunk = Chunk::default();
        if source.kind == ValueKind::List {
            let list = txn.keys.list(&source.key)?;
            if list.len() != source.length {
                return Ok(None);
            }
            list.for_each(ranks.clone(), direction, |_, name| {
                chunk.push(0, Member { name, ..Member::default() }, false);
                Ok(if chunk.is_full(most) {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                })
            })?;
            return Ok(Some(chunk));
        }
        let (set, mut left) = (txn.keys.collection(&source.key, source.kind)?, ranks.clone());
        if set.len() != source.length {
            return Ok(None);
        }
        while !left.is_empty() && !chunk.is_full(most) {
            set.for_each_in(
                take_ranks(&mut left, RANKS_PER_READ, direction),
                direction,
                |member| {
                    chunk.push(name_order(member.name, seed).into(), member, false);
                    Ok(())
                },
            )?;
        }
        Ok(Some(chunk))
    })?;
    take_ranks(ranks, chunk.len(), direction);
    Ok(Some(chunk))
}

/// Takes up to `most` ranks off the end at which `direction` starts.
pub fn take_ranks(ranks: &mut Range<usize>, most: usize, direction: Direction) -> Range<usize> {
    let count = most.min(ranks.len());
    if direction == Direction::Ascending {
        ranks.start += count;
        ranks.start - count..ranks.start
    } else {
        ranks.end -= count;
        ranks.end..ranks.end + count
    }
}
