//! The global functions.

use super::{Library, MAX_RESULTS, NativeCall, NativeFunction, native};
use crate::number;
use crate::table::NextEntry;
use crate::value::Value;
use crate::vm::{Unwind, VmResult};

pub const FUNCTIONS: &[NativeFunction] = &[
    native("assert", assert),
    native("error", error),
    native("getmetatable", getmetatable),
    native("ipairs", ipairs),
    native("next", next),
    native("pairs", pairs),
    native("pcall", pcall),
    native("rawequal", rawequal),
    native("rawget", rawget),
    native("rawset", rawset),
    native("select", select),
    native("setmetatable", setmetatable),
    native("tonumber", tonumber),
    native("tostring", tostring),
    native("type", type_name),
    native("unpack", unpack),
    native("xpcall", xpcall),
];

static NEXT_ENTRY: NativeFunction = native("next", next);
static NEXT_ITEM: NativeFunction = native("ipairs", next_item);

fn assert(call: &mut NativeCall) -> VmResult {
    if call.any(0)?.is_true() {
        return call.push_arguments(0);
    }
    if call.value(1).is_nil() {
        return call.vm.fail("assertion failed!");
    }
    let message = call.string(1)?;
    call.vm.fail_at(1, &message)
}

fn error(call: &mut NativeCall) -> VmResult {
    let (error, level) = (call.value(0), call.integer_or(1, 1)?);
    if !error.is_text() || level <= 0 {
        return Err(Unwind::Raised(error));
    }
    let message = call.string(0)?;
    call.vm.fail_at(level as usize, &message)
}

fn pcall(call: &mut NativeCall) -> VmResult {
    call.any(0)?;
    call.push_result(true)?;
    let callee = call.vm.stack.len();
    call.push_arguments(0)?;
    let Some(mut error) = call.vm.call_protected(callee)? else { return Ok(()) };
    // As in Redis 7.0, the error of a command is shown as its text.
    if let Value::Table(table) = error
        && let text @ Value::String(_) = call.vm.heap.table(table).field("err")
    {
        error = text.clone();
    }
    call.vm.stack[callee - 1] = false.into();
    call.push_result(error)
}

/// The handler runs after the stack has been unwound. With no `debug` library, it cannot tell.
fn xpcall(call: &mut NativeCall) -> VmResult {
    let handler = call.any(1)?;
    call.push_result(true)?;
    let callee = call.vm.stack.len();
    call.push_result(call.value(0))?;
    let Some(error) = call.vm.call_protected(callee)? else { return Ok(()) };
    call.vm.stack[callee - 1] = false.into();
    call.vm.stack.extend([handler, error]);
    if call.vm.call_protected(callee)?.is_some() {
        call.push_string("error in error handling")?;
    }
    call.vm.stack.resize(callee + 1, Value::Nil);
    Ok(())
}

fn getmetatable(call: &mut NativeCall) -> VmResult {
    let object = call.any(0)?;
    let shown = match (&object, call.vm.heap.metamethod(&object, "__metatable")?) {
        (Value::Table(table), Value::Nil) => {
            call.vm.heap.table(*table).metatable.map_or(Value::Nil, Value::Table)
        }
        (Value::String(_), _) => Library::STRING_METATABLE.into(),
        (_, substitute) => substitute,
    };
    call.push_result(shown)
}

fn setmetatable(call: &mut NativeCall) -> VmResult {
    let table = call.table(0)?;
    let metatable = match call.value(1) {
        Value::Table(metatable) => Some(metatable),
        Value::Nil if call.count() > 1 => None,
        _ => return call.fail_on_argument(1, "nil or table expected"),
    };
    let is_protected = !call.vm.heap.metamethod(&table.into(), "__metatable")?.is_nil();
    match call.vm.heap.write(table) {
        Some((table, _)) if !is_protected => table.metatable = metatable,
        _ => return call.vm.fail("cannot change a protected metatable"),
    }
    call.push_result(table)
}

