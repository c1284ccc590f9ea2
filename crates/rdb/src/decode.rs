//! Reads one value, in pieces.

use std::io::Read;
use std::str::FromStr;

use keyspace::{HashField, Value};

use crate::error::{RdbError, RdbResult};
use crate::format::{Encoding, MemberLayout};
use crate::input::Input;
use crate::list::ListDecoder;
use crate::packed::PackedItems;
use crate::stream_decode::StreamDecoder;

const BAD_SCORE: RdbError = RdbError::Malformed("a score is not a number");
const BAD_EXPIRY: RdbError = RdbError::Malformed("a field's expiry is out of range");

/// What is left to read of a value.
pub enum ValueDecoder {
    Done,
    String,
    Counted { layout: MemberLayout, remaining: u64, earliest_expiry_ms: i64 },
    Packed { layout: MemberLayout, items: PackedItems },
    List(ListDecoder),
    Stream(Box<StreamDecoder>),
}

impl ValueDecoder {
    pub fn begin(encoding: Encoding, input: &mut Input<impl Read>) -> RdbResult<Self> {
        let mut read_earliest_expiry = |layout| match layout {
            MemberLayout::RedisExpiringField => input.time_ms(),
            _ => Ok(0),
        };
        Ok(match encoding {
            Encoding::String => Self::String,
            Encoding::Counted(layout) => {
                let earliest_expiry_ms = read_earliest_expiry(layout)?;
                Self::Counted { layout, remaining: input.length()?, earliest_expiry_ms }
            }
            Encoding::Packed(container, layout) => {
                read_earliest_expiry(layout)?;
                Self::Packed { layout, items: PackedItems::new(container, input)? }
            }
            Encoding::List(layout) => Self::List(ListDecoder::begin(layout, input)?),
            Encoding::Stream { revision } => {
                Self::Stream(StreamDecoder::begin(revision, input)?.into())
            }
            Encoding::Unsupported(it) => return Err(RdbError::UnsupportedType(it.type_name())),
        })
    }

    /// A whole string, or the next members of a collection. An empty collection has no pieces.
    pub fn next_piece(&mut self, input: &mut Input<impl Read>) -> RdbResult<Option<Value>> {
        let mut piece = match self {
            Self::Done => return Ok(None),
            Self::String => {
                *self = Self::Done;
                return Ok(Some(Value::String(input.string()?)));
            }
            Self::List(list) => {
                let (mut elements, mut bytes) = (Vec::new(), 0);
                while !Value::is_full_piece(elements.len(), bytes)
                    && let Some(element) = list.next_element(input)?
                {
                    bytes += elements.push_mut(element).len();
                }
                return Ok((!elements.is_empty()).then_some(Value::List(elements)));
            }
            Self::Stream(stream) => {
                return Ok(stream.next_piece(input)?.map(|piece| Value::Stream(piece.into())));
            }
            Self::Counted { layout, .. } | Self::Packed { layout, .. } => empty_value(*layout),
        };
        let mut bytes = 0;
        while !Value::is_full_piece(piece.member_count(), bytes) && self.begin_member(input)? {
            bytes += match &mut piece {
                Value::Hash(fields) => {
                    let field = fields.push_mut(self.field(input)?);
                    field.name.len() + field.value.len()
                }
                Value::Set(members) => members.push_mut(self.string(input)?).len(),
                Value::SortedSet(members) => {
                    members.push_mut((self.string(input)?, self.score(input)?)).0.len()
                }
                _ => unreachable!("the other types have been read"),
            };
        }
        Ok((piece.member_count() > 0).then_some(piece))
    }

    /// Returns whether there is another member.
    fn begin_member(&mut self, input: &mut Input<impl Read>) -> RdbResult<bool> {
        match self {
            Self::Counted { remaining: remaining @ 1.., .. } => {
                *remaining -= 1;
                Ok(true)
            }
            Self::Packed { items, .. } => Ok(!items.has_ended(input)?),
            _ => Ok(false),
        }
    }

    fn string(&mut self, input: &mut Input<impl Read>) -> RdbResult<Vec<u8>> {
        if let Self::Packed { items, .. } = self { items.item(input) } else { input.string() }
    }

    fn score(&mut self, input: &mut Input<impl Read>) -> RdbResult<f64> {
        let score = match self {
            Self::Packed { items, .. } => parse(&items.item(input)?),
            Self::Counted { layout: MemberLayout::NameAndBinaryScore, .. } => {
                Some(f64::from_le_bytes(input.array()?))
            }
            _ => match input.byte()? {
                253 => None,
                254 => Some(f64::INFINITY),
                255 => Some(f64::NEG_INFINITY),
                length => parse(&input.bytes(length.into())?),
            },
        };
        score.filter(|score| !score.is_nan()).ok_or(BAD_SCORE)
    }

    fn field(&mut self, input: &mut Input<impl Read>) -> RdbResult<HashField> {
        use MemberLayout::{RedisExpiringField, ValkeyExpiringField};
        let mut expires_at_ms = None;
        if let Self::Counted { layout: RedisExpiringField, earliest_expiry_ms, .. } = self
            && let Some(delay_ms) = input.length()?.checked_sub(1)
        {
            expires_at_ms =
                Some(earliest_expiry_ms.checked_add_unsigned(delay_ms).ok_or(BAD_EXPIRY)?);
        }
        let (name, value) = (self.string(input)?, self.string(input)?);
        match self {
            Self::Counted { layout: ValkeyExpiringField, .. } => {
                expires_at_ms = Some(input.time_ms()?).filter(|at_ms| *at_ms != -1);
            }
            Self::Packed { layout: RedisExpiringField, items } => {
                expires_at_ms =
                    Some(parse(&items.item(input)?).ok_or(BAD_EXPIRY)?).filter(|at_ms| *at_ms != 0);
            }
            _ => {}
        }
        let expires_at_ms = expires_at_ms.map(u64::try_from).transpose().or(Err(BAD_EXPIRY))?;
        Ok(HashField { name, value, expires_at_ms })
    }
}

fn empty_value(layout: MemberLayout) -> Value {
    use MemberLayout::*;
    match layout {
        Name => Value::Set(Vec::new()),
        NameAndTextScore | NameAndBinaryScore => Value::SortedSet(Vec::new()),
        Field | ValkeyExpiringField | RedisExpiringField => Value::Hash(Vec::new()),
    }
}

fn parse<T: FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}
