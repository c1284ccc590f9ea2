//! What clients are told of the cluster, and the commands that span lanes.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::timeouts::{SWEEP_BLACKOUT, SWEEP_WARNING_PERIOD};
use cluster::{ClusterMap, MapVersion, MemberState, NodeId, VersionHistory};
use resp::encode_request;
use stripewell_commands::{CommandSettings, LaneMoves, StepResult};

use crate::cluster_scan::scan_cluster;
use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

fn change_map(clients: &mut TestClients, change: impl FnOnce(&mut ClusterMap)) {
    let map = clients.host.map.as_mut().unwrap();
    change(map);
    map.history = VersionHistory::starting_at(MapVersion(map.version().0 + 1));
}

/// Moves one of the four data lanes.
pub fn give_away(clients: &mut TestClients, lane: usize, to: NodeId) {
    change_map(clients, |map| map.stripes[lane / 2].places[lane % 2].as_mut().unwrap().node = to);
}

fn name(node: u8) -> String {
    format!("{node:016}{:024}", 0)
}

fn filled(keys: usize) -> TestClients {
    let mut clients = TestClients::new();
    (0..keys).for_each(|key| drop(clients.ask(&format!("set key{key} v"))));
    clients
}

#[test]
fn ranges_are_merged_and_follow_the_map() {
    let mut clients = TestClients::new();
    let range = |slots, node| format!("[{slots} [10.0.0.{node} 7000 {} []]]", name(node));
    assert_eq!(clients.ask("cluster slots"), format!("[{}]", range("0 16383", 1)));
    give_away(&mut clients, 1, NodeId(3));
    let ranges = [range("0 4095", 1), range("4096 8191", 3), range("8192 16383", 1)];
    assert_eq!(clients.ask("cluster slots"), format!("[{}]", ranges.join(" ")));
    assert_contains(clients.ask("cluster shards"), "[slots [0 4095 8192 16383] nodes [[id 0000");
    assert_contains(clients.ask("hello 3; cluster shards"), "[slots=[4096 8191] nodes=[[id=0000");
    let myself = " 10.0.0.1:7000@17000 myself,master - 0 0 1 connected 0-4095 8192-16383\n";
    assert_contains(clients.ask("cluster nodes"), &(name(1) + myself));
}

#[test]
fn lost_slots_are_shown_at_a_living_node_which_refuses_them() {
    let mut clients = TestClients::new();
    give_away(&mut clients, 1, NodeId(3));
    change_map(&mut clients, |map| {
        map.stripes[0].halted = true;
        map.members.get_mut(&NodeId(3)).unwrap().state = MemberState::Dead;
    });
    assert_contains(clients.ask("cluster slots"), "[[0 16383 [10.0.0.1 ");
    assert!(!clients.ask("cluster nodes").contains("10.0.0.3"));
    assert_contains(clients.ask("cluster info"), "cluster_slots_fail:4096");
    assert_contains(clients.ask("get k"), "CLUSTERDOWN");
}

#[test]
fn before_the_map_only_keys_are_refused() {
    let mut clients = TestClients::new();
    let map = clients.host.map.take();
    for request in ["get k", "dbsize", "watch k", "eval 'return 1' 1 k", "stripewell status"] {
        assert_contains(clients.ask(request), "CLUSTERDOWN");
    }
    assert_eq!(clients.ask("ping"), "PONG");
    assert_eq!(clients.ask("cluster slots"), "[]");
    assert_contains(clients.ask("cluster info"), "cluster_state:fail");
    assert_contains(clients.ask("info"), "process_id:42");
    clients.host.map = map;
    assert_contains(clients.ask("cluster slots"), "16383");
}

#[test]
fn the_status_keeps_the_seed_secret() {
    let mut clients = TestClients::new();
    let status = clients.ask("stripewell status");
    assert!(
        status.contains("\"health\"")
            && !status.contains(&clients.host.map.unwrap().seed.to_string())
    );
}

