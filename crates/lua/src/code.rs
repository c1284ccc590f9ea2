//! Bytecode for a stack machine.
//!
//! A function's locals are the first slots of its stack frame, and the operands of its expressions
//! lie above them. The compiler knows the stack's height at every instruction, except just after
//! one that pushes a variable number of results. The next instruction then names a slot, and
//! consumes everything above it.

use crate::value::{LuaString, Value};

/// A place on the stack, counted from the running function's first local.
pub type StackSlot = u8;
/// An index into [`CompiledScript::constants`].
pub type ConstantId = u32;
/// An index into [`Function::instructions`].
pub type InstructionIndex = u32;

/// A compiled script. Running it does not change it.
pub struct CompiledScript {
    /// Nested functions come before the function that contains them, so the script's own body is
    /// the last.
    pub(crate) functions: Box<[Function]>,
    pub(crate) constants: Box<[Value]>,
}

#[derive(Default)]
pub struct Function {
    pub instructions: Vec<Instruction>,
    /// The line of each instruction.
    pub lines: Vec<u32>,
    /// The variable names of operands, for error messages, sorted by instruction.
    pub operand_names: Vec<OperandName>,
    /// Where each upvalue is found when a closure is made.
    pub captures: Vec<UpvalueSource>,
    pub parameters: StackSlot,
    pub is_vararg: bool,
}

/// A variable of the enclosing function.
#[derive(Clone, Copy)]
pub enum UpvalueSource {
    Local(StackSlot),
    Upvalue(u8),
}

/// What an error calls an operand, as in "attempt to index local 't'".
#[derive(Clone, Copy)]
pub struct OperandName {
    pub address: InstructionIndex,
    pub operand: u8,
    pub variable: Variable,
}

#[derive(Clone, Copy)]
pub struct Variable {
    pub kind: VariableKind,
    pub name: ConstantId,
}

#[derive(Clone, Copy)]
pub enum VariableKind {
    Local,
    Upvalue,
    Global,
    Field,
    Method,
}

/// How many results a call or `...` leaves on the stack.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ResultCount {
    One,
    All,
}

#[derive(Clone, Copy)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Power,
}

#[derive(Clone, Copy)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// Unless it says otherwise, an instruction pops its operands and pushes its result.
#[derive(Clone, Copy)]
pub enum Instruction {
    Nil,
    Boolean(bool),
    Constant(ConstantId),
    Vararg(ResultCount),
    /// Makes a closure of the function with this index.
    Closure(u32),
    /// Sets the stack's height, adding `nil` or dropping values and closing their upvalues.
    Resize(StackSlot),

    GetLocal(StackSlot),
    SetLocal(StackSlot),
    GetUpvalue(u8),
    SetUpvalue(u8),
    GetGlobal(ConstantId),
    /// Always fails, since the globals are read-only.
    SetGlobal,
    GetIndex,
    GetField(ConstantId),
    /// Replaces an object by its method and itself.
    GetMethod(ConstantId),
    /// Pops a value. The table is in this slot and the key in the next, and they stay.
    SetIndex(StackSlot),

    NewTable,
    /// Pops a key and a value into the table in this slot.
    AddEntry(StackSlot),
    /// Pops everything above the table in this slot into its array, from this index on.
    AddItems(StackSlot, u32),

    Arithmetic(Arithmetic),
    Compare(Comparison),
    /// Joins this many values.
    Concatenate(u8),
    Negate,
    Not,
    Length,

    Jump(InstructionIndex),
    JumpIfFalse(InstructionIndex),
    JumpIfNil(InstructionIndex),
    /// Jumps if the top is false, and leaves it. Otherwise pops it.
    And(InstructionIndex),
    /// Jumps if the top is true, and leaves it. Otherwise pops it.
    Or(InstructionIndex),
    /// Checks the counter, limit and step of a numeric `for`, which stay on the stack.
    ForPrepare,
    /// Advances the counter and pushes a copy, or jumps if it has passed the limit.
    ForNext(InstructionIndex),

    /// Calls the function in this slot with everything above it.
    Call(StackSlot, ResultCount),
    /// Like `Call`, but a Lua callee reuses the frame. A `Return` follows, in case the callee is a
    /// native function.
    TailCall(StackSlot),
    /// Returns everything from this slot up.
    Return(StackSlot),
}

impl CompiledScript {
    /// The memory that the script takes.
    pub fn held_bytes(&self) -> usize {
        fn block<T>(items: &Vec<T>) -> usize {
            items.capacity() * size_of::<T>() + 16
        }
        let functions = self.functions.iter().map(|function| {
            let Function { instructions, lines, operand_names, captures, .. } = function;
            block(instructions) + block(lines) + block(operand_names) + block(captures)
        });
        let strings = self.constants.iter().map(|constant| match constant {
            Value::String(text) => text.len() + LuaString::OVERHEAD_BYTES + 16,
            _ => 0,
        });
        size_of_val(&*self.functions)
            + size_of_val(&*self.constants)
            + functions.chain(strings).sum::<usize>()
    }
}

impl Function {
    pub fn operand_name(&self, address: InstructionIndex, operand: u8) -> Option<Variable> {
        let names = &self.operand_names;
        let found =
            names.binary_search_by_key(&(address, operand), |name| (name.address, name.operand));
        found.ok().map(|index| names[index].variable)
    }
}

impl VariableKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Local => "local",
            Self::Upvalue => "upvalue",
            Self::Global => "global",
            Self::Field => "field",
            Self::Method => "method",
        }
    }
}
