//! The writes of one shard, on their way to its parts.
//!
//! The feed works in *rounds*: [`ShardFeed::poll_requests`] gives requests for all that is queued, and each
//! reply that arrives is passed to [`ShardFeed::handle_reply`] in order. A lost request or reply needs no
//! report, since the next round sends again whatever no mark has been seen to cover.

use std::collections::BTreeSet;

use cluster::HashSlot;
use commands::CLEARED_POSITION;
use resp::RespReply;

use crate::detour::{Detour, KeyCopies};
use crate::mark::{Mark, Stage, position_under};
use crate::part::{Part, PartTable};
use crate::queue::{Entry, WriteQueue};
use crate::server_info::Lineage;

/// Why a feed cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// A mark is not where this feed left it. A new feed must read the marks again.
    #[error("another node has written to the lanes, or one of them has been given up")]
    Overtaken,
    /// The source has something that no lane can apply. Going on would skip it.
    #[error("{0}")]
    Inapplicable(String),
    /// Only the operator may have the lanes' copy replaced.
    #[error(
        "it has restarted, or has taken the place of a master that it did not follow to the end. So it may lack \
         writes that were copied from there, and the copy here is kept until you run `stripewell import \
         --replace-copy`"
    )]
    DoubtfulMaster,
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

#[derive(Default)]
struct PartFeed {
    /// The part's mark, as its owner last gave it.
    mark: Vec<u8>,
    /// The position that the part is known to have reached in the present stage, or that its detour takes it to.
    saved: Option<u64>,
    /// Its entries are all beyond `saved`.
    queue: WriteQueue,
    /// The writes that come before those of `queue`, if some of them cannot be replayed.
    detour: Option<Box<Detour>>,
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
    /// A name that no other feed has. With the number of the round, it names a detour.
    name: String,
    rounds: u64,
}

impl ShardFeed {
    /// A feed for parts that have these `marks`, which `name` tells from all others. Go on with [`Self::resume`] or
    /// [`Self::begin_clearing`].
    pub fn new(table: PartTable, marks: impl IntoIterator<Item = Vec<u8>>, name: String) -> Self {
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
            name,
            rounds: 0,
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
        Err(FeedError::DoubtfulMaster)
    }

    /// Begins this feed's one copy, by deleting the keys of every part.
    pub fn begin_clearing(&mut self) {
        self.begin(Stage::Clearing, &self.name.clone(), CLEARED_POSITION);
    }

    /// Goes on to the pieces of a snapshot, whose positions count from 1.
    pub fn begin_copying(&mut self) {
        assert!(self.stage == Stage::Clearing && self.is_settled(), "the parts must be empty");
        self.begin(Stage::Copying, &self.name.clone(), 0);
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

    /// Queues commands that write to `slot`. Call [`Self::advance`] before the next round.
    pub(crate) fn push(&mut self, slot: HashSlot, entry: Entry) -> Result<(), FeedError> {
        assert!(entry.position > self.position && self.stage != Stage::Clearing);
        let index = self.table.index_of(slot).ok_or_else(|| {
            FeedError::Inapplicable(format!(
                "it has a key of slot {slot}, which was another master's. Slots must not move during \
                 an import: if they have, cancel it and start anew"
            ))
        })?;
        self.parts[index].account_to(&mut self.queued_bytes, |part| part.push(entry));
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
        let firsts = self.parts.iter().filter_map(PartFeed::first_write);
        firsts.map(|position| position - 1).min().unwrap_or(self.position)
    }

    /// Some keys that the master must be asked for, at one moment, since a command on them cannot be replayed.
    pub fn wanted_keys(&self) -> Option<&BTreeSet<Vec<u8>>> {
        self.parts.iter().find_map(PartFeed::wanted_keys)
    }

    /// Takes the answer to the latest [`Self::wanted_keys`]. Nothing else may have been called since.
    pub fn handle_copies(&mut self, copies: KeyCopies) -> Result<(), FeedError> {
        assert!(copies.offset >= self.position, "the copies must be newer than what has been read");
        let part = self.parts.iter_mut().find(|part| part.wanted_keys().is_some());
        part.expect("some keys were wanted").account_to(&mut self.queued_bytes, |part| {
            part.detour.as_mut().expect("only a detour wants keys").handle_copies(copies)
        })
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
        self.rounds += 1;
        let detour_header = Mark::header(Stage::Detour, &format!("{} {}", self.name, self.rounds));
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
            feed.account_to(&mut self.queued_bytes, |feed| {
                let was_on_detour = feed.detour.is_some();
                feed.plan_detour(self.position, &detour_header);
                if let Some(detour) = &feed.detour {
                    return detour.queue.send(part, &feed.mark, &detour.header, send);
                }
                // A part that was ahead when the feed resumed keeps its mark until the others have caught up.
                let is_behind = marked < Some(self.position) && feed.saved <= Some(self.position);
                let last = feed.queue.last_position();
                let moves_mark = moves_idle_marks || was_on_detour || last.is_some();
                if is_behind && last < Some(self.position) && moves_mark {
                    feed.queue.push_mark(self.position);
                }
                feed.queue.send(part, &feed.mark, &self.header, send);
            });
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
        let position = match &feed.detour {
            Some(detour) => position_under(&detour.header, mark),
            None => position_under(&self.header, mark)
                .filter(|&position| self.stage == Stage::Clearing || Some(position) >= feed.saved),
        };
        let position = position.ok_or(FeedError::Overtaken)?;
        feed.mark = mark.to_vec();
        if feed.detour.is_none() {
            feed.saved = Some(position);
        }
        feed.account_to(&mut self.queued_bytes, |feed| feed.sent_queue().confirm(position));
        Ok(())
    }
}

impl PartFeed {
    fn queued_bytes(&self) -> usize {
        self.queue.bytes() + self.detour.as_ref().map_or(0, |detour| detour.queue.bytes())
    }

