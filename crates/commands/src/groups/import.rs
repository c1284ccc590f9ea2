//! `STRIPEWELL IMPORT`: how the workers of a live import, and its operator, reach the lanes.
//!
//! ```text
//! STRIPEWELL IMPORT verb job revision shard slot ...
//! ```
//!
//! Each request is about one *part*: the slots that the lane of `slot` has in common with a shard of the source.
//! It runs only on an owner whose map has at least that revision of the job.
//!
//! A part's *mark* says how much of the source it has. It is an ordinary key, so it is in the same delta as the
//! writes that it covers. Its last eight bytes are a position, and the rest means nothing here. It expired
//! in 1970, so it exists only while the import holds expiry, and no client or backup ever shows it.

use std::ops::RangeInclusive;

use client_guard::RequestNote;
use cluster::{ClusterMap, HashSlot, ImportPhase, LaneId, SourceShard};
use keyspace::{ValueKind, ValuePiece};
use probes::{Rule, follows_rule};
use rdb::PayloadReader;
use resp::{ParseProgress, ReplyWriter, RequestArgs, RequestParser};

use super::collections::ranges::common_score;
use super::hyperloglog::CACHING_PFCOUNT;
use crate::acl::IMPORT_USER;
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, SYNTAX, exceed, fail};
use crate::observers::TxnObservers;
use crate::request::{CommandFlag, CommandHandler, CommandSpec, CommandTable};
use crate::request::{CommandTxn, RequestContext};
use crate::settings::MAX_REQUEST_BYTES;
use crate::slot::{slot_of, tag_of};

/// The word that begins a piece of a snapshot, in place of a command: `PIECE key expiry payload`.
pub const PIECE_WORD: &str = "PIECE";
/// The position of a mark once its part has been cleared.
pub const CLEARED_POSITION: u64 = u64::MAX;

const MARK_EXPIRY_MS: u64 = 1;
/// A request does no more than its first item once it has run for this long, which leaves that much again
/// for the commit and for the last item.
const BATCH_TIME_US: u64 = 8_000;
/// Nor does one that has read this much.
const BATCH_REPLY_BYTES: usize = 256 << 10;
/// A request reads one list or stream for this long, and until that takes one part in this many of the memory
/// that a request may have, with about so much for each member besides its bytes.
const SEQUENCE_TIME_US: u64 = 5_000;
const SEQUENCE_MEMORY_RATIO: usize = 16;
const SEQUENCE_MEMBER_BYTES: usize = 128;
const KEYS_PER_SCAN: usize = 512;
const COMMAND_LIMITS: resp::ParseLimits =
    resp::ParseLimits { bytes: MAX_REQUEST_BYTES as u32, words: u32::MAX };

const WRONG_REVISION: &str = "TRYAGAIN this node's map does not have that revision of the import";
const WRONG_PHASE: &str = "TRYAGAIN the import is in another phase";

/// The part that a request is about.
struct Part {
    /// Its first slot.
    slot: HashSlot,
    lane: LaneId,
    lane_slots: RangeInclusive<u16>,
    shard: SourceShard,
    phase: ImportPhase,
    mark_key: Vec<u8>,
}

impl Part {
    fn of(map: &ClusterMap, args: RequestArgs) -> CommandResult<Self> {
        let (id, revision) = (number(&args[3])?, number(&args[4])?);
        let job =
            map.settings.import.as_ref().filter(|job| job.id == id && job.revision >= revision);
        let job = job.ok_or(WRONG_REVISION)?;
        let shard = job.source.shards.get(number(&args[5])? as usize).ok_or(SYNTAX)?;
        let slot = u16::try_from(number(&args[6])?).ok().map(HashSlot);
        let slot = slot.filter(|&slot| shard.contains(slot)).ok_or(SYNTAX)?;
        let range = map.slots[map.slots.partition_point(|range| range.last < slot)];
        Ok(Self {
            slot,
            lane: range.lane,
            lane_slots: range.first.0..=range.last.0,
            // Only these servers' slots matter here.
            shard: SourceShard::new(shard.slots.clone(), Vec::new()),
            phase: job.phase,
            mark_key: format!("{{{}}}\0stripewell import", tag_of(slot)).into_bytes(),
        })
    }

    fn contains(&self, slot: HashSlot) -> bool {
        self.lane_slots.contains(&slot.0) && self.shard.contains(slot)
    }

    /// The slot in which to read `key`, so that the request waits in line for no other.
    fn slot_for(&self, key: &[u8]) -> HashSlot {
        let slot = Some(slot_of(key)).filter(|_| follows_rule(Rule::GateEveryKey));
        slot.filter(|&slot| self.contains(slot)).unwrap_or(self.slot)
    }

