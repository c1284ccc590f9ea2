//! Descriptors that are held back for the node's links.
//!
//! An heir must reach holders that it has had no connection to, or its lanes serve nobody. So a node that runs out
//! of descriptors gives those connections these ones, and gives up its bulk connections, which it can do without.

use std::os::fd::{AsFd, OwnedFd};

use auth::PortLimits;

/// Enough for the other holders of a dozen stripes.
const MAX_HELD_FILES: usize = 96;

#[derive(Default)]
pub struct HeldFiles {
    files: Vec<OwnedFd>,
    /// Whether the process has run out of descriptors since the last [`Self::take_shortage`].
    is_short: bool,
}

impl HeldFiles {
    /// Holds as many copies of `file` as are missing. Returns whether it now has them all.
    pub fn refill(&mut self, file: impl AsFd) -> bool {
        let wanted = MAX_HELD_FILES.min(PortLimits::bulk_connections());
        let copies =
            (self.files.len()..wanted).map_while(|_| file.as_fd().try_clone_to_owned().ok());
        self.files.extend(copies);
        self.files.len() >= wanted
    }

    /// Notes that the process has no descriptor left. Returns whether one has been freed, which it is only
    /// if the connection `is_for_cluster`.
    pub fn handle_shortage(&mut self, is_for_cluster: bool) -> bool {
        self.is_short = true;
        is_for_cluster && self.files.pop().is_some()
    }

    #[inline]
    pub fn take_shortage(&mut self) -> bool {
        std::mem::take(&mut self.is_short)
    }
}
