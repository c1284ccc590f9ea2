//! A single-pass compiler from tokens to bytecode, with no syntax tree.
//!
//! `statement` and `expression` follow Lua's grammar by recursive descent. This file has what they
//! share: the tokens, the variables in scope, and the function being written.

mod expression;
mod lexer;
mod statement;

use std::collections::BTreeMap;

use lexer::{Lexer, Token};

use crate::budget::RunBudget;
use crate::code::{
    CompiledScript, ConstantId, Function, Instruction, InstructionIndex, OperandName, StackSlot,
    UpvalueSource, Variable,
};
use crate::value::{LuaString, Value};
use crate::{ScriptError, ScriptHost};

/// These four are the limits of Lua 5.1 itself.
const MAX_NESTING: usize = 200;
const MAX_LOCALS: usize = 200;
const MAX_UPVALUES: usize = 60;
const MAX_HEIGHT: StackSlot = 250;

const STEPS_PER_TOKEN: usize = 40;
/// The name of a local that the script cannot refer to, such as the state of a loop.
const HIDDEN: ConstantId = ConstantId::MAX;

type CompileResult<T = ()> = std::result::Result<T, ScriptError>;

pub fn compile(text: &[u8], host: &mut dyn ScriptHost) -> CompileResult<CompiledScript> {
    let mut budget = RunBudget::new(host, 0);
    budget.spend(text.len())?;
    let mut compiler = Compiler {
        lexer: Lexer::new(text),
        token: Token::End,
        previous_line: 1,
        nesting: 0,
        current: FunctionScope::default(),
        enclosing: Vec::new(),
        functions: Vec::new(),
        constants: Vec::new(),
        string_ids: BTreeMap::new(),
        budget,
    };
    compiler.current.function.is_vararg = true;
    compiler.advance()?;
    compiler.statements()?;
    if compiler.token != Token::End {
        return Err(compiler.lexer.error("'<eof>' expected"));
    }
    compiler.finish_function();
    compiler.budget.report_steps()?;
    Ok(CompiledScript {
        functions: compiler.functions.into(),
        constants: compiler.constants.into(),
    })
}

struct Compiler<'a> {
    lexer: Lexer<'a>,
    /// The next token, which has been read but not yet taken.
    token: Token<'a>,
    /// The line of the previous token, which is recorded for the instructions being emitted.
    previous_line: u32,
    nesting: usize,
    current: FunctionScope,
    enclosing: Vec<FunctionScope>,
    functions: Vec<Function>,
    constants: Vec<Value>,
    /// Interns strings. Every name is a constant too, so names are compared by id.
    string_ids: BTreeMap<Vec<u8>, ConstantId>,
    budget: RunBudget<'a>,
}

/// A function that is being compiled.
#[derive(Default)]
struct FunctionScope {
    function: Function,
    /// The name of the local in each slot. Between statements the stack holds nothing else.
    locals: Vec<ConstantId>,
    /// The name of each upvalue.
    upvalues: Vec<ConstantId>,
    height: StackSlot,
    /// How many calls have been compiled so far.
    calls: usize,
    /// For each loop around this point, the jumps that leave it.
    loop_exits: Vec<Vec<InstructionIndex>>,
}

impl FunctionScope {
    fn find(&self, name: ConstantId) -> Option<UpvalueSource> {
        let local = self.locals.iter().rposition(|local| *local == name);
        let upvalue = || self.upvalues.iter().position(|upvalue| *upvalue == name);
        local
            .map(|slot| UpvalueSource::Local(slot as StackSlot))
            .or_else(|| upvalue().map(|index| UpvalueSource::Upvalue(index as u8)))
    }
}

