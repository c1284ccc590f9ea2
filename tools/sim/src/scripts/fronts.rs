//! A hot key's clients at the fronts of its slot.

use cluster::ClientHost;
use probes::{RarePath, Rule};

use super::shared_reads::{self, Reader};
use super::{cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::crowds::node_shown_to;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

/// A cluster whose first lane has a key with fronts, that key, and the front of the scripts' clients.
fn cluster_with_fronts() -> (World, String, ActorId) {
    let mut world = cluster("3+2", 7, |it| {
        it.network.latency = millis(1);
        it.hot_key_reads_per_s = Some(100);
        it.drift = false;
    });
    world.stop_clients().unwrap();
    let key = world.key_at(0);
    assert_eq!(DirectClient::connect(&mut world, &key).ask(&mut world, &["INCR", &key]), ":1\r\n");
    keep_hot(&mut world, &key);
    world.wait(300);
    let front = shown_node(&world, &key);
    assert_ne!(front, world.holder(0));
    (world, key, front)
}

pub(super) fn keep_hot(world: &mut World, key: &str) {
    let ActorId::Node(owner) = world.holder(0) else { unreachable!("a holder is a node") };
    world.processes.nodes.get_mut(&owner).unwrap().node.pretend_crowd(key.as_bytes());
}

pub(super) fn shown_node(world: &World, key: &str) -> ActorId {
    let map = world.map();
    let node = node_shown_to(ActorId::Nemesis, commands::slot_of(key.as_bytes()), &map);
    ActorId::Node(NodeAddress::of(node, &map))
}

fn is_moved_to(reply: &str, node: ActorId) -> bool {
    reply.starts_with("-MOVED") && reply.ends_with(&format!(" {node:?}:7000\r\n"))
}

#[test]
fn no_read_at_a_front_is_stale_or_left_unanswered_through_faults() {
    play_seeds(0..6, |seed| {
        let (mut world, key, front) = cluster_with_fronts();
        let mut readers = Reader::crowd_at(&mut world, front);
        assert!(shared_reads::play(&mut world, &key, &mut readers, seed, true) > 1000);
    });
}

#[test]
#[should_panic(expected = "a stale read")]
fn a_read_must_not_ride_with_a_batch_that_has_left() {
    probes::plant_bug(Some(Rule::RideOnlyUnsent));
    no_read_at_a_front_is_stale_or_left_unanswered_through_faults();
}

#[test]
fn an_owner_runs_far_fewer_reads_than_a_front_answers() {
    let (mut world, key, front) = cluster_with_fronts();
    let mut readers = Reader::crowd_at(&mut world, front);
    let answers = shared_reads::play(&mut world, &key, &mut readers, 0, false);
    let runs = shared_reads::reads_run(&mut world, &key);
    assert!(3 * runs < answers, "{runs} runs for {answers} answers");
}

#[test]
fn a_pipeline_at_a_front_keeps_its_order() {
    let (mut world, key, front) = cluster_with_fronts();
    let client = DirectClient::connect_to(&mut world, front);
    let other = format!("{{{key}}}other");
    let pipeline = format!(
        "GET {key}\r\nGET {key}\r\nPING\r\nINCR {key}\r\nGET {key}\r\nSET {other} x\r\nINCR {key}\r\n\
         PING\r\nGET {key}\r\nHELLO 4\r\nGET {other}\r\nDEL {other}\r\nGET {other}\r\n"
    );
    client.send_bytes(&mut world, pipeline.as_bytes());
    world.wait(200);
    let replies = client.take_replies(&mut world);
    let lines = replies.lines().filter(|it| !it.starts_with("$1") && !it.starts_with("-NOPROTO"));
    assert_eq!(Vec::from_iter(lines).join(" "), "1 1 +PONG :2 2 +OK :3 +PONG 3 x :1 $-1");
}

#[test]
fn an_owner_steers_a_reader_of_the_hot_key_and_a_former_front_steers_it_back() {
    let (mut world, key, front) = cluster_with_fronts();
    let (owner, other) = (world.holder(0), format!("{{{key}}}other"));
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["GET", &other]), "$-1\r\n");
    assert_eq!(client.ask(&mut world, &["INCR", &key]), ":2\r\n");
    assert!(is_moved_to(&client.ask_briefly(&mut world, &["GET", &key], millis(5)), front));
    // This write must not overtake that read.
    assert!(is_moved_to(&client.ask(&mut world, &["INCR", &key]), front));
    assert_eq!(
        client.ask(&mut world, &["GET", &key]),
        "$1\r\n2\r\n",
        "a client that stays is served"
    );

    let client = DirectClient::connect_to(&mut world, front);
    world.wait(11_000);
    assert_eq!(shown_node(&world, &key), owner, "the key has cooled");
    assert_eq!(client.ask(&mut world, &["INCR", &key]), ":3\r\n");
    assert!(is_moved_to(&client.ask(&mut world, &["GET", &key]), owner));
}

