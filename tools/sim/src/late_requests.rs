//! Requests that reach a node long after they were sent, and nodes that cannot know what they have missed.

use cluster::ClusterMap;
use controller::AdminRequest;
use resp::encode_request;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::{MachineState, SocketId};
use crate::scripts::cluster;
use crate::time::millis;
use crate::world::World;

const KEY: &str = "{late}key";
pub const LATE_CLIENT: ActorId = ActorId::SCRIPTED_CLIENT;

/// An idle cluster, whose rebuilds outlast any absence.
fn idle_cluster(nodes: usize) -> World {
    let mut world = cluster("3+2", nodes, |it| it.network.buffer_bytes = 1 << 16);
    world.set_load_level(LoadLevel::Idle);
    let stopwatches = world.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
    stopwatches.for_each(|it| it.stop_stalling());
    DirectClient::fill_every_lane(&mut world, 100, "a value that fills most of a page");
    world
}

fn slow_repairs(world: &mut World) {
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 200 }).unwrap();
}

fn owner_in(map: &ClusterMap) -> ActorId {
    let node = map.owner(map.lane_of(commands::slot_of(KEY.as_bytes()))).node;
    ActorId::Node(NodeAddress::of(node, map))
}

/// The one node of six that holds no lane.
fn spare(world: &World) -> ActorId {
    let holders = [0, 1, 2, 3, 4].map(|place| world.holder(place));
    (0..6).map(|it| ActorId::Node(NodeAddress(it))).find(|it| !holders.contains(it)).unwrap()
}

fn await_owner(world: &mut World, is_wanted: impl Fn(ActorId) -> bool) {
    let has_it = |world: &mut World| {
        is_wanted(owner_in(&world.map())).then_some(()).ok_or("the lane stays".to_owned())
    };
    world.run_to(millis(20_000), has_it).unwrap();
    wait(world, 300);
}

fn wait(world: &mut World, ms: u64) {
    world.run_until(world.network.now + millis(ms)).unwrap();
}

fn connect(world: &mut World, from: ActorId, to: ActorId) -> SocketId {
    let socket = world.network.dial(from, to, PortKind::Client);
    wait(world, 50);
    socket
}

fn encode(requests: &[&[&str]]) -> Vec<u8> {
    let mut bytes = Vec::new();
    requests.iter().for_each(|words| encode_request(&mut bytes, words));
    bytes
}

fn send(world: &mut World, socket: SocketId, bytes: &[u8]) {
    assert_eq!(world.network.write(socket, bytes), bytes.len());
}

/// All that comes within the longest wait for a reply, and whether the connection has then ended.
fn receive(world: &mut World, socket: SocketId) -> (String, bool) {
    let mut input = Vec::new();
    for _ in 0..20 {
        wait(world, 200);
        let has_ended = world.network.read(socket, &mut input).is_some();
        if has_ended || input.ends_with(b"\r\n") {
            return (String::from_utf8_lossy(&input).into_owned(), has_ended);
        }
    }
    panic!("no reply came");
}

fn ask(world: &mut World, socket: SocketId, words: &[&str]) -> String {
    send(world, socket, &encode(&[words]));
    receive(world, socket).0
}

fn ask_owner(world: &mut World, words: &[&str]) -> String {
    let socket = connect(world, ActorId::Nemesis, owner_in(&world.map()));
    ask(world, socket, words)
}

/// Sends writes that stay in the network.
fn send_late_writes(world: &mut World, to: ActorId) -> SocketId {
    let socket = connect(world, LATE_CLIENT, to);
    world.network.hold(LATE_CLIENT, to);
    let script = ["EVAL", "return redis.call('SET', KEYS[1], 'late')", "1", KEY];
    let set = ["SET", KEY, "late"];
    send(world, socket, &encode(&[&set, &script, &["MULTI"], &set, &["EXEC"], &["FLUSHALL"]]));
    socket
}

fn write_again(world: &mut World) {
    assert_eq!(ask_owner(world, &["SET", KEY, "latest"]), "+OK\r\n");
}

fn assert_nothing_is_undone(world: &mut World) {
    world.network.release_holds();
    wait(world, 2000);
    assert_eq!(ask_owner(world, &["GET", KEY]), "$6\r\nlatest\r\n");
}

