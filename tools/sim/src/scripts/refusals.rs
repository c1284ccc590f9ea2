//! A refusal reaches its client, in a form on which that client's library acts rightly.

use super::cluster;
use super::resends::{calm_cluster, connect, exchange, stall_parity};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// Makes every connection to the first lane's owner too old to write without proof.
fn pause_owner(world: &mut World) {
    let owner = world.holder(0);
    world.inject(Fault::Pause(vec![super::CONTROLLERS[0], owner], millis(2500)));
    world.wait(5000);
    assert_eq!(world.holder(0), owner);
}

/// Has requests wait for 0.9 s. The idle owner has no lease, and gets none while the others are paused.
fn hold_requests(world: &mut World) {
    world.wait(3000);
    let others = world.nodes_except(&[world.holder(0)]);
    world.inject(Fault::Pause(super::CONTROLLERS[..1].to_vec(), millis(1200)));
    world.inject(Fault::Pause(others, millis(900)));
}

fn is_closed(world: &mut World, client: DirectClient) -> bool {
    world.network.read(client.socket, &mut Vec::new()).is_some()
}

#[test]
fn a_connection_with_its_replies_off_is_closed_at_its_first_refusal() {
    let mut world = calm_cluster();
    let client = connect(&mut world, "redis-py");
    assert_eq!(exchange(&mut world, client, "CLIENT REPLY OFF; INCR @a; INCR @a x", 50), "");
    assert!(!is_closed(&mut world, client));
    pause_owner(&mut world);
    assert_eq!(exchange(&mut world, client, "INCR @a; CLIENT REPLY ON", 200), "");
    assert!(is_closed(&mut world, client));
}

#[test]
fn a_connection_with_its_replies_off_is_closed_by_a_node_that_has_no_map() {
    let mut world = calm_cluster();
    let node = world.holder(0);
    let others = [world.nodes_except(&[node]), super::CONTROLLERS.to_vec()].concat();
    world.end_all(&[node], MachineState::Stopped);
    world.cut(&[node], &others, 5000);
    world.start_all(&[node]);
    let client = DirectClient::connect_to(&mut world, node);
    assert_eq!(
        exchange(&mut world, client, "CLIENT REPLY OFF; INCR @a; CLIENT REPLY ON", 2000),
        ""
    );
    assert!(is_closed(&mut world, client));
}

#[test]
fn a_connection_with_its_replies_off_is_closed_if_its_write_is_uncertain() {
    let mut world = calm_cluster();
    let client = connect(&mut world, "redis-py");
    assert_eq!(exchange(&mut world, client, "INCR @a", 50), ":1");
    stall_parity(&mut world, 4000);
    assert_eq!(exchange(&mut world, client, "CLIENT REPLY SKIP; INCR @a; PING", 3500), "");
    assert!(is_closed(&mut world, client));
}

#[test]
fn a_write_that_waits_is_dropped_only_if_its_client_has_waited_too_before_it_closes() {
    for (patience_ms, expected) in [(0, ":1"), (600, ":0")] {
        let mut world = calm_cluster();
        let [writer, other] = [(); 2].map(|()| connect(&mut world, "any"));
        hold_requests(&mut world);
        exchange(&mut world, writer, "SET @a v", patience_ms);
        writer.hang_up(&mut world);
        world.wait(2000);
        assert_eq!(exchange(&mut world, other, "EXISTS @a", 50), expected);
    }
}

#[test]
fn a_broken_connection_still_writes_but_pops_nothing() {
    let mut world = calm_cluster();
    let [writer, other] = [(); 2].map(|()| connect(&mut world, "any"));
    hold_requests(&mut world);
    let list = format!("{{{}}}list", world.key_at(0));
    let requests = [vec!["PING"], vec!["RPUSH", &list, "job"], vec!["BLPOP", &list, "0"]];
    writer.send_pipeline(&mut world, requests.into_iter());
    // The unread reply to `PING` makes the close a reset.
    world.wait(100);
    writer.hang_up(&mut world);
    world.wait(2000);
    assert_eq!(exchange(&mut world, other, "LLEN @list", 50), ":1");
}

