//! Long requests: those that have too much to do in one turn, and so run in slices between other clients' requests.
//!
//! A command that finds its keys too large changes nothing, and yields with a [`LongPlan`]. Its keys are then
//! [locked](crate::key_locks) against writes, so all the slices see one state of them. A result is built in a
//! [draft](keyspace::DraftKey), which nobody sees. One last transaction checks that the sources are still there,
//! and links the draft or releases the reply. That is the request's moment, so a failure leaves the old value or
//! the new.
//!
//! A lock does not stop expiry, a flush or the loss of the lane. The request then starts again, a few times at most.

mod chunk;
mod input;
mod members;
mod merge;
mod payload_window;
mod pieces;
mod reply;
mod reservoir;
mod search;
mod slice;
mod streams;

use std::any::Any;
use std::time::Duration;

use client_guard::RequestNote;
use cluster::{HashSlot, MonoTime};
use keyspace::{DraftKey, Keyspace, TxnAbort};
use probes::{PanicSite, RarePath, reach};
use rdb::PayloadCheck;
use resp::RequestArgs;

use self::members::MemberJob;
use self::pieces::{PieceJob, StringJob, check_payload};
use self::search::SearchJob;
pub use self::slice::generation_of;
use self::slice::{Interruption, Progress, Slice, SliceResult};
use self::streams::{EntryJob, StreamPayloadJob};
use crate::acl::IMPORT_USER;
use crate::failure::{CommandFailure, CommandResult, fail};
use crate::gateway_link::LONG_REQUEST;
use crate::host::Hold;
use crate::key_locks::LockRefusal;
use crate::long_plan::{Finding, LongPlan, ScriptLock, StagedString};
use crate::observers::TxnObservers;
use crate::request::{CommandFlag, CommandSpec, RequestContext};
use crate::scan_progress::ScanProgress;
use crate::wide_claims::{OVERTAKEN, WriteReach};

const STOPPING: &str = "TRYAGAIN this node is stopping; nothing was changed";
const TOO_MANY_RESTARTS: &str = "TRYAGAIN the request's keys kept expiring, moving or being flushed while it ran; nothing was changed";
const UNWANTED_READ: &str = "ERR this read went on for over 3 s after its connection was half-closed, or had a long \
                             pipeline behind it; send it alone on an open connection";

const MAX_RESTARTS: u8 = 8;
/// How often a request puts off the expiry of its drafts, whether or not it has anything to add to them.
const DRAFT_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// Runs a request in the ordinary way.
pub type OrdinaryRun = fn(&mut RequestContext<'_>, &CommandSpec, RequestArgs<'_>) -> CommandResult;

struct LongRequest {
    job: Job,
    slot: HashSlot,
    /// The generation of the lane when the plan was made.
    generation: Option<u64>,
    draft: DraftKey,
    staged_strings: Vec<StagedString>,
    locked_at_us: u64,
    drafts_renewed_at: MonoTime,
    has_waited: bool,
    /// The time of all its slices so far.
    took_us: u64,
}

enum Job {
    Members(Box<MemberJob>),
    Pieces(Box<PieceJob>),
    String(StringJob),
    Checksum(PayloadCheck),
    Search(Box<SearchJob>),
    Entries(Box<EntryJob>),
    StreamPayload(Box<StreamPayloadJob>),
    /// Every string that the request is known to write has been staged, or it has what it needed to know.
    RunAgain(Option<Finding>),
}

/// Decides what becomes of a request that has yielded. It may have met a lock, or have left a plan.
#[cold]
pub fn handle_yield(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let (client, now) = (context.client, context.host.now());
    let TxnObservers { long, watches, .. } = &mut context.shared.observers;
    let plan = long
        .plan
        .take()
        .filter(|plan| context.meter.may_slice() || matches!(plan.1, LongPlan::String(_)));
    let refusal = long.locks.take_refusal();
    let link = &context.shared.sessions[&client].gateway_link;
    if (refusal.is_some() || plan.is_some()) && link.as_ref().is_some_and(|link| link.is_shared) {
        return fail(LONG_REQUEST);
    }
    if let Some(refusal) = refusal {
        // A read need not keep its place in line, so it goes on as soon as the long script has ended.
        if let Some(slot) = long.slot_of(refusal).filter(|_| command.has_flag(CommandFlag::Read)) {
            if context.shared.sessions[&client].is_broken {
                return fail(UNWANTED_READ);
            }
            let readers = watches.hash_of(&ScriptLock::Readers(slot).name());
            long.release_stalled(watches, now);
            long.locks.claim_out_of_line(client, readers, now);
            return hold_for_lock(context);
        }
        return await_lock(context, refusal);
    }
    let Some((slot, plan)) = plan.map(|plan| *plan) else { return Err(CommandFailure::Yield) };
    if !long.locks.acquire(client, command.keys_in(args), watches, now) {
        let refusal = long.locks.take_refusal().expect("some key was refused");
        return await_lock(context, refusal);
    }
    reach(RarePath::RequestSliced);
    let generation = slice::generation_of(context, slot);
    let request = LongRequest {
        job: Job::new(plan, context),
        slot,
        generation,
        draft: new_draft_key(context),
        staged_strings: Vec::new(),
        locked_at_us: context.now_us,
        drafts_renewed_at: now,
        has_waited: false,
        took_us: 0,
    };
    Box::new(request).suspend(context);
    Err(CommandFailure::Yield)
}

