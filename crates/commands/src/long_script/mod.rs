//! Long scripts: the scripts and transactions that pass a limit of one turn, and so run again on a fork of their lane.
//! So does any request that keeps meeting absent pages.
//!
//! 1. The request locks its slot against all others, and takes a [snapshot](keyspace::Snapshot) of the lane.
//! 2. It runs from its start in a coroutine, on a [fork](keyspace::Fork) of that snapshot. The coroutine shares
//!    nothing with the node, so it can be suspended anywhere, even in the middle of a command.
//! 3. What has changed is written to the draft of a journal, unless it is little.
//! 4. The request runs once more in the ordinary way, and [commits](crate::request::CommandTxn::commit_fork) that.
//!
//! Until the commit no key has changed, so to roll back is to forget the fork. A node runs one long script at a time,
//! which bounds its memory. `journal/2400` has the other designs.

mod errands;
mod program;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use client_guard::Fingerprint;
use cluster::{HashSlot, MonoTime};
use containment::Panicked;
use keyspace::TxnAbort;
use probes::{RarePath, reach};
use resp::{OwnedArgs, RequestArgs};

use self::program::{Program, ProgramEnd};
use crate::category::Category;
use crate::coroutine::Coroutine;
use crate::failure::{CommandFailure, CommandResult, exceed, fail};
use crate::fork_link::{Errand, ForkLink, Holder};
use crate::fork_outcome::{ForkBase, ForkOutcome};
use crate::gateway_link::LONG_REQUEST;
use crate::long_plan::{Finding, Remains, RunningScript, ScriptLock};
use crate::long_request::{self, OrdinaryRun};
use crate::observers::TxnObservers;
use crate::request::{CommandFlag, CommandHandler, CommandSpec, KeySpec, RequestContext};
use crate::runaways;
use crate::slot::slot_of;
use crate::unusual::Unusual;
use crate::wide_claims::WriteReach;

const SLICE_US: u64 = 2_000;
/// A snapshot may take this part of a script's memory.
const SNAPSHOT_DIVISOR: usize = 4;
/// A node has one fork, so a request gets it for its absent pages only once it has missed so many, for so long. That
/// leaves most of the time for which it may be held.
const MAX_PAGE_MISSES: u32 = 32;
const PAGE_MISS_PATIENCE: Duration = Duration::from_millis(300);

const ENDLESS: &str =
    "ERR the script or transaction ran for seconds of CPU time, and was rolled back";
const NO_STACK: &str = "OOM the node has no memory to run a long script; nothing was changed";
const PANICKED: &str =
    "ERR the request met a bug in Stripewell, and nothing was changed: see `stripewell status`";

struct LongScript {
    slot: Option<HashSlot>,
    /// The generation of the slot's lane when the slot was locked.
    generation: Option<u64>,
    link: Rc<ForkLink>,
    stage: Stage,
    fingerprint: Fingerprint,
    /// How many change logs had been begun when the slot was locked. A later one may have missed an announcement.
    change_logs: u64,
    request_bytes: usize,
    has_waited: bool,
    /// Whether its only batch has proved too much for the commit.
    must_stage: bool,
    began_at: MonoTime,
    /// The time of all its slices so far, and how much of that it has had a core.
    took_us: u64,
    used_us: u64,
}

enum Stage {
    Locked,
    Running(Runner, ForkBase),
    Ran(Rc<ForkOutcome>),
}

/// A coroutine that is dropped before its end may hold more than one turn can free. So it is stopped, and left to
/// the node.
struct Runner {
    coroutine: Option<Coroutine<ProgramEnd>>,
    link: Rc<ForkLink>,
    remains: Remains,
}

impl Drop for Runner {
    fn drop(&mut self) {
        let Some(mut coroutine) = self.coroutine.take().filter(|it| !it.has_ended()) else {
            return;
        };
        let link = self.link.clone();
        link.stop(ENDLESS);
        self.remains.add(move || {
            link.begin_slice(SLICE_US);
            containment::contain(|| coroutine.resume().is_some()).unwrap_or(true)
        });
    }
}

/// Why a slice has ended with no answer.
enum Interruption {
    Failure(CommandFailure),
    /// The lane is no longer as the snapshot has it.
    Stale,
    WantsSlot(HashSlot),
}

