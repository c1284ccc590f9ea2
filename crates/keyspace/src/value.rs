//! Values apart from how a lane stores them, for whatever carries keys in or out: `DUMP`, `RESTORE`,
//! backups and RDB files.
//!
//! A collection may be too large for one transaction, so it is read and written in *pieces*. A piece is
//! a value with some of the members.

use crate::entry::{KeyEntry, MAX_VALUE_BYTES, ValueKind};
use crate::hash::{HashError, WorkMeter};
use crate::key::LookupKey;
use crate::operations::Keyspace;

const PIECE_MEMBERS: usize = 256;
const PIECE_BYTES: usize = 64 << 10;
/// About what it takes to allocate a copy of one member.
const MEMBER_COPY_NS: usize = 100;

/// What a key holds, or a piece of that.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// Plain bytes, which are always in one piece.
    String(Vec<u8>),
    /// Fields.
    Hash(Vec<HashField>),
    /// Members.
    Set(Vec<Vec<u8>>),
    /// Members and their scores, none of which is NaN.
    SortedSet(Vec<(Vec<u8>, f64)>),
}

/// One field of a [`Value::Hash`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HashField {
    /// The field's name.
    pub name: Vec<u8>,
    /// Its value.
    pub value: Vec<u8>,
    /// The Unix time in milliseconds at which it expires.
    pub expires_at_ms: Option<u64>,
}

/// What [`Keyspace::read_piece`] returns.
#[derive(Clone, Debug, PartialEq)]
pub struct ValuePiece {
    /// The string, or some of the collection's members.
    pub value: Value,
    /// When the key expires.
    pub expires_at_ms: Option<u64>,
    /// Where the next piece starts, unless this is the last.
    pub next_cursor: Option<u64>,
}

impl Value {
    /// Whether a piece with this many members, of this many bytes in all, should take no more.
    pub fn is_full_piece(members: usize, bytes: usize) -> bool {
        members >= PIECE_MEMBERS || bytes >= PIECE_BYTES
    }

    /// Joins the pieces that `next_piece` gives, if there are any.
    pub fn from_pieces<E>(
        mut next_piece: impl FnMut() -> Result<Option<Self>, E>,
    ) -> Result<Option<Self>, E> {
        let Some(mut value) = next_piece()? else { return Ok(None) };
        while let Some(piece) = next_piece()? {
            match (&mut value, piece) {
                (Self::Hash(all), Self::Hash(more)) => all.extend(more),
                (Self::Set(all), Self::Set(more)) => all.extend(more),
                (Self::SortedSet(all), Self::SortedSet(more)) => all.extend(more),
                _ => unreachable!("a value's pieces are of one kind, and a string has only one"),
            }
        }
        Ok(Some(value))
    }

    /// The number of fields or members. A string has none.
    pub fn member_count(&self) -> usize {
        match self {
            Self::String(_) => 0,
            Self::Hash(fields) => fields.len(),
            Self::Set(members) => members.len(),
            Self::SortedSet(members) => members.len(),
        }
    }

    /// The names of the fields, or the members.
    pub fn member_names(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.member_count()).map(move |index| match self {
            Self::String(_) => unreachable!("a string has no members"),
            Self::Hash(fields) => &*fields[index].name,
            Self::Set(members) => &members[index],
            Self::SortedSet(members) => &members[index].0,
        })
    }

    /// The bytes of the string, or of all members with their values or scores.
    pub fn raw_bytes(&self) -> usize {
        match self {
            Self::String(bytes) => bytes.len(),
            Self::Hash(fields) => fields.iter().map(|it| it.name.len() + it.value.len()).sum(),
            Self::Set(members) => members.iter().map(Vec::len).sum(),
            Self::SortedSet(members) => {
                members.iter().map(|it| it.0.len() + size_of::<f64>()).sum()
            }
        }
    }

    /// Whether this is a hash in which some field has an expiry.
    pub fn has_expiring_fields(&self) -> bool {
        matches!(self, Self::Hash(fields) if fields.iter().any(|it| it.expires_at_ms.is_some()))
    }
}

impl Keyspace<'_> {
    /// The piece of `key` at `cursor`, which starts at 0. If the key does not change meanwhile, its
    /// pieces have each member once.
    pub fn read_piece<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        _cursor: u64,
        meter: &M,
    ) -> Result<Option<ValuePiece>, M::Error> {
        let key = key.into();
        let Some(entry) = self.get(key).map_err(HashError::Aborted)? else { return Ok(None) };
        let expires_at_ms = entry.expires_at_ms;
        meter.charge(entry.value.len())?;
        let value = match entry.kind {
            ValueKind::String => Value::String(entry.value.to_vec()),
            ValueKind::Hash => {
                let mut fields = Vec::new();
                for (name, value) in self.hash(key, meter)?.iter() {
                    meter.charge(MEMBER_COPY_NS)?;
                    let (name, value) = (name.to_vec(), value.to_vec());
                    fields.push(HashField { name, value, expires_at_ms: None });
                }
                Value::Hash(fields)
            }
            ValueKind::Set | ValueKind::SortedSet => return Err(HashError::WrongKind.into()),
        };
        Ok(Some(ValuePiece { value, expires_at_ms, next_cursor: None }))
    }

    /// The whole value of `key`, and when it expires.
    pub fn read_value<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        meter: &M,
    ) -> Result<Option<(Value, Option<u64>)>, M::Error> {
        let (key, mut cursor, mut expires_at_ms) = (key.into(), Some(0), None);
        let value = Value::from_pieces::<M::Error>(|| {
            let Some(start) = cursor else { return Ok(None) };
            let Some(piece) = self.read_piece(key, start, meter)? else { return Ok(None) };
            (cursor, expires_at_ms) = (piece.next_cursor, piece.expires_at_ms);
            Ok(Some(piece.value))
        })?;
        Ok(value.map(|value| (value, expires_at_ms)))
    }

    /// Makes `key` hold a string, or adds a piece's members to its collection, and then sets its expiry.
    /// Writing a piece again changes nothing.
    pub fn write_piece<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        piece: &Value,
        expires_at_ms: Option<u64>,
        meter: &M,
    ) -> Result<(), M::Error> {
        let key = key.into();
        match piece {
            Value::String(value) if value.len() > MAX_VALUE_BYTES => {
                return Err(HashError::TooLarge.into());
            }
            Value::String(value) => {
                meter.charge(value.len())?;
                let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value };
                return Ok(self.put(key, entry).map_err(HashError::Aborted)?);
            }
            Value::Hash(fields) if !piece.has_expiring_fields() => {
                self.set_fields(key, fields.iter().map(|it| (&*it.name, &*it.value)), meter)?;
            }
            Value::Hash(_) | Value::Set(_) | Value::SortedSet(_) => {
                return Err(HashError::WrongKind.into());
            }
        }
        self.set_expiry(key, expires_at_ms).map_err(HashError::Aborted)?;
        Ok(())
    }
}
