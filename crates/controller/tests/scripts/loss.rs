//! No spare node, and more failures than m.

use std::sync::Arc;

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
    let is_short = |it: &Stripe| it.provisional_places().count() == 1;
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

/// Node 0 has died, and no other had room for one of its lanes of 1,000 bytes. Also returns the map from before.
fn cluster_without_room() -> (TestCluster, Arc<ClusterMap>) {
    let mut cluster = TestCluster::of(8);
    let map = cluster.map();
    for node in &mut cluster.nodes {
        let own = map.stripes_with_ids().flat_map(|(stripe, it)| {
            let places = it.placed().filter(|(_, it)| it.node == node.id);
            places.map(move |(place, _)| (LaneId { stripe, place }, 1000))
        });
        (node.stats.lane_bytes, node.stats.memory.room) = (own.collect(), Some(999));
    }
    cluster.run(ms(200));
    cluster.hold_rebuilds(true);
    cluster.set([0], Killed);
    cluster.run(ms(3000));
    (cluster, map)
}

/// The node may have given that room to any one of its stand-ins since its report (journal/580).
#[test]
fn room_that_is_enough_for_only_some_of_a_nodes_stand_ins_is_given_to_no_heir() {
    let (mut cluster, _) = cluster_without_room();
    let node = cluster.nodes[1].id;
    let unfinished = |cluster: &TestCluster, stand_in| {
        holders_where(&cluster.map(), |it| it.node == node && !it.whole && it.stand_in == stand_in)
    };
    assert!(unfinished(&cluster, true) > 1);
    cluster.nodes[1].stats.memory.room = Some(1500);
    cluster.run(ms(3000));
    assert_eq!(unfinished(&cluster, false), 0);
}

#[test]
fn a_lane_that_fits_nowhere_gets_a_stand_in_until_a_node_has_room() {
    let (mut cluster, map) = cluster_without_room();
    let (dead, next) = (cluster.nodes[0].id, cluster.map());
    for range in map.slots.iter().filter(|range| map.owner(range.lane).node == dead) {
        let owner = next.owner(range.lane);
        assert!(owner.node != dead && owner.stand_in, "{owner:?}");
    }

    cluster.nodes[1..3].iter_mut().for_each(|node| node.stats.memory.room = Some(1 << 20));
    cluster.join();
    cluster.hold_rebuilds(false);
    cluster.settle();
}

#[test]
fn three_paused_nodes_halt_their_stripes_and_bring_everything_back() {
    let mut cluster = TestCluster::of(6);
    let before = cluster.map();
    cluster.set(0..3, Paused);
    cluster.run(ms(60_000));
    assert_eq!(cluster.halted_at(5), before.stripes.len());
    assert_eq!(cluster.map(), before, "half of the voters have changed the map");
    let is_away = |range: &&SlotRange| before.owner(range.lane).node.0 < 3;
    // The three could as well be cut off, and serving.
    let status = cluster.status();
    assert_eq!(status.doubtful_slots, Vec::from_iter(before.slots.iter().filter(is_away).copied()));
    assert_eq!((status.health, status.lost_slots), (status::Health::Unavailable, Vec::new()));

    cluster.set(0..3, Running);
    cluster.settle();
    assert_eq!(cluster.halted_at(5), 0);
    assert!(
        before.stripes.iter().zip(&cluster.map().stripes).all(|(was, is)| was.places == is.places)
    );
}

#[test]
fn a_dead_owner_is_replaced_only_once_its_stripe_has_resumed() {
    // Among six nodes, the other three are no quorum. Among seven, the map records the halt.
    for nodes in [6, 7] {
        let mut cluster = TestCluster::of(nodes);
        let map = cluster.map();
        let has_all_three =
            |lane: &LaneId| map.stripe(lane.stripe).nodes().filter(|it| it.0 < 3).count() == 3;
        let lanes = Vec::from_iter(map.slots.iter().map(|range| range.lane).filter(has_all_three));
        let owned = |cluster: &TestCluster| {
            lanes.iter().filter(|&&lane| cluster.map().owner(lane).node.0 == 0).count()
        };
        let before = owned(&cluster);
        cluster.set(0..3, Paused);
        cluster.until("stripes are halted", |cluster| cluster.halted_at(5) > 0);
        cluster.set([0], Killed);
        cluster.run(ms(1000));
        assert_eq!(owned(&cluster), before);

        cluster.set([1], Running);
        cluster.until("all has resumed", |cluster| {
            cluster.halted_at(5) == 0 && cluster.member_state(0) == Some(MemberState::Dead)
        });
        assert!(owned(&cluster) < before);
    }
}

