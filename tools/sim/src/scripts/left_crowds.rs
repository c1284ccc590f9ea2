//! What clients that close cost each other and those that stay, when there is no fault (`journal/5050`).

use super::leavers::{send, send_all};
use super::long_requests::{await_reply, begin_slow_union, call, distant_cluster_with_a_board};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

fn cluster_with_a_gateway() -> (World, [String; 2]) {
    let (mut world, boards) = distant_cluster_with_a_board();
    world.add_gateway();
    let first = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    assert_eq!(first.ask(&mut world, &["SET", "first", "1"]), "+OK\r\n");
    (world, boards)
}

/// So many transactions, each of which takes a round trip of its own at a gateway.
fn steps(count: usize) -> String {
    vec!["MULTI; INCR @:steps; EXEC"; count].join("; ")
}

/// A client sends `requests` and closes, every `gap_ms`. `$value` is its number.
fn play_crowd(world: &mut World, count: usize, gap_ms: u64, requests: &str, tag: &str) {
    for number in 0..count {
        let client = DirectClient::connect_to(world, ActorId::GATEWAY);
        send(world, client, requests, tag, &number.to_string());
        client.hang_up(world);
        world.wait(gap_ms);
    }
}

/// The reply to an increment on a new connection to the gateway, if it comes within `wait_ms`.
fn increment_within(world: &mut World, key: &str, wait_ms: u64) -> String {
    let client = DirectClient::connect_to(world, ActorId::GATEWAY);
    client.ask_briefly(world, &["INCR", key], millis(wait_ms))
}

/// How many connections the nodes have ever accepted.
fn count_connections(world: &mut World) -> u64 {
    let nodes = world.nodes_except(&[]);
    let count_at = |node| {
        let id = DirectClient::connect_to(world, node).ask(world, &["CLIENT", "ID"]);
        id.trim_matches([':', '\r', '\n']).parse::<u64>().unwrap()
    };
    nodes.into_iter().map(count_at).sum()
}

#[test]
fn a_crowd_that_leaves_slow_pipelines_at_a_gateway_costs_few_links_and_no_long_wait() {
    let (mut world, _) = cluster_with_a_gateway();
    let connections = count_connections(&mut world);
    play_crowd(&mut world, 300, 4, &steps(6), "own$value");
    assert_eq!(increment_within(&mut world, "bystander", 30), ":1\r\n");
    let opened = count_connections(&mut world) - connections;
    assert!(opened < 100, "the gateway has opened {opened} links");
    world.wait(500);
    let reader = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    for number in 0..300 {
        let count = reader.ask(&mut world, &["GET", &format!("own{number}:steps")]);
        assert_eq!(count, "$1\r\n6\r\n");
    }
}

#[test]
fn a_crowd_that_leaves_writes_of_one_key_behind_a_claim_has_them_all_run_soon() {
    for (requests, writes) in [("INCR @:steps".to_owned(), 1), (steps(4), 4)] {
        let (mut world, boards) = cluster_with_a_gateway();
        let (board, stranger) = (&boards[0], DirectClient::connect(&mut world, &boards[0]));
        begin_slow_union(&mut world, &boards);
        send(&mut world, stranger, "ZADD @ 1 late; INCRBY @:steps 0", board, "");
        stranger.hang_up(&mut world);
        play_crowd(&mut world, 600, 2, &requests, board);
        world.wait(30);
        let count = increment_within(&mut world, &format!("{board}:steps"), 400);
        assert_eq!(count, format!(":{}\r\n", 600 * writes + 1));
    }
}

/// A simulated node takes a thousand connections, and idle clients have most of those.
#[test]
#[should_panic(expected = "some writes were dropped")]
fn known_bug_a_crowd_behind_a_claim_loses_writes_once_its_node_has_no_room_for_links() {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let key = format!("{board}:count");
    let [stranger, reader] = [(); 2].map(|()| DirectClient::connect(&mut world, &key));
    (0..960).for_each(|_| _ = DirectClient::connect(&mut world, &key));
    let (from, to) = (vec![world.holder(4)], vec![world.holder(0)]);
    world.inject(Fault::Delay(from, to, millis(60), millis(9000)));
    send_all(&mut world, stranger, &format!("INCRBY {key} 0\r\n").repeat(5_000));
    world.wait(70);
    stranger.hang_up(&mut world);
    world.wait(10);
    play_crowd(&mut world, 100, 1, "INCR @", &key);
    world.wait(6000);
    let count = reader.ask(&mut world, &["INCR", &key]);
    assert!(count.starts_with(':'), "the key is not served: {count}");
    assert_eq!(count, ":101\r\n", "some writes were dropped");
}

