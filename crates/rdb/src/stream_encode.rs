//! Writes a stream, in the layout that `stream_decode` describes. It has no plain encoding.

use std::collections::BTreeMap;
use std::io::{self, Write};

use keyspace::{GroupValue, StreamEntry, StreamId, StreamValue, Value};

use crate::format::{Dialect, ENTRY_WITH_SHARED_FIELDS};
use crate::output::{write_length, write_string};
use crate::payload::PayloadWriter;

/// A listpack takes no further entry once it has as many, or as many bytes, as Redis allows by default.
const NODE_ENTRIES: usize = 100;
const NODE_BYTES: usize = 4096;

/// The one size of an item, with its five bytes of tag, that servers lay out in two ways.
const DISPUTED_ITEM_BYTES: usize = 0x3fff;
/// The length of the field or value that makes such an item.
pub const DISPUTED_TEXT_BYTES: usize = DISPUTED_ITEM_BYTES - 5;

/// How a server writes the length behind an item of 16,383 bytes. Redis and Valkey both changed that without a new
/// version of the format, and a server crashes when it reads the other form. No bytes are valid in both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamLayout {
    /// Three bytes, as in Redis 7.0.
    Old,
    /// Two bytes, as in Redis 8.8 and Valkey 9.1.
    New,
}

impl StreamLayout {
    /// What most servers of a dialect expect.
    pub(crate) fn usual_in(dialect: Dialect) -> Self {
        if dialect == Dialect::Valkey { Self::New } else { Self::Old }
    }

    /// Whether the layout makes any difference to `value`.
    pub fn matters_to(value: &Value) -> bool {
        let Value::Stream(stream) = value else { return false };
        let mut fields = stream.entries.iter().flat_map(|entry| &entry.fields);
        fields.any(|(name, value)| [name.len(), value.len()].contains(&DISPUTED_TEXT_BYTES))
    }
}

/// The oldest revision that holds all of the stream, so that as many servers as possible read it. Revision 2
/// needs Redis 7.0, and revision 3, which only adds when each consumer was last active, needs 7.2.
pub fn revision_for(stream: &StreamValue, dialect: Dialect) -> u8 {
    revision_with(stream, stream.entries.len(), dialect)
}

fn revision_with(stream: &StreamValue, entry_count: usize, dialect: Dialect) -> u8 {
    let mut consumers = stream.groups.values().flat_map(|group| group.consumers.values());
    let has_active_times = consumers.any(|it| it.times.active_ms != Some(it.times.seen_ms));
    let has_counts = !stream.groups.is_empty()
        || stream.state.max_deleted_id != StreamId::MIN
        || stream.state.entries_added != entry_count as u64;
    match dialect {
        Dialect::Redis | Dialect::Valkey if has_active_times => 3,
        _ => 1 + u8::from(has_counts),
    }
}

pub fn write_stream(
    out: &mut impl Write,
    stream: &StreamValue,
    (dialect, layout): (Dialect, StreamLayout),
) -> io::Result<()> {
    let nodes = divide_into_nodes(&stream.entries);
    write_length(out, nodes.len() as u64)?;
    write_nodes(out, &nodes, layout)?;
    let first_id = stream.entries.first().map(|entry| entry.id);
    write_tail(out, stream, (stream.entries.len(), first_id), revision_for(stream, dialect))
}

/// Writes what [`dump_for_client`](crate::dump_for_client) gives for a stream, a piece at a time.
#[derive(Default)]
pub struct StreamWriter {
    /// All of the stream but its entries.
    rest: StreamValue,
    entry_count: usize,
    first_id: Option<StreamId>,
}

impl StreamWriter {
    /// Appends the entries of the next piece, and returns how many nodes they have taken.
    pub fn write(&mut self, out: &mut Vec<u8>, mut piece: StreamValue) -> usize {
        let entries = std::mem::take(&mut piece.entries);
        self.rest.append(piece);
        self.entry_count += entries.len();
        self.first_id = self.first_id.or(entries.first().map(|entry| entry.id));
        let nodes = divide_into_nodes(&entries);
        write_nodes(out, &nodes, StreamLayout::New).expect("writing to a vector cannot fail");
        nodes.len()
    }

    /// Appends what follows the nodes, and returns the writer of the payload's header and trailer.
    pub fn finish(&self, out: &mut Vec<u8>) -> PayloadWriter {
        let revision = revision_with(&self.rest, self.entry_count, Dialect::Common);
        write_tail(out, &self.rest, (self.entry_count, self.first_id), revision)
            .expect("writing to a vector cannot fail");
        PayloadWriter::of_stream(revision)
    }
}

fn divide_into_nodes(mut rest: &[StreamEntry]) -> Vec<&[StreamEntry]> {
    let mut nodes = Vec::new();
    while !rest.is_empty() {
        let mut bytes = 0;
        let has_room = |entry: &&StreamEntry| {
            let had_room = bytes < NODE_BYTES;
            bytes += entry.raw_bytes();
            had_room
        };
        let count = rest.iter().take(NODE_ENTRIES).take_while(has_room).count();
        nodes.extend(rest.split_off(..count));
    }
    nodes
}

fn write_nodes(
    out: &mut impl Write,
    nodes: &[&[StreamEntry]],
    layout: StreamLayout,
) -> io::Result<()> {
    for entries in nodes {
        write_string(out, &raw_id(entries[0].id))?;
        write_string(out, &node_of(entries, layout))?;
    }
    Ok(())
}

