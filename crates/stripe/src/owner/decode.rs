//! Recovers absent pages from the stripe: at once if a client waits, and otherwise in the
//! background.
//!
//! The owner asks whole parities for the residuals of a span, one for each data lane that may lack
//! the pages, and `solve.rs` turns residuals into pages. If that fails, because a parity is corrupt
//! or the lanes changed in between, the owner asks every parity. After two such retries it tries
//! once a tick, for as long as it takes.

use std::ops::Range;

use probes::{RarePath, Rule, follows_rule, reach};

use super::solve::Residual;
use super::{Owner, RepairScope};
use crate::geometry::PageSpan;
use crate::message::{PagePriority, ToFollower};
use crate::pages::{PageBuf, PageSlice};
use crate::{Epoch, Geometry, HolderId, LaneIo, LaneMessage};

/// The maximum number of decodes that one lane has in flight for clients.
const MAX_URGENT_DECODES: usize = 64;
/// The maximum number of background decodes in one lane, including those that keep failing.
const MAX_REBUILD_DECODES: usize = 32;
/// A page is reported as undecodable after this many consecutive failed attempts.
const UNDECODABLE_AFTER_TRIES: u32 = 10;

/// A lane's decodes in flight, and the progress of its background rebuild.
#[derive(Default)]
pub struct DecodeTable {
    pending: Vec<PendingDecode>,
    requests_made: u64,
    /// The background rebuild continues from this page.
    cursor: u32,
    /// How many ticks the rebuild has waited without receiving any residual.
    ticks_without_progress: u32,
}

/// The decode of one span. It lasts until every page in `wanted` is present.
struct PendingDecode {
    request: u64,
    span: PageSpan,
    /// A mask of the pages that have been absent ever since the request. Only those may be
    /// installed: any other could have been written after the residual was computed.
    wanted: u64,
    urgent: bool,
    /// The parities asked in this attempt. If it is empty, the next tick starts another attempt.
    asked: Vec<HolderId>,
    residuals: Vec<Residual>,
    failed_tries: u32,
}

impl DecodeTable {
    fn awaited_rebuild_decodes(&self) -> usize {
        self.pending
            .iter()
            .filter(|it| it.priority() == PagePriority::Rebuild && !it.asked.is_empty())
            .count()
    }

    /// Whether the rebuild has waited for a full tick without a residual.
    fn is_stalled(&self) -> bool {
        self.ticks_without_progress > 1
    }

    fn count(&self, urgent: bool) -> usize {
        self.pending.iter().filter(|decode| decode.urgent == urgent).count()
    }

    pub fn size_bytes(&self) -> usize {
        self.pending.iter().flat_map(|decode| &decode.residuals).map(|r| r.pages.size_bytes()).sum()
    }
}

impl PendingDecode {
    /// A decode that keeps failing is retried for ever, so it drops below those that can succeed.
    fn priority(&self) -> PagePriority {
        match self.failed_tries {
            _ if self.urgent => PagePriority::Urgent,
            ..UNDECODABLE_AFTER_TRIES => PagePriority::Rebuild,
            _ => PagePriority::Scrub,
        }
    }
}

impl Owner {
    /// Starts up to `most` background decodes, and returns how many. Starts none while another data
    /// lane's owner is unreachable, since they could not finish.
    pub fn start_rebuild_decodes(
        &mut self,
        scope: RepairScope,
        most: usize,
        io: &mut dyn LaneIo,
    ) -> usize {
        let is_due = self.is_serving()
            && !self.absent.is_empty()
            && self.should_repair(scope, self.place, io);
        if most == 0 || !is_due || self.decodes.is_stalled() || self.awaits_unreachable_owner(io) {
            return 0;
        }
        // A page behind the cursor may have become absent by failing its checksum.
        if self.decodes.pending.is_empty() && self.absent.next(self.decodes.cursor).is_none() {
            self.decodes.cursor = 0;
        }
        let before = self.decodes.pending.len();
        let most = most.min(MAX_REBUILD_DECODES.saturating_sub(self.decodes.count(false)));
        for _ in 0..most {
            let Some(page) = self.absent.next(self.decodes.cursor) else { break };
            let span = PageSpan::around(page, self.pages.geometry().background_span_pages);
            self.decodes.cursor = span.end();
            self.start_decode(span, false, io);
        }
        self.decodes.pending.len() - before
    }

    /// How many background decodes can expect a reply soon. A stalled lane reports none, so that it
    /// does not use up the node's limit and starve the other stripes.
    pub fn rebuild_decodes_in_flight(&self) -> usize {
        if self.decodes.is_stalled() { 0 } else { self.decodes.awaited_rebuild_decodes() }
    }

    /// Whether some page fails its checksum whichever parities it is decoded from.
    pub fn is_undecodable(&self) -> bool {
        self.decodes.pending.iter().any(|decode| decode.failed_tries >= UNDECODABLE_AFTER_TRIES)
    }

    /// Starts urgent decodes of the absent pages in `pages`, with some read-ahead below them.
    pub(super) fn request_pages(&mut self, pages: Range<u32>, io: &mut dyn LaneIo) {
        let Geometry { background_span_pages, read_ahead_pages, .. } = *self.pages.geometry();
        let lowest = pages.start.saturating_sub(read_ahead_pages);
        for page in pages.rev() {
            let mut urgent = self.decodes.pending.iter().filter(|decode| decode.urgent);
            if self.absent.contains(page)
                && !urgent.any(|decode| decode.wanted & decode.span.bit(page) != 0)
                && self.decodes.count(true) < MAX_URGENT_DECODES
            {
                let from = lowest.max((page + 1).saturating_sub(background_span_pages));
                let first = self.absent.next(from).unwrap_or(page);
                self.start_decode(PageSpan { first, count: page + 1 - first }, true, io);
            }
        }
    }