fn drain(world: &mut World, node: ActorId) {
    let address = node.address(PortKind::Client);
    world.repeat_admin_request(&AdminRequest::Drain { address }).unwrap();
    await_owner(world, |it| it != node);
}

/// Cancels the drain of `home`, and drains the lane's present owner, for which there is no other node.
fn move_home(world: &mut World, home: ActorId) {
    let address = home.address(PortKind::Client);
    world.repeat_admin_request(&AdminRequest::CancelDrain { address }).unwrap();
    drain(world, owner_in(&world.map()));
    assert_eq!(owner_in(&world.map()), home);
}

#[test]
fn a_late_write_undoes_nothing_once_a_frozen_node_has_its_lane_back() {
    for nodes in [5, 7] {
        let mut world = idle_cluster(nodes);
        slow_repairs(&mut world);
        let owner = owner_in(&world.map());
        send_late_writes(&mut world, owner);
        world.inject(Fault::Pause(vec![owner], millis(1900)));
        await_owner(&mut world, |it| it != owner);
        if nodes > 5 {
            write_again(&mut world);
        }
        await_owner(&mut world, |it| it == owner);
        if nodes == 5 {
            write_again(&mut world);
        }
        assert_nothing_is_undone(&mut world);
    }
}

#[test]
fn a_late_write_undoes_nothing_once_its_lane_has_moved_home() {
    let mut world = idle_cluster(6);
    let home = owner_in(&world.map());
    send_late_writes(&mut world, home);
    drain(&mut world, home);
    // This client's map is out of date from the start.
    world.network.release_holds();
    wait(&mut world, 100);
    send_late_writes(&mut world, home);
    write_again(&mut world);
    move_home(&mut world, home);
    assert_nothing_is_undone(&mut world);
}

/// A cluster whose lane has left its owner and come back, with so many connections from before.
fn after_a_return<const COUNT: usize>() -> (World, [SocketId; COUNT]) {
    let mut world = idle_cluster(6);
    let home = owner_in(&world.map());
    let sockets = [0; COUNT].map(|_| connect(&mut world, LATE_CLIENT, home));
    leave_and_return(&mut world);
    (world, sockets)
}

fn leave_and_return(world: &mut World) {
    let home = owner_in(&world.map());
    drain(world, home);
    write_again(world);
    let address = owner_in(&world.map()).address(PortKind::Client);
    move_home(world, home);
    world.repeat_admin_request(&AdminRequest::CancelDrain { address }).unwrap();
}

/// Sends requests in one write, and returns the first word of each line of the replies. `@` stands for the key.
fn exchange(world: &mut World, socket: SocketId, requests: &str) -> String {
    let lines = format!("{requests}; ").replace('@', KEY).replace("; ", "\r\n");
    send(world, socket, lines.as_bytes());
    let (replies, has_ended) = receive(world, socket);
    let words = replies.lines().filter_map(|line| line.split(' ').next());
    Vec::from_iter(words.chain(has_ended.then_some("closed"))).join(" ")
}

#[test]
fn a_refused_write_runs_once_it_follows_asking_on_any_connection() {
    let (world, [first, second]) = &mut after_a_return();
    let address = owner_in(&world.map()).address(PortKind::Client);
    let refusal = format!("-ASK {} {address}\r\n", commands::slot_of(KEY.as_bytes()));
    assert_eq!(exchange(world, *first, "GET @"), "$6 latest");
    assert_eq!(ask(world, *first, &["SET", KEY, "never"]), refusal);
    assert_eq!(exchange(world, *first, "SET @ a; GET @; PING"), "-ASK -ASK +PONG");
    assert_eq!(exchange(world, *second, "ASKING; SET @ a; SET @ b"), "+OK +OK +OK");
    assert_eq!(exchange(world, *first, "ASKING; GET @"), "+OK $1 b");
}

#[test]
fn asking_that_was_sent_before_a_refusal_or_for_another_request_proves_nothing() {
    let (world, [first, second]) = &mut after_a_return();
    assert_eq!(exchange(world, *first, "SET @ a; ASKING; SET @ a"), "-ASK +OK -ASK");
    assert_eq!(exchange(world, *first, "ASKING; SET @ b"), "+OK -ASK");
    assert_eq!(exchange(world, *first, "SET @ a"), "-ASK");
    assert_eq!(exchange(world, *second, "ASKING; SET @ c"), "+OK -ASK");
    assert_nothing_is_undone(world);
}