impl<'a> Compiler<'a> {
    /// Takes the next token.
    fn advance(&mut self) -> CompileResult<Token<'a>> {
        self.budget.spend(STEPS_PER_TOKEN)?;
        self.previous_line = self.lexer.line;
        Ok(std::mem::replace(&mut self.token, self.lexer.next_token()?))
    }

    fn is_at(&self, symbol: &'static str) -> bool {
        matches!(self.token, Token::Symbol(next) if next == symbol)
    }

    fn accept(&mut self, symbol: &'static str) -> CompileResult<bool> {
        let is_there = self.is_at(symbol);
        if is_there {
            self.advance()?;
        }
        Ok(is_there)
    }

    fn expect(&mut self, symbol: &'static str) -> CompileResult {
        if self.accept(symbol)? { Ok(()) } else { self.fail(&format!("'{symbol}' expected")) }
    }

    /// Takes the symbol that closes what `opening` opened on `line`.
    fn expect_closing(&mut self, symbol: &'static str, opening: &str, line: u32) -> CompileResult {
        if self.is_at(symbol) || line == self.lexer.line {
            return self.expect(symbol);
        }
        self.fail(&format!("'{symbol}' expected (to close '{opening}' at line {line})"))
    }

    fn name(&mut self) -> CompileResult<ConstantId> {
        let Token::Name(name) = self.token else { return self.fail("'<name>' expected") };
        self.advance()?;
        Ok(self.string_constant(name))
    }

    fn fail<T>(&self, message: &str) -> CompileResult<T> {
        Err(self.lexer.error(message))
    }

    /// Every cycle in the grammar passes through here, which bounds the recursion.
    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> CompileResult<T>) -> CompileResult<T> {
        if self.nesting == MAX_NESTING {
            return self.fail("chunk has too many syntax levels");
        }
        self.nesting += 1;
        let parsed = parse(self);
        self.nesting -= 1;
        parsed
    }

    fn add_constant(&mut self, value: Value) -> ConstantId {
        self.constants.push(value);
        (self.constants.len() - 1) as ConstantId
    }

    fn string_constant(&mut self, bytes: &[u8]) -> ConstantId {
        if let Some(id) = self.string_ids.get(bytes) {
            return *id;
        }
        let id = self.add_constant(LuaString::constant(bytes).into());
        self.string_ids.insert(bytes.to_vec(), id);
        id
    }

    /// Declares a local in the lowest slot that has no name yet.
    fn declare_local(&mut self, name: ConstantId) -> CompileResult {
        if self.current.locals.len() == MAX_LOCALS {
            return self.fail(&format!("function has more than {MAX_LOCALS} local variables"));
        }
        self.current.locals.push(name);
        Ok(())
    }

    /// Finds a local or an upvalue by name. A variable of an outer function becomes an upvalue of
    /// every function between that one and the current one.
    fn resolve(&mut self, name: ConstantId) -> CompileResult<Option<UpvalueSource>> {
        let mut found = None;
        for (distance, scope) in
            [&self.current].into_iter().chain(self.enclosing.iter().rev()).enumerate()
        {
            self.budget.spend(1 + (scope.locals.len() + scope.upvalues.len()) / 4)?;
            found = scope.find(name).map(|capture| (distance, capture));
            if found.is_some() {
                break;
            }
        }
        let Some((distance, mut capture)) = found else { return Ok(None) };
        let inner = self.enclosing.len() + 1 - distance;
        for scope in self.enclosing.iter_mut().chain([&mut self.current]).skip(inner) {
            if scope.upvalues.len() == MAX_UPVALUES {
                let message = format!("function has more than {MAX_UPVALUES} upvalues");
                return Err(self.lexer.error(&message));
            }
            scope.function.captures.push(capture);
            capture = UpvalueSource::Upvalue(scope.upvalues.len() as u8);
            scope.upvalues.push(name);
        }
        Ok(Some(capture))
    }

    fn next_address(&self) -> InstructionIndex {
        self.current.function.instructions.len() as InstructionIndex
    }

    /// Appends an instruction, and tracks its effect on the height of the stack.
    fn emit(&mut self, instruction: Instruction) -> CompileResult<InstructionIndex> {
        use Instruction::*;
        let (address, height) = (self.next_address(), self.current.height);
        self.current.height = match instruction {
            Nil | Boolean(_) | Constant(_) | Vararg(_) | Closure(_) | NewTable => height + 1,
            GetLocal(_) | GetUpvalue(_) | GetGlobal(_) | GetMethod(_) | ForNext(_) => height + 1,
            GetField(_) | Negate | Not | Length | Jump(_) | ForPrepare => height,
            SetLocal(_) | SetUpvalue(_) | SetGlobal | SetIndex(_) | GetIndex => height - 1,
            Arithmetic(_) | Compare(_) => height - 1,
            JumpIfFalse(_) | JumpIfNil(_) | And(_) | Or(_) => height - 1,
            AddEntry(_) => height - 2,
            Concatenate(count) => height - count + 1,
            AddItems(slot, _) | Call(slot, _) | TailCall(slot) => slot + 1,
            Resize(slot) | Return(slot) => slot,
        };
        if self.current.height > MAX_HEIGHT {
            return self.fail("function or expression too complex");
        }
        self.current.function.instructions.push(instruction);
        self.current.function.lines.push(self.previous_line);
        Ok(address)
    }

    /// Writes an instruction whose errors may name its operands.
    fn emit_with_names(
        &mut self,
        instruction: Instruction,
        names: &[Option<Variable>],
    ) -> CompileResult {
        let address = self.emit(instruction)?;
        let names = names.iter().enumerate().filter_map(|(operand, variable)| {
            Some(OperandName { address, operand: operand as u8, variable: (*variable)? })
        });
        self.current.function.operand_names.extend(names);
        Ok(())
    }

    fn last_instruction(&mut self) -> &mut Instruction {
        self.current.function.instructions.last_mut().expect("an expression has been written")
    }

    /// Makes an earlier jump lead to the next instruction to be written.
    fn patch_jump(&mut self, jump: InstructionIndex) {
        use Instruction::*;
        let here = self.next_address();
        match &mut self.current.function.instructions[jump as usize] {
            Jump(to) | JumpIfFalse(to) | JumpIfNil(to) | And(to) | Or(to) | ForNext(to) => {
                *to = here
            }
            _ => unreachable!("only jumps are patched"),
        }
    }

    /// Ends the current function, resumes the enclosing one, and returns the index of the function
    /// that ended.
    fn finish_function(&mut self) -> u32 {
        let outer = self.enclosing.pop().unwrap_or_default();
        let FunctionScope { mut function, height, .. } =
            std::mem::replace(&mut self.current, outer);
        function.instructions.push(Instruction::Return(height));
        function.lines.push(self.previous_line);
        function.instructions.shrink_to_fit();
        function.lines.shrink_to_fit();
        function.operand_names.shrink_to_fit();
        self.functions.push(function);
        (self.functions.len() - 1) as u32
    }
}
