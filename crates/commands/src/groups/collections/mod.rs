//! Commands on hashes, sets and sorted sets. Only `keyspace` knows how a collection is stored.
//!
//! This file has what the three types share.

mod combinations;
mod field_expiry;
mod hashes;
mod multi_pop;
pub(super) mod ranges;
mod samples;
mod sets;
mod sorted_sets;

use keyspace::{Member, MemberUpdate, ValueKind};
use resp::{ReplyWriter, RequestArgs, RespVersion};

pub use self::multi_pop::MultiPop;
use self::samples::random_members;
use super::scan::{MAX_SCAN_BYTES, ScanOptions, parse_cursor};
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::long_plan::{
    LongPlan, MemberOutput, READ_MEMBER_NS, ReplyShape, Source, StoreAnswer, StoreTarget,
    byte_work_ns,
};
use crate::meter::RequestMeter;
use crate::request::{CommandSpec, CommandTxn};
use crate::score::{with_score_text, write_score};
use crate::scratch_bytes::ScratchBytes;
use crate::typed_keyspace::Collection;

pub const HASH_COMMANDS: &[&[CommandSpec]] = &[hashes::COMMANDS, field_expiry::COMMANDS];
pub const SET_COMMANDS: &[&[CommandSpec]] = &[sets::COMMANDS, combinations::SET_COMMANDS];
pub const SORTED_SET_COMMANDS: &[&[CommandSpec]] =
    &[sorted_sets::COMMANDS, ranges::COMMANDS, combinations::SORTED_SET_COMMANDS];

const SCAN_NOTE: &str =
    "`COUNT` is capped at 10,000. A packed collection is returned at once, as in Redis.";

/// What a reply says of each member.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MemberFormat {
    Name,
    /// In RESP3, this and the next are an array of two for each member.
    WithValue,
    WithScore,
}

impl MemberFormat {
    fn with_scores_if(has_scores: bool) -> Self {
        if has_scores { Self::WithScore } else { Self::Name }
    }

    /// Starts an array of `count` members.
    fn begin(self, reply: &mut ReplyWriter<'_>, count: usize) {
        let is_flat_pair = self != Self::Name && reply.protocol == RespVersion::Resp2;
        reply.array(if is_flat_pair { 2 * count } else { count });
    }

    fn write(
        self,
        reply: &mut ReplyWriter<'_>,
        member: Member,
        meter: &RequestMeter,
    ) -> CommandResult {
        if self != Self::Name && reply.protocol == RespVersion::Resp3 {
            reply.array(2);
        }
        reply.bulk(member.name);
        match self {
            Self::Name => {}
            Self::WithValue => reply.bulk(member.value),
            Self::WithScore => write_score(reply, Some(member.score), meter)?,
        }
        meter.check_reply(reply)?;
        meter.charge(member.name.len() + member.value.len())
    }
}

/// A member of a set or a sorted set, copied out of the lane so that the lane can be written.
struct OwnedMember {
    name: ScratchBytes,
    score: f64,
}

impl OwnedMember {
    /// The copy is charged with the most that any container adds to it.
    fn copy(member: Member<'_>, meter: &RequestMeter) -> CommandResult<Self> {
        meter.charge_memory(4 * size_of::<Self>() + member.name.len())?;
        Ok(Self { name: member.name.into(), score: member.score })
    }

    /// A visitor that adds a copy of each member to `members`.
    fn collector<'a>(
        members: &'a mut Vec<Self>,
        meter: &'a RequestMeter,
    ) -> impl FnMut(Member<'_>) -> CommandResult {
        |member| Self::copy(member, meter).map(|copy| members.push(copy))
    }

    fn borrowed(&self) -> Member<'_> {
        Member { name: &self.name, score: self.score, ..Member::default() }
    }
}

/// Makes `key` hold exactly `members`, whatever it held, and replies with their number.
fn store(
    txn: &mut CommandTxn,
    key: &[u8],
    kind: ValueKind,
    members: &[OwnedMember],
) -> CommandResult {
    txn.reply.count(members.len());
    txn.keys.remove(key)?;
    let items = members.iter().map(|member| (&*member.name, member.score));
    txn.keys.update_many(key, kind, items, |_, score| MemberUpdate::score(score))
}

/// Removes `members`, which have just been read from a collection that has `length` in all.
fn remove_read(
    txn: &mut CommandTxn,
    (key, kind): (&[u8], ValueKind),
    members: &[OwnedMember],
    length: usize,
) -> CommandResult {
    if members.len() == length {
        return txn.keys.remove(key).map(drop);
    }
    txn.keys.remove_members(key, kind, members.iter().map(|member| &*member.name)).map(drop)
}

/// About how long it takes to go over `count` of a collection's members, if each takes `member_ns` besides its bytes.
#[inline]
fn work_ns(collection: &Collection<'_>, count: usize, member_ns: usize) -> usize {
    let mean_bytes = collection.size_if_large().map_or(0, |(length, bytes)| bytes / length);
    count * (member_ns + byte_work_ns(mean_bytes))
}

