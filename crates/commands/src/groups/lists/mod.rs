//! Commands that read a list, or change it by rank or by value. `ends` has the pushes and the pops.

mod ends;

use std::ops::{ControlFlow, Range};

use keyspace::{Direction, ValueKind};
use resp::RequestArgs;

use super::collections::parse_at_least;
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, fail};
use crate::list_search::search_list;
use crate::long_plan::{
    Finding, ListSearch, LongPlan, MemberInput, MemberOutput, PieceInput, READ_MEMBER_NS,
    ReplyShape, Source, StoreAnswer, StoreTarget, byte_work_ns,
};
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};
use crate::typed_keyspace::List;

pub const COMMANDS: &[&[CommandSpec]] = &[ends::COMMANDS, BY_RANK_OR_VALUE, super::sort::COMMANDS];

#[rustfmt::skip]
const BY_RANK_OR_VALUE: &[CommandSpec] = &[
    data("llen", 2, &[Read, Fast], llen, "Counts the elements."),
    data("lindex", 3, &[Read, Fast], lindex, "Returns the element at an index."),
    data("lrange", 4, &[Read], lrange, "Returns the elements in a range of indexes."),
    data("lpos", -3, &[Read], lpos, "Returns the indexes at which an element is."),
    data("lset", 4, &[Write, Grows, Fast], lset, "Replaces the element at an index."),
    data("linsert", 5, &[Write, Grows], linsert, "Adds an element before or after another."),
    data("lrem", 4, &[Write], lrem, "Removes the elements that equal a value."),
    data("ltrim", 4, &[Write], ltrim, "Keeps only a range of indexes."),
];

fn llen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.list(&args[1])?.len());
    Ok(())
}

/// The rank that an index stands for. A negative one counts from the back.
fn rank_of(index: &[u8], list: &List) -> CommandResult<Option<usize>> {
    let index = index.integer()?;
    Ok(ranks_of(index, index, list.len()).next())
}

/// The ranks from the index `first` to `last`, as far as the list has them.
fn ranks_of(first: i64, last: i64, length: usize) -> Range<usize> {
    let from_front = |index: i64| if index < 0 { index + length as i64 } else { index };
    let [start, end] = [from_front(first), from_front(last).saturating_add(1)]
        .map(|rank| rank.clamp(0, length as i64) as usize);
    start..end.max(start)
}

fn lindex(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let list = txn.keys.list(&args[1])?;
    let rank = if list.is_empty() { None } else { rank_of(&args[2], &list)? };
    txn.reply.optional_bulk(rank.map(|rank| list.get(rank)).transpose()?);
    Ok(())
}

fn lrange(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (first, last) = (args[2].integer()?, args[3].integer()?);
    let list = txn.keys.list(&args[1])?;
    let ranks = ranks_of(first, last, list.len());
    // Elements may be of any length, so the reply is begun, and given up if it proves long.
    let mut work_ns = ranks.len() * READ_MEMBER_NS;
    txn.reply.array(ranks.len());
    list.for_each(ranks.clone(), Direction::Ascending, |_, element| {
        work_ns += byte_work_ns(element.len());
        if txn.meter.calls_for_slices(work_ns) {
            return Ok(ControlFlow::Break(()));
        }
        txn.reply.bulk(element);
        txn.meter.check_reply(&txn.reply).map(ControlFlow::Continue)
    })?;
    if !txn.meter.calls_for_slices(work_ns) {
        return Ok(());
    }
    let source = Source::new(&args[1], ValueKind::List, list.len());
    let input = MemberInput::Ranks { source, ranks: vec![ranks], direction: Direction::Ascending };
    txn.keys
        .go_on_in_slices(&args[1], LongPlan::Members(input, MemberOutput::Reply(ReplyShape::Names)))
}

/// The ranks of up to `count` elements that equal `wanted`, among the first `within` from one end of the list in
/// `key`. A search that proves long goes on in slices, and the request then runs again and finds its outcome here.
fn find(
    txn: &mut CommandTxn,
    (key, wanted): (&[u8], &[u8]),
    (direction, count): (Direction, usize),
    within: usize,
) -> CommandResult<Vec<usize>> {
    if let Some(Finding::Ranks(ranks)) = &txn.keys.observers.long.finding {
        txn.meter.charge_memory(size_of_val(&ranks[..]))?;
        let ranks = ranks.clone();
        // The lock keeps writers away, but the list may have expired.
        return Ok(if txn.keys.exists(key)? { ranks } else { Vec::new() });
    }
    let list = txn.keys.list(key)?;
    let ranks = match direction {
        Direction::Ascending => 0..within.min(list.len()),
        Direction::Descending => list.len().saturating_sub(within)..list.len(),
    };
    // To go over a byte takes at most a nanosecond.
    let most_bytes = match txn.meter.calls_for_slices(usize::MAX) {
        true => txn.meter.limits().unsliced_work_ns,
        false => usize::MAX,
    };
    let (found, searched) =
        search_list(&list, wanted, ranks.clone(), (direction, count), most_bytes)?;
    if (found.len() == count) || (searched == ranks.len()) {
        return Ok(found);
    }
    let source = Source::new(key, ValueKind::List, list.len());
    let search = ListSearch { source, wanted: wanted.to_vec(), ranks, direction, count };
    txn.keys.go_on_in_slices(key, LongPlan::Search(search))
}

