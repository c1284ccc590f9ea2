//! Says which nodes refuse requests with `OVERLOADED`, and why, and which keys are the busiest.

use std::cmp::Reverse;

use cluster::HotKey;

use crate::format::{addresses, amount};
use crate::{ClusterStatus, NodeStatus, TrafficStatus};

/// No more hot slots than this are named.
const MAX_NAMED_SLOTS: usize = 3;

impl ClusterStatus {
    /// The busiest keys of the living nodes, each with its node, and the busiest first.
    pub fn hot_keys(&self) -> Vec<(&HotKey, &NodeStatus)> {
        let mut keys = Vec::new();
        for node in self.nodes.iter().filter(|node| node.living) {
            keys.extend(node.stats.iter().flat_map(|it| &it.hot_keys).map(|key| (key, node)));
        }
        keys.sort_by_key(|(key, _)| Reverse(key.requests_per_s));
        keys
    }

    pub(crate) fn warn_of_overload(&self) -> Vec<String> {
        let warn = |resource: &str, refused_per_s: fn(&TrafficStatus) -> u64| {
            let refusing =
                self.nodes.iter().filter(|it| it.living && refused_per_s(&it.traffic) > 0);
            let nodes = Vec::from_iter(refusing);
            (!nodes.is_empty()).then(|| {
                format!(
                    "Clients get OVERLOADED {} times a second, since {resource} is short at {}. \
                     Lower the load, or add servers.",
                    amount(refused_per_s(&self.traffic)),
                    addresses(&nodes)
                )
            })
        };
        let shortages = [
            warn("CPU", |it| it.cpu_refusals_per_s),
            warn("bandwidth", |it| it.link_refusals_per_s),
        ];
        let hot_slots = self.nodes.iter().filter_map(warn_of_hot_slot).take(MAX_NAMED_SLOTS);
        shortages.into_iter().flatten().chain(hot_slots).collect()
    }
}

fn warn_of_hot_slot(node: &NodeStatus) -> Option<String> {
    let slot = node.stats.as_ref().filter(|_| node.living)?.overload.hot_slot?;
    Some(format!(
        "Slot {} gets over a third of the requests at {}, and is refused first. More servers will \
         not help one slot: cache its keys in the clients, or spread them over more hash tags.",
        slot.0, node.address
    ))
}
