//! The dormant lanes of a node: those that the map does not assign to it, kept in case they are
//! given back.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClusterMap, LaneId, MapVersion, MonoTime, NodeId};
use stripe::{DeferredFree, DormantLane};

/// How long a node that is `Up` in the map waits to be given a lane back, before it frees the
/// pages.
const RETURN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct DormantLanes {
    lanes: BTreeMap<LaneId, KeptLane>,
}

pub struct KeptLane {
    pub lane: DormantLane,
    /// The incarnation for which the lane's pages were last filled or caught up.
    pub origin: MapVersion,
    /// Whether the lane has been crashing the node, and so is used only if it cannot be rebuilt.
    pub is_suspect: bool,
    /// When the wait for [`RETURN_TIMEOUT`] began.
    pub waiting_since: Option<MonoTime>,
}

impl KeptLane {
    pub fn new(lane: DormantLane, origin: MapVersion) -> Self {
        Self { lane, origin, is_suspect: false, waiting_since: None }
    }
}

impl DormantLanes {
    /// Adds a lane. Of two copies of one lane, the one with the later origin is kept.
    pub fn insert(&mut self, id: LaneId, kept: KeptLane, deferred_free: &mut DeferredFree) {
        let mut copies = Vec::from_iter(self.lanes.remove(&id).into_iter().chain([kept]));
        copies.sort_by_key(|copy| copy.origin);
        self.lanes.extend(copies.pop().map(|latest| (id, latest)));
        copies.into_iter().for_each(|older| older.lane.discard(deferred_free));
    }

    pub fn take(&mut self, id: LaneId) -> Option<KeptLane> {
        self.lanes.remove(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LaneId, &KeptLane)> {
        self.lanes.iter().map(|(&id, kept)| (id, kept))
    }

    pub fn clear(&mut self, deferred_free: &mut DeferredFree) {
        std::mem::take(&mut self.lanes)
            .into_values()
            .for_each(|kept| kept.lane.discard(deferred_free));
    }

    /// Frees the lanes that will not be asked for. A lane whose pages the map still lists as whole
    /// is always kept, since it may be the only copy.
    pub fn expire(
        &mut self,
        map: &ClusterMap,
        me: NodeId,
        now: MonoTime,
        deferred_free: &mut DeferredFree,
    ) {
        let is_unwanted = |id: &LaneId, kept: &mut KeptLane| {
            let Some(stripe) = map.stripes.get(usize::from(id.stripe.0)) else { return true };
            if !map.history.includes(kept.origin) {
                // The store is being brought up to date, or these pages are of a timeline that it lost.
                return now - *kept.waiting_since.get_or_insert(now) > RETURN_TIMEOUT
                    && !stripe.halted;
            }
            if map.holder(*id).is_some_and(|holder| holder.whole && holder.origin() == kept.origin)
            {
                return false;
            }
            let is_up = |node| map.members[&node].state == cluster::MemberState::Up;
            let can_return = !stripe.halted && is_up(me);
            kept.waiting_since = can_return.then(|| kept.waiting_since.unwrap_or(now));
            kept.is_suspect
                || !kept.lane.is_complete()
                || map.members[&me].draining
                || stripe.placed().any(|(_, holder)| holder.node == me)
                || kept.waiting_since.is_some_and(|since| now - since > RETURN_TIMEOUT)
        };
        self.lanes
            .extract_if(.., is_unwanted)
            .for_each(|(_, kept)| kept.lane.discard(deferred_free));
    }
}
