//! Each kind of false claim is caught, where the true status passes.

use super::*;
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scripts::cluster;

/// Runs `scene` on a 2+2 stripe twice, and returns the claim that fails it once the status lies.
fn caught(nodes: usize, scene: fn(&mut World), lie: fn(&mut ClusterStatus)) -> String {
    let [honest, lying] = [None, Some(lie)].map(|lie| {
        let mut world = cluster("3+2", nodes, |it| it.controllers = 1);
        world.set_load_level(LoadLevel::Trickle);
        world.status_claims.lie = lie;
        scene(&mut world);
        world.run_until(world.network.now + millis(9000))
    });
    assert_eq!(honest, Ok(()));
    lying.expect_err("the lie passed").to_string()
}

fn cut_off_the_controller(world: &mut World) {
    let until = world.network.now + millis(60_000);
    for address in world.scenario.layout.initial_nodes() {
        world.network.stall(ActorId::Node(address), ActorId::Controller(0), until);
    }
}

#[test]
fn a_failure_that_is_said_to_be_harmless_with_no_slack_is_caught() {
    let lie =
        |status: &mut ClusterStatus| status.warnings.push("If one fails, nothing is lost".into());
    assert!(caught(4, |world| world.kill(&[2, 3]), lie).contains("Bears"));
}

#[test]
fn slack_that_counts_a_stand_in_is_caught() {
    let lie = |status: &mut ClusterStatus| status.stripes[0].slack += 1;
    assert!(caught(4, |world| world.kill(&[0]), lie).contains("Bears"));
}

#[test]
fn slots_that_are_served_and_said_to_be_refused_are_caught() {
    let lie = |status: &mut ClusterStatus| status.lost_slots = status.slots_at_stake();
    assert!(caught(4, cut_off_the_controller, lie).contains("Refused"));
}

#[test]
fn advice_that_is_not_needed_is_caught() {
    let give_up = |status: &mut ClusterStatus| status.summary.push_str("accept-loss");
    assert!(caught(5, |world| world.kill(&[0]), give_up).contains("BeyondRepair"));
    let add = |status: &mut ClusterStatus| status.summary.push_str("add a node");
    assert!(caught(5, |world| world.kill(&[0]), add).contains("NeedsNode"));
    let bring_back = |status: &mut ClusterStatus| {
        status.summary = format::addresses(&Vec::from_iter(&status.nodes));
    };
    assert!(caught(4, |world| world.kill(&[0, 1, 2]), bring_back).contains("Absent"));
}

#[test]
fn refused_slots_that_are_not_named_are_caught() {
    let mut world = cluster("3+2", 5, |_| {});
    world.kill(&[1, 2, 3]);
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.status_claims.lie = Some(|status| status.stranded_slots.clear());
    assert!(world.audit().unwrap_err().to_string().contains("does not say"));
}

/// No request to the store fails, since none is answered.
#[test]
fn a_controller_whose_store_hangs_does_not_judge_by_its_old_map() {
    let mut world = cluster("3+2", 7, |it| it.controllers = 2);
    world.network.stall(ActorId::Store, ActorId::Controller(0), world.network.now + millis(9000));
    world.kill(&[0]);
    world.run_until(world.network.now + millis(3000)).unwrap();
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

/// The node is kept from joining for a while, so that clients are sure to reach it first.
#[test]
fn a_node_that_is_restarted_refuses_no_client_and_sends_none_to_itself() {
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.controllers = 1;
    });
    let actor @ ActorId::Node(address) = world.holder(0) else { unreachable!() };
    world.set_load_level(LoadLevel::Steady);
    world.inject(Fault::StopForRestart(address));
    world.inject(Fault::Start(actor));
    world.network.stall(actor, ActorId::Controller(0), world.network.now + millis(150));
    world.inject(Fault::LoadBurst(millis(500)));
    world.run_until(world.network.now + millis(2000)).unwrap();
    for call in world.workload.keys.iter().flat_map(|key| &key.calls) {
        let CallOutcome::Refused(error) = &call.outcome else { continue };
        assert!(!error.starts_with("CLUSTERDOWN"), "{call:?}");
    }
    assert_eq!(world.workload.self_redirects, 0);
}

