//! Commands on keys of any kind.

use keyspace::{KeyEntry, MAX_VALUE_BYTES, ValueKind};
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, fail};
use crate::long_plan::{
    LongPlan, MemberOutput, PieceInput, STORE_MEMBER_NS, Source, StoreAnswer, StoreTarget,
};
use crate::request::CommandFlag::{Fast, Grows, NoTouch, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

const SUM_REPLIES_TIPS: &[&str] = &["request_policy:multi_shard", "response_policy:agg_sum"];

pub const COMMANDS: &[CommandSpec] = &[
    data("del", -2, &[Write, Fast], del, "Deletes keys.")
        .keys(KeySpec::Every(1))
        .tips(SUM_REPLIES_TIPS),
    data("unlink", -2, &[Write, Fast], del, "The same as `DEL`.")
        .keys(KeySpec::Every(1))
        .tips(SUM_REPLIES_TIPS),
    data("exists", -2, &[Read, Fast, NoTouch], exists, "Counts the keys that exist.")
        .keys(KeySpec::Every(1))
        .tips(SUM_REPLIES_TIPS),
    data("touch", -2, &[Read, Fast], exists, "Counts the keys that exist, and marks them as used.")
        .keys(KeySpec::Every(1))
        .tips(SUM_REPLIES_TIPS),
    data(
        "type",
        2,
        &[Read, Fast, NoTouch],
        kind,
        "Returns `string`, `hash`, `set`, `zset`, `list`, `stream` or `none`.",
    ),
    data("rename", 3, &[Write], rename, "Renames a key.").keys(KeySpec::Two),
    data("renamenx", 3, &[Write], renamenx, "Renames a key, if the new name is free.")
        .keys(KeySpec::Two),
    data("copy", -3, &[Write, Grows], copy, "Copies a key.").keys(KeySpec::Two).destination(1),
];

const NO_SUCH_KEY: &str = "ERR no such key";

pub fn kind_name(kind: ValueKind) -> &'static str {
    match kind {
        ValueKind::String => "string",
        ValueKind::Hash => "hash",
        ValueKind::Set => "set",
        ValueKind::SortedSet => "zset",
        ValueKind::List => "list",
        ValueKind::Stream => "stream",
    }
}

fn del(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let removed = args.skip(1).iter().map(|key| txn.keys.remove(key).map(usize::from));
    txn.reply.count(removed.sum::<CommandResult<_>>()?);
    Ok(())
}

fn exists(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let found = args.skip(1).iter().map(|key| txn.keys.exists(key).map(usize::from));
    txn.reply.count(found.sum::<CommandResult<_>>()?);
    Ok(())
}

fn kind(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.simple(txn.keys.get(&args[1])?.map_or("none", |entry| kind_name(entry.kind)));
    Ok(())
}

fn rename(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (from, to) = (&args[1], &args[2]);
    let existed = if from == to { txn.keys.exists(from)? } else { txn.keys.rename(from, to)? };
    txn.reply.ok();
    if existed { Ok(()) } else { fail(NO_SUCH_KEY) }
}

fn renamenx(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (from, to) = (&args[1], &args[2]);
    if !txn.keys.exists(from)? {
        return fail(NO_SUCH_KEY);
    }
    txn.reply.integer((!txn.keys.exists(to)? && txn.keys.rename(from, to)?).into());
    Ok(())
}

fn copy(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (from, to, replaces) = (&args[1], &args[2], parse_copy_options(args.skip(3))?);
    if from == to {
        return fail("ERR source and destination objects are the same");
    }
    let allowed = replaces || !txn.keys.exists(to)?;
    let has_copied = allowed && copy_value(txn, from, to)?;
    txn.reply.integer(has_copied.into());
    Ok(())
}

/// Returns whether `from` exists.
fn copy_value(txn: &mut CommandTxn, from: &[u8], to: &[u8]) -> CommandResult<bool> {
    let expires_at_ms = txn.keys.expiry(from)?.flatten();
    if let Some(source) = txn.keys.source_for_slices(from, STORE_MEMBER_NS)? {
        return copy_in_slices(txn, source, to, expires_at_ms);
    }
    let source = txn.keys.source_for_retry(from)?;
    match txn.keys.get(from)? {
        Some(KeyEntry { value, expires_at_ms, .. }) if value.len() > MAX_VALUE_BYTES => {
            let value = value.to_vec();
            txn.keys.put_string(to, &value, expires_at_ms).map(|()| true)
        }
        _ => match (txn.keys.copy(from, to), source) {
            (Err(CommandFailure::LimitExceeded(_)), Some(source)) => {
                copy_in_slices(txn, source, to, expires_at_ms)
            }
            (outcome, _) => outcome,
        },
    }
}

fn copy_in_slices(
    txn: &mut CommandTxn,
    source: Source,
    to: &[u8],
    expires_at_ms: Option<u64>,
) -> CommandResult<bool> {
    let kind = source.kind;
    let target =
        StoreTarget { key: to.to_vec(), kind, expires_at_ms, answer: StoreAnswer::Number(1) };
    let plan = match kind.has_members() {
        true => LongPlan::Members(source.into_input(), MemberOutput::Store(target)),
        false => LongPlan::Pieces(
            PieceInput::Key { source, cursor: Some(0), left_out: Vec::new() },
            target,
        ),
    };
    txn.keys.go_on_in_slices(to, plan)
}

/// Returns whether `REPLACE` was given.
fn parse_copy_options(args: RequestArgs) -> CommandResult<bool> {
    let (mut replaces, mut database) = (false, 0);
    let mut words = args.iter();
    while let Some(word) = words.next() {
        if word.is_keyword("replace") {
            replaces = true;
        } else if word.is_keyword("db") {
            database = words.next().ok_or(SYNTAX)?.integer()?;
        } else {
            return fail(SYNTAX);
        }
        if !(0..16).contains(&database) {
            return fail("ERR DB index is out of range");
        }
    }
    if database != 0 {
        return fail("ERR Copying to another database is not allowed in cluster mode");
    }
    Ok(replaces)
}
