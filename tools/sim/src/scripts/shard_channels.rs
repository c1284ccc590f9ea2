//! A shard channel's slot moves away from the node of its subscribers.

use super::subscriptions::quiet_cluster;
use crate::direct_client::DirectClient;
use crate::world::World;

const IOREDIS: &str = "ioredis-cluster(ssubscriber)";

/// A channel, and a subscriber of this `name` and `version` that has stayed at its slot's former owner.
fn subscriber_left_behind(name: &str, version: &str) -> (World, String, DirectClient) {
    let mut world = quiet_cluster();
    let channel = world.key_at(0);
    let subscriber = DirectClient::connect(&mut world, &channel);
    assert_eq!(subscriber.ask(&mut world, &["CLIENT", "SETNAME", name]), "+OK\r\n");
    assert_eq!(subscriber.ask(&mut world, &["CLIENT", "SETINFO", "LIB-VER", version]), "+OK\r\n");
    assert!(subscriber.ask(&mut world, &["SSUBSCRIBE", &channel]).contains("ssubscribe"));
    world.begin_drain(subscriber.owner);
    world.wait_until(|it| it.holder(0) != subscriber.owner);
    world.wait(500);
    (world, channel, subscriber)
}

#[test]
fn spublish_counts_a_subscriber_that_has_stayed_at_the_former_owner() {
    let (mut world, channel, subscriber) = subscriber_left_behind("player", "1.0.0");
    let publisher = DirectClient::connect(&mut world, &channel);
    assert_eq!(publisher.ask(&mut world, &["SPUBLISH", &channel, "invitation"]), ":1\r\n");
    world.wait(100);
    assert!(subscriber.take_replies(&mut world).contains("invitation"));

    subscriber.hang_up(&mut world);
    world.wait(500);
    assert_eq!(publisher.ask(&mut world, &["SPUBLISH", &channel, "invitation"]), ":0\r\n");
}

#[test]
fn ioredis_is_told_that_its_shard_subscription_has_ended_and_hears_no_more() {
    let (mut world, channel, subscriber) = subscriber_left_behind(IOREDIS, "6.2.0");
    let publisher = DirectClient::connect(&mut world, &channel);
    assert_eq!(publisher.ask(&mut world, &["SPUBLISH", &channel, "invitation"]), ":0\r\n");
    world.wait(100);
    let notice = format!("*3\r\n$12\r\nsunsubscribe\r\n${}\r\n{channel}\r\n:0\r\n", channel.len());
    assert_eq!(subscriber.take_replies(&mut world), notice);
}

#[test]
fn an_ioredis_that_would_ignore_the_end_of_its_shard_subscription_is_closed() {
    for version in ["5.11.1", ""] {
        let (mut world, _, subscriber) = subscriber_left_behind(IOREDIS, version);
        assert_eq!(subscriber.take_replies_if_open(&mut world), None, "version {version}");
    }
}
