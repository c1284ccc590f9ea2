//! `ONCE`. The parser takes a request's ticket off, so this is only what is left for other uses of the name.

use resp::RequestArgs;

use crate::failure::{CommandResult, fail};
use crate::request::CommandFlag::{Fast, Unrestricted};
use crate::request::{CommandSpec, RequestContext, node};

pub const COMMANDS: &[CommandSpec] = &[node(
    "once",
    -3,
    &[Fast, Unrestricted],
    once,
    "Runs the command that follows a ticket, unless that ticket has run. A repeat gets the first reply.",
)
.with_difference("Redis has no such command. See [tickets](../tickets.md).")];

fn once(_: &mut RequestContext, _: RequestArgs) -> CommandResult {
    fail("ERR invalid ticket: a request has only one ONCE")
}
