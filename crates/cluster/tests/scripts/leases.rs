//! Leases, and how maps reach the nodes.

use stripewell_cluster::*;

use crate::rig::State::Killed;
use crate::rig::*;

fn outputs(controller: &mut Controller, now: Now) -> Vec<Output> {
    controller.handle_turn(now);
    std::iter::from_fn(|| controller.poll_output()).collect()
}

fn leases(outputs: &[Output]) -> Vec<Instant> {
    let asked = |output: &Output| match output {
        Output::Send(_, ToNode::Lease { asked, .. }) => Some(*asked),
        _ => None,
    };
    outputs.iter().filter_map(asked).collect()
}

#[test]
fn a_lease_waits_for_a_read_that_began_after_its_beat() {
    let mut rig = Rig::of(6);
    let (map, mut now) = (rig.map(), rig.now);
    let controller = &mut rig.seats[0].controller;
    let beat = |asked| {
        let map = Some((map.cluster, map.version()));
        FromNode::Beat(Beat { asked: Instant(asked), map, whole: vec![], suspects: vec![] })
    };
    controller.handle_store(StoreReply::Unchanged, now);
    outputs(controller, now);

    now.instant = now.instant + ms(20);
    controller.handle_message(Session(0), beat(1), now);
    assert!(matches!(outputs(controller, now)[..], [Output::Store(StoreRequest::Read { .. })]));
    controller.handle_message(Session(1), beat(2), now);
    controller.handle_message(Session(2), beat(3), now);

    now.instant = now.instant + ms(20);
    controller.handle_store(StoreReply::Unchanged, now);
    assert_eq!(leases(&outputs(controller, now)), [Instant(1)]);
    controller.handle_store(StoreReply::Unchanged, now);
    assert_eq!(leases(&outputs(controller, now)), [Instant(2), Instant(3)]);
}

#[test]
fn leases_stop_with_the_store_and_repair_resumes_with_it() {
    let mut rig = Rig::of(8);
    assert!((0..8).all(|node| rig.has_lease(node)));
    rig.store_is_down = true;
    rig.set([7], Killed);
    rig.run(ms(3000));
    assert!((0..8).all(|node| !rig.has_lease(node)));
    assert!(matches!(rig.order(Order::Scrub), Reply::Refused(why) if why.contains("store")));

    rig.store_is_down = false;
    rig.settle();
    assert!((0..7).all(|node| rig.has_lease(node)));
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

    rig.seats.remove(0);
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
