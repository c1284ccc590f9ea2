//! What an owner does when its files, or a follower's, have no room.
//!
//! Writes are refused. Reads go on, even at an heir: a page that has been decoded and not written need not
//! outlive the process, so it is *cached* in private memory, and stays absent to all but reads.
//!
//! A read that meets an expired key removes it. So a transaction may write whatever room there is, and only
//! its commit is refused.

use std::collections::BTreeMap;
use std::ops::Range;

use probes::{RarePath, reach};

use super::{FollowerProgress, Owner, OwnerPhase};
use crate::geometry::PageSpan;
use crate::message::{ToFollower, ToOwner};
use crate::pages::{PageChecksum, PageSlice};
use crate::region::Need;
use crate::{DirListing, HolderId, Keeping, LaneIo, LaneMessage, Position, UndoLog};

/// The absent pages that can be read, with their checksums.
pub type CachedPages = BTreeMap<u32, PageChecksum>;

impl Owner {
    /// Makes room in the files for what a message would change. If there is none, the message must wait.
    #[inline]
    pub fn make_room_for(
        &mut self,
        from: HolderId,
        message: &LaneMessage<'_>,
        undo: &mut UndoLog,
    ) -> bool {
        match (&mut self.phase, message) {
            (OwnerPhase::AwaitingHandover(copy), _) => copy.make_room_for(from, message, undo),
            // The cut may be any tail that outranks the owner's own, and is chosen with the last.
            (OwnerPhase::Fencing(fencing), LaneMessage::ToOwner(ToOwner::Fenced { tail, .. })) => {
                let (lane, pages) = (usize::from(self.place), &mut self.pages);
                let own = Some(self.log.stream(lane)).filter(|it| it.has_begun).map(|it| it.rank());
                (fencing.tails().chain([tail]))
                    .filter(|it| Some(it.rank()) > own)
                    .all(|it| self.log.make_room_for_tails([(lane, it)], pages, undo))
            }
            (_, LaneMessage::ToFollower(ToFollower::Witness { tail: Some(tail), .. })) => {
                self.log.make_room_for_tails([(from.place.into(), tail)], &mut self.pages, undo)
            }
            _ => true,
        }
    }

    /// Whether a restart would find the lane among the files that are `listed`.
    pub fn keeping_in(&self, listed: &DirListing) -> Keeping {
        match &self.phase {
            OwnerPhase::AwaitingHandover(copy) => copy.keeping_in(listed),
            OwnerPhase::Frozen => Keeping::Kept,
            _ => self.log.keeping_in(listed, &self.pages),
        }
    }

    /// Whether an older log has been written over the lane's.
    pub fn has_old_files(&self) -> bool {
        match &self.phase {
            OwnerPhase::AwaitingHandover(copy) => copy.has_old_files(),
            _ => self.log.has_old_files(),
        }
    }

    /// Whether the lane's files have yet to get their first room.
    pub fn awaits_files(&self) -> bool {
        match &self.phase {
            OwnerPhase::AwaitingHandover(copy) => copy.awaits_files(),
            _ => self.log.awaits_files(),
        }
    }

    /// Keeps the files fit for a restart, and the cache within its bounds.
    pub(super) fn tick_files(&mut self) {
        match &mut self.phase {
            OwnerPhase::AwaitingHandover(copy) => copy.mend_files(),
            _ => self.log.mend_files(&mut self.pages),
        }
        self.fetches.lacks_room = false;
        if self.pages.drop_cache(self.cached.is_empty()) {
            self.cached.clear();
        }
    }

    /// Whether the lane's stream waits for room at some follower.
    #[inline]
    pub fn is_follower_full(&self) -> bool {
        self.followers.iter().any(FollowerProgress::is_full)
    }

    /// Whether a request to `holder` would be answered soon. One to a full follower waits behind the stream.
    pub(super) fn may_answer(&self, holder: HolderId, io: &dyn LaneIo) -> bool {
        io.is_reachable(holder) && !self.holds_back_stream(holder)
    }

    /// Whether `holder` has no room for this lane's deltas, and so leaves the requests behind them unread.
    pub(super) fn holds_back_stream(&self, holder: HolderId) -> bool {
        self.followers.iter().any(|it| it.id == holder && it.is_full())
    }

    /// A follower with no room for the cut is as good as absent: witnesses keep the cut in its place.
    pub(super) fn handle_no_room(
        &mut self,
        from: HolderId,
        position: Position,
        io: &mut dyn LaneIo,
    ) {
        let Some(follower) = self.follower(from) else { return };
        follower.lacks_room_for = Some(position);
        if let OwnerPhase::Confirming = self.phase {
            self.tell_witnesses(true, io);
            self.serve_if_confirmed(io);
        }
    }

    /// Keeps a decoded page for reads only.
    pub(super) fn cache_page(&mut self, slice: PageSlice<'_>) {
        if self.pages.cache(slice) {
            reach(RarePath::PageCached);
            self.cached.insert(slice.first, slice.checksums.try_into().expect("it is one page"));
        }
    }

    /// Makes room for the cached pages among some that are about to be written, which are then decoded again.
    /// Returns false if some stay cached.
    #[cold]
    pub(super) fn uncache(&mut self, pages: Range<u32>) -> bool {
        while let Some((&page, _)) = self.cached.range(pages.clone()).next() {
            if !self.pages.reserve_span(PageSpan::page(page), Need::Growth) {
                return false;
            }
            self.cached.remove(&page);
        }
        true
    }
}

impl FollowerProgress {
    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.lacks_room_for.is_some_and(|position| self.held < position || !self.is_aligned)
    }
}
