//! Commands on keys of any kind.

use keyspace::{Entry, Kind};
use resp::Args;

use crate::failure::{Outcome, SYNTAX, fail};
use crate::table::Flag::{Fast, Grows, Read, Write};
use crate::table::{Command, KeyWords, data};
use crate::txn::{Keys, Txn};
use crate::word::Word;

const SUMMED: &[&str] = &["request_policy:multi_shard", "response_policy:agg_sum"];

pub const COMMANDS: &[Command] = &[
    data("del", -2, &[Write, Fast], del, "Deletes keys.").keys(KeyWords::Every(1)).tips(SUMMED),
    data("unlink", -2, &[Write, Fast], del, "The same as `DEL`.")
        .keys(KeyWords::Every(1))
        .tips(SUMMED),
    data("exists", -2, &[Read, Fast], exists, "Counts the keys that exist.")
        .keys(KeyWords::Every(1))
        .tips(SUMMED),
    data("touch", -2, &[Read, Fast], exists, "The same as `EXISTS`.")
        .keys(KeyWords::Every(1))
        .tips(SUMMED),
    data("type", 2, &[Read, Fast], kind, "Returns `string`, `hash` or `none`."),
    data("rename", 3, &[Write], rename, "Renames a key.").keys(KeyWords::Two),
    data("renamenx", 3, &[Write], renamenx, "Renames a key, if the new name is free.")
        .keys(KeyWords::Two),
    data("copy", -3, &[Write, Grows], copy, "Copies a key.").keys(KeyWords::Two),
];

const NO_SUCH_KEY: &str = "ERR no such key";

pub fn kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::String => "string",
        Kind::Hash => "hash",
    }
}

fn del(txn: &mut Txn, args: Args) -> Outcome {
    let removed = args.skip(1).iter().map(|key| txn.keys.remove(key).map(usize::from));
    txn.reply.count(removed.sum::<Outcome<_>>()?);
    Ok(())
}

fn exists(txn: &mut Txn, args: Args) -> Outcome {
    let found = args.skip(1).iter().map(|key| txn.keys.exists(key).map(usize::from));
    txn.reply.count(found.sum::<Outcome<_>>()?);
    Ok(())
}

fn kind(txn: &mut Txn, args: Args) -> Outcome {
    txn.reply.simple(txn.keys.get(&args[1])?.map_or("none", |entry| kind_name(entry.kind)));
    Ok(())
}

fn rename(txn: &mut Txn, args: Args) -> Outcome {
    let (from, to) = (&args[1], &args[2]);
    let held = Held::read(&mut txn.keys, from)?.ok_or(NO_SUCH_KEY)?;
    txn.reply.ok();
    if from == to { Ok(()) } else { held.relocate(&mut txn.keys, from, to) }
}

fn renamenx(txn: &mut Txn, args: Args) -> Outcome {
    let (from, to) = (&args[1], &args[2]);
    let held = Held::read(&mut txn.keys, from)?.ok_or(NO_SUCH_KEY)?;
    let free = !txn.keys.exists(to)?;
    txn.reply.integer(free.into());
    if free { held.relocate(&mut txn.keys, from, to) } else { Ok(()) }
}

fn copy(txn: &mut Txn, args: Args) -> Outcome {
    let (from, to, replaces) = (&args[1], &args[2], parse_copy_options(args.skip(3))?);
    if from == to {
        return fail("ERR source and destination objects are the same");
    }
    let allowed = replaces || !txn.keys.exists(to)?;
    let held = Held::read(&mut txn.keys, from)?.filter(|_| allowed);
    txn.reply.integer(held.is_some().into());
    held.map_or(Ok(()), |held| held.put(&mut txn.keys, to))
}

/// Tells whether `REPLACE` was given.
fn parse_copy_options(args: Args) -> Outcome<bool> {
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

/// An entry copied out of the lane, since writing may move its record.
struct Held {
    kind: Kind,
    expires_at_ms: Option<u64>,
    value: Vec<u8>,
}

impl Held {
    fn read(keys: &mut Keys, key: &[u8]) -> Outcome<Option<Self>> {
        let hold = |Entry { kind, expires_at_ms, value }| Self {
            kind,
            expires_at_ms,
            value: value.into(),
        };
        Ok(keys.get(key)?.map(hold))
    }

    fn put(&self, keys: &mut Keys, key: &[u8]) -> Outcome {
        keys.put(
            key,
            Entry { kind: self.kind, expires_at_ms: self.expires_at_ms, value: &self.value },
        )
    }

    /// The old record goes first, so that the new one can take its room.
    fn relocate(&self, keys: &mut Keys, from: &[u8], to: &[u8]) -> Outcome {
        keys.remove(from)?;
        self.put(keys, to)
    }
}
