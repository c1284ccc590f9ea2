//! How many lanes have come back with their pages, as the controllers' logs tell it.

use crate::{ProcessId, TestCluster};

impl TestCluster {
    /// The lanes that were caught up and given back to their former holders.
    pub fn lanes_taken_back(&self) -> u64 {
        self.logged_lanes("gave ", "back, caught up without a rebuild")
    }

    /// The lanes that restarted nodes took up in stripes that could not have been rebuilt.
    pub fn lanes_reopened(&self) -> u64 {
        self.logged_lanes("reopened ", "on nodes that were restarted")
    }

    /// Adds up the lines that say `before`, a number of lanes, and `after`. Each controller logs the
    /// changes that it sees, so the highest total is the nearest.
    fn logged_lanes(&self, before: &str, after: &str) -> u64 {
        let count = |line: &str| {
            let (_, lanes) = line.split_once(after)?.0.rsplit_once(before)?;
            lanes.split(' ').next()?.replace(',', "").parse::<u64>().ok()
        };
        let total = |index| {
            let log = self.supervised(ProcessId::Controller(index)).process().log();
            log.lines().filter_map(count).sum()
        };
        (0..self.plan().controllers()).map(total).max().unwrap_or(0)
    }
}