#[test]
fn a_transaction_whose_message_may_yet_be_sent_is_not_called_refused() {
    let mut world = calm_cluster();
    let [writer, publisher] = [(); 2].map(|()| connect(&mut world, "any"));
    assert_eq!(exchange(&mut world, writer, "SADD @a bob", 50), ":1");
    stall_parity(&mut world, 4000);
    assert_eq!(exchange(&mut world, writer, "SADD @a ada", 5), "");
    let replies = exchange(&mut world, publisher, "MULTI; SADD @a ada; PUBLISH news a; EXEC", 3500);
    assert_eq!(replies, "+OK +QUEUED +QUEUED -UNCERTAIN");
}

#[test]
fn the_writes_of_a_broken_connection_outlast_no_pause() {
    let mut world = calm_cluster();
    let [writer, other] = [(); 2].map(|()| connect(&mut world, "any"));
    assert_eq!(exchange(&mut world, other, "CLIENT PAUSE 600 WRITE", 10), "+OK");
    let key = format!("{{{}}}a", world.key_at(0));
    writer.send_pipeline(&mut world, [vec!["PING"], vec!["SET", &key, "old"]].into_iter());
    world.wait(100);
    writer.hang_up(&mut world);
    world.wait(1000);
    assert_eq!(exchange(&mut world, other, "EXISTS @a", 50), ":0");
}

#[test]
fn a_client_that_sends_until_it_closes_has_still_waited_for_its_oldest_request() {
    let mut world = calm_cluster();
    let [writer, other] = [(); 2].map(|()| connect(&mut world, "any"));
    hold_requests(&mut world);
    for _ in 0..60 {
        exchange(&mut world, writer, "SET @a old", 10);
    }
    writer.hang_up(&mut world);
    world.wait(2000);
    assert_eq!(exchange(&mut world, other, "EXISTS @a", 50), ":0");
}

#[test]
fn a_redirected_read_whose_reply_is_skipped_closes_nothing() {
    let mut world = calm_cluster();
    let client = connect(&mut world, "any");
    let requests = format!("CLIENT REPLY SKIP; GET {}; INCR @a", world.key_at(1));
    assert_eq!(exchange(&mut world, client, &requests, 200), ":1");
}

#[test]
fn valkey_go_gets_a_transactions_ask_as_its_commands_are_queued() {
    const TRANSACTION: &str = "MULTI; GET @a; INCR @a; EXEC";
    let mut world = calm_cluster();
    let client = connect(&mut world, "valkey");
    pause_owner(&mut world);
    for _ in 0..2 {
        assert_eq!(exchange(&mut world, client, TRANSACTION, 50), "+OK -ASK -ASK -EXECABORT");
    }
    let answer = format!("ASKING; {TRANSACTION}");
    for replies in ["*2 $-1 :1", "*2 $1 1 :2"] {
        let expected = format!("+OK +OK +QUEUED +QUEUED {replies}");
        assert_eq!(exchange(&mut world, client, &answer, 50), expected);
    }
    assert_eq!(exchange(&mut world, client, "MULTI; INCR @a; EXEC", 50), "+OK +QUEUED *1 :3");
}

#[test]
fn go_redis_finds_no_error_to_retry_behind_requests_of_its_own() {
    let mut world = cluster("3+2", 5, |_| {});
    let client = connect(&mut world, "go-redis");
    world.end_all(&[world.holder(4)], MachineState::Stopped);
    world.wait(3000);
    let replies =
        exchange(&mut world, client, "CLIENT GETNAME; INCR @a; GET @a; INCR @a; PING", 200);
    assert_eq!(replies, "$-1 -NOREPLICAS: $-1 -NOREPLICAS +PONG");
}

/// No controller can replace the victim, which is the key's owner or one of its parities.
#[test]
fn a_write_to_a_lane_that_has_long_been_stuck_holds_up_nothing_behind_it() {
    for (victim, asked, refusal) in [(4, 0, "-TRYAGAIN"), (0, 1, "-MOVED")] {
        let mut world = calm_cluster();
        let [victim, asked] = [victim, asked].map(|place| world.holder(place));
        let [early, first, second] = [(); 3].map(|()| DirectClient::connect_to(&mut world, asked));
        world.inject(Fault::Pause(vec![super::CONTROLLERS[0], victim], millis(6000)));
        // The node finds the victim out of reach only once that fails to answer something.
        exchange(&mut world, early, "INCR @a", 1000);
        exchange(&mut world, first, "INCR @a", 1000);
        assert_eq!(exchange(&mut world, second, "INCR @a; PING", 700), format!("{refusal} +PONG"));
        assert_eq!(exchange(&mut world, second, "INCR @a; PING", 20), format!("{refusal} +PONG"));

        // The next fault gets its own time.
        world.wait(8000);
        world.inject(Fault::Pause(vec![super::CONTROLLERS[0], victim], millis(3000)));
        exchange(&mut world, early, "INCR @a", 700);
        assert_eq!(exchange(&mut world, second, "INCR @a; PING", 500), "");
    }
}