/// The other half has the store and a controller, which is no minority either, and so replaces this half.
#[test]
fn a_controller_with_half_the_nodes_and_no_store_does_not_judge_by_its_old_map() {
    let mut world = cluster("4+3", 8, |it| {
        it.controllers = 2;
    });
    let mut near = vec![world.holder(0), world.holder(2), world.holder(4)];
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let mut far = Vec::from_iter(nodes.filter(|it| !near.contains(it)));
    near.push(ActorId::Controller(0));
    far.extend([ActorId::Controller(1), ActorId::Store]);
    let version = world.map().version();
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(9000)));
    world.inject(Fault::Stall(far, near, millis(9000)));
    world.wait(3000);
    assert!(world.map().version() > version);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

#[test]
fn nodes_that_are_back_before_the_map_can_say_so_are_not_called_unheard() {
    let mut world = cluster("3+2", 8, |it| it.controllers = 1);
    world.inject(Fault::Pause([1, 2, 3].map(|it| world.holder(it)).to_vec(), millis(2500)));
    world.wait(2000);
    world.inject(Fault::FreezeStore(millis(5000)));
    world.wait(3000);
    let status = world.status_at(0).unwrap();
    let text = format!("{} {}", status.summary, status.warnings.join(" "));
    assert_eq!(status.health, Health::Unknown);
    assert!(!text.contains("does not hear") && text.contains("3 nodes"), "{text}");
}

/// The other side calls this side's spares silent, and then no longer counts them.
#[test]
fn a_controller_with_no_store_does_not_take_nodes_without_lanes_for_a_majority() {
    let mut world = cluster("4+3", 14, |it| {
        it.controllers = 2;
    });
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let holders = Vec::from_iter((0..5).map(|place| world.holder(place)));
    let spares = nodes.iter().filter(|it| !holders.contains(it));
    let mut far = Vec::from_iter(spares.take(3).chain(&holders[3..]).copied());
    let mut near = Vec::from_iter(nodes.into_iter().filter(|it| !far.contains(it)));
    near.push(ActorId::Controller(0));
    far.extend([ActorId::Controller(1), ActorId::Store]);
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(15_000)));
    world.inject(Fault::Stall(far, near, millis(15_000)));
    world.wait(6000);
    assert_ne!(world.holder(0), holders[0]);
    world.kill(&[0, 1, 2, 3]);
    world.wait(6000);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

/// Splits a 2+3 stripe three to two. The two have the store, and three spares that left by `leave` just before.
fn split_with_spares_that_return(
    leave: fn(&mut World, &[ActorId]),
    rejoin: fn(ActorId) -> Option<Fault>,
) {
    let mut world = cluster("4+3", 14, |it| {
        it.controllers = 2;
    });
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let holders = Vec::from_iter((0..5).map(|place| world.holder(place)));
    let spares = Vec::from_iter(nodes.iter().filter(|it| !holders.contains(it)).take(3).copied());
    leave(&mut world, &spares);
    world.wait(2900);
    let mut far = [&spares, &holders[3..]].concat();
    let mut near = Vec::from_iter(nodes.into_iter().filter(|it| !far.contains(it)));
    near.push(ActorId::Controller(0));
    far.extend([ActorId::Controller(1), ActorId::Store]);
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(30_000)));
    world.inject(Fault::Stall(far, near, millis(30_000)));
    spares.into_iter().filter_map(rejoin).for_each(|it| world.inject(it));
    world.wait(15_000);
    assert_ne!(world.holder(0), holders[0]);
    world.kill(&[0, 1, 2, 3]);
    world.wait(6000);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

#[test]
fn a_controller_with_no_store_reckons_with_spares_that_its_map_calls_silent() {
    split_with_spares_that_return(
        |world, spares| world.inject(Fault::Pause(spares.to_vec(), millis(3000))),
        |_| None,
    );
}

#[test]
fn a_controller_with_no_store_reckons_with_nodes_that_join_the_other_side() {
    split_with_spares_that_return(
        |world, spares| {
            spares.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)))
        },
        |it| Some(Fault::Start(it)),
    );
}