#[test]
fn an_answer_to_a_refusal_is_late_too_once_the_lane_has_come_back_again() {
    for delay_ms in [0, 15_000] {
        let (world, [slow, pooled, other]) = &mut after_a_return();
        assert_eq!(exchange(world, *slow, "SET @ a; SET @ a"), "-ASK -ASK");
        leave_and_return(world);
        wait(world, delay_ms);
        assert_eq!(exchange(world, *other, "SET @ a"), "-ASK");
        assert_eq!(exchange(world, *slow, "SET @ a"), "-ASK");
        assert_eq!(exchange(world, *slow, "ASKING; SET @ a"), "+OK -ASK");
        assert_eq!(exchange(world, *pooled, "ASKING; SET @ a"), "+OK -ASK");
        assert_nothing_is_undone(world);
        for socket in [other, slow] {
            assert_eq!(exchange(world, *socket, "ASKING; SET @ a"), "+OK +OK");
        }
    }
}

#[test]
fn no_request_overtakes_a_refused_one_for_the_same_key() {
    let (world, [socket]) = &mut after_a_return();
    assert_eq!(exchange(world, *socket, "SET @ a; SET @ b"), "-ASK -ASK");
    // A client that shares its connection sends new requests between its answers.
    let interleaved = "ASKING; SET @ a; SET @ c; ASKING; SET @ b";
    assert_eq!(exchange(world, *socket, interleaved), "+OK +OK -ASK +OK +OK");
    assert_eq!(exchange(world, *socket, "ASKING; SET @ c; GET @"), "+OK +OK $1 c");
}

#[test]
fn a_connection_that_nearly_always_has_input_is_not_refused_for_ever() {
    let (world, [socket]) = &mut after_a_return();
    assert_eq!(exchange(world, *socket, "SET @ a; SET @ b"), "-ASK -ASK");
    // Half a request is waiting whenever the node looks for refusals to forget.
    send(world, *socket, format!("ASKING\r\nSET {KEY} a\r\nPI").as_bytes());
    assert_eq!(receive(world, *socket).0, "+OK\r\n+OK\r\n");
    wait(world, 4000);
    send(world, *socket, b"NG\r\n");
    wait(world, 5);
    assert_eq!(exchange(world, *socket, "SET @ c"), "+PONG +OK");
}

#[test]
fn a_lane_that_arrives_in_the_middle_of_a_pipeline_lets_no_write_overtake_a_redirected_one() {
    let mut world = idle_cluster(6);
    let (owner, heir) = (owner_in(&world.map()), spare(&world));
    let socket = connect(&mut world, LATE_CLIENT, heir);
    send(&mut world, socket, format!("SET {KEY} a\r\nSET ").as_bytes());
    assert!(receive(&mut world, socket).0.starts_with("-MOVED"));
    drain(&mut world, owner);
    assert_eq!(exchange(&mut world, socket, "@ b"), "-MOVED");
    assert_eq!(exchange(&mut world, socket, "SET @ a; SET @ b"), "+OK +OK");
}

#[test]
fn a_refused_transaction_runs_after_asking_before_it_or_inside_it() {
    let (world, [first, second, third]) = &mut after_a_return();
    for _ in 0..2 {
        assert_eq!(exchange(world, *first, "MULTI; SET @ a; EXEC"), "+OK +QUEUED -ASK");
    }
    assert_eq!(exchange(world, *first, "ASKING; MULTI; SET @ b; EXEC"), "+OK +OK +QUEUED -ASK");
    assert_nothing_is_undone(world);
    assert_eq!(exchange(world, *second, "ASKING; MULTI; SET @ a; EXEC"), "+OK +OK +QUEUED *1 +OK");
    let replies = exchange(world, *third, "MULTI; ASKING; SET @ a; EXEC");
    assert_eq!(replies, "+OK +QUEUED +QUEUED *2 +OK +OK");
}

