//! `redis.call`: from a script to the data commands, within the script's own transaction.

use mlua::{Lua, MultiValue, Value};
use resp::{Args, OwnedArgs, Protocol, Reply};

use super::budget::{Budget, OUT_OF_MEMORY};
use super::convert::{Answer, single_field, to_lua};
use super::{Access, number};
use crate::MAX_REQUEST_BYTES;
use crate::failure::{Failure, Outcome, fail};
use crate::table::{self, Command, Flag, Run};
use crate::txn::Txn;

const STEPS_PER_CALL: usize = 200;
const BYTES_PER_STEP: usize = 16;

/// An error that already starts with its code.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CommandError(String);

pub struct Bridge<'b, 't, 'm> {
    txn: &'b mut Txn<'t, 'm>,
    budget: &'b Budget,
    access: Access,
    /// The protocol that the script speaks, which need not be its client's.
    protocol: Protocol,
}

impl<'b, 't, 'm> Bridge<'b, 't, 'm> {
    pub fn new(txn: &'b mut Txn<'t, 'm>, access: Access, budget: &'b Budget) -> Self {
        Self { txn, budget, access, protocol: Protocol::Resp2 }
    }

    pub fn call(&mut self, lua: &Lua, words: MultiValue) -> mlua::Result<Value> {
        self.attempt(lua, words)?.map_err(mlua::Error::external)
    }

    pub fn pcall(&mut self, lua: &Lua, words: MultiValue) -> mlua::Result<Value> {
        self.attempt(lua, words)?.or_else(|CommandError(error)| single_field(lua, "err", error))
    }

    pub fn setresp(&mut self, version: i64) -> mlua::Result<()> {
        self.protocol = match version {
            2 => Protocol::Resp2,
            3 => Protocol::Resp3,
            _ => {
                return Err(mlua::Error::external(CommandError(
                    "ERR RESP version must be 2 or 3.".into(),
                )));
            }
        };
        Ok(())
    }

    /// Gives the client what the script returned.
    pub fn answer(self, value: &Value) -> mlua::Result<()> {
        Answer { reply: self.txn.reply.reborrow(), protocol: self.protocol, budget: self.budget }
            .write(value, 0)
    }

    /// The command writes after the client's reply so far, and that is then taken back.
    fn attempt(
        &mut self,
        lua: &Lua,
        words: MultiValue,
    ) -> mlua::Result<Result<Value, CommandError>> {
        self.budget.spend(STEPS_PER_CALL + words.len())?;
        let start = self.txn.reply.mark();
        let client_protocol = std::mem::replace(&mut self.txn.reply.protocol, self.protocol);
        let result = match encode(words).and_then(|args| self.run(args.as_args())) {
            Ok(()) => self.read_back(lua, start).map(Ok),
            Err(Failure::Error(error)) => Ok(Err(CommandError(error.into_owned()))),
            Err(failure) => Err(self.budget.stop(failure)),
        };
        self.txn.reply.rewind(start);
        self.txn.reply.protocol = client_protocol;
        result
    }

    fn read_back(&self, lua: &Lua, start: usize) -> mlua::Result<Value> {
        let bytes = self.txn.reply.since(start);
        self.budget
            .spend(bytes.len() / BYTES_PER_STEP + memchr::memchr_iter(b'\n', bytes).count())?;
        let (reply, _) =
            Reply::parse(bytes).ok().flatten().expect("a command writes one whole reply");
        to_lua(lua, &reply, self.protocol)
    }

    fn run(&mut self, args: Args<'_>) -> Outcome {
        let command = resolve(args)?;
        let (Run::Data(handler), false) = (command.run, command.is(Flag::NoScript)) else {
            return fail("ERR This Redis command is not allowed from script");
        };
        if command.is(Flag::Write) && self.access == Access::Read {
            return fail("ERR Write commands are not allowed from read-only scripts.");
        }
        match (command.slot(args)?, self.txn.slot) {
            (Some(_), None) => {
                fail("ERR Script attempted to access a key, but declared none; pass one in KEYS")
            }
            (Some(slot), Some(own)) if slot != own => {
                fail("ERR Script attempted to access keys that do not hash to the same slot")
            }
            _ => handler.run(self.txn, args),
        }
    }
}

fn encode(words: MultiValue) -> Outcome<OwnedArgs> {
    let mut args = OwnedArgs::default();
    for word in words {
        match &word {
            Value::String(text) => args.push(&text.as_bytes()),
            other if let Some(value) = number::of(other) => {
                args.push(number::spell(value, 17).as_bytes())
            }
            _ => return fail("ERR Lua redis lib command arguments must be strings or integers"),
        }
        if args.held_bytes() > 2 * MAX_REQUEST_BYTES {
            return Err(Failure::Excess(OUT_OF_MEMORY));
        }
    }
    Ok(args)
}

fn resolve(args: Args<'_>) -> Outcome<&'static Command> {
    let name =
        args.get(0).ok_or("ERR Please specify at least one argument for this redis lib call")?;
    table::find(name).ok_or("ERR Unknown Redis command called from script")?;
    table::resolve(args).or(fail("ERR Wrong number of args calling Redis command from script"))
}
