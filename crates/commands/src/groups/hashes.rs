//! Hashes. Each is one record, laid out in [`crate::fields`].

use keyspace::{KeyEntry, ValueKind};
use resp::{ReplyWriter, RequestArgs, RespVersion, parse_integer};

use super::scan::{ScanOptions, parse_cursor};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, NOT_FLOAT, OVERFLOW, SYNTAX, fail, wrong_arity};
use crate::fields::{HashFields, find, unpack, with_field};
use crate::long_double::LongDouble;
use crate::table::CommandFlag::{Fast, Grows, Read, Write};
use crate::table::{CommandSpec, data};
use crate::txn::{CommandTxn, TypedKeyspace};

pub const COMMANDS: &[CommandSpec] = &[
    data("hset", -4, &[Write, Grows, Fast], hset, "Sets fields, and counts the new ones."),
    data("hmset", -4, &[Write, Grows, Fast], hmset, "Sets fields."),
    data("hsetnx", 4, &[Write, Grows, Fast], hsetnx, "Sets a field, if it does not exist."),
    data("hdel", -3, &[Write, Fast], hdel, "Deletes fields, and the key with its last one."),
    data("hincrby", 4, &[Write, Grows, Fast], hincrby, "Adds an integer to a field."),
    data(
        "hincrbyfloat",
        4,
        &[Write, Grows, Fast],
        hincrbyfloat,
        "Adds a floating-point number to a field.",
    ),
    data("hget", 3, &[Read, Fast], hget, "Returns a field's value.").with_difference(
        "Like every command on a hash, it takes time in proportion to the hash's size.",
    ),
    data("hmget", -3, &[Read, Fast], hmget, "Returns several fields' values."),
    data("hexists", 3, &[Read, Fast], hexists, "Tells whether a field exists."),
    data("hstrlen", 3, &[Read, Fast], hstrlen, "Returns the length of a field's value."),
    data("hlen", 2, &[Read, Fast], hlen, "Counts the fields."),
    data("hkeys", 2, &[Read], hkeys, "Returns the fields."),
    data("hvals", 2, &[Read], hvals, "Returns the values."),
    data("hgetall", 2, &[Read], hgetall, "Returns the fields and their values."),
    data("hrandfield", -2, &[Read], hrandfield, "Returns random fields."),
    data("hscan", -3, &[Read], hscan, "Returns the fields that match a pattern.")
        .with_difference("Always returns them all at once, as Redis does for a small hash."),
];

/// The packed hash in `key`. A missing key is an empty hash.
fn packed<'k>(keys: &'k mut TypedKeyspace, key: &[u8]) -> CommandResult<&'k [u8]> {
    Ok(keys.get_as(ValueKind::Hash, key)?.map_or(&[], |entry| entry.value))
}

/// Replaces the packed hash in `key` with what `change` makes of it, if anything.
fn rewrite(
    keys: &mut TypedKeyspace,
    key: &[u8],
    change: impl FnOnce(&[u8]) -> CommandResult<Option<Vec<u8>>>,
) -> CommandResult {
    let old = keys.get_as(ValueKind::Hash, key)?;
    let expires_at_ms = old.and_then(|entry| entry.expires_at_ms);
    match change(old.map_or(&[], |entry| entry.value))? {
        None => Ok(()),
        Some(value) if value.is_empty() => keys.remove(key).map(drop),
        Some(value) => {
            keys.put(key, KeyEntry { kind: ValueKind::Hash, expires_at_ms, value: &value })
        }
    }
}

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
    let (pairs, mut added) = (args.skip(2).pairs(), 0);
    rewrite(&mut txn.keys, &args[1], |packed| {
        if pairs.len() == 1 {
            added = find(packed, &args[2]).is_none().into();
            return Ok(Some(with_field(packed, &args[2], &args[3])));
        }
        let mut fields =
            HashFields::open(packed, pairs.clone().map(|(field, _)| field), txn.meter)?;
        added = pairs.enumerate().filter(|(index, (_, value))| fields.set(*index, value)).count();
        Ok(Some(fields.pack()))
    })?;
    Ok(added)
}

fn hsetnx(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    rewrite(&mut txn.keys, &args[1], |packed| {
        let absent = find(packed, &args[2]).is_none();
        txn.reply.integer(absent.into());
        Ok(absent.then(|| with_field(packed, &args[2], &args[3])))
    })
}

fn hdel(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    rewrite(&mut txn.keys, &args[1], |packed| {
        let mut fields = HashFields::open(packed, args.skip(2).iter(), txn.meter)?;
        let removed = (0..args.len() - 2).filter(|&index| fields.remove(index)).count();
        txn.reply.count(removed);
        Ok((removed > 0).then(|| fields.pack()))
    })
}

fn hincrby(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let amount = args[3].integer()?;
    rewrite(&mut txn.keys, &args[1], |packed| {
        let old = find(packed, &args[2]).map_or(Some(0), parse_integer);
        let sum =
            old.ok_or("ERR hash value is not an integer")?.checked_add(amount).ok_or(OVERFLOW)?;
        txn.reply.integer(sum);
        Ok(Some(with_field(packed, &args[2], itoa::Buffer::new().format(sum).as_bytes())))
    })
}

