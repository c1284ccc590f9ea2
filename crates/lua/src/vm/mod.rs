//! The virtual machine that runs one script once: its stack, its calls and its errors.
//!
//! `execute` is the loop over instructions, and `operators` gives them their meaning.

mod collector;
mod execute;
mod operators;

use std::fmt::Display;

use resp::RespVersion;

use self::collector::FreePlaces;
use crate::budget::{RunBudget, StopReason, StringBuilder};
use crate::code::{CompiledScript, Function, Instruction, ResultCount, UpvalueSource};
use crate::heap::TableHeap;
use crate::library::{Library, Lrand48, NativeCall, NativeFunction};
use crate::value::{ClosureId, TableId, Value};
use crate::{CHUNK_NAME, Invocation};

/// As in Lua 5.1.
const MAX_FRAMES: usize = 20_000;
/// Checked at each call. Between two calls the stack can at most double, by `...`.
const MAX_STACK_VALUES: usize = 50_000;
/// How deep Rust may call back into Lua, as `pcall`, `sort` and metamethods do. Only those calls
/// use the thread's own stack.
const MAX_REENTRIES: usize = 100;
const STEPS_PER_CALL: usize = 6;

/// Why a function did not return.
pub enum Unwind {
    /// An error that `pcall` may catch.
    Raised(Value),
    Stopped(StopReason),
}

impl From<StopReason> for Unwind {
    fn from(stop: StopReason) -> Self {
        Self::Stopped(stop)
    }
}

pub type VmResult<T = ()> = std::result::Result<T, Unwind>;

pub struct Vm<'a> {
    pub heap: TableHeap<'a>,
    pub stack: Vec<Value>,
    /// The protocol that the script speaks, which need not be its client's.
    pub protocol: RespVersion,
    pub random: Lrand48,
    /// The settings of `cjson`, once the script has changed any.
    pub json_settings: Option<TableId>,
    script: &'a CompiledScript,
    frame: CallFrame<'a>,
    /// The frames of the callers. An error leaves them in place until `pcall` or the host has read
    /// its line from them.
    callers: Vec<CallFrame<'a>>,
    closures: Vec<Closure<'a>>,
    /// For each closure in turn, the index in `upvalues` of each variable that it has captured.
    captured: Vec<usize>,
    upvalues: Vec<Upvalue>,
    /// Each open upvalue's index in `stack` and in `upvalues`, in the order of the stack.
    open_upvalues: Vec<(usize, usize)>,
    reentries: usize,
    free: FreePlaces,
}

#[derive(Clone, Copy)]
struct CallFrame<'a> {
    /// `None` for a native function.
    function: Option<&'a Function>,
    instructions: &'a [Instruction],
    /// The address of the next instruction.
    next: usize,
    /// Where the function is on the stack, and where its results go.
    callee: usize,
    /// The stack index of the function's first local. The values of `...` lie just below.
    base: usize,
    /// Where the running closure's part of [`Vm::captured`] starts.
    captured: usize,
    results: ResultCount,
}

#[derive(Clone, Copy)]
enum Closure<'a> {
    Lua {
        function: &'a Function,
        captured: usize,
    },
    /// A native function and its private state.
    Bound(&'static NativeFunction, TableId),
    /// A place that the collector has freed.
    Free,
}

/// A local that a closure has captured.
enum Upvalue {
    /// The local is still in scope, at this index of the stack.
    Open(usize),
    Closed(Value),
}

impl CallFrame<'_> {
    fn native(callee: usize, results: ResultCount) -> Self {
        let base = callee + 1;
        Self { function: None, instructions: &[], next: 0, callee, base, captured: 0, results }
    }

    fn line(&self) -> Option<u32> {
        Some(self.function?.lines[self.next.saturating_sub(1)])
    }
}

