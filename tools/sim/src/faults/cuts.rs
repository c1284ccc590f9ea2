//! Cuts that leave a path between any two nodes, directly or through a third.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClusterMap, MemberState};

use super::Fault;
use crate::actor::{ActorId, NodeAddress};
use crate::rng::SimRng;
use crate::scenario::Scenario;

/// A pod keeps at least this many hosts whose links all work, so that one of them may die.
const MIN_INTACT_HOSTS: usize = 2;

/// The faults of a partial cut that lasts for `span`: some single links between hosts, or all between two zones.
pub fn partial_cut(
    scenario: &Scenario,
    map: &ClusterMap,
    span: Duration,
    rng: &mut SimRng,
) -> Vec<Fault> {
    let layout = scenario.layout;
    let mut pods = BTreeMap::<_, BTreeSet<_>>::new();
    for (&node, member) in map.members.iter().filter(|(_, it)| it.state == MemberState::Up) {
        pods.entry(member.pod).or_default().insert(layout.host(NodeAddress::of(node, map)));
    }
    // The hosts that the cut may touch, each as its nodes.
    let mut hosts = Vec::new();
    for pod in pods.into_values() {
        let mut pod = Vec::from_iter(pod);
        rng.shuffle(&mut pod);
        let intact_count = (pod.len() / 3).max(MIN_INTACT_HOSTS);
        hosts.extend(pod.into_iter().skip(intact_count).map(|host| {
            let nodes = layout.node_addresses().filter(|&it| layout.host(it) == host);
            Vec::from_iter(nodes.map(ActorId::Node))
        }));
    }
    rng.shuffle(&mut hosts);

    let sides = if rng.chance(0.5) {
        let pairs = hosts.as_chunks().0.iter().take(rng.between(1, 4));
        pairs.cloned().collect()
    } else {
        let (one, other) = hosts.split_at(hosts.len() / 2);
        let mut zones = [one.concat(), other.concat()];
        for controller in (0..scenario.controllers).map(ActorId::Controller) {
            // The third zone is the intact one.
            zones.get_mut(rng.between(0, 2)).into_iter().for_each(|it| it.push(controller));
        }
        vec![zones]
    };
    let faults = sides.into_iter().flat_map(|[one, other]| match rng.between(1, 5) {
        1 => vec![Fault::Reject(one, other, span)],
        2 => vec![Fault::Stall(one, other, span)],
        _ => vec![Fault::Stall(one.clone(), other.clone(), span), Fault::Stall(other, one, span)],
    });
    faults.collect()
}
