//! What is too large gets an error, changes nothing, and leaves the connection usable.

use keyspace::{MAX_KEY_BYTES, MAX_MEMBER_BYTES, MAX_VALUE_BYTES};
use stripewell_commands::{CommandSettings, RequestLimits};

use crate::fixture::{TestClients, assert_contains};
use crate::host::SETTINGS;

#[test]
fn the_largest_key_and_value_fit_and_one_byte_more_does_not() {
    let mut clients = TestClients::new();
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(keyspace::MAX_STRING_BYTES));
    assert_eq!(clients.send(&["set", &key, &value]), "OK");
    assert_contains(clients.send(&["get", &format!("{key}k")]), "at most 1024 bytes");

    let larger = format!("{value}v");
    for words in [
        &["set", &key, &larger, "get"][..],
        &["append", &key, "v"],
        &["setrange", &key, "9223372036854775807", "v"],
        &["mset", "{k}1", "v", "{k}2", &larger],
    ] {
        assert_contains(clients.send(words), "at most 8388608 bytes");
    }
    let words = ["hset", "{k}3", "small", "v", "field", &larger[..=MAX_VALUE_BYTES]];
    assert_contains(clients.send(&words), "at most 1048576 bytes");
    let (member, longer) = ("m".repeat(MAX_MEMBER_BYTES), "m".repeat(MAX_MEMBER_BYTES + 1));
    for words in
        [["hset", "h", &longer, "v"], ["sadd", "s", "m", &longer], ["zadd", "z", "1", &longer]]
    {
        assert_contains(clients.send(&words), "at most 65536 bytes");
    }
    assert_eq!(clients.ask("dbsize"), "1");
    assert!(clients.send(&["get", &key]) == value);
    let value = &value[..MAX_VALUE_BYTES];
    assert_eq!(clients.send(&["hset", "h", &member, value, "another", value]), "2");
    assert!(clients.send(&["hget", "h", &member]) == value);
}

#[test]
fn a_short_request_cannot_ask_for_a_vast_reply() {
    let mut clients = TestClients::new();
    clients.ask("setrange k 1000000 v");
    clients.send(&["hset", "{k}h", "k", &"v".repeat(1_000_000)]);
    let many = " k".repeat(10_000);
    for request in [
        &format!("mget {many}"),
        &format!("hmget {{k}}h {many}"),
        "hrandfield {k}h -999999999999 withvalues",
        "lcs k k",
    ] {
        assert_contains(clients.ask(request), "at most 64 MiB");
    }
    assert_contains(
        clients.ask(&format!("multi; set {{k}}2 v; {} exec", "get k;".repeat(500))),
        "a twentieth of its node's memory",
    );
    assert_eq!(clients.ask("exists {k}2"), "0");
}

#[test]
fn a_small_node_allows_a_request_less_but_still_the_longest_value() {
    let mut clients = TestClients::with(CommandSettings {
        limits: RequestLimits::for_memory(128 << 20),
        ..SETTINGS
    });
    clients.ask(&format!("setrange k {} v", MAX_VALUE_BYTES - 2));
    assert_eq!(clients.ask("append k v"), MAX_VALUE_BYTES.to_string());
    assert_contains(clients.ask("mget k k k k"), "less on a node with under 4 GiB");
}

#[test]
fn a_queue_is_bounded() {
    let (mut clients, value) = (TestClients::new(), "v".repeat(MAX_VALUE_BYTES));
    clients.ask("multi");
    (0..40).for_each(|_| drop(clients.send(&["set", "k", &value])));
    assert!(clients.clients.held_bytes() <= stripewell_commands::MAX_REQUEST_BYTES);
    assert_contains(clients.ask("exec"), "EXECABORT");
}

#[test]
fn a_reply_that_cannot_fit_leaves_no_large_buffer() {
    let mut clients = TestClients::new();
    clients.send(&["hset", "h", "f", &"v".repeat(100_000)]);
    for request in ["hrandfield h -1000 withvalues\r\n", "hrandfield h -2147483648 withvalues\r\n"]
    {
        let mut reply = Vec::new();
        clients.clients.step(clients.ids[0], request.as_bytes(), &mut clients.host, &mut reply);
        assert!(reply.starts_with(b"-ERR") && reply.capacity() < 1000, "{}", reply.capacity());
    }
}

#[test]
fn the_limit_counts_memory_held_and_not_how_often_a_value_is_used() {
    let mut clients = TestClients::with(CommandSettings {
        limits: RequestLimits::for_memory(128 << 20),
        ..SETTINGS
    });
    let script = "
        for i = 1, 1000 do redis.call('hset', KEYS[1], 'f' .. i, ('v'):rep(100)) end
        for i = 1, 1000 do redis.call('hincrby', KEYS[1], 'n' .. i, 1) end
        local bytes = 0
        for i = 1, 1000 do bytes = bytes + #redis.call('hget', KEYS[1], 'f' .. i) end
        return bytes";
    assert_eq!(clients.send(&["eval", script, "1", "h"]), "100000");

    let rewrite = "for i = 1, 9 do redis.call('set', KEYS[1], tostring(i):rep(1e6)) end";
    assert_eq!(clients.send(&["eval", rewrite, "1", "k"]), "nil");
    assert_eq!(clients.ask("getrange k 0 1"), "99");
    let spread = "for i = 1, 30 do redis.call('set', '{k}' .. i, ('v'):rep(1e6)) end";
    assert_contains(clients.send(&["eval", spread, "1", "k"]), "less on a node with under 512 MiB");
    assert_eq!(clients.ask("exists {k}1"), "0");
}

