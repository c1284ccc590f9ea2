//! The pages that each source owes this node's gathers, and how promptly it sends them (`journal/4801`).
//!
//! A gather needs k sources and usually has a choice of k+1. No source says that it is busy, so this works with sources
//! of any version, and whatever holds them up: their clients, their links, a rate limit or a hypervisor.

use std::time::Duration;

use cluster::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

/// A source costs more once its batches take this many times as long as the median source's.
const SLOW_FACTOR: f32 = 1.5;
/// What a page of a prompt source costs, and the most that one of a slow source does.
const USUAL_COST: f32 = 4.0;
const MOST_COST: f32 = 1024.0;
/// That of a source which takes about twice as long as the median one.
const SLOW_COST: u32 = 32;
/// A source's waits are averaged over about this many batches.
const AVERAGED_BATCHES: u32 = 4;
/// A slow source is seldom asked, so its slowness also fades with this time constant.
const FORGETTING_TICKS: u32 = 32;

#[derive(Default)]
pub struct SourceDebts {
    debts: FxHashMap<NodeId, Debt>,
    /// The most pages that each source may owe. One that is not listed has no limit.
    allowances: FxHashMap<NodeId, u32>,
    /// The sources that the lane which is asking must leave to a more urgent repair.
    pub reserved: FxHashSet<NodeId>,
    /// The wait for the median source, as of the last tick.
    usual_wait: Duration,
}

#[derive(Default)]
struct Debt {
    pages: u32,
    /// A moving average of the time from a request to the last of its pages.
    wait: Option<Duration>,
}

impl SourceDebts {
    pub fn set_allowances(&mut self, allowances: impl Iterator<Item = (NodeId, u32)>) {
        self.allowances.clear();
        self.allowances.extend(allowances);
    }

    pub fn owed_by(&self, source: NodeId) -> u32 {
        self.debts.get(&source).map_or(0, |it| it.pages)
    }

    /// See [`stripe::BulkIo::room_at`]. A batch is cut short only to half of the allowance or more, since a small one
    /// wastes packets.
    pub fn room_at(&self, source: NodeId, wanted: u32) -> u32 {
        if self.reserved.contains(&source) {
            return 0;
        }
        let Some(&allowance) = self.allowances.get(&source) else { return wanted };
        let room = allowance.saturating_sub(self.owed_by(source));
        if room >= wanted.min(allowance / 2) { room.min(wanted) } else { 0 }
    }

    /// See [`stripe::BulkIo::cost_of`].
    pub fn cost_of(&self, source: NodeId) -> u32 {
        let wait = self.debts.get(&source).and_then(|it| it.wait).unwrap_or_default();
        let slowness = wait.div_duration_f32(self.usual_wait) / SLOW_FACTOR;
        match self.usual_wait.is_zero() {
            true => USUAL_COST as u32,
            false => (USUAL_COST * slowness.powi(6)).clamp(USUAL_COST, MOST_COST) as u32,
        }
    }

    /// Whether `source` should be asked only for what cannot do without it.
    pub fn is_slow(&self, source: NodeId) -> bool {
        self.cost_of(source) > SLOW_COST
    }

    pub(super) fn record_request(&mut self, source: NodeId, pages: u32) {
        self.debts.entry(source).or_default().pages += pages;
    }

    pub(super) fn record_delivery(&mut self, source: NodeId, pages: u32, wait: Duration) {
        self.cancel(source, pages);
        let debt = self.debts.entry(source).or_default();
        let earlier = debt.wait.unwrap_or(wait) * (AVERAGED_BATCHES - 1);
        debt.wait = Some((earlier + wait) / AVERAGED_BATCHES);
    }

    pub(super) fn cancel(&mut self, source: NodeId, pages: u32) {
        self.debts.get_mut(&source).expect("it has been asked for them").pages -= pages;
    }

    pub(super) fn forget(&mut self, source: NodeId) {
        self.debts.remove(&source);
    }

    pub(super) fn tick(&mut self) {
        let mut waits = Vec::from_iter(self.debts.values().filter_map(|it| it.wait));
        waits.sort_unstable();
        self.usual_wait = waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        for wait in self.debts.values_mut().flat_map(|it| &mut it.wait) {
            *wait -= wait.saturating_sub(self.usual_wait) / FORGETTING_TICKS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_keeps_gathers_waiting_costs_more_until_it_has_recovered() {
        let mut debts = SourceDebts::default();
        let mut costs_after = |waits_ms: [u64; 5]| {
            for (source, wait_ms) in (0..).map(NodeId).zip(waits_ms).cycle().take(100) {
                debts.record_request(source, 64);
                debts.record_delivery(source, 64, Duration::from_millis(wait_ms));
            }
            debts.tick();
            [0, 1, 2, 3, 4].map(|source| debts.cost_of(NodeId(source)))
        };
        assert_eq!(costs_after([8, 10, 10, 14, 200]), [4, 4, 4, 4, 1024]);
        assert_eq!(costs_after([10; 5]), [4; 5]);
    }

    #[test]
    fn a_source_owes_no_more_than_its_allowance_and_is_asked_for_no_scraps() {
        let (mut debts, source) = (SourceDebts::default(), NodeId(0));
        debts.set_allowances([(source, 256)].into_iter());
        let rooms = [0, 128, 64].map(|pages| {
            debts.record_request(source, pages);
            [64, 512].map(|wanted| debts.room_at(source, wanted))
        });
        assert_eq!(rooms, [[64, 256], [64, 128], [64, 0]]);
    }
}
