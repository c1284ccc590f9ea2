//! Restores in a cluster that has no spare host, so that one death stops its writes.

use std::time::Duration;

use controller::{AdminReply, AdminRequest, LossList, RestoreScope};

use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::process::BackupProfile;
use crate::scripts::cluster;
use crate::time::{TrueTime, millis};
use crate::world::World;

const OWNER: u8 = 0;
const PARITY: u8 = 4;
const KEPT: &str = "$4\r\nkept\r\n";

/// A backed-up 4+2 stripe on six hosts, each of whose lanes takes a restore many steps.
fn cluster_with_no_spare(keeps_lanes: bool) -> World {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = cluster("4+2", 6, |it| {
        it.backup = Some(profile);
        it.keeps_lanes = keeps_lanes;
        it.controllers = 1;
        it.network.latency = millis(1);
    });
    world.stop_clients().unwrap();
    world.backup_checked_at = TrueTime::MAX;
    DirectClient::fill_every_lane(&mut world, 200, "kept");
    world.finish_backup_round().unwrap();
    world
}

/// The reply to a `GET` in each lane, in the order of their slots.
fn read_every_lane(world: &mut World) -> Vec<String> {
    let tags = DirectClient::tag_of_every_lane(world);
    let read =
        |tag: &String| DirectClient::connect(world, tag).ask(world, &["GET", &format!("{tag}0")]);
    tags.iter().map(read).collect()
}

fn restore(world: &World, scope: RestoreScope) -> AdminRequest {
    let (source, loss) = (world.restore_source(None), LossList::default());
    AdminRequest::Restore {
        id: 1,
        replaces: None,
        source,
        scope,
        loss,
        findings: Default::default(),
    }
}

fn cancel(world: &mut World) {
    world.repeat_admin_request(&AdminRequest::CancelRestore { id: 2 }).unwrap();
    world.wait(2000);
}

#[test]
fn beside_a_dead_host_no_restore_or_flush_begins_and_a_dry_run_says_so() {
    for victim in [OWNER, PARITY] {
        let mut world = cluster_with_no_spare(false);
        world.kill(&[victim]);
        world.wait(3000);
        for request in [
            restore(&world, RestoreScope::Everything),
            restore(&world, RestoreScope::EverythingIfEmpty),
            AdminRequest::CheckRestore(RestoreScope::Everything),
            AdminRequest::Flush { id: 1 },
        ] {
            let (controller, id) = world.admin_request(request).unwrap();
            world.wait(500);
            let reply = &world.processes.controllers[&controller].replies[&id];
            assert!(
                matches!(reply, AdminReply::Refused(it) if it.contains("could not finish")),
                "{reply:?}"
            );
            assert_eq!(world.map().settings.restore, None);
        }
        assert_eq!(read_every_lane(&mut world), [KEPT; 4]);
    }
}

/// Each lane has a client's write on its way to the host that dies, which can then never be saved.
#[test]
fn a_cancel_opens_every_untouched_lane_though_a_host_has_died_since_the_start() {
    for (victim, keeps_lanes) in [(OWNER, false), (OWNER, true), (PARITY, false), (PARITY, true)] {
        let mut world = cluster_with_no_spare(keeps_lanes);
        let (victim, tags) = (world.holder(victim), DirectClient::tag_of_every_lane(&world));
        let clients = Vec::from_iter(tags.iter().map(|tag| DirectClient::connect(&mut world, tag)));
        for value in ["saved", "unsaved"] {
            if value == "unsaved" {
                world.inject(Fault::Pause(vec![victim], millis(1000)));
            }
            for (client, tag) in clients.iter().zip(&tags) {
                client.send_and_forget(&mut world, &["SET", tag, value]);
            }
            world.wait(20);
        }
        world.backup_store.down_until = world.network.now + millis(60_000);
        world.replace_everything(world.restore_source(None));
        world.inject(Fault::End(victim, MachineState::Stopped));
        world.wait(3000);
        assert!(
            read_every_lane(&mut world)
                .iter()
                .all(|it| it.starts_with("-TRYAGAIN this key's slot is being"))
        );
        cancel(&mut world);
        assert_eq!(read_every_lane(&mut world), [KEPT; 4]);
    }
}

/// The victim's last messages never arrive. So it may hold a step that the others have retracted or never
/// seen. It brings that step back in its state directory, while all that know better are away.
#[test]
fn a_lane_that_a_cancel_has_opened_stays_whole_when_the_dead_host_returns() {
    let (mut opened, mut emptied) = (0, 0);
    for (victim, delay_ms) in
        [OWNER, PARITY].into_iter().flat_map(|it| (0..16).map(move |ms| (it, ms)))
    {
        let mut world = cluster_with_no_spare(true);
        let mut others = Vec::from([OWNER, PARITY, PARITY + 1].map(|place| world.holder(place)));
        let victim = world.holder(victim);
        others.retain(|&node| node != victim);
        world.admin_request(restore(&world, RestoreScope::Everything));
        world.wait(delay_ms);
        let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node).collect();
        world.inject(Fault::Stall(vec![victim], nodes, Duration::from_secs(3)));
        world.wait(5);
        world.inject(Fault::End(victim, MachineState::Stopped));
        world.wait(3000);
        cancel(&mut world);
        let before = read_every_lane(&mut world);

        others.iter().for_each(|&node| world.inject(Fault::End(node, MachineState::Stopped)));
        world.inject(Fault::Start(victim));
        world.wait(5000);
        others.iter().for_each(|&node| world.inject(Fault::Start(node)));
        world.await_recovery().unwrap();
        let (after, skipped) = (read_every_lane(&mut world), world.restore_job().skipped);
        let warnings = world.processes.controllers[&0].controller.status().warnings.concat();
        assert_eq!(warnings.contains("A cancelled restore has left slots"), !skipped.is_empty());
        for ((before, after), range) in before.iter().zip(after).zip(&world.map().slots) {
            if skipped.contains(range) {
                assert!(
                    before.starts_with("-TRYAGAIN this key's slot is being") && after == "$-1\r\n",
                    "{before} {after}"
                );
                emptied += 1;
            } else {
                assert_eq!(after, KEPT, "after a death at {delay_ms} ms");
                opened += usize::from(before == KEPT);
            }
        }
    }
    assert!(opened > 0 && emptied > 0, "the deaths miss the writing: {opened}, {emptied}");
}

/// Every slot takes writes, but a recording has no room for a whole lane (operator9-3).
#[test]
#[should_panic(expected = "cannot be written while nodes are missing")]
fn known_bug_no_restore_begins_while_a_zone_is_lost() {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = cluster("4+2", 9, |it| {
        it.layout.racks = Some(3);
        it.keeps_lanes = true;
        it.backup = Some(profile);
    });
    world.finish_backup_round().unwrap();
    let layout = world.scenario.layout;
    let zone = layout.initial_nodes().filter(|&it| layout.rack(it) == Some(0)).map(ActorId::Node);
    world.end_all(&Vec::from_iter(zone), MachineState::Stopped);
    world.wait(5000);
    assert!(world.saves_a_write());
    world.repeat_admin_request(&restore(&world, RestoreScope::Everything)).unwrap();
}
