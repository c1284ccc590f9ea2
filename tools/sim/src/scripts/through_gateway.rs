//! The clients of a gateway see neither a double nor `UNCERTAIN` while at most m nodes fail.

use probes::Rule;

use super::{cluster, play_seeds};
use crate::actor::ActorId;
use crate::checks::Violation;
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::gateway::Outcomes;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

fn cluster_with_gateway() -> World {
    let mut world = cluster("3+2", 7, |scenario| scenario.clients = 1);
    world.add_gateway();
    world.set_load_level(LoadLevel::Steady);
    world.wait(100);
    world
}

/// Fails two holders, each while the gateway's writes are on their way, and lets the cluster heal.
fn play_failures(world: &mut World, rng: &mut SimRng) -> Result<(), Violation> {
    let mut ended = Vec::new();
    let first_place = rng.between(0, 2) as u8;
    for node in world.holders([first_place, (first_place + rng.between(1, 4) as u8) % 5]) {
        world.inject(Fault::LoadBurst(millis(10)));
        world.run_until(world.network.now + rng.micros(1000, 9000))?;
        if rng.chance(0.5) {
            // Its writes are saved, and their replies lost.
            world.inject(Fault::Stall(vec![node], vec![ActorId::GATEWAY], millis(300)));
            world.run_until(world.network.now + rng.micros(500, 5000))?;
        }
        let fault = match rng.between(0, 3) {
            0 => Fault::End(node, MachineState::Stopped),
            1 => Fault::End(node, MachineState::PoweredOff),
            2 => Fault::Pause(vec![node], rng.millis(300, 2500)),
            _ => Fault::Reset(ActorId::GATEWAY, node),
        };
        ended.extend(matches!(fault, Fault::End(..)).then_some(node));
        world.inject(fault);
        world.run_until(world.network.now + rng.millis(0, 700))?;
    }
    world.run_until(world.network.now + millis(2000))?;
    world.start_all(&ended);
    world.await_recovery()
}

fn play(seed: u64) -> Result<Outcomes, Violation> {
    let (mut world, mut rng) = (cluster_with_gateway(), SimRng::new(seed));
    (0..3).try_for_each(|_| play_failures(&mut world, &mut rng))?;
    finish(world)
}

fn finish(mut world: World) -> Result<Outcomes, Violation> {
    world.run_until(world.network.now + millis(100))?;
    world.audit()?;
    Ok(world.gateway.expect("it has one").outcomes())
}

#[test]
fn a_gateway_s_clients_get_exact_answers_and_no_error_while_two_nodes_fail() {
    play_seeds(0..20, |seed| {
        let outcomes = play(seed).unwrap();
        assert!(
            outcomes.uncertain + outcomes.refused == 0 && outcomes.answered > 500,
            "{outcomes:?}"
        );
    });
}

#[test]
fn a_gateway_s_planted_bugs_are_caught() {
    for rule in [Rule::GatewayKeepsTicket, Rule::GatewayReadsFirst] {
        probes::plant_bug(Some(rule));
        let is_caught = (0..40).any(|seed| matches!(play(seed), Err(Violation::ThroughGateway(_))));
        probes::plant_bug(None);
        assert!(is_caught, "{rule:?}");
    }
}

#[test]
fn a_node_whose_clock_is_hours_off_fails_no_write_through_a_gateway() {
    for error_s in [-7200, 7200] {
        // The workload's own keys expire, and so would not stand such a clock.
        let mut world = cluster("3+2", 7, |scenario| scenario.clients = 0);
        let ActorId::Node(address) = world.holder(0) else { unreachable!("a holder is a node") };
        world.processes.nodes.get_mut(&address).unwrap().clock.skew_us += error_s * 1_000_000;
        world.add_gateway();
        world.set_load_level(LoadLevel::Steady);
        world.wait(3000);
        let outcomes = world.gateway.as_ref().unwrap().outcomes();
        assert!(
            outcomes.uncertain + outcomes.refused == 0 && outcomes.answered > 100,
            "{outcomes:?}"
        );
    }
}

#[test]
fn with_no_controller_a_gateway_gives_up_on_a_frozen_node() {
    let mut world = cluster_with_gateway();
    let controllers = world.processes.controllers.keys().map(|&it| ActorId::Controller(it));
    world.inject(Fault::Pause(controllers.chain([world.holder(0)]).collect(), millis(60_000)));
    world.wait(40_000);
    let outcomes = world.gateway.as_ref().unwrap().outcomes();
    assert!(outcomes.uncertain + outcomes.refused > 0, "{outcomes:?}");
}
