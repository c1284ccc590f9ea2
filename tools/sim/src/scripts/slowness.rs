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
fn a_link_has_few_writes_in_flight_until_it_has_delivered_more() {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
        it.compression = cluster::CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    let (client, parity) = (DirectClient::connect(&mut world, "{a}"), world.holder(5));
    assert_eq!(client.ask(&mut world, &["SET", "{a}", &"z".repeat(150)]), "+OK\r\n");
    world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
    let delay = millis(30);
    world.network.delay(client.owner, parity, delay, world.network.now + millis(60_000));
    // Together they are over the window of a link that carries only scrubs, and under what a lane may have unsaved.
    let time_ten_writes = |world: &mut World| {
        let set = |digit: u8| vec!["SET".into(), "{a}".into(), digit.to_string().repeat(150)];
        client.exchange(world, (0..10).map(set), "+OK", 10)
    };
    for _ in 0..2 {
        world.wait(3000);
        assert!(time_ten_writes(&mut world) >= 2 * delay);
        time_ten_writes(&mut world);
        assert!(time_ten_writes(&mut world) < 2 * delay);
    }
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
