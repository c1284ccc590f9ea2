//! Atomic transactions on a lane's bytes.
//!
//! A transaction verifies every page that it uses. A read of a flipped bit would be a wrong answer, a write over one
//! would leave a page that neither matches its checksum nor can be decoded, and a write that copied one would
//! spread the damage.
//!
//! It begins on private [`copies`] of the pages, and builds its delta from them. The lane is left alone until
//! the commit adds that delta to it, so a rollback costs nothing. A transaction that outgrows the room for
//! copies goes on [`in_place`], which takes no memory for its pages (`journal/850`).

mod copies;
mod difference;
mod in_place;
mod kept;
mod reader;

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;

use probes::{RarePath, Rule, follows_rule, reach};

use self::copies::PageCopies;
use self::in_place::TouchedPages;
pub use self::kept::KeptPages;
pub use self::reader::LaneReader;
use super::Owner;
use crate::delta::{self, DeltaBuilder, Plane};
use crate::pages::{PageSource, checksum_range};
use crate::region::Need;
use crate::{GrowthLimit, LaneIo, PacedPrefetches, PageHints, Position};

/// A lane keeps pages once it has had this many transactions since its last tick, so the quiet lanes of a node
/// take no memory for them.
const BUSY_TRANSACTIONS: u32 = if probes::ENABLED { 2 } else { 32 };

/// So many reads take several times as long as any request may.
const MAX_READS_IN_PLACE: u32 = 1 << 23;

/// Why a transaction cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TxnError {
    /// Absent pages or more memory have been requested. Retry after the lane's next message.
    Pending,
    /// The lane cannot get the memory to grow or to log the change, or the delta is too large.
    Full,
    /// The transaction has read so often that it would most likely never end.
    Endless,
}

/// A transaction's reusable buffers. A node needs only one set for all its lanes.
#[derive(Default)]
pub struct DeltaBuffers {
    copies: PageCopies,
    changes: Changes,
}

#[derive(Default)]
struct Changes {
    delta: DeltaBuilder,
    /// The pages that a transaction in place has changed.
    written: Vec<u32>,
    touched: RefCell<TouchedPages>,
    missing: RefCell<MissingPages>,
    /// The pages of later requests. A transaction prefetches one at each of its longer steps.
    upcoming: PacedPrefetches,
}

/// The pages that a transaction could not use. They are decoded once it has ended.
#[derive(Default)]
struct MissingPages {
    absent: Vec<Range<u32>>,
    /// A page that has failed its checksum.
    corrupt: Option<u32>,
}

impl DeltaBuffers {
    /// Where to queue the pages of the requests that come next.
    #[inline]
    pub fn upcoming_pages(&mut self) -> &mut PacedPrefetches {
        &mut self.changes.upcoming
    }

    /// Frees the spare capacity that a large transaction left.
    pub fn shrink_buffers(&mut self) {
        let Changes { delta, written, touched, missing, .. } = &mut self.changes;
        delta.bytes.shrink_to(64 << 10);
        written.shrink_to(1 << 10);
        touched.get_mut().shrink_buffers();
        missing.get_mut().absent.shrink_to(1 << 6);
    }

    /// The memory that the copies of pages and the delta take.
    pub fn size_bytes(&self) -> usize {
        self.copies.size_bytes() + self.changes.delta.bytes.capacity()
    }
}

/// A transaction on one lane. Dropping it without [`Self::commit`] rolls it back.
///
/// Invariant: the lane is in exactly one of `untouched` and `in_place`. A read can move it from the first to
/// the second, although earlier reads still lend their copies.
pub struct LaneTxn<'t> {
    copies: &'t mut PageCopies,
    /// The owner's kept pages. They go back to it if they are still true when the transaction ends.
    kept: Option<Box<KeptPages>>,
    /// How much of the lane's start may be read from `kept`: a page, or nothing.
    kept_head_bytes: Cell<u32>,
    reads_in_place: Cell<u32>,
    /// A page that has been copied, and may be worth keeping.
    hinted_page: Cell<Option<u32>>,
    length: u32,
    /// The lane's length and the delta's size before this transaction's own changes. They differ
    /// from the owner's length and zero only after [`Self::look_back`].
    base: (u32, usize),
    /// The lane, while its pages lack the delta.
    untouched: RefCell<Option<TxnLane<'t>>>,
    /// The lane, once its pages have the delta so far.
    in_place: OnceCell<TxnLane<'t>>,
}