#[test]
fn a_client_that_repeats_what_no_front_forwards_is_shown_the_owner_while_it_has_the_need() {
    let requests = ["WATCH @", "MULTI;INCR @;EXEC", "EVAL return(1) 1 @", "BLPOP {@}list 0.01"];
    for requests in requests {
        let (mut world, key, front) = cluster_with_fronts();
        let (owner, client) = (world.holder(0), DirectClient::connect_to(&mut world, front));
        let requests = format!("{}\r\n", requests.replace('@', &key).replace(';', "\r\n"));
        for shown in [front, owner] {
            client.send_bytes(&mut world, requests.as_bytes());
            world.wait(200);
            let replies = client.take_replies(&mut world);
            assert!(replies.split_inclusive('\n').any(|it| is_moved_to(it, owner)), "{replies}");
            assert_eq!(shown_node(&world, &key), shown, "after {requests}");
        }
        assert!(!world.map().fronts()[0].is_direct(ClientHost::at("another")));

        let client = DirectClient::connect(&mut world, &key);
        for (has_need, shown) in [(true, owner), (false, front)] {
            for _ in 0..30 {
                keep_hot(&mut world, &key);
                client.send_bytes(
                    &mut world,
                    if has_need { requests.as_bytes() } else { b"PING\r\n" },
                );
                world.wait(1000);
                assert!(!client.take_replies(&mut world).contains("MOVED"));
            }
            assert_eq!(shown_node(&world, &key), shown, "with {requests}");
        }
    }
}

#[test]
fn a_forwarded_write_that_is_held_up_does_not_undo_a_later_one() {
    let (mut world, key, front) = cluster_with_fronts();
    let (early, late) =
        (DirectClient::connect_to(&mut world, front), DirectClient::connect(&mut world, &key));
    assert_eq!(early.ask_briefly(&mut world, &["SET", &key, "0"], millis(20)), "+OK\r\n");
    world.inject(Fault::Stall(vec![front], vec![world.holder(0)], millis(240)));
    assert_eq!(early.ask_briefly(&mut world, &["SET", &key, "1"], millis(210)), "");
    early.hang_up(&mut world);
    late.send_and_forget(&mut world, &["SET", &key, "2"]);
    world.wait(2000);
    assert_eq!(late.take_replies(&mut world), "+OK\r\n");
    assert_eq!(late.ask(&mut world, &["GETEX", &key]), "$1\r\n2\r\n", "a late write");
}

#[test]
#[should_panic(expected = "a late write")]
fn a_forwarded_write_must_expire() {
    probes::plant_bug(Some(Rule::ForwardedWritesExpire));
    a_forwarded_write_that_is_held_up_does_not_undo_a_later_one();
}

#[test]
fn a_forwarded_write_that_is_held_up_runs_once_or_is_redirected() {
    for (stall_ms, runs) in [(50, true), (240, false)] {
        let (mut world, key, front) = cluster_with_fronts();
        let (owner, client) = (world.holder(0), DirectClient::connect_to(&mut world, front));
        world.inject(Fault::Stall(vec![front], vec![owner], millis(stall_ms)));
        let reply = client.ask(&mut world, &["INCR", &key]);
        assert!(if runs { reply == ":2\r\n" } else { is_moved_to(&reply, owner) }, "{reply}");
        assert_eq!(
            client.ask(&mut world, &["GET", &key]),
            format!("$1\r\n{}\r\n", 1 + u8::from(runs))
        );
    }
}

