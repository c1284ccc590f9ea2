//! The sandbox holds.

use stripewell_commands::{CommandSettings, RequestLimits};

use crate::clocks;
use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

fn eval(clients: &mut TestClients, script: &str) -> String {
    clients.send(&["eval", script, "1", "k"])
}

/// The script writes, and then does `misbehaviour`.
#[track_caller]
fn is_rolled_back(clients: &mut TestClients, misbehaviour: &str, limit: &str) {
    let reply =
        eval(clients, &format!("redis.call('set', KEYS[1], 1) {misbehaviour} return 'survived'"));
    assert!(reply.contains(limit), "{misbehaviour} gave {reply:.200}");
    assert_eq!(clients.ask("exists k"), "0");
    assert_eq!(eval(clients, "return 1"), "1");
}

#[test]
fn a_runaway_script_is_rolled_back_whatever_it_catches() {
    for misbehaviour in [
        "while true do end",
        "while true do pcall(function() while true do end end) end",
        "xpcall(function() while true do end end, function() while true do end end)",
        "pcall(string.find, ('a'):rep(1000), '.-.-.-.-.-b')",
        "pcall(string.gsub, ('a'):rep(1e5), 'a*b', '')",
        "pcall(string.gsub, ('a'):rep(1e6), '', ('%0'):rep(1e6))",
        "local a = ('a'):rep(2e6) while true do pcall(string.find, a, a:sub(1e6) .. 'b', 1, true) end",
        "local a = ('a'):rep(4e6) while true do local _ = a < a end",
        "local t = {} for i = 1, 50 do t = {t, t} end pcall(cjson.encode, t)",
        "local t = {} for i = 1, 50 do t = {t, t} end if t then return t end",
        "while true do redis.pcall('get', KEYS[1]) end",
    ] {
        is_rolled_back(
            &mut TestClients::with_clocks(clocks::stepping(100, 100)),
            misbehaviour,
            "was rolled back",
        );
    }
}

#[test]
fn the_scripts_of_a_transaction_share_one_limit_and_so_does_compiling_them() {
    let run = "eval 'for i = 1, 50000 do end' 0;".repeat(600);
    let load = (0..900).map(|n| format!("script load 'return {}{n}';", "1 or ".repeat(2000)));
    for requests in [run, load.collect()] {
        let mut clients = TestClients::with_clocks(clocks::stepping(100, 100));
        assert_contains(
            clients.ask(&format!("multi; set k v; {requests} exec")),
            "seconds of CPU time",
        );
        assert_eq!(clients.ask("exists k"), "0");
        for alone in requests.split_terminator(';').take(20) {
            assert!(!clients.ask(alone).starts_with("ERR"));
        }
    }
}

#[test]
fn a_greedy_script_is_rolled_back() {
    for misbehaviour in [
        "pcall(string.rep, 'a', 1e9)",
        "local s = 'a' while true do s = s .. s end",
        "pcall(function() local s = 'a' while true do s = s .. s end end)",
        "local t, s = {}, ('a'):rep(1e4) while true do t[#t + 1] = s .. #t end",
        "redis.call('set', '{k}2', ('a'):rep(1e6)) local t = {} while true do redis.call('append', '{k}2', 'a') \
         t[#t + 1] = redis.pcall('get', '{k}2') t[#t + 1] = t[#t] .. 1 t[#t + 1] = t[#t] .. 1 end",
    ] {
        let mut clients = TestClients::new();
        let is_one_string = !misbehaviour.contains("local t");
        is_rolled_back(&mut clients, misbehaviour, if is_one_string { "4 MiB" } else { "32 MiB" });
        assert!(clients.clients.held_bytes() < 1 << 20);
    }
}

#[test]
fn a_script_that_holds_much_is_stopped_in_time_to_free_it() {
    let mut clients = TestClients::with_clocks(clocks::stepping(10, 10));
    let mut time_us = |strings| {
        let started_us = clocks::cpu_time_us();
        let allocate = format!("local t = {{}} for i = 1, {strings} do t[i] = 'a' .. i end");
        let request = format!("eval \"{allocate} while true do end\" 1 k\r\n");
        clients.offer(0, request.as_bytes());
        let first_turn_us = clocks::cpu_time_us() - started_us;
        assert!(clients.exchange(0, request.as_bytes()).ends_with(b"was rolled back\r\n"));
        first_turn_us
    };
    assert!(time_us(60_000) < 20_000 && time_us(0) > 25_000);
}