#[test]
fn a_watched_transaction_runs_on_an_old_connection_only_if_it_waited_for_its_watch() {
    let (world, [socket]) = &mut after_a_return();
    assert_eq!(exchange(world, *socket, "WATCH @; MULTI; SET @ a; EXEC"), "+OK +OK +QUEUED *-1");
    assert_eq!(exchange(world, *socket, "SET @ a"), "-ASK");
    assert_eq!(exchange(world, *socket, "WATCH @"), "+OK");
    assert_eq!(exchange(world, *socket, "GET @"), "$6 latest");
    assert_eq!(exchange(world, *socket, "MULTI; SET @ b; EXEC"), "+OK +QUEUED *1 +OK");
    assert_eq!(exchange(world, *socket, "SET @ c"), "-ASK");

    assert_eq!(exchange(world, *socket, "WATCH @"), "+OK");
    leave_and_return(world);
    assert_eq!(exchange(world, *socket, "MULTI; SET @ d; EXEC"), "+OK +QUEUED *-1");
    assert_nothing_is_undone(world);
}

#[test]
fn go_redis_may_go_on_writing_after_its_watched_transaction() {
    let (world, [socket]) = &mut after_a_return();
    assert_eq!(exchange(world, *socket, "CLIENT SETINFO LIB-NAME go-redis; SET @ a"), "+OK -ASK");
    assert_eq!(exchange(world, *socket, "WATCH @"), "+OK");
    assert_eq!(exchange(world, *socket, "MULTI; SET @ b; EXEC"), "+OK +QUEUED *1 +OK");
    assert_eq!(exchange(world, *socket, "EXPIRE @ 100"), ":1");
}

#[test]
fn a_lane_is_neither_moved_nor_given_back_until_its_open_watch_has_ended() {
    for is_given_back in [false, true] {
        let mut world = idle_cluster(6);
        let home = owner_in(&world.map());
        let mut leaves_at = world.network.now;
        if is_given_back {
            slow_repairs(&mut world);
            leaves_at = world.network.now + millis(4000);
            world.inject(Fault::Pause(vec![home], millis(4000)));
            await_owner(&mut world, |it| it != home);
        }
        let owner = owner_in(&world.map());
        let [early, late] = [0; 2].map(|_| connect(&mut world, LATE_CLIENT, owner));
        assert_eq!(exchange(&mut world, early, "WATCH @"), "+OK");
        if is_given_back {
            world.run_until(leaves_at).unwrap();
        } else {
            let address = owner.address(PortKind::Client);
            world.repeat_admin_request(&AdminRequest::Drain { address }).unwrap();
        }
        wait(&mut world, 600);
        assert_eq!(owner_in(&world.map()), owner);
        send(&mut world, late, &encode(&[&["WATCH", KEY]]));
        assert_eq!(exchange(&mut world, early, "MULTI; SET @ a; EXEC"), "+OK +QUEUED *1 +OK");
        assert_ne!(owner_in(&world.map()), owner);
        assert!(receive(&mut world, late).0.starts_with("-MOVED"));
    }
}

/// ioredis would send its transaction to the next owner. Other clients' watches must not wait for so long.
#[test]
fn a_move_and_a_stop_wait_seconds_for_a_watch_of_ioredis_but_not_for_ever() {
    for (is_stop, is_abandoned) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = idle_cluster_keeping_lanes();
        let owner @ ActorId::Node(node) = owner_in(&world.map()) else { unreachable!() };
        let [slow, other] = [0; 2].map(|_| connect(&mut world, LATE_CLIENT, owner));
        assert_eq!(
            exchange(&mut world, slow, "CLIENT SETINFO LIB-NAME ioredis; WATCH @"),
            "+OK +OK"
        );
        if is_stop {
            world.inject(Fault::Terminate(node));
        } else {
            world.begin_drain(owner);
        }
        wait(&mut world, 3500);
        assert_eq!(exchange(&mut world, other, "WATCH @; UNWATCH"), "+OK +OK");
        assert_eq!(owner_in(&world.map()), owner);
        if is_abandoned {
            wait(&mut world, 3000);
        } else {
            assert_eq!(exchange(&mut world, slow, "MULTI; SET @ a; EXEC"), "+OK +QUEUED *1 +OK");
        }
        assert_ne!(owner_in(&world.map()), owner);
    }
}

fn idle_cluster_keeping_lanes() -> World {
    let mut world = cluster("3+2", 6, |it| it.keeps_lanes = true);
    world.set_load_level(LoadLevel::Idle);
    world
}

