//! The holder of a parity lane, or of the copy of a data lane that is being moved.
//!
//! The two differ only in their factors: a copy has factor 1 for its data lane and 0 for the
//! others.

mod scratch;
mod scrub;
mod snapshot;

use std::collections::VecDeque;
use std::task::Poll;

use probes::{RarePath, Rule, follows_rule, reach};

use self::scratch::{Scratch, ScratchPurpose};
use self::scrub::ScrubProgress;
use crate::delta::{self, Extent, UnstableLog};
use crate::geometry::PageSpan;
use crate::message::{StreamPosition, ToFollower, ToOwner};
use crate::page_set::PageSet;
use crate::pages::LanePages;
use crate::snapshot::SnapshotSource;
use crate::state_dir::log::LogRecord;
use crate::{
    BufferPool, DeferredFree, DormantLane, EmptyLane, Geometry, HolderId, Incarnation, LaneIo,
    LaneMessage, Position, SharedBuffers, StripeConfig,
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
    snapshots: SnapshotSource,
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
    /// Whether the pages are the data lane itself, as `author` left it. If so, they include every
    /// delta that `author` sent.
    was_owner: bool,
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
            let contents =
                if is_current { StreamContents::Current } else { StreamContents::Partial };
            Self { contents, ..Self::new(lane, factor, config.owners[lane].id.incarnation) }
        };
        (0..config.k()).map(stream).collect()
    }

    fn new(lane: usize, factor: u8, author: Incarnation) -> Self {
        Self {
            lane,
            factor,
            owner: None,
            author,
            was_owner: false,
            unstable: UnstableLog::default(),
            applied: Position::default(),
            length: 0,
            claimed_bytes: 0,
            contents: StreamContents::Current,
            ack_due: false,
        }
    }

    /// Starts a lane's log afresh from its streams, all of whose deltas must be in the pages.
    pub(crate) fn checkpoint(streams: &[Self], pages: &mut LanePages) {
        let digest = pages.sums_digest();
        pages.checkpoint(
            streams.iter().flat_map(|it| it.records(it.was_owner, &it.unstable, it.length, digest)),
        );
    }

    /// The checkpoint's records for this stream: its state at the stable mark, and then each delta
    /// in `unstable`. `length` is the lane's length after the last of them.
    pub(crate) fn records<'t>(
        &self,
        is_owner: bool,
        unstable: &'t UnstableLog,
        length: u32,
        sums_digest: u32,
    ) -> impl Iterator<Item = LogRecord<'t>> + use<'t> {
        let (lane, factor, author, stable) =
            (self.lane as u8, self.factor, self.author, unstable.stable());
        let stable_length = unstable.length_at(stable).unwrap_or(length);
        let first =
            LogRecord::Stream { lane, factor, is_owner, author, stable, length: stable_length };
        let delta = move |(extents, length)| LogRecord::Delta {
            lane,
            author,
            stable,
            length,
            sums_digest,
            extents,
        };
        [first].into_iter().chain(unstable.with_lengths_above(stable, length).map(delta))
    }

    /// Applies one log record to the streams that the earlier records built. Returns `None` if the
    /// record cannot follow those.
    pub(crate) fn replay(
        streams: &mut Vec<Self>,
        record: &LogRecord<'_>,
        pool: &mut BufferPool,
    ) -> Option<()> {
        match *record {
            LogRecord::Stream { lane, factor, is_owner, author, stable, length }
                if usize::from(lane) == streams.len() =>
            {
                let (unstable, new) =
                    (UnstableLog::starting_at(stable), Self::new(lane.into(), factor, author));
                streams.push(Self {
                    was_owner: is_owner,
                    unstable,
                    applied: stable,
                    length,
                    ..new
                });
            }
            LogRecord::Delta { lane, author, stable, length, extents, .. } => {
                let stream = streams.get_mut(usize::from(lane))?;
                stream.unstable.push(extents, stream.length, pool);
                stream.unstable.advance_stable(stable, pool);
                (stream.author, stream.applied, stream.length) =
                    (author, stream.unstable.position(), length);
            }
            LogRecord::Mark { lane, author, stable } => {
                let stream = streams.get_mut(usize::from(lane))?;
                stream.unstable.advance_stable(stable, pool);
                stream.author = author;
            }
            _ => return None,
        }
        Some(())
    }

    pub(crate) fn unstable(&self) -> &UnstableLog {
        &self.unstable
    }

    /// Adopts the undo log and length of an owner, whose pages already include those deltas.
    pub(crate) fn take_over_from(&mut self, unstable: UnstableLog, length: u32) {
        (self.applied, self.unstable, self.length) = (unstable.position(), unstable, length);
        self.was_owner = true;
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
    pub fn new(
        EmptyLane(mut pages): EmptyLane,
        place: u8,
        whole: bool,
        config: StripeConfig,
    ) -> Self {
        let streams = DeltaStream::all(place, whole, &config);
        pages.set_complete(whole);
        Self::reopen(DormantLane { pages, streams, absent: PageSet::default() }, config)
    }

    /// Opens a former holder's lane as the stripe's returning copy, and asks each owner to replay
    /// the deltas that the lane missed.
    pub fn resume(lane: DormantLane, config: StripeConfig, io: &mut dyn LaneIo) -> Self {
        assert!(lane.is_complete(), "deltas cannot be added to a page that is absent");
        let mut parity = Self::reopen(lane, config);
        for stream in parity.streams.iter_mut().filter(|stream| stream.factor != 0) {
            (stream.contents, stream.was_owner) = (StreamContents::Behind, false);
            let resume = ToOwner::Resume { stands_at: stream.stands_at() };
            io.send(parity.config.owners[stream.lane].id, &LaneMessage::ToOwner(resume));
        }
        parity.checkpoint();
        parity
    }

    /// Reopens a lane on its old pages. Every data lane must then go through a takeover, since the
    /// deltas that were in flight to this holder are lost.
    pub fn reopen(
        DormantLane { pages, mut streams, .. }: DormantLane,
        config: StripeConfig,
    ) -> Self {
        for stream in &mut streams {
            (stream.contents, stream.ack_due) = match stream.contents {
                StreamContents::Partial => (StreamContents::Partial, false),
                _ => (StreamContents::Current, false),
            };
        }
        Self {
            streams,
            config,
            pages,
            scratches: Vec::new(),
            unsent_residuals: VecDeque::new(),
            scratches_made: 0,
            snapshots: SnapshotSource::default(),
            scrub: ScrubProgress::default(),
        }
    }

    /// Follows a new configuration of the stripe. Scratches are dropped, since owners restart their
    /// decodes.
    pub fn handle_config(&mut self, config: StripeConfig) {
        self.config = config;
        self.scratches.clear();
        self.unsent_residuals.clear();
        self.snapshots.clear_requests();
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
                self.snapshots.record(lane, position, extents, self.pages.geometry());
                stream.unstable.advance_stable(stable.min(stream.applied), pool);
                stream.unstable.push(extents, stream.length, pool);
                (stream.length, stream.ack_due) = (length, true);
            }
            ToFollower::StableMark { stable } => {
                stream.unstable.advance_stable(stable, &mut io.shared_buffers().pool);
                let author = from.incarnation;
                self.pages.log(|_| LogRecord::Mark { lane: from.place, author, stable });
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
            ToFollower::Folded => {
                stream.contents = StreamContents::Current;
                let is_partial = |stream: &DeltaStream| stream.contents == StreamContents::Partial;
                self.pages.set_complete(!self.streams.iter().any(is_partial));
            }
            ToFollower::Rewind { position } => {
                // This holder may already have the unsaved deltas that the owner is waiting on, in
                // which case no further delta would prompt an acknowledgement.
                stream.ack_due = true;
                self.cut(lane, position);
            }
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
            ToFollower::SnapshotRequest(request) => {
                if let Some(request) = self.snapshots.admit(from, request, self.config.epoch) {
                    self.send_snapshot(from, request, io);
                }
            }
            ToFollower::Claim { bytes } => self.handle_claim(from, bytes, io),
            ToFollower::Decode { .. } | ToFollower::Handover => {}
        }
    }

    /// Applies the deltas received since the last call, and acknowledges them with one message to
    /// each owner. If the deltas are large, or need much fresh memory, this does only a part of the
    /// work, and returns `Pending` to be called again.
    pub fn flush(&mut self, io: &mut dyn LaneIo) -> Poll<()> {
        if self.is_growing() {
            let geometry = self.pages.geometry();
            let step = PageSpan { first: self.pages.count(), count: self.growth_step_pages() };
            self.pages.grow_to(geometry.bytes_of(step.end()) as u32);
            self.pages.populate(step);
            return Poll::Pending;
        }
        if self.apply_up_to(self.step_bytes()).is_pending() {
            return Poll::Pending;
        }
        let unsaved_bytes = || self.streams.iter().map(DeltaStream::unstable_bytes).sum();
        if self.pages.wants_checkpoint(unsaved_bytes) {
            self.checkpoint();
        }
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

    /// The size of the deltas that have been received and not yet applied.
    pub fn pending_bytes(&self) -> usize {
        self.streams.iter().flat_map(|it| it.unstable.above(it.applied)).map(<[u8]>::len).sum()
    }

    /// The most that one flush applies, unless a single delta is larger.
    fn step_bytes(&self) -> usize {
        self.pages.geometry().unsaved_bytes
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
        GROWTH_STEP_SPANS * self.pages.geometry().background_span_pages
    }

    /// Periodic maintenance: frees memory, and resumes a paused scrub.
    pub fn tick(&mut self) {
        if self.is_growing() || self.pending_bytes() > self.step_bytes() {
            return;
        }
        self.apply_pending();
        // The sum is zero beyond the longest data lane, and an undo would simply grow it again.
        // Before the parity is whole, though, a lane's folds may arrive ahead of its length.
        if self.is_whole() {
            self.pages.resize_to(self.length());
            self.pages.release_room(self.reserved_bytes());
            self.pages.use_huge_pages();
        }
        if self.pages.write_back() {
            self.checkpoint();
        }
        self.streams.iter_mut().for_each(|stream| stream.unstable.shrink_buffers());
        self.scrub.resume();
        self.snapshots.tick();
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
        Some(DormantLane { pages: self.pages, streams: self.streams, absent: PageSet::default() })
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
        undo_logs.chain(scratches.map(Scratch::size_bytes)).sum::<usize>()
            + self.pages.log_bytes()
            + self.snapshots.size_bytes()
    }

    /// The longest lane that this holder has promised memory for.
    pub fn reserved_bytes(&self) -> u32 {
        self.streams.iter().map(|stream| stream.claimed_bytes).fold(self.length(), u32::max)
    }

    /// For tests: flips one bit, as failing memory would. Returns false if the lane is empty.
    pub fn flip_bit(&mut self, bit: u64) -> bool {
        self.pages.flip_bit(self.length(), bit).is_some()
    }

    /// Whether the lane has every page, in files that would outlive the process.
    pub fn is_restorable(&self) -> bool {
        self.pages.is_restorable()
    }

    pub(crate) fn geometry(&self) -> &Geometry {
        self.pages.geometry()
    }

    /// Whether the pages are data lane `lane` itself, as its owner left it.
    pub(crate) fn was_owner(&self, lane: usize) -> bool {
        self.streams[lane].was_owner
    }

    /// How much of one data lane's stream this holder has.
    pub(crate) fn stands_at(&self, lane: usize) -> StreamPosition {
        self.streams[lane].stands_at()
    }

    /// Cuts an incoming copy at `cut`, and takes its pages, length and undo log for the lane's new
    /// owner.
    pub(crate) fn take_pages(
        &mut self,
        lane: usize,
        cut: Position,
    ) -> (LanePages, u32, UnstableLog) {
        self.cut(lane, cut);
        let none = LanePages::new(*self.pages.geometry());
        let stream = &mut self.streams[lane];
        (
            std::mem::replace(&mut self.pages, none),
            stream.length,
            std::mem::take(&mut stream.unstable),
        )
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
        _ = self.apply_up_to(usize::MAX);
    }

    /// Adds waiting deltas to the pages: at least one, and further ones up to `max_bytes` in all.
    fn apply_up_to(&mut self, max_bytes: usize) -> Poll<()> {
        let mut applied_bytes = 0;
        for stream in self.streams.iter_mut().filter(|it| it.applied != it.unstable.position()) {
            let added = stream.applied;
            let (lane, author, stable) =
                (stream.lane as u8, stream.author, stream.unstable.stable());
            for (extents, length) in stream.unstable.with_lengths_above(added, stream.length) {
                if applied_bytes > 0 && applied_bytes + extents.len() > max_bytes {
                    return Poll::Pending;
                }
                applied_bytes += extents.len();
                stream.applied.0 += 1;
                delta::extents(extents)
                    .for_each(|it| stream.add(it, &mut self.pages, &mut self.scratches));
                self.pages.grow_to(length);
                self.pages.log(|sums_digest| LogRecord::Delta {
                    lane,
                    author,
                    stable,
                    length,
                    sums_digest,
                    extents,
                });
            }
        }
        Poll::Ready(())
    }

    fn checkpoint(&mut self) {
        self.pages.grow_to(self.length());
        DeltaStream::checkpoint(&self.streams, &mut self.pages);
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
        self.checkpoint();
    }

    /// Grants as much of a claim as the node can. All data lanes share the parity's pages, so only
    /// the longest claim costs memory.
    fn handle_claim(&mut self, owner: HolderId, bytes: u32, io: &mut dyn LaneIo) {
        let held = bytes.min(self.reserved_bytes());
        let granted = io.reserve(held, bytes);
        let bytes = if self.pages.reserve(self.length(), granted) { granted } else { held };
        self.streams[usize::from(owner.place)].claimed_bytes = bytes;
        io.send(owner, &LaneMessage::ToOwner(ToOwner::Granted { bytes }));
    }
}
