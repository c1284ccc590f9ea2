//! Where replies end, for those who pass them on unread.

use crate::{BadReply, parse_integer};

/// Finds the end of a reply that arrives in parts, and looks at each byte once at most.
#[derive(Default)]
pub struct ReplyFramer {
    offset: usize,
    /// How many items are missing besides the one at `offset`.
    later_items: usize,
}

impl ReplyFramer {
    /// The length of the first reply in `input`, once that is complete. Until then, `input` may only grow.
    pub fn next(&mut self, input: &[u8]) -> Result<Option<usize>, BadReply> {
        loop {
            let rest = &input[self.offset..];
            let Some(line_end) = memchr::memchr(b'\n', rest) else { return Ok(None) };
            let number =
                || rest.get(1..line_end.saturating_sub(1)).and_then(parse_integer).ok_or(BadReply);
            let count = || Ok(usize::try_from(number()?).unwrap_or(0));
            let (body_bytes, items) = match rest[0] {
                b'$' | b'=' => (usize::try_from(number()?).map_or(0, |length| length + 2), 0),
                b'*' | b'~' | b'>' => (0, count()?),
                b'%' => (0, count()?.saturating_mul(2)),
                b'+' | b'-' | b':' | b',' | b'#' | b'_' | b'(' => (0, 0),
                _ => return Err(BadReply),
            };
            if rest.len() - line_end <= body_bytes {
                return Ok(None);
            }
            self.offset += line_end + 1 + body_bytes;
            match self.later_items.saturating_add(items).checked_sub(1) {
                Some(later_items) => self.later_items = later_items,
                None => return Ok(Some(std::mem::take(self).offset)),
            }
        }
    }
}
