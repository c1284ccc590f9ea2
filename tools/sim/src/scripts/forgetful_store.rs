//! The store forgets a change of the map that only a few nodes have heard of.

use cluster::{LaneId, StripeId};
use controller::AdminRequest;

use super::cluster;
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// The first owner dies. Only the other owner and one parity learn of its successor before the
/// store loses that change, and they are cut off for three seconds.
fn forked(m: u8) -> World {
    let mut world = cluster("4+2", 8, |scenario| {
        scenario.controllers = 1;
        scenario.layout.code.m = m;
    });
    let (controller, backup) = (ActorId::Controller(0), world.map().version());
    let few = vec![world.holder(1), world.holder(2)];
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let many: Vec<ActorId> =
        nodes.filter(|it| !few.contains(it) && *it != world.holder(0)).collect();
    world.inject(Fault::Stall(few.clone(), many.clone(), millis(3000)));
    world.inject(Fault::Stall(vec![controller], many.clone(), millis(200)));
    many.iter().for_each(|&node| world.inject(Fault::Reset(node, controller)));
    world.kill(&[0]);
    world.wait(200);
    assert!(!world.map().stripes[0].places[0].unwrap().whole);

    world.inject(Fault::End(controller, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(backup)));
    world.inject(Fault::Stall(few, vec![controller], millis(2800)));
    world.inject(Fault::Start(controller));
    world
}

fn assert_resumes(mut world: World) {
    assert!(world.map().stripes[0].halted);
    world.await_recovery().unwrap();
    assert!(!world.map().stripes[0].halted);
    world.audit().unwrap();
}

#[test]
fn timelines_merge_though_one_has_halted_with_a_dead_owner() {
    let mut world = forked(2);
    world.wait(2700);
    assert_resumes(world);
}

#[test]
fn timelines_merge_though_one_has_halted_with_an_owner_of_its_own() {
    let mut world = forked(3);
    let first_heir = world.map().stripes[0].places[0];
    let mut waited_ms = 0;
    while world.map().stripes[0].places[0].is_some_and(|it| it.whole || Some(it) == first_heir) {
        world.wait(10);
        waited_ms += 10;
        assert!(waited_ms < 1500, "the second timeline never got an owner of its own");
    }
    world.kill(&[3]);
    world.wait(2700 - waited_ms);
    assert_resumes(world);
}

