//! Changes the code or the number of stripes, a few stripes at a time. [`cluster::ReshapeJob`] has the stages.
//!
//! Each batch takes the first row that applies to it:
//!
//! | | the batch | step |
//! |---|---|---|
//! | 1 | One of its stripes has changed or lost a holder, a copy has failed, or it has been closed for too long. | Cancel it. |
//! | 2 | It is closed, and every source is sealed. | Switch its slots. |
//! | 3 | Every source has caught up, and its clients' watches have ended. | Close it. |
//!
//! This runs last in a plan, so that row 1 sees all else that the plan does.

mod blocks;
mod cut;
mod request;
mod restores;

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::LEAVING_LANE_REPORT_TIMEOUT;
use cluster::{
    ClusterMap, CopyState, HashSlot, Holder, LaneId, MonoTime, NodeId, ReshapeBatchId, ReshapeJob,
    SlotRange, Stripe, StripeId, StripeStage,
};

use self::blocks::{FutureLoads, Homes};
pub(crate) use self::request::begin_reshape;
pub(super) use self::restores::{ask_for_awaited_copies, rename_restored_lanes};
use super::{MapBuilder, Placement, PlanInput, ReplacementTimers, moves};

/// The batches together have at most this many slots, unless there is only one. Their keys take memory twice.
const MAX_SLOTS_IN_BATCHES: u32 = HashSlot::COUNT as u32 / 32;
/// A reshape stands still for this long for pods that rest, which is enough to judge a suspect. A pod can rest for as
/// long as its clients overload it, so the reshape then goes on with fewer slots at a time.
const MAX_YIELD: Duration = Duration::from_secs(5);
const MAX_SLOTS_WHILE_RESTING: u32 = MAX_SLOTS_IN_BATCHES / 2;
/// No batch begins for this long after a setback, and twice as long after each further one.
const SETBACK_REST: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u32 = 6;
/// A batch waits for its watches for at most this long, which is the longest wait of one lane. An owner calls its lane
/// unwatched only briefly, so owners whose waits began at different times might never all do so at once.
const MAX_WATCH_WAIT: Duration = LEAVING_LANE_REPORT_TIMEOUT;
/// Lanes that have no home are dealt in runs of neighbours, of which about this many make a node's share.
const RUNS_PER_SHARE: u32 = 8;

/// What one controller remembers of a reshape. Another that takes over only starts these waits again.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReshapeTimers {
    closed_since: BTreeMap<ReshapeBatchId, MonoTime>,
    /// Since when each batch has waited for nothing but its clients' watches.
    watched_since: BTreeMap<ReshapeBatchId, MonoTime>,
    /// The job as it was after its last setback, and when that was first seen.
    resting_since: Option<(ReshapeJob, MonoTime)>,
    /// When the reshape first had no batch under way, since some pod began to rest.
    yielding_since: Option<MonoTime>,
}

#[derive(Clone, Default)]
struct Batch {
    sources: Vec<StripeId>,
    targets: Vec<StripeId>,
    /// The sources' data lanes that have slots.
    lanes: Vec<LaneId>,
}

/// Takes the next step in every batch, and begins more.
pub(crate) fn advance_reshape(
    builder: &mut MapBuilder,
    input: &PlanInput,
    timers: &mut ReplacementTimers,
) {
    let Some(job) = builder.map.settings.reshape else {
        timers.reshape = ReshapeTimers::default();
        return;
    };
    restores::note_finished_round(builder, input);
    let mut planner = ReshapePlanner { builder, input, timers, job, has_overdue_batch: false };
    let batches = batches_of(&planner.builder.map);
    planner.timers.reshape.closed_since.retain(|id, _| batches.contains_key(id));
    planner.timers.reshape.watched_since.retain(|id, _| batches.contains_key(id));
    batches.iter().for_each(|(&id, batch)| planner.advance(id, batch));

    let outdated = BTreeMap::from_iter(planner.builder.map.outdated_stripes());
    if !outdated.is_empty()
        && planner.builder.map.reshape_obstacle().is_none()
        && planner.has_rested()
    {
        planner.begin_batches(&outdated);
    }
    planner.builder.map.settings.reshape = (!outdated.is_empty()).then_some(planner.job);
}

