//! Values apart from how a lane stores them, for whatever carries keys in or out: `DUMP`, `RESTORE`,
//! backups and RDB files.
//!
//! A collection may be too large for one transaction, so it is read and written in *pieces*. A piece is
//! a value with some of the members.

use serde::{Deserialize, Serialize};

use crate::collection::{MAX_MEMBER_BYTES, MemberUpdate};
use crate::elements::End;
use crate::entry::{
    KeyEntry, MAX_ELEMENT_BYTES, MAX_KEY_BYTES, MAX_STRING_BYTES, MAX_VALUE_BYTES, PIECE_BYTES,
    PIECE_MEMBERS, ValueKind, is_full_piece,
};
use crate::key::LookupKey;
use crate::member::{Member, score_bytes};
use crate::meter::{ValueError, WorkMeter};
use crate::operations::Keyspace;
use crate::stream::StreamValue;

/// About what a copy of one member takes, besides its bytes.
const MEMBER_COPY_BYTES: usize = 100;

/// What a key holds, or a piece of that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// Plain bytes, which a lane takes only in one piece.
    String(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Fields.
    Hash(Vec<HashField>),
    /// Members.
    Set(Vec<Vec<u8>>),
    /// Members and their scores, none of which is NaN.
    SortedSet(Vec<(Vec<u8>, f64)>),
    /// Elements, from the front.
    List(Vec<Vec<u8>>),
    /// Entries and groups.
    Stream(Box<StreamValue>),
}

