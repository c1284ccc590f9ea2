//! The standard library: the global functions, and one module for each table of functions.

mod base;
mod binary_struct;
mod bit;
mod format;
mod json_decode;
mod json_encode;
mod json_settings;
mod math;
mod msgpack;
mod pattern;
mod redis;
mod search;
mod string;
mod table;

use std::cell::Cell;
use std::ops::Range;

pub use math::Lrand48;
use resp::OwnedArgs;

use crate::budget::RunBudget;
use crate::number;
use crate::table::Table;
use crate::value::{LuaString, TableId, Value};
use crate::vm::{Vm, VmResult};

/// The most values that one call of `unpack` or `string.byte` may give, as in Lua 5.1.
const MAX_RESULTS: i64 = 8000;

/// The tables that every script sees. They take a few kilobytes, and never change.
pub struct Library {
    /// The tables of [`MODULES`], the metatable of strings, and the globals.
    pub(crate) tables: Vec<Table>,
    /// An empty buffer for the words of the next command that a script calls.
    spare_words: Cell<OwnedArgs>,
}

/// A table's name, its functions and its other fields.
type Module = (&'static str, &'static [NativeFunction], fn() -> Vec<(&'static str, Value)>);

/// A module's place here is its [`TableId`].
const MODULES: [Module; 8] = [
    ("string", string::FUNCTIONS, Vec::new),
    ("cjson", json_settings::FUNCTIONS, json_settings::constants),
    ("cmsgpack", msgpack::FUNCTIONS, Vec::new),
    ("struct", binary_struct::FUNCTIONS, Vec::new),
    ("table", table::FUNCTIONS, Vec::new),
    ("math", math::FUNCTIONS, math::constants),
    ("bit", bit::FUNCTIONS, Vec::new),
    ("redis", redis::FUNCTIONS, redis::constants),
];

impl Library {
    pub(crate) const STRING: TableId = TableId(0);
    const JSON: TableId = TableId(1);
    pub(crate) const STRING_METATABLE: TableId = TableId(MODULES.len());
    pub(crate) const GLOBALS: TableId = TableId(MODULES.len() + 1);
    /// This and the later tables belong to a run.
    pub(crate) const KEYS: TableId = TableId(MODULES.len() + 2);
    pub(crate) const ARGV: TableId = TableId(MODULES.len() + 3);
}

impl Default for Library {
    fn default() -> Self {
        let table = |functions: &'static [NativeFunction], others: Vec<(&'static str, Value)>| {
            let functions = functions.iter().map(|native| (native.name, Value::Native(native)));
            let fields = functions.chain(others);
            Table::constant(fields.map(|(name, value)| (LuaString::constant(name).into(), value)))
        };
        let mut globals = vec![
            ("_VERSION", LuaString::constant("Lua 5.1").into()),
            ("_G", Self::GLOBALS.into()),
            ("KEYS", Self::KEYS.into()),
            ("ARGV", Self::ARGV.into()),
        ];
        globals.extend((0..).zip(MODULES).map(|(id, (name, ..))| (name, TableId(id).into())));
        let modules = MODULES.map(|(_, functions, constants)| table(functions, constants()));
        let string_metatable = table(&[], vec![("__index", Self::STRING.into())]);
        let globals = table(base::FUNCTIONS, globals);
        let tables = modules.into_iter().chain([string_metatable, globals]).collect();
        Self { tables, spare_words: Cell::default() }
    }
}

/// A function written in Rust. The caller has paid for the call and the arguments, and the function
/// must pay for any further work.
pub struct NativeFunction {
    pub name: &'static str,
    pub run: fn(&mut NativeCall<'_, '_>) -> VmResult,
}

const fn native(
    name: &'static str,
    run: fn(&mut NativeCall<'_, '_>) -> VmResult,
) -> NativeFunction {
    NativeFunction { name, run }
}

impl PartialEq for NativeFunction {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

/// One call of a [`NativeFunction`]. Arguments are counted from zero, and results are pushed above them.
pub struct NativeCall<'v, 'a> {
    pub vm: &'v mut Vm<'a>,
    pub arguments: Range<usize>,
    pub name: &'static str,
    /// The table that the function was bound to, if it was. No script can reach it.
    pub state: Option<TableId>,
}

impl<'a> NativeCall<'_, 'a> {
    fn budget(&mut self) -> &mut RunBudget<'a> {
        &mut self.vm.heap.budget
    }

    fn count(&self) -> usize {
        self.arguments.len()
    }

    /// An argument, or `nil` if there are too few.
    fn value(&self, index: usize) -> Value {
        self.vm.stack[self.arguments.clone()].get(index).cloned().unwrap_or_default()
    }

    /// An argument of any type, which must have been given.
    fn any(&mut self, index: usize) -> VmResult<Value> {
        if index < self.count() {
            Ok(self.value(index))
        } else {
            self.fail_on_argument(index, "value expected")
        }
    }

    fn string(&mut self, index: usize) -> VmResult<LuaString> {
        let text = self.vm.heap.coerce_to_string(&self.value(index))?;
        text.map_or_else(|| self.fail_on_argument_type(index, "string"), Ok)
    }

    fn number(&mut self, index: usize) -> VmResult<f64> {
        let number = self.vm.heap.coerce_to_number(&self.value(index))?;
        number.map_or_else(|| self.fail_on_argument_type(index, "number"), Ok)
    }

    /// An argument that is an index or a count. It is clamped to 32 bits, so that sums of a few
    /// cannot overflow.
    fn integer(&mut self, index: usize) -> VmResult<i64> {
        Ok(number::truncate(self.number(index)?).clamp(i32::MIN.into(), i32::MAX.into()))
    }

    fn integer_or(&mut self, index: usize, default: i64) -> VmResult<i64> {
        if self.value(index).is_nil() { Ok(default) } else { self.integer(index) }
    }

    fn table(&mut self, index: usize) -> VmResult<TableId> {
        match self.value(index) {
            Value::Table(table) => Ok(table),
            _ => self.fail_on_argument_type(index, "table"),
        }
    }

    /// A table, and its length.
    fn list(&mut self, index: usize) -> VmResult<(TableId, i64)> {
        let table = self.table(index)?;
        Ok((table, self.vm.heap.table(table).length() as i64))
    }

    fn function(&mut self, index: usize) -> VmResult<Value> {
        let value = self.value(index);
        if value.is_function() { Ok(value) } else { self.fail_on_argument_type(index, "function") }
    }

    fn fail_on_argument<T>(&mut self, index: usize, reason: &str) -> VmResult<T> {
        self.vm.fail(format!("bad argument #{} to '{}' ({reason})", index + 1, self.name))
    }

    fn fail_on_argument_type<T>(&mut self, index: usize, wanted: &str) -> VmResult<T> {
        let given = if index < self.count() { self.value(index).type_name() } else { "no value" };
        self.fail_on_argument(index, &format!("{wanted} expected, got {given}"))
    }

    fn push_result(&mut self, value: impl Into<Value>) -> VmResult {
        self.vm.stack.push(value.into());
        Ok(self.budget().spend(1)?)
    }

    fn push_string(&mut self, bytes: impl AsRef<[u8]>) -> VmResult {
        let text = self.budget().string(bytes)?;
        self.push_result(text)
    }

    /// Returns the arguments from `first` on as results.
    fn push_arguments(&mut self, first: usize) -> VmResult {
        (first..self.count()).try_for_each(|index| self.push_result(self.value(index)))
    }
}