/// What a transaction has borrowed.
struct TxnLane<'t> {
    owner: &'t mut Owner,
    changes: &'t mut Changes,
    io: &'t mut dyn LaneIo,
    /// The size of the unsaved deltas that a look back has put at the start of the delta.
    undone_bytes: usize,
    /// Whether a look back has found the log changed, so that the transaction can show nothing.
    has_lost_the_past: bool,
    /// Whether it has written to a page that is only cached.
    has_written_cache: bool,
}

impl Owner {
    /// Begins a transaction. The lane must be serving.
    #[inline]
    pub fn begin<'t>(
        &'t mut self,
        buffers: &'t mut DeltaBuffers,
        io: &'t mut dyn LaneIo,
    ) -> LaneTxn<'t> {
        assert!(self.is_serving(), "only a serving owner takes transactions");
        let (DeltaBuffers { copies, changes }, length) = (buffers, self.length);
        copies.reset(self.pages.geometry());
        changes.upcoming.issue_one();
        self.recent_transactions = self.recent_transactions.saturating_add(1);
        let kept = self.kept.take();
        let head_bytes =
            kept.as_ref().map_or(0, |it| it.bytes().len().min(self.pages.geometry().page_bytes()));
        let lane = TxnLane {
            owner: self,
            changes,
            io,
            undone_bytes: 0,
            has_lost_the_past: false,
            has_written_cache: false,
        };
        let (untouched, in_place) = (RefCell::new(Some(lane)), OnceCell::new());
        LaneTxn {
            copies,
            kept,
            kept_head_bytes: Cell::new(head_bytes as u32),
            reads_in_place: Cell::new(0),
            hinted_page: Cell::new(None),
            length,
            base: (length, 0),
            untouched,
            in_place,
        }
    }

    /// Drops the kept pages, at a tick. A lane that is still busy keeps new ones from its next transaction on.
    pub(super) fn drop_kept_pages(&mut self) {
        self.kept = None;
        let is_still_busy = self.recent_transactions > BUSY_TRANSACTIONS + BUSY_TRANSACTIONS / 4;
        self.recent_transactions = if is_still_busy { BUSY_TRANSACTIONS } else { 0 };
    }

    /// Makes room for a [`LaneTxn::look_back`], which must not be tried if there is none, or if the log is old.
    pub fn prepare_look_back(&mut self, io: &mut dyn LaneIo) -> bool {
        if !self.log.needs_room() {
            return true;
        }
        let (unstable, undo) = (self.log.stream(self.place), &mut io.shared_buffers().undo);
        let shown = self.shown();
        self.cached.is_empty()
            && !self.log.has_old_files()
            && self.log.make_room_to_save(unstable.size_bytes, undo)
            && self.pages.reserve(self.length, unstable.length_at(shown), Need::Change)
            && (unstable.positions_above(shown).filter_map(|at| unstable.get(at)))
                .all(|it| self.pages.reserve_under(it, Need::Change))
    }
}

impl<'t> LaneTxn<'t> {
    /// Makes this transaction see the lane as of the stable mark. It can then no longer commit.
    ///
    /// The unsaved deltas are undone as if they were the transaction's own changes. That is also right for a
    /// page that has since become absent: in place it is XORed twice, and no transaction can read it in between.
    pub fn look_back(&mut self) {
        assert!(self.copies.page_count() == 0 && !self.has_changes(), "a look back comes first");
        // The kept pages show the present.
        self.lane_mut().owner.kept = self.kept.take();
        self.kept_head_bytes.set(0);
        let lane = self.lane_mut();
        let (unstable, stable) = (lane.owner.unstable(), lane.owner.shown());
        let (length, undone) = (unstable.length_at(stable), &mut lane.changes.delta.bytes);
        if !unstable.try_copy_above(stable, undone) {
            undone.clear();
            lane.has_lost_the_past = true;
            return lane.owner.log.note_changed_delta();
        }
        lane.owner.pages.grow(lane.owner.length, length);
        lane.undone_bytes = undone.len();
        self.base = (length, lane.undone_bytes);
        self.length = length;
    }

    /// The lane's length, as this transaction sees it.
    #[inline]
    pub fn length(&self) -> u32 {
        self.length
    }

    /// Reads `length` bytes at `offset`. Fails if a page is absent or corrupt.
    #[inline(always)]
    pub fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnError> {
        self.read_at_hand(offset, length).map_or_else(|| self.read_slowly(offset, length), Ok)
    }

