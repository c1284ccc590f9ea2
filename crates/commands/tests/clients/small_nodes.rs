//! A small node refuses nothing that its limits allow.

use keyspace::{HashField, Value};
use stripewell_commands::{CommandSettings, RequestLimits};

use crate::fixture::{TestClients, assert_contains};
use crate::host::SETTINGS;

fn small_node() -> TestClients {
    TestClients::with(CommandSettings { limits: RequestLimits::for_memory(160 << 20), ..SETTINGS })
}

fn dump(clients: &mut TestClients, key: &str) -> Vec<u8> {
    let reply = clients.exchange(0, format!("dump {key}\r\n").as_bytes());
    match resp::RespReply::parse(&reply).unwrap().unwrap().0 {
        resp::RespReply::Bulk(payload) => payload.to_vec(),
        _ => panic!("{key}: {}", reply.escape_ascii()),
    }
}

/// A node whose long requests may hold a megabyte.
fn tiny_node() -> TestClients {
    TestClients::with(CommandSettings { limits: RequestLimits::for_memory(20 << 20), ..SETTINGS })
}

/// So many names include some twins, whose hashes are equal.
#[test]
fn a_payload_that_cannot_be_sorted_at_once_is_restored_as_on_a_large_node() {
    const MEMBERS: u64 = 200_000;
    let name = |number: u64| format!("m{number}").into_bytes();
    let ranked = |score: fn(u64) -> f64| {
        Value::SortedSet((0..MEMBERS).map(|it| (name(it), score(it))).collect())
    };
    let field = |number: u64| HashField {
        name: name(number),
        value: vec![b'v'; if number.is_multiple_of(20_000) { 100_000 } else { 1 }],
        expires_at_ms: (!number.is_multiple_of(3)).then_some((1 << 45) + number % 1000),
    };
    for (value, read) in [
        (Value::Set((0..MEMBERS).map(name).collect()), "sscan k 0 count 5000"),
        (ranked(|_| 0.0), "zrange k 99000 101000"),
        (ranked(|it| 1000.0 - it as f64 / 3.0), "zrange k 99000 101000 withscores"),
        (Value::Hash((0..MEMBERS).map(field).collect()), "hpexpiretime k fields 3 m0 m1 m199999"),
    ] {
        let (mut tiny, mut large) = (tiny_node(), TestClients::new());
        let payload = rdb::dump(&value);
        for clients in [&mut tiny, &mut large] {
            assert_eq!(clients.send(&[&b"restore"[..], b"k", b"0", &payload]), "OK", "{read}");
        }
        tiny.check_lanes();
        assert!(tiny.ask(read) == large.ask(read), "{read}");
        let mut cursor = "0".to_owned();
        loop {
            let scan = format!("{}scan k {cursor} count 2000", &read[..1]);
            let page = tiny.ask(&scan);
            assert!(page == large.ask(&scan), "{scan}");
            cursor = page
                .split(|it: char| !it.is_ascii_digit())
                .find(|it| !it.is_empty())
                .unwrap()
                .into();
            if cursor == "0" {
                break;
            }
        }
    }
}

#[test]
fn a_repeated_member_is_found_in_a_payload_that_cannot_be_sorted_at_once() {
    let mut clients = tiny_node();
    clients.ask("set k old");
    for distinct in [1, 2, 50_000, 99_999] {
        let names = (0..100_000).map(|it| (it % distinct).to_string().into_bytes());
        let payload = rdb::dump(&Value::Set(names.collect()));
        let reply = clients.send(&[&b"restore"[..], b"k", b"0", &payload, b"replace"]);
        assert_contains(reply, "Bad data format");
        assert_eq!(clients.ask("get k"), "old");
    }
}