/// One controller replaces a cut-off owner. The store is set back before the other controller has
/// read that change, and that controller then hears only the old owner.
fn assert_no_stale_read_after_a_setback(confirm_reads: bool) {
    let mut world = cluster("3+2", 8, |it| {
        it.controllers = 2;
        it.confirm_reads = confirm_reads;
    });
    let (backup, owner) = (world.map().version(), world.holder(0));
    let [informed, deceived] = [0, 1].map(ActorId::Controller);
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let rest: Vec<ActorId> = nodes.filter(|it| *it != owner).chain([informed]).collect();
    let sever = |world: &mut World, one: ActorId, others: &[ActorId]| {
        world.inject(Fault::Stall(vec![one], others.to_vec(), millis(6000)));
        world.inject(Fault::Stall(others.to_vec(), vec![one], millis(6000)));
    };
    world.inject(Fault::FocusLoad(LaneId { stripe: StripeId(0), place: 0 }));
    world.set_load_level(LoadLevel::Steady);
    sever(&mut world, owner, &rest);
    world.wait(200);
    sever(&mut world, deceived, &rest);
    world.inject(Fault::Pause(vec![deceived], millis(850)));
    world.wait(800);
    assert_ne!(world.holder(0), owner);

    world.inject(Fault::End(informed, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(backup)));
    world.inject(Fault::LoadBurst(millis(4000)));
    world.wait(4500);
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn a_cut_off_owner_gives_no_stale_read_after_the_store_is_restored() {
    assert_no_stale_read_after_a_setback(false);
}

#[test]
fn a_cut_off_owner_that_confirms_reads_gives_no_stale_one_after_the_store_is_restored() {
    assert_no_stale_read_after_a_setback(true);
}

/// A parity is cut off with writes on their way to it. Only the first owner, the other parity and the
/// spares hear that it has been replaced. They all die, and the store forgets the change.
#[test]
fn a_write_is_not_acknowledged_on_the_strength_of_an_epoch_that_few_holders_know() {
    let mut world = cluster("4+2", 7, |it| {
        it.controllers = 1;
    });
    let (backup, controller) = (world.map().version(), ActorId::Controller(0));
    let (cut_off, uninformed) = (world.holder(4), [1, 2, 3, 4].map(|it| world.holder(it)).to_vec());
    let nodes: Vec<ActorId> = world.scenario.layout.initial_nodes().map(ActorId::Node).collect();
    let informed: Vec<ActorId> =
        nodes.iter().copied().filter(|it| !uninformed.contains(it)).collect();
    let everyone = [nodes, vec![controller]].concat();
    world.inject(Fault::FocusLoad(LaneId { stripe: StripeId(0), place: 0 }));
    world.set_load_level(LoadLevel::Steady);
    world.inject(Fault::LoadBurst(millis(200)));
    world.inject(Fault::Stall(vec![cut_off], everyone.clone(), millis(1000)));
    world.inject(Fault::Stall(everyone, vec![cut_off], millis(1000)));
    world.wait(400);
    world.inject(Fault::Stall(
        [informed.clone(), vec![controller]].concat(),
        uninformed.clone(),
        millis(600),
    ));
    world.wait(400);
    assert_ne!(world.holder(4), cut_off);

    for &actor in informed.iter().chain([&controller]) {
        uninformed.iter().for_each(|&other| world.inject(Fault::Reset(actor, other)));
        world.inject(Fault::End(actor, MachineState::Stopped));
    }
    world.inject(Fault::SetStoreBack(Some(backup)));
    informed.iter().chain([&controller]).for_each(|&actor| world.inject(Fault::Start(actor)));
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

/// The first parity and another holder are cut off with writes on their way to them. Only the second owner and
/// the heirs hear that they have been replaced. The store forgets that, and the first owner dies.
fn assert_survives_replaced_holders(other_place: u8, load_ms: u64, apart_ms: u64) {
    let mut world = cluster("4+2", 12, |it| {
        it.controllers = 1;
    });
    let (backup, controller, b) = (world.map().version(), ActorId::Controller(0), world.holder(1));
    let replaced = vec![world.holder(4), world.holder(other_place)];
    let uninformed = [0, 2, 3, 4, 5].map(|it| world.holder(it)).to_vec();
    let nodes: Vec<ActorId> = world.scenario.layout.initial_nodes().map(ActorId::Node).collect();
    let rest = Vec::from_iter(nodes.iter().copied().filter(|it| !uninformed.contains(it)));
    let everyone = [nodes.clone(), vec![controller]].concat();
    world.inject(Fault::FocusLoad(LaneId { stripe: StripeId(0), place: 1 }));
    world.set_load_level(LoadLevel::Steady);
    world.inject(Fault::LoadBurst(millis(200)));
    world.wait(load_ms);
    world.inject(Fault::Stall(replaced.clone(), everyone.clone(), millis(400)));
    world.inject(Fault::Stall(everyone.clone(), replaced.clone(), millis(400)));
    world.wait(390);
    let mut after = 0;
    for _ in 0..400 {
        let others = Vec::from_iter(nodes.iter().copied().filter(|&it| it != b));
        world.inject(Fault::Stall(replaced.clone(), everyone.clone(), millis(20)));
        world.inject(Fault::Stall(everyone.clone(), replaced.clone(), millis(20)));
        world.inject(Fault::Stall(vec![controller], others, millis(20)));
        world.inject(Fault::Stall(rest.clone(), uninformed.clone(), millis(20)));
        world.wait(10);
        after += usize::from(
            !replaced.contains(&world.holder(4)) && !replaced.contains(&world.holder(other_place)),
        );
        if after == 8 {
            break;
        }
    }
    assert_eq!(after, 8);
    let informed = vec![b, world.holder(4), world.holder(other_place)];
    let loyal = Vec::from_iter(nodes.iter().copied().filter(|it| !informed.contains(it)));
    nodes.iter().for_each(|&it| world.inject(Fault::Reset(controller, it)));
    world.inject(Fault::End(controller, MachineState::Stopped));
    world.inject(Fault::Stall(vec![controller], nodes.clone(), millis(900)));
    world.inject(Fault::Stall(
        informed.clone(),
        [loyal.clone(), vec![controller]].concat(),
        millis(apart_ms + 1100),
    ));
    if other_place != 5 {
        world.inject(Fault::Stall(vec![b], vec![uninformed[3]], millis(apart_ms + 1250)));
    }
    world.wait(1000);
    world.inject(Fault::SetStoreBack(Some(backup)));
    world.inject(Fault::Start(controller));
    world.wait(100);
    world.inject(Fault::End(uninformed[0], MachineState::Stopped));
    world.wait(15_000);
    assert!(!world.map().stripes[0].halted);
    let refusals = world.reached[probes::RarePath::OldPagesRefused as usize];
    assert!(other_place == 5 || refusals == 0, "a loyal node was found too old");
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn a_parity_that_a_lost_timeline_wrote_past_is_not_taken_for_whole() {
    for apart_ms in [100, 300, 400, 1000] {
        assert_survives_replaced_holders(5, 50, apart_ms);
    }
}

#[test]
fn a_stable_mark_may_pass_one_parity_of_a_lost_timeline_while_the_other_is_loyal() {
    for load_ms in [5, 10, 20, 30, 50, 80, 120] {
        assert_survives_replaced_holders(2, load_ms, 350);
    }
}

/// The lane at `place` is being moved when the cluster is split. The side with its old holder switches to
/// the copy. The store forgets that, and the side with the copy halts, which cancels the move. Then two
/// holders die.
fn assert_a_forked_move_costs_no_place(place: u8, dead: [u8; 2]) {
    let mut world = cluster("4+2", 7, |it| {
        it.controllers = 1;
        it.store_latency = millis(5);
    });
    let (controller, old) = (ActorId::Controller(0), world.holder(place));
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let doomed = dead.map(|place| world.holder(place));
    let few = [old, doomed[0], doomed[1]].to_vec();
    let many = Vec::from_iter(nodes.iter().copied().filter(|it| !few.contains(it)));
    let address = old.address(crate::actor::PortKind::Client);
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    let mut before = world.map();
    while world.holder(place) == old {
        before = world.map();
        world.run_until(world.network.now + std::time::Duration::from_micros(10)).unwrap();
    }
    assert!(before.stripes[0].incoming.is_some());
    world.inject(Fault::Stall(few.clone(), many.clone(), millis(3000)));
    world.inject(Fault::Stall(many.clone(), few.clone(), millis(3000)));
    world.inject(Fault::Stall(vec![controller], many.clone(), millis(200)));
    many.iter().for_each(|&node| world.inject(Fault::Reset(node, controller)));
    world.wait(190);

    world.inject(Fault::End(controller, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Stall(few, vec![controller], millis(2800)));
    world.inject(Fault::Start(controller));
    world.wait(2500);
    assert!(world.map().stripes[0].halted && world.holder(place) == old);
    doomed.into_iter().for_each(|it| world.inject(Fault::End(it, MachineState::PoweredOff)));
    world.wait(4000);
    assert!(!world.map().stripes[0].halted);
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn a_move_that_only_one_timeline_has_finished_costs_no_place() {
    for (place, dead) in [(0, [4, 5]), (0, [1, 2]), (4, [0, 5]), (4, [0, 1])] {
        assert_a_forked_move_costs_no_place(place, dead);
    }
}

/// Only the owners and a parity's copy learn that the move has ended, and they are a quorum for a lease.
/// The store forgets it. The other nodes are a majority, and have both the old parities.
#[test]
fn a_move_that_the_store_forgets_gives_a_narrow_code_no_stale_read() {
    let mut world = cluster("3+2", 8, |it| {
        it.controllers = 1;
        it.store_latency = millis(5);
    });
    let (controller, owner, old) = (ActorId::Controller(0), world.holder(0), world.holder(2));
    let address = old.address(crate::actor::PortKind::Client);
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    let mut before = world.map();
    while world.holder(2) == old {
        before = world.map();
        world.run_until(world.network.now + std::time::Duration::from_micros(10)).unwrap();
    }
    let few = vec![owner, world.holder(1), world.holder(2)];
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let many = Vec::from_iter(nodes.filter(|it| !few.contains(it)));
    world.inject(Fault::Stall(few.clone(), many.clone(), millis(4000)));
    world.inject(Fault::Stall(many.clone(), few.clone(), millis(4000)));
    world.inject(Fault::Stall(vec![controller], many.clone(), millis(100)));
    many.iter().for_each(|&node| world.inject(Fault::Reset(node, controller)));
    world.wait(90);

    world.inject(Fault::End(controller, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Stall(few, vec![controller], millis(3900)));
    world.inject(Fault::Start(controller));
    let is_first = |key: &String| before.lane_of(commands::slot_of(key.as_bytes())).place == 0;
    let key = (0..).map(|it| format!("key{it}")).find(is_first).unwrap();
    let near = DirectClient::connect(&mut world, &key);
    world.wait(2000);
    assert_ne!(world.holder(0), owner);
    let far = DirectClient::connect(&mut world, &key);
    assert_eq!(far.ask(&mut world, &["SET", &key, "new"]), "+OK\r\n");
    assert_ne!(near.ask(&mut world, &["GET", &key]), "$-1\r\n", "a stale read");
}

/// The same, but the controller still hears the others, and replaces the second parity too.
#[test]
fn a_narrow_code_gives_no_stale_read_if_the_store_forgets_a_move_and_a_replacement() {
    let mut world = cluster("3+2", 8, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
    });
    let ([first, second], [owner, old, parity]) =
        ([0, 1].map(ActorId::Controller), [0, 2, 3].map(|place| world.holder(place)));
    world.inject(Fault::End(second, MachineState::Stopped));
    world.wait(2000);
    let address = old.address(crate::actor::PortKind::Client);
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    let mut before = world.map();
    while world.holder(2) == old {
        before = world.map();
        world.run_until(world.network.now + std::time::Duration::from_micros(10)).unwrap();
    }
    let few = vec![owner, world.holder(1), world.holder(2)];
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let many = Vec::from_iter(nodes.filter(|it| !few.contains(it)));
    world.inject(Fault::Stall([&few[..], &[first]].concat(), many.clone(), millis(6000)));
    world.inject(Fault::Stall(many, few.clone(), millis(6000)));
    let ActorId::Node(address) = parity else { unreachable!() };
    world.inject(Fault::Suspect(address, millis(400)));
    world.wait(400);
    assert_ne!(world.holder(3), parity);

    world.inject(Fault::End(first, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Stall(few, vec![second], millis(5600)));
    world.inject(Fault::Start(second));
    let is_first = |key: &String| before.lane_of(commands::slot_of(key.as_bytes())).place == 0;
    let key = (0..).map(|it| format!("key{it}")).find(is_first).unwrap();
    let near = DirectClient::connect(&mut world, &key);
    world.wait(3000);
    assert_ne!(world.holder(0), owner);
    let far = DirectClient::connect(&mut world, &key);
    assert_eq!(far.ask(&mut world, &["SET", &key, "new"]), "+OK\r\n");
    assert_ne!(near.ask(&mut world, &["GET", &key]), "$-1\r\n", "a stale read");
}
