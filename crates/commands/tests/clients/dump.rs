//! Payloads that `RESTORE` must refuse. Those of real servers are in `differential`.

use std::process::Command;

use keyspace::{HashField, MAX_STRING_BYTES, Value};
use stripewell_commands::{CommandSettings, RequestLimits};

use crate::clocks;
use crate::differential::{RedisServer, parse};
use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

/// A payload with a valid checksum, as any client can make one.
fn sealed(body: &[u8], version: u8) -> Vec<u8> {
    let checked = [body, &[version, 0]].concat();
    let checksum = crc::Crc::<u64>::new(&crc::CRC_64_REDIS).checksum(&checked);
    [&checked[..], &checksum.to_le_bytes()].concat()
}

#[test]
fn a_hostile_payload_gets_an_error_and_changes_nothing() {
    let field = |name: usize| HashField {
        name: name.to_string().into(),
        value: Vec::new(),
        expires_at_ms: None,
    };
    let mut clients = TestClients::new();
    clients.ask("set k old");
    for (payload, error) in [
        (Vec::new(), "version or checksum"),
        (sealed(b"\0\x01v", 9)[2..].to_vec(), "version or checksum"),
        (sealed(b"\0\x01v", 18), "version or checksum"),
        (sealed(b"\0\x02v", 9), "Bad data format"),
        (sealed(b"\x04\0", 9), "Bad data format"),
        (sealed(b"\x04\x81\xff\xff\xff\xff\xff\xff\xff\xff\x01f\x01v", 9), "Bad data format"),
        (sealed(b"\x04\x02\x01f\x01v\x01f\x01w", 9), "Bad data format"),
        (sealed(b"\x05\x01\x01m\0\0\0\0\0\0\xf8\x7f", 9), "Bad data format"),
        (sealed(b"\x07\x01\x01v", 9), "holds a module's value"),
        (sealed(b"\0\xc3\x02\x80\x7f\xff\xff\xff\0v", 9), "at most 16 MiB"),
        (rdb::dump(&Value::Hash((0..100_001).chain([7]).map(field).collect())), "Bad data format"),
        (rdb::dump(&Value::String(vec![0; MAX_STRING_BYTES + 1])), "at most 8388608 bytes"),
    ] {
        assert_contains(clients.send(&[b"restore", &b"k"[..], b"0", &payload, b"replace"]), error);
        assert_eq!(clients.ask("get k"), "old");
    }
}

fn scores(members: usize) -> Value {
    let member = |it: usize| (format!("player{it}").into(), (it * 7919 % 1_000_003) as f64);
    Value::SortedSet((0..members).map(member).collect())
}

fn restore(clients: &mut TestClients, value: &Value) -> String {
    clients.send(&[b"restore", &b"k"[..], b"0", &rdb::dump(value), b"replace"])
}

/// On this clock, a request has time to put about 10,000 members in their places.
#[test]
fn a_large_collection_is_restored_over_many_turns() {
    let mut clients = TestClients::with_clocks(clocks::stepping(20, 20));
    assert_eq!(restore(&mut clients, &scores(50_000)), "OK");
    assert_eq!(clients.ask("zcard k"), "50000");
    assert_eq!(clients.ask("zscore k player3"), "23757");
    assert_eq!(clients.ask("zrange k 0 0"), "[player0]");

    let members = (0..100_000).map(|it: usize| it.to_string().into());
    assert_eq!(restore(&mut clients, &Value::Set(members.collect())), "OK");
    assert_eq!(clients.ask("sadd k 99999 100000; scard k"), "100001");
    assert_eq!(clients.clients.held_bytes(), 0);
    clients.check_lanes();
}