fn hincrbyfloat(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let amount = LongDouble::parse(&args[3]).ok_or(NOT_FLOAT)?;
    if !amount.is_finite() {
        return fail("ERR value is NaN or Infinity");
    }
    rewrite(&mut txn.keys, &args[1], |packed| {
        let old = LongDouble::parse(find(packed, &args[2]).unwrap_or(b"0"));
        let sum = old.ok_or("ERR hash value is not a float")?.sum(amount)?;
        txn.reply.bulk(&sum);
        Ok(Some(with_field(packed, &args[2], sum.as_bytes())))
    })
}

fn hget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.optional_bulk(find(packed(&mut txn.keys, &args[1])?, &args[2]));
    Ok(())
}

fn hmget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let wanted = args.skip(2);
    let fields = HashFields::open(packed(&mut txn.keys, &args[1])?, wanted.iter(), txn.meter)?;
    txn.reply.array(wanted.len());
    for index in 0..wanted.len() {
        txn.reply.optional_bulk(fields.get(index));
        txn.meter.charge_reply_item(&txn.reply)?;
    }
    Ok(())
}

fn hexists(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.integer(find(packed(&mut txn.keys, &args[1])?, &args[2]).is_some().into());
    Ok(())
}

fn hstrlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(find(packed(&mut txn.keys, &args[1])?, &args[2]).map_or(0, <[u8]>::len));
    Ok(())
}

fn hlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(unpack(packed(&mut txn.keys, &args[1])?).count());
    Ok(())
}

fn hkeys(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let pairs = unpack(packed(&mut txn.keys, &args[1])?);
    txn.reply.array(pairs.clone().count());
    pairs.for_each(|(field, _)| txn.reply.bulk(field));
    Ok(())
}

fn hvals(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let pairs = unpack(packed(&mut txn.keys, &args[1])?);
    txn.reply.array(pairs.clone().count());
    pairs.for_each(|(_, value)| txn.reply.bulk(value));
    Ok(())
}

fn hgetall(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let pairs = unpack(packed(&mut txn.keys, &args[1])?);
    txn.reply.map(pairs.clone().count());
    pairs.flat_map(<[_; 2]>::from).for_each(|item| txn.reply.bulk(item));
    Ok(())
}

fn hscan(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    parse_cursor(&args[2])?;
    let packed = packed(&mut txn.keys, &args[1])?;
    // Redis does not look at the options when the key is missing.
    let options = ScanOptions::parse(args.skip(if packed.is_empty() { args.len() } else { 3 }))?;
    if options.kind.is_some() {
        return fail(SYNTAX);
    }
    let (mut matching, mut count) = (Vec::new(), 0);
    let mut writer = ReplyWriter::new(&mut matching, txn.reply.protocol);
    for (field, value) in unpack(packed) {
        if options.pattern.matches(field, txn.meter)? {
            writer.bulk(field);
            writer.bulk(value);
            count += 2;
        }
    }
    txn.reply.array(2);
    txn.reply.bulk("0");
    txn.reply.array(count);
    txn.reply.raw(&matching);
    Ok(())
}

fn hrandfield(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let sample =
        args.get(2).map(|count| RandomFieldOptions::parse(count, args.skip(3))).transpose()?;
    let mut pairs: Vec<_> = unpack(packed(&mut txn.keys, &args[1])?).collect();
    let Some(RandomFieldOptions { count, repeats, with_values }) = sample else {
        txn.reply.optional_bulk(pairs.get(txn.random.below(pairs.len())).map(|pair| pair.0));
        return Ok(());
    };
    let count = if repeats && !pairs.is_empty() { count } else { count.min(pairs.len()) };
    let nested = txn.reply.protocol == RespVersion::Resp3;
    txn.reply.array(if with_values && !nested { count * 2 } else { count });
    for drawn in 0..count {
        let (field, value) = if repeats {
            pairs[txn.random.below(pairs.len())]
        } else {
            let chosen = drawn + txn.random.below(pairs.len() - drawn);
            pairs.swap(drawn, chosen);
            pairs[drawn]
        };
        match (with_values, nested) {
            (false, _) => txn.reply.bulk(field),
            (true, false) => [field, value].iter().for_each(|item| txn.reply.bulk(item)),
            (true, true) => txn.reply.bulks(&[field, value]),
        }
        txn.meter.charge_reply_item(&txn.reply)?;
    }
    Ok(())
}

/// What `HRANDFIELD` is asked to draw.
struct RandomFieldOptions {
    count: usize,
    repeats: bool,
    with_values: bool,
}

impl RandomFieldOptions {
    fn parse(count: &[u8], options: RequestArgs) -> CommandResult<Self> {
        let count = count.integer()?;
        if count == i64::MIN {
            let bounds = format!("{} and {}", -i64::MAX, i64::MAX);
            return fail(format!("ERR value is out of range, value must between {bounds}"));
        }
        let with_values = options.len() == 1 && options[0].is_keyword("withvalues");
        if !with_values && !options.is_empty() {
            return fail(SYNTAX);
        }
        if with_values && count.abs() > i64::MAX / 2 {
            return fail("ERR value is out of range");
        }
        Ok(Self { count: count.unsigned_abs() as usize, repeats: count < 0, with_values })
    }
}
