//! Stripes that have lost more than m places, for good or for a while.

use std::collections::BTreeSet;

use controller::AdminRequest;

use super::cluster;
use crate::actor::ActorId;
use crate::checks::{CallOutcome, Op};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;

/// Kills all but `survivors` holders of a 4+2 stripe. Each read of the first lane must then pass a `test`: both while
/// too few voters are left to record the halt, and once the dead are back, empty, and have recorded it.
fn judge_reads_of_a_halted_stripe(survivors: u8, reply: &str, test: fn(&CallOutcome) -> bool) {
    let mut world = cluster("4+2", 8, |it| it.confirm_reads = true);
    let (key, dead) = (world.key_at(0), world.holders(survivors..6));
    world.end_all(&dead, MachineState::Stopped);
    world.wait(3000);
    let client = DirectClient::connect(&mut world, &key);
    let answer = client.ask_briefly(&mut world, &["GET", &key], millis(5000));
    assert!(answer.starts_with(reply), "{answer:?}");

    world.start_all(&dead);
    world.await_recovery().unwrap();
    assert!(world.map().stripes[0].halted);
    world.audit().unwrap();
    let map = world.map();
    let keys = world.workload.keys.iter().filter(|key| map.lane_of(key.slot).place == 0);
    let reads =
        Vec::from_iter(keys.filter_map(|key| key.calls.iter().rfind(|it| it.op == Op::Get)));
    assert!(!reads.is_empty() && reads.iter().all(|read| test(&read.outcome)), "{reads:?}");
}

#[test]
fn a_halted_stripe_is_read_though_every_read_is_confirmed() {
    judge_reads_of_a_halted_stripe(3, "$-1", |it| matches!(it, CallOutcome::Answered(..)));
}

#[test]
fn an_owner_with_fewer_than_m_living_peers_refuses_reads() {
    judge_reads_of_a_halted_stripe(
        2,
        "-CLUSTERDOWN",
        |it| matches!(it, CallOutcome::Refused(error) if error.starts_with("CLUSTERDOWN")),
    );
}

#[test]
fn status_names_the_slots_of_a_lane_whose_move_a_halt_has_caught() {
    let mut world = cluster("4+2", 7, |_| ());
    world.end_a_move(0);
    world.kill(&[3, 4, 5]);
    world.wait(5000);

    let status = world.ask_status();
    let places =
        |slots: &[cluster::SlotRange]| BTreeSet::from_iter(slots.iter().map(|it| it.lane.place));
    assert_eq!(places(&status.lost_slots), [3].into(), "{}", status.summary);
    assert_eq!(places(&status.stranded_slots), [0, 1, 2].into());
}

/// Two holders are behind a firewall for longer than any timeout, and two others die as it is lifted.
#[test]
fn nodes_whose_ports_a_firewall_had_closed_are_no_failures() {
    for nodes in [6, 8] {
        let mut world = cluster("4+2", nodes, |_| ());
        world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 1 }));
        world.wait(1500);
        let everyone = world.scenario.layout.initial_nodes().map(ActorId::Node);
        let everyone = everyone.chain((0..world.scenario.controllers).map(ActorId::Controller));
        let rejected = vec![world.holder(0), world.holder(4)];
        world.inject(Fault::Reject(rejected, everyone.collect(), millis(12_000)));
        world.wait(11_900);
        world.kill(&[1, 2]);
        world.wait(100);
        world.await_recovery().unwrap();
        assert!(!world.map().stripes[0].halted);
        world.audit().unwrap();
        world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
    }
}

/// Both stand-ins have finished. The stripe needs the first, and the second's owner is back.
#[test]
fn accepting_a_loss_gives_up_no_owner_that_is_back_for_its_stand_in() {
    let mut world = cluster("4+2", 6, |_| ());
    let paused = world.holder(1);
    world.kill(&[0]);
    world.wait(1000);
    world.inject(Fault::Pause(vec![paused], millis(4000)));
    world.wait(3000);
    world.kill(&[2, 3]);
    world.wait(3000);
    assert_ne!(world.ask_status().lost_slots, []);
    world.accept_loss().unwrap();
    world.await_recovery().unwrap();
    assert_eq!(world.holder(1), paused);
    world.audit().unwrap();
}

