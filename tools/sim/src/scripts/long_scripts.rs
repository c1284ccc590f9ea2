//! A script that runs on a fork and commits by a journal, while its lane fails, moves and is backed up.

use std::collections::BTreeSet;

use backup::{BackupKeys, KeyPiece, KeySource, SlotSpan};
use controller::AdminRequest;
use probes::{Rule, plant_bug};
use stripe::Geometry;

use super::cluster;
use super::long_requests::{await_reply, tag_of_first_lane};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::process::BackupProfile;
use crate::scenario::Scenario;
use crate::time::{millis, unix_ms};
use crate::world::World;

const KEYS: usize = 400;
/// Gives each of the keys the next number, and returns that. It takes more memory than a turn allows.
const ADVANCE: &str = "local ballast, round = ('-'):rep(300000), redis.call('incr', KEYS[1])
    for i = 1, ARGV[1] do redis.call('set', KEYS[1] .. i, round) end
    return round";
/// Returns the number that all the keys have, or else an error.
const READ: &str = "local round = redis.call('get', KEYS[1])
    for i = 1, ARGV[1] do assert(redis.call('get', KEYS[1] .. i) == round, 'half done') end
    return tonumber(round)";

/// A quiet cluster, and a key of its first lane for which the script has run once.
fn cluster_after_one_run(adjust: impl FnOnce(&mut Scenario)) -> (World, String) {
    let mut world = cluster("3+2", 7, |it| {
        it.network.latency = millis(1);
        adjust(it);
    });
    world.stop_clients().unwrap();
    let key = format!("{}round", tag_of_first_lane(&world));
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    assert_eq!(read(&mut world, &key), ":1");
    (world, key)
}

/// Keeps the simulated stopwatches from charging a request for a stall.
pub(super) fn stop_stalling(world: &mut World) {
    let stopwatches = world.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
    stopwatches.for_each(|it| it.stop_stalling());
}

fn send(world: &mut World, script: &str, key: &str) -> DirectClient {
    let client = DirectClient::connect(world, key);
    client.send_and_forget(world, &["EVAL", script, "1", key, &KEYS.to_string()]);
    client
}

fn read(world: &mut World, key: &str) -> String {
    let client = send(world, READ, key);
    await_reply(world, client)
}

#[test]
fn a_death_at_any_moment_of_a_long_script_leaves_all_of_it_or_none() {
    let mut outcomes = BTreeSet::new();
    let deaths = [&[0][..], &[0, 4], &[3]].into_iter().cycle();
    for (delay_ms, places) in
        [0, 4, 10, 20, 30, 34, 38, 40, 45, 50, 60, 200].into_iter().zip(deaths)
    {
        let (mut world, key) = cluster_after_one_run(|_| {});
        let client = send(&mut world, ADVANCE, &key);
        world.wait(delay_ms);
        let mut reply = client.take_replies(&mut world);
        let was_answered = !reply.is_empty();
        world.kill(places);
        world.await_recovery().unwrap();
        let round = read(&mut world, &key);
        reply += &client.take_replies(&mut world);
        assert!(
            round == ":2" || (round == ":1" && !reply.starts_with(':')),
            "{round} after {reply}"
        );
        outcomes.insert((round, was_answered));
    }
    assert!(
        outcomes.contains(&(":1".into(), false)) && outcomes.contains(&(":2".into(), true)),
        "{outcomes:?}"
    );
}

/// The reply comes at the commit, so the whole journal is left to the heir, whose pages are all absent.
#[test]
fn an_heir_applies_the_journal_of_a_script_that_was_answered_and_then_runs_the_next() {
    let (mut world, key) = cluster_after_one_run(|_| {});
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":2");
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != client.owner);
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":3");
    assert_eq!(read(&mut world, &key), ":3");
}

#[test]
fn a_count_of_the_keys_has_all_of_a_long_script_that_was_answered() {
    let (mut world, key) = cluster_after_one_run(|_| {});
    let client = DirectClient::connect(&mut world, &key);
    let count = |world: &mut World| {
        client.send_and_forget(world, &["DBSIZE"]);
        await_reply(world, client)[1..].parse::<usize>().unwrap()
    };
    let before = count(&mut world);
    let script = send(&mut world, ADVANCE, &format!("{key}-other"));
    assert_eq!(await_reply(&mut world, script), ":1");
    assert_eq!(count(&mut world), before + KEYS + 1);
}

