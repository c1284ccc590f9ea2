//! A stream's consumer groups, their consumers, and the entries that those have yet to acknowledge.

use std::ops::{Range, RangeInclusive};

use super::Stream;
use super::entry::{StreamId, take_number};
use super::side_keys::{GROUPS_SCOPE, KeyReader, Section, SideKey};
use super::value::{ConsumerTimes, Delivery, GroupPosition};
use crate::collection::MAX_MEMBER_BYTES;
use crate::meter::{ValueError, WorkMeter};
use crate::pairs::{Pair, write_number};
use crate::sequence::SideEdits;

/// A consumer group, as of when it was read.
#[derive(Clone, Debug)]
pub struct Group {
    /// The group's name.
    pub name: Vec<u8>,
    /// How far it has read.
    pub position: GroupPosition,
    pub(super) number: u64,
}

/// One consumer of a group, as of when it was read.
#[derive(Clone, Debug)]
pub struct Consumer {
    /// The consumer's name.
    pub name: Vec<u8>,
    /// When it was last heard from.
    pub times: ConsumerTimes,
    pub(super) number: u64,
}

/// An entry that has been delivered to a consumer, and not yet acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct PendingEntry {
    /// The entry's id. The entry itself may have been deleted.
    pub id: StreamId,
    /// When and how often it has been delivered.
    pub delivery: Delivery,
    consumer: u64,
}

/// Changes to one group, which [`Stream::apply`] writes together. Reads do not see them until then.
pub struct GroupChanges {
    group: u64,
    edits: SideEdits,
}

/// An optional number is stored as one more than it is, or as 0.
fn encode_numbers(numbers: &[u64], optional: Option<u64>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32);
    numbers.iter().for_each(|&number| write_number(&mut bytes, number));
    write_number(&mut bytes, optional.map_or(0, |number| number.saturating_add(1)));
    bytes
}

impl Group {
    pub(super) fn decode(name: &[u8], mut value: &[u8]) -> Self {
        let (number, last_id) = (take_number(&mut value), StreamId::take_from(&mut value));
        let entries_read = take_number(&mut value).checked_sub(1);
        Self { name: name.to_vec(), number, position: GroupPosition { last_id, entries_read } }
    }
}

impl Consumer {
    pub(super) fn decode(name: &[u8], mut value: &[u8]) -> Self {
        let [number, seen_ms, active] = [(); 3].map(|()| take_number(&mut value));
        let times = ConsumerTimes { seen_ms, active_ms: active.checked_sub(1) };
        Self { name: name.to_vec(), number, times }
    }
}

impl PendingEntry {
    fn decode(id: StreamId, mut value: &[u8]) -> Self {
        let [consumer, at_ms, count] = [(); 3].map(|()| take_number(&mut value));
        Self { id, consumer, delivery: Delivery { at_ms, count } }
    }
}

impl GroupChanges {
    /// About what the change of one pending entry takes, until it is applied.
    pub const BYTES_PER_ENTRY: usize = 384;

    /// No changes to `group` so far.
    pub fn new(group: &Group) -> Self {
        Self { group: group.number, edits: SideEdits::default() }
    }

    /// Stores the group's position.
    pub fn update_group(&mut self, group: &Group) {
        let GroupPosition { last_id, entries_read } = group.position;
        let value = encode_numbers(&[group.number, last_id.ms, last_id.seq], entries_read);
        self.edits.set(name_key(GROUPS_SCOPE, &group.name), &value);
    }

    /// Stores a consumer's times.
    pub fn update_consumer(&mut self, consumer: &Consumer) {
        let ConsumerTimes { seen_ms, active_ms } = consumer.times;
        let value = encode_numbers(&[consumer.number, seen_ms], active_ms);
        self.edits.set(name_key(self.group, &consumer.name), &value);
    }

    /// Makes an entry pending for `consumer`. `old` is what was pending under its id, if anything.
    pub fn deliver(
        &mut self,
        id: StreamId,
        old: Option<PendingEntry>,
        consumer: &Consumer,
        delivery: Delivery,
    ) -> PendingEntry {
        if old.is_none_or(|old| old.consumer != consumer.number) {
            old.into_iter().for_each(|old| self.acknowledge(old));
            self.edits.set(SideKey::owned(self.group, consumer.number, id).0, &[]);
        }
        let mut value = Vec::with_capacity(16);
        for number in [consumer.number, delivery.at_ms, delivery.count] {
            write_number(&mut value, number);
        }
        self.edits.set(SideKey::pending(self.group, id).0, &value);
        PendingEntry { id, delivery, consumer: consumer.number }
    }

