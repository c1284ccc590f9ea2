//! One Lua state, which runs every script of a node in turn.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use mlua::chunk::ChunkMode;
use mlua::{Function, HookTriggers, Lua, LuaOptions, MultiValue, StdLib, Value, VmState};

use super::bridge::{Bridge, CommandError};
use super::budget::{Budget, MAX_MEMORY_BYTES, OUT_OF_MEMORY};
use super::{Call, Digest, library};
use crate::failure::{Failure, Outcome, fail};
use crate::meter::RequestMeter;
use crate::txn::Txn;

const CHUNK_NAME: &str = "@user_script";
const INSTRUCTIONS_PER_CHECK: u32 = 25;
/// All that Lua says of a refused allocation. It calls no error handler.
const NO_MEMORY: &str = "not enough memory";

pub struct Interpreter {
    compiled: BTreeMap<Digest, Function>,
    /// From `sandbox.lua`: `run(script, KEYS, ARGV, call, pcall, setresp)`.
    run: Function,
    budget: Rc<Budget>,
    lua: Lua,
}

impl Interpreter {
    pub fn new(meter: Rc<RequestMeter>) -> Self {
        Self::assemble(Rc::new(Budget::new(meter))).expect("the sandbox is sound")
    }

    fn assemble(budget: Rc<Budget>) -> mlua::Result<Self> {
        let lua = Lua::new_with(StdLib::STRING | StdLib::TABLE | StdLib::MATH, LuaOptions::new())?;
        let native = library::natives(&lua, &budget)?;
        let shared = budget.clone();
        native.set("catch", lua.create_function(move |lua, error| catch(lua, &shared, error))?)?;
        let shared = budget.clone();
        // A handler that raises an error is called again for it, two hundred deep.
        let handler = move |lua: &Lua, error| Ok(report(lua, &shared, error).ok());
        native.set("report", lua.create_function(handler)?)?;
        let (environment, run) =
            lua.load(include_str!("sandbox.lua")).set_name("=sandbox").call(native)?;
        lua.set_globals(environment)?;

        let shared = budget.clone();
        lua.set_hook(
            HookTriggers::new().every_nth_instruction(INSTRUCTIONS_PER_CHECK),
            move |_, _| {
                shared.spend(INSTRUCTIONS_PER_CHECK as usize)?;
                shared.check_time().map(|()| VmState::Continue)
            },
        )?;
        Ok(Self { compiled: BTreeMap::new(), run, budget, lua })
    }

    pub fn used_bytes(&self) -> usize {
        self.lua.used_memory()
    }

    pub fn forget(&mut self, digest: Digest) {
        self.compiled.remove(&digest);
    }

    pub fn compile(&mut self, digest: Digest, code: &[u8]) -> Outcome<Function> {
        if let Some(script) = self.compiled.get(&digest) {
            return Ok(script.clone());
        }
        // Crafted bytecode can write anywhere in the process.
        let chunk = self.lua.load(code).set_name(CHUNK_NAME).set_mode(ChunkMode::Text);
        let script = chunk.into_function().map_err(|error| {
            format!("ERR Error compiling script (new function): {}", message(&error))
        })?;
        self.compiled.insert(digest, script.clone());
        Ok(script)
    }

    pub fn run(
        &mut self,
        digest: Digest,
        code: &[u8],
        call: &Call<'_>,
        txn: &mut Txn<'_, '_>,
    ) -> Outcome {
        let script = self.compile(digest, code)?;
        self.budget.begin();
        self.limit_memory(self.used_bytes() + MAX_MEMORY_BYTES);
        let outcome = self.execute(script, digest, call, txn);
        self.limit_memory(0);
        match (self.budget.end(), outcome) {
            (Some(doom), _) => Err(doom),
            (None, Ok(outcome)) => outcome,
            // Every error of the script's own is caught, which leaves those of Lua's memory and stack.
            (None, Err(_)) => Err(Failure::Excess(OUT_OF_MEMORY)),
        }
    }

