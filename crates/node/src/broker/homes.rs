//! Which nodes are homes under one map. A pattern concerns them all, and a map has many more lanes than nodes.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use cluster::{ClusterMap, LaneId, LaneRoute, NodeId};

/// Each set is worked out when it is first needed. Replace the whole with each new map.
#[derive(Default)]
pub struct Homes {
    owners: OnceCell<BTreeSet<NodeId>>,
    asked: OnceCell<BTreeSet<NodeId>>,
}

impl Homes {
    /// The owners of all the slots.
    pub fn owners(&self, map: &ClusterMap) -> &BTreeSet<NodeId> {
        self.owners.get_or_init(|| map.slots.iter().map(|it| map.owner(it.lane).node).collect())
    }

    /// Whether publishers that have this map ask `node` about the channels of `lane`, or of some lane.
    pub fn is_asked(&self, node: NodeId, lane: Option<LaneId>, map: &ClusterMap) -> bool {
        let all = || map.slots.iter().filter_map(|it| asked_node(it.lane, map)).collect();
        match lane {
            Some(lane) => asked_node(lane, map) == Some(node),
            None => self.asked.get_or_init(all).contains(&node),
        }
    }
}

fn asked_node(lane: LaneId, map: &ClusterMap) -> Option<NodeId> {
    map.serving_owner(lane)?;
    match map.route(lane) {
        LaneRoute::Owner(node) => Some(node),
        _ => None,
    }
}