#[test]
fn only_an_admin_request_reopens_what_three_crashes_took() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    cluster.run(ms(30_000));
    let (status, before) = (cluster.status(), cluster.map());
    assert_eq!(status.health, Health::Unavailable);

    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(status.lost_slots.clone()));
    let after = cluster.map();
    for range in &before.slots {
        let is_emptied = after.owner(range.lane).incarnation == after.version();
        assert_eq!(is_emptied, status.lost_slots.contains(range));
    }
    for (_, is) in before.stripes.iter().zip(&after.stripes).filter(|(was, _)| was.halted) {
        assert!(is.placed().all(|(place, holder)| holder.whole == (place < 4)));
    }
    cluster.settle();
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(Vec::new()));
}

#[test]
fn a_new_controller_finds_proof_of_the_crashes_that_it_missed() {
    let mut cluster = TestCluster::of(12);
    cluster.set(0..6, Killed);
    cluster.restart_controllers();
    cluster.until("stripes are halted", |cluster| cluster.halted_at(11) > 0);
    cluster.until("the status tells", |cluster| !cluster.status().lost_slots.is_empty());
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

    cluster.accept_loss();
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
    assert!(matches!(cluster.accept_loss(), AdminReply::Refused(_)));
    (0..8).for_each(|_| cluster.join());
    cluster.run(ms(3000));
    assert_eq!((cluster.map(), cluster.status().health), (before.clone(), Health::Unknown));
    assert_eq!(cluster.status().slots_at_stake(), before.slots);

    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(before.slots.clone()));
    cluster.settle();
}

#[test]
fn accepting_a_loss_spares_a_node_that_only_members_with_no_lanes_can_speak_for() {
    let mut cluster = TestCluster::of(6);
    cluster.hold_rebuilds(true);
    (0..6).for_each(|_| cluster.join());
    cluster.until("they have joined", |cluster| cluster.map().members.len() == 12);
    cluster.set(0..5, Killed);
    cluster.run(ms(3000));
    let held = cluster.lanes(5);
    cluster.controllers[0].deaf_to.insert(5);
    cluster.run(ms(3000));

    cluster.accept_loss();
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
        (cluster.status().health, cluster.status().damaged_slots, cluster.status().lost_slots),
        (Health::Unavailable, vec![range], Vec::new())
    );
    let list = cluster.list_loss();
    assert_eq!((&list.slots[..], &list.readable_slots[..]), (&[][..], &[range][..]));
    let unaware = LossList { slots: vec![range], readable_slots: Vec::new(), ..list };
    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss(unaware)),
        AdminReply::LossAccepted(Vec::new())
    );
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(vec![range]));
    assert_eq!(cluster.status().slots_at_stake(), []);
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
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(Vec::new()));
    assert_eq!(cluster.member_state(0), Some(MemberState::Up));
}

#[test]
fn a_loss_is_not_accepted_while_a_node_with_its_lanes_is_only_cut_off_from_its_peers() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    (4..9).for_each(|peer| cluster.cut(3, peer));
    cluster.run(ms(5000));
    assert_eq!(cluster.member_state(3), Some(MemberState::Silent));
    let reply = cluster.accept_loss();
    assert!(matches!(reply, AdminReply::Refused(reason) if reason.contains("is running")));

    cluster.heal();
    cluster.run(ms(5000));
    assert!(matches!(cluster.accept_loss(), AdminReply::LossAccepted(_)));
}

/// Nine nodes, of which three have died and been started again, empty.
fn after_three_failures() -> TestCluster {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    (0..3).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(5000));
    assert_eq!(cluster.status().health, Health::Unavailable);
    cluster
}

/// Both requests that give lanes up.
pub fn requests(list: &LossList) -> [AdminRequest; 2] {
    let source = RestoreSource {
        url: "there".to_owned(),
        cluster: ClusterId(1),
        is_import: false,
        announced_us: None,
        damaged_slots: None,
        until_us: None,
        skips_damage: false,
    };
    [
        AdminRequest::AcceptLoss(list.clone()),
        AdminRequest::Restore {
            id: 1,
            replaces: None,
            source,
            scope: RestoreScope::Lost,
            loss: list.clone(),
            findings: Default::default(),
        },
    ]
}

#[track_caller]
pub fn assert_refused(cluster: &mut TestCluster, list: &LossList, words: &str) {
    for request in requests(list) {
        let stripes = cluster.map().stripes.clone();
        let reply = cluster.admin_request(request);
        assert!(matches!(&reply, AdminReply::Refused(it) if it.contains(words)), "{reply:?}");
        assert_eq!(cluster.map().stripes, stripes);
    }
}

