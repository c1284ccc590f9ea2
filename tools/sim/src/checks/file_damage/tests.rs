use std::collections::BTreeSet;

use super::*;
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scripts::cluster;
use crate::state_dirs::Tampering;

/// The two were written apart, so each checks the other.
#[test]
fn recovery_drops_the_lane_that_is_called_damaged_and_no_other() {
    let (mut harmless, mut harmful) = (0, 0);
    for round in 0..250 {
        let mut world = cluster("3+2", 5, |it| {
            it.keeps_lanes = true;
            it.keys = 1 + round % 9;
        });
        let actor @ ActorId::Node(address) = world.holder(round as u8 % 5) else { unreachable!() };
        world.set_load_level(LoadLevel::Steady);
        world.wait(round as u64);
        world.inject(Fault::End(actor, MachineState::Stopped));
        let dirs = &mut world.processes.state_dirs;
        let recover = |dirs: &mut crate::state_dirs::StateDirs| {
            BTreeSet::from_iter(dirs.open(address).lanes.iter().map(|(it, _)| {
                (LaneId { stripe: StripeId(it.stripe), place: it.place }, MapVersion(it.origin))
            }))
        };
        let (mut lanes, before) = (recover(dirs), dirs.snapshot(address));
        dirs.tamper(address, Tampering::DamageFile, &mut world.rng);
        let after = dirs.snapshot(address);
        match FileDamage::between(&before, &after) {
            FileDamage::Harmless => harmless += usize::from(before != after),
            FileDamage::OneLane(lane, origin) => {
                harmful += 1;
                assert!(lanes.remove(&(lane, origin)), "round {round}");
            }
            FileDamage::Unknown => panic!("the log's layout has changed"),
        }
        assert_eq!(recover(dirs), lanes, "round {round}");
    }
    assert!(harmless >= 10 && harmful >= 100, "{harmless} were harmless, and {harmful} not");
}

#[test]
fn old_files_fail_the_lanes_that_they_change_and_no_other() {
    let mut world = cluster("3+2", 5, |it| {
        it.keeps_lanes = true;
        it.layout.stripes = 8;
        it.keys = 1;
    });
    let map = world.map();
    let written = map.lane_of(world.workload.keys[0].slot);
    let address = crate::actor::NodeAddress::of(map.owner(written).node, &map);
    world.wait(3000);
    world.inject(Fault::CopyStateDir(address));
    world.set_load_level(LoadLevel::Steady);
    world.wait(200);
    world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));

    let dirs = &mut world.processes.state_dirs;
    let before = dirs.snapshot(address);
    dirs.tamper(address, Tampering::OverwriteLanesWithCopy, &mut world.rng);
    let damage = FileDamage::of_old_lanes(&before, &dirs.snapshot(address));
    assert!(damage.contains(&FileDamage::OneLane(written, map.owner(written).origin)));
    let kept = dirs.open(address).lanes;
    assert!(!kept.is_empty());
    for (label, _) in kept {
        let lane = LaneId { stripe: StripeId(label.stripe), place: label.place };
        assert!(!damage.contains(&FileDamage::OneLane(lane, MapVersion(label.origin))));
    }
}
