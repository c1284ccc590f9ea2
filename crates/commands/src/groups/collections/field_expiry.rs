//! When the fields of a hash expire. These commands are Valkey 9's.

use keyspace::ValueKind::Hash;
use keyspace::{Member, MemberUpdate};
use resp::{ReplyWriter, RequestArgs};

use super::hashes::write_value;
use super::reply_for_each;
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::groups::expiry::{ExpireConditions, TimeFormat, invalid_time};
use crate::request::CommandFlag::{self, Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, DataFn, data};

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    valkey("hexpire", -6, &[Write, Fast], |txn, args| expire(txn, args, TimeFormat::SECONDS),
        "Sets fields' expiry, in seconds from now."),
    valkey("hpexpire", -6, &[Write, Fast], |txn, args| expire(txn, args, TimeFormat::MILLISECONDS),
        "Sets fields' expiry, in milliseconds from now."),
    valkey("hexpireat", -6, &[Write, Fast], |txn, args| expire(txn, args, TimeFormat::UNIX_SECONDS),
        "Sets fields' expiry, in Unix seconds."),
    valkey("hpexpireat", -6, &[Write, Fast], |txn, args| expire(txn, args, TimeFormat::UNIX_MILLISECONDS),
        "Sets fields' expiry, in Unix milliseconds."),
    valkey("httl", -5, &[Read, Fast], |txn, args| report(txn, args, TimeFormat::SECONDS),
        "Returns the seconds that fields have left."),
    valkey("hpttl", -5, &[Read, Fast], |txn, args| report(txn, args, TimeFormat::MILLISECONDS),
        "Returns the milliseconds that fields have left."),
    valkey("hexpiretime", -5, &[Read, Fast], |txn, args| report(txn, args, TimeFormat::UNIX_SECONDS),
        "Returns fields' expiry, in Unix seconds."),
    valkey("hpexpiretime", -5, &[Read, Fast], |txn, args| report(txn, args, TimeFormat::UNIX_MILLISECONDS),
        "Returns fields' expiry, in Unix milliseconds."),
    valkey("hpersist", -5, &[Write, Fast], hpersist, "Removes fields' expiry."),
    valkey("hgetex", -5, &[Write, Fast], hgetex, "Returns fields' values, and changes their expiry."),
    valkey("hsetex", -6, &[Write, Grows, Fast], hsetex,
        "Sets fields, perhaps on a condition or with an expiry."),
    valkey("hgetdel", -5, &[Write, Fast], hgetdel, "Returns fields' values, and deletes them."),
];

const WRONG_FIELD_COUNT: &str =
    "ERR numfields should be greater than 0 and match the provided number of fields";

/// What these commands reply for each field.
const NO_FIELD: i64 = -2;
const NO_EXPIRY: i64 = -1;
const REFUSED: i64 = 0;
const CHANGED: i64 = 1;
const DELETED: i64 = 2;

const fn valkey(
    name: &'static str,
    arity: i8,
    flags: &[CommandFlag],
    run: DataFn,
    summary: &'static str,
) -> CommandSpec {
    data(name, arity, flags, run, summary).with_difference("From Valkey 9.")
}

/// Splits `options... FIELDS count field...`, in which each field takes `words` words.
fn split_fields<'a, T>(
    args: RequestArgs<'a>,
    words: usize,
    parse_options: impl FnOnce(RequestArgs<'a>) -> CommandResult<T>,
) -> CommandResult<(T, RequestArgs<'a>)> {
    let at = args.iter().take(args.len() - 1).position(|word| word.is_keyword("fields"));
    let at = at.ok_or(WRONG_FIELD_COUNT)?;
    let (options, fields) = (parse_options(args.slice(0..at))?, args.skip(at + 2));
    let count = args[at + 1].integer()?;
    if fields.is_empty() || count.checked_mul(words as i64) != Some(fields.len() as i64) {
        return fail(WRONG_FIELD_COUNT);
    }
    Ok((options, fields))
}

