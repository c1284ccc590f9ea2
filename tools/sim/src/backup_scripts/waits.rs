//! `WAITAOF` says 1 only once a power cut would keep the write, wherever the write's lane has gone.

use controller::AdminRequest;
use probes::Rule;

use super::{KEY, backed_up_cluster_with};
use crate::actor::{ActorId, NodeAddress};
use crate::crowds::node_shown_to;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::{TrueTime, millis};
use crate::world::World;

const STORED: &str = "*2\r\n:1\r\n:0\r\n";
const NOT_STORED: &str = "*2\r\n:0\r\n:0\r\n";

fn quiet_cluster() -> World {
    backed_up_cluster_with(7, |it| {
        it.clients = 0;
        it.hot_key_reads_per_s = Some(100);
    })
}

/// Writes `value`, lets something happen, and reads the store at the instant at which the wait ends.
fn purchase(world: &mut World, client: DirectClient, value: &str, meanwhile: impl Fn(&mut World)) {
    let set = ["SET", KEY, value].map(String::from).to_vec();
    client.exchange(world, [set].into_iter(), "+OK", 1);
    meanwhile(world);
    let wait = ["WAITAOF", "1", "0", "0"].map(String::from).to_vec();
    client.exchange(world, [wait].into_iter(), STORED, 1);
    world.assert_store_has(value, None);
}

#[test]
fn a_pipelined_wait_ends_only_once_the_write_before_it_is_stored() {
    let mut world = quiet_cluster();
    let client = DirectClient::connect(&mut world, KEY);
    for round in 0..20 {
        let value = round.to_string();
        let pipeline = [&["SET", KEY, &value][..], &["WAITAOF", "1", "0", "0"]];
        let pipeline = pipeline.map(|words| Vec::from_iter(words.iter().map(ToString::to_string)));
        let took = client.exchange(&mut world, pipeline.into_iter(), STORED, 1);
        world.assert_store_has(&value, None);
        assert!(took < millis(400), "{took:?}");
        world.wait(13 * round);
    }
}

#[test]
#[should_panic(expected = "the backup has another value")]
fn a_lane_that_is_in_the_backup_must_not_count_as_having_its_last_write_there() {
    probes::plant_bug(Some(Rule::StoredAfterSaved));
    a_pipelined_wait_ends_only_once_the_write_before_it_is_stored();
}

#[test]
fn a_wait_at_a_gateway_outlasts_the_death_of_the_node_that_took_the_write() {
    let mut world = quiet_cluster();
    world.add_gateway();
    world.wait(100);
    let client = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    (0..5).for_each(|round| purchase(&mut world, client, &round.to_string(), |_| {}));
    purchase(&mut world, client, "last", World::kill_key_owner);
}

#[test]
fn a_wait_at_a_front_asks_the_owner_and_then_its_heir() {
    let mut world = quiet_cluster();
    let ActorId::Node(owner) = world.key_owner() else { unreachable!("a holder is a node") };
    world.set("first");
    world.processes.nodes.get_mut(&owner).unwrap().node.pretend_crowd(KEY.as_bytes());
    world.wait(300);
    let map = world.map();
    let front = node_shown_to(ActorId::Nemesis, commands::slot_of(KEY.as_bytes()), &map);
    let front = ActorId::Node(NodeAddress::of(front, &map));
    assert_ne!(front, world.key_owner());
    let client = DirectClient::connect_to(&mut world, front);
    (0..3).for_each(|round| purchase(&mut world, client, &round.to_string(), |_| {}));
    purchase(&mut world, client, "last", World::kill_key_owner);
}

#[test]
fn a_wait_follows_its_slot_through_a_reshape() {
    let mut world = quiet_cluster();
    let client = DirectClient::connect(&mut world, KEY);
    purchase(&mut world, client, "moved", |world| world.begin_reshape("4+2", 6));
    let client = DirectClient::connect(&mut world, KEY);
    purchase(&mut world, client, "again", |world| world.wait(3000));
}

#[test]
fn a_wait_behind_a_redirected_write_says_no() {
    let mut world = quiet_cluster();
    let parity = world.holder(4);
    let client = DirectClient::connect_to(&mut world, parity);
    client.send_bytes(&mut world, format!("SET {KEY} x\r\nWAITAOF 1 0 0\r\n").as_bytes());
    world.wait(1000);
    let replies = client.take_replies(&mut world);
    assert!(replies.starts_with("-MOVED") && replies.ends_with(NOT_STORED), "{replies}");
}

#[test]
fn a_write_that_an_operator_has_undone_is_never_called_stored() {
    let mut world = quiet_cluster();
    // The workload's history knows of no flush.
    world.backup_checked_at = TrueTime::MAX;
    let client = DirectClient::connect(&mut world, KEY);
    assert_eq!(client.ask(&mut world, &["SET", KEY, "x"]), "+OK\r\n");
    world.inject(Fault::AdminRequest(AdminRequest::Flush { id: 1 }));
    world.wait(2000);
    for _ in 0..2 {
        assert!(client.ask(&mut world, &["WAITAOF", "1", "0", "0"]).contains("may have undone"));
    }
    purchase(&mut world, client, "afresh", |_| {});
}
