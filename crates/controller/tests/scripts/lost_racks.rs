//! One zone of three is lost, and the other two have hosts to spare.

use cluster::*;
use status::Health;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

fn in_three_zones(hosts: usize, rebuilds_lost_racks: bool) -> TestCluster {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..hosts).map(|n| profile(n, 1, Some(3))));
    let reply = cluster.admin_request(AdminRequest::RebuildLostRacks(rebuilds_lost_racks));
    assert_eq!(reply, AdminReply::Done);
    cluster
}

fn takes_all_writes(map: &ClusterMap) -> bool {
    map.stripes.iter().all(|stripe| (0..4).all(|place| stripe.takes_writes(place)))
}

/// The rig fails any script in which a rack gets more than m lanes of a stripe.
#[test]
fn no_zone_is_crowded_by_default_or_for_a_zone_that_is_soon_back() {
    for (rebuilds_lost_racks, away_ms) in [(false, 60_000), (true, 8000)] {
        let mut cluster = in_three_zones(15, rebuilds_lost_racks);
        cluster.set((0..15).step_by(3), Paused);
        cluster.run(ms(away_ms));
        assert!(!takes_all_writes(&cluster.map()));
        cluster.set((0..15).step_by(3), Running);
        cluster.settle();
    }
}

#[test]
fn the_living_zones_take_a_lost_zones_lanes_if_asked_and_give_them_back() {
    for hosts in [15, 24] {
        let mut cluster = in_three_zones(hosts, true);
        cluster.is_relabelled = true;
        cluster.set((0..hosts).step_by(3), Killed);
        let took = cluster.until("all is rebuilt", |it| {
            let map = it.map();
            let is_rebuilt = |it: Holder| it.whole && !it.stand_in && !it.node.0.is_multiple_of(3);
            holders_where(&map, is_rebuilt) == 6 * map.stripes.len()
        });
        assert!(ms(10_000) <= took && took < ms(15_000), "{took:?}");
        let map = cluster.map();
        let has_six_hosts =
            |it: &Stripe| std::collections::BTreeSet::from_iter(it.nodes()).len() == 6;
        assert!(takes_all_writes(&map) && map.stripes.iter().all(has_six_hosts));
        assert_eq!(cluster.status().health, Health::Degraded);

        (0..hosts).step_by(3).for_each(|node| _ = cluster.restart(node));
        cluster.settle();
        assert_spread(&cluster.map(), 2);
    }
}

#[test]
fn a_zone_with_one_host_left_counts_for_one_lane_of_each_stripe() {
    let mut cluster = in_three_zones(15, true);
    cluster.is_relabelled = true;
    cluster.set((3..15).step_by(3), Killed);
    cluster.run(ms(20_000));
    assert!(takes_all_writes(&cluster.map()));
    assert_spread(&cluster.map(), 3);
}
