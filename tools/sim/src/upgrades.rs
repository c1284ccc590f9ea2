//! Rolling upgrades and rollbacks, as docs/maintenance.md describes them.

use cluster::ProtocolVersion;
use controller::{AdminReply, AdminRequest};
use probes::RarePath;

use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scenario::ReleaseMix;
use crate::scripts::unstarted_cluster;
use crate::time::millis;
use crate::world::World;

const NODES: usize = 6;
const CONTROLLERS: [ActorId; 2] = [ActorId::Controller(0), ActorId::Controller(1)];
const THIS: ProtocolVersion = ProtocolVersion::NEWEST;
const NEXT: ProtocolVersion = ProtocolVersion(THIS.0 + 1);

fn cluster(keeps_lanes: bool) -> World {
    let mut world = unstarted_cluster("3+2", NODES, |it| {
        it.controllers = CONTROLLERS.len();
        it.keeps_lanes = keeps_lanes;
    });
    world.bootstrap().unwrap();
    world
}

fn nodes() -> impl Iterator<Item = ActorId> {
    (0..NODES).map(|index| ActorId::Node(NodeAddress(index)))
}

fn wait(world: &mut World) {
    world.run_until(world.network.now + millis(2000)).unwrap();
}

fn restart(world: &mut World, actor: ActorId, release: ReleaseMix) {
    world.processes.releases = release;
    world.inject(Fault::End(actor, MachineState::Stopped));
    world.inject(Fault::Start(actor));
    wait(world);
}

/// How many lanes a process would find in its state directory, if it were restarted.
fn lanes_kept_by(world: &World, actor: ActorId) -> usize {
    let ActorId::Node(address) = actor else { return 0 };
    world.processes.nodes[&address].node.lanes().iter().filter(|lane| lane.recoverable).count()
}

/// Restarts each process in turn under load, and checks every key and every parity after each. A node
/// with a state directory must take all its lanes back.
fn roll_out(world: &mut World, actors: impl IntoIterator<Item = ActorId>, release: ReleaseMix) {
    for actor in actors {
        world.set_load_level(LoadLevel::Steady);
        let taken_back = |world: &World| {
            [RarePath::LaneTakenBack, RarePath::LaneResumed]
                .map(|it| world.reached[it as usize])
                .iter()
                .sum::<u64>()
        };
        let (before, held) = (taken_back(world), lanes_kept_by(world, actor));
        restart(world, actor, release);
        world.await_recovery().unwrap();
        world.audit().unwrap();
        assert!(taken_back(world) - before >= held as u64, "{actor:?} did not take its lanes back");
    }
}

/// Asks the first controller, and returns the reason if it refuses.
fn set_cluster_version(world: &mut World, version: ProtocolVersion) -> Result<(), String> {
    let process = world.processes.controllers.get_mut(&0).unwrap();
    let id = process.admin_request(AdminRequest::SetClusterVersion(version), &mut world.network);
    wait(world);
    match &world.processes.controllers[&0].replies[&id] {
        AdminReply::Refused(reason) => Err(reason.clone()),
        AdminReply::Uncertain => Err("the store did not confirm it".to_owned()),
        _ => Ok(()),
    }
}

fn is_advised_to_raise(world: &World) -> bool {
    let warnings = world.processes.controllers[&0].controller.status().warnings;
    warnings.iter().any(|warning| warning.contains(&format!("set cluster-version {NEXT}")))
}

#[test]
fn a_cluster_is_upgraded_and_rolled_back_until_its_version_is_raised() {
    upgrade_and_roll_back(cluster(false));
}

#[test]
fn a_cluster_is_upgraded_and_rolled_back_in_place_on_its_state_directories() {
    let world = upgrade_and_roll_back(cluster(true));
    assert!(world.reached[RarePath::LaneResumed as usize] > 0);
}

fn upgrade_and_roll_back(mut world: World) -> World {
    roll_out(&mut world, CONTROLLERS.into_iter().chain(nodes()), ReleaseMix::Next);
    assert_eq!(world.map().settings.cluster_version, THIS);
    roll_out(&mut world, nodes().chain(CONTROLLERS), ReleaseMix::This);

    assert!(set_cluster_version(&mut world, NEXT).unwrap_err().contains("this controller"));
    roll_out(&mut world, CONTROLLERS.into_iter().chain(nodes().skip(1)), ReleaseMix::Next);
    assert!(set_cluster_version(&mut world, NEXT).unwrap_err().contains("upgrade every node"));
    assert!(!is_advised_to_raise(&world));
    roll_out(&mut world, nodes().take(1), ReleaseMix::Next);
    assert!(is_advised_to_raise(&world));
    assert_eq!(set_cluster_version(&mut world, NEXT), Ok(()));
    assert!(!is_advised_to_raise(&world));
    assert!(set_cluster_version(&mut world, THIS).unwrap_err().contains("cannot be lowered"));
    world.audit().unwrap();

    world.processes.releases = ReleaseMix::This;
    world.inject(Fault::Start(ActorId::Node(NodeAddress(NODES))));
    let rejection = world.run_until(world.network.now + millis(2000)).unwrap_err();
    assert!(rejection.to_string().contains("run a newer release"));
    world
}

#[test]
fn an_old_controller_stops_at_a_newer_map_whether_the_store_or_a_node_shows_it() {
    let mut world = cluster(false);
    roll_out(&mut world, CONTROLLERS.into_iter().take(1).chain(nodes()), ReleaseMix::Next);
    assert_eq!(set_cluster_version(&mut world, NEXT), Ok(()));
    let has_stopped =
        |world: &World| world.processes.controllers[&1].controller.fatal_error().is_some();
    assert!(has_stopped(&world));

    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::EmptyStore);
    restart(&mut world, CONTROLLERS[1], ReleaseMix::This);
    assert!(has_stopped(&world) && world.store.map().is_none());

    roll_out(&mut world, CONTROLLERS.into_iter().rev(), ReleaseMix::Next);
    assert_eq!(world.map().settings.cluster_version, NEXT);
}
