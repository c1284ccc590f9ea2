//! How the copy of one sequence differs from the original, and what to send next.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};

use serde_bytes::ByteBuf;

use super::patch::{REMOVALS_PER_ITEM, SequencePatch, Splice};
use crate::entry::{PIECE_BYTES, PIECE_MEMBERS, is_full_piece};
use crate::member::Direction;
use crate::memory::SequenceChange;
use crate::meter::{Unmetered, ValueError};
use crate::sequence::Sequence;

/// About what a listed key of the side table takes, besides its bytes.
const SIDE_KEY_BYTES: usize = 80;

type Original<'a, 'm> = Sequence<'a, 'm, Unmetered>;

/// What the copy of a list or a stream lacks.
///
/// # Invariant
///
/// If every committed change of the key has been noted once and in order, and every patch has been applied, then the
/// copy differs from the original only in its state and expiry, in the hunks, in the stale keys of the side table, and
/// in the keys from the side table's cursor on, of which it has none.
#[derive(Debug)]
pub struct SequenceLag {
    position: Position,
    /// All are before the cursor.
    stale_side_keys: BTreeSet<Vec<u8>>,
    stale_side_bytes: usize,
}

/// What one patch takes off a [`SequenceLag`]. It counts only if the transaction that read the patch succeeds.
#[derive(Debug)]
pub struct SequenceProgress {
    position: Position,
    refreshed_side_keys: usize,
    /// About how many bytes of elements the patch adds or moves.
    pub(crate) rewritten_bytes: usize,
}

#[derive(Clone, Debug)]
struct Position {
    /// The length of the original.
    len: usize,
    /// In order, with at least one element between any two.
    hunks: VecDeque<Hunk>,
    /// It is `None` once the whole side table has been sent.
    side_cursor: Option<Vec<u8>>,
    /// How many entries were beyond that cursor when it last moved.
    unsent_side_entries: usize,
    is_long: bool,
}

/// A place where the copy has `surplus` elements in place of the `missing` ones of the original.
#[derive(Clone, Debug)]
struct Hunk {
    missing: Range<usize>,
    surplus: usize,
}

/// How much has been put into a patch.
#[derive(Default)]
struct Fill {
    items: usize,
    bytes: usize,
}

impl Fill {
    fn add(&mut self, bytes: usize) {
        self.items += 1;
        self.bytes += bytes;
    }

    fn is_full(&self) -> bool {
        is_full_piece(self.items, self.bytes)
    }
}

impl SequenceLag {
    /// What is left after a sequence's first patch.
    pub fn after(SequenceProgress { position, .. }: SequenceProgress) -> Self {
        Self { position, stale_side_keys: BTreeSet::new(), stale_side_bytes: 0 }
    }

    /// The lag of a copy that is as its original. Call [`Self::set_length`] before reading a patch.
    pub(crate) fn of_equal_copy() -> Self {
        // Hunks count from the front, so any length that is too great will do meanwhile.
        let position = Position {
            len: usize::MAX / 2,
            hunks: VecDeque::new(),
            side_cursor: None,
            unsent_side_entries: 0,
            is_long: false,
        };
        Self::after(SequenceProgress { position, refreshed_side_keys: 0, rewritten_bytes: 0 })
    }

    /// Says how long the original now is.
    pub(crate) fn set_length(&mut self, len: usize) {
        self.position.len = len;
    }

    /// Takes a later patch into account. No change may have been noted since the patch was read.
    pub fn advance(&mut self, progress: SequenceProgress) {
        self.position = progress.position;
        let in_order = std::iter::from_fn(|| self.stale_side_keys.pop_first());
        for key in in_order.take(progress.refreshed_side_keys) {
            self.stale_side_bytes -= SIDE_KEY_BYTES + key.len();
        }
    }