    /// Makes an entry pending no longer.
    pub fn acknowledge(&mut self, pending: PendingEntry) {
        self.edits.remove(SideKey::pending(self.group, pending.id).0);
        self.edits.remove(SideKey::owned(self.group, pending.consumer, pending.id).0);
    }
}

fn name_key(scope: u64, name: &[u8]) -> Vec<u8> {
    SideKey::new(scope, Section::Name).bytes(name).0
}

fn number_key(scope: u64, number: u64) -> Vec<u8> {
    SideKey::new(scope, Section::Number).number(number).0
}

impl<M: WorkMeter> Stream<'_, '_, M> {
    /// The group with this name.
    pub fn group(&self, name: &[u8]) -> Result<Option<Group>, M::Error> {
        let value = self.entries.side_value(&name_key(GROUPS_SCOPE, name))?;
        Ok(value.map(|value| Group::decode(name, value)))
    }

    /// The consumer with this name.
    pub fn consumer(&self, group: &Group, name: &[u8]) -> Result<Option<Consumer>, M::Error> {
        let value = self.entries.side_value(&name_key(group.number, name))?;
        Ok(value.map(|value| Consumer::decode(name, value)))
    }

    /// The number of groups.
    pub fn group_count(&self) -> Result<usize, M::Error> {
        Ok(self.section_ranks(GROUPS_SCOPE, Section::Name)?.len())
    }

    /// The number of a group's consumers.
    pub fn consumer_count(&self, group: &Group) -> Result<usize, M::Error> {
        Ok(self.section_ranks(group.number, Section::Name)?.len())
    }

    /// All groups, in the order of their names.
    pub fn groups(&self) -> Result<Vec<Group>, M::Error> {
        self.all_named(GROUPS_SCOPE, Group::decode)
    }

    /// All of a group's consumers, in the order of their names.
    pub fn consumers(&self, group: &Group) -> Result<Vec<Consumer>, M::Error> {
        self.all_named(group.number, Consumer::decode)
    }

    /// Adds a group, whose name must be new.
    pub fn create_group(
        &mut self,
        name: &[u8],
        position: GroupPosition,
    ) -> Result<Group, M::Error> {
        let group =
            Group { number: self.free_number(GROUPS_SCOPE, name)?, name: name.into(), position };
        if !self.exists() {
            self.set_state(self.state)?;
        }
        let mut changes = GroupChanges::new(&group);
        changes.edits.set(number_key(GROUPS_SCOPE, group.number), name);
        changes.update_group(&group);
        self.apply(changes).map(|()| group)
    }

    /// Adds a consumer, whose name must be new.
    pub fn create_consumer(
        &mut self,
        group: &Group,
        name: &[u8],
        times: ConsumerTimes,
    ) -> Result<Consumer, M::Error> {
        let number = self.free_number(group.number, name)?;
        let consumer = Consumer { name: name.to_vec(), times, number };
        let mut changes = GroupChanges::new(group);
        changes.edits.set(number_key(group.number, number), name);
        changes.update_consumer(&consumer);
        self.apply(changes).map(|()| consumer)
    }

    /// Removes a group, with its consumers and what is pending for them.
    pub fn remove_group(&mut self, group: &Group) -> Result<(), M::Error> {
        let start = self.section_ranks(group.number, Section::Name)?.start;
        self.entries.remove_side(start..self.section_ranks(group.number, Section::Owned)?.end)?;
        let mut edits = SideEdits::default();
        edits.remove(name_key(GROUPS_SCOPE, &group.name));
        edits.remove(number_key(GROUPS_SCOPE, group.number));
        self.entries.edit_side(edits)
    }

