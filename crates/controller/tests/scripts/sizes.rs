//! Nodes hold shares of the data in proportion to their memory.

use cluster::{ClusterMap, ErasureCode, NodeProfile, lane_share};
use stripewell_controller::{AdminRequest, BootstrapConfig, StripeCount};

use crate::rig::*;

const GIB: u64 = 1 << 30;

/// How large a slot may grow before the fullest node has no room left.
fn capacity_bytes(map: &ClusterMap) -> f64 {
    let weights = map.stripe_weights();
    let per_slot = map.members.iter().map(|(node, member)| {
        let held = map.stripes.iter().zip(&weights);
        let held = held.filter(|(stripe, _)| stripe.placed().any(|(_, it)| it.node == *node));
        room_bytes(&member.profile) / f64::from(held.map(|(_, weight)| weight).sum::<u32>())
    });
    per_slot.fold(f64::INFINITY, f64::min)
}

/// The same if all nodes were equally full.
fn ideal_capacity_bytes(map: &ClusterMap) -> f64 {
    let slots = map.stripe_weights().iter().sum::<u32>() * map.code.width() as u32;
    map.members.values().map(|it| room_bytes(&it.profile)).sum::<f64>() / f64::from(slots)
}

fn room_bytes(profile: &NodeProfile) -> f64 {
    lane_share(profile.memory_bytes.unwrap()) as f64
}

fn start_host(cluster: &mut TestCluster, nodes: usize, memory_bytes: u64) {
    let first = cluster.nodes.len();
    for node in first..first + nodes {
        let (host, memory_bytes) = (format!("host{first}"), Some(memory_bytes));
        cluster.start(NodeProfile { host, memory_bytes, ..profile(node, 1, None) });
    }
}

#[test]
fn a_server_with_smaller_or_larger_nodes_never_lowers_the_capacity() {
    for (hosts, per_host) in [(10, 1), (16, 1), (10, 4), (24, 4)] {
        for (nodes, memory_gib) in
            [(2 * per_host, 7), (per_host, 7), (1, 1), (per_host, 14), (per_host, 18)]
        {
            let mut cluster = TestCluster::new(bootstrap_config(SIX_TWO, hosts * per_host));
            (0..hosts).for_each(|_| start_host(&mut cluster, per_host, 14 * GIB));
            cluster.settle();
            let before = capacity_bytes(&cluster.map());
            start_host(&mut cluster, nodes, memory_gib * GIB);
            cluster.settle();
            let [after, ideal] =
                [capacity_bytes, ideal_capacity_bytes].map(|it| it(&cluster.map()) / before);
            let outcome = format!(
                "{hosts}x{per_host} and {nodes} of {memory_gib} GiB: {after:.3}, of {ideal:.3}"
            );
            println!("{outcome}");
            // A hundredth is about half of a lane.
            assert!(after >= 0.99 && after >= 0.95 * ideal, "{outcome}");
        }
    }
}

#[test]
fn a_cluster_of_unequal_servers_forms_with_all_about_equally_full() {
    for (hosts, per_host) in [(14, 1), (12, 4), (48, 2)] {
        let mut cluster = TestCluster::new(bootstrap_config(SIX_TWO, hosts * per_host));
        (0..hosts).for_each(|host| start_host(&mut cluster, per_host, [16, 16, 8][host % 3] * GIB));
        cluster.settle();
        let used = capacity_bytes(&cluster.map()) / ideal_capacity_bytes(&cluster.map());
        println!("{hosts}x{per_host}: {used:.3}");
        assert!(used >= 0.95, "{hosts} hosts of {per_host} can use {used:.2} of their memory");
    }
}

/// An empty small node took a lane from its home and passed it on to a large node, from which it went home again.
#[test]
fn the_moves_end_where_lanes_are_few_and_nodes_are_of_different_sizes() {
    let code = ErasureCode { k: 3, m: 2 };
    for (sizes_gib, old_stripes, new_stripes) in
        [([3, 1, 2, 2, 3, 1, 1, 2], 5, 3), ([2, 1, 2, 1, 2, 1, 3, 2], 7, 4)]
    {
        let config = BootstrapConfig { stripes: Some(old_stripes), ..bootstrap_config(code, 16) };
        let mut cluster = TestCluster::new(config);
        sizes_gib.into_iter().for_each(|gib| start_host(&mut cluster, 2, gib * GIB));
        cluster.settle();
        let stripes = Some(StripeCount::About(new_stripes));
        cluster.admin_request(AdminRequest::Reshape { code: None, stripes });
        cluster.settle();
        cluster.set([1], ProcessState::Killed);
        cluster.settle();
    }
}

/// The hosts that fall silent have most of the nodes, but a stripe has only one lane on each, or m in their rack.
#[test]
fn large_hosts_and_zones_that_fall_silent_are_replaced() {
    let three_two = ErasureCode { k: 3, m: 2 };
    for (code, nodes_by_host, racks, silent_nodes) in [
        (three_two, &[4, 4, 2, 2, 2][..], &[][..], 8),
        (SIX_TWO, &[7, 7, 1, 1, 1, 1, 1, 1, 1, 1], &[], 14),
        (FOUR_TWO, &[1; 9], &[0, 0, 0, 0, 0, 1, 1, 2, 2], 5),
    ] {
        let hosts = nodes_by_host.iter().enumerate().flat_map(|(host, &nodes)| vec![host; nodes]);
        let profiles = Vec::from_iter(hosts.enumerate().map(|(node, host)| NodeProfile {
            host: format!("h{host}"),
            rack: racks.get(host).map(|rack| format!("r{rack}")),
            ..profile(node, 1, None)
        }));
        let mut cluster = TestCluster::formed(code, profiles.into_iter());
        cluster.set(0..silent_nodes, ProcessState::Paused);
        cluster.run(ms(5000));

        let kept_lanes: usize = (0..silent_nodes).map(|node| cluster.lanes(node)).sum();
        assert_eq!(kept_lanes, 0, "{nodes_by_host:?}: {}", cluster.status().summary);
        assert_eq!(cluster.status().suspended_reason, None);
    }
}
