//! Keeps a forwarded write from undoing a write that was sent after its connection had broken (journal/3500).
//!
//! A front that dies breaks its clients' connections at once, and its last batches may still be on their way. The next
//! write of the key then comes by another *way*: through another front, or straight to the owner. So there is one rule:
//!
//! **A forwarded write runs behind a write from another way only if its connection is known to have been open after
//! that write had arrived.** [forwarded-writes-keep-order]
//!
//! A front shows that with a reading of the owner's clock. If its reading is too old, the owner keeps the batch and asks
//! the front whether the connection is still open. Writes that arrive meanwhile would make the answer useless. So the
//! questions go out in *rounds*, during which only the writes that had arrived before the round may run.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{HashSlot, MonoTime, NodeId};
use probes::{RarePath, Rule, follows_rule, reach};

use crate::transport::ForwardedBatch;

/// A round waits no longer for its slowest front, which may then have to be asked again.
const MAX_ROUND_TIME: Duration = Duration::from_millis(30);
/// A slot is followed for so long after its last forwarded write. The first one after that needs a round.
const FOLLOWING_TIME: Duration = Duration::from_secs(5);

/// What the rule needs to know of a batch with writes. Its times are [readings](WriteOrder::read_clock).
#[derive(Clone, Copy)]
pub struct ForwardedWrites {
    pub slot: HashSlot,
    pub front: NodeId,
    pub arrived_at: MonoTime,
    /// Its client's connection was open at some moment after this.
    pub open_at: MonoTime,
}

/// Such a batch, before it has begun.
pub struct KeptBatch {
    pub batch: ForwardedBatch,
    pub writes: ForwardedWrites,
    pub expires_at: MonoTime,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Direct,
    Front(NodeId),
}

#[derive(Default)]
pub struct WriteOrder {
    slots: BTreeMap<HashSlot, FollowedSlot>,
    last_reading: MonoTime,
}

/// A slot to which fronts have lately forwarded writes.
struct FollowedSlot {
    forwarded_at: MonoTime,
    /// Every write that has run had arrived by `written_at`. Those from any way but this one had by `others_written_at`.
    last_way: Way,
    written_at: MonoTime,
    others_written_at: MonoTime,
    round: Option<Round>,
    /// The batches that wait for the next round.
    unasked: Vec<KeptBatch>,
    /// Those whose fronts have been asked, by front and id, each with the reading of its round.
    asked: BTreeMap<(NodeId, u64), (KeptBatch, MonoTime)>,
}

struct Round {
    began_at: MonoTime,
    reading: MonoTime,
    /// The arrivals of its batches that have yet to run.
    awaited: Vec<MonoTime>,
}

