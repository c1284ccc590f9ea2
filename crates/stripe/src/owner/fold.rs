//! Fills a new follower, which starts from zeros.
//!
//! Each page is *folded* once: sent as a delta from zero, just before the first write that touches
//! it or else in the background. So a new follower holds every write that is saved after it joins.

use probes::{RarePath, Rule, follows_rule, reach};

use super::{FollowerProgress, Owner, RepairScope, SpaceCredit};
use crate::geometry::PageSpan;
use crate::message::ToFollower;
use crate::page_set::PageSet;
use crate::{HolderEntry, LaneIo, LaneMessage, Position};

/// A fold prefetches this far ahead of the page that it verifies, which would otherwise wait for memory.
const PREFETCH_PAGES: u32 = 4;

/// How far one new follower has been filled.
pub struct FoldProgress {
    unfolded: PageSet,
    /// Background folding continues from this page.
    cursor: u32,
    /// The lane's position when a page was last folded.
    last_fold: Position,
}

impl FoldProgress {
    pub fn pages_left(&self) -> u32 {
        self.unfolded.count()
    }
}

impl Owner {
    /// Adds and removes followers to match the stripe's configuration.
    pub(super) fn open_streams(&mut self, io: &mut dyn LaneIo) {
        let members: Vec<HolderEntry> = self.config.followers(self.place).collect();
        self.followers.retain(|follower| members.iter().any(|m| m.id == follower.id));
        for member in members {
            // A holder that returns with its pages starts as a learner instead, when its `Resume`
            // arrives.
            if self.follower(member.id).is_none() && self.config.returning() != Some(member.id) {
                self.open_stream(member, io);
            }
        }
        self.advance_stable(io);
    }

    /// Starts streaming to a follower.
    ///
    /// A parity cannot become whole without this lane's folds. So a whole parity that is new to
    /// this owner predates it, and is already at the owner's starting position. Any other follower
    /// starts from zeros. It will acknowledge the unsaved deltas without having seen them, so their
    /// pages are folded before it joins.
    fn open_stream(&mut self, HolderEntry { id, whole }: HolderEntry, io: &mut dyn LaneIo) {
        let (position, length) = (self.position(), self.length);
        let folding = (!whole).then(|| FoldProgress {
            unfolded: PageSet::below(self.pages.geometry().page_count(length)),
            cursor: 0,
            last_fold: position,
        });
        self.followers.push(FollowerProgress {
            id,
            held: self.stable(),
            // A parity that predates this owner has yet to be told that the cut is stable.
            sent_stable_mark: Position::default(),
            credit: SpaceCredit::for_length(length),
            folding,
        });
        if whole {
            return;
        }
        let mut pages = Vec::new();
        for delta in self.unstable().above(self.stable()) {
            reach(RarePath::JoinedWithUnsavedWrites);
            self.list_pages(delta, &mut pages);
        }
        pages.retain(|&page| self.verify(page, io));
        self.fold_ahead(&pages, io);
        io.send(id, &LaneMessage::ToFollower(ToFollower::Join { position, length }));
    }

    pub(super) fn is_folding(&self) -> bool {
        self.followers.iter().any(|follower| follower.folding.is_some())
    }

    /// Folds `pages` into every follower that lacks them, ahead of a write. The caller has verified
    /// them.
    pub(super) fn fold_ahead(&mut self, pages: &[u32], io: &mut dyn LaneIo) {
        let position = self.position();
        for follower in &mut self.followers {
            let Some(folding) = &mut follower.folding else { continue };
            for &page in pages {
                if folding.unfolded.contains(page) {
                    reach(RarePath::FoldedAhead);
                    folding.unfolded.remove(page);
                    folding.last_fold = position;
                    self.repaired_pages += 1;
                    let slice = self.pages.slice(PageSpan::page(page));
                    io.send(follower.id, &LaneMessage::ToFollower(ToFollower::Fold(slice)));
                }
            }
        }
    }

    /// Folds pages in the background while there is bandwidth. Returns whether it folded any.
    pub fn fold(&mut self, scope: RepairScope, io: &mut dyn LaneIo) -> bool {
        let before = self.repaired_pages;
        if self.is_serving() && self.is_folding() {
            for follower in 0..self.followers.len() {
                let holder = self.followers[follower].id;
                while self.should_repair(scope, holder.place, io)
                    && io.has_bandwidth(holder)
                    && self.fold_run(follower, io)
                {}
            }
            self.finish_folds(io);
        }
        self.repaired_pages > before
    }

    /// Folds the next run of pages into one follower. Returns false if there is none, or it is
    /// absent.
    fn fold_run(&mut self, follower: usize, io: &mut dyn LaneIo) -> bool {
        let Some(mut folding) = self.followers[follower].folding.take() else { return false };
        let first = folding.unfolded.next(folding.cursor).unwrap_or(folding.cursor);
        let run =
            (first..first + self.pages.geometry().background_span_pages).take_while(|&page| {
                let (ahead, prefetches) =
                    (page + PREFETCH_PAGES, &mut io.shared_buffers().prefetch_queue);
                self.pages.prefetch_pages(ahead..ahead + 1, prefetches);
                prefetches.issue();
                folding.unfolded.contains(page) && self.verify(page, io)
            });
        let span = PageSpan { first, count: run.count() as u32 };
        if span.count > 0 {
            span.pages().for_each(|page| folding.unfolded.remove(page));
            folding.last_fold = self.position();
            self.repaired_pages += span.count;
            let fold = LaneMessage::ToFollower(ToFollower::Fold(self.pages.slice(span)));
            io.send_bulk(self.followers[follower].id, &fold);
        }
        folding.cursor = span.end();
        self.followers[follower].folding = Some(folding);
        span.count > 0
    }

    /// Tells each follower that has been sent every page that it is whole. A folded page includes
    /// the writes that were unsaved at the time, and the follower could not undo those at a cut. So
    /// this waits until the stable mark has passed the last fold. [whole-when-stable]
    pub(super) fn finish_folds(&mut self, io: &mut dyn LaneIo) {
        let stable = self.stable();
        let finished = |folding: &mut FoldProgress| {
            let saved = folding.last_fold <= stable || !follows_rule(Rule::WholeWhenStable);
            folding.unfolded.is_empty() && saved
        };
        for follower in &mut self.followers {
            if follower.folding.take_if(finished).is_some() {
                io.send(follower.id, &LaneMessage::ToFollower(ToFollower::Folded));
            }
        }
    }
}