    /// The mark, or nothing. Once the lanes are open, this removes it.
    fn mark(&self, txn: &mut CommandTxn) -> CommandResult<Vec<u8>> {
        Ok(txn.keys.string(&self.mark_key)?.unwrap_or_default().to_vec())
    }

    fn set_mark(&self, txn: &mut CommandTxn, header: &[u8], position: u64) -> CommandResult {
        let mark = [header, &position.to_le_bytes()].concat();
        txn.keys.put_string(&self.mark_key, &mark, Some(MARK_EXPIRY_MS))?;
        txn.reply.bulk(mark);
        Ok(())
    }

    /// The next cursor, and the part's keys at this one.
    fn scan(&self, txn: &mut CommandTxn, cursor: u64) -> CommandResult<(u32, Vec<Vec<u8>>)> {
        let mut keys = Vec::new();
        let next = txn.keys.scan(cursor as u32, KEYS_PER_SCAN, &mut |key| {
            if self.contains(slot_of(key)) && key != self.mark_key {
                keys.push(key.to_vec());
            }
        })?;
        Ok((next, keys))
    }

    /// The generation of the lane. A transaction redirects or holds the request unless the lane serves here, and
    /// also shows that it still has its lease. It counts as a read, so routine polls do without.
    fn generation(&self, context: &mut RequestContext, needs_lease: bool) -> CommandResult<u64> {
        if needs_lease || context.host.lane_generation(self.lane).is_none() {
            context.transact(Some(self.slot), |_| Ok(()))?;
        }
        Ok(context.host.lane_generation(self.lane).ok_or("TRYAGAIN the lane has just left")?)
    }
}

pub fn import(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    if context.session().user_name() != IMPORT_USER {
        return fail("NOPERM only Stripewell's own processes may send this");
    }
    context.await_map()?;
    let map = context.host.map().ok_or(NOT_FORMED)?;
    let part = &Part::of(map, args)?;
    // A sender with an old map must not take an emptied lane to the source.
    let keeps_both_sides =
        map.settings.import.as_ref().is_some_and(|it| it.switch.keeps_both_sides);
    context.host.note(RequestNote::Import);
    // Each answer must cover the writes that have run, even those that are not saved yet.
    context.host.forbid_look_back();
    context.meter.start_clock();
    let (slot, phase, words) = (Some(part.slot), part.phase, args.skip(7));
    match (&*args[2].to_ascii_lowercase(), words.len()) {
        (b"inspect", 0) => inspect(context, part),
        (b"clear", 2) if phase == ImportPhase::Following => {
            context.transact(slot, |txn| clear(txn, part, &words[0], &words[1]))
        }
        (b"apply", count @ 4..) if count % 2 == 0 && phase.holds_expiry() => {
            context.transact(slot, |txn| apply(txn, part, words))
        }
        _ if phase == ImportPhase::Checking || keeps_both_sides => fail(WRONG_PHASE),
        (b"keys", 1) => context.transact(slot, |txn| list_keys(txn, part, &words[0])),
        (b"read", count @ 2..) if count % 2 == 0 => {
            context.transact(Some(part.slot_for(&words[0])), |txn| read(txn, words))
        }
        (b"hold", 3) => read_under_lock(context, part, &words[0], number(&words[1])?, &words[2]),
        (b"relist", 1) => relist(context, part, &words[0]),
        (b"track", 1 | 2) => track(context, part, &words[0], words.get(1)),
        (b"changes", 2) if phase.sends_back() => changes(context, part, &words[0], &words[1]),
        _ => fail(WRONG_PHASE),
    }
}

/// Replies with the mark, the number of keys in the whole lane, and the basis and the length of the part's log.
fn inspect(context: &mut RequestContext, part: &Part) -> CommandResult {
    context.transact(Some(part.slot), |txn| {
        let mark = part.mark(txn)?;
        let keys = txn.keys.key_count()?;
        txn.reply.array(4);
        txn.reply.bulk(mark);
        txn.reply.count(keys as usize);
        Ok(())
    })?;
    let generation = context.host.lane_generation(part.lane);
    let log = generation.and_then(|it| context.shared.observers.changes.get(part.slot, it));
    context.reply.bulk(log.as_ref().map_or(&[][..], |log| &log.basis));
    context.reply.count(log.map_or(0, |log| log.len()));
    Ok(())
}

