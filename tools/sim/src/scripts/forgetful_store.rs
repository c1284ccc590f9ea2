//! The store forgets a change of the map that has won its vote, and that only a few nodes have heard of.

use cluster::{LaneId, MapVersion, StripeId};
use controller::AdminRequest;
use status::{ClusterStatus, Health, NodeStatus};

use super::contested_key::ContestedKey;
use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::process::BackupProfile;
use crate::time::millis;
use crate::world::World;

const CONTROLLER: ActorId = CONTROLLERS[0];

/// Lets the map that has just been stored reach only the `few`, and cuts those off for `apart_ms`. The store is
/// set back to the version `before` that map, and the only controller is restarted.
fn tell_few_and_forget(world: &mut World, few: &[ActorId], before: MapVersion, apart_ms: u64) {
    let (many, lost) = (world.nodes_except(few), world.map().version());
    world.cut(few, &many, apart_ms);
    world.inject(Fault::Stall(vec![CONTROLLER], many.clone(), millis(200)));
    world.wait(190);
    for (address, node) in world.processes.living() {
        let has_map = node.map().unwrap().history.includes(lost);
        assert_eq!(has_map, few.contains(&ActorId::Node(address)), "{address:?}");
    }
    many.iter().for_each(|&node| world.inject(Fault::Reset(node, CONTROLLER)));
    world.inject(Fault::End(CONTROLLER, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.cut(few, &[CONTROLLER], apart_ms - 190);
    world.inject(Fault::Start(CONTROLLER));
}

/// The first owner dies. Only another owner and one parity learn of its heir. The `later_deaths` follow while
/// those two are cut off.
fn forget_an_heir(code: &str, hosts: usize, later_deaths: &[u8]) {
    let mut world = cluster(code, hosts, |it| it.controllers = 1);
    let (before, owner) = (world.map(), world.holder(0));
    let few = world.holders([1, before.code.k]);
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != owner);
    tell_few_and_forget(&mut world, &few, before.version(), 3000);
    world.wait(700);
    world.kill(later_deaths);
    world.wait(2000);
    assert!(!world.saves_a_write(), "a write is saved with under k holders");
    world.assert_heals();
}

#[test]
fn a_stripe_resumes_though_the_store_forgets_the_heir_of_a_dead_owner() {
    forget_an_heir("3+2", 9, &[]);
}

#[test]
fn a_stripe_resumes_though_the_store_forgets_an_heir_and_then_a_parity_dies() {
    forget_an_heir("4+3", 10, &[5]);
}

/// One controller replaces a cut-off owner. The store is set back before the other controller has
/// read that change, and that controller then hears only the old owner.
fn assert_no_stale_read_after_a_setback(confirm_reads: bool) {
    let mut world = cluster("3+2", 8, |it| it.confirm_reads = confirm_reads);
    let key = ContestedKey::new(&mut world, 0);
    let (before, owner) = (world.map().version(), world.holder(0));
    let [informed, deceived] = CONTROLLERS;
    let rest = [world.nodes_except(&[owner]), vec![informed]].concat();
    world.inject(Fault::FocusLoad(LaneId { stripe: StripeId(0), place: 0 }));
    world.set_load_level(LoadLevel::Steady);
    world.cut(&[owner], &rest, 7000);
    world.wait(200);
    world.cut(&[deceived], &rest, 7000);
    world.inject(Fault::Pause(vec![deceived], millis(850)));
    world.wait(800);
    let heir = world.holder(0);
    assert_ne!(heir, owner);

    world.inject(Fault::End(informed, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.inject(Fault::LoadBurst(millis(4000)));
    world.wait(4500);
    world.set_load_level(LoadLevel::Trickle);
    assert_eq!(world.judge_split(key), Some(heir));
}

#[test]
fn a_cut_off_owner_gives_no_stale_read_after_the_store_is_restored() {
    assert_no_stale_read_after_a_setback(false);
}

#[test]
fn a_cut_off_owner_that_confirms_reads_gives_no_stale_one_after_the_store_is_restored() {
    assert_no_stale_read_after_a_setback(true);
}

/// Only the stripe's other holders learn that its first owner has been replaced. The store then forgets that, and the
/// controller hears the old owner and most of the nodes.
#[test]
fn a_replaced_owner_does_not_displace_its_successors_backup_though_the_store_forgets() {
    let profile =
        BackupProfile { retention: millis(4000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = cluster("4+2", 15, |it| {
        it.controllers = 1;
        it.backup = Some(profile);
    });
    world.wait(500);
    let (before, owner) = (world.map().version(), world.holder(0));
    replace_under_load(&mut world, &[0], 0, 0);
    let (few, map) = (world.holders(0..6), world.map());
    tell_few_and_forget(&mut world, &few, before, 9000);
    world.inject(Fault::AdminRequest(AdminRequest::Scrub));
    world.wait(3000);
    assert_ne!(world.holder(0), owner);
    let range = map.slots.iter().find(|range| range.lane.place == 0).unwrap();
    let catalog = backup::Catalog::read(&world.backup_store.objects, map.cluster).unwrap();
    let chosen = catalog.choose(None).into_iter().find(|it| it.slots.first == range.first.0);
    assert_eq!(chosen.unwrap().checkpoint.unwrap().0.log.node, map.owner(range.lane).node);
}

/// Cuts the holders of some `places` off for a second, with writes to the lane at `busy_place` on their way to
/// them. Returns just as the store has replaced them all.
fn replace_under_load(world: &mut World, places: &[u8], busy_place: u8, load_ms: u64) {
    let cut_off = world.holders(places.iter().copied());
    let others = [world.nodes_except(&cut_off), vec![CONTROLLER]].concat();
    world.inject(Fault::FocusLoad(LaneId { stripe: StripeId(0), place: busy_place }));
    world.set_load_level(LoadLevel::Steady);
    world.inject(Fault::LoadBurst(millis(200)));
    world.wait(load_ms);
    world.cut(&cut_off, &others, 1000);
    world.wait_until(|it| places.iter().all(|&place| !cut_off.contains(&it.holder(place))));
}

/// Only the first owner, the other parity and the heir hear that a parity has been replaced. They all die, and the
/// store forgets the change.
#[test]
fn a_write_is_not_acknowledged_on_the_strength_of_an_epoch_that_few_holders_know() {
    let mut world = cluster("4+2", 7, |it| it.controllers = 1);
    let (before, uninformed) = (world.map().version(), world.holders(1..5));
    let informed = [world.nodes_except(&uninformed), vec![CONTROLLER]].concat();
    replace_under_load(&mut world, &[4], 0, 0);
    world.inject(Fault::Stall(informed.clone(), uninformed.clone(), millis(600)));
    assert!(!world.saves_a_write());

    for &actor in &informed {
        uninformed.iter().for_each(|&other| world.inject(Fault::Reset(actor, other)));
    }
    world.restart_all(&informed);
    world.inject(Fault::SetStoreBack(Some(before)));
    world.wait(3000);
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.assert_linearizable();
}

/// Only the second owner hears that the first parity and another holder have been replaced. The store forgets
/// that, and the first owner dies.
fn assert_survives_replaced_holders(other_place: u8, load_ms: u64, apart_ms: u64) {
    let mut world = cluster("4+2", 12, |it| it.controllers = 1);
    let before = world.map().version();
    replace_under_load(&mut world, &[4, other_place], 1, load_ms);
    let informed = world.holders([1, 4, other_place]);
    let first_owner = world.holder(0);
    tell_few_and_forget(&mut world, &informed, before, apart_ms + 300);
    world.wait(100);
    world.inject(Fault::End(first_owner, MachineState::Stopped));
    world.wait(3000);
    world.assert_heals();
}

#[test]
fn an_owner_may_die_after_the_store_forgets_that_both_parities_were_replaced() {
    for apart_ms in [100, 300, 400, 1000] {
        assert_survives_replaced_holders(5, 50, apart_ms);
    }
}

#[test]
fn an_owner_may_die_after_the_store_forgets_that_a_parity_and_an_owner_were_replaced() {
    for load_ms in [5, 10, 20, 30, 50, 80, 120] {
        assert_survives_replaced_holders(2, load_ms, 350);
    }
}

/// Only the lane's old holder and two others learn that its move has ended. Those two then die.
#[test]
fn a_move_whose_end_the_store_forgets_costs_no_place() {
    for (place, dead) in [(0, [4, 5]), (0, [1, 2]), (4, [0, 5]), (4, [0, 1])] {
        let mut world = cluster("4+2", 7, |it| {
            it.controllers = 1;
            it.store_latency = millis(5);
        });
        let (former, doomed) = (world.holder(place), world.holders(dead));
        let before = world.end_a_move(place);
        tell_few_and_forget(&mut world, &[former, doomed[0], doomed[1]], before, 3000);
        world.wait(2500);
        world.end_all(&doomed, MachineState::PoweredOff);
        world.wait(4000);
        assert!(!world.map().stripes[0].halted);
        world.assert_heals();
    }
}

/// Only two owners and a parity's copy learn that the move has ended, and they are a quorum for a lease.
/// The other nodes are a majority, and have k of the old holders.
#[test]
fn a_move_that_the_store_forgets_gives_no_stale_read() {
    let mut world = cluster("3+2", 9, |it| {
        it.controllers = 1;
        it.store_latency = millis(5);
    });
    let key = ContestedKey::new(&mut world, 0);
    let before = world.end_a_move(3);
    let few = world.holders([0, 1, 3]);
    tell_few_and_forget(&mut world, &few, before, 4000);
    world.wait(2000);
    world.judge_split(key);
}

/// The same, but the controller still hears the others, and tries to replace the second parity too.
#[test]
fn a_move_and_a_replacement_that_the_store_forgets_give_no_stale_read() {
    let mut world = cluster("3+2", 9, |it| it.store_latency = millis(5));
    let ([first, second], key) = (CONTROLLERS, ContestedKey::new(&mut world, 0));
    world.inject(Fault::End(second, MachineState::Stopped));
    world.wait(2000);
    let before = world.end_a_move(3);
    let few = world.holders([0, 1, 3]);
    let many = world.nodes_except(&few);
    world.cut(&few, &many, 6000);
    world.inject(Fault::Stall(vec![first], many, millis(6000)));
    let ActorId::Node(parity) = world.holder(4) else { unreachable!() };
    world.inject(Fault::Suspect(parity, millis(400)));
    world.wait(400);

    world.inject(Fault::End(first, MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.inject(Fault::Stall(few, vec![second], millis(5600)));
    world.inject(Fault::Start(second));
    world.wait(3000);
    world.judge_split(key);
}

/// Lets the only controller see the change that has just been stored, and tell no node of it.
fn tell_only_the_controller(world: &mut World) {
    world.cut(&[CONTROLLER], &world.nodes_except(&[]), 50);
    world.wait(5);
    world.nodes_except(&[]).into_iter().for_each(|it| world.inject(Fault::Reset(it, CONTROLLER)));
}

/// The controller dies, the store is set back to the version `before`, and m holders die with the `former` ones.
fn forget_and_lose_m_more(world: &mut World, before: MapVersion, former: &[ActorId]) {
    world.end_all(&[CONTROLLER], MachineState::PoweredOff);
    world.inject(Fault::SetStoreBack(Some(before)));
    world.end_all(former, MachineState::Stopped);
    world.kill(&[1, 2]);
    world.wait(300);
    for (address, node) in world.processes.living() {
        assert_eq!(node.map().unwrap().version(), before, "{address:?}");
    }
}

fn assert_next_controller_heals(mut world: World) {
    world.start_all(&[CONTROLLER]);
    world.wait(10_000);
    world.assert_heals();
}

/// The only version that is left gives a vote to the former holder of a lane that has just been moved.
fn forget_the_end_of_a_move() -> World {
    let mut world = cluster("3+2", 8, |it| it.controllers = 1);
    let former = world.holder(0);
    let before = world.end_a_move(0);
    tell_only_the_controller(&mut world);
    forget_and_lose_m_more(&mut world, before, &[former]);
    world
}

/// The only version that is left gives a vote to the first dead node, and the two voters that are left cannot show that
/// its successor has won (`journal/922`).
fn forget_the_end_of_a_rebuild(is_by_author: bool) -> World {
    let mut world = cluster("3+2", 8, |it| it.controllers = 1);
    let first = world.holder(0);
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != first);
    let before = world.map().version();
    if !is_by_author {
        world.restart_all(&[CONTROLLER]);
    }
    world.wait_until(|it| it.map().stripes[0].layers.is_empty());
    tell_only_the_controller(&mut world);
    forget_and_lose_m_more(&mut world, before, &[]);
    world
}

#[test]
fn m_more_nodes_may_die_after_the_store_forgets_the_end_of_a_move() {
    assert_next_controller_heals(forget_the_end_of_a_move());
}

#[test]
fn m_more_nodes_may_die_after_the_store_forgets_the_end_of_a_rebuild() {
    assert_next_controller_heals(forget_the_end_of_a_rebuild(true));
}

#[test]
fn a_forgotten_change_is_found_though_it_won_in_a_later_ballot() {
    assert_next_controller_heals(forget_the_end_of_a_rebuild(false));
}

/// At the first moment at which the status `is_done`, the controller dies with its record and its messages in flight.
/// The store is set back to the version `before`, and m holders die with the `former` ones.
fn strike_once_done(
    mut world: World,
    before: MapVersion,
    former: &[ActorId],
    is_done: fn(&ClusterStatus) -> bool,
) {
    world.wait_until(|it| is_done(&it.processes.controllers[&0].controller.status()));
    world.nodes_except(&[]).into_iter().for_each(|it| world.inject(Fault::Reset(it, CONTROLLER)));
    world.end_all(&[CONTROLLER], MachineState::PoweredOff);
    world.processes.forget_cluster(&mut world.network);
    world.inject(Fault::SetStoreBack(Some(before)));
    world.end_all(former, MachineState::Stopped);
    world.kill(&[1, 2]);
    assert_next_controller_heals(world);
}

#[test]
fn once_a_node_is_called_drained_m_more_may_die_though_store_and_controller_forget_it() {
    let mut world = cluster("3+2", 8, |it| it.controllers = 1);
    let former = world.holder(0);
    let before = world.end_a_move(0);
    strike_once_done(world, before, &[former], |it| it.nodes.iter().any(NodeStatus::is_drained));
}

#[test]
fn once_a_cluster_is_called_protected_m_more_may_die_though_store_and_controller_forget_it() {
    let mut world = cluster("3+2", 8, |it| it.controllers = 1);
    let first = world.holder(0);
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != first);
    let before = world.map().version();
    world.wait_until(|it| it.map().stripes[0].layers.is_empty());
    strike_once_done(world, before, &[], |it| it.health == Health::Protected || it.slack == 2);
}
