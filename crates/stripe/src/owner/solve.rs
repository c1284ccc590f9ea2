//! From residuals to pages.
//!
//! A residual is a weighted sum of just those lanes that lack a page. If that is this lane alone,
//! one residual gives the page. If n lanes lack it, it takes n residuals of those same lanes.

use probes::{RarePath, Rule, follows_rule, reach};

use super::Owner;
use crate::geometry::PageSpan;
use crate::pages::{PageBuf, PageSlice};

pub struct Residual {
    pub row: usize,
    /// For each data lane, the pages that it could not show.
    pub absent: Vec<u64>,
    pub pages: PageBuf,
}

impl Residual {
    /// Those of `pages` that the same lanes are still in as the first of them, and those lanes.
    fn group_by_absent_lanes(&self, pages: u64, requester: usize) -> (u64, Vec<usize>) {
        let first = 1 << pages.trailing_zeros();
        let lacks = |&lane: &usize| lane == requester || self.absent[lane] & first != 0;
        let lanes: Vec<usize> = (0..self.absent.len()).filter(lacks).collect();
        (pages & self.pages_of(&lanes, requester), lanes)
    }

    /// The pages that just these lanes are still in.
    fn pages_of(&self, lanes: &[usize], requester: usize) -> u64 {
        let others = self.absent.iter().enumerate().filter(|&(lane, _)| lane != requester);
        others.fold(u64::MAX, |pages, (lane, &absent)| {
            pages & if lanes.contains(&lane) { absent } else { !absent }
        })
    }
}

impl Owner {
    /// Installs what the latest residual settles of the `wanted` pages, and tells which. Those that
    /// the same lanes lack are solved together, by each choice of residuals that has the latest.
    pub(super) fn solve(&mut self, residuals: &[Residual], wanted: u64) -> u64 {
        let (latest, mut untried, mut solved) = (residuals.len() - 1, wanted, 0);
        while untried != 0 {
            let (pages, lanes) =
                residuals[latest].group_by_absent_lanes(untried, self.place.into());
            untried &= !pages;
            let is_enough = |choice: &u32| choice.count_ones() as usize == lanes.len();
            for choice in (1 << latest..2 << latest).filter(is_enough) {
                let chosen = residuals.iter().zip(0..).filter(|(_, i)| choice >> i & 1 != 0);
                let chosen: Vec<_> = chosen.map(|(residual, _)| residual).collect();
                solved |= self.solve_with(&chosen, &lanes, pages & !solved);
            }
        }
        solved
    }

    /// Installs those of `pages` that just `lanes` are in and that come out sound, and tells which.
    fn solve_with(&mut self, residuals: &[&Residual], lanes: &[usize], pages: u64) -> u64 {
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
        self.pages.populate(span);
        let is_installed = |&page: &u32| self.install_page(page, buf.slice(PageSpan::page(page)));
        span.pages_in(pages).filter(is_installed).fold(0, |mask, page| mask | span.bit(page))
    }

    /// Takes a page, if it is sound. [check-pages]
    fn install_page(&mut self, page: u32, slice: PageSlice<'_>) -> bool {
        if !self.pages.checksum_matches(self.place, slice) && follows_rule(Rule::CheckPages) {
            reach(RarePath::DecodedPageCorrupt);
            return false;
        }
        self.pages.clear(page);
        slice.extents(self.pages.geometry()).into_iter().for_each(|it| self.pages.add(1, it));
        self.absent.remove(page);
        self.repaired_pages += 1;
        true
    }
}
