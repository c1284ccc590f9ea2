//! Has some of the workload's keys get fronts. A simulation has too few clients to make a key hot.

use cluster::{ClientHost, ClusterMap, HashSlot, NodeId, SlotFronts};

use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::world::World;

/// The first keys are the busiest.
const CROWDED_KEYS: usize = 4;

impl World {
    /// While the load is steady, a node is told in each turn that crowds read its busiest keys.
    pub fn pretend_crowds(&mut self, node_address: NodeAddress) {
        let Some(process) = self.processes.nodes.get_mut(&node_address) else { return };
        if !self.scenario.has_crowds || (self.workload.load_level != LoadLevel::Steady) {
            return;
        }
        // A node asks for one slot at a time, so the keys take turns.
        let keys = &self.workload.keys[..CROWDED_KEYS.min(self.workload.keys.len())];
        let key = &keys[self.turns as usize % keys.len()];
        let node = &mut process.node;
        if node.map().is_some_and(|map| map.owner(map.lane_of(key.slot)).node == node.id()) {
            node.pretend_crowd(key.name.as_bytes());
        }
    }

    /// Notes the fronts that a new map names.
    pub fn note_fronts(&mut self, map: &ClusterMap) {
        for SlotFronts { slot, fronts, .. } in map.fronts() {
            let actors = fronts.iter().map(|it| ActorId::Node(NodeAddress::of(*it, map)));
            self.past_fronts.extend(actors.map(|actor| (slot, actor)));
        }
    }
}

/// The node at which `CLUSTER SLOTS` shows a slot to a client.
pub fn node_shown_to(client: ActorId, slot: HashSlot, map: &ClusterMap) -> NodeId {
    let fronts = map.fronts().into_iter().find(|it| it.slot == slot);
    let host = ClientHost::at(&format!("{client:?}"));
    fronts.map_or(map.owner(map.lane_of(slot)).node, |it| it.node_for(host))
}
