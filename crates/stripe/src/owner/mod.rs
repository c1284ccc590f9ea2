//! The holder of a data lane.

mod credit;
mod decode;
mod fold;
mod replay;
mod solve;
mod takeover;
mod transaction;
mod write;

use std::collections::VecDeque;
use std::ops::Range;

use probes::{RarePath, Rule, follows_rule, reach};

use self::credit::SpaceCredit;
use self::decode::DecodeTable;
use self::fold::FoldProgress;
use self::replay::{Learner, Lineage, ReplayLog};
use self::takeover::Takeover;
pub use self::transaction::{DeltaBuffers, LaneTxn, TxnError, VerifyPages};
use crate::delta::UnstableLog;
use crate::geometry::PageSpan;
use crate::message::{PagePriority, ToFollower, ToOwner};
use crate::page_set::PageSet;
use crate::pages::LanePages;
use crate::{
    DormantLane, Geometry, HolderId, Incarnation, LaneIo, LaneMessage, Parity, Position,
    PrefetchQueue, StripeConfig,
};

/// Once followers keep this much that is saved, they are told so without waiting for a tick.
const STABLE_MARK_INTERVAL_BYTES: usize = 8 << 10;

/// A data lane: its bytes, and the streams that keep its followers up with them.
pub struct Owner {
    place: u8,
    config: StripeConfig,
    phase: OwnerPhase,
    /// Whether the former owner has said that it answers no more reads.
    handed_over: bool,
    pages: LanePages,
    length: u32,
    /// Pages that have yet to be decoded. They read as zeros here, and nothing may touch them.
    absent: PageSet,
    unstable: UnstableLog,
    /// How much the followers keep that they would let go of, if they were told the stable mark.
    unmarked_bytes: usize,
    /// No delta up to here is to be retracted again.
    retracted: Position,
    followers: Vec<FollowerProgress>,
    learner: Option<Learner>,
    replay_log: Option<ReplayLog>,
    lineage: Lineage,
    /// The length that this node has set room aside for.
    reserved_bytes: u32,
    /// Whether the last attempt to get more room, here or at a follower, fell short.
    space_refused: bool,
    /// Whether a transaction has had to wait for room since the last tick, and may yet use it.
    awaited_space: bool,
    decodes: DecodeTable,
    /// Questions that wait for the takeover to end, or for bandwidth.
    page_requests: VecDeque<PageRequest>,
    repaired_pages: u32,
    damaged_pages: u64,
}

/// Which of a stripe's unfinished lanes background work is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RepairScope {
    /// Just the one that can be whole soonest, which is all that it takes to win back some slack.
    NextToBeWhole,
    /// Any of them.
    All,
}

enum OwnerPhase {
    TakingOver(Takeover),
    Serving,
    /// The map has given the lane to `successor`. What is unsaved may still be saved.
    Retiring {
        successor: HolderId,
    },
    Retired,
}

/// One who gets every delta: a parity, or the copy for a planned move.
struct FollowerProgress {
    id: HolderId,
    held: Position,
    /// The stable mark that it was last told.
    sent_stable_mark: Position,
    credit: SpaceCredit,
    folding: Option<FoldProgress>,
}

/// A parity's request to be shown some pages.
struct PageRequest {
    parity: HolderId,
    scratch: u64,
    span: PageSpan,
    priority: PagePriority,
}

impl Owner {
    /// An empty lane, at the start of its history.
    pub fn empty(geometry: Geometry, place: u8, config: StripeConfig, io: &mut dyn LaneIo) -> Self {
        let mut owner = Self::new(geometry, place, config, OwnerPhase::Serving);
        owner.open_streams(io);
        owner
    }

    /// A lane whose former owner is gone, and all its pages with it.
    pub fn take_over(
        geometry: Geometry,
        place: u8,
        config: StripeConfig,
        io: &mut dyn LaneIo,
    ) -> Self {
        let mut owner =
            Self::new(geometry, place, config, OwnerPhase::TakingOver(Takeover::new(None)));
        owner.fence(io);
        owner
    }

    /// A lane that has moved here, into `copy`. It waits for the former owner to hand over, or
    /// for [`Self::stop_waiting`].
    pub fn inherit(geometry: Geometry, place: u8, config: StripeConfig, copy: Parity) -> Self {
        Self::new(geometry, place, config, OwnerPhase::TakingOver(Takeover::new(Some(copy))))
    }

