//! Taking data lanes out of a copy of some parity pages, while those lanes go on writing.
//!
//! A lane's answer shows its pages as of one point in its stream. If the scratch has had exactly
//! the deltas before that point, the answer cancels the lane out, with no lock and no pause.

use probes::{RarePath, Rule, follows_rule, reach};

use super::Parity;
use crate::delta::Extent;
use crate::geometry::PageSpan;
use crate::message::{PagePriority, ToOwner};
use crate::pages::{PageBuf, PageSlice};
use crate::{HolderId, LaneIo, LaneMessage};

/// What a scratch is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScratchPurpose {
    /// What remains goes to an owner, which is not asked for its own pages.
    Decode { owner: HolderId, request: u64, priority: PagePriority },
    /// Every lane is asked, so nothing should remain.
    Scrub,
}

pub struct Scratch {
    id: u64,
    pub purpose: ScratchPurpose,
    pages: PageBuf,
    /// A bit for each data lane that has yet to answer.
    awaited: u16,
    /// For each data lane, the pages that it could not show.
    absent: Vec<u64>,
}

impl Scratch {
    /// Takes a lane's change until that lane answers [scratch-follows], and no longer
    /// [scratch-stops].
    pub fn apply_delta(&mut self, lane: usize, factor: u8, extent: Extent<'_>) {
        let awaited = self.awaited >> lane & 1 != 0;
        if if awaited {
            follows_rule(Rule::ScratchFollows)
        } else {
            !follows_rule(Rule::ScratchStops)
        } {
            self.pages.add(factor, extent);
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.pages.size_bytes()
    }
}

impl Parity {
    pub(super) fn start_scratch(
        &mut self,
        span: PageSpan,
        purpose: ScratchPurpose,
        io: &mut dyn LaneIo,
    ) {
        let (requester, priority) = match purpose {
            ScratchPurpose::Decode { owner, priority, .. } => (Some(owner.place), priority),
            ScratchPurpose::Scrub => (None, PagePriority::Scrub),
        };
        self.scratches_made += 1;
        let (id, mut awaited) = (self.scratches_made, 0);
        for owner in self.config.owners.iter().filter(|o| Some(o.id.place) != requester) {
            awaited |= 1 << owner.id.place;
            io.send(
                owner.id,
                &LaneMessage::ToOwner(ToOwner::PageRequest { scratch: id, span, priority }),
            );
        }
        let pages = PageBuf::new(*self.pages.geometry(), span, self.pages.slice(span));
        let absent = vec![0; self.config.k()];
        self.scratches.push(Scratch { id, purpose, pages, awaited, absent });
    }

    pub(super) fn handle_page_reply(
        &mut self,
        lane: usize,
        id: u64,
        absent: u64,
        slice: PageSlice<'_>,
        io: &mut dyn LaneIo,
    ) {
        let Some(index) = self.scratches.iter().position(|scratch| scratch.id == id) else {
            return reach(RarePath::PageReplyOutlivedScratch);
        };
        let scratch = &mut self.scratches[index];
        assert!(scratch.awaited >> lane & 1 != 0, "a lane answers once");
        scratch.awaited &= !(1 << lane);
        scratch.absent[lane] = absent;
        scratch.pages.add_slice(self.streams[lane].factor, slice);
        if scratch.awaited == 0 {
            let scratch = self.scratches.swap_remove(index);
            self.finish_scratch(scratch, io);
        }
    }

    /// Whether residuals are waiting for [`Self::send_residuals`].
    pub fn has_unsent_residuals(&self) -> bool {
        !self.unsent_residuals.is_empty()
    }

    /// Sends the residuals of background decodes, for as long as the port has bandwidth. Tells
    /// whether it sent any.
    pub fn send_residuals(&mut self, io: &mut dyn LaneIo) -> bool {
        let before = self.unsent_residuals.len();
        for scratch in std::mem::take(&mut self.unsent_residuals) {
            match scratch.purpose {
                ScratchPurpose::Decode { owner, request, .. } if io.has_bandwidth(owner) => {
                    io.send_bulk(owner, &self.residual(&scratch, request));
                }
                _ => self.unsent_residuals.push_back(scratch),
            }
        }
        self.unsent_residuals.len() < before
    }

    fn finish_scratch(&mut self, scratch: Scratch, io: &mut dyn LaneIo) {
        match scratch.purpose {
            ScratchPurpose::Scrub => {
                self.correct_errors(
                    &scratch.pages,
                    scratch.absent.iter().fold(0, |any, mask| any | mask),
                );
            }
            ScratchPurpose::Decode { owner, request, priority: PagePriority::Urgent } => {
                io.send(owner, &self.residual(&scratch, request));
            }
            ScratchPurpose::Decode { .. } => self.unsent_residuals.push_back(scratch),
        }
    }

    fn residual<'s>(
        &self,
        Scratch { pages, absent, .. }: &'s Scratch,
        request: u64,
    ) -> LaneMessage<'s> {
        let (epoch, image) = (self.config.epoch, pages.slice(pages.span()));
        LaneMessage::ToOwner(ToOwner::Residual {
            request,
            epoch,
            absent: absent.clone(),
            pages: image,
        })
    }
}
