//! Redis hashes: typed operations on fields, and the only code that knows how a hash is stored.
//!
//! In format 1, a hash is packed into the value of one record:
//!
//! ```text
//! | length | field | length | value | length | field | ...      lengths are LEB128
//! ```
//!
//! Fields stay in the order in which they were first written, and nothing else is stored, not even
//! a count. So overwriting a value with one of the same size changes only that value's bytes, which
//! keeps the delta small. The price is that every operation scans the hash.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::block::ByteRange;
use crate::entry::{KeyEntry, MAX_VALUE_BYTES, ValueKind};
use crate::key::LookupKey;
use crate::memory::TxnAbort;
use crate::operations::Keyspace;

/// About what it takes to look a field up among those of a request, besides comparing its bytes.
const LOOKUP_NS: usize = 200;

/// Why an operation on a hash failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashError {
    /// The transaction cannot go on.
    Aborted(TxnAbort),
    /// The key holds something other than a hash. Nothing has changed.
    WrongKind,
    /// The hash would take over [`MAX_VALUE_BYTES`]. Nothing has changed.
    TooLarge,
}

/// Lets the caller interrupt an operation whose time grows with the size of a collection.
pub trait WorkMeter {
    /// The caller's own error, which operations return in place of a [`HashError`].
    type Error: From<HashError>;

    /// Counts work that is about to be done. An error ends the operation before it changes anything.
    fn charge(&self, work_ns: usize) -> Result<(), Self::Error>;
}

/// A hash that is open for reading. A missing key reads as an empty hash.
#[derive(Clone, Copy)]
pub struct HashView<'a> {
    packed: &'a [u8],
}

impl Keyspace<'_> {
    /// The hash in `key`.
    pub fn hash<'k, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        meter: &M,
    ) -> Result<HashView<'_>, M::Error> {
        let key = key.into();
        self.hash_and_expiry(key, meter).map(|(hash, _)| hash)
    }

    /// Shows `update` the value of one field, and stores the value that it returns, if any.
    /// Returns whether a value was stored.
    pub fn update_field<'k, M: WorkMeter, V: AsRef<[u8]>>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        field: &[u8],
        meter: &M,
        update: impl FnOnce(Option<&[u8]>) -> Result<Option<V>, M::Error>,
    ) -> Result<bool, M::Error> {
        let key = key.into();
        let (hash, expires_at_ms) = self.hash_and_expiry(key, meter)?;
        let old = hash.find(field);
        let Some(value) = update(old.value)? else { return Ok(false) };
        let mut pair = Vec::with_capacity(field.len() + value.as_ref().len() + 8);
        write_item(&mut pair, field);
        write_item(&mut pair, value.as_ref());
        if hash.is_empty() {
            self.store_hash(key, &pair, expires_at_ms)?;
        } else if hash.packed.len() - old.range.len() + pair.len() > MAX_VALUE_BYTES {
            return Err(HashError::TooLarge.into());
        } else {
            let range = ByteRange { start: old.range.start as u32, end: old.range.end as u32 };
            self.splice(key, range, &pair).map_err(HashError::Aborted)?;
        }
        Ok(true)
    }

    /// Sets fields in order, and returns how many of them are new.
    pub fn set_fields<'k, 'f, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        pairs: impl Iterator<Item = (&'f [u8], &'f [u8])> + Clone,
        meter: &M,
    ) -> Result<usize, M::Error> {
        let key = key.into();
        let (hash, expires_at_ms) = self.hash_and_expiry(key, meter)?;
        let mut found = hash.find_many(pairs.clone().map(|(field, _)| field), meter)?;
        let mut added = 0;
        for (&index, (_, value)) in found.mentions.iter().zip(pairs) {
            added += usize::from(found.fields[index].value.replace(value).is_none());
        }
        found.fields.sort_by_key(|field| field.range.start);
        let packed = hash.repack(found.fields);
        self.store_hash(key, &packed, expires_at_ms)?;
        Ok(added)
    }

    /// Removes fields, and the key with its last field. Returns how many of them existed.
    pub fn remove_fields<'k, 'f, M: WorkMeter>(
        &mut self,
        key: impl Into<LookupKey<'k>>,
        names: impl Iterator<Item = &'f [u8]>,
        meter: &M,
    ) -> Result<usize, M::Error> {
        let key = key.into();
        let (hash, expires_at_ms) = self.hash_and_expiry(key, meter)?;
        let mut fields = hash.find_many(names, meter)?.fields;
        fields.retain_mut(|field| field.value.take().is_some());
        let removed = fields.len();
        if removed > 0 {
            fields.sort_by_key(|field| field.range.start);
            let packed = hash.repack(fields);
            self.store_hash(key, &packed, expires_at_ms)?;
        }
        Ok(removed)
    }

    /// Charges a nanosecond a byte, which covers one scan of the hash and one copy.
    fn hash_and_expiry<M: WorkMeter>(
        &mut self,
        key: LookupKey<'_>,
        meter: &M,
    ) -> Result<(HashView<'_>, Option<u64>), M::Error> {
        match self.get(key).map_err(HashError::Aborted)? {
            None => Ok((HashView { packed: &[] }, None)),
            Some(KeyEntry { kind: ValueKind::Hash, expires_at_ms, value }) => {
                meter.charge(value.len())?;
                Ok((HashView { packed: value }, expires_at_ms))
            }
            Some(_) => Err(HashError::WrongKind.into()),
        }
    }

    fn store_hash(
        &mut self,
        key: LookupKey<'_>,
        packed: &[u8],
        expires_at_ms: Option<u64>,
    ) -> Result<(), HashError> {
        let stored = match packed.len() {
            0 => self.remove(key).map(drop),
            1..=MAX_VALUE_BYTES => {
                self.put(key, KeyEntry { kind: ValueKind::Hash, expires_at_ms, value: packed })
            }
            _ => return Err(HashError::TooLarge),
        };
        stored.map_err(HashError::Aborted)
    }
}