#[test]
fn a_write_with_a_ticket_meets_no_guard() {
    let mut world = calm_cluster();
    let [old, abandoning, repeating] = [(); 3].map(|()| connect(&mut world, "redis-py"));
    let once = |world: &World| {
        let number = crate::time::unix_us(world.network.now);
        format!("ONCE 7.{number:x}.{number:x}.0 INCR @a")
    };
    // A write that made the lane grow would wait for the parity before it ran.
    let first = once(&world);
    assert_eq!(exchange(&mut world, abandoning, &first, 50), ":1");
    stall_parity(&mut world, 1000);
    let request = once(&world);
    assert_eq!(exchange(&mut world, abandoning, &request, 600), "");
    abandoning.hang_up(&mut world);
    world.wait(1000);
    assert_eq!(exchange(&mut world, repeating, &request, 50), ":2");

    pause_owner(&mut world);
    let request = once(&world);
    assert_eq!(exchange(&mut world, old, &request, 200), ":3");
    assert_eq!(exchange(&mut world, old, "INCR @a", 200), "-ASK");
}

#[test]
fn a_read_behind_a_healthy_write_does_not_wait_for_another_client_s_stuck_one() {
    let mut world = cluster("3+2", 8, |it| (it.controllers, it.layout.stripes) = (1, 24));
    let map = world.map();
    let (stuck_key, victim) =
        (format!("{{{}}}a", world.key_at(0)), map.stripes[0].placed().last().unwrap().1.node);
    let lane_of = |key: &String| map.lane_of(commands::slot_of(key.as_bytes()));
    let is_healthy_neighbour = |key: &String| {
        let lane = lane_of(key);
        (map.owner(lane).node == map.owner(lane_of(&stuck_key)).node)
            && map.stripe(lane.stripe).placed().all(|(_, holder)| holder.node != victim)
    };
    let healthy_key = (0..10_000).map(|it| format!("k{it}")).find(is_healthy_neighbour).unwrap();
    let [writer, reader] = [(); 2].map(|()| connect(&mut world, "any"));
    let (write, pipeline) = ("INCR @a", format!("INCR {healthy_key}; GET @a"));
    assert_eq!(exchange(&mut world, writer, write, 100), ":1");
    assert_eq!(exchange(&mut world, reader, &pipeline, 100), ":1 $1 1");
    stall_parity(&mut world, 3000);
    assert_eq!(exchange(&mut world, writer, write, 600), "");
    assert_eq!(exchange(&mut world, reader, &pipeline, 100), ":2 $1 1");
    // The writer itself must not be shown the value from before its write.
    assert_eq!(exchange(&mut world, writer, "GET @a", 3000), ":2 $1 2");
}

/// Each read is behind one that has seen the unsaved write, and so may not look back.
#[test]
fn reads_of_a_stuck_write_do_not_hold_each_other_up_without_end() {
    let mut world = calm_cluster();
    let [writer, other] = [(); 2].map(|()| connect(&mut world, "any"));
    assert_eq!(exchange(&mut world, writer, "INCR @a; INCR @b", 50), ":1 :1");
    stall_parity(&mut world, 9000);
    exchange(&mut world, writer, "INCR @a", 500);
    exchange(&mut world, other, "INCR @b", 0);
    for _ in 0..12 {
        exchange(&mut world, writer, "GET @a", 500);
    }
    assert_eq!(exchange(&mut world, writer, "GET @a; PING", 20), "$1 1 +PONG");
}

