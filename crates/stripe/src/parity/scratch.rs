//! Taking data lanes out of a copy of some parity pages, while those lanes go on writing.
//!
//! A lane's answer shows its pages as of one point in its stream. If the scratch has had exactly
//! the deltas before that point, the answer cancels the lane out, with no lock and no pause.

use probes::{Rare, Rule, keeps, reach};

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
    Decode { owner: Seat, request: u64, need: Need },
    /// Every lane is asked, so nothing should remain.
    Scrub,
}

pub struct Scratch {
    id: u64,
    pub purpose: Purpose,
    sheet: Sheet,
    /// A bit for each data lane that has yet to answer.
    awaited: u16,
    /// For each data lane, the pages that it could not show.
    absent: Vec<u64>,
}

impl Scratch {
    /// Takes a lane's change until that lane answers [scratch-follows], and no longer
    /// [scratch-stops].
    pub fn follow(&mut self, lane: usize, factor: u8, extent: Extent<'_>) {
        let awaited = self.awaited >> lane & 1 != 0;
        if if awaited { keeps(Rule::ScratchFollows) } else { !keeps(Rule::ScratchStops) } {
            self.sheet.add(factor, extent);
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.sheet.size_bytes()
    }
}

impl Parity {
    pub(super) fn start_scratch(&mut self, span: Span, purpose: Purpose, port: &mut dyn Port) {
        let (requester, need) = match purpose {
            Purpose::Decode { owner, need, .. } => (Some(owner.place), need),
            Purpose::Scrub => (None, Need::Scrub),
        };
        self.scratches_made += 1;
        let (id, mut awaited) = (self.scratches_made, 0);
        for owner in self.roster.owners.iter().filter(|o| Some(o.seat.place) != requester) {
            awaited |= 1 << owner.seat.place;
            port.send(owner.seat, &Message::Up(Up::Ask { scratch: id, span, need }));
        }
        let sheet = Sheet::new(*self.pages.geometry(), span, self.pages.image(span));
        let absent = vec![0; self.roster.k()];
        self.scratches.push(Scratch { id, purpose, sheet, awaited, absent });
    }

    pub(super) fn handle_answer(
        &mut self,
        lane: usize,
        id: u64,
        absent: u64,
        image: Image<'_>,
        port: &mut dyn Port,
    ) {
        let Some(index) = self.scratches.iter().position(|scratch| scratch.id == id) else {
            return reach(Rare::AnswerOutlivedScratch);
        };
        let scratch = &mut self.scratches[index];
        assert!(scratch.awaited >> lane & 1 != 0, "a lane answers once");
        scratch.awaited &= !(1 << lane);
        scratch.absent[lane] = absent;
        scratch.sheet.add_image(self.streams[lane].factor, image);
        if scratch.awaited == 0 {
            let scratch = self.scratches.swap_remove(index);
            self.finish(scratch, port);
        }
    }

    /// Whether residuals are waiting for [`Self::send_residuals`].
    pub fn has_unsent_residuals(&self) -> bool {
        !self.unsent_residuals.is_empty()
    }

    /// Sends the residuals of background decodes, for as long as the port has bandwidth. Tells
    /// whether it sent any.
    pub fn send_residuals(&mut self, port: &mut dyn Port) -> bool {
        let before = self.unsent_residuals.len();
        for scratch in std::mem::take(&mut self.unsent_residuals) {
            match scratch.purpose {
                Purpose::Decode { owner, request, .. } if port.has_bandwidth(owner) => {
                    port.send_bulk(owner, &self.residual(&scratch, request));
                }
                _ => self.unsent_residuals.push_back(scratch),
            }
        }
        self.unsent_residuals.len() < before
    }

    fn finish(&mut self, scratch: Scratch, port: &mut dyn Port) {
        match scratch.purpose {
            Purpose::Scrub => {
                self.correct(&scratch.sheet, scratch.absent.iter().fold(0, |any, mask| any | mask));
            }
            Purpose::Decode { owner, request, need: Need::Urgent } => {
                port.send(owner, &self.residual(&scratch, request));
            }
            Purpose::Decode { .. } => self.unsent_residuals.push_back(scratch),
        }
    }

    fn residual<'s>(
        &self,
        Scratch { sheet, absent, .. }: &'s Scratch,
        request: u64,
    ) -> Message<'s> {
        let (epoch, image) = (self.roster.epoch, sheet.image(sheet.span()));
        Message::Up(Up::Residual { request, epoch, absent: absent.clone(), image })
    }
}
