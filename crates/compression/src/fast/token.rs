//! Reading the tokens of a compressed value. This trusts nothing in its input.

use super::runs::RunForm;
use super::{
    FIRST_NEAR_BYTE, FIRST_RUN_TOKEN, LITERALS_LIMIT, MATCH_BITS, MATCH_LIMIT, MIN_MATCH_BYTES,
    NEAR_BELOW,
};

/// A sequence, or a run, which is literals with no match.
#[derive(Clone, Copy)]
pub struct Token<'i> {
    /// The input from the literals on.
    pub literals: &'i [u8],
    /// How the literals of a run are packed.
    pub form: Option<RunForm>,
    /// The length of the literals once they are unpacked.
    pub literal_bytes: usize,
    pub match_bytes: usize,
    /// That of the match. A run passes on that of the last match.
    pub distance: usize,
    pub is_near: bool,
}

impl<'i> Token<'i> {
    /// Takes the first token of `input`, which follows a match at `distance`.
    #[inline(always)]
    pub fn take(input: &mut &'i [u8], distance: usize) -> Option<Self> {
        let token = *input.split_off_first()?;
        if token >= FIRST_RUN_TOKEN {
            let form = RunForm::from_code(token - FIRST_RUN_TOKEN)?;
            let (literal_bytes, literals) = (take_number(input)?, *input);
            *input = input.get(form.packed_bytes(literal_bytes)..)?;
            let form = Some(form);
            return Some(Self {
                literals,
                form,
                literal_bytes,
                match_bytes: 0,
                distance,
                is_near: false,
            });
        }

        let mut literal_bytes = usize::from(token >> MATCH_BITS);
        if literal_bytes == LITERALS_LIMIT {
            literal_bytes += take_number(input)?;
        }
        let literals = *input;
        *input = input.get(literal_bytes..)?;

        // Whether a distance is near is hard to predict, so it is chosen without a branch.
        let first = *input.first()?;
        let is_near = first >= FIRST_NEAR_BYTE;
        let near = distance
            .wrapping_add(first.wrapping_sub(FIRST_NEAR_BYTE).into())
            .wrapping_sub(NEAR_BELOW);
        let far = usize::from(u16::from_be_bytes([first, *input.get(1).unwrap_or(&0)]));
        let distance = std::hint::select_unpredictable(is_near, near, far);
        *input = input.get(2 - usize::from(is_near)..)?;

        let mut match_bytes = usize::from(token) & MATCH_LIMIT;
        if match_bytes == MATCH_LIMIT {
            match_bytes += take_number(input)?;
        }
        match_bytes += MIN_MATCH_BYTES;
        Some(Self { literals, form: None, literal_bytes, match_bytes, distance, is_near })
    }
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
