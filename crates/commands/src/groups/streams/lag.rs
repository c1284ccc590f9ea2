//! How many entries a group has read, and how many it has left.
//!
//! A lane could count these exactly. But applications know the cases in which Valkey gives no number, and the
//! count travels in RDB files, so the same cases are kept.

use keyspace::{GroupPosition, StreamId, StreamState};

use crate::failure::CommandResult;
use crate::typed_keyspace::Stream;

/// All that the counts depend on.
pub struct StreamOutline {
    state: StreamState,
    first_id: StreamId,
    length: u64,
}

impl StreamOutline {
    pub fn of(stream: &Stream) -> CommandResult<Self> {
        Ok(Self {
            state: stream.state(),
            first_id: stream.first_id()?,
            length: stream.len() as u64,
        })
    }

    /// The position of a group once it has been given its next entry.
    pub fn advanced(&self, position: GroupPosition, id: StreamId) -> GroupPosition {
        let has_missed_none =
            position.last_id >= self.first_id && !self.has_gaps_from(position.last_id);
        let counted = position.entries_read.filter(|_| has_missed_none).map(|read| read + 1);
        GroupPosition { last_id: id, entries_read: counted.or_else(|| self.entries_up_to(id)) }
    }

    /// How many entries a group has yet to be given, if that is known.
    pub fn lag(&self, position: GroupPosition) -> Option<i64> {
        let is_countable = self.state.entries_added > 0 && !self.has_gaps_from(position.last_id);
        let counted = position.entries_read.filter(|_| is_countable);
        let read = counted.or_else(|| self.entries_up_to(position.last_id))?;
        Some(self.state.entries_added.wrapping_sub(read).cast_signed())
    }

    fn has_gaps_from(&self, id: StreamId) -> bool {
        self.length > 0
            && self.state.max_deleted_id != StreamId::MIN
            && id <= self.state.max_deleted_id
    }

    /// How many entries had been added up to `id`. That is known only at the two ends of the stream.
    fn entries_up_to(&self, id: StreamId) -> Option<u64> {
        let StreamState { last_id, max_deleted_id, entries_added } = self.state;
        if entries_added == 0 || id == last_id || (self.length == 0 && id < last_id) {
            return Some(entries_added);
        }
        let is_before_deletion = id != StreamId::MIN && id < max_deleted_id;
        let is_known =
            id <= self.first_id && !is_before_deletion && !self.has_gaps_from(self.first_id);
        is_known.then(|| entries_added.saturating_sub(self.length) + u64::from(id == self.first_id))
    }
}
