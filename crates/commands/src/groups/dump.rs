//! `DUMP` and `RESTORE`, which carry a value between servers in Redis's format.

use std::collections::BTreeSet;

use keyspace::Value;
use rdb::{PayloadReader, RdbError};
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, exceed, fail};
use crate::meter::RequestMeter;
use crate::request::CommandFlag::{Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};

pub const COMMANDS: &[CommandSpec] = &[
    data("dump", 2, &[Read], dump, "Returns a value in Redis's format.").with_difference(
        "The bytes differ from Redis's, but every Redis since 5.0 restores them. A hash with fields \
         that expire takes Valkey 9. At most 4 MiB and 100,000 members.",
    ),
    data("restore", -4, &[Write, Grows], restore, "Makes a key from what `DUMP` returned.")
        .dangerous()
        .with_difference(
            "Takes the payloads of Redis up to 8.2 and Valkey up to 9, within the limits of `DUMP`. \
             `IDLETIME` and `FREQ` have no effect.",
        ),
    data("restore-asking", -4, &[Write, Grows], restore, "What Redis's `MIGRATE` sends.").dangerous(),
];

/// These bound the work that cannot be interrupted: a payload's checksum, and freeing its members.
const MAX_BYTES: usize = 4 << 20;
const MAX_MEMBERS: usize = 100_000;
const TOO_LARGE: &str = "ERR DUMP and RESTORE take at most 4 MiB and 100,000 members; \
                         copy a larger collection in parts, with HSCAN, SSCAN or ZSCAN";
const BAD_FORMAT: &str = "ERR Bad data format";
/// About what it takes to look a member up among the others, besides comparing its bytes.
const LOOKUP_NS: usize = 300;

fn dump(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let mut cursor = Some(0);
    let value = collect(txn.meter, || {
        let Some(start) = cursor else { return Ok(None) };
        let Some(piece) = txn.keys.read_piece(&args[1], start)? else { return Ok(None) };
        cursor = piece.next_cursor;
        Ok(Some(piece.value))
    })?;
    let payload = value.as_ref().map(rdb::dump);
    if payload.as_ref().is_some_and(|payload| payload.len() > MAX_BYTES) {
        return exceed(TOO_LARGE);
    }
    txn.reply.optional_bulk(payload.as_deref());
    Ok(())
}

fn restore(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (key, options) = (&args[1], RestoreOptions::parse(args.skip(4))?);
    if !options.replaces && txn.keys.exists(key)? {
        return fail("BUSYKEY Target key name already exists.");
    }
    let expires_at_ms = match args[2].integer()? {
        ..0 => return fail("ERR Invalid TTL value, must be >= 0"),
        0 => None,
        at_ms if options.is_absolute => Some(at_ms),
        ttl_ms => Some(txn.now_ms().saturating_add(ttl_ms)),
    };
    let value = decode(&args[3], txn.meter)?;
    txn.reply.ok();
    if expires_at_ms.is_some_and(|at_ms| at_ms < txn.now_ms()) {
        return txn.keys.remove(key).map(drop);
    }
    txn.keys.put_value(key, &value, expires_at_ms.map(i64::cast_unsigned))
}

fn decode(payload: &[u8], meter: &RequestMeter) -> CommandResult<Value> {
    if payload.len() > MAX_BYTES {
        return exceed(TOO_LARGE);
    }
    meter.charge(payload.len())?;
    let mut reader = PayloadReader::new(payload, MAX_BYTES).map_err(explain)?;
    let value = collect(meter, || reader.next_piece().map_err(explain))?.ok_or(BAD_FORMAT)?;
    let mut seen = BTreeSet::new();
    for name in value.member_names() {
        meter.charge(LOOKUP_NS + name.len())?;
        if !seen.insert(name) {
            return fail(BAD_FORMAT);
        }
    }
    Ok(value)
}

/// Joins the pieces of a value, within the limits.
fn collect(
    meter: &RequestMeter,
    mut next_piece: impl FnMut() -> CommandResult<Option<Value>>,
) -> CommandResult<Option<Value>> {
    let (mut bytes, mut members) = (0, 0);
    Value::from_pieces(|| {
        let Some(piece) = next_piece()? else { return Ok(None) };
        (bytes, members) = (bytes + piece.raw_bytes(), members + piece.member_count());
        if bytes > MAX_BYTES || members > MAX_MEMBERS {
            return exceed(TOO_LARGE);
        }
        meter.charge(piece.raw_bytes() + piece.member_count() * LOOKUP_NS)?;
        Ok(Some(piece))
    })
}

fn explain(error: RdbError) -> CommandFailure {
    match error {
        RdbError::WrongChecksum | RdbError::UnknownVersion(_) => {
            "ERR DUMP payload version or checksum are wrong".into()
        }
        RdbError::UnsupportedType(name) => {
            format!("ERR the payload holds a {name}, which Stripewell cannot store").into()
        }
        RdbError::StringTooLong(_) => CommandFailure::LimitExceeded(TOO_LARGE.into()),
        _ => BAD_FORMAT.into(),
    }
}

#[derive(Default)]
struct RestoreOptions {
    replaces: bool,
    is_absolute: bool,
}

impl RestoreOptions {
    /// `IDLETIME` and `FREQ` are checked as Redis checks them. They only guide its eviction.
    fn parse(args: RequestArgs) -> CommandResult<Self> {
        let (mut options, mut words) = (Self::default(), args.iter());
        let (mut has_idle_time, mut has_frequency) = (false, false);
        while let Some(word) = words.next() {
            if word.is_keyword("replace") {
                options.replaces = true;
            } else if word.is_keyword("absttl") {
                options.is_absolute = true;
            } else if word.is_keyword("idletime") && !has_frequency {
                has_idle_time = true;
                if words.next().ok_or(SYNTAX)?.integer()? < 0 {
                    return fail("ERR Invalid IDLETIME value, must be >= 0");
                }
            } else if word.is_keyword("freq") && !has_idle_time {
                has_frequency = true;
                if u8::try_from(words.next().ok_or(SYNTAX)?.integer()?).is_err() {
                    return fail("ERR Invalid FREQ value, must be >= 0 and <= 255");
                }
            } else {
                return fail(SYNTAX);
            }
        }
        Ok(options)
    }
}