#[test]
fn nodes_that_were_succeeded_on_their_own_ports_need_no_word_from_the_operator() {
    let mut cluster = after_three_failures();
    let list = cluster.list_loss();
    assert_eq!(list.silent_nodes, []);
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(list.slots));
}

#[test]
fn a_closed_port_is_no_proof_that_a_node_has_stopped() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    cluster.run(ms(5000));
    let list = LossList { silent_nodes: Vec::new(), ..cluster.list_loss() };
    assert_refused(&mut cluster, &list, "n0:7000, n1:7000, n2:7000");
}

#[test]
fn a_node_that_falls_silent_after_the_list_was_made_keeps_its_lanes() {
    let mut cluster = after_three_failures();
    let list = cluster.list_loss();
    cluster.set([3], Paused);
    cluster.run(ms(5000));
    assert_refused(&mut cluster, &list, "nothing shows that these nodes have stopped: n3:7000");

    cluster.set([3], Running);
    cluster.run(ms(5000));
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list.clone()));
    assert_eq!(reply, AdminReply::LossAccepted(list.slots));
}

#[test]
fn a_loss_that_has_grown_since_it_was_listed_is_not_accepted() {
    let mut cluster = after_three_failures();
    let list = cluster.list_loss();
    cluster.set([3], Killed);
    cluster.restart(3);
    cluster.run(ms(5000));
    assert_refused(&mut cluster, &list, "more would be given up");
}

#[test]
fn a_list_is_of_no_use_for_a_later_loss_of_the_same_lanes() {
    let mut cluster = TestCluster::of(6);
    cluster.set(0..6, Killed);
    (0..6).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(5000));
    let list = cluster.list_loss();
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(list.slots.clone()));
    cluster.settle();
    cluster.set(6..12, Killed);
    (6..12).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(5000));
    assert_refused(&mut cluster, &list, "more would be given up");
}

#[test]
fn a_hiccup_is_waited_out_even_if_it_got_its_node_onto_the_list() {
    let mut cluster = after_three_failures();
    let lost = cluster.list_loss().slots;
    cluster.set([3], Paused);
    cluster.until("it is silent", |cluster| cluster.member_state(3) == Some(MemberState::Silent));
    let list = cluster.list_loss();
    assert!(list.slots.len() > lost.len());
    cluster.send_request(AdminRequest::AcceptLoss(list));
    cluster.run(ms(500));
    cluster.set([3], Running);
    let AdminReply::LossAccepted(slots) = cluster.await_reply() else { panic!("it is refused") };
    assert_eq!(slots, lost);
}

#[test]
fn the_list_that_was_shown_is_remembered_until_the_loss_is_over() {
    let mut cluster = after_three_failures();
    let list = cluster.list_loss();
    let shown = |cluster: &mut TestCluster| match cluster.admin_request(AdminRequest::ListLoss) {
        AdminReply::LossListed { shown, .. } => shown.map(|it| *it),
        other => panic!("{other:?}"),
    };
    cluster.admin_request(AdminRequest::NoteShownLoss(list.clone()));
    cluster.admin_request(AdminRequest::Scrub);
    assert_eq!(shown(&mut cluster), Some(list));
    cluster.accept_loss();
    assert_eq!(shown(&mut cluster), Some(LossList::default()));
}

/// The store may yet take a swap that it has failed to answer, so a second plan cannot refuse.
#[test]
fn a_request_whose_swap_may_yet_land_is_not_refused() {
    for which in 0..2 {
        let mut cluster = TestCluster::of(9);
        cluster.set(0..3, Paused);
        cluster.run(ms(5000));
        let request = requests(&cluster.list_loss())[which].clone();
        cluster.store_is_full = true;
        cluster.send_request(request);
        cluster.run(ms(500));
        (3..9).for_each(|peer| cluster.cut(0, peer));
        cluster.set([0], Running);
        assert_eq!(cluster.await_reply(), AdminReply::Uncertain);
    }
}

#[test]
fn a_request_whose_swap_has_landed_unconfirmed_gets_the_reply_of_that_swap() {
    let mut cluster = after_three_failures();
    let lost = cluster.list_loss().slots;
    cluster.store_is_slow = true;
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(lost));
}

