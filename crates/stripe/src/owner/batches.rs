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
        Route::choose(self.snapshot_sources(io).into_iter(), self.config.k(), spans_left, io)
    }

    /// Starts to decode some spans from k of the `open` holders.
    pub(super) fn gather(&mut self, open: &[HolderId], spans: &[PageSpan], io: &mut dyn LaneIo) {
        let sources = self.gathers.choose_sources(open, self.config.k(), io);
        let plan = GatherPlan::of_data(self.place, &sources, spans, *self.pages.geometry());
        let request = (self.config.epoch, BatchPurpose::Decode);
        let id = self.gathers.start(sources.clone(), plan, request, io);
        spans.iter().for_each(|&span| self.await_gather(span, id, sources.clone()));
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
                // This lane's deltas went ahead of the request, and it cannot write to a page that it lacks.
                self.gathers.handle_versions(from, gather, versions, Some(self.place));
                self.finish_gather(gather, io);
            }
        }
    }

    /// Answers the queued requests of scrubs, or the others, while there is bandwidth. Returns whether it
    /// answered any.
    pub(super) fn send_batches(&mut self, of_scrubs: bool, io: &mut dyn LaneIo) -> bool {
        let mut has_sent = false;
        while let Some((to, request)) = self.snapshots.batches.pop(of_scrubs, io) {
            let versions = request.spans.iter().map(|&span| self.versions_of(span)).collect();
            // The parity verifies the pages, but never sees the file's copy of their checksums.
            if of_scrubs {
                request.spans.iter().for_each(|span| self.pages.mend_checksums(span.pages()));
            }
            request.answer((self.place, to), versions, &self.pages, io);
            has_sent = true;
        }
        has_sent
    }

    fn finish_gather(&mut self, id: GatherId, io: &mut dyn LaneIo) {
        if let Some(gather) = self.gathers.take_if_finished(id) {
            self.install_gathered(id, gather.into_sums(), io);
        }
    }
}
