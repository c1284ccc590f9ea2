//! Functions against Valkey.

use super::{DifferentialPair, ROUNDS, parse, sorted};
use crate::requests::{DATA_TEMPLATES, Words};

const SHOP: &str = "#!lua name=shop
local price = 3
local function buy(keys, args) return redis.call('decrby', keys[1], price * args[1]) end
redis.register_function('buy', buy)
server.register_function{function_name = 'peek', description = 'Shows the gold.', flags = {'allow-stale', 'no-writes'},
  callback = function(keys) return redis.call('get', keys[1]) end}
redis.register_function{function_name = 'cheat', flags = {'no-writes'}, callback = buy}
redis.register_function{function_name = 'alone', flags = {'no-cluster'}, callback = buy}
redis.register_function('fail', function(keys) redis.call('incr', keys[1]) error('no stock') end)
redis.register_function('words', function(keys, args) return {keys, args} end)
redis.register_function('run', function(keys, args) return redis.pcall(unpack(args)) end)";

fn pair_with_shop(protocol: u8) -> DifferentialPair {
    let mut pair = DifferentialPair::with_valkey(protocol);
    pair.ours.host.has_controller = true;
    pair.compare(0, &load(SHOP));
    pair
}

fn load(text: &str) -> Words {
    ["function", "load", text].map(Vec::from).into()
}

/// Libraries and functions may be listed in any order.
fn compare_lists(pair: &mut DifferentialPair, shape: &str) {
    let words = pair.requests.fill(shape);
    let [ours, theirs] = pair.both(0, &words).map(|reply| {
        let mut lines = Vec::from_iter(String::from_utf8(reply).unwrap().lines().map(String::from));
        lines.sort();
        lines
    });
    assert_eq!(ours, theirs);
}

/// Errors within Lua are worded differently.
fn assert_both_fail(pair: &mut DifferentialPair, words: &Words) {
    for reply in pair.both(0, words) {
        assert!(reply.starts_with(b"-ERR"), "{}\n{}", pair.recent.join("\n"), reply.escape_ascii());
    }
}

#[test]
fn functions_are_called_and_listed_as_in_valkey() {
    for protocol in [2, 3] {
        let mut pair = pair_with_shop(protocol);
        for shape in [
            "fcall buy 1 {a}0 2",
            "fcall BUY 1 {a}0 2",
            "fcall_ro peek 1 {a}0",
            "fcall_ro buy 1 {a}0 2",
            "fcall alone 1 {a}0 2",
            "fcall words 2 {a}0 {a}1 x y",
            "fcall words 0",
            "fcall words 2 {a}0 {b}0",
            "fcall words -1",
            "fcall words 3 {a}0",
            "fcall words x",
            "fcall missing 0",
            "script flush",
            "flushall",
            "fcall buy 1 {a}0 1",
            "function delete missing",
            "function flush now",
            "function list libraryname x*",
            "function list libraryname",
            "function list all",
            "function stats",
        ] {
            pair.compare_shape(shape);
        }
        for shape in [
            "fcall cheat 1 {a}0 2",
            "fcall fail 1 {a}0",
            "eval redis.register_function('f',type) 0",
        ] {
            let words = pair.requests.fill(shape);
            assert_both_fail(&mut pair, &words);
            pair.compare_shape("get {a}0");
        }
        compare_lists(&mut pair, "function list");
        compare_lists(&mut pair, "function list withcode libraryname SH*");
        for shape in ["function delete shop", "fcall buy 1 {a}0 1", "function list"] {
            pair.compare_shape(shape);
        }
    }
}

#[test]
fn a_library_that_valkey_refuses_changes_nothing() {
    let mut pair = pair_with_shop(2);
    let body = "\nredis.register_function('f', function() end)";
    for line in [
        "",
        "#!lua",
        "#!js name=a",
        "#!lua name=a name=b",
        "#!lua name=a x",
        "#!lua name=a-b",
        "#!lua name=shop",
    ] {
        pair.compare(0, &load(&format!("{line}{body}")));
    }
    for body in [
        "",
        "return (",
        "error('x')",
        "redis.call('ping')",
        "redis.register_function('buy', function() end)",
        "redis.register_function('a b', function() end)",
        "redis.register_function('f', 1)",
        "redis.register_function('f')",
        "for i = 1, 2 do redis.register_function('f', function() end) end",
        "redis.register_function{function_name = 'f', callback = function() end, flags = {'x'}}",
        "redis.register_function{function_name = 'f', callback = function() end, x = 1}",
    ] {
        assert_both_fail(&mut pair, &load(&format!("#!lua name=other\n{body}")));
    }
    compare_lists(&mut pair, "function list withcode");
}

#[test]
fn a_library_s_name_may_be_in_quotes() {
    let mut pair = pair_with_shop(2);
    for (name, function) in [("\"a\"", "f"), ("'b'", "g")] {
        let body = format!("redis.register_function('{function}', function() end)");
        pair.compare(0, &load(&format!("#!lua name={name}\n{body}")));
    }
    compare_lists(&mut pair, "function list");
}

#[test]
fn each_restores_the_libraries_that_the_other_has_dumped() {
    let mut pair = pair_with_shop(2);
    let dumps = pair.both(0, &["function", "dump"].map(Vec::from).into());
    for (dump, policy) in
        dumps.iter().flat_map(|dump| ["append", "replace", "flush"].map(|it| (dump, it)))
    {
        pair.compare_shape("function flush");
        pair.compare(
            0,
            &load("#!lua name=other\nredis.register_function('f', function() return 1 end)"),
        );
        let payload = parse(dump).as_bytes().unwrap();
        pair.compare(
            0,
            &[b"function", &b"restore"[..], payload, policy.as_bytes()].map(Vec::from).into(),
        );
        pair.compare(0, &[b"function", &b"restore"[..], &payload[1..]].map(Vec::from).into());
        compare_lists(&mut pair, "function list withcode");
        pair.compare_shape("fcall buy 1 {a}0 1");
    }
}

/// The same request to `EVAL` is compared with Redis elsewhere.
#[test]
fn a_function_runs_every_command_as_a_script_does() {
    let [mut by_function, mut by_script] = [(); 2].map(|()| pair_with_shop(2));
    by_script.ours.host.unix_us = by_function.ours.host.unix_us;
    for _ in 0..ROUNDS / 6 {
        let command = by_function.requests.one_of(DATA_TEMPLATES);
        let ask = |pair: &mut DifferentialPair, start: [&str; 4]| {
            let mut request = Vec::new();
            resp::encode_request(
                &mut request,
                &[start.map(Vec::from).into(), command.clone()].concat(),
            );
            pair.ours.exchange(0, &request)
        };
        let replies = [
            ask(&mut by_function, ["fcall", "run", "1", "{a}0"]),
            ask(&mut by_script, ["eval", "return redis.pcall(unpack(ARGV))", "1", "{a}0"]),
        ];
        assert_eq!(sorted(parse(&replies[0])), sorted(parse(&replies[1])));
    }
}

/// A cluster client sends each change to every master, and only the first finds it undone.
#[test]
fn a_change_that_another_master_has_made_succeeds() {
    let mut ours = pair_with_shop(2).ours;
    assert_eq!(ours.send(&load(SHOP)), "shop");
    assert_eq!(ours.ask("function delete shop; function delete shop"), "OK");
    assert_eq!(ours.host.map.as_ref().unwrap().libraries.revision, 2);
    ours.host.has_controller = false;
    assert!(ours.send(&load(SHOP)).starts_with("UNCERTAIN"));
}