    /// Restarts every decode in a new epoch. Across epochs, another data lane may have changed
    /// owner, written to a page and lost it again. Two residuals would then include different
    /// contents of that page, so residuals of different epochs are never combined. [one-epoch]
    pub(super) fn restart_decodes(&mut self, io: &mut dyn LaneIo) {
        for index in 0..self.decodes.pending.len() {
            reach(RarePath::DecodeRestarted);
            if follows_rule(Rule::OneEpoch) {
                self.retry_decode(index, io);
            } else {
                self.decodes.pending[index].asked.clear();
                self.ask_parities(index, usize::MAX, io);
            }
        }
    }

    /// Retries the decodes that failed, and asks the other parities where one has become
    /// unreachable.
    pub(super) fn retry_stalled_decodes(&mut self, io: &mut dyn LaneIo) {
        let awaits = self.decodes.awaited_rebuild_decodes() > 0;
        self.decodes.ticks_without_progress =
            if awaits { self.decodes.ticks_without_progress + 1 } else { 0 };
        for index in 0..self.decodes.pending.len() {
            let asked = &self.decodes.pending[index].asked;
            if asked.is_empty() {
                self.retry_decode(index, io);
            } else if !asked.iter().all(|&parity| io.is_reachable(parity)) {
                self.ask_parities(index, usize::MAX, io);
            }
        }
    }

    /// Adds a residual to its decode and installs the pages that it solves. Retries if every parity
    /// asked has replied and pages are still missing.
    pub(super) fn handle_residual(
        &mut self,
        from: HolderId,
        request: u64,
        epoch: Epoch,
        absent: Vec<u64>,
        slice: PageSlice<'_>,
        io: &mut dyn LaneIo,
    ) {
        let pending = &mut self.decodes.pending;
        let Some(index) = pending.iter().position(|d| d.request == request) else { return };
        assert!(
            epoch == self.config.epoch || !follows_rule(Rule::OneEpoch),
            "a request has one epoch"
        );
        let decode = &mut pending[index];
        let (span, row) = (decode.span, usize::from(from.place) - self.config.k());
        let pages = PageBuf::new(*self.pages.geometry(), span, slice);
        decode.residuals.retain(|residual| residual.row != row);
        decode.residuals.push(Residual { row, absent, pages });

        let (residuals, wanted) = (std::mem::take(&mut decode.residuals), decode.wanted);
        let solved = self.solve(&residuals, wanted);
        (self.decodes.pending[index].residuals, self.decodes.ticks_without_progress) =
            (residuals, 0);
        for decode in self.decodes.pending.iter_mut().filter(|it| it.span.overlaps(span)) {
            span.pages_in(solved).for_each(|page| decode.wanted &= !decode.span.bit(page));
        }
        let decode = &mut self.decodes.pending[index];
        if decode.wanted != 0 && decode.residuals.len() >= decode.asked.len() {
            reach(RarePath::DecodeRetried);
            decode.failed_tries += 1;
            decode.asked.clear();
            if decode.failed_tries <= 2 {
                self.retry_decode(index, io);
            }
        }
        self.decodes.pending.retain(|decode| decode.wanted != 0);
    }

    /// Whether a decode would have to wait for the owner of a data lane that is unreachable.
    fn awaits_unreachable_owner(&self, io: &dyn LaneIo) -> bool {
        !self.config.owners.iter().all(|owner| io.is_reachable(owner.id))
    }

    fn start_decode(&mut self, span: PageSpan, urgent: bool, io: &mut dyn LaneIo) {
        self.decodes.pending.push(PendingDecode {
            request: 0,
            span,
            wanted: self.absent.mask(span),
            urgent,
            asked: Vec::new(),
            residuals: Vec::new(),
            failed_tries: 0,
        });
        self.retry_decode(self.decodes.pending.len() - 1, io);
    }

    /// Starts a new attempt. The first asks one parity for each data lane that is not whole, and
    /// later ones ask all.
    fn retry_decode(&mut self, index: usize, io: &mut dyn LaneIo) {
        self.decodes.requests_made += 1;
        let decode = &mut self.decodes.pending[index];
        decode.request = self.decodes.requests_made;
        decode.asked.clear();
        decode.residuals.clear();
        let lacking = self.config.owners.iter().filter(|o| !o.whole || o.id.place == self.place);
        let count = if decode.failed_tries == 0 { lacking.count() } else { usize::MAX };
        self.ask_parities(index, count, io);
    }

    /// Asks up to `count` more parities: reachable ones first, and in rotation to spread the load.
    fn ask_parities(&mut self, index: usize, count: usize, io: &mut dyn LaneIo) {
        let priority = self.decodes.pending[index].priority();
        let PendingDecode { request, span, ref mut asked, .. } = self.decodes.pending[index];
        let mut parities: Vec<HolderId> =
            self.config.whole_parities().filter(|parity| !asked.contains(parity)).collect();
        let rotation = request as usize % parities.len().max(1);
        parities.rotate_left(rotation);
        parities.sort_by_key(|&parity| !io.is_reachable(parity));
        let decode = LaneMessage::ToFollower(ToFollower::Decode {
            request,
            epoch: self.config.epoch,
            span,
            priority,
        });
        for parity in parities.into_iter().take(count) {
            asked.push(parity);
            io.send(parity, &decode);
        }
    }
}
