//! Matches Lua's patterns. Backtracking can take exponential time on a hostile pattern, so every
//! byte that is examined is paid for.

use std::ops::{Range, RangeInclusive};

use crate::budget::{RunBudget, StopReason};

const MAX_DEPTH: usize = 200;
const MAX_CAPTURES: usize = 32;
/// Testing a byte against a set cannot be interrupted.
const MAX_SET_BYTES: usize = 64 << 10;

pub struct Match {
    pub span: Range<usize>,
    pub captures: Vec<Capture>,
}

impl Match {
    /// Where the search for the next match starts. An empty match must not be found again.
    pub fn resume_at(&self) -> usize {
        self.span.end.max(self.span.start + 1)
    }
}

#[derive(Clone, Copy)]
pub enum Capture {
    Open(usize),
    Closed(usize, usize),
    /// A position capture, `()`.
    Position(usize),
}

pub enum MatchError {
    Stopped(StopReason),
    Malformed(&'static str),
    TooComplex,
}

/// The first match that starts at one of these offsets.
pub fn find(
    subject: &[u8],
    pattern: &[u8],
    starts: RangeInclusive<usize>,
    budget: &mut RunBudget<'_>,
) -> Result<Option<Match>, MatchError> {
    let mut matcher = Matcher { subject, budget, captures: Vec::new() };
    matcher.spend(8)?;
    for start in starts {
        if let Some(end) = matcher.attempt(start, pattern, 0)? {
            return Ok(Some(Match { span: start..end, captures: matcher.captures }));
        }
    }
    Ok(None)
}

/// Where a match ends, if there is one.
type MatchResult = Result<Option<usize>, MatchError>;

struct Matcher<'m, 'a> {
    subject: &'m [u8],
    budget: &'m mut RunBudget<'a>,
    /// A failed attempt leaves the captures as it found them.
    captures: Vec<Capture>,
}

impl Matcher<'_, '_> {
    fn spend(&mut self, steps: usize) -> Result<(), MatchError> {
        self.budget.spend(steps).map_err(MatchError::Stopped)
    }

