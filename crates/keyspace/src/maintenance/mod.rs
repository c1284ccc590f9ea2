//! Background work, in steps short enough to go between two requests.

mod audit;
mod compact;
mod expire;
mod expiry_sample;
mod rebuild_free_map;
mod repack;

pub use self::audit::AuditState;
pub use self::expiry_sample::ExpirySample;
pub use self::repack::RepackState;
use crate::index::Crowding;
use crate::memory::TxnAbort;
use crate::receipts::ReceiptTable;
use crate::table::HashTable;
use crate::watch_marks::WatchMarks;

/// The most that one step shrinks the lane by.
pub const SHRINK_BYTES: u32 = 8 * 1024;

/// The progress of background work. Losing it along with the free map costs only time.
#[derive(Clone, Debug, Default)]
pub struct MaintenanceState {
    /// Up to this many free bytes are not worth reclaiming, however small the lane is.
    pub tolerated_bytes: u32,
    /// The lane always leaves at least this many times fewer bytes free than is usual. Zero counts as one.
    pub least_strictness: u32,
    expiry: expire::ExpiryScan,
    /// How far the sweep of the bulky hash that is due first has got.
    bulky_sweep_rank: usize,
    /// The next bucket of receipts to be swept, and the next to be searched for old replies.
    receipt_cursors: [u32; 2],
    survey: rebuild_free_map::FreeMapSurvey,
    compaction: compact::CompactionState,
    /// The task under way. It tells, after an abort, which one failed.
    running: Option<MaintenanceTask>,
    /// The tasks that aborted a step. They are left out until the others have no urgent work.
    left_out: [bool; MaintenanceTask::ALL.len()],
}

impl MaintenanceState {
    /// Has the next steps *purge* the lane: make one urgent pass that reclaims all that has expired. None of
    /// them may run at an earlier time than the one that is to be purged.
    pub fn begin_purge(&mut self) {
        self.expiry.purge = expire::Purge::Wanted;
    }

    /// Whether no purge is left to do. It holds only if the steps' writes do.
    pub fn is_purged(&self) -> bool {
        self.expiry.purge == expire::Purge::Done
    }

    /// Learns from `attempt`, a copy of this state whose step was rolled back. Without that, the same step
    /// would fail for ever, and all work behind it would wait.
    pub(crate) fn handle_rollback(&mut self, attempt: &Self) {
        match attempt.running {
            Some(MaintenanceTask::Expire) => self.expiry.pass_over(&attempt.expiry),
            // Compaction must know every hole.
            Some(task @ MaintenanceTask::Survey) => {
                self.left_out[task as usize] = true;
                self.left_out[MaintenanceTask::Compact as usize] = true;
            }
            Some(task) => self.left_out[task as usize] = true,
            None => {}
        }
    }
}

/// The parts of a step, in their order.
#[derive(Clone, Copy, Debug)]
enum MaintenanceTask {
    ExpireBulky,
    Expire,
    FreeDeleted,
    SweepReceipts,
    Survey,
    ResizeIndex,
    Compact,
}

