//! The least rates of a repair, which no load takes away (`journal/1403`).
//!
//! A repair yields to clients, but while it lasts a further failure can lose keys. So it yields only down to the
//! rate at which it still ends in time. Planned moves and scrubs have no floor, since they restore no protection.

use std::time::Duration;

use cluster::{ClusterMap, LaneId, NodeId};

/// A repair at its floor takes this long, or the shorter time while a stripe has no slack.
const LONGEST_REPAIR: Duration = Duration::from_secs(300);
const LONGEST_URGENT_REPAIR: Duration = Duration::from_secs(60);

/// One node's part in the present repair.
#[derive(Default)]
pub struct RepairFloor {
    /// The lanes that the node is rebuilding.
    pub heirs: LaneSet,
    /// Its whole lanes in the stripes that are being repaired.
    pub sources: LaneSet,
}

#[derive(Default)]
pub struct LaneSet {
    lanes: Vec<LaneId>,
    /// The most that they have added up to in this repair. A floor that fell with the work would never end it.
    peak_bytes: u64,
}

impl RepairFloor {
    pub fn handle_map(&mut self, map: &ClusterMap, node: NodeId) {
        self.heirs.lanes.clear();
        self.sources.lanes.clear();
        for (id, stripe) in map.stripes_with_ids() {
            let holders = || stripe.placed().filter(|(_, holder)| !holder.stand_in);
            if let Some((place, own)) = holders().find(|(_, holder)| holder.node == node)
                && holders().any(|(_, holder)| !holder.whole)
            {
                let set = if own.whole { &mut self.sources } else { &mut self.heirs };
                set.lanes.push(LaneId { stripe: id, place });
            }
        }
    }

    /// An heir learns its lane's length only some time after the map.
    pub fn tick(&mut self, lane_bytes: impl Fn(LaneId) -> u64) {
        for set in [&mut self.heirs, &mut self.sources] {
            let bytes = set.lanes.iter().copied().map(&lane_bytes).sum();
            set.peak_bytes = if set.lanes.is_empty() { 0 } else { set.peak_bytes.max(bytes) };
        }
    }
}

impl LaneSet {
    pub fn least_bytes_per_s(&self, is_urgent: bool) -> u64 {
        let time = if is_urgent { LONGEST_URGENT_REPAIR } else { LONGEST_REPAIR };
        self.peak_bytes / time.as_secs()
    }
}