fn batches_of(map: &ClusterMap) -> BTreeMap<ReshapeBatchId, Batch> {
    let mut batches = BTreeMap::<_, Batch>::new();
    for (id, stripe) in map.stripes_with_ids() {
        match stripe.stage {
            StripeStage::Source { batch, .. } => batches.entry(batch).or_default().sources.push(id),
            StripeStage::Target { batch, .. } => batches.entry(batch).or_default().targets.push(id),
            StripeStage::Serving | StripeStage::Retired => {}
        }
    }
    for lane in map.slots.iter().map(|range| range.lane) {
        if let Some(batch) = map.stripe(lane.stripe).stage.batch() {
            batches.entry(batch).or_default().lanes.push(lane);
        }
    }
    batches
}

fn cancel(builder: &mut MapBuilder, batches: impl IntoIterator<Item = ReshapeBatchId>) {
    let version = builder.version();
    builder.map.cancel_batches(&batches.into_iter().collect(), version);
}

struct ReshapePlanner<'a> {
    builder: &'a mut MapBuilder,
    input: &'a PlanInput<'a>,
    timers: &'a mut ReplacementTimers,
    job: ReshapeJob,
    /// Whether this plan has cancelled a batch only for being closed for too long.
    has_overdue_batch: bool,
}

impl ReshapePlanner<'_> {
    fn advance(&mut self, id: ReshapeBatchId, batch: &Batch) {
        let states = Vec::from_iter(batch.lanes.iter().map(|&lane| self.copy_state(lane)));
        let are_all = |state| states.iter().all(|&it| it == Some(state));
        let lacks_room = states.contains(&Some(CopyState::OutOfRoom));
        let has_failed =
            lacks_room || states.contains(&Some(CopyState::Failed)) || !self.is_intact(id, batch);
        let is_closed = self.builder.map.stripe(batch.sources[0]).is_closed();
        let mut stripes = batch.sources.iter().chain(&batch.targets);
        let is_sound = stripes.all(|&it| moves::is_sound(self.builder.map.stripe(it), self.input));
        let may_switch = is_closed && is_sound && are_all(CopyState::Sealed);
        let may_close = !is_closed && is_sound && are_all(CopyState::CaughtUp);
        // The owners get no notice meanwhile, so new watches begin, which are owed a whole wait.
        if !may_close {
            self.timers.reshape.watched_since.remove(&id);
        }

        if has_failed || (is_closed && !may_switch && self.is_overdue(id)) {
            cancel(self.builder, [id]);
            // One failure cancels many batches, and counts once.
            let before = self.builder.map.settings.reshape.unwrap_or(self.job);
            self.has_overdue_batch |= !has_failed;
            self.job.setbacks = before.setbacks.saturating_add(1);
            self.job.failures = before.failures.saturating_add((!self.has_overdue_batch).into());
            self.job.lacks_room |= lacks_room;
        } else if may_switch {
            self.switch(batch);
            self.job.setbacks = 0;
            self.job.failures = 0;
            self.job.lacks_room = false;
        } else if may_close && self.have_watches_ended(id, batch) {
            let stage =
                StripeStage::Source { batch: id, since: self.builder.version(), is_closed: true };
            batch.sources.iter().for_each(|&it| self.builder.stripe_mut(it).stage = stage.clone());
        }
    }

    /// What the lane's owner has said in the present epoch.
    fn copy_state(&self, lane: LaneId) -> Option<CopyState> {
        let map = &self.builder.map;
        let mut copies = self.input.reports.get(&map.owner(lane).node)?.copies.iter();
        copies.find(|it| (it.0, it.1) == (lane, map.stripe(lane.stripe).epoch)).map(|it| it.2)
    }

    /// Whether nothing but the batch itself has changed its stripes, and all their holders mean to stay.
    fn is_intact(&self, id: ReshapeBatchId, batch: &Batch) -> bool {
        let map = &self.builder.map;
        let is_intact = |stripe: &Stripe| {
            let epoch = match stripe.stage {
                StripeStage::Source { since, .. } => since,
                _ => id.began,
            };
            stripe.epoch == epoch
                && stripe.nodes().all(|it| !self.builder.is_away(it) && !self.input.is_stopping(it))
        };
        // A restore and an import name lanes, and so must find them as they were.
        let is_alone = map.settings.restores().all(|job| job.is_complete() && !job.awaits_backup())
            && map.settings.import.is_none();
        let mut stripes = batch.sources.iter().chain(&batch.targets).map(|&it| map.stripe(it));
        is_alone && stripes.all(is_intact)
    }

    fn is_overdue(&mut self, id: ReshapeBatchId) -> bool {
        let since = *self.timers.reshape.closed_since.entry(id).or_insert(self.input.now);
        self.timers.is_due(since + self.job.closed_timeout(), self.input.now)
    }

    fn has_rested(&mut self) -> bool {
        let Some(doublings) = self.job.setbacks.checked_sub(1) else { return true };
        let rest = &mut self.timers.reshape.resting_since;
        rest.take_if(|(job, _)| *job != self.job);
        let (_, since) = *rest.get_or_insert((self.job, self.input.now));
        self.timers
            .is_due(since + SETBACK_REST * (1 << doublings.min(MAX_DOUBLINGS)), self.input.now)
    }

    /// Whether the reshape has stood still for long enough, for the sake of the pods that rest.
    fn has_yielded(&mut self) -> bool {
        let (since, now) = (&mut self.timers.reshape.yielding_since, self.input.now);
        if self.input.resting.is_empty() {
            *since = None;
        } else if self.builder.map.stripes.iter().all(|it| it.stage.batch().is_none()) {
            since.get_or_insert(now);
        }
        since.map(|it| it + MAX_YIELD).is_some_and(|due| self.timers.is_due(due, now))
    }

    /// Gives notice for every lane that needs it, so that their waits overlap.
    fn have_watches_ended(&mut self, id: ReshapeBatchId, batch: &Batch) -> bool {
        let is_watched =
            |&&lane: &&LaneId| !self.timers.have_watches_ended(lane, &self.builder.map, self.input);
        if batch.lanes.iter().filter(is_watched).count() == 0 {
            return true;
        }
        let since = *self.timers.reshape.watched_since.entry(id).or_insert(self.input.now);
        self.timers.is_due(since + MAX_WATCH_WAIT, self.input.now)
    }

    fn switch(&mut self, batch: &Batch) {
        self.builder
            .map
            .slots
            .retain(|range| batch.sources.binary_search(&range.lane.stripe).is_err());
        for &id in &batch.targets {
            let slots = self.builder.map.stripe(id).future_slots().to_vec();
            self.builder.map.slots.extend(slots);
            self.builder.stripe_mut(id).stage = StripeStage::Serving;
        }
        self.builder.map.slots.sort_by_key(|range| range.first);
        let version = self.builder.version();
        batch.sources.iter().for_each(|&id| self.builder.map.retire_stripe(id, version));
    }

    /// Begins as many batches as memory allows, among the `outdated` stripes, each with its number of slots.
    fn begin_batches(&mut self, outdated: &BTreeMap<StripeId, u32>) {
        let has_yielded = self.has_yielded();
        let most_slots = if has_yielded { MAX_SLOTS_WHILE_RESTING } else { MAX_SLOTS_IN_BATCHES };
        let map = &self.builder.map;
        let (waiting, busy): (BTreeMap<_, _>, BTreeMap<_, u32>) =
            outdated.iter().partition(|&(&id, _)| map.stripe(id).stage == StripeStage::Serving);
        let mut busy_slots: u32 = busy.values().sum();
        let lanes = f64::from(self.job.stripes) * f64::from(map.code.k);
        let lane_slots = f64::from(HashSlot::COUNT) / lanes;
        let mut blocks = blocks::find_blocks(map, &waiting, lane_slots);
        blocks.retain(|block| block.iter().all(|&id| self.may_be_source(map.stripe(id))));
        let rests = |&id: &StripeId| self.input.resting.contains(&map.stripe(id).pod);
        blocks.retain(|block| has_yielded || !block.iter().any(rests));

        let mut next = self.builder.clone();
        let mut loads = FutureLoads::of(map);
        let mut homes = Homes::of(map, |id| outdated.contains_key(&id));
        let (mut targets, mut begun) = (Vec::new(), 0);
        while let Some(index) = loads.most_urgent(map, &blocks) {
            let block = blocks.swap_remove(index);
            let slots: u32 = block.iter().map(|id| waiting[id]).sum();
            if busy_slots > 0 && busy_slots + slots > most_slots {
                break;
            }
            let Some(made) = begin_batch(&mut next, &block, lane_slots, &mut homes) else { return };
            for id in block {
                let stripe = map.stripe(id);
                loads.add(map, stripe, -f64::from(waiting[&id]) / f64::from(stripe.code.k));
            }
            targets.extend(made);
            busy_slots += slots;
            begun += 1;
        }
        if begun > 0 && place_targets(&mut next, &targets, self.input).is_some() {
            *self.builder = next;
            self.job.batches += begun;
        }
    }

    /// A stripe that this very version has changed is left for the next, so that its batch has an epoch of its own.
    fn may_be_source(&self, stripe: &Stripe) -> bool {
        moves::can_start_moves(stripe, self.input)
            && stripe.epoch < self.builder.version()
            && stripe.places.iter().all(|place| place.is_some_and(|holder| !holder.stand_in))
    }
}

