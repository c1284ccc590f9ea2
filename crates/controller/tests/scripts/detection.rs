//! Who is replaced, and when.

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::*;
use status::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

#[test]
fn two_crashes_are_replaced_at_once() {
    let mut cluster = TestCluster::with_many_lanes(FOUR_TWO, 8);
    cluster.set([2, 5], Killed);
    assert!(
        cluster.until("both are replaced", |cluster| cluster.lanes(2) + cluster.lanes(5) == 0)
            <= ms(20)
    );
    cluster.settle();
    assert_even(&cluster.map());

    cluster.until("both are dropped", |cluster| cluster.map().members.len() == 6);
}

#[test]
fn any_two_crashes_leave_the_rest_even_though_no_lane_can_then_move() {
    for (a, b) in (0..8).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let mut cluster = TestCluster::of(8);
        cluster.set([a, b], Killed);
        cluster.settle();
        assert_within_a_tenth(&cluster.map());
    }
}

#[test]
fn a_new_process_at_an_address_takes_the_old_ones_lanes_at_once() {
    let mut cluster = TestCluster::of(6);
    cluster.set([0], Paused);
    cluster.restart(0);
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) < ms(400));
    assert_eq!(cluster.lanes(6), cluster.map().stripes.len());
    cluster.settle();
    assert_eq!(cluster.member_state(0), None);
}

#[test]
fn a_second_node_with_the_address_of_a_living_one_is_turned_away() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.restart(0);
    cluster.until("it is rejected", |cluster| cluster.nodes[8].rejection.is_some());
    assert_eq!(cluster.map(), before);
}

#[test]
fn silence_replaces_after_about_half_a_second() {
    let mut cluster = TestCluster::of(8);
    cluster.set([3], Paused);
    let took = cluster.until("it is replaced", |cluster| cluster.lanes(3) == 0);
    assert!((ms(400)..ms(700)).contains(&took), "{took:?}");

    cluster.set([3], Running);
    cluster.settle();
    assert_even(&cluster.map());
    assert!(cluster.lanes(3) > 0);
}

#[test]
fn a_short_pause_costs_nothing() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.set([3], Paused);
    cluster.run(ms(350));
    cluster.set([3], Running);
    cluster.settle();
    assert_eq!(cluster.map(), before);
}

#[test]
fn two_silent_nodes_are_both_replaced_and_two_others_may_still_die() {
    let mut cluster = TestCluster::of(9);
    cluster.hold_rebuilds(true);
    cluster.set([0, 1], Paused);
    let took = cluster.until("both are replaced", |it| it.lanes(0) + it.lanes(1) == 0);
    assert!(took < ms(1000), "{took:?}");
    cluster.set([2, 3], Killed);
    cluster.run(ms(60_000));
    cluster.set([0, 1], Running);
    cluster.hold_rebuilds(false);
    cluster.settle();
}

#[test]
fn a_bystander_that_is_late_now_and_then_does_not_put_that_off_for_ever() {
    let mut cluster = TestCluster::of(8);
    cluster.set([0, 1], Paused);
    for _ in 0..4 {
        cluster.run(ms(3000));
        cluster.set([2], Paused);
        cluster.run(ms(450));
        cluster.set([2], Running);
    }
    assert_eq!(cluster.lanes(0) + cluster.lanes(1), 0);
}

#[test]
fn a_silent_pod_that_comes_back_over_100_ms_loses_no_lane() {
    let mut cluster = TestCluster::of(72);
    let before = cluster.map();
    let pod: Vec<usize> =
        (0..72).filter(|&n| before.members[&NodeId(n as u64)].pod.0 == 0).collect();
    cluster.set(pod.iter().copied(), Paused);
    cluster.run(ms(15_000));
    assert_eq!(cluster.status().health, Health::Unavailable);

    for node in pod {
        cluster.set([node], Running);
        cluster.run(ms(5));
    }
    cluster.settle();
    assert!(
        before.stripes.iter().zip(&cluster.map().stripes).all(|(was, is)| was.places == is.places)
    );
}

#[test]
fn a_controller_that_keeps_stalling_drops_a_dead_member_all_the_same() {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..8).map(|node| profile(node, 1, None)));
    cluster.set([0], Killed);
    for (is_paused, span_ms) in [(false, 2000), (true, 400)].repeat(5) {
        cluster.controllers[0].paused = is_paused;
        cluster.run(ms(span_ms));
    }
    assert_eq!(cluster.map().members.len(), 7);
}

#[test]
fn a_pause_of_everything_costs_nothing() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.set(0..8, Paused);
    cluster.controllers[0].paused = true;
    cluster.run(ms(20_000));
    cluster.controllers[0].paused = false;
    for node in 0..8 {
        cluster.set([node], Running);
        cluster.run(ms(40));
    }
    cluster.settle();
    assert_eq!(cluster.map(), before);
}

#[test]
fn a_node_that_only_the_controller_cannot_hear_is_kept() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.controllers[0].deaf_to.insert(4);
    cluster.run(ms(40_000));
    assert_eq!(cluster.map(), before);
    assert_eq!(cluster.status().health, Health::Degraded);
}

#[test]
fn the_node_common_to_most_stalls_is_blamed_and_gets_no_lanes_until_its_links_heal() {
    let mut cluster = TestCluster::of(8);
    (1..4).for_each(|peer| cluster.cut(0, peer));
    assert!(cluster.until("it is replaced", |cluster| cluster.lanes(0) == 0) < ms(1000));
    cluster.settle();

    let repaired = cluster.map();
    cluster.run(ms(40_000));
    assert_eq!(cluster.map(), repaired);
    assert!((1..8).all(|node| cluster.member_state(node) == Some(MemberState::Up)));

    cluster.heal();
    cluster.until("it has lanes again", |cluster| cluster.lanes(0) > 0);
}

