//! Nodes that can open no file of their state directories, and are then restarted (`journal/4303`).

use controller::AdminRequest;

use super::cluster;
use crate::actor::ActorId;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

fn take_descriptors_from(world: &mut World, nodes: &[ActorId]) {
    for &node in nodes {
        let ActorId::Node(address) = node else { unreachable!("only nodes have directories") };
        world.processes.state_dirs.refuse_to_open_files(address);
    }
}

#[test]
fn an_heir_that_could_make_no_files_still_offers_its_empty_layer_after_a_restart() {
    for place in [0, 5] {
        let mut world = cluster("4+2", 7, |it| it.keeps_lanes = true);
        let (holder, spare, doomed) = (world.holder(place), world.spares(), world.holders([1, 2]));
        take_descriptors_from(&mut world, &spare);
        world.inject(Fault::Pause(vec![holder], millis(3000)));
        world.wait(2500);
        assert_eq!(world.holder(place), spare[0]);
        world.end_all(&doomed, MachineState::PoweredOff);
        world.restart_all(&spare);
        world.start_all(&doomed);
        world.assert_heals();
    }
}

#[test]
fn voters_that_could_store_no_vote_have_cast_none_and_keep_their_say_through_a_restart() {
    let mut world = cluster("4+2", 7, |it| it.keeps_lanes = true);
    let (nodes, version) = (world.nodes_except(&[]), world.map().version());
    take_descriptors_from(&mut world, &nodes);
    world.inject(Fault::AdminRequest(AdminRequest::RebuildLostRacks(true)));
    world.wait(2000);
    assert_eq!(world.map().version(), version);
    world.restart_all(&nodes);
    world.assert_heals();
}