/// Deletes some of the part's keys if its mark is the `expected` one, and replies with the mark that it then has.
fn clear(txn: &mut CommandTxn, part: &Part, expected: &[u8], header: &[u8]) -> CommandResult {
    let mark = part.mark(txn)?;
    if mark != expected {
        txn.reply.bulk(mark);
        return Ok(());
    }
    let cursor = mark.strip_prefix(header).and_then(|rest| rest.try_into().ok());
    let (next, keys) = part.scan(txn, cursor.map_or(0, u64::from_le_bytes))?;
    for key in &keys {
        txn.keys.remove(key)?;
    }
    part.set_mark(txn, header, if next == 0 { CLEARED_POSITION } else { next.into() })
}

/// `APPLY expected header position commands...` runs as many entries as there is time for, if the mark is the
/// expected one. It replies with the mark that the part then has.
fn apply(txn: &mut CommandTxn, part: &Part, words: RequestArgs) -> CommandResult {
    let mark = part.mark(txn)?;
    // The batch may have been applied already, by a request whose reply was lost. [import-checks-mark]
    if mark != words[0] && follows_rule(Rule::ImportChecksMark) {
        txn.reply.bulk(mark);
        return Ok(());
    }
    let now_us = txn.now_us;
    let (mut parser, mut reached) = (RequestParser::default(), 0);
    for (position, mut commands) in words.skip(2).pairs() {
        while !commands.is_empty() {
            let parsed = parser.parse(commands, &mut ParseProgress::default(), COMMAND_LIMITS);
            let Some(request) = parsed.ok().flatten().filter(|it| !it.args.is_empty()) else {
                return exceed(SYNTAX);
            };
            // A command deletes a key rather than give it an expiry that has passed, so it is told no time. But a
            // new consumer of a stream is last seen now, and the source's stream does not say when that was.
            let needs_time = request.args[0].eq_ignore_ascii_case(b"xgroup");
            txn.now_us = if needs_time { now_us } else { 0 };
            apply_command(txn, part, request.args)?;
            commands = &commands[request.length..];
        }
        reached = number(position).or_else(|_| exceed(SYNTAX))?;
        if txn.meter.elapsed_us() > BATCH_TIME_US {
            break;
        }
    }
    part.set_mark(txn, &words[1], reached)
}

/// The source passes on only the commands that have succeeded. So an error shows that the two differ. It
/// rolls the whole batch back, and the worker then copies the command's keys.
fn apply_command(txn: &mut CommandTxn, part: &Part, args: RequestArgs) -> CommandResult {
    let start = txn.reply.mark();
    let outcome = if args.len() == 4 && args[0] == *PIECE_WORD.as_bytes() {
        add_piece(txn, args)
    } else {
        resolve_write(txn.table, args).and_then(|(command, slot)| match part.contains(slot) {
            true => check_specified(txn, command, args).and_then(|()| txn.run(command, args)),
            false => fail("ERR its key belongs elsewhere"),
        })
    };
    txn.reply.rewind(start);
    match outcome {
        Err(CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error)) => {
            exceed(format!("ERR {}", describe_failure(args, &error)))
        }
        outcome => outcome,
    }
}

/// Fails if Redis leaves the command's result open, so that the source may have got another.
fn check_specified(
    txn: &mut CommandTxn,
    command: &CommandSpec,
    args: RequestArgs,
) -> CommandResult {
    let set = match command.name {
        "zremrangebylex" => &args[1],
        "zrangestore" if args.skip(5).iter().any(|word| word.is_keyword("bylex")) => &args[2],
        _ => return Ok(()),
    };
    match common_score(&txn.keys.collection(set, ValueKind::SortedSet)?)? {
        Some(_) => Ok(()),
        None => fail("ERR it takes a range of names from members with different scores"),
    }
}

fn add_piece(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let piece = PayloadReader::new(&args[3], MAX_REQUEST_BYTES).and_then(PayloadReader::into_value);
    let piece = piece.ok().flatten().ok_or("ERR Bad data format")?;
    if let Some(limit) = piece.exceeded_limit(&args[1]) {
        return fail(format!("ERR Stripewell cannot hold keys {limit}"));
    }
    txn.keys.add_piece(&args[1], &piece, Some(number(&args[2])?).filter(|&at_ms| at_ms > 0))
}

fn list_keys(txn: &mut CommandTxn, part: &Part, cursor: &[u8]) -> CommandResult {
    let (next, keys) = part.scan(txn, number(cursor)?)?;
    txn.reply.array(2);
    txn.reply.integer(next.into());
    txn.reply.bulks(&keys);
    Ok(())
}

