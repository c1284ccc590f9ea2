//! Every process loses its memory, but for one node that is cut off.

use controller::{AdminReply, AdminRequest, UnverifiedKeys};

use super::quorum::list_loss;
use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::state_dirs::Tampering;
use crate::time::millis;
use crate::world::World;

const CONTROLLER: ActorId = CONTROLLERS[0];
const PARTITION_MS: u64 = 7000;

/// Cuts the first lane's owner off, and then every other process loses its memory. If the owner `was_replaced`
/// before that, its heir has saved a later value, and the store is set back. Nothing is left that could tell
/// the two histories apart. Returns what the key reads once the loss is accepted with this `choice`.
fn outlive_every_other_node(was_replaced: bool, choice: UnverifiedKeys) -> String {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
    });
    world.stop_clients().unwrap();
    let key = world.key_at(0);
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
    let get = |world: &mut World| DirectClient::connect(world, &key).ask(world, &["GET", &key]);
    let list = list_loss(&mut world);
    assert!(list.slots.len() == 3 && list.slots.iter().all(|it| it.lane.place != 0), "{list:?}");
    assert_eq!(Vec::from_iter(list.unverified_slots.iter().map(|it| it.lane.place)), [0]);
    let (index, id) = world.admin_request(AdminRequest::AcceptLoss(list)).unwrap();
    world.wait(6000);
    let reply = &world.processes.controllers[&index].replies[&id];
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    assert!(
        get(&mut world).starts_with("-CLUSTERDOWN"),
        "the key is served with no operator's word"
    );

    world.accept_loss_with(choice).unwrap();
    world.wait(1000);
    get(&mut world)
}

#[test]
fn the_only_node_that_outlives_a_blackout_keeps_its_keys() {
    assert_eq!(outlive_every_other_node(false, UnverifiedKeys::Keep), "$3\r\nold\r\n");
}

#[test]
fn a_replaced_owner_is_not_trusted_if_the_store_and_all_other_nodes_forget_its_heir() {
    assert_eq!(outlive_every_other_node(true, UnverifiedKeys::Drop), "$-1\r\n");
}

/// The holders' successors and the spares are a last resort for the store's old version.
#[test]
fn a_restarted_spare_shows_the_latest_map_though_it_has_no_lanes() {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
        it.keeps_lanes = true;
    });
    world.stop_clients().unwrap();
    let (holders, old) = (world.holders(0..6), world.map().version());
    world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    world.wait(500);
    let latest = world.map();
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let processes = Vec::from_iter(nodes.chain([CONTROLLER]));
    processes.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    for holder in holders {
        let ActorId::Node(address) = holder else { unreachable!("a holder is a node") };
        world.inject(Fault::Tamper(address, Tampering::Remove));
    }
    world.inject(Fault::SetStoreBack(Some(old)));
    processes.iter().for_each(|&it| world.inject(Fault::Start(it)));
    world.wait(3000);
    world.accept_loss().unwrap();
    assert!(world.store.map().unwrap().descends_from(&latest), "the map has forked");
}

/// The empty nodes vote on the successor of a version that no node has received. The store then forgets that version.
fn vote_on_a_version_that_is_then_forgotten(keeps_lanes: bool) -> World {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
        it.keeps_lanes = keeps_lanes;
    });
    let (nodes, old) = (world.nodes_except(&[]), world.map().version());
    world.inject(Fault::AdminRequest(AdminRequest::Scrub));
    world.wait_until(|it| it.map().version() != old);
    world.end_all(&nodes, MachineState::PoweredOff);
    world.start_all(&nodes);
    // State directories may come back, so nobody is asked to vote until their loss is accepted.
    if keeps_lanes {
        world.wait(3000);
        let list = list_loss(&mut world);
        world.inject(Fault::AdminRequest(AdminRequest::AcceptLoss(list)));
    } else {
        world.wait_until(|it| {
            let asked = &it.processes.controllers[&0].asked_voters;
            asked.iter().any(|&node| it.processes.address_of(node).is_some())
        });
    }
    world.inject(Fault::Stall(nodes, vec![CONTROLLER], millis(100)));
    world.wait(50);
    world.inject(Fault::SetStoreBack(Some(old)));
    world.restart_all(&[CONTROLLER]);
    world
}

#[test]
fn empty_nodes_that_have_voted_on_a_forgotten_version_still_vote_on_the_one_before() {
    let mut world = vote_on_a_version_that_is_then_forgotten(false);
    world.await_recovery().unwrap();
    world.accept_loss().unwrap();
    world.assert_heals();
}

