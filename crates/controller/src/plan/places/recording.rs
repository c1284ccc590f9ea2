//! The life cycle of a provisional place's recording.
//!
//! It begins in the version that makes the place provisional, so that writes are held rather than refused. The next
//! two versions each add a recorder. It ends, and becomes a layer, when either recorder is gone or the place changes
//! hands. The two recorders always end together, so that either one has the whole layer. If both are back before
//! anything else has saved a write of the place, they go on with that layer (`journal/4306`).
//!
//! A pair that keeps an heir off its hosts gives way to m+1 recorders, which need no hosts of their own (`journal/5001`).

use cluster::{LaneId, Layer, NodeId, Recorder, Recording, RecordingLimit, StripeId};
use itertools::Itertools;
use probes::{RarePath, reach};

use super::PlacePlanner;
use crate::plan::Liveness;
use crate::plan::domains::RackId;

/// A place whose recorders keep failing is given no new ones after this many layers, which every map must carry.
const MAX_LAYERS: usize = 32;

impl PlacePlanner<'_> {
    /// Takes the next step of a place's recording.
    pub(super) fn advance_recording(&mut self, lane: LaneId) {
        let stripe = self.stripe(lane.stripe);
        if let Some(recording) = stripe.recording(lane.place)
            && (self.builder.map.settings.recording_limit == RecordingLimit::Nothing
                || recording.recorders.iter().any(|it| self.is_recorder_gone(it.node))
                || recording.is_complete()
                    && self.has_better_recorders(lane, &recording.recorders.clone()))
        {
            reach(RarePath::RecordingBrokenOff);
            self.builder.end_recording(lane);
        }
        let stripe = self.stripe(lane.stripe);
        let is_complete = stripe.recording(lane.place).is_some_and(|it| it.is_complete());
        if is_complete || !stripe.is_provisional(lane.place) {
            return;
        }
        let stand_in = self.builder.map.holder(lane);
        if let Some(recorders) = self.resumable_recorders(lane, stand_in.map(|it| it.node)) {
            reach(RarePath::RecordingResumed);
            for recorder in &recorders {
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
            Some(nodes) => self.add_recorder(lane, &nodes),
            None => {
                self.builder.end_recording(lane);
                if stand_in.is_some_and(|it| it.origin != self.builder.version())
                    && (self.resumable_recorders(lane, None).is_some()
                        || self.choose_recorders(lane, None).is_some())
                    && self.stand_in_beside_recorders(lane).is_some()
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
    ) -> Option<Vec<NodeId>> {
        if !self.may_record(lane)
            || self.stripe(lane.stripe).layers_of(lane.place).count() >= MAX_LAYERS
        {
            return None;
        }
        let recording = self.stripe(lane.stripe).recording(lane.place);
        let Some(recording) = recording.filter(|it| !it.recorders.is_empty()) else {
            let last = self.finder.last_recorders(lane, &self.builder.map).into_iter().flatten();
            return self.new_recorders(lane, stand_in, &Vec::from_iter(last.map(|it| it.node)));
        };
        let chosen = Vec::from_iter(recording.recorders.iter().map(|it| it.node));
        let is_wide = recording.extra_recorders > 0;
        let (placement, builder) = self.placement();
        let stripe = builder.map.stripe(lane.stripe);
        match is_wide {
            true => placement.wide_recorders(lane, stripe, stand_in, chosen),
            false => placement.recorders(lane, stripe, stand_in, Some(chosen[0])).map(Vec::from),
        }
    }

    /// The nodes that would begin a recording after the `last` ones. A pair takes less memory, so there are more only
    /// if heirs want a pair's hosts, or have them already.
    fn new_recorders(
        &mut self,
        lane: LaneId,
        stand_in: Option<NodeId>,
        last: &[NodeId],
    ) -> Option<Vec<NodeId>> {
        let must_be_wide = self.bars_an_heir(lane);
        let mut ended = self.stripe(lane.stripe).layers_of(lane.place).filter_map(|it| it.recorded);
        let was_wide = ended.any(|it| it.extra_recorders > 0) || last.len() > 2;
        drop(ended);
        let may_be_wide = was_wide || self.is_exposed(lane, last);
        let (placement, builder) = self.placement();
        let stripe = builder.map.stripe(lane.stripe);
        let pair = || placement.recorders(lane, stripe, stand_in, None).map(Vec::from);
        let wide = || placement.wide_recorders(lane, stripe, stand_in, Vec::new());
        match must_be_wide {
            true => wide().or_else(pair),
            false => pair().or_else(|| may_be_wide.then(wide).flatten()),
        }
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
    ) -> Option<Vec<Recorder>> {
        let map = &self.builder.map;
        let copies = self.finder.last_recorders(lane, map)?;
        let is_ready = |copy: &Layer| {
            self.finder.is_at_hand(lane, *copy, map)
                && !self.input.is_stopping(copy.node)
                && Some(copy.node) != stand_in
        };
        // A restarted node may have been given another host or rack.
        let profiles = || copies.iter().map(|it| &map.members[&it.node].profile);
        let are_apart =
            profiles().map(|it| &it.host).all_unique() && !profiles().map(RackId::of).all_equal();
        let may_go_on = self.may_record(lane) && copies.iter().all(is_ready) && are_apart;
        let recorders = copies.iter().map(|&Layer { node, origin, .. }| Recorder { node, origin });
        let recorders = Vec::from_iter(recorders);
        // The copies that have been made since may be all that lets these hosts have places.
        let nodes = Vec::from_iter(recorders.iter().map(|it| it.node));
        (may_go_on
            && !self.is_exposed(lane, &nodes)
            && !self.has_better_recorders(lane, &recorders))
        .then_some(recorders)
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

    /// Whether a place could have recorders that lack a flaw of these. To end a recording costs no protection.
    ///
    /// Every write of the stripe waits for a slow recorder, though it is better than none. A pair may be in the way of
    /// an heir, or may be [exposed](Self::is_exposed).
    fn has_better_recorders(&mut self, lane: LaneId, recorders: &[Recorder]) -> bool {
        let nodes = Vec::from_iter(recorders.iter().map(|it| it.node));
        let slow_count = self.count_slow(&nodes);
        // Another place's recording may be exposed too while it is being copied, and then seem to expose this one.
        let is_copying = self.stripe(lane.stripe).planned_copies().next().is_some();
        let is_exposed = !is_copying && self.is_exposed(lane, &nodes);
        let is_in_the_way =
            nodes.len() <= self.stripe(lane.stripe).code.m.into() && self.bars_an_heir(lane);
        if (slow_count == 0 && !is_exposed && !is_in_the_way)
            || !self.may_record(lane)
            || self.stripe(lane.stripe).stack(lane.place).len() >= MAX_LAYERS
        {
            return false;
        }
        let stand_in = self.builder.map.holder(lane).map(|it| it.node);
        self.new_recorders(lane, stand_in, &nodes).is_some_and(|new| {
            is_exposed
                || (is_in_the_way && new.len() > nodes.len())
                || self.count_slow(&new) < slow_count
        })
    }

    /// Whether a recording on these nodes alone would let some hosts take more places than their number, and something
    /// can be done about that.
    fn is_exposed(&self, lane: LaneId, nodes: &[NodeId]) -> bool {
        self.may_copy_recordings() && !nodes.is_empty() && !self.admits(lane, nodes)
    }

    /// Whether the map's [rule](cluster::Exposure) lets a place have a part with copies on these nodes.
    fn admits(&self, lane: LaneId, nodes: &[NodeId]) -> bool {
        let host_of = |node| &self.builder.map.members[&node].profile.host;
        let exposure = self.stripe(lane.stripe).exposure_beside(lane.place, host_of);
        exposure.admits(nodes.iter().copied().map(host_of))
    }

    fn count_slow(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|it| self.builder.map.members[it].slowness.is_some()).count()
    }

    /// Whether the host of `node` has too much of other places to hold `lane`. Since a move to that node began, a
    /// recording there may have lost its other copy, or a layer may have come back under that host's label.
    pub(super) fn is_host_taken(&self, node: NodeId, lane: LaneId) -> bool {
        !self.admits(lane, &[node])
    }

    fn add_recorder(&mut self, lane: LaneId, nodes: &[NodeId]) {
        let origin = self.builder.version();
        let recording = self.builder.begin_recording(lane);
        let node = nodes[recording.recorders.len()];
        recording.extra_recorders = nodes.len() as u8 - 2;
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
