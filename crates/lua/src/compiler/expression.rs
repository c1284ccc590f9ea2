//! Compiles expressions, by precedence climbing.

use super::lexer::Token;
use super::{CompileResult, Compiler};
use crate::code::{
    Arithmetic, Comparison, ConstantId, Instruction, ResultCount, StackSlot, UpvalueSource,
    Variable, VariableKind,
};
use crate::value::Value;

/// A constructor moves its items into the table after this many, so as not to fill the stack.
const ITEMS_PER_BATCH: StackSlot = 32;
const UNARY_PRIORITY: u8 = 8;

/// An *open* expression: its last instruction has not been chosen yet, since it may turn out to be
/// the target of an assignment, or the last in a list, where it gives all its values.
#[derive(Clone, Copy)]
pub enum Expression {
    /// The value is on the stack. Errors name it by this variable, if any.
    Value(Option<Variable>),
    /// The last instruction is a call, which so far leaves one result.
    Call,
    /// The last instruction is `...`, which so far leaves one value.
    Vararg,
    Local(StackSlot, ConstantId),
    Upvalue(u8, ConstantId),
    Global(ConstantId),
    /// The table is on the stack.
    Field {
        table: Option<Variable>,
        name: ConstantId,
    },
    /// The table and the key are on the stack.
    Index {
        table: Option<Variable>,
        key: Option<Variable>,
    },
}

#[derive(Clone, Copy)]
enum Operator {
    Or,
    And,
    Compare(Comparison),
    Concatenate,
    Arithmetic(Arithmetic),
}

/// A binary operator, with how tightly it binds on its left and on its right.
fn binary_operator(token: &Token<'_>) -> Option<(Operator, u8, u8)> {
    let Token::Symbol(symbol) = *token else { return None };
    Some(match symbol {
        "or" => (Operator::Or, 1, 1),
        "and" => (Operator::And, 2, 2),
        "==" => (Operator::Compare(Comparison::Equal), 3, 3),
        "~=" => (Operator::Compare(Comparison::NotEqual), 3, 3),
        "<" => (Operator::Compare(Comparison::Less), 3, 3),
        "<=" => (Operator::Compare(Comparison::LessOrEqual), 3, 3),
        ">" => (Operator::Compare(Comparison::Greater), 3, 3),
        ">=" => (Operator::Compare(Comparison::GreaterOrEqual), 3, 3),
        ".." => (Operator::Concatenate, 5, 5),
        "+" => (Operator::Arithmetic(Arithmetic::Add), 6, 6),
        "-" => (Operator::Arithmetic(Arithmetic::Subtract), 6, 6),
        "*" => (Operator::Arithmetic(Arithmetic::Multiply), 7, 7),
        "/" => (Operator::Arithmetic(Arithmetic::Divide), 7, 7),
        "%" => (Operator::Arithmetic(Arithmetic::Modulo), 7, 7),
        "^" => (Operator::Arithmetic(Arithmetic::Power), 10, 9),
        _ => return None,
    })
}

