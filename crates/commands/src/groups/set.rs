//! `SET`, its older spellings, and `GETEX`, which shares its options.

use keyspace::ValueKind;
use resp::RequestArgs;

use super::expiry::TimeFormat;
use super::strings::get;
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, WRONG_TYPE, fail};
use crate::request::CommandFlag::{Fast, Grows, Write, WritesByOption};
use crate::request::{CommandSpec, CommandTxn, data};

pub const COMMANDS: &[CommandSpec] = &[
    data(
        "set",
        -3,
        &[Write, Grows, Fast],
        set,
        "Sets a string, perhaps on a condition or with an expiry.",
    )
    .overwrites()
    .with_difference("Also takes Valkey's `IFEQ old`, for compare-and-set."),
    data("setnx", 3, &[Write, Grows, Fast], setnx, "Sets a string, if the key does not exist.")
        .overwrites(),
    data("setex", 4, &[Write, Grows, Fast], setex, "Sets a string that lasts some seconds.")
        .overwrites(),
    data("psetex", 4, &[Write, Grows, Fast], psetex, "Sets a string that lasts some milliseconds.")
        .overwrites(),
    data("getset", 3, &[Write, Grows, Fast], getset, "Sets a string and returns the old one."),
    data(
        "getex",
        -2,
        &[Write, WritesByOption, Fast],
        getex,
        "Returns a string and changes its expiry.",
    ),
];

#[derive(Clone, Copy, PartialEq)]
enum SetCondition<'a> {
    Absent,
    Present,
    Equal(&'a [u8]),
}

/// What an option says of the key's expiry.
#[derive(Clone, Copy, PartialEq)]
enum ExpiryOption {
    Keep,
    Forever,
    Until(TimeFormat),
}

#[derive(Default)]
struct SetOptions<'a> {
    condition: Option<SetCondition<'a>>,
    returns_old: bool,
    lifetime: Option<ExpiryOption>,
    time: &'a [u8],
}

impl<'a> SetOptions<'a> {
    fn parse(args: RequestArgs<'a>) -> CommandResult<Self> {
        let mut options = Self::default();
        let mut words = args.iter();
        while let Some(word) = words.next() {
            if let Some(format) = TimeFormat::of_option(word) {
                choose(&mut options.lifetime, ExpiryOption::Until(format))?;
                options.time = words.next().ok_or(SYNTAX)?;
            } else if word.is_keyword("nx") {
                choose(&mut options.condition, SetCondition::Absent)?;
            } else if word.is_keyword("xx") {
                choose(&mut options.condition, SetCondition::Present)?;
            } else if word.is_keyword("ifeq") {
                choose(&mut options.condition, SetCondition::Equal(words.next().ok_or(SYNTAX)?))?;
            } else if word.is_keyword("keepttl") {
                choose(&mut options.lifetime, ExpiryOption::Keep)?;
            } else if word.is_keyword("persist") {
                choose(&mut options.lifetime, ExpiryOption::Forever)?;
            } else if word.is_keyword("get") {
                options.returns_old = true;
            } else {
                return fail(SYNTAX);
            }
        }
        Ok(options)
    }

    fn deadline(&self, now_ms: i64, command: &str) -> CommandResult<Option<u64>> {
        let Some(ExpiryOption::Until(format)) = self.lifetime else { return Ok(None) };
        format.positive_deadline(self.time, now_ms, command).map(Some)
    }
}

/// An option may be repeated, but not contradicted.
fn choose<T: PartialEq + Copy>(choice: &mut Option<T>, new: T) -> CommandResult {
    if *choice.get_or_insert(new) == new { Ok(()) } else { fail(SYNTAX) }
}

fn set(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (key, value, options) = (&args[1], &args[2], SetOptions::parse(args.skip(3))?);
    if options.lifetime == Some(ExpiryOption::Forever) {
        return fail(SYNTAX);
    }
    let mut expiry = options.deadline(txn.now_ms(), "set")?;
    let keeps_expiry = options.lifetime == Some(ExpiryOption::Keep);
    let mut allowed = true;
    // A plain SET does not look at the old value, so it need not wait for that to be saved.
    if options.condition.is_some() || options.returns_old || keeps_expiry {
        let old = txn.keys.get(key)?;
        let string = || match old {
            Some(entry) if entry.kind != ValueKind::String => fail(WRONG_TYPE),
            _ => Ok(old.map(|entry| entry.value)),
        };
        allowed = match options.condition {
            None => true,
            Some(SetCondition::Absent) => old.is_none(),
            Some(SetCondition::Present) => old.is_some(),
            Some(SetCondition::Equal(expected)) => string()? == Some(expected),
        };
        if options.returns_old {
            txn.reply.optional_bulk(string()?);
        }
        if keeps_expiry {
            expiry = old.and_then(|entry| entry.expires_at_ms);
        }
    }
    match (options.returns_old, allowed) {
        (true, _) => {}
        (false, true) => txn.reply.ok(),
        (false, false) => txn.reply.null(),
    }
    if allowed { txn.keys.put_string(key, value, expiry) } else { Ok(()) }
}

fn setnx(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let absent = !txn.keys.exists(&args[1])?;
    txn.reply.integer(absent.into());
    if absent { txn.keys.put_string(&args[1], &args[2], None) } else { Ok(()) }
}

fn setex(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    set_for(txn, args, TimeFormat::SECONDS, "setex")
}

fn psetex(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    set_for(txn, args, TimeFormat::MILLISECONDS, "psetex")
}

fn set_for(
    txn: &mut CommandTxn,
    args: RequestArgs,
    format: TimeFormat,
    command: &str,
) -> CommandResult {
    let deadline = format.positive_deadline(&args[2], txn.now_ms(), command)?;
    txn.reply.ok();
    txn.keys.put_string(&args[1], &args[3], Some(deadline))
}

fn getset(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    get(txn, args)?;
    txn.keys.put_string(&args[1], &args[2], None)
}

fn getex(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (key, options) = (&args[1], SetOptions::parse(args.skip(2))?);
    if options.condition.is_some()
        || options.returns_old
        || options.lifetime == Some(ExpiryOption::Keep)
    {
        return fail(SYNTAX);
    }
    let entry = txn.keys.get_as(ValueKind::String, key)?;
    txn.reply.optional_bulk(entry.map(|entry| entry.value));
    let Some(old_expiry) = entry.map(|entry| entry.expires_at_ms) else { return Ok(()) };
    match options.deadline(txn.now_ms(), "getex")? {
        Some(deadline) if deadline <= txn.now_ms() as u64 => txn.keys.remove(key).map(drop),
        Some(deadline) => txn.with_overdraft(|txn| txn.keys.set_expiry(key, Some(deadline))),
        None if options.lifetime.is_some() && old_expiry.is_some() => {
            txn.keys.set_expiry(key, None)
        }
        None => Ok(()),
    }
}
