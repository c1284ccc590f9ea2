//! `XREAD` and `XREADGROUP`.

use std::ops::Range;
use std::time::Duration;

use keyspace::{Consumer, Delivery, Direction, Group, GroupChanges, StreamId, TxnAbort};
use resp::{ReplyWriter, RequestArgs, RespVersion};

use super::lag::StreamOutline;
use super::{
    announce_consumer, begin_stream, first_of, named_group, parse_count, parse_id, prepend,
    reply_work_ns, seen_consumer, write_entries_if_short, write_entry, write_id,
};
use crate::arg::ArgExt;
use crate::blocked::{Awaited, WaitRequest};
use crate::category::Category::Blocking;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, fail};
use crate::groups::blocking::{BLOCKING_NOTE, parse_milliseconds};
use crate::long_plan::{EntryRanges, LongPlan, Source};
use crate::request::CommandFlag::{Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};
use crate::typed_keyspace::{ReadOnly, Stream, TypedKeyspace};

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("xread", -4, &[Read], xread, "Returns the entries after an id in each stream, or waits for some.")
        .keys(KeySpec::Streams).category(Blocking).with_difference(BLOCKING_NOTE),
    data("xreadgroup", -7, &[Write], xreadgroup, "Gives a group's next entries to one of its consumers, or waits for some.")
        .keys(KeySpec::Streams).category(Blocking)
        .with_difference("With no `COUNT`, or one of over 10,000, it returns at most 5,000 entries of a stream. In a full cluster it may return fewer than `COUNT`. Like every change to a group, it breaks a `WATCH` of the stream and invalidates cached reads of it."),
];

/// One request has no time to make more entries pending.
const MAX_GROUP_READ_ENTRIES: usize = 10_000;
/// A consumer that asks for more, or for all, gets a number that leaves time to spare. Once it had fallen far
/// behind, it would otherwise be refused at every try.
const UNCOUNTED_GROUP_READ_ENTRIES: usize = 5_000;

const NO_GROUP_CONTEXT: &str = " in XREADGROUP with GROUP option";

struct ReadRequest<'a> {
    count: usize,
    /// The timeout of `BLOCK`, if that was given.
    block: Option<Option<Duration>>,
    /// The names of the group and of the consumer.
    reader: Option<(&'a [u8], &'a [u8])>,
    needs_ack: bool,
    keys: RequestArgs<'a>,
    ids: RequestArgs<'a>,
}

impl<'a> ReadRequest<'a> {
    fn parse(txn: &CommandTxn, args: RequestArgs<'a>, is_for_group: bool) -> CommandResult<Self> {
        let (mut count, mut block, mut reader, mut needs_ack) = (0, None, None, true);
        let mut words = args.skip(1);
        let only_for_groups = |option| match is_for_group {
            true => Ok(()),
            false => fail(format!(
                "ERR The {option} option is only supported by XREADGROUP. You called XREAD instead."
            )),
        };
        while words.len() < 2 || !words[0].is_keyword("streams") {
            let is = |keyword, operands| words.len() > operands && words[0].is_keyword(keyword);
            let taken = if is("count", 1) {
                count = parse_count(&words[1])?;
                2
            } else if is("block", 1) {
                block = Some(parse_milliseconds(txn, &words[1])?);
                2
            } else if is("group", 2) {
                only_for_groups("GROUP")?;
                reader = words.get(1).zip(words.get(2));
                3
            } else if is("noack", 0) {
                only_for_groups("NOACK")?;
                needs_ack = false;
                1
            } else {
                return fail(SYNTAX);
            };
            words = words.skip(taken);
        }
        if words.len().is_multiple_of(2) {
            let (name, newest) = if is_for_group { ("xreadgroup", '>') } else { ("xread", '$') };
            return fail(format!(
                "ERR Unbalanced '{name}' list of streams: for each stream key an ID or '{newest}' must be specified."
            ));
        }
        let (keys, ids) = (words.slice(1..1 + words.len() / 2), words.skip(1 + words.len() / 2));
        Ok(Self {
            count: if count == 0 { usize::MAX } else { count },
            block,
            reader,
            needs_ack,
            keys,
            ids,
        })
    }

    /// Completes the reply that began at `start`, or has the client wait if no stream has given anything.
    fn finish(
        &self,
        txn: &mut CommandTxn,
        (start, served): (usize, usize),
        awaited: Awaited,
        after_ids: Vec<StreamId>,
    ) {
        if served > 0 {
            return prepend(&mut txn.reply, start, |reply| match reply.protocol {
                RespVersion::Resp2 => reply.array(served),
                RespVersion::Resp3 => reply.map(served),
            });
        }
        txn.reply.null_array();
        if let Some(timeout) = self.block {
            txn.ask_to_wait(WaitRequest { awaited, keys: self.keys.len(), timeout, after_ids });
        }
    }
}

