//! Replies to Lua values and back, by Redis's rules.

use mlua::{IntoLua, Lua, Table, Value};
use resp::{Protocol, Reply, Writer};

use super::budget::Budget;
use super::number;

/// A table may contain itself.
const MAX_DEPTH: usize = 100;
/// Values can share parts, so a reply can be far larger than the script's memory.
const STEPS_PER_VALUE: usize = 8;
const BYTES_PER_STEP: usize = 8;

/// `{name = value}`, which is how a script sees a status, an error or a map.
pub fn single_field(lua: &Lua, name: &str, value: impl IntoLua) -> mlua::Result<Value> {
    lua.create_table_from([(name, value)]).map(Value::Table)
}

pub fn to_lua(lua: &Lua, reply: &Reply<'_>, protocol: Protocol) -> mlua::Result<Value> {
    let convert = |reply| to_lua(lua, reply, protocol);
    match reply {
        Reply::Bulk(bytes) => lua.create_string(bytes).map(Value::String),
        Reply::Integer(value) => Ok(Value::Number(*value as f64)),
        Reply::Null if protocol == Protocol::Resp2 => Ok(Value::Boolean(false)),
        Reply::Null => Ok(Value::Nil),
        Reply::Simple(text) => single_field(lua, "ok", lua.create_string(text)?),
        Reply::Array(items) => {
            let table = lua.create_table()?;
            (1..).zip(items).try_for_each(|(index, item)| table.raw_seti(index, convert(item)?))?;
            Ok(Value::Table(table))
        }
        Reply::Map(pairs) => {
            let table = lua.create_table()?;
            pairs
                .iter()
                .try_for_each(|(key, value)| table.raw_set(convert(key)?, convert(value)?))?;
            single_field(lua, "map", table)
        }
        Reply::Error(_) | Reply::Boolean(_) | Reply::Double(_) => {
            unreachable!("no data command writes {reply:?}")
        }
    }
}

/// Writes what a script returned. It reads tables raw, so that none of the script's code runs.
pub struct Answer<'a> {
    pub reply: Writer<'a>,
    /// The script's protocol.
    pub protocol: Protocol,
    pub budget: &'a Budget,
}

impl Answer<'_> {
    pub fn write(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        let start = self.reply.mark();
        self.budget.spend(STEPS_PER_VALUE)?;
        match value {
            _ if depth > MAX_DEPTH => self.reply.error("ERR reached lua stack limit"),
            Value::String(text) => self.reply.bulk(text.as_bytes()),
            Value::Boolean(truth) if self.protocol == Protocol::Resp3 => self.reply.boolean(*truth),
            Value::Boolean(true) => self.reply.integer(1),
            Value::Table(table) if let Value::String(error) = table.raw_get("err")? => {
                self.reply.error(error.as_bytes())
            }
            Value::Table(table) if let Value::String(status) = table.raw_get("ok")? => {
                self.reply.simple(status.as_bytes())
            }
            Value::Table(table) => return self.write_table(table, depth + 1),
            other if let Some(value) = number::of(other) => {
                self.reply.integer(number::truncate(value))
            }
            _ => self.reply.null(),
        }
        self.budget.spend((self.reply.mark() - start) / BYTES_PER_STEP)
    }

    fn write_table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        self.budget.check_time()?;
        let size = |table: &Table| table.pairs::<Value, Value>().count();
        if let Some(value) = number::of(&table.raw_get("double")?) {
            self.reply.double(&number::spell(value, 17));
            Ok(())
        } else if let Value::Table(map) = table.raw_get("map")? {
            self.reply.map(size(&map));
            map.for_each(|key, value| {
                [key, value].iter().try_for_each(|item| self.write(item, depth))
            })
        } else if let Value::Table(set) = table.raw_get("set")? {
            self.reply.set(size(&set));
            set.for_each(|member, _: Value| self.write(&member, depth))
        } else {
            self.reply.array(table.sequence_values::<Value>().count());
            table.sequence_values().try_for_each(|item| self.write(&item?, depth))
        }
    }
}
