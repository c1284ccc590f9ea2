//! Hurries the rebuild of lanes that have too much dead data.
//!
//! A lane is compacted only once it is whole, and its parities are as long as it is. So in a slow rebuild,
//! deletes, overwrites and expiry would take memory over its bound. The node then asks for those lanes' pages
//! as if a client waited for them, a few at a time, which no rate limit holds back (`journal/257`).

use std::cmp::Reverse;

use cluster::LaneId;
use keyspace::{ExpirySample, KeyspaceUsage};

use crate::jobs::JobTable;
use crate::lanes::data::DataLane;
use crate::lanes::txn::TxnOptions;
use crate::memory::ledger::MAX_FREE_RATIO;

const LANES_AT_ONCE: usize = 2;
/// What has expired is judged by at least this many keys.
const MIN_SAMPLED_KEYS: f64 = 8.0;
/// What each review leaves of the weight of the keys so far. It halves in under four seconds.
const SAMPLE_DECAY: f64 = 0.98;
/// A draw of keys whose pages have not come after this many reviews is given up.
const MAX_TRIES_PER_DRAW: u32 = 10;

#[derive(Default)]
pub struct RebuildHurrier {
    /// The lanes to hurry, those with the most dead data first.
    lanes: Vec<LaneId>,
    is_review_due: bool,
    draws: u32,
    /// How often the present draw has had to wait for pages.
    tries: u32,
    /// The latest keys that were sampled in unfinished lanes.
    sample: ExpirySample,
}

impl RebuildHurrier {
    pub fn tick(&mut self) {
        self.is_review_due = true;
    }

    pub fn run(&mut self, table: &mut JobTable<'_>, options: TxnOptions) {
        if std::mem::take(&mut self.is_review_due) {
            self.review(table, options);
        }
        let is_hurried = |&&id: &&LaneId| {
            table.data_mut(id).is_some_and(|(data, mut io)| data.owner_mut().hurry_rebuild(&mut io))
        };
        self.lanes.iter().filter(is_hurried).take(LANES_AT_ONCE).for_each(drop);
    }

    fn review(&mut self, table: &mut JobTable<'_>, options: TxnOptions) {
        let is_unfinished = |data: &DataLane| data.lacks_pages() && data.is_writable();
        let unfinished = table.data_lanes().filter(|(_, data)| is_unfinished(data));
        let mut lanes = Vec::from_iter(unfinished.map(|(id, data)| (id, data.progress().usage)));
        let record_bytes: u64 = lanes.iter().map(|(_, usage)| usage.record_bytes).sum();
        let hole_bytes: u64 = lanes.iter().map(|(_, usage)| usage.hole_bytes).sum();
        let allowed_bytes = (record_bytes + hole_bytes) / u64::from(MAX_FREE_RATIO)
            + table.budget().hole_bytes
            + table.limits().fixed_costs.allowance_bytes / 4;
        let expiring_keys: u64 = lanes.iter().map(|(_, usage)| usage.expiring_keys).sum();
        if expiring_keys > 0 && record_bytes + hole_bytes > allowed_bytes {
            let expiring = lanes.iter().filter(|(_, usage)| usage.expiring_keys > 0);
            let mut ids = Vec::from_iter(expiring.map(|&(id, _)| id));
            ids.sort_unstable();
            self.sample_expiry(table, ids[self.draws as usize % ids.len()], options);
        } else {
            self.sample = ExpirySample::default();
        }

        let ExpirySample { keys, expired_bytes } = self.sample;
        let bytes_per_key = if keys < MIN_SAMPLED_KEYS { 0.0 } else { expired_bytes / keys };
        let counted_bytes: u64 = lanes.iter().map(|(_, usage)| counted_dead_bytes(usage)).sum();
        let dead_bytes = counted_bytes + (expiring_keys as f64 * bytes_per_key) as u64;
        self.lanes.clear();
        if dead_bytes > allowed_bytes {
            lanes.sort_unstable_by_key(|&(id, usage)| (Reverse(counted_dead_bytes(&usage)), id));
            self.lanes.extend(lanes.iter().map(|&(id, _)| id));
        }
    }

    /// A draw that waits for pages is repeated, or only keys at hand would ever count.
    fn sample_expiry(&mut self, table: &mut JobTable<'_>, id: LaneId, options: TxnOptions) {
        self.sample.keys *= SAMPLE_DECAY;
        self.sample.expired_bytes *= SAMPLE_DECAY;
        let (sample, random) = (&mut self.sample, self.draws.wrapping_mul(0x9e37_79b9));
        let waits =
            table.request_pages(id, options, &mut |keys| keys.sample_expiry(random, sample));
        self.tries += 1;
        if !waits || self.tries == MAX_TRIES_PER_DRAW {
            (self.draws, self.tries) = (self.draws.wrapping_add(1), 0);
        }
    }
}

/// The dead data that a lane's header tells of. Bulky keys are too few to be sampled, so all count once one is due.
fn counted_dead_bytes(usage: &KeyspaceUsage) -> u64 {
    usage.hole_bytes + usage.deleted_bytes + usage.most_expired_bulky_bytes
}
