//! Getting absent pages back from the stripe: at once for a client, else in a background sweep.
//!
//! A residual is a weighted sum of just those lanes that lack a page. If that is this lane alone,
//! one residual gives the page. If n lanes lack it, it takes n residuals of those same lanes.

use std::ops::Range;

use probes::{Rare, Rule, keeps, reach};

use super::Owner;
use crate::geometry::Span;
use crate::message::Down;
use crate::pages::{Image, Sheet};
use crate::{Epoch, Message, Port, Seat};

/// The most decodes that clients may have under way in one lane.
const MOST_DECODES: usize = 64;
/// The most that the sweep of one lane has under way.
const SWEEP_DECODES: usize = 2;
/// After this many tries in a row with every parity, a page is reported as undecodable.
const HOPELESS_TRIES: u32 = 10;

#[derive(Default)]
pub struct Decodes {
    pending: Vec<Decode>,
    requests_made: u64,
    /// The sweep goes on from this page.
    cursor: u32,
}

/// One span's decode. It lasts until all that it wants is present.
struct Decode {
    request: u64,
    span: Span,
    /// Pages that have been absent ever since the request, so that no residual of them is stale.
    wanted: u64,
    urgent: bool,
    /// The parities that have been asked. With none, the decode rests until the next tick.
    asked: Vec<Seat>,
    residuals: Vec<Residual>,
    failed_tries: u32,
}

struct Residual {
    row: usize,
    /// For each data lane, the pages that it could not show.
    absent: Vec<u64>,
    sheet: Sheet,
}

impl Decodes {
    pub fn size_bytes(&self) -> usize {
        self.pending.iter().flat_map(|decode| &decode.residuals).map(|r| r.sheet.size_bytes()).sum()
    }
}

impl Residual {
    /// The lanes that are still in this residual of `page`, in order.
    fn lanes(&self, page: u32, requester: usize) -> Vec<usize> {
        let lacks = |lane: usize| self.absent[lane] & self.sheet.span().bit(page) != 0;
        (0..self.absent.len()).filter(|&lane| lane == requester || lacks(lane)).collect()
    }
}

impl Owner {
    /// Goes on with the background sweep, until it has `most` decodes under way.
    pub fn sweep(&mut self, most: usize, port: &mut dyn Port) {
        if !self.is_serving() || self.decodes.pending.len() >= MOST_DECODES {
            return;
        }
        for _ in 0..most.min(SWEEP_DECODES).saturating_sub(self.sweeps_under_way()) {
            let Some(page) = self.absent.next(self.decodes.cursor) else {
                // A page that failed its checksum may lie behind the sweep.
                if self.decodes.pending.is_empty() {
                    self.decodes.cursor = 0;
                }
                return;
            };
            let span = Span::around(page, self.pages.geometry().bulk_pages);
            self.decodes.cursor = span.end();
            self.start_decode(span, false, port);
        }
    }

    /// How many background decodes await an answer.
    pub fn sweeps_under_way(&self) -> usize {
        self.decodes.pending.iter().filter(|d| !d.urgent && !d.asked.is_empty()).count()
    }

    /// Whether a decode would wait for another data lane that is not listening.
    pub fn awaits_the_silent(&self, port: &dyn Port) -> bool {
        !self.roster.owners.iter().all(|owner| port.reaches(owner.seat))
    }

    /// Whether some page comes out wrong whichever parities are used.
    pub fn is_undecodable(&self) -> bool {
        self.decodes.pending.iter().any(|decode| decode.failed_tries >= HOPELESS_TRIES)
    }

    /// Sends for those of `pages` that are absent, ahead of all background work.
    pub(super) fn demand(&mut self, pages: Range<u32>, port: &mut dyn Port) {
        let geometry = *self.pages.geometry();
        let wide = pages.len() > geometry.bulk_pages as usize;
        let count = if wide { geometry.bulk_pages } else { geometry.urgent_pages };
        for page in pages {
            let pending = &self.decodes.pending;
            let on_its_way =
                || pending.iter().any(|d| d.urgent && d.wanted & d.span.bit(page) != 0);
            if self.absent.contains(page) && pending.len() < MOST_DECODES && !on_its_way() {
                self.start_decode(Span::around(page, count), true, port);
            }
        }
    }

    /// Between two epochs another lane may have had a new owner, and changed a page that it now
    /// lacks again. So residuals of different epochs are never combined. [one-epoch]
    pub(super) fn restart_decodes(&mut self, port: &mut dyn Port) {
        for index in 0..self.decodes.pending.len() {
            reach(Rare::DecodeRestarted);
            if keeps(Rule::OneEpoch) {
                self.retry(index, port);
            } else {
                self.decodes.pending[index].asked.clear();
                self.ask_parities(index, usize::MAX, port);
            }
        }
    }

    /// Tries again those that rest, and turns to the other parities where one has gone quiet.
    pub(super) fn revive_decodes(&mut self, port: &mut dyn Port) {
        for index in 0..self.decodes.pending.len() {
            let asked = &self.decodes.pending[index].asked;
            if asked.is_empty() {
                self.retry(index, port);
            } else if !asked.iter().all(|&parity| port.reaches(parity)) {
                self.ask_parities(index, usize::MAX, port);
            }
        }
    }

