//! A `WATCH` that is held for a planned change is answered within the second that the guide gives a request.

use std::time::Duration;

use controller::AdminRequest;

use super::cluster;
use super::fronts::{keep_hot, shown_node};
use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

const TIMEOUT: Duration = Duration::from_secs(1);

/// Drains the owner of the first lane, which has a watch open, and kills the next owner before that watch ends.
fn drain_in_vain() -> (World, DirectClient, String) {
    let mut world = cluster("3+2", 6, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let (owner, next, key) = (world.holder(0), world.spares(), world.key_at(0));
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    world.begin_drain(owner);
    world.wait(250);
    world.end_all(&next, MachineState::Stopped);
    (world, client, key)
}

#[track_caller]
fn assert_watch_is_held_and_admitted(world: &mut World, client: DirectClient, key: &str) {
    assert_eq!(client.ask_briefly(world, &["WATCH", key], millis(50)), "", "no notice was given");
    world.run_until(world.network.now + (TIMEOUT - millis(50))).unwrap();
    assert_eq!(world.holder(0), client.owner);
    assert_eq!(client.take_replies(world), "+OK\r\n", "the watch still waits");
}

#[test]
fn a_watch_waits_for_under_a_second_if_its_lane_does_not_move_after_all() {
    let (mut world, client, key) = drain_in_vain();
    assert_eq!(client.ask_briefly(&mut world, &["UNWATCH"], millis(5)), "+OK\r\n");
    assert_watch_is_held_and_admitted(&mut world, client, &key);
}

/// The wait for the open watch and the wait for the map add up.
#[test]
#[should_panic(expected = "the watch still waits")]
fn known_bug_a_watch_waits_for_over_a_second_behind_a_long_one_if_its_lane_then_stays() {
    let (mut world, _, key) = drain_in_vain();
    let other = DirectClient::connect(&mut world, &key);
    assert_watch_is_held_and_admitted(&mut world, other, &key);
}

/// A watch of ioredis keeps the lane for 5 s.
#[test]
fn a_lane_s_next_owner_redirects_within_a_second_while_a_watch_keeps_the_lane() {
    let mut world = cluster("3+2", 6, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let (owner, next, key) = (world.holder(0), world.spares()[0], world.key_at(0));
    let watcher = DirectClient::connect(&mut world, &key);
    assert_eq!(watcher.ask(&mut world, &["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]), "+OK\r\n");
    assert_eq!(watcher.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    world.begin_drain(owner);
    world.wait(1000);
    let client = DirectClient::connect_to(&mut world, next);
    assert_eq!(client.ask_briefly(&mut world, &["INCR", &key], millis(50)), "", "it is not held");
    world.run_until(world.network.now + TIMEOUT * 3 / 4).unwrap();
    assert_eq!(world.holder(0), owner);
    assert!(client.take_replies(&mut world).starts_with("-MOVED"), "the write still waits");
}

fn set_repair_rate(world: &mut World, bytes_per_s: u64) {
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s }).unwrap();
}

/// Such a lane has no layers left, so it cannot be given back.
#[test]
fn a_watch_waits_for_under_a_second_if_its_heir_ends_a_rebuild_as_the_owner_restarts() {
    let mut world = cluster("3+2", 6, |it| {
        it.keeps_lanes = true;
        it.network.latency = millis(1);
    });
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 100, "a value that fills most of a page");
    set_repair_rate(&mut world, 200);
    let (home, key) = (world.holder(0), world.key_at(0));
    world.terminate(home);
    world.await_end(home);
    world.wait(6000);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    world.inject(Fault::Start(home));
    world.wait(150);
    set_repair_rate(&mut world, 1 << 30);
    world.wait_until(|it| it.map().stripes[0].layers.is_empty());
    assert_eq!(client.ask_briefly(&mut world, &["UNWATCH"], millis(5)), "+OK\r\n");
    assert_watch_is_held_and_admitted(&mut world, client, &key);
}

fn owner_of(world: &World, key: &str) -> ActorId {
    let map = world.map();
    let node = map.owner(map.lane_of(commands::slot_of(key.as_bytes()))).node;
    ActorId::Node(NodeAddress::of(node, &map))
}

/// All the heirs get notice at once, so a lane that came back in a later round would hold its watches until then.
#[test]
fn a_restarted_node_takes_back_together_all_the_lanes_that_hold_watches_for_it() {
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.layout.stripes = 28;
        it.network.latency = millis(5);
    });
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 60, &"y".repeat(200));
    // No heir may finish its rebuild, or that lane would have to be moved back.
    set_repair_rate(&mut world, 20);
    let home = world.holder(0);
    let mut tags = DirectClient::tag_of_every_lane(&world);
    tags.retain(|tag| owner_of(&world, tag) == home);
    world.terminate(home);
    world.await_end(home);
    for tag in &tags {
        let client = DirectClient::connect(&mut world, tag);
        client.fill(&mut world, 200, |index| format!("{tag}{index}"), &"x".repeat(200));
        let requests = [vec!["WATCH".to_owned(), tag.clone()], vec!["UNWATCH".to_owned()]];
        client.exchange(&mut world, requests.into_iter(), "+OK", 2);
    }
    world.wait(1100);
    world.inject(Fault::Start(home));
    world.wait_until(|it| tags.iter().any(|tag| owner_of(it, tag) == home));
    let began = world.network.now;
    world.wait_until(|it| tags.iter().all(|tag| owner_of(it, tag) == home));
    let took = world.network.now - began;
    assert!(took < millis(100), "the last of {} lanes came {took:?} after the first", tags.len());
}

/// The node cannot tell such a client from one that has spent its tries on a closed port (journal/3920).
#[test]
#[should_panic(expected = "this node has just come back")]
fn known_bug_a_front_that_has_just_started_refuses_a_watch_of_go_redis() {
    let mut world = cluster("3+2", 5, |it| {
        it.keeps_lanes = true;
        it.network.latency = millis(1);
        it.hot_key_reads_per_s = Some(100);
    });
    world.stop_clients().unwrap();
    let key = world.key_at(0);
    keep_hot(&mut world, &key);
    world.wait(300);
    let front = shown_node(&world, &key);
    world.restart_all(&[front]);
    world.wait(300);
    assert_eq!(shown_node(&world, &key), front);
    let client = DirectClient::connect_to(&mut world, front);
    let name = ["CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.25)"];
    assert_eq!(client.ask_briefly(&mut world, &name, millis(10)), "+OK\r\n");
    let reply = client.ask_briefly(&mut world, &["WATCH", &key], 2 * TIMEOUT);
    assert!(reply.starts_with("-MOVED"), "{reply}");
}
