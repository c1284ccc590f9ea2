//! What one step of a long request works with.

use cluster::HashSlot;
use keyspace::{DraftKey, Keyspace, TxnAbort, ValueKind};
use resp::RequestArgs;

use crate::failure::{CommandFailure, CommandResult};
use crate::long_plan::{Finding, Source, StoreAnswer, StoreTarget};
use crate::request::{CommandSpec, CommandTxn, RequestContext};

pub type SliceResult<T = ()> = Result<T, Interruption>;

/// Why a step was not taken. After a wait or a yield, the same step is tried again.
pub enum Interruption {
    Failure(CommandFailure),
    /// The keys are no longer as the plan found them, or the draft is gone.
    Stale,
}

impl<T: Into<CommandFailure>> From<T> for Interruption {
    fn from(failure: T) -> Self {
        Self::Failure(failure.into())
    }
}

pub enum Progress {
    Unfinished,
    /// The request can now run again in the ordinary way.
    Prepared(Option<Finding>),
    Answered,
}

pub struct Slice<'a, 'c> {
    pub context: &'a mut RequestContext<'c>,
    pub command: &'a CommandSpec,
    pub args: RequestArgs<'a>,
    pub slot: HashSlot,
    pub draft: &'a DraftKey,
}

pub fn generation_of(context: &RequestContext, slot: HashSlot) -> Option<u64> {
    context.host.lane_generation(context.host.map()?.lane_of(slot))
}

impl Slice<'_, '_> {
    pub fn hash_seed(&self) -> u64 {
        self.context.host.map().expect("the request has had a transaction").seed
    }

    /// How many members one step handles.
    pub fn step_members(&self) -> usize {
        self.context.meter.step_members()
    }

    /// Runs a transaction, whose `body` gives `None` if it finds the request stale. It must then have changed nothing.
    pub fn transact<T>(
        &mut self,
        mut body: impl FnMut(&mut CommandTxn, &DraftKey) -> CommandResult<Option<T>>,
    ) -> SliceResult<T> {
        let mut outcome = None;
        self.context
            .transact(Some(self.slot), |txn| body(txn, self.draft).map(|it| outcome = it))?;
        outcome.ok_or(Interruption::Stale)
    }

    /// Has `write` add to the draft, which is first begun if this is given its kind.
    pub fn write_draft(
        &mut self,
        kind_to_begin: Option<ValueKind>,
        write: impl Fn(&mut Keyspace, &DraftKey) -> Result<(), TxnAbort>,
    ) -> SliceResult {
        self.context.host.expect_write();
        self.transact(|txn, draft| {
            let drafts = txn.keys.drafts();
            kind_to_begin.map_or(Ok(()), |kind| drafts.begin_draft(draft, kind))?;
            Ok(drafts.renew_draft(draft)?.then(|| write(drafts, draft)).transpose()?)
        })
    }

    /// The request's last transaction, in which it counts as run. No source may have expired or been flushed.
    /// With a `result`, the draft of so many members is given to its target, and the request is answered.
    /// Returns the time by which the lane has judged expiries.
    pub fn conclude(
        &mut self,
        sources: &[Source],
        result: Option<(&StoreTarget, usize)>,
    ) -> SliceResult<u64> {
        let (command, args, draft) = (self.command, self.args, self.draft);
        let body = |txn: &mut CommandTxn| -> CommandResult<Option<u64>> {
            for source in sources.iter().filter(|source| source.length > 0) {
                if !txn.keys.exists(&source.key)? {
                    return Ok(None);
                }
            }
            if result.is_some_and(|(_, count)| count > 0)
                && !txn.keys.drafts().renew_draft(draft)?
            {
                return Ok(None);
            }
            let link = |txn: &mut CommandTxn| result.map_or(Ok(()), |it| store(txn, draft, it));
            txn.run_as(command, args, link).map(|()| Some(txn.keys.drafts().now_ms()))
        };
        // A repeat that finds a receipt here counts as stale, and gets that receipt as it starts again.
        let mut now_ms = None;
        self.context.try_transact_once(Some(self.slot), &mut |txn| {
            now_ms = body(txn)?;
            Ok(now_ms.is_some() && result.is_some())
        })?;
        now_ms.ok_or(Interruption::Stale)
    }
}

fn store(
    txn: &mut CommandTxn,
    draft: &DraftKey,
    (target, count): (&StoreTarget, usize),
) -> CommandResult {
    match target.answer {
        StoreAnswer::Count => txn.reply.count(count),
        StoreAnswer::Number(number) => txn.reply.count(number),
        StoreAnswer::RemovedElements(number) => {
            txn.name_event("lrem", &target.key);
            txn.reply.count(number);
        }
        StoreAnswer::Ok => txn.reply.ok(),
    }
    if count == 0 {
        return txn.keys.remove(&target.key).map(drop);
    }
    if target.kind.has_members() {
        let size = txn.keys.drafts().size_if_large(draft)?;
        assert_eq!(size.map(|it| it.members), Some(count), "the draft has every member");
    }
    txn.keys.link_draft(draft, &target.key, target.expires_at_ms)
}
