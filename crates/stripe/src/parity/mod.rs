//! The holder of a parity lane, or of the copy of a data lane that is being moved.
//!
//! The two differ only in their factors: a copy has factor 1 for its data lane and 0 for the
//! others.

mod scratch;
mod scrub;

use std::collections::VecDeque;
use std::task::Poll;

use probes::{RarePath, Rule, follows_rule, reach};

use self::scratch::{Scratch, ScratchPurpose};
use self::scrub::ScrubProgress;
use crate::delta::{self, Extent, UnstableLog};
use crate::geometry::PageSpan;
use crate::message::{StreamPosition, ToFollower, ToOwner};
use crate::pages::LanePages;
use crate::{
    DeferredFree, DormantLane, Geometry, HolderId, Incarnation, LaneIo, LaneMessage, Position,
    SharedBuffers, StripeConfig,
};

/// How many spans of fresh pages one flush faults in: 512 KiB on a real machine.
const GROWTH_STEP_SPANS: u32 = 8;

/// A weighted sum of data lanes in GF(2^8), kept up to date by their deltas.
pub struct Parity {
    config: StripeConfig,
    pages: LanePages,
    /// The stream from each data lane, by place.
    streams: Vec<DeltaStream>,
    scratches: Vec<Scratch>,
    /// The finished scratches of background decodes, whose residuals wait for bandwidth. Short or
    /// empty data lanes send almost nothing for a decode, so their rate limits would not bound this
    /// traffic.
    unsent_residuals: VecDeque<Scratch>,
    scratches_made: u64,
    scrub: ScrubProgress,
}

/// A follower's state for one data lane.
pub(crate) struct DeltaStream {
    lane: usize,
    factor: u8,
    /// The latest owner that has sent a message. Earlier owners are fenced.
    owner: Option<HolderId>,
    /// The latest owner that sent a message while it was serving. The deltas here belong to its
    /// history.
    author: Incarnation,
    unstable: UnstableLog,
    /// The deltas above this position have yet to be added to the pages. They wait for the next
    /// flush, so that the cache misses of a whole batch overlap.
    applied: Position,
    length: u32,
    claimed_bytes: u32,
    contents: StreamContents,
    /// Whether the next flush must send `Held`.
    ack_due: bool,
}

/// How much of a data lane the sum includes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StreamContents {
    /// Only the pages that have been folded so far.
    Partial,
    /// Every page, but as of an old position. The owner is replaying the later deltas.
    Behind,
    /// Every page as of an old position, and the owner cannot replay the later deltas.
    TooOld,
    /// Every page, and every delta received so far.
    Current,
}

impl DeltaStream {
    /// The initial streams of the holder at `place`. `whole` means that no data lane needs to be
    /// folded in.
    pub(crate) fn all(place: u8, whole: bool, config: &StripeConfig) -> Vec<Self> {
        let stream = |lane: usize| {
            let factor = match usize::from(place).checked_sub(config.k()) {
                Some(row) => code::coefficient(row, lane),
                None => u8::from(lane == usize::from(place)),
            };
            let is_current = whole || factor == 0;
            Self {
                lane,
                factor,
                owner: None,
                author: config.owners[lane].id.incarnation,
                unstable: UnstableLog::default(),
                applied: Position::default(),
                length: 0,
                claimed_bytes: 0,
                contents: if is_current {
                    StreamContents::Current
                } else {
                    StreamContents::Partial
                },
                ack_due: false,
            }
        };
        (0..config.k()).map(stream).collect()
    }

    /// Adopts the undo log and length of an owner, whose pages already include those deltas.
    pub(crate) fn take_over_from(&mut self, unstable: UnstableLog, length: u32) {
        (self.applied, self.unstable, self.length) = (unstable.position(), unstable, length);
    }

    pub(crate) fn length(&self) -> u32 {
        self.length
    }

    pub(crate) fn unstable_bytes(&self) -> usize {
        self.unstable.size_bytes()
    }

    fn stands_at(&self) -> StreamPosition {
        StreamPosition {
            author: self.author,
            stable: self.unstable.stable(),
            position: self.unstable.position(),
        }
    }

    /// Adds part of a delta to the sum, and to the scratches that still await this lane's reply.
    fn add(&self, extent: Extent<'_>, pages: &mut LanePages, scratches: &mut [Scratch]) {
        pages.add(self.factor, extent);
        scratches
            .iter_mut()
            .for_each(|scratch| scratch.apply_delta(self.lane, self.factor, extent));
    }

