//! When keys expire.

use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, fail};
use crate::request::CommandFlag::{Fast, NoTouch, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};

pub const COMMANDS: &[CommandSpec] = &[
    data(
        "expire",
        -3,
        &[Write, Fast],
        |txn, args| expire(txn, args, TimeFormat::SECONDS),
        "Sets an expiry, in seconds from now.",
    ),
    data(
        "pexpire",
        -3,
        &[Write, Fast],
        |txn, args| expire(txn, args, TimeFormat::MILLISECONDS),
        "Sets an expiry, in milliseconds from now.",
    ),
    data(
        "expireat",
        -3,
        &[Write, Fast],
        |txn, args| expire(txn, args, TimeFormat::UNIX_SECONDS),
        "Sets an expiry, in Unix seconds.",
    ),
    data(
        "pexpireat",
        -3,
        &[Write, Fast],
        |txn, args| expire(txn, args, TimeFormat::UNIX_MILLISECONDS),
        "Sets an expiry, in Unix milliseconds.",
    ),
    data(
        "ttl",
        2,
        &[Read, Fast, NoTouch],
        |txn, args| write_expiry(txn, args, TimeFormat::SECONDS),
        "Returns the seconds that a key has left.",
    ),
    data(
        "pttl",
        2,
        &[Read, Fast, NoTouch],
        |txn, args| write_expiry(txn, args, TimeFormat::MILLISECONDS),
        "Returns the milliseconds that a key has left.",
    ),
    data(
        "expiretime",
        2,
        &[Read, Fast, NoTouch],
        |txn, args| write_expiry(txn, args, TimeFormat::UNIX_SECONDS),
        "Returns an expiry, in Unix seconds.",
    ),
    data(
        "pexpiretime",
        2,
        &[Read, Fast, NoTouch],
        |txn, args| write_expiry(txn, args, TimeFormat::UNIX_MILLISECONDS),
        "Returns an expiry, in Unix milliseconds.",
    ),
    data("persist", 2, &[Write, Fast], persist, "Removes an expiry."),
];

/// How a command gives a time: in seconds or milliseconds, and relative or absolute.
#[derive(Clone, Copy, PartialEq)]
pub struct TimeFormat {
    unit_ms: i64,
    from_now: bool,
}

impl TimeFormat {
    pub const SECONDS: Self = Self { unit_ms: 1000, from_now: true };
    pub const MILLISECONDS: Self = Self { unit_ms: 1, from_now: true };
    pub const UNIX_SECONDS: Self = Self { unit_ms: 1000, from_now: false };
    pub const UNIX_MILLISECONDS: Self = Self { unit_ms: 1, from_now: false };

    /// The format that an option of `SET` names, such as `EX` or `PXAT`.
    pub fn of_option(word: &[u8]) -> Option<Self> {
        let options = [
            ("ex", Self::SECONDS),
            ("px", Self::MILLISECONDS),
            ("exat", Self::UNIX_SECONDS),
            ("pxat", Self::UNIX_MILLISECONDS),
        ];
        options.into_iter().find(|(name, _)| word.is_keyword(name)).map(|(_, format)| format)
    }

    /// The deadline in Unix milliseconds, for commands that refuse a `time` of zero or less.
    pub fn positive_deadline(self, time: &[u8], now_ms: i64, command: &str) -> CommandResult<u64> {
        let time = time.integer()?;
        let deadline = self.deadline(time, now_ms).filter(|_| time > 0);
        Ok(deadline.ok_or_else(|| invalid_time(command))? as u64)
    }

    pub fn deadline(self, time: i64, now_ms: i64) -> Option<i64> {
        time.checked_mul(self.unit_ms)?.checked_add(self.origin_ms(now_ms))
    }

    /// What `TTL` and its kin say of something that exists, and has this expiry.
    pub fn report(self, expires_at_ms: Option<u64>, now_ms: i64) -> i64 {
        let Some(deadline) = expires_at_ms else { return -1 };
        let ms = (deadline as i64 - self.origin_ms(now_ms)).max(0);
        ms.saturating_add(self.unit_ms / 2) / self.unit_ms
    }

    fn origin_ms(self, now_ms: i64) -> i64 {
        if self.from_now { now_ms } else { 0 }
    }
}

pub fn invalid_time(command: &str) -> CommandFailure {
    format!("ERR invalid expire time in '{command}' command").into()
}

/// The options NX, XX, GT and LT of `EXPIRE`, in that order.
#[derive(Default)]
pub struct ExpireConditions {
    if_persistent: bool,
    if_expiring: bool,
    if_later: bool,
    if_sooner: bool,
}

impl ExpireConditions {
    pub fn parse(args: RequestArgs) -> CommandResult<Self> {
        let mut conditions = Self::default();
        for word in args.iter() {
            match &word.to_ascii_lowercase()[..] {
                b"nx" => conditions.if_persistent = true,
                b"xx" => conditions.if_expiring = true,
                b"gt" => conditions.if_later = true,
                b"lt" => conditions.if_sooner = true,
                _ => return fail(format!("ERR Unsupported option {}", word.excerpt())),
            }
        }
        if conditions.if_persistent
            && (conditions.if_expiring || conditions.if_later || conditions.if_sooner)
        {
            return fail("ERR NX and XX, GT or LT options at the same time are not compatible");
        }
        if conditions.if_later && conditions.if_sooner {
            return fail("ERR GT and LT options at the same time are not compatible");
        }
        Ok(conditions)
    }

    pub fn allow(&self, old: Option<u64>, new: i64) -> bool {
        match old.map(|old| old as i64) {
            None => !self.if_expiring && !self.if_later,
            Some(old) => {
                !self.if_persistent
                    && (!self.if_later || new > old)
                    && (!self.if_sooner || new < old)
            }
        }
    }
}

fn expire(txn: &mut CommandTxn, args: RequestArgs, format: TimeFormat) -> CommandResult {
    let (key, conditions) = (&args[1], ExpireConditions::parse(args.skip(3))?);
    let deadline = format.deadline(args[2].integer()?, txn.now_ms());
    let deadline = deadline.ok_or_else(|| invalid_time(&args[0].excerpt().to_lowercase()))?;
    let allowed = txn.keys.expiry(key)?.is_some_and(|old| conditions.allow(old, deadline));
    txn.reply.integer(allowed.into());
    match allowed {
        false => Ok(()),
        true if deadline <= txn.now_ms() => txn.keys.remove(key).map(drop),
        true => txn.with_overdraft(|txn| txn.keys.set_expiry(key, Some(deadline as u64))),
    }
}

fn write_expiry(txn: &mut CommandTxn, args: RequestArgs, format: TimeFormat) -> CommandResult {
    let expiry = txn.keys.expiry(&args[1])?;
    txn.reply.integer(expiry.map_or(-2, |expiry| format.report(expiry, txn.now_ms())));
    Ok(())
}

fn persist(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let expiring = txn.keys.expiry(&args[1])?.flatten().is_some();
    txn.reply.integer(expiring.into());
    if expiring { txn.keys.set_expiry(&args[1], None) } else { Ok(()) }
}