fn xread(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let request = ReadRequest::parse(txn, args, false)?;
    let attempt = txn.keys.observers.blocked.attempt.as_ref();
    let mut after_ids = attempt.map(|attempt| attempt.after_ids.clone()).unwrap_or_default();
    for (key, word) in request.keys.iter().zip(request.ids.iter()).skip(after_ids.len()) {
        let stream = txn.keys.stream(key)?;
        after_ids.push(match word {
            b"$" => stream.state().last_id,
            b"+" => stream.last_entry()?.and_then(|last| last.id.previous()).unwrap_or_default(),
            b">" => {
                return fail("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.");
            }
            _ => parse_id(word)?,
        });
    }
    let (start, mut served, mut work_ns) = (txn.reply.mark(), 0, 0);
    for (key, &id) in request.keys.iter().zip(&after_ids) {
        let Some((stream, ranks)) = entries_after(&mut txn.keys, key, id, request.count)? else {
            continue;
        };
        work_ns += reply_work_ns(&stream, &ranks)?;
        begin_stream(&mut txn.reply, key);
        if txn.meter.calls_for_slices(work_ns)
            || !write_entries_if_short(
                (&mut txn.reply, start),
                &stream,
                ranks,
                Direction::Ascending,
            )?
        {
            return read_in_slices(txn, &request, &after_ids);
        }
        served += 1;
    }
    request.finish(txn, (start, served), Awaited::Entries, after_ids);
    Ok(())
}

/// The stream in `key` and the ranks of its first `count` entries after `id`, if it has any.
fn entries_after<'a, 'm>(
    keys: &'a mut TypedKeyspace<'_, 'm>,
    key: &'a [u8],
    id: StreamId,
    count: usize,
) -> CommandResult<Option<(ReadOnly<Stream<'a, 'm>>, Range<usize>)>> {
    let stream = match keys.stream(key) {
        // The key has been given another type during the wait, which does not end it.
        Err(CommandFailure::Reply(_)) => return Ok(None),
        stream => stream?,
    };
    let ranks = first_of(stream.rank_after(id)?..stream.len(), count);
    Ok((!ranks.is_empty()).then_some((stream, ranks)))
}

#[cold]
fn read_in_slices(
    txn: &mut CommandTxn,
    request: &ReadRequest,
    after_ids: &[StreamId],
) -> CommandResult {
    let mut plan = EntryRanges {
        sources: Vec::new(),
        ranks: Vec::new(),
        direction: Direction::Ascending,
        names_keys: true,
    };
    for (key, &id) in request.keys.iter().zip(after_ids) {
        if let Some((stream, ranks)) = entries_after(&mut txn.keys, key, id, request.count)? {
            plan.sources.push(Source::new(key, keyspace::ValueKind::Stream, stream.len()));
            plan.ranks.push(ranks);
        }
    }
    txn.keys.go_on_in_slices(&request.keys[0], LongPlan::Entries(plan))
}

/// The id after which a consumer wants its own pending entries again, or `None` if it wants new ones.
fn parse_history_id(word: &[u8]) -> CommandResult<Option<StreamId>> {
    match word {
        b">" => Ok(None),
        &[sign @ (b'$' | b'+')] => fail(format!(
            "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of \
             this consumer by specifying a proper ID, or use the > ID to get new messages. The {0} ID \
             would just return an empty result set.",
            char::from(sign)
        )),
        _ => parse_id(word).map(Some),
    }
}

fn xreadgroup(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let mut request = ReadRequest::parse(txn, args, true)?;
    if request.count > MAX_GROUP_READ_ENTRIES {
        request.count = UNCOUNTED_GROUP_READ_ENTRIES;
    }
    let attempt = txn.keys.observers.blocked.attempt.as_ref();
    request.count = attempt.and_then(|it| it.most_entries).unwrap_or(request.count);
    let outcome = txn.with_overdraft(|txn| read_for_group(txn, &request));
    // Workers delete only what they have read. So in a full lane they get as many entries as it has room for.
    if let Err(CommandFailure::Abort(TxnAbort::Full)) = outcome
        && let Some(attempt) = &mut txn.keys.observers.blocked.attempt
    {
        attempt.fewer_entries = (request.count > 1).then(|| request.count.div_ceil(4));
    }
    outcome
}