#[test]
fn a_script_may_take_less_memory_on_a_small_node() {
    let allocate = "local t = {} for i = 1, 20 do t[i] = ('a'):rep(2^20) end";
    assert_eq!(eval(&mut TestClients::new(), allocate), "nil");
    let small = CommandSettings { limits: RequestLimits::for_memory(128 << 20), ..SETTINGS };
    is_rolled_back(&mut TestClients::with(small), allocate, "less on a node");
}

#[test]
fn scripts_can_be_turned_off() {
    let mut clients = TestClients::with(CommandSettings { scripts_enabled: false, ..SETTINGS });
    let digest = TestClients::new().ask("script load 'return 1'");
    for request in [
        "eval 'return 1' 0",
        "eval_ro 'return 1' 0",
        &format!("evalsha {digest} 0"),
        &format!("evalsha_ro {digest} 0"),
        "script flush; script load 'return 1'",
        "multi; eval 'return 1' 0; exec",
    ] {
        assert_contains(clients.ask(request), "scripts are turned off");
    }
}

#[test]
fn slow_instructions_stop_a_script_but_pauses_of_the_process_do_not() {
    let busy = "for i = 1, 100000 do end";
    let mut slow = TestClients::with_clocks(clocks::stepping(9_000, 9_000));
    is_rolled_back(&mut slow, busy, "seconds of CPU time");
    assert_contains(slow.ask("slowlog get -1"), "[eval redis.call('set'");
    assert_eq!(eval(&mut TestClients::with_clocks(clocks::stepping(5_000_000, 0)), busy), "nil");
}

#[test]
fn an_absent_page_cannot_be_caught() {
    let script = "local ok = pcall(redis.call, 'incr', KEYS[1]) redis.pcall('incr', KEYS[1]) \
                  return {ok, xpcall(function() return redis.call('incr', KEYS[1]) end, type)}";
    for accesses in 0..60 {
        let mut clients = TestClients::new();
        clients.host.faults = vec![HostFault::AbsentAfter(accesses)];
        assert_eq!(eval(&mut clients, script), "[1 1 3]");
    }
}

#[test]
fn nothing_passes_from_one_script_to_the_next() {
    let mut clients = TestClients::new();
    for attempt in [
        "leak = 1",
        "_G.leak = 1",
        "rawset(_G, 'leak', 1)",
        "rawset(math, 'leak', 1)",
        "table.insert(redis, 1)",
    ] {
        assert_contains(eval(&mut clients, attempt), "readonly table");
    }
    assert_contains(eval(&mut clients, "setmetatable(_G, nil)"), "protected metatable");
    assert_contains(eval(&mut clients, "getmetatable('').__index.leak = 1"), "readonly table");
    eval(&mut clients, "KEYS.leak = 1 redis.setresp(3)");
    assert_eq!(
        eval(&mut clients, "return {type(KEYS.leak), type(redis.call('get', 'k'))}"),
        "[nil boolean]"
    );
}

#[test]
fn no_function_escapes_the_sandbox() {
    let mut clients = TestClients::new();
    for name in "os io debug package require dofile loadfile load loadstring getfenv setfenv newproxy coroutine".split(' ') {
        assert_contains(eval(&mut clients, &format!("return {name}")), "nonexistent global");
    }
    let bytecode_header = "\x1bLuaQ\0\x01\x04\x08\x04\x08\0";
    assert_contains(clients.send(&["eval", bytecode_header, "0"]), "unexpected symbol");
}

