//! Byte strings in an order that their writer chooses: a list, or the entries of a stream.
//!
//! A short sequence is packed into its key's record. A longer one has an anchor, as a large collection does,
//! and so is renamed, deleted, expired, moved and freed by the same code:
//!
//! ```text
//! packed record   | run of elements | state |
//! large record    | anchor's number | state |  --> anchor --> sequence tree   the elements
//!                                                         `-> side table      a stream's groups
//! ```
//!
//! Only a stream has a *state*, whose last byte is its length.

mod change;
mod edit;
mod side_table;

use std::ops::{ControlFlow, Range};

pub(crate) use self::side_table::SideEdits;
use crate::block::{ByteRange, HeapRecord};
use crate::elements::{MAX_LENGTH_BYTES, elements, place_of};
use crate::entry::{ValueKind, is_full_piece};
use crate::key::LookupKey;
use crate::large::Anchor;
use crate::member::Direction;
use crate::memory::{TxnAbort, TxnMemory};
use crate::meter::{ValueError, WorkMeter};
use crate::operations::Keyspace;
use crate::pairs::read_number;

/// About what it takes to find a leaf and to go over it, besides its bytes.
const LEAF_NS: usize = 1_000;

/// About what a copy of one element takes, besides its bytes.
const ELEMENT_COPY_BYTES: usize = 48;

/// When a read meets an absent page, it touches up to this many more leaves, so that they are decoded
/// together instead of one after another.
const READ_AHEAD_LEAVES: usize = 128;

/// A list, or the entries of a stream, open for reading and writing. A missing key is an empty sequence.
pub struct Sequence<'a, 'm, M> {
    space: &'a mut Keyspace<'m>,
    meter: &'a M,
    key: LookupKey<'a>,
    kind: ValueKind,
    record: Option<HeapRecord>,
    /// The anchor of a large sequence, and where it is stored.
    anchor: Option<(Anchor, u32)>,
    len: usize,
    has_changed: bool,
}

/// The elements of one leaf, or of a packed sequence.
pub(crate) struct Chunk<'a> {
    pub ranks: Range<usize>,
    pub run: &'a [u8],
}

impl<'m> Keyspace<'m> {
    /// The list in `key`. It is created with its first element, and removed with its last.
    #[inline]
    pub fn list<'a, M: WorkMeter>(
        &'a mut self,
        key: impl Into<LookupKey<'a>>,
        meter: &'a M,
    ) -> Result<Sequence<'a, 'm, M>, M::Error> {
        self.sequence(key.into(), ValueKind::List, meter)
    }

    #[inline]
    pub(crate) fn sequence<'a, M: WorkMeter>(
        &'a mut self,
        key: LookupKey<'a>,
        kind: ValueKind,
        meter: &'a M,
    ) -> Result<Sequence<'a, 'm, M>, M::Error> {
        let key = key.hashed(self.hash_seed());
        let record = self.find_record(key)?;
        if record.is_some_and(|record| record.meta.kind.value_kind() != kind) {
            return Err(ValueError::WrongKind.into());
        }
        let anchor = match record.filter(|record| record.meta.kind.is_large()) {
            Some(record) => Some(self.open()?.heap.placed_anchor(record)?),
            None => None,
        };
        let mut sequence =
            Sequence { space: self, meter, key, kind, record, anchor, len: 0, has_changed: false };
        sequence.len = match &sequence.anchor {
            Some((anchor, _)) => anchor.by_name.len(),
            None => elements(sequence.packed_run()?).count(),
        };
        Ok(sequence)
    }
}

