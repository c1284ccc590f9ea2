//! Rebuilds, fills and scrubs that must end, and heirs that must find a host.

use cluster::CompressionMode;
use controller::AdminRequest;

use super::cluster;
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;

#[test]
fn a_scrub_ends_though_no_parity_is_left() {
    let mut world = cluster("3+2", 5, |_| {});
    world.kill(&[3, 4]);
    world.await_recovery().unwrap();
    world.scrub().unwrap();
}

#[test]
fn the_slow_scrub_does_not_starve_a_slow_rebuild() {
    let mut world = cluster("4+3", 7, |_| ());
    world.inject(Fault::Start(ActorId::Node(NodeAddress(7))));
    world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 1000 }));
    world.wait(500);
    world.kill(&[4]);
    world.wait(30_000);
    assert!(world.map().stripes[0].places[4].unwrap().whole);
}

#[test]
fn a_parity_is_filled_though_its_links_are_never_free_of_deltas() {
    let mut world = cluster("5+2", 8, |it| {
        it.compression = CompressionMode::None;
        it.network.latency = millis(1);
        it.network.buffer_bytes = 1 << 20;
    });
    world.set_load_level(LoadLevel::Idle);
    let client = DirectClient::connect(&mut world, "{busy}");
    client.fill(&mut world, 200, |index| format!("{{busy}}{index}"), &"v".repeat(100));
    let dead = world.holder(5);
    world.kill(&[5]);
    while world.holder(5) == dead {
        world.wait(1);
    }
    // The heir acknowledges last, so each of its acknowledgements lets more writes in.
    world.network.delay(
        client.owner,
        world.holder(5),
        millis(10),
        world.network.now + millis(9000),
    );
    for write in 0..1000 {
        client.send_and_forget(&mut world, &["SET", "{busy}", &format!("{write:04}").repeat(250)]);
        world.wait(3);
    }
    assert!(world.map().stripes[0].places[5].unwrap().whole);
}

#[test]
fn a_new_host_is_filled_by_several_others_at_once() {
    let mut world = cluster("2+1", 5, |scenario| {
        scenario.layout.stripes = 10;
        scenario.network.buffer_bytes = 1 << 16;
        scenario.compression = CompressionMode::None;
    });
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 1500, &"v".repeat(50));
    let bytes_per_s = 10_000;
    world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s }));
    world.wait(500);
    world.inject(Fault::Start(ActorId::Node(NodeAddress(5))));
    world.wait(5000);
    let stats = world.processes.nodes.values_mut().map(|it| it.node.stats());
    let sent: Vec<u64> = stats.map(|it| it.repair_sent_bytes).collect();
    assert!(sent.iter().filter(|&&it| it > 3 * bytes_per_s).count() > 2, "{sent:?}");
}

/// Scripts of returns count on this: their audits pass only if nothing is left to rebuild.
#[test]
fn the_audit_of_a_script_leaves_the_repair_rate_alone() {
    let mut world = cluster("3+2", 5, |_| ());
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world.audit().unwrap();
    world.wait(1000);
    assert_eq!(world.map().settings.repair_bytes_per_s, 1);
}

/// Each rack is full, and each stand-in is in the rack that the other lane's heir needs. Loads and ties settle where a
/// stand-in is, so there are many stripes, and every pair of owners is tried.
#[test]
fn stand_ins_do_not_keep_each_others_heirs_out_of_their_racks() {
    let mut crossed_stripes = 0;
    for places in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let mut world = cluster("4+2", 6, |it| {
            it.layout.racks = Some(3);
            it.layout.stripes = 16;
        });
        let owners = world.holders(places);
        for &owner in &owners {
            world.inject(Fault::End(owner, MachineState::Stopped));
            world.wait(1000);
        }
        let map = world.map();
        let rack = |node| &map.members[&node].profile.rack;
        for stripe in &map.stripes {
            let stand_ins = stripe.placed().filter(|(_, it)| it.stand_in);
            let racks = Vec::from_iter(stand_ins.filter_map(|(place, stand_in)| {
                Some((rack(stripe.layers_of(place).next()?.node), rack(stand_in.node)))
            }));
            let is_crossed =
                racks.iter().any(|&(from, to)| from != to && racks.contains(&(to, from)));
            crossed_stripes += usize::from(is_crossed);
        }
        world.start_all(&owners);
        world.wait(10_000);
        assert!(!world.map().stripes.iter().any(crate::checks::is_short), "the stand-ins stay");
        world.scrub().unwrap();
        world.audit().unwrap();
    }
    assert!(crossed_stripes > 0, "no two stand-ins were in each other's racks");
}

#[test]
fn a_lane_that_came_and_went_between_two_reports_counts_in_the_peak_of_the_second() {
    let mut world = cluster("3+2", 5, |_| {});
    world.inject(Fault::Pause(vec![world.holder(0)], millis(1500)));
    world.wait(1400);
    let ActorId::Node(stand_in) = world.holder(0) else { unreachable!() };
    world.wait(5000);
    let node = &mut world.processes.nodes.get_mut(&stand_in).unwrap().node;
    let memory = node.stats().memory;
    let now_bytes = memory.records + memory.index + memory.holes + memory.parity + memory.dormant;
    assert!(node.take_peak_lane_bytes() > now_bytes);
    assert_eq!(node.take_peak_lane_bytes(), now_bytes);
}

/// An owner dies, and then its stand-in. Both hosts come back empty during a halt. Loads and ties settle
/// which node stands in for which lane, so there are many stripes, and every place is tried.
#[test]
fn stand_ins_do_not_keep_each_others_heirs_off_their_hosts() {
    for place in 0..4 {
        let mut world = cluster("4+2", 6, |it| {
            it.layout.stripes = 16;
        });
        let mut others = Vec::from_iter((0..6).map(|place| world.holder(place)));
        let owner = world.holder(place);
        world.kill(&[place]);
        world.wait(1000);
        let stand_in = world.holder(place);
        others.retain(|it| ![owner, stand_in].contains(it));
        world.inject(Fault::Pause(others, millis(3000)));
        world.wait(1000);
        world.inject(Fault::End(stand_in, MachineState::Stopped));
        world.wait(500);
        [owner, stand_in].into_iter().for_each(|it| world.inject(Fault::Start(it)));
        world.wait(10_000);
        assert!(!world.map().stripes.iter().any(crate::checks::is_short), "the stand-ins stay");
        world.scrub().unwrap();
        world.audit().unwrap();
    }
}
