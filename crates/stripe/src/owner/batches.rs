//! An owner's part in gathers: its own rebuild's, and those for which it is a source.

use super::Owner;
use crate::gather::{GatherPlan, Route};
use crate::geometry::PageSpan;
use crate::message::{BatchMessage, BatchPurpose};
use crate::{GatherId, GatherStage, GatherSums, HolderId, LaneIo};

impl Owner {
    /// Takes the sums of one of the lane's gathers, or the news that there will be none.
    pub fn handle_sums(&mut self, id: GatherId, sums: Option<GatherSums>, io: &mut dyn LaneIo) {
        self.gathers.handle_sums(id, sums);
        self.finish_gather(id, io);
    }

    /// What a gather waits for, or `None` if the lane no longer wants it.
    pub fn gather_stage(&self, id: GatherId) -> Option<GatherStage> {
        self.gathers.stage(id).filter(|_| self.decodes.awaits_gather(id))
    }

    pub(super) fn rebuild_route(&self, io: &mut dyn LaneIo) -> Route {
        let spans_left = self.absent.count().div_ceil(self.pages.geometry().background_span_pages);
        let whole = self.config.holders().filter(|it| it.is_whole() && it.id.place != self.place);
        let sources = whole.map(|it| it.id).filter(|&it| !self.holds_back_stream(it));
        Route::choose(sources, self.config.k(), spans_left, io)
    }

    /// Starts to decode some spans from k `sources`.
    pub(super) fn gather(
        &mut self,
        sources: Vec<HolderId>,
        spans: &[PageSpan],
        io: &mut dyn LaneIo,
    ) {
        let plan = GatherPlan::of_data(self.place, &sources, spans, *self.pages.geometry());
        let plan = match self.waiting_heir(io) {
            Some(heir) => plan.shared_with(heir, &sources),
            None => plan,
        };
        self.start_gather(sources, plan, BatchPurpose::Decode, io);
    }

    pub(super) fn start_gather(
        &mut self,
        sources: Vec<HolderId>,
        plan: GatherPlan,
        purpose: BatchPurpose,
        io: &mut dyn LaneIo,
    ) {
        let spans = plan.spans().to_vec();
        let id = self.gathers.start(sources.clone(), plan, (self.config.epoch, purpose), io);
        spans.into_iter().for_each(|span| self.await_gather(span, id, sources.clone()));
    }

    pub(super) fn handle_batch_message(
        &mut self,
        from: HolderId,
        message: BatchMessage,
        io: &mut dyn LaneIo,
    ) {
        match message {
            BatchMessage::Request(request) => {
                self.snapshots.batches.push(from, request, self.config.epoch);
            }
            BatchMessage::Versions { gather, versions } => {
                let mut gathers = std::mem::take(&mut self.gathers);
                if let Some((BatchPurpose::Offer(_), spans)) =
                    gathers.handle_versions(from, gather, versions)
                {
                    spans
                        .iter_mut()
                        .for_each(|it| it.add_own(&[self.own_version(it.span)], || None));
                }
                self.gathers = gathers;
                self.finish_gather(gather, io);
            }
            BatchMessage::Offer { offer, epoch, spans } if epoch == self.config.epoch => {
                self.take_offer(from, offer, spans, io);
            }
            BatchMessage::Offer { .. } => {}
        }
    }

    /// Answers the queued requests of scrubs, or the others, while there is bandwidth. Returns whether it
    /// answered any.
    pub(super) fn send_batches(&mut self, of_scrubs: bool, io: &mut dyn LaneIo) -> bool {
        let mut has_sent = false;
        while let Some((to, request)) = self.snapshots.batches.pop(of_scrubs, io) {
            has_sent = true;
            if let BatchPurpose::Offer(offer) = request.purpose {
                self.send_offered(to, offer, request, io);
                continue;
            }
            let versions = request.spans.iter().map(|&span| self.versions_of(span)).collect();
            // The parity verifies the pages, but never sees the file's copy of their checksums.
            if of_scrubs {
                request.spans.iter().for_each(|span| self.pages.mend_checksums(span.pages()));
            }
            request.answer((self.place, to), versions, &self.pages, io);
        }
        has_sent
    }

    fn finish_gather(&mut self, id: GatherId, io: &mut dyn LaneIo) {
        if let Some(mut gather) = self.gathers.take_if_finished(id) {
            if let Some((heir, shared)) = gather.take_shared() {
                self.offer(heir, id, shared, io);
            }
            self.install_gathered(id, gather.purpose, gather.into_sums(), io);
        }
    }
}
