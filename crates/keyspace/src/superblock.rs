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

/// The layout of lanes that this release reads and writes. Raise it with any change that an older
/// release would misread, such as a new kind of record. `tests/golden.rs` pins the present one.
pub const LANE_FORMAT: u32 = 2;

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
    #[error("this lane has format {0}, and this release reads only format {LANE_FORMAT}")]
    UnknownFormat(u32),
}

impl Superblock {
    /// The superblock of a lane of the present format.
    pub fn new(slots: RangeInclusive<u16>, hash_seed: u64) -> Self {
        let (first_slot, last_slot) = slots.into_inner();
        Self { magic: MAGIC, format: LANE_FORMAT, first_slot, last_slot, hash_seed }
    }

    /// The superblock at the start of a lane's bytes.
    pub fn read(lane: &[u8]) -> Result<Self, FormatError> {
        match Self::read_from_prefix(lane) {
            Ok((found @ Self { magic: MAGIC, format: LANE_FORMAT, .. }, _)) => Ok(found),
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