/// go-redis follows no redirection inside its `Watch`, even after `EXEC`.
#[test]
fn a_lane_stays_for_a_moment_after_its_last_watch() {
    let mut world = idle_cluster(6);
    let owner = owner_in(&world.map());
    let socket = connect(&mut world, LATE_CLIENT, owner);
    assert_eq!(exchange(&mut world, socket, "WATCH @"), "+OK");
    world.begin_drain(owner);
    wait(&mut world, 500);
    send(&mut world, socket, &encode(&[&["MULTI"], &["EXEC"]]));
    wait(&mut world, 25);
    assert_eq!(exchange(&mut world, socket, "GET @"), "+OK *0 $-1");
    assert_ne!(owner_in(&world.map()), owner);
}

/// Its `Watch` reports success if its last try is redirected, and the earlier ones may have found the node away.
#[test]
fn go_redis_is_not_redirected_from_a_watch_by_a_node_that_has_just_come_back() {
    const GO_REDIS: &str = "CLIENT SETINFO LIB-NAME go-redis(,go1.25)";
    for is_restart in [false, true] {
        let mut world = idle_cluster(6);
        let node = spare(&world);
        if is_restart {
            world.restart_all(&[node]);
        } else {
            world.inject(Fault::Pause(vec![node], millis(2500)));
            wait(&mut world, 2500);
        }
        wait(&mut world, 200);
        let [go_redis, other] = [0; 2].map(|_| connect(&mut world, LATE_CLIENT, node));
        assert_eq!(exchange(&mut world, go_redis, GO_REDIS), "+OK");
        assert_eq!(exchange(&mut world, other, "WATCH @"), "-MOVED");
        let reply = ask(&mut world, go_redis, &["WATCH", KEY]);
        assert!(reply.starts_with("-TRYAGAIN: "), "go-redis would try again after {reply}");
        wait(&mut world, 500);
        assert_eq!(exchange(&mut world, go_redis, "WATCH @"), "-MOVED");
    }
}

#[test]
fn after_a_failover_one_lone_read_has_go_redis_refresh_its_map() {
    let mut world = idle_cluster(6);
    let owner = owner_in(&world.map());
    let clients = ["go-redis", "go-redis", "go-redis", "go-redis", "ioredis"].map(|library| {
        let socket = connect(&mut world, LATE_CLIENT, owner);
        assert_eq!(
            exchange(&mut world, socket, &format!("CLIENT SETINFO LIB-NAME {library}")),
            "+OK"
        );
        socket
    });
    let [reader, writer, pipeline, watcher, ioredis] = clients;
    assert_eq!(exchange(&mut world, watcher, "WATCH @; MULTI; EXEC"), "+OK +OK *0");
    wait(&mut world, 2000);
    let place = (0..3).find(|&place| world.holder(place) != owner).unwrap();
    let victim = world.holder(place);
    world.end_all(&[victim], MachineState::PoweredOff);
    world.wait_until(|it| it.holder(place) != victim);
    wait(&mut world, 20);
    let get: &[&str] = &["GET", KEY];
    for socket in [reader, watcher, ioredis] {
        send(&mut world, socket, &encode(&[get]));
    }
    send(&mut world, pipeline, &encode(&[get, get]));
    send(&mut world, writer, &encode(&[&["DEL", KEY]]));
    wait(&mut world, 20);
    send(&mut world, reader, &encode(&[&["ASKING"], get, get]));

    let prompt = format!(
        "-ASK {} {}\r\n",
        commands::slot_of(KEY.as_bytes()).0,
        owner.address(PortKind::Client)
    );
    assert_eq!(receive(&mut world, reader).0, prompt + "+OK\r\n$-1\r\n$-1\r\n");
    for socket in [writer, pipeline, watcher, ioredis] {
        let (replies, has_ended) = receive(&mut world, socket);
        assert!(!replies.contains("-ASK") && !has_ended, "{replies}");
    }
}