impl<'a> Vm<'a> {
    pub fn new(
        script: &'a CompiledScript,
        library: &'a Library,
        budget: RunBudget<'a>,
        invocation: Invocation<'_>,
    ) -> std::result::Result<Self, StopReason> {
        let mut heap = TableHeap::new(library, budget)?;
        for (index, word) in invocation.words.iter().enumerate() {
            let list = if index < invocation.keys { Library::KEYS } else { Library::ARGV };
            let (list, budget) = heap.write(list).expect("KEYS and ARGV belong to the run");
            list.push(budget.string(word)?.into(), budget)?;
        }
        Ok(Self {
            heap,
            stack: Vec::with_capacity(32),
            protocol: RespVersion::Resp2,
            random: Lrand48::new(invocation.seed),
            json_settings: None,
            script,
            frame: CallFrame::native(0, ResultCount::One),
            callers: Vec::new(),
            closures: Vec::new(),
            captured: Vec::new(),
            upvalues: Vec::new(),
            open_upvalues: Vec::new(),
            reentries: 0,
            free: FreePlaces::default(),
        })
    }

    /// Runs the script's body, and returns its first result.
    pub fn run_main(&mut self) -> VmResult<Value> {
        let main = self.make_closure(self.script.functions.len() - 1)?;
        self.call(main, [])
    }

    /// Calls a function from Rust, and returns its first result. Garbage may be collected meanwhile, so every table
    /// or closure that the caller needs afterwards must be reachable from the stack.
    pub fn call<const N: usize>(
        &mut self,
        function: Value,
        arguments: [Value; N],
    ) -> VmResult<Value> {
        let callee = self.stack.len();
        self.stack.push(function);
        self.stack.extend(arguments);
        self.call_on_stack(callee)
    }

    /// Pops the function at `callee` and the arguments above it, and returns its first result.
    pub fn call_on_stack(&mut self, callee: usize) -> VmResult<Value> {
        self.reenter(callee, ResultCount::One)?;
        Ok(self.pop())
    }

    /// Calls the function at `callee` with the values above it, and replaces them by its results.
    /// If it raises an error, they are dropped and the error is returned. This is the only place
    /// that recovers from an [`Unwind`], and it lets a [`StopReason`] through.
    pub fn call_protected(
        &mut self,
        callee: usize,
    ) -> std::result::Result<Option<Value>, StopReason> {
        let (frame, depth) = (self.frame, self.callers.len());
        match self.reenter(callee, ResultCount::All) {
            Ok(()) => Ok(None),
            Err(Unwind::Stopped(stop)) => Err(stop),
            Err(Unwind::Raised(error)) => {
                self.frame = frame;
                self.callers.truncate(depth);
                self.close_upvalues(callee);
                self.stack.truncate(callee);
                Ok(Some(error))
            }
        }
    }

    fn reenter(&mut self, callee: usize, results: ResultCount) -> VmResult {
        if self.reentries == MAX_REENTRIES {
            return self.exceed("C stack overflow");
        }
        let depth = self.callers.len();
        self.reentries += 1;
        let outcome = self.begin_call(callee, results).and_then(|()| self.execute(depth));
        self.reentries -= 1;
        outcome
    }

    /// Pushes a frame for a Lua function, which `execute` then runs, or runs a native function to
    /// its end.
    fn begin_call(&mut self, callee: usize, results: ResultCount) -> VmResult {
        if self.callers.len() >= MAX_FRAMES || self.stack.len() > MAX_STACK_VALUES {
            return self.exceed("stack overflow");
        }
        self.heap.budget.spend(STEPS_PER_CALL + self.stack.len() - callee)?;
        match self.stack[callee] {
            Value::Native(native) => self.run_native(native, None, callee, results),
            Value::Closure(ClosureId(index)) => match self.closures[index] {
                Closure::Lua { function, captured } => {
                    let base = self.arrange_arguments(function, callee)?;
                    let (function, instructions) = (Some(function), &*function.instructions);
                    self.push_frame(CallFrame {
                        function,
                        instructions,
                        next: 0,
                        callee,
                        base,
                        captured,
                        results,
                    })
                }
                Closure::Free => unreachable!("no value names a closure that has been freed"),
                Closure::Bound(native, state) => {
                    self.run_native(native, Some(state), callee, results)
                }
            },
            _ => {
                let object = self.stack[callee].clone();
                let handler = self.heap.metamethod(&object, "__call")?;
                if !handler.is_function() {
                    return self.fail_on_operand("call", &object, Some(0));
                }
                self.stack.insert(callee, handler);
                self.begin_call(callee, results)
            }
        }
    }

