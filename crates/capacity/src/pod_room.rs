//! What the nodes' limits add up to.

use cluster::{ClusterMap, PodId, SPARE_HOSTS, fillable_share, lane_share};
use itertools::Itertools;

use crate::growth::{LaneRoom, growth_limits, held_lanes};
use crate::pod_stripes::PodStripes;
use crate::rack_reserve::RackReserve;

/// One node's limits take a dozen passes over the map, so they are worked out in only this many racks of a pod.
const RACKS_ASKED: usize = 4;

/// How far writes may fill all the lanes of a pod if every slot takes the same, unless no node's memory has a bound.
///
/// Nodes differ in that only by what they reserve for their racks. So one node speaks for each of the smallest racks.
pub fn room_of_pod(map: &ClusterMap, pod: PodId) -> Option<u64> {
    let staying = map.members.iter().filter(|(_, it)| it.pod == pod && it.is_staying());
    if staying.clone().next().is_none() {
        return Some(0);
    }
    let bounded = staying
        .filter_map(|(&node, it)| Some((&it.profile.rack, (it.profile.memory_bytes?, node))));
    let racks = bounded.sorted().chunk_by(|&(rack, _)| rack);
    let racks = racks.into_iter().map(|(_, nodes)| Vec::from_iter(nodes.map(|(_, node)| node)));
    let smallest = racks.sorted_by_key(|nodes| nodes.iter().map(|&(bytes, _)| bytes).sum::<u64>());
    let slot_bytes = smallest.take(RACKS_ASKED).map(|nodes| {
        // The rack's largest node is asked, since a smaller one may be on a host that does not count.
        let &(memory_bytes, node) = nodes.last().expect("a rack has a node");
        LaneRoom::of(memory_bytes).growth_and_slot_bytes(map, node, &mut RackReserve::default()).1
    });
    Some(slot_bytes.min()? * PodStripes::of(map, pod, &map.stripe_weights()).lane_weight())
}

/// What each slot can take if all take the same, unless no node's memory has a bound.
pub fn room_of_each_slot(map: &ClusterMap) -> Option<u64> {
    let weights = map.stripe_weights();
    let bounded = map.members.iter().filter(|(_, member)| member.profile.memory_bytes.is_some());
    let rooms = bounded.flat_map(|(&node, _)| {
        let (limits, lanes) = (growth_limits(map, node), held_lanes(map, node, &weights));
        let parities = lanes.iter().filter(|lane| lane.is_parity);
        [
            limits.total_bytes.checked_div(lanes.iter().map(|lane| lane.weight).sum()),
            limits.parity_bytes.checked_div(parities.map(|lane| lane.weight).sum()),
        ]
    });
    rooms.flatten().min()
}

/// How far writes may fill the lanes of a host that has this much memory, in a pod of such hosts.
pub fn room_for_lanes(memory_bytes: u64, pod_hosts: u64) -> u64 {
    let survivors = pod_hosts.saturating_sub(SPARE_HOSTS as u64).max(1);
    fillable_share(lane_share(memory_bytes)) * survivors / pod_hosts
}
