//! Requests that run in slices, while their lane's nodes fail.

use super::cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

const MEMBERS: usize = 900;

/// Sends a request on a new connection, and waits for its reply.
pub fn call(world: &mut World, key: &str, line: &str) -> String {
    let client = DirectClient::connect(world, key);
    client.send_and_forget(world, &Vec::from_iter(line.split(' ')));
    await_reply(world, client)
}

pub fn await_reply(world: &mut World, client: DirectClient) -> String {
    let (mut reply, deadline) = (String::new(), world.network.now + millis(20_000));
    while !reply.ends_with("\r\n") {
        assert!(world.network.now < deadline, "a request is never answered");
        world.wait(1);
        reply += &client.take_replies(world);
    }
    reply.trim_end().to_owned()
}

/// A hash tag, with its braces, whose keys are in the lane at the first place of the first stripe.
pub fn tag_of_first_lane(world: &World) -> String {
    let slot = commands::slot_of(world.key_at(0).as_bytes());
    let mut tags = (0..).map(|it: u32| format!("{{{it}}}"));
    tags.find(|it| commands::slot_of(it.as_bytes()) == slot).unwrap()
}

/// A quiet cluster, and two keys of its first lane: a large sorted set, and one that has a single member.
fn cluster_with_a_board() -> (World, [String; 2]) {
    board_in(cluster("3+2", 7, |it| it.network.latency = millis(1)))
}

fn board_in(mut world: World) -> (World, [String; 2]) {
    world.stop_clients().unwrap();
    let tag = tag_of_first_lane(&world);
    let [board, week] = ["board", "week"].map(|name| format!("{tag}{name}"));
    for first in (0..MEMBERS).step_by(50) {
        let members = String::from_iter((first..first + 50).map(|it| format!(" {it} p{it}")));
        assert_eq!(call(&mut world, &board, &format!("ZADD {board}{members}")), ":50");
    }
    assert_eq!(call(&mut world, &board, &format!("ZADD {week} 0 old")), ":1");
    (world, [board, week])
}

#[test]
fn a_death_at_any_moment_of_a_long_request_leaves_the_old_value_or_the_new() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (delay_ms, places) in [0, 3, 6, 10, 20, 40, 80, 400]
        .into_iter()
        .zip([&[0][..], &[3], &[0, 4]].into_iter().cycle())
    {
        let (mut world, [board, week]) = cluster_with_a_board();
        let client = DirectClient::connect(&mut world, &board);
        let mut reply =
            client.ask_briefly(&mut world, &["ZUNIONSTORE", &week, "1", &board], millis(delay_ms));
        world.kill(places);
        world.await_recovery().unwrap();
        // The draft of a dead owner expires within this time.
        world.wait(12_000);
        reply += &client.take_replies(&mut world);
        let count = call(&mut world, &board, &format!("ZCOUNT {week} -inf +inf"));
        assert!(
            count == format!(":{MEMBERS}") || (count == ":1" && !reply.starts_with(':')),
            "{count} after {reply}"
        );
        outcomes.insert(count);
        assert_eq!(call(&mut world, &board, &format!("DEL {board} {week}")), ":2");
        world.audit().unwrap();
    }
    assert_eq!(outcomes.len(), 2, "every death has come too early, or every one too late");
}

#[test]
fn a_long_request_that_a_planned_stop_interrupts_is_redirected_and_not_uncertain() {
    let (mut world, [board, week]) = board_in(cluster("3+2", 7, |it| {
        it.network.latency = millis(1);
        it.keeps_lanes = true;
    }));
    let client = DirectClient::connect(&mut world, &board);
    let ActorId::Node(owner) = client.owner else { unreachable!("an owner is a node") };
    world.inject(Fault::Terminate(owner));
    world.wait(25);
    client.send_and_forget(&mut world, &["ZUNIONSTORE", &week, "1", &board]);
    let reply = await_reply(&mut world, client);
    assert!(reply.starts_with("-MOVED"), "{reply}");
    assert_eq!(call(&mut world, &board, &format!("ZCARD {week}")), ":1");
}

#[test]
fn a_write_to_the_source_of_a_long_request_waits_for_it_and_is_not_in_its_result() {
    let (mut world, [board, week]) = cluster_with_a_board();
    let [copier, writer] = [(); 2].map(|()| DirectClient::connect(&mut world, &board));
    world.cut(&[world.holder(0)], &[world.holder(4)], 25);
    assert_eq!(copier.ask_briefly(&mut world, &["COPY", &board, &week, "REPLACE"], millis(8)), "");
    writer.send_and_forget(&mut world, &["ZREMRANGEBYRANK", &board, "100", "-101"]);
    assert_eq!(await_reply(&mut world, writer), format!(":{}", MEMBERS - 200));
    assert_eq!(await_reply(&mut world, copier), ":1");
    // The heir must finish the sweep.
    world.kill(&[0]);
    world.await_recovery().unwrap();
    assert_eq!(call(&mut world, &board, &format!("ZCARD {week}")), format!(":{MEMBERS}"));
    assert_eq!(call(&mut world, &board, &format!("ZINTERCARD 2 {board} {week}")), ":200");
    assert_eq!(call(&mut world, &board, &format!("DEL {board} {week}")), ":2");
    world.audit().unwrap();
}

