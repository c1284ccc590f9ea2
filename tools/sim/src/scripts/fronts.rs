//! A hot key's clients at the fronts of its slot.

use cluster::ClientHost;
use probes::Rule;

use super::shared_reads::{self, Reader};
use super::{cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::crowds::node_shown_to;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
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

/// The first word of each line of the replies so far.
fn codes(world: &mut World, client: DirectClient) -> String {
    let replies = client.take_replies(world);
    Vec::from_iter(replies.lines().filter_map(|it| it.split(' ').next())).join(" ")
}

/// Sends inline requests, in which `@` stands for the key, and returns the codes of the replies.
fn exchange(world: &mut World, client: DirectClient, key: &str, requests: &str) -> String {
    let pipeline = format!("{}\r\n", requests.replace('@', key).replace("; ", "\r\n"));
    client.send_bytes(world, pipeline.as_bytes());
    world.wait(600);
    codes(world, client)
}

#[test]
fn a_pipeline_at_a_front_keeps_its_order() {
    let (mut world, key, front) = cluster_with_fronts();
    let client = DirectClient::connect_to(&mut world, front);
    let pipeline = "GET @; GET @; PING; STRLEN @; HELLO 4; GET {@}other; INCR @; GET @; PING";
    assert_eq!(
        exchange(&mut world, client, &key, pipeline),
        "$1 1 $1 1 +PONG :1 -NOPROTO $-1 -MOVED -MOVED +PONG"
    );
}

#[test]
fn a_front_forwards_no_write() {
    let (mut world, key, front) = cluster_with_fronts();
    for write in ["INCR @", "SET @ 2", "GETDEL @", "ONCE 1.1.1.0 INCR @"] {
        let client = DirectClient::connect_to(&mut world, front);
        assert_eq!(exchange(&mut world, client, &key, write), "-MOVED", "{write}");
    }
    assert_eq!(DirectClient::connect(&mut world, &key).ask(&mut world, &["INCR", &key]), ":2\r\n");
}

#[test]
fn no_read_at_a_front_overtakes_a_redirected_request_that_came_in_an_earlier_packet() {
    for first in ["INCR @", "EVAL return(1) 1 @", "MULTI; INCR @; EXEC", "BLPOP {@}list 1"] {
        let (mut world, key, front) = cluster_with_fronts();
        let [client, other] = [(); 2].map(|()| DirectClient::connect_to(&mut world, front));
        assert!(exchange(&mut world, client, &key, first).contains("-MOVED"));
        assert_eq!(exchange(&mut world, client, &key, "GET @"), "-MOVED", "a read has overtaken");
        assert_eq!(exchange(&mut world, other, &key, "GET @"), "$1 1");
        world.wait(5000);
        assert_eq!(exchange(&mut world, client, &key, "GET @"), "$1 1", "it is served again");
    }
}

#[test]
#[should_panic(expected = "a read has overtaken")]
fn a_read_must_follow_a_redirected_request() {
    probes::plant_bug(Some(Rule::ReadsFollowRedirected));
    no_read_at_a_front_overtakes_a_redirected_request_that_came_in_an_earlier_packet();
}

#[test]
fn a_front_forwards_no_read_that_depends_on_its_session() {
    let openings = [
        ("CLIENT NO-TOUCH ON", "GET @"),
        ("HELLO 3; CLIENT TRACKING ON OPTOUT; CLIENT CACHING NO", "GET {@}other; GET @"),
    ];
    for (opening, reads) in openings {
        let (mut world, key, front) = cluster_with_fronts();
        let client = DirectClient::connect_to(&mut world, front);
        exchange(&mut world, client, &key, opening);
        assert!(exchange(&mut world, client, &key, reads).ends_with("-MOVED"), "after {opening}");
    }
}

#[test]
fn a_read_at_a_front_is_no_older_than_an_earlier_read_of_another_slot() {
    let (mut world, key, front) = cluster_with_fronts();
    let (client, writer) =
        (DirectClient::connect_to(&mut world, front), DirectClient::connect(&mut world, &key));
    let pipeline = format!("GET {key}\r\nGET {}\r\nGET {key}\r\n", world.key_at(1));
    // The first read has run, and its reply is held up while the key is written.
    assert_eq!(client.ask_briefly(&mut world, &["GET", &key], millis(20)), "$1\r\n1\r\n");
    world.inject(Fault::Stall(vec![world.holder(0)], vec![front], millis(60)));
    client.send_bytes(&mut world, pipeline.as_bytes());
    world.wait(15);
    writer.send_and_forget(&mut world, &["INCR", &key]);
    world.wait(200);
    let replies = codes(&mut world, client);
    assert!(replies.starts_with("$1 1 ") && replies.ends_with(" $1 2"), "{replies}");
}

#[test]
fn an_owner_steers_a_reader_of_the_hot_key_and_a_former_front_steers_it_back() {
    let (mut world, key, front) = cluster_with_fronts();
    let (owner, other) = (world.holder(0), format!("{{{key}}}other"));
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["GET", &other]), "$-1\r\n");
    assert!(is_moved_to(&client.ask_briefly(&mut world, &["GET", &key], millis(5)), front));
    // This write must not overtake that read, and a front would only send it back.
    assert_eq!(client.ask_briefly(&mut world, &["INCR", &key], millis(30)), "");
    world.wait(100);
    assert_eq!(client.take_replies(&mut world), ":2\r\n");
    for client in [client, DirectClient::connect(&mut world, &key)] {
        assert_eq!(exchange(&mut world, client, &key, "GET @"), "$1 2", "a writer is not steered");
    }

    let client = DirectClient::connect_to(&mut world, front);
    world.wait(11_000);
    assert_eq!(shown_node(&world, &key), owner, "the key has cooled");
    assert!(is_moved_to(&client.ask(&mut world, &["GET", &key]), owner));
    assert_eq!(
        exchange(&mut world, client, &key, "GET @"),
        "$1 2",
        "a client that stays is served"
    );
}