    fn limit_memory(&self, bytes: usize) {
        self.lua.set_memory_limit(bytes).expect("the state has our allocator");
    }

    fn execute(
        &self,
        script: Function,
        digest: Digest,
        call: &Call<'_>,
        txn: &mut Txn<'_, '_>,
    ) -> mlua::Result<Outcome> {
        let lua = &self.lua;
        library::seed_random(lua, txn.random.next());
        let (keys, argv) = (lua.create_table()?, lua.create_table()?);
        for (index, word) in call.words.iter().enumerate() {
            if index < call.keys { &keys } else { &argv }.raw_push(lua.create_string(word)?)?;
        }
        let bridge = RefCell::new(Bridge::new(txn, call.access, &self.budget));
        let (returned, value): (bool, Value) = lua.scope(|scope| {
            let call = scope
                .create_function(|lua, words: MultiValue| bridge.borrow_mut().call(lua, words))?;
            let pcall = scope
                .create_function(|lua, words: MultiValue| bridge.borrow_mut().pcall(lua, words))?;
            let setresp =
                scope.create_function(|_, version| bridge.borrow_mut().setresp(version))?;
            self.run.call((script, keys, argv, call, pcall, setresp))
        })?;
        if returned {
            return bridge.into_inner().answer(&value).map(Ok);
        }
        Ok(match value {
            Value::Table(report) => {
                let (error, line): (String, Option<usize>) =
                    (report.raw_get(1)?, report.raw_get(2)?);
                let place = line
                    .map(|line| format!(" script: {}, on {CHUNK_NAME}:{line}.", digest.as_str()));
                fail(error + &place.unwrap_or_default())
            }
            // The handler was not run, or could not finish.
            _ => Err(Failure::Excess(OUT_OF_MEMORY)),
        })
    }
}

/// What a script's `pcall` returns for an error, unless the script is doomed.
fn catch(lua: &Lua, budget: &Budget, error: Value) -> mlua::Result<Value> {
    let error = match &error {
        Value::Error(native) => Value::String(lua.create_string(message(native))?),
        Value::Table(table) if let text @ Value::String(_) = table.raw_get("err")? => text,
        _ => error,
    };
    if error.as_string().is_some_and(|text| text == NO_MEMORY) {
        return Err(budget.stop(Failure::Excess(OUT_OF_MEMORY)));
    }
    budget.spend(1).map(|()| error)
}

/// The handler of an error that the script did not catch: its text for the client, and its line.
fn report(lua: &Lua, budget: &Budget, error: Value) -> mlua::Result<mlua::Table> {
    let has_code = match &error {
        Value::Error(native) => {
            matches!(cause(native), mlua::Error::ExternalError(external) if external.is::<CommandError>())
        }
        other => other.is_table(),
    };
    let text = match catch(lua, budget, error)? {
        Value::Table(_) => "ERR unknown error".to_owned(),
        Value::String(text) => text.to_string_lossy(),
        other => other.to_string()?,
    };
    let in_script = |frame: &mlua::debug::Debug<'_>| {
        frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
    };
    let line = (1..8).find_map(|level| lua.inspect_stack(level, in_script).flatten());
    let report = lua.create_sequence_from([if has_code { text } else { format!("ERR {text}") }])?;
    report.raw_push(line)?;
    Ok(report)
}

fn cause(error: &mlua::Error) -> &mlua::Error {
    match error {
        mlua::Error::CallbackError { cause: inner, .. } => cause(inner),
        _ => error,
    }
}

fn message(error: &mlua::Error) -> String {
    match cause(error) {
        mlua::Error::MemoryError(_) => NO_MEMORY.to_owned(),
        mlua::Error::RuntimeError(message) | mlua::Error::SyntaxError { message, .. } => {
            message.clone()
        }
        other => other.to_string(),
    }
}