impl WriteOrder {
    /// Whether any direct write has to be [admitted](Self::admit_direct).
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.slots.is_empty()
    }

    /// The time, or just after it. No two readings are equal, so they also order the events of one turn.
    pub fn read_clock(&mut self, now: MonoTime) -> MonoTime {
        self.last_reading = now.max(MonoTime(self.last_reading.0 + 1));
        self.last_reading
    }

    /// A batch with writes has come from a `front` that had `heard` this reading.
    pub fn handle_arrival(
        &mut self,
        (slot, front): (HashSlot, NodeId),
        heard: MonoTime,
        now: MonoTime,
    ) -> ForwardedWrites {
        let arrived_at = self.read_clock(now);
        // Nothing is known of a slot's writes before it is followed.
        let followed = self.slots.entry(slot).or_insert_with(|| FollowedSlot {
            forwarded_at: now,
            last_way: Way::Direct,
            written_at: arrived_at,
            others_written_at: arrived_at,
            round: None,
            unasked: Vec::new(),
            asked: BTreeMap::new(),
        });
        followed.forwarded_at = now;
        ForwardedWrites { slot, front, arrived_at, open_at: heard }
    }

    /// Returns the batch if it may begin, and otherwise keeps it for the next round.
    pub fn offer(&mut self, kept: KeptBatch) -> Option<KeptBatch> {
        let followed = self.slots.get_mut(&kept.writes.slot).expect("its arrival was recent");
        let is_after_round =
            followed.round.as_ref().is_some_and(|it| it.reading < kept.writes.arrived_at);
        if !is_after_round && !followed.is_overtaken(kept.writes) {
            // From now on it counts, though its connection may run only later in the turn.
            followed.record(Way::Front(kept.writes.front), kept.writes.arrived_at);
            return Some(kept);
        }
        reach(RarePath::ForwardedWriteKept);
        followed.stop_awaiting(kept.writes);
        followed.unasked.push(kept);
        None
    }

    /// Whether a batch that has begun may run its next requests. Its round waits for it no longer.
    pub fn admit_forwarded(&mut self, writes: ForwardedWrites) -> bool {
        self.slots.get_mut(&writes.slot).is_some_and(|followed| {
            followed.stop_awaiting(writes);
            !followed.is_overtaken(writes)
        })
    }

    /// A batch will not run.
    pub fn handle_end(&mut self, writes: ForwardedWrites) {
        self.slots.entry(writes.slot).and_modify(|it| it.stop_awaiting(writes));
    }

    /// Counts a write that has come straight from its client, and returns true, unless it has to wait for the end of a
    /// round. It had `arrived` by then. One that cannot wait has no such time, and overtakes the round's batches.
    pub fn admit_direct(
        &mut self,
        slot: HashSlot,
        arrived: Option<MonoTime>,
        now: MonoTime,
    ) -> bool {
        let Some(followed) = self.slots.get(&slot) else { return true };
        let reading = match (&followed.round, arrived) {
            (Some(round), Some(arrived)) if arrived < round.began_at => round.reading,
            (Some(_), Some(_)) => return false,
            _ => self.read_clock(now),
        };
        self.slots.entry(slot).and_modify(|it| it.record(Way::Direct, reading));
        true
    }

    /// These slots may have been written just now, by a flush or at another owner.
    pub fn handle_unseen_writes(&mut self, is_affected: impl Fn(HashSlot) -> bool, now: MonoTime) {
        let reading = self.read_clock(now);
        for (_, followed) in self.slots.iter_mut().filter(|(slot, _)| is_affected(**slot)) {
            followed.record(Way::Direct, reading);
        }
    }

    /// Takes the batch about which a front has answered. If its connection `is_open`, it should be offered again.
    pub fn handle_answer(&mut self, front: NodeId, id: u64, is_open: bool) -> Option<KeptBatch> {
        self.slots.values_mut().find_map(|followed| {
            let (mut kept, reading) = followed.asked.remove(&(front, id))?;
            match is_open {
                true => kept.writes.open_at = reading,
                false => followed.stop_awaiting(kept.writes),
            }
            Some(kept)
        })
    }

    /// Takes the kept batches that have expired by `now`.
    pub fn poll_expired(&mut self, now: MonoTime) -> Vec<KeptBatch> {
        let mut expired = Vec::new();
        for followed in self.slots.values_mut() {
            let first = expired.len();
            expired.extend(followed.unasked.extract_if(.., |it| it.expires_at <= now));
            let asked = followed.asked.extract_if(.., |_, (it, _)| it.expires_at <= now);
            expired.extend(asked.map(|(_, (kept, _))| kept));
            expired[first..].iter().for_each(|it| followed.stop_awaiting(it.writes));
        }
        self.slots.retain(|_, it| now - it.forwarded_at < FOLLOWING_TIME);
        expired
    }

    /// Ends the rounds that are over, and begins the next. Returns the fronts to ask, each with its batch's id.
    pub fn poll_questions(&mut self, now: MonoTime) -> Vec<(NodeId, u64)> {
        let (mut questions, reading) = (Vec::new(), self.read_clock(now));
        for followed in self.slots.values_mut() {
            followed.round.take_if(|it| it.began_at + MAX_ROUND_TIME <= now);
            if followed.round.is_some() || followed.unasked.is_empty() {
                continue;
            }
            let awaited = Vec::from_iter(followed.unasked.iter().map(|it| it.writes.arrived_at));
            followed.round = Some(Round { began_at: now, reading, awaited });
            for kept in followed.unasked.drain(..) {
                let question = (kept.writes.front, kept.batch.id);
                questions.push(question);
                followed.asked.insert(question, (kept, reading));
            }
        }
        questions
    }

    /// When a round ends or begins. Batches that expire after their round can wait for a tick.
    pub fn deadline(&self) -> Option<MonoTime> {
        let deadline_of = |followed: &FollowedSlot| match &followed.round {
            Some(round) => Some(round.began_at + MAX_ROUND_TIME),
            None => (!followed.unasked.is_empty()).then_some(MonoTime(0)),
        };
        self.slots.values().filter_map(deadline_of).min()
    }
}

impl FollowedSlot {
    fn is_overtaken(&self, writes: ForwardedWrites) -> bool {
        let is_last_way = self.last_way == Way::Front(writes.front);
        let written_at = if is_last_way { self.others_written_at } else { self.written_at };
        (writes.open_at < written_at) && follows_rule(Rule::ForwardedWritesKeepOrder)
    }

    fn record(&mut self, way: Way, arrived_at: MonoTime) {
        if way != self.last_way {
            self.last_way = way;
            self.others_written_at = self.written_at;
        }
        self.written_at = self.written_at.max(arrived_at);
    }

    fn stop_awaiting(&mut self, writes: ForwardedWrites) {
        self.round.take_if(|round| {
            round.awaited.retain(|it| *it != writes.arrived_at);
            round.awaited.is_empty()
        });
    }
}
