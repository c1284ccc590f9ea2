//! A recorder: a follower that stands for an absent holder, and keeps only what that holder is missing.
//!
//! It begins as a new parity or copy does, from zeros, and is never filled. So it takes memory only for the pages that
//! change. It cannot refuse a delta, and cannot claim room ahead, since it does not know where the next will fall.
//! Instead it has the owners refuse further writes once its node has recorded all that it may.

use probes::{RarePath, reach};

use super::Parity;
use crate::message::ToOwner;
use crate::{LaneIo, LaneMessage, Position};

pub struct RecorderRoom {
    /// What the node has been told that the pages take.
    counted_bytes: u64,
    /// Whether the owners have been told to refuse writes.
    is_full: bool,
}

impl RecorderRoom {
    /// The node has already counted the pages with which a recorder resumes.
    pub fn new(counted_bytes: u64) -> Self {
        Self { counted_bytes, is_full: false }
    }
}

impl Parity {
    /// Whether this is a recorder.
    #[inline]
    pub fn is_recorder(&self) -> bool {
        self.log.is_recorder()
    }

    /// Whether this is a recorder that has stopped its owners' writes.
    pub fn is_full_recorder(&self) -> bool {
        self.recorder_room.is_full
    }

    pub(super) fn awaits_fill(&self) -> bool {
        !self.is_whole() && !self.is_recorder()
    }

    /// Tells the node of the memory that the latest deltas have taken. Writes to pages that are already here take none,
    /// so those stop nothing.
    #[cold]
    pub(super) fn count_recorded(&mut self, io: &mut dyn LaneIo) {
        let bytes = self.page_bytes();
        let added_bytes = bytes.saturating_sub(self.recorder_room.counted_bytes);
        self.recorder_room.counted_bytes = bytes;
        if added_bytes > 0 && !io.count_recorded(added_bytes) {
            reach(RarePath::RecorderFull);
            self.recorder_room.is_full = true;
            self.tell_owners_of_room(Position(u64::MAX), io);
        }
    }

    /// Lets the owners write again if the node has found room.
    pub(super) fn resume_recording(&mut self, io: &mut dyn LaneIo) {
        if self.recorder_room.is_full && io.count_recorded(0) {
            self.recorder_room.is_full = false;
            self.tell_owners_of_room(Position::default(), io);
        }
    }

    /// An owner refuses writes until this holder has acknowledged `position`.
    fn tell_owners_of_room(&self, position: Position, io: &mut dyn LaneIo) {
        let notice = LaneMessage::ToOwner(ToOwner::NoRoom { position });
        self.streams.iter().filter_map(|it| it.owner).for_each(|owner| io.send(owner, &notice));
    }
}
