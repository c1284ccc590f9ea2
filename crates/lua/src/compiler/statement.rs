//! Compiles statements.

use super::expression::Expression;
use super::lexer::Token;
use super::{CompileResult, Compiler, HIDDEN, MAX_HEIGHT};
use crate::code::{ConstantId, Instruction, InstructionIndex, ResultCount, StackSlot, Variable};

/// The instruction that stores to one target of an assignment, and the variables that are its table
/// and its key, if any.
type AssignmentTarget = (Instruction, [Option<Variable>; 2]);

impl Compiler<'_> {
    /// Compiles statements up to the end of their block. The locals that they declare stay in
    /// scope.
    pub(super) fn statements(&mut self) -> CompileResult {
        self.nested(|this| {
            while !this.is_at_end_of_block() {
                let must_be_last = this.is_at("return") || this.is_at("break");
                this.statement()?;
                this.accept(";")?;
                assert_eq!(usize::from(this.current.height), this.current.locals.len());
                if must_be_last {
                    break;
                }
            }
            Ok(())
        })
    }

    fn is_at_end_of_block(&self) -> bool {
        matches!(self.token, Token::End | Token::Symbol("else" | "elseif" | "end" | "until"))
    }

    fn block(&mut self) -> CompileResult {
        let height = self.current.height;
        self.statements()?;
        self.drop_above(height)
    }

    /// Drops the values and the locals above a height, if there are any.
    fn drop_above(&mut self, height: StackSlot) -> CompileResult {
        self.current.locals.truncate(height.into());
        if self.current.height > height {
            self.emit(Instruction::Resize(height))?;
        }
        Ok(())
    }

    fn statement(&mut self) -> CompileResult {
        let line = self.lexer.line;
        let rest: fn(&mut Self, u32) -> CompileResult = match self.token {
            Token::Symbol("if") => Self::if_statement,
            Token::Symbol("while") => Self::while_loop,
            Token::Symbol("repeat") => Self::repeat_loop,
            Token::Symbol("for") => Self::for_loop,
            Token::Symbol("do") => Self::do_block,
            Token::Symbol("function") => |this, _| this.function_statement(),
            Token::Symbol("local") => |this, _| this.local_statement(),
            Token::Symbol("return") => |this, _| this.return_statement(),
            Token::Symbol("break") => |this, _| this.exit_loop(Instruction::Jump(0)),
            _ => return self.call_or_assignment(),
        };
        self.advance()?;
        rest(self, line)
    }

    fn do_block(&mut self, line: u32) -> CompileResult {
        self.block()?;
        self.expect_closing("end", "do", line)
    }

    fn if_statement(&mut self, line: u32) -> CompileResult {
        let mut exits = Vec::new();
        loop {
            self.value()?;
            let skip = self.emit(Instruction::JumpIfFalse(0))?;
            self.expect("then")?;
            self.block()?;
            if self.is_at("elseif") || self.is_at("else") {
                exits.push(self.emit(Instruction::Jump(0))?);
            }
            self.patch_jump(skip);
            if !self.accept("elseif")? {
                break;
            }
        }
        if self.accept("else")? {
            self.block()?;
        }
        exits.into_iter().for_each(|exit| self.patch_jump(exit));
        self.expect_closing("end", "if", line)
    }

    /// Starts a loop, and returns the address of its top.
    fn begin_loop(&mut self) -> InstructionIndex {
        self.current.loop_exits.push(Vec::new());
        self.next_address()
    }

    /// Writes a jump out of the innermost loop.
    fn exit_loop(&mut self, jump: Instruction) -> CompileResult {
        let jump = self.emit(jump)?;
        match self.current.loop_exits.last_mut() {
            Some(exits) => exits.push(jump),
            None => return self.fail("no loop to break"),
        }
        Ok(())
    }

    /// Emits the jump back to the top, and patches the loop's exits. Exits come from any depth, so
    /// they all lead to one instruction that restores the stack to its height before the loop.
    fn end_loop(&mut self, top: InstructionIndex, height: StackSlot) -> CompileResult {
        self.emit(Instruction::Jump(top))?;
        let exits = self.current.loop_exits.pop().expect("a loop has begun");
        exits.into_iter().for_each(|exit| self.patch_jump(exit));
        self.current.locals.truncate(height.into());
        self.emit(Instruction::Resize(height)).map(drop)
    }

    fn while_loop(&mut self, line: u32) -> CompileResult {
        let (height, top) = (self.current.height, self.begin_loop());
        self.value()?;
        self.exit_loop(Instruction::JumpIfFalse(0))?;
        self.expect("do")?;
        self.block()?;
        self.expect_closing("end", "while", line)?;
        self.end_loop(top, height)
    }

    fn repeat_loop(&mut self, line: u32) -> CompileResult {
        let (height, top) = (self.current.height, self.begin_loop());
        // The condition sees the body's locals.
        self.statements()?;
        self.expect_closing("until", "repeat", line)?;
        self.value()?;
        self.emit(Instruction::Not)?;
        self.exit_loop(Instruction::JumpIfFalse(0))?;
        self.drop_above(height)?;
        self.end_loop(top, height)
    }

    /// Either kind of `for` keeps three hidden locals, and has fresh variables in every round.
    fn for_loop(&mut self, line: u32) -> CompileResult {
        let (height, names) = (self.current.height, self.name_list()?);
        let top = match self.token {
            Token::Symbol("=") if names.len() == 1 => self.numeric_for_header()?,
            Token::Symbol("in") => self.generic_for_header(names.len())?,
            _ if names.len() == 1 => return self.fail("'=' or 'in' expected"),
            _ => return self.fail("'in' expected"),
        };
        [HIDDEN; 3].into_iter().chain(names).try_for_each(|name| self.declare_local(name))?;
        self.expect("do")?;
        self.statements()?;
        self.drop_above(height + 3)?;
        self.expect_closing("end", "for", line)?;
        self.end_loop(top, height)
    }

    fn numeric_for_header(&mut self) -> CompileResult<InstructionIndex> {
        self.advance()?;
        self.value()?;
        self.expect(",")?;
        self.value()?;
        if self.accept(",")? {
            self.value()?;
        } else {
            let one = self.add_constant(1.0.into());
            self.emit(Instruction::Constant(one))?;
        }
        self.emit(Instruction::ForPrepare)?;
        let top = self.begin_loop();
        self.exit_loop(Instruction::ForNext(0))?;
        Ok(top)
    }

    fn generic_for_header(&mut self, variables: usize) -> CompileResult<InstructionIndex> {
        self.advance()?;
        let iterator = self.current.height;
        self.exactly(3)?;
        let (first, top) = (self.current.height, self.begin_loop());
        for slot in iterator..first {
            self.emit(Instruction::GetLocal(slot))?;
        }
        self.emit(Instruction::Call(first, ResultCount::All))?;
        self.resize(usize::from(first) + variables)?;
        // The first variable is the iterator's argument next time, or ends the loop if it is nil.
        self.emit(Instruction::GetLocal(first))?;
        self.emit(Instruction::SetLocal(first - 1))?;
        self.emit(Instruction::GetLocal(first))?;
        self.exit_loop(Instruction::JumpIfNil(0))?;
        Ok(top)
    }

    fn name_list(&mut self) -> CompileResult<Vec<ConstantId>> {
        let mut names = vec![self.name()?];
        while self.accept(",")? {
            names.push(self.name()?);
        }
        Ok(names)
    }

    /// Compiles a list of expressions, and leaves this many values, whatever the list gives.
    fn exactly(&mut self, count: usize) -> CompileResult {
        let wanted = usize::from(self.current.height) + count;
        let last = self.expression_list()?;
        let mut is_open = false;
        if usize::from(self.current.height) < wanted {
            is_open = self.push_all(last)?;
        } else {
            self.push(last)?;
        }
        if is_open || usize::from(self.current.height) != wanted {
            self.resize(wanted)?;
        }
        Ok(())
    }

    fn resize(&mut self, height: usize) -> CompileResult {
        // `emit` refuses any height over the limit.
        let height = height.min(usize::from(MAX_HEIGHT) + 1);
        self.emit(Instruction::Resize(height as StackSlot)).map(drop)
    }

    fn local_statement(&mut self) -> CompileResult {
        if self.accept("function")? {
            // The function can refer to itself.
            let name = self.name()?;
            self.declare_local(name)?;
            return self.function_body(false);
        }
        let names = self.name_list()?;
        if self.accept("=")? {
            self.exactly(names.len())?;
        } else {
            self.resize(usize::from(self.current.height) + names.len())?;
        }
        names.into_iter().try_for_each(|name| self.declare_local(name))
    }

    fn function_statement(&mut self) -> CompileResult {
        let (height, line) = (self.current.height, self.previous_line);
        let mut target = self.variable()?;
        while self.is_at(".") {
            target = self.field(target)?;
        }
        let is_method = self.is_at(":");
        if is_method {
            target = self.field(target)?;
        }
        let (store, [table, _]) = self.prepare_store(target)?;
        self.function_body(is_method)?;
        self.previous_line = line;
        self.emit_with_names(store, &[table])?;
        self.drop_above(height)
    }

    fn return_statement(&mut self) -> CompileResult {
        let first = self.current.height;
        if !self.is_at_end_of_block() && !self.is_at(";") {
            match self.expression_list()? {
                Expression::Call if self.current.height == first + 1 => {
                    *self.last_instruction() = Instruction::TailCall(first);
                }
                last => drop(self.push_all(last)?),
            }
        }
        self.emit(Instruction::Return(first)).map(drop)
    }

    /// Every table, key and value of an assignment is evaluated before anything is stored.
    fn call_or_assignment(&mut self) -> CompileResult {
        let (height, calls) = (self.current.height, self.current.calls);
        let first = self.suffixed_expression()?;
        if !matches!(first, Expression::Call) {
            let mut stores = vec![self.prepare_store(first)?];
            while self.accept(",")? {
                let target = self.suffixed_expression()?;
                stores.push(self.prepare_store(target)?);
            }
            self.expect("=")?;
            self.exactly(stores.len())?;
            self.store_all(stores, self.current.calls > calls)?;
        }
        self.drop_above(height)
    }

    /// Emits an assignment's stores, the last first. A table or a key that is a local is read after any call in the
    /// assignment, but never after a store to that local.
    fn store_all(&mut self, stores: Vec<AssignmentTarget>, has_calls: bool) -> CompileResult {
        let mut assigned = Vec::new();
        for (store, operands) in stores.into_iter().rev() {
            match store {
                Instruction::SetLocal(local) => assigned.push(local),
                Instruction::SetIndex(table) if has_calls => {
                    for (operand, copy) in operands.into_iter().zip(table..) {
                        if let Some(local) =
                            self.local_slot(operand)?.filter(|it| !assigned.contains(it))
                        {
                            self.copy_again(local, copy)?;
                        }
                    }
                }
                _ => {}
            }
            self.emit_with_names(store, &operands[..1])?;
        }
        Ok(())
    }

    fn prepare_store(&mut self, target: Expression) -> CompileResult<AssignmentTarget> {
        Ok(match target {
            Expression::Local(slot, _) => (Instruction::SetLocal(slot), [None; 2]),
            Expression::Upvalue(index, _) => (Instruction::SetUpvalue(index), [None; 2]),
            Expression::Global(_) => (Instruction::SetGlobal, [None; 2]),
            Expression::Field { table, name } => {
                self.emit(Instruction::Constant(name))?;
                (Instruction::SetIndex(self.current.height - 2), [table, None])
            }
            Expression::Index { table, key } => {
                (Instruction::SetIndex(self.current.height - 2), [table, key])
            }
            Expression::Value(_) | Expression::Call | Expression::Vararg => {
                return self.fail("syntax error");
            }
        })
    }
}
