//! What a client's next request would do, told without running it.
//!
//! A write whose client may have given up on it must wait, and would otherwise run twice (journal/930).

use cluster::{HashSlot, MonoTime};
use resp::{ParseProgress, ParsedRequest, RequestArgs, RequestParser};

use crate::acl::AclUser;
use crate::arg::ArgExt;
use crate::category::Category;
use crate::dispatch::parse_limits;
use crate::engine::CommandEngine;
use crate::groups::COMMAND_TABLE;
use crate::left_keys::{LeftKeys, reach_of};
use crate::observers::TxnObservers;
use crate::request::{
    ClientId, ClientSession, CommandFlag, CommandHandler, CommandSpec, missing_right,
};
use crate::settings::RequestLimits;

/// A transaction with more commands is taken to write, so that judging it takes little time.
const MAX_JUDGED_COMMANDS: usize = 256;
/// So much input takes a few milliseconds to parse.
const MAX_CLAIMED_BYTES_PER_CALL: usize = 1 << 20;
/// Neither what these write nor their replies depend on what was there.
const BLIND_WRITES: [&str; 4] = ["setex", "psetex", "mset", "hmset"];
/// The options with which the reply to `SET` tells of the old value.
const CONDITIONS_OF_SET: [&str; 4] = ["nx", "xx", "get", "ifeq"];

/// What a request would do if it ran a second time, just after the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecondRun {
    /// It changes nothing.
    Reads,
    /// It leaves what the first run left, and gives the same reply.
    Overwrites,
    /// It may change its keys further, or give another reply.
    Differs,
}

impl SecondRun {
    /// Judges a request that may write, whose command has this `name`.
    pub fn of_write(name: &str, args: RequestArgs<'_>) -> Self {
        let is_condition = |option: &[u8]| CONDITIONS_OF_SET.iter().any(|it| option.is_keyword(it));
        let is_plain_set = name == "set" && !args.iter().skip(3).any(is_condition);
        if is_plain_set || BLIND_WRITES.contains(&name) { Self::Overwrites } else { Self::Differs }
    }
}

/// How far one call has got through the input that a client has left.
pub struct ClaimedInput {
    /// How much of the input it has been through.
    pub bytes: usize,
    /// Whether that has any write or message.
    pub has_write: bool,
    /// Whether there is more. All later writes then wait, so the next call must come soon.
    pub has_unread: bool,
}

impl CommandEngine {
    /// The next client that waits for a key, and whose turn may have come.
    #[inline]
    pub fn poll_lock_waiter(&mut self) -> Option<ClientId> {
        self.shared.observers.long.locks.poll_called()
    }

    /// Whether [`Self::poll_lock_waiter`] has a client.
    #[inline]
    pub fn has_lock_waiter(&self) -> bool {
        self.shared.observers.long.locks.has_called()
    }

    /// Whether any write may have to wait for an earlier one.
    #[inline]
    pub fn has_claims(&self) -> bool {
        self.shared.observers.long.locks.has_claims()
    }

    /// Claims the keys of the writes in `input`, which a client has left, and with `is_first` those
    /// of its open transaction. The claims lapse unless this is called every second or so. `has_more` says that the rest
    /// of the input is about to be read.
    #[cold]
    pub fn claim_left_writes(
        &mut self,
        client: ClientId,
        input: &[u8],
        is_first: bool,
        has_more: bool,
        now: MonoTime,
    ) -> ClaimedInput {
        self.meter.start(0);
        let session = &self.shared.sessions[&client];
        let TxnObservers { long, watches, .. } = &mut self.shared.observers;
        let (mut keys, mut used, mut has_write) = (LeftKeys::default(), 0, false);
        let mut add_keys = |command: &CommandSpec, args: RequestArgs<'_>| {
            // A client must not hold up the writers of keys that it may not write itself.
            let may_run = |user: &AclUser| {
                user.is_unrestricted
                    || matches!(missing_right(user, command, args, &self.meter), Ok(None))
            };
            has_write |= matches!(command.name, "publish" | "spublish");
            if let Some(user) =
                session.user.as_deref().filter(|it| command.may_write() && may_run(it))
            {
                has_write = true;
                command.keys_in(args).for_each(|key| keys.add_key(key, watches));
                reach_of(command, args)
                    .into_iter()
                    .for_each(|it| keys.add_reach(it, user, &COMMAND_TABLE));
            }
        };
        if let Some(queue) = session.queue.as_ref().filter(|_| is_first) {
            queue.iter().for_each(|(command, args)| add_keys(command, args));
        }
        while used < MAX_CLAIMED_BYTES_PER_CALL {
            let rest = &input[used..];
            let limits = parse_limits(session, rest, RequestLimits::MAX);
            let Ok(Some(request)) = self.parser.parse(rest, &mut ParseProgress::default(), limits)
            else {
                break;
            };
            used += request.length;
            let (_, args) = request.args.split_ticket();
            if !args.is_empty()
                && let Ok(command) = COMMAND_TABLE.resolve(args)
            {
                add_keys(command, args);
            }
        }
        long.locks.claim_left_keys(client, &keys.into_hashes(), now);
        let has_unread = has_more || (used >= MAX_CLAIMED_BYTES_PER_CALL);
        long.locks.set_has_unread_input(client, has_unread);
        ClaimedInput { bytes: used, has_write, has_unread }
    }

    /// Whether the connection is a gateway's link.
    pub fn is_gateway_link(&self, client: ClientId) -> bool {
        self.shared.sessions[&client].gateway_link.is_some()
    }

    /// All that such a client had left has run.
    pub fn drop_claims(&mut self, client: ClientId) {
        self.shared.observers.long.locks.drop_claims(client);
    }

    /// Whether the request that has just been answered was refused, and its client has asked not to be told.
    #[cold]
    pub fn take_withheld_refusal(&mut self, client: ClientId) -> bool {
        let session = self.shared.sessions.get_mut(&client).expect("the session is open");
        std::mem::take(&mut session.has_withheld_refusal)
    }

    /// Judges the request that `input` begins with.
    pub fn second_run_of(&mut self, client: ClientId, input: &[u8]) -> SecondRun {
        let session = &self.shared.sessions[&client];
        let Some((command, request)) = peek(&mut self.parser, session, input) else {
            return SecondRun::Differs;
        };
        match command.name {
            "exec" => SecondRun::Differs,
            // The command has only been queued.
            _ if session.queue.is_some() || !command.may_write() => SecondRun::Reads,
            name => SecondRun::of_write(name, request.args),
        }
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

/// The first request in a client's `input`, if that is complete and names a command. Any ticket is taken off.
pub(crate) fn peek<'a>(
    parser: &'a mut RequestParser,
    session: &ClientSession,
    input: &'a [u8],
) -> Option<(&'static CommandSpec, ParsedRequest<'a>)> {
    // A large request arrives in many pieces, and must not be parsed from its start for each.
    let mut progress = session.progress;
    // A request that passes this node's own limits is refused when it runs.
    let limits = parse_limits(session, input, RequestLimits::MAX);
    let request = parser.parse(input, &mut progress, limits).ok()?;
    let request = request.map(|it| ParsedRequest { args: it.args.split_ticket().1, ..it });
    let request = request.filter(|it| !it.args.is_empty())?;
    Some((COMMAND_TABLE.resolve(request.args).ok()?, request))
}