    pub(super) fn handle_residual(
        &mut self,
        from: Seat,
        request: u64,
        epoch: Epoch,
        absent: Vec<u64>,
        image: Image<'_>,
        port: &mut dyn Port,
    ) {
        let pending = &mut self.decodes.pending;
        let Some(index) = pending.iter().position(|d| d.request == request) else { return };
        assert!(epoch == self.roster.epoch || !keeps(Rule::OneEpoch), "a request has one epoch");
        let decode = &mut pending[index];
        let (span, row) = (decode.span, usize::from(from.place) - self.roster.k());
        let sheet = Sheet::new(*self.pages.geometry(), span, image);
        decode.residuals.retain(|residual| residual.row != row);
        decode.residuals.push(Residual { row, absent, sheet });

        for page in span.pages_in(decode.wanted) {
            if let Some(solved) = self.solve(page, &self.decodes.pending[index].residuals) {
                self.install(page, &solved);
            }
        }
        let decode = &mut self.decodes.pending[index];
        if decode.wanted != 0 && decode.residuals.len() >= decode.asked.len() {
            reach(Rare::DecodeRetried);
            decode.failed_tries += 1;
            decode.asked.clear();
            if decode.failed_tries <= 2 {
                self.retry(index, port);
            }
        }
        self.decodes.pending.retain(|decode| decode.wanted != 0);
    }

    fn start_decode(&mut self, span: Span, urgent: bool, port: &mut dyn Port) {
        self.decodes.pending.push(Decode {
            request: 0,
            span,
            wanted: self.absent.mask(span),
            urgent,
            asked: Vec::new(),
            residuals: Vec::new(),
            failed_tries: 0,
        });
        self.retry(self.decodes.pending.len() - 1, port);
    }

    /// Asks afresh: at first as few parities as should do, and after a failure all of them.
    fn retry(&mut self, index: usize, port: &mut dyn Port) {
        self.decodes.requests_made += 1;
        let decode = &mut self.decodes.pending[index];
        decode.request = self.decodes.requests_made;
        decode.asked.clear();
        decode.residuals.clear();
        let lacking = self.roster.owners.iter().filter(|o| !o.whole || o.seat.place == self.place);
        let count = if decode.failed_tries == 0 { lacking.count() } else { usize::MAX };
        self.ask_parities(index, count, port);
    }

    /// Asks up to `count` more parities, by turns, and those that are listening first.
    fn ask_parities(&mut self, index: usize, count: usize, port: &mut dyn Port) {
        let Decode { request, span, urgent, ref mut asked, .. } = self.decodes.pending[index];
        let mut parities: Vec<Seat> =
            self.roster.whole_parities().filter(|parity| !asked.contains(parity)).collect();
        let turn = request as usize % parities.len().max(1);
        parities.rotate_left(turn);
        parities.sort_by_key(|&parity| !port.reaches(parity));
        let decode =
            Message::Down(Down::Decode { request, epoch: self.roster.epoch, span, urgent });
        for parity in parities.into_iter().take(count) {
            asked.push(parity);
            port.send(parity, &decode);
        }
    }

    /// Tries each choice of residuals that has the latest among them.
    fn solve(&self, page: u32, residuals: &[Residual]) -> Option<Sheet> {
        let (place, span) = (usize::from(self.place), Span::page(page));
        let latest = residuals.len() - 1;
        let lanes = residuals[latest].lanes(page, place);
        let choices =
            (1_u32 << latest..2 << latest).filter(|c| c.count_ones() as usize == lanes.len());
        choices.into_iter().find_map(|choice| {
            let chosen =
                || residuals.iter().zip(0..).filter(|(_, i)| choice >> i & 1 != 0).map(|r| r.0);
            if lanes.len() > 1 && chosen().any(|residual| residual.lanes(page, place) != lanes) {
                return None;
            }
            let rows: Vec<usize> = chosen().map(|residual| residual.row).collect();
            let mut solved = Sheet::zeros(*self.pages.geometry(), span);
            for (residual, factor) in chosen().zip(code::recovery(&rows, &lanes, place)) {
                solved.add_image(factor, residual.sheet.image(span));
            }
            if !self.pages.is_sound(self.place, solved.image(span)) && keeps(Rule::CheckPages) {
                reach(Rare::DecodedPageUnsound);
                return None;
            }
            if lanes.len() > 1 {
                reach(Rare::SeveralLanesSolved);
            }
            Some(solved)
        })
    }

    fn install(&mut self, page: u32, solved: &Sheet) {
        let extents = solved.image(solved.span()).extents(self.pages.geometry());
        self.pages.clear(page);
        extents.into_iter().for_each(|extent| self.pages.add(1, extent));
        self.absent.remove(page);
        self.repaired_pages += 1;
        self.decodes.pending.iter_mut().for_each(|d| d.wanted &= !d.span.bit(page));
    }
}