    /// Pads or truncates the arguments to the function's parameters, and returns where those start.
    /// In a function with `...`, the parameters are copied above the extra arguments, which stay
    /// where they are.
    fn arrange_arguments(&mut self, function: &Function, callee: usize) -> VmResult<usize> {
        let parameters = callee + 1..callee + 1 + usize::from(function.parameters);
        self.heap.budget.spend(parameters.len())?;
        if !function.is_vararg {
            self.set_height(parameters.end);
            return Ok(parameters.start);
        }
        let base = self.stack.len().max(parameters.end);
        self.set_height(base);
        self.stack.extend_from_within(parameters);
        Ok(base)
    }

    fn push_frame(&mut self, frame: CallFrame<'a>) -> VmResult {
        self.heap.budget.push(&mut self.callers, self.frame)?;
        self.frame = frame;
        Ok(())
    }

    fn pop_frame(&mut self) {
        self.frame = self.callers.pop().expect("every call has a caller");
    }

    fn run_native(
        &mut self,
        native: &'static NativeFunction,
        state: Option<TableId>,
        callee: usize,
        results: ResultCount,
    ) -> VmResult {
        self.push_frame(CallFrame::native(callee, results))?;
        let arguments = callee + 1..self.stack.len();
        (native.run)(&mut NativeCall {
            vm: self,
            arguments: arguments.clone(),
            name: native.name,
            state,
        })?;
        self.finish_call(arguments.end)
    }

    /// Leaves the running function, whose results are everything from `first_result` up.
    fn finish_call(&mut self, first_result: usize) -> VmResult {
        let CallFrame { callee, results, .. } = self.frame;
        self.close_upvalues(callee);
        if results == ResultCount::One {
            self.stack[callee] =
                self.stack.get_mut(first_result).map(std::mem::take).unwrap_or_default();
            self.stack.truncate(callee + 1);
        } else {
            self.heap.budget.spend(self.stack.len() - first_result)?;
            self.stack.drain(callee..first_result);
        }
        self.pop_frame();
        Ok(())
    }

    /// A Lua function takes the place of its caller, so that a chain of tail calls needs no room.
    fn tail_call(&mut self, callee: usize) -> VmResult {
        if !matches!(self.stack[callee], Value::Closure(_)) {
            return self.begin_call(callee, ResultCount::All);
        }
        let caller = self.frame;
        self.close_upvalues(caller.callee);
        self.stack.drain(caller.callee..callee);
        self.pop_frame();
        self.begin_call(caller.callee, caller.results)
    }

    #[inline]
    fn pop(&mut self) -> Value {
        self.stack.pop().expect("the compiler counts the stack")
    }

    #[inline]
    fn set_height(&mut self, height: usize) {
        self.stack.resize_with(height, Value::default);
    }

    fn make_closure(&mut self, index: usize) -> VmResult<Value> {
        let function = &self.script.functions[index];
        let freed = self.free.captures.get_mut(function.captures.len()).and_then(Vec::pop);
        let captured = freed.unwrap_or(self.captured.len());
        for (place, capture) in (captured..).zip(&function.captures) {
            self.heap.budget.spend(4)?;
            let upvalue = match *capture {
                UpvalueSource::Local(slot) => {
                    self.open_upvalue(self.frame.base + usize::from(slot))?
                }
                UpvalueSource::Upvalue(index) => self.upvalue_index(index),
            };
            match freed {
                Some(_) => self.captured[place] = upvalue,
                None => self.heap.budget.push(&mut self.captured, upvalue)?,
            }
        }
        self.add_closure(Closure::Lua { function, captured })
    }

    /// A function that calls `native` with this private state.
    pub fn bind(&mut self, native: &'static NativeFunction, state: TableId) -> VmResult<Value> {
        self.add_closure(Closure::Bound(native, state))
    }

    fn add_closure(&mut self, closure: Closure<'a>) -> VmResult<Value> {
        let id = self.heap.budget.place(&mut self.closures, &mut self.free.closures, closure)?;
        Ok(Value::Closure(ClosureId(id)))
    }