    fn add_above(&self, position: Position, pages: &mut LanePages, scratches: &mut [Scratch]) {
        let extents = self.unstable.above(position).flat_map(delta::extents);
        extents.for_each(|extent| self.add(extent, pages, scratches));
    }
}

impl Parity {
    /// Opens a lane of zeros. It can be `whole` only if the data lanes are empty too.
    pub fn new(geometry: Geometry, place: u8, whole: bool, config: StripeConfig) -> Self {
        let streams = DeltaStream::all(place, whole, &config);
        Self::reopen(DormantLane { pages: LanePages::new(geometry), streams }, config)
    }

    /// Opens a former holder's lane as the stripe's returning copy, and asks each owner to replay
    /// what it missed.
    pub fn resume(lane: DormantLane, config: StripeConfig, io: &mut dyn LaneIo) -> Self {
        let mut parity = Self::reopen(lane, config);
        for stream in parity.streams.iter_mut().filter(|stream| stream.factor != 0) {
            (stream.contents, stream.ack_due) = (StreamContents::Behind, false);
            let resume = ToOwner::Resume { stands_at: stream.stands_at() };
            io.send(parity.config.owners[stream.lane].id, &LaneMessage::ToOwner(resume));
        }
        parity
    }

    /// Reopens a lane on its old pages. Every data lane must then go through a takeover, since the
    /// deltas that were in flight to this holder are lost.
    pub fn reopen(DormantLane { pages, streams }: DormantLane, config: StripeConfig) -> Self {
        Self {
            streams,
            config,
            pages,
            scratches: Vec::new(),
            unsent_residuals: VecDeque::new(),
            scratches_made: 0,
            scrub: ScrubProgress::default(),
        }
    }

    /// Follows a new configuration of the stripe. Scratches are dropped, since owners restart their
    /// decodes.
    pub fn handle_config(&mut self, config: StripeConfig) {
        self.config = config;
        self.scratches.clear();
        self.unsent_residuals.clear();
    }

    /// Handles the next message in an owner's stream.
    pub fn handle_message(
        &mut self,
        from: HolderId,
        message: LaneMessage<'_>,
        io: &mut dyn LaneIo,
    ) {
        let LaneMessage::ToFollower(message) = message else { return };
        if !self.accept_owner(from) {
            return reach(RarePath::FormerOwnerRefused);
        }
        let lane = usize::from(from.place);
        let needs_pending_applied = match message {
            ToFollower::Delta { .. } | ToFollower::Claim { .. } => false,
            ToFollower::StableMark { stable } => stable > self.streams[lane].applied,
            _ => true,
        };
        if needs_pending_applied {
            self.apply_pending();
        }
        let stream = &mut self.streams[lane];
        if matches!(
            message,
            ToFollower::Delta { .. }
                | ToFollower::StableMark { .. }
                | ToFollower::Join { .. }
                | ToFollower::Rewind { .. }
        ) {
            stream.author = from.incarnation;
        }
        let mut reply = |message| io.send(from, &LaneMessage::ToOwner(message));
        match message {
            ToFollower::Delta { position, stable, length, extents } => {
                assert_eq!(position.0, stream.unstable.position().0 + 1, "a stream has no gaps");
                let SharedBuffers { prefetch_queue, pool } = io.shared_buffers();
                delta::extents(extents)
                    .for_each(|extent| self.pages.prefetch_extent(extent, prefetch_queue));
                stream.unstable.advance_stable(stable.min(stream.applied), pool);
                stream.unstable.push(extents, stream.length, pool);
                (stream.length, stream.ack_due) = (length, true);
            }
            ToFollower::StableMark { stable } => {
                stream.unstable.advance_stable(stable, &mut io.shared_buffers().pool)
            }
            ToFollower::Fence { epoch } => {
                reply(ToOwner::Fenced { epoch, stands_at: stream.stands_at() })
            }
            ToFollower::Cut { epoch, cut } => {
                self.cut(lane, cut);
                reply(ToOwner::CutDone { epoch, length: self.streams[lane].length });
            }
            ToFollower::Join { position, length } => {
                (stream.unstable, stream.applied) = (UnstableLog::starting_at(position), position);
                (stream.length, stream.ack_due) = (length, true);
            }
            ToFollower::Fold(pages) => {
                self.pages.grow_to(stream.length);
                self.pages.populate(pages.span());
                let extents = pages.extents(self.pages.geometry());
                extents
                    .into_iter()
                    .for_each(|it| stream.add(it, &mut self.pages, &mut self.scratches));
            }
            ToFollower::Folded => stream.contents = StreamContents::Current,
            ToFollower::Rewind { position } => self.cut(lane, position),
            ToFollower::CannotReplay => stream.contents = StreamContents::TooOld,
            ToFollower::Decode { request, epoch, span, priority } if epoch == self.config.epoch => {
                self.start_scratch(
                    span,
                    ScratchPurpose::Decode { owner: from, request, priority },
                    io,
                );
            }
            ToFollower::PageReply { scratch, absent, pages } => {
                self.handle_page_reply(lane, scratch, absent, pages, io);
            }
            ToFollower::Claim { bytes } => self.handle_claim(from, bytes, io),
            ToFollower::Decode { .. } | ToFollower::Handover => {}
        }
    }

