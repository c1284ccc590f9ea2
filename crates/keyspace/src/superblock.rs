//! The superblock: the first bytes of every non-empty lane, which identify its format and contents.
//!
//! ```text
//! | "stripewl" | format: u32 | first slot: u16 | last slot: u16 | hash seed: u64 |
//! ```
//!
//! The superblock lets a lane's bytes be read on their own: in a file, in a backup, or by another
//! release.

use std::ops::RangeInclusive;

use zerocopy::{FromBytes, Immutable, IntoBytes};

const MAGIC: [u8; 8] = *b"stripewl";

/// The newest layout of lanes. Raise it with any change that an older release would misread, such as a new
/// kind of record. Each format only adds to the one before. The tests named `golden` pin them all.
pub const LANE_FORMAT: u32 = FORMAT_WITH_RECEIPTS;

/// The first format with lists, streams, long strings and drafts.
pub(crate) const FORMAT_WITH_SEQUENCES: u32 = 3;
/// The first format with receipts. A lane gets it with its first ticket, which needs cluster version 4.
pub(crate) const FORMAT_WITH_RECEIPTS: u32 = 4;
pub(crate) const FORMAT_OFFSET: u32 = std::mem::offset_of!(Superblock, format) as u32;

/// The oldest layout that this release reads. A lane keeps it until it is given a record that needs a later
/// one, so an older release refuses exactly the lanes that it would misread.
pub const OLDEST_LANE_FORMAT: u32 = 2;

/// While a lane has a [journal](crate::journal), its format has this bit, with the journal's slot in the upper half.
/// So a release that knows no journals refuses the lane, and no operation pays for a further test.
const JOURNAL_BIT: u32 = 1 << 15;
pub(crate) const FORMAT_MASK: u32 = JOURNAL_BIT - 1;

/// What a lane is: its format, the hash slots whose keys it holds, and the key of its index's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Superblock {
    magic: [u8; 8],
    format: u32,
    first_slot: u16,
    last_slot: u16,
    hash_seed: u64,
}

/// Why some bytes cannot be opened as a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The bytes do not start with a superblock.
    #[error("these bytes are not a lane")]
    NotALane,
    /// A release with another format wrote the lane.
    #[error(
        "this lane has format {0}, and this release reads only formats {OLDEST_LANE_FORMAT} to {LANE_FORMAT}"
    )]
    UnknownFormat(u32),
}

impl Superblock {
    /// The superblock of a new lane.
    pub fn new(slots: RangeInclusive<u16>, hash_seed: u64) -> Self {
        let (first_slot, last_slot) = slots.into_inner();
        Self { magic: MAGIC, format: OLDEST_LANE_FORMAT, first_slot, last_slot, hash_seed }
    }

    /// The same lane, once it has had something that needs this format.
    pub(crate) fn in_format(self, format: u32) -> Self {
        Self { format: format | (self.format & !FORMAT_MASK), ..self }
    }

    /// Whether `stored` is this superblock, in any format that this release reads, and with the same journal.
    #[inline(always)]
    pub(crate) fn is_stored_as(&self, stored: &[u8]) -> bool {
        Self::read_from_bytes(stored).is_ok_and(|found| {
            let format = found.format & FORMAT_MASK;
            (OLDEST_LANE_FORMAT..=LANE_FORMAT).contains(&format) && found == self.in_format(format)
        })
    }

    /// The same lane, with a journal for `slot` or with none.
    pub(crate) fn with_journal(self, slot: Option<u16>) -> Self {
        let mark = slot.map_or(0, |slot| JOURNAL_BIT | (u32::from(slot) << 16));
        Self { format: (self.format & FORMAT_MASK) | mark, ..self }
    }

    pub(crate) fn journal_slot(self) -> Option<u16> {
        (self.format & JOURNAL_BIT != 0).then_some((self.format >> 16) as u16)
    }

    /// The slot of the journal, if `stored` is this lane's superblock with the mark of one.
    pub(crate) fn journal_slot_in(self, stored: &[u8]) -> Option<u16> {
        let slot = Self::read_from_bytes(stored).ok()?.journal_slot();
        slot.filter(|_| self.with_journal(slot).is_stored_as(stored))
    }

    /// The superblock at the start of a lane's bytes, without the mark of any journal.
    pub fn read(lane: &[u8]) -> Result<Self, FormatError> {
        match Self::read_from_prefix(lane) {
            Ok((
                found @ Self { magic: MAGIC, format: OLDEST_LANE_FORMAT..=LANE_FORMAT, .. },
                _,
            )) => Ok(found),
            Ok((found @ Self { magic: MAGIC, .. }, _))
                if found.journal_slot_in(found.as_bytes()).is_some() =>
            {
                Ok(found.with_journal(None))
            }
            Ok((Self { magic: MAGIC, format, .. }, _)) => Err(FormatError::UnknownFormat(format)),
            _ => Err(FormatError::NotALane),
        }
    }

    /// The hash slots whose keys the lane holds.
    pub fn slots(&self) -> RangeInclusive<u16> {
        self.first_slot..=self.last_slot
    }

    /// The key of the index's hash.
    pub fn hash_seed(&self) -> u64 {
        self.hash_seed
    }
}
