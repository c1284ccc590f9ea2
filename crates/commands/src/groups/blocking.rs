//! What the blocking commands share. [`crate::blocked`] says how a client waits.

use std::time::Duration;

use cluster::{HashSlot, LaneId};
use resp::RequestArgs;

use super::relaying::{await_twins, relay_after, take_place};
use crate::arg::ArgExt;
use crate::blocked::{Attempt, Awaited, Release, SeenLane, WaitRequest};
use crate::category::Category;
use crate::failure::{CommandFailure, CommandResult, NOTHING_POPPED, WRONG_TYPE, exceed, fail};
use crate::host::Hold;
use crate::observers::TxnObservers;
use crate::request::{ClientId, CommandSpec, CommandTxn, RequestContext};
use crate::score::parse_score;

/// A waiter looks at all its keys once a second, so their number is bounded.
const MAX_AWAITED_KEYS: usize = 1024;

/// A longer wait counts as one without end, so that no time overflows.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(1 << 32);
const BACKLOG_ERROR: &str = "ERR too much input waits behind this blocking command, which has taken nothing: \
                             give it a connection of its own";

pub const BLOCKING_NOTE: &str = "See [blocking commands](../messaging.md#blocking-commands).";

/// Runs a blocking command that is a request of its own, and so may wait.
#[inline(never)]
pub fn run_blocking(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let outcome = attempt(context, command, args);
    let TxnObservers { blocked, .. } = &mut context.shared.observers;
    blocked.attempt = None;
    outcome
}

fn attempt(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let (client, now, start) = (context.client, context.host.now(), context.reply.mark());
    let has_hung_up = context.session().has_hung_up;
    let is_broken = context.session().is_broken;
    // Whatever was taken for a client that has gone would be lost.
    if is_broken || (has_hung_up && context.shared.observers.blocked.contains(client)) {
        context.closing = true;
        return Ok(());
    }
    // A stream keeps what is read from it. The requests behind this one still run.
    if context.session().has_left_a_wait && !command.categories.contains(Category::Stream) {
        return fail(NOTHING_POPPED);
    }
    let slot = command.slot(args)?;
    if let Some((slot, request)) = slot.zip(take_place(context, args)) {
        park(context, (request, false), command.keys_in(args), slot)?;
    }
    let TxnObservers { blocked, watches, .. } = &mut context.shared.observers;
    blocked.handle_writes(watches);
    match blocked.begin_attempt(client, now) {
        Ok(()) => {}
        Err(Release::WithError) => return fail("UNBLOCKED client unblocked via CLIENT UNBLOCK"),
        Err(Release::ForBacklog) => return fail(BACKLOG_ERROR),
        Err(Release::AsTimeout) => {
            context.reply.null_array();
            return Ok(());
        }
    }
    if let Some(slot) = slot.filter(|_| await_twins(context, args)) {
        let lane = context.lane_of(slot)?;
        context.host.hold(Hold::Keys(lane));
        return Err(CommandFailure::Wait);
    }
    // A push calls its waiters before it is saved. One that was ordered before the push would sleep on.
    context.host.forbid_look_back();
    while let Err(failure) = context.try_transact_once(slot, &mut |txn| {
        let attempt = txn.keys.observers.blocked.attempt.as_mut().expect("it has just begun");
        attempt.request = None;
        attempt.fewer_entries = None;
        txn.run(command, args)?;
        Ok(txn.keys.observers.blocked.attempt.as_ref().is_some_and(|it| it.request.is_none()))
    }) {
        let attempt = context.shared.observers.blocked.attempt.as_mut().expect("it has just begun");
        attempt.most_entries = attempt.fewer_entries.take();
        context.reply.rewind(start);
        match (attempt.most_entries, slot) {
            (Some(_), _) => {}
            (None, Some(slot)) => return relay_after(context, args, slot, failure),
            (None, None) => return Err(failure),
        }
    }
    let attempt = context.shared.observers.blocked.attempt.take();
    let Some((Attempt { request: Some(request), is_last, has_deferred, after_ids, .. }, slot)) =
        attempt.zip(slot)
    else {
        return Ok(());
    };
    context.reply.rewind(start);
    if is_last || context.session().gateway_link.as_ref().is_some_and(|link| link.batch_left > 0) {
        context.reply.null_array();
        return Ok(());
    }
    if has_hung_up {
        context.closing = true;
        return Ok(());
    }
    if request.keys > MAX_AWAITED_KEYS {
        return exceed("ERR a command may wait for at most 1,024 keys");
    }
    context.shared.observers.long.forget_request(client);
    context.shared.observers.blocked.has_new_place = after_ids.len() < request.after_ids.len();
    let lane = park(context, (request, has_deferred), command.keys_in(args), slot)?;
    context.host.hold(Hold::Keys(lane));
    Err(CommandFailure::Wait)
}

