//! A hash, packed into one value.
//!
//! ```text
//! | length | field | length | value | length | field | ...      lengths are LEB128
//! ```
//!
//! Fields stay in the order of their first writing, and nothing else is stored, not even a count.
//! So a value that changes at the same size changes only its own bytes, and that is all the delta.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::failure::CommandResult;
use crate::meter::RequestMeter;

/// About what it takes to find a name among a request's, beside comparing its bytes.
const LOOKUP_NS: usize = 200;

/// The fields and values in a packed hash.
pub fn unpack(mut packed: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
    std::iter::from_fn(move || (!packed.is_empty()).then(|| (take(&mut packed), take(&mut packed))))
}

/// One field's value in a packed hash.
pub fn find<'a>(packed: &'a [u8], field: &[u8]) -> Option<&'a [u8]> {
    unpack(packed).find(|pair| pair.0 == field).map(|pair| pair.1)
}

/// A packed hash with one field set. Unlike [`HashFields`], it copies the others without unpacking them.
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

/// The fields of a hash that a request names, for several look-ups or changes. Each is known by
/// its index among the names. The hash's other fields are passed over once, and take no memory.
pub struct HashFields<'a> {
    packed: &'a [u8],
    /// Each different name, in the order of its first mention.
    fields: Vec<HashField<'a>>,
    /// Which of those each name is.
    mentions: Vec<usize>,
}

struct HashField<'a> {
    name: &'a [u8],
    value: Option<&'a [u8]>,
    /// Where its name and its old value are. For a new field, that is nothing, at the end.
    place: Range<usize>,
}

impl<'a> HashFields<'a> {
    pub fn open(
        packed: &'a [u8],
        names: impl Iterator<Item = &'a [u8]>,
        meter: &RequestMeter,
    ) -> CommandResult<Self> {
        let (mut fields, mut mentions) = (Vec::new(), Vec::new());
        // Comparing lengths first spares most comparisons of bytes.
        let mut index = BTreeMap::new();
        for name in names {
            meter.charge(LOOKUP_NS + name.len())?;
            mentions.push(*index.entry((name.len(), name)).or_insert_with(|| {
                fields.push(HashField { name, value: None, place: packed.len()..packed.len() });
                fields.len() - 1
            }));
        }
        let (mut rest, mut unfound) = (packed, fields.len());
        while !rest.is_empty() && unfound > 0 {
            let start = packed.len() - rest.len();
            let (name, value) = (take(&mut rest), take(&mut rest));
            meter.charge(LOOKUP_NS + name.len())?;
            if let Some(&found) = index.get(&(name.len(), name)) {
                let place = start..packed.len() - rest.len();
                fields[found] = HashField { name, value: Some(value), place };
                unfound -= 1;
            }
        }
        Ok(Self { packed, fields, mentions })
    }

    pub fn get(&self, index: usize) -> Option<&'a [u8]> {
        self.fields[self.mentions[index]].value
    }

    /// Tells whether the field is new.
    pub fn set(&mut self, index: usize, value: &'a [u8]) -> bool {
        self.fields[self.mentions[index]].value.replace(value).is_none()
    }

    /// Tells whether the field was there.
    pub fn remove(&mut self, index: usize) -> bool {
        self.fields[self.mentions[index]].value.take().is_some()
    }

    /// The whole hash, with the changes.
    pub fn pack(mut self) -> Vec<u8> {
        self.fields.sort_by_key(|field| field.place.start);
        let (mut out, mut copied) = (Vec::with_capacity(self.packed.len()), 0);
        for HashField { name, value, place } in self.fields {
            out.extend_from_slice(&self.packed[copied..place.start]);
            copied = place.end;
            if let Some(value) = value {
                put(&mut out, name);
                put(&mut out, value);
            }
        }
        out.extend_from_slice(&self.packed[copied..]);
        out
    }
}
