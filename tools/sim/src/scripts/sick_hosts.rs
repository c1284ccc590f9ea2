//! Hosts that are sick in many ways, in a pod of twelve whose every lane is being written.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{MemberState, SlowPart};
use controller::AdminRequest;

use super::cluster;
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::layout::Imbalance;
use crate::sick_hosts::{SickHost, Sickness, TIME_TO_ADAPT};
use crate::time::millis;
use crate::world::World;

fn pod_of_twelve() -> World {
    let mut world = cluster("4+2", 12, |it| {
        it.layout.nodes_per_host = 2;
        it.layout.stripes = 4;
        it.has_watches = false;
    });
    world.set_load_level(LoadLevel::Trickle);
    world.write_beside(&mut [], millis(2500)).unwrap();
    world
}

impl World {
    /// The hosts of the first stripe's parities, as many as there are `sicknesses`.
    fn sick_parities(&self, sicknesses: &[Sickness]) -> Vec<SickHost> {
        let host = |(place, &sickness)| match self.holder(place) {
            ActorId::Node(node) => self.sick_host(node, sickness),
            other => panic!("{other:?} is no node"),
        };
        (4..).zip(sicknesses).map(host).collect()
    }

    fn slow_hosts(&self) -> BTreeSet<String> {
        let map = self.map();
        let slow = map.members.values().filter(|it| it.slowness.is_some());
        slow.map(|it| it.profile.host.clone()).collect()
    }

    fn host_names(&self, places: std::ops::Range<u8>) -> BTreeSet<String> {
        let map = self.map();
        let holders = map.stripes[0].placed().filter(|(place, _)| places.contains(place));
        holders.map(|(_, it)| map.members[&it.node].profile.host.clone()).collect()
    }
}

/// Checks that exactly these hosts are put aside in time, stay there, and come back. Returns what they were told.
#[track_caller]
fn assert_put_aside(sicknesses: &[Sickness]) -> Vec<SlowPart> {
    let mut world = pod_of_twelve();
    let names = world.host_names(4..4 + sicknesses.len() as u8);
    let mut sick = world.sick_parities(sicknesses);
    let at_first = world.write_beside(&mut sick, TIME_TO_ADAPT).unwrap();
    for _ in 0..4 {
        assert_eq!(world.slow_hosts(), names, "{sicknesses:?}");
        let tally = world.write_beside(&mut sick, millis(3000)).unwrap();
        assert!(tally.is_prompt(), "{tally:?} beside {sicknesses:?}");
    }
    println!("{sicknesses:?}: {at_first:?} in the first seconds");
    let parts = world.map().members.values().filter_map(|it| Some(it.slowness?.part)).collect();
    world.wait(8000);
    assert_eq!(world.slow_hosts(), BTreeSet::new());
    world.assert_heals();
    parts
}

#[test]
fn a_host_that_loses_two_fifths_of_its_time_is_put_aside_until_it_has_healed() {
    for stop_ms in [20, 50, 200] {
        assert_eq!(
            assert_put_aside(&[Sickness::Stops(0.4, millis(stop_ms))]),
            [SlowPart::Stops; 2]
        );
    }
}

#[test]
fn so_is_a_host_whose_packets_are_lost_or_delayed() {
    assert_eq!(assert_put_aside(&[Sickness::Loss(0.3)]), [SlowPart::Losses; 2]);
    // Here a delayed packet takes later bytes along, so some answers are prompt, and the delay may pass for loss.
    for delay_ms in [25, 100] {
        let parts = assert_put_aside(&[Sickness::Delay(millis(delay_ms))]);
        assert!(matches!(parts[..], [SlowPart::Network | SlowPart::Losses, _]), "{parts:?}");
    }
}

#[test]
fn so_are_two_sick_hosts() {
    let stops = Sickness::Stops(0.4, millis(50));
    for other in [stops, Sickness::Loss(0.3), Sickness::Delay(millis(40))] {
        assert_put_aside(&[stops, other]);
    }
}

#[test]
fn a_host_whose_stops_are_long_and_rare_gets_its_lanes_back_only_twice() {
    let mut world = pod_of_twelve();
    let (name, ActorId::Node(parity)) = (world.host_names(4..5), world.holder(4)) else { panic!() };
    let nodes = Vec::from_iter(world.scenario.layout.nodes_of_host(parity).map(ActorId::Node));
    for round in 0..8 {
        world.inject(Fault::Pause(nodes.clone(), millis(2000)));
        world.write_beside(&mut [], millis(5000)).unwrap();
        assert_eq!(world.slow_hosts() == name, round >= 2, "{round}");
    }
    world.assert_heals();
}

#[test]
fn stops_too_short_to_delay_a_write_much_cost_a_host_nothing() {
    let mut world = pod_of_twelve();
    let version = world.map().version();
    let mut sick = world.sick_parities(&[Sickness::Stops(0.4, millis(2))]);
    assert_eq!(world.write_beside(&mut sick, millis(10_000)).unwrap().late, 0);
    assert_eq!(world.map().version(), version);
}

#[test]
fn a_host_that_is_sick_only_under_load_is_tried_once_and_then_left_aside() {
    let mut world = pod_of_twelve();
    let mut sick = world.sick_parities(&[Sickness::Quota(millis(50))]);
    world.write_beside(&mut sick, TIME_TO_ADAPT).unwrap();
    let seconds = (0..30).map(|_| world.write_beside(&mut sick, millis(1000)).unwrap());
    let late_seconds = seconds.filter(|it| !it.is_prompt()).count();
    assert!((1..=3).contains(&late_seconds), "{late_seconds}");
    world.assert_heals();
}

