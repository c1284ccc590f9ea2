//! Commands that push to the ends of lists, and pop from them.

use std::ops::ControlFlow;

use keyspace::Direction;
use keyspace::End::{self, Back, Front};
use resp::{ReplyWriter, RequestArgs};

use crate::arg::ArgExt;
use crate::blocked::Awaited;
use crate::category::Category::Blocking;
use crate::failure::{CommandResult, SYNTAX, fail, wrong_arity};
use crate::groups::blocking::{BLOCKING_NOTE, parse_seconds, pop_or_wait};
use crate::groups::collections::{MultiPop, parse_pop_count};
use crate::request::CommandFlag::{Fast, Grows, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("lpush", -3, &[Write, Grows, Fast], |txn, args| push(txn, args, Front, true), "Adds elements at the front."),
    data("rpush", -3, &[Write, Grows, Fast], |txn, args| push(txn, args, Back, true), "Adds elements at the back."),
    data("lpushx", -3, &[Write, Grows, Fast], |txn, args| push(txn, args, Front, false), "`LPUSH`, if the list exists."),
    data("rpushx", -3, &[Write, Grows, Fast], |txn, args| push(txn, args, Back, false), "`RPUSH`, if the list exists."),
    data("lpop", -2, &[Write, Fast], |txn, args| pop(txn, args, Front), "Removes elements from the front, and returns them."),
    data("rpop", -2, &[Write, Fast], |txn, args| pop(txn, args, Back), "Removes elements from the back, and returns them."),
    data("lmpop", -4, &[Write], lmpop, "Pops from the first of several lists that exists.").keys(KeySpec::Counted(1)),
    data("lmove", 5, &[Write, Grows], |txn, args| lmove(txn, args, parse_ends(args)?, None),
        "Moves an element from an end of one list to an end of another.").keys(KeySpec::Two),
    data("rpoplpush", 3, &[Write, Grows], |txn, args| lmove(txn, args, [Back, Front], None),
        "`LMOVE` with `RIGHT LEFT`.").keys(KeySpec::Two),
    data("blpop", -3, &[Write], |txn, args| blocking_pop(txn, args, Front),
        "Pops from the front of the first list that exists, or waits for one.")
        .keys(KeySpec::AllButLast).category(Blocking).with_difference(BLOCKING_NOTE),
    data("brpop", -3, &[Write], |txn, args| blocking_pop(txn, args, Back), "`BLPOP`, from the back.")
        .keys(KeySpec::AllButLast).category(Blocking),
    data("blmpop", -5, &[Write], blmpop, "`LMPOP`, which waits for an element.")
        .keys(KeySpec::AfterTimeout).category(Blocking),
    data("blmove", 6, &[Write, Grows], |txn, args| lmove(txn, args, parse_ends(args)?, Some(&args[5])),
        "`LMOVE`, which waits for an element.").keys(KeySpec::Two).category(Blocking),
    data("brpoplpush", 4, &[Write, Grows], |txn, args| lmove(txn, args, [Back, Front], Some(&args[3])),
        "`BLMOVE` with `RIGHT LEFT`.").keys(KeySpec::Two).category(Blocking),
];

const END_WORDS: [(&str, End); 2] = [("left", Front), ("right", Back)];

fn parse_ends(args: RequestArgs) -> CommandResult<[End; 2]> {
    let parse = |word: &[u8]| END_WORDS.iter().find(|it| word.is_keyword(it.0)).map(|it| it.1);
    parse(&args[3]).zip(parse(&args[4])).map_or(fail(SYNTAX), |ends| Ok(ends.into()))
}

fn push_event(end: End) -> &'static str {
    if end == Front { "lpush" } else { "rpush" }
}

fn pop_event(end: End) -> &'static str {
    if end == Front { "lpop" } else { "rpop" }
}

fn push(txn: &mut CommandTxn, args: RequestArgs, end: End, creates: bool) -> CommandResult {
    let length = txn.keys.edit_list(&args[1], |list| {
        match args.len() {
            _ if list.is_empty() && !creates => {}
            3 => list.push(end, &[&args[2]])?,
            _ => list.push(end, &Vec::from_iter(args.skip(2).iter()))?,
        }
        Ok(list.len())
    })?;
    if length > 0 {
        txn.name_event(push_event(end), &args[1]);
    }
    txn.reply.count(length);
    Ok(())
}