    /// Like [`Self::read`], if the bytes lie within the lane, and a copy is found at the first look. It cannot panic.
    #[inline(always)]
    pub fn read_at_hand(&self, offset: u32, length: u32) -> Option<&[u8]> {
        let end = offset.checked_add(length).filter(|&end| end <= self.length)?;
        if end <= self.kept_head_bytes.get() {
            return self.kept.as_ref()?.bytes().get(offset as usize..end as usize);
        }
        self.copies.find_quickly(offset, length)
    }

    /// Like [`Self::read`], for a caller that has tried [`Self::read_at_hand`].
    #[inline(always)]
    pub fn read_slowly(&self, offset: u32, length: u32) -> Result<&[u8], TxnError> {
        self.assert_within(offset, length);
        if let Some(lane) = &*self.untouched.borrow() {
            // A page that has been written has a copy, so it is never looked for among the kept ones.
            if let Some(bytes) = self.copies.find(offset, length) {
                return Ok(bytes);
            }
            let geometry = lane.owner.pages.geometry();
            if KeptPages::is_hinted_by(offset, length, geometry) {
                let kept = self.kept.as_ref().and_then(|it| it.find(offset, length, geometry));
                if let Some(bytes) = kept {
                    return Ok(bytes);
                }
                self.hinted_page
                    .set(self.hinted_page.get().or(Some(geometry.page_size().page_of(offset))));
            }
            if let Some(bytes) = lane.add_copy(self.copies, offset, length)? {
                return Ok(bytes);
            }
        }
        self.read_in_place(offset, length)
    }

    #[inline(never)]
    fn read_in_place(&self, offset: u32, length: u32) -> Result<&[u8], TxnError> {
        // A page that changes under the transaction can make its links go round in a circle (`journal/2023`).
        if self.reads_in_place.get() == MAX_READS_IN_PLACE {
            return Err(TxnError::Endless);
        }
        self.reads_in_place.update(|reads| reads + 1);
        self.go_in_place()?.read_in_place(offset, length)
    }

    /// Whether the bytes at `offset` need no decode.
    #[inline]
    pub fn is_present(&self, offset: u32, length: u32) -> bool {
        self.assert_within(offset, length);
        self.with_lane(|lane| lane.is_present(offset, length))
    }

    /// Whether the bytes at `offset` are present. If not, they are decoded once the transaction ends.
    #[inline]
    pub fn request(&self, offset: u32, length: u32) -> bool {
        self.assert_within(offset, length);
        self.with_lane(|lane| lane.request(offset, length))
    }

    /// Withdraws the requests for absent pages if the lane could never have all the transaction's pages at once.
    /// Returns whether it has.
    #[cold]
    pub fn give_up_if_beyond_cache(&mut self) -> bool {
        let copied = Vec::from_iter(self.copies.pages());
        let TxnLane { owner, changes, .. } = self.lane_mut();
        let (touched, absent) = (changes.touched.get_mut(), &mut changes.missing.get_mut().absent);
        let wanted = copied.into_iter().chain(absent.iter().cloned().flatten());
        let is_beyond = !owner.can_keep(touched.pages().iter().copied().chain(wanted));
        if is_beyond {
            absent.clear();
        }
        is_beyond
    }

    /// Prefetches what a write of these bytes needs. The processor finds the rest of a long one by itself.
    #[inline]
    pub fn prefetch(&mut self, offset: u32, length: u32) {
        const MAX_PREFETCHED_BYTES: u32 = 4 << 10;
        let (owner, mut pages) = (&*self.lane_mut().owner, PageHints::default());
        owner.prefetch_to_write(offset);
        owner.page_source().hint(offset..offset + length.min(MAX_PREFETCHED_BYTES), &mut pages);
        pages.issue();
    }

    /// Overwrites the bytes at `offset`, and adds the difference to the delta.
    #[inline]
    pub fn write(&mut self, offset: u32, new: &[u8]) -> Result<(), TxnError> {
        self.write_joined(offset, [new, &[]])
    }

    /// Like [`Self::write`], for bytes that the caller has in two parts.
    pub fn write_joined(&mut self, offset: u32, parts: [&[u8]; 2]) -> Result<(), TxnError> {
        let length = u32::try_from(parts[0].len() + parts[1].len()).expect("a lane is under 4 GiB");
        self.assert_within(offset, length);
        if offset < self.kept_head_bytes.get() {
            self.kept_head_bytes.set(0);
        }
        if let Some(lane) = self.untouched.get_mut()
            && lane.write_copy(self.copies, (offset, length), parts)?
        {
            return Ok(());
        }
        self.write_in_place(offset, parts)
    }

