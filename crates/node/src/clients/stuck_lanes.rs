//! Gives the requests that wait for a stuck lane one deadline between them (journal/2154).
//!
//! A request is held in the hope that a failover ends first, and it holds up all that is behind it on its connection.
//! Once a lane has been stuck for as long as one request may wait, that hope is vain. To hold each new request as long
//! again would only stall the reads of healthy keys.

use std::collections::BTreeMap;

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use cluster::{LaneId, MonoTime};

use super::{ClientConns, NodeContext};

/// Since when requests have been held for each lane. A lane is left out at the first tick at which it is not stuck.
#[derive(Default)]
pub struct StuckLanes(BTreeMap<LaneId, MonoTime>);

impl StuckLanes {
    pub fn handle_hold(&mut self, lane: LaneId, now: MonoTime) {
        self.0.entry(lane).or_insert(now);
    }

    /// Whether it is no use to hold a write for `lane`.
    pub fn is_overdue(&self, lane: LaneId, node: &mut NodeContext<'_>) -> bool {
        let now = node.txn_options.now;
        self.0.get(&lane).is_some_and(|&since| now - since >= REQUEST_HOLD_TIMEOUT)
            && is_stuck(lane, node)
    }
}

/// Whether the lane can save no write here, or is on a node that is out of reach. A lane that is only busy is not stuck.
fn is_stuck(lane: LaneId, node: &mut NodeContext<'_>) -> bool {
    let Some(owner) = node.map.and_then(|map| map.holder(lane)) else { return false };
    if owner.node == node.id {
        node.lanes.lane(lane).is_some_and(|handle| handle.is_stalled())
    } else {
        !node.lanes.outbox().is_reachable(owner.node)
    }
}

impl ClientConns {
    /// Call this at every tick.
    pub fn review_stuck_lanes(&mut self, node: &mut NodeContext<'_>) {
        self.runner.stuck_lanes.0.retain(|&lane, _| is_stuck(lane, node));
    }
}