    /// Takes a change of the original into account. Returns false if the copy must begin again instead.
    #[must_use]
    pub fn note(&mut self, change: SequenceChange) -> bool {
        match change {
            SequenceChange::State => true,
            SequenceChange::Splices(splices) => {
                splices.into_iter().all(|(ranks, added)| self.position.note_splice(ranks, added))
            }
            SequenceChange::SideKeys(keys) => {
                let cursor = self.position.side_cursor.as_ref();
                for key in keys.into_iter().filter(|key| cursor.is_none_or(|it| key < it)) {
                    let bytes = SIDE_KEY_BYTES + key.len();
                    self.stale_side_bytes +=
                        if self.stale_side_keys.insert(key) { bytes } else { 0 };
                }
                true
            }
        }
    }

    /// About how many elements and entries of the side table are yet to be sent. It is zero only if none are.
    pub fn items(&self) -> usize {
        let of_hunk = |hunk: &Hunk| hunk.missing.len() + hunk.surplus.div_ceil(REMOVALS_PER_ITEM);
        let elements: usize = self.position.hunks.iter().map(of_hunk).sum();
        elements + self.position.unsent_side_entries + self.stale_side_keys.len()
    }

    /// Whether the original took more than the bytes of one piece, when the last patch was read.
    pub fn is_long(&self) -> bool {
        self.position.is_long
    }

    /// The memory that its lists take.
    pub fn size_bytes(&self) -> usize {
        self.position.hunks.len() * size_of::<Hunk>() + self.stale_side_bytes
    }

    /// Reads the next patch, or the first if there is no `lag`. Returns `None` if the lag does not fit the original.
    pub(crate) fn read_patch(
        lag: Option<&Self>,
        original: &Original<'_, '_>,
        expires_at_ms: Option<u64>,
    ) -> Result<Option<(SequencePatch, SequenceProgress)>, ValueError> {
        let mut position = lag.map_or_else(|| Position::start(original), |it| it.position.clone());
        debug_assert_eq!(position.len, original.len(), "a change has missed the log");
        if position.len != original.len() {
            return Ok(None);
        }
        position.is_long = original.tree_bytes() > PIECE_BYTES;
        let former_len = lag.map(|_| position.copy_len() as u32);
        let (splices, rewritten_bytes) = position.take_splices(original)?;

        let (mut side, mut fill) = (Vec::new(), Fill::default());
        for key in lag.iter().flat_map(|lag| &lag.stale_side_keys) {
            let value = original.side_value(key)?;
            side.push((ByteBuf::from(key.as_slice()), value.map(ByteBuf::from)));
            fill.add(key.len() + value.map_or(0, <[u8]>::len));
            if fill.is_full() {
                break;
            }
        }
        let refreshed_side_keys = side.len();
        position.take_side_entries(original, &mut side)?;

        let state = Some(original.value_parts()?.1).filter(|it| !it.is_empty()).map(ByteBuf::from);
        let patch = SequencePatch { former_len, splices, state, side, expires_at_ms };
        Ok(Some((patch, SequenceProgress { position, refreshed_side_keys, rewritten_bytes })))
    }
}

impl Position {
    fn start(original: &Original<'_, '_>) -> Self {
        Self {
            len: original.len(),
            hunks: [Hunk { missing: 0..original.len(), surplus: 0 }].into(),
            side_cursor: Some(Vec::new()),
            unsent_side_entries: original.side_len(),
            is_long: false,
        }
    }

    fn copy_len(&self) -> usize {
        self.hunks.iter().fold(self.len, |len, hunk| len + hunk.surplus - hunk.missing.len())
    }

    /// Merges a splice with the hunks that it touches. Returns false if it cannot be followed.
    fn note_splice(&mut self, ranks: Range<usize>, added: usize) -> bool {
        if ranks.end > self.len || self.hunks.len() > SequenceChange::MAX_PLACES {
            return false;
        }
        let first = self.hunks.partition_point(|hunk| hunk.missing.end < ranks.start);
        let after = self.hunks.partition_point(|hunk| hunk.missing.start <= ranks.end);
        let (mut span, mut missing, mut surplus) = (ranks.clone(), 0, 0);
        for hunk in self.hunks.drain(first..after) {
            span = span.start.min(hunk.missing.start)..span.end.max(hunk.missing.end);
            missing += hunk.missing.len();
            surplus += hunk.surplus;
        }
        let moved = |rank: usize| rank + added - ranks.len();
        for later in self.hunks.range_mut(first..) {
            later.missing = moved(later.missing.start)..moved(later.missing.end);
        }
        // The copy has the elements of the span that were not missing, and the splice has removed all of those.
        let merged =
            Hunk { missing: span.start..moved(span.end), surplus: surplus + span.len() - missing };
        if !merged.is_empty() {
            self.hunks.insert(first, merged);
        }
        self.len = moved(self.len);
        true
    }

