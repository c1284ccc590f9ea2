//! Commands on the members of one sorted set, by name or from one end.

use keyspace::ValueKind::SortedSet;
use keyspace::{Direction, MemberUpdate};
use resp::RequestArgs;

use super::ranges::is_worth_a_sweep;
use super::{
    MemberFormat, MultiPop, OwnedMember, SCAN_NOTE, count, parse_pop_count, random_members, remove,
    remove_read, reply_for_each, scan,
};
use crate::arg::ArgExt;
use crate::blocked::Awaited;
use crate::category::Category::Blocking;
use crate::failure::{CommandResult, NOT_FLOAT, SYNTAX, fail, wrong_arity};
use crate::groups::blocking::{BLOCKING_NOTE, parse_seconds, pop_or_wait};
use crate::groups::lone_reads;
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};
use crate::score::{parse_score, write_score};

const RANK_NOTE: &str = "Also takes Redis 7.2's `WITHSCORE`.";

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("zadd", -4, &[Write, Grows, Fast], |txn, args| add(txn, args, false),
        "Adds members or changes their scores, perhaps on a condition.")
        .with_difference("A score of -0 becomes 0, as it does only in Redis's small sorted sets."),
    data("zincrby", 4, &[Write, Grows, Fast], |txn, args| add(txn, args, true),
        "Adds to a member's score."),
    data("zrem", -3, &[Write, Fast], |txn, args| remove(txn, args, SortedSet),
        "Removes members, and the key with its last one."),
    data("zpopmin", -2, &[Write, Fast], |txn, args| pop(txn, args, Direction::Ascending),
        "Removes the lowest members, and returns them."),
    data("zpopmax", -2, &[Write, Fast], |txn, args| pop(txn, args, Direction::Descending),
        "Removes the highest members, and returns them."),
    data("zmpop", -4, &[Write], zmpop, "Pops from the first of several sorted sets that exists.")
        .keys(KeySpec::Counted(1)),
    data("bzpopmin", -3, &[Write, Fast], |txn, args| blocking_pop(txn, args, Direction::Ascending),
        "Pops the lowest member of the first sorted set that exists, or waits for one.")
        .keys(KeySpec::AllButLast).category(Blocking).with_difference(BLOCKING_NOTE),
    data("bzpopmax", -3, &[Write, Fast], |txn, args| blocking_pop(txn, args, Direction::Descending),
        "`BZPOPMIN`, for the highest member.").keys(KeySpec::AllButLast).category(Blocking),
    data("bzmpop", -5, &[Write], bzmpop, "`ZMPOP`, which waits for a member.")
        .keys(KeySpec::AfterTimeout).category(Blocking),
    data("zcard", 2, &[Read, Fast], |txn, args| count(txn, args, SortedSet), "Counts the members."),
    data("zscore", 3, &[Read, Fast], zscore, "Returns a member's score.").or_alone(lone_reads::zscore),
    data("zmscore", -3, &[Read, Fast], zmscore, "Returns several members' scores."),
    data("zrank", -3, &[Read, Fast], |txn, args| rank(txn, args, Direction::Ascending),
        "Returns a member's rank from the lowest.").with_difference(RANK_NOTE),
    data("zrevrank", -3, &[Read, Fast], |txn, args| rank(txn, args, Direction::Descending),
        "Returns a member's rank from the highest.").with_difference(RANK_NOTE),
    data("zrandmember", -2, &[Read], |txn, args| random_members(txn, args, SortedSet),
        "Returns random members."),
    data("zscan", -3, &[Read], |txn, args| scan(txn, args, SortedSet),
        "Goes over the members, a few at a time.").with_difference(SCAN_NOTE),
];

/// The options NX, XX, GT, LT, CH and INCR of `ZADD`, in that order.
#[derive(Default)]
struct AddOptions {
    if_missing: bool,
    if_present: bool,
    if_greater: bool,
    if_less: bool,
    counts_changes: bool,
    increments: bool,
}