    #[inline(never)]
    fn write_in_place(&mut self, offset: u32, [head, tail]: [&[u8]; 2]) -> Result<(), TxnError> {
        self.go_in_place()?;
        self.lane_mut().write_in_place(offset, head)?;
        if tail.is_empty() {
            return Ok(());
        }
        self.lane_mut().write_in_place(offset + head.len() as u32, tail)
    }

    /// Whether the changes cannot be committed, for lack of room for their pages or at a follower.
    #[inline]
    pub fn lacks_room(&self) -> bool {
        self.with_lane(|lane| lane.has_written_cache || lane.owner.is_follower_full())
    }

    /// Grows the lane with zeros, within the memory that every follower has granted, or shrinks it.
    /// Truncated bytes are zeroed first, so that the delta removes them from the parities too.
    pub fn resize(&mut self, length: u32) -> Result<(), TxnError> {
        self.resize_within(length, GrowthLimit::Usual)
    }

    /// Whether the lane is longer than the usual limits have allowed.
    #[inline]
    pub fn is_overdrawn(&self) -> bool {
        self.with_lane(|lane| lane.owner.overdraft_at(self.length).is_some())
    }

    /// Ends an overdraft, if the usual limits now leave room for it.
    pub fn repay_overdraft(&mut self) -> Result<(), TxnError> {
        let length = self.length;
        let TxnLane { owner, io, .. } = self.lane_mut();
        owner.reserve_space(length, GrowthLimit::Usual, *io)
    }

    /// Like [`Self::resize`], with a choice of `limit`.
    pub fn resize_within(&mut self, length: u32, limit: GrowthLimit) -> Result<(), TxnError> {
        const ZEROS: [u8; 4096] = [0; 4096];
        let before = self.length;
        if length > before {
            let TxnLane { owner, io, .. } = self.lane_mut();
            owner.reserve_space(length, limit, *io)?;
            // Room that was claimed may have been freed when the lane shrank.
            if !owner.pages.reserve(before, length, Need::Growth) {
                return Err(TxnError::Full);
            }
            owner.pages.grow(before, length);
        } else {
            // All the absent pages are asked for at once.
            if !self.request(length, before - length) {
                return Err(TxnError::Pending);
            }
            for offset in (length..before).step_by(ZEROS.len()) {
                self.write(offset, &ZEROS[..ZEROS.len().min((before - offset) as usize)])?;
            }
        }
        self.length = length;
        Ok(())
    }

    /// Whether anything has changed. If not, the transaction is a read.
    #[inline]
    pub fn has_changes(&self) -> bool {
        self.length != self.base.0 || self.changed_bytes() > 0
    }

    /// How many distinct pages the transaction has read or written.
    #[inline]
    pub fn touched_pages(&self) -> usize {
        match self.in_place.get() {
            Some(lane) => lane.changes.touched.borrow().pages().len(),
            None => self.copies.page_count(),
        }
    }

    /// The size of the transaction's delta so far.
    #[inline]
    pub fn changed_bytes(&self) -> usize {
        self.with_lane(|lane| lane.changes.delta.bytes.len()) - self.base.1
    }

    /// Whether writes should wait. See [`Owner::is_backlogged`].
    pub fn is_backlogged(&self) -> bool {
        self.with_lane(|lane| lane.owner.is_backlogged(lane.io))
    }

    /// Whether no write will be saved soon. See [`Owner::is_stalled`].
    pub fn is_stalled(&self) -> bool {
        self.with_lane(|lane| lane.owner.is_stalled(lane.io))
    }

    /// Streams the changes to the followers as one delta, and returns its position. Rolls them back
    /// instead if the files have no room for the delta, or a page has been damaged meanwhile.
    #[inline(always)]
    pub fn commit(mut self) -> Result<Position, TxnError> {
        self.commit_where_it_lies()
    }

    /// The same, for a caller that would otherwise have to move the transaction. It may then only be dropped.
    pub fn commit_where_it_lies(&mut self) -> Result<Position, TxnError> {
        let present = self.with_lane(|lane| (lane.owner.length, 0));
        assert_eq!(self.base, present, "a transaction that looked back cannot commit");
        if self.lacks_room() {
            return Err(TxnError::Full);
        }
        // No base is so long, so a second commit fails the assertion.
        self.base.1 = usize::MAX;
        let length = self.length;
        match self.untouched.get_mut() {
            Some(lane) => lane.commit_copies(self.copies, self.kept.as_deref_mut(), length),
            None => self.lane_mut().commit_in_place(length),
        }
    }

