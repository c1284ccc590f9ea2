//! Random chains of planned stops, false alarms and half-heard heirs, beside as many deaths as the promises cover.
//!
//! Each of those puts an heir over a holder that has not failed. The steps are timed by the map's changes, so that
//! they fall between a replacement and its confirmation.

use std::collections::BTreeSet;
use std::time::Duration;

use controller::AdminRequest;

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// Each as its code, hosts, nodes on a host, and racks.
const FLEETS: [(&str, usize, usize, Option<usize>); 8] = [
    ("2+1", 4, 2, None),
    ("3+2", 5, 1, None),
    ("3+2", 6, 1, None),
    ("3+2", 8, 2, None),
    ("4+2", 7, 1, None),
    ("4+2", 9, 2, None),
    ("4+2", 9, 1, Some(3)),
    ("6+2", 10, 1, None),
];

fn busy_fleet(rng: &mut SimRng) -> World {
    let (code, hosts, nodes_per_host, racks) = rng.pick(&FLEETS);
    let mut world = cluster(code, hosts, |it| {
        it.layout.nodes_per_host = nodes_per_host;
        it.layout.racks = racks;
        it.layout.stripes = rng.between(1, 4) as u16;
        it.network.latency = Duration::from_micros(rng.pick(&[125, 1000]));
        it.keeps_lanes = true;
        it.memory_bytes = rng.chance(0.2).then(|| rng.magnitude(32 << 10, 128 << 10) as u64);
        it.confirm_reads = rng.chance(0.1);
        // A slow clock makes every heartbeat late, and no roll is then called.
        it.drift = false;
    });
    let bytes_per_s = rng.pick(&[1 << 10, 1 << 20]);
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s }).unwrap();
    world.repeat_admin_request(&AdminRequest::RebuildLostRacks(racks.is_some())).unwrap();
    world.set_load_level(LoadLevel::Trickle);
    world.wait(2500);
    world
}

fn nodes_where(world: &World, is_chosen: impl Fn(NodeAddress) -> bool) -> Vec<ActorId> {
    world.scenario.layout.initial_nodes().filter(|&it| is_chosen(it)).map(ActorId::Node).collect()
}

/// A holder, and half the time an heir or a layer if there is one.
fn pick_target(world: &World, rng: &mut SimRng) -> NodeAddress {
    let map = world.map();
    let holders = || map.stripes.iter().flat_map(|it| it.placed()).map(|(_, holder)| holder);
    let layers = map.stripes.iter().flat_map(|it| &it.layers).map(|it| it.node);
    let unsettled = rng.any(holders().filter(|it| !it.whole).map(|it| it.node).chain(layers));
    let node = unsettled.filter(|_| rng.chance(0.5)).or(rng.any(holders().map(|it| it.node)));
    NodeAddress::of(node.expect("a stripe has holders"), &map)
}

/// Cuts the power of these nodes, if every stripe can bear that. Nodes that have only stopped still count.
fn fail_if_covered(world: &mut World, doomed: &[ActorId]) {
    let survives = |it: &NodeAddress| !doomed.contains(&ActorId::Node(*it));
    if world.processes.failures.are_covered(&world.map(), survives) {
        world.end_all(doomed, MachineState::PoweredOff);
    }
}

fn terminate(world: &mut World, is_chosen: impl Fn(NodeAddress) -> bool) {
    let nodes = world.scenario.layout.initial_nodes().filter(|&it| is_chosen(it));
    nodes.for_each(|it| world.inject(Fault::Terminate(it)));
}

fn start_stopped_nodes(world: &mut World) {
    let is_stopped = |it| world.network.machine_state(ActorId::Node(it)) == MachineState::Stopped;
    world.start_all(&nodes_where(world, is_stopped));
}

