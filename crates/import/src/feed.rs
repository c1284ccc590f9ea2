//! The writes of one shard, on their way to its parts.
//!
//! The feed works in *rounds*: [`ShardFeed::poll_requests`] gives requests for all that is queued, and each
//! reply that arrives is passed to [`ShardFeed::handle_reply`] in order. A lost request or reply needs no
//! report, since the next round sends again whatever no mark has been seen to cover.

use std::collections::VecDeque;

use cluster::HashSlot;
use commands::CLEARED_POSITION;
use resp::RespReply;

use crate::mark::{Mark, Stage, position_under};
use crate::part::{Part, PartTable};
use crate::server_info::Lineage;

/// A batch is a transaction, in which a write costs more the more pages have been written before it.
const MAX_BATCH_BYTES: usize = 16 << 10;
const MAX_BATCH_WEIGHT: usize = 64;
/// What a queued entry takes, besides its commands.
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// A command can run out of time through no fault of its own, so it is tried this often.
const MAX_ATTEMPTS: u8 = 5;

/// Why a feed cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// A mark is not where this feed left it. A new feed must read the marks again.
    #[error("another node has written to the lanes, or one of them has been given up")]
    Overtaken,
    /// The source has something that no lane can apply. Going on would skip it.
    #[error("{0}")]
    Inapplicable(String),
}

/// A request for the owner of one part.
pub struct FeedRequest {
    /// The part's index in the [`PartTable`].
    pub index: usize,
    /// The part.
    pub part: Part,
    /// The request, in RESP.
    pub bytes: Vec<u8>,
}

/// The commands that take a part to one position.
struct Entry {
    position: u64,
    commands: Vec<u8>,
    /// About how many keys or members they write.
    weight: usize,
}

#[derive(Default)]
struct PartFeed {
    /// The part's mark, as its owner last gave it.
    mark: Vec<u8>,
    /// The position that the part is known to have reached in the present stage.
    saved: Option<u64>,
    /// In order of position, and all beyond `saved`.
    queue: VecDeque<Entry>,
    /// Up to this position each entry is sent alone, to find the one that has made a batch fail.
    isolates_until: Option<u64>,
    /// How often the first entry has failed alone.
    failures: u8,
    /// Whether a request of this round has failed. The later ones expected it to succeed.
    has_failed: bool,
}

/// One shard's writes.
///
/// No part's mark is ever moved past a write that the part lacks: positions are pushed in order, and an entry
/// leaves its queue only once a mark covers it.
pub struct ShardFeed {
    table: PartTable,
    parts: Vec<PartFeed>,
    stage: Stage,
    header: Vec<u8>,
    /// Every write up to this position has been pushed.
    position: u64,
    queued_bytes: usize,
    obstacle: Option<String>,
}

impl ShardFeed {
    /// A feed for parts that have these `marks`. Go on with [`Self::resume`] or [`Self::begin_clearing`].
    pub fn new(table: PartTable, marks: impl IntoIterator<Item = Vec<u8>>) -> Self {
        let parts =
            Vec::from_iter(marks.into_iter().map(|mark| PartFeed { mark, ..Default::default() }));
        assert_eq!(parts.len(), table.parts().len(), "each part has one mark");
        Self {
            table,
            parts,
            stage: Stage::Clearing,
            header: Vec::new(),
            position: 0,
            queued_bytes: 0,
            obstacle: None,
        }
    }

    /// Takes up the stream of a master with this `lineage`, and returns the offset after which it is needed.
    ///
    /// Returns `None` unless every part holds a prefix of that master's history. After a failover, one part
    /// may have writes that the new master never got, although the least advanced part has none.
    pub fn resume(&mut self, lineage: &Lineage) -> Option<u64> {
        let offset_of = |part: &PartFeed| lineage.offset_of(&Mark::parse(&part.mark)?);
        let offsets = self.parts.iter().map(offset_of).collect::<Option<Vec<_>>>()?;
        let least = *offsets.iter().min()?;
        self.begin(Stage::Streaming, &lineage.id, least);
        for (part, offset) in self.parts.iter_mut().zip(offsets) {
            part.saved = Some(offset);
        }
        Some(least)
    }

