//! Rebuilds two data lanes of a stripe from one read.
//!
//! A stripe with no slack rebuilds one lane at a time, from the only k holders that are left. Their pages give the
//! other lost lane too. So the heir that is gathering decodes that lane as well, and *offers* it the result. The other
//! heir takes that by a gather with one source, and so reads one page where it would have read k.
//!
//! The offered pages are older than the taker's request. So it counts its own lane as one more snapshot, as a parity
//! does. An offer that is not taken costs nothing more: the taker's own rebuild comes to those pages later.

use std::collections::VecDeque;

use probes::{RarePath, reach};

use super::Owner;
use crate::gather::{GatherPlan, SharedSpan};
use crate::geometry::PageSpan;
use crate::message::{BatchMessage, BatchPurpose, BatchRequest};
use crate::{BulkPath, Contents, GatherId, HolderId, LaneIo, LaneMessage};

/// A lane keeps as many offers as it can have gathers in flight, and drops the oldest.
const MAX_OFFERS: usize = 8;

/// The offers are dropped this many ticks after the latest. On full links, the request that takes one can be a second away.
const OFFER_TICKS: u32 = 15;

/// The spans that have been decoded for another heir, by the gather that brought them.
#[derive(Default)]
pub struct Offers {
    kept: VecDeque<(GatherId, Vec<SharedSpan>)>,
    ticks_since_latest: u32,
}

impl Offers {
    pub fn tick(&mut self) {
        self.ticks_since_latest = self.ticks_since_latest.saturating_add(1);
        if self.ticks_since_latest > OFFER_TICKS {
            self.kept.clear();
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.kept.iter().flat_map(|(_, spans)| spans).map(|it| it.pages.size_bytes()).sum()
    }

    fn remove(&mut self, index: usize) -> Vec<SharedSpan> {
        self.kept.remove(index).map(|(_, spans)| spans).unwrap_or_default()
    }
}

impl Owner {
    /// The heir that waits for this lane to be whole, and could share its gathers.
    pub(super) fn waiting_heir(&self, io: &dyn LaneIo) -> Option<HolderId> {
        let has_slack = self.config.holders().filter(|it| it.is_whole()).count() > self.config.k();
        let heirs = self.config.owners.iter().filter(|it| it.contents == Contents::Filling);
        let can_take = |it: &HolderId| {
            (it.place != self.place)
                && !self.config.provisional.contains(&it.place)
                && io.is_reachable(*it)
        };
        heirs.map(|it| it.id).find(can_take).filter(|_| !has_slack)
    }

    pub(super) fn offer(
        &mut self,
        to: HolderId,
        id: GatherId,
        shared: Vec<SharedSpan>,
        io: &mut dyn LaneIo,
    ) {
        if self.offers.kept.len() == MAX_OFFERS {
            self.offers.remove(0);
        }
        let (epoch, spans) = (self.config.epoch, shared.iter().map(|it| it.pages.span()).collect());
        io.send(to, &LaneMessage::Batch(BatchMessage::Offer { offer: id, epoch, spans }));
        self.offers.kept.push_back((id, shared));
        self.offers.ticks_since_latest = 0;
    }

    pub(super) fn take_offer(
        &mut self,
        from: HolderId,
        offer: GatherId,
        mut spans: Vec<PageSpan>,
        io: &mut dyn LaneIo,
    ) {
        let has_path = io.bulk().is_some_and(|bulk| bulk.path_from(from) == BulkPath::Open);
        if !has_path || !self.is_serving() || self.is_on_demand() || self.decodes.is_stalled() {
            return;
        }
        spans.retain(|&span| (self.absent.mask(span) != 0) && self.prepare_to_install(span, io));
        if let Some(&first) = spans.first() {
            reach(RarePath::OfferTaken);
            // Writes are recorded only from the first version on.
            self.own_version(first);
            let plan = GatherPlan::of_offer(from, &spans, *self.pages.geometry());
            self.start_gather(vec![from], plan, BatchPurpose::Offer(offer), io);
        }
    }

    /// Answers the request that takes an offer.
    pub(super) fn send_offered(
        &mut self,
        to: HolderId,
        offer: GatherId,
        request: BatchRequest,
        io: &mut dyn LaneIo,
    ) {
        let index = self.offers.kept.iter().position(|(id, _)| *id == offer);
        let shared = index.map(|index| self.offers.remove(index)).unwrap_or_default();
        request.answer_with_shared((self.place, to), &shared, io);
    }
}
