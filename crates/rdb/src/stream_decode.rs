//! Reads a stream, in pieces: first its entries, then its state, and then each group.
//!
//! ```text
//! stream   | count | base id: 16, listpack | ... | state | count | group | ... |
//! listpack | live entries | deleted entries | count | shared field | ... | 0 | entry | ... |
//! entry    | flags | id less the base: 2 items | values, or count and pairs | number of items |
//! group    | name | position | count | id: 16, time: 8, deliveries | ... | count | consumer | ... |
//! consumer | name | times | count | id: 16 | ... |
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Read;

use keyspace::{
    ConsumerTimes, ConsumerValue, Delivery, GroupPosition, GroupValue, MAX_ELEMENT_BYTES,
    StreamEntry, StreamId, StreamState, StreamValue, Value,
};

use crate::error::{RdbError, RdbResult};
use crate::format::{Container, DELETED_ENTRY, ENTRY_WITH_SHARED_FIELDS};
use crate::input::Input;
use crate::packed::PackedItems;

const MALFORMED: RdbError = RdbError::Malformed("a stream is not well formed");
const PENDING_PER_PIECE: usize = 256;

/// What is left to read of a stream.
pub struct StreamDecoder {
    revision: u8,
    /// How many listpacks have yet to be opened.
    nodes: u64,
    open: Option<OpenNode>,
    /// Until the state has been read, the least that it can be.
    state: StreamState,
    first_id: StreamId,
    /// How many groups are left, once the state has been read.
    groups: Option<u64>,
    group_names: BTreeSet<Vec<u8>>,
    /// The pieces of the last group. Its pending entries come before their consumers, so it is read whole.
    ready: VecDeque<StreamValue>,
}

struct OpenNode {
    items: PackedItems,
    base_id: StreamId,
    shared_fields: Vec<Vec<u8>>,
}

impl StreamDecoder {
    pub fn begin(revision: u8, input: &mut Input<impl Read>) -> RdbResult<Self> {
        Ok(Self {
            revision,
            nodes: input.length()?,
            open: None,
            state: StreamState::default(),
            first_id: StreamId::MAX,
            groups: None,
            group_names: BTreeSet::new(),
            ready: VecDeque::new(),
        })
    }

    /// The next piece. Even an empty stream has one.
    pub fn next_piece(&mut self, input: &mut Input<impl Read>) -> RdbResult<Option<StreamValue>> {
        match self.groups {
            None => return self.entries_piece(input).map(Some),
            Some(groups @ 1..) if self.ready.is_empty() => {
                self.read_group(input)?;
                self.set_groups_left(groups - 1, input)?;
            }
            Some(_) => {}
        }
        Ok(self.ready.pop_front())
    }

    fn entries_piece(&mut self, input: &mut Input<impl Read>) -> RdbResult<StreamValue> {
        let (mut entries, mut read, mut bytes) = (Vec::new(), 0, 0);
        while !Value::is_full_piece(read, bytes) {
            let Some((entry, is_live)) = self.next_entry(input)? else {
                self.read_state(input)?;
                break;
            };
            read += 1;
            bytes += entry.raw_bytes() + entry.fields.len();
            if is_live {
                if entry.id <= self.state.last_id || entry.fields.is_empty() {
                    return Err(MALFORMED);
                }
                self.first_id = self.first_id.min(entry.id);
                self.state.last_id = entry.id;
                self.state.entries_added += 1;
                entries.push(entry);
            }
        }
        Ok(StreamValue { state: self.state, entries, groups: BTreeMap::new() })
    }

    /// The next entry, and whether it has not been deleted.
    fn next_entry(
        &mut self,
        input: &mut Input<impl Read>,
    ) -> RdbResult<Option<(StreamEntry, bool)>> {
        loop {
            if let Some(node) = &mut self.open
                && !node.items.has_ended(input)?
            {
                return node.entry(input).map(Some);
            }
            let Some(nodes) = self.nodes.checked_sub(1) else { return Ok(None) };
            self.nodes = nodes;
            self.open = Some(OpenNode::begin(input)?);
        }
    }

