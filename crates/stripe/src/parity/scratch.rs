//! Cancels data lanes out of a copy of some parity pages, while those lanes go on writing.
//!
//! A lane's reply carries its pages as of one point in its stream of deltas. The scratch takes that
//! lane's deltas until the reply arrives, and none after it. So the scratch and the reply include
//! exactly the same deltas, and the reply cancels the lane out with no lock and no pause.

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
    /// Every data lane but `owner`'s is cancelled out, and the residual is sent to `owner`.
    Decode { owner: HolderId, request: u64, priority: PagePriority },
    /// Every data lane is cancelled out, so the result should be zero.
    Scrub,
    /// Every data lane is cancelled out, so the result is what an unfinished lane lacks.
    Fill,
    /// It only finds out whether `lane` has the page that a fill waits for. The other lanes are asked for
    /// no page, and so only learn which ones are yet to be filled.
    Probe { lane: u8 },
}

/// A copy of one span of the parity, from which the data lanes are being cancelled out.
pub struct Scratch {
    id: u64,
    pub purpose: ScratchPurpose,
    pages: PageBuf,
    /// A bit for each data lane that has yet to reply.
    awaited: u16,
    /// For each data lane, a mask of the pages that it lacks.
    absent: Vec<u64>,
}

impl Scratch {
    /// Applies part of a lane's delta if that lane has yet to reply [scratch-follows], and
    /// otherwise ignores it [scratch-stops].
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

    pub fn span(&self) -> PageSpan {
        self.pages.span()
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
            ScratchPurpose::Fill => (None, PagePriority::Rebuild),
            // The answers are short, and in a queue they would hold up the repairs behind them.
            ScratchPurpose::Probe { .. } => (None, PagePriority::Urgent),
        };
        let is_for_fill = matches!(purpose, ScratchPurpose::Fill | ScratchPurpose::Probe { .. });
        let fill_end = self.fill_end().filter(|_| is_for_fill).unwrap_or(0);
        self.scratches_made += 1;
        let (id, mut awaited) = (self.scratches_made, 0);
        for owner in self.sources().filter(|owner| Some(owner.id.place) != requester) {
            awaited |= 1 << owner.id.place;
            let span = match purpose {
                ScratchPurpose::Probe { lane } if lane != owner.id.place => {
                    PageSpan { first: self.log.progress.filled_pages, count: 0 }
                }
                _ => span,
            };
            io.send(
                owner.id,
                &LaneMessage::ToOwner(ToOwner::PageRequest {
                    scratch: id,
                    span,
                    priority,
                    fill_end,
                }),
            );
        }
        let is_zero = is_for_fill && self.is_untouched(span);
        let geometry = *self.pages.geometry();
        let pages = if is_zero { PageBuf::zeros(geometry, span) } else { self.pages.copy(span) };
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
        let (factor, span) = (self.log.stream(lane).factor, slice.span());
        if absent == 0 {
            scratch.pages.add_slice(factor, slice);
        } else {
            let present =
                span.pages_in(!absent).map(|page| slice.page(page, self.pages.geometry()));
            present.for_each(|page| scratch.pages.add_slice(factor, page));
        }
        if scratch.awaited == 0 {
            let scratch = self.scratches.swap_remove(index);
            self.finish_scratch(scratch, io);
        }
    }

    /// Sends the residuals of background decodes while there is bandwidth. Returns whether it sent
    /// any.
    pub(super) fn send_residuals(&mut self, io: &mut dyn LaneIo) -> bool {
        let before = self.unsent_residuals.len();
        for scratch in std::mem::take(&mut self.unsent_residuals) {
            match scratch.purpose {
                ScratchPurpose::Decode { owner, request, .. } if io.has_bandwidth(owner) => {
                    io.send_background(owner, &self.residual(&scratch, request));
                }
                _ => self.unsent_residuals.push_back(scratch),
            }
        }
        self.unsent_residuals.len() < before
    }

    fn finish_scratch(&mut self, scratch: Scratch, io: &mut dyn LaneIo) {
        let absent = scratch.absent.iter().fold(0, |any, mask| any | mask);
        match scratch.purpose {
            ScratchPurpose::Scrub => self.correct_errors(&scratch.pages, absent, io),
            ScratchPurpose::Fill => self.finish_fill(scratch.pages, &scratch.absent, io),
            ScratchPurpose::Probe { .. } => self.finish_probe(absent == 0),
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
        let (epoch, pages) = (self.config.epoch, pages.slice(pages.span()));
        LaneMessage::ToOwner(ToOwner::Residual { request, epoch, absent: absent.clone(), pages })
    }
}
