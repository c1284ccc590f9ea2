//! `cjson`.

use std::fmt;

use mlua::{Error, Lua, LuaString, Table, Value};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};

use super::budget::{Budget, OUT_OF_MEMORY};
use super::number;
use crate::failure::Failure;

const MAX_DEPTH: usize = 100;
const STEPS_PER_VALUE: usize = 16;

pub fn encode(lua: &Lua, budget: &Budget, value: Value) -> mlua::Result<LuaString> {
    let mut encoder = Encoder { out: Vec::new(), budget };
    encoder.value(&value, 0)?;
    lua.create_string(encoder.out)
}

pub fn decode(lua: &Lua, budget: &Budget, text: LuaString) -> mlua::Result<Value> {
    let bytes = text.as_bytes();
    budget.spend(bytes.len())?;
    let mut parser = serde_json::Deserializer::from_slice(&bytes);
    let value = Decoder { lua, budget }.deserialize(&mut parser);
    value.and_then(|value| parser.end().map(|()| value)).map_err(Error::runtime)
}

struct Encoder<'a> {
    out: Vec<u8>,
    budget: &'a Budget,
}

fn cannot<T>(what: &str, why: &str) -> mlua::Result<T> {
    Err(Error::runtime(format!("Cannot serialise {what}: {why}")))
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        self.budget.spend(STEPS_PER_VALUE)?;
        match value {
            Value::Nil | Value::LightUserData(_) => self.out.extend(b"null"),
            Value::Boolean(truth) => self.out.extend(truth.to_string().bytes()),
            Value::String(text) => self.string(&text.as_bytes())?,
            Value::Table(_) if depth == MAX_DEPTH => return cannot("table", "excessive nesting"),
            Value::Table(table) => self.table(table, depth + 1)?,
            other if let Some(value) = number::of(other) => self.out.extend(spell(value)?.bytes()),
            other => return cannot(other.type_name(), "type not supported"),
        }
        Ok(())
    }

    fn string(&mut self, text: &[u8]) -> mlua::Result<()> {
        self.budget.spend(text.len())?;
        self.out.push(b'"');
        for &byte in text {
            match byte {
                b'"' | b'\\' | b'/' => self.out.extend([b'\\', byte]),
                0x08..=0x0a | 0x0c | 0x0d => {
                    self.out.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]])
                }
                ..0x20 | 0x7f => self.out.extend(format!("\\u{byte:04x}").bytes()),
                _ => self.out.push(byte),
            }
        }
        self.out.push(b'"');
        Ok(())
    }

    /// Each item is followed by a comma, and the last of those gives way to the bracket.
    fn table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        self.budget.check_time()?;
        let length = array_length(table)?;
        self.out.push(if length > 0 { b'[' } else { b'{' });
        for index in 1..=length {
            self.value(&table.raw_get(index)?, depth)?;
            self.out.push(b',');
        }
        if length == 0 {
            table.for_each(|key, value| self.member(&key, &value, depth))?;
        }
        self.out.pop_if(|last| *last == b',');
        self.out.push(if length > 0 { b']' } else { b'}' });
        Ok(())
    }

    fn member(&mut self, key: &Value, value: &Value, depth: usize) -> mlua::Result<()> {
        match key {
            Value::String(text) => self.string(&text.as_bytes())?,
            other if let Some(key) = number::of(other) => self.string(spell(key)?.as_bytes())?,
            other => return cannot(other.type_name(), "table key must be a number or string"),
        }
        self.out.push(b':');
        self.value(value, depth)?;
        self.out.push(b',');
        Ok(())
    }
}

fn spell(value: f64) -> mlua::Result<String> {
    if value.is_finite() {
        Ok(number::spell(value, 14))
    } else {
        cannot("number", "must not be NaN or Inf")
    }
}

/// The highest index of a table whose keys are all positive integers, and else 0.
fn array_length(table: &Table) -> mlua::Result<i64> {
    let (mut highest, mut items) = (0, 0);
    for pair in table.pairs::<Value, Value>() {
        let (Value::Integer(index @ 1..), _) = pair? else { return Ok(0) };
        (highest, items) = (highest.max(index), items + 1);
    }
    if highest > (items * 2).max(10) {
        cannot("table", "excessively sparse array")
    } else {
        Ok(highest)
    }
}

/// Builds Lua values as the parser meets them.
#[derive(Clone, Copy)]
struct Decoder<'a> {
    lua: &'a Lua,
    budget: &'a Budget,
}

impl Decoder<'_> {
    /// Making strings and tables fails only for want of memory.
    fn allocated<T, E: de::Error>(self, result: mlua::Result<T>) -> Result<T, E> {
        result.map_err(|_| E::custom(self.budget.stop(Failure::Excess(OUT_OF_MEMORY))))
    }
}

impl<'de> DeserializeSeed<'de> for Decoder<'_> {
    type Value = Value;

    fn deserialize<D: de::Deserializer<'de>>(self, parser: D) -> Result<Value, D::Error> {
        self.budget.spend(STEPS_PER_VALUE).map_err(de::Error::custom)?;
        parser.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Decoder<'_> {
    type Value = Value;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::NULL)
    }

    fn visit_bool<E>(self, truth: bool) -> Result<Value, E> {
        Ok(Value::Boolean(truth))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(Value::Number(value as f64))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(Value::Number(value as f64))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(Value::Number(value))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        self.allocated(self.lua.create_string(text)).map(Value::String)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let table = self.allocated(self.lua.create_table())?;
        while let Some(item) = items.next_element_seed(self)? {
            self.allocated(table.raw_push(item))?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Value, A::Error> {
        let table = self.allocated(self.lua.create_table())?;
        while let Some((key, value)) = members.next_entry_seed(self, self)? {
            self.allocated(table.raw_set(key, value))?;
        }
        Ok(Value::Table(table))
    }
}
