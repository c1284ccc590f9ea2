//! What must be true of a map, worked out without the controller's help.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, Holder, MapChange, Stripe};
use status::{ClusterStatus, NodeStatus};

pub fn holders_where(map: &ClusterMap, is_counted: impl Fn(Holder) -> bool) -> usize {
    map.stripes.iter().flat_map(Stripe::holders).filter(|&(_, holder)| is_counted(holder)).count()
}

/// The most lanes that any stripe has in one rack.
pub fn lanes_in_one_rack(map: &ClusterMap) -> usize {
    let most = |stripe: &Stripe| {
        let mut racks = BTreeMap::new();
        for (_, holder) in stripe.placed().filter(|(_, holder)| !holder.stand_in) {
            let profile = &map.members[&holder.node].profile;
            *racks.entry(profile.rack.as_ref().unwrap_or(&profile.host)).or_insert(0) += 1;
        }
        racks.into_values().max()
    };
    map.stripes.iter().filter_map(most).max().unwrap_or(0)
}

/// Checks the invariants that every map change must keep.
pub fn check_step(old: &ClusterMap, change: &MapChange, new: &ClusterMap) {
    let mut stepped = old.clone();
    stepped.apply(change).expect("the change applies");
    assert_eq!(&stepped, new);
    for (_, stripe) in &change.stripes {
        assert!(stripe.placed().filter(|(_, it)| it.whole).count() >= usize::from(stripe.code.k));
    }
}

/// Checks that a change keeps the rules for hosts and racks.
pub fn check_domains(change: &MapChange, new: &ClusterMap) {
    assert!(lanes_in_one_rack(new) <= usize::from(new.code.m));
    for (_, stripe) in &change.stripes {
        let proper = || stripe.placed().filter(|(_, holder)| !holder.stand_in);
        let hosts: BTreeSet<_> =
            proper().map(|(_, it)| &new.members[&it.node].profile.host).collect();
        assert_eq!(hosts.len(), proper().count(), "a host has two lanes of {stripe:?}");
    }
}

/// Checks that every stripe is within one pod, with at most `per_rack` lanes in a rack.
#[track_caller]
pub fn assert_spread(map: &ClusterMap, per_rack: usize) {
    assert!(lanes_in_one_rack(map) <= per_rack);
    for stripe in &map.stripes {
        assert!(stripe.holders().all(|(_, it)| map.members[&it.node].pod == stripe.pod));
    }
}

/// How far the worst node is from the mean, as a share of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Imbalance {
    /// With groups it is zero: a data node's slots are its memory, and a parity node has none.
    pub slots: f64,
    /// Assumes all slots equally full, and each parity as long as its longest data lane.
    pub memory: f64,
}

impl Imbalance {
    pub fn of(map: &ClusterMap) -> Self {
        let willing = map.members.iter().filter(|(_, member)| member.accepts_lanes());
        let mut loads: BTreeMap<_, _> = willing.map(|(&node, _)| (node, [0, 0])).collect();
        let mut longest = vec![0; map.stripes.len()];
        for range in &map.slots {
            let longest = &mut longest[usize::from(range.lane.stripe.0)];
            *longest = range.count().max(*longest);
            loads.entry(map.owner(range.lane).node).and_modify(|load| load[0] += range.count());
        }
        for (stripe, longest) in map.stripes.iter().zip(longest) {
            for (_, parity) in stripe.placed().skip(usize::from(stripe.code.k)) {
                loads.entry(parity.node).and_modify(|load| load[1] += longest);
            }
        }
        let worst = |measure: fn(&[usize; 2]) -> usize| {
            let mean = loads.values().map(measure).sum::<usize>() as f64 / loads.len() as f64;
            loads.values().map(|it| (measure(it) as f64 / mean - 1.0).abs()).fold(0.0, f64::max)
        };
        let slots = if has_groups(map) { 0.0 } else { worst(|load| load[0]) };
        Self { slots, memory: worst(|load| load[0] + load[1]) }
    }
}

fn has_groups(map: &ClusterMap) -> bool {
    map.members.values().any(|member| member.role.is_some())
}

/// Checks that each node's memory is within 10% of even, or within one lane where that is more.
#[track_caller]
pub fn assert_even_in_memory(map: &ClusterMap) {
    let mut nodes = ClusterStatus::of_map(map).nodes;
    nodes.retain(|node| node.living && !node.draining);
    let Imbalance { memory, .. } = Imbalance::of(map);
    let lanes: usize = nodes.iter().map(|node| node.data_lanes + node.parity_lanes).sum();
    let allowed = (nodes.len() as f64 / lanes as f64).max(0.1);
    assert!(memory <= allowed, "a node's memory is {memory} from the mean");
}

/// Checks that each node is within 10% of even, or within one lane where that is more. Without groups,
/// that goes for each kind of lane, and with them for its memory too.
#[track_caller]
pub fn assert_even(map: &ClusterMap) {
    let mut nodes = ClusterStatus::of_map(map).nodes;
    nodes.retain(|node| node.living && !node.draining);
    let slots_per_lane = map.slots.iter().map(|range| range.count()).max().unwrap();
    let check = |what: &str, grain: usize, measure: fn(&NodeStatus) -> usize| {
        let mean = nodes.iter().map(measure).sum::<usize>() as f64 / nodes.len() as f64;
        for node in &nodes {
            let (held, allowed) = (measure(node), (mean * 0.1).max(grain as f64));
            let address = &node.address;
            assert!(
                (held as f64 - mean).abs() <= allowed,
                "{address} has {held} {what}, not {mean}"
            );
        }
    };
    if has_groups(map) {
        assert_even_in_memory(map);
        return check("lanes", 1, |node| node.data_lanes + node.parity_lanes);
    }
    check("data lanes", 1, |node| node.data_lanes);
    check("parity lanes", 1, |node| node.parity_lanes);
    check("slots", slots_per_lane, |node| node.slots);
}

/// Checks that each node's slots and memory are within 10% of even, however few its lanes.
#[track_caller]
pub fn assert_within_a_tenth(map: &ClusterMap) {
    let unevenness = Imbalance::of(map);
    let nodes = map.members.len();
    assert!(unevenness.slots.max(unevenness.memory) <= 0.1, "{unevenness:?} at {nodes} nodes");
}
