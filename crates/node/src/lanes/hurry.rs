//! Hurries the rebuild of lanes that have too much dead data.
//!
//! A lane is compacted only once it is whole, and its parities are as long as it is. So in a slow rebuild,
//! deletes, overwrites and expiry would take memory over its bound. The node then asks for those lanes' pages
//! as if a client waited for them, a few at a time, which no rate limit holds back (`journal/257`).

use std::cmp::Reverse;

use cluster::LaneId;
use keyspace::ExpirySample;
use stripe::VerifyPages;

use super::data::DataLane;
use super::maintenance::MAX_FREE_RATIO;
use super::table::LaneTable;
use super::txn::TxnOptions;

const LANES_AT_ONCE: usize = 2;
/// The share of expired bytes is judged by between this many keys and eight times as many.
const MIN_SAMPLED_KEYS: u32 = 64;

#[derive(Default)]
pub struct RebuildHurrier {
    /// The lanes to hurry, those with the most holes first.
    lanes: Vec<LaneId>,
    is_review_due: bool,
    reviews: u32,
    /// The latest keys that were sampled in unfinished lanes.
    sample: ExpirySample,
}

impl RebuildHurrier {
    pub fn tick(&mut self) {
        self.is_review_due = true;
    }

    pub fn run(&mut self, table: &mut LaneTable, options: TxnOptions) {
        if std::mem::take(&mut self.is_review_due) {
            self.review(table, options);
        }
        let is_hurried = |&&id: &&LaneId| {
            table.data_mut(id).is_some_and(|(data, mut io)| data.owner.hurry_rebuild(&mut io))
        };
        self.lanes.iter().filter(is_hurried).take(LANES_AT_ONCE).for_each(drop);
    }

    fn review(&mut self, table: &mut LaneTable, options: TxnOptions) {
        let is_unfinished = |data: &DataLane| data.lacks_pages() && data.is_writable();
        let unfinished = table.data_lanes().filter(|(_, data)| is_unfinished(data));
        let mut lanes = Vec::from_iter(unfinished.map(|(id, data)| (id, data.usage)));
        self.lanes.clear();
        if lanes.is_empty() {
            self.sample = ExpirySample::default();
            return;
        }
        lanes.sort_unstable_by_key(|&(id, usage)| (Reverse(usage.hole_bytes), id));
        self.reviews = self.reviews.wrapping_add(1);
        self.sample_expiry(table, lanes[self.reviews as usize % lanes.len()].0, options);

        let record_bytes: u64 = lanes.iter().map(|(_, usage)| usage.record_bytes).sum();
        let hole_bytes: u64 = lanes.iter().map(|(_, usage)| usage.hole_bytes).sum();
        let is_sampled = self.sample.keys >= MIN_SAMPLED_KEYS;
        let expired_share = if is_sampled { self.sample.expired_share() } else { 0.0 };
        let dead_bytes = hole_bytes + (record_bytes as f64 * expired_share) as u64;
        let allowed_bytes = (record_bytes + hole_bytes) / u64::from(MAX_FREE_RATIO)
            + table.budget.hole_bytes
            + table.limits.fixed_costs.allowance_bytes / 4;
        if dead_bytes > allowed_bytes {
            self.lanes.extend(lanes.iter().map(|&(id, _)| id));
        }
    }

    fn sample_expiry(&mut self, table: &mut LaneTable, id: LaneId, options: TxnOptions) {
        if self.sample.keys > 8 * MIN_SAMPLED_KEYS {
            self.sample.halve();
        }
        let options = TxnOptions { verify: VerifyPages::Always, ..options };
        let (sample, random) = (&mut self.sample, self.reviews.wrapping_mul(0x9e37_79b9));
        table.request_pages(id, options, &mut |keys| keys.sample_expiry(random, sample));
    }
}