/// The fields of `COMMAND key FIELDS count field...`.
fn only_fields<'a>(
    args: RequestArgs<'a>,
    wrong_count: &'static str,
) -> CommandResult<RequestArgs<'a>> {
    if !args[2].is_keyword("fields") {
        return fail(SYNTAX);
    }
    let fields = args.skip(4);
    if args[3].integer()? == fields.len() as i64 { Ok(fields) } else { fail(wrong_count) }
}

fn parse_deadline(
    txn: &CommandTxn,
    args: RequestArgs,
    format: TimeFormat,
    time: &[u8],
) -> CommandResult<i64> {
    let time = time.integer()?;
    let deadline = format.deadline(time, txn.now_ms()).filter(|_| time >= 0);
    deadline.ok_or_else(|| invalid_time(&args[0].excerpt().to_lowercase()))
}

/// Gives `field` another expiry, or deletes it if that is not in the future.
fn with_expiry(field: Member<'_>, deadline: Option<i64>, now_ms: i64) -> MemberUpdate<'static> {
    match deadline {
        Some(deadline) if deadline <= now_ms => MemberUpdate::Remove,
        None if field.expires_at_ms.is_none() => MemberUpdate::Keep,
        _ => MemberUpdate::field(field.value.to_vec(), deadline.map(i64::cast_unsigned)),
    }
}

/// A time that is not in the future expires its fields at once. That is announced only if the command changes any.
fn name_expiry(txn: &mut CommandTxn, key: &[u8], deadline: Option<i64>) {
    if deadline.is_some_and(|it| it <= txn.now_ms()) {
        txn.name_event("hexpired", key);
    }
}

/// Replies with an array, to which `update` adds one item for each field.
fn update_each(
    txn: &mut CommandTxn,
    key: &[u8],
    fields: RequestArgs,
    update: impl Fn(&mut ReplyWriter<'_>, Option<Member<'_>>) -> CommandResult<MemberUpdate<'static>>,
) -> CommandResult {
    txn.reply.array(fields.len());
    txn.keys.update_members(key, Hash, fields.iter().map(|name| (name, ())), |field, ()| {
        txn.meter.check_reply(&txn.reply)?;
        txn.meter.charge(field.map_or(0, |field| field.value.len()))?;
        update(&mut txn.reply, field)
    })
}

fn expire(txn: &mut CommandTxn, args: RequestArgs, format: TimeFormat) -> CommandResult {
    let (conditions, fields) = split_fields(args.skip(3), 1, ExpireConditions::parse)?;
    let (deadline, now_ms) = (parse_deadline(txn, args, format, &args[2])?, txn.now_ms());
    name_expiry(txn, &args[1], Some(deadline));
    txn.with_overdraft(|txn| {
        update_each(txn, &args[1], fields, |reply, field| {
            let allowed = field.filter(|field| conditions.allow(field.expires_at_ms, deadline));
            let update =
                allowed.map_or(MemberUpdate::Keep, |it| with_expiry(it, Some(deadline), now_ms));
            reply.integer(match update {
                MemberUpdate::Keep => field.map_or(NO_FIELD, |_| REFUSED),
                MemberUpdate::Remove => DELETED,
                MemberUpdate::Set { .. } => CHANGED,
            });
            Ok(update)
        })
    })
}

fn report(txn: &mut CommandTxn, args: RequestArgs, format: TimeFormat) -> CommandResult {
    let (fields, now_ms) = (only_fields(args, SYNTAX)?, txn.now_ms());
    reply_for_each(txn, &args[1], Hash, fields, |reply, field| {
        reply.integer(field.map_or(NO_FIELD, |field| format.report(field.expires_at_ms, now_ms)));
        Ok(())
    })
}

fn hpersist(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let now_ms = txn.now_ms();
    update_each(txn, &args[1], only_fields(args, WRONG_FIELD_COUNT)?, |reply, field| {
        reply.integer(field.map_or(NO_FIELD, |it| it.expires_at_ms.map_or(NO_EXPIRY, |_| CHANGED)));
        Ok(field.map_or(MemberUpdate::Keep, |field| with_expiry(field, None, now_ms)))
    })
}

fn hgetdel(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    update_each(txn, &args[1], only_fields(args, WRONG_FIELD_COUNT)?, |reply, field| {
        write_value(reply, field).map(|()| MemberUpdate::Remove)
    })
}

fn hgetex(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let parse = |words| FieldOptions::parse(words, "persist", false);
    let (options, fields) = split_fields(args.skip(2), 1, parse)?;
    // Valkey reports a wrong type before a wrong time.
    txn.keys.collection(&args[1], Hash)?;
    let (deadline, now_ms) = (options.deadline(txn, args)?, txn.now_ms());
    name_expiry(txn, &args[1], deadline);
    txn.with_overdraft(|txn| {
        update_each(txn, &args[1], fields, |reply, field| {
            write_value(reply, field)?;
            let changed = field.filter(|_| deadline.is_some() || options.has_keyword);
            Ok(changed.map_or(MemberUpdate::Keep, |field| with_expiry(field, deadline, now_ms)))
        })
    })
}

fn hsetex(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let parse = |words| FieldOptions::parse(words, "keepttl", true);
    let (options, fields) = split_fields(args.skip(2), 2, parse)?;
    let hash = txn.keys.collection(&args[1], Hash)?;
    if options.needs_key == Some(hash.is_empty()) {
        txn.reply.integer(0);
        return Ok(());
    }
    let mut is_allowed = true;
    if let Some(needs_fields) = options.needs_fields {
        hash.get_many(fields.pairs().map(|(name, _)| name), |field| {
            is_allowed &= field.is_some() == needs_fields;
            Ok(())
        })?;
    }
    drop(hash);
    let (deadline, now_ms) = (options.deadline(txn, args)?, txn.now_ms());
    txn.reply.integer(is_allowed.into());
    if !is_allowed {
        return Ok(());
    }
    if deadline.is_some() {
        txn.name_event("hset", &args[1]);
        txn.name_event("hexpire", &args[1]);
    }
    name_expiry(txn, &args[1], deadline);
    if let Some(at_ms) = deadline.filter(|&at_ms| at_ms <= now_ms) {
        txn.keys.record_passed_deadline(at_ms);
    }
    txn.keys.update_members(&args[1], Hash, fields.pairs(), |old, value| {
        let kept = old.and_then(|old| old.expires_at_ms).filter(|_| options.has_keyword);
        Ok(match deadline {
            Some(deadline) if deadline <= now_ms => MemberUpdate::Remove,
            _ => MemberUpdate::field(value, deadline.map(i64::cast_unsigned).or(kept)),
        })
    })
}

/// The options of `HGETEX` and `HSETEX`. Each may be repeated, but none may contradict another.
#[derive(Default)]
struct FieldOptions<'a> {
    time: Option<(TimeFormat, &'a [u8])>,
    /// Whether the command's alternative to a time was given: `PERSIST` or `KEEPTTL`.
    has_keyword: bool,
    /// `XX` or `NX`.
    needs_key: Option<bool>,
    /// `FXX` or `FNX`.
    needs_fields: Option<bool>,
}

impl<'a> FieldOptions<'a> {
    fn parse(args: RequestArgs<'a>, keyword: &str, takes_conditions: bool) -> CommandResult<Self> {
        let (mut options, mut words) = (Self::default(), args.iter());
        while let Some(word) = words.next() {
            let require = |condition: &mut Option<bool>, needs| {
                takes_conditions && condition.replace(needs) != Some(!needs)
            };
            let is_valid = match &word.to_ascii_lowercase()[..] {
                b"nx" => require(&mut options.needs_key, false),
                b"xx" => require(&mut options.needs_key, true),
                b"fnx" => require(&mut options.needs_fields, false),
                b"fxx" => require(&mut options.needs_fields, true),
                word if word == keyword.as_bytes() => {
                    options.has_keyword = true;
                    true
                }
                word => {
                    let time = TimeFormat::of_option(word).zip(words.next()).ok_or(SYNTAX)?;
                    options.time.replace(time).is_none_or(|(earlier, _)| earlier == time.0)
                }
            };
            if !is_valid || options.has_keyword && options.time.is_some() {
                return fail(SYNTAX);
            }
        }
        Ok(options)
    }

    fn deadline(&self, txn: &CommandTxn, args: RequestArgs) -> CommandResult<Option<i64>> {
        self.time.map(|(format, time)| parse_deadline(txn, args, format, time)).transpose()
    }
}
