//! Every process loses its memory, but for one node that is cut off.

use super::quorum::list_loss;
use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::world::World;

const CONTROLLER: ActorId = CONTROLLERS[0];
const PARTITION_MS: u64 = 7000;

/// Cuts the first lane's owner off, and then every other process loses its memory. If the owner `was_replaced`
/// before that, its heir has saved a later value, and the store is set back. Returns what the controller lists
/// as lost, and what the key reads once that is accepted.
fn outlive_every_other_node(was_replaced: bool) -> (Vec<cluster::SlotRange>, String) {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
    });
    world.stop_clients().unwrap();
    let key = DirectClient::tag_of_every_lane(&world)[0].clone();
    let set = |world: &mut World, value| {
        assert_eq!(DirectClient::connect(world, &key).ask(world, &["SET", &key, value]), "+OK\r\n");
    };
    set(&mut world, "old");
    let (owner, before) = (world.holder(0), world.map().version());
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let others = Vec::from_iter(nodes.filter(|&it| it != owner).chain([CONTROLLER]));
    world.cut(&[owner], &others, PARTITION_MS);
    if was_replaced {
        world.wait(3000);
        set(&mut world, "new");
    }
    others.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    if was_replaced {
        world.inject(Fault::SetStoreBack(Some(before)));
    }
    others.iter().for_each(|&it| world.inject(Fault::Start(it)));
    world.wait(2 * PARTITION_MS);
    let lost = list_loss(&mut world).slots;
    world.accept_loss().unwrap();
    world.wait(1000);
    (lost, DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]))
}

#[test]
fn the_only_node_that_outlives_a_blackout_keeps_its_keys() {
    let (lost, reply) = outlive_every_other_node(false);
    assert!(lost.len() == 3 && lost.iter().all(|it| it.lane.place != 0), "{lost:?}");
    assert_eq!(reply, "$3\r\nold\r\n");
}

/// Nothing is left that could tell this from the test above (journal/627).
#[test]
#[should_panic(expected = "a stale lane is kept")]
fn known_bug_a_replaced_owner_is_trusted_if_the_store_and_all_other_nodes_forget_its_heir() {
    let (lost, reply) = outlive_every_other_node(true);
    assert!(reply != "$3\r\nold\r\n", "a stale lane is kept, and only these are listed: {lost:?}");
}
