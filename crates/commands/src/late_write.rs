//! What a client's next request would do, told without running it.
//!
//! A write whose client may have given up on it must wait, and would otherwise run twice (journal/930).

use cluster::HashSlot;
use resp::{ParsedRequest, RequestParser};

use crate::arg::ArgExt;
use crate::category::Category;
use crate::dispatch::parse_limits;
use crate::engine::CommandEngine;
use crate::groups::COMMAND_TABLE;
use crate::request::{ClientId, ClientSession, CommandFlag, CommandHandler, CommandSpec};
use crate::settings::RequestLimits;

/// A transaction with more commands is taken to write, so that judging it takes little time.
const MAX_JUDGED_COMMANDS: usize = 256;
/// To run one of these twice in a row leaves what one run does.
const IDEMPOTENT_WRITES: [&str; 16] = [
    "hset",
    "setex",
    "expire",
    "del",
    "psetex",
    "mset",
    "hmset",
    "unlink",
    "hdel",
    "sadd",
    "srem",
    "zrem",
    "pexpire",
    "expireat",
    "pexpireat",
    "getex",
];

impl CommandEngine {
    /// Whether the write that `input` begins with may simply run again, if its reply is lost.
    pub fn is_idempotent(&mut self, client: ClientId, input: &[u8]) -> bool {
        let session = &self.shared.sessions[&client];
        let Some((command, request)) = peek(&mut self.parser, session, input) else { return false };
        if command.name != "set" {
            return IDEMPOTENT_WRITES.contains(&command.name);
        }
        // With these options, the second reply would say that another client had come first.
        let asks_about_old_value =
            |option: &[u8]| ["nx", "get", "ifeq"].iter().any(|it| option.is_keyword(it));
        !request.args.iter().skip(3).any(asks_about_old_value)
    }

    /// Whether the first request in `input` may change a key.
    #[cold]
    pub fn may_write_next(&mut self, client: ClientId, input: &[u8]) -> bool {
        let session = &self.shared.sessions[&client];
        let Some((command, _)) = peek(&mut self.parser, session, input) else { return false };
        match &session.queue {
            Some(queue) if command.name == "exec" => {
                let mut queued = queue.iter().enumerate();
                queued.any(|(index, (it, _))| index >= MAX_JUDGED_COMMANDS || it.may_write())
            }
            // The command is only queued.
            Some(_) => false,
            None => command.may_write(),
        }
    }

    /// The slot of the request that is all of `input`, if that is a read outside any transaction.
    #[cold]
    pub fn slot_of_lone_read(&mut self, client: ClientId, input: &[u8]) -> Option<HashSlot> {
        let session = &self.shared.sessions[&client];
        let (command, ParsedRequest { args, length }) = peek(&mut self.parser, session, input)?;
        let is_lone_read = length == input.len()
            && command.has_flag(CommandFlag::Read)
// If `XREAD` were sent again, its `$` would skip the entries that came meanwhile.
&& !command.categories.contains(Category::Blocking)
            && matches!(command.handler, CommandHandler::Data(_))
            && session.queue.is_none()
            && session.watches.iter().len() == 0;
        command.slot(args).ok()?.filter(|_| is_lone_read)
    }
}

/// The first request in a client's `input`, if that is complete and names a command.
fn peek<'a>(
    parser: &'a mut RequestParser,
    session: &ClientSession,
    input: &'a [u8],
) -> Option<(&'static CommandSpec, ParsedRequest<'a>)> {
    // A large request arrives in many pieces, and must not be parsed from its start for each.
    let mut progress = session.progress;
    // A request that passes this node's own limits is refused when it runs.
    let limits = parse_limits(session, input, RequestLimits::MAX);
    let request = parser.parse(input, &mut progress, limits).ok()?;
    let request = request.filter(|it| !it.args.is_empty())?;
    Some((COMMAND_TABLE.resolve(request.args).ok()?, request))
}
