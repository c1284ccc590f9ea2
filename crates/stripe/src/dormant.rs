//! A lane's pages and unsaved deltas, with no holder serving them.

use crate::log::LaneLog;
use crate::page_set::PageSet;
use crate::pages::LanePages;
use crate::{DeferredFree, Geometry, LaneLabel};

/// The memory of a lane that has yet to be filled: private, or from a [`StateDir`](crate::StateDir).
pub struct EmptyLane {
    pub(crate) pages: LanePages,
    pub(crate) log: LaneLog,
}

impl EmptyLane {
    /// A lane in the process's own memory, which ends with the process.
    pub fn private(geometry: Geometry) -> Self {
        Self { pages: LanePages::new(geometry), log: LaneLog::private() }
    }
}

/// The state needed to open a lane again: its pages and, for each data lane that was added into
/// them, that lane's position, length and unsaved deltas.
///
/// A dormant lane is consistent but may be old. It comes back in one of two ways.
///
/// - If no write can have been saved while it was dormant, [`Owner::reopen`](crate::Owner::reopen)
///   or [`Parity::reopen`](crate::Parity::reopen) puts it straight back, with a fence and a cut.
/// - If its holder has been replaced, [`Parity::resume`](crate::Parity::resume) asks the owners to
///   replay the deltas that it missed.
pub struct DormantLane {
    pub(crate) pages: LanePages,
    pub(crate) log: LaneLog,
    /// The pages of a data lane that had failed their checksums, and were being decoded again.
    pub(crate) absent: PageSet,
}

impl DormantLane {
    /// The length of the longest data lane that was added into the pages.
    pub fn length(&self) -> u32 {
        self.log.length()
    }

    /// Whether the lane has every page, which [`Parity::resume`](crate::Parity::resume) requires.
    pub fn is_complete(&self) -> bool {
        self.absent.is_empty()
    }

    /// The memory that the lane's pages and log take.
    pub fn size_bytes(&self) -> u64 {
        self.pages.size_bytes() + self.log.size_bytes() as u64
    }

    /// Writes a new label to the lane's files, if it has any.
    pub fn relabel(&mut self, label: LaneLabel) {
        self.log.set_label(label);
        self.log.checkpoint(&mut self.pages);
    }

    /// Drops the lane, leaving its pages to be freed gradually.
    pub fn discard(self, deferred_free: &mut DeferredFree) {
        deferred_free.add(self.pages);
    }
}
