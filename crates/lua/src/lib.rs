//! Lua 5.1 as Redis scripts know it, made to run hostile code (journal 039).
//!
//! `compiler` turns a script's text into the instructions of `code`, `vm` runs them, and `library`
//! is all that they can call. These rules hold throughout:
//!
//! - **No `unsafe`**, so no script can touch memory that is not its own.
//! - **Work and memory are paid for before they are used**, by charging the `budget`. No string is longer
//!   than [`MAX_STRING_BYTES`], which bounds the work between two payments.
//! - **A script cannot catch being stopped.** A stop is a variant of a Rust error, and not a Lua value.
//! - **Nothing outlives a run.** Tables and closures sit in arenas that are dropped at its end, and
//!   are collected only if it grows large. There is no finalizer or weak table. Runs share only an immutable [`Library`].
//! - **Every recursion has a depth limit**, and calls between Lua functions do not recurse at all.
//! - **Hashes are keyed**, and tables keep the order of insertion, so no result reveals the key.

#![forbid(unsafe_code)]

mod budget;
mod code;
mod compiler;
mod heap;
mod library;
mod number;
mod reply;
mod table;
mod value;
mod vm;

pub use budget::{MAX_STRING_BYTES, StopReason};
pub use code::CompiledScript;
pub use library::Library;
pub use number::format_trimmed;
use resp::{ReplyWriter, RequestArgs, RespVersion};

use crate::budget::RunBudget;
use crate::value::Value;
use crate::vm::{Unwind, Vm};

/// The name that errors give to a script's text.
pub const CHUNK_NAME: &str = "user_script";
const MAX_ERROR_BYTES: usize = 64 << 10;

/// What a script needs from the request that runs it.
pub trait ScriptHost {
    /// Counts work that is about to be done. A step is one simple instruction: a few nanoseconds.
    fn charge(&mut self, steps: usize) -> Result<(), StopReason>;

    /// Reports how many allocations the run holds, and their size. Freeing them at its end cannot be stopped,
    /// so a host that cannot [`rest`](Self::rest) must set time aside.
    fn report_memory(&mut self, blocks: usize, bytes: usize);

    /// Reports some microseconds of work that cannot be stopped. The host may suspend the run meanwhile.
    fn rest(&mut self) {}

    /// Reports an error that comes of one of this interpreter's own limits. The script may catch it.
    fn note_limit(&mut self) {}

    /// The same, for a limit at which Redis raises the same error.
    fn note_limit_of_redis(&mut self) {}

    /// Runs a command for the script, and returns its reply, or its error, in this protocol.
    fn call(
        &mut self,
        command: RequestArgs<'_>,
        protocol: RespVersion,
    ) -> Result<Vec<u8>, StopReason>;

    /// Whether the script's user has the rights to a command, or else why it is no command.
    fn is_permitted(
        &mut self,
        command: RequestArgs<'_>,
    ) -> Result<Result<bool, String>, StopReason>;

    /// Where the script's result goes.
    fn reply(&mut self) -> ReplyWriter<'_>;
}

/// Why a script did not compile, or did not return.
#[derive(Debug, PartialEq, Eq)]
pub enum ScriptError {
    /// A syntax error, or an error that the script raised and did not catch.
    Script {
        /// What went wrong. For a run, it starts with a code such as `ERR`.
        message: String,
        /// The line that was running, if one was.
        line: Option<u32>,
    },
    /// The script was stopped, and part of its result may have been written.
    Stopped(StopReason),
}

impl From<StopReason> for ScriptError {
    fn from(stop: StopReason) -> Self {
        Self::Stopped(stop)
    }
}

/// What differs from one run of a script to the next.
#[derive(Clone, Copy)]
pub struct Invocation<'a> {
    /// `KEYS`, then `ARGV`.
    pub words: RequestArgs<'a>,
    /// How many of the words are `KEYS`.
    pub keys: usize,
    /// For `math.random`.
    pub seed: u64,
    /// The most that the script's values and its result may take together.
    pub memory_bytes: usize,
}

impl CompiledScript {
    /// Compiles the text of a script. There is no way to load instructions from outside.
    pub fn compile(text: &[u8], host: &mut dyn ScriptHost) -> Result<Self, ScriptError> {
        compiler::compile(text, host)
    }

    /// Runs the script, and writes what it returns to the host's reply.
    pub fn run(
        &self,
        library: &Library,
        invocation: Invocation<'_>,
        host: &mut dyn ScriptHost,
    ) -> Result<(), ScriptError> {
        let budget = RunBudget::new(host, invocation.memory_bytes);
        let mut vm = Vm::new(self, library, budget, invocation)?;
        let outcome = run_to_reply(&mut vm);
        vm.dismantle();
        outcome
    }
}

fn run_to_reply(vm: &mut Vm<'_>) -> Result<(), ScriptError> {
    let outcome = match vm.run_main() {
        Ok(result) => Ok(reply::write(&mut vm.heap, &result, vm.protocol)?),
        Err(Unwind::Raised(error)) => {
            Err(ScriptError::Script { message: describe(vm, &error)?, line: vm.current_line() })
        }
        Err(Unwind::Stopped(stop)) => return Err(stop.into()),
    };
    vm.heap.budget.report_steps()?;
    outcome
}

/// The text of an error that the script did not catch. A table's `err` already starts with a code.
fn describe(vm: &mut Vm<'_>, error: &Value) -> Result<String, StopReason> {
    let (prefix, text) = match error {
        Value::Table(table) => match vm.heap.table(*table).field("err") {
            Value::String(text) => ("", text.clone()),
            _ => return Ok("ERR unknown error".to_owned()),
        },
        other => ("ERR ", vm.heap.display(other)?),
    };
    let text = &text[..text.len().min(MAX_ERROR_BYTES)];
    vm.heap.budget.spend(text.len())?;
    Ok(format!("{prefix}{}", String::from_utf8_lossy(text)))
}
