//! Each kind of false claim is caught, where the true status passes.

use controller::AdminRequest;

use super::*;
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scripts::cluster;

/// Runs `scene` on a 3+2 stripe twice, and returns the claim that fails it once the status lies.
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
    assert!(caught(5, |world| world.kill(&[3, 4]), lie).contains("Bears"));
}

#[test]
fn slack_that_counts_a_stand_in_is_caught() {
    let lie = |status: &mut ClusterStatus| status.stripes[0].slack += 1;
    assert!(caught(5, |world| world.kill(&[0]), lie).contains("Bears"));
}

#[test]
fn slots_that_are_served_and_said_to_be_refused_are_caught() {
    let lie = |status: &mut ClusterStatus| status.lost_slots = status.slots_at_stake();
    assert!(caught(5, cut_off_the_controller, lie).contains("Refused"));
}

#[test]
fn advice_that_is_not_needed_is_caught() {
    let give_up = |status: &mut ClusterStatus| status.summary.push_str("accept-loss");
    assert!(caught(6, |world| world.kill(&[0]), give_up).contains("BeyondRepair"));
    let add = |status: &mut ClusterStatus| status.summary.push_str("add a node");
    assert!(caught(6, |world| world.kill(&[0]), add).contains("NeedsNode"));
    let bring_back = |status: &mut ClusterStatus| {
        status.summary = format::addresses(&Vec::from_iter(&status.nodes));
    };
    assert!(caught(5, |world| world.kill(&[0, 1, 2]), bring_back).contains("Absent"));
}

