//! How a node divides its memory, and the other bounds that follow from its settings.

use std::time::Duration;

use capacity::LaneRoom;
use cluster::{LANE_OVERHEAD_BYTES, lane_share};
use keyspace::ReceiptBytes;
use stripe::Geometry;

use crate::{NodeSettings, SizeProfile};

/// The limits on queues and logs here are ceilings. The [ledger](crate::memory::ledger) lowers them to what the
/// node's data can pay for.
#[derive(Clone, Copy)]
pub struct NodeLimits {
    pub geometry: Geometry,
    pub fixed_costs: FixedCosts,
    /// A frame takes no more messages once it is this long.
    pub frame_bytes: usize,
    /// A lane's message that is longer than this is sent in parts, so that no frame passes its bound.
    pub part_bytes: usize,
    /// A link may have this much in flight before it needs care: longer frames are announced as they
    /// arrive, and a quarter of this is acknowledged at once.
    pub window_bytes: usize,
    /// A turn sends no more background pages once it has sent this much (`journal/3154`).
    pub repair_turn_bytes: usize,
    /// What the links to reachable peers may together have unacknowledged.
    pub backlog_bytes: usize,
    /// Frames are skipped once the messages that wait for a later map take this much.
    pub deferred_bytes: usize,
    /// A client's requests wait while this much of its replies is unsent.
    pub reply_bytes: usize,
    /// With more than this in all clients' buffers, each client is held to an equal share. At twice
    /// this, the clients with the largest buffers are closed.
    pub client_bytes: usize,
    /// Compaction leaves this many bytes of holes in all the data lanes together, since they are
    /// not worth the deltas that would reclaim them. This matters only for very small lanes.
    pub tolerated_bytes: usize,
    /// How long it takes to check every data page once. Two passes fit in the promised ten minutes.
    pub page_check_pass: Duration,
    /// How much of the deltas that parities have received may wait for a later turn.
    pub pending_delta_bytes: usize,
    pub training: TrainingLimits,
    /// How often the backup stores a segment of its log. A backup is about this far behind.
    pub backup_interval: Duration,
    /// The least size at which a segment or a part of a checkpoint counts as full.
    pub backup_object_bytes: usize,
    /// The deltas that wait for the backup's store may take this much, or a 32nd of the data lanes
    /// if that is more.
    pub backup_log_bytes: usize,
    /// The pages that stand-ins keep while the node has no room for their lanes. It is enough for the longest
    /// request.
    pub stand_in_cache_bytes: u64,
    /// What the receipts of tickets may take in all the data lanes together, however little data those have.
    pub receipt_bytes: ReceiptBytes,
    /// What the marks of use may take, however little data the node has.
    pub use_mark_bytes: usize,
    /// About how many keys one visit of the survey of keys reads.
    pub surveyed_keys: usize,
    /// What the whole node may take, if that is bounded.
    pub memory_bytes: Option<u64>,
    /// What all lanes together may take, if memory is bounded.
    pub lane_bytes: Option<u64>,
    /// What is charged for each lane beyond the [`COVERED_LANES`].
    pub lane_overhead_bytes: u64,
    /// Whether all that the state directory holds counts towards `lane_bytes`. It does not for
    /// miniature lanes, which are smaller than the least that a file takes.
    pub counts_state_files: bool,
}

impl NodeLimits {
    pub fn of(settings: &NodeSettings) -> Self {
        let memory = settings.profile.memory_bytes;
        match settings.size_profile {
            SizeProfile::Real => Self::real(memory),
            SizeProfile::Miniature => Self::miniature(memory, settings.seed),
        }
    }

    /// The least window of a link. It is twice what a peer acknowledges at once, so a sender never waits for a tick.
    pub fn least_granted_bytes(&self) -> usize {
        self.window_bytes / 2
    }

    pub fn real(memory: Option<u64>) -> Self {
        let share = |most: u64| memory.map_or(most, |memory| most.min(memory / 32)) as usize;
        Self {
            frame_bytes: 64 << 10,
            part_bytes: 8 << 20,
            geometry: Geometry::REAL,
            fixed_costs: FixedCosts {
                process_bytes: 24 << 20,
                connection_bytes: 32 << 10,
                allowance_bytes: 16 << 20,
            },
            window_bytes: 128 << 10,
            repair_turn_bytes: 128 << 10,
            backlog_bytes: share(32 << 20),
            deferred_bytes: share(32 << 20) / 4,
            reply_bytes: 256 << 10,
            client_bytes: share(256 << 20),
            tolerated_bytes: share(4 << 20),
            pending_delta_bytes: share(256 << 20) / 2,
            page_check_pass: Duration::from_secs(4 * 60),
            training: TrainingLimits::REAL,
            backup_interval: Duration::from_secs(1),
            backup_object_bytes: share(4 << 20) / 4,
            backup_log_bytes: share(64 << 20),
            stand_in_cache_bytes: 2 * share(128 << 20) as u64,
            receipt_bytes: ReceiptBytes {
                buckets: share(2 * ReceiptBytes::LEAST.buckets) as u64 / 2,
                replies: share(ReceiptBytes::LEAST.replies) as u64,
            },
            use_mark_bytes: share(2 << 20) / 2,
            surveyed_keys: 24,
            memory_bytes: memory,
            lane_bytes: memory.map(lane_share),
            lane_overhead_bytes: LANE_OVERHEAD_BYTES,
            counts_state_files: true,
        }
    }

