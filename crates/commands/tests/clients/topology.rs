//! What clients are told of the cluster, and the commands that span lanes.

use std::collections::BTreeSet;

use cluster::{ClusterMap, MapVersion, MemberState, NodeId, VersionHistory};

use crate::fixture::{TestClients, assert_contains};
use crate::host::HostFault;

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