    /// Fails if what was read may not be shown, because a page has been damaged since it was verified. That
    /// cannot happen to a copy.
    #[inline]
    pub fn confirm_reads(&mut self) -> Result<(), TxnError> {
        match self.untouched.get_mut() {
            Some(lane) if lane.has_lost_the_past => Err(TxnError::Pending),
            Some(_) => Ok(()),
            None => self.lane_mut().verify_again(),
        }
    }

    /// Gives up the copies, if that has not been done, and returns the lane with the delta in its pages.
    #[cold]
    fn go_in_place(&self) -> Result<&TxnLane<'t>, TxnError> {
        let mut untouched = self.untouched.borrow_mut();
        if let Some(lane) = &mut *untouched {
            lane.leave_copies(self.copies)?;
        }
        Ok(self.in_place.get_or_init(|| untouched.take().expect("the lane is in one of the two")))
    }

    /// Gives the kept pages back to the owner, with one more if the lane is busy. `is_present` says whether
    /// the copies show the lane as it now is.
    #[inline]
    fn return_kept_pages(&mut self, is_present: bool) {
        // A transaction that has worked in place may have changed any of them.
        let Some(TxnLane { owner, .. }) = self.untouched.get_mut() else { return };
        if self.kept.is_some() {
            owner.kept = self.kept.take();
        }
        if let Some(page) = self.hinted_page.get()
            && is_present
            && owner.recent_transactions >= BUSY_TRANSACTIONS
            && let geometry = owner.pages.geometry()
            && let Some(bytes) =
                self.copies.find(geometry.page_size().start_of(page), geometry.page_bytes() as u32)
        {
            owner.kept.get_or_insert_default().keep(page, bytes);
        }
    }

    #[inline(always)]
    fn assert_within(&self, offset: u32, length: u32) {
        let end = u64::from(offset) + u64::from(length);
        assert!(end <= u64::from(self.length), "an access lies within the lane");
    }

    #[inline(always)]
    fn with_lane<T>(&self, look: impl FnOnce(&TxnLane<'t>) -> T) -> T {
        let untouched = self.untouched.borrow();
        look(untouched.as_ref().or(self.in_place.get()).expect("the lane is in one of the two"))
    }

    #[inline(always)]
    fn lane_mut(&mut self) -> &mut TxnLane<'t> {
        let untouched = self.untouched.get_mut().as_mut();
        untouched.or(self.in_place.get_mut()).expect("the lane is in one of the two")
    }
}

