//! `CLUSTERSCAN`: its replies beside Valkey's, and that it misses no key.

use std::process::Command;

use cluster::{ClusterId, HashSlot, LaneId, MemberState, NodeId, SlotRange, StripeId};
use resp::{RespReply, encode_request};
use stripewell_commands::{UserTable, slot_of};
use testkit::redis_server;

use crate::clocks;
use crate::differential::{RedisServer, parse};
use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, ME};

const OTHER: NodeId = NodeId(2);

/// Divides the slots among so many lanes, which this node and another own in turn.
fn spread_lanes(clients: &mut TestClients, lanes: u16) {
    let (map, width) = (clients.host.map.as_mut().unwrap(), HashSlot::COUNT / lanes);
    map.stripes[0].places[1].as_mut().unwrap().node = OTHER;
    map.stripes = vec![map.stripes[0].clone(); usize::from(lanes / 2)];
    let range = |index: u16| SlotRange {
        first: HashSlot(index * width),
        last: HashSlot(index * width + width - 1),
        lane: LaneId { stripe: StripeId(index / 2), place: (index % 2) as u8 },
    };
    map.slots = (0..lanes).map(range).collect();
}

/// The test host has the bytes of every lane, so it becomes the other node by trading lanes with it.
fn go_to_other_node(clients: &mut TestClients) {
    for stripe in &mut clients.host.map.as_mut().unwrap().stripes {
        for owner in stripe.places[..2].iter_mut().flatten() {
            owner.node = if owner.node == ME { OTHER } else { ME };
        }
    }
}

fn ask_owner(clients: &mut TestClients, request: &str) -> String {
    let reply = clients.ask(request);
    if !reply.starts_with("MOVED") {
        return reply;
    }
    go_to_other_node(clients);
    clients.ask(request)
}

/// Sets so many keys, and returns their names in order.
fn fill(clients: &mut TestClients, prefix: &str, count: usize) -> Vec<String> {
    let mut keys = Vec::from_iter((0..count).map(|number| format!("{prefix}{number}")));
    keys.iter().for_each(|key| assert_eq!(ask_owner(clients, &format!("set {key} v")), "OK"));
    keys.sort();
    keys
}

/// The cursor and the keys of a reply, unless it is an error.
fn split_reply(reply: &str) -> Option<(String, Vec<String>)> {
    let (cursor, keys) = reply.strip_prefix('[')?.strip_suffix("]]")?.split_once(" [")?;
    Some((cursor.to_owned(), keys.split_whitespace().map(str::to_owned).collect()))
}

/// Scans from `cursor` to the end, and calls `meanwhile` before each request. Returns the keys in order.
fn scan_from(
    clients: &mut TestClients,
    cursor: &str,
    options: &str,
    mut meanwhile: impl FnMut(&mut TestClients),
) -> Vec<String> {
    let (mut cursor, mut keys) = (cursor.to_owned(), Vec::new());
    loop {
        meanwhile(clients);
        let reply = ask_owner(clients, &format!("clusterscan {cursor} {options}"));
        let Some((next, found)) = split_reply(&reply) else {
            assert_contains(reply, "TRYAGAIN");
            continue;
        };
        keys.extend(found);
        if next == "0" {
            keys.sort();
            return keys;
        }
        cursor = next;
    }
}

pub fn scan_cluster(clients: &mut TestClients, options: &str) -> Vec<String> {
    scan_from(clients, "0", options, |_| {})
}

#[test]
fn clusterscan_answers_as_valkey_does() {
    const CURSORS: &str = "0 00 1 bad --0 0-{06S}-0 0-{a}-0 0-{b}-0 x-{a}-5 -{a}-0 0-{}-0 0-a-0 0-{a}-x \
        0-{a}- 0-{a}--1 0-{a}-+5 0-{a} 0{a}-0 0-{a}-0-0 0-{a-b}-0 0-{a}-18446744073709551615 \
        0-{a}-18446744073709551616";
    const OPTIONS: &str = ";slot 0;slot 5;SLOT 15495;slot 16384;slot -1;slot 01;slot x;count 0;count x;\
        count 100000;type HASH;type string;type list;type stream;type none;novalues;noscores;foo 1;\
        match *;match a;match a*;match {a}*;match {b}*;match *{a};match {}a;match {}{a}*;match {a;\
        match {a*};match [a]{a};match a\\b;match x{a}{b}*";
    let mut valkey = RedisServer::of(Command::new(redis_server::valkey_program()));
    let mut ours = TestClients::new();
    let mut compare = |line: &str| {
        let mut request = Vec::new();
        encode_request(&mut request, &Vec::from_iter(line.split_whitespace()));
        let replies = [ours.exchange(0, &request), valkey.exchange(0, &request)];
        let [ours, theirs] = replies.each_ref().map(|bytes| {
            let mut reply = parse(bytes);
            if let RespReply::Array(parts) = &mut reply
                && let Some(RespReply::Array(keys)) = parts.last_mut()
            {
                keys.sort_by_key(|key| key.as_bytes());
            }
            reply
        });
        assert_eq!(ours, theirs, "{line}");
    };
    for line in
        ["set a 1", "set b 1", "hset {a}h f 1", "clusterscan", "command getkeys clusterscan 0"]
    {
        compare(line);
    }
    for cursor in CURSORS.split_whitespace() {
        for first in OPTIONS.split(';') {
            for second in OPTIONS.split(';').chain(["slot", "match", "type", "count"]) {
                compare(&format!("clusterscan {cursor} {first} {second}"));
            }
        }
    }
    (0..HashSlot::COUNT).for_each(|slot| compare(&format!("clusterscan 0 slot {slot}")));
}