impl Compiler<'_> {
    /// Compiles an expression, and leaves its one value on the stack.
    pub(super) fn value(&mut self) -> CompileResult {
        self.operand(0).map(drop)
    }

    /// Compiles a list of expressions. The last is left open, and the others are on the stack.
    pub(super) fn expression_list(&mut self) -> CompileResult<Expression> {
        let mut last = self.expression(0)?;
        while self.accept(",")? {
            self.push(last)?;
            last = self.expression(0)?;
        }
        Ok(last)
    }

    /// Leaves the first value of an expression on the stack, and returns the variable that errors
    /// should name.
    pub(super) fn push(&mut self, expression: Expression) -> CompileResult<Option<Variable>> {
        let named = |kind, name| Some(Variable { kind, name });
        let (instruction, table, variable) = match expression {
            Expression::Value(variable) => return Ok(variable),
            Expression::Call | Expression::Vararg => return Ok(None),
            Expression::Local(slot, name) => {
                (Instruction::GetLocal(slot), None, named(VariableKind::Local, name))
            }
            Expression::Upvalue(index, name) => {
                (Instruction::GetUpvalue(index), None, named(VariableKind::Upvalue, name))
            }
            Expression::Global(name) => {
                (Instruction::GetGlobal(name), None, named(VariableKind::Global, name))
            }
            Expression::Field { table, name } => {
                (Instruction::GetField(name), table, named(VariableKind::Field, name))
            }
            Expression::Index { table, .. } => {
                let unknown = self.string_constant(b"?");
                (Instruction::GetIndex, table, named(VariableKind::Field, unknown))
            }
        };
        self.emit_with_names(instruction, &[table])?;
        Ok(variable)
    }

    /// Leaves all the values of an expression on the stack. Returns whether their number is
    /// unknown, in which case the next instruction must consume them.
    pub(super) fn push_all(&mut self, expression: Expression) -> CompileResult<bool> {
        if !matches!(expression, Expression::Call | Expression::Vararg) {
            return self.push(expression).map(|_| false);
        }
        match self.last_instruction() {
            Instruction::Call(_, results) | Instruction::Vararg(results) => {
                *results = ResultCount::All
            }
            _ => unreachable!("the expression is still open"),
        }
        Ok(true)
    }

    fn operand(&mut self, priority: u8) -> CompileResult<Option<Variable>> {
        let expression = self.expression(priority)?;
        self.push(expression)
    }

    /// Compiles an instruction's second operand. Its `first` is on top of the stack.
    fn operand_after(
        &mut self,
        first: Option<Variable>,
        priority: u8,
    ) -> CompileResult<Option<Variable>> {
        let (copy, calls) = (self.current.height - 1, self.current.calls);
        let second = self.operand(priority)?;
        if let Some(local) = self.local_slot(first)?.filter(|_| self.current.calls > calls) {
            self.copy_again(local, copy)?;
        }
        Ok(second)
    }

    /// The slot of an operand that is nothing but a local.
    pub(super) fn local_slot(
        &mut self,
        operand: Option<Variable>,
    ) -> CompileResult<Option<StackSlot>> {
        let Some(Variable { kind: VariableKind::Local, name }) = operand else { return Ok(None) };
        Ok(match self.resolve(name)? {
            Some(UpvalueSource::Local(slot)) => Some(slot),
            _ => None,
        })
    }

    /// Brings the `copy` of a local up to date, after a call that may have changed the local. Redis's Lua makes no
    /// copy of such an operand, so `n + f()` adds to what `f` has left in `n`.
    pub(super) fn copy_again(&mut self, local: StackSlot, copy: StackSlot) -> CompileResult {
        self.emit(Instruction::GetLocal(local))?;
        self.emit(Instruction::SetLocal(copy)).map(drop)
    }

    /// Compiles as far as the first operator that binds no more tightly than `priority`.
    fn expression(&mut self, priority: u8) -> CompileResult<Expression> {
        self.nested(|this| {
            let mut left = this.unary_expression()?;
            while let Some((operator, _, right_priority)) =
                binary_operator(&this.token).filter(|(_, left, _)| *left > priority)
            {
                let left_name = this.push(left)?;
                this.advance()?;
                this.finish_binary(operator, left_name, right_priority)?;
                left = Expression::Value(None);
            }
            Ok(left)
        })
    }

    fn finish_binary(
        &mut self,
        operator: Operator,
        left: Option<Variable>,
        priority: u8,
    ) -> CompileResult {
        match operator {
            Operator::Or | Operator::And => {
                let is_or = matches!(operator, Operator::Or);
                let jump =
                    self.emit(if is_or { Instruction::Or(0) } else { Instruction::And(0) })?;
                self.operand(priority)?;
                self.patch_jump(jump);
                Ok(())
            }
            Operator::Compare(comparison) => {
                self.operand_after(left, priority)?;
                self.emit(Instruction::Compare(comparison)).map(drop)
            }
            Operator::Arithmetic(arithmetic) => {
                let right = self.operand_after(left, priority)?;
                self.emit_with_names(Instruction::Arithmetic(arithmetic), &[left, right])
            }
            // A whole chain is one instruction, so that its start is not copied again and again.
            Operator::Concatenate => {
                let mut names = vec![left, self.operand(priority)?];
                while self.accept("..")? {
                    names.push(self.operand(priority)?);
                }
                self.emit_with_names(Instruction::Concatenate(names.len() as u8), &names)
            }
        }
    }

    fn unary_expression(&mut self) -> CompileResult<Expression> {
        let instruction = match self.token {
            Token::Symbol("not") => Instruction::Not,
            Token::Symbol("-") => Instruction::Negate,
            Token::Symbol("#") => Instruction::Length,
            _ => return self.simple_expression(),
        };
        self.advance()?;
        let name = self.operand(UNARY_PRIORITY)?;
        self.emit_with_names(instruction, &[name])?;
        Ok(Expression::Value(None))
    }

    fn simple_expression(&mut self) -> CompileResult<Expression> {
        let instruction = match &mut self.token {
            Token::Symbol("nil") => Instruction::Nil,
            Token::Symbol("true") => Instruction::Boolean(true),
            Token::Symbol("false") => Instruction::Boolean(false),
            &mut Token::Number(number) => Instruction::Constant(self.add_constant(number.into())),
            Token::String(bytes) => {
                let bytes = std::mem::take(bytes);
                Instruction::Constant(self.string_constant(&bytes))
            }
            Token::Symbol("...") if !self.current.function.is_vararg => {
                return self.fail("cannot use '...' outside a vararg function");
            }
            Token::Symbol("...") => {
                self.advance()?;
                return self
                    .emit(Instruction::Vararg(ResultCount::One))
                    .map(|_| Expression::Vararg);
            }
            Token::Symbol("{") => return self.constructor().map(|()| Expression::Value(None)),
            Token::Symbol("function") => {
                self.advance()?;
                return self.function_body(false).map(|()| Expression::Value(None));
            }
            _ => return self.suffixed_expression(),
        };
        self.advance()?;
        self.emit(instruction).map(|_| Expression::Value(None))
    }

    pub(super) fn variable(&mut self) -> CompileResult<Expression> {
        let name = self.name()?;
        Ok(match self.resolve(name)? {
            Some(UpvalueSource::Local(slot)) => Expression::Local(slot, name),
            Some(UpvalueSource::Upvalue(index)) => Expression::Upvalue(index, name),
            None => Expression::Global(name),
        })
    }

    /// Compiles `.name` after an expression.
    pub(super) fn field(&mut self, table: Expression) -> CompileResult<Expression> {
        let table = self.push(table)?;
        self.advance()?;
        Ok(Expression::Field { table, name: self.name()? })
    }

    /// A name or a parenthesis, followed by any fields, indexes and calls.
    pub(super) fn suffixed_expression(&mut self) -> CompileResult<Expression> {
        let mut expression = match self.token {
            Token::Name(_) => self.variable()?,
            Token::Symbol("(") => {
                let line = self.lexer.line;
                self.advance()?;
                let name = self.operand(0)?;
                self.expect_closing(")", "(", line)?;
                Expression::Value(name)
            }
            _ => return self.fail("unexpected symbol"),
        };
        loop {
            expression = match self.token {
                Token::Symbol(".") => self.field(expression)?,
                Token::Symbol("[") => {
                    let table = self.push(expression)?;
                    self.index(table)?
                }
                Token::Symbol(":") => {
                    let object = self.push(expression)?;
                    self.advance()?;
                    let name = self.name()?;
                    self.emit_with_names(Instruction::GetMethod(name), &[object])?;
                    let method = Variable { kind: VariableKind::Method, name };
                    self.call(self.current.height - 2, Some(method))?
                }
                Token::Symbol("(" | "{") | Token::String(_) => {
                    let function = self.push(expression)?;
                    self.call(self.current.height - 1, function)?
                }
                _ => return Ok(expression),
            };
        }
    }

    /// Compiles `[key]` after a table. A key that is a plain string names a field, as `.key` does.
    fn index(&mut self, table: Option<Variable>) -> CompileResult<Expression> {
        let start = self.next_address() as usize;
        let key = self.bracketed_key(table)?;
        let function = &mut self.current.function;
        match function.instructions[start..] {
            [Instruction::Constant(name)]
                if matches!(self.constants[name as usize], Value::String(_)) =>
            {
                function.instructions.pop();
                function.lines.pop();
                self.current.height -= 1;
                Ok(Expression::Field { table, name })
            }
            _ => Ok(Expression::Index { table, key }),
        }
    }

    fn bracketed_key(&mut self, table: Option<Variable>) -> CompileResult<Option<Variable>> {
        self.expect("[")?;
        let key = self.operand_after(table, 0)?;
        self.expect("]").map(|()| key)
    }

    /// Compiles the arguments of the function in `slot`, and the call.
    fn call(&mut self, slot: StackSlot, function: Option<Variable>) -> CompileResult<Expression> {
        let line = self.lexer.line;
        match self.token {
            Token::Symbol("(") if line != self.previous_line => {
                return self.fail("ambiguous syntax (function call x new statement)");
            }
            Token::Symbol("(") => {
                self.advance()?;
                if !self.is_at(")") {
                    let last = self.expression_list()?;
                    self.push_all(last)?;
                }
                self.expect_closing(")", "(", line)?;
            }
            Token::Symbol("{") | Token::String(_) => drop(self.nested(Self::simple_expression)?),
            _ => return self.fail("function arguments expected"),
        }
        // A call of several lines is reported on its first.
        let last_line = std::mem::replace(&mut self.previous_line, line);
        self.emit_with_names(Instruction::Call(slot, ResultCount::One), &[function])?;
        self.previous_line = last_line;
        self.current.calls += 1;
        Ok(Expression::Call)
    }

    fn constructor(&mut self) -> CompileResult {
        let (line, table) = (self.lexer.line, self.current.height);
        self.advance()?;
        self.emit(Instruction::NewTable)?;
        let mut added_items = 0;
        while !self.is_at("}") {
            let item = self.constructor_field(table)?;
            let has_separator = self.accept(",")? || self.accept(";")?;
            match item {
                Some(item) if self.is_at("}") => drop(self.push_all(item)?),
                Some(item) => drop(self.push(item)?),
                None => {}
            }
            let waiting_items = self.current.height - table - 1;
            if waiting_items == ITEMS_PER_BATCH || (waiting_items > 0 && self.is_at("}")) {
                self.emit(Instruction::AddItems(table, added_items))?;
                added_items += u32::from(waiting_items);
            }
            if !has_separator {
                break;
            }
        }
        self.expect_closing("}", "{", line)
    }

    /// Compiles a field that has a key, or returns an item that has none.
    fn constructor_field(&mut self, table: StackSlot) -> CompileResult<Option<Expression>> {
        let key = match self.token {
            Token::Symbol("[") => self.bracketed_key(None)?,
            Token::Name(_) if self.lexer.clone().next_token()? == Token::Symbol("=") => {
                let name = self.name()?;
                self.emit(Instruction::Constant(name))?;
                None
            }
            _ => return self.expression(0).map(Some),
        };
        self.expect("=")?;
        self.operand_after(key, 0)?;
        self.emit(Instruction::AddEntry(table)).map(|_| None)
    }

    /// Compiles a function from its parameters to its `end`, and leaves a closure on the stack.
    pub(super) fn function_body(&mut self, has_self: bool) -> CompileResult {
        let line = self.lexer.line;
        self.enclosing.push(std::mem::take(&mut self.current));
        if has_self {
            let name = self.string_constant(b"self");
            self.declare_local(name)?;
        }
        self.expect("(")?;
        if !self.is_at(")") {
            self.parameters()?;
        }
        self.expect(")")?;
        self.current.height = self.current.locals.len() as StackSlot;
        self.current.function.parameters = self.current.height;
        self.statements()?;
        self.expect_closing("end", "function", line)?;
        let function = self.finish_function();
        self.emit(Instruction::Closure(function)).map(drop)
    }

    fn parameters(&mut self) -> CompileResult {
        loop {
            if self.accept("...")? {
                self.current.function.is_vararg = true;
                return Ok(());
            }
            if !matches!(self.token, Token::Name(_)) {
                return self.fail("<name> or '...' expected");
            }
            let name = self.name()?;
            self.declare_local(name)?;
            if !self.accept(",")? {
                return Ok(());
            }
        }
    }
}
