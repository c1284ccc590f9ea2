//! `DUMP` and `RESTORE`, which carry a value between servers in Redis's format.

use std::collections::BTreeSet;

use keyspace::{StagedCollection, Value};
use rdb::{PayloadReader, RdbError};
use resp::RequestArgs;

use super::scan::resume;
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, SYNTAX, exceed, fail};
use crate::meter::RequestMeter;
use crate::request::CommandFlag::{Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, RequestContext, data};
use crate::scan_progress::{ScanCursor, StagedRestore};
use crate::typed_keyspace::TypedKeyspace;

pub const COMMANDS: &[CommandSpec] = &[
    data("dump", 2, &[Read], dump, "Returns a value in Redis's format.").with_difference(
        "The bytes differ from Redis's, but every Redis since 5.0 restores them. A hash with fields \
         that expire takes Valkey 9. At most 4 MiB and 100,000 members.",
    ),
    data("restore", -4, &[Write, Grows], restore, "Makes a key from what `DUMP` returned.")
        .dangerous()
        .with_difference(
            "Takes the payloads of Redis up to 8.12 and Valkey up to 9.2, within the limits of `DUMP`, if \
             the value takes at most 8 MiB as it is stored, and can be copied in a request's time. In a script \
             or a transaction, it may change 3 MiB and has time for only a few thousand members. \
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
/// About what a decoded member takes, besides its bytes.
const DECODED_MEMBER_BYTES: usize = 64;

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
    let expires_at_ms = check_restore(txn, args)?;
    let value = decode(&args[3], txn.meter)?;
    finish_restore(txn, &args[1], expires_at_ms, |keys, at_ms| {
        keys.put_value(&args[1], &value, at_ms)
    })
}

/// Checks all but the payload, and returns when the key is to expire.
fn check_restore(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult<Option<i64>> {
    let options = RestoreOptions::parse(args.skip(4))?;
    if !options.replaces && txn.keys.exists(&args[1])? {
        return fail("BUSYKEY Target key name already exists.");
    }
    Ok(match args[2].integer()? {
        ..0 => return fail("ERR Invalid TTL value, must be >= 0"),
        0 => None,
        at_ms if options.is_absolute => Some(at_ms),
        ttl_ms => Some(txn.now_ms().saturating_add(ttl_ms)),
    })
}

fn finish_restore(
    txn: &mut CommandTxn,
    key: &[u8],
    expires_at_ms: Option<i64>,
    put: impl FnOnce(&mut TypedKeyspace, Option<u64>) -> CommandResult,
) -> CommandResult {
    txn.reply.ok();
    if expires_at_ms.is_some_and(|at_ms| at_ms < txn.now_ms()) {
        return txn.keys.remove(key).map(drop);
    }
    put(&mut txn.keys, expires_at_ms.map(i64::cast_unsigned))
}

/// Whether a write is a `RESTORE` that may have too many members to sort in one turn.
#[inline]
pub fn is_large_restore(command: &CommandSpec, args: RequestArgs) -> bool {
    command.arity == -4
        && args[3].len() >= 2 * StagedCollection::MIN_MEMBERS
        && command.name.starts_with("restore")
}

/// Builds the collection outside the lane, yielding as it goes, and then copies it in with one transaction.
#[cold]
pub fn restore_in_steps(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let slot = command.slot(args)?;
    resume(context, ScanCursor::default(), |context, scan| {
        if !scan.is_past_first_stage {
            context.transact(slot, |txn| check_restore(txn, args).map(drop))?;
            let seed = context.host.map().ok_or(NOT_FORMED)?.seed;
            scan.restore = stage(&args[3], seed, context.meter)?;
            scan.is_past_first_stage = true;
            context.meter.yield_if_due()?;
        }
        let Some(StagedRestore { collection, pieces, members, .. }) = &mut scan.restore else {
            return context.transact(slot, |txn| txn.run(command, args));
        };
        while !pieces.is_empty() {
            context.meter.yield_if_due()?;
            collection.add(&pieces.pop().expect("there is one more"))?;
            if pieces.is_empty() {
                // The transaction gets a turn of its own.
                return Err(CommandFailure::Yield);
            }
        }
        if !collection.has_members(*members) {
            return fail(BAD_FORMAT);
        }
        context.transact(slot, |txn| {
            txn.announcing(command, args, |txn| {
                let expires_at_ms = check_restore(txn, args)?;
                finish_restore(txn, &args[1], expires_at_ms, |keys, at_ms| {
                    keys.put_staged(&args[1], collection, at_ms)
                })
            })
        })
    })
}

/// Decodes a payload into pieces, unless it has so few members that one transaction will do.
fn stage(payload: &[u8], seed: u64, meter: &RequestMeter) -> CommandResult<Option<StagedRestore>> {
    let (mut reader, mut size, mut pieces) = (open(payload, meter)?, ValueSize::default(), vec![]);
    while let Some(piece) = reader.next_piece().map_err(explain)? {
        // A sequence needs no sorting, so writing it takes no longer than copying it would.
        if piece.is_sequence() {
            return Ok(None);
        }
        size.add(&piece, meter)?;
        pieces.push(piece);
    }
    let (members, piece_bytes) = (size.members, size.bytes + size.members * DECODED_MEMBER_BYTES);
    if members < StagedCollection::MIN_MEMBERS {
        return Ok(None);
    }
    meter.check_size(piece_bytes)?;
    pieces.reverse();
    Ok(Some(StagedRestore {
        collection: StagedCollection::new(seed),
        pieces,
        piece_bytes,
        members,
    }))
}

fn open<'p>(payload: &'p [u8], meter: &RequestMeter) -> CommandResult<PayloadReader<'p>> {
    if payload.len() > MAX_BYTES {
        return exceed(TOO_LARGE);
    }
    meter.charge(payload.len())?;
    PayloadReader::new(payload, MAX_BYTES).map_err(explain)
}

fn decode(payload: &[u8], meter: &RequestMeter) -> CommandResult<Value> {
    let mut reader = open(payload, meter)?;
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
    let mut size = ValueSize::default();
    Value::from_pieces(|| {
        let Some(piece) = next_piece()? else { return Ok(None) };
        size.add(&piece, meter).map(|()| Some(piece))
    })
}

#[derive(Default)]
struct ValueSize {
    bytes: usize,
    members: usize,
}

impl ValueSize {
    /// Counts one more piece, which must stay within the limits.
    fn add(&mut self, piece: &Value, meter: &RequestMeter) -> CommandResult {
        self.bytes += piece.raw_bytes();
        self.members += piece.member_count();
        if self.bytes > MAX_BYTES || self.members > MAX_MEMBERS {
            return exceed(TOO_LARGE);
        }
        meter.charge(piece.raw_bytes() + piece.member_count() * LOOKUP_NS)
    }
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