fn read_for_group(txn: &mut CommandTxn, request: &ReadRequest) -> CommandResult {
    let (group_name, consumer_name) =
        request.reader.ok_or("ERR Missing GROUP option for XREADGROUP")?;
    let mut history_ids = Vec::new();
    for (key, word) in request.keys.iter().zip(request.ids.iter()) {
        named_group(&*txn.keys.stream(key)?, key, group_name, NO_GROUP_CONTEXT)?;
        history_ids.push(parse_history_id(word)?);
    }
    let awaited = Awaited::GroupEntries(txn.keys.observers.watches.hash_of(group_name));
    let may_wait = request.block.is_some() && history_ids.iter().all(Option::is_none);
    if may_wait && txn.must_let_others_go_first(request.keys, awaited) {
        history_ids.clear();
    }
    let (start, mut served) = (txn.reply.mark(), 0);
    let (now_ms, has_waited) = (txn.now_us / 1000, txn.has_waited());
    for (key, history_id) in request.keys.iter().zip(history_ids) {
        let is_new = txn.keys.edit_stream(key, |stream| {
            let group = named_group(stream, key, group_name, NO_GROUP_CONTEXT)?;
            let (consumer, is_new) = seen_consumer(stream, &group, consumer_name, now_ms)?;
            let changes = GroupChanges::new(&group);
            let mut read = GroupRead { request, key, group, consumer, changes, now_ms };
            let is_served = match history_id {
                Some(id) => read.give_again(stream, id, &mut txn.reply).map(|()| true)?,
                None => read.give_new(stream, &mut txn.reply)?,
            };
            served += usize::from(is_served);
            // A waiter that wrote each time that it found nothing would call the others, and they it.
            if is_served || !has_waited {
                read.changes.update_consumer(&read.consumer);
                stream.apply(read.changes)?;
            }
            Ok(is_new)
        })?;
        announce_consumer(txn, key, is_new);
    }
    request.finish(txn, (start, served), awaited, Vec::new());
    Ok(())
}

/// One consumer's read of one stream.
struct GroupRead<'a> {
    request: &'a ReadRequest<'a>,
    key: &'a [u8],
    group: Group,
    consumer: Consumer,
    changes: GroupChanges,
    now_ms: u64,
}

impl GroupRead<'_> {
    /// Returns whether the group had any entries left.
    fn give_new(&mut self, stream: &Stream, reply: &mut ReplyWriter<'_>) -> CommandResult<bool> {
        let Self { request, group, consumer, changes, .. } = self;
        let ranks =
            first_of(stream.rank_after(group.position.last_id)?..stream.len(), request.count);
        if ranks.is_empty() {
            return Ok(false);
        }
        // A later entry is pending only if the group has been set back, or the entry was claimed by force.
        let later_ids = group.position.last_id.next().unwrap_or(StreamId::MAX)..=StreamId::MAX;
        let may_be_pending =
            ranks.len() <= 2 || !stream.pending_ranks(group, None, later_ids)?.is_empty();
        let (outline, delivery) =
            (StreamOutline::of(stream)?, Delivery { at_ms: self.now_ms, count: 1 });
        begin_stream(reply, self.key);
        reply.array(ranks.len());
        stream.for_each(ranks, Direction::Ascending, |entry| {
            group.position = outline.advanced(group.position, entry.id);
            if request.needs_ack {
                let old = if may_be_pending { stream.pending(group, entry.id)? } else { None };
                stream.meter().charge_memory(GroupChanges::BYTES_PER_ENTRY)?;
                changes.deliver(entry.id, old, consumer, delivery);
                consumer.times.active_ms = Some(delivery.at_ms);
            }
            write_entry(reply, stream, entry)
        })?;
        changes.update_group(group);
        Ok(true)
    }

    fn give_again(
        &mut self,
        stream: &Stream,
        after_id: StreamId,
        reply: &mut ReplyWriter<'_>,
    ) -> CommandResult {
        let ranks = match after_id.next() {
            Some(first) => {
                stream.pending_ranks(&self.group, Some(&self.consumer), first..=StreamId::MAX)?
            }
            None => 0..0,
        };
        let all_pending = stream.pending_at(&self.group, first_of(ranks, self.request.count))?;
        begin_stream(reply, self.key);
        reply.array(all_pending.len());
        for pending in all_pending {
            let Some(entry) = stream.get(pending.id)? else {
                reply.array(2);
                write_id(reply, pending.id);
                reply.null_array();
                continue;
            };
            let delivery =
                Delivery { at_ms: self.now_ms, count: pending.delivery.count.wrapping_add(1) };
            stream.meter().charge_memory(GroupChanges::BYTES_PER_ENTRY)?;
            self.changes.deliver(pending.id, Some(pending), &self.consumer, delivery);
            write_entry(reply, stream, entry)?;
        }
        Ok(())
    }
}