#[test]
fn a_reshape_has_all_of_a_long_script_at_whatever_moment_that_runs() {
    for delay_ms in [0, 10, 25, 50, 75, 100, 150, 200, 300] {
        let (mut world, key) = cluster_after_one_run(|_| {});
        world.begin_reshape("4+2", 1);
        world.wait(delay_ms);
        let mut replies = (0..5).map(|_| {
            let client = send(&mut world, ADVANCE, &key);
            await_reply(&mut world, client)
        });
        assert_eq!(replies.find(|it| !it.starts_with("-MOVED")).as_deref(), Some(":2"));
        world.wait_until(|it| it.map().settings.reshape.is_none());
        assert_eq!(read(&mut world, &key), ":2");
    }
}

/// A closed lane still serves reads, so such a script gets as far as to ask for a snapshot.
#[test]
fn long_scripts_that_only_read_are_served_all_through_a_reshape() {
    let (mut world, key) = cluster_after_one_run(|_| {});
    let script = format!("local ballast = ('-'):rep(300000) {READ}");
    world.begin_reshape("4+2", 1);
    world.wait_until(|it| it.map().settings.reshape.is_some());
    while world.map().settings.reshape.is_some() {
        let client = send(&mut world, &script, &key);
        let reply = await_reply(&mut world, client);
        assert!(reply == ":1" || reply.starts_with("-MOVED"), "{reply}");
    }
}

#[test]
fn every_moment_of_a_backup_has_all_of_a_long_script_or_none() {
    let (mut world, key) = cluster_after_one_run(|it| {
        let retention = millis(60_000);
        it.backup = Some(BackupProfile { retention, latency: millis(1), flakiness: 0.0, reach: 1 });
        it.skew = millis(0);
        it.drift = false;
    });
    world.finish_backup_round().unwrap();
    let began_ms = unix_ms(world.network.now) as u64;
    for round in 2..40 {
        let client = send(&mut world, ADVANCE, &key);
        assert_eq!(await_reply(&mut world, client), format!(":{round}"));
    }
    let ended_ms = unix_ms(world.network.now) as u64;
    world.wait(3_000);

    let (slot, mut rounds) = (commands::slot_of(key.as_bytes()).0, BTreeSet::new());
    for until_ms in (began_ms..ended_ms).step_by(37) {
        let mut values = Vec::new();
        let visit = &mut |piece: KeyPiece<'_>| {
            if let rdb::Value::String(value) = piece.value {
                values.extend(piece.key.starts_with(key.as_bytes()).then(|| value.clone()));
            }
            Ok(())
        };
        let keys =
            BackupKeys::new(world.restore_source(Some(until_ms * 1000)), Geometry::MINIATURE);
        keys.read(&world.backup_store.objects, SlotSpan::from(slot..=slot), visit).unwrap();
        assert!(
            values.len() == KEYS + 1 && values.iter().all(|it| *it == values[0]),
            "at {until_ms}"
        );
        rounds.insert(values.remove(0));
    }
    assert!(rounds.len() > 3, "the backup has too few moments");
}

