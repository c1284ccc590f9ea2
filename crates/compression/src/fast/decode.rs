//! The decoder. It trusts nothing in its input.

use super::runs::RunForm;
use super::{
    FIRST_NEAR_BYTE, FIRST_RUN_TOKEN, LITERALS_LIMIT, MATCH_BITS, MATCH_LIMIT, MIN_MATCH_BYTES,
    NEAR_BELOW,
};

/// Fills `value`. Returns `None` unless `input` is well formed and gives exactly that many bytes.
pub fn decompress(dictionary: &[u8], mut input: &[u8], value: &mut [u8]) -> Option<()> {
    let (mut position, mut distance) = (0, 0_usize);
    while let Some(&token) = input.split_off_first() {
        if token >= FIRST_RUN_TOKEN {
            let form = RunForm::from_code(token - FIRST_RUN_TOKEN)?;
            let count = take_number(&mut input)?;
            let text = value.get_mut(position..)?.get_mut(..count)?;
            form.unpack(input.split_off(..form.packed_bytes(count))?, text)?;
            position += count;
            continue;
        }

        let mut literals = usize::from(token >> MATCH_BITS);
        if literals == LITERALS_LIMIT {
            literals += take_number(&mut input)?;
        }
        copy_prefix::<16>(input, value.get_mut(position..)?, literals)?;
        input = input.get(literals..)?;
        position += literals;

        // Whether a distance is near is hard to predict, so it is chosen without a branch.
        let first = *input.first()?;
        let is_near = first >= FIRST_NEAR_BYTE;
        let near = distance
            .wrapping_add(first.wrapping_sub(FIRST_NEAR_BYTE).into())
            .wrapping_sub(NEAR_BELOW);
        let far = usize::from(u16::from_be_bytes([first, *input.get(1).unwrap_or(&0)]));
        distance = std::hint::select_unpredictable(is_near, near, far);
        input = input.get(2 - usize::from(is_near)..)?;

        let mut length = usize::from(token) & MATCH_LIMIT;
        if length == MATCH_LIMIT {
            length += take_number(&mut input)?;
        }
        length += MIN_MATCH_BYTES;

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

#[inline]
fn take_number(input: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    loop {
        let byte = *input.split_off_first()?;
        number += usize::from(byte);
        if byte != u8::MAX {
            return Some(number);
        }
    }
}

/// Copies the first `length` bytes, and perhaps more: a block of fixed size is quicker.
#[inline(always)]
fn copy_prefix<const BLOCK: usize>(from: &[u8], to: &mut [u8], length: usize) -> Option<()> {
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
