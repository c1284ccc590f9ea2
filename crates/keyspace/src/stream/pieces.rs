//! Reading and writing a stream in pieces: first its entries, and then its side table.

use super::Stream;
use super::entry::{EntryView, StreamId, StreamState};
use super::groups::{Consumer, Group, GroupChanges};
use super::side_keys::{GROUPS_SCOPE, KeyReader, Section};
use super::value::{ConsumerValue, GroupValue, StreamEntry, StreamValue};
use crate::elements::End;
use crate::meter::WorkMeter;
use crate::pairs::Pair;

/// A cursor is a rank among the entries, or this much more than a rank in the side table.
const SIDE_CURSOR: usize = 1 << 40;
const SIDE_ENTRIES_PER_PIECE: usize = 256;
const SIDE_BYTES_PER_PIECE: usize = 64 << 10;
/// About what a copy of one field takes, besides its bytes.
const FIELD_COPY_BYTES: usize = 100;
/// An entry cannot be split, and the smallest node must be able to copy any that it has taken. So a piece's further
/// fields count only as work, and the limit on a request's time bounds their copies.
const MAX_COUNTED_FIELDS: usize = 4096;

impl<M: WorkMeter> Stream<'_, '_, M> {
    /// The piece at `cursor`, and where the next one starts.
    pub(crate) fn read_piece(
        &self,
        cursor: usize,
    ) -> Result<(StreamValue, Option<usize>), M::Error> {
        let mut piece = StreamValue { state: self.state, ..StreamValue::default() };
        let side_len = self.entries.side_len();
        let Some(mut rank) = cursor.checked_sub(SIDE_CURSOR) else {
            let mut counted_fields = 0;
            let next = self.entries.read_piece(cursor, |element| {
                let (entry, mut fields) = (EntryView::decode(element), Vec::new());
                for (name, value) in entry.fields() {
                    if counted_fields < MAX_COUNTED_FIELDS {
                        counted_fields += 1;
                        self.entries.meter().charge_memory(FIELD_COPY_BYTES)?;
                    } else {
                        self.entries.meter().charge(FIELD_COPY_BYTES)?;
                    }
                    fields.push((name.to_vec(), value.to_vec()));
                }
                piece.entries.push(StreamEntry { id: entry.id, fields });
                Ok(())
            })?;
            return Ok((piece, next.or((side_len > 0).then_some(SIDE_CURSOR))));
        };
        let (ranks, mut bytes) = (rank..side_len.min(rank + SIDE_ENTRIES_PER_PIECE), 0);
        for entry in self.entries.side_entries(ranks)? {
            self.add_side_entry(&mut piece, entry)?;
            rank += 1;
            bytes += entry.key.len();
            if bytes >= SIDE_BYTES_PER_PIECE {
                break;
            }
        }
        Ok((piece, (rank < side_len).then_some(SIDE_CURSOR + rank)))
    }

    /// Adds what one entry of the side table stands for, with the group and the consumer that it belongs to.
    fn add_side_entry(&self, piece: &mut StreamValue, entry: Pair<'_>) -> Result<(), M::Error> {
        const NAMED: &str = "every number's name is in the table";
        let mut key = KeyReader::new(entry.key);
        let group = match key.section {
            // The other two sections say all that these do.
            Section::Number | Section::Pending => return Ok(()),
            _ if key.scope == GROUPS_SCOPE => Group::decode(key.rest, entry.value),
            _ => self.group(self.name_of(GROUPS_SCOPE, key.scope)?)?.expect(NAMED),
        };
        self.entries.meter().charge_memory(FIELD_COPY_BYTES + entry.key.len())?;
        let new_group = GroupValue { position: group.position, ..GroupValue::default() };
        let consumers = &mut piece.groups.entry(group.name.clone()).or_insert(new_group).consumers;
        let (consumer, pending) = match key.section {
            _ if key.scope == GROUPS_SCOPE => return Ok(()),
            Section::Name => (Consumer::decode(key.rest, entry.value), None),
            _ => {
                let name = self.name_of(key.scope, key.number())?;
                (self.consumer(&group, name)?.expect(NAMED), self.pending(&group, key.id())?)
            }
        };
        let new_consumer = ConsumerValue { times: consumer.times, ..ConsumerValue::default() };
        let consumer = consumers.entry(consumer.name).or_insert(new_consumer);
        consumer.pending.extend(pending.map(|pending| (pending.id, pending.delivery)));
        Ok(())
    }

    /// Adds what a piece has. Entries that do not come after the stream's last one are left out.
    pub(crate) fn write_piece(&mut self, piece: &StreamValue) -> Result<(), M::Error> {
        let mut last_id = self.last_entry()?.map_or(StreamId::MIN, |entry| entry.id);
        let mut added = Vec::with_capacity(piece.entries.len());
        for entry in &piece.entries {
            if entry.id > last_id {
                last_id = entry.id;
                self.entries.meter().charge_memory(added.push_mut(entry.encode()).len() + 64)?;
            }
        }
        let entries_added = (self.len() + added.len()) as u64;
        let least = StreamState { last_id, entries_added, ..self.state };
        self.set_state(self.state.max(piece.state).max(least))?;
        self.entries.push(End::Back, &Vec::from_iter(added.iter().map(Vec::as_slice)))?;
        piece.groups.iter().try_for_each(|(name, group)| self.write_group(name, group))
    }

    fn write_group(&mut self, name: &[u8], value: &GroupValue) -> Result<(), M::Error> {
        let group = match self.group(name)? {
            Some(group) => Group { position: value.position, ..group },
            None => self.create_group(name, value.position)?,
        };
        let mut changes = GroupChanges::new(&group);
        changes.update_group(&group);
        self.apply(changes)?;
        for (name, ConsumerValue { times, pending }) in &value.consumers {
            let consumer = match self.consumer(&group, name)? {
                Some(consumer) => Consumer { times: *times, ..consumer },
                None => self.create_consumer(&group, name, *times)?,
            };
            // Each consumer is written by itself, so that the next one sees which entries are taken.
            let mut changes = GroupChanges::new(&group);
            changes.update_consumer(&consumer);
            for (&id, &delivery) in pending {
                changes.deliver(id, self.pending(&group, id)?, &consumer, delivery);
            }
            self.apply(changes)?;
        }
        Ok(())
    }
}
