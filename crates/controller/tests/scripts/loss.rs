//! No spare node, and more failures than m.

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::*;
use status::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

fn halted(cluster: &TestCluster) -> usize {
    cluster.map().stripes.iter().filter(|stripe| stripe.halted).count()
}

#[test]
fn with_no_spare_node_data_gets_a_stand_in_until_one_joins() {
    let mut cluster = TestCluster::of(6);
    cluster.set([0], Killed);
    cluster.run(ms(1000));
    let is_short =
        |it: &Stripe| it.places.iter().any(|it| it.is_none_or(|it| it.stand_in && it.whole));
    assert!(cluster.map().stripes.iter().all(is_short));
    assert_eq!((cluster.status().health, cluster.status().slack), (Health::Degraded, 1));

    cluster.join();
    cluster.settle();
}

#[test]
fn a_lane_is_never_given_to_a_node_without_room() {
    let mut cluster = TestCluster::of(7);
    let (held, map) = (cluster.lanes(1), cluster.map());
    for node in &mut cluster.nodes {
        let own = map.stripes_with_ids().flat_map(|(stripe, it)| {
            it.placed()
                .filter(|(_, it)| it.node == node.id)
                .map(move |(place, _)| LaneId { stripe, place })
        });
        node.stats.lane_bytes = own.map(|lane| (lane, 1000)).collect();
    }
    cluster.nodes[1].stats.memory.room = Some(3500);
    cluster.run(ms(200));
    cluster.set([0], Killed);
    cluster.run(ms(3000));
    assert_eq!(cluster.lanes(1), held + 3);
    assert_eq!(cluster.status().health, Health::Degraded);

    cluster.nodes[1].stats.memory.room = Some(1 << 20);
    cluster.settle();
}

#[test]
fn three_paused_nodes_halt_their_stripes_and_bring_everything_back() {
    let mut cluster = TestCluster::of(6);
    let before = cluster.map();
    cluster.set(0..3, Paused);
    cluster.run(ms(60_000));
    assert_eq!(halted(&cluster), before.stripes.len());
    assert!(cluster.is_in_step(5));
    let is_away = |range: &&SlotRange| before.owner(range.lane).node.0 < 3;
    assert_eq!(
        cluster.status().lost_slots,
        before.slots.iter().filter(is_away).copied().collect::<Vec<_>>()
    );

    cluster.set(0..3, Running);
    cluster.settle();
    assert!(
        before.stripes.iter().zip(&cluster.map().stripes).all(|(was, is)| was.places == is.places)
    );
}

#[test]
fn a_dead_owner_is_replaced_only_once_its_stripe_has_resumed() {
    let mut cluster = TestCluster::of(6);
    cluster.set(0..3, Paused);
    cluster.until("all is halted", |cluster| halted(cluster) > 0);
    cluster.set([0], Killed);
    cluster.run(ms(1000));
    assert_eq!(cluster.lanes(0), cluster.map().stripes.len());

    let owned = |cluster: &TestCluster| {
        cluster.map().slots.iter().filter(|it| cluster.map().owner(it.lane).node.0 == 0).count()
    };
    let before = owned(&cluster);
    cluster.set([1], Running);
    cluster.until("all has resumed", |cluster| halted(cluster) == 0);
    assert!(owned(&cluster) < before);
}

#[test]
fn only_an_admin_request_reopens_what_three_crashes_took() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    cluster.run(ms(30_000));
    let (status, before) = (cluster.status(), cluster.map());
    assert_eq!(status.health, Health::Unavailable);

    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss),
        AdminReply::LossAccepted(status.lost_slots.clone())
    );
    let after = cluster.map();
    for range in &before.slots {
        let is_emptied = after.owner(range.lane).incarnation == after.version();
        assert_eq!(is_emptied, status.lost_slots.contains(range));
    }
    for (_, is) in before.stripes.iter().zip(&after.stripes).filter(|(was, _)| was.halted) {
        assert!(is.placed().all(|(place, holder)| holder.whole == (place < 4)));
    }
    cluster.settle();
    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss),
        AdminReply::LossAccepted(Vec::new())
    );
}

#[test]
fn a_new_controller_finds_proof_of_the_crashes_that_it_missed() {
    let mut cluster = TestCluster::of(12);
    cluster.set(0..6, Killed);
    cluster.restart_controllers();
    cluster.until("stripes are halted", |cluster| halted(cluster) > 0);
    cluster.until("the living have the map", |cluster| cluster.is_in_step(11));
}

