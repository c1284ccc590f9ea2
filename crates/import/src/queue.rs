//! The writes that wait for one part, and the batches in which they are sent.

use std::collections::VecDeque;

use commands::MAX_REQUEST_BYTES;

use crate::feed::FeedError;
use crate::part::Part;

/// A batch is a transaction, in which a write costs more the more pages have been written before it.
const MAX_BATCH_BYTES: usize = 16 << 10;
const MAX_BATCH_WEIGHT: usize = 64;
/// A batch that runs out of time voids the rest of its round, so a long queue is not sent whole.
const MAX_ROUND_BYTES: usize = 2 << 20;
/// Commands must fit in a request, beside the rest of their batch.
const MAX_REPLAYED_BYTES: usize = MAX_REQUEST_BYTES / 2;
/// What a queued entry takes, besides its commands.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>();
/// A command can run out of time through no fault of its own, so it is tried this often.
const MAX_ATTEMPTS: u8 = 5;

/// The commands that take a part to one position.
pub(crate) struct Entry {
    pub position: u64,
    pub commands: Vec<u8>,
    /// About how many keys or members they write.
    pub weight: usize,
    pub kind: EntryKind,
}

#[derive(PartialEq, Eq)]
pub(crate) enum EntryKind {
    /// The commands build a copy of a key. Nothing can take their place if they fail.
    Copied,
    /// The commands are the source's own.
    Replayed,
    /// The same, but for this reason a lane would not get from them what the source got.
    Unreplayable(Box<str>),
}

/// Entries in the order of their positions.
#[derive(Default)]
pub(crate) struct WriteQueue {
    entries: VecDeque<Entry>,
    bytes: usize,
    has_unreplayable: bool,
    /// Up to this position each entry is sent alone, to find the one that has made a batch fail.
    isolates_until: Option<u64>,
    /// How often the first entry has failed alone.
    failures: u8,
}

impl WriteQueue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_unreplayable(&self) -> bool {
        self.has_unreplayable
    }

    pub fn last_position(&self) -> Option<u64> {
        self.entries.back().map(|entry| entry.position)
    }

    /// The position of the first entry that does more than move the mark.
    pub fn first_write(&self) -> Option<u64> {
        self.entries.iter().find(|entry| !entry.commands.is_empty()).map(|entry| entry.position)
    }

    pub fn push(&mut self, mut entry: Entry) {
        self.bytes += entry.commands.len();
        match self.entries.pop_back_if(|last| last.position == entry.position) {
            Some(mut last) => {
                last.commands.extend(entry.commands);
                last.weight += entry.weight;
                if last.kind == EntryKind::Replayed {
                    last.kind = entry.kind;
                }
                entry = last;
            }
            None => self.bytes += ENTRY_OVERHEAD_BYTES,
        }
        if (entry.kind == EntryKind::Replayed) && (entry.commands.len() > MAX_REPLAYED_BYTES) {
            entry.kind = EntryKind::Unreplayable("a command is too long to be replayed".into());
        }
        self.has_unreplayable |= matches!(entry.kind, EntryKind::Unreplayable(_));
        self.entries.push_back(entry);
    }

    /// Adds an entry that only moves the mark. A part that is stalled needs only the latest of these.
    pub fn push_mark(&mut self, position: u64) {
        if self.entries.pop_back_if(|entry| entry.commands.is_empty()).is_some() {
            self.bytes -= ENTRY_OVERHEAD_BYTES;
        }
        self.push(Entry { position, commands: Vec::new(), weight: 0, kind: EntryKind::Replayed });
    }

    /// Empties the queue.
    pub fn take(&mut self) -> VecDeque<Entry> {
        std::mem::take(self).entries
    }

    /// Drops the entries that a mark at `position` covers.
    pub fn confirm(&mut self, position: u64) {
        self.failures = 0;
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.position <= position) {
            self.bytes -= entry.commands.len() + ENTRY_OVERHEAD_BYTES;
        }
        // Another worker may have got past an entry that this one has given up on.
        self.has_unreplayable = self.has_unreplayable
            && self.entries.iter().any(|it| matches!(it.kind, EntryKind::Unreplayable(_)));
        if self.entries.is_empty() {
            self.entries = VecDeque::new();
        }
    }

    /// Sends one round, in batches that each expect the mark which the one before will leave.
    pub fn send(&self, part: Part, mark: &[u8], header: &[u8], mut send: impl FnMut(Vec<u8>)) {
        assert!(!self.has_unreplayable, "such an entry must take a detour");
        let mut entries = self.entries.iter().peekable();
        let (mut expected, mut sent_bytes) = (mark.to_vec(), 0);
        while let Some(first) = entries.next().filter(|_| sent_bytes < MAX_ROUND_BYTES) {
            let (mut batch, mut bytes, mut weight) =
                (vec![first], first.commands.len(), first.weight);
            let is_alone = Some(first.position) <= self.isolates_until;
            while let Some(next) = entries.next_if(|next| {
                let fits = (bytes + next.commands.len() <= MAX_BATCH_BYTES)
                    && (weight + next.weight <= MAX_BATCH_WEIGHT);
                fits && !is_alone
            }) {
                bytes += next.commands.len();
                weight += next.weight;
                batch.push(next);
            }
            let positions = Vec::from_iter(batch.iter().map(|entry| entry.position.to_string()));
            let pairs = positions
                .iter()
                .zip(&batch)
                .flat_map(|(position, entry)| [position.as_bytes(), &entry.commands]);
            send(part.request(
                "APPLY",
                &Vec::from_iter([&expected[..], header].into_iter().chain(pairs)),
            ));
            sent_bytes += bytes;
            expected = [header, &batch[batch.len() - 1].position.to_le_bytes()].concat();
        }
    }

    /// The batch that begins the queue has been rolled back.
    pub fn handle_failure(&mut self, reason: &str) -> Result<(), FeedError> {
        if self.entries.front().map(|entry| entry.position) > self.isolates_until {
            self.isolates_until =
                self.entries.iter().take(MAX_BATCH_WEIGHT).next_back().map(|it| it.position);
            return Ok(());
        }
        self.failures += 1;
        if self.failures < MAX_ATTEMPTS {
            return Ok(());
        }
        let first = self.entries.front_mut();
        let first = first.filter(|it| (it.kind != EntryKind::Copied) && !it.commands.is_empty());
        first.ok_or_else(|| FeedError::Inapplicable(reason.to_owned()))?.kind =
            EntryKind::Unreplayable(reason.into());
        self.has_unreplayable = true;
        Ok(())
    }
}
