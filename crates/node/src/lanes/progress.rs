//! How far a rebuild's walk of the index, or a restore, has got with one data lane.
//!
//! A lane carries its own progress, which so ends with it. The schedulers make every decision.

use backup::{LoadedLane, SlotSpan};
use cluster::{LaneRestoreState, MonoTime};
use keyspace::IndexWalk;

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
    /// The lane's generation at the first step. A change means that steps may have been retracted.
    pub generation: u64,
    /// Since when the lane has been refused the memory for its next step.
    pub refused_since: Option<MonoTime>,
}