#[test]
fn every_limit_rolls_back_the_whole_script_or_transaction() {
    let mut clients = TestClients::new();
    let long = |bytes: usize| "x".repeat(bytes + 1);
    let (value, member, pattern) = (long(MAX_VALUE_BYTES), long(MAX_MEMBER_BYTES), long(1024));
    let (key, script, string) = (format!("{{k}}{pattern}"), long(64 << 10), long(8 << 20));
    let (score, hexadecimal) = ("0".repeat((64 << 10) + 1), format!("0x{}", "0".repeat(5 << 10)));
    clients.ask("set {k}gold 100; hset {k}hash f v");
    for field in 0..17 {
        clients.send(&["hset", "{k}large", &field.to_string(), &value[1..]]);
    }
    let in_both: [&[&str]; _] = [
        &["append", "{k}log", &string],
        &["setrange", "{k}log", "8388608", "x"],
        &["setbit", "{k}log", "67108864", "1"],
        &["hset", "{k}hash", &member, "v"],
        &["hset", "{k}hash", "f", &value],
        &["set", &key, "v"],
        &["hscan", "{k}hash", "0", "match", &pattern],
        &["dump", "{k}large"],
        &["set", "{k}copy", &string],
        &["zadd", "{k}ranks", &score, "m"],
        &["zincrby", "{k}ranks", &hexadecimal, "m"],
        &["zremrangebyscore", "{k}ranks", &score, "1"],
        &["zunionstore", "{k}copy", "1", "{k}ranks", "weights", &score],
    ];
    for words in in_both {
        let script = "redis.call('decrby', KEYS[1], 10) return redis.pcall(unpack(ARGV))";
        assert_contains(clients.send(&[&["eval", script, "1", "{k}gold"], words].concat()), "ERR");
        assert_eq!(clients.ask("get {k}gold"), "100", "{}", words[0]);
    }
    let in_transactions: [&[&str]; _] = [
        &["eval", &script, "0"],
        &["script", "load", &script],
        &["config", "get", &pattern],
        &["client", "setname", &member],
    ];
    for words in in_both.iter().chain(&in_transactions) {
        clients.ask("multi; decrby {k}gold 10");
        clients.send(words);
        assert!(clients.ask("exec").starts_with('E'), "{}", words[0]);
        assert_eq!(clients.ask("get {k}gold"), "100", "{}", words[0]);
    }
}

#[test]
fn a_script_that_fails_on_a_limit_that_redis_has_too_is_rolled_back() {
    let mut clients = TestClients::new();
    clients.ask("set gold 100");
    for excess in [
        "cjson.decode(('['):rep(1001))",
        "unpack({}, 1, 9000)",
        "string.byte(('a'):rep(9000), 1, -1)",
        "struct.unpack(('b'):rep(9000), ('a'):rep(9000))",
        "cmsgpack.unpack(('a'):rep(9000))",
    ] {
        let script = format!("redis.call('decrby', KEYS[1], 10) {excess}");
        assert_contains(clients.send(&["eval", &script, "1", "gold"]), "too ");
        assert_eq!(clients.ask("get gold"), "100", "{excess}");
    }
}

#[test]
fn a_script_that_catches_a_limit_and_returns_an_error_is_rolled_back() {
    let mut clients = TestClients::new();
    clients.ask("set gold 100");
    for excess in ["unpack, {}, 1, 9000", "cmsgpack.unpack, string.char(0x91):rep(200) .. '1'"] {
        let caught = format!("redis.call('decrby', KEYS[1], 10) local _, why = pcall({excess})");
        let script = format!("{caught} return redis.error_reply('ERR ' .. why)");
        assert_contains(clients.send(&["eval", &script, "1", "gold"]), "too ");
        clients.ask("multi; decrby gold 1");
        clients.send(&["eval", &script, "1", "gold"]);
        assert!(clients.ask("exec").starts_with("ERR"));
        assert_eq!(clients.ask("get gold"), "100", "{excess}");

        let script = format!("{caught} return redis.call('incrby', KEYS[1], 11)");
        assert_eq!(clients.send(&["eval", &script, "1", "gold"]), "101");
        clients.ask("decr gold");
    }
}

#[test]
fn a_script_that_fails_on_a_limit_of_the_interpreter_is_rolled_back() {
    let mut clients = TestClients::new();
    clients.ask("set gold 100");
    for excess in [
        "string.find('a', '[' .. ('a'):rep(70000) .. ']')",
        "local t = {} for i = 1, 200 do t = {t} end cjson.encode(t)",
        "cmsgpack.unpack(string.char(0x91):rep(200) .. '1')",
        "local function f() return 1 + f() end f()",
        "return ('0'):rep(70000) + 1",
        "return tonumber(('0'):rep(70000), 2) + 1",
        "cjson.decode('0x' .. ('0'):rep(70000))",
    ] {
        let script = format!("redis.call('decrby', KEYS[1], 10) {excess}");
        assert_contains(clients.send(&["eval", &script, "1", "gold"]), "rolled back");
        assert_eq!(clients.ask("get gold"), "100");
        let caught = format!("return tostring(pcall(function() {excess} end))");
        assert_eq!(clients.send(&["eval", &caught, "0"]), "false");
    }
}