#[test]
fn a_restore_in_steps_is_all_or_nothing_and_keeps_the_expiries_of_fields() {
    let mut clients = TestClients::with_clocks(clocks::stepping(20, 20));
    let now_ms = clients.host.unix_us / 1000;
    let field = |it: u64| HashField {
        name: format!("a field with a name that is long {it}").into(),
        value: b"v".into(),
        expires_at_ms: [None, Some(now_ms - 1), Some(now_ms + 1000)][it as usize % 3],
    };
    clients.ask("set k old");
    let twice = Value::Hash((0..6000).chain([0]).map(field).collect());
    assert_contains(restore(&mut clients, &twice), "Bad data format");
    let hash = Value::Hash((0..6000).map(field).collect());
    clients.host.faults = vec![HostFault::Refuse("OOM no"), HostFault::Nothing];
    assert_eq!(restore(&mut clients, &hash), "OOM no");
    assert_eq!(clients.ask("get k"), "old");

    clients.host.faults = vec![HostFault::AbsentAfter(100), HostFault::Wait, HostFault::Nothing];
    assert_eq!(restore(&mut clients, &hash), "OK");
    assert_eq!(clients.ask("hlen k"), "4000");
    clients.check_lanes();
    clients.host.unix_us += 2_000_000;
    assert_eq!(clients.ask("hlen k"), "2000");
}

#[test]
fn a_restore_may_change_more_than_one_transaction_can() {
    let mut clients = TestClients::new();
    assert_eq!(restore(&mut clients, &scores(100_000)), "OK");
    assert_eq!(clients.ask("zcard k"), "100000");

    let field =
        |it: u8| HashField { name: vec![it], value: vec![it; 1_000_000], expires_at_ms: None };
    let hash = Value::Hash((1..5).map(field).collect());
    assert_eq!(restore(&mut clients, &hash), "OK");
    assert_eq!(clients.ask("multi; copy k {k}copy; exec"), "[1]");
    clients.ask("multi");
    clients.send(&[b"restore", &b"{k}third"[..], b"0", &rdb::dump(&hash)]);
    assert_eq!(clients.ask("exec"), "[OK]");
    assert_eq!(clients.ask("hstrlen {k}third \x04"), "1000000");
    clients.check_lanes();
}

#[test]
fn restore_takes_whatever_dump_gives() {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    let member = |it: usize| (format!("{it:024}").into(), it as f64);
    let value = Value::SortedSet((0..100_000).map(member).collect());
    assert!(restore(&mut clients, &value) == "OK");
    assert!(!clients.ask("dump k").starts_with("ERR"));
    clocks::set_steps(200, 200);
    assert!(restore(&mut clients, &scores(20_000)) == "OK");
    assert_eq!(restore(&mut clients, &value), "OK");

    let members = |count| Value::SortedSet((0..count).map(member).collect());
    let list = Value::List((0..700_000).map(|it| member(it).0).collect());
    for value in [Value::String(vec![7; MAX_STRING_BYTES]), list, members(520_000)] {
        assert_eq!(restore(&mut clients, &value), "OK");
        let reply = clients.exchange(0, b"dump k\r\n");
        let payload = resp::RespReply::parse(&reply).unwrap().unwrap().0.as_bytes().unwrap();
        assert_eq!(payload.len(), rdb::dump(&value).len());
        assert_eq!(clients.send(&[b"restore", &b"k"[..], b"0", payload, b"replace"]), "OK");
    }
    let mut damaged = rdb::dump(&members(520_000));
    damaged[17_000_000] ^= 1;
    assert_contains(clients.send(&[b"restore", &b"other"[..], b"0", &damaged]), "checksum");
    clients.check_lanes();
}

#[test]
fn a_small_node_gives_no_payload_that_it_could_not_take_back() {
    let limits = RequestLimits::for_memory(512 << 20);
    let mut clients = TestClients::with(CommandSettings { limits, ..SETTINGS });
    let element = "e".repeat(1_000_000);
    (0..16).for_each(|_| _ = clients.send(&["rpush", "k", &element]));
    assert!(clients.exchange(0, b"dump k\r\n").starts_with(b"$"));
    clients.send(&["rpush", "k", &element]);
    assert_contains(clients.ask("dump k"), "at most 16 MiB");
}

