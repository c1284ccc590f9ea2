//! Reading replies.

use crate::parse_integer;

/// Deeper nesting is refused, so that it cannot overflow the stack.
const MAX_DEPTH: usize = 128;

/// One reply, in either protocol. Only aggregates allocate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RespReply<'a> {
    /// A status, such as `OK`.
    Simple(&'a [u8]),
    /// An error, starting with its code.
    Error(&'a [u8]),
    /// An integer.
    Integer(i64),
    /// A bulk string. A verbatim string is read as this too, without its format prefix.
    Bulk(&'a [u8]),
    /// Any of the nulls.
    Null,
    /// True or false.
    Boolean(bool),
    /// A floating-point number, as the text that the server sent.
    Double(&'a [u8]),
    /// An array or a set.
    Array(Vec<RespReply<'a>>),
    /// A message that answers no request.
    Push(Vec<RespReply<'a>>),
    /// Keys and their values.
    Map(Vec<(RespReply<'a>, RespReply<'a>)>),
}

/// The bytes are not a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server's reply is not RESP")]
pub struct BadReply;

impl<'a> RespReply<'a> {
    /// The first reply in `input` and its length, once it is complete.
    pub fn parse(input: &'a [u8]) -> Result<Option<(Self, usize)>, BadReply> {
        let mut reader = ReplyReader { rest: input };
        match reader.reply(0) {
            Ok(reply) => Ok(Some((reply, input.len() - reader.rest.len()))),
            Err(ParseFailure::Incomplete) => Ok(None),
            Err(ParseFailure::Malformed) => Err(BadReply),
        }
    }

    /// The reply's bytes, if it is a bulk string or a status.
    pub fn as_bytes(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Bulk(bytes) | Self::Simple(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// The reply's value, if it is an integer.
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(value) = *self { Some(value) } else { None }
    }

    /// The reply's items, if it is an array.
    pub fn as_array(&self) -> Option<&[Self]> {
        if let Self::Array(items) = self { Some(items) } else { None }
    }
}

enum ParseFailure {
    Incomplete,
    Malformed,
}

struct ReplyReader<'a> {
    rest: &'a [u8],
}

impl<'a> ReplyReader<'a> {
    fn reply(&mut self, depth: usize) -> Result<RespReply<'a>, ParseFailure> {
        if depth > MAX_DEPTH {
            return Err(ParseFailure::Malformed);
        }
        let end = memchr::memchr(b'\n', self.rest).ok_or(ParseFailure::Incomplete)?;
        let (marker, line) =
            self.take(end.saturating_sub(1))?.split_first().ok_or(ParseFailure::Malformed)?;
        let number = || parse_integer(line).ok_or(ParseFailure::Malformed);
        let length = || usize::try_from(number()?).map_err(|_| ParseFailure::Malformed);
        Ok(match (marker, line) {
            (b'$' | b'*', b"-1") | (b'_', b"") => RespReply::Null,
            (b'$', _) => RespReply::Bulk(self.take(length()?)?),
            (b'+', _) => RespReply::Simple(line),
            (b'-', _) => RespReply::Error(line),
            (b':', _) => RespReply::Integer(number()?),
            (b',', _) => RespReply::Double(line),
            (b'#', b"t" | b"f") => RespReply::Boolean(line == b"t"),
            (b'=', _) => {
                RespReply::Bulk(self.take(length()?)?.get(4..).ok_or(ParseFailure::Malformed)?)
            }
            (b'*' | b'~' | b'>', _) => {
                let items = (0..length()?).map(|_| self.reply(depth + 1));
                let items = items.collect::<Result<_, _>>()?;
                if *marker == b'>' { RespReply::Push(items) } else { RespReply::Array(items) }
            }
            (b'%', _) => {
                let pair = |_| Ok((self.reply(depth + 1)?, self.reply(depth + 1)?));
                RespReply::Map((0..length()?).map(pair).collect::<Result<_, _>>()?)
            }
            _ => return Err(ParseFailure::Malformed),
        })
    }

    /// The next `length` bytes, which a line end must follow.
    fn take(&mut self, length: usize) -> Result<&'a [u8], ParseFailure> {
        let (taken, rest) =
            self.rest.split_at_checked(length + 2).ok_or(ParseFailure::Incomplete)?;
        self.rest = rest;
        taken.strip_suffix(b"\r\n").ok_or(ParseFailure::Malformed)
    }
}