#[test]
fn a_scan_shows_every_key_of_the_lanes_that_stay() {
    let mut clients = filled(2000);
    let (mut seen, mut cursor) = (BTreeSet::new(), "0".to_owned());
    for turn in 0.. {
        clients.host.faults =
            vec![HostFault::AbsentAfter(turn % 50), HostFault::Nothing, HostFault::Wait];
        let reply = clients.ask(&format!("scan {cursor} count 37")).replace(['[', ']'], "");
        let mut words = reply.split_whitespace().map(str::to_owned);
        cursor = words.next().unwrap();
        seen.extend(words);
        match turn {
            _ if cursor == "0" => break,
            3 => give_away(&mut clients, 0, NodeId(2)),
            20 => give_away(&mut clients, 2, NodeId(2)),
            _ => {}
        }
    }
    let stayed = clients.ask("keys *").replace(['[', ']'], "");
    assert_eq!(stayed.split(' ').count().to_string(), clients.ask("dbsize"));
    assert!(stayed.split(' ').all(|key| seen.contains(key)));
}

#[test]
fn a_scan_that_waits_goes_on_where_it_was() {
    let mut clients = filled(100);
    clients.host.faults = [HostFault::Nothing, HostFault::AbsentAfter(0)].repeat(4);
    assert_eq!(clients.ask("dbsize"), "100");
    assert_eq!(
        clients.ask("cluster countkeysinslot 7629; set k v; cluster getkeysinslot 7629 5"),
        "[k]"
    );
    assert_eq!(clients.ask("flushall; randomkey"), "nil");
    assert_eq!(clients.ask("set k v; randomkey"), "k");
}

#[test]
fn a_flush_that_fails_midway_does_not_claim_to_have_done_nothing() {
    let mut clients = filled(100);
    clients.host.faults = vec![HostFault::Refuse("NOREPLICAS no")];
    assert_eq!(clients.ask("flushall"), "NOREPLICAS no");
    clients.host.faults =
        vec![HostFault::Refuse("TRYAGAIN no"), HostFault::Wait, HostFault::Nothing];
    assert!(clients.ask("flushall").starts_with("UNCERTAIN"));
}

/// Each sweep, with the start of the error that tells of a move.
const SWEEPS: [(&str, &str); 3] = [
    ("scan 0", "ERR slots have moved"),
    ("keys *", "ERR slots have moved"),
    ("flushall", "UNCERTAIN slots have moved"),
];

fn note_move(clients: &mut TestClients, calm: Duration, is_connection_older: bool) {
    let count = clients.host.moves.count + 1;
    clients.host.moves = LaneMoves { count, calm, is_connection_older, ..clients.host.moves };
}

fn reconnect(clients: &mut TestClients, address: &str) {
    clients.clients.close(clients.ids[0]);
    connect_another(clients, address);
}

/// The first client's connection stays open.
fn connect_another(clients: &mut TestClients, address: &str) {
    clients.ids[0] = clients.clients.open(address, clients.host.unix_us);
}

#[test]
fn after_a_move_each_hosts_next_sweep_fails_on_any_connection_and_the_one_after_succeeds() {
    let mut clients = filled(100);
    for (request, error) in [SWEEPS, SWEEPS].concat() {
        note_move(&mut clients, SWEEP_BLACKOUT, false);
        reconnect(&mut clients, "10.1.1.1:50");
        assert_contains(clients.ask(request), error);
        reconnect(&mut clients, "10.1.1.1:51");
        assert!(!clients.ask(request).starts_with(error));
        assert_contains(clients.other_asks(request), error);
    }
}

#[test]
fn no_client_uses_up_the_warning_of_another_on_its_host_or_of_another_command() {
    let mut clients = filled(100);
    reconnect(&mut clients, "10.1.1.2:50");
    note_move(&mut clients, SWEEP_BLACKOUT, true);
    for (request, error) in SWEEPS {
        assert_contains(clients.ask(request), error);
        assert_contains(clients.other_asks(request), error);
        assert!(!clients.other_asks(request).starts_with(error));
    }
}

#[test]
fn every_sweep_fails_just_after_a_move_and_none_once_the_cluster_is_calm() {
    for (request, error) in SWEEPS {
        let mut clients = filled(100);
        note_move(&mut clients, SWEEP_BLACKOUT / 2, false);
        (0..3).for_each(|_| assert_contains(clients.ask(request), error));
        note_move(&mut clients, SWEEP_WARNING_PERIOD, true);
        assert!(!clients.ask(request).starts_with(error));
    }
}

