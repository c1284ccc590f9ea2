//! When a node is short of room, as far as eviction goes.
//!
//! - It has denied a write's claim.
//! - It has denied a restore's claims for a while, and no lane has grown meanwhile. A restore claims far ahead of its
//!   needs, so one denial shows nothing.
//! - Its pod has lost hosts for good, and has no room to rebuild more. Writes may go on as before a loss, since
//!   keys that must stay need that. But a cache is always full, and would never leave room for the next rebuild. A lane
//!   evicts nothing for this if the keys that must stay would take that room anyway.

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
    shape: PodShape,
    latest_loss_at: MonoTime,
    /// The parts of the node's limits that leave room for further losses.
    safe_permilles: Vec<u64>,
}

struct RefusedRestore {
    since: MonoTime,
    latest: MonoTime,
    /// What all lanes had reserved at the latest denial.
    total_bytes: u64,
}

/// What the room for further losses was last worked out from.
#[derive(Clone, Copy, Default, PartialEq)]
struct PodShape {
    lost_nodes: usize,
    staying_nodes: usize,
    stripes: usize,
}

impl MemoryPressure {
    pub fn handle_map(&mut self, table: &JobTable<'_>, map: &ClusterMap, node: NodeId) {
        let (Some(room), now) = (table.limits().lane_room(), table.options.now) else { return };
        let shape = PodShape {
            lost_nodes: capacity::nodes_lost_for_good(map, node),
            staying_nodes: map.members.values().filter(|it| it.is_staying()).count(),
            stripes: map.stripes.len(),
        };
        let former = std::mem::replace(&mut self.shape, shape);
        if (shape.lost_nodes > former.lost_nodes) || (shape.staying_nodes < former.staying_nodes) {
            self.latest_loss_at = now;
        }
        if shape.lost_nodes == 0 {
            self.safe_permilles.clear();
        } else if shape != former {
            self.safe_permilles = capacity::permilles_for_further_losses(map, node, room);
        }
    }

    /// What the node has lacked for a claim, if anything.
    pub fn take_denial(&mut self, table: &mut JobTable<'_>) -> Option<ClaimDenial> {
        let now = table.options.now;
        table.take_claim_denial().filter(|denial| {
            denial.is_of_write || self.is_restore_stuck(table.reservations().total_bytes(), now)
        })
    }

    /// What it lacks for each number of further losses, the most first.
    pub fn lacks_for_losses(&self, table: &JobTable<'_>) -> Vec<ClaimDenial> {
        let is_due = |_: &&u64| table.options.now - self.latest_loss_at >= LOSS_PATIENCE;
        let permilles = self.safe_permilles.iter().filter(is_due);
        permilles.filter_map(|&it| table.reservations().excess_over(it)).collect()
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
