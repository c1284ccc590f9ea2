//! Changing part of a compressed value, without compressing the rest again (`journal/2751`).
//!
//! The tokens before the change stay as they are. A later one stays too, unless it copies bytes that have changed,
//! or reaches back over a change of length. Only the gaps that this leaves are searched for matches.
//!
//! The result is an ordinary compressed value, though perhaps a few bytes longer than the encoder would make it.

use std::ops::Range;

use super::encode::{SHORT_HISTORY, Search, SequenceWriter};
use super::token::{Token, TokenKind};
use super::{FIRST_NEAR_BYTE, MAX_DISTANCE, MIN_MATCH_BYTES, NEAR_BELOW, NEAR_DISTANCES};

/// A shorter change is stored as literals, since a search would seldom find a match.
const MIN_SEARCHED_BYTES: usize = 8;

/// What makes one value of another.
#[derive(Clone, Debug)]
pub struct ValueChange {
    /// The bytes of the old value that have gone.
    pub replaced: Range<usize>,
    /// How many bytes have come in their place.
    pub inserted_bytes: usize,
    /// Whether those are likely to be replaced again by as many others. They are then stored so that
    /// [they can be](super::Expansion::replaceable_at), which takes about six bytes more.
    pub is_recurring: bool,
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
        Self {
            replaced: start..start + old.len() - tail,
            inserted_bytes: new.len() - tail,
            is_recurring: false,
        }
    }
}

/// Turns the tokens of an old value into those of a new one. Its positions count from the start of the value.
struct Editor<'a, 'o> {
    search: Search<'a>,
    writer: SequenceWriter<'o>,
    change: ValueChange,
    old: OldTokens<'a>,
    /// How much of the new value the output stands for.
    covered: usize,
    /// From the first sealed run of the output to the end of its last.
    sealed: Range<usize>,
}

/// A place among the tokens of the old value.
#[derive(Clone, Copy)]
struct OldTokens<'a> {
    input: &'a [u8],
    next: usize,
    /// How much of the old value the earlier tokens stand for.
    position: usize,
    distance: usize,
}

impl OldTokens<'_> {
    #[inline(always)]
    fn peek(&self) -> Option<Token> {
        Token::at(self.input, self.next, self.distance)
    }

    #[inline(always)]
    fn pass(&mut self, token: Token) {
        self.position += token.literal_bytes + token.match_bytes;
        (self.next, self.distance) = (token.next, token.distance);
    }
}

/// Writes the tokens of the value in `search`, given the `compressed` bytes of what it was before `change`. Returns
/// their length, or `None` if `compressed` is not well formed.
pub(super) fn edit(
    search: Search<'_>,
    compressed: &[u8],
    change: ValueChange,
    out: &mut [u8],
) -> Option<usize> {
    let old = OldTokens { input: compressed, next: 0, position: 0, distance: 0 };
    let writer = SequenceWriter::new(out);
    let mut editor = Editor { search, writer, change, old, covered: 0, sealed: 0..0 };
    let first_unchanged = editor.change.replaced.end;
    editor.keep_earlier_tokens();
    while let Some(token) = editor.old.peek() {
        let start = editor.old.position;
        editor.old.pass(token);
        let end = editor.old.position;
        if token.kind == TokenKind::Sequence {
            editor.keep_what_holds(end - token.match_bytes..end, token.distance);
        }
        if end >= first_unchanged && start < end {
            editor.keep_later_tokens();
        }
    }
    editor.close_gap(editor.moved(editor.old.position.max(first_unchanged)));
    (editor.old.next == compressed.len()).then(|| editor.writer.length())
}

impl Editor<'_, '_> {
    /// Where a position at or after the end of the change is in the new value. The same sum gives the new distance of
    /// a match that reaches back over the change.
    #[inline(always)]
    fn moved(&self, old: usize) -> usize {
        old + self.change.inserted_bytes - self.change.replaced.len()
    }

