//! How many lanes a node is given back at a time.
//!
//! A lane takes no request while its holder catches up, and neither do the writes of a returning parity's stripe. The
//! lanes share their node's link, so each waits for about as long as all of them take (`journal/840`).
//!
//! A restarted node gets its data lanes in one round if it can. Clients connect once the first is back, and each
//! of those connections would get `ASK` for a lane that came later (`journal/1063`).

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, LaneId, NodeId};

use super::PlanInput;
use super::layers::LayerFinder;

/// A node is given no further lane while it has this much to take in, however fast its link.
const MAX_PENDING_BYTES: u64 = 8 << 20;
/// This much holds up no link, so any number of lanes may share it.
const FREE_PENDING_BYTES: u64 = 128 << 10;
/// A node takes its lanes back in about so many rounds. It has missed what its link carried in its absence, so that
/// keeps each round short on a slow link too, whose speed the controller does not know.
pub(super) const ROUNDS: usize = 12;

/// What the returning holders on one node are taking in.
#[derive(Clone, Copy, Default)]
struct Pending {
    lanes: usize,
    bytes: u64,
}

pub(super) struct ReturnWindow {
    pending: BTreeMap<NodeId, Pending>,
    /// How many places a node has on average.
    mean_lanes: usize,
    /// The nodes that have just been started in place of a member.
    restarted: BTreeSet<NodeId>,
}

impl ReturnWindow {
    pub fn of(map: &ClusterMap, input: &PlanInput, finder: &LayerFinder) -> Self {
        let living = map.members.keys().filter(|&&node| input.is_living(node)).count();
        let mean_lanes = map.place_count().div_ceil(living.max(1));
        let mut window = Self { pending: BTreeMap::new(), mean_lanes, restarted: BTreeSet::new() };
        for (id, stripe) in map.stripes_with_ids() {
            for &layer in &stripe.layers {
                let keeper = finder.locate(LaneId { stripe: id, place: layer.place }, layer).node;
                window.restarted.extend((keeper != layer.node).then_some(keeper));
            }
            for (place, holder) in stripe.placed().filter(|(_, holder)| holder.is_returning()) {
                let lane = LaneId { stripe: id, place };
                if !input.reports_whole(lane, holder) {
                    window.record(holder.node, finder.changed_bytes(lane, &stripe.stack(place)));
                }
            }
        }
        window
    }

    /// Whether `node` may now be given a lane of which it has missed `bytes`.
    pub fn has_room(&self, node: NodeId, is_data: bool, bytes: u64) -> bool {
        self.pending.get(&node).is_none_or(|pending| {
            let has_few_lanes = pending.lanes < self.mean_lanes.div_ceil(ROUNDS);
            let takes_all = is_data && self.restarted.contains(&node);
            let limit_bytes =
                if has_few_lanes || takes_all { MAX_PENDING_BYTES } else { FREE_PENDING_BYTES };
            pending.bytes + bytes <= probes::bound(limit_bytes)
        })
    }

    pub fn record(&mut self, node: NodeId, bytes: u64) {
        let pending = self.pending.entry(node).or_default();
        pending.lanes += 1;
        pending.bytes += bytes;
    }
}
