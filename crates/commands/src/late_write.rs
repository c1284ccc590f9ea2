//! Whether a request would do harm, if its client had given up on it. This is told without running it (journal/842).
//!
//! Such a request may undo a later write. Or it may arrive before its client sends it again, and so count twice.

use cluster::{HashSlot, MonoTime};
use resp::{ParsedRequest, RequestArgs, RequestParser};

use crate::arg::ArgExt;
use crate::engine::CommandEngine;
use crate::groups::COMMAND_TABLE;
use crate::lookahead::AUTHENTICATED_LIMITS;
use crate::recent_writes::RecentWrites;
use crate::request::{ClientId, ClientSession, CommandFlag, CommandHandler, CommandSpec};

/// A request with more words is taken to be harmful, so that judging it takes little time.
const MAX_JUDGED_WORDS: usize = 512;
/// The writes that leave the same keys whether they run once or twice, whatever their arguments.
const IDEMPOTENT_COMMANDS: &[&str] = &[
    "del",
    "expire",
    "expireat",
    "hdel",
    "hmset",
    "hset",
    "mset",
    "persist",
    "pexpire",
    "pexpireat",
    "psetex",
    "sadd",
    "setex",
    "srem",
    "unlink",
    "zrem",
];
/// The options with which `SET` does not depend on the old value.
const PLAIN_SET_OPTIONS: &[&str] = &["ex", "exat", "keepttl", "px", "pxat"];

/// What a request would do, if it had been sent long ago. The cases get worse in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LateEffect {
    /// It changes no key.
    Reads,
    /// It can be repeated, and changes only keys that nobody has written since.
    Harmless,
    /// It may undo a later write, or count twice.
    Harmful,
}

impl CommandEngine {
    /// The node must say the time before each run of requests.
    #[inline]
    pub fn set_time(&mut self, now: MonoTime) {
        self.shared.observers.recent_writes.set_time(now);
    }

    /// What the first request in `input` would do, if it had been on its way `since` then, or for ever.
    #[cold]
    pub fn late_effect(
        &mut self,
        client: ClientId,
        input: &[u8],
        since: Option<MonoTime>,
    ) -> LateEffect {
        let session = &self.shared.sessions[&client];
        let Some((command, ParsedRequest { args, .. })) = peek(&mut self.parser, session, input)
        else {
            return LateEffect::Reads;
        };
        let mut judge = Judge { writes: &self.shared.observers.recent_writes, since, words: 0 };
        match &session.queue {
            Some(queue) if command.name == "exec" => {
                // A client whose watched transaction has timed out reads again, and so would build on it.
                judge.since = since.filter(|_| session.watches.iter().len() == 0);
                let effects = queue.iter().map(|(command, args)| judge.effect_of(command, args));
                effects.take(MAX_JUDGED_WORDS + 1).max().unwrap_or(LateEffect::Reads)
            }
            Some(_) => LateEffect::Reads,
            None if command.may_write() => judge.effect_of(command, args),
            None => LateEffect::Reads,
        }
    }

    /// The slot of the request that is all of `input`, if that is a read outside any transaction.
    #[cold]
    pub fn slot_of_lone_read(&mut self, client: ClientId, input: &[u8]) -> Option<HashSlot> {
        let session = &self.shared.sessions[&client];
        let (command, ParsedRequest { args, length }) = peek(&mut self.parser, session, input)?;
        let is_lone_read = length == input.len()
            && command.has_flag(CommandFlag::Read)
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
    let request = parser.parse(input, &mut progress, AUTHENTICATED_LIMITS).ok()?;
    let request = request.filter(|it| !it.args.is_empty())?;
    Some((COMMAND_TABLE.resolve(request.args).ok()?, request))
}

struct Judge<'a> {
    writes: &'a RecentWrites,
    since: Option<MonoTime>,
    /// The words of the commands so far.
    words: usize,
}

impl Judge<'_> {
    fn effect_of(&mut self, command: &CommandSpec, args: RequestArgs<'_>) -> LateEffect {
        self.words += args.len();
        if self.words > MAX_JUDGED_WORDS {
            return LateEffect::Harmful;
        }
        if !command.may_write() {
            return LateEffect::Reads;
        }
        let undoes_nothing =
            |since| !command.keys_in(args).any(|key| self.writes.may_be_written(key, since));
        if is_idempotent(command, args) && self.since.is_some_and(undoes_nothing) {
            LateEffect::Harmless
        } else {
            LateEffect::Harmful
        }
    }
}

fn is_idempotent(command: &CommandSpec, args: RequestArgs<'_>) -> bool {
    let is_plain = |word: &[u8]| {
        PLAIN_SET_OPTIONS.iter().any(|option| word.is_keyword(option)) || word.integer().is_ok()
    };
    match command.name {
        "set" => args.skip(3).iter().all(is_plain),
        name => IDEMPOTENT_COMMANDS.contains(&name),
    }
}
