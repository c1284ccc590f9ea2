//! Commands on hashes.

use keyspace::ValueKind::Hash;
use keyspace::{Member, MemberUpdate};
use resp::{ReplyWriter, RequestArgs, parse_integer};

use super::{SCAN_NOTE, contains, count, random_members, remove, reply_for_each, scan};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, NOT_FLOAT, OVERFLOW, fail, wrong_arity};
use crate::groups::lone_reads;
use crate::long_double::LongDouble;
use crate::long_plan::ReplyShape;
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("hset", -4, &[Write, Grows, Fast], hset, "Sets fields, and counts the new ones."),
    data("hmset", -4, &[Write, Grows, Fast], hmset, "Sets fields."),
    data("hsetnx", 4, &[Write, Grows, Fast], hsetnx, "Sets a field, if it does not exist."),
    data("hdel", -3, &[Write, Fast], |txn, args| remove(txn, args, Hash),
        "Deletes fields, and the key with its last one."),
    data("hincrby", 4, &[Write, Grows, Fast], hincrby, "Adds an integer to a field."),
    data("hincrbyfloat", 4, &[Write, Grows, Fast], hincrbyfloat,
        "Adds a floating-point number to a field."),
    data("hget", 3, &[Read, Fast], hget, "Returns a field's value.").or_alone(lone_reads::hget),
    data("hmget", -3, &[Read, Fast], hmget, "Returns several fields' values."),
    data("hexists", 3, &[Read, Fast], |txn, args| contains(txn, args, Hash),
        "Tells whether a field exists.").or_alone(lone_reads::hexists),
    data("hstrlen", 3, &[Read, Fast], hstrlen, "Returns the length of a field's value."),
    data("hlen", 2, &[Read, Fast], |txn, args| count(txn, args, Hash), "Counts the fields."),
    data("hkeys", 2, &[Read], |txn, args| list(txn, args, ReplyShape::Names), "Returns the fields."),
    data("hvals", 2, &[Read], |txn, args| list(txn, args, ReplyShape::Values), "Returns the values."),
    data("hgetall", 2, &[Read], hgetall, "Returns the fields and their values."),
    data("hrandfield", -2, &[Read], |txn, args| random_members(txn, args, Hash),
        "Returns random fields."),
    data("hscan", -3, &[Read], |txn, args| scan(txn, args, Hash),
        "Goes over the fields, a few at a time.").with_difference(SCAN_NOTE),
];

fn hset(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let added = set_fields(txn, args, "hset")?;
    txn.reply.count(added);
    Ok(())
}

fn hmset(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.ok();
    set_fields(txn, args, "hmset").map(drop)
}

/// Counts the fields that are new.
fn set_fields(txn: &mut CommandTxn, args: RequestArgs, command: &str) -> CommandResult<usize> {
    if !args.len().is_multiple_of(2) {
        return wrong_arity(command);
    }
    let mut added = 0;
    let mut set = |old: Option<Member>, value| {
        added += usize::from(old.is_none());
        Ok(MemberUpdate::field(value, None))
    };
    match args.len() {
        4 => txn.keys.update_field(&args[1], &args[2], |old| set(old, &args[3]))?,
        _ => txn.keys.update_members(&args[1], Hash, args.skip(2).pairs(), set)?,
    }
    Ok(added)
}

fn hsetnx(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.keys.update_field(&args[1], &args[2], |old| {
        txn.reply.integer(old.is_none().into());
        Ok(old.map_or(MemberUpdate::field(&args[3], None), |_| MemberUpdate::Keep))
    })
}

fn hincrby(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (amount, digits) = (args[3].integer()?, &mut itoa::Buffer::new());
    txn.keys.update_field(&args[1], &args[2], |old| {
        let number = old.map_or(Some(0), |old| parse_integer(old.value));
        let sum = number
            .ok_or("ERR hash value is not an integer")?
            .checked_add(amount)
            .ok_or(OVERFLOW)?;
        txn.reply.integer(sum);
        Ok(MemberUpdate::field(
            digits.format(sum).as_bytes(),
            old.and_then(|old| old.expires_at_ms),
        ))
    })
}

fn hincrbyfloat(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let amount = LongDouble::parse(&args[3], txn.meter)?.ok_or(NOT_FLOAT)?;
    if !amount.is_finite() {
        return fail("ERR value is NaN or Infinity");
    }
    txn.keys.update_field(&args[1], &args[2], |old| {
        let number = LongDouble::parse(old.map_or(b"0", |old| old.value), txn.meter)?;
        let sum = number.ok_or("ERR hash value is not a float")?.sum(amount, txn.meter)?;
        txn.reply.bulk(&sum);
        Ok(MemberUpdate::field(sum.into_bytes(), old.and_then(|old| old.expires_at_ms)))
    })
}

pub fn write_value(reply: &mut ReplyWriter<'_>, field: Option<Member<'_>>) -> CommandResult {
    reply.optional_bulk(field.map(|field| field.value));
    Ok(())
}

fn hget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    write_value(&mut txn.reply, txn.keys.member(&args[1], Hash, &args[2])?)
}

fn hmget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    reply_for_each(txn, &args[1], Hash, args.skip(2), write_value)
}

fn hstrlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let field = txn.keys.member(&args[1], Hash, &args[2])?;
    txn.reply.count(field.map_or(0, |field| field.value.len()));
    Ok(())
}

/// `HKEYS` and `HVALS`.
fn list(txn: &mut CommandTxn, args: RequestArgs, shape: ReplyShape) -> CommandResult {
    let hash = txn.keys.collection(&args[1], Hash)?;
    if let Some(plan) = super::plan_listing(&hash, (&args[1], Hash), shape, txn.meter) {
        return txn.keys.go_on_in_slices(&args[1], plan);
    }
    txn.reply.array(hash.len());
    hash.for_each(|field| {
        txn.reply.bulk(if shape == ReplyShape::Names { field.name } else { field.value });
        txn.meter.check_reply(&txn.reply)
    })
}

fn hgetall(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let hash = txn.keys.collection(&args[1], Hash)?;
    if let Some(plan) = super::plan_listing(&hash, (&args[1], Hash), ReplyShape::Map, txn.meter) {
        return txn.keys.go_on_in_slices(&args[1], plan);
    }
    txn.reply.map(hash.len());
    hash.for_each(|field| {
        txn.reply.bulk(field.name);
        txn.reply.bulk(field.value);
        txn.meter.check_reply(&txn.reply)
    })
}