/// Makes the stripes of `block` sources, and returns their targets, which have yet to be given holders.
fn begin_batch(
    builder: &mut MapBuilder,
    block: &[StripeId],
    lane_slots: f64,
    homes: &mut Homes,
) -> Option<Vec<StripeId>> {
    let (map, began) = (&builder.map, builder.version());
    let ranges = map.slots.iter().filter(|range| block.contains(&range.lane.stripe));
    let stripes =
        cut::cut(ranges.map(|it| it.first.0..it.last.0 + 1), map.code.k.into(), lane_slots);
    // An id that this version has retired would name two stripes with one `born`.
    let retired = map.stripes_and_retired().filter(|(_, it)| it.is_retired() && it.epoch < began);
    let unused = (map.stripes.len() as u16..u16::MAX).map(StripeId);
    let ids = Vec::from_iter(retired.map(|(id, _)| id).chain(unused).take(stripes.len()));
    let batch = ReshapeBatchId { began, first_target: ids[0] };

    for (&id, lanes) in ids.iter().zip(stripes) {
        let map = &mut builder.map;
        let source = map.stripe(map.lane_of(HashSlot(lanes[0].start)).stripe);
        let former_home = (source.code == map.code).then_some((source.pod, source.group));
        let (pod, group) = homes.choose(&lanes, map.code.k, former_home)?;
        let range = |(place, slots): (u8, cut::Slots)| SlotRange {
            first: HashSlot(slots.start),
            last: HashSlot(slots.end - 1),
            lane: LaneId { stripe: id, place },
        };
        let stage = StripeStage::Target { batch, slots: (0..).zip(lanes).map(range).collect() };
        map.stripes.resize(map.stripes.len().max(usize::from(id.0) + 1), Stripe::retired(began));
        map.stripes[usize::from(id.0)] =
            Stripe { pod, group, stage, ..Stripe::vacant(map.code, began) };
    }
    for &id in block {
        builder.stripe_mut(id).stage =
            StripeStage::Source { batch, since: began, is_closed: false };
    }
    Some(ids)
}