/// If it did, the pipeline's next request could run first, once the map has come.
#[test]
fn a_returning_node_sends_no_request_back_to_the_heir_by_an_old_map() {
    let mut world = cluster("3+2", 7, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, 200, &"x".repeat(500));
    world.inject(Fault::AdminRequest(controller::AdminRequest::SetRepairRate {
        bytes_per_s: 1 << 10,
    }));
    let (node, key) = (world.holder(0), world.key_at(0));
    world.inject(Fault::Delay(super::CONTROLLERS.to_vec(), vec![node], millis(100), millis(5000)));
    world.inject(Fault::Pause(vec![node], millis(1000)));
    world.wait_until(|it| it.holder(0) != node);
    world.wait_until(|it| it.holder(0) == node);
    let reply = DirectClient::connect_to(&mut world, node).ask(&mut world, &["GET", &key]);
    assert!(reply.starts_with('$'), "{reply}");
}

#[test]
fn a_write_that_may_be_late_is_refused_even_if_it_would_change_nothing() {
    let mut world = calm_cluster();
    let client = connect(&mut world, "ioredis");
    pause_owner(&mut world);
    assert_eq!(exchange(&mut world, client, "DEL @a; INCR @a", 50), "-ASK -ASK");
}

#[test]
fn a_transaction_may_answer_an_ask_with_its_script_s_digest() {
    let mut world = calm_cluster();
    let (client, script) = (connect(&mut world, "ioredis"), "return(redis.call('incr',KEYS[1]))");
    let digest = client.ask(&mut world, &["SCRIPT", "LOAD", script]);
    pause_owner(&mut world);
    let first = format!("MULTI; EVAL {script} 1 @a; EXEC");
    assert_eq!(exchange(&mut world, client, &first, 50), "+OK +QUEUED -ASK");
    let answer = format!("ASKING; MULTI; EVALSHA {} 1 @a; EXEC", digest.lines().nth(1).unwrap());
    assert_eq!(exchange(&mut world, client, &answer, 50), "+OK +OK +QUEUED *1 :1");
}

/// go-redis would take a redirection of its last try for success.
#[test]
fn a_node_that_has_been_cut_off_redirects_no_watch_of_go_redis() {
    let mut world = cluster("3+2", 7, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    world.wait(3000);
    let (node, key) = (world.holder(0), world.key_at(1));
    let others = [world.nodes_except(&[node]), super::CONTROLLERS.to_vec()].concat();
    world.cut(&[node], &others, 3500);
    world.wait(3600);
    let client = DirectClient::connect_to(&mut world, node);
    let requests = format!("CLIENT SETINFO LIB-NAME go-redis; WATCH {key}");
    assert_eq!(exchange(&mut world, client, &requests, 2000), "+OK -TRYAGAIN:");
}

#[test]
#[should_panic(expected = "a loop of redirections")]
fn known_bug_redisson_is_asked_to_go_to_the_node_that_it_was_moved_to() {
    let mut world = calm_cluster();
    let client = connect(&mut world, "Redisson");
    pause_owner(&mut world);
    assert_ne!(exchange(&mut world, client, "INCR @a", 50), "-ASK", "a loop of redirections");
}

#[test]
fn a_watch_that_is_refused_is_not_in_force() {
    let mut world = calm_cluster();
    let [writer, watcher] = [(); 2].map(|()| connect(&mut world, "any"));
    assert_eq!(exchange(&mut world, writer, "INCR @a", 50), ":1");
    stall_parity(&mut world, 4000);
    assert_eq!(exchange(&mut world, writer, "INCR @a", 5), "");
    assert_eq!(exchange(&mut world, watcher, "WATCH @a", 6000), "-TRYAGAIN");
    exchange(&mut world, writer, "INCR @a", 50);
    let replies = exchange(&mut world, watcher, "MULTI; INCR @b; EXEC", 50);
    assert_eq!(replies, "+OK +QUEUED *1 :1", "the watch has stayed");
}

#[test]
fn a_watch_that_is_refused_ends_no_earlier_one() {
    let mut world = calm_cluster();
    let [writer, watcher] = [(); 2].map(|()| connect(&mut world, "any"));
    assert_eq!(exchange(&mut world, watcher, "WATCH @b", 50), "+OK");
    stall_parity(&mut world, 4000);
    assert_eq!(exchange(&mut world, writer, "INCR @a", 5), "");
    assert_eq!(exchange(&mut world, watcher, "WATCH @a", 6000), "-TRYAGAIN");
    exchange(&mut world, writer, "INCR @b", 50);
    assert_eq!(exchange(&mut world, watcher, "MULTI; INCR @b; EXEC", 50), "+OK +QUEUED *-1");
}
