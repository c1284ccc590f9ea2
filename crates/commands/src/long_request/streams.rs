//! The steps of a long request that replies with much of a stream: with its entries, or with its payload.

use keyspace::Value;
use rdb::StreamWriter;
use resp::{ReplyWriter, RespVersion};

use super::chunk::CHUNK_BYTES;
use super::input::take_ranks;
use super::reply::LongReply;
use super::slice::{Interruption, Progress, Slice, SliceResult};
use crate::entry_reply::{begin_stream, write_entries_until};
use crate::failure::CommandFailure;
use crate::long_plan::{EntryRanges, ReplyShape, Source};
use crate::settings::MAX_PAYLOAD_BYTES;

/// A stream's groups are written in one step, so their size is bounded.
const MAX_GROUP_PARTS: usize = 100_000;
/// About what the copy of a pending entry takes.
const GROUP_PART_BYTES: usize = 64;
const GROUPS_TOO_LARGE: &str =
    "ERR DUMP takes a stream with at most 100,000 pending entries and consumers";

pub struct EntryJob {
    /// Its ranks are those that have yet to be written.
    plan: EntryRanges,
    /// The index of the stream that is being read, and whether any of its entries has been.
    index: usize,
    has_begun: bool,
    reply: LongReply,
}

impl EntryJob {
    pub fn new(plan: EntryRanges, protocol: RespVersion) -> Self {
        let is_map = plan.names_keys && (protocol == RespVersion::Resp3);
        let shape = if is_map { ReplyShape::Map } else { ReplyShape::Names };
        Self { plan, index: 0, has_begun: false, reply: LongReply::new(shape, protocol) }
    }

    pub fn held_bytes(&self) -> usize {
        self.reply.held_bytes()
    }

    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Progress> {
        let EntryRanges { sources, ranks, direction, names_keys } = &mut self.plan;
        let Some((source, ranks)) = sources.get(self.index).zip(ranks.get_mut(self.index)) else {
            return self.reply.release(slice, sources);
        };
        let (protocol, most) = (slice.context.reply.protocol, slice.step_members());
        let writes_key = *names_keys && !self.has_begun;
        let (part, left) = slice.transact(|txn, _| {
            let stream = txn.keys.stream(&source.key)?;
            // It has expired, or been flushed.
            if stream.len() != source.length {
                return Ok(None);
            }
            let (mut part, mut left) = (Vec::new(), ranks.clone());
            let mut writer = ReplyWriter::new(&mut part, protocol);
            if writes_key {
                begin_stream(&mut writer, &source.key);
                writer.array(ranks.len());
            }
            let next = take_ranks(&mut ranks.clone(), most, *direction);
            let is_full = |part: &ReplyWriter| part.mark() >= CHUNK_BYTES;
            let count = write_entries_until(&mut writer, &stream, (next, *direction), is_full)?;
            take_ranks(&mut left, count, *direction);
            Ok(Some((part, left)))
        })?;
        let items = if *names_keys { usize::from(writes_key) } else { ranks.len() - left.len() };
        self.reply.add_part(part, items, slice.context.meter)?;
        self.has_begun = !left.is_empty();
        self.index += usize::from(left.is_empty());
        *ranks = left;
        Ok(Progress::Unfinished)
    }
}

pub struct StreamPayloadJob {
    source: Source,
    /// Where the next piece starts, unless all have been read.
    cursor: Option<u64>,
    writer: StreamWriter,
    /// How many groups, consumers and pending entries the writer holds, and the bytes of their names.
    group_parts: usize,
    group_bytes: usize,
    reply: LongReply,
}

impl StreamPayloadJob {
    pub fn new(source: Source) -> Self {
        let writer = StreamWriter::default();
        let shape = ReplyShape::Payload(writer.finish(&mut Vec::new()));
        let reply = LongReply::new(shape, RespVersion::Resp2);
        Self { source, cursor: Some(0), writer, group_parts: 0, group_bytes: 0, reply }
    }

    pub fn held_bytes(&self) -> usize {
        self.reply.held_bytes() + self.group_parts * GROUP_PART_BYTES + self.group_bytes
    }

    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Progress> {
        let Some(cursor) = self.cursor else {
            return self.reply.release(slice, std::slice::from_ref(&self.source));
        };
        let piece = slice.transact(|txn, _| txn.keys.read_piece(&self.source.key, cursor))?;
        let (parts, bytes) = (piece.value.member_count(), piece.value.raw_bytes());
        let Value::Stream(stream) = piece.value else { return Err(Interruption::Stale) };
        // A piece has either entries or groups.
        if stream.entries.is_empty() {
            self.group_parts += parts;
            self.group_bytes += bytes;
        }
        if (self.group_parts > MAX_GROUP_PARTS) || (self.group_bytes > MAX_PAYLOAD_BYTES) {
            return Err(CommandFailure::LimitExceeded(GROUPS_TOO_LARGE.into()).into());
        }
        let mut part = Vec::new();
        let nodes = self.writer.write(&mut part, *stream);
        self.cursor = piece.next_cursor;
        if self.cursor.is_none() {
            self.reply.set_shape(ReplyShape::Payload(self.writer.finish(&mut part)));
        }
        self.reply.add_part(part, nodes, slice.context.meter)?;
        Ok(Progress::Unfinished)
    }
}
