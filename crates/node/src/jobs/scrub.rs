//! Schedules the scrubs of parity lanes: a slow one all the time, and a fast *round* when an
//! operator asks for it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cluster::{ClusterMap, LaneId, MonoTime, NodeId};
use stripe::SpanAllowance;

use crate::holding::Holding;
use crate::jobs::JobTable;
use crate::lanes::held::{HeldLane, LaneRole};

/// The slow scrub checks one span in this many ticks, at most.
const TICKS_PER_SPAN: u32 = 2;
/// The slow scrub pauses for this long after a link has stalled, in case the network is congested.
const SCRUB_BACKOFF: Duration = Duration::from_secs(5);
/// While its pod rebuilds, the slow scrub checks only this share of a span at a time. A full one is a burst of
/// k times its size, on links that are full already.
const SPAN_DIVISOR_IN_A_REBUILD: u32 = 8;

#[derive(Default)]
pub struct ScrubScheduler {
    /// The latest round that was asked for.
    round: u64,
    finished_round: u64,
    /// The lanes that the round has yet to finish.
    pending: VecDeque<LaneId>,
    /// The lanes that may be damaged, and that no round has finished since. The state directory tells
    /// whether there are any, so that a restart does not leave them to the slow scrub (`journal/506`).
    suspects: BTreeSet<LaneId>,
    is_marked_due: bool,
    is_pod_rebuilding: bool,
    ticks: u32,
    /// How many spans the slow scrub has begun, and when it began the last.
    slow_spans: usize,
    slow_span_at: MonoTime,
}

impl ScrubScheduler {
    pub fn finished_round(&self) -> u64 {
        self.finished_round
    }

    pub fn is_idle(&self) -> bool {
        self.finished_round == self.round && self.pending.is_empty()
    }

    pub fn pending(&self) -> impl Iterator<Item = LaneId> {
        self.pending.iter().copied()
    }

    pub fn follow_rebuilds(&mut self, map: &ClusterMap, node: NodeId) {
        let pod = map.members.get(&node).map(|member| member.pod);
        let mut stripes = map.stripes.iter().filter(|stripe| Some(stripe.pod) == pod);
        self.is_pod_rebuilding = stripes.any(|stripe| stripe.is_repairing() && !stripe.halted);
    }

    /// Starts to scrub every parity lane at full speed, if `round` is a new request.
    pub fn begin_round(&mut self, round: u64, table: &mut JobTable<'_>) {
        if round <= self.round {
            return;
        }
        self.round = round;
        self.scrub_all(table);
    }

    /// Starts to scrub every parity lane at full speed, since the state directory has been damaged.
    pub fn handle_damage(&mut self, table: &mut JobTable<'_>) {
        self.scrub_all(table);
        self.suspects.extend(&self.pending);
        self.is_marked_due = true;
        table.holding().state_dir().into_iter().for_each(|dir| dir.set_scrub_due(true));
    }

    /// Suspects all the recovered lanes, if the last process suspected any.
    pub fn recover(&mut self, holding: &Holding) {
        self.is_marked_due = holding.state_dir().is_some_and(|dir| dir.is_scrub_due());
        self.suspects.extend(holding.dormant_lanes().filter(|_| self.is_marked_due));
    }

    /// Adds the suspects that have come back to the round, and forgets those that are gone or are no parities.
    fn review_suspects(&mut self, table: &JobTable<'_>) {
        self.suspects.retain(|id| match table.get(*id).map(|lane| lane.role()) {
            Some(LaneRole::Parity(_)) => {
                if !self.pending.contains(id) {
                    self.pending.push_back(*id);
                }
                true
            }
            Some(LaneRole::Data(_)) => false,
            None => table.holding().dormant_lanes().any(|kept| kept == *id),
        });
        // A parity that mends its checksums marks the directory itself, and is suspected only later.
        let has_mended =
            |role: &LaneRole| matches!(role, LaneRole::Parity(it) if it.has_mended_checksums());
        if self.is_marked_due
            && self.suspects.is_empty()
            && !table.values().any(|it| has_mended(it.role()))
        {
            self.is_marked_due = false;
            table.holding().state_dir().into_iter().for_each(|dir| dir.set_scrub_due(false));
        }
    }

    fn scrub_all(&mut self, table: &mut JobTable<'_>) {
        self.pending.clear();
        for id in table.ids() {
            if let Some((parity, _)) = table.parity_mut(id) {
                parity.restart_scrub();
                self.pending.push_back(id);
            }
        }
    }

    /// Advances the round that an operator asked for, with one span in each of the first lanes. Returns how
    /// many pages it has asked for.
    pub fn run(&mut self, table: &mut JobTable<'_>, allowance: SpanAllowance) -> u32 {
        let (mut index, mut pages) = (0, 0);
        while index < allowance.spans().min(self.pending.len()) {
            match table.parity_mut(self.pending[index]) {
                Some((parity, mut io)) if parity.unscrubbed_bytes() > 0 => {
                    pages += parity
                        .scrub(SpanAllowance { pages: allowance.span_pages, ..allowance }, &mut io);
                    index += 1;
                }
                Some(_) => {
                    self.suspects.remove(&self.pending[index]);
                    self.pending.remove(index);
                }
                None => _ = self.pending.remove(index),
            }
        }
        if self.pending.is_empty() {
            self.finished_round = self.round;
        }
        pages
    }

    /// Advances the slow scrub, which goes round the parity lanes whenever no round is under way.
    pub fn tick(&mut self, table: &mut JobTable<'_>) {
        self.ticks = self.ticks.wrapping_add(1);
        self.review_suspects(table);
        // A lane whose stripe is in trouble must not keep the others from their turn.
        if let Some(lane) = self.pending.pop_front() {
            return self.pending.push_back(lane);
        }
        if !self.ticks.is_multiple_of(TICKS_PER_SPAN)
            || table.outbox().time_since_congestion() < SCRUB_BACKOFF
        {
            return;
        }
        let divisor = if self.is_pod_rebuilding { SPAN_DIVISOR_IN_A_REBUILD } else { 1 };
        let span_pages = table.limits().geometry.background_span_pages.div_ceil(divisor);
        let length = |lane: &HeldLane| match lane.role() {
            LaneRole::Parity(parity) => u64::from(parity.length()),
            LaneRole::Data(_) => 0,
        };
        let with_pages = || table.iter().filter(|(_, lane)| length(lane) > 0);
        let Some(longest) = with_pages().map(|(_, lane)| length(lane)).max() else { return };
        // A node with little data would otherwise check all of it every few seconds. Its parities
        // need no more checks than the data pages get (`journal/1070`).
        let count = with_pages().count();
        let span_bytes = u64::from(span_pages) << table.limits().geometry.page_shift;
        let spans = count as u64 * longest.div_ceil(span_bytes);
        let now = table.clocks.instant;
        if now - self.slow_span_at < table.limits().page_check_pass.div_f64(spans as f64) {
            return;
        }
        self.slow_span_at = now;
        self.slow_spans += 1;
        let lane = with_pages().nth(self.slow_spans % count).map(|(id, _)| id);
        if let Some((parity, mut io)) = lane.and_then(|id| table.parity_mut(id)) {
            if parity.unscrubbed_bytes() == 0 {
                parity.restart_scrub();
            }
            parity.scrub(SpanAllowance { pages: span_pages, span_pages }, &mut io);
        }
    }
}
