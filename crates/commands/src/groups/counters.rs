//! Strings that hold numbers.

use keyspace::ValueKind;
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::failure::{CommandResult, NOT_FLOAT, OVERFLOW};
use crate::long_double::LongDouble;
use crate::request::CommandFlag::{Fast, Grows, Write};
use crate::request::{CommandSpec, CommandTxn, data};

pub const COMMANDS: &[CommandSpec] = &[
    data("incr", 2, &[Write, Grows, Fast], |txn, args| add(txn, &args[1], 1), "Adds one."),
    data("decr", 2, &[Write, Grows, Fast], |txn, args| add(txn, &args[1], -1), "Subtracts one."),
    data("incrby", 3, &[Write, Grows, Fast], incrby, "Adds an integer."),
    data("decrby", 3, &[Write, Grows, Fast], decrby, "Subtracts an integer."),
    data("incrbyfloat", 3, &[Write, Grows, Fast], incrbyfloat, "Adds a floating-point number.")
        .with_difference("Rounds as Redis does on x86, on every machine."),
];

fn incrby(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    add(txn, &args[1], args[2].integer()?)
}

fn decrby(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    add(txn, &args[1], args[2].integer()?.checked_neg().ok_or("ERR decrement would overflow")?)
}

fn add(txn: &mut CommandTxn, key: &[u8], amount: i64) -> CommandResult {
    let old = txn.keys.get_as(ValueKind::String, key)?;
    let expiry = old.and_then(|entry| entry.expires_at_ms);
    let sum =
        old.map_or(Ok(0), |entry| entry.value.integer())?.checked_add(amount).ok_or(OVERFLOW)?;
    txn.reply.integer(sum);
    txn.keys.put_string(key, itoa::Buffer::new().format(sum).as_bytes(), expiry)
}

fn incrbyfloat(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let old = txn.keys.get_as(ValueKind::String, &args[1])?;
    let expiry = old.and_then(|entry| entry.expires_at_ms);
    let value =
        LongDouble::parse(old.map_or(b"0", |entry| entry.value), txn.meter)?.ok_or(NOT_FLOAT)?;
    let amount = LongDouble::parse(&args[2], txn.meter)?.ok_or(NOT_FLOAT)?;
    let sum = value.sum(amount, txn.meter)?;
    txn.reply.bulk(&sum);
    txn.keys.put_string(&args[1], sum.as_bytes(), expiry)
}