/// The first, the middle and the last element are short, so no sample shows how long the reply is.
#[test]
fn a_few_long_elements_among_short_ones_are_returned() {
    let (mut small, mut large) = (small_node(), TestClients::new());
    for clients in [&mut small, &mut large] {
        for number in 1..=9 {
            let value = number.to_string().repeat(if number % 4 == 1 { 1 } else { 900_000 });
            clients.send(&["xadd", "{k}log", &number.to_string(), "f", &value]);
            clients.send(&["rpush", "list", &value]);
        }
        clients.ask("xadd {k}short 1 f v");
        clients.fill("rpush list", 5000, |it| it.to_string());
    }
    for request in [
        "xrange {k}log - +",
        "xrevrange {k}log + -",
        "xread streams {k}short {k}log 0 0",
        "lrange list 0 8",
    ] {
        let reply = small.ask(request);
        assert!(reply.len() > 5_400_000 && reply == large.ask(request), "{request}: {reply:.200}");
    }
}

#[test]
fn the_longest_string_and_the_widest_entries_are_dumped_restored_and_copied() {
    let mut clients = small_node();
    clients.send(&["set", "{k}string", &"v".repeat(keyspace::MAX_STRING_BYTES)]);
    for id in ["1", "2", "3", "4", "5", "6", "7", "8"] {
        clients.send(&[vec!["xadd", "{k}stream", id], vec!["f"; 98_000]].concat());
    }
    for id in ["1", "2", "3"] {
        clients.send(&[vec!["xadd", "{k}few", id], vec!["f"; 98_000]].concat());
    }
    for key in ["{k}string", "{k}stream", "{k}few"] {
        let payload = dump(&mut clients, key);
        assert_eq!(clients.send(&[&b"restore"[..], b"{k}restored", b"0", &payload]), "OK");
        assert_eq!(clients.ask("copy {k}restored {k}copy"), "1", "{key}");
        assert!(dump(&mut clients, "{k}copy") == payload, "{key}");
        clients.ask("del {k}restored {k}copy");
    }
}

#[test]
fn a_script_writes_a_long_string_that_differs_each_time_it_runs() {
    for stamp in ["redis.call('xadd', KEYS[2], '*', 'f', 'v')", "redis.call('pttl', KEYS[3])"] {
        for string in [
            "stamp .. ('v'):rep(1200000)",
            "stamp .. ('v'):rep(3500000) .. stamp",
            "(stamp .. ('v'):rep(1000)):rep(1200)",
            "(stamp .. ('v'):rep(1000)):rep(2100)",
        ] {
            assert_eq!(write_stamped(stamp, string), Ok(()), "{stamp} in {string}");
        }
    }
}

#[test]
fn a_script_can_write_megabytes_that_differ_throughout_each_time_it_runs() {
    let mut clients = TestClients::new();
    let script = "local id = redis.call('xadd', KEYS[2], '*', 'f', 'v') \
                  return redis.call('set', KEYS[1], (id .. ('v'):rep(1000)):rep(3500))";
    let request = format!("eval \"{script}\" 2 k {{k}}log");
    assert_eq!(clients.answer_within(500, &request, |it| it.host.unix_us += 1000), "+OK\r\n");
}

/// Has a script store `string`, and checks it against the `stamp` that the script returns.
fn write_stamped(stamp: &str, string: &str) -> Result<(), String> {
    let mut clients = small_node();
    // This loses a digit after the first run, which shifts all that follows it.
    clients.ask("set {k}lease v px 10000");
    let script = format!("local stamp = {stamp} redis.call('set', KEYS[1], {string})");
    let request = format!("eval \"{script} return stamp .. ''\" 3 k {{k}}log {{k}}lease");
    let reply = clients.answer_within(500, &request, |it| it.host.unix_us += 1000);
    let stamp = reply.lines().nth(1).ok_or(&reply)?;
    let expected = clients.send(&[
        "eval",
        &format!("local stamp = '{stamp}' return redis.sha1hex({string})"),
        "0",
    ]);
    let stored = clients.ask("get k");
    assert_eq!(expected.len(), 40, "{expected}");
    assert_eq!(clients.send(&["eval", "return redis.sha1hex(ARGV[1])", "0", &stored]), expected);
    clients.check_lanes();
    Ok(())
}
