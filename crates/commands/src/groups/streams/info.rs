//! `XINFO`, which describes a stream, its groups and their consumers.

use keyspace::{Consumer, Direction, Group};
use resp::{ReplyWriter, RequestArgs};

use super::lag::StreamOutline;
use super::pending::all_pending;
use super::{
    NO_SUCH_KEY, first_of, subcommand_group, write_entries, write_entry, write_id, wrong_subcommand,
};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, fail};
use crate::groups::introspection::help;
use crate::request::CommandFlag::Read;
use crate::request::{CommandSpec, CommandTxn, KeySpec, container, data, node};
use crate::typed_keyspace::Stream;

pub const COMMANDS: &[CommandSpec] = &[container("xinfo", SUBCOMMANDS, "Describes a stream.")];

#[rustfmt::skip]
const SUBCOMMANDS: &[CommandSpec] = &[
    data("xinfo|stream", -3, &[Read], |txn, args| describe(txn, args, stream), "Describes the stream itself.")
        .keys(KeySpec::At(2)).with_difference("The sizes of the radix tree are only what Redis might have."),
    data("xinfo|groups", 3, &[Read], |txn, args| describe(txn, args, groups), "Describes its groups.").keys(KeySpec::At(2)),
    data("xinfo|consumers", 4, &[Read], |txn, args| describe(txn, args, consumers), "Describes a group's consumers.")
        .keys(KeySpec::At(2)).with_difference("Also has Redis 7.2's `inactive`."),
    node("xinfo|help", 2, &[], help, "Lists the subcommands."),
];

const DEFAULT_FULL_COUNT: usize = 10;
/// How many entries Redis keeps under one key of its radix tree.
const ENTRIES_PER_RADIX_KEY: usize = 100;