/// The write is in its node's line, so it keeps its place even if its gateway has no room for more claims.
#[test]
fn a_write_that_waits_for_a_claim_on_its_slot_is_ahead_of_later_ones() {
    let (mut world, boards) = distant_cluster_with_a_board();
    let (board, key) = (&boards[0], format!("{}:log", boards[0]));
    let clients = [(); 9].map(|()| DirectClient::connect(&mut world, board));
    let [stranger, writers @ ..] = clients;
    begin_slow_union(&mut world, &boards);
    send(&mut world, stranger, "ZADD @ 1 late; EVAL return(1) 1 @", board, "");
    stranger.hang_up(&mut world);
    for writer in writers.iter().rev() {
        world.wait(5);
        writer.send_and_forget(&mut world, &["INCR", &key]);
    }
    for (writer, place) in writers.into_iter().rev().zip(1..) {
        assert_eq!(await_reply(&mut world, writer), format!(":{place}"));
    }
}

#[test]
fn a_write_that_is_left_behind_a_stranger_s_unanswered_claim_undoes_nothing() {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let (far_key, key) = (world.key_at(1), format!("{board}:other"));
    let stranger = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    world.inject(Fault::Stall(vec![ActorId::GATEWAY], vec![world.holder(1)], millis(1500)));
    send(&mut world, stranger, &format!("{}; SET $value 1", steps(30)), &board, &far_key);
    stranger.hang_up(&mut world);
    world.wait(60);
    play_crowd(&mut world, 1, 40, "SET @ old", &key);
    assert_eq!(call(&mut world, &key, &format!("SET {key} new")), "+OK");
    world.wait(3500);
    assert_eq!(call(&mut world, &key, &format!("GET {key}")), "$3\r\nnew");
}

/// So many clients leave slow pipelines that end by appending to a key. A crowd then appends to it too.
fn assert_crowd_follows(slow_clients: usize, crowds_requests: &str) {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let key = format!("{board}:log");
    for number in 1..=slow_clients {
        let slow = format!("{}; APPEND $value o", steps(20 * number));
        let leaver = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
        send(&mut world, leaver, &slow, &format!("{board}{number}"), &key);
        world.wait(30);
        leaver.hang_up(&mut world);
    }
    world.wait(30);
    play_crowd(&mut world, 30, 2, crowds_requests, &key);
    world.wait(3000);
    let log = DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]);
    let expected = "o".repeat(slow_clients) + &"n".repeat(30);
    assert_eq!(log.lines().last(), Some(&*expected), "a later write has passed a left one");
}

#[test]
fn a_crowd_does_not_pass_the_left_pipeline_that_it_has_queued_behind() {
    assert_crowd_follows(1, "MULTI; APPEND @ n; EXEC");
}

/// These clients have had no reply to answer with a reset, so each may only have shut down its sending side.
#[test]
fn a_crowd_that_may_read_its_replies_passes_no_left_pipeline() {
    assert_crowd_follows(2, "EVAL return(redis.call('append',KEYS[1],'n')) 1 @");
}

#[test]
fn a_left_pipeline_is_stopped_if_its_node_has_no_room_for_its_claims() {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let key = format!("{board}:other");
    let leaver = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    let later = DirectClient::connect(&mut world, &key);
    assert_eq!(leaver.ask(&mut world, &["SET", &key, "first"]), "+OK\r\n");
    (0..1000).for_each(|_| _ = DirectClient::connect(&mut world, &key));
    world.wait(50);
    send(&mut world, leaver, &format!("{}; SET $value old", steps(30)), &board, &key);
    world.wait(30);
    leaver.hang_up(&mut world);
    world.wait(50);
    assert_eq!(later.ask(&mut world, &["SET", &key, "new"]), "+OK\r\n");
    world.wait(2000);
    assert_eq!(later.ask(&mut world, &["GET", &key]), "$3\r\nnew\r\n");
}

