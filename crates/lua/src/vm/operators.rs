//! What Lua's operators do, with their coercions and metamethods.

use super::{Vm, VmResult};
use crate::budget::StringBuilder;
use crate::code::{Arithmetic, Comparison};
use crate::library::Library;
use crate::value::{TableId, Value};

pub const READ_ONLY: &str = "Attempt to modify a readonly table";
/// How many tables `__index` or `__newindex` may lead through, as in Lua 5.1.
const MAX_CHAIN: usize = 100;
const MAX_SHOWN_NAME_BYTES: usize = 200;

impl Arithmetic {
    #[inline]
    pub fn apply(self, left: f64, right: f64) -> f64 {
        match self {
            Self::Add => left + right,
            Self::Subtract => left - right,
            Self::Multiply => left * right,
            Self::Divide => left / right,
            Self::Modulo => left - (left / right).floor() * right,
            Self::Power => left.powf(right),
        }
    }

    fn event(self) -> &'static str {
        match self {
            Self::Add => "__add",
            Self::Subtract => "__sub",
            Self::Multiply => "__mul",
            Self::Divide => "__div",
            Self::Modulo => "__mod",
            Self::Power => "__pow",
        }
    }
}

impl Vm<'_> {
    /// `object[key]`.
    pub fn index(&mut self, mut object: Value, key: &Value) -> VmResult<Value> {
        for hop in 0..MAX_CHAIN {
            let table = match object {
                Value::Table(table) => table,
                Value::String(_) => Library::STRING,
                _ => return self.fail_on_operand("index", &object, (hop == 0).then_some(0)),
            };
            let value = self.heap.get(table, key)?;
            if !value.is_nil() {
                return Ok(value);
            }
            if table == Library::GLOBALS {
                return self.fail_on_missing_global(key);
            }
            match self.heap.metamethod(&object, "__index")? {
                Value::Nil => return Ok(Value::Nil),
                handler if handler.is_function() => {
                    return self.call(handler, [object, key.clone()]);
                }
                next => object = next,
            }
        }
        self.fail("loop in gettable")
    }

    #[cold]
    fn fail_on_missing_global<T>(&mut self, name: &Value) -> VmResult<T> {
        let name = self.heap.display(name)?;
        let name = String::from_utf8_lossy(&name[..name.len().min(MAX_SHOWN_NAME_BYTES)]);
        self.fail(format!("Script attempted to access nonexistent global variable '{name}'"))
    }

    /// `object[key] = value`.
    pub(super) fn assign(&mut self, mut object: Value, key: Value, value: Value) -> VmResult {
        for hop in 0..MAX_CHAIN {
            let Value::Table(table) = object else {
                return self.fail_on_operand("index", &object, (hop == 0).then_some(0));
            };
            let handler = self.heap.metamethod(&object, "__newindex")?;
            if handler.is_nil() || !self.heap.get(table, &key)?.is_nil() {
                return self.raw_assign(table, key, value);
            }
            if handler.is_function() {
                return self.call(handler, [object, key, value]).map(drop);
            }
            object = handler;
        }
        self.fail("loop in settable")
    }

    /// `rawset`.
    #[inline]
    pub fn raw_assign(&mut self, table: TableId, key: Value, value: Value) -> VmResult {
        match (self.heap.write(table), &key) {
            (None, _) => self.fail(READ_ONLY),
            (_, Value::Nil) => self.fail("table index is nil"),
            (_, Value::Number(number)) if number.is_nan() => self.fail("table index is NaN"),
            (Some((table, budget)), _) => Ok(table.set(key, value, budget)?),
        }
    }

    /// The metamethod of the left operand, or else that of the right.
    fn either_metamethod(
        &mut self,
        left: &Value,
        right: &Value,
        event: &'static str,
    ) -> VmResult<Value> {
        match self.heap.metamethod(left, event)? {
            Value::Nil => Ok(self.heap.metamethod(right, event)?),
            handler => Ok(handler),
        }
    }

    pub(super) fn arithmetic(
        &mut self,
        operator: Arithmetic,
        left: Value,
        right: Value,
    ) -> VmResult<Value> {
        let numbers = (self.heap.coerce_to_number(&left)?, self.heap.coerce_to_number(&right)?);
        if let (Some(left), Some(right)) = numbers {
            return Ok(operator.apply(left, right).into());
        }
        match self.either_metamethod(&left, &right, operator.event())? {
            Value::Nil if numbers.0.is_none() => {
                self.fail_on_operand("perform arithmetic on", &left, Some(0))
            }
            Value::Nil => self.fail_on_operand("perform arithmetic on", &right, Some(1)),
            handler => self.call(handler, [left, right]),
        }
    }

    pub(super) fn negate(&mut self, value: Value) -> VmResult<Value> {
        if let Some(number) = self.heap.coerce_to_number(&value)? {
            return Ok((-number).into());
        }
        match self.heap.metamethod(&value, "__unm")? {
            Value::Nil => self.fail_on_operand("perform arithmetic on", &value, Some(0)),
            handler => self.call(handler, [value.clone(), value]),
        }
    }

    pub(super) fn length(&mut self, value: Value) -> VmResult<Value> {
        match &value {
            Value::String(text) => Ok(text.len().into()),
            Value::Table(table) => Ok(self.heap.table(*table).length().into()),
            _ => self.fail_on_operand("get length of", &value, Some(0)),
        }
    }

    /// Replaces the top `count` values by their concatenation, working from the right.
    pub(super) fn concatenate(&mut self, count: usize) -> VmResult {
        let first = self.stack.len() - count;
        while self.stack.len() > first + 1 {
            let texts = self.stack[first..].iter().rev().take_while(|it| it.is_text()).count();
            let joined = if texts >= 2 {
                self.join(self.stack.len() - texts)?
            } else {
                let (right, left) = (self.pop(), self.pop());
                let operand = (self.stack.len() - first) as u8;
                match self.either_metamethod(&left, &right, "__concat")? {
                    Value::Nil if left.is_text() => {
                        return self.fail_on_operand("concatenate", &right, Some(operand + 1));
                    }
                    Value::Nil => return self.fail_on_operand("concatenate", &left, Some(operand)),
                    handler => self.call(handler, [left, right])?,
                }
            };
            self.stack.push(joined);
        }
        Ok(())
    }

    /// Pops the strings and numbers from `first` up, and joins them.
    fn join(&mut self, first: usize) -> VmResult<Value> {
        let mut length = 0;
        for piece in &mut self.stack[first..] {
            *piece = self.heap.display(piece)?.into();
            length += piece.compared_bytes();
        }
        let mut joined = StringBuilder::with_capacity(length, &mut self.heap.budget)?;
        for piece in self.stack.drain(first..) {
            joined.append(self.heap.display(&piece)?, &mut self.heap.budget)?;
        }
        Ok(joined.finish().into())
    }

    #[inline]
    pub fn compare(&mut self, comparison: Comparison, left: Value, right: Value) -> VmResult<bool> {
        self.heap.budget.spend_on_bytes(left.compared_bytes().min(right.compared_bytes()))?;
        match comparison {
            Comparison::Equal => self.is_equal(left, right),
            Comparison::NotEqual => self.is_equal(left, right).map(|is_equal| !is_equal),
            Comparison::Less => self.is_before(left, right, false),
            Comparison::LessOrEqual => self.is_before(left, right, true),
            Comparison::Greater => self.is_before(right, left, false),
            Comparison::GreaterOrEqual => self.is_before(right, left, true),
        }
    }

    #[inline]
    fn is_equal(&mut self, left: Value, right: Value) -> VmResult<bool> {
        if left == right {
            return Ok(true);
        }
        Ok(matches!(left, Value::Table(_))
            && self.compare_by_metamethod(&left, &right, "__eq")?.unwrap_or(false))
    }

    #[inline]
    fn is_before(&mut self, left: Value, right: Value, or_equal: bool) -> VmResult<bool> {
        let order = match (&left, &right) {
            (Value::Number(left), Value::Number(right)) => left.partial_cmp(right),
            (Value::String(left), Value::String(right)) => Some(left[..].cmp(right)),
            _ => return self.is_before_by_metamethod(&left, &right, or_equal),
        };
        Ok(order.is_some_and(|order| order.is_lt() || (or_equal && order.is_eq())))
    }

    fn is_before_by_metamethod(
        &mut self,
        left: &Value,
        right: &Value,
        or_equal: bool,
    ) -> VmResult<bool> {
        let event = if or_equal { "__le" } else { "__lt" };
        if let Some(is_before) = self.compare_by_metamethod(left, right, event)? {
            return Ok(is_before);
        }
        if or_equal && let Some(is_after) = self.compare_by_metamethod(right, left, "__lt")? {
            return Ok(!is_after);
        }
        match (left.type_name(), right.type_name()) {
            (left, right) if left == right => {
                self.fail(format!("attempt to compare two {left} values"))
            }
            (left, right) => self.fail(format!("attempt to compare {left} with {right}")),
        }
    }

    /// Lua 5.1 uses a metamethod to compare only if both operands have the same one.
    fn compare_by_metamethod(
        &mut self,
        left: &Value,
        right: &Value,
        event: &'static str,
    ) -> VmResult<Option<bool>> {
        let handler = self.heap.metamethod(left, event)?;
        self.heap.budget.spend_on_bytes(handler.compared_bytes())?;
        if handler.is_nil() || handler != self.heap.metamethod(right, event)? {
            return Ok(None);
        }
        Ok(Some(self.call(handler, [left.clone(), right.clone()])?.is_true()))
    }
}
