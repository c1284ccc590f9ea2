//! Reading replies.

use crate::parse_integer;

/// Deeper nesting is refused, so that it cannot overflow the stack.
const MAX_DEPTH: usize = 128;

/// One reply, in either protocol. Only aggregates allocate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply<'a> {
    /// A status, such as `OK`.
    Simple(&'a [u8]),
    /// An error, starting with its code.
    Error(&'a [u8]),
    /// An integer.
    Integer(i64),
    /// Any bytes. Verbatim text comes as this too, without its format.
    Bulk(&'a [u8]),
    /// Any of the nulls.
    Null,
    /// True or false.
    Boolean(bool),
    /// A floating-point number, as it was spelled.
    Double(&'a [u8]),
    /// An array or a set.
    Array(Vec<Reply<'a>>),
    /// Keys and their values.
    Map(Vec<(Reply<'a>, Reply<'a>)>),
}

/// The bytes are not a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server's reply is not RESP")]
pub struct BadReply;

impl<'a> Reply<'a> {
    /// The first reply in `input` and its length, once it is whole.
    pub fn parse(input: &'a [u8]) -> Result<Option<(Self, usize)>, BadReply> {
        let mut reader = Reader { rest: input };
        match reader.reply(0) {
            Ok(reply) => Ok(Some((reply, input.len() - reader.rest.len()))),
            Err(Short::Incomplete) => Ok(None),
            Err(Short::Malformed) => Err(BadReply),
        }
    }

    /// Its bytes, if it is a bulk or a status.
    pub fn as_bytes(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Bulk(bytes) | Self::Simple(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// Its value, if it is an integer.
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(value) = *self { Some(value) } else { None }
    }

    /// Its items, if it is an array.
    pub fn as_array(&self) -> Option<&[Self]> {
        if let Self::Array(items) = self { Some(items) } else { None }
    }
}

enum Short {
    Incomplete,
    Malformed,
}

struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn reply(&mut self, depth: usize) -> Result<Reply<'a>, Short> {
        if depth > MAX_DEPTH {
            return Err(Short::Malformed);
        }
        let end = memchr::memchr(b'\n', self.rest).ok_or(Short::Incomplete)?;
        let (marker, line) =
            self.take(end.saturating_sub(1))?.split_first().ok_or(Short::Malformed)?;
        let number = || parse_integer(line).ok_or(Short::Malformed);
        let length = || usize::try_from(number()?).map_err(|_| Short::Malformed);
        Ok(match (marker, line) {
            (b'$' | b'*', b"-1") | (b'_', b"") => Reply::Null,
            (b'$', _) => Reply::Bulk(self.take(length()?)?),
            (b'+', _) => Reply::Simple(line),
            (b'-', _) => Reply::Error(line),
            (b':', _) => Reply::Integer(number()?),
            (b',', _) => Reply::Double(line),
            (b'#', b"t" | b"f") => Reply::Boolean(line == b"t"),
            (b'=', _) => Reply::Bulk(self.take(length()?)?.get(4..).ok_or(Short::Malformed)?),
            (b'*' | b'~', _) => {
                let items = (0..length()?).map(|_| self.reply(depth + 1));
                Reply::Array(items.collect::<Result<_, _>>()?)
            }
            (b'%', _) => {
                let pair = |_| Ok((self.reply(depth + 1)?, self.reply(depth + 1)?));
                Reply::Map((0..length()?).map(pair).collect::<Result<_, _>>()?)
            }
            _ => return Err(Short::Malformed),
        })
    }

    /// The next `length` bytes, which a line end must follow.
    fn take(&mut self, length: usize) -> Result<&'a [u8], Short> {
        let (taken, rest) = self.rest.split_at_checked(length + 2).ok_or(Short::Incomplete)?;
        self.rest = rest;
        taken.strip_suffix(b"\r\n").ok_or(Short::Malformed)
    }
}