/// `READ key cursor...` replies for as many keys as there is time for. A key that exists gives its expiry, the
/// next cursor and a piece of its value.
fn read(txn: &mut CommandTxn, words: RequestArgs) -> CommandResult {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    for (key, cursor) in words.pairs() {
        // The request waits only for its first key's slot, and is asked for the other keys again.
        let slot = slot_of(key);
        if !pieces.is_empty() && Some(slot) != txn.slot && txn.keys.is_slot_held(slot) {
            break;
        }
        // The source may have keys that no lane could hold.
        let piece = match key.len() {
            ..=keyspace::MAX_KEY_BYTES => read_piece(txn, key, number(cursor)?)?,
            _ => None,
        };
        let piece = piece.map(EncodedPiece::new);
        bytes += piece.as_ref().map_or(0, |piece| piece.payload.len());
        pieces.push(piece);
        if bytes > BATCH_REPLY_BYTES || txn.meter.elapsed_us() > BATCH_TIME_US {
            break;
        }
    }
    txn.reply.array(pieces.len());
    pieces.into_iter().for_each(|piece| write_piece(&mut txn.reply, piece));
    Ok(())
}

/// `HOLD key cursor token` reads a string, a list or a stream that is too long for one `READ`. Its pieces are found
/// by rank, so a pop between two of them would hide an element that stays. Writes to the key therefore wait from
/// the first piece until the last, or until the reader has gone or stalled.
///
/// The reply is a token for the next request, and what `READ` would give. It is null if the key may have changed
/// since the first piece.
fn read_under_lock(
    context: &mut RequestContext,
    part: &Part,
    key: &[u8],
    cursor: u64,
    token: &[u8],
) -> CommandResult {
    // A lock does not keep a lane from leaving, or from losing its unsaved writes.
    let own_token = format!("{}:{}", context.host.id().0, part.generation(context, false)?);
    let (client, now) = (context.client, context.host.now());
    let TxnObservers { long, watches, .. } = &mut context.shared.observers;
    if cursor == 0 {
        long.locks.release(client, watches);
        long.release_stalled(watches, now);
        if !long.locks.acquire(client, [key].into_iter(), watches, now) {
            // The request then waits in line, as a write would.
            return Err(CommandFailure::Yield);
        }
    } else if token != own_token.as_bytes() || !long.locks.renew(client, now) {
        long.locks.release(client, watches);
        context.reply.null();
        return Ok(());
    }
    let mut has_more = false;
    let outcome = context.transact(Some(part.slot_for(key)), |txn| {
        let piece = read_piece(txn, key, cursor)?.map(EncodedPiece::new);
        has_more = piece.as_ref().is_some_and(|piece| piece.next_cursor != 0);
        txn.reply.array(2);
        txn.reply.bulk(&own_token);
        write_piece(&mut txn.reply, piece);
        Ok(())
    });
    let goes_on = match &outcome {
        Ok(()) => has_more,
        Err(failure) => matches!(failure, CommandFailure::Wait | CommandFailure::Yield),
    };
    if !goes_on {
        let TxnObservers { long, watches, .. } = &mut context.shared.observers;
        long.locks.release(client, watches);
    }
    outcome
}

/// `RELIST key` puts a key in the part's log as a write would, for a sender that means to send it later.
fn relist(context: &mut RequestContext, part: &Part, key: &[u8]) -> CommandResult {
    part.generation(context, true)?;
    context.shared.observers.changes.record_write(key);
    context.reply.ok();
    Ok(())
}

/// Zero stands for no expiry, and for no further piece.
struct EncodedPiece {
    expires_at_ms: u64,
    next_cursor: u64,
    payload: Vec<u8>,
}

impl EncodedPiece {
    fn new(piece: ValuePiece) -> Self {
        Self {
            expires_at_ms: piece.expires_at_ms.unwrap_or(0),
            next_cursor: piece.next_cursor.unwrap_or(0),
            payload: rdb::dump(&piece.value),
        }
    }
}

fn write_piece(reply: &mut ReplyWriter<'_>, piece: Option<EncodedPiece>) {
    let Some(piece) = piece else { return reply.null() };
    reply.array(3);
    reply.integer(piece.expires_at_ms.cast_signed());
    reply.integer(piece.next_cursor.cast_signed());
    reply.bulk(piece.payload);
}

/// As many pieces of a list or a stream as a request has time for are read as one, so that few need a lock.
fn read_piece(txn: &mut CommandTxn, key: &[u8], cursor: u64) -> CommandResult<Option<ValuePiece>> {
    let Some(mut piece) = txn.keys.read_short_piece(key, cursor)? else { return Ok(None) };
    let (mut bytes, ends_us) = (0, txn.meter.elapsed_us() + SEQUENCE_TIME_US);
    while let Some(cursor) = piece.next_cursor.filter(|_| piece.value.is_sequence())
        && bytes < txn.meter.max_bytes() / SEQUENCE_MEMORY_RATIO
        && txn.meter.elapsed_us() < ends_us
    {
        let next = txn.keys.read_piece(key, cursor)?.expect("the key has just been read");
        bytes += next.value.raw_bytes() + next.value.member_count() * SEQUENCE_MEMBER_BYTES;
        piece.value.append(next.value);
        piece.next_cursor = next.next_cursor;
    }
    Ok(Some(piece))
}