/// The script changes one member of a large set, so its journal needs all the others to be there still. A turn takes no
/// time here, so it is the writing of a long journal that outlasts the expiry.
fn members_after_a_script_that_outlasts_and_removes_an_expiry(bug: Option<Rule>) -> String {
    let (mut world, key) = cluster_after_one_run(|it| it.skew = millis(0));
    plant_bug(bug);
    let fill = "for i = 1, 2000 do redis.call('sadd', KEYS[1] .. 'set', i) end return 1";
    let client = send(&mut world, fill, &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    let set = format!("{key}set");
    let client = DirectClient::connect(&mut world, &key);
    client.send_and_forget(&mut world, &["PEXPIRE", &set, "50"]);
    assert_eq!(await_reply(&mut world, client), ":1");

    let prolong = "local ballast = ('-'):rep(300000)
        redis.call('persist', KEYS[1] .. 'set')
        redis.call('sadd', KEYS[1] .. 'set', 'last')
        for i = 1, 8 * ARGV[1] do redis.call('set', KEYS[1] .. i, i) end
        return 1";
    let client = send(&mut world, prolong, &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    plant_bug(None);
    let client = send(&mut world, "return redis.call('scard', KEYS[1] .. 'set')", &key);
    await_reply(&mut world, client)
}

#[test]
fn no_key_expires_under_a_long_script() {
    assert_eq!(members_after_a_script_that_outlasts_and_removes_an_expiry(None), ":2001");
    let bug = Some(Rule::SnapshotHoldsExpiry);
    assert_eq!(members_after_a_script_that_outlasts_and_removes_an_expiry(bug), ":1");
}

#[test]
fn a_key_that_a_long_script_finds_expired_is_announced_before_the_script_writes_it() {
    let (mut world, key) = cluster_after_one_run(|it| it.skew = millis(0));
    let client = DirectClient::connect(&mut world, &key);
    client.ask(&mut world, &["CONFIG", "SET", "notify-keyspace-events", "K$x"]);
    // So many keys expire together that maintenance cannot reclaim them all before the commit.
    let at_ms = unix_ms(world.network.now + millis(3000));
    let expire =
        format!("for i = 1, 2000 do redis.call('set', KEYS[1] .. i, 0, 'pxat', {at_ms}) end");
    client.ask_briefly(&mut world, &["EVAL", &expire, "1", &key], millis(2000));
    let listener = DirectClient::connect(&mut world, &key);
    listener.ask(&mut world, &["PSUBSCRIBE", &format!("__keyspace@0__:{key}?")]);
    world.wait((at_ms + 2 - unix_ms(world.network.now)) as u64);
    client.send_and_forget(&mut world, &["EVAL", ADVANCE, "1", &key, "9"]);
    assert_eq!(await_reply(&mut world, client), ":2");
    world.wait(2000);
    let messages = listener.take_replies(&mut world);
    let events = messages.lines().filter(|line| ["set", "expired"].contains(line));
    assert_eq!(Vec::from_iter(events), [["expired"; 9], ["set"; 9]].concat());
}

/// With a parity away and no spare host, the lane can save no deletion. One fast clock raises no floor, so a plain read
/// still finds the key, and a long script must not have called it gone.
#[test]
fn a_long_script_calls_nothing_expired_that_witnesses_do_not() {
    let cases = [("SET s x EX 50", "EXISTS s"), ("HSETEX s EX 50 FIELDS 1 f x", "HEXISTS s f")];
    for (write, read) in cases {
        let mut world = cluster("4+2", 6, |it| {
            it.keeps_lanes = true;
            it.skew = millis(0);
        });
        world.stop_clients().unwrap();
        let client = DirectClient::connect(&mut world, "s");
        let ask = |world: &mut World, start: &[&str], request: &str| {
            client.send_and_forget(world, &[start, &Vec::from_iter(request.split(' '))].concat());
            await_reply(world, client)
        };
        let script = "local ballast = ('-'):rep(300000) return redis.call(unpack(ARGV))";
        let in_script = ["EVAL", script, "1", "s"];
        ask(&mut world, &[], write);
        world.inject(Fault::End(world.holder(5), MachineState::Stopped));
        world.wait(2000);
        assert_eq!(ask(&mut world, &in_script, read), ":1");

        let ActorId::Node(owner) = client.owner else { unreachable!() };
        world.processes.nodes.get_mut(&owner).unwrap().clock.skew_us = 60_000_000;
        let reply = ask(&mut world, &in_script, read);
        assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
        assert_eq!(ask(&mut world, &[], read), ":1");

        world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 60_000_000);
        world.wait(10);
        assert_eq!(ask(&mut world, &in_script, read), ":0");
        world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 0);
        assert_eq!(ask(&mut world, &[], read), ":0");
    }
}