    /// A lane on the pages that it had, if no write can have been saved since without them. Its
    /// unsaved deltas are kept or undone by a cut, as at any takeover.
    pub fn reopen(lane: DormantLane, place: u8, config: StripeConfig, io: &mut dyn LaneIo) -> Self {
        let (geometry, copy) = (*lane.pages.geometry(), Parity::reopen(lane, config.clone()));
        let mut owner = Self::inherit(geometry, place, config, copy);
        owner.fence(io);
        owner
    }

    fn new(geometry: Geometry, place: u8, config: StripeConfig, phase: OwnerPhase) -> Self {
        Self {
            place,
            config,
            phase,
            handed_over: false,
            pages: LanePages::new(geometry),
            length: 0,
            absent: PageSet::default(),
            unstable: UnstableLog::default(),
            unmarked_bytes: 0,
            retracted: Position::default(),
            followers: Vec::new(),
            learner: None,
            replay_log: None,
            lineage: Lineage::default(),
            reserved_bytes: 0,
            space_refused: false,
            awaited_space: false,
            decodes: DecodeTable::default(),
            page_requests: VecDeque::new(),
            repaired_pages: 0,
            damaged_pages: 0,
        }
    }

    /// The stripe has a new roster, in which this is still the lane's owner.
    pub fn handle_config(&mut self, config: StripeConfig, io: &mut dyn LaneIo) {
        let former = std::mem::replace(&mut self.config, config);
        self.learner.take_if(|learner| self.config.returning() != Some(learner.id()));
        for parity in former.whole_parities() {
            if self.is_serving()
                && !self.config.whole_parities().any(|whole| whole.place == parity.place)
            {
                self.await_return(parity.place);
            }
        }
        if let Some(returned) = former.returning()
            && self.config.whole_parities().any(|whole| whole == returned)
        {
            self.handle_return(returned.place);
        }
        match self.phase {
            OwnerPhase::TakingOver(_) => self.restart_takeover(io),
            OwnerPhase::Serving => {
                self.open_streams(io);
                self.restart_decodes(io);
            }
            OwnerPhase::Retiring { .. } | OwnerPhase::Retired => {}
        }
    }

    /// Takes the next message from another holder.
    pub fn handle_message(
        &mut self,
        from: HolderId,
        message: LaneMessage<'_>,
        io: &mut dyn LaneIo,
    ) {
        let message = match message {
            LaneMessage::ToOwner(message) => message,
            LaneMessage::ToFollower(message) => return self.handle_predecessor(from, message, io),
        };
        match message {
            ToOwner::Held { position } => self.handle_held(from, position, io),
            ToOwner::Granted { bytes } => self.handle_granted(from, bytes),
            ToOwner::Fenced { epoch, stands_at } => self.handle_fenced(from, epoch, stands_at, io),
            ToOwner::Resume { stands_at } => self.handle_resume(from, stands_at, io),
            ToOwner::CutDone { epoch, length } => self.handle_cut_done(from, epoch, length, io),
            ToOwner::PageRequest { scratch, span, priority } => {
                self.handle_page_request(PageRequest { parity: from, scratch, span, priority }, io);
            }
            ToOwner::Residual { request, epoch, absent, pages } => {
                self.handle_residual(from, request, epoch, absent, pages, io);
            }
        }
    }

    /// Sends what is best gathered over a turn of the loop.
    pub fn flush(&mut self, io: &mut dyn LaneIo) {
        if self.unmarked_bytes > STABLE_MARK_INTERVAL_BYTES {
            self.send_stable_marks(io);
        }
        self.finish_folds(io);
        if self.is_serving() {
            self.pages.trim(self.length);
        }
    }

    /// Passes the stable mark on, tries again what failed, and gives memory back. Call it now
    /// and then.
    pub fn tick(&mut self, io: &mut dyn LaneIo) {
        if self.is_serving() {
            self.send_stable_marks(io);
            self.retry_stalled_decodes(io);
            self.release_space(io);
            self.pages.resize_to(self.length);
            self.unstable.shrink_buffers();
        }
        if self.is_whole() {
            self.pages.use_huge_pages();
        }
    }

