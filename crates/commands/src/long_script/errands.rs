//! What a long script's request does on the node for its coroutine.

use resp::{ReplyWriter, RequestArgs, RespVersion};

use crate::failure::{CommandFailure, CommandResult};
use crate::fork_link::Errand;
use crate::fork_outcome::ForkBase;
use crate::observers::TxnObservers;
use crate::request::{CommandTxn, RequestContext};

/// Runs an errand, and returns its answer. If it fails, it has done nothing, and may be run again.
pub fn run(
    context: &mut RequestContext,
    base: &mut ForkBase,
    errand: &Errand,
) -> CommandResult<Vec<u8>> {
    let mut answer = Vec::new();
    match errand {
        Errand::Fetch(range) => {
            let (slot, snapshot) = base.slot.as_ref().expect("an empty fork fetches nothing");
            snapshot.require(range.clone());
            context.transact(Some(*slot), |txn| {
                base.check(txn.keys.drafts(), false)?;
                answer = txn.keys.drafts().read_snapshot(snapshot, range.clone())?;
                Ok(())
            })?;
        }
        Errand::Consult(words, protocol) => {
            context.transact(None, |txn| consult(txn, words.as_args(), *protocol, &mut answer))?;
        }
        Errand::Stage { batch, has_grown } => {
            context.host.expect_write();
            context.transact(base.slot.as_ref().map(|it| it.0), |txn| {
                let keys = txn.keys.drafts();
                // Changes that free memory must work in a full cluster.
                keys.allow_overdraft(!has_grown);
                base.check(keys, true)?;
                keys.append_to_journal(&base.draft, batch)?;
                keys.allow_overdraft(false);
                Ok(())
            })?;
            base.has_staged = true;
        }
        Errand::Announce(keys) => announce(&mut context.shared.observers, base, keys.as_args()),
    }
    Ok(answer)
}

fn consult(
    txn: &mut CommandTxn,
    args: RequestArgs,
    protocol: RespVersion,
    answer: &mut Vec<u8>,
) -> CommandResult {
    let (start, client_protocol) =
        (txn.reply.mark(), std::mem::replace(&mut txn.reply.protocol, protocol));
    let outcome = txn.run(txn.table.resolve(args)?, args);
    *answer = txn.reply.written_since(start).to_vec();
    txn.reply.rewind(start);
    txn.reply.protocol = client_protocol;
    txn.keys.observers.pubsub.roll_back();
    match outcome {
        Err(CommandFailure::Reply(error)) => {
            answer.clear();
            ReplyWriter::new(answer, protocol).error(&*error);
            Ok(())
        }
        outcome => outcome,
    }
}

/// The keys may be too many for one turn, so caches and change logs hear of them before the commit. That is safe,
/// since whoever then reads a key waits for the slot's lock. A watch must break only if the script commits.
fn announce(observers: &mut TxnObservers, base: &mut ForkBase, keys: RequestArgs) {
    observers.roll_back();
    for key in keys.iter() {
        if observers.watches.record_write(key).is_some() {
            base.watched_keys.push(key);
        } else {
            observers.tracker.record_write(key);
            observers.changes.record_write(key);
        }
    }
    observers.watches.roll_back();
    observers.tracker.commit();
}
