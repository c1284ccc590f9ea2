//! What the interpreter sees of a request: its meter, its reply, and `redis.call`, which runs a data
//! command within the script's own transaction.

use lua::Stop;
use resp::{Args, Protocol, Writer};

use super::Access;
use crate::failure::{Failure, Outcome, fail};
use crate::table::{self, Command, Flag, Run};
use crate::txn::Txn;

/// About what one of the interpreter's steps takes. It only decides how often the clock is read.
const STEP_NS: usize = 8;
/// To free one of the interpreter's blocks, and for the allocator to merge it (journal 044).
const FREE_NS: usize = 100;
const OUT_OF_MEMORY: &str = "ERR the script needed a string of over 4 MiB, or over 32 MiB in all \
                             (less on a node with under 512 MiB), and was rolled back";

pub struct Bridge<'b, 't, 'm> {
    txn: &'b mut Txn<'t, 'm>,
    access: Access,
    /// Why the script was stopped: a limit of the request, or a page that is absent.
    failure: Option<Failure>,
}

impl<'b, 't, 'm> Bridge<'b, 't, 'm> {
    pub fn new(txn: &'b mut Txn<'t, 'm>, access: Access) -> Self {
        Self { txn, access, failure: None }
    }

    /// The failure behind an interpreter's [`Stop`].
    pub fn explain(self, stop: Stop) -> Failure {
        match stop {
            Stop::Host => self.failure.expect("the bridge notes why it stops a script"),
            Stop::OutOfMemory => Failure::LimitExceeded(OUT_OF_MEMORY),
        }
    }

    fn stop(&mut self, failure: Failure) -> Stop {
        self.failure = Some(failure);
        Stop::Host
    }

    /// Runs a command, and returns a copy of the reply or the error that it writes.
    fn capture(&mut self, args: Args<'_>) -> Outcome<Vec<u8>> {
        let start = self.txn.reply.mark();
        // The script must have room for the reply, and for the values that it becomes.
        let most_bytes = super::max_memory_bytes(self.txn.meter) / 2;
        let request_limit = *self.txn.reply.limit_mut();
        *self.txn.reply.limit_mut() = request_limit.min(start + most_bytes);
        let outcome = self.run(args);
        *self.txn.reply.limit_mut() = request_limit;
        match outcome {
            Ok(()) | Err(Failure::LimitExceeded(_))
                if self.txn.reply.mark() - start > most_bytes =>
            {
                return Err(Failure::LimitExceeded(OUT_OF_MEMORY));
            }
            Err(Failure::Reply(error)) => {
                self.txn.reply.rewind(start);
                self.txn.reply.error(&*error);
            }
            outcome => outcome?,
        }
        self.txn.meter.check_reply(&self.txn.reply)?;
        let reply = self.txn.reply.written_since(start);
        self.txn.meter.charge(reply.len())?;
        Ok(reply.to_vec())
    }

    fn run(&mut self, args: Args<'_>) -> Outcome {
        let command = resolve(args)?;
        let (Run::Data(handler), false) = (command.handler, command.has_flag(Flag::NoScript))
        else {
            return fail("ERR This Redis command is not allowed from script");
        };
        if command.has_flag(Flag::Write) && self.access == Access::Read {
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

impl lua::Host for Bridge<'_, '_, '_> {
    fn charge(&mut self, steps: usize) -> Result<(), Stop> {
        self.txn.meter.charge(steps * STEP_NS).map_err(|failure| self.stop(failure))
    }

    fn reserve_cleanup(&mut self, blocks: usize) {
        self.txn.meter.reserve_cleanup(blocks * FREE_NS);
    }

    /// The command writes after the client's reply so far, and that is then taken back.
    fn call(&mut self, command: Args<'_>, protocol: Protocol) -> Result<Vec<u8>, Stop> {
        let start = self.txn.reply.mark();
        let client_protocol = std::mem::replace(&mut self.txn.reply.protocol, protocol);
        let reply = self.capture(command);
        self.txn.reply.rewind(start);
        self.txn.reply.protocol = client_protocol;
        reply.map_err(|failure| self.stop(failure))
    }

    fn reply(&mut self) -> Writer<'_> {
        self.txn.reply.reborrow()
    }
}

fn resolve(args: Args<'_>) -> Outcome<&'static Command> {
    let name =
        args.get(0).ok_or("ERR Please specify at least one argument for this redis lib call")?;
    table::find(name).ok_or("ERR Unknown Redis command called from script")?;
    table::resolve(args).or(fail("ERR Wrong number of args calling Redis command from script"))
}
