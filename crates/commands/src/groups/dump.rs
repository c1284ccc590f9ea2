//! `DUMP` and `RESTORE`, which carry a value between servers in Redis's format.

use std::collections::BTreeSet;

use keyspace::{Direction, Value, ValueKind};
use rdb::{PayloadCheck, PayloadReader, PayloadWriter};
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::failure::{
    BAD_PAYLOAD, CommandFailure, CommandResult, PAYLOAD_TOO_LARGE, SYNTAX, exceed, fail,
};
use crate::long_plan::{
    Finding, LongPlan, MemberInput, MemberOutput, PayloadPieces, PieceInput, ReplyShape,
    STORE_MEMBER_NS, Source, StoreAnswer, StoreTarget, byte_work_ns,
};
use crate::meter::RequestMeter;
use crate::request::CommandFlag::{Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};
use crate::settings::{MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES};

pub const COMMANDS: &[CommandSpec] = &[
    data("dump", 2, &[Read], dump, "Returns a value in Redis's format.").with_difference(
        "The bytes differ from Redis's, but every Redis since 5.0 restores them. A hash with fields \
         that expire takes Valkey 9. A stream that has groups or has lost entries takes Redis 7.0, whose format gives each \
         consumer an `inactive` time equal to its `idle` time. It gives only what `RESTORE` takes: 16 MiB, or [more on a large node](../limits.md#large-values).",
    ),
    data("restore", -4, &[Write, Grows], restore, "Makes a key from what `DUMP` returned.")
        .dangerous()
        .with_difference(
            "Takes the payloads of Redis up to 8.12 and Valkey up to 9.2. `IDLETIME` and `FREQ` have no effect.",
        ),
    data("restore-asking", -4, &[Write, Grows], restore, "What Redis's `MIGRATE` sends.").dangerous(),
];

/// This bounds the time to free the members of a value that is handled in one turn.
const MAX_UNSLICED_MEMBERS: usize = 100_000;
const TOO_MANY_MEMBERS: &str =
    "ERR in a script or a transaction, DUMP and RESTORE take at most 100,000 members";
/// About what it takes to look a member up among the others, besides comparing its bytes.
const LOOKUP_NS: usize = 300;

fn dump(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if let Some(source) = txn.keys.source_for_slices(&args[1], LOOKUP_NS)? {
        return dump_in_slices(txn, source);
    }
    let (source, mut cursor) = (txn.keys.source_for_retry(&args[1])?, Some(0));
    let value = collect(txn.meter, || {
        let Some(start) = cursor else { return Ok(None) };
        let Some(piece) = txn.keys.read_piece(&args[1], start)? else { return Ok(None) };
        cursor = piece.next_cursor;
        Ok(Some(piece.value))
    });
    if let (Err(CommandFailure::LimitExceeded(_)), Some(source)) = (&value, source) {
        return dump_in_slices(txn, source);
    }
    let payload = value?.as_ref().map(rdb::dump_for_client);
    if payload.as_ref().is_some_and(|payload| payload.len() > MAX_PAYLOAD_BYTES) {
        return exceed(PAYLOAD_TOO_LARGE);
    }
    txn.reply.optional_bulk(payload.as_deref());
    Ok(())
}

fn dump_in_slices(txn: &mut CommandTxn, source: Source) -> CommandResult {
    let (key, kind) = (&source.key.clone(), source.kind);
    let has_expiring_fields =
        kind == ValueKind::Hash && txn.keys.collection(key, kind)?.has_expiring_fields();
    let input = match kind {
        ValueKind::Stream => return txn.keys.go_on_in_slices(key, LongPlan::StreamPayload(source)),
        ValueKind::List => MemberInput::Ranks {
            ranks: Vec::from_iter(Some(0..source.length)),
            source,
            direction: Direction::Ascending,
        },
        _ => source.into_input(),
    };
    let shape = ReplyShape::Payload(PayloadWriter::new(kind, has_expiring_fields));
    txn.keys.go_on_in_slices(key, LongPlan::Members(input, MemberOutput::Reply(shape)))
}

fn restore(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (key, payload, expires_at_ms) = (&args[1], &args[3], check_restore(txn, args)?);
    let mut reader = open_payload(txn, key, payload)?;
    let (mut pieces, mut size) = (Vec::new(), ValueSize::default());
    while let Some(piece) = reader.next_piece()? {
        size.add(&piece, txn.meter)?;
        let kind = pieces.push_mut(piece).kind();
        let work_ns = size.members * STORE_MEMBER_NS + byte_work_ns(size.bytes);
        if kind != ValueKind::String && txn.meter.calls_for_slices(work_ns) {
            pieces.reverse();
            let pieces = PayloadPieces { read: pieces, reader: Some(reader.suspend()) };
            let expires_at_ms = expires_at_ms.map(i64::cast_unsigned);
            let target =
                StoreTarget { key: key.to_vec(), kind, expires_at_ms, answer: StoreAnswer::Ok };
            let plan = match kind.has_members() {
                true => {
                    LongPlan::Members(MemberInput::Payload(pieces), MemberOutput::Store(target))
                }
                false => LongPlan::Pieces(PieceInput::Payload(pieces), target),
            };
            return txn.keys.go_on_in_slices(key, plan);
        }
    }
    let value = join_distinct(pieces, txn.meter)?;
    txn.reply.ok();
    if let Some(at_ms) = expires_at_ms.filter(|&at_ms| at_ms < txn.now_ms()) {
        txn.keys.record_passed_deadline(at_ms);
        return txn.keys.remove(key).map(drop);
    }
    txn.keys.put_value(key, &value, expires_at_ms.map(i64::cast_unsigned))
}

fn open_payload<'a>(
    txn: &mut CommandTxn,
    key: &[u8],
    payload: &'a [u8],
) -> CommandResult<PayloadReader<'a>> {
    if payload.len() <= MAX_REQUEST_BYTES {
        txn.meter.charge(payload.len())?;
        PayloadCheck::default().advance(payload, payload.len())?;
    } else if !matches!(txn.keys.observers.long.finding, Some(Finding::SoundPayload)) {
        // A script can make a string that is longer than any request.
        return match txn.meter.calls_for_slices(payload.len()) {
            true => txn.keys.go_on_in_slices(key, LongPlan::Checksum),
            false => exceed(PAYLOAD_TOO_LARGE),
        };
    }
    Ok(txn.meter.limits().payload_reader(payload)?)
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

/// Joins the pieces of a value, which may have no member twice.
fn join_distinct(pieces: Vec<Value>, meter: &RequestMeter) -> CommandResult<Value> {
    let mut pieces = pieces.into_iter();
    let mut value = pieces.next().ok_or(BAD_PAYLOAD)?;
    pieces.for_each(|piece| value.append(piece));
    let mut seen = BTreeSet::new();
    for name in value.member_names() {
        meter.charge(LOOKUP_NS + name.len())?;
        if !seen.insert(name) {
            return fail(BAD_PAYLOAD);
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
        if self.bytes > MAX_PAYLOAD_BYTES {
            return exceed(PAYLOAD_TOO_LARGE);
        }
        if self.members > MAX_UNSLICED_MEMBERS {
            return exceed(TOO_MANY_MEMBERS);
        }
        meter.charge(piece.raw_bytes() + piece.member_count() * LOOKUP_NS)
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
