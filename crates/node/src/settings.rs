//! How a node is set up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use cluster::{CpuTimes, LaneId, NodeProfile, StripeId, WorkClocks};
use stripe::{DormantLane, Geometry, LaneLabel, StateDir};

/// How a node is set up.
#[derive(Clone)]
pub struct NodeSettings {
    /// The node's addresses, failure domains and bound on memory.
    pub profile: NodeProfile,
    /// The address of every controller.
    pub controllers: Vec<String>,
    /// The source of the node's id. It must be random.
    pub seed: u64,
    /// Confirms each request with the other holders of its stripe, and so trusts no clock.
    pub confirm_reads: bool,
    /// A key gets fronts once it has so many short reads a second. With 0, none of this node's keys does.
    pub hot_key_reads_per_s: u64,
    /// The most client connections.
    pub max_clients: usize,
    /// The settings of the command engine.
    pub commands: commands::CommandSettings,
    /// The clocks that time requests and background work.
    pub clocks: WorkClocks,
    /// Returns the process's resident memory in bytes. It is used only in reports. It must leave
    /// out the state directory's pages, which the node adds whether or not it has touched them.
    pub resident_bytes: fn() -> u64,
    /// Returns the process's CPU time. It is used only in reports.
    pub cpu_times: fn() -> CpuTimes,
    /// Whether sizes are real, or tiny for tests.
    pub size_profile: SizeProfile,
    /// The program's release and commit.
    pub build: &'static str,
}

/// The sizes of pages, windows and buffers. Every node of a cluster must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeProfile {
    /// For real machines.
    Real,
    /// Pages, windows and bounds so small that a few keys reach every limit. Lanes live on the
    /// heap and hold 1 MiB at most.
    Miniature,
}

impl SizeProfile {
    /// The sizes of lanes and pages.
    pub fn geometry(self) -> Geometry {
        match self {
            Self::Real => Geometry::REAL,
            Self::Miniature => Geometry::MINIATURE,
        }
    }
}

/// A state directory, and what was found in it.
pub struct RecoveredState {
    /// Where the node keeps its lanes.
    pub dir: StateDir,
    /// The lanes that an earlier process left there.
    pub lanes: Vec<(LaneLabel, DormantLane)>,
    /// The lanes that earlier processes kept crashing in. They are rebuilt if they can be.
    pub crashing_lanes: Vec<LaneId>,
    /// Reads the room that is left for `dir`. A simulation must not see the real figure.
    pub free_bytes: fn(&StateDir) -> u64,
    /// Where the node notes which lane it is working on.
    pub active_lane: ActiveLane,
}

/// The lane that a node last worked on, for a panic hook to read.
#[derive(Clone, Default)]
pub struct ActiveLane(Arc<AtomicU32>);

impl ActiveLane {
    #[inline]
    pub(crate) fn set(&self, LaneId { stripe, place }: LaneId) {
        let [low, high] = stripe.0.to_le_bytes();
        self.0.store(u32::from_le_bytes([low, high, place, 1]), Ordering::Relaxed);
    }

    /// The lane, once there has been one.
    pub fn get(&self) -> Option<LaneId> {
        let [low, high, place, is_set] = self.0.load(Ordering::Relaxed).to_le_bytes();
        (is_set == 1).then_some(LaneId { stripe: StripeId(u16::from_le_bytes([low, high])), place })
    }
}
