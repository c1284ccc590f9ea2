//! Nodes that are restarted on their state directories.

use cluster::{LaneId, StripeId};
use controller::AdminRequest;

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scenario::Scenario;
use crate::time::millis;

#[test]
fn restarted_nodes_bring_the_map_back_to_a_store_that_was_emptied_while_all_were_down() {
    let mut world = cluster("3+2", 7, |it| it.keeps_lanes = true);
    let (before, nodes) = (world.map().cluster, (0..7).map(NodeAddress).map(ActorId::Node));
    let controllers = (0..world.scenario.controllers).map(ActorId::Controller);
    let all = Vec::from_iter(controllers.chain(nodes));
    all.iter().for_each(|&actor| world.inject(Fault::End(actor, MachineState::Stopped)));
    world.inject(Fault::EmptyStore);
    all.iter().for_each(|&actor| world.inject(Fault::Start(actor)));
    world.wait(5000);
    assert_eq!(world.map().cluster, before);
    assert!(!world.map().stripes[0].halted);
    world.audit().unwrap();
}

/// The votes remember only the last change, so the others must come from the files.
#[test]
fn nodes_that_have_saved_only_the_changes_of_a_large_map_restore_them_to_the_store() {
    let mut world = cluster("3+2", 5, |it| {
        it.keeps_lanes = true;
        it.controllers = 1;
        it.layout.stripes = 32;
    });
    let earlier = world.map().version();
    for _ in 0..3 {
        world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    }
    let later = world.map().version();
    world.wait(300);
    assert!((0..5).all(|node| world.processes.state_dirs.has_map_changes(NodeAddress(node))));

    let everyone = [world.nodes_except(&[]), vec![ActorId::Controller(0)]].concat();
    world.end_all(&everyone, MachineState::Stopped);
    world.inject(Fault::SetStoreBack(Some(earlier)));
    world.start_all(&everyone);
    world.wait(3000);
    assert!(world.store.map().unwrap().history.includes(later));
    world.assert_has_healed();
}

/// Only the nodes' votes then remember the last version.
#[test]
fn nodes_that_have_lost_their_maps_resume_on_the_version_that_the_store_has_forgotten() {
    for is_store_set_back in [false, true] {
        let mut world = cluster("3+2", 5, |it| {
            it.keeps_lanes = true;
            it.controllers = 1;
        });
        let earlier = world.map().version();
        world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
        let (later, origin) = (world.map().version(), world.map().history.first());
        world.wait(300);
        let everyone = [world.nodes_except(&[]), vec![ActorId::Controller(0)]].concat();
        world.end_all(&everyone, MachineState::Stopped);
        (0..5).for_each(|node| world.processes.state_dirs.remove_map(NodeAddress(node)));
        if is_store_set_back {
            world.inject(Fault::SetStoreBack(Some(earlier)));
        }
        world.start_all(&everyone);
        world.wait(3000);
        assert!(world.store.map().unwrap().history.includes(later));
        world.assert_has_healed();
        assert!(world.map().stripes[0].placed().all(|(_, it)| it.origin == origin), "a rebuild");
    }
}

#[test]
fn nodes_that_have_lost_their_maps_do_not_wait_for_a_dead_host() {
    let adjust = |it: &mut Scenario| {
        it.keeps_lanes = true;
        it.controllers = 1;
        it.layout.stripes = 8;
    };
    let mut world = cluster("4+2", 8, adjust);
    let dead = world.holder(0);
    let actors = || (0..8).map(NodeAddress).map(ActorId::Node).chain([ActorId::Controller(0)]);
    world.inject(Fault::End(dead, MachineState::PoweredOff));
    let living = || actors().filter(|&actor| actor != dead);
    living().for_each(|actor| world.inject(Fault::End(actor, MachineState::Stopped)));
    (0..8).for_each(|node| world.processes.state_dirs.remove_map(NodeAddress(node)));
    living().for_each(|actor| world.inject(Fault::Start(actor)));
    world.await_recovery().unwrap();
    assert!(!world.map().stripes[0].halted);
    world.audit().unwrap();
}

#[test]
fn each_holder_in_turn_is_stopped_and_resumes_with_no_rebuild_and_no_uncertain_write() {
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.controllers = 1;
        it.network.latency = millis(1);
        it.store_latency = millis(1);
    });
    world.set_load_level(LoadLevel::Steady);
    for place in 0..5 {
        let actor @ ActorId::Node(address) = world.holder(place) else { unreachable!() };
        world.inject(Fault::LoadBurst(millis(40)));
        world.wait(20);
        world.inject(Fault::StopForRestart(address));
        world.inject(Fault::Start(actor));
        for _ in 0..200 {
            world.wait(5);
            assert!(world.map().stripes[0].placed().all(|(_, holder)| holder.whole));
        }
        world.await_recovery().unwrap();
        assert_eq!(world.holder(place), actor);
    }
    assert_eq!(world.reached[probes::RarePath::WriteUncertain as usize], 0);
    world.audit().unwrap();
}

#[test]
fn files_that_are_overwritten_with_their_own_bytes_are_no_failure() {
    let mut world = cluster("3+2", 5, |it| it.keeps_lanes = true);
    let ActorId::Node(owner) = world.holder(0) else { unreachable!("a holder is a node") };
    world.kill(&[0]);
    world.inject(Fault::Tamper(owner, crate::state_dirs::Tampering::OverwriteLanesWithCopy));
    let lane = LaneId { stripe: StripeId(0), place: 0 };
    assert_eq!(world.processes.failures.machines(lane), Some(vec![owner]));
    let origin = world.map().owner(lane).origin;
    world.inject(Fault::Start(ActorId::Node(owner)));
    world.audit().unwrap();
    assert_eq!(world.map().owner(lane).origin, origin, "the lane has been rebuilt");
}

/// Peers relay the old process's last heartbeats, which reach the controller seconds after its successor has called.
#[test]
fn late_heartbeats_of_an_ended_process_do_not_make_its_successor_a_duplicate() {
    for cut_ms in (2500..3000).step_by(100) {
        let mut world = cluster("4+2", 7, |it| it.controllers = 1);
        world.wait(2000);
        let (node, controller) = (world.holders([0]), vec![ActorId::Controller(0)]);
        world.inject(Fault::FreezeStore(millis(7000)));
        world.cut(&node, &controller, cut_ms + 310);
        world.wait(cut_ms);
        world.inject(Fault::Stall(world.nodes_except(&node), controller.clone(), millis(3300)));
        world.wait(300);
        world.inject(Fault::Reset(node[0], controller[0]));
        world.restart_all(&node);
        world.wait(7000);
        world.assert_has_healed();
    }
}

/// The node reads only a part of the pipeline while its first request waits.
#[test]
fn a_long_pipeline_waits_only_once_for_the_map_of_a_restarted_node() {
    let mut world = cluster("3+2", 5, |it| it.network.buffer_bytes = 2 << 20);
    world.stop_clients().unwrap();
    let (key, node) = (world.key_at(0), world.holder(0));
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.restart_all(&[node]);
    let client = DirectClient::connect_to(&mut world, node);
    let set = vec!["SET".to_owned(), key, "v".repeat(1000)];
    let took = client.exchange(&mut world, std::iter::repeat_n(set, 1000), "-CLUSTERDOWN", 1000);
    assert!(took < millis(2000), "{took:?}");
}
