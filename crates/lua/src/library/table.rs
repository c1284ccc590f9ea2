//! `table`. Like those of Lua 5.1, these functions ignore metamethods.

use super::{NativeCall, NativeFunction, native};
use crate::budget::StringBuilder;
use crate::code::Comparison;
use crate::table::Table;
use crate::value::{LuaString, TableId, Value};
use crate::vm::{Vm, VmResult};

pub const FUNCTIONS: &[NativeFunction] = &[
    native("concat", concat),
    native("foreach", foreach),
    native("foreachi", foreachi),
    native("getn", |call| call.list(0).and_then(|(_, length)| call.push_result(length))),
    native("insert", insert),
    native("maxn", maxn),
    native("remove", remove),
    native("sort", sort),
];

fn item(vm: &mut Vm, table: TableId, index: i64) -> VmResult<Value> {
    vm.heap.budget.spend(2)?;
    Ok(vm.heap.get(table, &index.into())?)
}

fn move_item(vm: &mut Vm, table: TableId, from: i64, to: i64) -> VmResult {
    let moved = item(vm, table, from)?;
    vm.raw_assign(table, to.into(), moved)
}

fn concat(call: &mut NativeCall) -> VmResult {
    let (table, length) = call.list(0)?;
    let separator = if call.value(1).is_nil() { LuaString::constant("") } else { call.string(1)? };
    let (first, last) = (call.integer_or(2, 1)?, call.integer_or(3, length)?);
    let mut joined = StringBuilder::new(call.budget())?;
    for index in first..=last {
        let value = item(call.vm, table, index)?;
        let Some(text) = call.vm.heap.coerce_to_string(&value)? else {
            let kind = value.type_name();
            return call
                .vm
                .fail(format!("invalid value ({kind}) at index {index} in table for 'concat'"));
        };
        joined.append(text, call.budget())?;
        if index < last {
            joined.append(&separator, call.budget())?;
        }
    }
    call.push_result(joined.finish())
}

fn foreach(call: &mut NativeCall) -> VmResult {
    let (table, visit, mut position) = (call.table(0)?, call.function(1)?, 0);
    while let Some((key, value)) = call.vm.heap.advance(table, &mut position)? {
        let result = call.vm.call(visit.clone(), [key, value])?;
        if !result.is_nil() {
            return call.push_result(result);
        }
    }
    Ok(())
}

fn foreachi(call: &mut NativeCall) -> VmResult {
    let ((table, length), visit) = (call.list(0)?, call.function(1)?);
    for index in 1..=length {
        let value = item(call.vm, table, index)?;
        let result = call.vm.call(visit.clone(), [index.into(), value])?;
        if !result.is_nil() {
            return call.push_result(result);
        }
    }
    Ok(())
}

fn insert(call: &mut NativeCall) -> VmResult {
    let (table, length) = call.list(0)?;
    let position = match call.count() {
        2 => length + 1,
        3 => call.integer(1)?,
        _ => return call.vm.fail("wrong number of arguments to 'insert'"),
    };
    // Lua 5.1 takes any position, but a negative one can only be a mistake.
    if position < 0 {
        return call.fail_on_argument(1, "index out of range");
    }
    for index in (position..=length).rev() {
        move_item(call.vm, table, index, index + 1)?;
    }
    call.vm.raw_assign(table, position.into(), call.value(call.count() - 1))
}

fn remove(call: &mut NativeCall) -> VmResult {
    let (table, length) = call.list(0)?;
    let position = call.integer_or(1, length)?;
    if !(1..=length).contains(&position) {
        return Ok(());
    }
    let removed = item(call.vm, table, position)?;
    for index in position..length {
        move_item(call.vm, table, index + 1, index)?;
    }
    call.vm.raw_assign(table, length.into(), Value::Nil)?;
    call.push_result(removed)
}

fn maxn(call: &mut NativeCall) -> VmResult {
    let (table, mut position, mut highest) = (call.table(0)?, 0, 0.0);
    while let Some((key, _)) = call.vm.heap.advance(table, &mut position)? {
        if let Value::Number(key) = key {
            highest = key.max(highest);
        }
    }
    call.push_result(highest)
}

/// A merge sort of a copy. It ends after n log n comparisons, whatever the comparison answers or
/// does to the table.
fn sort(call: &mut NativeCall) -> VmResult {
    let (table, length) = call.list(0)?;
    let comparison = if call.value(1).is_nil() { None } else { Some(call.function(1)?) };
    let (vm, length) = (&mut *call.vm, length as usize);
    let _copies = vm.heap.budget.reserve(2 * length * size_of::<Value>())?;
    let mut items = Vec::with_capacity(length);
    for index in 1..=length {
        items.push(item(vm, table, index as i64)?);
    }
    // The comparison may empty the table, and the collector must still find its items.
    let (height, mut kept) = (vm.stack.len(), Table::default());
    for item in items.iter().filter(|it| matches!(it, Value::Table(_) | Value::Closure(_))) {
        kept.push(item.clone(), &mut vm.heap.budget)?;
    }
    let kept = vm.heap.add_table(kept)?;
    vm.stack.push(kept.into());
    let mut is_before = |left: &Value, right: &Value| match &comparison {
        Some(function) => Ok(vm.call(function.clone(), [left.clone(), right.clone()])?.is_true()),
        None => {
            vm.heap.budget.spend(2)?;
            vm.compare(Comparison::Less, left.clone(), right.clone())
        }
    };
    let (mut merged, mut run_length) = (Vec::with_capacity(length), 1);
    while run_length < length {
        for runs in items.chunks(2 * run_length) {
            let (mut left, mut right) = runs.split_at(run_length.min(runs.len()));
            while let ([first, ..], [second, ..]) = (left, right) {
                let side = if is_before(second, first)? { &mut right } else { &mut left };
                merged.extend(side.split_off_first().cloned());
            }
            merged.extend(left.iter().chain(right).cloned());
        }
        std::mem::swap(&mut items, &mut merged);
        merged.clear();
        run_length *= 2;
    }
    vm.stack.truncate(height);
    (1_i64..).zip(items).try_for_each(|(index, value)| vm.raw_assign(table, index.into(), value))
}
