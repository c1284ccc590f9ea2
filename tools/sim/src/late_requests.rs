//! Requests that reach a node long after they were sent, and nodes that cannot know what they have missed.

use cluster::ClusterMap;
use controller::AdminRequest;
use resp::encode_request;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::{MachineState, SocketId};
use crate::regressions::cluster;
use crate::time::millis;
use crate::world::World;

const KEY: &str = "{late}key";
const LATE_CLIENT: ActorId = ActorId::SCRIPTED_CLIENT;

/// An idle cluster, whose rebuilds outlast any absence.
fn idle_cluster(nodes: usize) -> World {
    let mut world = cluster(nodes, |it| it.network.buffer_bytes = 1 << 16);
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
    for nodes in [4, 6] {
        let mut world = idle_cluster(nodes);
        slow_repairs(&mut world);
        let owner = owner_in(&world.map());
        send_late_writes(&mut world, owner);
        world.inject(Fault::Pause(vec![owner], millis(1900)));
        await_owner(&mut world, |it| it != owner);
        if nodes > 4 {
            write_again(&mut world);
        }
        await_owner(&mut world, |it| it == owner);
        if nodes == 4 {
            write_again(&mut world);
        }
        assert_nothing_is_undone(&mut world);
    }
}

#[test]
fn a_late_write_undoes_nothing_once_its_lane_has_moved_home() {
    let mut world = idle_cluster(5);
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

#[test]
fn a_connection_that_is_older_than_a_return_is_read_from_and_then_sent_to_connect_again() {
    let mut world = idle_cluster(5);
    let home = owner_in(&world.map());
    let socket = connect(&mut world, LATE_CLIENT, home);
    drain(&mut world, home);
    write_again(&mut world);
    move_home(&mut world, home);
    assert_eq!(ask(&mut world, socket, &["GET", KEY]), "$6\r\nlatest\r\n");

    send(&mut world, socket, &encode(&[&["SET", KEY, "v"], &["GET", KEY], &["PING"]]));
    let (slot, address) = (commands::slot_of(KEY.as_bytes()), home.address(PortKind::Client));
    let moved = format!("-MOVED {slot} {address}\r\n");
    assert_eq!(receive(&mut world, socket), (format!("{moved}{moved}+PONG\r\n"), true));
    write_again(&mut world);
}

#[test]
fn a_late_write_whose_expiry_has_passed_is_answered_only_if_it_would_delete_nothing() {
    let mut world = idle_cluster(5);
    let home = owner_in(&world.map());
    let sockets = [0; 3].map(|_| connect(&mut world, LATE_CLIENT, home));
    drain(&mut world, home);
    move_home(&mut world, home);
    let payload = rdb::dump(&rdb::Value::String(b"late".into()));
    let mut restore = Vec::new();
    let words = [&b"RESTORE"[..], KEY.as_bytes(), b"1", &payload, b"REPLACE", b"ABSTTL"];
    encode_request(&mut restore, &words);
    send(&mut world, sockets[0], &restore);
    assert_eq!(receive(&mut world, sockets[0]).0, "+OK\r\n");

    write_again(&mut world);
    let set = encode(&[&["SET", KEY, "late", "PXAT", "1"]]);
    for (request, &socket) in [restore, set].iter().zip(&sockets[1..]) {
        send(&mut world, socket, request);
        assert!(receive(&mut world, socket).0.starts_with("-MOVED"));
    }
    assert_nothing_is_undone(&mut world);
}

#[test]
fn a_lane_that_is_new_to_a_node_takes_writes_from_old_connections_unless_they_have_hung_up() {
    let mut world = idle_cluster(5);
    let holders = [0, 1, 2, 3].map(|place| world.holder(place));
    let spare = (0..5).map(|it| ActorId::Node(NodeAddress(it))).find(|it| !holders.contains(it));
    let bystander = connect(&mut world, ActorId::Nemesis, spare.unwrap());
    let gone = connect(&mut world, LATE_CLIENT, spare.unwrap());
    world.network.hold(LATE_CLIENT, spare.unwrap());
    send(&mut world, gone, &encode(&[&["SET", KEY, "late"]]));
    world.network.close(gone);

    let owner = owner_in(&world.map());
    drain(&mut world, owner);
    assert_eq!(ask(&mut world, bystander, &["SET", KEY, "latest"]), "+OK\r\n");
    assert_nothing_is_undone(&mut world);
}

#[test]
fn a_late_write_undoes_nothing_after_a_long_pause_that_no_controller_saw() {
    let mut world = idle_cluster(5);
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
    let mut world = idle_cluster(5);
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

/// Nothing tells this request from one that was sent just now, in Redis either (journal/202).
#[test]
#[should_panic(expected = "delayed")]
fn known_bug_a_write_that_the_network_has_delayed_undoes_nothing_while_its_lane_stays() {
    let mut world = idle_cluster(5);
    let owner = owner_in(&world.map());
    let socket = connect(&mut world, LATE_CLIENT, owner);
    world.network.hold(LATE_CLIENT, owner);
    send(&mut world, socket, &encode(&[&["SET", KEY, "delayed"]]));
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
    let mut world = idle_cluster(6);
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
    let mut world = idle_cluster(6);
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

#[test]
fn a_flush_that_a_move_has_overtaken_fails_once_on_a_new_connection() {
    let mut world = idle_cluster(5);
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
    let mut world = idle_cluster(5);
    let former = owner_in(&world.map());
    let holders = [0, 1, 2, 3].map(|place| world.holder(place));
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