    /// Makes a `change`, and keeps the `total_bytes` of all parts' queues right.
    fn account_to<T>(&mut self, total_bytes: &mut usize, change: impl FnOnce(&mut Self) -> T) -> T {
        *total_bytes -= self.queued_bytes();
        let outcome = change(self);
        *total_bytes += self.queued_bytes();
        outcome
    }

    /// The queue from which the latest round was sent.
    fn sent_queue(&mut self) -> &mut WriteQueue {
        self.detour.as_mut().map_or(&mut self.queue, |detour| &mut detour.queue)
    }

    fn first_write(&self) -> Option<u64> {
        self.detour.as_ref().map(|detour| detour.first_write).or_else(|| self.queue.first_write())
    }

    fn wanted_keys(&self) -> Option<&BTreeSet<Vec<u8>>> {
        self.detour.as_ref()?.wanted_keys()
    }

    fn push(&mut self, entry: Entry) {
        if self.saved >= Some(entry.position) {
            return;
        }
        match self.detour_beyond(entry.position - 1) {
            Some(detour) => detour.push(entry),
            None => self.queue.push(entry),
        }
    }

    /// The detour, if it must still take the writes after `position`. All up to there have been pushed.
    fn detour_beyond(&mut self, position: u64) -> Option<&mut Detour> {
        let detour = self.detour.as_deref_mut().filter(|detour| detour.has_stale_keys())?;
        // No lesser mark may be built on, since `queue` lacks the writes that the detour has taken.
        self.saved = Some(position);
        detour.advance(position);
        detour.has_stale_keys().then_some(detour)
    }

    /// Begins, changes or ends the detour, between two rounds. New marks get this `header`.
    fn plan_detour(&mut self, position: u64, header: &[u8]) {
        if let Some(detour) = self.detour.as_mut().filter(|it| it.queue.has_unreplayable()) {
            detour.replan(header.to_vec());
        }
        let has_stale_keys = self.detour.as_ref().is_some_and(|detour| detour.has_stale_keys());
        if (has_stale_keys || self.queue.has_unreplayable())
            && let Some(first_write) = self.queue.first_write()
        {
            let detour =
                self.detour.get_or_insert_with(|| Detour::new(header.to_vec(), first_write).into());
            self.queue.take().into_iter().for_each(|entry| detour.push(entry));
        }
        if self.detour_beyond(position).is_none() {
            self.detour.take_if(|detour| detour.queue.is_empty());
        }
    }

    /// Only the first failure of a round counts, since the later batches expected that one to succeed.
    fn handle_failure(&mut self, reason: &str) -> Result<(), FeedError> {
        match std::mem::replace(&mut self.has_failed, true) {
            true => Ok(()),
            false => self.sent_queue().handle_failure(reason),
        }
    }
}
