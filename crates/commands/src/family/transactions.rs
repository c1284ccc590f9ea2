//! `MULTI` to `EXEC`: many commands, one transaction, one delta.

use std::rc::Rc;

use cluster::Slot;
use resp::{Args, OwnedArgs};

use crate::context::Context;
use crate::failure::{Failure, Outcome, fail};
use crate::lap::Lap;
use crate::session::Queue;
use crate::table::Flag::{Fast, NoMulti, Unqueued};
use crate::table::{self, Command, KeyWords, NodeFn, Run, node, same_slot};
use crate::txn::Txn;
use crate::{MAX_REQUEST_BYTES, slot_of};

/// Half a second of silence gets a node evicted.
const MAX_TIME_US: u64 = 200_000;
const OUT_OF_TIME: &str = "ERR the transaction ran for over 200 ms, and was rolled back";

pub const COMMANDS: &[Command] = &[
    node("multi", 1, &[Fast, Unqueued], multi, "Starts to queue commands.").differs("The queue may take 16 MiB, and 200 ms to run."),
    node("exec", 1, &[Unqueued], exec, "Runs the queue, all or nothing.").differs(
        "Watched keys must be in the transaction's slot too. `CROSSSLOT` outranks a broken watch. A watch also breaks when its lane moves.",
    ),
    node("discard", 1, &[Fast, Unqueued], discard, "Drops the queue and the watches."),
    node("watch", -2, &[Fast, Unqueued], watch, "Makes the next `EXEC` fail if these keys change.")
        .keys(KeyWords::Every(1))
        .differs("A connection may watch 10,000 keys."),
    node("unwatch", 1, &[Fast], unwatch, "Drops the watches."),
];

const MAX_WATCHES: usize = 10_000;

fn multi(context: &mut Context, _: Args) -> Outcome {
    if context.session().queue.is_some() {
        return fail("ERR MULTI calls can not be nested");
    }
    context.session().queue = Some(Queue::default());
    context.reply.ok();
    Ok(())
}

fn discard(context: &mut Context, args: Args) -> Outcome {
    if context.session().queue.is_none() {
        return fail("ERR DISCARD without MULTI");
    }
    unwatch(context, args)
}

/// There is no queue by now: after `MULTI`, this is queued itself.
fn unwatch(context: &mut Context, _: Args) -> Outcome {
    context.shared.end_transaction(context.client);
    context.reply.ok();
    Ok(())
}

fn watch(context: &mut Context, args: Args) -> Outcome {
    let slot = table::resolve(args)?.slot(args).inspect_err(|_| spoil(context))?;
    let (keys, session) = (args.skip(1), context.session());
    if session.queue.is_some() {
        return fail("ERR WATCH inside MULTI is not allowed");
    }
    if session.watches.len() + keys.len() > MAX_WATCHES {
        return fail(format!("ERR a connection may watch at most {MAX_WATCHES} keys"));
    }
    // A write that has run is not one that the watch will notice, so later reads must show it.
    context.host.insist_on_latest();
    let mut existed = Vec::new();
    context.transact(slot, |txn| {
        existed = keys.iter().map(|key| txn.keys.exists(key)).collect::<Outcome<_>>()?;
        Ok(())
    })?;
    let tenure = tenure(context, slot)?;
    for (key, existed) in keys.iter().zip(existed) {
        if !context.session().watches.contains_key(key) {
            let watch = context.shared.watches.begin(key.into(), tenure, existed);
            context.session().watches.insert(watch.key.clone(), watch);
        }
    }
    context.reply.ok();
    Ok(())
}

fn tenure(context: &Context, slot: Option<Slot>) -> Outcome<Option<u64>> {
    let Some(slot) = slot else { return Ok(None) };
    Ok(context.host.tenure(context.lane_of(slot)?))
}

/// Queues a command for `EXEC`, or spoils the transaction.
pub fn enqueue(context: &mut Context, command: &'static Command, args: Args) -> Outcome {
    let outcome = try_enqueue(context, command, args);
    if let Err(Failure::Error(_)) = outcome {
        spoil(context);
    }
    outcome
}

fn try_enqueue(context: &mut Context, command: &'static Command, args: Args) -> Outcome {
    if command.is(NoMulti) {
        return fail("ERR Command not allowed inside a transaction");
    }
    let slot = command.slot(args)?;
    if slot.is_some() && tenure(context, slot)?.is_none() {
        // Clients expect MOVED now rather than at EXEC, and an empty transaction draws it.
        context.transact(slot, |_| Ok(()))?;
    }
    let args: OwnedArgs = args.iter().collect();
    let bytes = args.held_bytes();
    let queue = context.session().queue.as_mut().expect("the session is queueing");
    if queue.bytes + bytes > MAX_REQUEST_BYTES {
        return fail(format!("ERR a transaction may take at most {MAX_REQUEST_BYTES} bytes"));
    }
    if !queue.spoiled {
        queue.commands.push((command, args));
        queue.bytes += bytes;
        context.shared.queued_bytes += bytes;
    }
    context.reply.simple("QUEUED");
    Ok(())
}

