//! The dormant lanes of a node: pages that no holder serves. Each is kept for as long as the map
//! counts on it, as a layer of its place or as the lane of a holder whose process has ended.
//!
//! After more failures than the vote survives, a map can be lost, and its predecessor may still count on what it
//! has dropped: either end of a move, or the layers of a place.
//! So a dropped lane is freed only once a controller has confirmed the epoch.

use std::collections::BTreeMap;

use cluster::timeouts::GIVE_UP_TIMEOUT;
use cluster::{ClusterMap, LaneId, MapVersion, MonoTime, Stripe, StripeId};
use stripe::{DeferredFree, DormantLane, LayerSource};

use super::sent_ahead::SentAhead;
use crate::transport::Envelope;

/// By lane and origin. A node can have two layers of one place.
#[derive(Default)]
pub struct DormantLanes {
    lanes: BTreeMap<(LaneId, MapVersion), KeptLane>,
}

pub struct KeptLane {
    pub lane: DormantLane,
    /// Whether the lane has been crashing the node, and so is used only if it cannot be rebuilt.
    pub is_suspect: bool,
    /// Set while the lane has been given back, and is taking the later layers in, or is copying a recording.
    pub returning: Option<Return>,
    pub sent_ahead: SentAhead,
    /// The epoch of its stripe in which the map was first seen not to count on the lane.
    pub dropped_in: Option<MapVersion>,
    /// Since when the node has had maps that do not know the lane's origin.
    unknown_since: Option<MonoTime>,
    /// Whether a return that was broken off has sealed this layer, which therefore never grows again.
    is_left_behind: bool,
}

impl KeptLane {
    /// The part of the lanes' room that the node keeps for this one. Its log is a buffer, as that of a held lane is.
    pub fn reserved_bytes(&self) -> u64 {
        if self.is_left_behind { self.lane.present_bytes() } else { self.lane.page_bytes() }
    }
}

/// Whether the pages of this `origin` are a sealed layer of an heir, and the return that sealed it is over.
fn is_left_behind(stripe: &Stripe, place: u8, origin: MapVersion) -> bool {
    let mut heirs = stripe.layers_of(place).skip(1);
    heirs.any(|it| it.origin == origin && !it.may_resume)
        && (heirs.next().is_some()
            || stripe.places[usize::from(place)].is_none_or(|it| !it.is_returning()))
}

/// What a lane needs in order to catch up.
pub struct Return {
    /// The envelope of the holder's messages, which has its new incarnation.
    pub envelope: Envelope,
    pub layers: Vec<LayerSource>,
}

impl DormantLanes {
    pub fn insert(&mut self, id: LaneId, origin: MapVersion, lane: DormantLane) -> &mut KeptLane {
        let kept = KeptLane {
            lane,
            is_suspect: false,
            returning: None,
            sent_ahead: SentAhead::default(),
            dropped_in: None,
            unknown_since: None,
            is_left_behind: false,
        };
        self.lanes.entry((id, origin)).insert_entry(kept).into_mut()
    }

    pub fn take(&mut self, id: LaneId, origin: MapVersion) -> Option<DormantLane> {
        self.lanes.remove(&(id, origin)).map(|kept| kept.lane)
    }

    pub fn get_mut(&mut self, id: LaneId, origin: MapVersion) -> Option<&mut KeptLane> {
        self.lanes.get_mut(&(id, origin))
    }

    /// Every copy of one lane, with its origin.
    pub fn copies_mut(&mut self, id: LaneId) -> impl Iterator<Item = (MapVersion, &mut KeptLane)> {
        let copies = self.lanes.range_mut((id, MapVersion(0))..=(id, MapVersion(u64::MAX)));
        copies.map(|(&(_, origin), kept)| (origin, kept))
    }

    pub fn iter(&self) -> impl Iterator<Item = (LaneId, MapVersion, &KeptLane)> {
        self.lanes.iter().map(|(&(id, origin), kept)| (id, origin, kept))
    }

    pub fn tick(&mut self) {
        self.lanes.values_mut().for_each(|kept| kept.lane.tick());
    }

    pub fn clear(&mut self, deferred_free: &mut DeferredFree) {
        std::mem::take(&mut self.lanes)
            .into_values()
            .for_each(|kept| kept.lane.discard(deferred_free));
    }

    /// Notes which lanes the map no longer counts on. [keep-layers]
    pub fn expire(&mut self, map: &ClusterMap, now: MonoTime, deferred_free: &mut DeferredFree) {
        let has_no_stripe = |&(id, origin): &(LaneId, MapVersion), kept: &mut KeptLane| {
            let Some(stripe) = map.stripes.get(usize::from(id.stripe.0)) else { return true };
            let is_dropped = if map.history.includes(origin) {
                let mut holders =
                    stripe.holders_and_recorders().filter(|(_, it)| !it.is_returning());
                !stripe.has_layer(id.place, origin)
                    && !stripe.has_planned_copy(id.place, origin)
                    && !holders.any(|(place, holder)| (place, holder.origin) == (id.place, origin))
            } else {
                // The store is being brought up to date, or these pages are of a timeline that it lost.
                now - *kept.unknown_since.get_or_insert(now) > GIVE_UP_TIMEOUT && !stripe.halted
            };
            kept.dropped_in = is_dropped.then(|| kept.dropped_in.unwrap_or(stripe.epoch));
            kept.is_left_behind |= is_left_behind(stripe, id.place, origin);
            false
        };
        self.lanes
            .extract_if(.., has_no_stripe)
            .for_each(|(_, kept)| kept.lane.discard(deferred_free));
    }

    pub fn note_dropped(&mut self, id: LaneId, origin: MapVersion, epoch: MapVersion) {
        self.lanes.entry((id, origin)).and_modify(|kept| kept.dropped_in = Some(epoch));
    }

    /// The stripes that have a dropped lane here.
    pub fn dropped(&self) -> Vec<StripeId> {
        let dropped = self.iter().filter(|(.., kept)| kept.dropped_in.is_some());
        let mut stripes = Vec::from_iter(dropped.map(|(id, ..)| id.stripe));
        stripes.dedup();
        stripes
    }

    /// Frees the lanes of a stripe that were dropped by a confirmed `epoch`.
    pub fn free_dropped(
        &mut self,
        stripe: StripeId,
        epoch: MapVersion,
        deferred_free: &mut DeferredFree,
    ) {
        let [first, last] = [(0, 0), (u8::MAX, u64::MAX)]
            .map(|(place, origin)| (LaneId { stripe, place }, MapVersion(origin)));
        self.lanes
            .extract_if(first..=last, |_, kept| kept.dropped_in.is_some_and(|it| it <= epoch))
            .for_each(|(_, kept)| kept.lane.discard(deferred_free));
    }
}
