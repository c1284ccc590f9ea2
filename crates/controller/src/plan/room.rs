//! Lowers a pod's limit on writes only as far as its data allows.
//!
//! Three changes lower that limit: a drain, a small host that begins to count, and a smaller node in a dead one's
//! place. Each is tried on the map, and judged by the limits that the nodes would then set themselves.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, LaneId, Member, MemberState, NodeId, PodId};
use itertools::Itertools;

use super::PlanInput;

/// A small host begins to count only if that leaves its pod no fuller than this. No client is then refused before
/// an operator could have seen it coming.
const MAX_FILL_PERCENT_TO_COUNT: u64 = 75;

/// Up to this fill of a pod, even its fullest node takes writes (`journal/1963`).
const NEARLY_FULL_PERCENT: u64 = 90;

/// How full the cluster is by the limits that follow from `map`, unless some pod has none. Stripes move between
/// pods, so all pods count together.
pub(crate) fn fill_percent(map: &ClusterMap, input: &PlanInput) -> Option<u64> {
    let rooms = pods(map).into_iter().map(|pod| capacity::room_of_pod(map, pod));
    let room_bytes = rooms.sum::<Option<u64>>()?;
    let held_bytes: u64 = pods(map).into_iter().map(|pod| held_bytes(map, pod, input)).sum();
    Some((100 * held_bytes).div_ceil(room_bytes.max(1)))
}

/// Has the limits of a new, and so empty, cluster allow for all its hosts.
pub(super) fn count_all_hosts(map: &mut ClusterMap) {
    let smallest =
        pods(map).into_iter().filter_map(|pod| Some((pod, small_hosts(map, pod).next()?)));
    map.settings.least_counted_bytes = smallest.collect();
}

/// Has each pod's limit allow for the smallest hosts that its data leaves room for.
pub(crate) fn count_small_hosts(map: &mut ClusterMap, input: &PlanInput) {
    forget_gone_hosts(map);
    let has_members = pods(map);
    for pod in
        capacity::pods_of_unequal_hosts(map).into_iter().filter(|it| has_members.contains(it))
    {
        if let Some(bytes) = uncounted_hosts(map, pod).next_back() {
            count_within(MAX_FILL_PERCENT_TO_COUNT, (pod, bytes), map, input);
        }
    }
}

/// Counts the host of a `node` whose drain is cancelled. The pod gets back a limit that it has had, so the data need
/// only fit.
pub(crate) fn count_released_host(map: &mut ClusterMap, input: &PlanInput, node: NodeId) {
    count_host_of(node, 100, map, input);
}

/// Counts what stays of the host of a `node` that has just been drained.
pub(crate) fn count_rest_of_host(map: &mut ClusterMap, input: &PlanInput, node: NodeId) {
    count_host_of(node, NEARLY_FULL_PERCENT, map, input);
}

/// Whether some node may refuse writes by the limits that follow from `map`.
pub(crate) fn is_nearly_full(map: &ClusterMap, input: &PlanInput) -> bool {
    fill_percent(map, input) > Some(NEARLY_FULL_PERCENT)
}

/// Whether some working node with lanes and a bound has yet to tell this controller what it holds.
pub(crate) fn is_fill_unknown(map: &ClusterMap, input: &PlanInput) -> bool {
    map.lane_counts().into_keys().any(|node| {
        let member = &map.members[&node];
        let has_stats = input.reports.get(&node).is_some_and(|it| it.stats.is_some());
        member.state == MemberState::Up && member.profile.memory_bytes.is_some() && !has_stats
    })
}

/// A host that has gone speaks for no other of its size that joins later.
fn forget_gone_hosts(map: &mut ClusterMap) {
    let present = map.settings.least_counted_bytes.iter().filter_map(|(&pod, &least)| {
        Some((pod, small_hosts(map, pod).find(|&bytes| bytes >= least)?))
    });
    map.settings.least_counted_bytes = present.collect();
}

fn count_host_of(node: NodeId, most_percent: u64, map: &mut ClusterMap, input: &PlanInput) {
    forget_gone_hosts(map);
    let Member { pod, ref profile, .. } = map.members[&node];
    let host_bytes = capacity::host_memory(map, pod, &profile.host);
    if let Some(bytes) = uncounted_hosts(map, pod).find(|&bytes| Some(bytes) == host_bytes) {
        count_within(most_percent, (pod, bytes), map, input);
    }
}