#[test]
fn a_left_flush_is_stopped_once_a_node_that_it_has_claimed_has_failed() {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let far_key = world.key_at(1);
    let leaver = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    let reads = format!("MULTI\r\nGET {board}:none\r\nEXEC\r\n").repeat(1500);
    send_all(&mut world, leaver, &format!("{reads}FLUSHALL\r\n"));
    world.wait(30);
    leaver.hang_up(&mut world);
    world.wait(600);
    assert_eq!(call(&mut world, &far_key, &format!("SET {far_key} new")), "+OK");
    world.kill(&[1]);
    world.wait(8000);
    assert_eq!(call(&mut world, &far_key, &format!("EXISTS {far_key}")), ":1");
}

/// Leaves a slow pipeline that ends with `last`, and has a stranger set a key of another node meanwhile. In `last`,
/// `$value` is that key. Returns the world once the pipeline has ended, and the key.
fn pass_claim_on_all_keys(last: &str) -> (World, String) {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let far_key = format!("{{{}}}", world.key_at(1));
    let stranger = DirectClient::connect(&mut world, &far_key);
    let leaver = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    send(&mut world, leaver, &format!("{}; {last}; INCR @:ends", steps(200)), &board, &far_key);
    world.wait(30);
    leaver.hang_up(&mut world);
    world.wait(100);
    stranger.send_and_forget(&mut world, &["SET", &far_key, "new"]);
    world.wait(500);
    assert_eq!(stranger.take_replies(&mut world), "+OK\r\n", "a stranger's write is held up");
    assert_eq!(call(&mut world, &board, &format!("EXISTS {board}:ends")), ":0");
    world.wait(3000);
    assert_eq!(call(&mut world, &board, &format!("EXISTS {board}:ends")), ":1");
    (world, far_key)
}

#[test]
fn a_left_script_with_no_key_soon_lets_other_writes_pass_and_still_runs() {
    let (mut world, key) =
        pass_claim_on_all_keys("EVAL return(redis.call('set','$value:2','ran')) 0");
    assert_eq!(call(&mut world, &key, &format!("EXISTS {key} {key}:2")), ":2");
}

#[test]
#[should_panic(expected = "the flush has not run")]
fn known_bug_a_left_flush_does_not_run_once_a_write_has_passed_it() {
    let (mut world, key) = pass_claim_on_all_keys("SET $value:2 old; FLUSHALL");
    assert_eq!(call(&mut world, &key, &format!("EXISTS {key}:2")), ":0", "the flush has not run");
}

#[test]
fn a_left_flush_or_script_undoes_no_write_that_has_passed_it() {
    for last in [
        "FLUSHALL",
        "EVAL return(redis.call('set','$value:2','half'))and(redis.pcall('del','$value')) 0",
        "EVAL return(#('-'):rep(300000)>0)and(redis.call('del','$value')) 0",
    ] {
        let (mut world, key) = pass_claim_on_all_keys(last);
        assert_eq!(call(&mut world, &key, &format!("EXISTS {key}")), ":1", "{last}");
        assert_eq!(call(&mut world, &key, &format!("EXISTS {key}:2")), ":0", "{last}");
    }
}

/// Each write of the wave waits for the long read before it, and then for a distant parity.
#[test]
fn a_slow_wave_that_advances_at_a_gateway_is_no_fault() {
    let (mut world, [board, _]) = cluster_with_a_gateway();
    let leaver = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    assert_eq!(call(&mut world, &board, &format!("SET {board}:text {}", "x".repeat(2000))), "+OK");
    let (from, to) = (vec![world.holder(4)], vec![world.holder(0)]);
    world.inject(Fault::Delay(from, to, millis(60), millis(5000)));
    let rounds = ["GET @:text; INCR @:steps"; 20].join("; ");
    send(&mut world, leaver, &rounds, &board, "");
    world.wait(300);
    leaver.hang_up(&mut world);
    world.wait(4000);
    assert_eq!(call(&mut world, &board, &format!("INCR {board}:steps")), ":21");
}

#[test]
fn a_long_queue_of_a_client_s_own_at_a_node_is_no_fault() {
    let (mut world, [board, _]) = distant_cluster_with_a_board();
    let (count, client) = (format!("{board}:count"), DirectClient::connect(&mut world, &board));
    let (from, to) = (vec![world.holder(4)], vec![world.holder(0)]);
    world.inject(Fault::Delay(from, to, millis(60), millis(9000)));
    send_all(&mut world, client, &format!("INCR {count}\r\n").repeat(10_000));
    world.wait(300);
    client.hang_up(&mut world);
    world.wait(5);
    assert_eq!(call(&mut world, &count, &format!("INCR {count}")), ":10001");
}
