//! Commands that list and acknowledge the entries that a group has delivered.

use std::ops::Range;

use keyspace::{Consumer, Group, GroupChanges, StreamId};
use resp::{ReplyWriter, RequestArgs};

use super::{first_of, named_group, parse_count, parse_ids, parse_range, prepend, write_id};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::CommandFlag::{Fast, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};
use crate::typed_keyspace::Stream;

pub const COMMANDS: &[CommandSpec] = &[
    data(
        "xack",
        -4,
        &[Write, Fast],
        xack,
        "Acknowledges entries, so that they are pending no longer.",
    ),
    data("xpending", -3, &[Read], xpending, "Sums up or lists a group's pending entries."),
];

/// Pending entries are read this many at a time, when only some of them may be wanted.
pub const PENDING_BATCH: usize = 64;

/// Where all the entries are that are pending for a group, or for one of its consumers.
pub fn all_pending(
    stream: &Stream,
    group: &Group,
    consumer: Option<&Consumer>,
) -> CommandResult<Range<usize>> {
    stream.pending_ranks(group, consumer, StreamId::MIN..=StreamId::MAX)
}

fn xack(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let acknowledged = txn.keys.edit_stream(&args[1], |stream| {
        let Some(group) = stream.group(&args[2])? else { return Ok(0) };
        let (mut ids, mut changes, mut count) =
            (parse_ids(args.skip(3))?, GroupChanges::new(&group), 0);
        ids.sort_unstable();
        ids.dedup();
        for id in ids {
            if let Some(pending) = stream.pending(&group, id)? {
                stream.meter().charge_memory(GroupChanges::BYTES_PER_ENTRY)?;
                changes.acknowledge(pending);
                count += 1;
            }
        }
        stream.apply(changes).map(|()| count)
    })?;
    txn.reply.count(acknowledged);
    Ok(())
}

fn xpending(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if args.len() == 3 {
        let stream = txn.keys.stream(&args[1])?;
        return summarize(&stream, &named_group(&stream, &args[1], &args[2], "")?, &mut txn.reply);
    }
    if !(6..=9).contains(&args.len()) {
        return fail(SYNTAX);
    }
    let (min_idle_ms, words) = match args[3].is_keyword("idle") {
        true => (parse_count(&args[4])? as u64, args.skip(5)),
        false => (0, args.skip(3)),
    };
    let (count, now_ms) = (parse_count(words.get(2).ok_or(SYNTAX)?)?, txn.now_us / 1000);
    let ids = parse_range(&words[0], &words[1])?;
    let stream = txn.keys.stream(&args[1])?;
    let group = named_group(&stream, &args[1], &args[2], "")?;
    let mut ranks = match words.get(3).map(|name| stream.consumer(&group, name)).transpose()? {
        Some(None) => 0..0,
        consumer => stream.pending_ranks(&group, consumer.flatten().as_ref(), ids)?,
    };
    let (start, mut listed, reply) = (txn.reply.mark(), 0, &mut txn.reply);
    while listed < count && !ranks.is_empty() {
        let batch =
            first_of(ranks.clone(), if min_idle_ms == 0 { count - listed } else { PENDING_BATCH });
        ranks.start = batch.end;
        for pending in stream.pending_at(&group, batch)? {
            let idle_ms = now_ms.saturating_sub(pending.delivery.at_ms);
            if idle_ms >= min_idle_ms && listed < count {
                reply.array(4);
                write_id(reply, pending.id);
                reply.bulk(stream.owner_of(&group, &pending)?);
                reply.integer(idle_ms.cast_signed());
                reply.integer(pending.delivery.count.cast_signed());
                txn.meter.check_reply(reply)?;
                listed += 1;
            }
        }
    }
    prepend(reply, start, |reply| reply.array(listed));
    Ok(())
}

fn summarize(stream: &Stream, group: &Group, reply: &mut ReplyWriter<'_>) -> CommandResult {
    let ranks = all_pending(stream, group, None)?;
    reply.array(4);
    reply.count(ranks.len());
    if ranks.is_empty() {
        reply.null();
        reply.null();
        reply.null_array();
        return Ok(());
    }
    for rank in [ranks.start, ranks.end - 1] {
        write_id(reply, stream.pending_at(group, rank..rank + 1)?[0].id);
    }
    let (start, mut listed) = (reply.mark(), 0);
    for consumer in stream.consumers(group)? {
        if let count @ 1.. = all_pending(stream, group, Some(&consumer))?.len() {
            reply.bulks(&[&consumer.name[..], itoa::Buffer::new().format(count).as_bytes()]);
            stream.meter().check_reply(reply)?;
            listed += 1;
        }
    }
    prepend(reply, start, |reply| reply.array(listed));
    Ok(())
}
