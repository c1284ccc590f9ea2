//! Reading one word of a request.

use std::borrow::Cow;

use crate::failure::{CommandResult, NOT_INTEGER};

/// Ways to interpret one word of a request.
pub trait ArgExt {
    /// Whether the word is this keyword, ignoring case.
    fn is_keyword(&self, keyword: &str) -> bool;

    /// The word as an integer, or Redis's usual error.
    fn integer(&self) -> CommandResult<i64>;

    /// The first 128 bytes of the word, for quoting in an error.
    fn excerpt(&self) -> Cow<'_, str>;
}

impl ArgExt for [u8] {
    #[inline]
    fn is_keyword(&self, keyword: &str) -> bool {
        self.eq_ignore_ascii_case(keyword.as_bytes())
    }

    #[inline]
    fn integer(&self) -> CommandResult<i64> {
        Ok(resp::parse_integer(self).ok_or(NOT_INTEGER)?)
    }

    fn excerpt(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(&self[..self.len().min(128)])
    }
}