fn ipairs(call: &mut NativeCall) -> VmResult {
    let table = call.table(0)?;
    call.vm.stack.extend([Value::Native(&NEXT_ITEM), table.into(), 0.0.into()]);
    Ok(())
}

fn next_item(call: &mut NativeCall) -> VmResult {
    let (table, key) = (call.table(0)?, Value::from(call.integer(1)? + 1));
    let item = call.vm.heap.get(table, &key)?;
    if !item.is_nil() {
        call.vm.stack.extend([key, item]);
    }
    Ok(())
}

fn pairs(call: &mut NativeCall) -> VmResult {
    let table = call.table(0)?;
    call.vm.stack.extend([Value::Native(&NEXT_ENTRY), table.into(), Value::Nil]);
    Ok(())
}

fn next(call: &mut NativeCall) -> VmResult {
    let (table, key) = (call.table(0)?, call.value(1));
    let (table, budget) = call.vm.heap.read(table);
    match table.next(&key, budget)? {
        NextEntry::Entry(key, value) => {
            call.push_result(key).and_then(|()| call.push_result(value))
        }
        NextEntry::End => call.push_result(Value::Nil),
        NextEntry::UnknownKey => call.vm.fail("invalid key to 'next'"),
    }
}

fn rawequal(call: &mut NativeCall) -> VmResult {
    let (left, right) = (call.any(0)?, call.any(1)?);
    call.budget().spend_on_bytes(left.compared_bytes())?;
    call.push_result(left == right)
}

fn rawget(call: &mut NativeCall) -> VmResult {
    let (table, key) = (call.table(0)?, call.any(1)?);
    let value = call.vm.heap.get(table, &key)?;
    call.push_result(value)
}

fn rawset(call: &mut NativeCall) -> VmResult {
    let (table, key, value) = (call.table(0)?, call.any(1)?, call.any(2)?);
    call.vm.raw_assign(table, key, value)?;
    call.push_result(table)
}

fn select(call: &mut NativeCall) -> VmResult {
    if matches!(call.value(0), Value::String(text) if text.starts_with(b"#")) {
        return call.push_result(call.count() - 1);
    }
    let wanted = call.integer(0)?;
    match if wanted < 0 { call.count() as i64 + wanted } else { wanted } {
        first @ 1.. => call.push_arguments(first as usize),
        _ => call.fail_on_argument(0, "index out of range"),
    }
}

fn tonumber(call: &mut NativeCall) -> VmResult {
    let number = match call.integer_or(1, 10)? {
        10 => {
            let value = call.any(0)?;
            call.vm.heap.coerce_to_number(&value)?
        }
        base @ 2..=36 => {
            let text = call.string(0)?;
            call.budget().spend_on_number(&text)?;
            number::parse_in_base(&text, base as u32)
        }
        _ => return call.fail_on_argument(1, "base out of range"),
    };
    call.push_result(number.map_or(Value::Nil, Value::Number))
}

fn tostring(call: &mut NativeCall) -> VmResult {
    let value = call.any(0)?;
    let text = match call.vm.heap.metamethod(&value, "__tostring")? {
        Value::Nil => call.vm.heap.display(&value)?.into(),
        handler => call.vm.call(handler, [value])?,
    };
    call.push_result(text)
}

fn type_name(call: &mut NativeCall) -> VmResult {
    let name = call.any(0)?.type_name();
    call.push_string(name)
}

fn unpack(call: &mut NativeCall) -> VmResult {
    let (table, length) = call.list(0)?;
    let (first, last) = (call.integer_or(1, 1)?, call.integer_or(2, length)?);
    if last - first >= MAX_RESULTS {
        return call.vm.exceed_as_redis("too many results to unpack");
    }
    for index in first..=last {
        let item = call.vm.heap.get(table, &index.into())?;
        call.push_result(item)?;
    }
    Ok(())
}