/// A draft is begun before the reshape, and another is under way at almost every moment of it.
#[test]
fn long_requests_set_no_reshape_back_and_start_again_in_their_new_lane() {
    let (mut world, [board, week]) = cluster_with_a_board();
    let request = ["ZUNIONSTORE", &week, "1", &board];
    let mut client = DirectClient::connect(&mut world, &board);
    assert_eq!(client.ask_briefly(&mut world, &request, millis(4)), "");
    world.begin_reshape("4+2", 1);
    let deadline = world.network.now + millis(20_000);
    let mut has_stored_since = false;
    while !has_stored_since {
        let job = world.map().settings.reshape;
        assert!(job.is_none_or(|it| it.setbacks == 0));
        assert!(world.network.now < deadline, "the reshape or the request never ends");
        world.wait(1);
        let reply = client.take_replies(&mut world);
        if !reply.is_empty() {
            assert!(reply == format!(":{MEMBERS}\r\n") || reply.starts_with("-MOVED"), "{reply}");
            has_stored_since = job.is_none() && reply.starts_with(':');
            client = DirectClient::connect(&mut world, &board);
            client.send_and_forget(&mut world, &request);
        }
    }
    assert_eq!(call(&mut world, &board, &format!("ZCARD {week}")), format!(":{MEMBERS}"));
}

/// A long request takes many round trips, which are slow here.
pub fn distant_cluster_with_a_board() -> (World, [String; 2]) {
    let (mut world, keys) = cluster_with_a_board();
    let (owner, parity) = (vec![world.holder(0)], vec![world.holder(4)]);
    world.inject(Fault::Delay(parity, owner, millis(12), millis(5000)));
    (world, keys)
}

/// Begins a long request that locks both keys of the board, and takes some tenths of a second.
pub fn begin_slow_union(world: &mut World, [board, week]: &[String; 2]) -> DirectClient {
    let client = DirectClient::connect(world, board);
    let sources = vec![&**board; 150];
    client.send_and_forget(world, &[&["ZUNIONSTORE", week, "150"], &sources[..]].concat());
    world.wait(20);
    client
}

#[test]
fn writes_that_a_client_has_left_behind_a_lock_all_run_and_undo_no_later_one() {
    for (patience_ms, is_reset) in [(30, false), (250, false), (30, true), (250, true)] {
        let (mut world, keys) = distant_cluster_with_a_board();
        let board = &keys[0];
        let [other, count] = ["other", "count"].map(|name| format!("{board}:{name}"));
        let [leaver, remover, deleter] = [(); 3].map(|()| DirectClient::connect(&mut world, board));
        let holder = begin_slow_union(&mut world, &keys);
        let writes =
            [vec!["ZADD", board, "1", "late"], vec!["SET", &other, "late"], vec!["INCR", &count]];
        // A client that closes with a reply unread resets its connection.
        if is_reset {
            leaver.send_and_forget(&mut world, &["PING"]);
        }
        leaver.send_pipeline(&mut world, writes.into_iter());
        world.wait(patience_ms);
        leaver.hang_up(&mut world);
        world.wait(20);
        assert_eq!(
            call(&mut world, board, &format!("EXISTS {other}")),
            ":0",
            "no write has waited"
        );
        // Neither would change anything if it ran now.
        remover.send_and_forget(&mut world, &["ZREM", board, "late"]);
        deleter.send_and_forget(&mut world, &["DEL", &other]);
        world.wait(20);
        assert_eq!(holder.take_replies(&mut world), "", "the lock has ended too soon");
        for later in [remover, deleter] {
            assert_eq!(await_reply(&mut world, later), ":1", "the late write has not run first");
        }
        assert_eq!(call(&mut world, board, &format!("INCR {count}")), ":2");
    }
}

#[test]
#[should_panic(expected = "the late write has not run first")]
fn the_rule_of_arrival_is_needed() {
    probes::plant_bug(Some(probes::Rule::WritesInOrder));
    writes_that_a_client_has_left_behind_a_lock_all_run_and_undo_no_later_one();
}

#[test]
fn writes_to_a_locked_key_run_in_their_order_of_arrival_and_hold_up_no_other_key() {
    let (mut world, keys) = distant_cluster_with_a_board();
    let (board, other) = (&keys[0], format!("{}:other", keys[0]));
    let writers = [(); 20].map(|()| DirectClient::connect(&mut world, board));
    let holder = begin_slow_union(&mut world, &keys);
    for writer in writers.into_iter().rev() {
        let writes = [vec!["ZINCRBY", board, "1", "tally"], vec!["SET", &other, "v"]];
        writer.send_pipeline(&mut world, writes.into_iter());
        world.wait(15);
    }
    assert_eq!(call(&mut world, board, &format!("SET {other} first")), "+OK");
    assert_eq!(holder.take_replies(&mut world), "", "the lock has ended too soon");
    for (tally, writer) in (1..).zip(writers.into_iter().rev()) {
        let reply = await_reply(&mut world, writer);
        assert_eq!(reply.lines().nth(1), Some(&*tally.to_string()));
    }
}