impl AddOptions {
    /// Also returns the scores and members that follow the options.
    fn parse(mut args: RequestArgs, increments: bool) -> CommandResult<(Self, RequestArgs)> {
        let mut options = Self { increments, ..Self::default() };
        while let Some(word) = args.get(0) {
            *match word {
                _ if word.is_keyword("nx") => &mut options.if_missing,
                _ if word.is_keyword("xx") => &mut options.if_present,
                _ if word.is_keyword("gt") => &mut options.if_greater,
                _ if word.is_keyword("lt") => &mut options.if_less,
                _ if word.is_keyword("ch") => &mut options.counts_changes,
                _ if word.is_keyword("incr") => &mut options.increments,
                _ => break,
            } = true;
            args = args.skip(1);
        }
        let exclusive = [options.if_missing, options.if_greater, options.if_less];
        if args.is_empty() || !args.len().is_multiple_of(2) {
            fail(SYNTAX)
        } else if options.if_missing && options.if_present {
            fail("ERR XX and NX options at the same time are not compatible")
        } else if exclusive.into_iter().filter(|&is_given| is_given).count() > 1 {
            fail("ERR GT, LT, and/or NX options at the same time are not compatible")
        } else if options.increments && args.len() > 2 {
            fail("ERR INCR option supports a single increment-element pair")
        } else {
            Ok((options, args))
        }
    }

    /// The score that a member is to have, unless the options leave it alone.
    fn new_score(&self, old: Option<f64>, given: f64) -> CommandResult<Option<f64>> {
        let Some(old) = old else { return Ok((!self.if_present).then_some(given)) };
        let new = if self.increments { old + given } else { given };
        if new.is_nan() && !self.if_missing {
            return fail("ERR resulting score is not a number (NaN)");
        }
        let is_refused =
            self.if_missing || self.if_greater && new <= old || self.if_less && new >= old;
        Ok((!is_refused).then_some(new))
    }
}

fn add(txn: &mut CommandTxn, args: RequestArgs, increments: bool) -> CommandResult {
    let (options, pairs) = AddOptions::parse(args.skip(2), increments)?;
    let parse = |(score, name)| Ok((name, parse_score(score, txn.meter)?.ok_or(NOT_FLOAT)?));
    let items = pairs.pairs().map(parse).collect::<CommandResult<Vec<_>>>()?;
    let (mut counted, mut new) = (0, None);
    txn.keys.update_members(&args[1], SortedSet, items.into_iter(), |old, given| {
        let old = old.map(|member| member.score);
        new = options.new_score(old, given)?;
        let changed = new.filter(|_| new != old);
        counted += usize::from(changed.is_some() && (old.is_none() || options.counts_changes));
        Ok(changed.map_or(MemberUpdate::Keep, MemberUpdate::score))
    })?;
    if options.increments {
        return write_score(&mut txn.reply, new, txn.meter);
    }
    txn.reply.count(counted);
    Ok(())
}

fn zscore(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let member = txn.keys.member(&args[1], SortedSet, &args[2])?;
    write_score(&mut txn.reply, member.map(|member| member.score), txn.meter)
}

fn zmscore(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let meter = txn.meter;
    reply_for_each(txn, &args[1], SortedSet, args.skip(2), |reply, member| {
        write_score(reply, member.map(|member| member.score), meter)
    })
}

fn rank(txn: &mut CommandTxn, args: RequestArgs, direction: Direction) -> CommandResult {
    let with_score = args.len() == 4 && args[3].is_keyword("withscore");
    if args.len() > 4 {
        return wrong_arity(&args[0].excerpt().to_lowercase());
    }
    if args.len() > 3 && !with_score {
        return fail(SYNTAX);
    }
    let set = txn.keys.collection(&args[1], SortedSet)?;
    let Some(member) = set.get(&args[2])? else {
        if with_score {
            txn.reply.null_array()
        } else {
            txn.reply.null()
        }
        return Ok(());
    };
    let rank = set.rank_of(member.score, member.name)?;
    if with_score {
        txn.reply.array(2);
    }
    txn.reply.count(if direction == Direction::Ascending { rank } else { set.len() - 1 - rank });
    if with_score { write_score(&mut txn.reply, Some(member.score), txn.meter) } else { Ok(()) }
}

