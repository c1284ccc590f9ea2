//! The decoder. It trusts nothing in its input.

use std::ops::Range;

use super::runs::RunForm;
use super::token::{Token, TokenKind};

/// How many of the last sealed runs an [`Expansion`] remembers.
const REMEMBERED_RUNS: usize = 4;

/// Fills `value`. Returns `None` unless `input` is well formed and gives exactly that many bytes.
pub fn decompress(dictionary: &[u8], input: &[u8], value: &mut [u8]) -> Option<()> {
    Expansion::default().advance(dictionary, input, value, usize::MAX)
}

/// How far a value of the fast codec has been decompressed. One who wants only its start can stop there.
#[derive(Clone, Default)]
pub struct Expansion {
    next_token: usize,
    length: usize,
    distance: usize,
    /// The places of sealed runs in the value, each with the start of its bytes in the input.
    sealed_runs: [(Range<usize>, usize); REMEMBERED_RUNS],
    sealed_count: usize,
}

impl Expansion {
    /// How many of the value's first bytes are there.
    #[inline]
    pub fn length(&self) -> usize {
        self.length
    }

    /// Where this `part` of the value lies in the compressed bytes, if it can be replaced there by any others.
    #[inline]
    pub fn replaceable_at(&self, part: Range<usize>) -> Option<usize> {
        let holds =
            |run: &Range<usize>| run.start <= part.start && part.end <= run.end && !run.is_empty();
        let (run, literals_at) = self.sealed_runs.iter().find(|(run, _)| holds(run))?;
        Some(literals_at + (part.start - run.start))
    }

    /// Goes on until at least `wanted` bytes of `value` are there, or all. It may spoil later ones.
    pub(crate) fn advance(
        &mut self,
        dictionary: &[u8],
        input: &[u8],
        value: &mut [u8],
        wanted: usize,
    ) -> Option<()> {
        let wanted = if wanted < value.len() { wanted } else { usize::MAX };
        let (mut at, mut position, mut distance) = (self.next_token, self.length, self.distance);
        while position < wanted {
            if let Some(token) = Token::short_at(input, at, distance)
                && copy_in_blocks(dictionary, input, token, value, position).is_some()
            {
                (at, distance) = (token.next, token.distance);
                position += token.literal_bytes + token.match_bytes;
                continue;
            }
            if at == input.len() {
                (position == value.len()).then_some(())?;
                break;
            }

            let token = Token::at(input, at, distance)?;
            (at, distance) = (token.next, token.distance);
            let (literals, rest) = (&input[token.literals_at..], value.get_mut(position..)?);
            let match_start = position + token.literal_bytes;
            match token.kind {
                TokenKind::Run(form) => form.unpack(literals, rest, token.literal_bytes)?,
                TokenKind::SealedRun => {
                    RunForm::Plain.unpack(literals, rest, token.literal_bytes)?;
                    self.sealed_runs[self.sealed_count % REMEMBERED_RUNS] =
                        (position..match_start, token.literals_at);
                    self.sealed_count += 1;
                }
                TokenKind::Sequence => {
                    copy_prefix::<16>(literals, rest, token.literal_bytes)?;
                    copy_match(dictionary, value, match_start, distance, token.match_bytes)?;
                }
            }
            position = match_start + token.match_bytes;
        }
        (self.next_token, self.length, self.distance) = (at, position, distance);
        Some(())
    }
}

/// Writes a short sequence as two blocks of fixed size, if there is room for those and its match is apart from
/// its source. Otherwise it writes nothing before `position`.
#[inline(always)]
fn copy_in_blocks(
    dictionary: &[u8],
    input: &[u8],
    token: Token,
    value: &mut [u8],
    position: usize,
) -> Option<()> {
    const BLOCK: usize = 32;
    *value.get_mut(position..)?.first_chunk_mut::<7>()? =
        *input.get(token.literals_at..)?.first_chunk()?;
    let start = position + token.literal_bytes;
    if token.match_bytes > BLOCK.min(token.distance) {
        return None;
    }
    // Nor can it be predicted whether a match lies in the dictionary.
    let is_in_value = token.distance <= start;
    let source = std::hint::select_unpredictable(is_in_value, &*value, dictionary);
    let offset = std::hint::select_unpredictable(is_in_value, 0, dictionary.len());
    let block =
        *source.get((start + offset).checked_sub(token.distance)?..)?.first_chunk::<BLOCK>()?;
    *value.get_mut(start..)?.first_chunk_mut()? = block;
    Some(())
}

#[inline(always)]
fn copy_match(
    dictionary: &[u8],
    value: &mut [u8],
    position: usize,
    distance: usize,
    length: usize,
) -> Option<()> {
    let (done, rest) = value.split_at_mut_checked(position)?;
    let source = match position.checked_sub(distance) {
        Some(start) => &done[start..],
        None => dictionary.get(dictionary.len().checked_sub(distance - position)?..)?,
    };
    copy_prefix::<32>(source, rest, length).or_else(|| {
        copy_overlapping(dictionary, value.get_mut(..position + length)?, position, distance)
    })
}

/// Copies the first `length` bytes, and perhaps more: a block of fixed size is quicker.
#[inline(always)]
pub(super) fn copy_prefix<const BLOCK: usize>(
    from: &[u8],
    to: &mut [u8],
    length: usize,
) -> Option<()> {
    match (from.first_chunk::<BLOCK>(), to.first_chunk_mut::<BLOCK>()) {
        (Some(from), Some(to)) if length <= BLOCK => *to = *from,
        _ => to.get_mut(..length)?.copy_from_slice(from.get(..length)?),
    }
    Some(())
}

/// Fills `value` from `position` on with a match that runs on past the dictionary, or into itself.
#[cold]
fn copy_overlapping(
    dictionary: &[u8],
    value: &mut [u8],
    mut position: usize,
    distance: usize,
) -> Option<()> {
    if distance > position {
        value
            .get_mut(position..distance)?
            .copy_from_slice(&dictionary[dictionary.len() - (distance - position)..]);
        position = distance;
    }
    let start = (distance > 0).then_some(position - distance)?;
    while position < value.len() {
        let count = (position - start).min(value.len() - position);
        value.copy_within(start..start + count, position);
        position += count;
    }
    Some(())
}
