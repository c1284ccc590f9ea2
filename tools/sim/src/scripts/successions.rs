//! Hosts that restart on their state directories while no controller can admit them.

use std::time::Duration;

use cluster::MemberState;
use probes::Rule;

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::run::catch_panic;
use crate::state_dirs::Tampering;
use crate::time::millis;
use crate::world::World;

fn busy_cluster(nodes_per_host: usize) -> World {
    let mut world = cluster("4+2", 8, |it| {
        it.layout.nodes_per_host = nodes_per_host;
        it.layout.stripes = 4;
        it.keeps_lanes = true;
    });
    world.set_load_level(LoadLevel::Steady);
    world.wait(500);
    world
}

fn host_at(world: &World, place: u8) -> Vec<ActorId> {
    let ActorId::Node(node) = world.holder(place) else { panic!("a holder is a node") };
    world.scenario.layout.nodes_of_host(node).map(ActorId::Node).collect()
}

/// Whether every place is whole, on a node that runs.
fn has_every_place(world: &World) -> bool {
    let map = world.map();
    let mut holders = map.stripes.iter().flat_map(|stripe| stripe.placed());
    holders.all(|(_, it)| it.whole && world.processes.address_of(it.node).is_some())
}

#[test]
fn a_host_that_restarts_with_no_controller_or_no_store_takes_its_lanes_back() {
    for lacks_controllers in [true, false] {
        let mut world = busy_cluster(2);
        if lacks_controllers {
            world.end_all(&CONTROLLERS, MachineState::PoweredOff);
        } else {
            world.cut(&CONTROLLERS, &[ActorId::Store], 25_000);
        }
        // A node that has just lost its last controller gives no vote for a second.
        world.wait(5000);
        // The first host restarts again at the end, when its member is one that the nodes have admitted.
        for place in [0, 4, 5, 0] {
            world.restart_all(&host_at(&world, place));
            world.wait(1400);
            assert!(has_every_place(&world), "{place}");
            assert!(world.saves_a_write());
        }
        world.start_all(&CONTROLLERS);
        world.assert_heals();
        world.wait_until(|it| it.map().members.values().all(|it| it.state == MemberState::Up));
    }
}

#[test]
fn every_host_can_be_restarted_in_turn_with_no_controller() {
    let mut world = busy_cluster(1);
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    for node in world.nodes_except(&[]).chunks(2) {
        world.restart_all(node);
        world.wait(2500);
        assert!(has_every_place(&world) && world.saves_a_write());
    }
    world.start_all(&CONTROLLERS);
    world.assert_heals();
}

/// Directories that come back after their loss was accepted would look just the same.
#[test]
fn if_most_voters_restart_at_once_they_wait_for_a_controller() {
    let mut world = busy_cluster(1);
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    let version = world.map().version();
    world.restart_all(&world.nodes_except(&[])[..5]);
    world.wait(8000);
    assert_eq!(world.map().version(), version);
    world.start_all(&CONTROLLERS);
    world.assert_heals();
}

#[test]
fn a_node_that_has_lost_its_directory_is_given_no_place_by_its_peers() {
    let mut world = busy_cluster(1);
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    let (ActorId::Node(node), version) = (world.holder(0), world.map().version()) else { panic!() };
    world.end_all(&[ActorId::Node(node)], MachineState::Stopped);
    world.inject(Fault::Tamper(node, Tampering::Remove));
    world.start_all(&[ActorId::Node(node)]);
    world.wait(5000);
    assert_eq!(world.map().version(), version);
    world.start_all(&CONTROLLERS);
    world.assert_heals();
}

/// The first process sends its petition and ends. A second is admitted before that petition arrives, or after it.
#[test]
fn the_petition_of_a_process_that_has_ended_takes_no_place_from_a_later_one() {
    for has_controller in [true, false] {
        let mut world = busy_cluster(1);
        let (node, others) = (host_at(&world, 0), world.nodes_except(&host_at(&world, 0)));
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.restart_all(&node);
        world.wait(900);
        world.inject(Fault::Pause(others, millis(190)));
        world.wait(150);
        world.end_all(&node, MachineState::Stopped);
        world.start_all(&node);
        if has_controller {
            world.start_all(&CONTROLLERS);
        }
        world.wait(4000);
        assert!(has_every_place(&world) && world.saves_a_write(), "{has_controller}");
        world.start_all(&CONTROLLERS);
        world.assert_heals();
    }
}

/// Plays a history whose vote would fork the map, if the nodes did not follow this rule.
fn assert_needs(rule: Rule, history: fn(&mut World)) {
    for bug in [None, Some(rule)] {
        let mut world = busy_cluster(1);
        probes::plant_bug(bug);
        let outcome = catch_panic(|| {
            history(&mut world);
            world.start_all(&CONTROLLERS);
            world.assert_heals();
        });
        probes::plant_bug(None);
        assert_eq!(
            outcome.as_ref().is_err_and(|it| it.contains("Forked") || it.contains("forked")),
            bug.is_some(),
            "{outcome:?}"
        );
        assert_eq!(outcome.is_ok(), bug.is_none(), "{outcome:?}");
    }
}

#[test]
fn the_nodes_first_finish_the_failover_that_a_controller_has_stored_and_told_nobody_of() {
    assert_needs(Rule::FinishAccepted, |world| {
        let (host, version) = (host_at(world, 0), world.map().version());
        world.end_all(&host, MachineState::Stopped);
        world.wait_until(|it| it.map().version() != version);
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.start_all(&host);
        world.wait(3000);
    });
}