/// Runs a slice of the client's long request, if it has one. Call it for each request that may be costly, or has begun.
#[inline]
pub fn resume(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
    run: OrdinaryRun,
) -> Option<CommandResult> {
    if let Err(refusal) = refuse_if_unwanted(context, command) {
        return Some(Err(refusal));
    }
    context.meter.allow_slices();
    // A read may have left a plan as it looked back, and then have been answered in the present.
    context.shared.observers.long.plan = None;
    Some(take_suspended::<LongRequest>(context)?.run_slice(context, command, args, run))
}

/// Fails a read whose client may have gone. A write runs to its end, since a client may write and close without reading.
#[inline]
pub fn refuse_if_unwanted(context: &mut RequestContext, command: &CommandSpec) -> CommandResult {
    let may_be_unwanted = context.session().scan.as_ref().is_some_and(|scan| scan.may_be_unwanted);
    if may_be_unwanted && command.has_flag(CommandFlag::Read) {
        fail(UNWANTED_READ)
    } else {
        Ok(())
    }
}

/// Keeps a request, which holds so many bytes, until its next slice.
pub fn suspend(context: &mut RequestContext, request: Box<dyn Any>, long_request_bytes: usize) {
    let scan =
        ScanProgress { long_request: Some(request), long_request_bytes, ..ScanProgress::default() };
    context.shared.session_bytes += scan.held_bytes();
    context.shared.observers.long.suspended.insert(context.client);
    context.session().scan = Some(scan.into());
}

/// The client's suspended request, if it has one of this type.
#[inline]
pub fn take_suspended<T: Any>(context: &mut RequestContext) -> Option<Box<T>> {
    let is_wanted =
        |scan: &mut Box<ScanProgress>| scan.long_request.as_ref().is_some_and(|it| it.is::<T>());
    let scan = context.session().scan.take_if(is_wanted)?;
    context.shared.session_bytes -= scan.held_bytes();
    context.shared.observers.long.suspended.remove(&context.client);
    scan.long_request?.downcast().ok()
}

/// Has a request that has ended its slices start again, unless it has done so too often.
pub fn restart(context: &mut RequestContext) -> CommandResult {
    let restarts = context.shared.observers.long.restarts.entry(context.client).or_default();
    restarts.of_slices += 1;
    if restarts.of_slices > MAX_RESTARTS {
        fail(TOO_MANY_RESTARTS)
    } else {
        Err(CommandFailure::Yield)
    }
}

/// Counts a request whose slices have taken so long in all.
pub fn record_call(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
    slot: Option<HashSlot>,
    took_us: u64,
) {
    let shared = &mut *context.shared;
    shared.observers.stats.of(command.id).calls += 1;
    shared.observers.stats.record_time(command.id, took_us);
    shared.slot_traffic.record_time(slot, took_us);
    let session = &shared.sessions[&context.client];
    shared.slowlog.record_if_slow(args, took_us, context.now_us, &session.address, &session.name);
}

/// A lock is held for as long as its request takes, as a whole Redis would be. So this wait has no deadline.
pub fn await_lock(context: &mut RequestContext, refusal: LockRefusal) -> CommandResult {
    reach(RarePath::WaitedForKeyLock);
    let now = context.host.now();
    let TxnObservers { long, watches, .. } = &mut context.shared.observers;
    long.release_stalled(watches, now);
    long.locks.claim(context.client, refusal, now);
    hold_for_lock(context)
}

/// Stops a request that could change any key within `reach` and asks for no key's turn as it goes, unless it is behind all
/// earlier writes there, and ahead of all later ones.
pub fn admit_within(context: &mut RequestContext, reach: WriteReach) -> CommandResult {
    let (client, now) = (context.client, context.host.now());
    let locks = &mut context.shared.observers.long.locks;
    if locks.is_overtaken_within(reach) {
        return fail(OVERTAKEN);
    }
    locks.refusal_within(reach, client, now).map_or(Ok(()), |it| await_lock(context, it))
}

