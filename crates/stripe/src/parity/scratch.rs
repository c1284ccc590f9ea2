//! Taking data lanes out of a copy of some parity pages, while those lanes go on writing.
//!
//! A lane's answer shows its pages as of one point in its stream. If the scratch has had exactly
//! the deltas before that point, the answer cancels the lane out, with no lock and no pause.

use probes::{Rare, Rule, follows_rule, reach};

use super::Parity;
use crate::delta::Extent;
use crate::geometry::Span;
use crate::message::{Need, Up};
use crate::pages::{Image, Sheet};
use crate::{Message, Port, Seat};

/// What a scratch is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// What remains goes to an owner, which is not asked for its own pages.
    Decode { owner: Seat, request: u64, priority: Need },
    /// Every lane is asked, so nothing should remain.
    Scrub,
}

pub struct Scratch {
    id: u64,
    pub purpose: Purpose,
    pages: Sheet,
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
    pub(super) fn start_scratch(&mut self, span: Span, purpose: Purpose, io: &mut dyn Port) {
        let (requester, priority) = match purpose {
            Purpose::Decode { owner, priority, .. } => (Some(owner.place), priority),
            Purpose::Scrub => (None, Need::Scrub),
        };
        self.scratches_made += 1;
        let (id, mut awaited) = (self.scratches_made, 0);
        for owner in self.config.owners.iter().filter(|o| Some(o.id.place) != requester) {
            awaited |= 1 << owner.id.place;
            io.send(owner.id, &Message::ToOwner(Up::PageRequest { scratch: id, span, priority }));
        }
        let pages = Sheet::new(*self.pages.geometry(), span, self.pages.slice(span));
        let absent = vec![0; self.config.k()];
        self.scratches.push(Scratch { id, purpose, pages, awaited, absent });
    }

    pub(super) fn handle_page_reply(
        &mut self,
        lane: usize,
        id: u64,
        absent: u64,
        slice: Image<'_>,
        io: &mut dyn Port,
    ) {
        let Some(index) = self.scratches.iter().position(|scratch| scratch.id == id) else {
            return reach(Rare::PageReplyOutlivedScratch);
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
    pub fn send_residuals(&mut self, io: &mut dyn Port) -> bool {
        let before = self.unsent_residuals.len();
        for scratch in std::mem::take(&mut self.unsent_residuals) {
            match scratch.purpose {
                Purpose::Decode { owner, request, .. } if io.has_bandwidth(owner) => {
                    io.send_bulk(owner, &self.residual(&scratch, request));
                }
                _ => self.unsent_residuals.push_back(scratch),
            }
        }
        self.unsent_residuals.len() < before
    }

    fn finish_scratch(&mut self, scratch: Scratch, io: &mut dyn Port) {
        match scratch.purpose {
            Purpose::Scrub => {
                self.correct_errors(
                    &scratch.pages,
                    scratch.absent.iter().fold(0, |any, mask| any | mask),
                );
            }
            Purpose::Decode { owner, request, priority: Need::Urgent } => {
                io.send(owner, &self.residual(&scratch, request));
            }
            Purpose::Decode { .. } => self.unsent_residuals.push_back(scratch),
        }
    }

    fn residual<'s>(
        &self,
        Scratch { pages, absent, .. }: &'s Scratch,
        request: u64,
    ) -> Message<'s> {
        let (epoch, image) = (self.config.epoch, pages.slice(pages.span()));
        Message::ToOwner(Up::Residual { request, epoch, absent: absent.clone(), pages: image })
    }
}