    /// The upvalue of a local, which all the closures that capture it share.
    fn open_upvalue(&mut self, stack_index: usize) -> VmResult<usize> {
        match self.open_upvalues.binary_search_by_key(&stack_index, |(stack_index, _)| *stack_index)
        {
            Ok(found) => Ok(self.open_upvalues[found].1),
            Err(position) => {
                let (upvalues, free) = (&mut self.upvalues, &mut self.free.upvalues);
                let upvalue = self.heap.budget.place(upvalues, free, Upvalue::Open(stack_index))?;
                self.heap.budget.push(&mut self.open_upvalues, (stack_index, upvalue))?;
                // Only locals of the running function can come after this one.
                self.open_upvalues[position..].rotate_right(1);
                Ok(upvalue)
            }
        }
    }

    /// Closes the upvalues at or above `height`, by copying their values off the stack before it
    /// shrinks.
    #[inline]
    fn close_upvalues(&mut self, height: usize) {
        while let Some((stack_index, upvalue)) =
            self.open_upvalues.pop_if(|(stack_index, _)| *stack_index >= height)
        {
            // A `local function` is captured before it has a value, which an error can prevent.
            let value = self.stack.get(stack_index).cloned().unwrap_or_default();
            self.upvalues[upvalue] = Upvalue::Closed(value);
        }
    }

    fn upvalue_index(&self, index: u8) -> usize {
        self.captured[self.frame.captured + usize::from(index)]
    }

    fn upvalue(&mut self, index: u8) -> &mut Value {
        let index = self.upvalue_index(index);
        match &mut self.upvalues[index] {
            Upvalue::Open(stack_index) => &mut self.stack[*stack_index],
            Upvalue::Closed(value) => value,
        }
    }

    /// The line that the innermost Lua function has reached.
    pub fn current_line(&self) -> Option<u32> {
        self.frame.line().or_else(|| self.callers.iter().rev().find_map(CallFrame::line))
    }

    /// Raises `message`, prefixed with the position in the function that is `level` calls up, if
    /// that is a Lua function.
    #[cold]
    pub fn fail_at<T>(&mut self, level: usize, message: &[u8]) -> VmResult<T> {
        let frame = match level {
            0 => Some(&self.frame),
            _ => self.callers.len().checked_sub(level).map(|index| &self.callers[index]),
        };
        let budget = &mut self.heap.budget;
        budget.spend(64)?;
        let mut text = StringBuilder::new(budget)?;
        if let Some(line) = frame.and_then(CallFrame::line) {
            text.append(format!("{CHUNK_NAME}:{line}: "), budget)?;
        }
        text.append(message, budget)?;
        Err(Unwind::Raised(text.finish().into()))
    }

    /// Raises an error at the position of the running function, or of its caller if the running
    /// function is native.
    #[cold]
    pub fn fail<T>(&mut self, message: impl Display) -> VmResult<T> {
        self.fail_at(self.frame.function.is_none().into(), message.to_string().as_bytes())
    }

    /// Raises an error where Redis, whose limits are others, might go on.
    #[cold]
    pub fn exceed<T>(&mut self, message: impl Display) -> VmResult<T> {
        self.heap.budget.host.note_limit();
        self.fail(message)
    }

    /// Raises the error that Redis raises at the same limit.
    #[cold]
    pub fn exceed_as_redis<T>(&mut self, message: impl Display) -> VmResult<T> {
        self.heap.budget.host.note_limit_of_redis();
        self.fail(message)
    }

    /// Raises an error about a value, which may be an operand of the running instruction.
    #[cold]
    fn fail_on_operand<T>(
        &mut self,
        action: &str,
        value: &Value,
        operand: Option<u8>,
    ) -> VmResult<T> {
        let (CallFrame { function, next, .. }, kind) = (self.frame, value.type_name());
        let variable = operand.and_then(|operand| function?.operand_name(next as u32 - 1, operand));
        let Some(variable) = variable else {
            return self.fail(format!("attempt to {action} a {kind} value"));
        };
        let name = self.heap.display(&self.script.constants[variable.name as usize])?;
        let (role, name) = (variable.kind.as_str(), String::from_utf8_lossy(&name));
        self.fail(format!("attempt to {action} {role} '{name}' (a {kind} value)"))
    }
}