    fn read_state(&mut self, input: &mut Input<impl Read>) -> RdbResult<()> {
        if input.length()? != self.state.entries_added {
            return Err(MALFORMED);
        }
        let mut stated = StreamState { last_id: counted_id(input)?, ..self.state };
        if self.revision >= 2 {
            let _first_id = counted_id(input)?;
            stated.max_deleted_id = counted_id(input)?;
            stated.entries_added = input.length()?;
        }
        self.state = self.state.max(stated);
        self.set_groups_left(input.length()?, input)
    }

    fn set_groups_left(&mut self, groups: u64, input: &mut Input<impl Read>) -> RdbResult<()> {
        self.groups = Some(groups);
        // Revision 4 added idempotent producers: two settings, each producer's recent ids, and two counts.
        // They only serve an option of `XADD` that Stripewell refuses.
        if groups == 0 && self.revision >= 4 {
            input.skip_lengths(2)?;
            input.for_each(|input| {
                input.skip_string()?;
                input.for_each(|input| input.skip_string().and_then(|()| input.skip_lengths(2)))
            })?;
            input.skip_lengths(2)?;
        }
        Ok(())
    }

    fn read_group(&mut self, input: &mut Input<impl Read>) -> RdbResult<()> {
        let (name, last_id) = (input.string()?, counted_id(input)?);
        let entries_read = match self.revision {
            2.. => Some(input.length()?).filter(|count| count.cast_signed() >= 0),
            // The first revision has no such count. As in Redis, it is worked out only at the two ends.
            _ if last_id == self.state.last_id => Some(self.state.entries_added),
            _ => (last_id <= self.first_id).then(|| (last_id == self.first_id).into()),
        };
        let position = GroupPosition { last_id, entries_read };
        if !self.group_names.insert(name.clone()) {
            return Err(MALFORMED);
        }
        let (state, consumers) = (self.state, self.read_consumers(input)?);
        let mut add_piece = |consumers| {
            let groups = [(name.clone(), GroupValue { position, consumers })].into();
            self.ready.push_back(StreamValue { state, entries: Vec::new(), groups });
        };
        let (mut piece, mut parts, mut bytes) = (BTreeMap::new(), 0, 0);
        for (name, ConsumerValue { times, pending }) in consumers {
            let pieces = pending.len().div_ceil(PENDING_PER_PIECE).max(1);
            let mut rest = pending.into_iter();
            for _ in 0..pieces {
                let pending = BTreeMap::from_iter(rest.by_ref().take(PENDING_PER_PIECE));
                parts += 1 + pending.len();
                bytes += name.len();
                piece.insert(name.clone(), ConsumerValue { times, pending });
                if parts > PENDING_PER_PIECE || Value::is_full_piece(0, bytes) {
                    add_piece(std::mem::take(&mut piece));
                    parts = 0;
                    bytes = 0;
                }
            }
        }
        add_piece(piece);
        Ok(())
    }

