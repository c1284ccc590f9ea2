//! Commands on hashes. Only `keyspace` knows how a hash is stored.

use resp::{ReplyWriter, RequestArgs, RespVersion, parse_integer};

use super::scan::{ScanOptions, parse_cursor};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, NOT_FLOAT, OVERFLOW, SYNTAX, fail, wrong_arity};
use crate::long_double::LongDouble;
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};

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
    if args.len() > 4 {
        return txn.keys.set_fields(&args[1], args.skip(2).pairs());
    }
    let mut is_new = false;
    txn.keys.update_field(&args[1], &args[2], |old| {
        is_new = old.is_none();
        Ok(Some(&args[3]))
    })?;
    Ok(is_new.into())
}

fn hsetnx(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.keys.update_field(&args[1], &args[2], |old| {
        txn.reply.integer(old.is_none().into());
        Ok(old.is_none().then(|| &args[3]))
    })
}

fn hdel(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.remove_fields(&args[1], args.skip(2).iter())?);
    Ok(())
}

fn hincrby(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (amount, digits) = (args[3].integer()?, &mut itoa::Buffer::new());
    txn.keys.update_field(&args[1], &args[2], |old| {
        let old = old.map_or(Some(0), parse_integer).ok_or("ERR hash value is not an integer")?;
        let sum = old.checked_add(amount).ok_or(OVERFLOW)?;
        txn.reply.integer(sum);
        Ok(Some(digits.format(sum)))
    })
}

fn hincrbyfloat(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let amount = LongDouble::parse(&args[3], txn.meter)?.ok_or(NOT_FLOAT)?;
    if !amount.is_finite() {
        return fail("ERR value is NaN or Infinity");
    }
    txn.keys.update_field(&args[1], &args[2], |old| {
        let old = LongDouble::parse(old.unwrap_or(b"0"), txn.meter)?;
        let sum = old.ok_or("ERR hash value is not a float")?.sum(amount, txn.meter)?;
        txn.reply.bulk(&sum);
        Ok(Some(sum))
    })
}

fn hget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.optional_bulk(txn.keys.hash(&args[1])?.get(&args[2]));
    Ok(())
}

fn hmget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let fields = args.skip(2);
    txn.reply.array(fields.len());
    for value in txn.keys.hash(&args[1])?.get_many(fields.iter(), txn.meter)? {
        txn.reply.optional_bulk(value);
        txn.meter.charge_reply_item(&txn.reply)?;
    }
    Ok(())
}

fn hexists(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.integer(txn.keys.hash(&args[1])?.get(&args[2]).is_some().into());
    Ok(())
}

fn hstrlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.hash(&args[1])?.get(&args[2]).map_or(0, <[u8]>::len));
    Ok(())
}

fn hlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.hash(&args[1])?.len());
    Ok(())
}

fn hkeys(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let hash = txn.keys.hash(&args[1])?;
    txn.reply.array(hash.len());
    hash.iter().for_each(|(field, _)| txn.reply.bulk(field));
    Ok(())
}

fn hvals(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let hash = txn.keys.hash(&args[1])?;
    txn.reply.array(hash.len());
    hash.iter().for_each(|(_, value)| txn.reply.bulk(value));
    Ok(())
}

fn hgetall(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let hash = txn.keys.hash(&args[1])?;
    txn.reply.map(hash.len());
    hash.iter().flat_map(<[_; 2]>::from).for_each(|item| txn.reply.bulk(item));
    Ok(())
}

fn hscan(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    parse_cursor(&args[2])?;
    let hash = txn.keys.hash(&args[1])?;
    // Redis does not look at the options when the key is missing.
    let options = ScanOptions::parse(args.skip(if hash.is_empty() { args.len() } else { 3 }))?;
    if options.kind.is_some() {
        return fail(SYNTAX);
    }
    let (mut matching, mut count) = (Vec::new(), 0);
    let mut writer = ReplyWriter::new(&mut matching, txn.reply.protocol);
    for (field, value) in hash.iter() {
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
    let mut pairs: Vec<_> = txn.keys.hash(&args[1])?.iter().collect();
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
