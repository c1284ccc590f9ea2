//! A member of a collection, and how it is stored: as a pair of its name and a *payload*.
//!
//! | in | the payload is |
//! |---|---|
//! | a set | empty |
//! | a sorted set | the score's weight, big-endian, without its trailing zeros |
//! | a packed hash without expiries | the value |
//! | any other hash | the expiry plus one in LEB128 of at least two bytes, or 0 for none, and then the value |
//!
//! That 0 is left out unless the value begins with a byte that could be taken for it or for an expiry. So
//! text costs no more because another field expires, or because the hash is large.

use crate::block::{RecordKind, RecordMeta, ValueStorage};
use crate::elements::elements;
use crate::entry::ValueKind;
use crate::packed::{pairs, write_pair};
use crate::pairs::{Pair, read_number, write_number};

const SIGN_BIT: u64 = 1 << 63;
pub const WEIGHT_BYTES: usize = size_of::<u64>();
/// The bit of a byte of LEB128 that says that another follows.
const MORE_DIGITS: u8 = 0x80;

/// A change may rewrite a whole packed collection, so this bounds its delta.
pub const MAX_PACKED_BYTES: usize = 8 << 10;

/// Redis packs 128, and a scan of that many takes about as long as a search of a tree. But a tree would
/// nearly double an inventory of ids and counts, so 4 KB of short members are packed (`journal/256`).
pub const fn max_packed_members(kind: ValueKind) -> usize {
    if matches!(kind, ValueKind::SortedSet) { 512 } else { 1024 }
}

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
            _ if kind == RecordKind::LongString => Self { value: payload, ..member },
            ValueKind::Hash if is_bare_value(payload) => Self { value: payload, ..member },
            ValueKind::Hash => {
                let (expiry, value) = read_number(payload);
                Self { value, expires_at_ms: expiry.checked_sub(1), ..member }
            }
            ValueKind::SortedSet => Self { score: score_of(read_weight(payload)), ..member },
            _ => member,
        }
    }

    /// Appends the member to `run`, in a collection of this `kind`, as a pair whose key is `key`.
    pub(crate) fn write_to(self, run: &mut Vec<u8>, kind: RecordKind, key: &[u8]) {
        let mut write = |value: &[u8]| write_pair(Pair { key, value }, run);
        match kind.value_kind() {
            _ if kind == RecordKind::Hash => write(self.value),
            ValueKind::Hash if self.expires_at_ms.is_none() && is_bare_value(self.value) => {
                write(self.value)
            }
            ValueKind::Hash => {
                let mut payload = Vec::with_capacity(self.value.len() + 10);
                write_number(&mut payload, self.expires_at_ms.map_or(0, |at_ms| at_ms + 1));
                if is_bare_value(&payload) {
                    payload[0] |= MORE_DIGITS;
                    payload.push(0);
                }
                payload.extend_from_slice(self.value);
                write(&payload);
            }
            ValueKind::SortedSet => write(trimmed(&weight_of(self.score).to_be_bytes())),
            _ => write(&[]),
        }
    }

    /// The number by which the member is ordered before its name: its score's, or its expiry.
    pub(crate) fn weight(self, kind: ValueKind) -> Option<u64> {
        if kind == ValueKind::SortedSet { Some(weight_of(self.score)) } else { self.expires_at_ms }
    }

    /// What the member adds to the lane's count of raw bytes.
    pub(crate) fn raw_bytes(self, kind: ValueKind) -> u32 {
        let score_bytes = if kind == ValueKind::SortedSet { score_bytes(self.score) } else { 0 };
        (self.name.len() + self.value.len() + score_bytes) as u32
    }
}

/// What a score counts as: the text of a short whole number, and eight bytes for any other.
pub fn score_bytes(score: f64) -> usize {
    let whole = score as i32;
    if f64::from(whole) != score {
        return size_of::<f64>();
    }
    let digits = 1 + whole.unsigned_abs().checked_ilog10().unwrap_or(0) as usize;
    (digits + usize::from(whole < 0)).min(size_of::<f64>())
}

/// Whether a field's payload is only its value.
#[inline]
fn is_bare_value(payload: &[u8]) -> bool {
    payload.first().is_none_or(|byte| (1..MORE_DIGITS).contains(byte))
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
    if kind == RecordKind::List {
        return (run.len() - elements(run).count()) as u32;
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
fn packed_kind<'a>(kind: ValueKind, mut members: impl Iterator<Item = Member<'a>>) -> RecordKind {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_value_is_taken_for_an_expiry_nor_an_expiry_for_a_value() {
        let values = (0..=u8::MAX).flat_map(|it| [vec![it], vec![it, 0], vec![it, b'7']]);
        for value in values.chain([Vec::new()]) {
            let expiries = (0..130).chain([1 << 14, 1 << 41, i64::MAX as u64]).map(Some);
            let field =
                |expires_at_ms| Member { name: b"id", value: &value, score: 0.0, expires_at_ms };
            let fields = expiries.chain([None]).map(field);
            let (kind, run) = pack(ValueKind::Hash, fields.clone());
            assert!(packed_members(kind, &run).eq(fields));
        }
    }
}
