//! A summary of the open watches that is kept in the lane, so that its next owner finds it (journal/1030).
//!
//! The marks lie in the last root pointers of the directory, which no lane is large enough to use. Every release
//! leaves those bytes zero and never reads them, so the marks need no new format.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::header::{HEAP_START, KeyspaceHeader, WATCH_MARKS_OFFSET};
use crate::index_layout::UNUSED_ROOTS;
use crate::memory::{KeyAccess, TxnAbort, TxnMemory};
use crate::superblock::Superblock;

const MARKS_BYTES: u32 = size_of::<WatchMarks>() as u32;
/// The marks count as a key with this hash, so that a reply can wait until they are saved.
const MARKS_HASH: u64 = 0;

const _: () = assert!(MARKS_BYTES == 4 * UNUSED_ROOTS);

/// A set of up to 64 marks, which expire together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C, packed)]
pub struct MarkSet {
    bits: u64,
    expires_at_s: u32,
}

impl MarkSet {
    /// The marks that are set in `bits`, until this Unix time.
    pub fn new(bits: u64, expires_at_s: u32) -> Self {
        if bits == 0 { Self::default() } else { Self { bits, expires_at_s } }
    }

    /// A bit for each mark that has not expired.
    pub fn bits_at(self, now_s: u32) -> u64 {
        if now_s < self.expires_at_s { self.bits } else { 0 }
    }

    /// The marks of both sets that have not expired, until the later of their expiries.
    pub fn union(self, other: Self, now_s: u32) -> Self {
        let bits = self.bits_at(now_s) | other.bits_at(now_s);
        Self::new(bits, self.expires_at_s.max(other.expires_at_s))
    }

    pub(crate) fn into_parts(self) -> (u64, u32) {
        (self.bits, self.expires_at_s)
    }

    /// The same marks, until this Unix time at the latest.
    pub fn expiring_by(self, latest_s: u32) -> Self {
        Self::new(self.bits, self.expires_at_s.min(latest_s))
    }
}

/// All the marks of one lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct WatchMarks {
    /// The watches that were open at the owner which wrote this.
    pub open: MarkSet,
    /// The watches which that owner knew to have ended without their clients being told.
    pub lost: MarkSet,
}

impl WatchMarks {
    pub(crate) fn read(memory: &dyn TxnMemory) -> Result<Self, TxnAbort> {
        if memory.length() == 0 {
            return Ok(Self::default());
        }
        let bytes = memory.read(WATCH_MARKS_OFFSET, MARKS_BYTES)?;
        Ok(Self::read_from_bytes(bytes).expect("a read is as long as was asked"))
    }

    pub(crate) fn write(
        self,
        memory: &mut dyn TxnMemory,
        superblock: &Superblock,
    ) -> Result<(), TxnAbort> {
        // An earlier transaction may have written the same marks, and not be saved yet.
        memory.record_access(KeyAccess::Read(MARKS_HASH));
        if self == Self::read(memory)? {
            return Ok(());
        }
        if memory.length() == 0 {
            memory.resize(HEAP_START)?;
            memory.write(0, &[superblock.as_bytes(), KeyspaceHeader::EMPTY.as_bytes()].concat())?;
        }
        memory.record_access(KeyAccess::Changed(MARKS_HASH));
        memory.write(WATCH_MARKS_OFFSET, self.as_bytes())
    }

    pub(crate) fn is_empty_at(self, now_ms: u64) -> bool {
        self.all_at(now_ms) == MarkSet::default()
    }

    pub(crate) fn all_at(self, now_ms: u64) -> MarkSet {
        self.open.union(self.lost, (now_ms / 1000) as u32)
    }
}
