//! Checking a parity against the data, a span at a time, under live writes.
//!
//! Owners check their pages against the checksums before they show them. So when all k have been
//! taken out of a scratch, whatever remains is this parity's own error. Deltas do not alter an
//! error, and adding it once more removes it.

use probes::{RarePath, reach};

use super::{Parity, ScratchPurpose};
use crate::LaneIo;
use crate::geometry::PageSpan;
use crate::pages::PageBuf;

#[derive(Default)]
pub struct ScrubProgress {
    /// All below this page has been checked in this pass.
    cursor: u32,
    /// A page was absent somewhere: try again after the next tick.
    paused: bool,
    corrected_pages: u64,
}

impl ScrubProgress {
    pub fn resume(&mut self) {
        self.paused = false;
    }
}

impl Parity {
    /// Begins a pass over the whole lane.
    pub fn restart_scrub(&mut self) {
        self.scratches.retain(|scratch| scratch.purpose != ScratchPurpose::Scrub);
        self.scrub.cursor = 0;
    }

    /// How much this pass has yet to check. The copy of a data lane has nothing to check against.
    pub fn unscrubbed_bytes(&self) -> u64 {
        if self.streams.iter().any(|stream| stream.factor == 0) {
            return 0;
        }
        // By the pages held, not by the length: a lane may shrink and grow again between two ticks.
        self.pages.geometry().bytes_of(self.pages.count().saturating_sub(self.scrub.cursor))
    }

    /// Starts checking the next span, unless one is being checked. Only for a whole parity.
    pub fn scrub(&mut self, io: &mut dyn LaneIo) {
        let busy = self.scratches.iter().any(|scratch| scratch.purpose == ScratchPurpose::Scrub);
        if self.is_whole() && !busy && !self.scrub.paused && self.unscrubbed_bytes() > 0 {
            self.apply_pending();
            let span = PageSpan::around(self.scrub.cursor, self.pages.geometry().bulk_pages);
            self.start_scratch(span, ScratchPurpose::Scrub, io);
        }
    }

    /// How many pages it has corrected since the last call.
    pub fn take_corrected_pages(&mut self) -> u64 {
        std::mem::take(&mut self.scrub.corrected_pages)
    }

    /// Removes the errors that remain on `buf`, but for the pages that some lane lacked.
    pub(super) fn correct_errors(&mut self, buf: &PageBuf, absent: u64) {
        let span = buf.span();
        for error in span.pages_in(!absent).map(|page| buf.slice(PageSpan::page(page))) {
            if !error.is_zero() {
                reach(RarePath::ParityPageCorrected);
                self.scrub.corrected_pages += 1;
                let extents = error.extents(self.pages.geometry());
                extents.into_iter().for_each(|extent| self.pages.add(1, extent));
            }
        }
        if absent == 0 {
            self.scrub.cursor = span.end();
        } else {
            self.scrub.paused = true;
        }
    }
}
