//! A stream: a [sequence](crate::sequence) of entries in the order of their ids, and its consumer groups.

mod entry;
mod groups;
mod pieces;
mod side_keys;
mod value;

use std::ops::{ControlFlow, Range};

pub use self::entry::{EntryView, StreamId, StreamState};
use self::entry::{MAX_ID_BYTES, encode_entry};
pub use self::groups::{Consumer, Group, GroupChanges, PendingEntry};
pub use self::value::{
    ConsumerTimes, ConsumerValue, Delivery, GroupPosition, GroupValue, StreamEntry, StreamValue,
};
use crate::elements::elements;
use crate::entry::{MAX_ELEMENT_BYTES, ValueKind};
use crate::key::LookupKey;
use crate::member::Direction;
use crate::meter::{ValueError, WorkMeter};
use crate::operations::Keyspace;
use crate::sequence::Sequence;

/// About what it takes to look at the first entry of a leaf.
const PROBE_NS: usize = 500;

/// A stream that is open for reading and writing. A missing key reads as an empty stream, and any write
/// creates it. A stream stays when its last entry goes.
pub struct Stream<'a, 'm, M> {
    entries: Sequence<'a, 'm, M>,
    state: StreamState,
}

impl<'m> Keyspace<'m> {
    /// The stream in `key`.
    pub fn stream<'a, M: WorkMeter>(
        &'a mut self,
        key: impl Into<LookupKey<'a>>,
        meter: &'a M,
    ) -> Result<Stream<'a, 'm, M>, M::Error> {
        let entries = self.sequence(key.into(), ValueKind::Stream, meter)?;
        Ok(Stream { state: StreamState::decode(entries.value_parts()?.1), entries })
    }
}

impl<M: WorkMeter> Stream<'_, '_, M> {
    /// Whether the key exists.
    pub fn exists(&self) -> bool {
        self.entries.exists()
    }

    /// What the work on the stream is charged to.
    pub fn meter(&self) -> &M {
        self.entries.meter()
    }

    /// The number of entries.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether anything has been written since the stream was opened.
    pub fn has_changed(&self) -> bool {
        self.entries.has_changed()
    }

    /// What the stream remembers of the entries that it has had.
    pub fn state(&self) -> StreamState {
        self.state
    }

    /// Replaces the state, whose last id must be no less than that of any entry.
    pub fn set_state(&mut self, state: StreamState) -> Result<(), M::Error> {
        self.state = state;
        self.entries.set_state(&state.encode())
    }