/// Removes up to `count` members from the end at which `direction` starts, and returns them.
fn take_from_end(
    txn: &mut CommandTxn,
    key: &[u8],
    count: usize,
    direction: Direction,
) -> CommandResult<Vec<OwnedMember>> {
    let (set, mut taken) = (txn.keys.collection(key, SortedSet)?, Vec::new());
    let length = set.len();
    let ranks = match direction {
        Direction::Ascending => 0..count,
        Direction::Descending => length.saturating_sub(count)..length,
    };
    set.for_each_in(ranks.clone(), direction, OwnedMember::collector(&mut taken, txn.meter))?;
    if !set.is_packed() && (count < length) && is_worth_a_sweep(count, length) {
        txn.keys.trim(key, ranks)?;
    } else {
        remove_read(txn, (key, SortedSet), &taken, length)?;
    }
    if !taken.is_empty() {
        let event = if direction == Direction::Ascending { "zpopmin" } else { "zpopmax" };
        txn.name_removal(event, key, length - taken.len());
    }
    Ok(taken)
}

/// Writes a member and its score, after `reply` has been told of both.
fn write_with_score(txn: &mut CommandTxn, member: &OwnedMember) -> CommandResult {
    MemberFormat::Name.write(&mut txn.reply, member.borrowed(), txn.meter)?;
    write_score(&mut txn.reply, Some(member.score), txn.meter)
}

fn pop(txn: &mut CommandTxn, args: RequestArgs, direction: Direction) -> CommandResult {
    let count = parse_pop_count(args)?;
    let taken = take_from_end(txn, &args[1], count.unwrap_or(1), direction)?;
    if count.is_none() {
        txn.reply.array(2 * taken.len());
        return taken.iter().try_for_each(|member| write_with_score(txn, member));
    }
    let format = MemberFormat::WithScore;
    format.begin(&mut txn.reply, taken.len());
    taken.iter().try_for_each(|member| format.write(&mut txn.reply, member.borrowed(), txn.meter))
}

const END_WORDS: [(&str, Direction); 2] =
    [("min", Direction::Ascending), ("max", Direction::Descending)];

fn take_many(
    txn: &mut CommandTxn,
    key: &[u8],
    direction: Direction,
    count: usize,
) -> CommandResult<bool> {
    let taken = take_from_end(txn, key, count, direction)?;
    if !taken.is_empty() {
        txn.reply.array(2);
        txn.reply.bulk(key);
        txn.reply.array(taken.len());
    }
    for member in &taken {
        txn.reply.array(2);
        write_with_score(txn, member)?;
    }
    Ok(!taken.is_empty())
}

fn zmpop(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    MultiPop::parse(args, END_WORDS)?.run(txn, take_many)
}

fn bzmpop(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    MultiPop::parse(args.skip(1), END_WORDS)?.run_or_wait(txn, Awaited::Member, &args[1], take_many)
}

fn blocking_pop(txn: &mut CommandTxn, args: RequestArgs, direction: Direction) -> CommandResult {
    let wait = (Awaited::Member, parse_seconds(txn, &args[args.len() - 1])?);
    let has_replied = pop_or_wait(txn, args.slice(1..args.len() - 1), wait, |txn, key| {
        let Some(member) = take_from_end(txn, key, 1, direction)?.pop() else { return Ok(false) };
        txn.reply.array(3);
        txn.reply.bulk(key);
        write_with_score(txn, &member).map(|()| true)
    })?;
    if !has_replied {
        txn.reply.null_array();
    }
    Ok(())
}