/// With no spare host, a stand-in takes the lane, and has no room to apply the journal. The slot's requests wait in
/// line, and must not each wait for a whole timeout.
#[test]
fn a_crowd_behind_a_journal_that_cannot_be_applied_is_answered_all_at_once() {
    let mut world = cluster("3+2", 5, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let key = format!("{}round", tag_of_first_lane(&world));
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != client.owner);
    let crowd = [READ, ADVANCE].repeat(5).into_iter().map(|it| send(&mut world, it, &key));
    let crowd = Vec::from_iter(crowd);
    world.wait(3_000);
    for (client, expected) in crowd.into_iter().zip([":1\r\n", "-NOREPLICAS"].repeat(5)) {
        let reply = client.take_replies(&mut world);
        assert!(reply.starts_with(expected), "{reply}");
    }
}

#[test]
fn a_slot_is_read_though_its_journal_is_left_in_a_stripe_that_refuses_writes() {
    let mut world = cluster("3+2", 5, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let key = format!("{}round", tag_of_first_lane(&world));
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    world.kill(&[0]);
    world.wait(2_000);
    assert_eq!(read(&mut world, &key), ":1", "the slot is not served");
    let client = DirectClient::connect(&mut world, &key);
    let last = format!("{key}{KEYS}");
    assert_eq!(client.ask_briefly(&mut world, &["GET", &last], millis(200)), "$1\r\n1\r\n");
    let long_read = format!("local ballast = ('-'):rep(300000) {READ}");
    let long_reader = send(&mut world, &long_read, &key);
    assert_eq!(await_reply(&mut world, long_reader), ":1");
    let other = key_in_another_slot(&world, &key);
    let long_read = "local ballast = ('-'):rep(300000) return redis.call('exists', KEYS[1])";
    let long_reader = send(&mut world, long_read, &other);
    assert_eq!(await_reply(&mut world, long_reader), ":0", "in another slot of the lane");
    let count = client.ask_briefly(&mut world, &["DBSIZE"], millis(200));
    assert!(count.trim()[1..].parse::<usize>().is_ok_and(|it| it > KEYS), "{count}");
}

#[test]
fn a_key_that_a_view_has_shown_expired_stays_so_once_the_journal_is_applied() {
    let mut world = cluster("3+2", 5, |it| {
        (it.network.latency, it.skew, it.keeps_lanes) = (millis(1), millis(0), true)
    });
    world.stop_clients().unwrap();
    let key = format!("{}round", tag_of_first_lane(&world));
    let client = send(&mut world, &ADVANCE.replace("i, round)", "i, round, 'px', 5000)"), &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    world.kill(&[0]);
    let last = format!("{key}{KEYS}");
    let get = |world: &mut World| {
        stop_stalling(world);
        DirectClient::connect(world, &key).ask_briefly(world, &["GET", &last], millis(500))
    };
    world.wait(2_000);
    assert_eq!(get(&mut world), "$1\r\n1\r\n");
    world.wait(3_000);
    assert_eq!(get(&mut world), "$-1\r\n");
    world.start_all(&[client.owner]);
    world.wait(1);
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = -3_000_000);
    world.wait_until(|it| it.holder(0) == client.owner);
    assert_eq!(get(&mut world), "$-1\r\n");
}

fn key_in_another_slot(world: &World, key: &str) -> String {
    let (map, slot_of) = (world.map(), |key: &str| commands::slot_of(key.as_bytes()));
    let is_neighbour = |it| (it != slot_of(key)) && (map.lane_of(it) == map.lane_of(slot_of(key)));
    (0..).map(|it| format!("{{other{it}}}")).find(|it| is_neighbour(slot_of(it))).unwrap()
}

/// An owner that lives serves the slot within half a second. An heir must also decode every page that the journal touches.
#[test]
fn a_long_scripts_slot_does_not_wait_for_the_rebuild_of_its_lane() {
    let (mut world, key) = cluster_after_one_run(|it| it.network.buffer_bytes = 1 << 20);
    stop_stalling(&mut world);
    let other = key_in_another_slot(&world, &key);
    assert_eq!(
        DirectClient::connect(&mut world, &other).ask(&mut world, &["INCR", &other]),
        ":1\r\n"
    );
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    let client = DirectClient::connect(&mut world, &key);
    for round in [":2", ":3"] {
        client.send_and_forget(&mut world, &["EVAL", ADVANCE, "1", &key, "5000"]);
        assert_eq!(await_reply(&mut world, client), round);
        if round == ":2" {
            assert_eq!(client.ask(&mut world, &["GET", &key]), "$1\r\n2\r\n", "with no failure");
        }
    }
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != client.owner);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask_briefly(&mut world, &["GET", &other], millis(100)), "$1\r\n1\r\n");
    let reply = client.ask_briefly(&mut world, &["GET", &key], millis(900));
    assert_eq!(reply, "$1\r\n3\r\n", "the slot waits");
}

