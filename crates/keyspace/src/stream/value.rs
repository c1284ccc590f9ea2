//! A stream, or a piece of one, apart from how a lane stores it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::entry::{StreamId, StreamState, encode_entry};
use crate::entry::MAX_ELEMENT_BYTES;

/// What an id counts as, among raw bytes.
const ID_BYTES: usize = 8;

/// A stream, or some of its entries and of what its groups hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamValue {
    /// In a piece, each part may be less than the whole stream's.
    pub state: StreamState,
    /// In the order of their ids.
    pub entries: Vec<StreamEntry>,
    /// By name.
    pub groups: BTreeMap<Vec<u8>, GroupValue>,
}

/// One entry of a [`StreamValue`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEntry {
    /// The entry's id.
    pub id: StreamId,
    /// Each field with its value. There is at least one.
    pub fields: Vec<(Vec<u8>, Vec<u8>)>,
}

/// One consumer group of a [`StreamValue`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupValue {
    /// How far the group has read.
    pub position: GroupPosition,
    /// By name.
    pub consumers: BTreeMap<Vec<u8>, ConsumerValue>,
}

/// How far a group has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPosition {
    /// The entries up to this id have been delivered.
    pub last_id: StreamId,
    /// How many of all the entries that were ever added that is, if it is known.
    pub entries_read: Option<u64>,
}

/// One consumer of a [`GroupValue`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerValue {
    /// When it was last heard from.
    pub times: ConsumerTimes,
    /// The entries that it has yet to acknowledge.
    pub pending: BTreeMap<StreamId, Delivery>,
}

/// A consumer's Unix times, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerTimes {
    /// When it last asked for entries.
    pub seen_ms: u64,
    /// When it last got any.
    pub active_ms: Option<u64>,
}

/// The deliveries of a pending entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The Unix time of the last one, in milliseconds.
    pub at_ms: u64,
    /// How many there have been.
    pub count: u64,
}

impl StreamEntry {
    /// The bytes of the id, the fields and their values.
    pub fn raw_bytes(&self) -> usize {
        ID_BYTES + self.fields.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        encode_entry(self.id, self.fields.iter().map(|(name, value)| (&name[..], &value[..])))
    }

    pub(crate) fn is_too_long(&self) -> bool {
        let most_bytes = self.raw_bytes() + 16 * (self.fields.len() + 1);
        most_bytes > MAX_ELEMENT_BYTES && self.encode().len() > MAX_ELEMENT_BYTES
    }
}

impl StreamValue {
    /// Adds what a later piece has. If the stream was replaced between the two, ids may go back, and those
    /// entries are left out, so that the value is at least well formed.
    pub fn append(&mut self, piece: Self) {
        let last_id = self.entries.last().map(|entry| entry.id);
        self.state = self.state.max(piece.state);
        self.entries.extend(piece.entries.into_iter().filter(|entry| Some(entry.id) > last_id));
        for (name, more) in piece.groups {
            let group = self.groups.entry(name).or_default();
            group.position = more.position;
            for (name, more) in more.consumers {
                let consumer = group.consumers.entry(name).or_default();
                consumer.times = more.times;
                consumer.pending.extend(more.pending);
            }
        }
    }

    /// The stream itself, its entries, its groups, their consumers and their pending entries.
    pub(crate) fn part_count(&self) -> usize {
        let consumers = self.consumers().map(|consumer| 1 + consumer.pending.len());
        1 + self.entries.len() + self.groups.len() + consumers.sum::<usize>()
    }

    pub(crate) fn raw_bytes(&self) -> usize {
        let pending = self.consumers().map(|consumer| ID_BYTES * consumer.pending.len());
        let entries = self.entries.iter().map(StreamEntry::raw_bytes);
        entries.chain(pending).chain(self.names().map(<[u8]>::len)).sum()
    }

    /// The names of the groups and of their consumers.
    pub(crate) fn names(&self) -> impl Iterator<Item = &[u8]> {
        let consumers = self.groups.values().flat_map(|group| group.consumers.keys());
        self.groups.keys().chain(consumers).map(Vec::as_slice)
    }

    fn consumers(&self) -> impl Iterator<Item = &ConsumerValue> {
        self.groups.values().flat_map(|group| group.consumers.values())
    }

    /// Leaves only what a Redis is sure to pass on to its replicas: the entries, the last id, each group's
    /// last id, and which entries are pending for whom.
    pub(crate) fn forget_statistics(&mut self) {
        self.state = StreamState { last_id: self.state.last_id, ..StreamState::default() };
        for group in self.groups.values_mut() {
            group.position.entries_read = None;
            group.consumers.retain(|_, consumer| !consumer.pending.is_empty());
            for consumer in group.consumers.values_mut() {
                consumer.times = ConsumerTimes::default();
                consumer.pending.values_mut().for_each(|it| *it = Delivery::default());
            }
        }
    }
}