    /// Shows pages for other lanes' sweeps, for as long as the port has bandwidth. Tells whether it
    /// showed any.
    pub fn answer_rebuild_requests(&mut self, io: &mut dyn LaneIo) -> bool {
        let before = self.page_requests.len();
        if self.is_serving() {
            self.answer_page_requests(PagePriority::Rebuild, io);
        }
        self.page_requests.len() < before
    }

    /// Shows pages to the parities that are scrubbing. They never stop asking, so this is for the
    /// bandwidth that every lane's repairs have left over.
    pub fn answer_scrub_requests(&mut self, io: &mut dyn LaneIo) {
        if self.is_serving() {
            self.answer_page_requests(PagePriority::Scrub, io);
        }
    }

    /// Checks up to `count` pages from `first` on against their checksums, and tells how many there
    /// were. One that fails is given up, and decoded again.
    pub fn check_pages(&mut self, first: u32, count: u32, io: &mut dyn LaneIo) -> u32 {
        let pages = first..self.page_count().min(first.saturating_add(count));
        pages.clone().for_each(|page| _ = self.verify(page, io));
        pages.len() as u32
    }

    /// Whether a page that it serves would fail its checksum. This looks at them all.
    pub fn has_unnoticed_damage(&self) -> bool {
        (0..self.page_count())
            .any(|page| !self.absent.contains(page) && !self.checksum_matches(page))
    }

    /// How many pages it serves, present or absent.
    pub fn page_count(&self) -> u32 {
        if self.is_serving() { self.pages.geometry().page_count(self.length) } else { 0 }
    }

    /// Whether there are pages to decode, fold or show, or deltas to replay.
    pub fn has_background_work(&self) -> bool {
        !self.page_requests.is_empty() || self.learner.is_some() || self.unrepaired_bytes() > 0
    }

    /// Whether it takes transactions.
    pub fn is_serving(&self) -> bool {
        matches!(self.phase, OwnerPhase::Serving)
    }

    /// Whether its former owner has said, since the last call, that it answers no more reads.
    pub fn take_handover(&mut self) -> bool {
        std::mem::take(&mut self.handed_over)
    }

    /// Whether it serves, and has every page.
    pub fn is_whole(&self) -> bool {
        self.is_serving() && self.absent.is_empty()
    }

    /// Whether it is whole, with nothing unsaved.
    pub fn is_quiescent(&self) -> bool {
        self.is_whole() && self.stable() == self.position()
    }

    /// Its length.
    pub fn length(&self) -> u32 {
        self.length
    }