    /// Fails if the parts hold a whole copy that may be better than what a master with this `lineage` has. That
    /// master has run under the replication ids in `histories`, or has succeeded those that did.
    pub fn check_replaceable(
        &self,
        lineage: &Lineage,
        histories: &[String],
    ) -> Result<(), FeedError> {
        let marks = self.parts.iter().filter_map(|part| Mark::parse(&part.mark));
        let copies = Vec::from_iter(marks.filter(|mark| mark.stage == Stage::Streaming));
        let is_known =
            |mark: &Mark| (mark.history == lineage.id) || histories.contains(&mark.history);
        if copies.is_empty() || copies.iter().any(is_known) {
            return Ok(());
        }
        Err(FeedError::Inapplicable(
            "it has restarted, or has taken the place of a master that it did not follow to the end. So it may lack \
             writes that were copied from there, and the copy here is kept until you ask for a new one"
                .to_owned(),
        ))
    }

    /// Begins a new copy, which `name` tells from all others, by deleting the keys of every part.
    pub fn begin_clearing(&mut self, name: &str) {
        self.begin(Stage::Clearing, name, CLEARED_POSITION);
    }

    /// Goes on to the pieces of a snapshot, whose positions count from 1.
    pub fn begin_copying(&mut self, name: &str) {
        assert!(self.stage == Stage::Clearing && self.is_settled(), "the parts must be empty");
        self.begin(Stage::Copying, name, 0);
    }

    /// Goes on to the stream that follows the snapshot, which must have ended and matched its checksum.
    pub fn begin_streaming(&mut self, replication_id: &str, offset: u64) {
        assert!(self.stage == Stage::Copying && self.is_settled(), "the snapshot must be saved");
        self.begin(Stage::Streaming, replication_id, offset);
    }

    fn begin(&mut self, stage: Stage, history: &str, position: u64) {
        self.stage = stage;
        self.header = Mark::header(stage, history);
        self.position = position;
        self.queued_bytes = 0;
        for part in &mut self.parts {
            *part = PartFeed { mark: std::mem::take(&mut part.mark), ..Default::default() };
        }
    }

    /// Queues a command that writes about `weight` keys or members in `slot`, and is part of reaching
    /// `position`. Call [`Self::advance`] before the next round.
    pub(crate) fn push(
        &mut self,
        position: u64,
        slot: HashSlot,
        command: Vec<u8>,
        weight: usize,
    ) -> Result<(), FeedError> {
        assert!(position > self.position && self.stage != Stage::Clearing);
        let index = self.table.index_of(slot).ok_or_else(|| {
            FeedError::Inapplicable(format!(
                "it has a key of slot {slot}, which was another master's. Slots must not move during \
                 an import: if they have, cancel it and start anew"
            ))
        })?;
        let part = &mut self.parts[index];
        if part.saved >= Some(position) {
            return Ok(());
        }
        self.queued_bytes += command.len();
        match part.queue.back_mut().filter(|last| last.position == position) {
            Some(last) => {
                last.commands.extend(command);
                last.weight += weight;
            }
            None => {
                self.queued_bytes += ENTRY_OVERHEAD_BYTES;
                part.queue.push_back(Entry { position, commands: command, weight });
            }
        }
        Ok(())
    }

    /// Says that every write up to `position` has been pushed.
    pub(crate) fn advance(&mut self, position: u64) {
        assert!(position >= self.position);
        self.position = position;
    }

    /// The position up to which every write has been pushed.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The position up to which every write is saved.
    pub fn saved_position(&self) -> u64 {
        let firsts = self
            .parts
            .iter()
            .filter_map(|part| part.queue.iter().find(|it| !it.commands.is_empty()));
        firsts.map(|entry| entry.position - 1).min().unwrap_or(self.position)
    }

    /// The memory that the queues take.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Whether every part's mark shows all that has been pushed.
    pub fn is_settled(&self) -> bool {
        let has_arrived =
            |part: &PartFeed| position_under(&self.header, &part.mark) >= Some(self.position);
        self.parts.iter().all(has_arrived)
    }

    /// Why an owner has refused a request of the latest round for now, if one has.
    pub fn obstacle(&self) -> Option<&str> {
        self.obstacle.as_deref()
    }

