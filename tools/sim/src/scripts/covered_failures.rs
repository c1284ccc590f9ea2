//! Random chains of failures that the promises cover, in fleets that are larger than the seeds' own.
//!
//! Most of these fleets have over 32 nodes, so that some nodes vote for their neighbours.

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// Each as its code, pods, hosts in a pod, nodes on a host, and racks.
const FLEETS: [(&str, usize, usize, usize, Option<usize>); 6] = [
    ("3+2", 1, 6, 1, None),
    ("4+2", 1, 9, 1, Some(3)),
    ("3+2", 1, 6, 7, None),
    ("4+2", 1, 9, 5, Some(3)),
    ("3+2", 2, 8, 3, None),
    ("2+1", 3, 4, 1, None),
];

fn random_fleet(rng: &mut SimRng) -> World {
    let (code, pods, hosts, nodes_per_host, racks) = rng.pick(&FLEETS);
    cluster(code, hosts, |it| {
        it.layout.pods = pods;
        it.layout.nodes_per_host = nodes_per_host;
        it.layout.racks = racks;
        it.layout.stripes = rng.between(pods, 12) as u16;
        it.layout.late_hosts = 3;
        it.keeps_lanes = true;
    })
}

fn running_nodes(world: &World, is_chosen: impl Fn(NodeAddress) -> bool) -> Vec<ActorId> {
    world.processes.nodes.keys().copied().filter(|&it| is_chosen(it)).map(ActorId::Node).collect()
}

/// Cuts the power of these nodes, if every stripe can bear that.
fn fail_if_covered(world: &mut World, is_doomed: impl Fn(NodeAddress) -> bool) {
    let survives = |it: &NodeAddress| world.processes.nodes.contains_key(it) && !is_doomed(*it);
    if world.processes.failures.are_covered(&world.map(), survives) {
        world.end_all(&running_nodes(world, is_doomed), MachineState::PoweredOff);
    }
}

fn strike(world: &mut World, rng: &mut SimRng) {
    let layout = world.scenario.layout;
    let target = rng.any(layout.node_addresses()).expect("there are nodes");
    let is_on_host = |it| layout.host(it) == layout.host(target);
    let everyone = running_nodes(world, |_| true);
    match rng.between(0, 11) {
        0..=2 => fail_if_covered(world, is_on_host),
        3 => fail_if_covered(world, |it| layout.rack(it) == layout.rack(target)),
        4 => world.restart_all(&everyone),
        5 => world.restart_all(&rng.some(everyone, 0.5)),
        6 => world.inject(Fault::Pause(rng.some(everyone, 0.5), rng.millis(300, 3000))),
        7 => {
            world.end_all(&CONTROLLERS, MachineState::Stopped);
            let is_emptied = rng.chance(0.5);
            world.inject(if is_emptied { Fault::EmptyStore } else { Fault::SetStoreBack(None) });
            world.start_all(&CONTROLLERS);
        }
        8 => running_nodes(world, is_on_host).into_iter().for_each(|it| world.begin_drain(it)),
        9 => world.inject(Fault::FreezeStore(millis(1000))),
        _ => {
            let host = layout.node_addresses().filter(|&it| is_on_host(it));
            world.start_all(&Vec::from_iter(host.map(ActorId::Node)));
        }
    }
}

fn play(seed: u64) {
    let mut rng = SimRng::new(seed);
    let mut world = random_fleet(&mut rng);
    world.set_load_level(LoadLevel::Trickle);
    for _ in 0..14 {
        strike(&mut world, &mut rng);
        world.wait(rng.pick(&[0, 1, 30, 120, 300, 700, 2000]));
    }
    world.wait(3000);
    world.assert_heals();
}

#[test]
fn chains_of_covered_failures_heal_with_no_operator() {
    play_seeds(0..12, play);
}
