//! How maps reach the nodes.

use stripewell_controller::*;

use crate::rig::ProcessState::Killed;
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
    let mut cluster = TestCluster::of(24);
    let (before, lanes) = (cluster.stored.len(), cluster.lanes(0));
    cluster.set([0], Killed);
    cluster.until("all is whole", |cluster| {
        cluster.lanes(0) + holders_where(&cluster.map(), |it| !it.whole) == 0
    });
    assert!(cluster.stored.len() - before < lanes / 10);
}