/// `TRACK basis` begins an empty log. `TRACK basis former` renames the basis of the log that has the former one.
fn track(
    context: &mut RequestContext,
    part: &Part,
    basis: &[u8],
    former: Option<&[u8]>,
) -> CommandResult {
    let generation = part.generation(context, true)?;
    let changes = &mut context.shared.observers.changes;
    match (former, changes.get(part.slot, generation)) {
        (Some(former), Some(log)) if log.basis == former => log.basis = basis.to_vec(),
        (Some(_), _) => {}
        (None, _) => {
            let slots = part.lane_slots.clone().map(HashSlot).filter(|&slot| part.contains(slot));
            changes.begin(&Vec::from_iter(slots), basis, generation, context.random_seed);
        }
    }
    context.reply.ok();
    Ok(())
}

/// Replies with a batch's number, how many keys the log lists, and the batch's keys. If the part has no log with
/// this `basis`, the reply is null.
fn changes(
    context: &mut RequestContext,
    part: &Part,
    basis: &[u8],
    confirmed: &[u8],
) -> CommandResult {
    let confirmed = number(confirmed)?;
    // A sender takes its first answer for proof that the way back is still on, which a replaced owner cannot give.
    let generation = part.generation(context, confirmed == 0)?;
    let changes = &mut context.shared.observers.changes;
    if changes.get(part.slot, generation).is_none_or(|log| log.basis != basis) {
        context.reply.null();
        return Ok(());
    }
    let (batch_number, keys) = changes.batch(part.slot, confirmed);
    context.reply.array(3);
    context.reply.integer(batch_number.cast_signed());
    context.reply.bulks(keys);
    context.reply.count(changes.get(part.slot, generation).map_or(0, |log| log.len()));
    Ok(())
}

/// The command that `args` name and the slot of its keys, if it is a write that can run in a batch.
fn resolve_write(
    table: &CommandTable,
    args: RequestArgs,
) -> CommandResult<(&'static CommandSpec, HashSlot)> {
    let command = match table.resolve(args)? {
        command if command.name == CACHING_PFCOUNT.name => &CACHING_PFCOUNT,
        command => command,
    };
    let is_write =
        command.has_flag(CommandFlag::Write) && matches!(command.handler, CommandHandler::Data(_));
    match command.slot(args)? {
        Some(slot) if is_write => Ok((command, slot)),
        _ => fail("ERR it is no write to a key"),
    }
}

/// The slot that a command of the source's stream writes to, or else why an import cannot apply it.
pub fn slot_of_write(args: RequestArgs) -> Result<HashSlot, String> {
    match resolve_write(&super::COMMAND_TABLE, args) {
        Ok((_, slot)) => Ok(slot),
        Err(CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error)) => {
            Err(describe_failure(args, &error))
        }
        Err(_) => unreachable!("finding a command runs nothing"),
    }
}

/// Each key of a command that has passed [`slot_of_write`], and whether the command may change it.
pub fn keys_of_write(args: RequestArgs<'_>) -> impl Iterator<Item = (&[u8], bool)> {
    let command = super::COMMAND_TABLE.resolve(args).ok();
    command.into_iter().flat_map(move |command| {
        let is_written = |index| command.destination.is_none_or(|it| usize::from(it) == index);
        command.keys_in(args).enumerate().map(move |(index, key)| (key, is_written(index)))
    })
}

/// Whether Stripewell has a command of this name.
pub fn has_command(name: &[u8]) -> bool {
    super::COMMAND_TABLE.find_by_full_name(name).is_some()
}

/// This goes to logs and to `status`, so it leaves out the values that an error may quote.
fn describe_failure(args: RequestArgs, error: &str) -> String {
    let error = error.trim_start_matches("ERR ");
    let error = error.split_once(", with args").map_or(error, |(start, _)| start);
    let key = args.get(1).map(|key| format!(" on {}", status::format::key(key)));
    format!("cannot apply {}{}: {error}", args[0].excerpt().to_uppercase(), key.unwrap_or_default())
}

fn number(word: &[u8]) -> CommandResult<u64> {
    word.integer().map(i64::cast_unsigned)
}
