//! Two controllers in turn each try to replace the holders that the other hears, and the store is set back between
//! them. Then the two other holders of the 4+2 stripe end.

use controller::AdminRequest;

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// The places whose holders hear the first controller, those that it replaces, and those that end.
type Sides = [[u8; 2]; 3];

const LAYOUTS: [Sides; 3] =
    [[[0, 1], [2, 3], [4, 5]], [[2, 4], [3, 5], [0, 1]], [[0, 4], [2, 3], [1, 5]]];
const PARTITION_MS: u64 = 7000;

#[derive(Clone, Copy)]
struct History {
    sides: Sides,
    /// Whether the two holders that end have heard from the second controller.
    do_doomed_hear: bool,
    /// Whether the store is set back once more, to the first controller's map.
    is_set_back_twice: bool,
}

fn histories(do_doomed_hear: bool) -> impl Iterator<Item = History> {
    LAYOUTS.into_iter().flat_map(move |sides| {
        [false, true].map(|is_set_back_twice| History { sides, do_doomed_hear, is_set_back_twice })
    })
}

/// Plays a history until the partition heals. Returns the two holders that have ended too, which have only
/// stopped if nodes keep their lanes.
fn play(history: History, keeps_lanes: bool) -> (World, Vec<ActorId>) {
    let [second_controller, first_controller] = CONTROLLERS;
    let mut world = cluster("4+2", 12, |it| {
        it.keeps_lanes = keeps_lanes;
        it.network.latency = millis(1);
    });
    DirectClient::fill_every_lane(&mut world, 600, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world.inject(Fault::End(second_controller, MachineState::Stopped));
    world.wait(1500);
    let [informed, replaced, doomed] = history.sides.map(|places| world.holders(places));
    let rest = world.nodes_except(&informed);
    let (root, heals_at) = (world.map().version(), world.network.now + millis(PARTITION_MS));

    world.cut(&informed, &[&rest[..], &[second_controller]].concat(), PARTITION_MS);
    for &holder in &replaced {
        let ActorId::Node(address) = holder else { unreachable!() };
        world.inject(Fault::Suspect(address, millis(200)));
    }
    world.wait_until(|it| it.holders(history.sides[1]) != replaced);
    world.inject(Fault::Stall(vec![first_controller], rest.clone(), millis(1_000_000)));
    world.wait(20);
    world.inject(Fault::End(first_controller, MachineState::Stopped));
    // A swap may still be on its way.
    world.wait(200);
    let first_version = world.map().version();
    for (address, node) in world.processes.living() {
        let has_map = node.map().unwrap().version() == first_version;
        assert_eq!(has_map, informed.contains(&ActorId::Node(address)), "{address:?}");
    }
    world.inject(Fault::SetStoreBack(Some(root)));

    if !history.do_doomed_hear {
        let senders = [&rest[..], &[second_controller]].concat();
        world.inject(Fault::Stall(senders, doomed.clone(), millis(3000)));
    }
    world.inject(Fault::Start(second_controller));
    world.set_load_level(LoadLevel::Steady);
    world.wait(2500);
    let has_finished = world.store.map().unwrap().history.includes(first_version);
    assert!(has_finished || !history.do_doomed_hear, "the change that had won is not finished");

    world.inject(Fault::End(second_controller, MachineState::Stopped));
    let power = if keeps_lanes { MachineState::Stopped } else { MachineState::PoweredOff };
    world.end_all(&doomed, power);
    world.set_load_level(LoadLevel::Trickle);
    world.run_until(heals_at).unwrap();
    if history.is_set_back_twice {
        world.inject(Fault::SetStoreBack(Some(first_version)));
    }
    world.inject(Fault::Start(second_controller));
    (world, doomed)
}

/// The same, after which every other node is restarted.
fn play_and_restart(history: History) -> (World, Vec<ActorId>) {
    let (mut world, doomed) = play(history, true);
    world.restart_all(&world.nodes_except(&doomed));
    (world, doomed)
}

fn assert_nothing_is_lost(mut world: World) {
    world.wait(8000);
    world.assert_heals();
}

#[test]
fn two_holders_may_die_after_they_have_followed_the_second_controller() {
    histories(true).for_each(|it| assert_nothing_is_lost(play(it, false).0));
}

#[test]
fn two_holders_may_die_before_they_have_heard_the_second_controller() {
    histories(false).for_each(|it| assert_nothing_is_lost(play(it, false).0));
}

#[test]
fn two_holders_may_end_and_all_others_be_restarted() {
    histories(true).for_each(|it| assert_nothing_is_lost(play_and_restart(it).0));
}

#[test]
fn two_holders_may_end_unheard_and_all_others_be_restarted() {
    histories(false).for_each(|it| assert_nothing_is_lost(play_and_restart(it).0));
}

#[test]
fn nothing_is_offered_as_lost_while_the_two_are_away_and_they_may_return_late() {
    for history in histories(true) {
        let (mut world, doomed) = play_and_restart(history);
        world.wait(30_000);
        assert_eq!(super::quorum::list_loss(&mut world).slots, []);
        world.start_all(&doomed);
        assert_nothing_is_lost(world);
    }
}