/// Makes the coming `EXEC`, if there is one, run nothing.
pub fn spoil(context: &mut Context) {
    if let Some(queue) = &mut context.session().queue {
        queue.spoiled = true;
    }
}

fn exec(context: &mut Context, _: Args) -> Outcome {
    let queue = context.session().queue.take().ok_or("ERR EXEC without MULTI")?;
    let outcome = run_queue(context, &queue);
    context.session().queue = Some(queue);
    if !matches!(outcome, Err(Failure::Wait)) {
        context.shared.end_transaction(context.client);
    }
    outcome
}

/// A node command, and where its reply belongs among those of the data commands.
type Gap<'q> = (usize, NodeFn, Args<'q>);

fn run_queue(context: &mut Context, queue: &Queue) -> Outcome {
    let mut slot = None;
    for (command, args) in &queue.commands {
        slot = same_slot(slot, command.slot(args.as_args())?)?;
    }
    if queue.spoiled {
        return fail("EXECABORT Transaction discarded because of previous errors.");
    }
    for key in context.session().watches.keys() {
        slot = same_slot(slot, Some(slot_of(key)))?;
    }
    let expected = expected_keys(context, slot)?;
    // Looking back would run the queue again, and once is all the time that a node can spare.
    context.host.insist_on_latest();
    let (mut gaps, stopwatch_us) = (Vec::new(), context.shared.settings.stopwatch_us);
    context.transact(slot, |txn| {
        gaps.clear();
        if !still_there(txn, expected.as_deref())? {
            txn.reply.null_array();
            return Ok(());
        }
        run_data_commands(txn, queue, &mut gaps, Lap::start(stopwatch_us))
    })?;
    fill_gaps(context, &gaps);
    Ok(())
}

/// A watched key, and whether it must exist.
type Expected = (Rc<[u8]>, bool);

/// What the transaction must find, or `None` if a watch has already been broken.
fn expected_keys(context: &Context, slot: Option<Slot>) -> Outcome<Option<Vec<Expected>>> {
    let tenure = tenure(context, slot)?;
    let watches = context.shared.sessions[&context.client].watches.values();
    let expected = watches.map(|watch| {
        let intact = tenure.is_some()
            && watch.tenure == tenure
            && !context.shared.watches.was_written(watch);
        intact.then(|| (watch.key.clone(), watch.existed))
    });
    Ok(expected.collect())
}

fn still_there(txn: &mut Txn, expected: Option<&[Expected]>) -> Outcome<bool> {
    for (key, existed) in expected.unwrap_or_default() {
        if txn.keys.exists(key)? != *existed {
            return Ok(false);
        }
    }
    Ok(expected.is_some())
}

fn run_data_commands<'q>(
    txn: &mut Txn,
    queue: &'q Queue,
    gaps: &mut Vec<Gap<'q>>,
    mut lap: Lap,
) -> Outcome {
    let first = txn.reply.mark();
    txn.reply.array(queue.commands.len());
    for (command, args) in &queue.commands {
        let start = txn.reply.mark();
        match command.run {
            Run::Node(run) => gaps.push((start, run, args.as_args())),
            Run::Data(run) => match run(txn, args.as_args()) {
                Err(Failure::Error(error)) => {
                    txn.reply.rewind(start);
                    txn.reply.error(&*error);
                }
                outcome => outcome?,
            },
        }
        txn.keys.allowance.check(txn.reply.mark() - first)?;
        if lap.taken_us() > MAX_TIME_US {
            return Err(Failure::Excess(OUT_OF_TIME));
        }
    }
    Ok(())
}

/// Node commands cannot be rolled back, so they run once the transaction is sure. None of them
/// touches a key, so no client can tell.
fn fill_gaps(context: &mut Context, gaps: &[Gap]) {
    let Some(&(first, ..)) = gaps.first() else { return };
    let later = context.reply.since(first).to_vec();
    context.reply.rewind(first);
    let mut copied = 0;
    for &(mark, run, args) in gaps {
        context.reply.raw(&later[copied..mark - first]);
        copied = mark - first;
        let start = context.reply.mark();
        let outcome = match context.shared.settings.allowance.check(start - first) {
            Ok(()) => run(context, args),
            Err(_) => fail("ERR the reply is too long; this command was skipped"),
        };
        match outcome {
            Ok(()) => {}
            Err(Failure::Error(error)) => {
                context.reply.rewind(start);
                context.reply.error(&*error);
            }
            Err(failure) => unreachable!("a command that can end in {failure:?} is never queued"),
        }
    }
    context.reply.raw(&later[copied..]);
}
