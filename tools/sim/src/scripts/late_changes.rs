//! A replacement wins its vote, and takes effect only after its heir has died.

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// What keeps a change that has won from the nodes.
#[derive(Clone, Copy, Debug)]
enum Obstacle {
    FrozenStore,
    DeadController,
}

/// A stripe with one spare host, one controller, and a known value in each data lane.
fn stripe_with_a_spare(code: &str, hosts: usize) -> World {
    let mut world = cluster(code, hosts, |it| {
        it.controllers = 1;
        it.keeps_lanes = true;
    });
    world.stop_clients().unwrap();
    for place in 0..world.map().code.k {
        assert_eq!(ask(&mut world, place, Some("kept")), "+OK\r\n");
    }
    world
}

/// Reads the key of a data place, or writes this `value` to it.
fn ask(world: &mut World, place: u8, value: Option<&str>) -> String {
    let key = world.key_at(place);
    let request = value.map_or(vec!["GET", &key], |value| vec!["SET", &key, value]);
    DirectClient::connect(world, &key).ask(world, &request)
}

/// The holder of `place` is paused and comes back. Then the spare and the `doomed` places fail, and only then does
/// the replacement reach the nodes. The `restarted` places lose only their processes meanwhile.
fn replace_late(mut world: World, obstacle: Obstacle, place: u8, doomed: &[u8], restarted: &[u8]) {
    let (holder, spare) = (world.holder(place), world.spares()[0]);
    let failing = [world.holders(doomed.iter().copied()), vec![spare]].concat();
    let before = world.map().version();
    world.inject(Fault::FreezeStore(millis(match obstacle {
        Obstacle::FrozenStore => 9000,
        Obstacle::DeadController => 3000,
    })));
    world.inject(Fault::Pause(vec![holder], millis(2000)));
    world.wait(2500);
    if let Obstacle::DeadController = obstacle {
        world.end_all(&CONTROLLERS[..1], MachineState::PoweredOff);
    }
    world.wait(2000);
    world.end_all(&failing, MachineState::PoweredOff);
    world.restart_all(&world.holders(restarted.iter().copied()));
    world.wait(2000);
    assert_eq!(world.map().version(), before);

    world.start_all(&CONTROLLERS[..1]);
    world.wait_until(|it| it.holder(place) == spare);
    world.wait(5000);
    for place in 0..world.map().code.k {
        assert_eq!(ask(&mut world, place, None), "$4\r\nkept\r\n", "{obstacle:?}, place {place}");
    }
    world.start_all(&failing);
    world.assert_heals();
}

#[test]
fn an_owner_keeps_its_lane_if_its_heir_and_m_holders_die_before_the_replacement_lands() {
    for obstacle in [Obstacle::FrozenStore, Obstacle::DeadController] {
        replace_late(stripe_with_a_spare("4+2", 7), obstacle, 0, &[4, 5], &[]);
        replace_late(stripe_with_a_spare("3+2", 6), obstacle, 0, &[1, 2], &[]);
    }
}

#[test]
fn a_parity_still_counts_if_its_heir_and_m_holders_die_before_the_replacement_lands() {
    for obstacle in [Obstacle::FrozenStore, Obstacle::DeadController] {
        replace_late(stripe_with_a_spare("4+2", 7), obstacle, 4, &[0, 5], &[]);
        replace_late(stripe_with_a_spare("3+2", 6), obstacle, 3, &[0, 1], &[]);
    }
}

#[test]
fn holders_that_are_restarted_before_a_replacement_lands_still_show_that_its_heir_saved_nothing() {
    replace_late(
        stripe_with_a_spare("4+2", 7),
        Obstacle::DeadController,
        0,
        &[4, 5],
        &[0, 1, 2, 3],
    );
}

#[test]
fn holders_that_are_restarted_after_a_replacement_still_show_that_its_heir_saved_nothing() {
    for restarts in 1..=2 {
        let mut world = stripe_with_a_spare("4+2", 7);
        let (witnesses, doomed) = (world.holders(1..4), world.holders(4..6));
        let spare = world.spares()[0];
        world.inject(Fault::Pause(vec![world.holder(0)], millis(1000)));
        world.wait_until(|it| it.holder(0) == spare);
        world.end_all(&[spare], MachineState::PoweredOff);
        world.wait(20);
        world.end_all(&CONTROLLERS[..1], MachineState::PoweredOff);
        world.wait(2000);
        for _ in 0..restarts {
            world.restart_all(&witnesses);
            world.wait(100);
        }
        world.end_all(&doomed, MachineState::PoweredOff);

        world.start_all(&CONTROLLERS[..1]);
        world.wait(10_000);
        for place in 0..4 {
            assert_eq!(ask(&mut world, place, None), "$4\r\nkept\r\n", "place {place}");
        }
    }
}

/// One version gives the place back without the heir, and takes it from the slow node again (`journal/1960`).
#[test]
fn a_slow_holder_is_replaced_again_without_an_heir_that_saved_nothing() {
    let mut world = cluster("6+2", 10, |it| {
        it.controllers = 1;
        it.keeps_lanes = true;
        it.network.latency = millis(18);
    });
    let (slow, restarted) = (world.holder(6), world.holders(0..3));
    world.set_load_level(LoadLevel::Steady);
    for _ in 0..20 {
        if world.holder(6) == slow {
            world.inject(Fault::Pause(vec![slow], millis(190)));
            let until = world.network.now + millis(200);
            world.wait_until(|it| it.network.now >= until || it.holder(6) != slow);
        }
    }
    assert!(world.map().members.values().any(|it| it.slowness.is_some()));
    let first_heir = world.holder(6);
    world.end_all(&restarted, MachineState::Stopped);
    // The heir begins its lane, but no holder hears from it.
    world.reject(&[first_heir], &world.nodes_except(&[first_heir]), 300);
    world.wait(50);
    world.end_all(&[first_heir], MachineState::Stopped);
    world.wait_until(|it| it.map().stripes[0].halted);
    world.wait(500);
    world.end_all(&CONTROLLERS[..1], MachineState::Stopped);
    world.start_all(&[&restarted[..], &CONTROLLERS[..1]].concat());
    world.wait_until(|it| it.holder(6) != first_heir);
    assert_ne!(world.holder(6), slow, "it took two versions");
    assert_eq!(world.map().stripes[0].layers_of(6).count(), 1);
    world.start_all(&[first_heir]);
    world.wait(6000);
    world.assert_heals();
    world.scrub().unwrap();
}

/// The owner and both parities could save the write among themselves, and the others would never know.
#[test]
fn no_write_is_saved_with_an_heir_that_m_holders_have_not_heard_from() {
    let mut world = stripe_with_a_spare("4+2", 7);
    let (spare, deaf): (ActorId, _) = (world.spares()[0], world.holders(2..4));
    world.inject(Fault::Pause(vec![world.holder(4)], millis(10_000)));
    world.wait_until(|it| it.holder(4) == spare);
    world.inject(Fault::Stall(vec![spare], deaf, millis(200)));
    let stalled_at = world.network.now;
    world.wait(50);
    assert_eq!(ask(&mut world, 0, Some("later")), "+OK\r\n");
    assert!(world.network.now >= stalled_at + millis(200), "the write did not wait");
}