#[test]
fn a_cursor_from_before_a_move_or_from_another_process_is_refused_on_any_connection() {
    let mut clients = filled(100);
    let first = clients.ask("scan 0 count 5");
    let cursor = first[1..].split(' ').next().unwrap();
    assert!((1..1 << 53).contains(&cursor.parse::<u64>().unwrap()));
    let next = format!("scan {cursor}");
    assert!(clients.other_asks(&next).starts_with('['));

    let mut restarted = TestClients::with(CommandSettings { seed: 8, ..SETTINGS });
    assert_contains(restarted.ask(&next), "ERR slots have moved");
    for _ in 0..510 {
        note_move(&mut clients, SWEEP_WARNING_PERIOD, false);
        assert_contains(clients.other_asks(&next), "ERR slots have moved");
    }
}

#[test]
fn glide_is_left_to_judge_its_scan_by_the_epoch_once_it_has_read_that() {
    let mut clients = filled(100);
    clients.ask("client setinfo lib-name GlidePySync");
    note_move(&mut clients, SWEEP_BLACKOUT / 2, true);
    assert_contains(clients.ask("scan 0"), "ERR slots have moved");

    let mut epoch_at = |versions: u64, own_calm| {
        let own_epoch = 1_800_000_000_000_000 + versions;
        clients.host.moves = LaneMoves { own_epoch, own_calm, ..clients.host.moves };
        let info = clients.ask("cluster info");
        let rest = info.split("cluster_my_epoch:").nth(1).unwrap();
        rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse::<i64>().unwrap()
    };
    let settled = epoch_at(6, SWEEP_BLACKOUT);
    assert_eq!(epoch_at(6, SWEEP_WARNING_PERIOD), settled);
    let calms = [Duration::ZERO, Duration::from_millis(1), SWEEP_BLACKOUT];
    let [first, second, third] = calms.map(|calm| epoch_at(7, calm));
    assert!(settled < first && first < second && second < third);

    let first = clients.ask("scan 0 count 5");
    let next = format!("scan {}", first[1..].split(' ').next().unwrap());
    note_move(&mut clients, SWEEP_BLACKOUT / 2, true);
    assert!(clients.ask(&next).starts_with('['));
    assert_contains(clients.ask("keys *"), "ERR slots have moved");
}

#[test]
fn a_sweep_fails_if_a_lane_moves_while_it_waits() {
    for (request, error) in SWEEPS {
        let (mut clients, mut input) = (filled(100), Vec::new());
        encode_request(&mut input, &Vec::from_iter(request.split(' ')));
        clients.host.faults = vec![HostFault::Wait];
        let step = clients.clients.step(clients.ids[0], &input, &mut clients.host, &mut Vec::new());
        assert_eq!(step, StepResult::Waiting);
        note_move(&mut clients, SWEEP_WARNING_PERIOD, true);
        assert_contains(String::from_utf8(clients.exchange(0, &input)).unwrap(), error);
    }
}

#[test]
fn in_a_halt_no_scan_count_or_flush_passes_over_the_slots_that_are_out_of_reach() {
    let mut clients = TestClients::new();
    give_away(&mut clients, 0, NodeId(2));
    give_away(&mut clients, 1, NodeId(2));
    change_map(&mut clients, |map| {
        map.stripes[0].halted = true;
        map.members.get_mut(&NodeId(2)).unwrap().state = MemberState::Silent;
    });
    let of_slots = ["cluster countkeysinslot 0", "cluster getkeysinslot 0 1"];
    for request in ["scan 0", "keys *", "dbsize", "flushall", "randomkey"].iter().chain(&of_slots) {
        assert_contains(clients.ask(request), "CLUSTERDOWN");
    }
    assert_eq!(clients.ask("set a v; cluster countkeysinslot 15495"), "1");
    assert_eq!(clients.ask("randomkey"), "a");
}

#[test]
fn a_random_key_is_found_among_any_number_that_have_expired() {
    let mut clients = TestClients::new();
    let fill =
        "for i = 1, 1000 do redis.call('set', KEYS[1] .. ARGV[1] .. ':' .. i, 'v', 'px', 10) end";
    for batch in 0..200 {
        assert_eq!(clients.send(&["eval", fill, "1", "{a}", &batch.to_string()]), "nil");
    }
    clients.ask("set {a}stays v");
    clients.host.unix_us += 20_000;
    (0..10).for_each(|_| assert_eq!(clients.ask("randomkey"), "{a}stays"));
}

