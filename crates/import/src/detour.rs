//! Takes a part past commands that cannot be replayed, by copying the keys that they write.
//!
//! Such a key is *stale*. The master gives its value as it is at some later offset, so every command up to that
//! offset which names the key is left out. Whatever else those commands write is stale too.
//!
//! Meanwhile the part is not as the source was at any one offset. So its mark has a stage of its own, from which
//! nobody resumes and nobody cuts over, and counts the steps of the detour.

use std::collections::BTreeSet;

use commands::keys_of_write;
use rdb::{PayloadReader, RdbError};
use resp::{ParseProgress, RequestParser, encode_request};

use crate::feed::FeedError;
use crate::queue::{Entry, EntryKind, WriteQueue};
use crate::snapshot::encode_piece;
use crate::stream::LIMITS;

/// What some keys of a master held at one moment.
pub struct KeyCopies {
    /// The length of the master's stream at that moment.
    pub offset: u64,
    /// One for each key that was asked for, which is empty if the key did not exist.
    pub values: Vec<Option<DumpedValue>>,
}

/// What a master says of one key.
pub struct DumpedValue {
    /// Its reply to `DUMP`.
    pub payload: Vec<u8>,
    /// When the key expires.
    pub expires_at_ms: Option<u64>,
}

/// Stale keys that are copied at one moment, since commands have linked them. Copied apart, two keys between which
/// elements keep moving would make each other stale for ever.
struct StaleKeys {
    keys: BTreeSet<Vec<u8>>,
    /// Why the first of them became stale.
    reason: Box<str>,
    /// The offset at which they were copied, once all have been.
    copied_at: Option<u64>,
}

/// Every key that a command which was left out writes is in some [`StaleKeys`], until a copy from after that
/// command has been queued. No command that is queued names a key that was stale when it arrived.
pub(crate) struct Detour {
    /// The header of the part's marks, which no other series of steps has had.
    pub header: Vec<u8>,
    /// Its positions are steps.
    pub queue: WriteQueue,
    /// The offset of the first write that has taken the detour.
    pub first_write: u64,
    steps: u64,
    stale: Vec<StaleKeys>,
}

impl Detour {
    pub fn new(header: Vec<u8>, first_write: u64) -> Self {
        Self { header, queue: WriteQueue::default(), first_write, steps: 0, stale: Vec::new() }
    }

    pub fn has_stale_keys(&self) -> bool {
        !self.stale.is_empty()
    }

    /// Says that every write up to `offset` has been pushed. Keys that were copied by then are stale no more.
    pub fn advance(&mut self, offset: u64) {
        self.stale.retain(|group| group.copied_at.is_none_or(|copied_at| copied_at > offset));
    }

    /// Queues the stream's next `entry`, or leaves it out.
    pub fn push(&mut self, entry: Entry) {
        if entry.kind == EntryKind::Copied {
            return self.queue_step(entry);
        }
        let (named, written) = keys_of(&entry.commands);
        let linked = self.stale.iter_mut().find(|group| !group.keys.is_disjoint(&named));
        match (linked, &entry.kind) {
            (Some(group), _) if written.is_subset(&group.keys) => {}
            (Some(group), _) => {
                group.keys.extend(written);
                group.copied_at = None;
            }
            (None, EntryKind::Unreplayable(reason)) => {
                self.stale.push(StaleKeys {
                    keys: written,
                    reason: reason.clone(),
                    copied_at: None,
                });
            }
            (None, _) if entry.commands.is_empty() => {}
            (None, _) => self.queue_step(entry),
        }
    }

    /// Goes on after a step has proved unreplayable. That changes what the later steps mean, and requests for them
    /// may still be on their way, so the marks get a new `header`.
    pub fn replan(&mut self, header: Vec<u8>) {
        self.header = header;
        // These became stale only after the queued commands had run.
        let later = std::mem::take(&mut self.stale);
        self.queue.take().into_iter().for_each(|entry| self.push(entry));
        self.stale.extend(later);
    }

    /// Some keys that must be copied together.
    pub fn wanted_keys(&self) -> Option<&BTreeSet<Vec<u8>>> {
        self.stale.iter().find(|group| group.copied_at.is_none()).map(|group| &group.keys)
    }

    /// Queues the `copies` of [`Self::wanted_keys`].
    pub fn handle_copies(&mut self, copies: KeyCopies) -> Result<(), FeedError> {
        let group = self.stale.iter_mut().find(|group| group.copied_at.is_none());
        let group = group.expect("some keys were wanted");
        assert_eq!(group.keys.len(), copies.values.len(), "each key has one copy");
        group.copied_at = Some(copies.offset);
        let reason = group.reason.clone();
        for (key, value) in group.keys.clone().iter().zip(copies.values) {
            self.queue_copy(key, value)
                .map_err(|refusal| FeedError::Inapplicable(format!("{reason}. {refusal}")))?;
        }
        Ok(())
    }

    fn queue_copy(&mut self, key: &[u8], value: Option<DumpedValue>) -> Result<(), FeedError> {
        let copied =
            |commands, weight| Entry { position: 0, commands, weight, kind: EntryKind::Copied };
        let mut deletion = Vec::new();
        encode_request(&mut deletion, &[b"UNLINK", key]);
        self.queue_step(copied(deletion, 1));
        let Some(DumpedValue { payload, expires_at_ms }) = value else { return Ok(()) };
        let unreadable = |error: RdbError| {
            let key = status::format::key(key);
            FeedError::Inapplicable(format!("Stripewell cannot read the value of {key}: {error}"))
        };
        let mut reader = PayloadReader::new(&payload, usize::MAX).map_err(unreadable)?;
        while let Some(piece) = reader.next_piece().map_err(unreadable)? {
            let commands = encode_piece(key, expires_at_ms, &piece)?;
            self.queue_step(copied(commands, piece.member_count().max(1)));
        }
        Ok(())
    }

    fn queue_step(&mut self, entry: Entry) {
        self.steps += 1;
        self.queue.push(Entry { position: self.steps, ..entry });
    }
}

/// The keys that the source's `commands` name, and those that they may write.
fn keys_of(mut commands: &[u8]) -> (BTreeSet<Vec<u8>>, BTreeSet<Vec<u8>>) {
    let (mut named, mut written) = (BTreeSet::new(), BTreeSet::new());
    let mut parser = RequestParser::default();
    while !commands.is_empty() {
        let request = parser.parse(commands, &mut ParseProgress::default(), LIMITS);
        let request = request.ok().flatten().expect("the stream's reader has parsed it");
        for (key, is_written) in keys_of_write(request.args) {
            named.insert(key.to_vec());
            written.extend(is_written.then(|| key.to_vec()));
        }
        commands = &commands[request.length..];
    }
    (named, written)
}
