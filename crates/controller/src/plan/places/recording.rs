//! The life cycle of a provisional place's recording.
//!
//! It begins in the version that makes the place provisional, so that writes are held rather than refused. The next
//! two versions each add a recorder. It ends, and becomes a layer, when either recorder is gone or the place changes
//! hands. The two recorders always end together, so that either one has the whole layer. If both are back before
//! anything else has saved a write of the place, they go on with that layer (`journal/4306`).

use cluster::{LaneId, Layer, NodeId, Recorder, Recording, RecordingLimit, StripeId};
use probes::{RarePath, reach};

use super::PlacePlanner;
use crate::plan::Liveness;

/// A place whose recorders keep failing is given no new ones after this many layers, which every map must carry.
const MAX_LAYERS: usize = 32;

impl PlacePlanner<'_> {
    /// Takes the next step of a place's recording.
    pub(super) fn advance_recording(&mut self, lane: LaneId) {
        let stripe = self.stripe(lane.stripe);
        if let Some(recording) = stripe.recording(lane.place)
            && (self.builder.map.settings.recording_limit == RecordingLimit::Nothing
                || recording.recorders.iter().any(|it| self.is_recorder_gone(it.node))
                || self.has_quicker_pair(lane, &recording.recorders.clone()))
        {
            reach(RarePath::RecordingBrokenOff);
            self.builder.end_recording(lane);
        }
        let stripe = self.stripe(lane.stripe);
        let is_complete = stripe.recording(lane.place).is_some_and(|it| it.pair().is_some());
        if is_complete || !stripe.is_provisional(lane.place) {
            return;
        }
        let stand_in = self.builder.map.holder(lane);
        if let Some(recorders) = self.resumable_recorders(lane, stand_in.map(|it| it.node)) {
            reach(RarePath::RecordingResumed);
            for recorder in recorders {
                self.placement().0.count_recorder(recorder.node, lane);
            }
            return self.builder.resume_recording(lane, recorders);
        }
        if self.awaits_restart_of_recorder(lane) {
            // A recording with no recorder holds the writes meanwhile.
            if self.stripe(lane.stripe).recording(lane.place).is_none() {
                self.builder.begin_recording(lane);
            }
            return;
        }
        match self.choose_recorders(lane, stand_in.map(|it| it.node)) {
            // The stand-in's pages are named by this version, so no recorder's can be.
            Some(_) if stand_in.is_some_and(|it| it.origin == self.builder.version()) => {
                self.builder.begin_recording(lane);
            }
            Some(pair) => self.add_recorder(lane, pair),
            None => {
                self.builder.end_recording(lane);
                if stand_in.is_some_and(|it| it.origin != self.builder.version())
                    && (self.resumable_recorders(lane, None).is_some()
                        || self.choose_recorders(lane, None).is_some())
                {
                    self.add_stand_in(lane);
                }
            }
        }
    }

    /// The nodes that would record a place, if it may be recorded and has this `stand_in`.
    pub(super) fn choose_recorders(
        &mut self,
        lane: LaneId,
        stand_in: Option<NodeId>,
    ) -> Option<[NodeId; 2]> {
        let layer_count = self.stripe(lane.stripe).layers_of(lane.place).count();
        if !self.may_record(lane) || layer_count >= MAX_LAYERS {
            return None;
        }
        let (placement, builder) = self.placement();
        let stripe = builder.map.stripe(lane.stripe);
        let chosen = stripe.recording(lane.place).and_then(|it| it.recorders.first());
        placement.recorders(lane, stripe, stand_in, chosen.map(|it| it.node))
    }

    fn may_record(&self, lane: LaneId) -> bool {
        let settings = &self.builder.map.settings;
        settings.recording_limit != RecordingLimit::Nothing
            && !settings.rebuilds_lost_racks
            && self.stripe(lane.stripe).has_slots()
    }

    /// The recorders of the place's highest layer, if they should go on with it beside this `stand_in`. A new pair would
    /// take the same pages again, and add a layer.
    fn resumable_recorders(
        &mut self,
        lane: LaneId,
        stand_in: Option<NodeId>,
    ) -> Option<[Recorder; 2]> {
        let map = &self.builder.map;
        let copies = self.finder.last_recorders(lane, map)?;
        let is_ready = |copy: &Layer| {
            self.finder.is_at_hand(lane, *copy, map)
                && !self.input.is_stopping(copy.node)
                && Some(copy.node) != stand_in
        };
        // A restarted node may have been given another host or rack.
        let [one, other] = copies.map(|it| &map.members[&it.node].profile);
        let are_apart = (one.host != other.host) && (one.rack.is_none() || one.rack != other.rack);
        let may_go_on = self.may_record(lane) && copies.iter().all(is_ready) && are_apart;
        let recorders = copies.map(|Layer { node, origin, .. }| Recorder { node, origin });
        (may_go_on && !self.has_quicker_pair(lane, &recorders)).then_some(recorders)
    }

    /// Whether the place's last recorders could go on, but for one that has just ended and may be restarting. It gets as
    /// long as a holder would.
    fn awaits_restart_of_recorder(&mut self, lane: LaneId) -> bool {
        let map = &self.builder.map;
        let Some(copies) = self.finder.last_recorders(lane, map).filter(|_| self.may_record(lane))
        else {
            return false;
        };
        let absent =
            Vec::from_iter(copies.iter().filter(|&&it| !self.finder.is_at_hand(lane, it, map)));
        !absent.is_empty()
            && absent.iter().all(|copy| match self.input.liveness(copy.node) {
                Liveness::Dead { since } => {
                    map.members[&copy.node].profile.keeps_lanes
                        && !self.timers.has_missed_restart(since, self.input.now)
                }
                _ => false,
            })
    }

    /// Whether some of a place's `recorders` are slow, and it could have a pair with fewer. Every write of the stripe
    /// waits for its recorders, and to end a recording costs no protection. But a slow recorder is better than none.
    fn has_quicker_pair(&mut self, lane: LaneId, recorders: &[Recorder]) -> bool {
        let slow_count = recorders.iter().filter(|it| self.is_slow(it.node)).count();
        if slow_count == 0 || self.stripe(lane.stripe).stack(lane.place).len() >= MAX_LAYERS {
            return false;
        }
        let (placement, builder) = self.placement();
        let stand_in = builder.map.holder(lane).map(|it| it.node);
        let pair = placement.recorders(lane, builder.map.stripe(lane.stripe), stand_in, None);
        pair.is_some_and(|pair| pair.iter().filter(|&&it| self.is_slow(it)).count() < slow_count)
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.builder.map.members[&node].slowness.is_some()
    }

    /// Whether the host of `node` has too much of other places to hold `lane`. Since a move to that node began, a
    /// recording there may have lost its other copy, or a layer may have come back under that host's label.
    pub(super) fn is_host_taken(&self, node: NodeId, lane: LaneId) -> bool {
        let host_of = |node| &self.builder.map.members[&node].profile.host;
        !self.stripe(lane.stripe).exposure_beside(lane.place, host_of).admits([host_of(node); 2])
    }

    fn add_recorder(&mut self, lane: LaneId, pair: [NodeId; 2]) {
        let origin = self.builder.version();
        let recording = self.builder.begin_recording(lane);
        let node = pair[recording.recorders.len()];
        recording.recorders.push(Recorder { node, origin });
        reach(RarePath::RecorderChosen);
        self.placement().0.count_recorder(node, lane);
    }

    fn is_recorder_gone(&self, node: NodeId) -> bool {
        match self.input.liveness(node) {
            Liveness::Living => self.input.is_stopping(node),
            Liveness::Unknown => false,
            Liveness::Absent { .. } => !self.input.replacements_suspended,
            Liveness::Dead { .. } => true,
        }
    }

    /// Whether a recorded place should not go to `heir` yet, because that node is taking its own places back.
    ///
    /// A zone's hosts come back one after another, and the first would be given the others' lanes to rebuild. Its own
    /// bring protection back sooner, and by then the other hosts are probably there.
    pub(super) fn is_needless_heir(&mut self, heir: NodeId, lane: LaneId) -> bool {
        let (map, finder) = (&self.builder.map, &self.finder);
        let find_returning = || {
            let layers = map.stripes_with_ids().flat_map(|(stripe, it)| {
                it.layers.iter().map(move |layer| LaneId { stripe, place: layer.place })
            });
            layers.filter_map(|lane| Some(finder.way_back(lane, map)?[0].node)).collect()
        };
        map.stripe(lane.stripe).recording(lane.place).is_some()
            && self.returning.get_or_insert_with(find_returning).contains(&heir)
    }

    /// Whether a place's stand-in can lose it without making any client's write uncertain. Its recorders stop when it
    /// does, so it must have no write in flight by then. If it may have some, this plan has it hold the next ones.
    pub(super) fn has_stand_in_closed(&mut self, lane: LaneId) -> bool {
        let is_serving =
            self.builder.map.holder(lane).is_some_and(|it| self.input.is_living(it.node));
        let recording = self.stripe(lane.stripe).recording(lane.place);
        let Some(is_closing) = recording.filter(|_| is_serving).map(|it| it.is_closing) else {
            return true;
        };
        if !is_closing && !self.have_watches_ended(lane) {
            return false;
        }
        self.closing.insert(lane);
        is_closing
    }

    /// Closes the stand-ins that this plan has wanted to relieve, and opens any others again.
    pub(super) fn mark_closing_stand_ins(&mut self, id: StripeId) {
        for index in 0..self.stripe(id).recordings.len() {
            let Recording { place, is_closing, .. } = self.stripe(id).recordings[index];
            if is_closing != self.closing.contains(&LaneId { stripe: id, place }) {
                self.builder.stripe_mut(id).recordings[index].is_closing = !is_closing;
            }
        }
    }
}