#[test]
fn an_owner_steers_no_pipeline_that_has_a_write() {
    let (mut world, key, _) = cluster_with_fronts();
    let client = DirectClient::connect(&mut world, &key);
    exchange(&mut world, client, &key, "CLIENT SETINFO LIB-NAME go-redis");
    assert_eq!(exchange(&mut world, client, &key, "GET @; INCR @; GET @"), "$1 1 :2 $1 2");
}

#[test]
fn a_client_that_repeats_what_no_front_forwards_is_shown_the_owner_while_it_has_the_need() {
    let requests =
        ["INCR @", "WATCH @", "MULTI;INCR @;EXEC", "EVAL return(1) 1 @", "BLPOP {@}list 0.01"];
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
fn a_front_serves_its_clients_while_the_owner_takes_no_more() {
    let (mut world, key, front) = cluster_with_fronts();
    let ActorId::Node(owner) = world.holder(0) else { unreachable!("a holder is a node") };
    for _ in 0..world.processes.nodes[&owner].node.client_headroom() {
        world.network.dial(ActorId::Nemesis, ActorId::Node(owner), PortKind::Client);
    }
    world.wait(50);
    assert_eq!(world.processes.nodes[&owner].node.client_headroom(), 0);
    let client = DirectClient::connect_to(&mut world, front);
    assert_eq!(exchange(&mut world, client, &key, "GET @"), "$1 1");
}

/// The readers want 30 MB.
#[test]
fn replies_to_fronts_do_not_pile_up_on_a_slow_link() {
    let (mut world, key, front) = cluster_with_fronts();
    let (owner, level) = (world.holder(0), format!("{{{key}}}level"));
    let writer = DirectClient::connect(&mut world, &key);
    assert_eq!(writer.ask(&mut world, &["SETRANGE", &level, "100000", "x"]), ":100001\r\n");
    let readers = Vec::from_iter((0..300).map(|_| DirectClient::connect_to(&mut world, front)));
    for (offset, reader) in readers.iter().enumerate() {
        reader.send_and_forget(&mut world, &["GETRANGE", &level, &offset.to_string(), "-1"]);
    }
    let ActorId::Node(address) = owner else { unreachable!("a holder is a node") };
    world.inject(Fault::Stall(vec![owner], vec![front], millis(100)));
    world.wait(90);
    let queued_bytes = world.processes.nodes[&address].node.bytes_queued_for_fronts();
    assert!((1..5 << 20).contains(&queued_bytes), "{queued_bytes} bytes are queued");
    // A reader that has waited too long is sent to the owner.
    world.wait(2000);
    for reader in readers {
        let reply = reader.take_replies(&mut world);
        assert!(reply.starts_with('$') || is_moved_to(&reply, owner), "{reply}");
    }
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
        format!("STRLEN {key}\r\nAUTH fan secret\r\nSTRLEN {key}\r\nGET {key}\r\nTYPE {key}\r\n");
    client.send_bytes(&mut world, pipeline.as_bytes());
    world.wait(200);
    assert_eq!(codes(&mut world, client), ":1 +OK -NOPERM $1 1 -NOPERM");
}

#[test]
fn a_front_closes_a_client_that_writes_and_wants_no_replies() {
    let (mut world, key, front) = cluster_with_fronts();
    let client = DirectClient::connect_to(&mut world, front);
    client.send_bytes(&mut world, format!("CLIENT REPLY OFF\r\nINCR {key}\r\n").as_bytes());
    world.wait(100);
    assert_eq!(client.take_replies_if_open(&mut world), None);
}

#[test]
fn a_search_for_the_hot_tag_finds_its_keys_at_any_front() {
    let (mut world, key, front) = cluster_with_fronts();
    let (tagged, pattern) = (format!("{{{key}}}a"), format!("{{{key}}}*"));
    DirectClient::connect(&mut world, &key).ask(&mut world, &["SET", &tagged, "x"]);
    // A client whose connections leave from several addresses may have been shown any front.
    let map = world.map();
    let fronts = map.fronts().remove(0).fronts.into_iter();
    let mut fronts = fronts.map(|it| ActorId::Node(NodeAddress::of(it, &map)));
    let other = fronts.find(|it| *it != front).unwrap();
    // The second time, the key has cooled.
    for _ in 0..2 {
        for node in [front, other, world.holder(0)] {
            let client = DirectClient::connect_to(&mut world, node);
            let keys = client.ask(&mut world, &["KEYS", &pattern]);
            assert!(keys.starts_with("*1\r\n"), "{node:?} gives {keys}");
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
            assert_eq!(found, 1, "at {node:?}");
        }
        world.wait(12_000);
        assert_eq!(shown_node(&world, &key), world.holder(0));
    }
}

#[test]
fn a_dead_front_s_clients_are_shown_the_owner_though_no_controller_runs() {
    let (mut world, key, front) = cluster_with_fronts();
    let slot = commands::slot_of(key.as_bytes());
    let client = DirectClient::connect(&mut world, &key);
    let is_shown_at_front = |world: &mut World| {
        let reply = client.ask(world, &["CLUSTER", "SLOTS"]);
        reply
            .split(&format!(":{slot}\r\n:{slot}\r\n"))
            .nth(1)
            .is_some_and(|rest| rest.lines().nth(2) == Some(&format!("{front:?}")))
    };
    assert!(is_shown_at_front(&mut world));
    world.end_all(&super::CONTROLLERS, MachineState::Stopped);
    world.end_all(&[front], MachineState::Stopped);
    world.wait(500);
    assert!(!is_shown_at_front(&mut world));
}

#[test]
#[should_panic(expected = "the writes have not all run")]
fn known_bug_the_writes_of_a_client_that_closes_unread_at_a_front_do_not_run() {
    let (mut world, key, front) = cluster_with_fronts();
    let client = DirectClient::connect_to(&mut world, front);
    let pipeline = format!("CLIENT REPLY OFF\r\n{}", format!("INCR {key}\r\nPING\r\n").repeat(20));
    client.send_bytes(&mut world, pipeline.as_bytes());
    client.hang_up(&mut world);
    world.wait(1000);
    let reply = DirectClient::connect(&mut world, &key).ask(&mut world, &["INCR", &key]);
    assert_eq!(reply, ":22\r\n", "the writes have not all run");
}

#[test]
#[should_panic(expected = "the key is found more than once")]
fn known_bug_a_round_over_all_masters_finds_a_hot_key_twice() {
    let (mut world, key, _) = cluster_with_fronts();
    DirectClient::connect(&mut world, &key).ask(&mut world, &["SET", &format!("{{{key}}}a"), "x"]);
    let found = world.holders(0..3).into_iter().filter(|&node| {
        let client = DirectClient::connect_to(&mut world, node);
        exchange(&mut world, client, &key, "KEYS {@}*").starts_with("*1")
    });
    assert_eq!(found.count(), 1, "the key is found more than once");
}

#[test]
#[should_panic(expected = "no event is heard")]
fn known_bug_a_subscriber_at_a_front_hears_no_event_of_the_hot_slot() {
    let (mut world, key, front) = cluster_with_fronts();
    let (writer, subscriber) =
        (DirectClient::connect(&mut world, &key), DirectClient::connect_to(&mut world, front));
    assert_eq!(exchange(&mut world, writer, &key, "CONFIG SET notify-keyspace-events KA"), "+OK");
    subscriber.ask(&mut world, &["SUBSCRIBE", &format!("__keyspace@0__:{key}")]);
    assert_eq!(exchange(&mut world, writer, &key, "INCR @"), ":2");
    assert!(subscriber.take_replies(&mut world).contains("incrby"), "no event is heard");
}
