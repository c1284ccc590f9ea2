//! A stream's ids, entries and state, and how they are stored. All numbers are in LEB128.
//!
//! ```text
//! entry   | id | the fields and their values, as a run of pairs |
//! state   | last id | greatest deleted id | entries added | the state's length: 1 |
//! id      | milliseconds | sequence number |
//! ```

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::packed::{pairs, write_pair};
use crate::pairs::{Pair, read_number, write_number};

/// The most that an id takes as it is stored.
pub(super) const MAX_ID_BYTES: usize = 20;

/// The name of a stream's entry. Entries are in the order of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    /// Usually the Unix time in milliseconds at which the entry was added.
    pub ms: u64,
    /// Tells the entries of one millisecond apart.
    pub seq: u64,
}

impl StreamId {
    /// `0-0`, which no entry has.
    pub const MIN: Self = Self { ms: 0, seq: 0 };
    /// The greatest id.
    pub const MAX: Self = Self { ms: u64::MAX, seq: u64::MAX };

    /// The least id that is greater, if there is one.
    pub fn next(self) -> Option<Self> {
        u128::from(self).checked_add(1).map(Self::from)
    }

    /// The greatest id that is less, if there is one.
    pub fn previous(self) -> Option<Self> {
        u128::from(self).checked_sub(1).map(Self::from)
    }

    pub(super) fn write_to(self, out: &mut Vec<u8>) {
        write_number(out, self.ms);
        write_number(out, self.seq);
    }

    #[inline]
    pub(super) fn take_from(bytes: &mut &[u8]) -> Self {
        Self { ms: take_number(bytes), seq: take_number(bytes) }
    }
}

impl From<StreamId> for u128 {
    fn from(id: StreamId) -> Self {
        (Self::from(id.ms) << u64::BITS) | Self::from(id.seq)
    }
}

impl From<u128> for StreamId {
    fn from(number: u128) -> Self {
        Self { ms: (number >> u64::BITS) as u64, seq: number as u64 }
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.ms, self.seq)
    }
}

#[inline]
pub(super) fn take_number(bytes: &mut &[u8]) -> u64 {
    let (number, rest) = read_number(bytes);
    *bytes = rest;
    number
}

/// An entry, borrowed from its lane.
#[derive(Clone, Copy)]
pub struct EntryView<'a> {
    /// The entry's id.
    pub id: StreamId,
    run: &'a [u8],
}

impl<'a> EntryView<'a> {
    #[inline]
    pub(super) fn decode(mut element: &'a [u8]) -> Self {
        Self { id: StreamId::take_from(&mut element), run: element }
    }

    /// Each field with its value, as they were written. A field may come more than once.
    #[inline]
    pub fn fields(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone {
        pairs(self.run).map(|pair| (pair.key, pair.value))
    }
}

pub(super) fn encode_entry<'f>(
    id: StreamId,
    fields: impl Iterator<Item = (&'f [u8], &'f [u8])> + Clone,
) -> Vec<u8> {
    let bytes: usize = fields.clone().map(|(name, value)| name.len() + value.len() + 7).sum();
    let mut element = Vec::with_capacity(bytes + MAX_ID_BYTES);
    id.write_to(&mut element);
    fields.for_each(|(key, value)| write_pair(Pair { key, value }, &mut element));
    element
}

/// What a stream remembers of the entries that it has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamState {
    /// A new entry's id must be greater than this.
    pub last_id: StreamId,
    /// The greatest id that `XDEL` has removed.
    pub max_deleted_id: StreamId,
    /// How many entries have ever been added.
    pub entries_added: u64,
}

impl StreamState {
    /// The greater of each part. Pieces of one stream are joined in this way.
    pub fn max(self, other: Self) -> Self {
        Self {
            last_id: self.last_id.max(other.last_id),
            max_deleted_id: self.max_deleted_id.max(other.max_deleted_id),
            entries_added: self.entries_added.max(other.entries_added),
        }
    }

    pub(super) fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64);
        self.last_id.write_to(&mut bytes);
        self.max_deleted_id.write_to(&mut bytes);
        write_number(&mut bytes, self.entries_added);
        // A deletion then needs no room for its id, if that is a time and a short sequence number.
        bytes.resize(bytes.len().max(MIN_STATE_BYTES - 1), 0);
        bytes.push(bytes.len() as u8 + 1);
        bytes
    }

    pub(super) fn decode(mut bytes: &[u8]) -> Self {
        if bytes.is_empty() {
            return Self::default();
        }
        Self {
            last_id: StreamId::take_from(&mut bytes),
            max_deleted_id: StreamId::take_from(&mut bytes),
            entries_added: take_number(&mut bytes),
        }
    }
}

/// A state is padded to this length, so that it is nearly always rewritten in place.
const MIN_STATE_BYTES: usize = 22;
