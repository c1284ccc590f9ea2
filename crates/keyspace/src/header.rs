//! The start of a lane. It fits in one page, and everything else is found from it.
//!
//! ```text
//! | Header | heads of the hole lists | roots of the directory | 0 | blocks ... | slack |
//! 0        HEADS                     ROOTS                        FLOOR        top     length
//! ```
//!
//! A head or a root means something only while the [`Header`] says so. Rewriting that alone
//! therefore empties the keyspace.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::heap::CLASSES;
use crate::index::ROOT_COUNT;
use crate::{Halt, Memory};

/// Where the first hole of each class is named.
pub const HEADS: u32 = size_of::<Header>() as u32;
/// Where the first pieces of each level of the index are named.
pub const ROOTS: u32 = HEADS + 4 * CLASSES;
/// Where the heap begins. The byte below it passes for the end of a block that is in use.
pub const FLOOR: u32 = ROOTS + 4 * ROOT_COUNT + 1;

const _: () = assert!(HEADS == 56 && FLOOR <= 1024);
const _: () = assert!(cfg!(target_endian = "little"), "lanes move between machines as they are");

/// The counts and marks. Those that most writes change are together, to make one short extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Header {
    /// No expiry that was set since this was last reset is earlier.
    pub soonest_expiry_ms: u64,
    /// Zero exactly when there are no keys.
    pub buckets: u32,
    /// A boundary between blocks, below which compaction next looks for holes.
    pub broom: u32,
    /// The end of the last block, which is never a hole.
    pub top: u32,
    pub keys: u32,
    pub expiring_keys: u32,
    pub raw_bytes: u32,
    pub record_bytes: u32,
    pub hole_bytes: u32,
    /// A bit for each class of holes whose list is not empty.
    pub stocked_classes: [u8; 16],
}

impl Header {
    pub const EMPTY: Self = Self {
        soonest_expiry_ms: u64::MAX,
        buckets: 0,
        broom: FLOOR,
        top: FLOOR,
        keys: 0,
        expiring_keys: 0,
        raw_bytes: 0,
        record_bytes: 0,
        hole_bytes: 0,
        stocked_classes: [0; 16],
    };

    pub fn load(memory: &dyn Memory) -> Result<Self, Halt> {
        if memory.length() == 0 {
            return Ok(Self::EMPTY);
        }
        Ok(Self::read_from_bytes(memory.read(0, HEADS)?).expect("a read is as long as was asked"))
    }

    /// Writes the words from the first to the last that differ from `stored`.
    pub fn store(&self, stored: &Self, memory: &mut dyn Memory) -> Result<(), Halt> {
        if self == stored {
            return Ok(());
        }
        let (new, old) = (self.as_bytes().as_chunks::<4>().0, stored.as_bytes().as_chunks().0);
        // An empty header may have come from a memory of no length, and so was never written.
        let differs = |&word: &usize| *stored == Self::EMPTY || new[word] != old[word];
        let mut changed = (0..new.len()).filter(differs);
        let first = changed.next().expect("the headers differ");
        let last = changed.next_back().unwrap_or(first);
        memory.write(4 * first as u32, new[first..=last].as_flattened())
    }
}
