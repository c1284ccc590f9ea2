//! Some libraries close a connection that has timed out, and send its pipeline again (`journal/1031`).

use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;

use super::{CONTROLLERS, cluster};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

pub fn connect(world: &mut World, library: &str) -> DirectClient {
    let client = DirectClient::connect_to(world, world.holder(0));
    let reply = client.ask_briefly(world, &["CLIENT", "SETINFO", "LIB-NAME", library], millis(20));
    assert_eq!(reply, "+OK\r\n");
    client
}

/// Sends requests that are separated by `;`, with `@` for a tag of the first lane. Returns the first word of each
/// line that has come back after `wait_ms`.
pub fn exchange(world: &mut World, client: DirectClient, requests: &str, wait_ms: u64) -> String {
    let requests = requests.replace('@', &format!("{{{}}}", world.key_at(0)));
    client.send_pipeline(world, requests.split("; ").map(|it| Vec::from_iter(it.split(' '))));
    world.wait(wait_ms);
    let replies = client.take_replies(world);
    Vec::from_iter(replies.lines().filter_map(|it| it.split(' ').next())).join(" ")
}

/// No write can be saved for so long, and nobody is replaced.
pub fn stall_parity(world: &mut World, ms: u64) {
    world.inject(Fault::Pause(CONTROLLERS[..1].to_vec(), millis(ms + 300)));
    world.inject(Fault::Pause(vec![world.holder(4)], millis(ms)));
}

pub fn calm_cluster() -> World {
    cluster("3+2", 5, |it| {
        it.controllers = 1;
        it.network.latency = millis(1);
    })
}

#[test]
fn a_write_that_a_library_sends_again_after_a_timeout_is_not_applied_twice() {
    const PIPELINE: &str = "INCR @a; INCR @a; SET @old w GET; MULTI; INCR @b; EXEC; SET @s v EX 60";
    for library in ["go-redis(,go1.26)", "redis-py", "jedis"] {
        let mut world = calm_cluster();
        let [first, second, third] = [(); 3].map(|()| connect(&mut world, library));
        assert_eq!(exchange(&mut world, first, "INCR @earlier", 50), ":1");
        // A write that made the lane grow would wait for the parity before it ran.
        exchange(&mut world, first, "MSET @a 0 @b 0 @s v @old v; EXPIRE @s 99", 50);
        stall_parity(&mut world, 1500);
        assert_eq!(exchange(&mut world, first, PIPELINE, 900), "");
        first.hang_up(&mut world);
        world.wait(10);
        // The second try times out too, since its `SET` waits.
        exchange(&mut world, second, PIPELINE, 400);
        second.hang_up(&mut world);
        world.wait(10);
        let replies = exchange(&mut world, third, PIPELINE, 1000);
        assert_eq!(replies, "-UNCERTAIN -UNCERTAIN -UNCERTAIN +OK +QUEUED -UNCERTAIN +OK");
        let counts = exchange(&mut world, third, "INCR @a; INCR @b; INCR @earlier", 50);
        assert_eq!(counts, ":3 :2 :2", "through {library}");
    }
}

/// Has redis-py time out on `pieces`, of which only the last is slow, and returns the connection for its repeat.
fn time_out(world: &mut World, preparation: &str, pieces: &[&str]) -> DirectClient {
    let [first, second] = [(); 2].map(|()| connect(world, "redis-py"));
    // A write that made the lane grow would wait for the parity before it ran.
    exchange(world, second, &format!("SET @room {}; DEL @room", "v".repeat(1000)), 50);
    exchange(world, second, preparation, 50);
    let (last, earlier) = pieces.split_last().unwrap();
    for piece in earlier {
        assert_ne!(exchange(world, first, piece, 100), "");
    }
    stall_parity(world, 1200);
    exchange(world, first, last, 1000);
    first.hang_up(world);
    world.wait(1000);
    second
}

#[test]
fn a_repeat_is_refused_if_its_reply_would_tell_of_the_first_try() {
    const PREPARATION: &str = "SADD @set a b; ZADD @sorted 1 a; SET @string v; HSET @hash a v";
    for request in [
        "SREM @set a",
        "SADD @set c",
        "ZREM @sorted a",
        "DEL @string",
        "EXPIRE @set 900 NX",
        "HSET @hash b v",
        "HDEL @hash a",
    ] {
        let mut world = calm_cluster();
        let client = time_out(&mut world, PREPARATION, &[request]);
        assert_eq!(exchange(&mut world, client, request, 50), "-UNCERTAIN", "{request}");
    }
}

