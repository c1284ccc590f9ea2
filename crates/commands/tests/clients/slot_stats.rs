//! `CLUSTER SLOT-STATS`.

use std::process::Command;

use cluster::{HashSlot, NodeId};
use resp::encode_request;
use stripewell_commands::slot_of;
use testkit::redis_server;

use crate::clocks;
use crate::differential::{RedisServer, parse};
use crate::fixture::{TestClients, assert_contains};

/// Puts so many keys in the slot of each tag.
fn fill(clients: &mut TestClients, tags: &[(&str, usize)]) {
    for (tag, keys) in tags {
        (0..*keys).for_each(|key| assert_eq!(clients.ask(&format!("set {{{tag}}}{key} v")), "OK"));
    }
}

/// The reply to `CLUSTER SLOT-STATS`, as each slot and its `metric`.
fn figures(clients: &mut TestClients, options: &str, metric: &str) -> Vec<(u16, u64)> {
    let reply = clients.ask(&format!("cluster slot-stats {options}")).replace(['[', ']'], " ");
    let words = Vec::from_iter(reply.split_whitespace());
    let figure = |entry: &[&str]| {
        let name = entry.iter().position(|word| *word == metric).unwrap();
        (entry[0].parse().unwrap(), entry[name + 1].parse().unwrap())
    };
    words.chunks(9).map(figure).collect()
}

fn slot(tag: &str) -> u16 {
    slot_of(tag.as_bytes()).0
}

#[test]
fn slot_stats_answers_as_valkey_does() {
    const OPTIONS: &str = "slotsrange 3300 3300;SLOTSRANGE 15494 15496;slotsrange 5 4;slotsrange 0 16384;\
        slotsrange -1 5;slotsrange x 5;slotsrange 1;slotsrange 1 2 3;orderby key-count;\
        orderby KEY-COUNT limit 2;orderby key-count asc limit 3;orderby key-count limit 1 desc;\
        orderby key-count limit 0;orderby key-count limit 16385;orderby key-count limit x;\
        orderby key-count limit;orderby key-count asc desc;orderby key-count limit 1 limit 2;\
        orderby key-count up;orderby size;orderby network-bytes-in limit 3;\
        orderby network-bytes-out limit 3;orderby;other 1";
    let mut valkey = RedisServer::of(Command::new(redis_server::valkey_program()));
    let mut ours = TestClients::new();
    let mut exchange = |line: &str| {
        let mut request = Vec::new();
        encode_request(&mut request, &Vec::from_iter(line.split_whitespace()));
        [ours.exchange(0, &request), valkey.exchange(0, &request)]
    };
    exchange("config set cluster-slot-stats-enabled yes");
    for line in
        ["set a 1", "set {a}2 22", "get a", "set b 333", "mget b {b}x", "hset c f v", "ping"]
    {
        exchange(line);
    }
    // Only the times may differ.
    let without_times = |reply: &[u8]| {
        let text = format!("{:?}", parse(reply));
        let time = format!("{:?}", resp::RespReply::Bulk(b"cpu-usec"));
        let parts = text.split(&time).enumerate();
        let parts = parts
            .map(|(index, part)| if index == 0 { part } else { part.split_once(')').unwrap().1 });
        String::from_iter(parts)
    };
    for options in OPTIONS.split(';') {
        let [ours, theirs] = exchange(&format!("cluster slot-stats {options}"));
        let [shown_ours, shown_theirs] = [&ours, &theirs].map(|it| it.escape_ascii().to_string());
        assert!(
            without_times(&ours) == without_times(&theirs),
            "{options}: {shown_ours:.400}, {shown_theirs:.400}"
        );
    }
}

#[test]
fn keys_are_counted_exactly_in_lanes_of_many_slots_and_of_one() {
    let mut clients = TestClients::new();
    // The first lane is cut down to the slot of `b`, which it has alone.
    let slots = &mut clients.host.map.as_mut().unwrap().slots;
    (slots[0].first, slots[0].last) = (HashSlot(slot("b")), HashSlot(slot("b")));
    slots[1].first = HashSlot(slot("b") + 1);
    fill(&mut clients, &[("a", 3000), ("b", 700), ("c", 2), ("e", 900)]);
    let expected = [(slot("a"), 3000), (slot("e"), 900), (slot("b"), 700), (slot("c"), 2)];
    assert_eq!(figures(&mut clients, "orderby key-count limit 4", "key-count"), expected);
    assert_eq!(figures(&mut clients, "orderby network-bytes-in limit 4", "key-count"), expected);
}

#[test]
fn only_the_nodes_own_slots_are_reported() {
    let mut clients = TestClients::new();
    clients.host.map.as_mut().unwrap().stripes[0].places[1].as_mut().unwrap().node = NodeId(2);
    assert_eq!(
        figures(&mut clients, "slotsrange 4094 8192", "key-count"),
        [(4094, 0), (4095, 0), (8192, 0)]
    );
    assert_contains(clients.ask("get c"), "MOVED");
    assert_eq!(
        figures(&mut clients, "orderby network-bytes-in limit 1", "network-bytes-in"),
        [(0, 0)]
    );
}

#[test]
fn a_costly_script_is_charged_to_its_slot() {
    let mut clients = TestClients::with_clocks(clocks::stepping(1, 1));
    fill(&mut clients, &[("b", 10)]);
    clients.send(&["eval", "for i = 1, 100000 do end", "1", "a"]);
    let [(busiest, cpu_us)] = figures(&mut clients, "orderby cpu-usec limit 1", "cpu-usec")[..]
    else {
        panic!("one slot was asked for")
    };
    assert!(busiest == slot("a") && cpu_us > 0, "{busiest}: {cpu_us}");
}
