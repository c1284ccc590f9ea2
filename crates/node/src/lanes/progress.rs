//! How far each job has got with one data lane.
//!
//! A lane carries its own progress, which so ends with it. The schedulers make every decision.

use backup::{LoadedLane, SlotSpan};
use cluster::{BugStats, LaneId, LaneRestoreState, MonoTime};
use keyspace::{AuditState, IndexWalk, KeyspaceUsage, MaintenanceState, RepackState};

use super::journal_view::DatedView;

/// When a journal's steps began to fail, and when the next is tried.
#[derive(Clone, Copy)]
pub struct JournalStall {
    pub since: MonoTime,
    pub retry_at: MonoTime,
    /// Whether the last step failed for want of memory.
    pub lacks_room: bool,
}

/// The jobs' own notes on one lane.
#[derive(Default)]
pub struct JobProgress {
    pub index_first: IndexFirst,
    pub maintenance: MaintenanceState,
    pub repack: RepackState,
    pub audit: AuditState,
    /// Set from a panic in maintenance until it next gets through all its work. It rests until this time.
    pub maintenance_retry_at: Option<MonoTime>,
    /// The same for the audit, which goes on while the rest of maintenance rests.
    pub audit_retry_at: Option<MonoTime>,
    /// Set while the lane has a journal that cannot be applied.
    pub journal_stall: Option<JournalStall>,
    pub journal_view: Option<Box<DatedView>>,
    /// Whether the lane is in the maintenance scheduler's queue.
    pub maintenance_due: bool,
    /// The keyspace's usage, as of the last report that could read it.
    pub usage: KeyspaceUsage,
    /// Where the next sample of the lane's keys begins.
    pub survey_cursor: u32,
    /// Set while a restore keeps the lane closed.
    pub restore: Option<RestoreStep>,
    /// Whether this owner has written a restore's last step since the lane was last open.
    pub is_replaced: bool,
}

impl JobProgress {
    pub fn report_bugs(&self, lane: LaneId, stats: &mut BugStats) {
        let damaged_keys = self.audit.damaged_keys().count() as u64;
        stats.damaged_keys.extend((damaged_keys > 0).then_some((lane, damaged_keys)));
        stats
            .unmaintained_lanes
            .extend(self.maintenance_retry_at.or(self.audit_retry_at).map(|_| lane));
    }

    pub(super) fn forget_keys(&mut self) {
        self.maintenance = MaintenanceState::default();
        self.journal_view = None;
        self.repack = RepackState::default();
        self.audit = AuditState::default();
        self.maintenance_retry_at = None;
        self.audit_retry_at = None;
        self.usage = KeyspaceUsage::default();
    }
}

/// How much of a rebuilt lane's index has been decoded ahead of the rest.
#[derive(Default)]
pub struct IndexFirst {
    pub walk: IndexWalk,
    pub blocks_listed: u32,
}

/// How far a closed lane has got.
pub enum RestoreStep {
    Checking,
    /// A flush is deleting the lane's keys.
    Flushing,
    /// The restore has been cancelled, and the lane may be half written.
    Inspecting,
    /// The lane waits for the operator.
    Suspended,
    /// The lane waits for its turn, perhaps after an attempt that failed.
    Queued {
        ready_at: MonoTime,
        error: Option<String>,
    },
    /// The driver is building the lane's bytes, for the request with this id.
    Building(u64),
    Writing(LaneWrite),
    /// The lane waits for the controllers, with the slots that have been left empty.
    Reported(LaneRestoreState, Vec<SlotSpan>),
}

pub struct LaneWrite {
    pub lane: LoadedLane,
    pub written_bytes: usize,
    /// Whether the lane's notice of this write is known to be saved.
    pub is_announced: bool,
    /// Whether the bytes refuse the tickets whose receipts they lack.
    pub has_ticket_floors: bool,
    /// The lane's generation at the first step. A change means that steps may have been retracted.
    pub generation: u64,
    /// Since when the lane has been refused the memory for its next step.
    pub refused_since: Option<MonoTime>,
}