#[test]
fn no_write_of_a_repeated_pipeline_undoes_a_later_one_that_is_refused() {
    for (preparation, pipeline, read, expected) in [
        ("RPUSH @a old", "DEL @a; RPUSH @a new", "LRANGE @a 0 9", "*1 $3 new"),
        ("DEL @a", "DEL @a; RPUSH @a new", "LRANGE @a 0 9", "*1 $3 new"),
        ("SET @a 7", "SET @a 0; INCR @a", "GET @a", "$1 1"),
    ] {
        let mut world = calm_cluster();
        let client = time_out(&mut world, preparation, &[pipeline]);
        assert_eq!(exchange(&mut world, client, pipeline, 50), "-UNCERTAIN -UNCERTAIN");
        assert_eq!(exchange(&mut world, client, read, 50), expected, "after {pipeline}");
    }
}

#[test]
fn a_cancelled_pipeline_keeps_no_equal_one_from_running() {
    let mut world = calm_cluster();
    let [first, second] = [(); 2].map(|()| connect(&mut world, "redis-py"));
    assert_eq!(exchange(&mut world, second, "RPUSH @a first", 50), ":1");
    exchange(&mut world, first, "DEL @a; RPUSH @a old", 0);
    first.hang_up(&mut world);
    world.wait(100);
    assert_eq!(exchange(&mut world, second, "DEL @a; RPUSH @a new", 50), ":1 :1");
    assert_eq!(exchange(&mut world, second, "LRANGE @a 0 9", 50), "*1 $3 new");
}

#[test]
fn a_plain_set_runs_again_ahead_of_a_refused_write_in_another_slot() {
    let mut world = calm_cluster();
    let map = world.map();
    let slot_of = |key: &String| commands::slot_of(key.as_bytes());
    let first = slot_of(&world.key_at(0));
    let is_beside =
        |key: &String| slot_of(key) != first && map.lane_of(slot_of(key)) == map.lane_of(first);
    let other = (0..).map(|it| format!("other{it}")).find(is_beside).unwrap();
    let pipeline = format!("SET {other} v; INCR @a");
    let client = time_out(&mut world, "SET @a 0", &[&pipeline]);
    assert_eq!(exchange(&mut world, client, &pipeline, 50), "+OK -UNCERTAIN");
}

/// redis-py writes a long pipeline in pieces, and a node may answer each before the next comes.
#[test]
fn the_earlier_pieces_of_a_pipeline_are_refused_only_if_its_repeat_begins_with_them() {
    let long_piece = |key| format!("INCR @{key}; EXISTS @{}", ["k"; 1000].join(" @"));
    let pieces = [&*long_piece("a"), &long_piece("b"), "INCR @c"];
    for repeat_start in 0..pieces.len() {
        let mut world = calm_cluster();
        let client = time_out(&mut world, "MSET @a 0 @b 0 @c 0", &pieces);
        let repeat = &["INCR @a", "INCR @b", "INCR @c"][repeat_start..];
        for request in repeat {
            assert_eq!(exchange(&mut world, client, request, 50), "-UNCERTAIN", "{request}");
        }
        assert_eq!(exchange(&mut world, client, "INCR @a; INCR @b; INCR @c", 50), ":2 :2 :2");
    }
}

#[test]
fn a_slow_write_counts_as_abandoned_only_if_its_reply_was_left_unread() {
    for (is_read, expected) in [(false, "-UNCERTAIN"), (true, ":2")] {
        let mut world = calm_cluster();
        let [first, second] = [(); 2].map(|()| connect(&mut world, "redis-py"));
        stall_parity(&mut world, 900);
        let key = format!("{{{}}}a", world.key_at(0));
        first.send_and_forget(&mut world, &["INCR", &key]);
        world.wait(1000);
        if is_read {
            assert_eq!(first.take_replies(&mut world), ":1\r\n");
        }
        first.hang_up(&mut world);
        // redis-py may first time out at several other nodes.
        world.wait(10_000);
        assert_eq!(exchange(&mut world, second, "INCR @a", 50), expected);
    }
}

