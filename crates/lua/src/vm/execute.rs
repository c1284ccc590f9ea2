//! The interpreter's dispatch loop.

use super::operators::READ_ONLY;
use super::{CallFrame, Vm, VmResult};
use crate::code::{ConstantId, Instruction, InstructionIndex, ResultCount, StackSlot};
use crate::library::Library;
use crate::table::Table;
use crate::value::{TableId, Value};

impl<'a> Vm<'a> {
    /// Runs instructions until only `depth` callers are left. Each costs a step, and one that does
    /// more than a step's work pays for the rest itself.
    pub(super) fn execute(&mut self, depth: usize) -> VmResult {
        while self.callers.len() > depth {
            if self.heap.budget.count_instruction() {
                self.pause_between_instructions()?;
            }
            let instruction = self.frame.instructions[self.frame.next];
            self.frame.next += 1;
            self.step(instruction)?;
        }
        Ok(())
    }

    #[cold]
    fn pause_between_instructions(&mut self) -> VmResult {
        self.heap.budget.report_steps()?;
        if self.heap.budget.is_collection_due() {
            self.collect_garbage()?;
        }
        Ok(())
    }

    #[inline(always)]
    fn step(&mut self, instruction: Instruction) -> VmResult {
        match instruction {
            Instruction::Nil => self.stack.push(Value::Nil),
            Instruction::Boolean(truth) => self.stack.push(truth.into()),
            Instruction::Constant(id) => self.stack.push(self.constant(id).clone()),
            Instruction::Vararg(results) => self.push_varargs(results)?,
            Instruction::Closure(index) => {
                let closure = self.make_closure(index as usize)?;
                self.stack.push(closure);
            }
            Instruction::Resize(slot) => {
                let height = self.stack_index(slot);
                self.heap.budget.spend(height.saturating_sub(self.stack.len()))?;
                self.close_upvalues(height);
                self.set_height(height);
            }

            Instruction::GetLocal(slot) => {
                self.stack.push(self.stack[self.stack_index(slot)].clone())
            }
            Instruction::SetLocal(slot) => {
                let position = self.stack_index(slot);
                self.stack[position] = self.pop();
            }
            Instruction::GetUpvalue(index) => {
                let value = self.upvalue(index).clone();
                self.stack.push(value);
            }
            Instruction::SetUpvalue(index) => *self.upvalue(index) = self.pop(),
            Instruction::GetGlobal(name) => {
                let value = self.index(Library::GLOBALS.into(), self.constant(name))?;
                self.stack.push(value);
            }
            Instruction::SetGlobal => return self.fail(READ_ONLY),
            Instruction::GetIndex => self.binary(|vm, table, key| vm.index(table, &key))?,
            Instruction::GetField(name) => {
                self.unary(|vm, table| vm.index(table, vm.constant(name)))?
            }
            Instruction::GetMethod(name) => {
                // The object stays on the stack, since an `__index` function may run the collector.
                let position = self.stack.len() - 1;
                let method = self.index(self.stack[position].clone(), self.constant(name))?;
                let object = std::mem::replace(&mut self.stack[position], method);
                self.stack.push(object);
            }
            Instruction::SetIndex(slot) => {
                let (position, value) = (self.stack_index(slot), self.pop());
                self.assign(self.stack[position].clone(), self.stack[position + 1].clone(), value)?;
            }

            Instruction::NewTable => {
                let table = self.heap.add_table(Table::default())?;
                self.stack.push(table.into());
            }
            Instruction::AddEntry(slot) => {
                let (value, key) = (self.pop(), self.pop());
                self.raw_assign(self.table_in(slot), key, value)?;
            }
            Instruction::AddItems(slot, first) => self.add_items(slot, first as usize)?,

            Instruction::Arithmetic(operator) => match &mut self.stack[..] {
                [.., Value::Number(left), Value::Number(right)] => {
                    *left = operator.apply(*left, *right);
                    self.pop();
                }
                _ => self.binary(|vm, left, right| vm.arithmetic(operator, left, right))?,
            },
            Instruction::Compare(comparison) => {
                self.binary(|vm, left, right| vm.compare(comparison, left, right).map(Value::from))?
            }
            Instruction::Concatenate(count) => self.concatenate(count.into())?,
            Instruction::Negate => self.unary(Self::negate)?,
            Instruction::Not => self.unary(|_, value| Ok((!value.is_true()).into()))?,
            Instruction::Length => self.unary(Self::length)?,

            Instruction::Jump(target) => self.jump_if(true, target),
            Instruction::JumpIfFalse(target) => {
                let condition = self.pop();
                self.jump_if(!condition.is_true(), target);
            }
            Instruction::JumpIfNil(target) => {
                let value = self.pop();
                self.jump_if(value.is_nil(), target);
            }
            Instruction::And(target) => {
                let is_decided = self.stack.pop_if(|top| top.is_true()).is_none();
                self.jump_if(is_decided, target);
            }
            Instruction::Or(target) => {
                let is_decided = self.stack.pop_if(|top| !top.is_true()).is_none();
                self.jump_if(is_decided, target);
            }
            Instruction::ForPrepare => self.prepare_for()?,
            Instruction::ForNext(exit) => self.advance_for(exit),

            Instruction::Call(slot, results) => self.begin_call(self.stack_index(slot), results)?,
            Instruction::TailCall(slot) => self.tail_call(self.stack_index(slot))?,
            Instruction::Return(slot) => self.finish_call(self.stack_index(slot))?,
        }
        Ok(())
    }