    /// Removes a consumer with the entries that are pending for it, and returns how many those were.
    pub fn remove_consumer(
        &mut self,
        group: &Group,
        consumer: &Consumer,
    ) -> Result<usize, M::Error> {
        let ranks = self.pending_ranks(group, Some(consumer), StreamId::MIN..=StreamId::MAX)?;
        let of_group = self.pending_ranks(group, None, StreamId::MIN..=StreamId::MAX)?;
        // The entries of a group's only busy consumer are two whole ranges, which need not be read.
        let has_all = ranks.len() == of_group.len();
        let mut edits = SideEdits::default();
        for entry in self.entries.side_entries(if has_all { 0..0 } else { ranks.clone() })? {
            self.entries.meter().charge_memory(128)?;
            edits.remove(SideKey::pending(group.number, owned_id(entry)).0);
        }
        edits.remove(name_key(group.number, &consumer.name));
        edits.remove(number_key(group.number, consumer.number));
        self.entries.remove_side(ranks.clone())?;
        if has_all {
            self.entries.remove_side(of_group)?;
        }
        self.entries.edit_side(edits).map(|()| ranks.len())
    }

    /// Writes the changes to a group.
    pub fn apply(&mut self, changes: GroupChanges) -> Result<(), M::Error> {
        self.entries.edit_side(changes.edits)
    }

    /// What is pending under this id.
    pub fn pending(&self, group: &Group, id: StreamId) -> Result<Option<PendingEntry>, M::Error> {
        let value = self.entries.side_value(&SideKey::pending(group.number, id).0)?;
        Ok(value.map(|value| PendingEntry::decode(id, value)))
    }

    /// Where the entries with these ids are, among those that are pending for a group or for one of its
    /// consumers. The range is as long as they are many, and is valid until the next write.
    pub fn pending_ranks(
        &self,
        group: &Group,
        consumer: Option<&Consumer>,
        ids: RangeInclusive<StreamId>,
    ) -> Result<Range<usize>, M::Error> {
        let key = |id| match consumer {
            Some(consumer) => SideKey::owned(group.number, consumer.number, id),
            None => SideKey::pending(group.number, id),
        };
        let start = self.entries.side_rank(&key(*ids.start()).0)?;
        Ok(start..self.entries.side_rank(&key(*ids.end()).bytes(&[0]).0)?.max(start))
    }

    /// The pending entries in some part of what [`Self::pending_ranks`] has returned.
    pub fn pending_at(
        &self,
        group: &Group,
        ranks: Range<usize>,
    ) -> Result<Vec<PendingEntry>, M::Error> {
        let decode = |entry: Pair<'_>| match KeyReader::new(entry.key) {
            mut key @ KeyReader { section: Section::Pending, .. } => {
                Ok(PendingEntry::decode(key.id(), entry.value))
            }
            _ => Ok(self.pending(group, owned_id(entry))?.expect("an owned entry is pending")),
        };
        self.entries.side_entries(ranks)?.into_iter().map(decode).collect()
    }

    /// The name of the consumer for which an entry is pending.
    pub fn owner_of(&self, group: &Group, pending: &PendingEntry) -> Result<&[u8], M::Error> {
        self.name_of(group.number, pending.consumer)
    }

    pub(super) fn name_of(&self, scope: u64, number: u64) -> Result<&[u8], M::Error> {
        Ok(self.entries.side_value(&number_key(scope, number))?.expect("every number has a name"))
    }

    fn all_named<T>(&self, scope: u64, decode: fn(&[u8], &[u8]) -> T) -> Result<Vec<T>, M::Error> {
        let copy = |entry: Pair<'_>| {
            self.entries.meter().charge_memory(size_of::<T>() + entry.key.len())?;
            Ok(decode(KeyReader::new(entry.key).rest, entry.value))
        };
        let entries = self.entries.side_entries(self.section_ranks(scope, Section::Name)?)?;
        entries.into_iter().map(copy).collect()
    }

    fn section_ranks(&self, scope: u64, section: Section) -> Result<Range<usize>, M::Error> {
        let start = self.entries.side_rank(&SideKey::new(scope, section).0)?;
        Ok(start..self.entries.side_rank(&SideKey::end_of(scope, section).0)?)
    }

    /// The number that a new `name` is to have in a scope, unless it is too long.
    fn free_number(&self, scope: u64, name: &[u8]) -> Result<u64, M::Error> {
        if name.len() > MAX_MEMBER_BYTES {
            return Err(ValueError::NameTooLong.into());
        }
        let Some(last) = self.section_ranks(scope, Section::Number)?.last() else { return Ok(1) };
        Ok(KeyReader::new(self.entries.side_entries(last..last + 1)?[0].key).number() + 1)
    }
}

fn owned_id(entry: Pair<'_>) -> StreamId {
    let mut key = KeyReader::new(entry.key);
    key.number();
    key.id()
}
