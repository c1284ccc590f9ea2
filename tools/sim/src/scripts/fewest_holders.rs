//! Stripes that go on with only k holders. At k = m + 1, a lease needs every one of them.

use controller::AdminRequest;

use super::cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// The move of a parity ends, and k-1 holders die at once, or m if that is fewer. Then a living
/// owner is read, with no controller.
fn read_after_deaths_at_the_end_of_a_move(k: u8) -> String {
    let mut world = cluster("4+2", usize::from(k) + 4, |it| {
        it.layout.code.k = k;
        it.controllers = 1;
        it.store_latency = millis(5);
    });
    let old = world.holder(k);
    let address = old.address(crate::actor::PortKind::Client);
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    while world.holder(k) == old {
        world.run_until(world.network.now + std::time::Duration::from_micros(10)).unwrap();
    }
    world.kill(&[k + 1, k - 1][..usize::from(k - 1).min(2)]);
    world.inject(Fault::FreezeStore(millis(200)));
    world.wait(100);
    world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
    world.wait(5000);
    let map = world.map();
    let is_first = |key: &String| map.lane_of(commands::slot_of(key.as_bytes())).place == 0;
    let key = (0..).map(|it| format!("key{it}")).find(is_first).unwrap();
    DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key])
}

#[test]
fn a_wide_code_is_read_with_no_controller_after_m_deaths_at_the_end_of_a_move() {
    for k in [4, 6] {
        assert_eq!(read_after_deaths_at_the_end_of_a_move(k), "$-1\r\n");
    }
}

#[test]
fn a_narrow_code_needs_no_controller_after_a_death_at_the_end_of_a_move() {
    let replies = [2, 3].map(read_after_deaths_at_the_end_of_a_move);
    assert_eq!(replies, ["$-1\r\n"; 2], "no read is answered");
}

/// The only free hosts are those of the first lane's layers, which go only once its heir is whole. That heir
/// may have a cut that it cannot confirm without more holders.
#[test]
fn the_layers_of_ended_processes_keep_no_heir_from_a_stripe_that_serves_nothing() {
    let mut world = cluster("4+3", 9, |_| ());
    world.workload.has_scans = false;
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 200, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    let mut ended = Vec::new();
    for _ in 0..2 {
        ended.push(world.holder(0));
        world.kill(&[0]);
        world.wait(1000);
    }
    world.kill(&[2, 3]);
    world.wait(1000);
    let lacks_quorum = |world: &World| world.map().stripes[0].lacks_quorum(world.map().code);
    assert!(lacks_quorum(&world) && world.map().stripes[0].layers_of(0).count() == 2);
    ended.into_iter().for_each(|it| world.inject(Fault::Start(it)));
    world.wait(2000);
    assert!(!lacks_quorum(&world), "two hosts stay idle");
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }).unwrap();
    world.await_recovery().unwrap();
    world.audit().unwrap();
}

/// The first lane's owner loses its memory, and its heirs are paused in turn. Two parities die while a write
/// is in flight, so the last heir's cut needs one more holder. The only idle host has a living layer.
fn assert_rebuilt_beside_a_living_layer(keeps_lanes: bool) {
    let mut world = cluster("4+3", 8, |it| {
        it.keeps_lanes = keeps_lanes;
    });
    world.workload.has_scans = false;
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 200, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    let is_first = |key: &String| world.map().lane_of(commands::slot_of(key.as_bytes())).place == 0;
    let key = (0..).map(|it| format!("key{it}")).find(is_first).unwrap();
    let owner @ ActorId::Node(address) = world.holder(0) else { unreachable!("it is a node") };
    world.kill(&[0]);
    world.inject(Fault::Tamper(address, crate::state_dirs::Tampering::Remove));
    world.wait(1000);
    world.inject(Fault::Start(owner));
    world.inject(Fault::Pause(vec![world.holder(0)], millis(2000)));
    world.wait(3000);
    assert_eq!(world.holder(0), owner);
    let heir = |world: &World| world.map().stripes[0].places[0].unwrap();
    let (paused, client) = (heir(&world), DirectClient::connect(&mut world, &key));
    assert_eq!(client.ask(&mut world, &["SET", &key, "a"]), "+OK\r\n");
    world.inject(Fault::Stall(vec![owner], vec![world.holder(2)], millis(200)));
    client.send_and_forget(&mut world, &["SET", &key, "b"]);
    world.wait(50);
    world.kill(&[2, 3]);
    world.inject(Fault::Pause(vec![owner], millis(4000)));
    world.wait(5000);
    assert!(heir(&world).origin > paused.origin && !heir(&world).stand_in);
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }).unwrap();
    world.wait(10_000);
    assert!(heir(&world).whole, "the heir is never rebuilt");
    world.audit().unwrap();
}

#[test]
fn the_layers_above_an_ended_one_keep_no_heir_from_a_stripe_that_serves_nothing() {
    assert_rebuilt_beside_a_living_layer(false);
}

/// Nothing shows that the lowest layer's state directory is gone (journal/500).
#[test]
#[should_panic(expected = "the heir is never rebuilt")]
fn known_bug_a_narrow_stripe_keeps_an_idle_host_for_a_layer_above_a_lost_state_directory() {
    assert_rebuilt_beside_a_living_layer(true);
}

/// A 2+2 stripe waits for a vote, while one owner has a lease by an earlier epoch (journal/628).
#[test]
fn status_calls_no_keys_refused_that_are_read_while_a_vote_is_awaited() {
    if let Some(crate::Violation::FalseStatus(_, said)) = crate::run(10_931_316, None).violation {
        panic!("{said}");
    }
}

/// One controller still hears a process that has lost its power, while its successor has another place (journal/629).
#[test]
#[should_panic(expected = "too many lanes on or beside")]
fn known_bug_an_ended_process_is_given_its_place_back_beside_its_successor() {
    for delay in (0..100).map(std::time::Duration::from_micros) {
        let report = crate::run::run_adjusted(11_109_983, None, |it| it.store_latency += delay);
        if let Some(violation @ crate::Violation::BadPlacement(..)) = report.violation {
            panic!("{violation}");
        }
    }
}

/// A parity's node is restarted empty, and becomes a stand-in. That keeps the parity's heir from the host,
/// and the parity's layer keeps the stand-in from being promoted.
#[test]
fn a_stand_in_keeps_no_heir_from_a_stripe_that_serves_nothing() {
    let mut world = cluster("4+3", 7, |it| {
        it.controllers = 1;
    });
    world.kill(&[1]);
    world.wait(1000);
    let stand_in = world.holder(1);
    world.inject(Fault::Pause(vec![ActorId::Controller(0)], millis(300)));
    world.kill(&[1]);
    world.inject(Fault::Start(stand_in));
    world.wait(5000);
    let map = world.map();
    assert_eq!(world.holder(1), stand_in);
    assert!(!map.stripes[0].lacks_quorum(map.code), "the stripe serves nothing");
    world.audit().unwrap();
}

#[test]
#[should_panic(expected = "half of the holders serve no key")]
fn known_bug_a_narrow_code_with_no_spare_host_serves_nothing_after_k_deaths() {
    let mut world = cluster("3+2", 5, |_| {});
    world.kill(&[2, 3]);
    world.wait(15_000);
    let answer = DirectClient::connect(&mut world, "key").ask(&mut world, &["EXISTS", "key"]);
    assert_eq!(answer, ":0\r\n", "half of the holders serve no key");
}
