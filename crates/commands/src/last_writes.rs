//! Finds the keys that a closed connection's last requests will write, and has other requests wait for those.
//! See [`crate::key_reservations`].

use cluster::MonoTime;
use resp::{ParsedRequest, RequestArgs};

use crate::engine::CommandEngine;
use crate::failure::{CommandResult, fail};
use crate::gateway_link::LONG_REQUEST;
use crate::groups::COMMAND_TABLE;
use crate::key_reservations::KeyScope;
use crate::long_request;
use crate::lookahead::AUTHENTICATED_LIMITS;
use crate::request::{ClientId, CommandFlag, CommandSpec, KeySpec, RequestContext, missing_right};
use crate::slot::slot_of;
use crate::watch::WatchTable;

/// To parse or to reserve more for one client would take too much of a turn.
const MAX_PARSED_WORDS: usize = 1 << 16;
const MAX_RESERVED_KEYS: usize = 1 << 15;

impl CommandEngine {
    /// Reserves the keys that `input` may write, which begins at byte `start` of its connection, or renews that.
    /// Returns false if that cannot be done, and then none is reserved.
    #[cold]
    pub fn reserve_keys(
        &mut self,
        client: ClientId,
        input: &[u8],
        start: u64,
        now: MonoTime,
    ) -> bool {
        let is_reserved = self.try_to_reserve_keys(client, input, start, now).is_some();
        if !is_reserved {
            self.release_keys(client);
        }
        is_reserved
    }

    /// Lets other clients use the keys that `client` has reserved.
    pub fn release_keys(&mut self, client: ClientId) {
        self.shared.reservations.release(client);
    }

    /// The client's last request has run, so others need wait no longer.
    pub fn handle_last_request(&mut self, client: ClientId) {
        self.shared.reservations.finish(client);
    }

    /// Whether no other client can use a key before the client's remaining writes have.
    pub fn has_reserved_keys(&self, client: ClientId, now: MonoTime) -> bool {
        self.shared.reservations.is_held_by(client, now)
    }

    /// Whether `CLIENT PAUSE` is in force.
    pub fn is_paused(&self, now: MonoTime) -> bool {
        self.shared.pause.is_some_and(|pause| now < pause.until)
    }

    fn try_to_reserve_keys(
        &mut self,
        client: ClientId,
        input: &[u8],
        start: u64,
        now: MonoTime,
    ) -> Option<()> {
        let Self { parser, meter, shared, .. } = self;
        let mut parsed = shared.reservations.renew(client, now)?;
        let session = &shared.sessions[&client];
        let user = session.user.as_ref()?;
        meter.start(0);
        meter.start_clock();
        let mut scopes = Vec::new();
        let mut add = |command: &CommandSpec, args: RequestArgs<'_>| {
            // A user must not hold up others by naming keys that it has no right to.
            if command.may_write()
                && (user.is_unrestricted
                    || missing_right(user, command, args, meter).ok()?.is_none())
            {
                let more = scopes_of(command, args, &shared.observers.watches);
                scopes.extend(more.take(MAX_RESERVED_KEYS));
            }
            (scopes.len() < MAX_RESERVED_KEYS).then_some(())
        };
        if let Some(queue) = session.queue.as_ref().filter(|_| parsed.end <= start) {
            queue.iter().try_for_each(|(command, args)| add(command, args))?;
        }
        if parsed.end < start {
            parsed.end = start;
            parsed.progress = Default::default();
        }
        loop {
            let rest = input.get((parsed.end - start) as usize..)?;
            if !rest.is_empty() && (parsed.words > MAX_PARSED_WORDS) {
                return None;
            }
            let request = parser.parse(rest, &mut parsed.progress, AUTHENTICATED_LIMITS).ok()?;
            let Some(ParsedRequest { args, length }) = request else { break };
            parsed.end += length as u64;
            parsed.words += args.len().max(1);
            if !args.is_empty()
                && let Ok(command) = COMMAND_TABLE.resolve(args)
            {
                add(command, args)?;
            }
        }
        shared.reservations.extend(client, scopes, parsed);
        Some(())
    }
}

fn scopes_of<'a>(
    command: &'a CommandSpec,
    args: RequestArgs<'a>,
    watches: &'a WatchTable,
) -> impl Iterator<Item = KeyScope> {
    let keys = command.keys_in(args).map(|key| match command.keys {
        KeySpec::SCRIPT if !command.has_flag(CommandFlag::Write) => KeyScope::Slot(slot_of(key)),
        _ => KeyScope::Key(slot_of(key), watches.hash_of(key)),
    });
    keys.chain(matches!(command.name, "flushall" | "flushdb").then_some(KeyScope::All))
}

/// Has a request wait, if it may use a key that another client has reserved.
#[cold]
pub fn await_reserved_keys(
    context: &mut RequestContext<'_>,
    command: &CommandSpec,
    args: RequestArgs<'_>,
) -> Option<CommandResult> {
    // A read must not be ordered before such a write while that is unsaved.
    context.host.forbid_look_back();
    let (client, now, shared) = (context.client, context.host.now(), &*context.shared);
    let session = &shared.sessions[&client];
    // A request that has begun, or is blocked, came before the close. So it may go first.
    if session.scan.is_some() || shared.observers.blocked.contains(client) {
        return None;
    }
    let must_wait = |command: &CommandSpec, args: RequestArgs<'_>| {
        (command.may_write() || command.has_flag(CommandFlag::Read))
            && scopes_of(command, args, &shared.observers.watches)
                .any(|scope| shared.reservations.must_wait(client, scope, now))
    };
    let is_held = match session.queue.as_ref().filter(|_| command.name == "exec") {
        Some(queue) => queue.iter().any(|(command, args)| must_wait(command, args)),
        None => must_wait(command, args),
    };
    if !is_held {
        return None;
    }
    if session.gateway_link.as_ref().is_some_and(|link| link.is_shared) {
        return Some(fail(LONG_REQUEST));
    }
    context.shared.observers.long.locks.drop_claims(client);
    Some(long_request::await_retry(context))
}
