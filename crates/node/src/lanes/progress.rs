//! How far each job has got with one data lane.
//!
//! A lane carries its own progress, which so ends with it. The schedulers make every decision.

use backup::{LoadedLane, SlotSpan};
use cluster::{BugStats, LaneId, LaneRestoreState, MonoTime};
use keyspace::{AuditState, IndexWalk, KeyspaceUsage, MaintenanceState, RepackState};

use super::journal_view::DatedView;

/// A journal that has stalled for this long is shown in `status`.
const REPORTED_STALL: std::time::Duration = std::time::Duration::from_secs(3);

/// When a journal's steps began to fail or to wait for long, and when the next is tried.
#[derive(Clone, Copy)]
pub struct JournalStall {
    pub since: MonoTime,
    pub retry_at: MonoTime,
    /// Whether the last step has only had to wait.
    pub is_waiting: bool,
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
    /// When the journal was met, or last got further.
    pub journal_advanced_at: Option<MonoTime>,
    /// Whether a step of the present journal has lacked room.
    pub is_journal_cramped: bool,
    pub journal_view: Option<Box<DatedView>>,
    /// Whether the lane is in the maintenance scheduler's queue.
    pub maintenance_due: bool,
    /// The keyspace's usage, as of the last report that could read it.
    pub usage: KeyspaceUsage,
    pub eviction: LaneEviction,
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
        let is_lasting = |it: &JournalStall| it.retry_at - it.since >= REPORTED_STALL;
        stats.stuck_journals.extend(self.journal_stall.filter(is_lasting).map(|_| lane));
    }

    pub(super) fn forget_keys(&mut self) {
        self.maintenance = MaintenanceState::default();
        self.journal_view = None;
        self.repack = RepackState::default();
        self.audit = AuditState::default();
        self.maintenance_retry_at = None;
        self.audit_retry_at = None;
        self.usage = KeyspaceUsage::default();
        self.eviction = LaneEviction::default();
    }
}

/// How far a lane has got with making room.
#[derive(Default)]
pub struct LaneEviction {
    /// By how much a write that waits would lengthen the lane.
    pub wanted_bytes: u64,
    /// How many thousandths of itself it has been asked to give to other lanes.
    pub permille: u16,
    /// If that room is only for further losses: what each number of those would take, until the lane has judged them.
    pub loss_permilles: Vec<u16>,
    /// Until then, it is known to have too little to evict for any further loss.
    pub spares_no_room_until: MonoTime,
    /// What the lane has yet to evict, once that has been worked out.
    pub owed_bytes: Option<u64>,
    /// Whether it is to give its holes up, rather than keep them for its own writes.
    pub is_giving_up: bool,
    /// What it used when it had last made room.
    pub settled_used_bytes: u32,
    /// Until then, it waits for pages and followers.
    pub pressed_until: MonoTime,
    pub starved: Option<Starvation>,
    pub cursor: u32,
    /// What the cursor has met since the debt began.
    pub passed_records: u64,
    pub has_met_covered_key: bool,
    pub candidates: Vec<EvictionCandidate>,
    pub barren: Option<BarrenLane>,
    /// When the idlest of the lane's latest candidates were last used, under a policy that goes by that.
    pub idlest_used_at: Option<MonoTime>,
    /// Until then, it evicts even keys that are far younger than other lanes', since it has waited for those in vain.
    pub evicts_young_until: MonoTime,
}

impl LaneEviction {
    pub fn end_debt(&mut self, settled_used_bytes: u32) {
        let Self { pressed_until, starved, cursor, idlest_used_at, evicts_young_until, .. } = *self;
        *self = Self {
            settled_used_bytes,
            pressed_until,
            starved,
            cursor,
            idlest_used_at,
            evicts_young_until,
            spares_no_room_until: self.spares_no_room_until,
            barren: self.barren.take(),
            ..Self::default()
        };
    }
}

/// The first and the latest try of the writes that wait for room, and the lane's length at the latest.
#[derive(Clone, Copy)]
pub struct Starvation {
    pub since: MonoTime,
    pub latest: MonoTime,
    pub length: u32,
}

impl Starvation {
    pub fn is_recent(self, now: MonoTime) -> bool {
        now - self.latest < cluster::timeouts::HEARTBEAT_INTERVAL
    }
}

pub struct EvictionCandidate {
    pub name: Box<[u8]>,
    pub bytes: u32,
    pub rank: u64,
}

/// What a lane was like when all its keys were found to be outside the policy.
pub struct BarrenLane {
    pub until: MonoTime,
    pub keys: u64,
    pub expiring_keys: u64,
    pub settings: cluster::EvictionSettings,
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
