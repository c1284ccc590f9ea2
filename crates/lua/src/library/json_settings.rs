//! The `cjson` table, and the functions that change how it encodes and decodes.
//!
//! In Redis a setting stays changed for every later script, of any client. Here it lasts for one run.

use super::{Library, NativeCall, NativeFunction, json_decode, json_encode, native};
use crate::table::Table;
use crate::value::{LuaString, TableId, Value};
use crate::vm::VmResult;

pub const FUNCTIONS: &[NativeFunction] = &[
    native("decode", json_decode::decode),
    native("encode", json_encode::encode),
    native("new", new),
    native("decode_invalid_numbers", |call| configure(call, &[JsonSetting::DecodeInvalidNumbers])),
    native("decode_max_depth", |call| configure(call, &[JsonSetting::DecodeMaxDepth])),
    native("encode_invalid_numbers", |call| configure(call, &[JsonSetting::EncodeInvalidNumbers])),
    native("encode_keep_buffer", |call| configure(call, &[JsonSetting::KeepBuffer])),
    native("encode_max_depth", |call| configure(call, &[JsonSetting::EncodeMaxDepth])),
    native("encode_number_precision", |call| configure(call, &[JsonSetting::Precision])),
    native("encode_sparse_array", |call| {
        configure(
            call,
            &[JsonSetting::ConvertSparse, JsonSetting::SparseRatio, JsonSetting::SparseSafe],
        )
    }),
];

/// The values of a setting that is a choice.
pub const OFF: usize = 0;
pub const ON: usize = 1;
const CHOICE_NAMES: [&str; 3] = ["off", "on", "null"];

#[derive(Clone, Copy)]
pub enum JsonSetting {
    DecodeInvalidNumbers,
    DecodeMaxDepth,
    EncodeInvalidNumbers,
    EncodeMaxDepth,
    /// This has no effect, since no buffer outlives a run.
    KeepBuffer,
    Precision,
    /// Whether an array that is too sparse becomes an object, rather than an error.
    ConvertSparse,
    /// An array is too sparse if its highest index is over this many times its items, unless this is 0,
    SparseRatio,
    /// and also over this.
    SparseSafe,
}

enum Allowed {
    /// The first so many of [`CHOICE_NAMES`].
    Choices(usize),
    Between(i64, i64),
}

impl JsonSetting {
    fn allowed_and_default(self) -> (Allowed, usize) {
        let at_least = |least| Allowed::Between(least, i32::MAX.into());
        match self {
            Self::DecodeInvalidNumbers | Self::KeepBuffer => (Allowed::Choices(2), ON),
            Self::DecodeMaxDepth | Self::EncodeMaxDepth => (at_least(1), 1000),
            Self::EncodeInvalidNumbers => (Allowed::Choices(3), OFF),
            Self::Precision => (Allowed::Between(1, 14), 14),
            Self::ConvertSparse => (Allowed::Choices(2), OFF),
            Self::SparseRatio => (at_least(0), 2),
            Self::SparseSafe => (at_least(0), 10),
        }
    }

    /// The setting's value for the function that is being called.
    pub fn get(self, call: &NativeCall) -> usize {
        let changed = call.state.or(call.vm.json_settings);
        match changed.map(|table| call.vm.heap.table(table).item(self as usize)) {
            Some(Value::Number(value)) => *value as usize,
            _ => self.allowed_and_default().1,
        }
    }

    fn set(self, call: &mut NativeCall, value: usize) -> VmResult {
        let table = match call.state.or(call.vm.json_settings) {
            Some(table) => table,
            None => new_settings(call).inspect(|table| call.vm.json_settings = Some(*table))?,
        };
        call.vm.raw_assign(table, (self as usize + 1).into(), value.into())
    }
}

/// A table with a slot for each setting, which is `nil` until the setting is changed.
fn new_settings(call: &mut NativeCall) -> VmResult<TableId> {
    let mut table = Table::default();
    for _ in 0..=JsonSetting::SparseSafe as usize {
        table.push(Value::Nil, call.budget())?;
    }
    Ok(call.vm.heap.add_table(table)?)
}

pub fn constants() -> Vec<(&'static str, Value)> {
    let text = |text| LuaString::constant(text).into();
    vec![("null", Value::Null), ("_NAME", text("cjson")), ("_VERSION", text("2.1.0"))]
}

/// Another `cjson` table, with settings of its own.
fn new(call: &mut NativeCall) -> VmResult {
    let (settings, module) = (new_settings(call)?, call.vm.heap.add_table(Table::default())?);
    let mut position = 0;
    while let Some((name, value)) = call.vm.heap.advance(Library::JSON, &mut position)? {
        let value = match value {
            Value::Native(function) => call.vm.bind(function, settings)?,
            constant => constant,
        };
        call.vm.raw_assign(module, name, value)?;
    }
    call.push_result(module)
}

/// Changes each setting whose argument is given, and returns them all.
fn configure(call: &mut NativeCall, settings: &[JsonSetting]) -> VmResult {
    if call.count() > settings.len() {
        return call.fail_on_argument(settings.len(), "found too many arguments");
    }
    for (index, setting) in settings.iter().enumerate() {
        let (allowed, _) = setting.allowed_and_default();
        if !call.value(index).is_nil() {
            let value = parse(call, index, &allowed)?;
            setting.set(call, value)?;
        }
        match (allowed, setting.get(call)) {
            (Allowed::Between(..), value) => call.push_result(value),
            (Allowed::Choices(_), choice @ (OFF | ON)) => call.push_result(choice == ON),
            (Allowed::Choices(_), choice) => call.push_string(CHOICE_NAMES[choice]),
        }?;
    }
    Ok(())
}

fn parse(call: &mut NativeCall, index: usize, allowed: &Allowed) -> VmResult<usize> {
    match (allowed, call.value(index)) {
        (Allowed::Choices(_), Value::Boolean(truth)) => Ok(truth.into()),
        (&Allowed::Choices(count), _) => {
            let name = call.string(index)?;
            let choice = CHOICE_NAMES[..count].iter().position(|it| *it.as_bytes() == *name);
            let name = String::from_utf8_lossy(&name[..name.len().min(64)]);
            choice.map_or_else(
                || call.fail_on_argument(index, &format!("invalid option '{name}'")),
                Ok,
            )
        }
        (&Allowed::Between(least, most), _) => match call.integer(index)? {
            value if (least..=most).contains(&value) => Ok(value as usize),
            _ => call.fail_on_argument(0, &format!("expected integer between {least} and {most}")),
        },
    }
}
