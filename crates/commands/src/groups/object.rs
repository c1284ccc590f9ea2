//! `OBJECT`, in which tools ask how a value is stored.

use keyspace::ValueKind;
use resp::RequestArgs;

use super::introspection::help;
use crate::failure::{CommandResult, fail};
use crate::request::CommandFlag::{Fast, NoTouch, Read};
use crate::request::{CommandSpec, CommandTxn, KeySpec, container, data, node};

pub const COMMANDS: &[CommandSpec] = &[container("object", OBJECT, "Tells how a value is stored.")];

const OBJECT: &[CommandSpec] = &[
    data("object|encoding", 3, &[Read, Fast, NoTouch], encoding, "Returns the name of a value's form.")
        .keys(KeySpec::At(2))
        .with_difference("A string is always `raw`, and a packed collection `listpack`. A large one has the name that Redis would give it."),
    data("object|refcount", 3, &[Read, Fast, NoTouch], refcount, "Returns 1, since keys share no values.")
        .keys(KeySpec::At(2)),
    data("object|idletime", 3, &[Read, Fast, NoTouch], idletime, "Returns for how many seconds a key has not been used.")
        .keys(KeySpec::At(2))
        .with_difference("It is [a lower bound](../diagnosing.md#idle-keys), and starts again when the key moves to another node. In `MULTI` or a script, every command counts as a use."),
    data("object|freq", 3, &[Read, Fast, NoTouch], freq, "Fails, as in a Redis with no LFU policy.")
        .keys(KeySpec::At(2)),
    node("object|help", 2, &[], help, "Lists the subcommands."),
];

fn encoding(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    // Redis packs fewer fields than a lane does.
    let is_listpack = |it: keyspace::CollectionView<_>| it.is_packed() && it.len() <= 128;
    let name = match txn.keys.get(&args[2])?.map(|entry| entry.kind) {
        None => None,
        Some(ValueKind::String) => Some("raw"),
        Some(ValueKind::Stream) => Some("stream"),
        Some(ValueKind::List) if txn.keys.list(&args[2])?.is_packed() => Some("listpack"),
        Some(ValueKind::List) => Some("quicklist"),
        Some(kind) if is_listpack(txn.keys.collection(&args[2], kind)?) => Some("listpack"),
        Some(ValueKind::SortedSet) => Some("skiplist"),
        Some(ValueKind::Hash | ValueKind::Set) => Some("hashtable"),
    };
    txn.reply.optional_bulk(name);
    Ok(())
}

fn refcount(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if txn.keys.exists(&args[2])? {
        txn.reply.integer(1)
    } else {
        txn.reply.null()
    }
    Ok(())
}

fn idletime(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if txn.keys.exists(&args[2])? {
        // Marks are dated by the end of their tick, so a time that was rounded down would be short by a second.
        txn.reply.integer(((txn.keys.idle_ms(&args[2]) + 500) / 1000) as i64)
    } else {
        txn.reply.null()
    }
    Ok(())
}

fn freq(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if txn.keys.exists(&args[2])? {
        return fail("ERR An LFU maxmemory policy is not selected, access frequency not tracked.");
    }
    txn.reply.null();
    Ok(())
}