/// Too few voters are left to call the heir whole.
#[test]
fn status_does_not_call_a_lane_lost_whose_heir_has_finished_while_the_map_stands() {
    let mut world = cluster("6+2", 10, |it| it.controllers = 1);
    let (owner, key) = (world.holder(0), world.key_at(0));
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != owner);
    let doomed = world.holders(1..4);
    world.inject(Fault::Stall(doomed.clone(), vec![ActorId::Controller(0)], millis(350)));
    world.wait(300);
    doomed.iter().for_each(|&it| world.inject(Fault::Reset(it, ActorId::Controller(0))));
    world.end_all(&doomed, MachineState::Stopped);
    world.wait(3000);
    assert!(!world.map().stripes[0].places[0].unwrap().whole);
    assert_eq!(DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]), "$-1\r\n");
    assert_eq!(world.ask_status().stripes[0].slack, -2, "the heir counts before it is recorded");
    let lost = world.ask_status().lost_slots;
    assert_eq!(BTreeSet::from_iter(lost.iter().map(|it| it.lane.place)), [1, 2, 3].into());
}

/// With no quorum there is no later change, which could show that the store works again.
#[test]
fn a_controller_trusts_its_store_again_once_another_has_written_the_map_back() {
    let mut world = cluster("4+2", 9, |_| ());
    let before = world.map().version();
    world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    world.wait(2000);
    world.kill(&[1, 2, 3]);
    world.inject(Fault::FreezeStore(millis(3000)));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.wait(2900);
    world.inject(Fault::Pause(vec![ActorId::Controller(0)], millis(500)));
    world.wait(8000);
    assert!(world.processes.controllers[&0].controller.is_store_writable());
}

#[test]
fn a_stripe_may_stay_unverified_only_if_most_nodes_and_k_of_its_own_have_lost_their_memory() {
    for (holders, spares, expected) in [(2, 0, false), (1, 2, false), (2, 1, true)] {
        let mut world = cluster("2+1", 5, |it| it.keeps_lanes = true);
        let (map, stopped) = (world.map(), world.holders([2]));
        let failed = [&world.holders(0..holders)[..], &world.spares()[..spares]].concat();
        world.end_all(&failed, MachineState::PoweredOff);
        world.end_all(&stopped, MachineState::Stopped);
        assert_eq!(world.processes.failures.may_leave_unverified(&map.stripes[0], &map), expected);
    }
}

/// The map has halted the stripe and called the owner dead, and no quorum is left to take that back.
#[test]
fn an_owner_that_is_back_in_a_standstill_is_read_and_is_not_called_refused() {
    let mut world = cluster("6+2", 8, |it| it.controllers = 1);
    world.stop_clients().unwrap();
    let (key, away) = (world.key_at(0), world.holders(0..3));
    world.reject(&away, &[&world.nodes_except(&away)[..], &super::CONTROLLERS].concat(), 2000);
    world.wait(1000);
    assert!(world.map().stripes[0].halted && world.holder(0) == away[0]);
    world.kill(&[1, 2, 3, 4]);
    world.wait(8000);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask_briefly(&mut world, &["GET", &key], millis(5000)), "$-1\r\n");
    world.audit_standstill().unwrap();
}

/// The owner reaches m holders. But the map has called one of them dead, and no quorum is left to take that back.
#[test]
fn a_holder_that_was_taken_for_dead_grants_leases_while_the_map_stands() {
    let mut world = cluster("4+2", 8, |it| it.keeps_lanes = true);
    world.wait(2000);
    let (key, version, holder) = (world.key_at(0), world.map().version(), world.holders([1]));
    world.reject(&holder, &[&world.nodes_except(&holder)[..], &super::CONTROLLERS].concat(), 1000);
    world.wait_until(|it| it.map().version() != version);
    world.kill(&[3, 4, 5]);
    world.wait(8000);
    let client = DirectClient::connect(&mut world, &key);
    let reply = client.ask_briefly(&mut world, &["GET", &key], millis(5000));
    assert_eq!(reply, "$-1\r\n", "a living owner is not read");
}