#[test]
fn a_host_that_is_late_for_half_a_second_now_and_then_is_not_put_aside() {
    for sickness in [Sickness::Stops(0.4, millis(50)), Sickness::Delay(millis(60))] {
        let mut world = pod_of_twelve();
        let mut sick = world.sick_parities(&[sickness]);
        for _ in 0..4 {
            world.write_beside(&mut sick, millis(500)).unwrap();
            for _ in 0..9 {
                world.write_beside(&mut [], millis(500)).unwrap();
                assert_eq!(world.slow_hosts(), BTreeSet::new());
            }
        }
    }
}

/// Each host is about as late as the median one of the 240 machines of `journal/1075`, or twice as late.
#[test]
fn where_every_host_is_somewhat_late_only_one_that_stands_out_is_put_aside() {
    for (share, stop) in [(0.07, millis(8)), (0.15, millis(15))] {
        let mut world = pod_of_twelve();
        let noisy =
            |host: usize| world.sick_host(NodeAddress(2 * host), Sickness::Stops(share, stop));
        let mut hosts = Vec::from_iter((0..12).map(noisy));
        for _ in 0..15 {
            world.write_beside(&mut hosts, Duration::from_secs(2)).unwrap();
            assert_eq!(world.slow_hosts(), BTreeSet::new(), "{share}");
        }
        let name = world.host_names(4..5);
        hosts.extend(world.sick_parities(&[Sickness::Stops(0.5, millis(80))]));
        world.write_beside(&mut hosts, TIME_TO_ADAPT).unwrap();
        for _ in 0..6 {
            assert_eq!(world.slow_hosts(), name, "{share}");
            world.write_beside(&mut hosts, Duration::from_secs(2)).unwrap();
        }
        hosts.pop();
        world.write_beside(&mut hosts, Duration::from_secs(15)).unwrap();
        assert_eq!(world.slow_hosts(), BTreeSet::new(), "{share}");
    }
}

/// Seed 1040. A roll call takes the host's parity, and a planned move then brings it back through the delay.
#[test]
fn a_move_that_has_ended_does_not_excuse_a_host_that_turns_slow_just_after_it() {
    for pause_ms in (1500..3500).step_by(250) {
        let mut world = pod_of_twelve();
        world.end_a_move(0);
        world.await_recovery().unwrap();
        world.write_beside(&mut [], millis(pause_ms)).unwrap();
        let name = world.host_names(4..5);
        let mut sick = world.sick_parities(&[Sickness::Delay(millis(65))]);
        world.write_beside(&mut sick, millis(2000)).unwrap();
        assert_eq!(world.slow_hosts(), name, "{pause_ms}");
    }
}

/// Seed 17160. All its nodes are pinged, so they are most of the peers that any other node times.
#[test]
fn a_slow_host_with_many_nodes_stays_aside_for_as_long_as_it_is_slow() {
    let mut world = cluster("3+1", 6, |it| {
        it.layout.imbalance = Imbalance::LargeHosts { hosts: 1, extra_nodes: 5 };
        it.layout.stripes = 5;
        it.has_watches = false;
    });
    world.write_beside(&mut [], millis(2500)).unwrap();
    let mut sick = [world.sick_host(NodeAddress(0), Sickness::Delay(millis(80)))];
    world.write_beside(&mut sick, millis(2000)).unwrap();
    for step in 0..30 {
        world.write_beside(&mut sick, millis(500)).unwrap();
        assert_eq!(Vec::from_iter(world.slow_hosts()), ["host00"], "{step}");
    }
}

/// Seed 11219. The host must wait ever longer to be marked up, and its probation would end first.
#[test]
fn one_absence_is_not_taken_for_a_relapse_too() {
    let mut world = pod_of_twelve();
    let ActorId::Node(parity) = world.holder(4) else { panic!() };
    let nodes = Vec::from_iter(world.scenario.layout.nodes_of_host(parity).map(ActorId::Node));
    let is_up = |world: &World| world.map().members.values().all(|it| it.state == MemberState::Up);
    for _ in 0..4 {
        world.inject(Fault::Pause(nodes.clone(), millis(2000)));
        world.wait(2000);
        world.wait_until(is_up);
    }
    assert_eq!(world.slow_hosts().len(), 1);
    world.wait(5000);
    assert_eq!(world.slow_hosts(), BTreeSet::new());
}

/// Seeds 2250 and 2471.
#[test]
fn known_bug_the_trial_of_a_host_that_is_sick_only_under_load_slows_the_others_again() {
    let mut world = cluster("4+2", 8, |it| it.has_watches = false);
    // The host must count as large. In a pod of one stripe, a parity that has been rebuilt does not come back.
    DirectClient::fill_every_lane(&mut world, 200, &"v".repeat(1500));
    world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 50_000 }));
    world.write_beside(&mut [], millis(2500)).unwrap();
    let mut sick = world.sick_parities(&[Sickness::Quota(millis(73))]);
    world.write_beside(&mut sick, TIME_TO_ADAPT).unwrap();
    let tallies = [(); 2].map(|()| world.write_beside(&mut sick, millis(2500)).unwrap());
    assert!(tallies.iter().any(|it| it.is_slowed()), "{tallies:?}");
}