impl TxnLane<'_> {
    #[inline]
    fn is_present(&self, offset: u32, length: u32) -> bool {
        let Owner { absent, cached, pages, .. } = &*self.owner;
        let is_missing = |page| absent.contains(page) && !cached.contains_key(&page);
        absent.is_empty() || !pages.geometry().pages_of(offset, length).any(is_missing)
    }

    #[inline(always)]
    fn request(&self, offset: u32, length: u32) -> bool {
        self.owner.absent.is_empty() || self.request_if_absent(offset, length)
    }

    #[inline(never)]
    fn request_if_absent(&self, offset: u32, length: u32) -> bool {
        let is_present = self.is_present(offset, length);
        if !is_present {
            let pages = self.owner.pages.geometry().pages_of(offset, length);
            self.changes.missing.borrow_mut().absent.push(pages);
        }
        is_present
    }

    #[cold]
    fn report_corrupt(&self, page: u32) -> TxnError {
        self.changes.missing.borrow_mut().corrupt = Some(page);
        TxnError::Pending
    }

    /// Makes a verified copy of some bytes, or returns `None` if the transaction must go on in place.
    #[inline(never)]
    fn add_copy<'c>(
        &self,
        copies: &'c PageCopies,
        offset: u32,
        length: u32,
    ) -> Result<Option<&'c [u8]>, TxnError> {
        if length == 0 {
            return Ok(Some(&[]));
        }
        if self.has_lost_the_past || !self.request(offset, length) {
            return Err(TxnError::Pending);
        }
        let geometry = self.owner.pages.geometry();
        let pages = geometry.pages_of(offset, length);
        // Each new copy is searched for in all that a look back has undone, so that must be little.
        let is_far_back = self.undone_bytes > geometry.copied_bytes() / 4;
        if !copies.has_room_for(pages.len()) || is_far_back || !probes::takes_shortcuts() {
            return Ok(None);
        }
        let source = self.owner.page_source();
        let bytes = copies.add(
            offset,
            length,
            #[inline(always)]
            |page, target| self.copy_verified(&source, page, target),
        );
        self.changes.upcoming.issue_one();
        bytes.map(Some).map_err(|page| self.report_corrupt(page))
    }

    /// Fills `target` with a page, and returns the checksum that it matches, if there is one. [check-pages]
    #[inline(always)]
    fn copy_verified(&self, source: &PageSource<'_>, page: u32, target: &mut [u8]) -> Option<u32> {
        let (found, stored) = source.copy_page(page, target);
        let is_sound = found == stored || !follows_rule(Rule::CheckPages);
        if !is_sound && !self.is_cached_with(page, found) {
            return None;
        }
        if self.undone_bytes > 0 {
            self.undo_in_copy(page, target);
        }
        Some(if is_sound { stored } else { found })
    }

    /// The checksum of a page that is only cached is kept outside the lane.
    #[cold]
    fn is_cached_with(&self, page: u32, checksum: u32) -> bool {
        self.owner.cached.get(&page) == Some(&checksum.to_le_bytes())
    }

    /// Takes the unsaved deltas out of a new copy, for a look back.
    #[inline(never)]
    fn undo_in_copy(&self, page: u32, copy: &mut [u8]) {
        let undone = &self.changes.delta.bytes[..self.undone_bytes];
        delta::xor_into(copy, page << self.owner.pages.geometry().page_shift, undone);
    }

    /// Writes to the copies. Returns false, and changes nothing, if the transaction must go on in place.
    #[inline(always)]
    fn write_copy(
        &mut self,
        copies: &mut PageCopies,
        (offset, length): (u32, u32),
        parts: [&[u8]; 2],
    ) -> Result<bool, TxnError> {
        let most_bytes = self.owner.pages.geometry().copied_bytes();
        // A cached page has no room in the files for a commit to change.
        if !self.owner.cached.is_empty()
            || (self.changes.delta.bytes.len() + length as usize > most_bytes)
        {
            return Ok(false);
        }
        if length == 0 {
            return Ok(true);
        }
        while !copies.write(
            offset,
            length,
            #[inline(always)]
            |copy, marker| {
                let delta = &mut self.changes.delta;
                difference::overwrite(copy, parts, (delta, offset), |range| marker.mark(range));
            },
        ) {
            if self.add_copy(copies, offset, length)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Takes the new checksums from the copies, so they include no bit that has flipped in the lane. Such a
    /// page fails at its next use.
    #[inline]
    fn commit_copies(
        &mut self,
        copies: &PageCopies,
        kept: Option<&mut KeptPages>,
        length: u32,
    ) -> Result<Position, TxnError> {
        self.changes.upcoming.issue_one();
        let (delta, owner) = (&mut self.changes.delta, &mut *self.owner);
        for (page, bytes, old) in copies.written_pages() {
            let change = old ^ owner.pages.checksum_of(owner.place, page, bytes);
            delta.push(Plane::Checksums, checksum_range(page).offset, &change.to_le_bytes());
        }
        if !owner.log.make_room_to_write(owner.place.into(), delta.bytes.len()) {
            return Err(TxnError::Full);
        }
        if let Some(kept) = kept {
            for (page, bytes, _) in copies.written_pages() {
                kept.replace(page, bytes);
            }
        }
        let position = owner.publish(&delta.bytes, length, self.io);
        delta.clear();
        Ok(position)
    }

    /// Has the pages decoded that the transaction could not use.
    #[cold]
    fn request_missing(&mut self) {
        let MissingPages { absent, corrupt } = self.changes.missing.get_mut();
        if !absent.is_empty() {
            self.owner.request_all(absent, self.io);
        }
        if let Some(page) = corrupt.take() {
            self.owner.cached.remove(&page);
            self.owner.verify(page, self.io);
        }
    }
}

impl Drop for LaneTxn<'_> {
    #[inline]
    fn drop(&mut self) {
        if let Some(lane) = self.in_place.get_mut() {
            lane.roll_back_in_place();
        }
        let is_present = self.lane_mut().changes.delta.bytes.is_empty();
        self.return_kept_pages(is_present);
        let lane = self.lane_mut();
        let Changes { delta, missing, .. } = &mut *lane.changes;
        if !delta.bytes.is_empty() {
            reach(RarePath::RolledBack);
            delta.clear();
        }
        if !missing.get_mut().absent.is_empty() || missing.get_mut().corrupt.is_some() {
            lane.request_missing();
        }
    }
}