fn hold_for_lock(context: &mut RequestContext) -> CommandResult {
    let until = context.host.now() + context.shared.observers.long.locks.retry_interval();
    if context.host.hold(Hold::Lock(until)) { Err(CommandFailure::Wait) } else { fail(STOPPING) }
}

/// The process's seed sets it apart from any earlier owner of the lane.
pub fn new_draft_key(context: &mut RequestContext) -> DraftKey {
    let long = &mut context.shared.observers.long;
    long.draft_count += 1;
    DraftKey::new([context.host.id().0, context.shared.settings.seed, long.draft_count])
}

impl Job {
    fn new(plan: LongPlan, context: &RequestContext) -> Self {
        match plan {
            LongPlan::Members(input, output) => {
                Self::Members(MemberJob::new(input, output, context.reply.protocol).into())
            }
            LongPlan::Pieces(input, target) => Self::Pieces(PieceJob::new(input, target).into()),
            LongPlan::String(bytes) => Self::String(StringJob::new(bytes)),
            LongPlan::Checksum => Self::Checksum(PayloadCheck::default()),
            LongPlan::Search(search) => Self::Search(SearchJob::new(search).into()),
            LongPlan::Entries(ranges) => {
                Self::Entries(EntryJob::new(ranges, context.reply.protocol).into())
            }
            LongPlan::StreamPayload(source) => {
                Self::StreamPayload(StreamPayloadJob::new(source).into())
            }
        }
    }
}

impl LongRequest {
    fn held_bytes(&self) -> usize {
        let job_bytes = match &self.job {
            Job::Members(job) => job.held_bytes(),
            Job::Pieces(job) => job.held_bytes(),
            Job::String(job) => job.held_bytes(),
            Job::Search(job) => job.held_bytes(),
            Job::Entries(job) => job.held_bytes(),
            Job::StreamPayload(job) => job.held_bytes(),
            Job::RunAgain(Some(Finding::Ranks(ranks))) => size_of_val(&ranks[..]),
            Job::RunAgain(Some(Finding::Sample(names))) => names.iter().map(Vec::len).sum(),
            Job::Checksum(_) | Job::RunAgain(_) => 0,
        };
        job_bytes + self.staged_strings.iter().map(|it| it.bytes.len()).sum::<usize>()
    }

    fn suspend(self: Box<Self>, context: &mut RequestContext) {
        let bytes = self.held_bytes();
        suspend(context, self, bytes);
    }

    fn run_slice(
        mut self: Box<Self>,
        context: &mut RequestContext,
        command: &CommandSpec,
        args: RequestArgs,
        run: OrdinaryRun,
    ) -> CommandResult {
        context.meter.start_clock();
        // The lanes are closed to all others while an import writes its long strings.
        if context.session().user_name() == IMPORT_USER
            && args[0].eq_ignore_ascii_case(b"stripewell")
        {
            context.host.note(RequestNote::Import);
        }
        // A read that looked back could see an older state than the one that the plan was made for.
        context.host.forbid_look_back();
        let has_locks =
            context.shared.observers.long.locks.begin_run(context.client, context.host.now());
        let is_current = has_locks && slice::generation_of(context, self.slot) == self.generation;
        let outcome = if is_current {
            self.advance(context, command, args, run)
        } else {
            Err(Interruption::Stale)
        };
        context.shared.observers.long.locks.end_run();
        self.took_us += context.meter.elapsed_us();
        let refusal = context.shared.observers.long.locks.take_refusal();
        match outcome {
            // A script has written a key that it had not declared. It must not wait while it holds others.
            Err(_) if let Some(refusal) = refusal => {
                self.end(context, true);
                await_lock(context, refusal)
            }
            Err(Interruption::Failure(
                failure @ (CommandFailure::Wait | CommandFailure::Yield),
            )) => {
                self.has_waited = matches!(failure, CommandFailure::Wait);
                self.suspend(context);
                Err(failure)
            }
            Err(Interruption::Stale) => {
                self.end(context, is_current);
                restart(context)
            }
            Err(Interruption::Failure(failure)) => {
                record_call(context, command, args, Some(self.slot), self.took_us);
                context.shared.observers.stats.of(command.id).failed_calls += 1;
                self.end(context, true);
                Err(failure)
            }
            Ok(()) => {
                record_call(context, command, args, Some(self.slot), self.took_us);
                self.end(context, false);
                Ok(())
            }
        }
    }

