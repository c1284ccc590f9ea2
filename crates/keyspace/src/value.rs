//! Values apart from how a lane stores them, for whatever carries keys in or out: `DUMP`, `RESTORE`,
//! backups and RDB files.
//!
//! A collection may be too large for one transaction, so it is read and written in *pieces*. A piece is
//! a value with some of the members.

use crate::collection::{MAX_MEMBER_BYTES, MemberUpdate};
use crate::entry::{KeyEntry, MAX_KEY_BYTES, MAX_VALUE_BYTES, ValueKind};
use crate::key::LookupKey;
use crate::member::{Member, score_bytes};
use crate::meter::{ValueError, WorkMeter};
use crate::operations::Keyspace;

const PIECE_MEMBERS: usize = 256;
const PIECE_BYTES: usize = 64 << 10;
/// About what a copy of one member takes, besides its bytes.
const MEMBER_COPY_BYTES: usize = 100;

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
            value.append(piece);
        }
        Ok(Some(value))
    }

    /// Adds the members of a later piece.
    pub fn append(&mut self, piece: Self) {
        match (self, piece) {
            (Self::Hash(all), Self::Hash(more)) => all.extend(more),
            (Self::Set(all), Self::Set(more)) => all.extend(more),
            (Self::SortedSet(all), Self::SortedSet(more)) => all.extend(more),
            _ => unreachable!("a value's pieces are of one kind, and a string has only one"),
        }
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
                members.iter().map(|it| it.0.len() + score_bytes(it.1)).sum()
            }
        }
    }

    fn push(&mut self, Member { name, value, score, expires_at_ms }: Member<'_>) {
        let name = name.to_vec();
        match self {
            Self::String(_) => unreachable!("a string has no members"),
            Self::Hash(fields) => {
                fields.push(HashField { name, value: value.into(), expires_at_ms })
            }
            Self::Set(members) => members.push(name),
            Self::SortedSet(members) => members.push((name, score)),
        }
    }

    /// Why no lane can hold the value under this key, if none can. It is worded to follow "keys".
    pub fn exceeded_limit(&self, key: &[u8]) -> Option<&'static str> {
        let longest_value = match self {
            Self::String(bytes) => bytes.len(),
            Self::Hash(fields) => fields.iter().map(|it| it.value.len()).max().unwrap_or(0),
            Self::Set(_) | Self::SortedSet(_) => 0,
        };
        if key.len() > MAX_KEY_BYTES {
            Some("with a name of over 1 KiB")
        } else if longest_value > MAX_VALUE_BYTES {
            Some("with a string or a field's value of over 1 MiB")
        } else if self.member_names().any(|name| name.len() > MAX_MEMBER_BYTES) {
            Some("with a field's name or a member of over 64 KiB")
        } else {
            None
        }
    }

    /// A form in which equal values compare equal, whatever order their members came in. Fields that expire by
    /// `horizon_ms` are left out, and a hash that has no others is `None`.
    pub fn in_canonical_form(mut self, horizon_ms: u64) -> Option<Self> {
        match &mut self {
            Self::String(_) => return Some(self),
            Self::Hash(fields) => {
                fields.retain(|field| field.expires_at_ms.is_none_or(|at_ms| at_ms > horizon_ms));
                fields.sort_unstable_by(|one, other| one.name.cmp(&other.name));
            }
            Self::Set(members) => members.sort_unstable(),
            Self::SortedSet(members) => members.sort_unstable_by(|one, other| one.0.cmp(&other.0)),
        }
        (self.member_count() > 0).then_some(self)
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
        cursor: u64,
        meter: &M,
    ) -> Result<Option<ValuePiece>, M::Error> {
        let key = key.into();
        let Some(entry) = self.get(key)? else { return Ok(None) };
        let KeyEntry { kind, expires_at_ms, .. } = entry;
        let mut value = match kind {
            ValueKind::String => {
                meter.charge(entry.value.len())?;
                let value = Value::String(entry.value.to_vec());
                return Ok(Some(ValuePiece { value, expires_at_ms, next_cursor: None }));
            }
            ValueKind::Hash => Value::Hash(Vec::new()),
            ValueKind::Set => Value::Set(Vec::new()),
            ValueKind::SortedSet => Value::SortedSet(Vec::new()),
        };
        let collection = self.collection(key, kind, meter)?;
        let next = collection.scan(cursor, PIECE_MEMBERS, PIECE_BYTES, |member| {
            meter.charge_memory(MEMBER_COPY_BYTES + member.name.len() + member.value.len())?;
            value.push(member);
            Ok(())
        })?;
        Ok(Some(ValuePiece { value, expires_at_ms, next_cursor: (next != 0).then_some(next) }))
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
    /// Fields that have expired are left out. Writing a piece again changes nothing.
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
                return Err(ValueError::ValueTooLong.into());
            }
            Value::String(value) => {
                meter.charge(value.len())?;
                let entry = KeyEntry { kind: ValueKind::String, expires_at_ms, value };
                return Ok(self.put(key, entry)?);
            }
            Value::Hash(fields) => {
                let now_ms = self.now_ms;
                if let Some(soonest_ms) = fields.iter().filter_map(|it| it.expires_at_ms).min() {
                    self.memory.record_deadline(soonest_ms);
                }
                let live =
                    fields.iter().filter(|it| it.expires_at_ms.is_none_or(|at| now_ms <= at));
                let items = live.map(|field| (&*field.name, field));
                self.update_members(key, ValueKind::Hash, items, meter, |_, field| {
                    let expires_at_ms = field.expires_at_ms.map(|at| at.min(i64::MAX as u64));
                    Ok(MemberUpdate::field(&field.value, expires_at_ms))
                })?;
            }
            Value::Set(members) => {
                let items = members.iter().map(|name| (&**name, MemberUpdate::ADD));
                self.update_members(key, ValueKind::Set, items, meter, |_, update| Ok(update))?;
            }
            Value::SortedSet(members) => {
                let items =
                    members.iter().map(|(name, score)| (&**name, MemberUpdate::score(*score)));
                self.update_members(key, ValueKind::SortedSet, items, meter, |_, update| {
                    Ok(update)
                })?;
            }
        }
        self.set_expiry(key, expires_at_ms)?;
        Ok(())
    }
}
