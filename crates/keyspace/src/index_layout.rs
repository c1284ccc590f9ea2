//! The kinds and sizes of the blocks that the index is made of. `index` tells how they are used.

pub const HOME_ENTRIES: u32 = 16;
pub const OVERFLOW_ENTRIES: u32 = 8;
pub const ENTRY_BYTES: usize = 5;

pub const fn link_bytes(entries: u32) -> u32 {
    4 + entries * ENTRY_BYTES as u32
}

/// How many bytes follow the contents of a piece.
pub const INDEX_TRAILER_BYTES: u32 = 5;

pub const BUCKETS_PER_SEGMENT: u32 = 16;
pub const ROOTS_PER_LEVEL: u32 = 32;
pub const FAN_OUT: u32 = 256;

/// How many pieces the header can name.
pub const ROOT_COUNT: u32 = 3 * ROOTS_PER_LEVEL;
/// The most buckets that the directory has room for. They suit 470 million keys.
pub const MAX_BUCKETS: u32 = ROOTS_PER_LEVEL * FAN_OUT * FAN_OUT * BUCKETS_PER_SEGMENT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexLevel {
    /// The homes of some buckets.
    Segment,
    /// Pointers to segments.
    Directory1,
    /// Pointers to twigs.
    Directory2,
    /// More slots for the bucket whose number it bears, which alone points to it.
    Overflow,
}

impl IndexLevel {
    pub const ALL: [Self; 4] = [Self::Segment, Self::Directory1, Self::Directory2, Self::Overflow];

    /// The size of a block of this level.
    pub fn size(self) -> u32 {
        INDEX_TRAILER_BYTES
            + match self {
                Self::Segment => BUCKETS_PER_SEGMENT * link_bytes(HOME_ENTRIES),
                Self::Directory1 | Self::Directory2 => 4 * FAN_OUT,
                Self::Overflow => link_bytes(OVERFLOW_ENTRIES),
            }
    }
}

/// The name of a block of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexBlockId {
    pub level: IndexLevel,
    pub number: u32,
}
