//! How a lane changes owner.
//!
//! The new owner fences the old one at every whole parity, and each parity reports its position. No
//! delta above the lowest position was saved, so that position is the cut. Each parity undoes its
//! deltas above the cut, after which all of them agree on the lane's contents.
//!
//! A planned move works the same way, and the successor's own copy reports its position too.

use probes::{RarePath, Rule, follows_rule, reach};

use super::{Learner, Owner, OwnerPhase};
use crate::delta::UnstableLog;
use crate::message::{PagePriority, StreamPosition, ToFollower};
use crate::page_set::PageSet;
use crate::parity::DeltaStream;
use crate::{DeferredFree, DormantLane, Epoch, HolderId, LaneIo, LaneMessage, Parity, Position};

pub struct Takeover {
    step: TakeoverStep,
    /// The parities that have yet to reply in this step.
    awaited: Vec<HolderId>,
    /// The incoming copy, which has the lane's pages if this is a planned move.
    copy: Option<Box<Parity>>,
}

#[derive(Clone, Copy)]
enum TakeoverStep {
    /// The copy still follows the former owner, which is saving its last writes.
    Waiting,
    Fencing {
        lowest: Option<Position>,
    },
    Cutting {
        cut: Position,
    },
}

impl Takeover {
    pub fn new(copy: Option<Parity>) -> Self {
        let copy = copy.map(Box::new);
        Self { step: TakeoverStep::Waiting, awaited: Vec::new(), copy }
    }

    /// Marks `parity` as having replied. Returns false if no reply was awaited from it.
    fn accept_reply(&mut self, parity: HolderId) -> bool {
        let before = self.awaited.len();
        self.awaited.retain(|&holder| holder != parity);
        self.awaited.len() < before
    }
}

impl Owner {
    /// Stops taking transactions if `successor` is one of this lane's followers, as in a planned
    /// move, and returns whether it is. Unsaved writes may still be saved until the successor
    /// fences this owner.
    pub fn retire(&mut self, successor: HolderId) -> bool {
        let planned = self.is_serving() && self.follower(successor).is_some();
        if planned {
            self.phase = OwnerPhase::Retiring { successor };
            self.page_requests.clear();
        }
        planned
    }

    /// Stops serving. Returns the lane as dormant if it is whole, and otherwise discards it.
    pub fn into_dormant(self, deferred_free: &mut DeferredFree) -> Option<DormantLane> {
        if !self.is_whole() {
            self.discard(deferred_free);
            return None;
        }
        let mut streams = DeltaStream::all(self.place, true, &self.config);
        streams[usize::from(self.place)].take_over_from(self.unstable, self.length);
        Some(DormantLane { pages: self.pages, streams })
    }

    /// Drops the lane, leaving its pages to be freed gradually.
    pub fn discard(self, deferred_free: &mut DeferredFree) {
        deferred_free.add(self.pages);
    }

    /// Sends the handover if the lane is retiring and every write is saved. The successor can then
    /// serve at once.
    pub fn hand_over(&mut self, io: &mut dyn LaneIo) {
        if let (OwnerPhase::Retiring { successor }, true) =
            (&self.phase, self.stable() == self.position())
        {
            io.send(*successor, &LaneMessage::ToFollower(ToFollower::Handover));
            self.phase = OwnerPhase::Retired;
        }
    }

    /// Gives up waiting for a handover, and takes the lane over as if the former owner had died.
    pub fn stop_waiting(&mut self, io: &mut dyn LaneIo) {
        if let OwnerPhase::TakingOver(Takeover { step: TakeoverStep::Waiting, .. }) = self.phase {
            reach(RarePath::HandoverMissed);
            self.fence(io);
        }
    }

    /// Handles a message from the former owner in a planned move, until it hands over.
    pub(super) fn handle_predecessor(
        &mut self,
        from: HolderId,
        message: ToFollower<'_>,
        io: &mut dyn LaneIo,
    ) {
        let OwnerPhase::TakingOver(takeover) = &mut self.phase else { return };
        let (TakeoverStep::Waiting, Some(copy)) = (takeover.step, &mut takeover.copy) else {
            return;
        };
        if let ToFollower::Handover = message {
            reach(RarePath::HandedOver);
            self.handed_over = true;
            self.fence(io);
        } else {
            copy.handle_message(from, LaneMessage::ToFollower(message), io);
            while copy.flush(io).is_pending() {}
        }
    }