/// Splits a stripe of k = 2 that has no spare on this side. Its last two holders are on the other, with the
/// store and five spares. Those and the `ended` places were stopped before, and are started again there.
fn split_with_holders_that_restart(m: u8, ended: &[u8]) -> World {
    let mut world = cluster("4+2", usize::from(m) + 7, |it| {
        it.layout.code.m = m;
        it.controllers = 2;
        it.keeps_lanes = true;
    });
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let holders = Vec::from_iter((0..2 + m).map(|place| world.holder(place)));
    let mut near = holders[..m.into()].to_vec();
    let mut far = Vec::from_iter(nodes.into_iter().filter(|it| !near.contains(it)));
    for &spare in far.iter().filter(|it| !holders.contains(it)) {
        world.inject(Fault::End(spare, MachineState::Stopped));
    }
    world.wait(1000);
    world.kill(ended);
    world.wait(2000);
    let restarts = Vec::from_iter(far.iter().copied().map(Fault::Start));
    near.push(ActorId::Controller(0));
    far.extend([ActorId::Controller(1), ActorId::Store]);
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(30_000)));
    world.inject(Fault::Stall(far, near, millis(30_000)));
    restarts.into_iter().for_each(|it| world.inject(it));
    world.wait(15_000);
    assert_ne!(world.holder(0), holders[0]);
    world
}

#[test]
fn a_controller_with_no_store_reckons_with_holders_that_restart_on_the_other_side() {
    for (m, ended) in [(3, &[3][..]), (3, &[3, 4]), (2, &[2]), (2, &[2, 3])] {
        let mut world = split_with_holders_that_restart(m, ended);
        for heir in Vec::from_iter((0..=m).map(|place| world.holder(place))) {
            world.inject(Fault::End(heir, MachineState::PoweredOff));
        }
        world.wait(6000);
        assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
    }
}

/// The move ends just as the partition begins, so only the other side knows that its target is a holder.
#[test]
fn a_controller_with_no_store_reckons_with_the_target_of_a_move() {
    let mut world = cluster("4+3", 13, |it| {
        it.controllers = 2;
    });
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let holders = Vec::from_iter((0..5).map(|place| world.holder(place)));
    for &spare in nodes.iter().filter(|it| !holders.contains(it)).skip(1) {
        world.inject(Fault::End(spare, MachineState::Stopped));
    }
    world.wait(1000);
    let address = holders[3].address(crate::actor::PortKind::Client);
    world.inject(Fault::AdminRequest(controller::AdminRequest::Drain { address }));
    while world.holder(3) == holders[3] {
        world.run_until(world.network.now + Duration::from_micros(10)).unwrap();
    }
    let mut near = holders[..4].to_vec();
    let mut far = Vec::from_iter(nodes.into_iter().filter(|it| !near.contains(it)));
    let restarts = Vec::from_iter(far.iter().copied().map(Fault::Start));
    near.push(ActorId::Controller(0));
    far.extend([ActorId::Controller(1), ActorId::Store]);
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(30_000)));
    world.inject(Fault::Stall(far, near, millis(30_000)));
    restarts.into_iter().for_each(|it| world.inject(it));
    world.wait(15_000);
    assert!(
        world.processes.controllers[&0].controller.map().unwrap().stripes[0].incoming.is_some()
    );
    assert_ne!(world.holder(0), holders[0]);
    world.kill(&[0, 1, 2, 3]);
    world.wait(6000);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

/// The stripe is halted when the partition begins, and serves again on the other side.
#[test]
fn a_controller_with_no_store_calls_no_keys_refused_that_restarted_holders_may_serve() {
    for (k, near_holders) in [(2, 1), (4, 1), (4, 2)] {
        let mut world = cluster("4+2", usize::from(k) + 5, |it| {
            it.layout.code.k = k;
            it.controllers = 2;
            it.keeps_lanes = true;
        });
        world.set_load_level(LoadLevel::Trickle);
        let places = Vec::from_iter(near_holders..k + 2);
        let mut far = Vec::from_iter(places.iter().map(|&place| world.holder(place)));
        world.kill(&places);
        world.wait(2000);
        assert_eq!(world.status_at(0).unwrap().health, Health::Unavailable);
        let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
        let mut near = Vec::from_iter(nodes.filter(|it| !far.contains(it)));
        let restarts = Vec::from_iter(far.iter().copied().map(Fault::Start));
        near.push(ActorId::Controller(0));
        far.extend([ActorId::Controller(1), ActorId::Store]);
        world.inject(Fault::Stall(near.clone(), far.clone(), millis(30_000)));
        world.inject(Fault::Stall(far, near, millis(30_000)));
        restarts.into_iter().for_each(|it| world.inject(it));
        world.wait(15_000);
        assert!(!world.map().stripes[0].halted);
        assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
    }
}

