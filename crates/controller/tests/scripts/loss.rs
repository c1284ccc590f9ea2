//! No spare node, and more failures than m.

use cluster::*;
use status::*;
use stripewell_controller::*;

use crate::rig::State::{Killed, Paused, Running};
use crate::rig::*;

fn halted(rig: &Rig) -> usize {
    rig.map().stripes.iter().filter(|stripe| stripe.halted).count()
}

#[test]
fn with_no_spare_node_data_gets_a_stand_in_until_one_joins() {
    let mut rig = Rig::of(6);
    rig.set([0], Killed);
    rig.run(ms(1000));
    let is_short =
        |it: &Stripe| it.places.iter().any(|it| it.is_none_or(|it| it.stand_in && it.whole));
    assert!(rig.map().stripes.iter().all(is_short));
    assert_eq!((rig.status().health, rig.status().slack), (Health::Degraded, 1));

    rig.join();
    rig.settle();
}

#[test]
fn a_lane_is_never_given_to_a_node_without_room() {
    let mut rig = Rig::of(7);
    let (held, map) = (rig.lanes(1), rig.map());
    for node in &mut rig.nodes {
        let own = map.stripes_with_ids().flat_map(|(stripe, it)| {
            it.placed()
                .filter(|(_, it)| it.node == node.id)
                .map(move |(place, _)| LaneId { stripe, place })
        });
        node.stats.lane_bytes = own.map(|lane| (lane, 1000)).collect();
    }
    rig.nodes[1].stats.memory.room = Some(3500);
    rig.run(ms(200));
    rig.set([0], Killed);
    rig.run(ms(3000));
    assert_eq!(rig.lanes(1), held + 3);
    assert_eq!(rig.status().health, Health::Degraded);

    rig.nodes[1].stats.memory.room = Some(1 << 20);
    rig.settle();
}

#[test]
fn three_paused_nodes_halt_their_stripes_and_bring_everything_back() {
    let mut rig = Rig::of(6);
    let before = rig.map();
    rig.set(0..3, Paused);
    rig.run(ms(60_000));
    assert_eq!(halted(&rig), before.stripes.len());
    assert!(rig.is_in_step(5));
    let is_away = |range: &&SlotRange| before.owner(range.lane).node.0 < 3;
    assert_eq!(
        rig.status().lost_slots,
        before.slots.iter().filter(is_away).copied().collect::<Vec<_>>()
    );

    rig.set(0..3, Running);
    rig.settle();
    assert!(before.stripes.iter().zip(&rig.map().stripes).all(|(was, is)| was.places == is.places));
}

#[test]
fn a_dead_owner_is_replaced_only_once_its_stripe_has_resumed() {
    let mut rig = Rig::of(6);
    rig.set(0..3, Paused);
    rig.until("all is halted", |rig| halted(rig) > 0);
    rig.set([0], Killed);
    rig.run(ms(1000));
    assert_eq!(rig.lanes(0), rig.map().stripes.len());

    let owned = |rig: &Rig| {
        rig.map().slots.iter().filter(|it| rig.map().owner(it.lane).node.0 == 0).count()
    };
    let before = owned(&rig);
    rig.set([1], Running);
    rig.until("all has resumed", |rig| halted(rig) == 0);
    assert!(owned(&rig) < before);
}

#[test]
fn only_an_order_reopens_what_three_crashes_took() {
    let mut rig = Rig::of(9);
    rig.set(0..3, Killed);
    rig.run(ms(30_000));
    let (status, before) = (rig.status(), rig.map());
    assert_eq!(status.health, Health::Unavailable);

    assert_eq!(
        rig.admin_request(Order::AcceptLoss),
        Reply::LossAccepted(status.lost_slots.clone())
    );
    let after = rig.map();
    for range in &before.slots {
        let is_emptied = after.owner(range.lane).incarnation == after.version();
        assert_eq!(is_emptied, status.lost_slots.contains(range));
    }
    for (_, is) in before.stripes.iter().zip(&after.stripes).filter(|(was, _)| was.halted) {
        assert!(is.placed().all(|(place, holder)| holder.whole == (place < 4)));
    }
    rig.settle();
    assert_eq!(rig.admin_request(Order::AcceptLoss), Reply::LossAccepted(Vec::new()));
}

