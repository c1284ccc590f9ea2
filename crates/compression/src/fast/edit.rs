//! Changing part of a compressed value, without compressing the rest again (`journal/2751`).
//!
//! The tokens before the change stay as they are. A later one stays too, unless it copies bytes that have changed,
//! or reaches back over a change of length. Only the gaps that this leaves are searched for matches.
//!
//! The result is an ordinary compressed value, though perhaps a few bytes longer than the encoder would make it.

use std::ops::Range;

use super::encode::{SHORT_HISTORY, Search, SequenceWriter};
use super::token::Token;
use super::{MAX_DISTANCE, MIN_MATCH_BYTES};

/// A shorter change is stored as literals. A counter then keeps its place and its size, whatever its digits.
const MIN_SEARCHED_BYTES: usize = 8;

/// What makes one value of another.
#[derive(Clone, Debug)]
pub struct ValueChange {
    /// The bytes of the old value that have gone.
    pub replaced: Range<usize>,
    /// How many bytes have come in their place.
    pub inserted_bytes: usize,
}

impl ValueChange {
    /// The least change that has the effect of putting `new` in place of `old`, at `offset` of a value.
    #[inline]
    pub fn between(offset: usize, old: &[u8], new: &[u8]) -> Self {
        let head = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let (old, new) = (&old[head..], &new[head..]);
        let tail =
            old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
        let start = offset + head;
        Self { replaced: start..start + old.len() - tail, inserted_bytes: new.len() - tail }
    }
}

/// Turns the tokens of an old value into those of a new one. Its positions count from the start of the value.
struct Editor<'a, 'o> {
    search: Search<'a>,
    writer: SequenceWriter<'o>,
    change: ValueChange,
    /// How much of the new value the output stands for.
    covered: usize,
}

/// Writes the tokens of the value in `search`, given the `compressed` bytes of what it was before `change`. Returns
/// their length, or `None` if `compressed` is not well formed.
pub(super) fn edit(
    search: Search<'_>,
    compressed: &[u8],
    change: ValueChange,
    out: &mut [u8],
) -> Option<usize> {
    let Range { start: first_changed, end: first_unchanged } = change.replaced;
    let mut editor = Editor { search, writer: SequenceWriter::new(out), change, covered: 0 };
    // The tokens from `kept` up to `input` stay as they are, and have yet to be copied.
    let (mut kept, mut input) = (compressed, compressed);
    let (mut position, mut old_distance) = (0, 0);
    while !input.is_empty() {
        let rest = input;
        let token = Token::take(&mut input, old_distance)?;
        let (start, end) = (position, position + token.literal_bytes + token.match_bytes);
        position = end;
        let match_start = end - token.match_bytes;

        if end <= first_changed {
            (editor.covered, editor.writer.distance) = (end, token.distance);
        } else if start >= first_unchanged
            && editor.covered == editor.moved(start)
            && let Some(distance) = editor.distance_if_same_bytes(token, match_start, old_distance)
        {
            (editor.covered, editor.writer.distance) = (editor.moved(end), distance);
        } else {
            editor.writer.push_tokens(&kept[..kept.len() - rest.len()]);
            kept = input;
            if token.match_bytes > 0 {
                editor.keep_what_holds(match_start..end, token.distance);
            } else if start >= first_unchanged {
                // A packed run would be stored plain if one byte of another kind were added to it.
                editor.close_gap(editor.moved(start));
                (kept, editor.covered) = (rest, editor.moved(end));
            }
        }
        old_distance = token.distance;
    }
    editor.writer.push_tokens(kept);
    editor.close_gap(editor.moved(position.max(first_unchanged)));
    Some(editor.writer.length())
}

impl Editor<'_, '_> {
    /// Where a position at or after the end of the change is in the new value. The same sum gives the new distance of
    /// a match that reaches back over the change.
    #[inline(always)]
    fn moved(&self, old: usize) -> usize {
        old + self.change.inserted_bytes - self.change.replaced.len()
    }

    /// The last distance after a token that follows the change, if its very bytes are still right.
    #[inline(always)]
    fn distance_if_same_bytes(
        &self,
        token: Token,
        match_start: usize,
        old_distance: usize,
    ) -> Option<usize> {
        let Range { start, end } = self.change.replaced;
        let distance = match () {
            () if token.match_bytes == 0 => return Some(self.writer.distance),
            () if match_start >= end + token.distance => token.distance,
            () if match_start + token.match_bytes <= start + token.distance => {
                self.moved(token.distance)
            }
            () => return None,
        };
        let is_same = match token.is_near {
            true => distance + old_distance == token.distance + self.writer.distance,
            false => distance == token.distance,
        };
        (is_same && distance <= MAX_DISTANCE).then_some(distance)
    }

    /// Writes the parts of an old match that neither are changed nor copy what is.
    fn keep_what_holds(&mut self, Range { start, end }: Range<usize>, distance: usize) {
        let changed = self.change.replaced.clone();
        self.push_match(start..end.min(changed.start), distance);

        let reaching_over = start.max(changed.end)..end.min(changed.start + distance);
        if !reaching_over.is_empty() {
            let moved = self.moved(reaching_over.start)..self.moved(reaching_over.end);
            self.push_match(moved, self.moved(distance));
        }

        let after = start.max(changed.end + distance)..end;
        if !after.is_empty() {
            self.push_match(self.moved(after.start)..self.moved(after.end), distance);
        }
    }

    /// Writes the gap before a match of the new value, and the match, unless no token can stand for that.
    fn push_match(&mut self, place: Range<usize>, distance: usize) {
        if place.len() < MIN_MATCH_BYTES || distance > MAX_DISTANCE {
            return;
        }
        let literals = self.search_gap(place.start);
        let rest = self.search.value_from(literals.start);
        self.writer.push_sequence(rest, literals.len(), distance, place.len());
        self.covered = place.end;
    }

    /// Writes all that is missing up to `end`.
    fn close_gap(&mut self, end: usize) {
        let literals = self.search_gap(end);
        self.writer.push_literals(&self.search.value_from(literals.start)[..literals.len()]);
        self.covered = end;
    }

    /// Writes the matches that the gap before `end` has, and returns the literals that follow the last.
    fn search_gap(&mut self, end: usize) -> Range<usize> {
        let changed_bytes = self.change.replaced.len().max(self.change.inserted_bytes);
        if changed_bytes.min(end - self.covered) < MIN_SEARCHED_BYTES {
            return self.covered..end;
        }
        self.search.push_matches::<SHORT_HISTORY>(self.covered..end, &mut self.writer)..end
    }
}