    /// Fences again in a new epoch. The set of whole parities may have changed, so earlier replies
    /// are void.
    pub(super) fn restart_takeover(&mut self, io: &mut dyn LaneIo) {
        if !matches!(
            self.phase,
            OwnerPhase::TakingOver(Takeover { step: TakeoverStep::Waiting, .. })
        ) {
            reach(RarePath::TakeoverRestarted);
            self.fence(io);
        }
    }

    pub(super) fn fence(&mut self, io: &mut dyn LaneIo) {
        let OwnerPhase::TakingOver(takeover) = &self.phase else { return };
        let copy = takeover.copy.as_ref().map(|copy| copy.stands_at(self.place.into()));
        let lowest = copy.map(|copy| copy.position);
        self.lineage.ancestors = Vec::from_iter(copy.map(|copy| copy.author));
        let epoch = self.config.epoch;
        self.begin_step(TakeoverStep::Fencing { lowest }, ToFollower::Fence { epoch }, io);
        if let (Some(cut), 0) = (lowest, self.config.whole_parities().count()) {
            self.start_serving(cut, None, io);
        }
    }

    pub(super) fn handle_fenced(
        &mut self,
        from: HolderId,
        epoch: Epoch,
        StreamPosition { author, position, .. }: StreamPosition,
        io: &mut dyn LaneIo,
    ) {
        let OwnerPhase::TakingOver(takeover) = &mut self.phase else { return };
        let TakeoverStep::Fencing { lowest } = takeover.step else { return };
        if epoch != self.config.epoch || !takeover.accept_reply(from) {
            return;
        }
        self.lineage.ancestors.push(author);
        let cut = lowest.map_or(position, |lowest| lowest.min(position));
        takeover.step = TakeoverStep::Fencing { lowest: Some(cut) };
        if takeover.awaited.is_empty() {
            self.begin_step(TakeoverStep::Cutting { cut }, ToFollower::Cut { epoch, cut }, io);
        }
    }

    /// Starts serving once every parity has confirmed the cut. If it served earlier, a second
    /// takeover could find deltas of two owners at one position. [cut-confirmed]
    pub(super) fn handle_cut_done(
        &mut self,
        from: HolderId,
        epoch: Epoch,
        length: u32,
        io: &mut dyn LaneIo,
    ) {
        let OwnerPhase::TakingOver(takeover) = &mut self.phase else { return };
        let TakeoverStep::Cutting { cut } = takeover.step else { return };
        if epoch != self.config.epoch || !takeover.accept_reply(from) {
            return;
        }
        if takeover.awaited.is_empty() || !follows_rule(Rule::CutConfirmed) {
            self.start_serving(cut, Some(length), io);
        }
    }

    fn begin_step(&mut self, step: TakeoverStep, message: ToFollower<'_>, io: &mut dyn LaneIo) {
        let OwnerPhase::TakingOver(takeover) = &mut self.phase else { return };
        takeover.step = step;
        takeover.awaited = self.config.whole_parities().collect();
        let message = LaneMessage::ToFollower(message);
        takeover.awaited.iter().for_each(|&parity| io.send(parity, &message));
    }

    /// Ends the takeover. `length` is the lane's length at the cut, if a parity has reported it.
    fn start_serving(&mut self, cut: Position, length: Option<u32>, io: &mut dyn LaneIo) {
        let OwnerPhase::TakingOver(takeover) = &mut self.phase else { return };
        let has_copy = takeover.copy.is_some();
        if let Some(copy) = &mut takeover.copy {
            (self.pages, self.length) = copy.take_pages(self.place.into(), cut);
            assert!(
                length.is_none_or(|length| length == self.length),
                "followers agree at the cut"
            );
        } else {
            self.length = length.expect("a lane with no copy is taken over from a parity");
            self.absent = PageSet::below(self.pages.geometry().page_count(self.length));
        }
        self.phase = OwnerPhase::Serving;
        self.pages.resize_to(self.length);
        self.unstable = UnstableLog::starting_at(cut);
        self.lineage.cut = cut;
        if !has_copy {
            self.await_return(self.place);
        }
        self.open_streams(io);
        if let Some(Learner::Waiting { id, stands_at }) = self.learner {
            self.handle_resume(id, stands_at, io);
        }
        self.answer_page_requests(PagePriority::Rebuild, io);
    }
}
