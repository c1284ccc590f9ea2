//! Flipped bits, beside other failures.

use cluster::{CompressionMode, LaneId, StripeId};
use controller::AdminRequest;

use super::cluster;
use crate::actor::NodeAddress;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

/// A parity is replaced in a pause, and is not given its lane back since it is draining. Then one node dies
/// and a bit flips in another: two failures, for which that page needs the parity.
#[test]
fn a_damaged_page_is_repaired_from_a_layer() {
    let mut world = cluster("4+2", 9, |it| {
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    DirectClient::fill_every_lane(&mut world, 600, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world.wait(1500);
    let parity = world.holder(4);
    world.inject(Fault::Pause(vec![parity], millis(1500)));
    world.wait(1000);
    let address = parity.address(crate::actor::PortKind::Client);
    world.repeat_admin_request(&AdminRequest::Drain { address }).unwrap();
    world.wait(2000);
    assert!(world.map().stripes[0].layers_of(4).next().is_some());

    world.kill(&[0]);
    (0..20).for_each(|_| world.inject(Fault::Flip(LaneId { stripe: StripeId(0), place: 1 })));
    world.await_recovery().unwrap();
    world.audit().unwrap();
}

/// Both parities are replaced in a pause, and are not given their lanes back since they are draining. Then a
/// bit flips: one failure, and no decode even fails, since there is no whole parity to ask.
#[test]
fn a_damaged_page_is_repaired_from_a_layer_though_no_parity_is_whole() {
    let mut world = cluster("4+2", 9, |it| {
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    DirectClient::fill_every_lane(&mut world, 600, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world.wait(1500);
    let parities = [4, 5].map(|place| world.holder(place));
    world.inject(Fault::Pause(parities.to_vec(), millis(1500)));
    world.wait(1000);
    for parity in parities {
        let address = parity.address(crate::actor::PortKind::Client);
        world.repeat_admin_request(&AdminRequest::Drain { address }).unwrap();
    }
    world.wait(2000);
    assert_eq!(world.map().stripes[0].layers.len(), 2);

    (0..20).for_each(|_| world.inject(Fault::Flip(LaneId { stripe: StripeId(0), place: 1 })));
    world.await_recovery().unwrap();
    world.audit().unwrap();
}

/// Both parities die, and then `damage` is done while their heirs are filled slowly.
fn cluster_with_new_parities(hosts: u8, damage: impl FnOnce(&mut World)) -> World {
    let mut world = cluster("4+2", hosts.into(), |it| {
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    DirectClient::fill_every_lane(&mut world, 600, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world.wait(1500);
    world.kill(&[4, 5]);
    world.wait(1000);
    damage(&mut world);
    world
}

/// That is three failures for the page. The parities have heirs, or their places are vacant at first.
#[test]
fn a_damaged_page_beside_dead_parities_is_named_and_its_loss_can_be_accepted() {
    for (hosts, places) in [(9, &[1][..]), (9, &[1, 2]), (6, &[1])] {
        let lanes =
            Vec::from_iter(places.iter().map(|&place| LaneId { stripe: StripeId(0), place }));
        let mut world = cluster_with_new_parities(hosts, |world| {
            lanes.iter().cycle().take(20).for_each(|&lane| world.inject(Fault::Flip(lane)));
        });
        world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 20 }).unwrap();
        world.wait(6000);
        let status = world.processes.controllers[&0].controller.status();
        let mut named = Vec::from_iter(status.damaged_slots.iter().map(|it| it.lane));
        named.sort();
        assert_eq!(named, lanes);

        for lane in lanes {
            let owner = NodeAddress::of(world.map().owner(lane).node, &world.map());
            world.processes.failures.note_spoilt_memory(owner);
        }
        world.start_nodes(1.0);
        world.wait(3000);
        world.accept_loss().unwrap();
        world.await_recovery().unwrap();
        assert!(world.map().stripes[0].placed().filter(|(_, it)| it.whole).count() == 6);
    }
}

#[test]
fn a_flipped_parity_is_left_out_only_of_the_audit_before_the_scrub() {
    let (mut world, lane) = (cluster("3+2", 5, |_| ()), LaneId { stripe: StripeId(0), place: 3 });
    (0..8).for_each(|_| world.inject(Fault::Flip(lane)));
    world.audit_before_scrub().unwrap();
    assert!(matches!(world.audit(), Err(crate::checks::Violation::Torn(it, _)) if it == lane));
    world.scrub().unwrap();
    world.audit().unwrap();
}