#[test]
fn a_node_that_is_away_gives_no_list_of_nodes_without_itself() {
    let mut clients = TestClients::new();
    (0..4).for_each(|lane| give_away(&mut clients, lane, NodeId(2)));
    change_map(&mut clients, |map| {
        map.members.get_mut(&NodeId(1)).unwrap().state = MemberState::Silent;
    });
    assert_contains(clients.ask("cluster nodes"), "CLUSTERDOWN");
    assert_contains(clients.ask("cluster slots"), "10.0.0.2");
}

#[test]
fn a_node_that_was_restarted_empty_answers_for_none_of_the_lanes_of_its_address() {
    let mut clients = TestClients::new();
    (0..4).for_each(|lane| give_away(&mut clients, lane, NodeId(2)));
    change_map(&mut clients, |map| {
        map.members.get_mut(&NodeId(2)).unwrap().profile.client_address = "10.0.0.1:7000".into();
    });
    let sweeps = ["flushall", "scan 0", "keys *", "dbsize"];
    for request in sweeps.iter().chain(&["randomkey", "cluster countkeysinslot 0"]) {
        assert_contains(clients.ask(request), "TRYAGAIN");
    }

    // Another node is shown the lost slots, and a client with an older map may not know that one.
    change_map(&mut clients, |map| {
        map.stripes.iter_mut().for_each(|stripe| stripe.halted = true);
        map.members.get_mut(&NodeId(2)).unwrap().state = MemberState::Silent;
        map.members.insert(NodeId(0), map.members[&NodeId(3)].clone());
    });
    sweeps.iter().for_each(|request| assert_contains(clients.ask(request), "CLUSTERDOWN"));
}

#[test]
fn an_idle_client_whose_map_lacks_a_master_is_told_however_long_ago_that_one_came() {
    const HOUR: Duration = Duration::from_secs(3600);
    for (request, error) in SWEEPS {
        // What the client asks after the move, the lane's new owner, and whether the sweep must fail.
        for (since, owner, fails) in [
            (None, 3, true),
            (None, 2, false),
            (Some("cluster slots"), 3, false),
            // None of these is redirected, so the client has learned nothing.
            (Some("get a"), 3, true),
            (Some("ping"), 3, true),
            (Some("dbsize"), 3, true),
        ] {
            let mut clients = filled(100);
            give_away(&mut clients, 0, NodeId(2));
            clients.ask("cluster slots; ping");
            give_away(&mut clients, 1, NodeId(owner));
            note_move(&mut clients, HOUR, true);
            clients.host.unix_us += 2 * HOUR.as_micros() as u64;
            since.map(|since| clients.ask(since));
            assert_eq!(clients.ask(request).starts_with(error), fails, "{request}, {since:?}");
            assert!(!clients.ask(request).starts_with(error));
        }
    }
}

#[test]
fn each_of_two_clients_that_connect_from_one_host_is_told_of_a_move() {
    for (request, error) in SWEEPS {
        let mut clients = filled(100);
        note_move(&mut clients, SWEEP_BLACKOUT, false);
        for port in 50..53 {
            connect_another(&mut clients, &format!("10.1.1.1:{port}"));
            assert_contains(clients.ask(request), error);
            assert!(!clients.ask(request).starts_with(error));
        }
    }
}

#[test]
fn a_closed_connections_warning_goes_to_one_new_connection_of_the_same_description() {
    let mut clients = filled(100);
    note_move(&mut clients, SWEEP_BLACKOUT, false);
    assert_contains(clients.ask("flushall"), "UNCERTAIN");
    reconnect(&mut clients, "10.1.1.1:50");
    for description in ["client setname another", "client setinfo lib-name another"] {
        assert_contains(clients.ask(&format!("{description}; flushall")), "UNCERTAIN");
        connect_another(&mut clients, "10.1.1.1:51");
    }
    // A client that stops at its first error passes here again for each master that comes later.
    for port in 52..55 {
        reconnect(&mut clients, &format!("10.1.1.1:{port}"));
        assert_eq!(clients.ask("flushall"), "OK");
    }
    connect_another(&mut clients, "10.1.1.1:55");
    assert_contains(clients.ask("flushall"), "UNCERTAIN");
}

