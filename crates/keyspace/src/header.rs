//! The header of a lane. It fits in the first page, and everything else is found from it.
//!
//! ```text
//! | Superblock | Header | roots of the directory | blocks and holes ... | slack |
//! 0     HEADER_OFFSET   ROOTS_OFFSET             HEAP_START             top     length
//! ```
//!
//! A root pointer is valid only if the bucket count in the [`KeyspaceHeader`] says that its block
//! exists. Resetting the header alone therefore empties the keyspace.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::index_layout::{MAX_BUCKETS, ROOT_COUNT};
use crate::superblock::Superblock;

pub const HEADER_OFFSET: u32 = size_of::<Superblock>() as u32;
/// Where the root pointers are: those to the first blocks of each level of the index.
pub const ROOTS_OFFSET: u32 = HEADER_OFFSET + size_of::<KeyspaceHeader>() as u32;
/// Where the heap begins.
pub const HEAP_START: u32 = ROOTS_OFFSET + 4 * ROOT_COUNT;

const _: () = assert!(ROOTS_OFFSET == 64 && HEAP_START <= 1024);
const _: () = assert!(cfg!(target_endian = "little"), "lanes move between machines as they are");

/// The keyspace's counters. The ones that most writes change are adjacent, so that they make one
/// short extent in a delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct KeyspaceHeader {
    /// A lower bound on every expiry that has been set since the expiry scan last reset this field.
    pub soonest_expiry_ms: u64,
    /// The number that was last given to a large collection.
    pub last_collection: u32,
    /// The head of the list of large collections that are deleted but not yet freed, or 0.
    pub deleted_collection: u32,
    /// Zero exactly when there are no keys.
    pub buckets: u32,
    pub index_bytes: u32,
    pub keys: u32,
    pub expiring_keys: u32,
    pub raw_bytes: u32,
    pub record_bytes: u32,
}

impl KeyspaceHeader {
    pub const EMPTY: Self = Self {
        soonest_expiry_ms: u64::MAX,
        last_collection: 0,
        deleted_collection: 0,
        buckets: 0,
        index_bytes: 0,
        keys: 0,
        expiring_keys: 0,
        raw_bytes: 0,
        record_bytes: 0,
    };

    /// The bytes of all blocks.
    pub fn used_bytes(&self) -> u32 {
        self.record_bytes + self.index_bytes
    }

    #[inline]
    pub fn has_index(&self) -> bool {
        (1..=MAX_BUCKETS).contains(&self.buckets)
    }

    /// Reads the header without checking the superblock or any checksum. Only prefetching may use
    /// it.
    #[inline]
    pub fn peek(lane: &[u8]) -> Option<Self> {
        Self::read_from_prefix(lane.get(HEADER_OFFSET as usize..)?).ok().map(|(header, _)| header)
    }
}
