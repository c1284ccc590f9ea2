//! Converts command replies to Lua values, and a script's result to a reply, by Redis's rules.

use std::str::FromStr;

use resp::{ReplyWriter, RespVersion};

use crate::budget::StopReason;
use crate::heap::TableHeap;
use crate::number;
use crate::table::Table;
use crate::value::{TableId, Value};

/// Bounds the recursion, since a table may contain itself.
const MAX_DEPTH: usize = 100;
const STEPS_PER_VALUE: usize = 8;
/// About what a value takes in a reply, beside the bytes of a string.
const FRAMING_BYTES: usize = 16;

/// Takes one of the host's replies off the front of `bytes`. The reply is converted as it is read,
/// rather than parsed first, so that a long one can be stopped at any element.
///
/// Every type that a [`ReplyWriter`] can write is known here, whether or not any command that a script
/// may call uses it yet.
pub fn read(heap: &mut TableHeap<'_>, bytes: &mut &[u8]) -> Result<Value, StopReason> {
    heap.budget.spend(STEPS_PER_VALUE)?;
    let end = bytes.iter().position(|&byte| byte == b'\r').expect("the host writes whole replies");
    let (kind, line) = (bytes[0], &bytes[1..end]);
    *bytes = &bytes[end + 2..];
    let number = || resp::parse_integer(line).expect("the host writes sound replies");
    match kind {
        b':' => Ok(number().into()),
        b',' => heap.single_field("double", parse_line::<f64>(line)),
        b'#' => Ok((line == b"t").into()),
        b'+' | b'-' => {
            let text = heap.budget.string(line)?;
            heap.single_field(if kind == b'+' { "ok" } else { "err" }, text)
        }
        b'_' => Ok(Value::Nil),
        b'$' | b'*' if number() < 0 => Ok(false.into()),
        b'$' | b'=' => {
            let (text, rest) = bytes.split_at(number() as usize);
            *bytes = &rest[2..];
            let format_bytes = if kind == b'=' { "txt:".len() } else { 0 };
            heap.budget.string(&text[format_bytes..]).map(Value::String)
        }
        b'*' | b'>' => {
            let mut table = Table::default();
            for _ in 0..number() {
                table.push(read(heap, bytes)?, &mut heap.budget)?;
            }
            heap.add_table(table).map(Value::Table)
        }
        b'%' | b'~' => {
            let mut table = Table::default();
            for _ in 0..number() {
                let key = read(heap, bytes)?;
                let value = if kind == b'%' { read(heap, bytes)? } else { true.into() };
                table.set(key, value, &mut heap.budget)?;
            }
            let table = heap.add_table(table)?;
            heap.single_field(if kind == b'%' { "map" } else { "set" }, table)
        }
        _ => unreachable!("no type of reply starts with '{}'", char::from(kind)),
    }
}

fn parse_line<T: FromStr>(line: &[u8]) -> T {
    let number = str::from_utf8(line).ok().and_then(|text| text.parse().ok());
    number.expect("the host writes sound replies")
}

/// Writes what a script returned to the host's reply.
pub fn write(
    heap: &mut TableHeap<'_>,
    value: &Value,
    protocol: RespVersion,
) -> Result<(), StopReason> {
    ResultWriter { heap, protocol }.value(value, 0)
}

/// Tables are read without metamethods, so none of the script's code runs, and nothing changes
/// between counting a table's members and writing them. A value may appear many times in a result,
/// so the reply can be far larger than the values. It therefore counts as the script's memory too.
struct ResultWriter<'h, 'a> {
    heap: &'h mut TableHeap<'a>,
    /// The script's protocol.
    protocol: RespVersion,
}

impl ResultWriter<'_, '_> {
    fn reply(&mut self, text_bytes: usize) -> Result<ReplyWriter<'_>, StopReason> {
        // The host's buffer grows by doubling.
        self.heap.budget.allocate(2 * (FRAMING_BYTES + text_bytes))?;
        Ok(self.heap.budget.host.reply())
    }

    fn value(&mut self, value: &Value, depth: usize) -> Result<(), StopReason> {
        let protocol = self.protocol;
        match value {
            _ if depth > MAX_DEPTH => self.reply(0)?.error("ERR reached lua stack limit"),
            Value::String(text) => self.reply(text.len())?.bulk(text),
            Value::Number(value) => self.reply(0)?.integer(number::truncate(*value)),
            Value::Boolean(truth) if protocol == RespVersion::Resp3 => {
                self.reply(0)?.boolean(*truth)
            }
            Value::Boolean(true) => self.reply(0)?.integer(1),
            Value::Table(table) => self.table(*table, depth + 1)?,
            _ => self.reply(0)?.null(),
        }
        Ok(())
    }

    fn table(&mut self, id: TableId, depth: usize) -> Result<(), StopReason> {
        self.heap.budget.spend(4 * STEPS_PER_VALUE)?;
        let table = self.heap.table(id);
        match ["err", "ok", "double", "map", "set"].map(|name| table.field(name).clone()) {
            [Value::String(error), ..] => self.reply(error.len())?.error(error),
            [_, Value::String(status), ..] => self.reply(status.len())?.simple(status),
            [_, _, Value::Number(value), ..] => {
                let text = number::format_general(value, 17, &mut self.heap.budget)?;
                self.reply(0)?.double(&text);
            }
            [.., Value::Table(map), _] => {
                let (count, mut position) = (self.count_entries(map)?, 0);
                self.reply(0)?.map(count);
                while let Some((key, value)) = self.heap.advance(map, &mut position)? {
                    self.value(&key, depth)?;
                    self.value(&value, depth)?;
                }
            }
            [.., Value::Table(set)] => {
                let (count, mut position) = (self.count_entries(set)?, 0);
                self.reply(0)?.set(count);
                while let Some((member, _)) = self.heap.advance(set, &mut position)? {
                    self.value(&member, depth)?;
                }
            }
            _ => {
                let count = (0..).take_while(|index| !table.item(*index).is_nil()).count();
                self.heap.budget.spend(count)?;
                self.reply(0)?.array(count);
                for index in 0..count {
                    self.value(&self.heap.table(id).item(index).clone(), depth)?;
                }
            }
        }
        Ok(())
    }

    fn count_entries(&mut self, table: TableId) -> Result<usize, StopReason> {
        let (mut position, mut count) = (0, 0);
        while self.heap.advance(table, &mut position)?.is_some() {
            count += 1;
        }
        Ok(count)
    }
}