    fn miniature(memory: Option<u64>, seed: u64) -> Self {
        Self {
            geometry: Geometry::MINIATURE,
            // One node in four is held far below the ceilings, and the others never are.
            fixed_costs: FixedCosts {
                process_bytes: 0,
                connection_bytes: 1 << 10,
                allowance_bytes: if seed % 4 == 1 { 24 << 10 } else { 16 << 20 },
            },
            frame_bytes: 128,
            part_bytes: 512,
            window_bytes: 1 << 10,
            repair_turn_bytes: 4 << 10,
            backlog_bytes: 8 << 10,
            deferred_bytes: 1 << 10,
            reply_bytes: 1 << 10,
            client_bytes: 1 << 20,
            tolerated_bytes: 0,
            pending_delta_bytes: 1 << 20,
            page_check_pass: Duration::from_secs(1),
            training: TrainingLimits::MINIATURE,
            backup_interval: Duration::from_millis(200),
            backup_object_bytes: 512,
            backup_log_bytes: 8 << 10,
            stand_in_cache_bytes: 8 << 10,
            receipt_bytes: ReceiptBytes::LEAST,
            use_mark_bytes: 0,
            surveyed_keys: 1,
            memory_bytes: None,
            lane_bytes: memory,
            lane_overhead_bytes: 0,
            counts_state_files: false,
        }
    }

    /// The memory that the node has for lanes, if that is bounded.
    pub fn lane_room(&self) -> Option<LaneRoom> {
        Some(LaneRoom { bytes: self.lane_bytes?, overhead_bytes: self.lane_overhead_bytes })
    }

    /// What so many lanes take beyond their pages, their files and the fixed costs.
    pub fn overhead_of(&self, lanes: u64) -> u64 {
        capacity::lane_overhead(lanes, self.lane_overhead_bytes)
    }
}

/// What a node may take however little data it has.
#[derive(Clone, Copy)]
pub struct FixedCosts {
    /// The program, its threads and its tables.
    pub process_bytes: u64,
    /// One client's connection, with its buffers full to their share.
    pub connection_bytes: u64,
    pub allowance_bytes: u64,
}

/// The sizes and times of training.
#[derive(Clone, Copy)]
pub struct TrainingLimits {
    /// A dictionary takes at most one part in this many of a typical lane's raw data, and four times
    /// that share of any lane's.
    pub data_per_dictionary: u32,
    pub min_dictionary_bytes: usize,
    /// The size of the samples while there is no dictionary. Data that does not compress pays for
    /// these again and again, so they are few.
    pub first_sample_bytes: usize,
    /// Drift is judged by this much of writes.
    pub drift_window_bytes: u64,
    /// The least time between rounds, and the longest that a round waits for samples.
    pub min_interval: Duration,
    /// The most time between rounds, with a dictionary and without one.
    pub max_interval: Duration,
    pub max_first_interval: Duration,
    /// A dictionary of this age is replaced, even by a worse one, and at twice this age it is retired.
    pub renewal_age: Duration,
}

impl TrainingLimits {
    pub const REAL: Self = Self {
        data_per_dictionary: 64,
        min_dictionary_bytes: 1 << 10,
        first_sample_bytes: 128 << 10,
        drift_window_bytes: 1 << 20,
        min_interval: Duration::from_secs(1),
        max_interval: Duration::from_secs(256),
        max_first_interval: Duration::from_secs(8),
        renewal_age: Duration::from_secs(24 * 3600),
    };

    pub const MINIATURE: Self = Self {
        data_per_dictionary: 4,
        min_dictionary_bytes: 1,
        first_sample_bytes: 1 << 10,
        drift_window_bytes: 1 << 10,
        min_interval: Duration::from_millis(200),
        max_interval: Duration::from_millis(1600),
        max_first_interval: Duration::from_millis(400),
        renewal_age: Duration::from_secs(2),
    };
}
