//! A restore by pattern sets one player back, and nobody else.

use backup::{BackupKeys, MatchingKeys};
use commands::KeyPattern;
use probes::Rule;
use stripe::Geometry;

use super::backed_up_cluster_with;
use crate::direct_client::DirectClient;

#[test]
fn a_player_is_set_back_whole_and_a_neighbour_in_the_same_slot_is_not() {
    let mut world = backed_up_cluster_with(7, |it| it.clients = 0);
    let client = DirectClient::connect(&mut world, "{a}");
    client.send_bytes(
        &mut world,
        b"SET {a}1:gold 100\r\nSET {a}2:gold 100\r\nRPUSH {a}1:bag x y\r\n",
    );
    let until_us = world.quiet_moment_us();
    client.send_bytes(
        &mut world,
        b"SET {a}1:gold 0\r\nSET {a}2:gold 200\r\nDEL {a}1:bag\r\nSET {a}1:sword 1\r\n",
    );
    world.wait(100);
    let (map, slot) = (world.map(), commands::slot_of(b"{a}"));
    world.kill(&[map.lane_of(slot).place]);
    world.await_recovery().unwrap();
    world.finish_backup_round().unwrap();

    let source = BackupKeys::new(world.restore_source(Some(until_us)), Geometry::MINIATURE);
    let pattern = KeyPattern::new("{a}1:*").unwrap();
    let keys = MatchingKeys::read(&source, &world.backup_store.objects, &pattern).unwrap();
    let present = [b"{a}1:gold".to_vec(), b"{a}1:sword".to_vec()];
    let client = DirectClient::connect(&mut world, "{a}");
    client.send_pipeline(&mut world, keys.transaction(slot, &present).unwrap().into_iter());
    world.wait(100);
    let values = client.ask(&mut world, &["MGET", "{a}1:gold", "{a}2:gold", "{a}1:sword"]);
    assert_eq!(values, "*3\r\n$3\r\n100\r\n$3\r\n200\r\n$-1\r\n", "the player is torn");
    assert_eq!(client.ask(&mut world, &["LLEN", "{a}1:bag"]), ":2\r\n");
}

#[test]
#[should_panic(expected = "the player is torn")]
fn a_key_that_is_newer_than_the_moment_must_go() {
    probes::plant_bug(Some(Rule::SetBackDeletesNewer));
    a_player_is_set_back_whole_and_a_neighbour_in_the_same_slot_is_not();
}
