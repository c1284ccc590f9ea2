//! How maps reach the nodes.

use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused};
use crate::rig::*;

#[test]
fn repair_stops_with_the_store_and_resumes_with_it() {
    let mut cluster = TestCluster::of(8);
    assert!((0..8).all(|node| cluster.is_in_step(node)));
    cluster.store_is_down = true;
    cluster.set([7], Killed);
    cluster.run(ms(3000));
    assert!((0..8).all(|node| !cluster.is_in_step(node)));
    assert!(
        matches!(cluster.admin_request(AdminRequest::Scrub), AdminReply::Refused(why) if why.contains("store"))
    );

    cluster.store_is_down = false;
    cluster.settle();
    assert!((0..7).all(|node| cluster.is_in_step(node)));
}

#[test]
fn several_controllers_send_changes_and_seldom_race() {
    let mut cluster = TestCluster::of(24);
    cluster.add_controller();
    cluster.add_controller();
    for node in 0..4 {
        cluster.set([node], Killed);
        cluster.join();
        cluster.settle();
    }
    assert_eq!(cluster.conflicts, 0);
    assert!(cluster.nodes[4..24].iter().all(|node| node.whole_maps_received == 1));

    cluster.controllers.remove(0);
    cluster.set([4], Killed);
    assert!(cluster.until("another takes over", |cluster| cluster.lanes(4) == 0) < ms(150));
}

#[test]
fn a_rebuild_takes_few_changes() {
    let mut cluster = TestCluster::with_many_lanes(FOUR_TWO, 24);
    let (before, lanes) = (cluster.stored.len(), cluster.lanes(0));
    cluster.set([0], Killed);
    cluster.until("all is whole", |cluster| {
        cluster.lanes(0) + holders_where(&cluster.map(), |it| !it.whole) == 0
    });
    assert!(cluster.stored.len() - before < lanes / 10);
}

#[test]
fn of_three_controllers_only_one_sends_a_node_each_change() {
    let mut cluster = TestCluster::of(24);
    cluster.add_controller();
    cluster.add_controller();
    cluster.settle();
    cluster.set([0], Killed);
    cluster.join();
    cluster.settle();
    assert!((1..24).all(|node| cluster.is_in_step(node)));
    assert_eq!(cluster.nodes[1..24].iter().map(|it| it.repeated_changes).sum::<usize>(), 0);
}

#[test]
fn a_node_that_the_writer_of_a_change_cannot_reach_soon_gets_it_from_another_controller() {
    let mut cluster = TestCluster::of(24);
    cluster.add_controller();
    cluster.settle();
    cluster.controllers[0].deaf_to.insert(5);
    cluster.admin_request(AdminRequest::Scrub);
    let version = Some(cluster.map().version());
    assert!(cluster.nodes[5].version() < version);
    assert!(cluster.until("it has the change", |it| it.nodes[5].version() >= version) < ms(500));
}

#[test]
fn a_failover_takes_under_a_hundred_bytes_for_each_stripe_and_is_sent_in_twenty() {
    let mut cluster = TestCluster::formed(SIX_TWO, (0..40).map(|node| profile(node, 4, None)));
    let before = cluster.map();
    cluster.set(0..4, Killed);
    cluster.until("the host is replaced", |it| it.lanes(0) == 0);
    let change = cluster::MapChange::diff(&before, &cluster.map());
    let mut bytes = Vec::new();
    cluster::wire::encode(&change, cluster::ProtocolVersion::NEWEST, &mut bytes).unwrap();
    assert!(bytes.len() < 100 * change.stripes.len(), "{} bytes", bytes.len());
    let mut frame = Vec::new();
    cluster::wire::encode_frame(&change, cluster::ProtocolVersion::NEWEST, &mut frame).unwrap();
    assert!(frame.len() < 20 * change.stripes.len(), "{} bytes", frame.len());
}

#[test]
fn a_rack_that_is_still_being_rebuilt_does_not_delay_another_pods_failover() {
    let time_to_replace = |is_rack_dead: bool| {
        let mut cluster =
            TestCluster::formed(SIX_TWO, (0..72).map(|node| profile(node, 1, Some(36))));
        let map = cluster.map();
        let pod_of = |node: usize| map.members[&cluster::NodeId(node as u64)].pod;
        let victim = (0..72).find(|&it| ![pod_of(0), pod_of(36)].contains(&pod_of(it))).unwrap();
        cluster.hold_rebuilds(true);
        cluster.set([0, 36].into_iter().filter(|_| is_rack_dead), Killed);
        cluster.run(ms(1000));
        cluster.set([victim], Paused);
        cluster.until("it is replaced", |it| it.lanes(victim) == 0)
    };
    assert!(time_to_replace(true) <= time_to_replace(false) + ms(50));
}
