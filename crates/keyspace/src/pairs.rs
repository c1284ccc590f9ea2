//! A run of pairs of byte strings. Every leaf of a tree is one. A packed collection has a tighter form: see `packed`.
//!
//! ```text
//! | length | key | length | value | length | key | ...      lengths are LEB128
//! ```
//!
//! Nothing else is stored, not even a count. So overwriting a value with one of the same size
//! changes only that value's bytes, which keeps the delta small.

use std::cmp::Ordering;
use std::ops::Range;

#[derive(Clone, Copy, Debug)]
pub struct Pair<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl Pair<'_> {
    #[inline]
    pub fn write_to(self, run: &mut Vec<u8>) {
        for item in [self.key, self.value] {
            write_number(run, item.len() as u64);
            run.extend_from_slice(item);
        }
    }

    #[inline]
    pub fn encode(self) -> Vec<u8> {
        let mut run = Vec::with_capacity(self.key.len() + self.value.len() + 6);
        self.write_to(&mut run);
        run
    }
}

/// The pairs of a run, in order.
#[inline]
pub fn pairs(mut run: &[u8]) -> impl Iterator<Item = Pair<'_>> + Clone {
    std::iter::from_fn(move || (!run.is_empty()).then(|| read_pair(&mut run)))
}

/// The pairs of a run, each with its place in the run.
#[inline]
pub fn placed_pairs(mut run: &[u8]) -> impl Iterator<Item = (Range<usize>, Pair<'_>)> {
    let length = run.len();
    std::iter::from_fn(move || {
        let start = length - run.len();
        let pair = (!run.is_empty()).then(|| read_pair(&mut run))?;
        Some((start..length - run.len(), pair))
    })
}

/// Takes one pair off the front of `run`.
#[inline]
pub fn read_pair<'a>(run: &mut &'a [u8]) -> Pair<'a> {
    Pair { key: read_item(run), value: read_item(run) }
}

#[inline]
fn read_item<'a>(run: &mut &'a [u8]) -> &'a [u8] {
    let (length, rest) = read_number(run);
    let item;
    (item, *run) = rest.split_at(length as usize);
    item
}

/// The number at the front of `bytes`, and what follows it.
#[inline]
pub fn read_number(bytes: &[u8]) -> (u64, &[u8]) {
    match *bytes {
        [number @ ..0x80, ref rest @ ..] => (number.into(), rest),
        _ => read_long_number(bytes),
    }
}

fn read_long_number(bytes: &[u8]) -> (u64, &[u8]) {
    let last = bytes.iter().position(|byte| *byte < 0x80).expect("a run is well formed");
    let (digits, rest) = bytes.split_at(last + 1);
    (digits.iter().rev().fold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f)), rest)
}

#[inline]
pub fn write_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Compares keys by their bytes. Most keys of a tree differ early, in a hash or a score, and a
/// loop finds that sooner than a call of `memcmp`.
#[inline]
pub fn compare_keys(one: &[u8], other: &[u8]) -> Ordering {
    match one.iter().zip(other).take(8).find(|(one, other)| one != other) {
        Some((one, other)) => one.cmp(other),
        None => one.cmp(other),
    }
}

/// The names in one collection often share a length and a prefix, so comparing their last bytes
/// first spares most calls of `memcmp`.
#[inline]
pub fn is_same_name(one: &[u8], other: &[u8]) -> bool {
    one.last() == other.last() && one == other
}