#[test]
fn the_lesser_side_of_a_split_admits_no_successor() {
    assert_needs(Rule::HearMajority, |world| {
        let near = world.holders(0..2);
        let far = [world.nodes_except(&near), CONTROLLERS.to_vec()].concat();
        world.cut(&near, &far, 12_000);
        world.restart_all(&near[..1]);
        world.wait(12_000);
    });
}

/// The controllers come back at about the time of the nodes' vote, which a split or another restart may interrupt.
fn play(seed: u64) {
    let mut rng = SimRng::new(seed);
    let mut world = cluster(rng.pick(&["2+1", "3+2", "4+2"]), 8, |it| {
        it.layout.stripes = rng.between(1, 4) as u16;
        it.layout.nodes_per_host = rng.between(1, 2);
        it.network.latency = rng.micros(200, 15_000);
        it.store_latency = rng.millis(1, 30);
        it.keeps_lanes = true;
    });
    world.set_load_level(LoadLevel::Steady);
    let mut nodes = world.nodes_except(&[]);
    if rng.chance(0.3) {
        world.begin_drain(rng.pick(&nodes));
    }
    world.wait(rng.between(0, 200) as u64);
    for _ in 0..3 {
        let (before, lead_ms) = (world.map().version(), rng.between(0, 100) as u64);
        let host =
            world.scenario.layout.nodes_of_host(NodeAddress(rng.between(0, nodes.len() - 1)));
        let host = Vec::from_iter(host.map(ActorId::Node));
        // A controller may have begun a vote on the host's death.
        world.end_all(&host, MachineState::Stopped);
        world.wait(lead_ms);
        world.end_all(&CONTROLLERS, rng.pick(&[MachineState::Stopped, MachineState::PoweredOff]));
        world.start_all(&host);
        let until_vote = Duration::from_secs(1) + rng.within(20 * world.scenario.network.latency);
        world.run_until(world.network.now + until_vote - millis(rng.pick(&[0, 0, 300]))).unwrap();
        rng.shuffle(&mut nodes);
        let (near, far) = nodes.split_at(rng.between(1, nodes.len() - 1));
        match rng.between(1, 4) {
            1 => world.cut(
                &[near, &CONTROLLERS[..1]].concat(),
                &[far, &CONTROLLERS[1..]].concat(),
                2000,
            ),
            2 => world.restart_all(&near[..1]),
            3 => world.inject(Fault::SetStoreBack(Some(before))),
            _ => {}
        }
        world.wait(rng.pick(&[0, 0, 1500]));
        world.start_all(&CONTROLLERS);
        world.wait(rng.between(0, 2500) as u64);
    }
    world.wait(2000);
    world.assert_heals();
}

#[test]
fn successors_are_admitted_on_one_timeline_whatever_fails_meanwhile() {
    play_seeds(0..16, play);
}

#[test]
fn an_owner_that_restarts_beside_a_dead_parity_with_no_controller_serves_reads_again() {
    for dead in [&[4][..], &[1, 5]] {
        let mut world = busy_cluster(1);
        let key = world.key_at(0);
        let ask = |world: &mut World, words: &[&str]| {
            crate::direct_client::DirectClient::connect(world, &key).ask(world, words)
        };
        assert_eq!(ask(&mut world, &["SET", &key, "kept"]), "+OK\r\n");
        world.end_all(&CONTROLLERS, MachineState::PoweredOff);
        world.wait(5000);
        world.inject(Fault::LoadBurst(millis(20)));
        world.wait(5);
        world.end_all(&world.holders(dead.iter().copied()), MachineState::PoweredOff);
        world.wait(500);
        world.restart_all(&host_at(&world, 0));
        world.wait(4000);
        assert_eq!(ask(&mut world, &["GET", &key]), "$4\r\nkept\r\n", "{dead:?}");
        world.start_all(&CONTROLLERS);
        world.assert_heals();
    }
}

#[test]
fn a_node_that_has_only_the_copy_of_a_move_is_admitted_with_no_controller() {
    let mut world = cluster("4+2", 7, |it| it.keeps_lanes = true);
    let spare = world.spares();
    world.begin_drain(world.holder(0));
    world.wait_until(|it| it.map().stripes[0].incoming.is_some());
    world.wait(2);
    world.end_all(&CONTROLLERS, MachineState::PoweredOff);
    world.wait(5000);
    assert!(world.map().stripes[0].incoming.is_some());
    world.restart_all(&spare);
    world.wait(3000);
    assert!(world.saves_a_write());
}

#[test]
fn a_flush_that_has_ended_without_its_command_keeps_no_host_from_its_lanes() {
    let mut world = cluster("4+2", 7, |it| it.keeps_lanes = true);
    world.stop_clients().unwrap();
    world.repeat_admin_request(&controller::AdminRequest::Flush { id: 1 }).unwrap();
    world.wait(3000);
    assert!(world.map().settings.restore.as_ref().is_some_and(|job| job.is_complete()));
    world.end_all(&CONTROLLERS, MachineState::PoweredOff);
    world.wait(5000);
    world.restart_all(&host_at(&world, 0));
    world.wait(2500);
    assert!(has_every_place(&world) && world.saves_a_write());
}