#[test]
fn object_says_what_it_knows() {
    let mut clients = TestClients::new();
    clients.ask("set s v; hset h f v");
    assert_eq!(clients.ask("object encoding s"), "raw");
    assert_eq!(clients.ask("object encoding h"), "listpack");
    assert_eq!(clients.ask("object refcount h"), "1");
    assert_eq!(clients.ask("object idletime missing"), "nil");
    assert_eq!(clients.ask("object idletime s"), "0");
    assert_contains(clients.ask("object freq s"), "not tracked");
}

#[test]
fn a_value_that_its_lane_takes_for_expired_is_restored_as_gone() {
    let names = |count: usize| (0..count).map(|it| format!("{it:024}").into_bytes());
    let field = |name| HashField { name, value: Vec::new(), expires_at_ms: Some(u64::MAX >> 17) };
    let mut clients = TestClients::new();
    let mut payloads = Vec::new();
    for count in [3, 1500, 60_000] {
        let values = [
            Value::String(vec![7; 24 * count]),
            Value::List(names(count).collect()),
            Value::Set(names(count).collect()),
            Value::Hash(names(count).map(field).collect()),
            scores(count),
        ];
        payloads.extend(values.iter().map(rdb::dump));
        payloads.push(dump_of_polled_queue(&mut clients, count));
    }
    clients.host.floor_lead_ms = 1000;
    for payload in payloads {
        clients.ask("set k old");
        assert_eq!(clients.send(&[b"restore", &b"k"[..], b"1", &payload, b"replace"]), "OK");
        assert_eq!(clients.ask("exists k"), "0");
    }
    clients.check_lanes();
}

/// Only a transaction's first few long strings are written in slices.
#[test]
fn a_transaction_may_restore_many_long_strings_that_expire_at_once() {
    let mut clients = TestClients::with(CommandSettings { limits: RequestLimits::MAX, ..SETTINGS });
    clients.host.floor_lead_ms = 1000;
    clients.ask("multi");
    for byte in 0..17 {
        // In LZF, each run repeats the byte 264 times. Plain strings would be too long for a transaction.
        let packed = [vec![0, byte], [0xe0, 255, 0].repeat(4000)].concat();
        let [packed_bytes, bytes] = [packed.len() as u32, 1 + 264 * 4000].map(u32::to_be_bytes);
        let payload =
            sealed(&[&[0, 0xc3, 0x80][..], &packed_bytes, &[0x80], &bytes, &packed].concat(), 9);
        clients.send(&[b"restore", &b"k"[..], b"1", &payload, b"replace"]);
    }
    assert_eq!(clients.ask("exec"), format!("[{}]", ["OK"; 17].join(" ")));
    assert_eq!(clients.ask("exists k"), "0");
    clients.check_lanes();
}

/// The payload of a stream whose consumer has polled and found nothing.
fn dump_of_polled_queue(clients: &mut TestClients, length: usize) -> Vec<u8> {
    clients.ask("del queue");
    (0..length).for_each(|_| _ = clients.ask("xadd queue * f v"));
    clients.ask("xgroup create queue g $; xgroup createconsumer queue g c");
    clients.ask("xreadgroup group g c streams queue >");
    let reply = clients.exchange(0, b"dump queue\r\n");
    parse(&reply).as_bytes().unwrap().to_vec()
}

#[test]
fn redis_7_restores_a_queue_whose_consumer_has_found_nothing() {
    let (mut clients, mut redis) =
        (TestClients::new(), RedisServer::of(Command::new("redis-server")));
    for length in [3, 60_000] {
        let (payload, mut request) = (dump_of_polled_queue(&mut clients, length), Vec::new());
        resp::encode_request(&mut request, &[b"restore", &b"k"[..], b"0", &payload, b"replace"]);
        assert_eq!(String::from_utf8_lossy(&redis.exchange(0, &request)), "+OK\r\n");
        assert_eq!(redis.exchange(0, b"xlen k\r\n"), format!(":{length}\r\n").as_bytes());
    }
}
