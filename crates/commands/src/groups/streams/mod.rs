//! Commands on streams. This file has what they share: ids, and the replies for entries.

mod claims;
mod entries;
mod groups;
mod info;
mod lag;
mod pending;
mod reads;

use std::ops::{Range, RangeInclusive};

use keyspace::{Consumer, ConsumerTimes, Direction, Group, StreamId};
use resp::{ReplyWriter, RequestArgs};

use crate::arg::ArgExt;
use crate::entry_reply::{begin_stream, write_entries_until, write_entry, write_id};
use crate::failure::{CommandResult, fail};
use crate::long_plan::byte_work_ns;
use crate::request::{CommandSpec, CommandTxn};
use crate::typed_keyspace::Stream;

pub const COMMANDS: &[&[CommandSpec]] = &[
    entries::COMMANDS,
    reads::COMMANDS,
    groups::COMMANDS,
    pending::COMMANDS,
    claims::COMMANDS,
    info::COMMANDS,
];

const INVALID_ID: &str = "ERR Invalid stream ID specified as stream command argument";
const NO_SUCH_KEY: &str = "ERR no such key";

fn parse_part(word: &[u8]) -> CommandResult<u64> {
    let text = str::from_utf8(word.trim_ascii_start()).ok().filter(|text| text.len() < 128);
    Ok(text.and_then(|text| text.parse().ok()).ok_or(INVALID_ID)?)
}

/// An id such as `5-1`. One such as `5` gets `missing_seq`.
fn parse_id_with(word: &[u8], missing_seq: u64) -> CommandResult<StreamId> {
    let mut parts = word.splitn(2, |byte| *byte == b'-').map(parse_part);
    let ms = parts.next().expect("a split has a first part")?;
    Ok(StreamId { ms, seq: parts.next().unwrap_or(Ok(missing_seq))? })
}

fn parse_id(word: &[u8]) -> CommandResult<StreamId> {
    parse_id_with(word, 0)
}

fn parse_ids(words: RequestArgs) -> CommandResult<Vec<StreamId>> {
    words.iter().map(parse_id).collect()
}

/// An id, or `-` or `+` for the least or the greatest.
fn parse_bound(word: &[u8], missing_seq: u64) -> CommandResult<StreamId> {
    match word {
        b"-" => Ok(StreamId::MIN),
        b"+" => Ok(StreamId::MAX),
        _ => parse_id_with(word, missing_seq),
    }
}

/// The first id of a range. After `(`, it is the one that follows.
fn parse_start(word: &[u8]) -> CommandResult<StreamId> {
    let Some(excluded) = word.strip_prefix(b"(") else { return parse_bound(word, 0) };
    Ok(parse_id(excluded)?.next().ok_or("ERR invalid start ID for the interval")?)
}

fn parse_range(start: &[u8], end: &[u8]) -> CommandResult<RangeInclusive<StreamId>> {
    let start = parse_start(start)?;
    let Some(excluded) = end.strip_prefix(b"(") else {
        return Ok(start..=parse_bound(end, u64::MAX)?);
    };
    let end = parse_id_with(excluded, u64::MAX)?.previous();
    Ok(start..=end.ok_or("ERR invalid end ID for the interval")?)
}

/// An integer, of which a negative one counts as 0.
fn parse_count(word: &[u8]) -> CommandResult<usize> {
    Ok(word.integer()?.max(0) as usize)
}

/// The first `count` of `ranks`.
fn first_of(ranks: Range<usize>, count: usize) -> Range<usize> {
    ranks.start..ranks.start + count.min(ranks.len())
}

/// About what it takes to reply with so many of a stream's entries, if they are like the longest of a few.
fn reply_work_ns(stream: &Stream, ranks: &Range<usize>) -> CommandResult<usize> {
    /// Fewer entries are not worth the look.
    const FEW_ENTRIES: usize = 16;
    const ENTRY_NS: usize = 200;
    let mut entry_bytes = 0;
    if ranks.len() > FEW_ENTRIES {
        for rank in [ranks.start, ranks.start.midpoint(ranks.end), ranks.end - 1] {
            let fields = stream.entry_at(rank)?.into_iter().flat_map(|entry| entry.fields());
            entry_bytes =
                entry_bytes.max(fields.map(|(name, value)| name.len() + value.len()).sum());
        }
    }
    Ok(ranks.len() * (ENTRY_NS + byte_work_ns(entry_bytes)))
}

/// Writes entries to a reply that began at `start`, unless they prove so long that the request should go on in slices.
/// Returns whether it wrote all.
fn write_entries_if_short(
    (reply, start): (&mut ReplyWriter<'_>, usize),
    stream: &Stream,
    ranks: Range<usize>,
    direction: Direction,
) -> CommandResult<bool> {
    /// This stops a reply at 1 MB, so that the widest entry still fits behind it on the smallest node.
    const REPLY_BYTE_NS: usize = 3;
    let is_long = |reply: &ReplyWriter| {
        stream.meter().calls_for_slices(REPLY_BYTE_NS * (reply.mark() - start))
    };
    reply.array(ranks.len());
    Ok(write_entries_until(reply, stream, (ranks.clone(), direction), is_long)? == ranks.len())
}

fn write_entries(
    reply: &mut ReplyWriter<'_>,
    stream: &Stream,
    ranks: Range<usize>,
    direction: Direction,
) -> CommandResult {
    reply.array(ranks.len());
    stream.for_each(ranks, direction, |entry| write_entry(reply, stream, entry))
}

/// Has `write_header` write what belongs before all that has been written since `start`.
fn prepend(
    reply: &mut ReplyWriter<'_>,
    start: usize,
    write_header: impl FnOnce(&mut ReplyWriter<'_>),
) {
    let body = reply.written_since(start).to_vec();
    reply.rewind(start);
    write_header(reply);
    reply.raw(&body);
}

/// The group that a request names after its key.
fn named_group(stream: &Stream, key: &[u8], name: &[u8], context: &str) -> CommandResult<Group> {
    stream.group(name)?.ok_or_else(|| {
        let (key, name) = (key.excerpt(), name.excerpt());
        format!("NOGROUP No such key '{key}' or consumer group '{name}'{context}").into()
    })
}

/// The same for a subcommand, whose key is known to exist.
fn subcommand_group(stream: &Stream, args: RequestArgs) -> CommandResult<Group> {
    stream.group(&args[3])?.ok_or_else(|| {
        let (key, name) = (args[2].excerpt(), args[3].excerpt());
        format!("NOGROUP No such consumer group '{name}' for key name '{key}'").into()
    })
}

fn wrong_subcommand<T>(args: RequestArgs) -> CommandResult<T> {
    let (container, name) = (args[0].excerpt().to_uppercase(), args[1].excerpt());
    fail(format!(
        "ERR unknown subcommand or wrong number of arguments for '{name}'. Try {container} HELP."
    ))
}

/// The consumer with this name, as seen now, and whether it had to be created. The caller stores its times.
fn seen_consumer(
    stream: &mut Stream,
    group: &Group,
    name: &[u8],
    now_ms: u64,
) -> CommandResult<(Consumer, bool)> {
    let Some(mut consumer) = stream.consumer(group, name)? else {
        let times = ConsumerTimes { seen_ms: now_ms, active_ms: None };
        return Ok((stream.create_consumer(group, name, times)?, true));
    };
    consumer.times.seen_ms = now_ms;
    Ok((consumer, false))
}

fn announce_consumer(txn: &mut CommandTxn, key: &[u8], is_new: bool) {
    if is_new {
        txn.name_event("xgroup-createconsumer", key);
    }
}