/// A field that a request names, whether or not the hash has it.
struct Field<'a> {
    name: &'a [u8],
    value: Option<&'a [u8]>,
    /// Where the hash has the name and the old value. A new field has an empty range at the end.
    range: Range<usize>,
}

/// The fields that a request names. The hash's other fields take no memory.
struct FoundFields<'a> {
    /// One for each distinct name, in the order of first mention.
    fields: Vec<Field<'a>>,
    /// For each name in the request, its index in `fields`.
    mentions: Vec<usize>,
}

impl<'a> HashView<'a> {
    /// Whether the key is missing.
    pub fn is_empty(self) -> bool {
        self.packed.is_empty()
    }

    /// The number of fields.
    pub fn len(self) -> usize {
        self.iter().count()
    }

    /// Each field with its value, in the order in which they were first written.
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let mut rest = self.packed;
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| (read_item(&mut rest), read_item(&mut rest)))
        })
    }

    /// The value of one field.
    pub fn get(self, field: &[u8]) -> Option<&'a [u8]> {
        self.iter().find(|(name, _)| is_same_name(name, field)).map(|(_, value)| value)
    }

    /// The value of each of `names`, in their order.
    pub fn get_many<'f: 'a, M: WorkMeter>(
        self,
        names: impl Iterator<Item = &'f [u8]>,
        meter: &M,
    ) -> Result<impl Iterator<Item = Option<&'a [u8]>>, M::Error> {
        let FoundFields { fields, mentions } = self.find_many(names, meter)?;
        Ok(mentions.into_iter().map(move |index| fields[index].value))
    }

    fn find(self, name: &'a [u8]) -> Field<'a> {
        let (mut rest, end) = (self.packed, self.packed.len());
        while !rest.is_empty() {
            let start = end - rest.len();
            let (stored_name, value) = (read_item(&mut rest), read_item(&mut rest));
            if is_same_name(stored_name, name) {
                return Field { name, value: Some(value), range: start..end - rest.len() };
            }
        }
        Field { name, value: None, range: end..end }
    }

    /// Finds all of `names` in one scan of the hash.
    fn find_many<'f: 'a, M: WorkMeter>(
        self,
        names: impl Iterator<Item = &'f [u8]>,
        meter: &M,
    ) -> Result<FoundFields<'a>, M::Error> {
        let (mut fields, mut mentions, end) = (Vec::new(), Vec::new(), self.packed.len());
        // Comparing lengths first spares most comparisons of bytes.
        let mut index: BTreeMap<(usize, &[u8]), usize> = BTreeMap::new();
        for name in names {
            meter.charge(LOOKUP_NS + name.len())?;
            mentions.push(*index.entry((name.len(), name)).or_insert_with(|| {
                fields.push(Field { name, value: None, range: end..end });
                fields.len() - 1
            }));
        }
        let (mut rest, mut missing) = (self.packed, fields.len());
        while !rest.is_empty() && missing > 0 {
            let start = end - rest.len();
            let (name, value) = (read_item(&mut rest), read_item(&mut rest));
            meter.charge(LOOKUP_NS + name.len())?;
            if let Some(&found) = index.get(&(name.len(), name)) {
                fields[found] = Field { name, value: Some(value), range: start..end - rest.len() };
                missing -= 1;
            }
        }
        Ok(FoundFields { fields, mentions })
    }

    /// A copy of the packed hash with some fields replaced, or removed if they have no value.
    /// `changes` must be in the order of their ranges.
    fn repack<'f>(self, changes: impl IntoIterator<Item = Field<'f>>) -> Vec<u8> {
        // The spare bytes let a small field be added without a second allocation.
        let (mut out, mut copied) = (Vec::with_capacity(self.packed.len() + 256), 0);
        for Field { name, value, range } in changes {
            out.extend_from_slice(&self.packed[copied..range.start]);
            copied = range.end;
            if let Some(value) = value {
                write_item(&mut out, name);
                write_item(&mut out, value);
            }
        }
        out.extend_from_slice(&self.packed[copied..]);
        out
    }
}

/// The fields of one hash often share a length and a prefix, so comparing their last bytes first
/// spares most calls of `memcmp`.
#[inline]
fn is_same_name(one: &[u8], other: &[u8]) -> bool {
    one.last() == other.last() && one == other
}

/// Takes one name or value off the front of `packed`.
#[inline]
fn read_item<'a>(packed: &mut &'a [u8]) -> &'a [u8] {
    let (length, rest) = match **packed {
        [length @ ..0x80, ref rest @ ..] => (usize::from(length), rest),
        _ => read_long_length(packed),
    };
    let item;
    (item, *packed) = rest.split_at(length);
    item
}

fn read_long_length(packed: &[u8]) -> (usize, &[u8]) {
    let last = packed.iter().position(|byte| *byte < 0x80).expect("a packed hash is well formed");
    let (header, rest) = packed.split_at(last + 1);
    (header.iter().rev().fold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f)), rest)
}

fn write_item(packed: &mut Vec<u8>, item: &[u8]) {
    let mut length = item.len();
    while length >= 0x80 {
        packed.push(length as u8 | 0x80);
        length >>= 7;
    }
    packed.push(length as u8);
    packed.extend_from_slice(item);
}