    /// The requests of the next round. With `moves_idle_marks`, even parts that have no writes are brought
    /// up to date. The stream can be resumed only from the least mark, and the master keeps little of it.
    pub fn poll_requests(&mut self, moves_idle_marks: bool) -> Vec<FeedRequest> {
        let mut requests = Vec::new();
        self.obstacle = None;
        for (index, (feed, &part)) in self.parts.iter_mut().zip(self.table.parts()).enumerate() {
            feed.has_failed = false;
            let mut send = |bytes| requests.push(FeedRequest { index, part, bytes });
            let marked = position_under(&self.header, &feed.mark);
            if self.stage == Stage::Clearing {
                if marked != Some(CLEARED_POSITION) {
                    send(part.request("CLEAR", &[&feed.mark, &self.header]));
                }
                continue;
            }
            // A part that was ahead when the feed resumed keeps its mark until the others have caught up.
            let is_behind = marked < Some(self.position) && feed.saved <= Some(self.position);
            let last = feed.queue.back().map(|entry| entry.position);
            if is_behind && last < Some(self.position) && (moves_idle_marks || last.is_some()) {
                // A part that is stalled needs only the latest of these.
                if feed.queue.pop_back_if(|entry| entry.commands.is_empty()).is_none() {
                    self.queued_bytes += ENTRY_OVERHEAD_BYTES;
                }
                feed.queue.push_back(Entry {
                    position: self.position,
                    commands: Vec::new(),
                    weight: 0,
                });
            }
            feed.batches(part, &self.header, send);
        }
        requests
    }

    /// Handles the reply to a request of the latest round, about the part with this index.
    pub fn handle_reply(&mut self, index: usize, reply: &RespReply<'_>) -> Result<(), FeedError> {
        let feed = &mut self.parts[index];
        let mark = match *reply {
            RespReply::Bulk(mark) if mark == feed.mark => return Ok(()),
            RespReply::Bulk(mark) => mark,
            RespReply::Error(error) => {
                let error = String::from_utf8_lossy(error);
                match error.strip_prefix("ERR ") {
                    Some(reason) => return feed.handle_failure(reason),
                    // A redirection is routine, and the driver follows it.
                    None if error.starts_with("MOVED") || error.starts_with("ASK") => {}
                    None => self.obstacle = Some(error.into_owned()),
                }
                return Ok(());
            }
            _ => return Err(FeedError::Overtaken),
        };
        // Another worker may have moved the mark along the same stream, which does no harm. A scan's
        // cursors do not rise.
        let position = position_under(&self.header, mark)
            .filter(|&position| self.stage == Stage::Clearing || Some(position) >= feed.saved)
            .ok_or(FeedError::Overtaken)?;
        feed.mark = mark.to_vec();
        feed.saved = Some(position);
        feed.failures = 0;
        while let Some(entry) = feed.queue.pop_front_if(|entry| entry.position <= position) {
            self.queued_bytes -= entry.commands.len() + ENTRY_OVERHEAD_BYTES;
        }
        if feed.queue.is_empty() {
            feed.queue = VecDeque::new();
        }
        Ok(())
    }
}

impl PartFeed {
    /// Sends the whole queue, in batches that each expect the mark which the one before will leave.
    fn batches(&self, part: Part, header: &[u8], mut send: impl FnMut(Vec<u8>)) {
        let mut entries = self.queue.iter().peekable();
        let mut expected = self.mark.clone();
        while let Some(first) = entries.next() {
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
            expected = [header, &batch[batch.len() - 1].position.to_le_bytes()].concat();
        }
    }

    /// The batch that begins the queue has been rolled back.
    fn handle_failure(&mut self, reason: &str) -> Result<(), FeedError> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Ok(());
        }
        let first = self.queue.front().map(|entry| entry.position);
        if first > self.isolates_until {
            self.isolates_until =
                self.queue.iter().take(MAX_BATCH_WEIGHT).next_back().map(|it| it.position);
            return Ok(());
        }
        self.failures += 1;
        match self.failures {
            ..MAX_ATTEMPTS => Ok(()),
            _ => Err(FeedError::Inapplicable(reason.to_owned())),
        }
    }
}
