//! How many lanes have come back with their pages, as the controllers' logs tell it.

use crate::{ProcessId, TestCluster};

impl TestCluster {
    /// The lanes that their former holders took up again. Each controller logs the changes that it
    /// sees, so the highest total is the nearest.
    pub fn lanes_taken_back(&self) -> u64 {
        let count = |line: &str| {
            let (before, _) = line.split_once("back, caught up without a rebuild")?;
            let (_, lanes) = before.rsplit_once("gave ")?;
            lanes.split(' ').next()?.replace(',', "").parse::<u64>().ok()
        };
        let total = |index| {
            let log = self.supervised(ProcessId::Controller(index)).process().log();
            log.lines().filter_map(count).sum()
        };
        (0..self.plan().controllers()).map(total).max().unwrap_or(0)
    }
}
