//! The same scripts go to the reference Lua 5.1 and to us, and must give the same results.
//!
//! `ROUNDS=1000000 cargo test -p stripewell-lua` searches for longer.

use fastrand::Rng;
use resp::{OwnedArgs, RespReply};
use stripewell_lua::ScriptError;

use crate::generator;
use crate::host::run_with;

/// Formats a value without the parts that must differ: addresses, and the sign of a zero or a NaN.
/// An error about an argument is truncated, since Lua names the function by how it was called.
const SHOW: &str = "local function show(value) \
    if type(value) == 'table' or type(value) == 'function' then return type(value) end \
    if value == 0 then return '0' end \
    return (tostring(value):gsub('%-nan', 'nan'):gsub('(bad argument #%d+ to) %b\\'\\'', '%1')) end ";

fn rounds() -> u64 {
    std::env::var("ROUNDS").map_or(10_000, |rounds| rounds.parse().unwrap())
}

#[track_caller]
fn compare(lua: &mlua::Lua, script: &str) {
    let script = format!("{SHOW}{script}");
    let theirs: mlua::LuaString = lua.load(&script).set_name("@user_script").eval().unwrap();
    let ours = run_with(script.as_bytes(), &OwnedArgs::default(), |_| true)
        .unwrap_or_else(|error| panic!("{script}\n{error:?}"));
    let Some((RespReply::Bulk(ours), _)) = RespReply::parse(&ours).unwrap() else {
        panic!("{script}")
    };
    let [ours, theirs] = [ours, &theirs.as_bytes()].map(|text| text.escape_ascii().to_string());
    assert!(ours == theirs, "{script}\nours: {ours}\nLua:  {theirs}");
}

#[test]
fn chosen_scripts_give_the_same_results() {
    let lua = mlua::Lua::new();
    for statements in include_str!("same_as_lua.lua").split("\n\n") {
        compare(&lua, &generator::script(&format!("{statements}\n")));
    }
}

#[test]
fn random_scripts_give_the_same_results() {
    let lua = mlua::Lua::new();
    for seed in 0..rounds() {
        compare(&lua, &generator::script(&generator::statements(&mut Rng::with_seed(seed))));
    }
}

/// A table or a closure that only Rust holds across a call is freed at once here, and its next use panics.
#[test]
fn scripts_give_the_same_results_if_garbage_is_collected_before_every_instruction() {
    let lua = mlua::Lua::new();
    probes::collect_eagerly(true);
    let chosen = [include_str!("temporaries.lua"), include_str!("same_as_lua.lua")];
    let chosen = chosen.iter().flat_map(|text| text.split("\n\n")).map(|it| format!("{it}\n"));
    let random = (0..rounds() / 5).map(|seed| generator::statements(&mut Rng::with_seed(seed)));
    chosen.chain(random).for_each(|statements| compare(&lua, &generator::script(&statements)));
}

/// The damaged scripts that do compile are run too, and must not panic.
#[test]
fn damaged_scripts_are_refused_alike() {
    let lua = mlua::Lua::new();
    for seed in 0..rounds() {
        let mut random = Rng::with_seed(seed);
        let statements = generator::mutate(&generator::statements(&mut random), &mut random);
        let statements = String::from_utf8(statements).unwrap();
        let script = format!("{SHOW}{}", generator::script(&statements));
        let theirs = lua.load(&script).into_function();
        let ours = run_with(script.as_bytes(), &OwnedArgs::default(), |steps| steps < 1_000_000);
        // Lua 5.1 alone among its versions refuses `[[` within a long string.
        if theirs.as_ref().is_err_and(|error| error.to_string().contains("nesting of [[")) {
            continue;
        }
        let is_refused = matches!(ours, Err(ScriptError::Script { line: None, .. }));
        assert_eq!(is_refused, theirs.is_err(), "{statements}\nours: {ours:?}\nLua: {theirs:?}");
    }
}