/// A lane can leave a stand-in with no notice, and ioredis would follow it without the watch.
#[test]
fn a_stand_in_refuses_a_watch_as_it_does_a_write() {
    let mut world = idle_cluster(5);
    let home = owner_in(&world.map());
    world.inject(Fault::Pause(vec![home], millis(8000)));
    await_owner(&mut world, |it| it != home);
    let stand_in = owner_in(&world.map());
    let socket = connect(&mut world, LATE_CLIENT, stand_in);
    assert_eq!(exchange(&mut world, socket, "GET @"), "$-1");
    assert_eq!(exchange(&mut world, socket, "SET @ a"), "-NOREPLICAS");
    assert_eq!(exchange(&mut world, socket, "WATCH @"), "-NOREPLICAS");
    await_owner(&mut world, |it| it == home);
    assert_eq!(exchange(&mut world, socket, "WATCH @"), "-MOVED");
}

/// ioredis would send it to the new owner without its watch.
#[test]
fn a_watched_transaction_whose_lane_has_left_fails_and_is_not_redirected() {
    let mut world = idle_cluster(6);
    let former = owner_in(&world.map());
    let socket = connect(&mut world, LATE_CLIENT, former);
    assert_eq!(exchange(&mut world, socket, "WATCH @"), "+OK");
    drain(&mut world, former);
    assert_eq!(exchange(&mut world, socket, "MULTI; SET @ a; EXEC"), "+OK +QUEUED *-1");
    assert_eq!(exchange(&mut world, socket, "WATCH @"), "-MOVED");
}

#[test]
fn a_refused_flush_runs_if_it_is_sent_again_after_the_refusal() {
    let (world, [socket]) = &mut after_a_return();
    wait(world, 5000);
    assert_eq!(exchange(world, *socket, "FLUSHALL; FLUSHALL"), "-UNCERTAIN -TRYAGAIN");
    assert_nothing_is_undone(world);
    assert_eq!(exchange(world, *socket, "FLUSHALL"), "+OK");
    assert_eq!(exchange(world, *socket, "GET @"), "$-1");
}

#[test]
fn a_refused_write_of_jedis_runs_if_it_is_sent_again_after_the_refusal() {
    let (world, [socket]) = &mut after_a_return();
    let requests = "CLIENT SETINFO LIB-NAME jedis; SET @ a; SET @ a";
    assert_eq!(exchange(world, *socket, requests), "+OK -ASK -ASK");
    assert_eq!(exchange(world, *socket, "SET @ a; SET @ b"), "+OK +OK");
}

#[test]
fn a_connection_is_closed_only_if_its_client_keeps_ignoring_refusals() {
    let (world, [deaf, pooled, other, slow]) = &mut after_a_return();
    assert_eq!(exchange(world, *slow, "CLIENT SETINFO LIB-NAME redis-py"), "+OK");
    for expected in ["-ASK", "-ASK", "-ASK", "-ASK closed"] {
        assert_eq!(exchange(world, *deaf, "SET @ a"), expected);
        assert_eq!(exchange(world, *slow, "SET @ c"), "-ASK");
        assert_eq!(exchange(world, *pooled, "APPEND @ b"), "-ASK");
        assert!(exchange(world, *other, "ASKING; APPEND @ b").starts_with("+OK :"));
        wait(world, 1000);
    }
}

/// A dedicated connection of valkey-go follows no `ASK`, and is kept in a pool.
#[test]
#[should_panic(expected = "the second transaction has failed too")]
fn known_bug_a_pinned_connection_keeps_failing_after_a_lane_has_come_back() {
    let (world, [socket]) = &mut after_a_return();
    assert_eq!(exchange(world, *socket, "CLIENT SETINFO LIB-NAME valkey"), "+OK");
    exchange(world, *socket, "MULTI; SET @ a; EXEC");
    let replies = exchange(world, *socket, "MULTI; SET @ b; EXEC");
    assert!(!replies.contains("-EXECABORT"), "the second transaction has failed too");
}

/// Its answers go to other connections, and one identical refusal that is open hides them.
#[test]
fn a_pooled_connection_of_go_redis_is_never_taken_to_ignore_refusals() {
    let (world, [abandoned, pooled, other]) = &mut after_a_return();
    assert_eq!(exchange(world, *pooled, "CLIENT SETINFO LIB-NAME go-redis"), "+OK");
    assert_eq!(exchange(world, *abandoned, "SET @ a"), "-ASK");
    for _ in 0..5 {
        assert_eq!(exchange(world, *pooled, "SET @ a"), "-ASK");
        assert_eq!(exchange(world, *other, "ASKING; SET @ a"), "+OK +OK");
        wait(world, 1000);
    }
}

