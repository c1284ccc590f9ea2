//! Two copies of one lane on one machine are told apart, and so are a dropped lane and one that is yet to be begun.

use std::time::Duration;

use controller::AdminRequest;

use super::*;
use crate::actor::{ActorId, PortKind};
use crate::checks::FileDamage;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::returns::{filled_cluster, whole_holders};
use crate::scripts::cluster;
use crate::state_dirs::Filler;
use crate::time::millis;
use crate::world::World;

const LANE: LaneId = LaneId { stripe: StripeId(0), place: 0 };

fn run_while(world: &mut World, condition: impl Fn(&World) -> bool) {
    let deadline = world.network.now + millis(2000);
    while condition(world) {
        assert!(world.network.now < deadline);
        world.run_until(world.network.now + Duration::from_micros(10)).unwrap();
    }
}

/// The only spare is the target of a move, whose owner then stops. Returns just as the map has made the
/// spare the heir, before it can know that, with the origins of its copy and of the heir's pages.
fn make_a_target_the_heir() -> (World, NodeAddress, [MapVersion; 2]) {
    let mut world = cluster("3+2", 6, |it| {
        it.keeps_lanes = true;
        it.controllers = 1;
    });
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 200, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    let owner = world.holder(0);
    let address = owner.address(PortKind::Client);
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    run_while(&mut world, |world| world.processes.living().flat_map(|it| it.1.lanes()).count() < 6);
    let copy = world.map().stripes[0].incoming.unwrap().holder;
    world.kill(&[0]);
    run_while(&mut world, |world| world.holder(0) == owner);
    let heir = world.map().owner(LANE);
    assert!(heir.node == copy.node && heir.origin != copy.origin);
    let address = NodeAddress::of(heir.node, &world.map());
    (world, address, [copy.origin, heir.origin])
}

/// Restarts a node without the files of one origin. The oracle is told of that if it `is_damage`.
fn restart_without(
    world: &mut World,
    address: NodeAddress,
    origin: MapVersion,
    is_damage: bool,
) -> Result<(), Violation> {
    world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
    let damage = FileDamage::OneLane(LANE, origin);
    world.processes.state_dirs.remove_log(address, &damage);
    if is_damage {
        world.processes.failures.note_damage(address, damage);
    }
    world.inject(Fault::Start(ActorId::Node(address)));
    world.run_until(world.network.now + millis(10))
}

/// The next process has yet to be shown the later map, and so has only the copy.
fn world_with_an_heir_that_has_not_begun() -> (World, NodeAddress, [MapVersion; 2]) {
    let (mut world, address, origins @ [copy, heir]) = make_a_target_the_heir();
    world.inject(Fault::FreezeStore(millis(1000)));
    world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
    world.inject(Fault::Start(ActorId::Node(address)));
    world.cut(&[ActorId::Controller(0)], &[ActorId::Node(address)], 301);
    world.wait(300);
    let node = &world.processes.nodes[&address].node;
    assert!(node.map().unwrap().version() < heir);
    assert_eq!(node.kept_lanes(), [(LANE, copy)]);
    (world, address, origins)
}

#[test]
fn damage_to_the_copy_of_a_cancelled_move_is_not_taken_for_a_dropped_heir() {
    let (mut world, address, [copy, heir]) = world_with_an_heir_that_has_not_begun();
    assert_eq!(restart_without(&mut world, address, copy, true), Ok(()));
    world.wait(3000);
    assert!(world.processes.nodes[&address].node.kept_lanes().contains(&(LANE, heir)));
    assert!(world.processes.failures.machines(LANE).is_some());
}

#[test]
fn a_node_that_drops_its_only_copy_of_a_lane_that_it_must_keep_is_caught() {
    let (mut world, address, [copy, _]) = world_with_an_heir_that_has_not_begun();
    let verdict = restart_without(&mut world, address, copy, false);
    assert_eq!(verdict, Err(Violation::NeedlessRebuild(address, LANE)));
}

#[test]
fn another_copy_of_a_lane_does_not_hide_that_the_needed_one_was_dropped() {
    let (mut world, address, [copy, heir]) = make_a_target_the_heir();
    run_while(&mut world, |world| {
        world.processes.nodes[&address].node.lanes().iter().all(|it| it.origin != heir)
    });
    let verdict = restart_without(&mut world, address, heir, false);
    assert_eq!(world.processes.nodes[&address].node.kept_lanes(), [(LANE, copy)]);
    assert_eq!(verdict, Err(Violation::NeedlessRebuild(address, LANE)));
}

/// An heir with a full tmpfs stops before it knows of its lane. Its next process begins the empty layer, with no
/// room for its files, and leaves no map either.
fn world_with_a_layer_that_had_no_room() -> (World, NodeAddress, MapVersion) {
    let mut world = filled_cluster(0, 7, true);
    let (holders, owner) = (whole_holders(&world), world.holder(0));
    let address = (0..7).map(NodeAddress).find(|&it| !holders.contains(&Some(it))).unwrap();
    world.inject(Fault::FillTmpfs(address, Some(Filler::Greedy)));
    world.kill(&[0]);
    run_while(&mut world, |world| world.holder(0) == owner);
    assert_eq!(world.holder(0), ActorId::Node(address));
    let origin = world.map().owner(LANE).origin;
    world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
    world.wait(1000);
    world.inject(Fault::Start(ActorId::Node(address)));
    run_while(&mut world, |world| world.processes.nodes[&address].node.kept_lanes().is_empty());
    world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
    world.processes.state_dirs.remove_map(address);
    assert!(world.processes.left_no_files_of(address, (LANE, origin)));
    (world, address, origin)
}

#[test]
fn an_empty_layer_that_had_no_room_is_begun_again_once_its_node_has_a_map() {
    let (mut world, address, origin) = world_with_a_layer_that_had_no_room();
    world.inject(Fault::Start(ActorId::Node(address)));
    let node = &world.processes.nodes[&address].node;
    assert!(node.map().is_none() && node.kept_lanes().is_empty());
    run_while(&mut world, |world| world.processes.nodes[&address].node.map().is_none());
    assert_eq!(world.processes.nodes[&address].node.kept_lanes(), [(LANE, origin)]);
}

#[test]
fn a_node_that_never_begins_such_a_layer_again_is_caught() {
    let (mut world, address, _) = world_with_a_layer_that_had_no_room();
    world.processes.state_dirs.remove_tenancy(address);
    world.inject(Fault::Start(ActorId::Node(address)));
    let verdict = world.run_until(world.network.now + millis(2000));
    assert_eq!(verdict, Err(Violation::NeedlessRebuild(address, LANE)));
}