/// Its first try has no stamp, and its second is held up for less than a write's whole time.
#[test]
fn a_second_try_of_a_forwarded_write_gets_no_new_time() {
    let (mut world, key, front) = cluster_with_fronts();
    let (owner, early) = (world.holder(0), DirectClient::connect_to(&mut world, front));
    let late = DirectClient::connect(&mut world, &key);
    world.inject(Fault::Stall(vec![front], vec![owner], millis(150)));
    early.send_and_forget(&mut world, &["SET", &key, "1"]);
    world.wait_until(|it| it.reached[RarePath::ForwardedWriteLate as usize] > 0);
    world.inject(Fault::Stall(vec![front], vec![owner], millis(150)));
    world.wait(70);
    assert_eq!(early.take_replies(&mut world), "");
    early.hang_up(&mut world);
    assert_eq!(late.ask(&mut world, &["SET", &key, "2"]), "+OK\r\n");
    assert_eq!(late.ask(&mut world, &["GETEX", &key]), "$1\r\n2\r\n");
}

#[test]
fn a_question_about_the_hot_slots_keys_is_redirected_at_the_clients_front() {
    let (mut world, key, front) = cluster_with_fronts();
    let (slot, owner) = (commands::slot_of(key.as_bytes()).to_string(), world.holder(0));
    let client = DirectClient::connect_to(&mut world, front);
    assert!(is_moved_to(&client.ask(&mut world, &["CLUSTER", "COUNTKEYSINSLOT", &slot]), owner));
    assert!(is_moved_to(&client.ask(&mut world, &["CLUSTER", "GETKEYSINSLOT", &slot, "9"]), owner));
}

#[test]
fn a_forwarded_request_has_the_rights_that_its_user_has_at_the_owner() {
    let (mut world, key, front) = cluster_with_fronts();
    for (actor, rights) in [(front, "+@all"), (world.holder(0), "+get")] {
        let ActorId::Node(address) = actor else { unreachable!("both are nodes") };
        let file = format!("user default on nopass ~* +@all\nuser fan on >secret ~* {rights}");
        let users = commands::UserTable::new(Some(&file), &[]).unwrap();
        world.processes.nodes.get_mut(&address).unwrap().node.set_users(users);
    }
    let client = DirectClient::connect_to(&mut world, front);
    let pipeline =
        format!("STRLEN {key}\r\nAUTH fan secret\r\nSTRLEN {key}\r\nGET {key}\r\nINCR {key}\r\n");
    client.send_bytes(&mut world, pipeline.as_bytes());
    world.wait(200);
    let replies = client.take_replies(&mut world);
    let codes = Vec::from_iter(replies.lines().filter_map(|it| it.split(' ').next()));
    assert_eq!(codes, [":1", "+OK", "-NOPERM", "$1", "1", "-NOPERM"]);
}

#[test]
fn the_writes_of_a_client_that_wants_no_replies_and_closes_at_once_are_forwarded() {
    let (mut world, key, front) = cluster_with_fronts();
    let client = DirectClient::connect_to(&mut world, front);
    let pipeline = format!("CLIENT REPLY OFF\r\n{}", format!("INCR {key}\r\nPING\r\n").repeat(20));
    client.send_bytes(&mut world, pipeline.as_bytes());
    client.hang_up(&mut world);
    world.wait(1000);
    assert_eq!(DirectClient::connect(&mut world, &key).ask(&mut world, &["INCR", &key]), ":22\r\n");
}

#[test]
fn a_search_for_the_hot_tag_finds_its_keys_at_the_clients_front_and_at_no_other() {
    let (mut world, key, front) = cluster_with_fronts();
    let (tagged, pattern) = (format!("{{{key}}}a"), format!("{{{key}}}*"));
    DirectClient::connect(&mut world, &key).ask(&mut world, &["SET", &tagged, "x"]);
    let other = world.holders(1..3).into_iter().find(|it| *it != front).unwrap();
    // The second time, the key has cooled.
    for _ in 0..2 {
        for (node, expected) in [(front, 1), (other, 0), (world.holder(0), 1)] {
            let client = DirectClient::connect_to(&mut world, node);
            let keys = client.ask(&mut world, &["KEYS", &pattern]);
            assert!(keys.starts_with(&format!("*{expected}\r\n")), "{node:?} gives {keys}");
            let (mut cursor, mut found) = ("0".to_owned(), 0);
            loop {
                let page = client.ask_briefly(
                    &mut world,
                    &["SCAN", &cursor, "MATCH", &pattern],
                    millis(30),
                );
                found += page.matches(&tagged).count();
                cursor = page.lines().nth(2).expect(&page).to_owned();
                if cursor == "0" {
                    break;
                }
            }
            assert_eq!(found, expected, "at {node:?}");
        }
        world.wait(12_000);
        assert_eq!(shown_node(&world, &key), world.holder(0));
    }
}