/// The plan for a reply that has all of a collection's members, if they are too many for one turn.
#[inline]
fn plan_listing(
    collection: &Collection<'_>,
    (key, kind): (&[u8], ValueKind),
    shape: ReplyShape,
    meter: &RequestMeter,
) -> Option<LongPlan> {
    let (length, _) = collection.size_if_large()?;
    let plan = || {
        LongPlan::Members(Source::new(key, kind, length).into_input(), MemberOutput::Reply(shape))
    };
    meter.calls_for_slices(work_ns(collection, length, READ_MEMBER_NS)).then(plan)
}

/// Where a command that has no expiry to give stores its result.
fn store_in(key: &[u8], kind: ValueKind) -> MemberOutput {
    MemberOutput::Store(StoreTarget {
        key: key.to_vec(),
        kind,
        expires_at_ms: None,
        answer: StoreAnswer::Count,
    })
}

/// `HLEN`, `SCARD` and `ZCARD`.
fn count(txn: &mut CommandTxn, args: RequestArgs, kind: ValueKind) -> CommandResult {
    txn.reply.count(txn.keys.collection(&args[1], kind)?.len());
    Ok(())
}

/// `HDEL`, `SREM` and `ZREM`.
fn remove(txn: &mut CommandTxn, args: RequestArgs, kind: ValueKind) -> CommandResult {
    txn.reply.count(txn.keys.remove_members(&args[1], kind, args.skip(2).iter())?);
    Ok(())
}

/// `HEXISTS` and `SISMEMBER`.
fn contains(txn: &mut CommandTxn, args: RequestArgs, kind: ValueKind) -> CommandResult {
    txn.reply.integer(txn.keys.member(&args[1], kind, &args[2])?.is_some().into());
    Ok(())
}

/// Replies with an array of what `write` makes of each named member.
fn reply_for_each(
    txn: &mut CommandTxn,
    key: &[u8],
    kind: ValueKind,
    names: RequestArgs,
    write: impl Fn(&mut ReplyWriter<'_>, Option<Member<'_>>) -> CommandResult,
) -> CommandResult {
    txn.reply.array(names.len());
    txn.keys.collection(key, kind)?.get_many(names.iter(), |member| {
        write(&mut txn.reply, member)?;
        txn.meter.check_reply(&txn.reply)?;
        txn.meter.charge(member.map_or(0, |member| member.value.len()))
    })
}

/// `HSCAN`, `SSCAN` and `ZSCAN`.
fn scan(txn: &mut CommandTxn, args: RequestArgs, kind: ValueKind) -> CommandResult {
    let cursor = parse_cursor(&args[2])?;
    let damaged = txn.keys.read_damaged_piece(&args[1], kind, cursor)?;
    let collection = damaged.is_none().then(|| txn.keys.collection(&args[1], kind)).transpose()?;
    // Redis does not look at the options when the key is missing.
    let is_missing = collection.as_ref().is_some_and(|it| it.is_empty());
    let options = ScanOptions::parse(args.skip(if is_missing { args.len() } else { 3 }))?;
    if options.kind.is_some() {
        return fail(SYNTAX);
    }
    let (mut matching, mut count) = (Vec::new(), 0);
    let mut writer = ReplyWriter::new(&mut matching, txn.reply.protocol);
    let mut visit = |member: Member<'_>| {
        if options.pattern.matches(member.name, txn.meter)? {
            writer.bulk(member.name);
            match kind {
                ValueKind::Hash => writer.bulk(member.value),
                ValueKind::SortedSet => {
                    with_score_text(member.score, txn.meter, |it| writer.bulk(it))?
                }
                _ => {}
            }
            count += if kind == ValueKind::Set { 1 } else { 2 };
        }
        Ok(())
    };
    let next = if let Some(collection) = collection {
        // Redis shows a small collection whole, whatever the cursor.
        let cursor = if collection.is_packed() { 0 } else { cursor };
        collection.scan(cursor, options.count, MAX_SCAN_BYTES, visit)?
    } else {
        damaged.iter().flat_map(|piece| piece.value.members()).try_for_each(&mut visit)?;
        damaged.and_then(|piece| piece.next_cursor).unwrap_or(0)
    };
    txn.reply.array(2);
    txn.reply.bulk(itoa::Buffer::new().format(next));
    txn.reply.array(count);
    txn.reply.raw(&matching);
    Ok(())
}

/// An integer of at least `least`. Anything else gets `error`.
pub fn parse_at_least(word: &[u8], least: usize, error: &'static str) -> CommandResult<usize> {
    let number = resp::parse_integer(word).and_then(|number| usize::try_from(number).ok());
    Ok(number.filter(|number| *number >= least).ok_or(error)?)
}

/// The count of `SPOP`, `LPOP` or `ZPOPMIN`, if there is one.
pub fn parse_pop_count(args: RequestArgs) -> CommandResult<Option<usize>> {
    if args.len() > 3 {
        return fail(SYNTAX);
    }
    let parse = |count| parse_at_least(count, 0, "ERR value is out of range, must be positive");
    args.get(2).map(parse).transpose()
}

/// The number of keys of `SINTERCARD` or `ZMPOP`.
fn parse_key_count(args: RequestArgs) -> CommandResult<usize> {
    parse_at_least(&args[1], 1, "ERR numkeys should be greater than 0")
}