#[test]
fn a_whole_cluster_restarted_against_its_old_map_is_a_loss() {
    let mut cluster = TestCluster::of(8);
    cluster.set(0..8, Killed);
    cluster.restart_controllers();
    (0..8).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(20_000));
    assert_eq!(cluster.status().health, Health::Unavailable);
    assert_eq!(cluster.status().lost_slots, cluster.map().slots);

    cluster.admin_request(AdminRequest::AcceptLoss);
    cluster.settle();
    assert_eq!(cluster.map().members.len(), 8);
    assert_even(&cluster.map());
}

#[test]
fn a_cluster_that_vanished_can_be_given_up_only_when_other_nodes_stand_ready() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.set(0..8, Paused);
    cluster.restart_controllers();
    cluster.run(ms(3000));
    assert!(matches!(cluster.admin_request(AdminRequest::AcceptLoss), AdminReply::Refused(_)));
    (0..8).for_each(|_| cluster.join());
    cluster.run(ms(3000));
    assert_eq!((cluster.map(), cluster.status().health), (before.clone(), Health::Unknown));
    assert_eq!(cluster.status().slots_at_stake(), before.slots);

    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss),
        AdminReply::LossAccepted(before.slots.clone())
    );
    cluster.settle();
}

#[test]
fn accepting_a_loss_spares_a_node_that_only_members_with_no_lanes_can_speak_for() {
    let mut cluster = TestCluster::of(6);
    cluster.set(0..5, Killed);
    (0..6).for_each(|_| cluster.join());
    cluster.run(ms(3000));
    let held = cluster.lanes(5);
    cluster.controllers[0].deaf_to.insert(5);
    cluster.run(ms(3000));

    cluster.admin_request(AdminRequest::AcceptLoss);
    assert_eq!(cluster.lanes(5), held);
}

#[test]
fn a_lane_that_cannot_be_decoded_is_a_loss_too() {
    let mut cluster = TestCluster::of(8);
    let range = cluster.map().slots[0];
    let owner = cluster.map().owner(range.lane).node.0 as usize;
    cluster.nodes[owner].stats.undecodable_lanes.push(range.lane);
    cluster.run(ms(200));
    assert_eq!(
        (cluster.status().health, cluster.status().lost_slots),
        (Health::Unavailable, vec![range])
    );
    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss),
        AdminReply::LossAccepted(vec![range])
    );
    assert_eq!(cluster.status().lost_slots, []);
}

#[test]
fn a_node_that_another_controller_has_just_brought_back_is_not_given_up() {
    let mut cluster = TestCluster::of(7);
    cluster.add_controller();
    cluster.run(ms(500));
    cluster.set(0..3, Paused);
    cluster.until("stripes halt", |cluster| halted(cluster) > 0);
    cluster.run(ms(3000));
    // Only the second controller gets the heartbeats that tell of its return.
    cluster.controllers[0].paused = true;
    cluster.set([0], Running);
    cluster.nodes.iter_mut().for_each(|node| node.heartbeat_at = cluster.now.instant);
    cluster.until("it is back", |cluster| cluster.member_state(0) == Some(MemberState::Up));
    cluster.controllers[0].paused = false;
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.heartbeat_at = cluster.now.instant + HEARTBEAT_INTERVAL);
    cluster.controllers[1].paused = true;
    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss),
        AdminReply::LossAccepted(Vec::new())
    );
    assert_eq!(cluster.member_state(0), Some(MemberState::Up));
}

#[test]
fn a_loss_is_not_accepted_while_a_node_with_its_lanes_is_only_cut_off_from_its_peers() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    (4..9).for_each(|peer| cluster.cut(3, peer));
    cluster.run(ms(5000));
    assert_eq!(cluster.member_state(3), Some(MemberState::Silent));
    let reply = cluster.admin_request(AdminRequest::AcceptLoss);
    assert!(matches!(reply, AdminReply::Refused(reason) if reason.contains("is running")));

    cluster.heal();
    cluster.run(ms(5000));
    assert!(matches!(cluster.admin_request(AdminRequest::AcceptLoss), AdminReply::LossAccepted(_)));
}
