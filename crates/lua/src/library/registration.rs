//! `redis.register_function`, by which the body of a library says what functions it has.

use super::NativeCall;
use crate::budget::StopReason;
use crate::heap::TableHeap;
use crate::value::{LuaString, TableId, Value};
use crate::vm::VmResult;

/// A run's registry is a list with these values for each function in turn.
const FIELDS: [&str; 4] = ["function_name", "callback", "description", "flags"];
const MAX_FLAGS: usize = 32;

/// What a library has said of one of its functions.
pub struct RegisteredFunction {
    /// Its name.
    pub name: Vec<u8>,
    /// Its description.
    pub description: Option<Vec<u8>>,
    /// Its flags.
    pub flags: Vec<Vec<u8>>,
}

pub fn register_function(call: &mut NativeCall) -> VmResult {
    let Some(registry) = call.vm.registry else {
        return call.vm.fail("redis.register_function can only be called on FUNCTION LOAD command");
    };
    let values = match (call.count(), call.value(0)) {
        (2, name) => [name, call.value(1), Value::Nil, Value::Nil],
        (1, Value::Table(named)) => {
            let values = FIELDS.map(|field| call.vm.heap.table(named).field(field).clone());
            let (mut position, known) = (0, values.iter().filter(|it| !it.is_nil()).count());
            for _ in 0..known {
                call.vm.heap.advance(named, &mut position)?;
            }
            if call.vm.heap.advance(named, &mut position)?.is_some() {
                return call.vm.fail("unknown argument given to redis.register_function");
            }
            values
        }
        _ => {
            return call.vm.fail("redis.register_function takes a name and a function, or a table");
        }
    };
    let fault = match &values {
        [name, ..] if !matches!(name, Value::String(_)) => "function_name must be a string",
        [_, callback, ..] if !callback.is_function() => "callback must be a function",
        [_, _, Value::Nil | Value::String(_), Value::Nil | Value::Table(_)] => "",
        _ => "description must be a string, and its flags a table",
    };
    if !fault.is_empty() {
        return call.vm.fail(format!("redis.register_function's {fault}"));
    }
    let (list, budget) = call.vm.heap.write(registry).expect("the registry belongs to the run");
    for value in values {
        // A list cannot hold `nil`.
        list.push(if value.is_nil() { false.into() } else { value }, budget)?;
    }
    Ok(())
}

/// The function that was registered at `index`, counted from 0.
pub fn callback(heap: &TableHeap<'_>, registry: TableId, index: usize) -> Value {
    heap.table(registry).item(FIELDS.len() * index + 1).clone()
}

/// Copies what has been registered. The copies count towards the run's memory.
pub fn list(
    heap: &mut TableHeap<'_>,
    registry: TableId,
) -> Result<Vec<RegisteredFunction>, StopReason> {
    let mut reservations = Vec::new();
    let mut copy = |heap: &mut TableHeap<'_>, text: LuaString| {
        reservations.push(heap.budget.reserve(text.len())?);
        heap.budget.spend_on_bytes(text.len()).map(|()| text.to_vec())
    };
    let mut functions = Vec::new();
    for first in (0..heap.table(registry).length()).step_by(FIELDS.len()) {
        let [name, _, description, flags] =
            std::array::from_fn(|field| heap.table(registry).item(first + field).clone());
        let name = heap.display(&name)?;
        let mut function =
            RegisteredFunction { name: copy(heap, name)?, description: None, flags: Vec::new() };
        if let Value::String(text) = description {
            function.description = Some(copy(heap, text)?);
        }
        if let Value::Table(flags) = flags {
            for index in 0..heap.table(flags).length().min(MAX_FLAGS) {
                let flag = heap.display(&heap.table(flags).item(index).clone())?;
                function.flags.push(copy(heap, flag)?);
            }
        }
        heap.budget.spend(64)?;
        functions.push(function);
    }
    Ok(functions)
}
