//! Keeps enough copies of each recording that has ended.
//!
//! Nobody can tell a recorder that is away from one that is gone. So the copies that are *present* must do by
//! themselves: they are in two racks, and keep the map's [rule](cluster::Exposure). If they do not, one more is made,
//! and then another. Once they do, the others are dropped (`journal/5000`).
//!
//! But a copy has any damage that its source has. So the two oldest stay for as long as they may be of use
//! (`journal/5011`).

use std::cmp::Reverse;
use std::time::Duration;

use cluster::{
    LaneId, Layer, MAX_RECORDING_COPIES, NodeId, PlannedCopy, Recorder, Recording, Stripe, StripeId,
};
use itertools::Itertools;
use probes::{RarePath, reach};

use super::PlacePlanner;
use crate::plan::Liveness;
use crate::plan::domains::RackId;
use crate::plan::placement::MemberLoad;

/// A node that has been away for less than this may only be restarting, so no recording is copied for its sake.
const COPY_DELAY: Duration = Duration::from_secs(3);

/// A node is given a copy only if that leaves one part in this many of its room free, as its recorders do. The copy is
/// given up if the node fills half of that all the same.
const FREE_ROOM_DIVISOR: u64 = 16;

impl PlacePlanner<'_> {
    /// Takes the next step for each of a place's recordings that have ended.
    pub(super) fn protect_recordings(&mut self, lane: LaneId) {
        for index in 0..self.stripe(lane.stripe).layers.len() {
            let layer = self.stripe(lane.stripe).layers[index];
            if layer.place == lane.place
                && layer.recorded.is_some()
                && self.may_copy_recordings()
                && let next = self.protected(lane, layer)
                && next != layer
            {
                self.builder.stripe_mut(lane.stripe).layers[index] = next;
            }
        }
    }

    /// The same in a stripe that is halted. Its recordings are then all that its absent holders can come back by.
    pub(super) fn protect_recordings_in_halt(&mut self, lane: LaneId) {
        if !self.stripe(lane.stripe).halted || !self.may_copy_recordings() {
            return;
        }
        let recording = self.stripe(lane.stripe).recording(lane.place).and_then(Recording::layer);
        if recording.is_some_and(|it| it.keepers().any(|it| self.is_long_away(it.node))) {
            self.builder.end_recording(lane);
        }
        self.protect_recordings(lane);
    }

    pub(super) fn may_copy_recordings(&self) -> bool {
        self.builder.map.settings.cluster_version >= Recording::COPIED_SINCE
    }

    /// Whether a place's recordings are all that keeps some other place of the stripe from an heir.
    pub(super) fn bars_an_heir(&mut self, lane: LaneId) -> bool {
        self.may_copy_recordings()
            && self.other_provisional_places(lane).into_iter().any(|other| {
                let (placement, builder) = self.placement();
                let stripe = builder.map.stripe(lane.stripe);
                let last = stripe.layers_of(other.place).filter(|it| it.recorded.is_none()).last();
                placement.is_barred_by(other, stripe, lane.place)
                    && last.is_some_and(|it| self.is_long_away(it.node))
            })
    }

    /// What a recording should be in the next version.
    fn protected(&mut self, lane: LaneId, layer: Layer) -> Layer {
        let (map, stripe) = (&self.builder.map, self.stripe(lane.stripe));
        // An heir that can be rebuilt makes the recordings needless, and so does a holder that takes them in.
        if map.holder(lane).is_some_and(|it| it.is_returning())
            || !(stripe.is_provisional(lane.place) || stripe.halted)
        {
            return layer.with_planned_copy(None);
        }
        let layer = self.finder.choose_copy(lane, self.finder.locate(lane, layer), map);
        let layer = self.with_finished_copy(lane, layer);
        let present = Vec::from_iter(layer.keepers().filter(|it| self.is_present(it.node)));
        let must_be_wide = self.bars_an_heir(lane);
        if self.are_enough(lane, &present, must_be_wide) {
            return self.without_surplus(lane, layer.with_planned_copy(None), &present);
        }
        let is_under_way = |it: &PlannedCopy| {
            self.is_present(it.target.node)
                && !self.input.is_stopping(it.target.node)
                && (self.input.lane_room(it.target.node))
                    .is_none_or(|(all, free)| free > all / FREE_ROOM_DIVISOR / 2)
                && present.iter().any(|copy| copy.origin == it.source)
        };
        let planned = layer.planned_copy().filter(is_under_way);
        let mut absent = layer.keepers().filter(|it| !present.contains(it));
        let is_due = absent.all(|it| self.is_long_away(it.node));
        layer.with_planned_copy(planned.or_else(|| {
            is_due.then(|| self.plan_copy(lane, layer, &present, must_be_wide)).flatten()
        }))
    }

    /// The layer with its planned copy among the others, if that is finished. An absent copy makes room for it.
    fn with_finished_copy(&self, lane: LaneId, layer: Layer) -> Layer {
        let Some(PlannedCopy { target, .. }) = layer.planned_copy() else { return layer };
        let Some(node) = self.finder.keeper(lane, target.origin) else { return layer };
        let mut layer = layer.with_planned_copy(None);
        if layer.keepers().count() == MAX_RECORDING_COPIES {
            let host = |node| &self.builder.map.members[&node].profile.host;
            let absent = layer.keepers().filter(|it| !self.is_present(it.node));
            let originals = self.originals(layer);
            let worth = |it: &Recorder| {
                (host(it.node) != host(node), originals.contains(it), Reverse(it.origin))
            };
            let Some(dropped) = absent.min_by_key(worth) else { return layer };
            layer = layer.keeping_copies(|it| it.origin != dropped.origin).expect("it has others");
        }
        reach(RarePath::RecordingCopied);
        layer.with_copies(layer.keepers().chain([Recorder { node, ..target }]))
    }

    /// Whether a recording needs no other copies than these.
    fn are_enough(&self, lane: LaneId, copies: &[Recorder], must_be_wide: bool) -> bool {
        let nodes = Vec::from_iter(copies.iter().map(|it| it.node));
        let profiles = || nodes.iter().map(|it| &self.builder.map.members[it].profile);
        let is_wide = || profiles().unique_by(|it| &it.host).count() > self.m(lane.stripe);
        let host_of = |node| &self.builder.map.members[&node].profile.host;
        let keeps_the_rule = || {
            let exposure =
                self.with_present_copies(lane.stripe).exposure_beside(lane.place, host_of);
            exposure.admits(profiles().map(|it| &it.host))
        };
        !profiles().map(RackId::of).all_equal()
            && (is_wide() || (!must_be_wide && keeps_the_rule()))
    }

    /// The stripe as it is if the absent copies of its recordings are gone.
    fn with_present_copies(&self, id: StripeId) -> Stripe {
        let mut stripe = self.stripe(id).clone();
        for layer in &mut stripe.layers {
            *layer = layer.keeping_copies(|it| self.is_present(it.node)).unwrap_or(*layer);
        }
        stripe
    }

    /// The two oldest copies of a recording, unless their pages have gone with their nodes. No later copy makes up for one.
    fn originals(&self, layer: Layer) -> Vec<Recorder> {
        let members = &self.builder.map.members;
        let may_have_pages = |copy: &Recorder| {
            let profile = &members[&copy.node].profile;
            // A successor that had the pages would be named as their keeper.
            let has_successor = || {
                members.iter().any(|(&node, it)| {
                    it.profile.client_address == profile.client_address
                        && self.input.is_living(node)
                })
            };
            !matches!(self.input.liveness(copy.node), Liveness::Dead { .. })
                || (profile.keeps_lanes && !has_successor())
        };
        layer.keepers().sorted_by_key(|it| it.origin).take(2).filter(may_have_pages).collect()
    }

    /// The layer with its [originals](Self::originals), and only as many of its `present` copies as it needs, which are
    /// enough.
    fn without_surplus(&mut self, lane: LaneId, layer: Layer, present: &[Recorder]) -> Layer {
        let stripe = self.stripe(lane.stripe);
        // Its recorders may yet come back and go on with it, which spares the place a layer.
        let may_go_on = layer.recorded.is_some_and(|it| it.may_go_on)
            && stripe.stack(lane.place).last().and_then(|it| it.recorded).map(|it| it.began)
                == layer.recorded.map(|it| it.began);
        if layer.keepers().count() <= 2
            || may_go_on
            || !present.iter().all(|it| self.input.is_living(it.node))
        {
            return layer;
        }
        // Any copy may have been made for an heir that is about to be chosen.
        let is_heir_due = self.other_provisional_places(lane).into_iter().any(|other| {
            let (placement, builder) = self.placement();
            !placement.heirs_but_for_recordings(other, builder.map.stripe(lane.stripe)).is_empty()
        });
        let mut pairs = present
            .iter()
            .copied()
            .sorted_by_key(|it| it.origin)
            .combinations(2)
            .filter(|_| !is_heir_due);
        let pair = pairs.find(|pair| self.are_enough(lane, pair, false));
        let kept = [pair.as_deref().unwrap_or(present), &self.originals(layer)].concat();
        layer.keeping_copies(|copy| kept.iter().any(|it| it.origin == copy.origin)).unwrap_or(layer)
    }

    /// A further copy, if one of those that are `present` can be read, and some node should have it.
    fn plan_copy(
        &mut self,
        lane: LaneId,
        layer: Layer,
        present: &[Recorder],
        must_be_wide: bool,
    ) -> Option<PlannedCopy> {
        let (stripe, origin) = (self.stripe(lane.stripe), self.builder.version());
        // Pages are named by the version that began them, and a running lane by its incarnation.
        let mut lanes = stripe.holders_and_recorders().filter(|it| it.0 == lane.place);
        if lanes.any(|(_, it)| it.incarnation == origin)
            || stripe.has_planned_copy(lane.place, origin)
            || present.len() == MAX_RECORDING_COPIES
        {
            return None;
        }
        drop(lanes);
        let source =
            layer.copies().find(|&it| self.finder.is_at_hand(lane, it, &self.builder.map))?;
        let bytes = self.input.layer_bytes(source.node, lane, source.origin);
        let nodes = Vec::from_iter(present.iter().map(|it| it.node));
        let stripe = self.with_present_copies(lane.stripe);
        let input = self.input;
        let has_room = |it: &MemberLoad| {
            let all_bytes = input.lane_room(it.node).map_or(0, |(all, _)| all);
            it.room_bytes > bytes + all_bytes / FREE_ROOM_DIVISOR
        };
        let placement = self.placement().0;
        let node = placement.copy_target(lane, &stripe, &nodes, has_room, must_be_wide)?;
        placement.record_copy(node, lane, bytes);
        Some(PlannedCopy { target: Recorder { node, origin }, source: source.origin })
    }

    fn other_provisional_places(&self, lane: LaneId) -> Vec<LaneId> {
        let places = self.stripe(lane.stripe).provisional_places();
        places.filter(|&it| it != lane.place).map(|place| LaneId { place, ..lane }).collect()
    }

    fn m(&self, id: StripeId) -> usize {
        self.stripe(id).code.m.into()
    }

    /// Whether nothing says that the node is away.
    fn is_present(&self, node: NodeId) -> bool {
        matches!(self.input.liveness(node), Liveness::Living | Liveness::Unknown)
    }

    fn is_long_away(&mut self, node: NodeId) -> bool {
        match self.input.liveness(node) {
            Liveness::Living | Liveness::Unknown => false,
            Liveness::Absent { .. } if self.input.replacements_suspended => false,
            Liveness::Absent { since, .. } | Liveness::Dead { since } => {
                self.timers.is_due(since + COPY_DELAY, self.input.now)
            }
        }
    }
}
