//! Reading strings, and changing parts of them.

use keyspace::ValueKind;
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::failure::{CommandResult, fail, wrong_arity};
use crate::groups::lone_reads;
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};
use crate::typed_keyspace::check_value_length;

pub const COMMANDS: &[CommandSpec] = &[
    data("get", 2, &[Read, Fast], get, "Returns a string.").or_alone(lone_reads::get),
    data("mget", -2, &[Read, Fast], mget, "Returns several strings.")
        .keys(KeySpec::Every(1))
        .tips(&["request_policy:multi_shard"]),
    data("mset", -3, &[Write, Grows], mset, "Sets several strings.")
        .keys(KeySpec::Every(2))
        .tips(&["request_policy:multi_shard", "response_policy:all_succeeded"]),
    data("msetnx", -3, &[Write, Grows], msetnx, "Sets several strings, if none exists.")
        .keys(KeySpec::Every(2)),
    data("getdel", 2, &[Write, Fast], getdel, "Returns a string and deletes it."),
    data("delifeq", 3, &[Write, Fast], delifeq, "Deletes a string if it has the given value.")
        .with_difference("From Valkey; Redis 7.0 lacks it."),
    data("strlen", 2, &[Read, Fast], strlen, "Returns a string's length."),
    data("append", 3, &[Write, Grows, Fast], append, "Adds to the end of a string."),
    data("getrange", 4, &[Read], getrange, "Returns part of a string."),
    data("substr", 4, &[Read], getrange, "The old name of `GETRANGE`."),
    data("setrange", 4, &[Write, Grows], setrange, "Overwrites part of a string."),
];

pub fn get(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.optional_bulk(txn.keys.string(&args[1])?);
    Ok(())
}

fn mget(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.array(args.len() - 1);
    for key in args.skip(1).iter() {
        let string = txn.keys.get(key)?.filter(|entry| entry.kind == ValueKind::String);
        txn.reply.optional_bulk(string.map(|entry| entry.value));
    }
    Ok(())
}

fn mset(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    for (key, value) in storable_pairs("mset", args)? {
        txn.keys.put_string(key, value, None)?;
    }
    txn.reply.ok();
    Ok(())
}

fn msetnx(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let pairs = storable_pairs("msetnx", args)?;
    for (key, _) in pairs.clone() {
        if txn.keys.exists(key)? {
            txn.reply.integer(0);
            return Ok(());
        }
    }
    for (key, value) in pairs {
        txn.keys.put_string(key, value, None)?;
    }
    txn.reply.integer(1);
    Ok(())
}

fn storable_pairs<'a>(
    command: &str,
    args: RequestArgs<'a>,
) -> CommandResult<impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone> {
    if args.len().is_multiple_of(2) {
        return wrong_arity(command);
    }
    let pairs = args.skip(1).pairs();
    pairs.clone().try_for_each(|(_, value)| check_value_length(value.len()))?;
    Ok(pairs)
}

fn getdel(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    get(txn, args)?;
    txn.keys.remove(&args[1])?;
    Ok(())
}

fn delifeq(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let removed = txn.keys.string(&args[1])? == Some(&args[2]) && txn.keys.remove(&args[1])?;
    txn.reply.integer(removed.into());
    Ok(())
}

fn strlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.string_length(&args[1])?.unwrap_or(0));
    Ok(())
}

fn append(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let end = txn.keys.string_length(&args[1])?.unwrap_or(0);
    txn.reply.count(txn.keys.write_string_part(&args[1], end, &args[2])?);
    Ok(())
}

fn getrange(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (first, last) = (args[2].integer()?, args[3].integer()?);
    let length = txn.keys.string_length(&args[1])?.unwrap_or(0);
    let position =
        |index: i64| if index < 0 { (length as i64 + index).max(0) } else { index } as usize;
    let reversed = last < first && first < 0;
    let range = position(first)..if reversed { 0 } else { position(last) + 1 };
    txn.reply.bulk(txn.keys.string_part(&args[1], range)?.unwrap_or_default().bytes);
    Ok(())
}

fn setrange(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let Ok(start) = usize::try_from(args[2].integer()?) else {
        return fail("ERR offset is out of range");
    };
    let length = match &args[3] {
        [] => txn.keys.string_length(&args[1])?.unwrap_or(0),
        bytes => txn.keys.write_string_part(&args[1], start, bytes)?,
    };
    txn.reply.count(length);
    Ok(())
}
