//! The patterns of `KEYS`, `SCAN`, `PSUBSCRIBE` and `CONFIG GET`.

use cluster::HashSlot;

use crate::failure::{CommandResult, exceed};
use crate::meter::RequestMeter;
use crate::slot::{hash_tag, slot_of};

/// Matching takes up to the pattern's length times the text's. With this bound, any one key is
/// matched in a few milliseconds.
const MAX_PATTERN_BYTES: usize = 1024;
const ATTEMPT_NS_PER_BYTE: usize = 4;

/// A pattern of `*`, `?`, `[classes]` and `\` escapes.
#[derive(Clone, Copy)]
pub struct GlobPattern<'a>(&'a [u8]);

impl<'a> GlobPattern<'a> {
    pub const ALL: Self = Self(b"*");

    pub fn new(pattern: &'a [u8]) -> CommandResult<Self> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return exceed(format!("ERR a pattern may take at most {MAX_PATTERN_BYTES} bytes"));
        }
        Ok(Self(pattern))
    }

    /// The text before the first wildcard or escape, with which every match begins.
    pub fn literal_prefix(pattern: &[u8]) -> &[u8] {
        pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
    }

    /// The slot of all keys that match, if the pattern has no wildcard, or has a hash tag before the first.
    pub fn only_slot(self) -> Option<HashSlot> {
        let literal = Self::literal_prefix(self.0);
        let is_one_key = !literal.is_empty() && literal == self.0;
        (is_one_key || hash_tag(literal).is_some()).then(|| slot_of(literal))
    }

    pub fn matches(self, text: &[u8], meter: &RequestMeter) -> CommandResult<bool> {
        self.matches_within(text, |work_ns| meter.charge(work_ns))
    }

    /// Tells `charge` of the work as it goes, and stops at its first error.
    pub fn matches_within<Error>(
        self,
        mut text: &[u8],
        mut charge: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        // An attempt is one try at matching what follows the latest star. It goes over the pattern at most once, so
        // this covers the last attempt. Each of the others is charged for as much as it has gone over.
        charge(ATTEMPT_NS_PER_BYTE * self.0.len())?;
        let mut pattern = self.0;
        // Backtracking to the latest star alone is enough, which avoids exponential time. This
        // holds the pattern after that star, and the text that it was last tried against.
        let mut star: Option<(&[u8], &[u8])> = None;
        loop {
            (pattern, text) = match (pattern, text) {
                ([b'*'], _) | ([], []) => return Ok(true),
                ([b'*', rest @ ..], _) => *star.insert((rest, text)),
                _ => match (take_one(pattern, text.first().copied()), star) {
                    ((true, rest), _) => (rest, &text[1..]),
                    ((false, untried), Some((rest, [_, after @ ..]))) => {
                        charge(ATTEMPT_NS_PER_BYTE * (1 + rest.len() - untried.len()))?;
                        *star.insert((rest, after))
                    }
                    _ => return Ok(false),
                },
            };
        }
    }
}

/// Whether the pattern's first item matches `byte`, and the rest of the pattern.
#[inline]
fn take_one(pattern: &[u8], byte: Option<u8>) -> (bool, &[u8]) {
    let Some(byte) = byte else { return (false, pattern) };
    match pattern {
        [] => (false, pattern),
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', members @ ..] => {
            let (found, rest) = class(members, byte);
            (!found, rest)
        }
        [b'[', members @ ..] => class(members, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    }
}

/// Whether `byte` is in the class that starts at `members`, and the pattern after the class.
fn class(mut members: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (from, to, rest) = match members {
            [] => return (found, members),
            [b']', rest @ ..] => return (found, rest),
            [b'\\', one, rest @ ..] => (one, one, rest),
            [from, b'-', to, rest @ ..] => (from, to, rest),
            [one, rest @ ..] => (one, one, rest),
        };
        found |= (from.min(to)..=from.max(to)).contains(&&byte);
        members = rest;
    }
}