/// A restarted process cannot answer about the version before its latest vote. It must bring that later one back.
#[test]
fn empty_nodes_that_are_restarted_after_a_vote_on_a_forgotten_version_do_not_stop_the_map() {
    let mut world = vote_on_a_version_that_is_then_forgotten(true);
    world.restart_all(&world.nodes_except(&[]));
    world.wait(5000);
    assert!(world.accept_loss().is_ok(), "the loss cannot be accepted");
}

/// The heir has saved nothing, so its predecessor's lane is whole. With no quorum, neither can join to say so.
#[test]
fn a_lane_is_kept_though_its_restarted_heir_had_never_heard_of_it() {
    let mut world = cluster("3+2", 6, |it| {
        it.layout.stripes = 6;
        it.keeps_lanes = true;
    });
    world.wait(2000);
    let owner = world.holder(0);
    world.end_all(&[owner], MachineState::Stopped);
    world.wait_until(|it| it.holder(0) != owner);
    let heir = world.holder(0);
    world.end_all(&[heir], MachineState::Stopped);
    world.end_all(&world.nodes_except(&[owner, heir]), MachineState::PoweredOff);
    world.start_nodes(1.0);
    world.wait(3000);
    world.accept_loss().unwrap();
    world.assert_heals();
}

/// Every process forgets the last versions, and the cluster goes on from an earlier one. The store is then set to a
/// copy of one of the forgotten versions.
#[test]
fn a_store_that_is_set_to_an_abandoned_version_is_given_the_nodes_map() {
    let mut world = cluster("4+2", 8, |it| it.controllers = 1);
    let [root, abandoned] = [(); 2].map(|()| {
        let version = world.map().version();
        world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
        version
    });
    world.restart_all(&[world.nodes_except(&[]), vec![CONTROLLER]].concat());
    world.inject(Fault::SetStoreBack(Some(root)));
    world.await_recovery().unwrap();
    world.accept_loss().unwrap();
    world.assert_heals();

    let follows_the_nodes =
        [Fault::SetStoreBack(Some(abandoned)), Fault::EmptyStore].map(|fault| {
            world.inject(fault);
            world.restart_all(&[CONTROLLER]);
            world.wait(2000);
            world.store.map() == Some(&world.map())
        });
    assert!(follows_the_nodes[1], "emptying the store does not help");
    assert!(follows_the_nodes[0], "the controller keeps the abandoned map");
}

/// The heir never learnt of its lane, and so has saved nothing. It can show that only once it has the map, though
/// with no quorum it joins only in the change that accepts the loss.
#[test]
fn a_lane_is_kept_if_its_heir_was_restarted_before_it_knew_and_no_quorum_is_left() {
    let mut world = cluster("3+2", 8, |it| it.keeps_lanes = true);
    world.wait(2000);
    let owner = world.holder(0);
    world.inject(Fault::Pause(vec![owner], millis(2000)));
    world.wait_until(|it| it.holder(0) != owner);
    let dead = world.holders(2..5);
    world.end_all(&dead, MachineState::PoweredOff);
    world.restart_all(&[world.holder(0)]);
    world.start_all(&dead);
    world.wait(5000);
    world.accept_loss().unwrap();
}

/// The operator says truly that three processes have stopped. Their successors run, and are heard a moment later.
#[test]
fn no_lane_is_given_up_whose_node_was_started_just_before_the_request() {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
        it.keeps_lanes = true;
    });
    let ended = world.holders(0..3);
    world.end_all(&ended, MachineState::Stopped);
    world.wait(5000);
    world.cut(&ended, &[CONTROLLER], 1000);
    world.start_all(&ended);
    world.accept_loss().unwrap();
    world.assert_heals();
}

/// The revocations of the last epoch never come, so the owner can save no deletion though its parities run.
#[test]
fn an_expired_key_is_read_though_the_map_stands_in_an_epoch_that_is_never_confirmed() {
    let mut world = cluster("4+2", 7, |it| {
        it.controllers = 1;
        it.skew = millis(0);
    });
    world.stop_clients().unwrap();
    let key = world.key_at(0);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["SET", &key, "brief", "PX", "4000"]), "+OK\r\n");
    let (replaced, doomed) = (world.holder(1), world.holders(2..4));
    world.kill(&[1]);
    world.wait_until(|it| it.holder(1) != replaced);
    world.end_all(&doomed, MachineState::Stopped);
    world.wait(8000);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["GET", &key]), "$-1\r\n");
}