impl MaintenanceTask {
    const ALL: [Self; 7] = [
        Self::ExpireBulky,
        Self::Expire,
        Self::FreeDeleted,
        Self::SweepReceipts,
        Self::Survey,
        Self::ResizeIndex,
        Self::Compact,
    ];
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
        // A sweep or a survey would follow the references of trees that have not been checked.
        if self.heap.header.is_suspect() && self.heap.header.has_had_large_collection() {
            return Err(TxnAbort::Unchecked);
        }
        self.heap.memory.free_map().verdicts.collections.clear();
        // Only merges need room, and they can be skipped. A step that waited would be tried again at the
        // next tick, when a parity's refusal has been forgotten, and so would wait for ever.
        self.heap.waits_for_room = false;
        let mut budget = StepBudget::FULL;
        // Expiry must not wait for a survey that may never end.
        if maintenance.left_out[MaintenanceTask::Survey as usize] || maintenance.survey.is_stuck {
            self.stop_awaiting_due_times(&mut maintenance.expiry);
        }
        for task in MaintenanceTask::ALL {
            if !maintenance.left_out[task as usize] {
                maintenance.running = Some(task);
                self.run_task(task, maintenance, &mut budget)?;
            }
        }
        self.summarize_bulky();
        self.heap.store_header()?;
        maintenance.running = Some(MaintenanceTask::Compact);
        let may_shrink = !maintenance.left_out[MaintenanceTask::Compact as usize];
        let can_shrink = may_shrink && self.should_reclaim(maintenance) && self.shrink()?;
        maintenance.running = None;
        if budget.is_spent() || can_shrink {
            return Ok(MaintenanceBacklog::Urgent);
        }
        let has_left_out = std::mem::take(&mut maintenance.left_out).contains(&true);
        Ok(if has_left_out { MaintenanceBacklog::Urgent } else { MaintenanceBacklog::Clear })
    }

    fn run_task(
        &mut self,
        task: MaintenanceTask,
        maintenance: &mut MaintenanceState,
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        match task {
            // Time stands still beside a journal, and a purge must not end without having reclaimed anything.
            MaintenanceTask::ExpireBulky
            | MaintenanceTask::Expire
            | MaintenanceTask::SweepReceipts
                if self.heap.has_journal() => {}
            MaintenanceTask::ExpireBulky => {
                self.expire_bulky(&mut maintenance.bulky_sweep_rank, budget)?
            }
            MaintenanceTask::Expire => self.expire(&mut maintenance.expiry, budget)?,
            MaintenanceTask::FreeDeleted => {
                while !budget.is_spent()
                    && let blocks @ 1.. = self.heap.free_deleted_blocks()?
                {
                    budget.spend(StepBudget::CHANGE_COST + blocks * StepBudget::READ_COST);
                }
            }
            MaintenanceTask::SweepReceipts => {
                self.sweep_receipts(&mut maintenance.receipt_cursors, budget)?
            }
            MaintenanceTask::Survey => self.rebuild_free_map(&mut maintenance.survey, budget)?,
            MaintenanceTask::ResizeIndex => self.resize_index(budget)?,
            MaintenanceTask::Compact => {
                let should_reclaim =
                    self.should_reclaim(maintenance) && (self.heap.free_map().unknown_bytes() == 0);
                let strictness = self.strictness(maintenance);
                let state = &mut maintenance.compaction;
                while should_reclaim
                    && !budget.is_spent()
                    && self.compact(state, strictness, budget)?
                {}
            }
        }
        Ok(())
    }

    /// Looks at one bucket of receipts, or at more while their table shrinks.
    fn sweep_receipts(
        &mut self,
        [cursor, reply_cursor]: &mut [u32; 2],
        budget: &mut StepBudget,
    ) -> Result<(), TxnAbort> {
        let mut receipts = ReceiptTable::open(&mut self.heap, self.now_ms * 1000)?;
        if receipts.root.has_table() {
            receipts.give_way(reply_cursor)?;
        }
        while receipts.root.has_table() && !budget.is_spent() && receipts.sweep(cursor)? {
            budget.spend(StepBudget::CHANGE_COST);
        }
        let has_table = receipts.root.has_table();
        receipts.close()?;
        // The index has outlived the last key only for the table's sake.
        if !has_table && self.heap.header.keys == 0 && self.heap.header.buckets > 0 {
            self.heap.free_all();
        }
        Ok(())
    }

    /// Merges would undo the splits that are on their way to a crowded bucket, so they wait for those.
    fn resize_index(&mut self, budget: &mut StepBudget) -> Result<(), TxnAbort> {
        match self.heap.maintain_crowded_bucket()? {
            Crowding::Easing => budget.spend(u32::MAX),
            Crowding::Stuck => {}
            Crowding::None => {
                while !budget.is_spent() && self.heap.is_sparse() && self.heap.merge_bucket()? {
                    budget.spend(2 * StepBudget::CHANGE_COST);
                }
            }
        }
        Ok(())
    }

    /// By what factor the thresholds on free bytes are lowered now.
    fn strictness(&self, maintenance: &mut MaintenanceState) -> u32 {
        let by_calm = maintenance.compaction.strictness(self.heap.header.record_bytes, self.now_ms);
        by_calm.max(maintenance.least_strictness)
    }

    fn should_reclaim(&self, maintenance: &mut MaintenanceState) -> bool {
        let strictness = self.strictness(maintenance);
        self.heap.header.buckets == 0
            || self.heap.free_bytes() > maintenance.tolerated_bytes / strictness
    }

    /// Shrinks the lane towards the top of the heap, and returns whether it can shrink further.
    fn shrink(&mut self) -> Result<bool, TxnAbort> {
        let (top, length) = (self.heap.free_map().top(), self.heap.memory.length());
        let mut shorter = length.saturating_sub(SHRINK_BYTES).max(top);
        // A client may be watching a key that does not exist.
        if self.heap.header.buckets == 0
            && shorter == top
            && !self.heap.has_receipt_root()?
            && WatchMarks::read(self.heap.memory)?.is_empty_at(self.now_ms)
        {
            shorter = 0;
        }
        if shorter < length {
            self.heap.memory.resize(shorter)?;
        }
        Ok(shorter > top)
    }
}