/// Removes up to `count` elements and writes them, after `begin` has been told how many they are. Returns
/// whether the list existed.
fn take(
    txn: &mut CommandTxn,
    key: &[u8],
    (end, count): (End, usize),
    begin: impl FnOnce(&mut ReplyWriter<'_>, usize),
) -> CommandResult<bool> {
    let CommandTxn { keys, reply, meter, .. } = txn;
    let (before, left) = keys.edit_list(key, |list| {
        let (before, count) = (list.len(), count.min(list.len()));
        if before > 0 {
            begin(reply, count);
        }
        let (ranks, direction) = match end {
            Front => (0..count, Direction::Ascending),
            Back => (before - count..before, Direction::Descending),
        };
        list.for_each(ranks.clone(), direction, |_, element| {
            reply.bulk(element);
            meter.check_reply(reply).map(ControlFlow::Continue)
        })?;
        list.remove(ranks).map(|()| (before, list.len()))
    })?;
    if left < before {
        txn.name_removal(pop_event(end), key, left);
    }
    Ok(before > 0)
}

fn pop(txn: &mut CommandTxn, args: RequestArgs, end: End) -> CommandResult {
    if args.len() > 3 {
        return wrong_arity(pop_event(end));
    }
    match parse_pop_count(args)? {
        None if !take(txn, &args[1], (end, 1), |_, _| {})? => txn.reply.null(),
        Some(count) if !take(txn, &args[1], (end, count), |reply, count| reply.array(count))? => {
            txn.reply.null_array();
        }
        _ => {}
    }
    Ok(())
}

fn blocking_pop(txn: &mut CommandTxn, args: RequestArgs, end: End) -> CommandResult {
    let (keys, timeout) =
        (args.slice(1..args.len() - 1), parse_seconds(txn, &args[args.len() - 1])?);
    let has_replied = pop_or_wait(txn, keys, (Awaited::Element, timeout), |txn, key| {
        take(txn, key, (end, 1), |reply, _| {
            reply.array(2);
            reply.bulk(key);
        })
    })?;
    if !has_replied {
        txn.reply.null_array();
    }
    Ok(())
}

fn take_many(txn: &mut CommandTxn, key: &[u8], end: End, count: usize) -> CommandResult<bool> {
    take(txn, key, (end, count), |reply, count| {
        reply.array(2);
        reply.bulk(key);
        reply.array(count);
    })
}

fn lmpop(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    MultiPop::parse(args, END_WORDS)?.run(txn, take_many)
}

fn blmpop(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    MultiPop::parse(args.skip(1), END_WORDS)?.run_or_wait(
        txn,
        Awaited::Element,
        &args[1],
        take_many,
    )
}

fn lmove(
    txn: &mut CommandTxn,
    args: RequestArgs,
    [from, to]: [End; 2],
    timeout: Option<&[u8]>,
) -> CommandResult {
    let (source, target, mut moved) = (&args[1], &args[2], None);
    let mut copy_end = |txn: &mut CommandTxn, key: &[u8]| {
        let list = txn.keys.list(key)?;
        let rank = list.len().checked_sub(1).map(|last| if from == Front { 0 } else { last });
        moved = rank.map(|rank| list.get(rank)).transpose()?.map(Vec::from);
        Ok(moved.is_some())
    };
    match timeout.map(|word| parse_seconds(txn, word)).transpose()? {
        Some(timeout) => pop_or_wait(txn, args.slice(1..2), (Awaited::Element, timeout), copy_end)?,
        None => copy_end(txn, source)?,
    };
    let Some(moved) = moved else {
        txn.reply.null();
        return Ok(());
    };
    // The push comes first. It finds a target of another type before anything has changed, and a list of one
    // element that is rotated keeps its expiry.
    txn.keys.edit_list(target, |list| list.push(to, &[&moved]))?;
    txn.name_event(push_event(to), target);
    take(txn, source, (from, 1), |_, _| {}).map(drop)
}
