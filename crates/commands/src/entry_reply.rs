//! How a stream's entries are written in a reply, in one turn or in slices.

use std::ops::{ControlFlow, Range};

use arrayvec::ArrayString;
use keyspace::{Direction, EntryView, StreamId};
use resp::{ReplyWriter, RespVersion};

use crate::failure::CommandResult;
use crate::typed_keyspace::Stream;

pub fn write_id(reply: &mut ReplyWriter<'_>, id: StreamId) {
    let mut text = ArrayString::<41>::new();
    text.push_str(itoa::Buffer::new().format(id.ms));
    text.push('-');
    text.push_str(itoa::Buffer::new().format(id.seq));
    reply.bulk(text.as_bytes());
}

/// Begins one stream's part of the reply to `XREAD` or `XREADGROUP`.
pub fn begin_stream(reply: &mut ReplyWriter<'_>, key: &[u8]) {
    if reply.protocol == RespVersion::Resp2 {
        reply.array(2);
    }
    reply.bulk(key);
}

/// Writes entries until the reply `is_full`, and returns how many. Any entry may take a MiB.
pub fn write_entries_until(
    reply: &mut ReplyWriter<'_>,
    stream: &Stream,
    (ranks, direction): (Range<usize>, Direction),
    is_full: impl Fn(&ReplyWriter<'_>) -> bool,
) -> CommandResult<usize> {
    let mut count = 0;
    stream.for_each_until(ranks, direction, |entry| {
        if is_full(reply) {
            return Ok(ControlFlow::Break(()));
        }
        count += 1;
        write_entry(reply, stream, entry).map(ControlFlow::Continue)
    })?;
    Ok(count)
}

pub fn write_entry(
    reply: &mut ReplyWriter<'_>,
    stream: &Stream,
    entry: EntryView<'_>,
) -> CommandResult {
    let start = reply.mark();
    reply.array(2);
    write_id(reply, entry.id);
    reply.array(2 * entry.fields().count());
    for (name, value) in entry.fields() {
        reply.bulk(name);
        reply.bulk(value);
    }
    stream.meter().check_reply(reply)?;
    stream.meter().charge(reply.mark() - start)
}