/// Jedis sends its buffer whenever that is full, and so in the middle of a request.
#[test]
fn a_pipeline_that_its_client_takes_seconds_to_send_is_not_overdue() {
    let mut world = calm_cluster();
    let (client, key) = (connect(&mut world, "jedis"), world.key_at(0));
    client.send_bytes(&mut world, format!("INCR {key}\r\nIN").as_bytes());
    world.wait(3000);
    // The rest waits for the parity, through several ticks.
    stall_parity(&mut world, 400);
    let value = "v".repeat(2000);
    client.send_bytes(&mut world, format!("CR {key}\r\nSET {{{key}}}s {value}\r\n").as_bytes());
    world.wait(1000);
    assert_eq!(client.take_replies(&mut world), ":1\r\n:2\r\n+OK\r\n");
}

#[test]
fn an_equal_write_runs_if_the_first_was_answered_in_time_or_is_anothers_or_is_long_past() {
    let mut world = calm_cluster();
    let [brief, abandoning, later] = [(); 3].map(|()| connect(&mut world, "go-redis"));
    let other = connect(&mut world, "redis-py");
    assert_eq!(exchange(&mut world, brief, "INCR @a", 50), ":1");
    brief.hang_up(&mut world);
    world.wait(10);

    stall_parity(&mut world, 500);
    assert_eq!(exchange(&mut world, abandoning, "INCR @a", 400), "");
    abandoning.hang_up(&mut world);
    world.wait(500);
    assert_eq!(exchange(&mut world, other, "INCR @a", 6000), ":3");
    assert_eq!(exchange(&mut world, later, "INCR @a", 50), ":4");
}

/// Each write waits for backpressure, and none for long.
#[test]
fn a_pipeline_that_has_counted_is_answered_before_its_client_times_out_whatever_it_waits_for() {
    let mut world = calm_cluster();
    let client = connect(&mut world, "go-redis");
    exchange(&mut world, client, "GET @a", 20);
    world.inject(Fault::Pause(CONTROLLERS[..1].to_vec(), millis(5000)));
    let (owner, parity) = (vec![world.holder(0)], vec![world.holder(4)]);
    world.inject(Fault::Delay(parity, owner, millis(150), millis(5000)));
    let sets = (10..100).map(|it| format!("; SET @s {}", it.to_string().repeat(300)));
    let pipeline = format!("INCR @a{}", String::from_iter(sets));
    let replies =
        exchange(&mut world, client, &pipeline, SHORTEST_CLIENT_TIMEOUT.as_millis() as u64);
    assert!(replies.starts_with(":1 +OK") && replies.contains("-TRYAGAIN"), "{replies}");
    assert_eq!(replies.split(' ').count(), 91);
}

/// Only the node that applied the write knows that its client has hung up.
#[test]
#[should_panic(expected = "the increment has run twice")]
fn limit_a_write_that_is_sent_again_to_a_new_owner_runs_twice() {
    let mut world = cluster("3+2", 7, |it| it.controllers = 1);
    let first = connect(&mut world, "redis-py");
    assert_eq!(exchange(&mut world, first, "INCR @a", 50), ":1");
    stall_parity(&mut world, 400);
    assert_eq!(exchange(&mut world, first, "INCR @a", 300), "");
    first.hang_up(&mut world);
    world.wait(1000);
    world.end_a_move(0);
    let second = connect(&mut world, "redis-py");
    assert_ne!(exchange(&mut world, second, "INCR @a", 500), ":3", "the increment has run twice");
}

/// The asyncio clients of valkey-py and of redis-py 5 and 6 close busy connections when they refresh their maps.
/// The first reply here stands for one that such a library has received and thrown away. To the node it has been
/// read, and `:2` is the right answer to that, so only the library can mend this.
#[test]
#[should_panic(expected = "the increment has run twice")]
fn limit_a_write_runs_twice_if_its_library_discards_a_prompt_reply() {
    let mut world = calm_cluster();
    let [first, second] = [(); 2].map(|()| connect(&mut world, "valkey-py"));
    assert_eq!(exchange(&mut world, first, "INCR @a", 50), ":1");
    first.hang_up(&mut world);
    assert_ne!(exchange(&mut world, second, "INCR @a", 50), ":2", "the increment has run twice");
}