fn strike(world: &mut World, rng: &mut SimRng) {
    let (layout, target) = (world.scenario.layout, pick_target(world, rng));
    let host = nodes_where(world, |it| layout.host(it) == layout.host(target));
    let others = world.nodes_except(&host);
    world.inject(Fault::LoadBurst(millis(10)));
    match rng.between(0, 17) {
        0..=3 => terminate(world, |it| layout.host(it) == layout.host(target)),
        4..=5 => {
            world.wait(8);
            world.inject(Fault::Pause(host, millis(rng.pick(&[40, 140, 300, 900, 3000]))));
        }
        6..=7 => fail_if_covered(world, &host),
        8..=9 => world.inject(Fault::Stall(host, rng.some(others, 0.4), rng.millis(50, 3000))),
        10 => world.restart_all(&host),
        11 => {
            let running = nodes_where(world, |it| world.processes.nodes.contains_key(&it));
            world.restart_all(&rng.some(running, 0.5));
        }
        12 => world.inject(Fault::Pause(rng.some(others, 0.4), rng.millis(300, 2000))),
        13 => match rng.between(0, 2) {
            0 => world.inject(Fault::FreezeStore(rng.millis(200, 2000))),
            1 => world.restart_all(&rng.some(CONTROLLERS, 0.7)),
            _ => world.cut(&CONTROLLERS[..1], &rng.some(others, 0.5), 1500),
        },
        14 if layout.racks.is_some() => {
            let rack = nodes_where(world, |it| layout.rack(it) == layout.rack(target));
            match rng.between(0, 3) {
                0 => fail_if_covered(world, &rack),
                1 => world.end_all(&rack, MachineState::Stopped),
                2 => terminate(world, |it| layout.rack(it) == layout.rack(target)),
                _ => world.inject(Fault::Pause(rack, millis(12_000))),
            }
            world.wait(10_500);
        }
        15 => start_stopped_nodes(world),
        _ => world.start_all(&rng.some(world.nodes_except(&[]), 0.5)),
    }
}

/// Waits for a while, or for the next change of the map and up to a few round trips more.
fn pause_between_strikes(world: &mut World, rng: &mut SimRng) {
    if rng.chance(0.5) {
        return world.wait(rng.pick(&[0, 5, 40, 150, 400, 1400]));
    }
    let (version, deadline) = (world.map().version(), world.network.now + millis(800));
    while world.map().version() == version && world.network.now < deadline {
        world.run_until(world.network.now + Duration::from_micros(100)).unwrap();
    }
    let after = world.scenario.network.latency * rng.between(0, 6) as u32;
    world.run_until(world.network.now + after).unwrap();
}

fn play(seed: u64) {
    let mut rng = SimRng::new(seed);
    let mut world = busy_fleet(&mut rng);
    for _ in 0..16 {
        strike(&mut world, &mut rng);
        pause_between_strikes(&mut world, &mut rng);
    }
    // Every pause ends, and then every planned stop.
    world.wait(8000);
    start_stopped_nodes(&mut world);
    world.wait(3000);
    world.assert_heals();
}

#[test]
fn chains_of_brief_absences_and_covered_failures_heal_with_no_operator() {
    play_seeds(0..12, play);
}

/// Nothing is written meanwhile, so the first zone's pages would still do (`journal/1409`).
#[test]
#[should_panic(expected = "keys are refused")]
fn limit_a_zone_whose_lanes_were_rebuilt_does_not_help_when_a_second_is_lost() {
    let mut world = cluster("4+2", 9, |it| {
        it.layout.racks = Some(3);
        it.keeps_lanes = true;
    });
    world.stop_clients().unwrap();
    world.repeat_admin_request(&AdminRequest::RebuildLostRacks(true)).unwrap();
    let map = world.map();
    let racks =
        Vec::from_iter(BTreeSet::from_iter(map.members.values().map(|it| &it.profile.rack)));
    let [first, second] = [racks[0], racks[1]].map(|rack| {
        let members = map.members.iter().filter(|(_, it)| it.profile.rack == *rack);
        Vec::from_iter(members.map(|(&node, _)| ActorId::Node(NodeAddress::of(node, &map))))
    });
    world.end_all(&first, MachineState::Stopped);
    world.wait(20_000);
    world.end_all(&second, MachineState::PoweredOff);
    world.start_all(&first);
    world.wait(10_000);
    assert!(world.ask_status().slots_at_stake().is_empty(), "keys are refused");
}