    fn attempt(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> MatchResult {
        if depth > MAX_DEPTH {
            return Err(MatchError::TooComplex);
        }
        loop {
            self.spend(1)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', b')', rest @ ..] => {
                    return self.open(Capture::Position(at), at, rest, depth + 1);
                }
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth + 1),
                [b')', rest @ ..] => return self.close(at, rest, depth + 1),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'f', rest @ ..] if rest.starts_with(b"[") => {
                    let (set, rest) = self.split_item(rest)?;
                    let inside = |at| item_matches(set, self.subject.get(at).copied().unwrap_or(0));
                    ((!inside(at.wrapping_sub(1)) && inside(at)).then_some(at), rest)
                }
                [b'%', b'b', ..] => return Err(MatchError::Malformed("unbalanced pattern")),
                [b'%', b'f', ..] => {
                    return Err(MatchError::Malformed("missing '[' after '%f' in pattern"));
                }
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeated(at, *digit)?, rest),
                _ => match self.split_item(pattern)? {
                    (item, [quantifier @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.quantified(at, item, *quantifier, rest, depth + 1);
                    }
                    (item, rest) => (self.matches_at(at, item)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn quantified(
        &mut self,
        at: usize,
        item: &[u8],
        quantifier: u8,
        rest: &[u8],
        depth: usize,
    ) -> MatchResult {
        let mut end = at;
        if quantifier == b'-' {
            loop {
                match self.attempt(end, rest, depth)? {
                    None if self.matches_at(end, item)? => end += 1,
                    found => return Ok(found),
                }
            }
        }
        while (quantifier != b'?' || end == at) && self.matches_at(end, item)? {
            end += 1;
        }
        for end in (at + usize::from(quantifier == b'+')..=end).rev() {
            if let found @ Some(_) = self.attempt(end, rest, depth)? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    fn matches_at(&mut self, at: usize, item: &[u8]) -> Result<bool, MatchError> {
        self.spend(1 + item.len() / 2)?;
        Ok(self.subject.get(at).is_some_and(|byte| item_matches(item, *byte)))
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> MatchResult {
        if self.captures.len() == MAX_CAPTURES {
            return Err(MatchError::Malformed("too many captures"));
        }
        self.captures.push(capture);
        let found = self.attempt(at, rest, depth)?;
        self.captures.pop_if(|_| found.is_none());
        Ok(found)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> MatchResult {
        let open = |(index, capture): (usize, &Capture)| match capture {
            Capture::Open(start) => Some((index, *start)),
            _ => None,
        };
        let (index, start) = self
            .captures
            .iter()
            .enumerate()
            .rev()
            .find_map(open)
            .ok_or(MatchError::Malformed("invalid pattern capture"))?;
        self.captures[index] = Capture::Closed(start, at);
        let found = self.attempt(at, rest, depth)?;
        if found.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(found)
    }

    /// Matches a back-reference, `%1` to `%9`.
    fn repeated(&mut self, at: usize, digit: u8) -> MatchResult {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))).copied() {
            None | Some(Capture::Open(_)) => Err(MatchError::Malformed("invalid capture index")),
            Some(Capture::Position(_)) => Ok(None),
            Some(Capture::Closed(start, end)) => {
                self.spend((end - start) / 16)?;
                Ok(self.subject[at..]
                    .starts_with(&self.subject[start..end])
                    .then_some(at + end - start))
            }
        }
    }

    /// Matches balanced delimiters, as in `%b()`.
    fn balanced(&mut self, at: usize, open: u8, close: u8) -> MatchResult {
        if self.subject.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut unclosed = 1;
        for end in at + 1..self.subject.len() {
            self.spend(1)?;
            let byte = self.subject[end];
            unclosed += if byte == close { -1 } else { i32::from(byte == open) };
            if unclosed == 0 {
                return Ok(Some(end + 1));
            }
        }
        Ok(None)
    }

    /// The first item that matches one byte, and the rest of the pattern.
    fn split_item<'p>(&mut self, pattern: &'p [u8]) -> Result<(&'p [u8], &'p [u8]), MatchError> {
        let width = |at: usize| if pattern.get(at) == Some(&b'%') { 2 } else { 1 };
        let mut end = width(0);
        if pattern[0] == b'[' {
            end += usize::from(pattern.get(1) == Some(&b'^'));
            end += width(end);
            while *pattern
                .get(end)
                .ok_or(MatchError::Malformed("malformed pattern (missing ']')"))?
                != b']'
            {
                self.spend(1)?;
                end += width(end);
                if end > MAX_SET_BYTES {
                    return Err(MatchError::TooComplex);
                }
            }
            end += 1;
        }
        pattern
            .split_at_checked(end)
            .ok_or(MatchError::Malformed("malformed pattern (ends with '%')"))
    }
}

fn item_matches(item: &[u8], byte: u8) -> bool {
    match item {
        [b'.'] => true,
        [b'%', class] => class_matches(*class, byte),
        [b'[', b'^', members @ .., _] => !set_matches(members, byte),
        [b'[', members @ .., _] => set_matches(members, byte),
        _ => item == [byte],
    }
}

fn set_matches(mut members: &[u8], byte: u8) -> bool {
    loop {
        let (found, rest) = match members {
            [] => return false,
            // After a range that ends in `%`, Lua lets a last `%` escape the closing bracket.
            [b'%'] => return byte == b']',
            [b'%', class, rest @ ..] => (class_matches(*class, byte), rest),
            [from, b'-', to, rest @ ..] => ((*from..=*to).contains(&byte), rest),
            [one, rest @ ..] => (*one == byte, rest),
        };
        if found {
            return true;
        }
        members = rest;
    }
}

fn class_matches(class: u8, byte: u8) -> bool {
    let within = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => crate::number::is_space(byte),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return class == byte,
    };
    within == class.is_ascii_lowercase()
}