#[test]
fn refused_slots_that_are_not_named_are_caught() {
    let mut world = cluster("3+2", 5, |_| {});
    world.restart_all(&world.holders(1..5));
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

/// Gives the `far` nodes the store and the second controller for 30 s, and starts those that are down. The first
/// controller keeps all other nodes.
fn part_from_the_store(world: &mut World, far: &[ActorId]) {
    let near = [world.nodes_except(far), vec![ActorId::Controller(0)]].concat();
    world.cut(&near, &[far, &[ActorId::Controller(1), ActorId::Store]].concat(), 30_000);
    world.start_all(far);
}

/// The far side replaces the first owner, and then loses the stripe. The first controller must say that it cannot
/// tell, and the simulator judges all else that it says.
#[track_caller]
fn assert_unaware_of_a_loss(mut world: World) {
    let owner = world.holder(0);
    world.wait(15_000);
    assert_ne!(world.holder(0), owner);
    world.end_all(&world.holders(0..=world.map().code.m), MachineState::PoweredOff);
    world.wait(6000);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

/// Ends the move of a lane, of which the first controller knows only the start.
fn end_a_move_unseen(world: &mut World, place: u8) {
    let (former, controller) = (world.holder(place), ActorId::Controller(0));
    let sees_move = |it: &World| {
        it.processes.controllers[&0].controller.map().unwrap().stripes[0].incoming.is_some()
    };
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    DirectClient::fill_every_lane(world, 200, &"v".repeat(50));
    world.begin_drain(former);
    world.wait_until(sees_move);
    world.cut(&[controller], &[ActorId::Store], 30_000);
    let request = AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 };
    world.inject(Fault::AskController(1, request));
    world.wait_until(|it| it.holder(place) != former);
    assert!(sees_move(world));
}

/// The other half has the store, a controller and k holders, and so replaces this half.
#[test]
fn a_controller_with_half_the_nodes_and_no_store_does_not_judge_by_its_old_map() {
    let mut world = cluster("4+3", 8, |_| {});
    let (version, far) = (world.map().version(), world.holders([1, 3, 5, 6]));
    part_from_the_store(&mut world, &far);
    world.wait(3000);
    assert!(world.map().version() > version);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

#[test]
fn nodes_that_are_back_before_the_map_can_say_so_are_not_called_unheard() {
    let mut world = cluster("6+2", 11, |it| it.controllers = 1);
    world.inject(Fault::Pause([1, 2, 3].map(|it| world.holder(it)).to_vec(), millis(2500)));
    world.wait(2000);
    world.inject(Fault::FreezeStore(millis(5000)));
    world.wait(3000);
    let status = world.status_at(0).unwrap();
    let text = format!("{} {}", status.summary, status.warnings.join(" "));
    assert_eq!(status.health, Health::Unknown);
    assert!(!text.contains("does not hear") && text.contains("3 nodes"), "{text}");
}

#[test]
fn a_controller_with_no_store_does_not_take_nodes_without_lanes_for_a_majority() {
    let mut world = cluster("4+3", 16, |_| {});
    let far = [&world.holders(3..7), &world.spares()[..3]].concat();
    part_from_the_store(&mut world, &far);
    assert_unaware_of_a_loss(world);
}

/// Splits a 4+3 stripe three to four. The four have the store, and three spares that left by `leave` just before.
fn split_with_spares_that_return(leave: fn(&mut World, &[ActorId])) {
    let mut world = cluster("4+3", 16, |_| {});
    let far = [&world.spares()[..3], &world.holders(3..7)].concat();
    leave(&mut world, &far[..3]);
    world.wait(2900);
    part_from_the_store(&mut world, &far);
    assert_unaware_of_a_loss(world);
}

#[test]
fn a_controller_with_no_store_reckons_with_spares_that_its_map_calls_silent() {
    split_with_spares_that_return(|world, spares| {
        world.inject(Fault::Pause(spares.to_vec(), millis(3000)))
    });
}

#[test]
fn a_controller_with_no_store_reckons_with_nodes_that_join_the_other_side() {
    split_with_spares_that_return(|world, spares| world.end_all(spares, MachineState::Stopped));
}

/// This side has m holders and no spare. The other has the store, five spares and k holders. The spares and the
/// `ended` places were stopped before, and are started again there.
#[test]
fn a_controller_with_no_store_reckons_with_holders_that_restart_on_the_other_side() {
    for (m, ended) in [(3, &[5][..]), (3, &[5, 6]), (2, &[3]), (2, &[3, 4])] {
        let width = 2 * m + 1;
        let mut world =
            cluster(&format!("{}+{m}", m + 1), usize::from(width) + 5, |it| it.keeps_lanes = true);
        let far = [world.spares(), world.holders(m..width)].concat();
        world.end_all(&far[..5], MachineState::Stopped);
        world.wait(1000);
        world.kill(ended);
        world.wait(2000);
        part_from_the_store(&mut world, &far);
        assert_unaware_of_a_loss(world);
    }
}

/// The move ends just as the partition begins, so only the other side knows that its target is a holder. That
/// side is a majority only with the target.
#[test]
fn a_controller_with_no_store_reckons_with_the_target_of_a_move() {
    let mut world = cluster("4+3", 13, |_| {});
    world.end_all(&world.spares()[1..], MachineState::Stopped);
    world.wait(1000);
    let far = world.nodes_except(&world.holders([0, 1, 2, 4]));
    end_a_move_unseen(&mut world, 4);
    part_from_the_store(&mut world, &far);
    assert_unaware_of_a_loss(world);
}

/// The stripe is out when the partition begins, and serves again on the other side.
#[test]
fn a_controller_with_no_store_calls_no_keys_refused_that_restarted_holders_may_serve() {
    for (k, near_holders) in [(3, 1), (4, 1), (4, 2)] {
        let mut world = cluster(&format!("{k}+2"), usize::from(k) + 7, |it| it.keeps_lanes = true);
        world.set_load_level(LoadLevel::Trickle);
        let far = world.holders(near_holders..k + 2);
        world.end_all(&far, MachineState::Stopped);
        world.wait(2000);
        assert_eq!(world.status_at(0).unwrap().health, Health::Unavailable);
        part_from_the_store(&mut world, &far);
        world.wait(15_000);
        assert!(far.contains(&world.holder(0)) && !world.map().stripes[0].halted);
        assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
    }
}

/// Starts the only spare of a 3+2 stripe once one controller has lost the store, and returns that one's advice.
/// If the spare `is_far`, it joins beyond a partition. Otherwise the store takes no change.
fn advice_with_a_spare_unseen(ended: &[u8], is_far: bool) -> String {
    let mut world = cluster("3+2", 6, |it| it.controllers = 2);
    let spare = world.spares()[0];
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
        part_from_the_store(&mut world, &[spare]);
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
    let mut world = cluster("4+3", 13, |_| {});
    end_a_move_unseen(&mut world, 4);
    let far = world.holders([4]);
    part_from_the_store(&mut world, &far);
    world.wait(5000);
    world.end_all(&far, MachineState::Stopped);
    world.wait(6000);
    assert_eq!(world.status_at(0).unwrap().health, Health::Unknown);
}

/// A firewall that rejects has the map call them dead, not silent (journal/523).
#[test]
fn nodes_that_are_back_from_a_seeming_death_are_not_called_away() {
    let mut world = cluster("6+2", 11, |it| it.controllers = 1);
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

/// Most of a stripe is parted from the controller and the other nodes, by a firewall that may first reject.
fn part_from_most_holders(world: &mut World, rejects_first: bool) {
    let far = world.holders(0..3);
    let near = world.nodes_except(&far);
    world.wait(2000);
    world.cut(&[ActorId::Controller(0)], &far, 60_000);
    if rejects_first {
        world.reject(&near, &far, 200);
        world.wait(199);
    }
    world.cut(&near, &far, 60_000);
}

/// Processes that end on machines which are then switched off look the same, and their slots must be named.
#[test]
fn a_port_that_a_peer_last_found_closed_excuses_a_refusal_and_mere_silence_does_not() {
    let mut world = cluster("3+2", 5, |it| it.controllers = 1);
    world.set_load_level(LoadLevel::Trickle);
    part_from_most_holders(&mut world, true);
    world.wait(9000);
    assert!(!world.status_at(0).unwrap().lost_slots.is_empty(), "the history shows nothing");

    let lie = |status: &mut ClusterStatus| status.lost_slots = status.slots_at_stake();
    assert!(caught(5, |world| part_from_most_holders(world, false), lie).contains("Refused"));
}
