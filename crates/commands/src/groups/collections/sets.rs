//! Commands on one set.

use keyspace::MemberUpdate;
use keyspace::ValueKind::Set;
use resp::RequestArgs;

use super::{
    MemberFormat, OwnedMember, SCAN_NOTE, contains, count, parse_pop_count, random_members, remove,
    remove_read, reply_for_each, scan,
};
use crate::failure::CommandResult;
use crate::groups::lone_reads;
use crate::long_plan::ReplyShape;
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("sadd", -3, &[Write, Grows, Fast], sadd, "Adds members, and counts the new ones."),
    data("srem", -3, &[Write, Fast], |txn, args| remove(txn, args, Set),
        "Removes members, and the key with its last one."),
    data("smove", 4, &[Write, Fast], smove, "Moves a member to another set.").keys(KeySpec::Two),
    data("spop", -2, &[Write, Fast], spop, "Removes random members, and returns them."),
    data("scard", 2, &[Read, Fast], |txn, args| count(txn, args, Set), "Counts the members."),
    data("sismember", 3, &[Read, Fast], |txn, args| contains(txn, args, Set),
        "Tells whether a set has a member.").or_alone(lone_reads::sismember),
    data("smismember", -3, &[Read, Fast], smismember, "Tells which of several members a set has."),
    data("smembers", 2, &[Read], smembers, "Returns the members.")
        .with_difference("A small set of integers is not sorted."),
    data("srandmember", -2, &[Read], |txn, args| random_members(txn, args, Set),
        "Returns random members."),
    data("sscan", -3, &[Read], |txn, args| scan(txn, args, Set),
        "Goes over the members, a few at a time.").with_difference(SCAN_NOTE),
];

fn sadd(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let added = add_members(txn, &args[1], args.skip(2))?;
    txn.reply.count(added);
    Ok(())
}

/// Counts the members that are new.
fn add_members(txn: &mut CommandTxn, key: &[u8], names: RequestArgs) -> CommandResult<usize> {
    let mut added = 0;
    txn.keys.update_members(key, Set, names.iter().map(|name| (name, ())), |old, ()| {
        added += usize::from(old.is_none());
        Ok(old.map_or(MemberUpdate::ADD, |_| MemberUpdate::Keep))
    })?;
    Ok(added)
}

fn smove(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (from, to, member) = (&args[1], &args[2], args.skip(3));
    let mut is_member = false;
    // Redis looks at neither type if the source is missing.
    if txn.keys.exists(from)? {
        is_member = txn.keys.member(from, Set, &member[0])?.is_some();
        txn.keys.collection(to, Set)?;
    }
    txn.reply.integer(is_member.into());
    if is_member && from != to {
        txn.keys.remove_members(from, Set, member.iter())?;
        add_members(txn, to, member)?;
    }
    Ok(())
}

fn spop(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (wanted, mut drawn) = (parse_pop_count(args)?, Vec::new());
    let set = txn.keys.collection(&args[1], Set)?;
    let length = set.len();
    let (count, below) = (wanted.unwrap_or(1).min(length), |bound| txn.random.below(bound));
    set.sample(count, false, below, OwnedMember::collector(&mut drawn, txn.meter))?;
    match wanted {
        Some(_) => txn.reply.set(count),
        None if count == 0 => txn.reply.null(),
        None => {}
    }
    for member in &drawn {
        MemberFormat::Name.write(&mut txn.reply, member.borrowed(), txn.meter)?;
    }
    remove_read(txn, (&args[1], Set), &drawn, length)
}

fn smismember(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    reply_for_each(txn, &args[1], Set, args.skip(2), |reply, member| {
        reply.integer(member.is_some().into());
        Ok(())
    })
}

fn smembers(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let set = txn.keys.collection(&args[1], Set)?;
    if let Some(plan) = super::plan_listing(&set, (&args[1], Set), ReplyShape::Set, txn.meter) {
        return txn.keys.go_on_in_slices(&args[1], plan);
    }
    txn.reply.set(set.len());
    set.for_each(|member| MemberFormat::Name.write(&mut txn.reply, member, txn.meter))
}
