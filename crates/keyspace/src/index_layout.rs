//! The kinds and sizes of index blocks. The `index` module explains how they are used.

/// The capacity of a bucket's first link, its *home*, which lies in a segment.
pub const HOME_ENTRIES: u32 = 16;
/// The capacity of each further link, which is an overflow block.
pub const OVERFLOW_ENTRIES: u32 = 8;
pub const ENTRY_BYTES: usize = 5;

/// The size of one link in a bucket's chain: a pointer to the next link, and then the entries.
pub const fn link_bytes(entries: u32) -> u32 {
    4 + entries * ENTRY_BYTES as u32
}

/// The size of an index block's trailer.
pub const INDEX_TRAILER_BYTES: u32 = 5;

pub const BUCKETS_PER_SEGMENT: u32 = 16;
/// The lane's first page points directly to this many blocks of each level.
pub const ROOTS_PER_LEVEL: u32 = 32;
/// The number of pointers in a directory block.
pub const FAN_OUT: u32 = 256;

/// The number of root pointers in the lane's first page.
pub const ROOT_COUNT: u32 = 3 * ROOTS_PER_LEVEL;
/// The last so many of those point to nothing. Their bytes hold the [marks of watches](crate::WatchMarks).
pub const UNUSED_ROOTS: u32 = 6;
/// So many before them hold the root of the lane's receipts.
pub const RECEIPT_ROOTS: u32 = 10;
/// The most buckets that a lane of any release has.
pub const ADDRESSABLE_BUCKETS: u32 =
    (ROOTS_PER_LEVEL - UNUSED_ROOTS) * FAN_OUT * FAN_OUT * BUCKETS_PER_SEGMENT;
/// The most buckets to which the index grows. That is enough for 230 million keys, beyond which its chains get longer.
pub const MAX_BUCKETS: u32 =
    (ROOTS_PER_LEVEL - UNUSED_ROOTS - RECEIPT_ROOTS) * FAN_OUT * FAN_OUT * BUCKETS_PER_SEGMENT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexLevel {
    /// The home links of [`BUCKETS_PER_SEGMENT`] consecutive buckets.
    Segment,
    /// Pointers to segments.
    Directory1,
    /// Pointers to `Directory1` blocks.
    Directory2,
    /// Further entries of one bucket. The block's number is that of the bucket.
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

/// Identifies an index block. The block stores this in its own trailer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexBlockId {
    pub level: IndexLevel,
    pub number: u32,
}