/// A count that is taken from the back if it is negative.
fn parse_signed_count(word: &[u8]) -> CommandResult<(Direction, usize)> {
    match word.integer()? {
        i64::MIN => fail(format!(
            "ERR value is out of range, value must between {} and {}",
            -i64::MAX,
            i64::MAX
        )),
        count @ ..0 => Ok((Direction::Descending, count.unsigned_abs() as usize)),
        count => Ok((Direction::Ascending, count as usize)),
    }
}

fn zero_for_all(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}

fn lpos(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (mut start, mut count, mut within) = ((Direction::Ascending, 1), None, 0);
    let mut words = args.skip(3).iter();
    while let Some(option) = words.next() {
        match (&option.to_ascii_lowercase()[..], words.next()) {
            (b"rank", Some(b"0")) => {
                return fail(
                    "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second \
                     ... or use negative to start from the end of the list",
                );
            }
            (b"rank", Some(word)) => start = parse_signed_count(word)?,
            (b"count", Some(word)) => {
                count = Some(parse_at_least(word, 0, "ERR COUNT can't be negative")?)
            }
            (b"maxlen", Some(word)) => {
                within = parse_at_least(word, 0, "ERR MAXLEN can't be negative")?
            }
            _ => return fail(SYNTAX),
        }
    }
    let (direction, skipped) = (start.0, start.1 - 1);
    let wanted = count.map_or(1, zero_for_all).saturating_add(skipped);
    let ranks = find(txn, (&args[1], &args[2]), (direction, wanted), zero_for_all(within))?;
    let ranks = ranks.get(skipped..).unwrap_or_default();
    match count {
        Some(_) => txn.reply.array(ranks.len()),
        None if ranks.is_empty() => txn.reply.null(),
        None => {}
    }
    ranks.iter().try_for_each(|&rank| {
        txn.reply.count(rank);
        txn.meter.charge(size_of::<usize>())
    })
}

fn lset(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.keys.edit_list(&args[1], |list| {
        if list.is_empty() {
            return fail("ERR no such key");
        }
        let rank = rank_of(&args[2], list)?.ok_or("ERR index out of range")?;
        list.splice(rank..rank + 1, &args[3])
    })?;
    txn.name_event("lset", &args[1]);
    txn.reply.ok();
    Ok(())
}

fn linsert(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let offset = ["before", "after"].iter().position(|it| args[2].is_keyword(it)).ok_or(SYNTAX)?;
    let pivots = find(txn, (&args[1], &args[3]), (Direction::Ascending, 1), usize::MAX)?;
    let length = txn.keys.edit_list(&args[1], |list| {
        let [pivot] = pivots[..] else {
            return Ok(if list.is_empty() { 0 } else { -1 });
        };
        list.splice(pivot + offset..pivot + offset, &args[4]).map(|()| list.len() as i64)
    })?;
    if length > 0 {
        txn.name_event("linsert", &args[1]);
    }
    txn.reply.integer(length);
    Ok(())
}

fn lrem(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (direction, count) = parse_signed_count(&args[2])?;
    let mut ranks = find(txn, (&args[1], &args[3]), (direction, zero_for_all(count)), usize::MAX)?;
    if direction == Direction::Descending {
        ranks.reverse();
    }
    let (key, removed, mut length) = (&args[1], ranks.len(), 0);
    let expires_at_ms = txn.keys.expiry(key)?.flatten();
    let outcome = txn.keys.edit_list(key, |list| {
        length = list.len();
        list.remove_each(&ranks)
    });
    // Each removal may rewrite a leaf. If that is too much for one turn, the other elements are copied to a new list.
    if matches!(outcome, Err(CommandFailure::LimitExceeded(_)))
        && (removed < length)
        && txn.meter.calls_for_slices(usize::MAX)
    {
        let (kind, answer) = (ValueKind::List, StoreAnswer::RemovedElements(removed));
        let source = Source::new(key, kind, length);
        let input = PieceInput::Key { source, cursor: Some(0), left_out: ranks };
        let target = StoreTarget { key: key.to_vec(), kind, expires_at_ms, answer };
        return txn.keys.go_on_in_slices(key, LongPlan::Pieces(input, target));
    }
    outcome?;
    if removed > 0 {
        txn.name_removal("lrem", key, length - removed);
    }
    txn.reply.count(removed);
    Ok(())
}

fn ltrim(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (first, last) = (args[2].integer()?, args[3].integer()?);
    let (before, left) = txn.keys.edit_list(&args[1], |list| {
        let before = list.len();
        list.keep(ranks_of(first, last, before)).map(|()| (before, list.len()))
    })?;
    if before > 0 {
        // In Redis, even a trim that removes nothing breaks watches and is announced.
        txn.keys.observers.record_write(&args[1])?;
        txn.name_removal("ltrim", &args[1], left);
    }
    txn.reply.ok();
    Ok(())
}