#[test]
fn extremes_are_errors_rather_than_crashes() {
    let mut clients = TestClients::new();
    assert_contains(eval(&mut clients, "return unpack({}, 0, 2^31 - 1)"), "too many results");
    assert_contains(
        eval(&mut clients, "return ('a'):rep(1e5):match(('a?'):rep(1e5))"),
        "too complex",
    );
    assert_contains(eval(&mut clients, "table.insert({}, -2^31, 1)"), "out of range");
    assert_contains(
        eval(&mut clients, "local function f() return 1 + f() end f()"),
        "stack overflow",
    );
    assert_contains(eval(&mut clients, "local t = {} t[1] = t return t"), "stack limit");
    assert_contains(eval(&mut clients, "local t = {} t[1] = t return cjson.encode(t)"), "nesting");
    assert_contains(eval(&mut clients, "return cjson.decode(('['):rep(1e5))"), "too many nested");
    // `unpack` gives at most 8,000 values.
    for count in 7950..8010 {
        for function in ["redis.call", "redis.pcall", "redis.sha1hex", "string.find", "bit.bor"] {
            eval(
                &mut clients,
                &format!(
                    "local t = {{'mget'}} for i = 2, {count} do t[i] = 'k' end return {function}(unpack(t))"
                ),
            );
        }
    }
    assert_eq!(eval(&mut clients, "return 1"), "1");
}

#[test]
fn a_script_has_every_key_of_its_slot_and_no_other() {
    let mut clients = TestClients::new();
    assert_eq!(eval(&mut clients, "return redis.call('incr', '{k}undeclared')"), "1");
    assert_contains(eval(&mut clients, "return redis.call('incr', 'elsewhere')"), "same slot");
}

#[test]
fn a_script_that_declares_no_key_runs_in_the_slot_of_the_first_that_it_uses() {
    let mut clients = TestClients::new();
    let script = "eval \"redis.call('publish', 'c', 1) return redis.pcall('incr', ARGV[1]) + redis.call('incr', ARGV[2])\" 0";
    assert_eq!(clients.ask(&format!("{script} k {{k}}2")), "2");
    assert_eq!(clients.clients.pubsub_actions().len(), 1, "its first run has no effect");
    assert_eq!(clients.ask(&format!("multi;{script} k {{k}}2;exec")), "[4]");
    assert_contains(clients.ask(&format!("{script} k elsewhere")), "same slot");

    let map = clients.host.map.as_mut().unwrap();
    let lane = map.lane_of(stripewell_commands::slot_of(b"k"));
    map.stripes[usize::from(lane.stripe.0)].places.swap(lane.place.into(), 2);
    assert_contains(clients.ask(&format!("{script} k k")), "MOVED 7629 10.0.0.2:7000");
}

#[test]
fn the_cache_keeps_the_scripts_in_use() {
    let mut clients = TestClients::new();
    let (used, unused) =
        (clients.ask("script load 'return 1'"), clients.ask("script load 'return 2'"));
    for number in 0..3000 {
        clients.send(&["script", "load", &format!("return '{number}'")]);
        assert_eq!(clients.ask(&format!("evalsha {} 0", used.to_uppercase())), "1");
    }
    assert_contains(clients.ask(&format!("evalsha {unused} 0")), "NOSCRIPT");
    // A node closes clients to bring this down, which would free no script.
    assert_eq!(clients.clients.held_bytes(), 0);
    assert_contains(clients.ask(&format!("script flush; evalsha {used} 0")), "NOSCRIPT");
}

#[test]
fn a_number_or_a_set_in_a_pattern_may_take_64_kib() {
    let mut clients = TestClients::new();
    let number = |bytes: usize| format!("return tonumber(('0'):rep({bytes} - 1) .. '7')");
    assert_eq!(eval(&mut clients, &number(65_536)), "7");
    assert_eq!(eval(&mut clients, &number(65_537)), "nil");
    let set = |bytes: usize| format!("return ('a'):match('[' .. ('a'):rep({bytes} - 2) .. ']')");
    assert_eq!(eval(&mut clients, &set(65_536)), "a");
    assert_contains(eval(&mut clients, &set(65_540)), "pattern too complex");
}

#[test]
fn a_setting_of_cjson_does_not_reach_the_next_script() {
    let mut clients = TestClients::new();
    let encode = "return cjson.encode(0.125)";
    let rounded = format!("cjson.encode_number_precision(1) {encode}");
    assert_eq!(clients.send(&["eval", &rounded, "0"]), "0.1");
    assert_eq!(clients.send(&["eval", encode, "0"]), "0.125");
}
