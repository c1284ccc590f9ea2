//! What a long script's commands do differently on its fork, and the transaction in which they take effect.
//!
//! Once its fork has run to the end, the request runs once more in the ordinary way, and so meets every rule on
//! watches, rights and repeats. But in place of the script or the queue, it calls [`CommandTxn::commit_fork`].

use std::rc::Rc;

use keyspace::Keyspace;
use probes::{RarePath, reach};
use resp::RequestArgs;

use super::{CommandSpec, CommandTxn};
use crate::category::Category;
use crate::failure::{CROSS_SLOT, CommandFailure, CommandResult, exceed, fail};
use crate::fork_link::{Errand, ForkLink, Holder};
use crate::fork_outcome::{ForkBase, ForkOutcome};
use crate::long_plan::Finding;

/// The least that a script's command takes in Valkey.
const REFERENCE_COMMAND_NS: u64 = 300;
/// The transaction may be rolled back, so it copies the reply. A longer one than this is moved into place
/// after the commit instead, and no receipt has it.
const MAX_COPIED_REPLY_BYTES: usize = 2 << 20;

impl ForkBase {
    /// Fails unless the lane still has the snapshot, and any draft that has been begun.
    pub fn check(&self, keys: &mut Keyspace<'_>, needs_draft: bool) -> CommandResult {
        let has_snapshot =
            self.slot.as_ref().map_or(Ok(true), |(_, it)| keys.keeps_snapshot(it))?;
        if has_snapshot && (!needs_draft || !self.has_staged || keys.renew_draft(&self.draft)?) {
            return Ok(());
        }
        self.is_stale.set(true);
        Err(CommandFailure::Yield)
    }
}

impl CommandTxn<'_, '_> {
    /// What the request's script or queue has come to, if it has already run on a fork.
    #[inline]
    pub fn fork_outcome(&self) -> Option<Rc<ForkOutcome>> {
        match &self.keys.observers.long.finding {
            Some(Finding::Forked(outcome)) => Some(outcome.clone()),
            _ => None,
        }
    }

    /// Runs a command for `EXEC` or for a script, in a long script's coroutine.
    #[cold]
    pub(super) fn run_nested_in_fork(
        &mut self,
        fork: &ForkLink,
        command: &CommandSpec,
        args: RequestArgs,
    ) -> CommandResult {
        fork.add_reference_ns(REFERENCE_COMMAND_NS);
        self.keys.observers.stats.record_nested_call(command.id);
        let start = self.reply.mark();
        let outcome = self.run(command, args);
        // Only the node knows who has subscribed to what.
        if outcome.is_ok() && command.categories.contains(Category::PubSub) {
            let reply = fork.send(Errand::Consult(args.iter().collect(), self.reply.protocol))?;
            self.reply.rewind(start);
            self.reply.raw(&reply);
        }
        // A fork is never rolled back, so nothing need be kept for that.
        self.keys.drafts().end_command();
        self.keys.observers.stats.commit();
        self.meter.begin_transaction();
        fork.set_held_bytes(
            Holder::Output,
            self.reply.mark() + self.keys.observers.pubsub.uncommitted_bytes(),
        );
        outcome
    }

    /// Commits the changes of a fork, and writes its reply, with those of an `EXEC`'s node commands.
    #[cold]
    pub fn commit_fork(
        &mut self,
        outcome: &ForkOutcome,
        node_replies: Option<RequestArgs>,
    ) -> CommandResult {
        let ForkOutcome { run, base, is_wanted, is_reply_withheld } = outcome;
        is_wanted.set(true);
        if let Some((slot, _)) = base.slot {
            if self.slot.is_none() {
                self.wanted_slot = Some(slot);
            }
            if self.slot != Some(slot) {
                return exceed(CROSS_SLOT);
            }
            // Only the fork knows which keys it has read, and any of them may have had an unsaved write.
            self.keys.drafts().depend_on_all();
            self.keys.allow_overdraft(true);
            base.check(self.keys.drafts(), true)?;
            if base.has_staged {
                reach(RarePath::JournalCommitted);
                self.keys.drafts().commit_journal(&base.draft, slot.0)?;
            }
            self.keys.allow_overdraft(false);
        }
        if let Some(batch) = &run.only_batch {
            if self.keys.drafts().is_behind(batch)? {
                base.is_stale.set(true);
                return Err(CommandFailure::Yield);
            }
            self.keys.drafts().apply_batch(batch)?;
        }
        if let Some(at_ms) = run.passed_deadline_ms {
            self.keys.drafts().record_passed_deadline(at_ms);
        }
        let observers = &mut *self.keys.observers;
        base.watched_keys.as_args().iter().try_for_each(|key| observers.record_write(key))?;
        observers.tracker.adopt_notes(&run.tracker);
        observers.pubsub.stage_all(&run.messages);

        if let Some(error) = &run.error {
            return fail(error.clone());
        }
        let (reply, mut start) = (run.reply.borrow(), 0);
        for (&end, node_reply) in
            run.node_reply_offsets.iter().zip(node_replies.into_iter().flat_map(RequestArgs::iter))
        {
            self.reply.raw(&reply[start..end]);
            self.reply.raw(node_reply);
            start = end;
        }
        is_reply_withheld
            .set(run.node_reply_offsets.is_empty() && reply.len() > MAX_COPIED_REPLY_BYTES);
        if !is_reply_withheld.get() {
            self.reply.raw(&reply[start..]);
        }
        self.meter.check_reply(&self.reply)
    }
}