    /// Applies the deltas received since the last call, and acknowledges them with one message to
    /// each owner. If they need much fresh memory, it only readies some, and must be called again.
    pub fn flush(&mut self, io: &mut dyn LaneIo) -> Poll<()> {
        if self.is_growing() {
            let geometry = self.pages.geometry();
            let step = PageSpan { first: self.pages.count(), count: self.growth_step_pages() };
            self.pages.grow_to(geometry.bytes_of(step.end()) as u32);
            self.pages.populate(step);
            return Poll::Pending;
        }
        self.apply_pending();
        if self.is_whole() {
            self.pages.trim(self.length());
        }
        for stream in &mut self.streams {
            if let (true, Some(owner)) = (std::mem::take(&mut stream.ack_due), stream.owner) {
                io.send(
                    owner,
                    &LaneMessage::ToOwner(ToOwner::Held { position: stream.unstable.position() }),
                );
            }
        }
        Poll::Ready(())
    }

    /// Whether the pending deltas need much fresh memory.
    ///
    /// The first touch of megabytes would make for a long turn, so the pages are faulted in over several
    /// flushes before the deltas are applied. That is only for speed: whatever needs the pages sooner
    /// applies the deltas at once.
    fn is_growing(&self) -> bool {
        let needed_pages = self.pages.geometry().page_count(self.length());
        needed_pages > self.pages.count() + self.growth_step_pages()
            && self.is_whole()
            && self.streams.iter().any(|stream| stream.applied != stream.unstable.position())
    }

    fn growth_step_pages(&self) -> u32 {
        GROWTH_STEP_SPANS * self.pages.geometry().bulk_pages
    }

    /// Periodic maintenance: frees memory, and resumes a paused scrub.
    pub fn tick(&mut self) {
        if self.is_growing() {
            return;
        }
        self.apply_pending();
        // The sum is zero beyond the longest data lane, and an undo would simply grow it again.
        // Before the parity is whole, though, a lane's folds may arrive ahead of its length.
        if self.is_whole() {
            self.pages.resize_to(self.length());
            self.pages.use_huge_pages();
        }
        self.streams.iter_mut().for_each(|stream| stream.unstable.shrink_buffers());
        self.scrub.resume();
    }

    /// Stops following. Returns the lane as dormant, or discards it if it is only partly folded or
    /// too old to catch up.
    pub fn into_dormant(mut self, deferred_free: &mut DeferredFree) -> Option<DormantLane> {
        let is_usable = |it: &DeltaStream| {
            matches!(it.contents, StreamContents::Behind | StreamContents::Current)
        };
        if !self.streams.iter().all(is_usable) {
            self.discard(deferred_free);
            return None;
        }
        self.apply_pending();
        Some(DormantLane { pages: self.pages, streams: self.streams })
    }

    /// Whether this holder returned with its pages, but an owner cannot replay the deltas that it
    /// missed.
    pub fn is_too_old(&self) -> bool {
        self.streams.iter().any(|stream| stream.contents == StreamContents::TooOld)
    }

    /// Drops the lane, leaving its pages to be freed gradually.
    pub fn discard(self, deferred_free: &mut DeferredFree) {
        deferred_free.add(self.pages);
    }