    fn read_consumers(
        &self,
        input: &mut Input<impl Read>,
    ) -> RdbResult<BTreeMap<Vec<u8>, ConsumerValue>> {
        let (mut unowned, mut consumers) = (BTreeMap::new(), BTreeMap::new());
        input.for_each(|input| {
            let (id, at_ms) = (raw_id(input)?, time(input)?.unwrap_or(0));
            let earlier = unowned.insert(id, Delivery { at_ms, count: input.length()? });
            earlier.map_or(Ok(()), |_| Err(MALFORMED))
        })?;
        let mut read_owned = |input: &mut Input<_>, owned: &mut BTreeMap<_, _>| {
            input.for_each(|input| {
                owned.extend([unowned.remove_entry(&raw_id(input)?).ok_or(MALFORMED)?]);
                Ok(())
            })
        };
        input.for_each(|input| {
            let (name, seen_ms) = (input.string()?, time(input)?.unwrap_or(0));
            let active_ms = if self.revision >= 3 { time(input)? } else { Some(seen_ms) };
            let (times, mut pending) = (ConsumerTimes { seen_ms, active_ms }, BTreeMap::new());
            read_owned(input, &mut pending)?;
            let earlier = consumers.insert(name, ConsumerValue { times, pending });
            earlier.map_or(Ok(()), |_| Err(MALFORMED))
        })?;
        // Revision 5 added the entries that consumers have given back. Here they go to a consumer with an
        // empty name, from which any other can claim them.
        if self.revision >= 5 {
            let mut given_back = BTreeMap::new();
            read_owned(input, &mut given_back)?;
            if !given_back.is_empty() {
                consumers.entry(Vec::new()).or_default().pending.extend(given_back);
            }
        }
        if unowned.is_empty() { Ok(consumers) } else { Err(MALFORMED) }
    }
}

impl OpenNode {
    fn begin(input: &mut Input<impl Read>) -> RdbResult<Self> {
        let base_id = u128::from_be_bytes(input.string()?.try_into().or(Err(MALFORMED))?).into();
        let items = PackedItems::new(Container::Listpack, input)?;
        let mut node = Self { items, base_id, shared_fields: Vec::new() };
        let [_live, _deleted, shared] = node.numbers(input)?;
        let mut bytes = 0;
        for _ in 0..shared {
            bytes += 1 + node.shared_fields.push_mut(node.items.item(input)?).len();
            if bytes > 16 * MAX_ELEMENT_BYTES {
                return Err(RdbError::StringTooLong(MAX_ELEMENT_BYTES));
            }
        }
        if node.numbers(input)? == [0] { Ok(node) } else { Err(MALFORMED) }
    }

    /// An entry that is too long for any lane is cut short, to one that is still too long.
    fn entry(&mut self, input: &mut Input<impl Read>) -> RdbResult<(StreamEntry, bool)> {
        let [flags, ms, seq] = self.numbers(input)?;
        let base = self.base_id;
        let id = StreamId { ms: base.ms.wrapping_add(ms), seq: base.seq.wrapping_add(seq) };
        let shares_fields = flags & ENTRY_WITH_SHARED_FIELDS != 0;
        let [count] =
            if shares_fields { [self.shared_fields.len() as u64] } else { self.numbers(input)? };
        let (mut fields, mut bytes) = (Vec::new(), 0);
        for index in 0..count as usize {
            let name = (!shares_fields).then(|| self.items.item(input)).transpose()?;
            let value = self.items.item(input)?;
            if bytes <= MAX_ELEMENT_BYTES {
                let name = name.unwrap_or_else(|| self.shared_fields[index].clone());
                bytes += 1 + name.len() + value.len().saturating_sub(2);
                fields.push((name, value));
            }
        }
        let [_items] = self.numbers(input)?;
        Ok((StreamEntry { id, fields }, flags & DELETED_ENTRY == 0))
    }

    fn numbers<const N: usize>(&mut self, input: &mut Input<impl Read>) -> RdbResult<[u64; N]> {
        let mut numbers = [0; N];
        for number in &mut numbers {
            let text = self.items.item(input)?;
            let parsed = str::from_utf8(&text).ok().and_then(|it| it.parse::<i64>().ok());
            *number = parsed.ok_or(MALFORMED)?.cast_unsigned();
        }
        Ok(numbers)
    }
}

fn counted_id(input: &mut Input<impl Read>) -> RdbResult<StreamId> {
    Ok(StreamId { ms: input.length()?, seq: input.length()? })
}

fn raw_id(input: &mut Input<impl Read>) -> RdbResult<StreamId> {
    Ok(u128::from_be_bytes(input.array()?).into())
}

/// A time, unless it is negative, which stands for none.
fn time(input: &mut Input<impl Read>) -> RdbResult<Option<u64>> {
    Ok(input.time_ms()?.try_into().ok())
}