impl<'a, M: WorkMeter> Sequence<'a, '_, M> {
    /// The number of elements.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there is no element. A list's key is then missing.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether the sequence is packed into its key's record.
    pub fn is_packed(&self) -> bool {
        self.anchor.is_none()
    }

    /// Whether anything has been written since the sequence was opened.
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub(crate) fn exists(&self) -> bool {
        self.record.is_some()
    }

    /// What the trees of a large sequence take.
    pub(crate) fn tree_bytes(&self) -> usize {
        let bytes =
            |it: &Anchor| it.by_name.block_bytes as usize + it.by_weight.block_bytes as usize;
        self.anchor.as_ref().map_or(0, |(anchor, _)| bytes(anchor))
    }

    /// What the work on the sequence is charged to.
    pub fn meter(&self) -> &'a M {
        self.meter
    }

    /// The element at `rank`, which must be less than the length.
    pub fn get(&self, rank: usize) -> Result<&[u8], M::Error> {
        let Chunk { ranks, run } = self.chunk_at(rank)?;
        self.meter.charge(LEAF_NS + run.len())?;
        Ok(elements(run).nth(rank - ranks.start).expect("the rank is in the sequence"))
    }

    /// Shows the elements that have these ranks, each with its rank, until `visit` breaks.
    #[inline]
    pub fn for_each<'s>(
        &'s self,
        mut ranks: Range<usize>,
        direction: Direction,
        mut visit: impl FnMut(usize, &'s [u8]) -> Result<ControlFlow<()>, M::Error>,
    ) -> Result<(), M::Error> {
        ranks.end = ranks.end.min(self.len);
        let mut reversed = Vec::new();
        while !ranks.is_empty() {
            let chunk = self.chunk_at(next_rank(&ranks, direction));
            let chunk = chunk.inspect_err(|_| self.read_ahead(ranks.clone(), direction))?;
            self.meter.charge(LEAF_NS + chunk.run.len())?;
            let taken = take_ranks(&mut ranks, &chunk.ranks, direction);
            let skipped = taken.start - chunk.ranks.start;
            let start = place_of(chunk.run, chunk.ranks.len(), skipped..skipped).start;
            let is_in_order = direction == Direction::Ascending || taken.len() == 1;
            for (rank, element) in taken.zip(elements(&chunk.run[start..])) {
                if !is_in_order {
                    reversed.push((rank, element));
                } else if visit(rank, element)?.is_break() {
                    return Ok(());
                }
            }
            while let Some((rank, element)) = reversed.pop() {
                if visit(rank, element)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Shows the elements of the piece that starts at `first_rank`, and returns where the next one starts.
    pub(crate) fn read_piece(
        &self,
        first_rank: usize,
        mut copy: impl FnMut(&[u8]) -> Result<(), M::Error>,
    ) -> Result<Option<usize>, M::Error> {
        let (mut next, mut bytes) = (None, 0);
        self.for_each(first_rank..self.len, Direction::Ascending, |rank, element| {
            if is_full_piece(rank - first_rank, bytes) {
                next = Some(rank);
                return Ok(ControlFlow::Break(()));
            }
            bytes += element.len();
            self.meter.charge_memory(ELEMENT_COPY_BYTES + element.len())?;
            copy(element).map(ControlFlow::Continue)
        })?;
        Ok(next)
    }

    #[cold]
    fn read_ahead(&self, mut ranks: Range<usize>, direction: Direction) {
        let Some((anchor, _)) = &self.anchor else { return };
        for _ in 0..READ_AHEAD_LEAVES {
            let rank = next_rank(&ranks, direction);
            let Ok(leaf) = anchor.by_name.leaf_at(self.memory(), rank) else { return };
            _ = self.memory().read(leaf.span().start, leaf.span().size());
            take_ranks(&mut ranks, &leaf.ranks(), direction);
            if ranks.is_empty() {
                return;
            }
        }
    }

    /// The chunk that holds `rank`, which must be less than the length.
    #[inline]
    pub(crate) fn chunk_at(&self, rank: usize) -> Result<Chunk<'_>, TxnAbort> {
        let Some((anchor, _)) = &self.anchor else {
            return Ok(Chunk { ranks: 0..self.len, run: self.packed_run()? });
        };
        let leaf = anchor.by_name.leaf_at(self.memory(), rank)?;
        Ok(Chunk { ranks: leaf.ranks(), run: leaf.run(self.memory(), usize::MAX)? })
    }

    /// The ranks of the chunk that holds `rank`, and the start of its first element: `bytes` or more, if it has them.
    pub(crate) fn start_of_chunk(
        &self,
        rank: usize,
        bytes: usize,
    ) -> Result<(Range<usize>, &[u8]), TxnAbort> {
        let (ranks, run) = match &self.anchor {
            None => (0..self.len, self.packed_run()?),
            Some((anchor, _)) => {
                let leaf = anchor.by_name.leaf_at(self.memory(), rank)?;
                (leaf.ranks(), leaf.run(self.memory(), MAX_LENGTH_BYTES + bytes)?)
            }
        };
        Ok((ranks, read_number(run).1))
    }

    #[inline]
    fn packed_run(&self) -> Result<&[u8], TxnAbort> {
        Ok(self.value_parts()?.0)
    }

    /// What the record has before the state, and the state with its length.
    #[inline]
    pub(crate) fn value_parts(&self) -> Result<(&[u8], &[u8]), TxnAbort> {
        let Some(ByteRange { start, end }) = self.record.map(HeapRecord::value) else {
            return Ok((&[], &[]));
        };
        let value = self.memory().read(start, end - start)?;
        let state_bytes = value.last().filter(|_| self.kind == ValueKind::Stream).unwrap_or(&0);
        Ok(value.split_at(value.len() - usize::from(*state_bytes)))
    }

    #[inline]
    fn memory(&self) -> &dyn TxnMemory {
        self.space.memory
    }
}

fn next_rank(ranks: &Range<usize>, direction: Direction) -> usize {
    if direction == Direction::Ascending { ranks.start } else { ranks.end - 1 }
}

/// Takes those that a chunk has off one end of `ranks`.
fn take_ranks(
    ranks: &mut Range<usize>,
    chunk: &Range<usize>,
    direction: Direction,
) -> Range<usize> {
    let taken = ranks.start.max(chunk.start)..ranks.end.min(chunk.end);
    match direction {
        Direction::Ascending => ranks.start = taken.end,
        Direction::Descending => ranks.end = taken.start,
    }
    taken
}
