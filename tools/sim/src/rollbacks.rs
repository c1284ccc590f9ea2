//! Nodes that go back to a snapshot of their memory. The snapshot is the same node in a second run of the
//! same seed, which has been stopped earlier.

use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::regressions::cluster;
use crate::time::millis;
use crate::world::World;

/// The data places of the 4+2 stripe come first.
const PARITIES: [u8; 2] = [4, 5];

/// An idle cluster, and a key of its first lane that has the value `old`.
fn cluster_with_a_key() -> (World, String) {
    let mut world = cluster(9, |it| {
        (it.layout.code.k, it.controllers, it.drift) = (4, 1, false);
        (it.network.latency, it.store_latency) = (millis(1), millis(1));
    });
    world.stop_clients().unwrap();
    let is_first = |key: &String| world.map().lane_of(commands::slot_of(key.as_bytes())).place == 0;
    let key = (0..).map(|it| format!("key{it}")).find(is_first).unwrap();
    set(&mut world, &key, "old");
    (world, key)
}

fn set(world: &mut World, key: &str, value: &str) {
    DirectClient::connect(world, key).fill(world, 1, |_| key.to_owned(), value);
    world.run_until(world.network.now + millis(400)).unwrap();
}

/// Saves `new`, and has the holder of `place` go back to before that, beside some `other_faults`. No node
/// may then give the old value, and the `last_reply` must come in the end.
fn is_found_out(place: u8, last_reply: &str, other_faults: impl FnOnce(&mut World)) {
    let ((mut world, key), (mut earlier, _)) = (cluster_with_a_key(), cluster_with_a_key());
    let actor @ ActorId::Node(address) = world.holder(place) else { unreachable!() };
    let mut snapshot = earlier.processes.nodes.remove(&address).unwrap();
    let id = snapshot.node.id();
    set(&mut world, &key, "new");

    let holders = (0..6).map(|place| world.holder(place));
    let witnesses = holders.chain([ActorId::Controller(0)]).collect();
    other_faults(&mut world);
    world.inject(Fault::End(actor, MachineState::Stopped));
    world.processes.failures.note_spoilt_memory(address);
    world.network.set_machine_state(actor, MachineState::Running);
    snapshot.lose_connections(&world.network);
    world.processes.nodes.insert(address, snapshot);
    world.network.wake(actor, world.network.now);

    // All who could tell it are late, so the node must hold back by itself until then.
    world.inject(Fault::Stall(witnesses, vec![actor], millis(400)));
    let mut replies = String::new();
    for _ in 0..80 {
        replies = DirectClient::connect(&mut world, &key).ask_briefly(
            &mut world,
            &["GET", &key],
            millis(100),
        );
        assert!(!replies.contains("old"), "a read gave the old value");
    }
    assert!(replies.contains(last_reply), "{replies}");
    assert_ne!(world.processes.nodes[&address].node.id(), id);
}

fn pause(world: &mut World, places: &[u8]) {
    let actors = places.iter().map(|&place| world.holder(place)).collect();
    world.inject(Fault::Pause(actors, millis(3000)));
}

#[test]
fn a_parity_that_is_set_back_gives_no_old_value_to_the_heir_of_a_dead_owner() {
    is_found_out(PARITIES[0], "new", |world| {
        pause(world, &PARITIES[1..]);
        world.kill(&[0]);
    });
}

#[test]
fn keys_are_refused_if_the_last_parity_of_a_dead_owner_is_set_back() {
    is_found_out(PARITIES[0], "CLUSTERDOWN", |world| {
        // The heir is chosen in time, but its fence arrives only after the parity has been set back.
        let nodes = world.scenario.layout.node_addresses().map(ActorId::Node);
        let senders = nodes.chain([ActorId::Controller(0)]).collect();
        world.inject(Fault::Stall(senders, vec![world.holder(PARITIES[0])], millis(60)));
        world.kill(&[0, PARITIES[1]]);
        world.run_until(world.network.now + millis(50)).unwrap();
    });
}

#[test]
fn an_owner_that_is_set_back_serves_no_old_value_while_its_parities_are_paused() {
    is_found_out(0, "new", |world| pause(world, &PARITIES));
}

#[test]
fn a_node_that_is_set_back_is_found_out_by_its_peers_if_no_controller_can_tell() {
    is_found_out(PARITIES[0], "new", |world| {
        world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
        world.inject(Fault::Start(ActorId::Controller(0)));
    });
}
