//! The keys of a stream's side table.
//!
//! Groups and consumers have numbers, so that a pending entry need not repeat their names. A key starts with
//! a *scope*, which is a group's number, or 0 for the groups themselves. So a group is one range of keys.
//!
//! ```text
//! key                                        value
//! | 0     | Name    | group's name      |    its number and position
//! | group | Name    | consumer's name   |    its number and times
//! | scope | Number  | number            |    the name
//! | group | Pending | id                |    the consumer's number, and the delivery
//! | group | Owned   | consumer | id     |    nothing
//! ```
//!
//! A number in a key is its length and its bytes, the highest first, so that keys sort as numbers do.

use super::entry::StreamId;

/// The scope in which the groups are named.
pub const GROUPS_SCOPE: u64 = 0;

/// A number under this is a single byte. Each byte from here on stands for a length.
const FIRST_LENGTH: u8 = u8::MAX - 7;

/// The parts of a scope, in the order of their keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    Name,
    Number,
    Pending,
    Owned,
}

/// A key, or the start of one.
pub struct SideKey(pub Vec<u8>);

impl SideKey {
    pub fn new(scope: u64, section: Section) -> Self {
        Self(Vec::with_capacity(24)).number(scope).bytes(&[section as u8])
    }

    /// A key that is greater than all of the section's, and no greater than any later one.
    pub fn end_of(scope: u64, section: Section) -> Self {
        Self(Vec::new()).number(scope).bytes(&[section as u8 + 1])
    }

    pub fn pending(group: u64, id: StreamId) -> Self {
        Self::new(group, Section::Pending).id(id)
    }

    pub fn owned(group: u64, consumer: u64, id: StreamId) -> Self {
        Self::new(group, Section::Owned).number(consumer).id(id)
    }

    pub fn bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn number(self, number: u64) -> Self {
        if number < FIRST_LENGTH.into() {
            return self.bytes(&[number as u8]);
        }
        let zeros = number.leading_zeros() as usize / 8;
        self.bytes(&[u8::MAX - zeros as u8]).bytes(&number.to_be_bytes()[zeros..])
    }

    fn id(self, id: StreamId) -> Self {
        self.number(id.ms).number(id.seq)
    }
}

/// What follows the section in a key.
pub struct KeyReader<'a> {
    pub scope: u64,
    pub section: Section,
    pub rest: &'a [u8],
}

impl<'a> KeyReader<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        use Section::{Name, Number, Owned, Pending};
        let mut reader = Self { scope: 0, section: Name, rest: key };
        reader.scope = reader.number();
        reader.section = [Name, Number, Pending, Owned][reader.number() as usize];
        reader
    }

    pub fn number(&mut self) -> u64 {
        let first = *self.rest.split_off_first().expect("a key is whole");
        let Some(more_bytes) = first.checked_sub(FIRST_LENGTH) else { return first.into() };
        let bytes = self.rest.split_off(..=usize::from(more_bytes)).expect("a key is whole");
        bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    pub fn id(&mut self) -> StreamId {
        StreamId { ms: self.number(), seq: self.number() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_numbers_do_and_give_them_back() {
        let powers = (9..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits]);
        let numbers = Vec::from_iter((0..300).chain(powers).chain([u64::MAX]));
        let key = |&ms: &u64| SideKey::pending(ms, StreamId { ms, seq: !ms }).0;
        assert!(numbers.iter().map(key).is_sorted());
        for &ms in &numbers {
            assert_eq!(KeyReader::new(&key(&ms)).id(), StreamId { ms, seq: !ms });
        }
    }
}
