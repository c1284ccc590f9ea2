//! Reading the tokens of a compressed value. This trusts nothing in its input.

use super::runs::RunForm;
use super::{
    FIRST_NEAR_BYTE, FIRST_RUN_TOKEN, LITERALS_LIMIT, MATCH_BITS, MATCH_LIMIT, MIN_MATCH_BYTES,
    NEAR_BELOW, SEAL,
};

/// A sequence, or a run, which is literals with no match.
#[derive(Clone, Copy)]
pub struct Token {
    pub kind: TokenKind,
    /// Where the literals are in the input.
    pub literals_at: usize,
    /// The length of the literals once they are unpacked.
    pub literal_bytes: usize,
    pub match_bytes: usize,
    /// That of the match. A run passes on that of the last match.
    pub distance: usize,
    pub is_near: bool,
    /// Where the next token is.
    pub next: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TokenKind {
    Sequence,
    Run(RunForm),
    /// A plain run that no match copies from, with its [`SEAL`].
    SealedRun,
}

impl Token {
    /// The token at `at`, which follows a match at `distance`.
    #[inline(always)]
    pub fn at(input: &[u8], at: usize, distance: usize) -> Option<Self> {
        // With `or_else`, the compiler makes a call for each other token.
        match Self::short_at(input, at, distance) {
            None => Self::any_at(input, at, distance),
            short => short,
        }
    }

    /// The same, if it is a sequence whose lengths fit in its first byte, and is not among the last. Most tokens are.
    #[inline(always)]
    pub fn short_at(input: &[u8], at: usize, distance: usize) -> Option<Self> {
        let word = u64::from_le_bytes(*input.get(at..)?.first_chunk()?);
        let (literal_bytes, length) =
            (usize::from(word as u8 >> MATCH_BITS), word as usize & MATCH_LIMIT);
        if literal_bytes >= LITERALS_LIMIT || length == MATCH_LIMIT {
            return None;
        }
        let (distance, is_near) = read_distance((word >> (8 + 8 * literal_bytes)) as u16, distance);
        Some(Self {
            kind: TokenKind::Sequence,
            literals_at: at + 1,
            literal_bytes,
            match_bytes: length + MIN_MATCH_BYTES,
            distance,
            is_near,
            next: at + literal_bytes + 3 - usize::from(is_near),
        })
    }

    #[inline(always)]
    fn any_at(input: &[u8], mut at: usize, distance: usize) -> Option<Self> {
        let is_sealed = input.get(at..)?.starts_with(&SEAL);
        at += if is_sealed { SEAL.len() } else { 1 };
        let token = *input.get(at - 1)?;
        if token >= FIRST_RUN_TOKEN {
            let form = RunForm::from_code(token - FIRST_RUN_TOKEN)?;
            let literal_bytes = take_number(input, &mut at)?;
            let next =
                Some(at + form.packed_bytes(literal_bytes)).filter(|&it| it <= input.len())?;
            let kind = if is_sealed { TokenKind::SealedRun } else { TokenKind::Run(form) };
            return Some(Self {
                kind,
                literals_at: at,
                literal_bytes,
                match_bytes: 0,
                distance,
                is_near: false,
                next,
            });
        }

        let mut literal_bytes = usize::from(token >> MATCH_BITS);
        if literal_bytes == LITERALS_LIMIT {
            literal_bytes += take_number(input, &mut at)?;
        }
        let literals_at = at;
        at += literal_bytes;
        let bytes = u16::from_le_bytes([*input.get(at)?, *input.get(at + 1).unwrap_or(&0)]);
        let (distance, is_near) = read_distance(bytes, distance);
        at += 2 - usize::from(is_near);

        let mut match_bytes = usize::from(token) & MATCH_LIMIT;
        if match_bytes == MATCH_LIMIT {
            match_bytes += take_number(input, &mut at)?;
        }
        match_bytes += MIN_MATCH_BYTES;
        let kind = TokenKind::Sequence;
        (at <= input.len()).then_some(Self {
            kind,
            literals_at,
            literal_bytes,
            match_bytes,
            distance,
            is_near,
            next: at,
        })
    }
}

/// The distance that begins with these two bytes, the first in the low bits, and whether it takes only the first.
#[inline(always)]
fn read_distance(bytes: u16, last: usize) -> (usize, bool) {
    // Whether a distance is near is hard to predict, so it is chosen without a branch.
    let is_near = bytes as u8 >= FIRST_NEAR_BYTE;
    let near = last
        .wrapping_add(usize::from(bytes as u8))
        .wrapping_sub(usize::from(FIRST_NEAR_BYTE) + NEAR_BELOW);
    (std::hint::select_unpredictable(is_near, near, bytes.swap_bytes().into()), is_near)
}

#[inline]
fn take_number(input: &[u8], at: &mut usize) -> Option<usize> {
    let mut number = 0;
    loop {
        let byte = *input.get(*at)?;
        *at += 1;
        number += usize::from(byte);
        if byte != u8::MAX {
            return Some(number);
        }
    }
}
