//! Makes room in a lane's files before a change begins.
//!
//! A change that ran out of room halfway would have to go on in private memory, and the lane would no
//! longer survive a restart. So whoever is about to change a lane asks here first. If the answer is no,
//! an owner refuses the write, and any other holder leaves the message for later. [room-first]

use probes::{Rule, follows_rule};

use super::file::{LogHeader, RECORD_HEADER_BYTES};
use super::space::UNIT_BYTES;
use super::{ALL_PAGES, LaneLog, StreamLog, UndoLog};
use crate::pages::LanePages;
use crate::region::Need;
use crate::tail::StreamTail;

impl LaneLog {
    /// Makes room to save old bytes, which take `bytes` as extents.
    #[inline]
    pub fn make_room_to_save(&self, bytes: usize, undo: &mut UndoLog) -> bool {
        let is_begun = self.header.as_ref().is_some_and(LogHeader::is_changing);
        !self.needs_room() || undo.make_room(bytes, is_begun)
    }

    /// Makes room for one more delta in the log.
    #[inline]
    pub fn make_room_to_push(&mut self, delta_bytes: usize) -> bool {
        let size = RECORD_HEADER_BYTES + delta_bytes;
        !self.needs_room()
            || self.space.end() + size <= self.size_bytes()
            || self.region.try_extend_to(self.space.next_fit(size) + size)
    }

    /// Makes room for an owner's next write, and to retract that with the lane's other unsaved ones. If no follower has
    /// room for those, a restarted owner can then still serve without them, however full its tmpfs is by then.
    #[inline]
    pub fn make_room_to_write(&mut self, lane: usize, delta_bytes: usize) -> bool {
        if !self.needs_room() {
            return true;
        }
        let size = record_bytes(delta_bytes);
        let retraction = record_bytes(self.streams[lane].size_bytes + delta_bytes);
        self.space.end() + size + retraction <= self.size_bytes() || {
            let end = self.space.end().max(self.space.next_fit(size) + size);
            self.region.try_extend_to(end + retraction)
        }
    }

    /// How much of the log must stay allocated: its records, and the room to retract an owner's unsaved writes.
    pub(super) fn needed_bytes(&self) -> usize {
        let is_unsaved = |it: &&StreamLog| it.is_owner && it.size_bytes > 0 && self.needs_room();
        let unsaved = self.streams.iter().find(is_unsaved);
        self.space.end() + unsaved.map_or(0, |stream| record_bytes(stream.size_bytes))
    }

    /// Makes room to add `delta` to the pages, after which the data lane at `lane` is `length` bytes long.
    #[inline]
    pub fn make_room_to_apply(
        &self,
        lane: usize,
        (delta, length): (&[u8], u32),
        pages: &mut LanePages,
    ) -> bool {
        if !self.needs_room() {
            return true;
        }
        let before = self.streams[lane].length;
        if self.progress.filled_pages == ALL_PAGES {
            pages.reserve(0, length.max(before), Need::Change)
        } else {
            // An heir that took the reserve would stop the node's other lanes.
            pages.reserve(before, length, Need::Growth) && pages.reserve_under(delta, Need::Growth)
        }
    }

    /// Makes room to align some streams with these tails, or to keep the tails, in one change.
    pub fn make_room_for_tails<'a>(
        &mut self,
        tails: impl IntoIterator<Item = (usize, &'a StreamTail<'a>)>,
        pages: &mut LanePages,
        undo: &mut UndoLog,
    ) -> bool {
        if !self.needs_room() {
            return true;
        }
        let (mut log_bytes, mut undo_bytes, mut longest) = (0, 0, 0);
        for (lane, tail) in tails {
            let Some(stream) = self.streams.get(lane) else { continue };
            let records = tail.deltas.iter().map(|it| record_bytes(it.extents.len()));
            // A stream that begins here is also copied into the seam.
            log_bytes += records.sum::<usize>() * if stream.has_begun { 1 } else { 2 };
            if stream.factor == 0 {
                continue;
            }
            longest = longest.max(tail.deltas.last().map_or(tail.stable_length, |it| it.length));
            let difference = stream.has_begun.then(|| self.stream(lane).tail().difference(tail));
            if let Some(Ok(difference)) = difference {
                undo_bytes += difference.len() + UNIT_BYTES;
                if !pages.reserve_under(&difference, Need::Change) {
                    return false;
                }
            }
        }
        let first_needed = if self.progress.filled_pages == ALL_PAGES { 0 } else { longest };
        pages.reserve(first_needed, longest, Need::Change)
            && undo.make_room(undo_bytes, false)
            && self.region.try_extend_to(self.space.end() + log_bytes)
    }

    /// A lane that is not being kept has nothing to lose.
    #[inline]
    pub fn needs_room(&self) -> bool {
        self.is_kept() && follows_rule(Rule::RoomFirst)
    }
}

/// The space that a delta takes in a log.
#[inline]
fn record_bytes(delta_bytes: usize) -> usize {
    (RECORD_HEADER_BYTES + delta_bytes).next_multiple_of(UNIT_BYTES)
}
