//! Solves residuals for this lane's pages.
//!
//! For each page, a residual is a weighted sum of only the lanes that lack that page. If this lane
//! alone lacks it, dividing one residual by its factor gives the page. If n lanes lack it, n
//! residuals from different parities form a linear system, provided that all n are sums of the same
//! lanes.
//!
//! Different pages of one span may be missing from different lanes, so the pages are grouped by
//! their set of lanes, and each group is solved separately. Sets of pages are `u64` masks of the
//! span.

use probes::{RarePath, Rule, follows_rule, reach};

use super::Owner;
use crate::LaneIo;
use crate::geometry::PageSpan;
use crate::log::ALL_PAGES;
use crate::pages::{PageBuf, PageSlice, checksum_range};
use crate::region::Need;

pub struct Residual {
    /// The parity's row in the code's matrix: its place minus k.
    pub row: usize,
    /// For each data lane, a mask of the pages that it lacks.
    pub absent: Vec<u64>,
    pub pages: PageBuf,
}

impl Residual {
    /// Finds the lanes that lack the first page in `pages`. Returns the subset of `pages` that
    /// exactly those lanes lack, and the lanes.
    fn group_by_absent_lanes(&self, pages: u64, requester: usize) -> (u64, Vec<usize>) {
        let first = 1 << pages.trailing_zeros();
        let lacks = |&lane: &usize| lane == requester || self.absent[lane] & first != 0;
        let lanes: Vec<usize> = (0..self.absent.len()).filter(lacks).collect();
        (pages & self.pages_of(&lanes, requester), lanes)
    }

    /// A mask of the pages that exactly `lanes` lack. The requester counts as lacking every page.
    fn pages_of(&self, lanes: &[usize], requester: usize) -> u64 {
        let others = self.absent.iter().enumerate().filter(|&(lane, _)| lane != requester);
        others.fold(u64::MAX, |pages, (lane, &absent)| {
            pages & if lanes.contains(&lane) { absent } else { !absent }
        })
    }
}

impl Owner {
    /// Installs the `wanted` pages that the latest residual makes solvable, and returns their mask.
    ///
    /// For a group that n lanes lack, this tries every choice of n residuals that includes the
    /// latest. The other choices were tried when the earlier residuals arrived. So a corrupt parity
    /// is bypassed if enough others remain.
    pub(super) fn solve(
        &mut self,
        residuals: &[Residual],
        wanted: u64,
        io: &mut dyn LaneIo,
    ) -> u64 {
        let (latest, mut untried, mut solved) = (residuals.len() - 1, wanted, 0);
        while untried != 0 {
            let (pages, lanes) =
                residuals[latest].group_by_absent_lanes(untried, self.place.into());
            untried &= !pages;
            let is_enough = |choice: &u32| choice.count_ones() as usize == lanes.len();
            for choice in (1 << latest..2 << latest).filter(is_enough) {
                let chosen = residuals.iter().zip(0..).filter(|(_, i)| choice >> i & 1 != 0);
                let chosen: Vec<_> = chosen.map(|(residual, _)| residual).collect();
                solved |= self.solve_with(&chosen, &lanes, pages & !solved, io);
            }
        }
        solved
    }

    /// Solves one choice of residuals for the pages in `pages` that exactly `lanes` lack in all of
    /// them. Installs the pages that pass their checksums, and returns their mask.
    fn solve_with(
        &mut self,
        residuals: &[&Residual],
        lanes: &[usize],
        pages: u64,
        io: &mut dyn LaneIo,
    ) -> u64 {
        let (place, span) = (usize::from(self.place), residuals[0].pages.span());
        let pages = residuals.iter().fold(pages, |pages, it| pages & it.pages_of(lanes, place));
        if pages == 0 {
            return 0;
        }
        if lanes.len() > 1 {
            reach(RarePath::SeveralLanesSolved);
        }
        let rows: Vec<usize> = residuals.iter().map(|residual| residual.row).collect();
        let mut buf = PageBuf::zeros(*self.pages.geometry(), span);
        for (residual, factor) in residuals.iter().zip(code::recovery_factors(&rows, lanes, place))
        {
            buf.add_slice(factor, residual.pages.slice(span));
        }
        self.install_pages(&buf, pages, io)
    }

    /// Installs those of the `pages` in `buf` that match their checksums, and returns their mask.
    pub(super) fn install_pages(&mut self, buf: &PageBuf, pages: u64, io: &mut dyn LaneIo) -> u64 {
        let span = buf.span();
        let within = PageSpan {
            count: span.count.min(self.pages.count().saturating_sub(span.first)),
            ..span
        };
        if !self.spares_files() && self.pages.reserve_span(within, Need::Growth) {
            self.pages.populate(span);
        }
        // With its old checksum a page stays absent after a kill, whatever its bytes are.
        let checksums = span.pages_in(pages).map(checksum_range);
        self.log.save_old_bytes(checksums, &mut self.pages, &mut io.shared_buffers().undo);
        let is_installed = |&page: &u32| self.install_page(page, buf.slice(PageSpan::page(page)));
        let installed = span.pages_in(pages).filter(is_installed);
        let mask = installed.fold(0, |mask, page| mask | span.bit(page));
        if self.absent.is_empty() {
            self.log.progress.filled_pages = ALL_PAGES;
        }
        self.log.commit_all(&mut self.pages);
        mask
    }

    /// Installs a decoded page if it matches its checksum. [check-pages]
    fn install_page(&mut self, page: u32, slice: PageSlice<'_>) -> bool {
        if !self.pages.checksum_matches(self.place, slice) && follows_rule(Rule::CheckPages) {
            reach(RarePath::DecodedPageCorrupt);
            return false;
        }
        self.fetches.record_installed(page);
        self.on_demand.iter_mut().for_each(|pages| pages.record_installed(page));
        if !self.pages.has_room_for(page) {
            self.cache_page(slice);
            // An heir will decode the page again, and count it then.
            self.repaired_pages += u32::from(self.is_on_demand());
            return true;
        }
        self.pages.overwrite(slice);
        self.absent.remove(page);
        self.cached.remove(&page);
        self.repaired_pages += 1;
        true
    }
}