    /// Copies the tokens that end before the change.
    fn keep_earlier_tokens(&mut self) {
        let mut old = self.old;
        while let Some(token) = old.peek()
            && old.position + token.literal_bytes + token.match_bytes <= self.change.replaced.start
        {
            if token.kind == TokenKind::SealedRun {
                self.sealed = with_run(&self.sealed, old.position, token.literal_bytes);
            }
            old.pass(token);
        }
        self.writer.draft_tokens(&old.input[..old.next]);
        self.writer.keep_tokens(old.next, old.distance);
        (self.old, self.covered) = (old, old.position);
    }

    /// Copies the next tokens, which follow the change, for as long as each needs no more than another distance.
    fn keep_later_tokens(&mut self) {
        let (mut old, Range { start, end }) = (self.old, self.change.replaced.clone());
        if self.covered != self.moved(old.position) {
            // A sequence can take in the gap. A packed run would become plain, for one byte of another kind.
            if old.peek().is_none_or(|token| token.kind == TokenKind::Sequence) {
                return;
            }
            self.close_gap(self.moved(old.position));
        }
        let shift = self.change.inserted_bytes.wrapping_sub(end - start);
        let (first, mut last_distance) = (old.next, self.writer.distance);
        let draft = self.writer.draft_tokens(&old.input[first..]);
        while let Some(token) = old.peek() {
            if token.kind == TokenKind::Sequence {
                let match_start = old.position + token.literal_bytes;
                let reaches_over = match_start + token.match_bytes <= start + token.distance;
                let is_after = match_start >= end + token.distance;
                let distance = token.distance.wrapping_add(shift * usize::from(reaches_over));
                let step = (distance + NEAR_BELOW).wrapping_sub(last_distance);
                if !(reaches_over | is_after)
                    | (token.is_near & (step >= NEAR_DISTANCES))
                    | (distance > MAX_DISTANCE)
                {
                    break;
                }
                // A near distance has one byte, and then both of these write that.
                let at = token.literals_at + token.literal_bytes - first;
                let near = [FIRST_NEAR_BYTE.wrapping_add(step as u8); 2];
                let bytes = std::hint::select_unpredictable(
                    token.is_near,
                    near,
                    (distance as u16).to_be_bytes(),
                );
                draft[at + usize::from(!token.is_near)] = bytes[1];
                draft[at] = bytes[0];
                last_distance = distance;
            } else if token.kind == TokenKind::SealedRun {
                self.sealed =
                    with_run(&self.sealed, old.position.wrapping_add(shift), token.literal_bytes);
            }
            old.pass(token);
        }
        self.writer.keep_tokens(old.next - first, last_distance);
        (self.old, self.covered) = (old, self.moved(old.position));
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

    /// Writes the matches and any sealed run of the gap before `end`, and returns the literals that follow those.
    fn search_gap(&mut self, end: usize) -> Range<usize> {
        let ValueChange { ref replaced, inserted_bytes, is_recurring } = self.change;
        let inserted = replaced.start..replaced.start + inserted_bytes;
        if is_recurring
            && !inserted.is_empty()
            && self.covered <= inserted.start
            && inserted.end <= end
        {
            self.writer.push_literals(
                &self.search.value_from(self.covered)[..inserted.start - self.covered],
            );
            self.writer.push_sealed(&self.search.value_from(inserted.start)[..inserted_bytes]);
            self.sealed = with_run(&self.sealed, inserted.start, inserted_bytes);
            return inserted.end..end;
        }
        if replaced.len().max(inserted_bytes).min(end - self.covered) < MIN_SEARCHED_BYTES {
            return self.covered..end;
        }
        self.search.push_matches::<SHORT_HISTORY>(
            self.covered..end,
            self.sealed.clone(),
            &mut self.writer,
        )..end
    }
}

/// Extends `sealed` to the end of a later run.
#[inline]
fn with_run(sealed: &Range<usize>, start: usize, length: usize) -> Range<usize> {
    (if sealed.is_empty() { start } else { sealed.start })..start + length
}