/// The most that a command which names no list may agree to.
pub fn default_consent(cluster: &mut TestCluster) -> LossList {
    match cluster.admin_request(AdminRequest::ListLoss) {
        AdminReply::LossListed { list, shown, .. } => list.within(&shown.unwrap()),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_node_that_fell_silent_during_a_loss_is_not_vouched_for_until_a_list_has_named_it() {
    for restarts_controller in [false, true] {
        let mut cluster = TestCluster::of(9);
        cluster.set(0..3, Paused);
        cluster.run(ms(5000));
        let first = cluster.list_loss();
        assert_eq!(default_consent(&mut cluster).silent_nodes, []);
        cluster.admin_request(AdminRequest::NoteShownLoss(first.clone()));
        assert_eq!(default_consent(&mut cluster), first);
        if restarts_controller {
            cluster.restart_controllers();
            cluster.run(ms(2000));
        }
        cluster.set([3], Paused);
        cluster.run(ms(5000));
        let list = default_consent(&mut cluster);
        assert_refused(&mut cluster, &list, "n3:7000. If they are only paused");

        let list = cluster.list_loss();
        cluster.admin_request(AdminRequest::NoteShownLoss(list.clone()));
        assert_eq!(default_consent(&mut cluster), list);
    }
}

#[test]
fn a_list_of_damaged_slots_is_remembered_though_no_stripe_is_halted() {
    let mut cluster = TestCluster::of(8);
    let damage = |cluster: &mut TestCluster, range: SlotRange| {
        let owner = cluster.map().owner(range.lane).node.0 as usize;
        cluster.nodes[owner].stats.undecodable_lanes.push(range.lane);
        cluster.run(ms(200));
    };
    let slots = cluster.map().slots.clone();
    damage(&mut cluster, slots[0]);
    let list = cluster.list_loss();
    cluster.admin_request(AdminRequest::NoteShownLoss(list));
    cluster.admin_request(AdminRequest::Scrub);
    damage(&mut cluster, slots[slots.len() / 2]);
    assert_eq!(default_consent(&mut cluster).readable_slots, [slots[0]]);
}

/// A list's id is made of it, so it must not change until an owner does.
#[test]
fn a_list_stays_the_same_through_changes_that_leave_the_loss_as_it_is() {
    let mut cluster = after_three_failures();
    let list = cluster.list_loss();
    cluster.admin_request(AdminRequest::Scrub);
    assert_eq!(cluster.list_loss(), list);
}

/// A node pauses as three others fail, and the operator vouches for every silent node without a list.
fn accept_unlisted_loss_beside_a_paused_node(others: ProcessState, restarts: usize) {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, others);
    cluster.set([3], Paused);
    (0..restarts).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(5000));
    let list = default_consent(&mut cluster);
    cluster.admin_request(AdminRequest::AcceptLoss(list));
    assert!(cluster.member_state(3) == Some(MemberState::Silent), "the paused node is given up");
}

#[test]
fn a_node_that_paused_as_the_others_died_is_not_given_up_unlisted() {
    accept_unlisted_loss_beside_a_paused_node(Killed, 0);
    accept_unlisted_loss_beside_a_paused_node(Killed, 3);
}

/// The others have lost their power, so no connection was closed.
#[test]
fn a_node_that_paused_as_the_others_fell_silent_is_not_given_up_unlisted() {
    accept_unlisted_loss_beside_a_paused_node(Paused, 0);
}

#[test]
fn a_paused_node_that_a_new_controller_has_never_heard_is_not_given_up_unlisted() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Killed);
    cluster.set([3], Paused);
    cluster.restart_controllers();
    cluster.run(ms(5000));
    let list = default_consent(&mut cluster);
    assert_refused(&mut cluster, &list, "n3:7000. If they are only paused");
}

/// Three machines are frozen or cut off, and three others are given their names and addresses.
#[test]
fn a_twin_on_another_machine_is_no_proof_that_a_node_has_ended() {
    let mut cluster = TestCluster::of(9);
    cluster.set(0..3, Paused);
    cluster.run(ms(5000));
    for node in 0..3 {
        cluster.start(NodeProfile { socket_id: 1, ..cluster.nodes[node].profile.clone() });
    }
    cluster.run(ms(5000));
    let list = LossList { silent_nodes: Vec::new(), ..cluster.list_loss() };
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list));
    assert!(matches!(reply, AdminReply::Refused(_)), "living nodes are given up on nobody's word");
    assert!(matches!(cluster.accept_loss(), AdminReply::LossAccepted(it) if !it.is_empty()));
}

#[test]
fn a_loss_that_finished_stand_ins_avert_is_not_listed() {
    let mut cluster = TestCluster::of(6);
    cluster.set([0], Killed);
    cluster.run(ms(5000));
    cluster.set(1..3, Killed);
    cluster.run(ms(5000));
    let LossList { slots: listed, saved_slots, .. } = cluster.list_loss();
    let AdminReply::LossAccepted(emptied) = cluster.accept_loss() else { panic!("it is refused") };
    assert!(emptied.iter().all(|it| listed.contains(it)));
    assert!(listed == emptied, "slots are listed that lose nothing");
    assert!(!saved_slots.is_empty(), "the command would find nothing to do");
}
