//! Reads of slots that a reshape has closed, and whose switch nobody at hand can vouch for (`journal/2127`).

use cluster::ClusterMap;
use probes::{Rule, plant_bug};

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::time::millis;
use crate::world::World;

const OLD: &str = "$3\r\nold\r\n";
const HOUR_US: i64 = 3_600_000_000;

fn ask(world: &mut World, node: ActorId, words: &[&str]) -> String {
    DirectClient::connect_to(world, node).ask_briefly(world, words, millis(2000))
}

fn set_clocks(world: &mut World, nodes: &[ActorId], skew_us: i64) {
    for (&address, process) in &mut world.processes.nodes {
        if nodes.contains(&ActorId::Node(address)) {
            process.clock.skew_us = skew_us;
        }
    }
}

/// A quiet cluster, and a key of its first lane that expires in a few minutes.
fn cluster_with_a_key(code: &str, hosts: usize) -> (World, String) {
    let mut world = cluster(code, hosts, |_| {});
    world.stop_clients().unwrap();
    let (key, owner) = (world.key_at(0), world.holder(0));
    assert_eq!(ask(&mut world, owner, &["SET", &key, "old", "EX", "300"]), "+OK\r\n");
    (world, key)
}

/// Kills half of the voters just as the first lane's owner has closed it. Returns that lane's key and owner.
fn disaster_in_a_switch() -> (World, String, ActorId) {
    let (mut world, key) = cluster_with_a_key("4+2", 9);
    let owner = world.holder(0);
    world.begin_reshape("6+2", 1);
    let is_closed = |map: &ClusterMap| map.stripes[0].is_closed();
    world.wait_until(|world| {
        let mut nodes = world.processes.living();
        nodes.any(|(at, it)| ActorId::Node(at) == owner && it.map().is_some_and(is_closed))
    });
    world.kill(&[1, 2, 3]);
    world.wait(5000);
    assert!(is_closed(&world.map()));
    (world, key, owner)
}

#[test]
fn slots_that_are_switching_can_be_read_while_half_of_the_votes_are_lost() {
    let (mut world, key, owner) = disaster_in_a_switch();
    assert_eq!(ask(&mut world, owner, &["GET", &key]), OLD);
    let deletion = "return redis.call('del', KEYS[1])";
    for write in [&["SET", &key, "new"][..], &["EVAL", deletion, "1", &key]] {
        let reply = ask(&mut world, owner, write);
        assert!(reply.starts_with('-') && !reply.starts_with("-UNCERTAIN"), "{reply}");
    }
    assert_eq!(ask(&mut world, owner, &["GET", &key]), OLD);
}

#[test]
#[should_panic(expected = "the key is not served")]
fn known_bug_a_key_that_expires_while_its_slot_switches_in_a_disaster_cannot_be_read() {
    let (mut world, key, owner) = disaster_in_a_switch();
    let nodes = world.nodes_except(&[]);
    set_clocks(&mut world, &nodes, HOUR_US);
    let reply = ask(&mut world, owner, &["GET", &key]);
    assert_eq!(reply, "$-1\r\n", "the key is not served");
}

/// The switch may have won, and the target's clock may be slower.
#[test]
fn a_closed_source_shows_no_expiry() {
    let (mut world, key, owner) = disaster_in_a_switch();
    let nodes = world.nodes_except(&[]);
    set_clocks(&mut world, &nodes, HOUR_US);
    let reply = ask(&mut world, owner, &["GET", &key]);
    assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
}

#[test]
fn a_value_from_a_closed_source_does_not_stay_cached() {
    let (mut world, key, owner) = disaster_in_a_switch();
    let reader = DirectClient::connect_to(&mut world, owner);
    for request in [&["HELLO", "3"][..], &["CLIENT", "TRACKING", "ON"]] {
        reader.ask(&mut world, request);
    }
    let reply = reader.ask(&mut world, &["GET", &key]);
    let (_, after_value) = reply.split_once(OLD).expect(&reply);
    assert!(after_value.contains("invalidate"), "{reply}");
}

/// The old owner and two more holders of its stripe never hear of the switch, and so go on renewing its lease.
fn read_at_a_source_that_has_missed_the_switch() -> String {
    let (mut world, key) = cluster_with_a_key("6+2", 30);
    let island = world.holders([0, 6, 7]);
    world.hide_a_switch_from(&island, "4+2");
    world.wait(2000);
    let writer = DirectClient::connect(&mut world, &key);
    assert_eq!(writer.ask(&mut world, &["SET", &key, "new"]), "+OK\r\n");
    ask(&mut world, island[0], &["GET", &key])
}

#[test]
fn a_source_that_has_missed_the_switch_answers_no_read() {
    let reply = read_at_a_source_that_has_missed_the_switch();
    assert!(reply.starts_with('-'), "{reply}");
    plant_bug(Some(Rule::ReadWhileUnswitched));
    let reply = read_at_a_source_that_has_missed_the_switch();
    plant_bug(None);
    assert_eq!(reply, OLD, "the rule is not needed");
}

/// Only the key's new owner and two more data holders hear of the switch, and their clocks are fast. They are enough
/// for a lease and for a floor, but the other holders could still vouch for the source.
fn read_at_a_target_whose_switch_few_have_heard_of() -> String {
    let (mut world, key) = cluster_with_a_key("4+2", 12);
    world.begin_reshape("6+2", 1);
    world.wait_until(|it| it.map().stripes[0].is_retired());
    let map = world.map();
    let lane = map.lane_of(commands::slot_of(key.as_bytes()));
    let owner = map.owner(lane).node;
    let holders = map.stripe(lane.stripe).nodes().filter(|&it| it != owner);
    let holders = [owner].into_iter().chain(holders).take(3);
    let island = Vec::from_iter(holders.map(|it| ActorId::Node(NodeAddress::of(it, &map))));
    let others = world.nodes_except(&island);
    world.cut(&others, &[&island[..], &CONTROLLERS].concat(), 60_000);
    world.wait(100);
    assert_eq!(ask(&mut world, island[0], &["GET", &key]), OLD);
    set_clocks(&mut world, &island, HOUR_US);
    ask(&mut world, island[0], &["GET", &key]);
    world.wait(5000);
    ask(&mut world, island[0], &["GET", &key])
}

#[test]
fn a_target_shows_no_expiry_while_a_source_may_answer_reads() {
    let reply = read_at_a_target_whose_switch_few_have_heard_of();
    assert!(reply.starts_with('-'), "{reply}");
    plant_bug(Some(Rule::ReadWhileUnswitched));
    let reply = read_at_a_target_whose_switch_few_have_heard_of();
    plant_bug(None);
    assert_eq!(reply, "$-1\r\n", "the rule is not needed");
}