#[test]
fn with_no_controller_a_slot_is_read_though_a_parity_has_died_under_its_journal() {
    let (mut world, key) = cluster_after_one_run(|it| it.controllers = 1);
    world.end_all(&[ActorId::Controller(0)], MachineState::Stopped);
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":2");
    world.kill(&[3]);
    world.wait(5_000);
    let last = format!("{key}{KEYS}");
    assert_eq!(client.ask_briefly(&mut world, &["GET", &last], millis(200)), "$1\r\n2\r\n");
}

/// A cluster whose repairs are slow, and whose first lane has many keys that begin with the key that is returned.
fn cluster_with_slow_repairs(hosts: usize, keys: usize) -> (World, String) {
    let mut world = cluster("3+2", hosts, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let key = format!("{}round", tag_of_first_lane(&world));
    let client = DirectClient::connect(&mut world, &key);
    client.fill(&mut world, keys + 1, |number| format!("{key}{number}"), &"v".repeat(100));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1024 }).unwrap();
    (world, key)
}

#[test]
fn a_stand_in_serves_a_slot_with_a_journal_long_before_it_is_rebuilt_and_status_says_so() {
    let (mut world, key) = cluster_with_slow_repairs(5, KEYS);
    let client = send(&mut world, ADVANCE, &key);
    assert_eq!(await_reply(&mut world, client), ":1");
    world.kill(&[0]);
    world.wait(2_000);
    let client = DirectClient::connect(&mut world, &key);
    let last = format!("{key}{KEYS}");
    assert_eq!(client.ask_briefly(&mut world, &["GET", &last], millis(200)), "$1\r\n1\r\n");
    world.wait(5_000);
    let warnings = world.processes.controllers[&0].controller.status().warnings;
    assert!(warnings.iter().any(|it| it.contains("cannot be applied")), "{warnings:?}");
}

#[test]
fn a_request_that_meets_hundreds_of_absent_pages_is_answered() {
    const COUNT: usize = 2000;
    let script =
        "local n = 0 for i = 1, ARGV[1] do n = n + #redis.call('get', KEYS[1] .. i) end return n";
    for is_script in [true, false] {
        let (mut world, key) = cluster_with_slow_repairs(7, if is_script { COUNT } else { 0 });
        let client = DirectClient::connect(&mut world, &key);
        let zadd = |numbers: &mut dyn Iterator<Item = usize>, step: usize| {
            let pairs = numbers.flat_map(|it| [(it * step % 9973).to_string(), format!("m{it}")]);
            Vec::from_iter(["ZADD".to_owned(), key.clone()].into_iter().chain(pairs))
        };
        for first in (0..if is_script { 0 } else { 40_000 }).step_by(200) {
            let request = zadd(&mut (first..first + 200), 7919);
            client.exchange(&mut world, [request].into_iter(), ":200", 1);
        }
        world.kill(&[0]);
        world.wait_until(|it| it.holder(0) != client.owner);
        let client = DirectClient::connect(&mut world, &key);
        stop_stalling(&mut world);
        let (request, expected) = match is_script {
            true => (["EVAL", script, "1", &key, "2000"].map(String::from).into(), ":200000"),
            false => (zadd(&mut (0..40_000).step_by(200), 101), ":0"),
        };
        client.send_pipeline(&mut world, [request].into_iter());
        assert_eq!(await_reply(&mut world, client), expected);
        if !is_script {
            assert_eq!(client.ask(&mut world, &["ZSCORE", &key, "m200"]), "$3\r\n254\r\n");
        }
    }
}