    /// Works off hunks from the front, where ranks are the same in the copy and in the original. Also returns
    /// about how many bytes the splices rewrite.
    fn take_splices(
        &mut self,
        original: &Original<'_, '_>,
    ) -> Result<(Vec<Splice>, usize), ValueError> {
        let (mut splices, mut fill) = (Vec::new(), Fill::default());
        while let Some(hunk) = self.hunks.front_mut().filter(|_| !fill.is_full()) {
            let rank = hunk.missing.start as u32;
            // A splice may move its neighbours, which may be long.
            let neighbours =
                hunk.missing.start.checked_sub(1).into_iter().chain([hunk.missing.end]);
            let mut moved_bytes = 0;
            for neighbour in neighbours.filter(|&it| it < original.len()) {
                moved_bytes += original.get(neighbour)?.len();
            }
            let removed = hunk.surplus.min(PIECE_MEMBERS * REMOVALS_PER_ITEM);
            hunk.surplus -= removed;
            fill.items += removed.div_ceil(REMOVALS_PER_ITEM);
            let added = if hunk.surplus == 0 {
                hunk.take_missing(original, &mut fill)?
            } else {
                Vec::new()
            };
            fill.bytes += moved_bytes;
            splices.push(Splice { rank, removed: removed as u32, added });
            if hunk.is_empty() {
                self.hunks.pop_front();
            }
        }
        Ok((splices, fill.bytes))
    }

    fn take_side_entries(
        &mut self,
        original: &Original<'_, '_>,
        side: &mut Vec<(ByteBuf, Option<ByteBuf>)>,
    ) -> Result<(), ValueError> {
        self.unsent_side_entries = 0;
        let Some(cursor) = self.side_cursor.take().filter(|_| original.side_len() > 0) else {
            return Ok(());
        };
        let (first, mut fill) = (original.side_rank(&cursor)?, Fill::default());
        // The entry after a full piece gives the next cursor.
        let ranks = first..original.side_len().min(first + PIECE_MEMBERS + 1);
        for entry in original.side_entries(ranks)? {
            if fill.is_full() {
                self.side_cursor = Some(entry.key.to_vec());
                self.unsent_side_entries = original.side_len() - first - fill.items;
                break;
            }
            side.push((ByteBuf::from(entry.key), Some(ByteBuf::from(entry.value))));
            fill.add(entry.key.len() + entry.value.len());
        }
        Ok(())
    }
}

impl Hunk {
    fn is_empty(&self) -> bool {
        self.missing.is_empty() && self.surplus == 0
    }

    /// Takes some of the missing elements, which the copy is to insert at the rank where the hunk began.
    fn take_missing(
        &mut self,
        original: &Original<'_, '_>,
        fill: &mut Fill,
    ) -> Result<Vec<ByteBuf>, ValueError> {
        // What was pushed at the front goes from the inside out, so that the copy too need only push.
        let is_at_front = self.missing.start == 0 && self.missing.end < original.len();
        let direction = if is_at_front { Direction::Descending } else { Direction::Ascending };
        let mut taken = Vec::new();
        original.for_each(self.missing.clone(), direction, |_, element| {
            taken.push(ByteBuf::from(element));
            fill.add(element.len());
            Ok(if fill.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if is_at_front {
            taken.reverse();
            self.missing.end -= taken.len();
        } else {
            self.missing.start += taken.len();
        }
        Ok(taken)
    }
}
