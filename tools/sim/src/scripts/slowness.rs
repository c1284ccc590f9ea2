//! Slow nodes and slow lanes.

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

#[test]
fn a_lane_that_has_been_slow_to_save_keeps_fewer_writes_in_flight_for_a_while() {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
    });
    world.set_load_level(LoadLevel::Idle);
    let (client, parity) = (DirectClient::connect(&mut world, "{a}"), world.holder(5));
    assert_eq!(client.ask(&mut world, &["SET", "{a}", "0"]), "+OK\r\n");
    world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
    world.inject(Fault::Stall(vec![client.owner], vec![parity], millis(1400)));
    client.send_and_forget(&mut world, &["SET", "{a}", "1"]);
    world.wait(2000);

    let (client, delay) = (DirectClient::connect(&mut world, "{a}"), millis(30));
    world.network.delay(client.owner, parity, delay, world.network.now + millis(60_000));
    let time_three_writes = |world: &mut World| {
        let sets = ["2", "3", "4"].map(|value| ["SET", "{a}", value].map(String::from).to_vec());
        client.exchange(world, sets.into_iter(), "+OK", 3)
    };
    assert!(time_three_writes(&mut world) >= 2 * delay);
    world.wait(6000);
    assert!(time_three_writes(&mut world) < 2 * delay);
}

/// Every wait is long enough to be late, and the two spares have no other peer to compare the node with.
#[test]
fn a_probation_ends_on_a_slow_network_beside_nodes_that_hold_no_lanes() {
    let mut world = cluster("3+2", 8, |it| it.network.latency = millis(18));
    let is_on_probation =
        |world: &World| world.map().members.values().any(|it| it.slowness.is_some());
    let parity = world.holder(4);
    world.set_load_level(LoadLevel::Steady);
    for _ in 0..20 {
        world.inject(Fault::Pause(vec![parity], millis(190)));
        world.wait(200);
    }
    assert!(is_on_probation(&world));
    let busy = Vec::from_iter((0..5).map(|place| world.holder(place)).chain([parity]));
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    for spare in nodes.into_iter().filter(|it| !busy.contains(it)) {
        world.inject(Fault::End(spare, MachineState::Stopped));
        world.inject(Fault::Start(spare));
    }
    world.wait(15_000);
    assert!(!is_on_probation(&world), "the probation does not end");
}

/// The node's heartbeats come in bursts, and no read of the store fits between two gaps (journal/666).
#[test]
fn a_far_node_is_admitted_though_the_store_is_slow() {
    for store_ms in [700, 1100] {
        let mut world = cluster("3+2", 6, |it| it.store_latency = millis(5));
        world.wait(1000);
        world.store.latency = millis(store_ms);
        let late = ActorId::Node(NodeAddress(6));
        world.inject(Fault::Delay(vec![late], CONTROLLERS.to_vec(), millis(300), millis(40_000)));
        world.wait(1000);
        world.inject(Fault::Start(late));
        world.wait(10_000);
        assert_eq!(world.map().members.len(), 7, "{store_ms} ms");
    }
}
