//! `XCLAIM` and `XAUTOCLAIM`, by which a consumer takes over entries that are pending for others.

use std::collections::BTreeMap;

use keyspace::{Consumer, Delivery, Group, GroupChanges, PendingEntry, StreamId};
use resp::{ReplyWriter, RequestArgs};

use super::pending::PENDING_BATCH;
use super::{
    announce_consumer, first_of, named_group, parse_id, parse_start, prepend, seen_consumer,
    write_entry, write_id,
};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::CommandFlag::{Fast, Write};
use crate::request::{CommandSpec, CommandTxn, data};
use crate::typed_keyspace::Stream;

pub const COMMANDS: &[CommandSpec] = &[
    data(
        "xclaim",
        -6,
        &[Write, Fast],
        |txn, args| txn.with_overdraft(|txn| xclaim(txn, args)),
        "Gives pending entries to another consumer.",
    )
    .with_difference(RIGHTS_NOTE),
    data(
        "xautoclaim",
        -6,
        &[Write, Fast],
        |txn, args| txn.with_overdraft(|txn| xautoclaim(txn, args)),
        "Finds entries that have been pending for long, and claims them.",
    )
    .with_difference(RIGHTS_NOTE),
];

const RIGHTS_NOTE: &str = "It returns entries, so it needs the right to read its key too.";

/// `XAUTOCLAIM` looks at this many pending entries for each that it may claim.
const ATTEMPTS_PER_CLAIM: usize = 10;

#[derive(Default)]
struct ClaimOptions {
    min_idle_ms: u64,
    now_ms: u64,
    /// When a claimed entry counts as delivered.
    at_ms: u64,
    delivery_count: Option<u64>,
    is_forced: bool,
    only_ids: bool,
    last_id: StreamId,
}

/// What has become of one entry.
enum Claim {
    Taken(PendingEntry),
    Left,
    /// The entry had been deleted, so it is pending no longer.
    Dropped,
}

/// The claims of one request.
struct Claims<'a> {
    options: &'a ClaimOptions,
    consumer: Consumer,
    is_new_consumer: bool,
    changes: GroupChanges,
    taken: usize,
}

impl<'a> Claims<'a> {
    fn begin(
        stream: &mut Stream,
        group: &Group,
        name: &[u8],
        options: &'a ClaimOptions,
    ) -> CommandResult<Self> {
        let (consumer, is_new_consumer) = seen_consumer(stream, group, name, options.now_ms)?;
        Ok(Self { options, consumer, is_new_consumer, changes: GroupChanges::new(group), taken: 0 })
    }

    /// Claims one entry if it may be, and then writes it.
    fn claim(
        &mut self,
        stream: &Stream,
        id: StreamId,
        old: Option<PendingEntry>,
        reply: &mut ReplyWriter<'_>,
    ) -> CommandResult<Claim> {
        let options = self.options;
        stream.meter().charge_memory(GroupChanges::BYTES_PER_ENTRY)?;
        let Some(entry) = stream.get(id)? else {
            old.into_iter().for_each(|old| self.changes.acknowledge(old));
            return Ok(Claim::Dropped);
        };
        let is_idle = |old: PendingEntry| {
            options.now_ms.saturating_sub(old.delivery.at_ms) >= options.min_idle_ms
        };
        if !old.map_or(options.is_forced, is_idle) {
            return Ok(Claim::Left);
        }
        let count =
            old.map_or(1, |old| old.delivery.count).wrapping_add((!options.only_ids).into());
        let delivery =
            Delivery { at_ms: options.at_ms, count: options.delivery_count.unwrap_or(count) };
        if options.only_ids {
            write_id(reply, id)
        } else {
            write_entry(reply, stream, entry)?
        }
        self.consumer.times.active_ms = Some(options.now_ms);
        self.taken += 1;
        Ok(Claim::Taken(self.changes.deliver(id, old, &self.consumer, delivery)))
    }

    /// Returns whether the consumer is new.
    fn finish(mut self, stream: &mut Stream) -> CommandResult<bool> {
        self.changes.update_consumer(&self.consumer);
        stream.apply(self.changes).map(|()| self.is_new_consumer)
    }
}

fn parse_operand(word: &[u8], what: &str, command: &str) -> CommandResult<i64> {
    word.integer().or_else(|_| fail(format!("ERR Invalid {what} argument for {command}")))
}

impl ClaimOptions {
    fn new(min_idle: &[u8], command: &str, now_ms: u64) -> CommandResult<Self> {
        let min_idle_ms = parse_operand(min_idle, "min-idle-time", command)?.max(0).cast_unsigned();
        Ok(Self { min_idle_ms, now_ms, at_ms: now_ms, ..Self::default() })
    }