    /// Adds an entry, whose id must be greater than the state's last.
    pub fn append<'f>(
        &mut self,
        id: StreamId,
        fields: impl Iterator<Item = (&'f [u8], &'f [u8])> + Clone,
    ) -> Result<(), M::Error> {
        assert!(id > self.state.last_id, "entries are in the order of their ids");
        let element = encode_entry(id, fields);
        if element.len() > MAX_ELEMENT_BYTES {
            return Err(ValueError::ElementTooLong.into());
        }
        let entries_added = self.state.entries_added.saturating_add(1);
        self.state = StreamState { last_id: id, entries_added, ..self.state };
        // A sequence can be given a tree only once it has a state.
        if !self.exists() {
            self.set_state(self.state)?;
        }
        self.entries.push_with_state(&element, &self.state.encode())
    }

    /// Removes the first `count` entries.
    pub fn trim(&mut self, count: usize) -> Result<(), M::Error> {
        self.entries.keep(count..self.len())
    }

    /// Removes the entries that have these ids, and returns how many there were.
    pub fn delete(&mut self, ids: &[StreamId]) -> Result<usize, M::Error> {
        let (mut ranks, mut state) = (Vec::new(), self.state);
        for &id in ids {
            if let (rank, Some(_)) = self.search(id)? {
                ranks.push(rank);
                state.max_deleted_id = state.max_deleted_id.max(id);
            }
        }
        ranks.sort_unstable();
        ranks.dedup();
        if !ranks.is_empty() {
            self.entries.remove_each(&ranks)?;
            self.set_state(state)?;
        }
        Ok(ranks.len())
    }

    /// The entry at `rank`, if the stream is that long.
    pub fn entry_at(&self, rank: usize) -> Result<Option<EntryView<'_>>, M::Error> {
        (rank < self.len()).then(|| self.entries.get(rank).map(EntryView::decode)).transpose()
    }

    /// The id of the first entry, or [`StreamId::MIN`].
    pub fn first_id(&self) -> Result<StreamId, M::Error> {
        Ok(self.entry_at(0)?.map_or(StreamId::MIN, |entry| entry.id))
    }

    /// The last entry, if there is any.
    pub fn last_entry(&self) -> Result<Option<EntryView<'_>>, M::Error> {
        self.entry_at(self.len().saturating_sub(1))
    }

    /// The entry with this id.
    pub fn get(&self, id: StreamId) -> Result<Option<EntryView<'_>>, M::Error> {
        Ok(self.search(id)?.1)
    }

    /// The number of entries whose ids are less than `id`.
    pub fn rank_of(&self, id: StreamId) -> Result<usize, M::Error> {
        Ok(self.search(id)?.0)
    }

    /// The number of entries whose ids are no greater than `id`.
    pub fn rank_after(&self, id: StreamId) -> Result<usize, M::Error> {
        id.next().map_or(Ok(self.len()), |next| self.rank_of(next))
    }

    /// Shows the entries that have these ranks.
    #[inline]
    pub fn for_each<'s>(
        &'s self,
        ranks: Range<usize>,
        direction: Direction,
        mut visit: impl FnMut(EntryView<'s>) -> Result<(), M::Error>,
    ) -> Result<(), M::Error> {
        self.entries.for_each(ranks, direction, |_, element| {
            visit(EntryView::decode(element)).map(ControlFlow::Continue)
        })
    }

    /// The same, until `visit` breaks.
    pub fn for_each_until(
        &self,
        ranks: Range<usize>,
        direction: Direction,
        mut visit: impl FnMut(EntryView<'_>) -> Result<ControlFlow<()>, M::Error>,
    ) -> Result<(), M::Error> {
        self.entries.for_each(ranks, direction, |_, element| visit(EntryView::decode(element)))
    }

    /// The rank that `id` has or would have, and its entry.
    fn search(&self, id: StreamId) -> Result<(usize, Option<EntryView<'_>>), M::Error> {
        if id > self.state.last_id {
            return Ok((self.len(), None));
        }
        if id == StreamId::MIN || self.is_empty() {
            return Ok((0, None));
        }
        let chunk = self.entries.chunk_at(self.rank_near(id)?)?;
        self.meter().charge(PROBE_NS + chunk.run.len())?;
        let mut entries = chunk.ranks.clone().zip(elements(chunk.run).map(EntryView::decode));
        let found = entries.find(|(_, entry)| entry.id >= id);
        Ok(found.map_or((chunk.ranks.end, None), |(rank, entry)| {
            (rank, Some(entry).filter(|it| it.id == id))
        }))
    }

    /// A rank in the last leaf whose first id is at most `id`, or else in the first leaf.
    ///
    /// The tree knows no ids, so this probes the starts of leaves. A reader that keeps up finds its place in
    /// the last one. Otherwise ids are mostly times, from which a place can be guessed. Every third probe
    /// bisects, in case they are not.
    fn rank_near(&self, id: StreamId) -> Result<usize, M::Error> {
        let probe = |rank| {
            self.meter().charge(PROBE_NS)?;
            let (ranks, start) = self.entries.start_of_chunk(rank, MAX_ID_BYTES)?;
            Ok::<_, M::Error>((ranks, EntryView::decode(start).id))
        };
        let mut above = probe(self.len() - 1)?;
        if above.1 <= id {
            return Ok(above.0.start);
        }
        let mut below = probe(0)?;
        for step in 1.. {
            let between = below.0.end..above.0.start;
            if between.is_empty() || below.1 >= id {
                break;
            }
            let distance = |to: StreamId| (u128::from(to) - u128::from(below.1)) as f64;
            let share = if step % 3 == 0 { 0.5 } else { distance(id) / distance(above.1) };
            let guess = below.0.start + (share * (between.end - below.0.start) as f64) as usize;
            let probed = probe(guess.clamp(between.start, between.end - 1))?;
            if probed.1 <= id { below = probed } else { above = probed }
        }
        Ok(below.0.start)
    }
}
