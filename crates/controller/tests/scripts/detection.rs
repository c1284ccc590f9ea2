//! Who is evicted, and when.

use cluster::*;
use status::*;

use crate::rig::State::{Killed, Paused, Running};
use crate::rig::*;

#[test]
fn two_crashes_are_evicted_at_once() {
    let mut rig = Rig::of(8);
    rig.set([2, 5], Killed);
    assert!(rig.until("both are evicted", |rig| rig.lanes(2) + rig.lanes(5) == 0) <= ms(20));
    rig.settle();
    assert_even(&rig.map());

    rig.until("both are dropped", |rig| rig.map().members.len() == 6);
}

#[test]
fn any_two_crashes_leave_the_rest_even_though_no_lane_can_then_move() {
    for (a, b) in (0..8).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let mut rig = Rig::of(8);
        rig.set([a, b], Killed);
        rig.settle();
        assert_within_a_tenth(&rig.map());
    }
}

#[test]
fn a_new_process_at_an_address_proves_the_old_one_dead_and_takes_its_lanes() {
    let mut rig = Rig::of(6);
    rig.set([0], Paused);
    rig.restart(0);
    assert!(rig.until("it is evicted", |rig| rig.lanes(0) == 0) < ms(400));
    assert_eq!((rig.lanes(6), rig.member_state(0)), (rig.map().stripes.len(), None));
    rig.settle();
}

#[test]
fn a_second_node_with_the_address_of_a_living_one_is_turned_away() {
    let mut rig = Rig::of(8);
    let before = rig.map();
    rig.restart(0);
    rig.until("it is rejected", |rig| rig.nodes[8].rejection.is_some());
    assert_eq!(rig.map(), before);
}

#[test]
fn silence_evicts_after_about_half_a_second() {
    let mut rig = Rig::of(8);
    rig.set([3], Paused);
    let took = rig.until("it is evicted", |rig| rig.lanes(3) == 0);
    assert!((ms(400)..ms(700)).contains(&took), "{took:?}");

    rig.set([3], Running);
    rig.settle();
    assert_even(&rig.map());
    assert!(rig.lanes(3) > 0);
}

#[test]
fn a_short_pause_costs_nothing() {
    let mut rig = Rig::of(8);
    let before = rig.map();
    rig.set([3], Paused);
    rig.run(ms(350));
    rig.set([3], Running);
    rig.settle();
    assert_eq!(rig.map(), before);
}

#[test]
fn the_last_slack_goes_only_to_long_silence() {
    let mut rig = Rig::of(8);
    rig.hold_rebuilds(true);
    rig.set([0, 1], Paused);
    rig.run(ms(9000));
    assert_eq!(holders_where(&rig.map(), |it| it.node.0 == 0), rig.lanes(0));
    assert!(rig.lanes(0) > 0);
    assert!(rig.map().stripes.iter().all(|it| it.placed().filter(|(_, it)| it.whole).count() >= 5));

    assert!(rig.until("both are evicted", |rig| rig.lanes(0) + rig.lanes(1) == 0) < ms(2000));
}

#[test]
fn a_bystander_that_is_late_now_and_then_does_not_put_that_off_for_ever() {
    let mut rig = Rig::of(8);
    rig.set([0, 1], Paused);
    for _ in 0..4 {
        rig.run(ms(3000));
        rig.set([2], Paused);
        rig.run(ms(450));
        rig.set([2], Running);
    }
    assert_eq!(rig.lanes(0) + rig.lanes(1), 0);
}

#[test]
fn a_silent_pod_that_comes_back_over_100_ms_loses_no_lane() {
    let mut rig = Rig::of(72);
    let before = rig.map();
    let pod: Vec<usize> =
        (0..72).filter(|&n| before.members[&NodeId(n as u64)].pod.0 == 0).collect();
    rig.set(pod.iter().copied(), Paused);
    rig.run(ms(15_000));
    assert_eq!(rig.status().health, Health::Unavailable);

    for node in pod {
        rig.set([node], Running);
        rig.run(ms(5));
    }
    rig.settle();
    assert!(before.stripes.iter().zip(&rig.map().stripes).all(|(was, is)| was.places == is.places));
}

#[test]
fn a_pause_of_everything_costs_nothing() {
    let mut rig = Rig::of(8);
    let before = rig.map();
    rig.set(0..8, Paused);
    rig.controllers[0].paused = true;
    rig.run(ms(20_000));
    rig.controllers[0].paused = false;
    for node in 0..8 {
        rig.set([node], Running);
        rig.run(ms(40));
    }
    rig.settle();
    assert_eq!(rig.map(), before);
}

#[test]
fn a_node_that_only_the_controller_cannot_hear_is_kept() {
    let mut rig = Rig::of(8);
    let before = rig.map();
    rig.controllers[0].deaf_to.insert(4);
    rig.run(ms(40_000));
    assert_eq!(rig.map(), before);
    assert_eq!(rig.status().health, Health::Degraded);
}

#[test]
fn the_node_common_to_most_stalls_is_blamed_and_gets_no_lanes_until_its_links_heal() {
    let mut rig = Rig::of(8);
    (1..4).for_each(|peer| rig.cut(0, peer));
    assert!(rig.until("it is evicted", |rig| rig.lanes(0) == 0) < ms(1000));
    rig.settle();

    let repaired = rig.map();
    rig.run(ms(40_000));
    assert_eq!(rig.map(), repaired);
    assert!((1..8).all(|node| rig.member_state(node) == Some(Presence::Up)));

    rig.heal();
    rig.until("it has lanes again", |rig| rig.lanes(0) > 0);
}

