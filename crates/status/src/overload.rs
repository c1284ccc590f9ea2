//! Says which nodes refuse requests with `OVERLOADED`, and why, and which keys are the busiest.

use std::cmp::Reverse;

use cluster::HotKey;

use crate::format::{addresses, amount};
use crate::{ClusterStatus, NodeStatus, TrafficStatus};

/// No more hot slots than this are named.
const MAX_NAMED_SLOTS: usize = 3;
/// A slot with a third of its node's requests adds half to the rest. Some of those may be refused.
const HOT_NODE_PERCENT: u64 = 130;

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
        let busy = self.busiest_masters().filter_map(warn_of_hot_slot);
        shortages.into_iter().flatten().chain(busy.take(MAX_NAMED_SLOTS)).collect()
    }

    /// The masters that serve clearly more than the median of the others. The requests that wait for a stuck lane look like
    /// a hot slot to their node, but that node serves no more for them (`journal/4953`).
    fn busiest_masters(&self) -> impl Iterator<Item = &NodeStatus> {
        let served = |it: &NodeStatus| it.traffic.reads_per_s + it.traffic.writes_per_s;
        let masters = || self.nodes.iter().filter(|it| it.living && it.slots > 0);
        let mut rates = Vec::from_iter(masters().map(served));
        rates.sort_unstable();
        rates.pop();
        let usual = rates.get(rates.len() / 2).copied().unwrap_or_default();
        masters().filter(move |it| 100 * served(it) >= HOT_NODE_PERCENT * usual)
    }
}

fn warn_of_hot_slot(node: &NodeStatus) -> Option<String> {
    let slot = node.stats.as_ref()?.overload.hot_slot?;
    Some(format!(
        "Slot {} gets over a third of the requests at {}, and is refused first. More servers will \
         not help one slot: cache its keys in the clients, or spread them over more hash tags.",
        slot.0, node.address
    ))
}