    fn parse_for_xclaim(&mut self, words: RequestArgs, is_replaying: bool) -> CommandResult {
        let (mut words, mut at_ms) = (words.iter(), -1);
        while let Some(word) = words.next() {
            let option = word.excerpt().to_uppercase();
            let mut operand = || {
                words
                    .next()
                    .ok_or_else(|| format!("ERR Unrecognized XCLAIM option '{}'", word.excerpt()))
            };
            let number = |word| parse_operand(word, &format!("{option} option"), "XCLAIM");
            match &*option {
                "FORCE" => self.is_forced = true,
                "JUSTID" => self.only_ids = true,
                "IDLE" => at_ms = self.now_ms.cast_signed().wrapping_sub(number(operand()?)?),
                "TIME" => at_ms = number(operand()?)?,
                "RETRYCOUNT" => self.delivery_count = number(operand()?)?.try_into().ok(),
                "LASTID" => self.last_id = parse_id(operand()?)?,
                _ => return fail(format!("ERR Unrecognized XCLAIM option '{}'", word.excerpt())),
            }
        }
        if let Ok(at_ms) = u64::try_from(at_ms) {
            // A master passes each delivery on as a claim, whose time is the only one that an import has.
            if is_replaying {
                self.now_ms = at_ms;
            }
            self.at_ms = at_ms.min(self.now_ms);
        }
        Ok(())
    }
}

fn xclaim(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (now_ms, is_replaying, start) = (txn.now_us / 1000, txn.is_replaying(), txn.reply.mark());
    let is_new = txn.keys.edit_stream(&args[1], |stream| {
        let mut group = named_group(stream, &args[1], &args[2], "")?;
        let mut options = ClaimOptions::new(&args[4], "XCLAIM", now_ms)?;
        let ids = Vec::from_iter(args.skip(5).iter().map_while(|word| parse_id(word).ok()));
        options.parse_for_xclaim(args.skip(5 + ids.len()), is_replaying)?;
        let mut claims = Claims::begin(stream, &group, &args[3], &options)?;
        if options.last_id > group.position.last_id {
            group.position.last_id = options.last_id;
            claims.changes.update_group(&group);
        }
        // An id may be named twice, and the stream does not show a claim until all are applied.
        let mut taken = BTreeMap::new();
        for id in ids {
            let old = taken.get(&id).copied().or(stream.pending(&group, id)?);
            if let Claim::Taken(pending) = claims.claim(stream, id, old, &mut txn.reply)? {
                taken.insert(id, pending);
            }
        }
        prepend(&mut txn.reply, start, |reply| reply.array(claims.taken));
        claims.finish(stream)
    })?;
    announce_consumer(txn, &args[1], is_new);
    Ok(())
}

fn xautoclaim(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let mut options = ClaimOptions::new(&args[4], "XAUTOCLAIM", txn.now_us / 1000)?;
    let (first_id, mut count, mut words) = (parse_start(&args[5])?, 100, args.skip(6).iter());
    while let Some(option) = words.next() {
        if option.is_keyword("justid") {
            options.only_ids = true;
            continue;
        }
        let word = words.next().filter(|_| option.is_keyword("count")).ok_or(SYNTAX)?;
        let given = resp::parse_integer(word).filter(|count| (1..=i64::MAX / 16).contains(count));
        count = given.ok_or("ERR COUNT must be > 0")? as usize;
    }
    let (start, reply) = (txn.reply.mark(), &mut txn.reply);
    let is_new = txn.keys.edit_stream(&args[1], |stream| {
        let group = named_group(stream, &args[1], &args[2], "")?;
        let mut claims = Claims::begin(stream, &group, &args[3], &options)?;
        let mut ranks = stream.pending_ranks(&group, None, first_id..=StreamId::MAX)?;
        let (mut attempts, mut dropped, mut next_id) = (0, Vec::new(), StreamId::MIN);
        'search: while !ranks.is_empty() {
            let batch = first_of(ranks.clone(), PENDING_BATCH);
            ranks.start = batch.end;
            for pending in stream.pending_at(&group, batch)? {
                if claims.taken + dropped.len() == count || attempts == count * ATTEMPTS_PER_CLAIM {
                    next_id = pending.id;
                    break 'search;
                }
                attempts += 1;
                if let Claim::Dropped = claims.claim(stream, pending.id, Some(pending), reply)? {
                    dropped.push(pending.id);
                }
            }
        }
        prepend(reply, start, |reply| {
            reply.array(3);
            write_id(reply, next_id);
            reply.array(claims.taken);
        });
        reply.array(dropped.len());
        dropped.into_iter().for_each(|id| write_id(reply, id));
        claims.finish(stream)
    })?;
    announce_consumer(txn, &args[1], is_new);
    Ok(())
}
