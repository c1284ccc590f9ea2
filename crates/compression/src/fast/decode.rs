//! The decoder. It trusts nothing in its input.

use super::token::Token;

/// Fills `value`. Returns `None` unless `input` is well formed and gives exactly that many bytes.
pub fn decompress(dictionary: &[u8], mut input: &[u8], value: &mut [u8]) -> Option<()> {
    let (mut position, mut distance) = (0, 0_usize);
    while !input.is_empty() {
        let token = Token::take(&mut input, distance)?;
        let rest = value.get_mut(position..)?;
        position += token.literal_bytes;
        if let Some(form) = token.form {
            form.unpack(token.literals, rest, token.literal_bytes)?;
            continue;
        }
        copy_prefix::<16>(token.literals, rest, token.literal_bytes)?;
        distance = token.distance;
        let length = token.match_bytes;

        let (done, rest) = value.split_at_mut_checked(position)?;
        let source = match position.checked_sub(distance) {
            Some(start) => &done[start..],
            None => dictionary.get(dictionary.len().checked_sub(distance - position)?..)?,
        };
        if copy_prefix::<32>(source, rest, length).is_none() {
            copy_overlapping(dictionary, value.get_mut(..position + length)?, position, distance)?;
        }
        position += length;
    }
    (position == value.len()).then_some(())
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
