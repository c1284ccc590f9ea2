//! Stripes that go on with only k holders. At k = m + 1, a lease needs every one of them.

use controller::AdminRequest;

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::state_dirs::Tampering;
use crate::time::millis;
use crate::world::World;

#[test]
fn a_living_owner_is_read_with_no_controller_after_m_deaths_at_the_end_of_a_move() {
    for k in [3, 4, 6] {
        let mut world = cluster(&format!("{k}+2"), usize::from(k) + 4, |it| {
            it.controllers = 1;
            it.store_latency = millis(5);
        });
        world.end_a_move(k);
        world.kill(&[k + 1, k - 1]);
        world.inject(Fault::FreezeStore(millis(200)));
        world.wait(100);
        world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
        world.wait(5000);
        let key = world.key_at(0);
        let reply = DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]);
        assert_eq!(reply, "$-1\r\n", "no read is answered at {k}+2");
    }
}

#[test]
fn k_holders_serve_every_key_with_no_spare_host() {
    for (code, hosts, dead) in
        [("2+1", 3, &[2][..]), ("3+2", 5, &[3, 4]), ("3+2", 5, &[0, 1]), ("4+3", 7, &[4, 5, 6])]
    {
        let mut world = cluster(code, hosts, |_| {});
        world.kill(dead);
        world.wait(15_000);
        for tag in DirectClient::tag_of_every_lane(&world) {
            let answer = DirectClient::connect(&mut world, &tag).ask(&mut world, &["EXISTS", &tag]);
            assert_eq!(answer, ":0\r\n", "a key is not served at {code}");
        }
    }
}

/// A 4+3 stripe whose lanes are not rebuilt until the repair rate is raised.
fn cluster_with_stalled_rebuilds(hosts: usize, keeps_lanes: bool) -> World {
    let mut world = cluster("4+3", hosts, |it| it.keeps_lanes = keeps_lanes);
    world.workload.has_scans = false;
    DirectClient::fill_every_lane(&mut world, 200, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world
}

/// The only free hosts are those of the first lane's layers, which go only once its heir is whole.
#[test]
fn the_layers_of_ended_processes_keep_no_stripe_from_being_repaired() {
    let mut world = cluster_with_stalled_rebuilds(9, false);
    let mut ended = Vec::new();
    for _ in 0..2 {
        ended.push(world.holder(0));
        world.kill(&[0]);
        world.wait(1000);
    }
    world.kill(&[4, 5]);
    world.wait(1000);
    assert_eq!(world.map().stripes[0].layers_of(0).count(), 2);
    world.start_all(&ended);
    world.wait(2000);
    let key = world.key_at(0);
    assert_eq!(DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]), "$-1\r\n");
    world.assert_heals();
    assert!(world.saves_a_write(), "two hosts stay idle");
}

/// The first lane's owner loses its memory, and its heirs are paused in turn. Two parities die while a write
/// is in flight, so the last heir's cut needs every other holder. The only idle host has a living layer. If nodes keep
/// their lanes, nothing shows that the lowest layer's state directory is gone.
#[test]
fn an_heir_is_rebuilt_though_the_only_idle_host_has_a_layer_above_a_lost_one() {
    for keeps_lanes in [false, true] {
        let mut world = cluster_with_stalled_rebuilds(9, keeps_lanes);
        let key = world.key_at(0);
        let owner @ ActorId::Node(address) = world.holder(0) else { unreachable!("it is a node") };
        world.kill(&[0]);
        world.inject(Fault::Tamper(address, Tampering::Remove));
        world.wait(1000);
        world.inject(Fault::Start(owner));
        world.inject(Fault::Pause(vec![world.holder(0)], millis(2000)));
        world.wait(3000);
        let client = DirectClient::connect(&mut world, &key);
        assert_eq!(client.ask(&mut world, &["SET", &key, "a"]), "+OK\r\n");
        world.inject(Fault::Stall(vec![client.owner], vec![world.holder(4)], millis(200)));
        client.send_and_forget(&mut world, &["SET", &key, "b"]);
        world.wait(50);
        world.kill(&[4, 5]);
        world.inject(Fault::Pause(vec![client.owner], millis(4000)));
        world.wait(5000);
        assert!(world.map().stripes[0].layers_of(0).count() >= 2);
        world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }).unwrap();
        world.wait(10_000);
        assert!(world.map().stripes[0].places[0].unwrap().whole, "the heir is never rebuilt");
        world.audit().unwrap();
    }
}

/// A parity's node is restarted empty, and becomes a stand-in. That keeps the parity's heir from the host,
/// and the parity's layer keeps the stand-in from being promoted.
#[test]
fn a_stripe_serves_though_its_stand_in_is_restarted_empty() {
    for (code, hosts) in [("3+2", 5), ("4+3", 7)] {
        let mut world = cluster(code, hosts, |it| it.controllers = 1);
        world.kill(&[1]);
        world.wait(1000);
        assert!(world.map().stripes[0].places[1].unwrap().stand_in);
        world.inject(Fault::Pause(vec![CONTROLLERS[0]], millis(300)));
        world.restart_all(&[world.holder(1)]);
        world.wait(5000);
        world.assert_heals();
    }
}

/// One controller has yet to miss a parity that has lost its power, while the other admits the next process on that
/// host, and another parity dies. The simulator checks that no map gives one host two places (journal/629).
#[test]
fn an_ended_process_is_not_given_its_place_back_beside_its_successor() {
    for lag_ms in (100..1500).step_by(100) {
        let mut world = cluster("3+2", 5, |_| {});
        world.wait(1000);
        let parity = world.holder(3);
        world.inject(Fault::Delay(
            vec![parity],
            vec![CONTROLLERS[1]],
            millis(lag_ms),
            millis(4000),
        ));
        world.kill(&[4]);
        world.wait(lag_ms);
        world.inject(Fault::End(parity, MachineState::PoweredOff));
        world.inject(Fault::Start(parity));
        world.wait(lag_ms / 2);
        world.inject(Fault::Pause(vec![CONTROLLERS[0]], millis(2000)));
        world.wait(5000);
        world.assert_heals();
    }
}
