//! A lane's pages and unsaved deltas, with no holder serving them.

use crate::DeferredFree;
use crate::pages::LanePages;
use crate::parity::DeltaStream;

/// The state needed to open a lane again: its pages and, for each data lane that was added into
/// them, that lane's position, length and undo log.
///
/// A dormant lane is consistent but may be old. It comes back in one of two ways.
///
/// - If no write can have been saved while it was dormant, [`Owner::reopen`](crate::Owner::reopen)
///   or [`Parity::reopen`](crate::Parity::reopen) puts it straight back, with a fence and a cut.
/// - If its holder has been replaced, [`Parity::resume`](crate::Parity::resume) asks the owners to
///   replay the deltas that it missed.
pub struct DormantLane {
    pub(crate) pages: LanePages,
    pub(crate) streams: Vec<DeltaStream>,
}

impl DormantLane {
    /// The length of the longest data lane that was added into the pages.
    pub fn length(&self) -> u32 {
        self.streams.iter().map(DeltaStream::length).max().unwrap_or(0)
    }

    /// The memory that its pages and undo logs take.
    pub fn size_bytes(&self) -> u64 {
        self.pages.size_bytes()
            + self.streams.iter().map(DeltaStream::unstable_bytes).sum::<usize>() as u64
    }

    /// Drops the lane, leaving its pages to be freed gradually.
    pub fn discard(self, deferred_free: &mut DeferredFree) {
        deferred_free.add(self.pages);
    }
}