/// Puts the client among the waiters, and returns the lane of its keys.
fn park<'k>(
    context: &mut RequestContext,
    request: (WaitRequest, bool),
    keys: impl Iterator<Item = &'k [u8]>,
    slot: HashSlot,
) -> CommandResult<LaneId> {
    let lane = context.lane_of(slot)?;
    let seen = SeenLane { lane, generation: context.host.lane_generation(lane) };
    let TxnObservers { blocked, watches, .. } = &mut context.shared.observers;
    let held_before = blocked.held_bytes();
    blocked.handle_writes(watches);
    blocked.park(context.client, request, keys, seen, watches, context.host.now());
    context.shared.session_bytes += blocked.held_bytes() - held_before;
    Ok(lane)
}

impl CommandTxn<'_, '_> {
    /// Whether the command has waited, and has looked at its keys before.
    pub fn has_waited(&self) -> bool {
        self.keys.observers.blocked.attempt.as_ref().is_some_and(|attempt| attempt.has_looked)
    }

    /// Whether the command must wait without looking at `keys`, since earlier clients are about to.
    pub fn must_let_others_go_first(&mut self, keys: RequestArgs, awaited: Awaited) -> bool {
        let TxnObservers { blocked, watches, .. } = &mut *self.keys.observers;
        blocked.defers(keys.iter().map(|key| watches.hash_of(key)), awaited)
    }

    /// Says that the command has found nothing. Within a transaction or a script, its reply stands.
    pub fn ask_to_wait(&mut self, request: WaitRequest) {
        if let Some(attempt) = &mut self.keys.observers.blocked.attempt {
            attempt.request = Some(request);
        }
    }
}

/// Has `pop` try each of `keys`, until it says that it has replied. If none has anything, the client waits.
/// Returns whether `pop` has replied.
pub fn pop_or_wait(
    txn: &mut CommandTxn,
    keys: RequestArgs,
    (awaited, timeout): (Awaited, Option<Duration>),
    mut pop: impl FnMut(&mut CommandTxn, &[u8]) -> CommandResult<bool>,
) -> CommandResult<bool> {
    if !txn.must_let_others_go_first(keys, awaited) {
        for key in keys.iter() {
            match pop(txn, key) {
                Ok(false) => {}
                // As in Redis, a key that gets another type during the wait does not end it.
                Err(CommandFailure::Reply(error)) if error == WRONG_TYPE && txn.has_waited() => {}
                outcome => return outcome,
            }
        }
    }
    txn.ask_to_wait(WaitRequest { awaited, keys: keys.len(), timeout, after_ids: Vec::new() });
    Ok(false)
}

/// A timeout in seconds, with a fraction. Zero is for ever.
pub fn parse_seconds(txn: &CommandTxn, word: &[u8]) -> CommandResult<Option<Duration>> {
    let seconds =
        parse_score(word, txn.meter)?.ok_or("ERR timeout is not a float or out of range")?;
    timeout_of(txn, (seconds * 1000.0).ceil() as i64)
}

/// A timeout in milliseconds. Zero is for ever.
pub fn parse_milliseconds(txn: &CommandTxn, word: &[u8]) -> CommandResult<Option<Duration>> {
    timeout_of(txn, word.integer().or(fail("ERR timeout is not an integer or out of range"))?)
}

fn timeout_of(txn: &CommandTxn, timeout_ms: i64) -> CommandResult<Option<Duration>> {
    if timeout_ms < 0 {
        return fail("ERR timeout is negative");
    }
    txn.now_ms().checked_add(timeout_ms).ok_or("ERR timeout is out of range")?;
    let timeout = Duration::from_millis(timeout_ms.cast_unsigned());
    Ok(Some(timeout).filter(|timeout| !timeout.is_zero() && *timeout < LONGEST_TIMEOUT))
}

/// `CLIENT UNBLOCK`.
pub fn unblock(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let release = match args.get(3) {
        _ if args.len() > 4 => {
            return fail(
                "ERR unknown subcommand or wrong number of arguments for 'unblock'. Try CLIENT HELP.",
            );
        }
        Some(word) if word.is_keyword("error") => Release::WithError,
        Some(word) if !word.is_keyword("timeout") => {
            return fail("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
        }
        _ => Release::AsTimeout,
    };
    let client = ClientId(args[2].integer()?.cast_unsigned());
    let was_blocked = context.shared.observers.blocked.interrupt(client, Some(release));
    context.reply.integer(was_blocked.into());
    Ok(())
}