#[test]
fn one_bad_link_costs_one_end_whichever_controller_looks() {
    let mut cluster = TestCluster::of(8);
    cluster.add_controller();
    cluster.cut(2, 6);
    cluster.run(ms(20_000));
    let was_replaced = |node| {
        cluster.stored.iter().any(|(_, map)| map.members[&NodeId(node)].state != MemberState::Up)
    };
    assert_eq!((0..8).filter(|&node| was_replaced(node)).count(), 1);
    assert_eq!(cluster.status().health, Health::Protected);
}

#[test]
fn a_node_that_keeps_failing_waits_longer_each_time() {
    let mut cluster = TestCluster::of(8);
    let relapse = |cluster: &mut TestCluster| {
        cluster.set([3], Paused);
        cluster.until("it is replaced", |cluster| cluster.lanes(3) == 0);
        cluster.nodes[3].pages.clear();
        cluster.set([3], Running);
        cluster.until("it has lanes again", |cluster| cluster.lanes(3) > 0)
    };
    let waits = [(); 3].map(|()| relapse(&mut cluster).as_secs());
    assert_eq!(waits, [1, 2, 4]);
}

#[test]
fn when_many_nodes_run_late_none_is_replaced_for_being_later_still() {
    let mut cluster = TestCluster::of(12);
    let before = cluster.map();
    for (node, pause) in (0..12).zip([400, 400, 800, 1200, 1500, 1500].into_iter().cycle()) {
        cluster.set([node], Paused);
        cluster.run(ms(pause));
        cluster.set([node], Running);
    }
    cluster.settle();
    assert_eq!(cluster.map(), before);
}

#[test]
fn a_controller_that_hears_a_minority_replaces_none_for_silence() {
    let mut cluster = TestCluster::of(24);
    cluster.set(0..13, Paused);
    cluster.run(ms(30_000));
    assert_eq!(
        holders_where(&cluster.map(), |it| it.incarnation != cluster.stored[0].1.version()),
        0
    );
    assert!(cluster.status().suspended_reason.is_some_and(|brake| brake.contains("11 of 24")));
}

#[test]
fn controllers_on_two_sides_of_a_partition_do_not_fight() {
    let mut cluster = TestCluster::of(8);
    cluster.add_controller();
    cluster.run(ms(1000));
    cluster.controllers[0].deaf_to.extend(0..2);
    cluster.controllers[1].deaf_to.extend(2..8);
    (0..2).for_each(|a| (2..8).for_each(|b| cluster.cut(a, b)));
    cluster.run(ms(12_000));
    cluster.settle();
    assert!(cluster.stored.iter().all(|(_, map)| map.stripes.iter().all(|stripe| !stripe.halted)));
}

#[test]
fn an_unfinished_parity_goes_on_when_a_data_lane_changes_owner() {
    let mut cluster = TestCluster::of(9);
    cluster.hold_rebuilds(true);
    cluster.set([0], Killed);
    cluster.run(ms(1000));
    let first = cluster.map();
    cluster.set([1], Killed);
    cluster.until("it is replaced", |cluster| cluster.lanes(1) == 0);

    let mut survivors = 0;
    for (was, is) in first.stripes.iter().zip(&cluster.map().stripes) {
        let lost_owner = was.placed().any(|(place, it)| place < 4 && it.node == NodeId(1));
        for (place, parity) in
            was.placed().filter(|(place, it)| *place >= 4 && it.node != NodeId(1))
        {
            assert_eq!(is.places[usize::from(place)], Some(parity));
            survivors += usize::from(lost_owner && !parity.whole);
        }
    }
    assert!(survivors > 0);
}

#[test]
fn a_host_and_then_a_rack_are_lost_and_the_rest_stay_even() {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..96).map(|n| profile(n, 2, Some(8))));
    cluster.set([0, 1], Killed);
    cluster.settle();
    assert_even(&cluster.map());

    cluster.set((0..96).filter(|n| n / 2 % 8 == 3), Paused);
    cluster.settle();
    cluster.run(ms(31_000));
    cluster.settle();
    assert_even(&cluster.map());
    assert_spread(&cluster.map(), 1);
}

#[test]
fn two_crashes_among_a_thousand_nodes_touch_only_their_own_stripes() {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..1000).map(|n| profile(n, 1, Some(20))));
    let (before, lanes) = (cluster.map(), cluster.lanes(17) + cluster.lanes(400));
    cluster.set([17, 400], Killed);
    assert!(
        cluster.until("both are replaced", |cluster| cluster.lanes(17) + cluster.lanes(400) == 0)
            <= ms(20)
    );
    assert!(MapChange::diff(&before, &cluster.map()).stripes.len() <= lanes);
    cluster.settle();
    assert_even(&cluster.map());
}

#[test]
fn a_spell_of_stalls_on_every_link_costs_nothing() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    (0..8).for_each(|a| (0..a).for_each(|b| cluster.cut(a, b)));
    cluster.run(ms(2500));
    cluster.heal();
    cluster.settle();
    assert_eq!(cluster.map(), before);
}

#[test]
fn a_process_that_spoke_from_its_address_earlier_is_no_proof_of_a_members_death() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.lanes(0);
    cluster.restart(0);
    cluster.run(HEARTBEAT_INTERVAL + ms(10));
    cluster.set([8], Paused);
    cluster.run(HEARTBEAT_INTERVAL + ms(10));
    cluster.controllers[0].deaf_to.insert(0);
    cluster.run(ms(50));
    cluster.controllers[0].deaf_to.clear();
    cluster.run(ms(1000));
    assert_eq!((cluster.member_state(0), cluster.lanes(0)), (Some(MemberState::Up), before));
}