#[test]
fn a_new_controller_finds_proof_of_the_crashes_that_it_missed() {
    let mut rig = Rig::of(12);
    rig.set(0..6, Killed);
    rig.restart_controllers();
    rig.until("stripes are halted", |rig| halted(rig) > 0);
    rig.until("the living have the map", |rig| rig.is_in_step(11));
}

#[test]
fn a_whole_cluster_restarted_against_its_old_map_is_a_loss() {
    let mut rig = Rig::of(8);
    rig.set(0..8, Killed);
    rig.restart_controllers();
    (0..8).for_each(|node| rig.restart(node));
    rig.run(ms(20_000));
    assert_eq!(rig.status().health, Health::Unavailable);
    assert_eq!(rig.status().lost_slots, rig.map().slots);

    rig.admin_request(Order::AcceptLoss);
    rig.settle();
    assert_eq!(rig.map().members.len(), 8);
    assert_even(&rig.map());
}

#[test]
fn a_cluster_that_vanished_can_be_given_up_only_when_other_nodes_stand_ready() {
    let mut rig = Rig::of(8);
    let before = rig.map();
    rig.set(0..8, Paused);
    rig.restart_controllers();
    rig.run(ms(3000));
    assert!(matches!(rig.admin_request(Order::AcceptLoss), Reply::Refused(_)));
    (0..8).for_each(|_| rig.join());
    rig.run(ms(3000));
    assert_eq!((rig.map(), rig.status().health), (before.clone(), Health::Unavailable));

    assert_eq!(rig.admin_request(Order::AcceptLoss), Reply::LossAccepted(before.slots.clone()));
    rig.settle();
}

#[test]
fn accepting_a_loss_spares_a_node_that_only_members_with_no_lanes_can_speak_for() {
    let mut rig = Rig::of(6);
    rig.set(0..5, Killed);
    (0..6).for_each(|_| rig.join());
    rig.run(ms(3000));
    let held = rig.lanes(5);
    rig.controllers[0].deaf_to.insert(5);
    rig.run(ms(3000));

    rig.admin_request(Order::AcceptLoss);
    assert_eq!(rig.lanes(5), held);
}

#[test]
fn a_lane_that_cannot_be_decoded_is_a_loss_too() {
    let mut rig = Rig::of(8);
    let range = rig.map().slots[0];
    let owner = rig.map().owner(range.lane).node.0 as usize;
    rig.nodes[owner].stats.undecodable_lanes.push(range.lane);
    rig.run(ms(200));
    assert_eq!((rig.status().health, rig.status().lost_slots), (Health::Unavailable, vec![range]));
    assert_eq!(rig.admin_request(Order::AcceptLoss), Reply::LossAccepted(vec![range]));
    assert_eq!(rig.status().lost_slots, []);
}

#[test]
fn a_node_that_another_controller_has_just_brought_back_is_not_given_up() {
    let mut rig = Rig::of(7);
    rig.add_controller();
    rig.run(ms(500));
    rig.set(0..3, Paused);
    rig.until("stripes halt", |rig| halted(rig) > 0);
    rig.run(ms(3000));
    // Only the second controller gets the beats that tell of its return.
    rig.controllers[0].paused = true;
    rig.set([0], Running);
    rig.nodes.iter_mut().for_each(|node| node.heartbeat_at = rig.now.instant);
    rig.until("it is back", |rig| rig.member_state(0) == Some(Presence::Up));
    rig.controllers[0].paused = false;
    rig.nodes.iter_mut().for_each(|node| node.heartbeat_at = rig.now.instant + BEAT);
    rig.controllers[1].paused = true;
    assert_eq!(rig.admin_request(Order::AcceptLoss), Reply::LossAccepted(Vec::new()));
    assert_eq!(rig.member_state(0), Some(Presence::Up));
}