#[test]
fn clients_are_told_to_route_clusterscan_by_its_cursor() {
    let mut clients = TestClients::new();
    let info = clients.ask("command info clusterscan");
    assert_contains(info.clone(), "] 1 1 1 [@keyspace @read @slow]");
    assert_contains(info, "[not_key]");
    spread_lanes(&mut clients, 4);
    assert_eq!(clients.ask("clusterscan 0-{a}-0"), "MOVED 15495 10.0.0.2:7000");
}

#[test]
fn clusterscan_returns_each_lasting_key_once_while_lanes_move_fail_grow_and_shrink() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        // Time passes so quickly that most requests yield.
        let mut clients = TestClients::with_clocks(clocks::stepping(300, 0));
        clients.host.reruns = rng.bool();
        spread_lanes(&mut clients, 4 << rng.u16(..6));
        let lasting = fill(&mut clients, "lasting", 1 << rng.usize(..11));
        let options = format!("match lasting* count {}", [3, 10, 100, 1000][rng.usize(..4)]);
        let mut passing = 0..0;
        let found = scan_from(&mut clients, "0", &options, |clients| {
            clients.host.faults.clear();
            let is_growing = passing.len() < 200;
            for _ in 0..rng.usize(..50) {
                if is_growing {
                    ask_owner(clients, &format!("set passing{} v", passing.end));
                    passing.end += 1;
                } else {
                    ask_owner(clients, &format!("del passing{}", passing.next().unwrap()));
                }
            }
            let stripes = &mut clients.host.map.as_mut().unwrap().stripes;
            let moved = rng.choice(stripes).unwrap().places[rng.usize(..2)].as_mut().unwrap();
            moved.node = [ME, OTHER][rng.usize(..2)];
            let fault = |_| match rng.u8(..12) {
                0 => HostFault::Wait,
                1 => HostFault::AbsentAfter(rng.u32(..20)),
                2 => HostFault::Refuse("TRYAGAIN"),
                _ => HostFault::Nothing,
            };
            clients.host.faults = (0..8).map(fault).collect();
        });
        assert_eq!(found, lasting, "seed {seed}");
    }
}

#[test]
fn clusterscan_of_a_nearly_empty_cluster_takes_a_request_for_each_node_and_not_for_each_lane() {
    let mut clients = TestClients::new();
    spread_lanes(&mut clients, HashSlot::COUNT);
    let (keys, mut requests) = (fill(&mut clients, "key", 9), 0);
    assert_eq!(scan_from(&mut clients, "0", "", |_| requests += 1), keys);
    assert_eq!(requests, 3);
}

#[test]
fn clusterscan_of_one_slot_does_not_spend_its_count_on_the_other_slots_of_the_lane() {
    let mut clients = TestClients::new();
    let mut keys = [fill(&mut clients, "key", 4000), fill(&mut clients, "{a}", 5)].concat();
    keys.retain(|key| slot_of(key.as_bytes()) == slot_of(b"a"));
    let mut requests = 0;
    assert_eq!(scan_from(&mut clients, "0", "slot 15495", |_| requests += 1), keys);
    assert_eq!(requests, 2);
}

#[test]
fn a_cursor_that_is_altered_or_from_another_cluster_starts_again_at_its_slot() {
    let mut clients = TestClients::new();
    let keys = fill(&mut clients, "key", 500);
    let (cursor, first_keys) = split_reply(&clients.ask("clusterscan 0-{06S}-0")).unwrap();
    assert_eq!(scan_from(&mut clients, &cursor, "", |_| {}).len() + first_keys.len(), keys.len());
    for altered in [&cursor[1..], &format!("{cursor}1")] {
        assert_eq!(scan_from(&mut clients, altered, "", |_| {}), keys);
    }
    clients.host.map.as_mut().unwrap().cluster = ClusterId(10);
    assert_eq!(scan_from(&mut clients, &cursor, "", |_| {}), keys);
}

#[test]
fn clusterscan_stops_with_an_error_at_a_lost_lane() {
    let mut clients = TestClients::new();
    spread_lanes(&mut clients, 4);
    let map = clients.host.map.as_mut().unwrap();
    map.stripes[0].halted = true;
    map.members.get_mut(&OTHER).unwrap().state = MemberState::Dead;
    let (cursor, _) = split_reply(&clients.ask("clusterscan 0-{06S}-0")).unwrap();
    assert_contains(clients.ask(&format!("clusterscan {cursor}")), "CLUSTERDOWN");
}

/// As in Valkey, and as for `SCAN`, a user's patterns hide no names.
#[test]
fn clusterscan_needs_the_right_to_the_command_and_none_to_its_cursor() {
    let file = "user reader on nopass ~cart* +@read\nuser writer on nopass ~* +@all -@keyspace";
    let mut clients = TestClients::with_users(UserTable::new(Some(file), &[]).unwrap());
    assert_contains(clients.ask("auth writer x; set a 1; clusterscan 0-{a}-0"), "NOPERM");
    assert_eq!(clients.ask("auth reader x; clusterscan 0-{a}-0"), "[0 [a]]");
}