    /// Its bytes. Absent pages show as zeros.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.pages.bytes()[..self.length as usize]
    }

    /// Notes that some of its bytes will soon be read.
    #[inline]
    pub fn prefetch_bytes(&self, Range { start, end }: Range<u32>, prefetches: &mut PrefetchQueue) {
        prefetches.push(self.bytes().get(start as usize..end as usize).unwrap_or_default());
    }

    /// Notes all that it takes to check the pages that some bytes lie on.
    #[inline]
    pub fn prefetch_pages(&self, Range { start, end }: Range<u32>, prefetches: &mut PrefetchQueue) {
        self.pages.prefetch_pages(self.pages.geometry().pages_of(start, end - start), prefetches);
    }

    /// The memory that its pages take, once all are present.
    pub fn page_bytes(&self) -> u64 {
        self.pages.size_bytes()
    }

    /// The memory that its unsaved deltas and residuals take.
    pub fn buffer_bytes(&self) -> usize {
        self.unstable.size_bytes() + self.decodes.size_bytes() + self.replay_log_bytes()
    }

    /// How much it has yet to decode and to fold.
    pub fn unrepaired_bytes(&self) -> u64 {
        let foldings = self.followers.iter().filter_map(|follower| follower.folding.as_ref());
        let pages = self.absent.count() + foldings.map(FoldProgress::pages_left).sum::<u32>();
        self.pages.geometry().bytes_of(pages)
    }

    /// How much it has decoded and folded since the last call.
    pub fn take_repaired_bytes(&mut self) -> u64 {
        self.pages.geometry().bytes_of(std::mem::take(&mut self.repaired_pages))
    }

    /// How many pages have failed their checksums since the last call.
    pub fn take_damaged_pages(&mut self) -> u64 {
        std::mem::take(&mut self.damaged_pages)
    }

    /// Flips one bit, as failing memory would, if the lane is whole and has one.
    pub fn flip_bit(&mut self, bit: u64) -> bool {
        self.is_whole() && self.pages.flip_bit(self.length, bit).is_some()
    }

    /// Whether to do background work for the lane at `place`. A rebuild rests while the place's
    /// former holder is catching up, which takes a small fraction of the time.
    fn should_repair(&self, scope: RepairScope, place: u8, io: &dyn LaneIo) -> bool {
        let is_next = || self.config.next_to_be_whole().is_some_and(|it| it.place == place);
        let is_returning =
            self.config.returning().is_some_and(|it| it.place == place && io.is_reachable(it));
        (scope == RepairScope::All || is_next()) && !is_returning
    }

    fn incarnation(&self) -> Incarnation {
        self.config.owners[usize::from(self.place)].id.incarnation
    }

    fn follower(&mut self, holder: HolderId) -> Option<&mut FollowerProgress> {
        self.followers.iter_mut().find(|follower| follower.id == holder)
    }

    /// Whether a page matches its checksum. [check-pages]
    fn checksum_matches(&self, page: u32) -> bool {
        self.pages.checksum_matches(self.place, self.pages.slice(PageSpan::page(page)))
            || !follows_rule(Rule::CheckPages)
    }

    /// Whether a page is present and sound. One that is not sound is given up, and decoded again.
    fn verify(&mut self, page: u32, io: &mut dyn LaneIo) -> bool {
        if self.absent.contains(page) {
            return false;
        }
        if self.checksum_matches(page) {
            return true;
        }
        reach(RarePath::DataPageDamaged);
        self.damaged_pages += 1;
        self.pages.clear(page);
        if page < self.pages.geometry().page_count(self.length) {
            self.absent.insert(page);
            self.request_pages(page..page + 1, io);
        }
        false
    }

    /// A question that cannot be answered yet is set aside: it must not hold up its link.
    fn handle_page_request(&mut self, request: PageRequest, io: &mut dyn LaneIo) {
        match self.phase {
            OwnerPhase::Serving if request.priority == PagePriority::Urgent => {
                self.answer_page_request(&request, io)
            }
            OwnerPhase::Serving => self.page_requests.push_back(request),
            OwnerPhase::TakingOver(_) => {
                reach(RarePath::PageRequestDuringTakeover);
                self.page_requests.push_back(request);
            }
            OwnerPhase::Retiring { .. } | OwnerPhase::Retired => {}
        }
    }

    /// Answers what is at least as pressing as `least`, as bandwidth allows.
    fn answer_page_requests(&mut self, least: PagePriority, io: &mut dyn LaneIo) {
        for _ in 0..self.page_requests.len() {
            let Some(request) = self.page_requests.pop_front() else { break };
            let has_turn = request.priority <= least && io.has_bandwidth(request.parity);
            if has_turn
                || request.priority == PagePriority::Urgent
                || self.follower(request.parity).is_none()
            {
                self.answer_page_request(&request, io);
            } else {
                self.page_requests.push_back(request);
            }
        }
    }

    /// Shows pages only to a parity that has had every delta in them. [answer-in-stream]
    fn answer_page_request(&mut self, request: &PageRequest, io: &mut dyn LaneIo) {
        if self.follower(request.parity).is_none() && follows_rule(Rule::AnswerInStream) {
            return reach(RarePath::FormerParityIgnored);
        }
        let lacking = request.span.pages().filter(|&page| !self.verify(page, io));
        let absent = lacking.fold(0, |mask, page| mask | request.span.bit(page));
        // There is no need to send the zeros that absent pages at the end would show as.
        let shown =
            request.span.pages_in(!absent).last().map_or(0, |last| last + 1 - request.span.first);
        let pages = self.pages.slice(PageSpan { count: shown, ..request.span });
        let answer = LaneMessage::ToFollower(ToFollower::PageReply {
            scratch: request.scratch,
            absent,
            pages,
        });
        if request.priority == PagePriority::Urgent {
            io.send(request.parity, &answer)
        } else {
            io.send_bulk(request.parity, &answer)
        }
    }
}
