//! A node's part in a [reshape](cluster::ReshapeJob): copying keys from the lanes of old stripes into those of new ones.
//!
//! A target writes the keys by ordinary transactions, so its parities and its state directory need to know nothing
//! of this. Until the map switches their slots, the sources have every saved write, and the targets can be thrown away.

mod backlog;
mod receipts;
mod sequences;
mod source;
mod target;
mod unswitched;

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::MAX_RESHAPE_SLICE;
use cluster::{ClusterMap, CopyState, LaneId, MapVersion, MonoTime, NodeId, StripeStage};

use self::source::SourceCopy;
use self::target::Inflow;
pub use self::unswitched::SwitchProof;
use self::unswitched::UnswitchedTargets;
use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::LaneTable;
use crate::lanes::rate_limiter::RepairRateLimiter;
use crate::load::NodeLoad;
use crate::transport::{CopyFlow, ReshapeMessage};

/// A copy that has made no progress for this long is given up.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A target waits this long for memory.
const ROOM_TIMEOUT: Duration = Duration::from_secs(2);
/// It waits only this long once its source is closed, since clients then wait too. A closure that ran out first would
/// be taken for one that needs more time, and the next would be longer (`journal/3604`).
const CLOSED_ROOM_TIMEOUT: Duration = Duration::from_millis(500);
/// Sending and applying each get this much of a turn, or a quarter of what the turn's requests took if that is more.
const MIN_SLICE: Duration = Duration::from_micros(100);

/// The bounds on one source lane.
#[derive(Clone, Copy)]
struct CopyLimits {
    message_bytes: usize,
    /// The most that may be on its way to the targets.
    window_bytes: usize,
    /// With no more than this left to do, the lane may close.
    caught_up_bytes: usize,
    /// The most that the list of changed keys may take, besides its largest change.
    stale_bytes: usize,
}

impl CopyLimits {
    fn of(table: &LaneTable, sources: usize) -> Self {
        let link_bytes = table.limits().window_bytes;
        Self {
            message_bytes: link_bytes / 8,
            window_bytes: (8 * link_bytes / sources.max(1)).min(2 * link_bytes),
            caught_up_bytes: 32 * link_bytes,
            stale_bytes: (table.budget().unsaved_bytes / sources.max(1)).max(8 * link_bytes),
        }
    }
}

pub struct Reshaper {
    sources: BTreeMap<LaneId, SourceCopy>,
    inflows: BTreeMap<CopyFlow, Inflow>,
    /// Chooses which source and which inflow go first in a turn.
    pub unswitched: UnswitchedTargets,
    turns: usize,
    wake_at: Option<MonoTime>,
    /// It has the rate of repairs, but tokens of its own. A scrub would take all of theirs, for as long as it lasts.
    pace: RepairRateLimiter,
    /// What the controllers were last told.
    reported: Vec<(LaneId, MapVersion, CopyState)>,
    has_news: bool,
    stopwatch_us: fn() -> u64,
}

impl Job for Reshaper {
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, _: NodeId) {
        let batch_of = |lane: LaneId| map.stripe(lane.stripe).stage.batch();
        self.inflows.retain(|flow, _| batch_of(flow.target) == Some(flow.batch));
        self.inflows.values_mut().for_each(|inflow| inflow.follow(map));
        self.sources.retain(|&id, it| batch_of(id) == Some(it.batch()) && table.data(id).is_some());
        for (id, data) in table.data_lanes_mut() {
            let stripe = map.stripe(id.stripe);
            match stripe.stage {
                StripeStage::Source { batch, .. } if data.has_clients() && !data.is_retiring() => {
                    let source = self.sources.entry(id);
                    source
                        .or_insert_with(|| SourceCopy::begin(id, batch, data, map))
                        .follow(stripe);
                }
                _ => data.set_change_logging(false),
            }
        }
        self.unswitched.handle_map(map, table.options.now);
        self.wake_at = (!self.sources.is_empty()).then_some(table.options.now);
        self.gather_reports();
    }

    #[inline]
    fn step(&mut self, table: &mut JobTable<'_>, budget: TurnBudget) {
        if !self.sources.is_empty() || !self.inflows.is_empty() {
            self.run(table, (budget.busy / 4).clamp(MIN_SLICE, MAX_RESHAPE_SLICE));
        }
    }

    fn deadline(&self, _: &LaneTable, _: NodeLoad, _: MonoTime) -> Option<MonoTime> {
        self.wake_at
    }
}

