//! A parity's gathers, for its fill and its scrub, and its part in those of other lanes.
//!
//! The sum of a gather is what the parity's pages should be, as of the versions that its sources name. With a copy
//! of the parity's own pages as of those versions, it gives their error, as a scratch would.

use super::Parity;
use crate::gather::{GatherPlan, Route};
use crate::geometry::PageSpan;
use crate::message::{BatchMessage, BatchPurpose};
use crate::{GatherId, GatherStage, GatherSums, HolderId, LaneIo, SpanAllowance};

impl Parity {
    /// Takes the sums of one of the lane's gathers, or the news that there will be none.
    pub fn handle_sums(&mut self, id: GatherId, sums: Option<GatherSums>, io: &mut dyn LaneIo) {
        self.gathers.handle_sums(id, sums);
        self.finish_gather(id, io);
    }

    /// What a gather waits for, or `None` if the lane no longer wants it.
    pub fn gather_stage(&self, id: GatherId) -> Option<GatherStage> {
        self.gathers.stage(id)
    }

    /// The fill of a parity can read from any k whole holders. A scrub asks only the owners, since it is to compare
    /// the parity with them, and so does the copy of a data lane.
    pub(super) fn route(&self, purpose: BatchPurpose, pages: u32, io: &mut dyn LaneIo) -> Route {
        let takes_parities = (purpose == BatchPurpose::Fill) && !self.log.is_data(self.place);
        let owners = self.sources().filter(|it| it.is_whole()).map(|it| it.id);
        let parities = self.config.whole_parities().filter(|_| takes_parities);
        let spans = pages.div_ceil(self.pages.geometry().background_span_pages);
        Route::choose(owners.chain(parities), self.sources().count(), spans, io)
    }

    /// Which of the `open` holders are to send the next batch, and how much of the `allowance` they have room for.
    pub(super) fn choose_sources(
        &self,
        open: &[HolderId],
        allowance: SpanAllowance,
        io: &mut dyn LaneIo,
    ) -> (Vec<HolderId>, SpanAllowance) {
        let (sources, pages) =
            self.gathers.choose_sources(open, self.sources().count(), allowance.pages, io);
        (sources, allowance.cut_to(pages))
    }

    /// Starts to find the errors of some spans.
    pub(super) fn gather(
        &mut self,
        sources: Vec<HolderId>,
        spans: &[PageSpan],
        purpose: BatchPurpose,
        io: &mut dyn LaneIo,
    ) {
        // Writes are recorded only from the first version on, which must not be later than the sources'.
        self.versions_of(spans[0]);
        let factors = Vec::from_iter(self.log.streams().iter().map(|stream| stream.factor));
        let plan = GatherPlan::of_sum(&factors, &sources, spans, *self.pages.geometry());
        self.gathers.start(sources, plan, (self.config.epoch, purpose), io);
    }

    pub(super) fn handle_batch_message(
        &mut self,
        from: HolderId,
        message: BatchMessage,
        io: &mut dyn LaneIo,
    ) {
        let (id, versions) = match message {
            BatchMessage::Versions { gather, versions } => (gather, versions),
            BatchMessage::Offer { .. } => return,
            BatchMessage::Request(request) => {
                return self.snapshots.batches.push(from, request, self.config.epoch);
            }
        };
        self.apply_pending(io);
        // An owner's versions come behind its deltas, so this is the first moment at which all can agree.
        let mut gathers = std::mem::take(&mut self.gathers);
        for gathered in gathers.handle_versions(from, id, versions).into_iter().flat_map(|it| it.1)
        {
            let span = gathered.span;
            let versions = self.versions_of(span);
            gathered
                .add_own(&versions, || (!self.is_untouched(span)).then(|| self.pages.copy(span)));
        }
        self.gathers = gathers;
        self.finish_gather(id, io);
    }

    /// Answers the queued requests while there is bandwidth. Returns whether it answered any.
    pub(super) fn send_batches(&mut self, io: &mut dyn LaneIo) -> bool {
        let mut has_sent = false;
        while let Some((to, request)) = self.snapshots.batches.pop(false, io) {
            self.apply_pending(io);
            let versions = request.spans.iter().map(|&span| self.versions_if_whole(span)).collect();
            request.answer((self.place, to), versions, &self.pages, io);
            has_sent = true;
        }
        has_sent
    }

    fn finish_gather(&mut self, id: GatherId, io: &mut dyn LaneIo) {
        let Some(gather) = self.gathers.take_if_finished(id) else { return };
        self.apply_pending(io);
        if gather.purpose == BatchPurpose::Scrub {
            self.finish_gathered_scrub(gather.into_sums());
        } else {
            self.finish_gathered_fill(gather.into_sums(), io);
        }
    }
}
