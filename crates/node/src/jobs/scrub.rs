//! Schedules the scrubs of parity lanes: a slow one all the time, and a fast *round* when an
//! operator asks for it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, LaneId, MonoTime, NodeId, Stripe};
use stripe::SpanAllowance;

use crate::holding::Holding;
use crate::jobs::JobTable;
use crate::lanes::held::LaneRole;

/// The slow scrub checks one span in this many ticks, unless a pass would then be too short or too long.
const TICKS_PER_SPAN: u32 = 2;
/// This leaves room within an hour for pauses, and for the spans that have to be checked again.
const LONGEST_PASS: Duration = Duration::from_secs(45 * 60);
/// A scrub that has to hurry gathers so many spans at a time. That is the fewest that a gather takes, since each is a
/// burst of k times its size.
const HURRIED_SPANS: u32 = 2;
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
    /// Whether a stripe of this node's has a stand-in, whose cache a hurried scrub would keep emptying.
    has_stand_in: bool,
    ticks: u32,
    /// The time between two steps of the slow scrub, while it has to hurry.
    hurried_interval: Option<Duration>,
    /// How many steps it has taken, and when the last was due.
    slow_steps: usize,
    slow_step_at: MonoTime,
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
        let own =
            map.stripes.iter().filter(|stripe| stripe.placed().any(|(_, it)| it.node == node));
        self.has_stand_in = own.flat_map(Stripe::placed).any(|(_, it)| it.stand_in);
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

    /// How many pages the round has asked for on the links, and can expect soon.
    pub fn pages_in_flight(&self, table: &mut JobTable<'_>) -> u32 {
        let pages = |&id| table.parity_mut(id).map(|(parity, io)| parity.link_pages_in_flight(&io));
        self.pending.iter().filter_map(pages).sum()
    }

    /// Advances the round that an operator asked for, with one `batch` in each of the first lanes, and so many
    /// new `batches` at most. Returns how many pages it has asked for.
    pub fn run(&mut self, table: &mut JobTable<'_>, mut batches: u32, batch: SpanAllowance) -> u32 {
        let (mut index, mut pages) = (0, 0);
        while (index < self.pending.len()) && (batches > 0) {
            match table.parity_mut(self.pending[index]) {
                Some((parity, mut io)) if parity.unscrubbed_bytes() > 0 => {
                    let started = parity.scrub(batch, &mut io);
                    pages += started;
                    batches -= u32::from(started > 0);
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
        self.hurried_interval = None;
        // A lane whose stripe is in trouble must not keep the others from their turn.
        if let Some(lane) = self.pending.pop_front() {
            return self.pending.push_back(lane);
        }
        if table.outbox().time_since_congestion() < SCRUB_BACKOFF {
            return;
        }
        let divisor = if self.is_pod_rebuilding { SPAN_DIVISOR_IN_A_REBUILD } else { 1 };
        let span_pages = table.limits().geometry.background_span_pages.div_ceil(divisor);
        // The lanes take turns, so the longest sets the length of a pass.
        let Some(longest) = parity_lengths(table).map(|(_, length)| length).max() else { return };
        let span_bytes = span_pages << table.limits().geometry.page_shift;
        let spans = parity_lengths(table).count() as u64 * u64::from(longest.div_ceil(span_bytes));
        if !self.is_pod_rebuilding && !self.has_stand_in {
            self.hurried_interval = hurried_interval(spans);
        }
        // A node with little data would otherwise check all of it every few seconds. Its parities
        // need no more checks than the data pages get (`journal/1070`).
        let now = table.clocks.instant;
        let is_due = self.ticks.is_multiple_of(TICKS_PER_SPAN)
            && (now - self.slow_step_at >= table.limits().page_check_pass.div_f64(spans as f64));
        if is_due && self.hurried_interval.is_none() {
            self.slow_step_at = now;
            self.take_slow_step(table, SpanAllowance { pages: span_pages, span_pages });
        }
    }

    /// When the slow scrub's next step is due, if it has to hurry.
    #[inline]
    pub fn deadline(&self) -> Option<MonoTime> {
        self.hurried_interval.map(|interval| self.slow_step_at + interval)
    }

    /// Takes that step, if it is due.
    #[inline]
    pub fn hurry(&mut self, table: &mut JobTable<'_>) {
        let now = table.clocks.instant;
        if let Some(due) = self.deadline().filter(|&due| due <= now) {
            // A late timer is made up for, and a pause is not.
            self.slow_step_at = if now - due < HEARTBEAT_INTERVAL { due } else { now };
            let step = SpanAllowance::full_spans(HURRIED_SPANS, &table.limits().geometry);
            self.take_slow_step(table, step);
        }
    }

    #[cold]
    fn take_slow_step(&mut self, table: &mut JobTable<'_>, step: SpanAllowance) {
        self.slow_steps += 1;
        let turn = self.slow_steps.checked_rem(parity_lengths(table).count());
        let lane = turn.and_then(|turn| parity_lengths(table).nth(turn));
        if let Some((parity, mut io)) = lane.and_then(|(id, _)| table.parity_mut(id)) {
            if parity.unscrubbed_bytes() == 0 {
                parity.restart_scrub();
            }
            parity.scrub(step, &mut io);
        }
    }
}

/// The time between two steps of a pass over so many `spans`, if that would take too long at the usual pace.
fn hurried_interval(spans: u64) -> Option<Duration> {
    let span_interval = LONGEST_PASS.div_f64(spans as f64);
    (span_interval < TICKS_PER_SPAN * HEARTBEAT_INTERVAL).then(|| span_interval * HURRIED_SPANS)
}

/// The parities that have any pages.
fn parity_lengths<'a>(table: &'a JobTable<'_>) -> impl Iterator<Item = (LaneId, u32)> + 'a {
    table.iter().filter_map(|(id, lane)| match lane.role() {
        LaneRole::Parity(parity) if parity.length() > 0 => Some((id, parity.length())),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_pass_takes_under_an_hour_at_any_size() {
        for megabytes in [1, 800, 900, 8750, 64_000] {
            let spans: u32 = 16 * megabytes;
            let pass = match hurried_interval(spans.into()) {
                Some(interval) => interval * spans.div_ceil(HURRIED_SPANS),
                None => TICKS_PER_SPAN * HEARTBEAT_INTERVAL * spans,
            };
            assert!(pass < Duration::from_secs(46 * 60), "{megabytes} MiB take {pass:?}");
        }
    }
}
