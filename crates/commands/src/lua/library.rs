//! The functions in Rust that `sandbox.lua` builds on.

use std::rc::Rc;

use mlua::{FromLuaMulti, IntoLuaMulti, Lua, LuaString, Table, Value, Variadic};

use super::budget::Budget;
use super::pattern::{self, Search};
use super::{Digest, json, number};
use crate::random::Random;

pub fn natives(lua: &Lua, budget: &Rc<Budget>) -> mlua::Result<Table> {
    let library = Library { lua, budget, table: lua.create_table()? };
    library.add("spend", |_, budget, steps: f64| budget.spend(steps as usize))?;
    library.add("rehearse", rehearse)?;
    library.add("encode", json::encode)?;
    library.add("decode", json::decode)?;
    library.add("sha1hex", sha1hex)?;
    library.add("random", |lua, _, ()| {
        let mut random = lua.app_data_mut::<Random>().expect("each run seeds it");
        Ok((random.next() >> 11) as f64 / (1u64 << 53) as f64)
    })?;
    library.add("randomseed", |lua, _, seed: f64| {
        seed_random(lua, seed.to_bits());
        Ok(())
    })?;
    library.table.set("null", Value::NULL)?;
    library.table.set("bit", bit(lua)?)?;
    Ok(library.table)
}

pub fn seed_random(lua: &Lua, seed: u64) {
    lua.set_app_data(Random(seed));
}

struct Library<'a> {
    lua: &'a Lua,
    budget: &'a Rc<Budget>,
    table: Table,
}

impl Library<'_> {
    fn add<A: FromLuaMulti + 'static, R: IntoLuaMulti + 'static>(
        &self,
        name: &str,
        function: fn(&Lua, &Budget, A) -> mlua::Result<R>,
    ) -> mlua::Result<()> {
        let budget = self.budget.clone();
        self.table
            .set(name, self.lua.create_function(move |lua, args| function(lua, &budget, args))?)
    }
}

fn sha1hex(_: &Lua, budget: &Budget, text: LuaString) -> mlua::Result<String> {
    budget.spend(text.as_bytes().len())?;
    Ok(Digest::of(&text.as_bytes()).as_str().to_owned())
}

/// The name of a function of `string`, then its arguments.
type Match = (LuaString, Value, Value, Value, bool);

/// Pays for a match before Lua makes it. Arguments of the wrong type are left for Lua to refuse.
fn rehearse(
    lua: &Lua,
    budget: &Budget,
    (name, subject, pattern, init, plain): Match,
) -> mlua::Result<()> {
    let Some((subject, pattern)) = lua.coerce_string(subject)?.zip(lua.coerce_string(pattern)?)
    else {
        return Ok(());
    };
    let (subject, pattern) = (subject.as_bytes(), pattern.as_bytes());
    let init = lua.coerce_number(init)?.map_or(1, number::truncate);
    let offset = if init < 0 { subject.len() as i64 + init } else { init - 1 }
        .clamp(0, subject.len() as i64) as usize;
    let is_special = |byte: &u8| b"^$*+?.([%-".contains(byte);
    let search = match &*name.as_bytes() {
        b"find" if plain || !pattern.iter().take_while(|byte| **byte != 0).any(is_special) => {
            let passed = memchr::memmem::find(&subject[offset..], &pattern)
                .unwrap_or(subject.len() - offset);
            return budget.spend(passed * (1 + pattern.len() / 64));
        }
        b"gsub" => Search::Every,
        b"gmatch" => Search::EveryUnanchored,
        _ => Search::First(offset),
    };
    budget
        .spend(pattern::cost(&subject, &pattern, search, budget.steps_left()).unwrap_or(usize::MAX))
}

type Operation = fn(i32, i32) -> i32;

/// LuaBitOp: operations on signed 32-bit integers.
fn bit(lua: &Lua) -> mlua::Result<Table> {
    let to_bit = |number: f64| number.round_ties_even() as i64 as i32;
    let folds: [(_, Operation); 8] = [
        ("band", |a, b| a & b),
        ("bor", |a, b| a | b),
        ("bxor", |a, b| a ^ b),
        ("lshift", |a, b| a << (b & 31)),
        ("rshift", |a, b| (a as u32 >> (b & 31)) as i32),
        ("arshift", |a, b| a >> (b & 31)),
        ("rol", |a, b| a.rotate_left(b as u32)),
        ("ror", |a, b| a.rotate_right(b as u32)),
    ];
    let table = lua.create_table()?;
    for (name, operation) in folds {
        let fold = move |_: &Lua, (first, rest): (f64, Variadic<f64>)| {
            Ok(rest.into_iter().map(to_bit).fold(to_bit(first), operation))
        };
        table.set(name, lua.create_function(fold)?)?;
    }
    table.set("tobit", lua.create_function(move |_, number| Ok(to_bit(number)))?)?;
    table.set("bnot", lua.create_function(move |_, number| Ok(!to_bit(number)))?)?;
    table.set("bswap", lua.create_function(move |_, number| Ok(to_bit(number).swap_bytes()))?)?;
    let to_hex = move |_: &Lua, (number, digits): (f64, Option<f64>)| {
        let (hex, digits) = (format!("{:08x}", to_bit(number)), digits.map_or(8, to_bit));
        let hex = &hex[8 - digits.unsigned_abs().min(8) as usize..];
        Ok(if digits < 0 { hex.to_uppercase() } else { hex.to_owned() })
    };
    table.set("tohex", lua.create_function(to_hex)?)?;
    Ok(table)
}
