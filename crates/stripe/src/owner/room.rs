//! What an owner does when its files, or a follower's, have no room.
//!
//! Writes are refused. Reads go on, even at an heir: a page that has been decoded and not written need not
//! outlive the process, so it is *cached* in private memory, and stays absent to all but reads.

use std::collections::BTreeMap;
use std::ops::Range;

use probes::{RarePath, reach};

use super::{Owner, OwnerPhase, TxnError};
use crate::geometry::PageSpan;
use crate::message::{ToFollower, ToOwner};
use crate::pages::{PageChecksum, PageSlice};
use crate::region::Need;
use crate::{DirListing, HolderId, LaneMessage, UndoLog};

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
            // The cut may be any of the tails, and is chosen with the last.
            (OwnerPhase::Fencing(fencing), LaneMessage::ToOwner(ToOwner::Fenced { tail, .. })) => {
                let (lane, pages) = (self.place.into(), &mut self.pages);
                (fencing.tails().chain([tail]))
                    .all(|it| self.log.make_room_for_tails([(lane, it)], pages, undo))
            }
            (_, LaneMessage::ToFollower(ToFollower::Witness { tail: Some(tail), .. })) => {
                self.log.make_room_for_tails([(from.place.into(), tail)], &mut self.pages, undo)
            }
            _ => true,
        }
    }

    /// Whether a restart would find the lane among the files that are `listed`.
    pub fn is_kept_in(&self, listed: &DirListing) -> bool {
        match &self.phase {
            OwnerPhase::AwaitingHandover(copy) => copy.is_kept_in(listed),
            OwnerPhase::Frozen => true,
            _ => self.log.is_kept_in(listed, &self.pages),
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

    /// Whether a delta waits for room at some follower.
    #[inline]
    pub(super) fn is_follower_full(&self) -> bool {
        self.followers.iter().any(|follower| follower.held < follower.lacks_room_for)
    }

    /// Keeps a decoded page for reads only.
    pub(super) fn cache_page(&mut self, slice: PageSlice<'_>) {
        if self.pages.cache(slice) {
            reach(RarePath::PageCached);
            self.cached.insert(slice.first, slice.checksums.try_into().expect("it is one page"));
        }
    }

    /// Makes room for the cached pages among some that are about to be written, which are then decoded again.
    #[cold]
    pub(super) fn uncache(&mut self, pages: Range<u32>) -> Result<(), TxnError> {
        while let Some((&page, _)) = self.cached.range(pages.clone()).next() {
            if !self.pages.reserve_span(PageSpan::page(page), Need::Growth) {
                return Err(TxnError::Full);
            }
            self.cached.remove(&page);
        }
        Ok(())
    }
}
