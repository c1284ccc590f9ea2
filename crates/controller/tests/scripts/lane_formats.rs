//! A build that cannot read a cluster's lanes gets no place in it.

use std::collections::BTreeMap;

use cluster::{NodeId, NodeProfile};
use stripewell_controller::BootstrapError;

use crate::rig::ProcessState::Killed;
use crate::rig::{FOUR_TWO, TestCluster, bootstrap_config, profile};

#[test]
fn a_node_that_is_restarted_with_another_lane_format_neither_joins_nor_is_safe_to_stop() {
    let mut cluster = TestCluster::of(8);
    let address = [cluster.nodes[0].profile.client_address.clone()];
    cluster.set(0..1, Killed);
    let restarted = cluster.restart(0);
    cluster.nodes[restarted].profile.lane_format += 1;
    cluster.until("it is turned away", |cluster| cluster.nodes[restarted].rejection.is_some());
    let reason = cluster.nodes[restarted].rejection.clone().unwrap();
    assert!(reason.starts_with("another build of Stripewell wrote"), "{reason}");
    cluster.settle();
    assert_eq!(cluster.member_state(restarted), None);
    let obstacle = cluster.status().check_safe_to_stop(&address).err().unwrap();
    assert!(obstacle.contains("no living node"), "{obstacle}");
}

#[test]
fn no_cluster_is_formed_of_nodes_with_different_lane_formats() {
    let node = |index: usize| {
        let lane_format = if index == 0 { 3 } else { 2 };
        (NodeId(index as u64), NodeProfile { lane_format, ..profile(index, 1, None) })
    };
    let verdict = bootstrap_config(FOUR_TWO, 8).check(&BTreeMap::from_iter((0..8).map(node)));
    assert_eq!(verdict, Err(BootstrapError::LaneFormats));
}