    /// Takes steps until the request is answered, or its slice is over.
    fn advance(
        &mut self,
        context: &mut RequestContext,
        command: &CommandSpec,
        args: RequestArgs,
        run: OrdinaryRun,
    ) -> SliceResult {
        let now = context.host.now();
        if now >= self.drafts_renewed_at + DRAFT_RENEWAL_INTERVAL {
            self.for_each_draft(context, |drafts, draft| drafts.renew_draft(draft))?;
            self.drafts_renewed_at = now;
        }
        loop {
            context.meter.check_long_size(self.held_bytes())?;
            if !matches!(self.job, Job::RunAgain(_)) {
                context.meter.forgive_slow_step();
            }
            let slice = &mut Slice { context, command, args, slot: self.slot, draft: &self.draft };
            let progress = match &mut self.job {
                Job::Members(job) => job.step(slice)?,
                Job::Pieces(job) => job.step(slice)?,
                Job::String(job) => {
                    if let Some(bytes) = job.step(slice)? {
                        let draft = std::mem::replace(&mut self.draft, new_draft_key(context));
                        self.staged_strings.push(StagedString { bytes, draft, is_outdated: false });
                        Progress::Prepared(None)
                    } else {
                        Progress::Unfinished
                    }
                }
                Job::Checksum(check) => check_payload(check, slice)?,
                Job::Search(job) => job.step(slice)?,
                Job::Entries(job) => job.step(slice)?,
                Job::StreamPayload(job) => job.step(slice)?,
                Job::RunAgain(finding) => {
                    context.shared.observers.long.finding = finding.take();
                    return Ok(self.run_again(context, command, args, run)?);
                }
            };
            match progress {
                Progress::Unfinished => {}
                Progress::Answered => return Ok(()),
                Progress::Prepared(finding) => {
                    self.job = Job::RunAgain(finding);
                    // The request gets a turn of its own.
                    return Err(CommandFailure::Yield.into());
                }
            }
            probes::panic_if_planted(PanicSite::Slice, args.get(1).unwrap_or_default());
            context.meter.end_step();
            // A wait's deadline starts afresh only after a yield, and this request has got further.
            if self.has_waited {
                return Err(CommandFailure::Yield.into());
            }
            context.meter.yield_if_due()?;
        }
    }

    /// The request links the strings that have been staged, or else asks for another.
    fn run_again(
        &mut self,
        context: &mut RequestContext,
        command: &CommandSpec,
        args: RequestArgs,
        run: OrdinaryRun,
    ) -> CommandResult {
        context.shared.observers.long.plan = None;
        context.shared.observers.long.staged_strings = std::mem::take(&mut self.staged_strings);
        context.shared.observers.long.locked_at_us = Some(self.locked_at_us);
        let outcome = run(context, command, args);
        let long = &mut context.shared.observers.long;
        long.locked_at_us = None;
        self.staged_strings = std::mem::take(&mut long.staged_strings);
        // The request may have to wait, and then needs the finding once more.
        self.job = Job::RunAgain(long.finding.take());
        if let Some((_, plan)) = long.plan.take().map(|plan| *plan) {
            self.job = Job::new(plan, context);
            // The new string overwrites the outdated draft. The entry stays, empty, to count the attempt.
            if let Some(old) = self.staged_strings.iter_mut().find(|it| it.is_outdated) {
                std::mem::swap(&mut old.draft, &mut self.draft);
                old.bytes = Vec::new();
                old.is_outdated = false;
            }
        }
        outcome
    }

    /// Drafts expire by themselves. But a request may have failed because its draft has filled the node, so it
    /// `drops_drafts` at once if it can.
    fn end(&self, context: &mut RequestContext, drops_drafts: bool) {
        let TxnObservers { long, watches, .. } = &mut context.shared.observers;
        long.locks.release(context.client, watches);
        if drops_drafts {
            _ = self.for_each_draft(context, |drafts, draft| drafts.remove(draft));
        }
    }

    /// Runs one transaction, in which `change` sees each name that may be a draft of this request.
    fn for_each_draft(
        &self,
        context: &mut RequestContext,
        change: fn(&mut Keyspace<'_>, &DraftKey) -> Result<bool, TxnAbort>,
    ) -> CommandResult {
        let drafts = || self.staged_strings.iter().map(|it| &it.draft).chain([&self.draft]);
        context.transact(Some(self.slot), |txn| {
            Ok(drafts().try_for_each(|draft| change(txn.keys.drafts(), draft).map(drop))?)
        })
    }
}