#[test]
fn one_bad_link_costs_one_end_whichever_controller_looks() {
    let mut rig = Rig::of(8);
    rig.add_controller();
    rig.cut(2, 6);
    rig.run(ms(20_000));
    let was_evicted =
        |node| rig.stored.iter().any(|(_, map)| map.members[&NodeId(node)].state != Presence::Up);
    assert_eq!((0..8).filter(|&node| was_evicted(node)).count(), 1);
    assert_eq!(rig.status().health, Health::Protected);
}

#[test]
fn a_node_that_keeps_failing_waits_longer_each_time() {
    let mut rig = Rig::of(8);
    let relapse = |rig: &mut Rig| {
        rig.set([3], Paused);
        rig.until("it is evicted", |rig| rig.lanes(3) == 0);
        rig.set([3], Running);
        rig.until("it has lanes again", |rig| rig.lanes(3) > 0)
    };
    let waits = [(); 3].map(|()| relapse(&mut rig).as_secs());
    assert_eq!(waits, [1, 2, 4]);
}

#[test]
fn when_many_nodes_run_late_none_is_evicted_for_being_later_still() {
    let mut rig = Rig::of(12);
    let before = rig.map();
    for (node, pause) in (0..12).zip([400, 400, 800, 1200, 1500, 1500].into_iter().cycle()) {
        rig.set([node], Paused);
        rig.run(ms(pause));
        rig.set([node], Running);
    }
    rig.settle();
    assert_eq!(rig.map(), before);
}

#[test]
fn a_controller_that_hears_a_minority_evicts_none_for_silence() {
    let mut rig = Rig::of(24);
    rig.set(0..13, Paused);
    rig.run(ms(30_000));
    assert_eq!(holders_where(&rig.map(), |it| it.incarnation != rig.stored[0].1.version()), 0);
    assert!(rig.status().suspended_reason.is_some_and(|brake| brake.contains("11 of 24")));
}

#[test]
fn controllers_on_two_sides_of_a_partition_do_not_fight() {
    let mut rig = Rig::of(8);
    rig.add_controller();
    rig.run(ms(1000));
    rig.controllers[0].deaf_to.extend(0..2);
    rig.controllers[1].deaf_to.extend(2..8);
    (0..2).for_each(|a| (2..8).for_each(|b| rig.cut(a, b)));
    rig.run(ms(12_000));
    rig.settle();
    assert!(rig.stored.iter().all(|(_, map)| map.stripes.iter().all(|stripe| !stripe.halted)));
}

#[test]
fn an_unfinished_parity_restarts_when_a_data_lane_changes_owner() {
    let mut rig = Rig::of(9);
    rig.hold_rebuilds(true);
    rig.set([0], Killed);
    rig.run(ms(1000));
    let first = rig.map();
    rig.set([1], Killed);
    rig.until("it is evicted", |rig| rig.lanes(1) == 0);

    let mut restarts = 0;
    for (was, is) in first.stripes.iter().zip(&rig.map().stripes) {
        let lost_owner = was.placed().any(|(place, it)| place < 4 && it.node == NodeId(1));
        for (place, parity) in
            was.placed().filter(|(place, it)| *place >= 4 && it.node != NodeId(1))
        {
            let has_restarted = is.places[usize::from(place)] != Some(parity);
            assert_eq!(has_restarted, lost_owner && !parity.whole);
            restarts += usize::from(has_restarted);
        }
    }
    assert!(restarts > 0);
}

#[test]
fn a_host_and_then_a_rack_are_lost_and_the_rest_stay_even() {
    let mut rig = Rig::formed(FOUR_TWO, (0..96).map(|n| profile(n, 2, Some(8))));
    rig.set([0, 1], Killed);
    rig.settle();
    assert_even(&rig.map());

    rig.set((0..96).filter(|n| n / 2 % 8 == 3), Paused);
    rig.settle();
    rig.run(ms(31_000));
    rig.settle();
    assert_even(&rig.map());
    assert_spread(&rig.map(), 1);
}

#[test]
fn two_crashes_among_a_thousand_nodes_touch_only_their_own_stripes() {
    let mut rig = Rig::formed(FOUR_TWO, (0..1000).map(|n| profile(n, 1, Some(20))));
    let (before, lanes) = (rig.map(), rig.lanes(17) + rig.lanes(400));
    rig.set([17, 400], Killed);
    assert!(rig.until("both are evicted", |rig| rig.lanes(17) + rig.lanes(400) == 0) <= ms(20));
    assert!(Change::diff(&before, &rig.map()).stripes.len() <= lanes);
    rig.settle();
    assert_even(&rig.map());
}

#[test]
fn a_spell_of_stalls_on_every_link_costs_nothing() {
    let mut rig = Rig::of(8);
    let before = rig.map();
    (0..8).for_each(|a| (0..a).for_each(|b| rig.cut(a, b)));
    rig.run(ms(2500));
    rig.heal();
    rig.settle();
    assert_eq!(rig.map(), before);
}

#[test]
fn a_process_that_spoke_from_its_address_earlier_is_no_proof_of_a_members_death() {
    let mut rig = Rig::of(8);
    let before = rig.lanes(0);
    rig.restart(0);
    rig.run(BEAT + ms(10));
    rig.set([8], Paused);
    rig.run(BEAT + ms(10));
    rig.controllers[0].deaf_to.insert(0);
    rig.run(ms(50));
    rig.controllers[0].deaf_to.clear();
    rig.run(ms(1000));
    assert_eq!((rig.member_state(0), rig.lanes(0)), (Some(Presence::Up), before));
}
