//! A lane's pages and unsaved deltas, with no holder serving them.

use crate::DeferredFree;
use crate::pages::LanePages;
use crate::parity::DeltaStream;

/// All that it takes to open a lane again: its pages, and for each data lane that went into them,
/// its position, its length and the deltas that a cut may yet undo.
///
/// A dormant lane is consistent but may be old. It comes back in one of two ways.
///
/// - If no write can have been saved without it, [`Owner::reopen`](crate::Owner::reopen) and
///   [`Parity::reopen`](crate::Parity::reopen) put it straight back, through a fence and a cut.
/// - If it has been replaced, [`Parity::resume`](crate::Parity::resume) has the owners replay what
///   it missed.
pub struct DormantLane {
    pub(crate) pages: LanePages,
    pub(crate) streams: Vec<DeltaStream>,
}

impl DormantLane {
    /// The length of its longest data lane.
    pub fn length(&self) -> u32 {
        self.streams.iter().map(DeltaStream::length).max().unwrap_or(0)
    }

    /// The memory that it takes.
    pub fn size_bytes(&self) -> u64 {
        self.pages.size_bytes()
            + self.streams.iter().map(DeltaStream::unstable_bytes).sum::<usize>() as u64
    }

    /// Ends its life.
    pub fn discard(self, deferred_free: &mut DeferredFree) {
        deferred_free.add(self.pages);
    }
}