type DescribeFn = fn(&Stream, RequestArgs, u64, &mut ReplyWriter<'_>) -> CommandResult;

fn describe(txn: &mut CommandTxn, args: RequestArgs, write: DescribeFn) -> CommandResult {
    let stream = txn.keys.stream(&args[2])?;
    if stream.exists() {
        write(&stream, args, txn.now_us / 1000, &mut txn.reply)
    } else {
        fail(NO_SUCH_KEY)
    }
}

/// How many entries of each kind `FULL` is to show, if it was given.
fn parse_full_count(args: RequestArgs) -> CommandResult<Option<usize>> {
    match args.len() {
        3 => Ok(None),
        4 if args[3].is_keyword("full") => Ok(Some(DEFAULT_FULL_COUNT)),
        6 if args[3].is_keyword("full") && args[4].is_keyword("count") => {
            Ok(Some(match args[5].integer()? {
                ..0 => DEFAULT_FULL_COUNT,
                0 => usize::MAX,
                count => count as usize,
            }))
        }
        _ => wrong_subcommand(args),
    }
}

fn stream(
    stream: &Stream,
    args: RequestArgs,
    _: u64,
    reply: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (full_count, state) = (parse_full_count(args)?, stream.state());
    let radix_keys = stream.len().div_ceil(ENTRIES_PER_RADIX_KEY);
    reply.map(if full_count.is_some() { 9 } else { 10 });
    reply.key("length").count(stream.len());
    reply.key("radix-tree-keys").count(radix_keys);
    reply.key("radix-tree-nodes").count(radix_keys + 1);
    write_id(reply.key("last-generated-id"), state.last_id);
    write_id(reply.key("max-deleted-entry-id"), state.max_deleted_id);
    reply.key("entries-added").integer(state.entries_added.cast_signed());
    write_id(reply.key("recorded-first-entry-id"), stream.first_id()?);
    let Some(count) = full_count else {
        reply.key("groups").count(stream.group_count()?);
        for (name, entry) in
            [("first-entry", stream.entry_at(0)?), ("last-entry", stream.last_entry()?)]
        {
            match entry {
                Some(entry) => write_entry(reply.key(name), stream, entry)?,
                None => reply.key(name).null(),
            }
        }
        return Ok(());
    };
    write_entries(
        reply.key("entries"),
        stream,
        first_of(0..stream.len(), count),
        Direction::Ascending,
    )?;
    let groups = stream.groups()?;
    reply.key("groups").array(groups.len());
    groups.iter().try_for_each(|group| write_full_group(stream, group, count, reply))
}

fn write_full_group(
    stream: &Stream,
    group: &Group,
    count: usize,
    reply: &mut ReplyWriter<'_>,
) -> CommandResult {
    reply.map(7);
    reply.key("name").bulk(&group.name);
    write_position(stream, group, reply)?;
    write_pending(stream, (group, None), count, reply)?;
    let consumers = stream.consumers(group)?;
    reply.key("consumers").array(consumers.len());
    for consumer in &consumers {
        reply.map(5);
        reply.key("name").bulk(&consumer.name);
        reply.key("seen-time").integer(consumer.times.seen_ms.cast_signed());
        reply.key("active-time").integer(consumer.times.active_ms.map_or(-1, u64::cast_signed));
        write_pending(stream, (group, Some(consumer)), count, reply)?;
    }
    Ok(())
}

fn write_pending(
    stream: &Stream,
    (group, consumer): (&Group, Option<&Consumer>),
    count: usize,
    reply: &mut ReplyWriter<'_>,
) -> CommandResult {
    let ranks = all_pending(stream, group, consumer)?;
    reply.key("pel-count").count(ranks.len());
    let shown = stream.pending_at(group, first_of(ranks, count))?;
    reply.key("pending").array(shown.len());
    for pending in shown {
        reply.array(if consumer.is_some() { 3 } else { 4 });
        write_id(reply, pending.id);
        if consumer.is_none() {
            reply.bulk(stream.owner_of(group, &pending)?);
        }
        reply.integer(pending.delivery.at_ms.cast_signed());
        reply.integer(pending.delivery.count.cast_signed());
        stream.meter().charge_reply_item(reply)?;
    }
    Ok(())
}

fn write_position(stream: &Stream, group: &Group, reply: &mut ReplyWriter<'_>) -> CommandResult {
    write_id(reply.key("last-delivered-id"), group.position.last_id);
    let entries_read = group.position.entries_read.map(u64::cast_signed);
    for (name, count) in
        [("entries-read", entries_read), ("lag", StreamOutline::of(stream)?.lag(group.position))]
    {
        match count {
            Some(count) => reply.key(name).integer(count),
            None => reply.key(name).null(),
        }
    }
    Ok(())
}

fn groups(stream: &Stream, _: RequestArgs, _: u64, reply: &mut ReplyWriter<'_>) -> CommandResult {
    let groups = stream.groups()?;
    reply.array(groups.len());
    for group in &groups {
        reply.map(6);
        reply.key("name").bulk(&group.name);
        reply.key("consumers").count(stream.consumer_count(group)?);
        reply.key("pending").count(all_pending(stream, group, None)?.len());
        write_position(stream, group, reply)?;
    }
    Ok(())
}

fn consumers(
    stream: &Stream,
    args: RequestArgs,
    now_ms: u64,
    reply: &mut ReplyWriter<'_>,
) -> CommandResult {
    let group = subcommand_group(stream, args)?;
    let consumers = stream.consumers(&group)?;
    let age_ms = |at_ms| now_ms.saturating_sub(at_ms).cast_signed();
    reply.array(consumers.len());
    for consumer in &consumers {
        reply.map(4);
        reply.key("name").bulk(&consumer.name);
        reply.key("pending").count(all_pending(stream, &group, Some(consumer))?.len());
        reply.key("idle").integer(age_ms(consumer.times.seen_ms));
        reply.key("inactive").integer(consumer.times.active_ms.map_or(-1, age_ms));
    }
    Ok(())
}
