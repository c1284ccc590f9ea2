//! Commands that report on the node: its time, role and memory.

use resp::RequestArgs;

use super::introspection::help;
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::CommandFlag::{Fast, NoTouch, Read};
use crate::request::{CommandSpec, CommandTxn, KeySpec, RequestContext, container, data, node};

pub const COMMANDS: &[CommandSpec] = &[
    data("time", 1, &[Fast], time, "Returns the node's clock.").keyless(),
    node("role", 1, &[Fast], role, "Says that the node is a master without replicas.").admin(),
    container("memory", MEMORY, "Measures memory."),
];

const MEMORY: &[CommandSpec] = &[
    data("memory|usage", -3, &[Read, NoTouch], memory_usage, "Returns the bytes that a key takes.")
        .keys(KeySpec::At(2))
        .with_difference("Counts its record and its share of the index, but not parity."),
    node("memory|stats", 2, &[], super::memory_stats::memory_stats, "Tells where this node's memory goes.")
        .with_difference("Lacks the fields on replication, AOF and the allocator. It adds parity, holes, buffers, and an estimate for each of the largest `prefixes`."),
    node("memory|help", 2, &[], help, "Lists the subcommands."),
];

fn time(txn: &mut CommandTxn, _: RequestArgs) -> CommandResult {
    // A script may wait for the time to pass.
    let now_us = match txn.meter.fork() {
        Some(fork) => fork.now_us(),
        None => txn.keys.observers.long.locked_at_us.unwrap_or(txn.now_us),
    };
    txn.reply.bulks(&[now_us / 1_000_000, now_us % 1_000_000].map(|part| part.to_string()));
    Ok(())
}

fn role(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.array(3);
    context.reply.bulk("master");
    context.reply.integer(0);
    context.reply.array(0);
    Ok(())
}

/// The bound on this node's memory, or 0.
pub fn max_memory(context: &RequestContext) -> u64 {
    let member = context.host.map().and_then(|map| map.members.get(&context.host.id()));
    member.and_then(|member| member.profile.memory_bytes).unwrap_or(0)
}

fn memory_usage(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    for (name, samples) in args.skip(3).pairs() {
        if !name.is_keyword("samples") || samples.integer()? < 0 {
            return fail(SYNTAX);
        }
    }
    if args.len().is_multiple_of(2) {
        return fail(SYNTAX);
    }
    match txn.keys.footprint(&args[2])? {
        Some(bytes) => txn.reply.integer(bytes as i64),
        None => txn.reply.null(),
    }
    Ok(())
}