/// Gives every place of the `targets` a holder with full protection, if that can be done.
fn place_targets(builder: &mut MapBuilder, targets: &[StripeId], input: &PlanInput) -> Option<()> {
    let mut placement = Placement::of(&builder.map, input).without_data();
    let longest_run =
        u32::from(HashSlot::COUNT) / builder.map.members.len() as u32 / RUNS_PER_SHARE;
    // For each place, the last node that stood in for a home, and how many slots it has been given in a row.
    let mut runs = BTreeMap::<u8, (NodeId, u32)>::new();
    for is_home_needed in [true, false] {
        for &id in targets {
            for place in (0..builder.map.code.width() as u8).rev() {
                let (lane, stripe) = (LaneId { stripe: id, place }, builder.map.stripe(id));
                let node = match builder.map.holder(lane) {
                    Some(_) => continue,
                    None if is_home_needed => placement.seated_home(lane, stripe),
                    None => {
                        let goes_on = |&(node, slots): &(NodeId, u32)| {
                            let load =
                                Some(placement.member_load(node)).filter(|it| it.pod == stripe.pod);
                            slots + placement.weight(id) <= longest_run
                                && placement
                                    .fitting(load.into_iter(), lane, stripe)
                                    .next()
                                    .is_some()
                        };
                        let run =
                            runs.remove(&place).filter(|_| stripe.group.is_some()).filter(goes_on);
                        let (node, slots) =
                            run.or_else(|| Some((placement.replacement(lane, stripe)?, 0)))?;
                        runs.insert(place, (node, slots + placement.weight(id)));
                        Some(node)
                    }
                };
                if let Some(node) = node {
                    placement.record_whole_lane(node, lane, stripe);
                    builder.assign(lane, Some(Holder { whole: true, ..builder.new_holder(node) }));
                }
            }
        }
    }
    Some(())
}