impl<T: Into<CommandFailure>> From<T> for Interruption {
    fn from(failure: T) -> Self {
        Self::Failure(failure.into())
    }
}

/// Whether a request that has just failed should [`begin`] again as a long script.
#[cold]
pub fn is_called_for(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> bool {
    let is_for_nobody = command.has_flag(CommandFlag::Read) && context.session().is_broken;
    let is_too_long = context.meter.has_outgrown_turn() && may_fork(command);
    if !(is_too_long || keeps_missing_pages(context, command)) || is_for_nobody {
        return false;
    }
    let fingerprint = fingerprint_of(context, args);
    !context.shared.observers.long.runaways.contains(fingerprint, context.host.now())
}

/// A transaction stops at its first absent page, and then runs again from its start. So its time grows with the square
/// of the pages that it misses. A fork waits for a page where it is.
fn keeps_missing_pages(context: &RequestContext, command: &CommandSpec) -> bool {
    let Some(restarts) = context.shared.observers.long.restarts.get(&context.client) else {
        return false;
    };
    (may_fork(command) || is_lone_command(command))
        && (restarts.page_misses >= MAX_PAGE_MISSES)
        && restarts.first_miss_at.is_some_and(|at| context.host.now() - at >= PAGE_MISS_PATIENCE)
}

/// Whether this is a plain command on keys, which knows nothing of forks, and runs on one as in a script.
fn is_lone_command(command: &CommandSpec) -> bool {
    matches!(command.handler, CommandHandler::Data(_))
        && !command.categories.contains(Category::Scripting)
        && !command.categories.contains(Category::Blocking)
}

fn may_fork(command: &CommandSpec) -> bool {
    let is_script =
        command.categories.contains(Category::Scripting) && command.keys == KeySpec::SCRIPT;
    is_script || (command.name == "exec")
}

/// Fails a request that has just been stopped as endless, if this copy's client has left. A client that waits gets one
/// turn for it. But thousands may have left a copy each, and their turns would hold the slot up for minutes (journal/3502).
#[cold]
pub fn refuse_left_runaway(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let now = context.host.now();
    context.shared.observers.long.runaways.expire(now);
    let has_left = context.session().has_hung_up || context.session().is_broken;
    if !has_left || !may_fork(command) {
        return Ok(());
    }
    let fingerprint = fingerprint_of(context, args);
    if context.shared.observers.long.runaways.contains(fingerprint, now) {
        fail(ENDLESS)
    } else {
        Ok(())
    }
}

fn fingerprint_of(context: &mut RequestContext, args: RequestArgs) -> Fingerprint {
    match &context.session().queue {
        Some(queue) => Fingerprint(queue.summary.fingerprint),
        None => Fingerprint::of(args.iter()),
    }
}

/// Has a request go on as a long script, or wait until it can.
#[cold]
pub fn begin(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let cost_us = context.meter.cost_us(context.meter.elapsed_us());
    context.shared.costs.record(command.name, cost_us);
    let session = context.session();
    session.recent_runs.record(command.name, cost_us);
    if session.gateway_link.as_ref().is_some_and(|link| link.is_shared) {
        return fail(LONG_REQUEST);
    }
    let watched = session.watches.iter().next().map(|(key, _)| slot_of(key));
    let slot =
        session.queue.as_ref().map_or(command.slot(args)?, |queue| queue.summary.slot.or(watched));
    begin_in(context, args, slot)
}

fn begin_in(
    context: &mut RequestContext,
    args: RequestArgs,
    slot: Option<HashSlot>,
) -> CommandResult {
    let (client, now, fingerprint) =
        (context.client, context.host.now(), fingerprint_of(context, args));
    // A fork knows of no claims, so it must not begin ahead of any write that a client has left in its slot.
    if let Some(slot) = slot {
        long_request::admit_within(context, WriteReach::Slot(slot))?;
    }
    let TxnObservers { long, watches, changes, .. } = &mut context.shared.observers;
    // The slot comes first, so that a crowd on one slot takes only one place in the line for the node.
    let slot_locks =
        slot.into_iter().flat_map(|slot| [ScriptLock::Slot(slot), ScriptLock::Readers(slot)]);
    let names = Vec::from_iter(slot_locks.chain([ScriptLock::Node]).map(ScriptLock::name));
    if !long.locks.acquire(client, names.iter().map(Vec::as_slice), watches, now) {
        let refusal = long.locks.take_refusal().expect("some lock was refused");
        return long_request::await_lock(context, refusal);
    }
    reach(RarePath::ScriptForked);
    let link = Rc::new(context.meter.new_fork_link());
    if let Some(slot) = slot {
        long.contest_slot(slot, watches);
    }
    long.set_script(RunningScript { client, link: Rc::downgrade(&link), snapshot: None });
    let script = LongScript {
        slot,
        change_logs: changes.begun_count(),
        generation: slot.and_then(|slot| long_request::generation_of(context, slot)),
        link,
        stage: Stage::Locked,
        fingerprint,
        request_bytes: 0,
        has_waited: false,
        must_stage: false,
        began_at: now,
        took_us: 0,
        used_us: 0,
    };
    context.shared.unusual.insert(Unusual::LONG_SCRIPT);
    Box::new(script).suspend(context);
    Err(CommandFailure::Yield)
}

/// Runs a slice of the client's long script, if it has one.
#[cold]
pub fn resume(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
    run: OrdinaryRun,
) -> Option<CommandResult> {
    if let Err(refusal) = long_request::refuse_if_unwanted(context, command) {
        return Some(Err(refusal));
    }
    let script = long_request::take_suspended::<LongScript>(context)?;
    Some(script.run_slice(context, command, args, run))
}

impl LongScript {
    /// As much as any script may hold within its turn is not counted among the clients' buffers.
    fn suspend(self: Box<Self>, context: &mut RequestContext) {
        let bytes = self.link.held_bytes().saturating_sub(context.meter.limits().script_bytes);
        long_request::suspend(context, self, bytes.min(context.meter.limits().long_bytes));
    }

    fn base(&self) -> Option<&ForkBase> {
        match &self.stage {
            Stage::Locked => None,
            Stage::Running(_, base) => Some(base),
            Stage::Ran(outcome) => Some(&outcome.base),
        }
    }

    fn set_writing(&self, is_writing: bool) {
        if let Some((_, snapshot)) = self.base().and_then(|base| base.slot.as_ref()) {
            snapshot.set_taker_writing(is_writing);
            self.link.set_held_bytes(Holder::Request, self.request_bytes + snapshot.held_bytes());
        }
    }

    fn run_slice(
        mut self: Box<Self>,
        context: &mut RequestContext,
        command: &CommandSpec,
        args: RequestArgs,
        run: OrdinaryRun,
    ) -> CommandResult {
        context.meter.start_clock();
        context.meter.waive_time();
        context.host.forbid_look_back();
        let now = context.host.now();
        let is_current = context.shared.observers.long.locks.begin_run(context.client, now)
            && self.slot.and_then(|slot| long_request::generation_of(context, slot))
                == self.generation;
        self.set_writing(true);
        let mut outcome = if is_current {
            self.advance(context, command, args, run)
        } else {
            Err(Interruption::Stale)
        };
        if self.base().is_some_and(|base| base.is_stale.get()) {
            outcome = Err(Interruption::Stale);
        }
        let elapsed_us = context.meter.elapsed_us();
        self.took_us += elapsed_us;
        self.used_us += context.meter.cost_us(elapsed_us);
        let refusal = context.shared.observers.long.locks.take_refusal();
        if let Err(Interruption::Failure(
            failure @ (CommandFailure::Wait | CommandFailure::Yield),
        )) = outcome
        {
            if refusal.is_none() {
                self.set_writing(false);
                self.has_waited = matches!(failure, CommandFailure::Wait);
                context.shared.observers.long.locks.end_run();
                self.suspend(context);
                return Err(failure);
            }
            outcome = Err(failure.into());
        }
        let snapshot = self.base().and_then(|base| base.slot.as_ref());
        if is_current
            && snapshot.is_some_and(|it| it.1.has_ended())
            && matches!(outcome, Err(Interruption::Stale))
        {
            let restarts = &mut context.shared.observers.long.restarts;
            restarts.entry(context.client).or_default().has_lost_snapshot = true;
        }
        self.end(context, outcome.is_err() && is_current);
        match outcome {
            // A stalled command on large values has one of the keys. The script must not wait while it has the slot.
            Err(_) if let Some(refusal) = refusal => long_request::await_lock(context, refusal),
            Err(Interruption::Stale) => long_request::restart(context),
            Err(Interruption::WantsSlot(slot)) => begin_in(context, args, Some(slot)),
            Err(Interruption::Failure(failure)) => {
                long_request::record_call(context, command, args, self.slot, self.took_us);
                context.shared.observers.stats.of(command.id).failed_calls += 1;
                Err(failure)
            }
            Ok(()) => {
                long_request::record_call(context, command, args, self.slot, self.took_us);
                Ok(())
            }
        }
    }

    fn advance(
        &mut self,
        context: &mut RequestContext,
        command: &CommandSpec,
        args: RequestArgs,
        run: OrdinaryRun,
    ) -> Result<(), Interruption> {
        if runaways::is_endless(context.meter.limits(), self.used_us, self.link.reference_us())
            && !self.base().is_some_and(|base| base.has_staged)
            && !matches!(self.stage, Stage::Ran(_))
        {
            let now = context.host.now();
            context.shared.observers.long.runaways.record(
                self.fingerprint,
                now - self.began_at,
                now,
            );
            self.link.stop(ENDLESS);
        }
        self.link.check_stop()?;
        if self.base().and_then(|base| base.slot.as_ref()).is_some_and(|it| it.1.has_ended()) {
            return Err(Interruption::Stale);
        }
        match &self.stage {
            Stage::Locked => self.fork(context, args)?,
            Stage::Running(..) => self.run_coroutine(context)?,
            Stage::Ran(_) if self.must_stage => self.stage_only_batch(context)?,
            Stage::Ran(outcome) => match self.commit(context, command, args, run, outcome) {
                Err(CommandFailure::LimitExceeded(_)) if outcome.run.only_batch.is_some() => {
                    self.must_stage = true
                }
                result => return Ok(result?),
            },
        }
        // Each stage gets a turn of its own.
        Err(CommandFailure::Yield.into())
    }

    fn fork(&mut self, context: &mut RequestContext, args: RequestArgs) -> CommandResult {
        let remains = context.shared.observers.long.remains.clone();
        if !remains.is_empty() {
            return Ok(());
        }
        let (most_bytes, mut snapshot) =
            (context.meter.limits().fork_bytes() / SNAPSHOT_DIVISOR, None);
        if self.slot.is_some() {
            context.transact(self.slot, |txn| {
                snapshot = Some(txn.keys.drafts().take_snapshot(most_bytes)?);
                Ok(())
            })?;
        }
        let long = &mut context.shared.observers.long;
        if long.restarts.get(&context.client).is_some_and(|it| it.has_lost_snapshot) {
            snapshot.iter().for_each(|snapshot| snapshot.make_firm());
        }
        long.set_snapshot(snapshot.clone());
        let program =
            Program::new(context, args, self.slot.zip(snapshot.as_deref()), self.link.clone())?;
        self.request_bytes = program.request_bytes();
        self.link.set_held_bytes(Holder::Request, self.request_bytes);
        let coroutine = Coroutine::new(move || program.run()).ok_or(NO_STACK)?;
        let base = ForkBase {
            slot: self.slot.zip(snapshot),
            draft: long_request::new_draft_key(context),
            has_staged: false,
            watched_keys: OwnedArgs::default(),
            is_stale: Cell::new(false),
        };
        let runner = Runner { coroutine: Some(coroutine), link: self.link.clone(), remains };
        self.stage = Stage::Running(runner, base);
        Ok(())
    }

    /// Resumes the coroutine, and runs its errands, until it ends or its slice does.
    fn run_coroutine(&mut self, context: &mut RequestContext) -> Result<(), Interruption> {
        let Stage::Running(runner, base) = &mut self.stage else {
            unreachable!("the caller has looked")
        };
        let coroutine = runner.coroutine.as_mut().expect("only dropping takes it");
        self.link.begin_slice(SLICE_US);
        self.link.set_now_us(context.now_us);
        let end = loop {
            let errand = self.link.errand.borrow();
            let answer = errand.as_ref().map(|errand| errands::run(context, base, errand));
            drop(errand);
            if let Some(answer) = answer {
                self.link.answer(answer?);
                // A wait's deadline starts afresh only after a yield, and this request has got further.
                if self.has_waited {
                    return Ok(());
                }
            }
            match containment::contain(|| coroutine.resume()) {
                Err(Panicked) => return Ok(exceed(PANICKED)?),
                Ok(Some(end)) => break end,
                Ok(None) if self.link.errand.borrow().is_none() => return Ok(()),
                Ok(None) => {}
            }
        };
        match end {
            ProgramEnd::WantsSlot(slot) => Err(Interruption::WantsSlot(slot)),
            ProgramEnd::Failed(CommandFailure::Abort(abort)) => Err(self.explain(context, abort)),
            ProgramEnd::Failed(CommandFailure::Wait | CommandFailure::Yield) => {
                unreachable!("nothing in a fork waits, but by suspending")
            }
            ProgramEnd::Failed(failure) => Err(failure.into()),
            ProgramEnd::Ran(run) => {
                if let Stage::Running(_, base) = std::mem::replace(&mut self.stage, Stage::Locked) {
                    let outcome = ForkOutcome {
                        run: *run,
                        base,
                        is_wanted: Cell::new(false),
                        is_reply_withheld: Cell::new(false),
                    };
                    self.stage = Stage::Ran(outcome.into());
                }
                Ok(())
            }
        }
    }

    /// Makes a journal of changes that are few, and have yet passed a limit of one request.
    fn stage_only_batch(&mut self, context: &mut RequestContext) -> CommandResult {
        let Stage::Ran(outcome) = &mut self.stage else { unreachable!("the caller has looked") };
        let ForkOutcome { run, base, .. } = Rc::get_mut(outcome).expect("no commit is running");
        let batch = run.only_batch.clone().expect("it has just passed a limit");
        errands::run(context, base, &Errand::Stage { batch, has_grown: run.has_grown })?;
        run.only_batch = None;
        self.must_stage = false;
        Ok(())
    }

    /// Has the node do about an abort in the fork what it would about one in a transaction.
    fn explain(&mut self, context: &mut RequestContext, abort: TxnAbort) -> Interruption {
        self.stage = Stage::Locked;
        context
            .transact(self.slot, |_| Err(abort.into()))
            .map_or_else(Into::into, |()| Interruption::Stale)
    }

    fn commit(
        &self,
        context: &mut RequestContext,
        command: &CommandSpec,
        args: RequestArgs,
        run: OrdinaryRun,
        outcome: &Rc<ForkOutcome>,
    ) -> CommandResult {
        let start = context.reply.mark();
        outcome.is_reply_withheld.set(false);
        outcome.is_wanted.set(false);
        context.shared.observers.long.finding = Some(Finding::Forked(outcome.clone()));
        let result = if is_lone_command(command) {
            if command.has_flag(CommandFlag::Write) {
                context.host.expect_write();
            }
            context.transact_once(self.slot, |txn| txn.commit_fork(outcome, None))
        } else {
            run(context, command, args)
        };
        let shared = &mut *context.shared;
        shared.observers.long.finding = None;
        match result {
            Err(CommandFailure::Wait | CommandFailure::Yield) => return result,
            Err(CommandFailure::LimitExceeded(_)) if outcome.run.only_batch.is_some() => {
                return result;
            }
            _ => {}
        }
        if shared.observers.changes.begun_count() != self.change_logs {
            shared.observers.changes.clear();
        }
        if outcome.is_wanted.get() {
            shared.observers.stats.add_calls(&outcome.run.stats);
            shared.observers.monitor.add_committed(outcome.run.calls.clone());
        }
        shared.access.denials.get_mut().add_all(&outcome.run.denials);
        shared.scripts.get_mut().add_newly_used(&outcome.run.scripts, context.meter);
        if result.is_ok() && outcome.is_reply_withheld.get() {
            context.reply.rewind(start);
            *context.reply.limit_mut() = usize::MAX;
            context.reply.raw_owned(outcome.run.reply.take());
        }
        result
    }

    /// A draft expires by itself. But it may have filled the node, so a request that has failed drops it at once.
    fn end(&mut self, context: &mut RequestContext, drops_draft: bool) {
        if let Some(base) = self.base().filter(|base| drops_draft && base.has_staged) {
            _ = context
                .transact(self.slot, |txn| Ok(txn.keys.drafts().remove(&base.draft).map(drop)?));
        }
        self.stage = Stage::Locked;
        let TxnObservers { long, watches, .. } = &mut context.shared.observers;
        long.locks.end_run();
        long.release(context.client, watches);
    }
}