    /// Whether the sum includes all of every data lane.
    pub fn is_whole(&self) -> bool {
        self.streams.iter().all(|stream| stream.contents == StreamContents::Current)
    }

    /// Whether the parity is whole and has no delta that a cut could undo.
    pub fn is_quiescent(&self) -> bool {
        self.is_whole() && self.streams.iter().all(|s| s.unstable.position() == s.unstable.stable())
    }

    /// The length of the longest data lane.
    pub fn length(&self) -> u32 {
        self.streams.iter().map(|stream| stream.length).max().unwrap_or(0)
    }

    /// The allocated part of the sum. The rest is zero.
    pub fn bytes(&self) -> &[u8] {
        self.pages.bytes()
    }

    /// The memory that the pages and their checksums take.
    pub fn page_bytes(&self) -> u64 {
        self.pages.size_bytes()
    }

    /// The memory that the undo logs and scratches take.
    pub fn buffer_bytes(&self) -> usize {
        let undo_logs = self.streams.iter().map(|stream| stream.unstable.size_bytes());
        let scratches = self.scratches.iter().chain(&self.unsent_residuals);
        undo_logs.chain(scratches.map(Scratch::size_bytes)).sum()
    }

    /// The longest lane that this holder has promised memory for.
    pub fn reserved_bytes(&self) -> u32 {
        self.streams.iter().map(|stream| stream.claimed_bytes).fold(self.length(), u32::max)
    }

    /// For tests: flips one bit, as failing memory would. Returns false if the lane is empty.
    pub fn flip_bit(&mut self, bit: u64) -> bool {
        self.pages.flip_bit(self.length(), bit).is_some()
    }

    /// How much of one data lane's stream this holder has.
    pub(crate) fn stands_at(&self, lane: usize) -> StreamPosition {
        self.streams[lane].stands_at()
    }

    /// Cuts an incoming copy, and gives its pages and length to the new owner.
    pub(crate) fn take_pages(&mut self, lane: usize, cut: Position) -> (LanePages, u32) {
        self.cut(lane, cut);
        let none = LanePages::new(*self.pages.geometry());
        (std::mem::replace(&mut self.pages, none), self.streams[lane].length)
    }

    /// Whether `owner` is the latest owner of its lane. Any message from an owner fences all
    /// earlier ones. [fence]
    fn accept_owner(&mut self, owner: HolderId) -> bool {
        let Some(stream) = self.streams.get_mut(usize::from(owner.place)) else { return false };
        if stream.owner.is_some_and(|latest| latest.incarnation > owner.incarnation) {
            return !follows_rule(Rule::Fence);
        }
        if stream.owner.replace(owner) != Some(owner) {
            stream.ack_due = false;
        }
        true
    }

    /// Adds the waiting deltas to the pages. Call this before anything reads the pages.
    fn apply_pending(&mut self) {
        for stream in self.streams.iter_mut().filter(|it| it.applied != it.unstable.position()) {
            let added = std::mem::replace(&mut stream.applied, stream.unstable.position());
            stream.add_above(added, &mut self.pages, &mut self.scratches);
        }
    }

    /// Undoes the deltas above `cut`, which a former owner sent but never saved. [cut]
    fn cut(&mut self, lane: usize, cut: Position) {
        self.apply_pending();
        let stream = &mut self.streams[lane];
        assert!(stream.unstable.stable() <= cut, "a cut never drops a saved write");
        assert!(cut <= stream.unstable.position(), "a cut is the lowest position");

        let Some(length) = stream.unstable.length_at(cut) else { return };
        reach(RarePath::CutUndidDeltas);
        stream.length = length;
        if follows_rule(Rule::Cut) {
            stream.add_above(cut, &mut self.pages, &mut self.scratches);
        }
        stream.unstable.truncate(cut);
        stream.applied = cut;
    }

    /// Grants as much of a claim as the node can. All data lanes share the parity's pages, so only
    /// the longest claim costs memory.
    fn handle_claim(&mut self, owner: HolderId, bytes: u32, io: &mut dyn LaneIo) {
        let bytes = io.reserve(bytes.min(self.reserved_bytes()), bytes);
        self.streams[usize::from(owner.place)].claimed_bytes = bytes;
        io.send(owner, &LaneMessage::ToOwner(ToOwner::Granted { bytes }));
    }
}
