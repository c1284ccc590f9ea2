//! A holder's part in other lanes' gathers.

use std::collections::VecDeque;

use super::SharedSpan;
use super::adder::write_record;
use crate::geometry::PageSpan;
use crate::message::{BatchMessage, BatchPurpose, BatchRequest, PageVersion};
use crate::pages::{LanePages, PageSlice};
use crate::{Epoch, HolderId, LaneIo, LaneMessage};

/// The requests that wait for bandwidth.
#[derive(Default)]
pub struct BatchQueue(VecDeque<(HolderId, BatchRequest)>);

impl BatchQueue {
    /// Queues a request. One of another epoch is dropped, since its sender will ask again.
    pub fn push(&mut self, from: HolderId, request: BatchRequest, epoch: Epoch) {
        if request.epoch == epoch {
            self.0.push_back((from, request));
        }
    }

    /// The oldest request of a scrub, or of any other kind, that there is bandwidth for.
    pub fn pop(&mut self, of_scrub: bool, io: &mut dyn LaneIo) -> Option<(HolderId, BatchRequest)> {
        let has_turn = |(from, request): &(HolderId, BatchRequest)| {
            ((request.purpose == BatchPurpose::Scrub) == of_scrub)
                && io.bulk().is_none_or(|bulk| bulk.has_room_for(*from))
        };
        let index = self.0.iter().position(has_turn)?;
        self.0.remove(index)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0 = VecDeque::new();
    }
}

impl BatchRequest {
    /// Sends the `versions` of each span on the link, and a copy of the pages on the bulk connection. A span with
    /// no versions is one that the holder at `place` lacks.
    pub(crate) fn answer(
        self,
        (place, to): (u8, HolderId),
        versions: Vec<Vec<PageVersion>>,
        pages: &LanePages,
        io: &mut dyn LaneIo,
    ) {
        let mut write = |out: &mut Vec<u8>| {
            for (&span, versions) in self.spans.iter().zip(&versions) {
                let count = if versions.is_empty() { 0 } else { span.count };
                let mut copy = None;
                let slice = pages.read(PageSpan { count, ..span }, &mut copy);
                write_record(out, self.gather, place, slice);
            }
        };
        io.bulk().into_iter().for_each(|bulk| bulk.send_records(to, &mut write));
        self.send_versions(to, versions, io);
    }

    /// The same for spans of the asking lane that this one has decoded.
    pub(crate) fn answer_with_shared(
        self,
        (place, to): (u8, HolderId),
        shared: &[SharedSpan],
        io: &mut dyn LaneIo,
    ) {
        let find = |span: &PageSpan| shared.iter().find(|it| it.pages.span() == *span);
        let mut write = |out: &mut Vec<u8>| {
            for span in &self.spans {
                let none = PageSlice { first: span.first, bytes: &[], checksums: &[] };
                write_record(
                    out,
                    self.gather,
                    place,
                    find(span).map_or(none, |it| it.pages.slice(*span)),
                );
            }
        };
        io.bulk().into_iter().for_each(|bulk| bulk.send_records(to, &mut write));
        let versions_of = |span| find(span).map(|it| it.versions.clone()).unwrap_or_default();
        self.send_versions(to, self.spans.iter().map(versions_of).collect(), io);
    }

    fn send_versions(&self, to: HolderId, versions: Vec<Vec<PageVersion>>, io: &mut dyn LaneIo) {
        io.send(to, &LaneMessage::Batch(BatchMessage::Versions { gather: self.gather, versions }));
    }
}