/// Writes all that follows the entries, of which it needs only the number and the first id.
fn write_tail(
    out: &mut impl Write,
    stream: &StreamValue,
    (entry_count, first_id): (usize, Option<StreamId>),
    revision: u8,
) -> io::Result<()> {
    write_length(out, entry_count as u64)?;
    write_counted_id(out, stream.state.last_id)?;
    if revision >= 2 {
        write_counted_id(out, first_id.unwrap_or(StreamId::MIN))?;
        write_counted_id(out, stream.state.max_deleted_id)?;
        write_length(out, stream.state.entries_added)?;
    }
    write_length(out, stream.groups.len() as u64)?;
    stream.groups.iter().try_for_each(|(name, group)| {
        write_string(out, name)?;
        write_group(out, group, revision)
    })
}

fn write_group(out: &mut impl Write, group: &GroupValue, revision: u8) -> io::Result<()> {
    write_counted_id(out, group.position.last_id)?;
    if revision >= 2 {
        write_length(out, group.position.entries_read.unwrap_or(u64::MAX))?;
    }
    // A stream that was read while it changed may have an entry under two consumers, which no server takes.
    let mut unwritten = BTreeMap::from_iter(group.consumers.values().flat_map(|it| &it.pending));
    write_length(out, unwritten.len() as u64)?;
    for (id, delivery) in &unwritten {
        out.write_all(&raw_id(**id))?;
        out.write_all(&delivery.at_ms.to_le_bytes())?;
        write_length(out, delivery.count)?;
    }
    write_length(out, group.consumers.len() as u64)?;
    for (name, consumer) in &group.consumers {
        write_string(out, name)?;
        out.write_all(&consumer.times.seen_ms.to_le_bytes())?;
        if revision >= 3 {
            out.write_all(&consumer.times.active_ms.unwrap_or(u64::MAX).to_le_bytes())?;
        }
        let owned =
            Vec::from_iter(consumer.pending.keys().filter(|id| unwritten.remove(id).is_some()));
        write_length(out, owned.len() as u64)?;
        owned.into_iter().try_for_each(|id| out.write_all(&raw_id(*id)))?;
    }
    Ok(())
}

/// The listpack of some entries, which share the fields of the first where they can.
fn node_of(entries: &[StreamEntry], layout: StreamLayout) -> Vec<u8> {
    let (mut pack, first) = (Listpack { bytes: Vec::new(), items: 0, layout }, &entries[0]);
    pack.numbers([entries.len() as u64, 0, first.fields.len() as u64]);
    first.fields.iter().for_each(|(name, _)| pack.text(name));
    pack.numbers([0]);
    for StreamEntry { id, fields } in entries {
        let shares_fields = fields.iter().map(|it| &it.0).eq(first.fields.iter().map(|it| &it.0));
        let flags = if shares_fields { ENTRY_WITH_SHARED_FIELDS } else { 0 };
        let items_before = pack.items;
        pack.numbers([flags, id.ms.wrapping_sub(first.id.ms), id.seq.wrapping_sub(first.id.seq)]);
        if !shares_fields {
            pack.numbers([fields.len() as u64]);
        }
        for (name, value) in fields {
            if !shares_fields {
                pack.text(name);
            }
            pack.text(value);
        }
        pack.numbers([pack.items - items_before]);
    }
    pack.finish()
}

struct Listpack {
    layout: StreamLayout,
    bytes: Vec<u8>,
    items: u64,
}

impl Listpack {
    fn numbers<const N: usize>(&mut self, numbers: [u64; N]) {
        for number in numbers {
            match number.cast_signed() {
                small @ 0..0x80 => self.item(&[small as u8], &[]),
                -0x8000..0x8000 => self.item(&[0xf1], &number.to_le_bytes()[..2]),
                _ => self.item(&[0xf4], &number.to_le_bytes()),
            }
        }
    }

    fn text(&mut self, text: &[u8]) {
        let [a, b, c, d] = (text.len() as u32).to_le_bytes();
        match text.len() {
            ..0x40 => self.item(&[0x80 | a], text),
            0x40..0x1000 => self.item(&[0xe0 | b, a], text),
            _ => self.item(&[0xf0, a, b, c, d], text),
        }
    }

    fn item(&mut self, tag: &[u8], data: &[u8]) {
        let size = tag.len() + data.len();
        let has_zero = size == DISPUTED_ITEM_BYTES && self.layout == StreamLayout::Old;
        let digits = size.ilog2() / 7 + 1 + u32::from(has_zero);
        self.bytes.extend_from_slice(tag);
        self.bytes.extend_from_slice(data);
        for digit in (0..digits).rev() {
            let follows_another = if digit + 1 < digits { 0x80 } else { 0 };
            self.bytes.push(((size >> (7 * digit)) as u8 & 0x7f) | follows_another);
        }
        self.items += 1;
    }

    fn finish(self) -> Vec<u8> {
        let size = (self.bytes.len() as u32 + 7).to_le_bytes();
        let count = u16::try_from(self.items).unwrap_or(u16::MAX).to_le_bytes();
        [&size[..], &count, &self.bytes, &[0xff]].concat()
    }
}

fn raw_id(id: StreamId) -> [u8; 16] {
    u128::from(id).to_be_bytes()
}

fn write_counted_id(out: &mut impl Write, id: StreamId) -> io::Result<()> {
    write_length(out, id.ms).and_then(|()| write_length(out, id.seq))
}
