//! Background work, in steps short enough to go between two requests.

mod compact;
mod expire;
mod rebuild_free_map;
mod repack;

pub use self::repack::RepackState;
use crate::memory::TxnAbort;
use crate::table::HashTable;

/// The most that one step shrinks the lane by.
const SHRINK_BYTES: u32 = 8 * 1024;

/// The progress of background work. Losing it costs only time.
#[derive(Clone, Debug, Default)]
pub struct MaintenanceState {
    /// Up to this many free bytes are not worth reclaiming, however small the lane is.
    pub tolerated_bytes: u32,
    expiry: expire::ExpiryScan,
    survey: rebuild_free_map::FreeMapSurvey,
    compaction: compact::CompactionState,
}

/// How soon [`Keyspace::maintain`](crate::Keyspace::maintain) should be called again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaintenanceBacklog {
    /// In a tenth of a second or so.
    Clear,
    /// As soon as other work allows.
    Urgent,
}

/// The work that a step may still do, in bytes written or their equivalent in time.
struct StepBudget(u32);

impl StepBudget {
    const FULL: Self = Self(6 * 1024);
    /// Reading a block that is not in the cache.
    const READ_COST: u32 = 64;
    /// The handful of small writes that free or allocate a block.
    const CHANGE_COST: u32 = 512;

    fn spend(&mut self, cost: u32) {
        self.0 = self.0.saturating_sub(cost);
    }

    fn is_spent(&self) -> bool {
        self.0 == 0
    }
}

impl HashTable<'_> {
    /// Expiry runs first, and the freeing of deleted collections and the merging of buckets next, so
    /// that compaction moves nothing that is about to be freed. The survey of the free map uses up the
    /// budget until it is complete, so compaction always knows every hole.
    pub fn maintain(
        &mut self,
        maintenance: &mut MaintenanceState,
    ) -> Result<MaintenanceBacklog, TxnAbort> {
        let mut budget = StepBudget::FULL;
        self.expire(&mut maintenance.expiry, &mut budget)?;
        while !budget.is_spent()
            && let blocks @ 1.. = self.heap.free_deleted_blocks()?
        {
            budget.spend(StepBudget::CHANGE_COST + blocks * StepBudget::READ_COST);
        }
        self.rebuild_free_map(&mut maintenance.survey, &mut budget)?;
        while !budget.is_spent() && self.heap.is_sparse() && self.heap.merge_bucket()? {
            budget.spend(2 * StepBudget::CHANGE_COST);
        }
        let strictness =
            maintenance.compaction.strictness(self.heap.header.record_bytes, self.now_ms);
        let should_reclaim = self.heap.header.keys == 0
            || self.heap.free_bytes() > maintenance.tolerated_bytes / strictness;
        while should_reclaim
            && !budget.is_spent()
            && self.compact(&mut maintenance.compaction, strictness, &mut budget)?
        {}
        self.heap.store_header()?;

        let can_shrink = should_reclaim && self.shrink()?;
        Ok(if budget.is_spent() || can_shrink {
            MaintenanceBacklog::Urgent
        } else {
            MaintenanceBacklog::Clear
        })
    }

    /// Shrinks the lane towards the top of the heap, and returns whether it can shrink further.
    fn shrink(&mut self) -> Result<bool, TxnAbort> {
        let (top, length) = (self.heap.free_map().top(), self.heap.memory.length());
        let mut shorter = length.saturating_sub(SHRINK_BYTES).max(top);
        if self.heap.header.keys == 0 && shorter == top {
            shorter = 0;
        }
        if shorter < length {
            self.heap.memory.resize(shorter)?;
        }
        Ok(shorter > top)
    }
}