#[test]
fn a_late_write_whose_expiry_has_passed_is_refused_whether_or_not_it_would_delete_a_key() {
    let mut world = idle_cluster(6);
    let home = owner_in(&world.map());
    let sockets = [0; 3].map(|_| connect(&mut world, LATE_CLIENT, home));
    drain(&mut world, home);
    move_home(&mut world, home);
    let payload = rdb::dump(&rdb::Value::String(b"late".into()));
    let mut restore = Vec::new();
    let words = [&b"RESTORE"[..], KEY.as_bytes(), b"1", &payload, b"REPLACE", b"ABSTTL"];
    encode_request(&mut restore, &words);
    send(&mut world, sockets[0], &restore);
    assert!(receive(&mut world, sockets[0]).0.starts_with("-ASK"));

    write_again(&mut world);
    let set = encode(&[&["SET", KEY, "late", "PXAT", "1"]]);
    for (request, &socket) in [restore, set].iter().zip(&sockets[1..]) {
        send(&mut world, socket, request);
        assert!(receive(&mut world, socket).0.starts_with("-ASK"));
    }
    assert_nothing_is_undone(&mut world);
}

#[test]
fn a_lane_that_is_new_to_a_node_takes_writes_from_old_connections_unless_they_have_hung_up() {
    let mut world = idle_cluster(6);
    let spare = spare(&world);
    let bystander = connect(&mut world, ActorId::Nemesis, spare);
    let gone = connect(&mut world, LATE_CLIENT, spare);
    world.network.hold(LATE_CLIENT, spare);
    send(&mut world, gone, &encode(&[&["SET", KEY, "late"]]));
    world.network.close(gone);

    let owner = owner_in(&world.map());
    drain(&mut world, owner);
    assert_eq!(ask(&mut world, bystander, &["SET", KEY, "latest"]), "+OK\r\n");
    assert_nothing_is_undone(&mut world);
}

#[test]
fn a_late_write_undoes_nothing_after_a_long_pause_that_no_controller_saw() {
    let mut world = idle_cluster(6);
    let owner = owner_in(&world.map());
    send_late_writes(&mut world, owner);
    let controllers = (0..world.scenario.controllers).map(ActorId::Controller);
    world.inject(Fault::Pause(controllers.chain([owner]).collect(), millis(2500)));
    wait(&mut world, 3000);
    write_again(&mut world);
    assert_nothing_is_undone(&mut world);
}

#[test]
fn a_late_write_undoes_nothing_once_its_lane_is_back_at_an_address_that_was_restarted_empty() {
    let mut world = idle_cluster(6);
    slow_repairs(&mut world);
    let home = owner_in(&world.map());
    world.inject(Fault::End(home, MachineState::Stopped));
    await_owner(&mut world, |it| it != home);
    world.inject(Fault::Start(home));
    wait(&mut world, 500);
    send_late_writes(&mut world, home);
    write_again(&mut world);
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 20 }).unwrap();
    let heir = owner_in(&world.map());
    drain(&mut world, heir);
    assert_eq!(owner_in(&world.map()), home);
    assert_nothing_is_undone(&mut world);
}

#[test]
fn a_delayed_write_whose_client_has_hung_up_undoes_nothing_while_its_lane_stays() {
    let mut world = idle_cluster(6);
    let owner = owner_in(&world.map());
    let socket = send_late_writes(&mut world, owner);
    wait(&mut world, 1000);
    world.network.close(socket);
    write_again(&mut world);
    assert_nothing_is_undone(&mut world);
}

fn cut_off(world: &mut World, node: ActorId) {
    let nodes = world.scenario.layout.node_addresses().map(ActorId::Node);
    let controllers = (0..world.scenario.controllers).map(ActorId::Controller);
    for other in Vec::from_iter(nodes.chain(controllers).filter(|it| *it != node)) {
        world.network.hold(node, other);
        world.network.hold(other, node);
    }
    await_owner(world, |it| it != node);
}