impl Reshaper {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        let (sources, inflows, reported) = Default::default();
        let pace = RepairRateLimiter::new(MonoTime(0));
        Self {
            pace,
            sources,
            inflows,
            unswitched: UnswitchedTargets::default(),
            turns: 0,
            wake_at: None,
            reported,
            has_news: false,
            stopwatch_us,
        }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.stopwatch_us);
    }

    /// See [`Heartbeat::copies`](cluster::Heartbeat::copies).
    pub fn reports(&self) -> Vec<(LaneId, MapVersion, CopyState)> {
        self.reported.clone()
    }

    /// The nodes that keys will be sent to. Each needs a link, though it may share no stripe with this one.
    pub fn target_owners(&self) -> impl Iterator<Item = NodeId> {
        self.sources.values().flat_map(SourceCopy::target_owners)
    }

    /// Whether the controllers should have a heartbeat at once.
    #[inline]
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn buffer_bytes(&self) -> usize {
        let sources = self.sources.values().map(SourceCopy::buffer_bytes);
        sources.chain(self.inflows.values().map(Inflow::buffer_bytes)).sum()
    }

    /// Handles a message, unless its batch has ended.
    pub fn handle_message(
        &mut self,
        table: &LaneTable,
        (peer, flow): (NodeId, CopyFlow),
        message: ReshapeMessage,
        map: &ClusterMap,
    ) {
        let source = self.sources.get_mut(&flow.source).filter(|it| it.batch() == flow.batch);
        match (message, source) {
            (ReshapeMessage::Keys(copies), _) => {
                if let Some(inflow) = self.inflow(table, (peer, flow), map) {
                    inflow.handle_keys(copies);
                }
            }
            (ReshapeMessage::Dictionary(dictionary), _) => {
                if let Some(inflow) = self.inflow(table, (peer, flow), map) {
                    inflow.handle_dictionary(&dictionary);
                }
            }
            (ReshapeMessage::Saved { bytes, added_keys }, Some(source)) => {
                source.handle_saved(bytes as usize, added_keys)
            }
            (ReshapeMessage::Failed { lacks_room: true }, Some(source)) => {
                source.fail(CopyState::OutOfRoom, "a new lane has no room")
            }
            (ReshapeMessage::Failed { .. }, Some(source)) => {
                source.fail(CopyState::Failed, "a new lane could not save its keys")
            }
            (_, None) => {}
        }
    }

    /// Finds or begins a flow into one of this node's lanes, unless its batch has ended.
    fn inflow(
        &mut self,
        table: &LaneTable,
        (peer, flow): (NodeId, CopyFlow),
        map: &ClusterMap,
    ) -> Option<&mut Inflow> {
        let generation = table.data(flow.target)?.generation();
        let stripe = map.stripe(flow.target.stripe);
        let is_open = stripe.stage.batch() == Some(flow.batch) && !stripe.has_slots();
        is_open.then(|| {
            self.inflows.entry(flow).or_insert_with(|| Inflow::new(flow, peer, generation, map))
        })
    }

    fn run(&mut self, table: &mut JobTable<'_>, slice: Duration) {
        let (now, limits) = (table.options.now, CopyLimits::of(table, self.sources.len()));
        self.turns += 1;
        let rota = Rota { first: self.turns, slice, stopwatch_us: self.stopwatch_us };
        let has_applied = rota.share(self.inflows.values_mut().collect(), |it| it.apply(table));
        self.inflows.values_mut().for_each(|inflow| inflow.acknowledge(table));

        for (&id, source) in &mut self.sources {
            table.data_mut(id).into_iter().for_each(|(data, _)| source.note_changes(data, limits));
        }
        self.pace.set_limit(table.rate_limiter_mut().bytes_per_s());
        self.pace.begin_turn(limits.caught_up_bytes, now);
        let has_sent = rota.share(self.sources.values_mut().collect(), |it| {
            it.send(table, limits, &mut self.pace)
        });
        self.sources.values_mut().for_each(|source| source.review(table, limits));

        let awaits_rate = self.sources.values().any(|source| source.awaits_rate(limits));
        let refilled_at = self.pace.throttled_until().filter(|_| awaits_rate);
        self.wake_at = if has_applied || has_sent { Some(now) } else { refilled_at };
        self.gather_reports();
    }

    fn gather_reports(&mut self) {
        let reports = || self.sources.values().filter_map(SourceCopy::report);
        if !reports().eq(self.reported.iter().copied()) {
            self.has_news |= reports().any(|report| !self.reported.contains(&report));
            self.reported = reports().collect();
        }
    }
}

/// A lane saves nothing in a new epoch before it has asked for a lease, and no client makes these lanes ask.
fn confirm_epoch(table: &mut JobTable<'_>, id: LaneId) {
    let is_confirmed = table.data(id).is_none_or(|data| data.acknowledged().is_some());
    if !is_confirmed || !table.holding().is_established(id) {
        table.lease_covers(id, table.options.now);
    }
}

/// Shares a slice of a turn among some lanes.
#[derive(Clone, Copy)]
struct Rota {
    first: usize,
    slice: Duration,
    stopwatch_us: fn() -> u64,
}

impl Rota {
    /// Has the lanes take steps in turn, until the slice is over or none can. Returns whether some may have more to do.
    fn share<Lane>(self, mut lanes: Vec<Lane>, mut step: impl FnMut(&mut Lane) -> bool) -> bool {
        /// The most rounds in one turn, however quick they are.
        const MAX_ROUNDS: usize = 16;
        let ends_us = (self.stopwatch_us)() + self.slice.as_micros() as u64;
        let first = self.first % lanes.len().max(1);
        lanes.rotate_left(first);
        let mut is_over = false;
        for _ in 0..MAX_ROUNDS {
            lanes.retain_mut(|lane| {
                let may_have_more = is_over || step(lane);
                is_over |= may_have_more && (self.stopwatch_us)() >= ends_us;
                may_have_more
            });
            if is_over {
                break;
            }
        }
        !lanes.is_empty()
    }
}
