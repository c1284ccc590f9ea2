//! One object vanishes, or is cut short, in a store that keeps all the others.

use backup::{BackupKeys, KeySource, SlotSpan};
use stripe::Geometry;

use super::{KEY, backed_up_cluster_with};
use crate::direct_client::DirectClient;
use crate::process::BackupProfile;
use crate::scripts::cluster;
use crate::time::{TrueTime, millis};
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Object {
    LastPart,
    Manifest,
    MiddleSegment,
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Whole(Object),
    LastByte(Object),
}

fn cases() -> impl Iterator<Item = (Loss, &'static str)> {
    [Object::LastPart, Object::Manifest, Object::MiddleSegment]
        .into_iter()
        .flat_map(|it| [Loss::Whole(it), Loss::LastByte(it)])
        .flat_map(|it| [(it, "/simulated"), (it, "s3://simulated")])
}

/// A cluster whose store has lost an object that the lane of [`KEY`] needs, well after it was stored.
fn cluster_that_has_lost(loss: Loss, url: &'static str) -> World {
    let mut world = backed_up_cluster_with(6, |it| it.backup_url = url);
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 60, &"v".repeat(1500));
    world.empty_backup_and_finish_round().unwrap();
    for _ in 0..20 {
        world.set("new");
        world.wait(250);
    }
    world.finish_backup_round().unwrap();

    world.backup_checked_at = TrueTime::MAX;
    let catalog = world.catalog();
    let of_key = catalog.checkpoints.iter().filter(|it| it.0.slots.first == 0);
    let (checkpoint, _) = of_key.max_by_key(|it| it.0.rank).unwrap();
    let mut objects = world.backup_store.objects.objects.borrow_mut();
    let named =
        |part: String| Vec::from_iter(objects.keys().filter(|it| it.contains(&part)).cloned());
    let (Loss::Whole(object) | Loss::LastByte(object)) = loss;
    let victim = match object {
        Object::LastPart => named(format!("/pages/{checkpoint}/")).split_off(1).pop(),
        Object::Manifest => named(format!("/checkpoints/{checkpoint}-")).pop(),
        Object::MiddleSegment => {
            named(format!("/logs/{}/{:012}-", checkpoint.log, checkpoint.first_segment + 5)).pop()
        }
    };
    let (name, bytes) = objects.remove_entry(&victim.expect("the lane needs one")).unwrap();
    if let Loss::LastByte(_) = loss {
        objects.insert(name, bytes.slice(..bytes.len() - 1));
    }
    drop(objects);
    world
}

#[test]
fn a_round_makes_up_for_any_one_object_that_has_vanished() {
    for (loss, url) in cases() {
        let mut world = cluster_that_has_lost(loss, url);
        world.finish_backup_round().unwrap();
        world.assert_store_has("new", None);
    }
}

#[test]
fn status_confirms_nothing_after_an_object_has_vanished_until_it_is_made_up_for() {
    for (loss, url) in cases() {
        let mut world = cluster_that_has_lost(loss, url);
        let lost_at = world.network.now;
        // A report's age leaves out its own way to the controller.
        let slack = millis(2) + 2 * world.scenario.network.latency;
        let is_confirmed = |world: &World| {
            let lag_ms = world.backup_status().confirmed_lag_ms;
            lag_ms.is_some_and(|it| millis(it) + slack < world.network.now - lost_at)
        };
        while !is_confirmed(&world) {
            assert!(world.network.now - lost_at < millis(120_000), "{loss:?} in {url}");
            world.wait(50);
        }
        world.assert_store_has("new", None);
    }
}

#[test]
fn a_reader_follows_a_checkpoint_that_is_pruned_to_its_successor() {
    let profile =
        BackupProfile { retention: millis(1000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = cluster("3+2", 5, |it| it.backup = Some(profile));
    world.set("new");
    world.finish_backup_round().unwrap();
    let keys = BackupKeys::new(world.restore_source(None), Geometry::MINIATURE);
    let has_key = |world: &World| {
        let mut is_found = false;
        let found = keys.read(&world.backup_store.objects, SlotSpan::ALL, &mut |piece| {
            is_found |= piece.key == KEY.as_bytes();
            Ok(())
        });
        found.map(|_| is_found)
    };
    assert_eq!(has_key(&world), Ok(true));
    let listed = world.catalog().checkpoints;
    world.wait_until(|it| it.catalog().checkpoints.iter().all(|it| !listed.contains(it)));
    assert_eq!(has_key(&world), Ok(true));
}
