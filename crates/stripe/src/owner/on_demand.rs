//! A stand-in whose node has no room for the lane. It rebuilds nothing, decodes the pages that clients
//! and scrubs ask for, and drops them all whenever its node says that they take too much.

use super::{Owner, PageRequest};
use crate::LaneIo;
use crate::geometry::PAGES_PER_CHUNK;
use crate::message::PagePriority;
use crate::page_set::PageSet;

/// A stand-in that has been closed takes writes again if the next version has not come after this many ticks, which are
/// a second. The controller may be gone. If it is only late, the writes that are then in flight become uncertain.
const MAX_CLOSED_TICKS: u8 = 10;

/// What a node can spare for its caches now.
#[derive(Clone, Copy)]
pub struct CacheAllowance {
    /// A transaction that needs more memory than this is refused, since its first pages would be dropped
    /// before its last had come.
    pub most_bytes: u64,
    /// Whether further pages must go to private memory, so that other lanes can still grow in the tmpfs.
    pub spares_files: bool,
}

impl Default for CacheAllowance {
    fn default() -> Self {
        Self { most_bytes: u64::MAX, spares_files: false }
    }
}

/// The chunks of a lane's memory that decodes have touched.
#[derive(Default)]
pub struct OnDemandPages {
    chunks: PageSet,
    /// The pages that scrubs have asked for.
    scrubbed: PageSet,
    /// How many others have come.
    read_pages: u64,
    allowance: CacheAllowance,
    /// The most memory that a transaction has waited for, since the node last asked.
    awaited_bytes: u64,
}

impl OnDemandPages {
    pub fn record_installed(&mut self, page: u32) {
        self.chunks.insert(page / PAGES_PER_CHUNK);
        self.read_pages += u64::from(!self.scrubbed.contains(page));
    }
}

impl Owner {
    /// Makes a new owner decode only on demand, until [`Self::allow_rebuild`]. It must not be called whole
    /// meanwhile, even if it has every page.
    pub fn decode_only_on_demand(&mut self) {
        self.on_demand = Some(OnDemandPages::default());
    }

    /// Lets the rebuild begin, and keeps every page from now on.
    pub fn allow_rebuild(&mut self) {
        self.on_demand = None;
    }

    /// Whether the pages are only a cache.
    #[inline]
    pub fn is_on_demand(&self) -> bool {
        self.on_demand.is_some()
    }

    /// Whether this is a stand-in that would take writes if it kept its pages.
    pub fn is_recorded_cache(&self) -> bool {
        self.is_on_demand() && self.config.recorders.iter().any(|it| it.place == self.place)
    }

    /// Whether this is a stand-in that takes no write though its place has recorders. Either it has no room for the
    /// pages that it would write, or it is about to lose the place.
    #[cold]
    pub(super) fn holds_writes(&self) -> bool {
        let is_closed =
            self.config.closing.contains(&self.place) && (self.epoch_ticks < MAX_CLOSED_TICKS);
        self.is_recorded_cache() || is_closed
    }

    /// The memory that [`Self::drop_on_demand_pages`] would free.
    pub fn on_demand_bytes(&self) -> u64 {
        let chunks = self.on_demand.as_ref().map_or(0, |pages| pages.chunks.count());
        self.pages.geometry().bytes_of(chunks * PAGES_PER_CHUNK)
    }

    /// How many of the cached pages were decoded for reads, rather than for scrubs.
    pub fn on_demand_read_pages(&self) -> u64 {
        self.on_demand.as_ref().map_or(0, |pages| pages.read_pages)
    }

    /// Sets what the cache may take, and returns the most memory that a transaction has waited for since the
    /// last call.
    pub fn renew_cache_allowance(&mut self, allowance: CacheAllowance) -> u64 {
        let Some(cache) = &mut self.on_demand else { return 0 };
        cache.allowance = allowance;
        std::mem::take(&mut cache.awaited_bytes)
    }

    pub(super) fn spares_files(&self) -> bool {
        self.on_demand.as_ref().is_some_and(|cache| cache.allowance.spares_files)
    }

    /// Whether the lane can keep all the `pages` that a transaction has touched or asks for. Only a cache may be
    /// too small for that.
    #[cold]
    pub(super) fn can_keep(&mut self, pages: impl Iterator<Item = u32>) -> bool {
        let Some(cache) = &mut self.on_demand else { return true };
        let mut chunks = PageSet::default();
        pages.for_each(|page| chunks.insert(page / PAGES_PER_CHUNK));
        let bytes = self.pages.geometry().bytes_of(chunks.count() * PAGES_PER_CHUNK);
        let fits = bytes <= cache.allowance.most_bytes;
        if fits {
            cache.awaited_bytes = cache.awaited_bytes.max(bytes);
        }
        fits
    }

    /// Makes every page absent again, as after the takeover. Nothing is dropped while a write could yet be
    /// retracted, or if a holder that returns might have to take a changed page from here.
    pub fn drop_on_demand_pages(&mut self) {
        if self.on_demand_bytes() == 0 || !self.may_drop_pages() {
            return;
        }
        // A crash in between leaves files that fail their checks, and a stand-in's are never needed.
        self.pages.drop_cache(true);
        self.cached.clear();
        self.pages.free_bytes();
        self.make_all_absent();
        self.log.commit_all(&mut self.pages);
        self.decode_only_on_demand();
    }

    /// Has the pages decoded that a scrub asks for, since no rebuild will bring them. Returns whether the
    /// answer should wait for them. A cache that cannot be emptied takes none: it would outgrow its node.
    pub(super) fn fetch_for_scrub(
        &mut self,
        request: &mut PageRequest,
        io: &mut dyn LaneIo,
    ) -> bool {
        if request.priority != PagePriority::Scrub || !self.is_on_demand() {
            return false;
        }
        if !request.is_fetched && self.may_drop_pages() {
            request.is_fetched = true;
            let cache = self.on_demand.as_mut().expect("it has just been checked");
            request.span.pages().for_each(|page| cache.scrubbed.insert(page));
            self.request_pages(request.span.pages(), io);
        }
        request.is_fetched && self.fetches.is_awaited(request.span) && !self.is_undecodable()
    }

    fn may_drop_pages(&self) -> bool {
        let is_settled = self.position() <= self.stable().max(self.settled);
        let is_needed = self.config.provisional.contains(&self.place) && self.changed_bytes() > 0;
        self.is_serving() && is_settled && !is_needed
    }
}