/// Starts the only spare of a 2+2 stripe once one controller has lost the store, and returns that one's advice.
/// If the spare `is_far`, it joins beyond a partition. Otherwise the store takes no change.
fn advice_with_a_spare_unseen(ended: &[u8], is_far: bool) -> String {
    let mut world = cluster("3+2", 6, |it| it.controllers = 2);
    let holders = Vec::from_iter((0..4).map(|place| world.holder(place)));
    let mut nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let spare = nodes.find(|it| !holders.contains(it)).unwrap();
    let advice = |world: &mut World| {
        let status = world.status_at(0).unwrap();
        format!("{} {}", status.summary, status.warnings.join(" ")).to_lowercase()
    };
    world.inject(Fault::End(spare, MachineState::Stopped));
    world.wait(1000);
    world.kill(ended);
    world.wait(3000);
    assert!(advice(&mut world).contains("add a "), "{}", advice(&mut world));
    if is_far {
        let far = vec![spare, ActorId::Controller(1), ActorId::Store];
        let near = [holders, vec![ActorId::Controller(0)]].concat();
        world.inject(Fault::Stall(near.clone(), far.clone(), millis(30_000)));
        world.inject(Fault::Stall(far, near, millis(30_000)));
    } else {
        world.inject(Fault::FreezeStore(millis(30_000)));
    }
    world.inject(Fault::Start(spare));
    world.wait(15_000);
    advice(&mut world)
}

#[test]
fn a_controller_with_no_store_asks_for_no_host_since_one_may_have_been_added() {
    for (ended, is_far) in [(&[0][..], true), (&[0], false), (&[], true), (&[], false)] {
        let advice = advice_with_a_spare_unseen(ended, is_far);
        assert!(!advice.contains("add a "), "{ended:?}, {is_far}: {advice}");
    }
}

/// The move ends just as the partition begins, and its target is the only node on the other side.
#[test]
fn a_controller_with_no_store_counts_on_no_holder_that_a_move_may_have_replaced() {
    let mut world = cluster("4+3", 13, |it| {
        it.controllers = 2;
    });
    let former = world.holder(3);
    let address = former.address(crate::actor::PortKind::Client);
    world.inject(Fault::AdminRequest(controller::AdminRequest::Drain { address }));
    while world.holder(3) == former {
        world.run_until(world.network.now + Duration::from_micros(10)).unwrap();
    }
    let far = vec![world.holder(3), ActorId::Controller(1), ActorId::Store];
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let mut near = Vec::from_iter(nodes.filter(|it| !far.contains(it)));
    near.push(ActorId::Controller(0));
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(30_000)));
    world.inject(Fault::Stall(far, near, millis(30_000)));
    world.wait(5000);
    assert!(
        world.processes.controllers[&0].controller.map().unwrap().stripes[0].incoming.is_some()
    );
    world.kill(&[3]);
    world.wait(6000);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

/// A firewall that rejects has the map call them dead, not silent (journal/523).
#[test]
fn nodes_that_are_back_from_a_seeming_death_are_not_called_away() {
    let mut world = cluster("3+2", 8, |it| it.controllers = 1);
    let cut = [1, 2, 3].map(|it| world.holder(it)).to_vec();
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let others = nodes.filter(|it| !cut.contains(it)).chain([ActorId::Controller(0)]).collect();
    world.inject(Fault::Reject(cut, others, millis(2500)));
    world.wait(2000);
    world.inject(Fault::FreezeStore(millis(5000)));
    world.wait(2500);
    let status = world.status_at(0).unwrap();
    assert!(
        status.lost_slots.is_empty() && status.summary.contains("3 nodes"),
        "{}",
        status.summary
    );
}
