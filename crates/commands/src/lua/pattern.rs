//! What matching a Lua pattern will cost.
//!
//! Lua's matcher is C that no hook interrupts. It backtracks, for years if the pattern is chosen
//! well, and recurses until the process's stack overflows. So each match is rehearsed here first,
//! taking the same path but counting, and only one that ends in time is given to Lua.

const MAX_DEPTH: usize = 200;
const MAX_CAPTURES: usize = 32;

/// Which matches are wanted.
#[derive(Clone, Copy)]
pub enum Search {
    /// The first from this offset, as in `find` and `match`.
    First(usize),
    /// Every one, as in `gsub`.
    Every,
    /// Every one, and `^` is no anchor, as in `gmatch`.
    EveryUnanchored,
}

/// The steps that the search takes, unless that is over `limit`.
pub fn cost(subject: &[u8], pattern: &[u8], search: Search, limit: usize) -> Option<usize> {
    // To Lua 5.1, a pattern is a C string.
    let pattern = &pattern[..memchr::memchr(0, pattern).unwrap_or(pattern.len())];
    let mut rehearsal = Rehearsal { subject, steps_left: limit, captures: Vec::new() };
    match rehearsal.search(pattern, search) {
        Err(End::TooCostly) => None,
        Ok(()) | Err(End::Malformed) => Some(limit - rehearsal.steps_left),
    }
}

enum End {
    TooCostly,
    /// Lua raises an error at this same point.
    Malformed,
}

#[derive(Clone, Copy)]
enum Capture {
    Open(usize),
    Closed(usize, usize),
    Position,
}

/// Where a match ends, if there is one.
type Found = Result<Option<usize>, End>;

struct Rehearsal<'a> {
    subject: &'a [u8],
    steps_left: usize,
    captures: Vec<Capture>,
}

impl Rehearsal<'_> {
    fn spend(&mut self, steps: usize) -> Result<(), End> {
        self.steps_left = self.steps_left.checked_sub(steps).ok_or(End::TooCostly)?;
        Ok(())
    }

    fn search(&mut self, pattern: &[u8], search: Search) -> Result<(), End> {
        let anchored = pattern.starts_with(b"^") && !matches!(search, Search::EveryUnanchored);
        let mut at = if let Search::First(offset) = search { offset } else { 0 };
        while at <= self.subject.len() {
            self.captures.clear();
            let found = self.attempt(at, &pattern[usize::from(anchored)..], 0)?;
            if anchored || (found.is_some() && matches!(search, Search::First(_))) {
                break;
            }
            at = found.unwrap_or(at).max(at + 1);
        }
        Ok(())
    }

    fn attempt(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Found {
        if depth > MAX_DEPTH {
            return Err(End::TooCostly);
        }
        loop {
            self.spend(1)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', b')', rest @ ..] => {
                    return self.open(Capture::Position, at, rest, depth + 1);
                }
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth + 1),
                [b')', rest @ ..] => return self.close(at, rest, depth + 1),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'f', rest @ ..] if rest.starts_with(b"[") => {
                    let (set, rest) = self.split_item(rest)?;
                    let inside = |at| item_matches(set, self.subject.get(at).copied().unwrap_or(0));
                    ((!inside(at.wrapping_sub(1)) && inside(at)).then_some(at), rest)
                }
                [b'%', b'b' | b'f', ..] => return Err(End::Malformed),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeated(at, *digit)?, rest),
                _ => match self.split_item(pattern)? {
                    (item, [how @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.quantified(at, item, *how, rest, depth + 1);
                    }
                    (item, rest) => (self.takes(at, item)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn quantified(&mut self, at: usize, item: &[u8], how: u8, rest: &[u8], depth: usize) -> Found {
        let mut end = at;
        if how == b'-' {
            loop {
                match self.attempt(end, rest, depth)? {
                    None if self.takes(end, item)? => end += 1,
                    found => return Ok(found),
                }
            }
        }
        while (how != b'?' || end == at) && self.takes(end, item)? {
            end += 1;
        }
        for end in (at + usize::from(how == b'+')..=end).rev() {
            if let found @ Some(_) = self.attempt(end, rest, depth)? {
                return Ok(found);
            }
        }
        Ok(None)
    }

    fn takes(&mut self, at: usize, item: &[u8]) -> Result<bool, End> {
        self.spend(1 + item.len() / 4)?;
        Ok(self.subject.get(at).is_some_and(|byte| item_matches(item, *byte)))
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> Found {
        if self.captures.len() == MAX_CAPTURES {
            return Err(End::Malformed);
        }
        self.captures.push(capture);
        let found = self.attempt(at, rest, depth)?;
        self.captures.pop_if(|_| found.is_none());
        Ok(found)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> Found {
        let open = |(index, capture): (usize, &Capture)| match capture {
            Capture::Open(start) => Some((index, *start)),
            _ => None,
        };
        let (index, start) =
            self.captures.iter().enumerate().rev().find_map(open).ok_or(End::Malformed)?;
        self.captures[index] = Capture::Closed(start, at);
        let found = self.attempt(at, rest, depth)?;
        if found.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(found)
    }

    /// `%1` to `%9`.
    fn repeated(&mut self, at: usize, digit: u8) -> Found {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))).copied() {
            None | Some(Capture::Open(_)) => Err(End::Malformed),
            Some(Capture::Position) => Ok(None),
            Some(Capture::Closed(start, end)) => {
                self.spend((end - start) / 16)?;
                Ok(self.subject[at..]
                    .starts_with(&self.subject[start..end])
                    .then_some(at + end - start))
            }
        }
    }

    /// `%b()`.
    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Found {
        // Lua reads the zero after the subject, which no pattern can hold.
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
    fn split_item<'p>(&mut self, pattern: &'p [u8]) -> Result<(&'p [u8], &'p [u8]), End> {
        let width = |at: usize| if pattern.get(at) == Some(&b'%') { 2 } else { 1 };
        let mut end = width(0);
        if pattern[0] == b'[' {
            end += usize::from(pattern.get(1) == Some(&b'^'));
            end += width(end);
            while *pattern.get(end).ok_or(End::Malformed)? != b']' {
                end += width(end);
            }
            end += 1;
        }
        self.spend(end / 4)?;
        pattern.split_at_checked(end).ok_or(End::Malformed)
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
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return class == byte,
    };
    within == class.is_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        /// Were the two to part ways, a cheap rehearsal could vouch for a costly match.
        #[test]
        fn a_rehearsal_ends_where_lua_does(
            subject in "[ab1 ()%\\]-]{0,10}",
            pattern in "(([ab.()$]|%[aAdsb1f]|%b\\(\\)|\\([ab.]\\)|(%f)?\\[[-ab^%\\]]{1,4}\\])[-*+?]?){0,5}",
        ) {
            let lua = mlua::Lua::new();
            let mark = "local s, p = ... return (select(2, pcall(string.gsub, s, '^' .. p, '%0|')))";
            let marked: String = lua.load(mark).call((&*subject, &*pattern)).unwrap();

            let mut rehearsal =
                Rehearsal { subject: subject.as_bytes(), steps_left: usize::MAX, captures: vec![] };
            match rehearsal.attempt(0, pattern.as_bytes(), 0) {
                Ok(end) => prop_assert_eq!(end, marked.find('|'), "{}", marked),
                Err(_) => prop_assert!(marked.replace('|', "") != subject),
            }
        }
    }
}
