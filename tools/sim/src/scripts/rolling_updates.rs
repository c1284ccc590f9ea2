//! Random rolling updates that wait for nothing but each server's readiness, with a mishap at each step.

use controller::AdminRequest;

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

const HOSTS: usize = 6;

fn nodes_of(world: &World, host: usize) -> Vec<ActorId> {
    let layout = world.scenario.layout;
    layout.node_addresses().filter(|&it| layout.host(it) == host).map(ActorId::Node).collect()
}

/// None of these is a failure, so none excuses a stripe that is short of a place.
fn inject_mishap(world: &mut World, rng: &mut SimRng) {
    let nodes = Vec::from_iter(world.processes.nodes.keys().copied().map(ActorId::Node));
    let (controllers, span_ms) = (rng.some(CONTROLLERS, 0.7), rng.between(100, 4000) as u64);
    match rng.between(0, 8) {
        0 => world.inject(Fault::Pause(controllers, millis(span_ms))),
        1 => world.restart_all(&controllers),
        2 => world.cut(&controllers, &[ActorId::Store], span_ms),
        3 => world.cut(&controllers, &rng.some(nodes, 0.5), span_ms),
        4 => world.inject(Fault::Pause(rng.some(nodes, 0.2), millis(span_ms))),
        5 => {
            world.inject(Fault::SetStoreBack(None));
            world.restart_all(&controllers);
        }
        _ => {}
    }
}

fn await_readiness(world: &mut World, node: NodeAddress, period_ms: u64) {
    let deadline = world.network.now + millis(120_000);
    loop {
        let process = world.processes.nodes.get_mut(&node).expect("it has been started");
        let Err(reason) = process.node.poll_readiness() else { return };
        assert!(world.network.now < deadline, "{node:?} stays unready: {reason}");
        world.network.wake(ActorId::Node(node), world.network.now);
        world.wait(period_ms);
    }
}

/// Judges by the failures that have really happened, and not by what any controller believes.
fn assert_no_failure_counts(world: &World) {
    let map = world.map();
    for (id, _) in map.stripes_with_ids() {
        let places = world.processes.failures.surviving_places(id, &map).count();
        assert_eq!(places, map.code.width(), "a node is ready while stripe {id} lacks a place");
    }
}

/// Ends a host's nodes at once.
fn kill_host(world: &mut World, host: usize, power: MachineState) {
    world.end_all(&nodes_of(world, host), power);
}

/// Tells a host's nodes to stop, with or without state directories, and lets them hand their lanes over.
fn stop_host(world: &mut World, host: usize, power: MachineState) {
    let nodes = nodes_of(world, host);
    for &node in &nodes {
        let ActorId::Node(address) = node else { unreachable!("a host has only nodes") };
        world.processes.nodes.get_mut(&address).expect("it runs").is_told_to_stop = true;
        world.network.wake(node, world.network.now);
    }
    let is_stopped = |world: &World, it| world.network.machine_state(it) == MachineState::Stopped;
    world.wait_until(|world| nodes.iter().all(|&it| is_stopped(world, it)));
    world.end_all(&nodes, power);
}

fn play(seed: u64, end_host: fn(&mut World, usize, MachineState)) {
    let mut rng = SimRng::new(seed);
    let nodes_per_host = rng.between(1, 2);
    let mut world = cluster(rng.pick(&["3+1", "3+2", "4+2"]), HOSTS, |it| {
        it.layout.nodes_per_host = nodes_per_host;
        it.layout.stripes = rng.between(1, 4) as u16;
        it.layout.late_hosts = HOSTS;
        it.keeps_lanes = rng.chance(0.6);
    });
    let bytes_per_s = rng.pick(&[1 << 11, 1 << 20]);
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s }).unwrap();
    world.set_load_level(LoadLevel::Trickle);
    for host in 0..HOSTS {
        inject_mishap(&mut world, &mut rng);
        world.wait(rng.pick(&[0, 200, 1500]));
        let power = rng.pick(&[MachineState::Stopped, MachineState::PoweredOff]);
        end_host(&mut world, host, power);
        world.wait(rng.pick(&[0, 100, 1000]));
        let successor = if rng.chance(0.3) { host + HOSTS } else { host };
        world.start_all(&nodes_of(&world, successor));
        world.wait(rng.pick(&[0, 100, 1000]));
        inject_mishap(&mut world, &mut rng);
        let period_ms = rng.pick(&[20, 200, 1000, 10_000]);
        await_readiness(&mut world, NodeAddress(successor * nodes_per_host), period_ms);
        assert_no_failure_counts(&world);
    }
    world.wait(4000);
    world.assert_heals();
}

#[test]
fn no_server_is_ready_while_a_failure_counts() {
    play_seeds(0..10, |seed| play(seed, kill_host));
}

#[test]
fn no_server_is_ready_while_a_node_that_has_handed_over_counts_as_failed() {
    play_seeds(0..5, |seed| play(seed, stop_host));
}

/// Such a node stays a member for as long as it runs.
#[test]
fn a_replaced_node_that_only_the_controllers_reach_holds_no_update_up() {
    let mut world = cluster("3+2", 7, |it| it.keeps_lanes = true);
    let isolated = world.holder(0);
    world.cut(&[isolated], &world.nodes_except(&[isolated]), 600_000);
    world.wait(100_000);
    let ActorId::Node(updated) = world.holder(1) else { unreachable!("a holder is a node") };
    world.restart_all(&[ActorId::Node(updated)]);
    await_readiness(&mut world, updated, 1000);
}

/// An update that starts each server before it stops the one before must not get ahead of a slow stop.
#[test]
fn no_server_is_ready_while_another_waits_for_a_watch_before_it_stops() {
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.layout.late_hosts = 1;
    });
    world.set_load_level(LoadLevel::Trickle);
    let (key, newcomer) = (world.key_at(0), NodeAddress(7));
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]), "+OK\r\n");
    assert_eq!(client.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    let ActorId::Node(stopping) = client.owner else { unreachable!("an owner is a node") };
    world.inject(Fault::Terminate(stopping));
    world.inject(Fault::Start(ActorId::Node(newcomer)));
    for _ in 0..40 {
        let process = world.processes.nodes.get_mut(&newcomer).expect("it has been started");
        assert!(process.node.poll_readiness().is_err());
        world.network.wake(ActorId::Node(newcomer), world.network.now);
        world.wait(100);
    }
    let obstacle = world.ask_status().check_may_lose_a_host().unwrap_err();
    assert!(obstacle.ends_with("is stopping"), "{obstacle}");
    await_readiness(&mut world, newcomer, 100);
    assert_no_failure_counts(&world);
}