#[test]
fn a_request_that_had_partly_arrived_needs_a_lease_from_after_its_last_byte() {
    let mut world = idle_cluster(7);
    let owner = owner_in(&world.map());
    assert_eq!(ask_owner(&mut world, &["SET", KEY, "old"]), "+OK\r\n");
    let socket = connect(&mut world, LATE_CLIENT, owner);
    // An idle node has no lease, so the first read waits for one.
    wait(&mut world, 1000);
    let get = encode(&[&["GET", KEY]]);
    send(&mut world, socket, &[&get[..], &get[..1]].concat());
    assert_eq!(receive(&mut world, socket).0, "$3\r\nold\r\n");

    cut_off(&mut world, owner);
    write_again(&mut world);
    send(&mut world, socket, &get[1..]);
    let (reply, _) = receive(&mut world, socket);
    assert!(reply.starts_with('-'), "{reply}");
}

#[test]
fn a_node_that_is_cut_off_sends_its_clients_to_look_elsewhere() {
    let mut world = idle_cluster(7);
    let owner = owner_in(&world.map());
    let socket = connect(&mut world, LATE_CLIENT, owner);
    cut_off(&mut world, owner);
    for (words, error) in [
        (&["GET", KEY][..], "-CLUSTERDOWN"),
        (&["GET", KEY], "-MOVED"),
        (&["SET", KEY, "v"], "-CLUSTERDOWN"),
        (&["CLUSTER", "SLOTS"], "-CLUSTERDOWN"),
    ] {
        let reply = ask(&mut world, socket, words);
        assert!(reply.starts_with(error), "{words:?}: {reply}");
        assert!(!reply.contains(&owner.address(PortKind::Client)), "{reply}");
    }
    assert!(ask(&mut world, socket, &["CLUSTER", "INFO"]).contains("cluster_state:fail"));

    world.network.release_holds();
    wait(&mut world, 5000);
    assert!(ask(&mut world, socket, &["CLUSTER", "SLOTS"]).starts_with('*'));
}

/// It would send the whole pipeline again, with the writes that other lanes have applied.
#[test]
fn go_redis_finds_no_error_to_retry_at_the_head_of_a_pipeline() {
    let mut world = idle_cluster(7);
    let owner = owner_in(&world.map());
    let [piped, single, other] = [0; 3].map(|_| connect(&mut world, LATE_CLIENT, owner));
    for socket in [piped, single] {
        assert_eq!(exchange(&mut world, socket, "CLIENT SETINFO LIB-NAME go-redis(,go1)"), "+OK");
    }
    cut_off(&mut world, owner);
    assert_eq!(exchange(&mut world, piped, "GET @; PING"), "-CLUSTERDOWN: +PONG");
    assert_eq!(exchange(&mut world, single, "GET @"), "-CLUSTERDOWN");
    assert_eq!(exchange(&mut world, other, "GET @; PING"), "-CLUSTERDOWN +PONG");
}

#[test]
fn a_flush_that_a_move_has_overtaken_fails_once_on_a_new_connection() {
    let mut world = idle_cluster(6);
    let former = owner_in(&world.map());
    let flush = |world: &mut World| {
        let socket = connect(world, LATE_CLIENT, former);
        let reply = ask(world, socket, &["FLUSHALL"]);
        world.network.close(socket);
        reply
    };
    drain(&mut world, former);
    wait(&mut world, 5000);
    assert!(flush(&mut world).starts_with("-UNCERTAIN"));
    assert_eq!(flush(&mut world), "+OK\r\n");
}

#[test]
fn a_connection_that_has_outlived_its_nodes_lane_fails_one_flush_however_late() {
    let mut world = idle_cluster(6);
    let former = owner_in(&world.map());
    let holders = [0, 1, 2, 3, 4].map(|place| world.holder(place));
    let bystander = holders.into_iter().find(|it| *it != former).unwrap();
    let [slow, other] = [former, bystander].map(|node| connect(&mut world, LATE_CLIENT, node));
    drain(&mut world, former);
    wait(&mut world, 40_000);
    let fresh = connect(&mut world, LATE_CLIENT, former);
    assert_eq!(ask(&mut world, fresh, &["FLUSHALL"]), "+OK\r\n");
    assert_eq!(ask(&mut world, other, &["FLUSHALL"]), "+OK\r\n");
    assert!(ask(&mut world, slow, &["FLUSHALL"]).starts_with("-UNCERTAIN"));
    assert_eq!(ask(&mut world, slow, &["FLUSHALL"]), "+OK\r\n");
}