/// Counts a pod's hosts of so many bytes or more, unless that lowers its limit until it is over `most_percent` full.
fn count_within(
    most_percent: u64,
    (pod, bytes): (PodId, u64),
    map: &mut ClusterMap,
    input: &PlanInput,
) {
    if is_every_lane_reported(map, pod, input)
        && let Some(room_bytes) = capacity::room_of_pod(map, pod)
    {
        let before = map.settings.least_counted_bytes.clone();
        map.settings.least_counted_bytes.insert(pod, bytes);
        let needed_bytes = held_bytes(map, pod, input) * 100 / most_percent;
        if capacity::room_of_pod(map, pod) < Some(needed_bytes.min(room_bytes)) {
            map.settings.least_counted_bytes = before;
        }
    }
}

/// Those of the [`small_hosts`] that the pod's limit need not allow for.
fn uncounted_hosts(map: &ClusterMap, pod: PodId) -> impl DoubleEndedIterator<Item = u64> + use<> {
    let counted_bytes = map.settings.least_counted_bytes.get(&pod).copied().unwrap_or(u64::MAX);
    small_hosts(map, pod).filter(move |&bytes| bytes < counted_bytes)
}

/// The amounts of memory that a pod's hosts have, the least first. The largest is left out, since it always counts.
fn small_hosts(map: &ClusterMap, pod: PodId) -> impl DoubleEndedIterator<Item = u64> + use<> {
    capacity::host_memories(map, pod).into_iter().dropping_back(1)
}

fn is_every_lane_reported(map: &ClusterMap, pod: PodId, input: &PlanInput) -> bool {
    let has_stats = |node| input.reports.get(&node).is_some_and(|it| it.stats.is_some());
    let mut places = map.stripes.iter().filter(|it| it.pod == pod).flat_map(|it| &it.places);
    places.all(|it| it.is_some_and(|it| it.whole && has_stats(it.node)))
}

fn pods(map: &ClusterMap) -> BTreeSet<PodId> {
    map.members.values().map(|member| member.pod).collect()
}

/// What the lanes of a pod count for against its nodes' limits.
fn held_bytes(map: &ClusterMap, pod: PodId, input: &PlanInput) -> u64 {
    let (mut lanes, mut file_overhead_bytes) = (BTreeMap::new(), 0);
    for (node, member) in &map.members {
        let Some(stats) = input.reports.get(node).and_then(|report| report.stats) else { continue };
        for &(lane, bytes) in &stats.lane_bytes {
            let stripe = map.stripes.get(usize::from(lane.stripe.0));
            if stripe.is_some_and(|it| it.pod == pod && it.has_slots()) {
                // A lane that is being moved is reported twice.
                let longest: &mut u64 = lanes.entry(lane).or_default();
                *longest = u64::from(bytes).max(*longest);
            }
        }
        if member.pod == pod {
            let lane_bytes: u64 = stats.lane_bytes.iter().map(|&(_, bytes)| u64::from(bytes)).sum();
            file_overhead_bytes +=
                stats.memory.state_files.saturating_sub(lane_bytes + stats.memory.dormant);
        }
    }
    // A lane that has just been lost is reported in part or not at all, so it counts as the longest of its stripe.
    let (mut lane_bytes, mut lane_count) = (0, 0);
    for (id, stripe) in map.stripes_with_ids().filter(|(_, it)| it.pod == pod && it.has_slots()) {
        let places = (0..stripe.code.width() as u8).map(|place| LaneId { stripe: id, place });
        let longest = places.clone().filter_map(|lane| lanes.get(&lane)).max();
        for lane in places {
            let is_whole = map.holder(lane).is_some_and(|it| it.whole);
            lane_bytes += lanes.get(&lane).filter(|_| is_whole).or(longest).unwrap_or(&0);
            lane_count += 1;
        }
    }
    lane_bytes + file_overhead_bytes * lane_count / (lanes.len() as u64).max(1)
}
