//! Whether a cluster has outgrown its stripes.

use cluster::{ClusterMap, HashSlot};

use crate::ClusterStatus;
use crate::format::count;

/// With fewer data lanes for each node, one lane is over the tenth by which a node may differ from the mean.
const MIN_LANES_PER_NODE: u64 = 10;
/// Shorter lanes are so little of any node that it does not matter how evenly they are shared.
const MIN_WEIGHTY_LANE_BYTES: u64 = 32 << 20;
/// A lane holds at most 4 GiB, and some lanes are longer than the mean.
const MAX_MEAN_LANE_BYTES: u64 = 5 << 29;

impl ClusterStatus {
    pub(crate) fn warn_of_few_stripes(&self, map: &ClusterMap) -> Option<String> {
        let stripes = self.stripes.iter().filter(|it| it.is_in_use()).count() as u64;
        let nodes = self.nodes.iter().filter(|it| it.living && !it.draining).count() as u64;
        let data_bytes = self.memory.records.saturating_add(self.memory.index);
        advise(stripes * u64::from(map.code.k), nodes, data_bytes)
            .filter(|_| self.reshape.is_none())
    }
}

fn advise(data_lanes: u64, nodes: u64, data_bytes: u64) -> Option<String> {
    // Every data lane needs a slot, and a reshape that adds only a few is not worth its work.
    if data_lanes * 3 / 2 > HashSlot::COUNT.into() {
        return None;
    }
    let reason = match data_bytes.checked_div(data_lanes)? {
        MAX_MEAN_LANE_BYTES.. => "Its lanes are nearing their limit of 4 GiB".to_owned(),
        MIN_WEIGHTY_LANE_BYTES.. if data_lanes < MIN_LANES_PER_NODE * nodes => {
            let (nodes, lanes) =
                (count(nodes as usize, "node"), count(data_lanes as usize, "data lane"));
            format!("Its {nodes} cannot share {lanes} evenly")
        }
        _ => return None,
    };
    Some(format!(
        "The cluster has outgrown its stripes. {reason}: run `stripewell set stripes auto`."
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn more_stripes_are_advised_only_where_they_help() {
        assert_eq!(advise(240, 24, 100 * GIB), None);
        assert!(
            advise(240, 25, 100 * GIB).unwrap().contains("25 nodes cannot share 240 data lanes")
        );
        assert!(advise(240, 10, 700 * GIB).unwrap().contains("4 GiB"));
        assert_eq!(advise(12, 8, GIB / 10), None, "a trial has next to no data");
        assert_eq!(advise(16_380, 2000, 6000 * GIB), None, "there are no more slots");
        assert_eq!(advise(0, 0, 0), None);
    }
}
