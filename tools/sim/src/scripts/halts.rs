//! Stripes that have lost more than m places, for good or for a while.

use std::collections::BTreeSet;

use controller::AdminRequest;

use super::cluster;
use crate::actor::ActorId;
use crate::checks::{CallOutcome, Op};
use crate::clients::KeyUnderTest;
use crate::faults::Fault;
use crate::scenario::Scenario;
use crate::time::millis;

/// Kills all but `survivors` holders of a 4+2 stripe, and returns the outcomes of reads of the
/// first lane.
fn reads_of_a_halted_stripe(survivors: u8) -> Vec<CallOutcome> {
    let adjust = |it: &mut Scenario| {
        it.confirm_reads = true;
        it.layout.code.k = 4;
    };
    let mut world = cluster("4+2", 8, adjust);
    world.kill(&Vec::from_iter(survivors..6));
    world.await_recovery().unwrap();
    assert!(world.map().stripes[0].halted);
    world.audit().unwrap();
    let map = world.map();
    let is_first = |key: &&KeyUnderTest| map.lane_of(key.slot).place == 0;
    let reads = |key: &KeyUnderTest| {
        key.calls.iter().rfind(|call| call.op == Op::Get).unwrap().outcome.clone()
    };
    world.workload.keys.iter().filter(is_first).map(reads).collect()
}

#[test]
fn a_halted_stripe_is_read_though_every_read_is_confirmed() {
    let reads = reads_of_a_halted_stripe(3);
    assert!(!reads.is_empty() && reads.iter().all(|it| matches!(it, CallOutcome::Answered(..))));
}

#[test]
fn an_owner_with_fewer_than_m_living_peers_refuses_reads() {
    let reads = reads_of_a_halted_stripe(2);
    let is_refused = |it: &CallOutcome| matches!(it, CallOutcome::Refused(error) if error.starts_with("CLUSTERDOWN"));
    assert!(!reads.is_empty() && reads.iter().all(is_refused));
}

#[test]
fn status_names_the_slots_of_a_lane_whose_move_a_halt_has_caught() {
    let mut world = cluster("4+2", 7, |_| ());
    let former = world.holder(0);
    let address = world.map().members[&world.map().stripes[0].places[0].unwrap().node]
        .profile
        .client_address
        .clone();
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    while world.holder(0) == former {
        world.run_until(world.network.now + std::time::Duration::from_micros(10)).unwrap();
    }
    world.kill(&[3, 4, 5]);
    world.wait(5000);

    let status = world.processes.controllers.values().next().unwrap().controller.status();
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

/// One of the k lanes at hand is on its way back, in a stripe that has halted (journal/593).
#[test]
fn status_gives_no_stripe_up_while_a_full_tmpfs_holds_back_its_last_lane() {
    if let Some(violation) = crate::run(9_580_476, None).violation {
        panic!("{violation}");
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
    assert!(world.map().stripes[0].halted);
    world.accept_loss().unwrap();
    world.await_recovery().unwrap();
    assert_eq!(world.holder(1), paused);
    world.audit().unwrap();
}
