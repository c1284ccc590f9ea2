//! A hash, packed into one value.
//!
//! ```text
//! | length | field | length | value | length | field | ...      lengths are LEB128
//! ```
//!
//! Fields stay in the order of their first writing, and nothing else is stored, not even a count.
//! So a value that changes at the same size changes only its own bytes, and that is all the delta.

use std::collections::BTreeMap;

/// Up to this many look-ups, scanning is cheaper than building an index.
const FEW_LOOKUPS: usize = 16;

/// The fields and values in a packed hash.
pub fn unpack(mut packed: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
    std::iter::from_fn(move || (!packed.is_empty()).then(|| (take(&mut packed), take(&mut packed))))
}

/// One field's value in a packed hash.
pub fn find<'a>(packed: &'a [u8], field: &[u8]) -> Option<&'a [u8]> {
    unpack(packed).find(|pair| pair.0 == field).map(|pair| pair.1)
}

/// A packed hash with one field set. Unlike [`Fields`], it copies the others without unpacking them.
pub fn with_field(packed: &[u8], field: &[u8], value: &[u8]) -> Vec<u8> {
    let (mut out, mut rest) =
        (Vec::with_capacity(packed.len() + field.len() + value.len() + 8), packed);
    loop {
        if rest.is_empty() {
            out.extend_from_slice(packed);
            put(&mut out, field);
            break;
        }
        let (found, value_start) = (take(&mut rest) == field, packed.len() - rest.len());
        take(&mut rest);
        if found {
            out.extend_from_slice(&packed[..value_start]);
            break;
        }
    }
    put(&mut out, value);
    out.extend_from_slice(rest);
    out
}

#[inline]
fn take<'a>(packed: &mut &'a [u8]) -> &'a [u8] {
    let (length, rest) = match **packed {
        [length @ ..0x80, ref rest @ ..] => (usize::from(length), rest),
        _ => long_length(packed),
    };
    let item;
    (item, *packed) = rest.split_at(length);
    item
}

fn long_length(packed: &[u8]) -> (usize, &[u8]) {
    let last = packed.iter().position(|byte| *byte < 0x80).expect("a packed hash is well formed");
    let (header, rest) = packed.split_at(last + 1);
    (header.iter().rev().fold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f)), rest)
}

fn put(packed: &mut Vec<u8>, item: &[u8]) {
    let mut length = item.len();
    while length >= 0x80 {
        packed.push(length as u8 | 0x80);
        length >>= 7;
    }
    packed.push(length as u8);
    packed.extend_from_slice(item);
}

/// A hash, opened for several look-ups or changes.
pub struct Fields<'a> {
    /// A removed field keeps its position, without a value.
    pairs: Vec<(&'a [u8], Option<&'a [u8]>)>,
    positions: Option<BTreeMap<&'a [u8], usize>>,
}

impl<'a> Fields<'a> {
    /// Opens `packed` for about this many `lookups`.
    pub fn open(packed: &'a [u8], lookups: usize) -> Self {
        let pairs: Vec<_> = unpack(packed).map(|(field, value)| (field, Some(value))).collect();
        let index = || pairs.iter().map(|pair| pair.0).zip(0..).collect();
        Self { positions: (lookups > FEW_LOOKUPS).then(index), pairs }
    }

    pub fn get(&self, field: &[u8]) -> Option<&'a [u8]> {
        self.pairs[self.position(field)?].1
    }

    /// Tells whether the field is new.
    pub fn set(&mut self, field: &'a [u8], value: &'a [u8]) -> bool {
        if let Some(position) = self.position(field) {
            return self.pairs[position].1.replace(value).is_none();
        }
        if let Some(positions) = &mut self.positions {
            positions.insert(field, self.pairs.len());
        }
        self.pairs.push((field, Some(value)));
        true
    }

    /// Tells whether the field was there.
    pub fn remove(&mut self, field: &[u8]) -> bool {
        self.position(field).and_then(|position| self.pairs[position].1.take()).is_some()
    }

    pub fn pack(&self) -> Vec<u8> {
        let live =
            || self.pairs.iter().filter_map(|&(field, value)| Some([field, value?])).flatten();
        let mut packed = Vec::with_capacity(live().map(|item| item.len() + 2).sum());
        live().for_each(|item| put(&mut packed, item));
        packed
    }

    fn position(&self, field: &[u8]) -> Option<usize> {
        match &self.positions {
            Some(positions) => positions.get(field).copied(),
            None => self.pairs.iter().position(|pair| pair.0 == field),
        }
    }
}