#[test]
fn a_client_that_idles_for_long_between_two_masters_is_told_of_a_move() {
    for (request, error) in SWEEPS {
        let mut clients = filled(100);
        note_move(&mut clients, Duration::from_secs(3600), true);
        clients.host.moves.count_at_last_loss = clients.host.moves.count;
        assert_contains(clients.ask(&format!("get a; cluster slots; {request}")), error);
        assert!(!clients.ask(request).starts_with(error));
        note_move(&mut clients, SWEEP_WARNING_PERIOD, true);
        assert!(!clients.ask(request).starts_with(error));
    }
}

#[test]
fn a_flush_that_has_begun_never_tells_redis_py_that_nothing_was_done() {
    let (mut clients, mut input) = (filled(100), Vec::new());
    clients.ask("client setinfo lib-name redis-py");
    encode_request(&mut input, &["flushall"]);
    clients.host.faults = vec![HostFault::Wait, HostFault::Nothing];
    let step = clients.clients.step(clients.ids[0], &input, &mut clients.host, &mut Vec::new());
    assert_eq!(step, StepResult::Waiting);
    note_move(&mut clients, Duration::ZERO, true);
    assert!(clients.exchange(0, &input).starts_with(b"-UNCERTAIN"));
    clients.host.moves.calm = SWEEP_BLACKOUT;
    assert_contains(clients.ask("flushall"), "CLUSTERDOWN slots have moved");
}

/// redis-py hides `CLUSTERDOWN`, and keeps the answers that it has (journal/475).
#[test]
fn redis_py_is_shown_a_recent_move_before_it_is_made_to_refresh_its_map() {
    for (request, error) in SWEEPS {
        let mut clients = filled(100);
        clients.ask("client setinfo lib-name redis-py");
        note_move(&mut clients, SWEEP_BLACKOUT, true);
        assert!(clients.ask(request).starts_with(error));
        // However late the application tries again.
        clients.host.moves.calm = SWEEP_WARNING_PERIOD;
        assert_contains(clients.ask(request), "CLUSTERDOWN slots have moved");
        assert!(!clients.ask(request).contains("slots have moved"));

        note_move(&mut clients, SWEEP_WARNING_PERIOD, true);
        clients.host.moves.count_at_last_loss = clients.host.moves.count;
        assert_contains(clients.ask(request), "CLUSTERDOWN slots have moved");
        assert!(!clients.ask(request).contains("slots have moved"));
    }
}

/// No guard on `KEYS` can tell the second client's request from the first one's next try, which must
/// succeed (journal/215).
#[test]
fn clusterscan_misses_no_key_for_a_client_that_connects_after_its_twin_was_told_of_a_move() {
    let mut clients = filled(100);
    give_away(&mut clients, 0, NodeId(2));
    note_move(&mut clients, SWEEP_BLACKOUT, false);
    assert_contains(clients.ask("keys *"), "slots have moved");
    reconnect(&mut clients, "10.1.1.1:51");
    assert_eq!(scan_cluster(&mut clients, "").len(), 100);
}

/// No guard on `KEYS` can tell its request from that of a client which begins in a calm cluster (journal/215).
#[test]
fn clusterscan_misses_no_key_for_a_client_that_connects_long_after_a_move() {
    let mut clients = filled(100);
    give_away(&mut clients, 0, NodeId(2));
    note_move(&mut clients, SWEEP_WARNING_PERIOD, false);
    assert_eq!(scan_cluster(&mut clients, "").len(), 100);
}

#[test]
#[should_panic(expected = "expected \"slots have moved\" in OK")]
fn limit_a_client_that_connects_after_its_twin_has_closed_is_told_of_a_move() {
    let mut clients = filled(100);
    note_move(&mut clients, SWEEP_BLACKOUT, false);
    assert_contains(clients.ask("flushall"), "UNCERTAIN");
    reconnect(&mut clients, "10.1.1.1:51");
    assert_contains(clients.ask("flushall"), "slots have moved");
}

#[test]
#[should_panic(expected = "expected \"slots have moved\" in OK")]
fn limit_a_client_that_connects_long_after_a_move_is_told_of_it() {
    let mut clients = filled(100);
    note_move(&mut clients, SWEEP_WARNING_PERIOD, false);
    assert_contains(clients.ask("flushall"), "slots have moved");
}