#[test]
fn the_thousands_of_messages_of_a_long_script_all_come_in_order() {
    const COUNT: usize = 3000;
    let (mut world, key) = cluster_after_one_run(|_| {});
    let other = world.holder(1);
    let listener = DirectClient::connect_to(&mut world, other);
    listener.ask(&mut world, &["SUBSCRIBE", "news"]);
    let script = "local ballast = ('-'):rep(300000)
        for i = 1, ARGV[1] do redis.call('publish', 'news', 'n' .. i .. '.') end
        return redis.call('incr', KEYS[1])";
    let client = DirectClient::connect(&mut world, &key);
    client.send_and_forget(&mut world, &["EVAL", script, "1", &key, &COUNT.to_string()]);
    let mut messages = String::new();
    for _ in 0..3000 {
        world.wait(1);
        messages += &listener.take_replies(&mut world);
    }
    assert_eq!(client.take_replies(&mut world), ":2\r\n");
    let payloads = messages.lines().filter(|line| line.ends_with('.')).map(String::from);
    assert!(payloads.eq((1..=COUNT).map(|number| format!("n{number}."))));
}

/// Fills a lane that has a hash, `z`, and whatever `prepare` makes. A script then runs `add` for as many `i` as it is
/// let, and deletes that hash, which only maintenance frees. Returns the reply to a later deletion in the slot.
fn deletion_after_a_script_in_a_full_cluster(prepare: &str, add: &str, most: usize) -> String {
    let mut world = cluster("3+2", 7, |it| {
        it.network.latency = millis(1);
        it.layout.stripes = 4;
        it.memory_bytes = Some(3 << 20);
    });
    world.stop_clients().unwrap();
    stop_stalling(&mut world);
    let key = tag_of_first_lane(&world);
    let run = |world: &mut World, script: &str| {
        let script = format!(
            "local ballast, a, z = ('-'):rep(300000), KEYS[1] .. 'a', KEYS[1] .. 'z' {script}"
        );
        let client = send(world, &script, &key);
        await_reply(world, client)
    };
    for script in [prepare, "for i = 1, 200 do redis.call('hset', z, i, redis.sha1hex(i)) end"] {
        assert_eq!(run(&mut world, script), "$-1");
    }
    let (client, mut numbers) = (DirectClient::connect(&mut world, &key), 0..);
    for value in [2000, 100, 100].map(|length| "v".repeat(length)) {
        world.wait(1000);
        numbers.find(|number| {
            client.send_and_forget(&mut world, &["SET", &format!("{key}{number}"), &value]);
            await_reply(&mut world, client).starts_with("-OOM")
        });
    }
    // These make the changes too many for one batch.
    const MORE_CHANGES: &str =
        "for i = 1, 8 do redis.call('set', z .. i, i) redis.call('del', z .. i) end";
    let is_taken = |count: &usize| {
        let reply = run(
            &mut world,
            &format!("for i = 1, {count} do {add} end {MORE_CHANGES} return redis.call('del', z)"),
        );
        // The draft of a script that was refused may stay until it expires.
        world.wait(11_000);
        reply == ":1"
    };
    (1..=most).rev().step_by(10).find(is_taken).expect("no script is taken");
    world.wait(3000);
    client.ask(&mut world, &["DEL", &format!("{key}0")])
}

/// Each new field moves its leaf, and leaves a hole that no later leaf fits.
#[test]
fn a_script_that_a_full_cluster_has_taken_is_applied() {
    for fields in [600, 1000, 2000] {
        let prepare =
            format!("for i = 1, {fields} do redis.call('hset', a, i, redis.sha1hex(i)) end");
        let add = "redis.call('hset', a, 10000 + i, redis.sha1hex(i))";
        assert_eq!(deletion_after_a_script_in_a_full_cluster(&prepare, add, 90), ":1\r\n");
    }
}
