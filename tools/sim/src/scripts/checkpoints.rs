//! A backup's checkpoints and logs, while its store is slow, down or emptied.

use stripe::Geometry;

use super::{cluster, unstarted_cluster};
use crate::clients::LoadLevel;
use crate::process::BackupProfile;
use crate::time::millis;
use crate::world::World;

/// A point keeps its node's log from its oldest checkpoint on, which could otherwise be hours of writes.
#[test]
fn the_checkpoints_of_a_restore_point_are_taken_just_before_it() {
    let profile =
        BackupProfile { retention: millis(1000), latency: millis(1), flakiness: 0.0, reach: 40 };
    let mut world = cluster("3+2", 5, |it| {
        it.backup = Some(profile);
        it.skew = millis(0);
    });
    world.wait(45_000);
    let catalog = backup::Catalog::read(&world.backup_store.objects, world.map().cluster).unwrap();
    assert!(catalog.kept.points_us.len() >= 4, "{:?}", catalog.kept);
    for &point_us in &catalog.kept.points_us[1..] {
        for chosen in catalog.choose(Some(point_us)) {
            assert!(point_us - chosen.checkpoint.unwrap().1 <= 10_000_000 / 16, "{chosen:?}");
        }
    }
}

/// A lane's first manifest is slow to be stored, and meanwhile the lane's log overflows, which ends its
/// chain. The segments that the manifest needs must still be there when it is listed.
#[test]
fn a_manifest_that_outlives_its_chain_keeps_its_log() {
    let profile =
        BackupProfile { retention: millis(1000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = unstarted_cluster("3+2", 5, |it| it.backup = Some(profile));
    world.backup_store.manifest_delay = millis(10_000);
    world.bootstrap().unwrap();
    world.wait(1000);
    let (cluster, began) = (world.map().cluster, world.network.now);

    world.backup_store.down_until = began + millis(4000);
    world.set_load_level(LoadLevel::Steady);
    world.wait(4000);
    world.stop_clients().unwrap();
    let reports = world.processes.nodes.values_mut().filter_map(|it| it.node.stats().backup);
    assert!(reports.map(|it| it.log_overflows).sum::<u64>() > 0);

    world.run_until(began + millis(10_000)).unwrap();
    let store = &world.backup_store.objects;
    let steps = backup::verify_steps(&backup::Catalog::read(store, cluster).unwrap());
    assert!(!steps.is_empty());
    steps.into_iter().for_each(|step| _ = step.run(store, Geometry::MINIATURE).unwrap());
}

/// The first checkpoints have stored their parts, and their manifests are on their way.
#[test]
fn a_checkpoint_whose_parts_vanish_before_its_manifest_lands_is_not_counted_on() {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = unstarted_cluster("3+2", 5, |it| it.backup = Some(profile));
    world.backup_store.manifest_delay = millis(10_000);
    world.bootstrap().unwrap();
    world.wait(1000);
    world.backup_store.manifest_delay = millis(0);
    world.empty_backup_store();
    let recoverable_lanes = |world: &mut World| -> usize {
        let reports = world.processes.nodes.values_mut().filter_map(|it| it.node.stats().backup);
        reports.map(|it| it.lanes.len()).sum()
    };
    assert_eq!(recoverable_lanes(&mut world), 0);
    for _ in 0..3000 {
        world.wait(5);
        if recoverable_lanes(&mut world) == 3 {
            return world.verify_backup().unwrap();
        }
    }
    panic!("the lanes are never copied again");
}

/// Checkpoints follow each other closely, so the one that a round looks for is often superseded
/// before the answer comes.
#[test]
fn a_round_makes_up_for_a_store_that_is_emptied_at_any_moment() {
    let profile =
        BackupProfile { retention: millis(1000), latency: millis(60), flakiness: 0.0, reach: 1 };
    let mut world = cluster("3+2", 5, |it| it.backup = Some(profile));
    for step in 0..200 {
        world.wait(300 + 3 * step);
        world.empty_backup_and_finish_round().unwrap();
        world.verify_backup().unwrap();
    }
}

/// Each node is written more during one request to the store than its log may hold.
#[test]
fn writes_that_outrun_a_working_store_wait_for_it_and_cost_no_checkpoint() {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(90), flakiness: 0.0, reach: 1 };
    let mut world = cluster("3+2", 5, |it| {
        it.backup = Some(profile);
        it.clients = 40;
        it.largest_value = 2000;
    });
    world.set_load_level(LoadLevel::Steady);
    world.wait(5000);
    let reports = world.processes.nodes.values_mut().filter_map(|it| it.node.stats().backup);
    assert_eq!(reports.map(|it| it.log_overflows).sum::<u64>(), 0);
    world.verify_backup().unwrap();
}

/// Each put takes longer than a write may wait at a time.
#[test]
fn writes_are_slowed_to_the_pace_of_a_slow_store() {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(1), flakiness: 0.0, reach: 1 };
    for delay_ms in [150, 600] {
        let mut world = cluster("3+2", 5, |it| {
            it.backup = Some(profile);
            it.clients = 40;
            it.largest_value = 2000;
        });
        world.backup_store.put_delay = millis(delay_ms);
        world.set_load_level(LoadLevel::Steady);
        let mut overflows_after = |ms| {
            world.wait(ms);
            let nodes = world.processes.nodes.values_mut();
            nodes.filter_map(|it| Some(it.node.stats().backup?.log_overflows)).sum::<u64>()
        };
        assert_eq!(overflows_after(3000), overflows_after(8000), "{delay_ms}");
        world.finish_backup_round().unwrap();
        world.verify_backup().unwrap();
    }
}

/// The value is many times what the log may take at first.
#[test]
fn a_large_value_beside_a_slow_store_holds_other_writes_only_briefly() {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = cluster("3+2", 5, |it| it.backup = Some(profile));
    world.stop_clients().unwrap();
    world.backup_store.put_delay = millis(1900);
    let key = world.key_at(0);
    let client = crate::direct_client::DirectClient::connect(&mut world, &key);
    let (large_key, mut rng) = (format!("{{{key}}}large"), crate::rng::SimRng::new(1));
    for step in 0..100 {
        if step % 10 == 9 {
            let value = String::from_iter((0..12_000).map(|_| rng.between(97, 122) as u8 as char));
            assert_eq!(client.ask(&mut world, &["SET", &large_key, &value]), "+OK\r\n");
        }
        let reply = client.ask_briefly(&mut world, &["INCR", &key], millis(1200));
        assert_eq!(reply, format!(":{}\r\n", step + 1));
        world.wait(100);
    }
}

/// The retention is so short that a checkpoint is often pruned before its successor has been confirmed.
#[test]
fn a_checkpoint_that_is_pruned_early_is_not_taken_for_an_emptied_store() {
    let profile =
        BackupProfile { retention: millis(20), latency: millis(300), flakiness: 0.0, reach: 1 };
    let mut world = cluster("3+2", 5, |it| {
        it.backup = Some(profile);
        it.skew = millis(0);
    });
    world.wait(600_000);
    assert_eq!(world.reached[probes::RarePath::BackupFoundEmptied as usize], 0);
}
