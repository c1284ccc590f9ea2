//! When a node is short of room, as far as eviction goes.
//!
//! - It has denied a write's claim.
//! - It has denied a restore's claims for a while, and no lane has grown meanwhile. A restore claims far ahead of its
//!   needs, so one denial shows nothing.
//! - Its pod has lost hosts for good, and has no room to rebuild two more. Writes may go on as before a loss, since
//!   keys that must stay need that. But a cache is always full, and would never leave room for the next rebuild.

use std::time::Duration;

use cluster::{ClusterMap, MonoTime, NodeId};

use crate::jobs::JobTable;
use crate::memory::reservations::ClaimDenial;

/// This leaves a restored lane half of the time for which it waits for memory.
const RESTORE_PATIENCE: Duration = Duration::from_secs(1);
/// A restore that is refused claims again well within this.
const RESTORE_CLAIM_INTERVAL: Duration = Duration::from_millis(400);
/// A host that comes back empty within this costs the cache nothing.
const LOSS_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct MemoryPressure {
    restore: Option<RefusedRestore>,
    loss: Option<LostHosts>,
}

struct RefusedRestore {
    since: MonoTime,
    latest: MonoTime,
    /// What all lanes had reserved at the latest denial.
    total_bytes: u64,
}

struct LostHosts {
    since: MonoTime,
    nodes: usize,
    /// The part of the node's limits that leaves room for further losses.
    safe_permille: u64,
}

impl MemoryPressure {
    pub fn handle_map(&mut self, table: &JobTable<'_>, map: &ClusterMap, node: NodeId) {
        let (Some(room), now) = (table.limits().lane_room(), table.options.now) else { return };
        let nodes = capacity::nodes_lost_for_good(map, node);
        if self.loss.as_ref().map_or(0, |loss| loss.nodes) != nodes {
            self.loss = (nodes > 0).then(|| LostHosts {
                since: self.loss.as_ref().map_or(now, |loss| loss.since),
                nodes,
                safe_permille: capacity::permille_left_after_losses(map, node, room),
            });
        }
    }

    /// What the node lacks, if anything.
    pub fn take_denial(&mut self, table: &mut JobTable<'_>) -> Option<ClaimDenial> {
        let now = table.options.now;
        let denial = table.take_claim_denial().filter(|denial| {
            denial.is_of_write || self.is_restore_stuck(table.reservations().total_bytes(), now)
        });
        let loss = self.loss.as_ref().filter(|loss| now - loss.since >= LOSS_PATIENCE);
        loss.and_then(|loss| table.reservations().excess_over(loss.safe_permille)).or(denial)
    }

    fn is_restore_stuck(&mut self, total_bytes: u64, now: MonoTime) -> bool {
        let goes_on = |it: &&RefusedRestore| {
            (now - it.latest < RESTORE_CLAIM_INTERVAL) && (total_bytes <= it.total_bytes)
        };
        let since = self.restore.as_ref().filter(goes_on).map_or(now, |it| it.since);
        self.restore = Some(RefusedRestore { since, latest: now, total_bytes });
        now - since >= RESTORE_PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_restore_that_gets_no_further_makes_lanes_evict() {
        let mut pressure = MemoryPressure::default();
        let mut is_stuck =
            |tenths: u64, bytes| pressure.is_restore_stuck(bytes, MonoTime(tenths * 100_000));
        assert!((0..50).all(|tenths| !is_stuck(tenths, 1000 + tenths / 5)), "it grows");
        assert!((50..60).all(|tenths| !is_stuck(tenths, 2000)) && is_stuck(60, 2000));
        assert!(!is_stuck(100, 2000), "that is another restore");
    }
}
