//! Pairs of byte strings, and the numbers in them. `packed` has the form in which they are stored.

use std::cmp::Ordering;

#[derive(Clone, Copy, Debug)]
pub struct Pair<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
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
    let ends_alike = match other.last_chunk::<4>() {
        Some(end) => one.last_chunk() == Some(end),
        None => one.last() == other.last(),
    };
    ends_alike && one == other
}