    #[inline]
    fn stack_index(&self, slot: StackSlot) -> usize {
        self.frame.base + usize::from(slot)
    }

    #[inline]
    fn constant(&self, id: ConstantId) -> &'a Value {
        &self.script.constants[id as usize]
    }

    #[inline]
    fn jump_if(&mut self, condition: bool, target: InstructionIndex) {
        if condition {
            self.frame.next = target as usize;
        }
    }

    #[inline]
    fn unary(&mut self, operation: impl FnOnce(&mut Self, Value) -> VmResult<Value>) -> VmResult {
        let operand = self.pop();
        let result = operation(self, operand)?;
        self.stack.push(result);
        Ok(())
    }

    #[inline]
    fn binary(
        &mut self,
        operation: impl FnOnce(&mut Self, Value, Value) -> VmResult<Value>,
    ) -> VmResult {
        let right = self.pop();
        self.unary(|vm, left| operation(vm, left, right))
    }

    fn push_varargs(&mut self, results: ResultCount) -> VmResult {
        let CallFrame { function, callee, base, .. } = self.frame;
        let parameters = function.expect("a Lua function is running").parameters;
        let varargs = callee + 1 + usize::from(parameters)..base;
        if results == ResultCount::One {
            self.stack.push(self.stack[varargs].first().cloned().unwrap_or_default());
        } else {
            self.heap.budget.spend(varargs.len())?;
            self.stack.extend_from_within(varargs);
        }
        Ok(())
    }

    /// The table that a constructor is filling.
    fn table_in(&self, slot: StackSlot) -> TableId {
        let Value::Table(table) = self.stack[self.stack_index(slot)] else {
            unreachable!("a constructor starts with a new table");
        };
        table
    }

    fn add_items(&mut self, slot: StackSlot, first_index: usize) -> VmResult {
        let first_item = self.stack_index(slot) + 1;
        let (table, budget) = self.heap.write(self.table_in(slot)).expect("the table is new");
        for (index, item) in (first_index..).zip(self.stack.drain(first_item..)) {
            budget.spend(1)?;
            table.set_item(index, item, budget)?;
        }
        Ok(())
    }

    fn prepare_for(&mut self) -> VmResult {
        let first = self.stack.len() - 3;
        let mut numbers = [0.0; 3];
        for (index, role) in ["initial value", "limit", "step"].into_iter().enumerate() {
            match self.heap.coerce_to_number(&self.stack[first + index])? {
                Some(number) => numbers[index] = number,
                None => return self.fail(format!("'for' {role} must be a number")),
            }
        }
        let [initial, limit, step] = numbers;
        self.stack.truncate(first);
        self.stack.extend([initial - step, limit, step].map(Value::Number));
        Ok(())
    }

    #[inline]
    fn advance_for(&mut self, exit: InstructionIndex) {
        let [.., Value::Number(counter), Value::Number(limit), Value::Number(step)] =
            &mut self.stack[..]
        else {
            unreachable!("no script can name the state of a loop");
        };
        *counter += *step;
        let (value, goes_on) =
            (*counter, if *step > 0.0 { counter <= limit } else { limit <= counter });
        if goes_on {
            self.stack.push(value.into());
        }
        self.jump_if(!goes_on, exit);
    }
}
