//! How maps reach the nodes.

use stripewell_controller::*;

use crate::rig::State::Killed;
use crate::rig::*;

#[test]
fn repair_stops_with_the_store_and_resumes_with_it() {
    let mut rig = Rig::of(8);
    assert!((0..8).all(|node| rig.is_in_step(node)));
    rig.store_is_down = true;
    rig.set([7], Killed);
    rig.run(ms(3000));
    assert!((0..8).all(|node| !rig.is_in_step(node)));
    assert!(
        matches!(rig.admin_request(Order::Scrub), Reply::Refused(why) if why.contains("store"))
    );

    rig.store_is_down = false;
    rig.settle();
    assert!((0..7).all(|node| rig.is_in_step(node)));
}

#[test]
fn several_controllers_send_changes_and_seldom_race() {
    let mut rig = Rig::of(24);
    rig.add_controller();
    rig.add_controller();
    for node in 0..4 {
        rig.set([node], Killed);
        rig.join();
        rig.settle();
    }
    assert_eq!(rig.conflicts, 0);
    assert!(rig.nodes[4..24].iter().all(|node| node.whole_maps_received == 1));

    rig.controllers.remove(0);
    rig.set([4], Killed);
    assert!(rig.until("another takes over", |rig| rig.lanes(4) == 0) < ms(150));
}

#[test]
fn a_rebuild_takes_few_changes() {
    let mut rig = Rig::of(24);
    let (before, lanes) = (rig.stored.len(), rig.lanes(0));
    rig.set([0], Killed);
    rig.until("all is whole", |rig| rig.lanes(0) + holders_where(&rig.map(), |it| !it.whole) == 0);
    assert!(rig.stored.len() - before < lanes / 10);
}