/// One field of a [`Value::Hash`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashField {
    /// The field's name.
    #[serde(with = "serde_bytes")]
    pub name: Vec<u8>,
    /// Its value.
    #[serde(with = "serde_bytes")]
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
        is_full_piece(members, bytes)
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

    /// The value's type.
    pub fn kind(&self) -> ValueKind {
        match self {
            Self::String(_) => ValueKind::String,
            Self::Hash(_) => ValueKind::Hash,
            Self::Set(_) => ValueKind::Set,
            Self::SortedSet(_) => ValueKind::SortedSet,
            Self::List(_) => ValueKind::List,
            Self::Stream(_) => ValueKind::Stream,
        }
    }

    /// Adds the members of a later piece.
    pub fn append(&mut self, piece: Self) {
        match (self, piece) {
            (Self::String(all), Self::String(more)) => all.extend(more),
            (Self::Hash(all), Self::Hash(more)) => all.extend(more),
            (Self::Set(all), Self::Set(more)) | (Self::List(all), Self::List(more)) => {
                all.extend(more)
            }
            (Self::Stream(all), Self::Stream(more)) => all.append(*more),
            (Self::SortedSet(all), Self::SortedSet(more)) => all.extend(more),
            _ => unreachable!("a value's pieces are of one kind"),
        }
    }

    /// The number of fields, members or elements. A string has none, and a stream always has some.
    pub fn member_count(&self) -> usize {
        match self {
            Self::String(_) => 0,
            Self::Hash(fields) => fields.len(),
            Self::Set(members) | Self::List(members) => members.len(),
            Self::Stream(stream) => stream.part_count(),
            Self::SortedSet(members) => members.len(),
        }
    }

    /// Whether this is a list or a stream, whose parts have places and no names.
    pub fn is_sequence(&self) -> bool {
        matches!(self, Self::List(_) | Self::Stream(_))
    }

    /// The names of the fields, or the members. A sequence has none.
    pub fn member_names(&self) -> impl Iterator<Item = &[u8]> {
        self.members().map(|member| member.name)
    }

    /// The fields or the members. A string or a sequence has none.
    pub fn members(&self) -> impl Iterator<Item = Member<'_>> {
        let count = if self.is_sequence() { 0 } else { self.member_count() };
        (0..count).map(move |index| match self {
            Self::String(_) | Self::List(_) | Self::Stream(_) => unreachable!("it has no names"),
            Self::Hash(fields) => {
                let HashField { name, value, expires_at_ms } = &fields[index];
                Member { name, value, expires_at_ms: *expires_at_ms, ..Member::default() }
            }
            Self::Set(members) => Member { name: &members[index], ..Member::default() },
            Self::SortedSet(members) => {
                Member { name: &members[index].0, score: members[index].1, ..Member::default() }
            }
        })
    }

    /// Whether some name comes more than once.
    pub fn has_repeats(&self) -> bool {
        let mut names = Vec::from_iter(self.member_names());
        names.sort_unstable();
        names.array_windows().any(|[one, next]| one == next)
    }

    /// Keeps only the fields or members whose names `keep` accepts. It sees them in their order.
    pub fn retain_members(&mut self, mut keep: impl FnMut(&[u8]) -> bool) {
        match self {
            Self::String(_) | Self::List(_) | Self::Stream(_) => {}
            Self::Hash(fields) => fields.retain(|field| keep(&field.name)),
            Self::Set(members) => members.retain(|name| keep(name)),
            Self::SortedSet(members) => members.retain(|(name, _)| keep(name)),
        }
    }

    /// The bytes of the string, or of all members with their values or scores.
    pub fn raw_bytes(&self) -> usize {
        match self {
            Self::String(bytes) => bytes.len(),
            Self::Hash(fields) => fields.iter().map(|it| it.name.len() + it.value.len()).sum(),
            Self::Set(members) | Self::List(members) => members.iter().map(Vec::len).sum(),
            Self::Stream(stream) => stream.raw_bytes(),
            Self::SortedSet(members) => {
                members.iter().map(|it| it.0.len() + score_bytes(it.1)).sum()
            }
        }
    }

    /// An empty collection, if this kind has members with names.
    pub(crate) fn with_no_members(kind: ValueKind) -> Option<Self> {
        match kind {
            ValueKind::Hash => Some(Self::Hash(Vec::new())),
            ValueKind::Set => Some(Self::Set(Vec::new())),
            ValueKind::SortedSet => Some(Self::SortedSet(Vec::new())),
            _ => None,
        }
    }

    pub(crate) fn push(&mut self, Member { name, value, score, expires_at_ms }: Member<'_>) {
        let name = name.to_vec();
        match self {
            Self::String(_) | Self::List(_) | Self::Stream(_) => unreachable!("it has no names"),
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
            Self::Hash(fields) => fields.iter().map(|it| it.value.len()).max().unwrap_or(0),
            _ => 0,
        };
        let has_long_element = match self {
            Self::List(elements) => elements.iter().any(|it| it.len() > MAX_ELEMENT_BYTES),
            Self::Stream(stream) => stream.entries.iter().any(|it| it.is_too_long()),
            _ => false,
        };
        let is_long = |name: &[u8]| name.len() > MAX_MEMBER_BYTES;
        if key.len() > MAX_KEY_BYTES {
            Some("with a name of over 1 KiB")
        } else if matches!(self, Self::String(bytes) if bytes.len() > MAX_STRING_BYTES) {
            Some("with a string of over 8 MiB")
        } else if longest_value > MAX_VALUE_BYTES {
            Some("with a field's value of over 1 MiB")
        } else if has_long_element {
            Some("with a list's element or a stream's entry of over 1 MiB")
        } else if matches!(self, Self::Stream(stream) if stream.names().any(is_long)) {
            Some("with a group's or a consumer's name of over 64 KiB")
        } else if self.member_names().any(is_long) {
            Some("with a field's name or a member of over 64 KiB")
        } else {
            None
        }
    }

    /// A form in which equal values compare equal, whatever order their members came in. Fields that expire by
    /// `horizon_ms` are left out, and a hash that has no others is `None`.
    pub fn in_canonical_form(mut self, horizon_ms: u64) -> Option<Self> {
        match &mut self {
            Self::String(_) | Self::List(_) => return Some(self),
            Self::Stream(stream) => stream.forget_statistics(),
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
    /// The piece of `key` at `cursor`, which starts at 0. If no client changes the key meanwhile, its
    /// pieces have each member once, whatever maintenance does. A piece may have no member.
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
            ValueKind::List | ValueKind::Stream => {
                let (value, next) = self.read_sequence_piece(key, kind, cursor as usize, meter)?;
                return Ok(Some(ValuePiece {
                    value,
                    expires_at_ms,
                    next_cursor: next.map(|it| it as u64),
                }));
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

    fn read_sequence_piece<M: WorkMeter>(
        &mut self,
        key: LookupKey<'_>,
        kind: ValueKind,
        cursor: usize,
        meter: &M,
    ) -> Result<(Value, Option<usize>), M::Error> {
        if kind == ValueKind::Stream {
            let (piece, next) = self.stream(key, meter)?.read_piece(cursor)?;
            return Ok((Value::Stream(piece.into()), next));
        }
        let mut elements = Vec::new();
        let next = self.list(key, meter)?.read_piece(cursor, |element| {
            elements.push(element.to_vec());
            Ok(())
        })?;
        Ok((Value::List(elements), next))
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
    /// Fields that have expired are left out. Writing a piece again changes nothing, unless it is a list's,
    /// whose elements are appended. The pieces of a sequence must come in order.
    pub fn write_piece<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        piece: &Value,
        expires_at_ms: Option<u64>,
        meter: &M,
    ) -> Result<(), M::Error> {
        let key = key.into();
        match piece {
            Value::String(value) if value.len() > MAX_STRING_BYTES => {
                return Err(ValueError::StringTooLong.into());
            }
            Value::String(value) if value.len() > MAX_VALUE_BYTES => {
                meter.charge(value.len())?;
                return Ok(self.put_long_string(key, value, expires_at_ms)?);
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
            Value::List(elements) => {
                let elements = Vec::from_iter(elements.iter().map(Vec::as_slice));
                self.list(key, meter)?.push(End::Back, &elements)?;
            }
            Value::Stream(stream) => self.stream(key, meter)?.write_piece(stream)?,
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
