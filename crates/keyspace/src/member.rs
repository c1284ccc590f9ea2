//! A member of a collection, and how it is stored: as a pair of its name and a *payload*.
//!
//! | in | the payload is |
//! |---|---|
//! | a set | empty |
//! | a sorted set | the score's weight, big-endian, without its trailing zeros |
//! | a packed hash without expiries | the value |
//! | any other hash | the expiry plus one in LEB128, or 0 for none, and then the value |

use crate::block::{RecordKind, RecordMeta, ValueStorage};
use crate::entry::ValueKind;
use crate::packed::{pairs, write_pair};
use crate::pairs::{Pair, read_number, write_number};

const SIGN_BIT: u64 = 1 << 63;
pub const WEIGHT_BYTES: usize = size_of::<u64>();

/// A field of a hash, or a member of a set or a sorted set. What a type lacks has its default value.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Member<'a> {
    /// The field or the member itself.
    pub name: &'a [u8],
    /// A field's value.
    pub value: &'a [u8],
    /// The score of a sorted set's member. It is never NaN, and a negative zero is stored as zero.
    pub score: f64,
    /// A field is gone once the Unix time in milliseconds is beyond this, which fits an `i64`.
    pub expires_at_ms: Option<u64>,
}

impl<'a> Member<'a> {
    /// A key that puts members in the order of a sorted set.
    pub fn sort_key(&self) -> (u64, &'a [u8]) {
        (weight_of(self.score), self.name)
    }

    #[inline]
    pub(crate) fn decode(kind: RecordKind, name: &'a [u8], payload: &'a [u8]) -> Self {
        let member = Self { name, ..Self::default() };
        match kind.value_kind() {
            _ if kind == RecordKind::Hash => Self { value: payload, ..member },
            ValueKind::Hash => {
                let (expiry, value) = read_number(payload);
                Self { value, expires_at_ms: expiry.checked_sub(1), ..member }
            }
            ValueKind::SortedSet => Self { score: score_of(read_weight(payload)), ..member },
            ValueKind::Set | ValueKind::String => member,
        }
    }

    /// Appends the member to `run`, which is packed or a leaf's as `kind` says, as a pair whose key is `key`.
    pub(crate) fn write_to(self, run: &mut Vec<u8>, kind: RecordKind, key: &[u8]) {
        let mut write = |value: &[u8]| match kind.is_packed() {
            true => write_pair(Pair { key, value }, run),
            false => Pair { key, value }.write_to(run),
        };
        match kind.value_kind() {
            _ if kind == RecordKind::Hash => write(self.value),
            ValueKind::Hash => {
                let mut payload = Vec::with_capacity(self.value.len() + 10);
                write_number(&mut payload, self.expires_at_ms.map_or(0, |at_ms| at_ms + 1));
                payload.extend_from_slice(self.value);
                write(&payload);
            }
            ValueKind::SortedSet => write(trimmed(&weight_of(self.score).to_be_bytes())),
            ValueKind::Set | ValueKind::String => write(&[]),
        }
    }

    /// The number by which the member is ordered before its name: its score's, or its expiry.
    pub(crate) fn weight(self, kind: ValueKind) -> Option<u64> {
        if kind == ValueKind::SortedSet { Some(weight_of(self.score)) } else { self.expires_at_ms }
    }

    /// What the member adds to the lane's count of raw bytes.
    pub(crate) fn raw_bytes(self, kind: ValueKind) -> u32 {
        let score_bytes = if kind == ValueKind::SortedSet { size_of::<f64>() } else { 0 };
        (self.name.len() + self.value.len() + score_bytes) as u32
    }
}

/// The order in which members are shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the lowest rank.
    Ascending,
    /// From the highest rank.
    Descending,
}

/// The members of a packed collection.
pub fn packed_members(kind: RecordKind, run: &[u8]) -> impl Iterator<Item = Member<'_>> + Clone {
    pairs(run).map(move |pair| Member::decode(kind, pair.key, pair.value))
}

/// What clients wrote of the members in `run`, or zero if `kind` is not that of a packed collection.
#[inline]
pub fn member_bytes(kind: RecordKind, run: &[u8]) -> u32 {
    if !kind.is_packed() {
        return 0;
    }
    packed_members(kind, run).map(|member| member.raw_bytes(kind.value_kind())).sum()
}

impl RecordMeta {
    /// The trailer of a record that holds `value` uncompressed.
    #[inline]
    pub fn of(kind: RecordKind, key: &[u8], value: &[u8], expires_at_ms: Option<u64>) -> Self {
        let (key_bytes, value_bytes) = (key.len() as u32, value.len() as u32);
        let (storage, member_bytes) = (ValueStorage::Plain, member_bytes(kind, value) as u16);
        Self { kind, key_bytes, value_bytes, expires_at_ms, storage, member_bytes }
    }
}

/// The kind of record that would pack `members`.
pub fn packed_kind<'a>(
    kind: ValueKind,
    mut members: impl Iterator<Item = Member<'a>>,
) -> RecordKind {
    let has_expiries = members.any(|member| member.expires_at_ms.is_some());
    if has_expiries { RecordKind::ExpiringHash } else { RecordKind::packed(kind) }
}

/// The kind and the value of a record that packs `members`, in their order.
pub fn pack<'a>(
    kind: ValueKind,
    members: impl Iterator<Item = Member<'a>> + Clone,
) -> (RecordKind, Vec<u8>) {
    let kind = packed_kind(kind, members.clone());
    let bytes = members.clone().map(|it| it.name.len() + it.value.len() + 16).sum();
    let mut run = Vec::with_capacity(bytes);
    members.for_each(|member| member.write_to(&mut run, kind, member.name));
    (kind, run)
}

/// An integer that is ordered as the score is. A round score gives one that ends in zero bytes,
/// whatever its sign.
pub fn weight_of(score: f64) -> u64 {
    let magnitude = score.abs().to_bits();
    if score < 0.0 { SIGN_BIT - magnitude } else { SIGN_BIT + magnitude }
}

pub fn score_of(weight: u64) -> f64 {
    let magnitude = f64::from_bits(weight.abs_diff(SIGN_BIT));
    if weight < SIGN_BIT { -magnitude } else { magnitude }
}

/// The weight at the front of `bytes`, which may lack its trailing zeros.
#[inline]
pub fn read_weight(bytes: &[u8]) -> u64 {
    if let Some(whole) = bytes.first_chunk() {
        return u64::from_be_bytes(*whole);
    }
    bytes.iter().rfold(0, |weight, &byte| weight >> 8 | u64::from(byte) << 56)
}

pub fn trimmed(weight: &[u8; WEIGHT_BYTES]) -> &[u8] {
    &weight[..WEIGHT_BYTES - u64::from_be_bytes(*weight).trailing_zeros() as usize / 8]
}
