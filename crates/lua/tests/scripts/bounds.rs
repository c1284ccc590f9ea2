//! No script takes time, memory or stack that has not been paid for.

use resp::{OwnedArgs, RespReply};
use stripewell_lua::{ScriptError, StopReason};

use crate::attacks::{self, RECURSIVE};
use crate::host::{MEMORY_BYTES, run, run_with};

/// The operand stack, the compiled script and the library, which a run does not pay for.
const UNCOUNTED_BYTES: usize = 2 << 20;

/// The steps that a script is charged, up to about five million.
fn steps_of(script: &str) -> usize {
    let mut total = 0;
    let on_charge = |steps| {
        total = steps;
        steps < 5_000_000
    };
    let outcome = run_with(script.as_bytes(), &OwnedArgs::default(), on_charge);
    assert!(
        matches!(outcome, Ok(_) | Err(ScriptError::Stopped(StopReason::Host))),
        "{script:.200}"
    );
    total
}

/// Even the smallest of these operations processes 8,000 values.
#[test]
fn an_operation_is_charged_for_the_size_of_its_operands() {
    for (setup, statement) in attacks::large_operations() {
        let charged = steps_of(&format!("{setup}{statement}")) - steps_of(setup);
        assert!(charged >= 8000, "{statement} was charged {charged} steps");
    }
}

#[test]
fn an_endless_script_is_stopped_within_its_memory() {
    // The first kind gets enough steps to fill its memory.
    let endless = attacks::ENDLESS.iter().map(|script| (script.to_string(), 12_000_000));
    let repetitive = attacks::repetitive().into_iter().map(|script| (script, 1_500_000));
    for (script, max_steps) in endless.chain(repetitive) {
        let peak = allocation_counter::measure(|| {
            let outcome =
                run_with(script.as_bytes(), &OwnedArgs::default(), |steps| steps < max_steps);
            assert!(
                matches!(outcome, Err(ScriptError::Stopped(_))),
                "{script:.200}: {outcome:.99?}"
            );
        });
        assert!(peak.bytes_max as usize <= MEMORY_BYTES + UNCOUNTED_BYTES, "{script}: {peak:?}");
        assert_eq!(peak.bytes_current, 0, "{script:.200} leaks");
    }
}

#[test]
fn recursion_ends_in_an_error_on_a_quarter_of_the_smallest_stack() {
    let recurse = || {
        for script in RECURSIVE {
            let outcome = run(script);
            assert!(matches!(outcome, Err(ScriptError::Script { line: Some(1), .. })), "{script}");
        }
        for script in attacks::hard_to_compile() {
            // Some are refused and some run. Too deep a recursion would end the process.
            let _ = run(&script);
        }
    };
    std::thread::Builder::new().stack_size(512 << 10).spawn(recurse).unwrap().join().unwrap();
}

/// Lua 5.1 takes this table to have 2^29 items, and its functions loop over them all.
#[test]
fn a_sparse_table_is_as_short_as_its_contents() {
    for use_of_it in [
        "pcall(unpack, t, -2^31 + 5) pcall(unpack, t, -1e6)",
        "table.sort(t, rawequal)",
        "table.remove(t, 1)",
        "table.insert(t, 1, 1)",
        "table.foreachi(t, redis.log)",
    ] {
        let script = attacks::sparse_table() + use_of_it;
        assert!(steps_of(&script) < 20_000, "{use_of_it}");
    }
}

#[test]
fn compiling_is_charged_and_linear() {
    let steps = |links| steps_of(&format!("return {}''", "''or".repeat(links)));
    let (short, long) = (steps(1000), steps(16_000));
    assert!((15 * short..=16 * short).contains(&long), "{short} and {long}");
}

/// Lua 5.1 hashes only every fourth byte of these, so it takes 14 s to tell them apart.
#[test]
fn strings_that_collide_in_lua_are_ordinary_keys() {
    let word =
        |n: usize| format!("{n:05}").chars().map(|it| format!("{it}___")).collect::<String>();
    let mut argv = OwnedArgs::default();
    (0..50_000).for_each(|n| argv.push(format!("{:_<100}", word(n)).as_bytes()));
    let script = "local t = {} for i, word in ipairs(ARGV) do t[word] = i end return t[ARGV[777]]";
    assert_eq!(run_with(script.as_bytes(), &argv, |_| true).unwrap(), b":777\r\n");
}

#[test]
fn a_weak_table_keeps_its_members_and_sends_all_that_it_announces() {
    let reply = run("local t = setmetatable({}, {__mode = 'kv'}) \
                     for i = 1, 5000 do t[{}] = {('a'):rep(100)} end return {map = t}");
    let reply = reply.unwrap();
    let (parsed, length) = RespReply::parse(&reply).unwrap().unwrap();
    assert!(
        length == reply.len() && matches!(parsed, RespReply::Array(items) if items.len() == 10_000)
    );
}

#[test]
fn strings_that_are_no_longer_used_give_their_memory_back() {
    let script = "local s = '' for i = 1, 1000 do s = s .. ('a'):rep(100) end return #s";
    assert_eq!(run(script).unwrap(), b":100000\r\n");
}

#[test]
fn removed_keys_make_room_for_new_ones() {
    let script = "local t = {} for i = 1, 600000 do t[-i], t[2 - i] = i, nil end return t[-600000]";
    assert_eq!(
        run_with(script.as_bytes(), &OwnedArgs::default(), |_| true).unwrap(),
        b":600000\r\n"
    );
}
